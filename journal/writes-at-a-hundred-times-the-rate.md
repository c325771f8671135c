# Writes at a hundred times the farm's rate

All runs had real nodes of 640 MiB on `rural-queued`, one writer each, no history and no scans, and lasted 60 to 160 s. They shared four cores with compilers, at a load of 60 to 155, and each was made once.
So trust the counts and not the waits. In every run that ended with all writes answered, SQL and delta-rs counted exactly the rows that were acknowledged.

## Keyed writes took a version each

A series with up to eight readings in a batch had a span of 24 bytes for each. The committer counted those against its budget for uploads, which begins at 512 KiB and grows only with inline rows.
A batch of 31,250 rows filled it alone, and merges waited behind the writers.

- **Ranges have a budget of their own,** of 8 MiB. A backlog then makes larger versions, and not a longer queue.
- **Evenly spaced readings make one span.** It takes two like gaps beside single readings, of at most an hour. Without that limit 1970, today and 2106 would be evenly spaced, and one span would meet every file of the table.
- Two sets of ranges are compared by galloping through both, and no longer by a search from the start for each span. Its gain was not measured apart.

| 40 writers, with a key | acknowledged rows a second | median, p99 (s) | requests a version | committer's cores |
| --- | --- | --- | --- | --- |
| before: 125,000 offered, flush 5 s | 99,000 | 10, 13 | 2.0 | 0.25 |
| before: 250,000, flush 5 s | 116,000, and one merge in all | most over 25 | 1.0 | 0.30 |
| after: the same | 249,000 | 1.5, 2.4 | 2.3, which is all that came | 0.10 |
| after: 250,000, flush 1 s. A series has one reading, so only the budget helps | 250,000 | 1.4, 2.5 | 12 | 0.24 |
| after: 250,000 untidy lines, flush 5 s, at a load of 155 | all | 2.6, 6.2 | 3.5 | 0.13 |

The next ceiling is the committer's processor: each request is compared with every file of its time, twice. When it was starved of that, at a flush of 1 s, versions fell from 3 a second to 2 and the rows a second stayed.

**Beyond that, acknowledged rows still fall.** With 160 keyed files a second of 1,000 rows each, two runs acknowledged 32,000 and 29,000 rows a second, and committed about 100,000. Most writes timed out, and were sent again.
A version took 1.5 to 2.8 s, mostly between the arrival of its requests and its upload, and nothing was merged. The committer got 0.14 cores, with the rig and the nodes taking three of four that others used too.
Whether it lacked the processor, or waited for ranges that had left its cache, was not found out. The earlier build was not run at this load.

## A third PUT, and versions read whole

An upload was pinned after a second, which every write outlasts. New rows are now pinned after a sixteenth of the history, from 1 to 60 s. A pin that comes too late can only have a write refused.

A version with over 40 results had no compact header, and its readers then read the next 100 versions whole. Every version now has one if it can.

| how much of it to ask for | against |
| --- | --- |
| enough for every writer of the table | 6 kB for each read with 300 writers, which is about what was to be saved |
| half as much again as the fullest recent version, less one result for each read | after one crowd a writer read twice its usual bytes for many writes |
| **the same, less a quarter for each read** | a version that is much fuller than the last costs a second GET |

## Sixty files a second

A round began eight merges of 16 files, ran two at once, and waited for all their commits: 128 files in 4.7 s. The node's uplink was a sixth full.

- A light merge takes up to 64 files, since it mostly waits for the store, and four run at once if the table is narrow.
- With 32 inputs or more under way, a round does not wait for them. At the farm's four files a second it still does.
- Merges of new files for which the node has no room are dealt to the swarm, every 3 s and beside any earlier job.

| 60 writers of 800 rows, flush 1 s | heartbeats a second | versions read, MB/s | new bytes merged | live files after 100 s | $ a month |
| --- | --- | --- | --- | --- | --- |
| before | 44 | 3.3 | 57% | 2,900, rising | 3,660 |
| pins and headers, at a load of 139 | 2 | 1.3 | 5% | 5,400, rising | 2,550 |
| and the merges, two at once | 7 | 1.0 | all | 500 to 860, level | 3,820 |
| four at once | | 0.8 | 96% | 410 to 620 | 3,820 |

In the simulation, where computing takes no time, the tail settles at 110 to 190 files, after a peak of 625 in the first ten seconds. With 250,000 keyed rows a second at a flush of 1 s, the share of new bytes that were merged rose from 9% to 98%.

**Keeping up costs what the pins saved.** Each job has idle nodes poll the board, which took $410 of the last row, and merged files are now large enough for summaries, which took $220.
Every heavy merge in a rush was a job in those runs. Now only those are that would fill the link for seconds.

## Not done

- The aim of a tail under 300 was not met on real nodes. Merges run at a low priority, and on this machine they waited for it. With untidy lines at a load of 155, only a quarter of the new bytes were merged.
- Raising the limit on inline rows while the committer has room would save such writes a PUT each. It needs word from the committer, or writers would drive it into its own ceiling of about 100,000 rows a second.
