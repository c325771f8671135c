# Upkeep

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

Tables look after themselves. There is nothing to schedule and no node to appoint. This page is about what rewrites rows:
compaction, `DELETE`, retention and `ALTER TABLE`.

    curl localhost:8470/v1/tables/readings
    {"version": 5120, "files": 41, "rows": 9000000, "bytes": 22914304, "upkeep_pending": 0}

`upkeep_pending` counts the merges that would begin if nothing more were written, and also rows that are due to expire and
[packs](../../docs/internals/summaries.md) that are due to be made, or made again after an upgrade. It is 0 once the table is tidy, and seldom
while rows are arriving. It is worked out from the bucket, so nodes with the same `--memory` agree on it.

## Who does it

For each table the nodes stand in a line, by rendezvous hashing. The first follows the ledger, does the work, and leaves a
report in the bucket every 5 s while there is any. The node at place *n* reads that report every 15 *n*² seconds (up to eight times less often while the table is tidy and still), and steps in if it
has stopped changing although work is left. So the line costs the same with ten nodes as with a thousand, and dead nodes
that are still in the roster are passed over. On an idle swarm a node reads the catalog twice a minute, and one node reads
each table's ledger as often; a first write after a long lull may go unnoticed for that long.

The line only saves work. Any number of nodes may compact at once, and any may stop dead between two requests.

### Many tables

A table is *quiet* once its ledger has stood still for a minute, as a dropped table's does. With more than four names in the catalog, every look at a quiet table is
put off in proportion to their number, and a busy one is read every 2 s. So an idle swarm makes the requests that it would for four tables. With 400, a quiet ledger is read every 50 minutes.

- A write does not wait for that. The node that won its version reads the report as if it were second in line, and does the work itself if nobody has
  seen the version within 15 to 45 s. Only what is committed by a node with `--no-upkeep`, or by `apiary repair`, has to wait for the next look.
- What is known to fall due is not put off: rows that expire, a history that runs out, a merge that waits. But if the work falls due more than a minute after the write,
  it is left to the first in line, and so can be late by one look.
- A node that starts does one round for each table for which it is first in line, dropped or not, 32 tables at a time.
- Once a dropped table's last history and garbage have gone, and five minutes after its last version at the earliest, no node follows it any more. Making it again adds an entry to the catalog, on which they do.
  It still gets a round for late uploads, once a day and put off in the same proportion.

## Why no row is lost or doubled

1. A rewrite uploads its new files and then asks, in a commit request, for them to be swapped for old ones. A node that has been
   fenced can post no commit request, and one that dies earlier leaves only files that no version names.
2. The committer admits a swap only if the table is the same one and every file that it removes is live, counting the earlier
   changes of the same version. Of two rewrites that share a file, the second is refused and deletes what it uploaded.
3. Before it asks, a compaction decodes the files that it wrote, and compares their number of rows and an order-free checksum
   of all values with those of the files that it read.
4. Every data file has a checksum in the ledger, and one in its footer for each column chunk and for the footer itself. A large file has one for each page too.
   Rewrites check the first and queries the others. A corrupt or missing file is an error that names it.

A file that the store will not give is left out of merges, and tried again after 30 s.
Compaction leaves a damaged file where it is, logs it, and tries it again ten minutes later; meanwhile `upkeep_pending` may
stay above 0. Putting a good copy in its place is cure enough.

## Compaction

A tidy file covers one aligned span of time, from an hour to 512 days, chosen so that it takes at most 64 MiB. At 5 million
rows a day that is two days, and at 200 million an hour or two. Inside, its rows are in 12 to 24 aligned slices of time, each a row
group sorted by `series` and then time. Where a minute has 65,536 rows, and 12 for each series, each minute is a slice. Late rows end up in a few sparse files of wider span, and rows from 1970 or 2036 in
files of their own, so neither spoils the statistics of the rest. A table with no `time_column` is only sorted, and one with no
options only merged.

| level | made from | at four files a second |
| --- | --- | --- |
| 1 | 16 to 64 files as they were written, or up to 64 MiB of a bulk load | every 4 s |
| 2 | 16 of level 1, or as few as 4 that have 64,000 rows, or a bulk load's pieces of one span | every minute, or sooner at over 1,000 rows a second |
| 3 | 16 of level 2, now cut into spans | every 17 minutes, or sooner likewise |
| 4, 5 | a span's pieces: 16 of them, or all once the writers have moved on | |

The pieces of a bulk load have [summaries](../../docs/internals/summaries.md) too, and in a backlog they are made first. So questions are quick about half-way
to tidy.

An hour that is too dense for one file has several. Pieces of a load that have a third of the full size then stay as they are.
Late rows that are under a sixteenth of a settled span do not have it written again. They are merged with the late rows of neighbouring spans, into files of wider span.

A file of level 5 is left alone, so compaction rewrites no row more than five times, and once more if [an upgrade brings new summaries](summaries.md#values). After 5 s without a write, the first two
levels stop waiting for 16.

Once a correction has overtaken a merge of a table with a [key](../../docs/keys.md), its new files are left apart for 15 s, for the next five minutes.

The node that tends the table merges the trickle itself, four merges at a time. If its link has no room for all of that, it deals the rest to the swarm every 3 s. A backlog of merges, or of packs, becomes a [job](../../docs/internals/jobs.md), of which each node
runs one task at a time. A large merge keeps one or two cores busy, at a low priority, and touches no disk. It reads at most a fifteenth of
what `--memory` leaves beside the program's own 64 MiB, and takes about three times that, so nodes with under 1 GiB make smaller files. On a node that is nearly full, large writes get 429 while it runs. Long strings are
taken to compress eightfold at best, both here and when a write is cut into files. Rows that take more room than that while they are sorted, as those
of a file from a larger node or an earlier release can, are written out in several rounds, each sorted by itself.
A file whose longest values take over a sixteenth of `--memory`, as rows of the first release can, is left for a larger node, and the log says how large. It does not expire meanwhile, but a `DELETE` can remove those rows if they take no more than a sixth. One that would have to copy them gets 422.

Times are stored as differences, in whole bytes where that compresses better, as it does if they jitter by milliseconds.
A table of more than 128 columns has dictionaries only for its text, so its numbers take more room.
A column of floats that takes nearly its full width in a merge's inputs, as an unrounded reading does, is written with neither a dictionary nor compression.

Other Delta readers see a compaction as `OPTIMIZE`, with `dataChange` false. The tags of its files are:

| tag | meaning |
| --- | --- |
| `apiary.hours` | The span, in hours since 1970. |
| `apiary.sliceMinutes`, `apiary.sortedBy` | Rows are in order of slice, then of the series columns and (after `;`) the time column, NULLs first. Columns that are NULL throughout are left out when this is compared with the table's `series`. |
| `apiary.level` | No row has been compacted more often. |
| `apiary.committedBy` | The store's Last-Modified, in milliseconds, of a version that had all its rows. Every rewrite passes it on. A file that was [sorted as it was written](#bringing-a-history-in) has none. |
| `apiary.statedBy` | The time that the store stated as that version was written, only if it is over a minute later. [It then counts instead](collection.md#dates). |
| `apiary.summaries.1`, `apiary.summaries.xxh64` | What [summaries](../../docs/internals/summaries.md) it has, in binary and base64, and their checksums. |
| `apiary.summaries.edition` | 2 if they have bands and histograms. A summarised file without it is written again. |
| `apiary.seriesCopy` | The size and the checksums of its [copy by series](series-copies.md), or `null` if its rows do not suit one. A large file without the tag is written again. |
| `apiary.longValues` | `column=longest/mean` in bytes, for each column with a string of over 256 bytes. Any file may have this one. |
| `apiary.presence` | The minutes in which it has rows, and [of which series](scans.md#none-all-or-undecided), in binary and base64. Only a file of up to 131,072 rows and up to level 2, which is in no cell, has this one. |
| `apiary.copyOf` | The path of the file from which a `DELETE` or a correction made this one, by leaving rows out. An open transaction follows its rows by it. |
| `apiary.keyRanges` | `start,length,checksum` of the file's [key ranges](keys.md#how-it-works), which lie before its last row group. Any file of a table with a key has this one. |
| `apiary.xxh64` | The low half of the file's XXH64. Every file has this one. |
| `apiary.xxh64.tails` | For the file and each summary that is over 256 KiB, its checksum, and the checksum and length of its [tail](scans.md#none-all-or-undecided), by which a query tells it from another file. |

## Bringing a history in

Give [`apiary load`](../../docs/cli.md#apiary-load) Parquet files of over 32 MiB, and the addresses of many nodes. Or do as it does:
send Parquet to the [rows endpoint](../../docs/http.md), in bodies of 30 to 64 MiB, and one at a time to each of many nodes. A body of two fifths of a full file
(26 MiB on a node of 1 GiB, 16 on one of 640 MiB) is cut by time and sorted on its way in. It commits with its summaries and its copy by series, and as a rule is never written again.

- Give each body all the series for a stretch of time. The order within it does not matter, and nor does that of the bodies.
- A body that straddles two spans leaves a smaller piece, which is merged. Begin bodies on a quarter of an hour, an hour or a day.
- The answer takes some seconds longer than for a plain write.
- Packs are made once the load has paused for 15 s, or for files that are ten minutes old.

Other writes are stored as they come and then merged, which writes the table at least twice. So is a large body if the table has a key or a `retention`, if the node has under
576 MiB, or if a merge keeps that node busy for 15 s. Setting a `retention` later has the sorted files written once more, and their rows' age begins then.

## DELETE

All the rows go in one version, or none does, and the answer is their `count`. With a `query_id` it is applied once, wherever
it is sent again.

It removes exactly the rows that match in one version, read after the statement arrived. So it sees every write that was
acknowledged before it was sent. A write that runs at the same time is seen whole or not at all, and may keep its rows although its
version is lower than the DELETE's. This is snapshot isolation, as in Delta's own default; writers are never held up.

If compaction or another DELETE replaces one of its files first, a DELETE is planned again on the newest version. It reads only the files
that are new, unless `now()` or a subquery has changed, and upkeep holds back its own commits until it is through, for two minutes at most.
One that has had to start over twice could otherwise never end, so it *reserves* the files that it may replace, and all files while it is being planned.
Upkeep leaves those alone and merges the rest. Another DELETE waits only if it has rows in a reserved file, and gets 429 after five minutes.
A reservation lapses about ten seconds after its DELETE has stopped, or its node has died. In turn, once compaction has lost to a DELETE or waited for one, new DELETEs
wait up to 30 s for it to commit.

`now()` and subqueries are worked out once for that version. A subquery may give 100,000 rows. If one refers to the row being tested,
the condition is first run as a query, and the different values that the matching rows have in the columns that it names must fit in memory; it cannot also call `random()`.
A DELETE runs on the node that received it, and reads whole every file that the ledger's statistics cannot rule out. On a large table, give it a range of time.
If its client goes away it is not committed, but [can be joined](../../docs/http.md#long-writes) by its id. Deleted rows stay in the bucket, in earlier versions, until those
leave the table's history.

## UPDATE

An `UPDATE` is a [`DELETE`](#delete) of the matching rows and an `INSERT` of their new values, in one version. It chooses its rows as a `DELETE` does, costs about as much,
needs the same scope, and is applied once under its `query_id`. Any column can be assigned, the time and the series too. The new rows are like any that have just arrived: upkeep sorts and
summarises them, and their [retention](#retention) begins anew.

If another writer changes one of the same rows first, the statement runs again on the newest version, so racing updates all count. It gives up with 429 after 64 attempts.

With `FROM`, or a subquery that refers to the row, the different values that the matching rows have in the columns that link them to the other tables must fit in memory: above, one
entry for each sensor. If several rows of `FROM` match one row, any one of them is used, as in Postgres. `SET (a, b) = (SELECT ...)` is refused.

## Retention

Both ends of that age are the store's Last-Modified, and only the time between them that the nodes' own clocks bear out counts, so [a wrong date or clock](collection.md#dates) expires nothing. An idle table gets an empty
version or two when something seems due, to learn the time. Whole files are dropped, and compaction mixes only rows that were committed
within an eighth of the retention, so a row outstays it by little more than that. Files that were compacted before the option was
set go when their newest row does.

## ALTER TABLE

A new column comes last, and is NULL in earlier rows. No file is rewritten, and writes that are under way with the old columns
still succeed. An empty value puts an option back to its default; a misspelt option is refused. Changing `series` or `time_column` has the table compacted
afresh, but for the files in which every column that joins or leaves the series is NULL throughout. Rows keep their ages, so none is kept past its retention for that. [Renaming, dropping and widening a column](../../docs/columns.md) has a page of its own.

## Benchmarks

    target/release/apiary-lab hour                  an hour of 300 writers, after ten minutes on a cluster with no upkeep
    target/release/apiary-lab tidy                  a billion rows loaded into 8 nodes, until they are tidy
    target/release/apiary-lab small                 three nodes of one thread, with the whole farm's ingest and five users

All three take the flags of [the standard run](../../docs/benchmarks.md) for the cluster, and end by checking every row against DuckDB. `hour`
reports live files, unsummarised rows and objects as time goes on, rewrites for each row, the size of the summaries, and the
writers' waits; see `--duration` and `--without-upkeep`. `tidy` reports the time, the size before and after, and what some queries then fetch on a node that has just started.

`small` adds ten columns to the billion-row table, so that a reading is 280 bytes of JSON, and for 15 minutes reports the backlog of
merges, the users' waits and every 429. It does not confine the nodes itself. Either give it nodes on machines of that size, or a
`--binary` that is a script such as this:

    #!/bin/sh
    exec systemd-run --user --scope -q -p CPUQuota=100% -p MemoryMax=1G target/release/apiary "$@"

`TMPDIR` must then be on a disk, since a cache in `tmpfs` counts as the node's memory.

    target/release/apiary-lab ingest --rows 20000000 --nodes 1 --density real --format lines

reports the CPU that the mixed run's rows take to load, as `parquet`, `arrow` or `lines`, and then to tidy, and what that uploads. `--parts-per-request 6` sends bodies that fill a file. It checks only their number.
[The journal](../what-a-row-costs.md) has figures.
