# What a light question's processor does, with 17,600 files

## The problem

On the whole farm the slowest twentieth of look-ups spent 2 s in planning, and hourly moisture by field over six months took 1.4 to 3.5 s. The farm's slice showed neither: its six months are 300 files,
and its padding lies in years that no question reaches.

## A table that shows it

| way to 17,600 files inside the six months | |
| --- | --- |
| load them | Summaries by sensor need 40,000 rows a file, and their packs take hours of processor. |
| serve one real day again under other names, with its times patched | Done once, for an older format. Page checksums would have to be patched too, and the high packs still be made. |
| **copy the ledger entry of one dense file, and the record of one dense pack, with moved times** | chosen: it takes ten seconds |

The history was six months at a reading in ten minutes, and three dense hours: 38 files. It was given 17,559 copies of a file of 4.4 million rows, in 2,467 copied packs that hang inside the real ones. Their objects are hard links.
Their paths are in no order of time, as after a load from forty machines. So the ledger, the index and every choice of the planner have their true size, and the farm's three slowest look-ups were the slowest here too.
Rows that are read from the copies are not at the times that the ledger says, so it has no oracle. It also lacks hours by sensor, which makes `daily-activity-by-model` and `stuck-stations` far slower than on the farm.

Twelve boards on `rural` were each asked once in ten seconds, while 2,450 sensors wrote three times a second. One spelling of each of the corpus's light questions was asked, and all of the slowest: 207 in all.
The time is that of both processes, from their CPU clocks, under `perf`. **The machine had a load of 70 to 120 on 32 cores, and its host took up to 30%,** which about doubles every figure. Each is from one run.

## Where the time went

We expected the matching of packs to files, and the three plans. Both were there, but the tail was something else.

| cause | example | ms |
| --- | --- | --- |
| **A cover that comes to nothing.** An aggregate above a join on `ts` can use no rollup. It found that out from the description of every file, three to six times, before a lower rule found the latest rows. | `farm-open-faults/2`, `service-round-list/2`, `lowest-battery`, `time-of-daily-high/2` | 1,400 to 2,700 |
| The same for latest rows | `station-first-and-last` | 250 |
| Pruning, with a search by name for each statistic of each file | nearly all | 28 |
| Hashing every key to arrange the packs, and searching for each to show that a pack holds | six months of fields | 60 |
| A whole scan was built, only to weigh the two sides of a join | `service-round-list/2` | 140 |
| Half a million groups through two hash tables and a sort | six months of fields | 240 |
| From SQL to an optimised plan, three times | all | 4 each |
| Requests to the store, their connections, and watching memory | all | 120 on average |

## What was done

- **Files by column.** A manifest keeps each file's rows, span and whether it has summaries in one array. A filter's verdicts are bits, kept for the query.
- **Places.** The files of an index are numbered in the order of its tree, so a pack is a range. Whether it holds, and how many of the query's files it has, are counts of bits. A pack's members are looked at only if it leaves something.
- **A sample.** Of 128 summarised files or more, 16 are tried first. If none has a summary to offer, no file is asked, and the packs only if one at the top or above a sampled file has one.
- **One early plan, and one logical plan.** The plan against the state that an idle board last read is gone. With a query id it began in the same round as the other, and [its gain was never shown](the-worst-light-questions.md).
  The other now fetches the pages. SQL is optimised once, as the query arrives, and each plan puts its own versions into that.
- **Ranks.** Keys of few values are ranked, and a counting sort does for both the final aggregate and the sort. The partial aggregate gives up on cells after 32,768, as was intended, and not 100,000.
- `date_bin(...)` under `ORDER BY ... DESC LIMIT 5` read the minutes of all history. The guess was `key >= x OR key IS NULL`, and the second half made every day ragged. It is now `(key >= x) IS NOT FALSE`.

| how to stop a hopeless cover | |
| --- | --- |
| keep each file's parsed description | 50 MB, and a board's first such question still pays. On the farm that is most of them. |
| ask only a pack, and take its word for its files | A task knows only the packs that are read, so it would come to another plan. A pack also has both more and less than its files. |
| try the lower rules first | Mends one shape. The searches for extremes fail in other places. |
| **a sample, drawn by a hash of each file's span and weighted by its rows** | It is the same on every node. If a quarter of the rows could use summaries, it misses them once in a hundred, and then reads a third more. |

## Two wrong answers on the way

The 207 answers below were all right with both of these in the build. The engine's generated questions found them.

- **A session has state.** The optimiser numbers the columns that it makes up. The real plan's session began again at 1, and so gave a second column the name `__common_expr_1`. The count now goes with the early plan.
- **An accumulator takes every group that it is told of to have had a row,** if a batch has no NULLs. Ranked groups were all announced with the first batch, so `max` of only NULLs came out as `-inf`.
  They are now numbered as they first come, and put in order afterwards. That costs one more pass, which the figures below lack.

## What it gains

| processor, ms, on an idle board | n | before: median, 95%, most | after |
| --- | --- | --- | --- |
| look-up | 57 | 170, 492, 2,106 | 141, 336, 457 |
| routine | 85 | 243, 1,046, 7,000 | 182, 656, 7,387 |
| value | 65 | 278, 2,280, 7,301 | 226, 1,412, 6,398 |

The changes were built together, since a build took a quarter of an hour. What each gains by itself is taken from the profiles.

| change | seen in | before | after |
| --- | --- | --- | --- |
| the sample | `farm-open-faults/2`, in all | 2,106 | 206 |
| the sample, and no scan to weigh a side | `service-round-list/2`, in all | 1,938 | 294 |
| files by column | pruning, in an ordinary question | 28 | 7, of which 4 are a board's first reading of a column |
| places | covering six months of fields, in one plan | 96 | under 12 in two |
| ranks | its final aggregate and its sort | 150 | 62 |
| all | six months of fields, in all; and its wait | 653; 1.16 s | 412; 0.88 s |

Median waits were 0.57, 0.74 and 0.88 s before, and 0.54, 0.68 and 0.78 after. No board was idle for long enough to need a new manifest, and every question had an id.
Without an id, or with that extra round, the plan that was deleted began a round sooner than the one that is left. That was not timed.

Without ingest, the 207 answers were the same from both builds, on this table and on a real one of 448 million rows in 299 files. On the real one the medians did not change (44, 50 and 89 ms without latency), and six months of fields went from 337 to 216.

## What is left

- **The medians miss 100 and 150 ms as measured here.** Half of an ordinary question is now its hundred requests: signing, connecting and waking threads. Planning is about 30 ms for both plans, and decoding the newest files about as much.
- Pruning and marking still go through every file that the manifests do not rule out, at some tens of nanoseconds each.
- The early plan runs a query's small parts and searches, and the real plan runs them again.
- `daily-activity-by-model` groups 2.7 million cells by sensor and hour, two or three times over. They do not fit in a query's share of memory, so they spill and are not ranked. It is unchanged.
- A large index is hashed whenever it is checked, and copied whenever it has changed: 4 ms a question.
