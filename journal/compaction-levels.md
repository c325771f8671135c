# When to merge which files

## The problem

Group commit leaves four or five tiny files a second: 1,424 after five minutes with no upkeep. Every query reads that tail, so it must
be merged within seconds; yet six months must end up in few files, and no row may be rewritten more than five times. Bulk loads come
the other way, as thousands of large files whose statistics say little, because each has a few rows that are days late or decades off.

## The options

- **Partition every file by time from the start.** Late rows would multiply the tiny files. Not built.
- **One sorted file for each partition, merged again whenever rows arrive.** The number of rewrites has no bound. Not built.
- **Tiers by arrival first, and by time once there are enough rows to see their density.** Chosen. The level is in each file's tags,
  so the bound of five holds by construction, and the plan is a function of one snapshot that any node can take up.

The fan-in, in the simulated store: two hours at four files a second (28,800 writes), with a full file scaled down to 512 KiB.

| fan-in | most live files | files once tidy | most rewrites of a row | data files written |
| --- | --- | --- | --- | --- |
| 4 | 80 | 68 | 5 | 36,742 |
| 8 | 60 | 35 | 5 | 32,304 |
| **16** | 80 | 22 | 4 | 30,596 |
| 32 | 157 | 46 | 4 | 30,653 |

With 4 and 8 the levels run out within those two hours, and files of the last level pile up. With 16 they last for three days.

## On real nodes

Eight nodes on `near`, on a machine at a load of 50 to 170, where low-priority threads were starved for minutes at a time.

| run | result |
| --- | --- |
| 300 writers for 19 minutes | 110 live files at most, falling to 77 at the first merge of level 3; 2.83 rewrites a row, 3 at most; write p99 0.467 s |
| the same for 5 minutes with no upkeep, at the same time | write p99 0.443 s |
| 200 million rows loaded in 400 files | tidy in 22 files, 465 s later; 2.14 rewrites a row, 3 at most; largest node 213 MiB |
| 30 million rows, one node, profiled | 1.5 µs of CPU a row for both passes; no function above 6% of the process |

## Sorting without a disk

A full file is some 800 MB once decoded. A board's disk may be stalled, so the sorted runs stay in memory, as Parquet, in segments that
are freed as the merge passes them. Every row is encoded once more for that, and nothing can be left behind on a disk.

## What failed, and wrong guesses

- I grouped bulk files by arrival. With 64 uploads in flight they arrive shuffled, merges saw a fraction of the real density, and cut
  spans twice too wide, which cost a third pass. They are now grouped by their rows' time.
- The first rule for a span's pieces was "merge them once it has been quiet for 5 s". Trying a fan-in of 32 showed what that does to pieces
  that come a little slower: each climbed a level with every pause, and 98 files were left. Small pieces now wait for a full fan-in,
  and a handful of rows get no span of their own; that left 46.
- Upkeep first waited for a node with no query task. Scans that come back to back would have starved it, so it has a seat of its own
  and gives way by thread priority.
- Weighing a file by its bytes is wrong for a thousand empty columns. A row now weighs at least half a byte a column. Why such tables were
  [slow all the same](tidying-fast.md#a-thousand-columns) was another matter.

## Measured with everything switched on

`apiary-lab hour --duration 30m --without-upkeep 4m`, once, on a busy machine, with a history of two minutes: live files stayed
at or below 110, and objects in the bucket between 2,440 and 2,720 from the tenth minute on. No row was rewritten more than 3
times. Write p99 was 0.441 s both with upkeep and without.

The full `apiary-lab hour` (cc45c08) ran once, on 32 cores at a load of about 250, and missed two of its marks. Objects stayed between 2,580 and
2,910 from the twelfth minute on, and no row was rewritten more than 4 times. Live files were mostly at or below 127, but rose to 164 and 247
in the samples around the 17th and 34th minutes. That is when level 3 is made, by a merge just too small to count as heavy, so the round waited for it
while it was starved of CPU. It now runs beside the rounds. Write p99 was 0.892 s, against 0.504 s in the ten minutes without upkeep, which
came earlier and at another load; the medians were 0.352 and 0.320 s.

With that mended (ef8537f), two clusters wrote side by side for 36 minutes at a load of 100 to 270, one with upkeep and one without. Live files
stayed at or below 119 through two merges of level 3, against 10,122, and write p99 was 0.646 s against 0.627 s. At most 178,000 rows were without
summaries, and summaries added 8.3% to the live files. The full hour has not been run again.

`apiary-lab small` (ef8537f) ran once on that machine, with each node held to one core's time and 1 GiB by control groups: 15 minutes of 2,421 rows a second
of 287 bytes, into a billion rows. There was no 429, at most 3 merges were pending, and the three nodes used 0.47 cores between them and 551 MiB at most. But routine
questions had a p95 of 4.3 s and a maximum of 10.9 s in 245, where 5 s is wanted. The nodes did not have their cores to themselves, and the table still had the
[stray rows](tidying-fast.md#what-the-billion-rows-showed).

A second run, at a load of about 100, had a routine p95 of 2.1 s and a maximum of 3.9 s in 311, but is spoilt by our own mistake. The nodes' disk caches
were in memory, which counted against their control groups, and in the thirteenth minute the kernel killed one that held 402 MB itself and 648 MB there. No
write or query failed. Live files rose to 610 until another node took over, and were back at 185 a minute later. All answers of both runs were right.

`apiary-lab tidy`, once, on an idle 32-core machine, before summaries were built in the same step: a billion rows were tidy 189 s
after their load ended, in 105 files of 2.49 bytes a row, from 6.43.
