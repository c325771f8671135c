# One row for each key

## The problem

A logger file that overlapped the last one turned 6 mm of rain into 10. A key has to cure that for every Delta reader, whichever nodes race, and cost new readings next to nothing.
Readers must not merge duplicates, since other Delta readers would not, and summaries could no longer be added up. So the question is how a carrier knows that a row is new without reading the table.

## Where the knowledge lives

Only the last was built. The others were rejected on these grounds.

| option | why not |
| --- | --- |
| The greatest time of each series | One reading from 2036 makes every later one look old, and so does a backlog. |
| Ranges of time for each series, in the ledger's state | A million series are 24 MB or more that each new carrier must load and each checkpoint hold. Existing tables have none, and plain appends, DELETE, repair and a new tag must all keep them true. |
| A Bloom filter in each file | Each row is tested against some 20 files. To keep 2,500 rows a second from a false hit takes about 40 bits a row. |
| **Ranges in each file** | A file never changes, so they cannot go stale, and they can be made from its rows. Only files near a write in time matter, so nothing grows with the table's age. |

They lie between two row groups. In the footer every query would fetch them, in the ledger every reader would, and an object of their own would need a PUT, collection, backup and repair.
The cost is that a cold carrier makes one ranged GET for each file near a write.

The key belongs to the table, and a write names only its rule. If writes named their own columns, two that raced could disagree about what a series is.

## Who resolves an overlap

The first design, in "Match written rows with stored ones by a key" (37ccf57), left every overlap to its writer. It was correct, and new readings cost nothing. But corrections of one file took a commit each,
and every such writer read the ledger and some 30 files. "Have the carrier resolve small overlapping writes in groups" (e563bd5) has the carrier do the same work once for all that wait. Its result goes through the same check, so the argument for safety did not change.

p99 in seconds on the simulated store, without compaction:

| | writers | writers, and a write that overlaps its node's last looks first | the carrier |
| --- | --- | --- | --- |
| every batch repeats a second, `rural` | 4.40 | 3.33 | 2.49 |
| 10% of batches correct the one before, `near` | 2.69 | 2.32 | 0.89 |
| the same on `rural` | 13.7 | 13.7 | 2.60 |
| 30 writers correct one file, `rural` | 50.5 | 51.7 | 4.15 |
| a repeat under a new idempotency key, `rural` | 4.16 | not run | 2.02 |

The writers' way remains for batches of over 64 KiB, for SQL, and for large files, so the first two columns still describe those.

**Wrong guesses.** I blamed the third line on compaction, which puts the last seconds of all writers in one file, and had it leave young files apart once it has been overtaken. That gained nothing, because the benchmark ran upkeep on one node of 301,
which was never first in line: there was no compaction at all. Its count of zero reads gave that away. The rule stays, since the carrier's corrections would otherwise overtake every merge of new files, but its gain by itself has not been measured.
docs/keys.md has the figures with compaction. In an earlier form of the untidy case, late batches were held back for up to three minutes by mistake. p99 on `near` was then 0.68 s against 0.63, with some 45 more reads of data files that I did not explain.

## Rewriting a file, or deletion vectors

A correction of an old row uploads its whole file. On real nodes behind the `rural` proxy, one row of a 53 MB file took 38.9 and 38.0 s, so a full 64 MiB should take about 49 s of an agent's 60. Nodes of 640 MiB make files of under 40 MB.
A deletion vector would take a second or two, and was not built:

- It needs Delta reader version 3, and so shuts out readers that open these tables today.
- It changes a file's rows under the same name. Summaries, packs, kept partials and caches all go by the name, and each would have to subtract the vector or be made again. A minimum cannot be subtracted.
- Every scan would pay, for the sake of a rare write. The same holds for a second copy of the rows by series.

If settled files become tiles of time and series, a correction rewrites one tile. The weak case is many separate corrections of one large file, or a shed whose uplink is busy: those miss the minute.
A corrected row moves to a new small file, so correcting it again is cheap.

## On real nodes

One run each of the build before the carrier resolved overlaps, on a 32-core machine with a load of about 100.

| | without a key | with |
| --- | --- | --- |
| 300 writers on 100 nodes, `near`, 2% of batches with a time from 2036: p99, twice | 0.80, 0.77 s | 0.76, 0.77 s |
| requests for each of those writes | 11.3, 11.1 | 10.9, 10.8 |
| GETs of data files in 50 s, beside compaction's | 0 | 13 and 18, all by one node, presumably the carrier fetching ranges |
| `rural`: 1,000 old rows again, with no idempotency key and with a new one | | 1.5 to 2.2 s; 2.3 to 3.3 s |
| `rural`: 1,000 lines again, to another node | | 1.0 to 2.2 s |
| a million series on a node of 640 MiB: peak memory | 254 MiB | 309 MiB, with a repeat and a correction of a million rows |
| one reading of each, in 20 requests | 2.2 to 3.4 s | 6.0 to 6.6 s |
| the files of five such readings | 13 MB | 23 MB |

With the carrier resolving overlaps, the old rows took 0.9 to 1.6 s with either key, the lines 0.9 to 1.8 s, and the correction 40.0 and 36.9 s.

Where each series has few rows in a file, ranges take about as much room as the rows, and a bulk load takes two or three times as long.

Lines for 128 tables of 1,000 columns took a node of 256 MiB to 585, since all were matched at once and Parquet's readers and writers take memory for each column. Matching now has a budget for the node, whose process then peaked at 164.

## Measured again, with copies by series and pacing

    apiary-lab writes --scenarios keys,keys-series --nodes 60 -- --memory 640MiB

Two runs on `rural`, on a machine with a load of 120 to 220. Each has 300 writers. The first had 60 nodes, a minute of new readings and files of about 20 MB. The second had 11 nodes, 15 s and files of up to 38 MB.
Each cell has the figure without a key, and then with one. Requests then included the nodes' fetching of copies for their cards, which blurs the second run.

| | `e558d00`, 60 nodes | `9a5ab5d`, 11 nodes |
| --- | --- | --- |
| new readings: median, s | 1.32, 1.25 | 1.14, 1.24 |
| p99, s | 3.46, 4.03 | 1.97, 1.89 |
| requests for each | 15.9, 16.2 | 13.6, 10.7 |
| GETs of data files, beside those of the table's upkeep owner | 0, 0 | 0, 0 |
| a shed's day of 5.5 million rows: seconds | 48, 49 | 42, 46 |
| the shed's requests for each batch | 17.3, 21.3 | 20.3, 27.7 |
| a recent batch again: the longest of 15, s | 1.81, 3.08 | 1.62, 2.22 |
| 1,000 old rows again: the longest of 15, s | 2.10, 3.25 | 1.54, 3.18 |
| two corrections of old rows, with a key, s | **57 and 91** | **47 and 81** |

With a million series one node peaked at 224 MiB without a key. With one it peaked at 265, and at 339 once a million rows had been repeated and corrected.

Corrections had become twice as slow without anyone noticing. Of the 81 s, the paced download of 38 MB took 21 and rewriting 9. The paced upload took 45, since 31 MB of copy by series went with the file.
A correction is now not paced, and leaves that copy to upkeep. It fills its shed's uplink meanwhile, as a large write does, and upkeep must write the whole file once more.

Old rows that are sent again can lie in several row groups, which were fetched one after another. They are now fetched together.

One run of `be0d481` followed, at a load of about 15: `apiary-lab writes --scenarios keys --nodes 60 -- --memory 640MiB`.

| | without a key | with |
| --- | --- | --- |
| 3,600 writes of new readings: p99; requests for each; GETs of data files beside upkeep's | 1.86 s; 16.0; 0 | 2.02 s; 16.0; 0 |
| a new batch again, and 1,000 old rows again: the longest of 15 | 1.6 s, 1.6 s | 2.2 s, 2.8 s |
| two corrections | | 31 and 32 s |
| a shed's backlog; requests for each write | 40 s; 17 | 45 s; 22 |

## Checks

The model finds its four planted flaws. The simulation's mode `keys` passed 400 seeds, and caught its four planted bugs in seeds 0, 0, 2 and 13.
An independent review pointed out that those writes never met the vandal, the fuzzer or an `ALTER`. They now do, and the seeds of the test suite passed. Their table is still never dropped.
