# Keeping a node within its memory, whatever the SQL

## The problem

A board has 1 GiB, and the kernel kills a process that takes more. DataFusion has a memory pool, but its
operators declare only part of what they hold, and only after they have allocated it. So we trusted no
pool, and measured the process's peak resident size (`VmHWM`) under queries chosen to hurt.

The figures are from one node of 4 threads and `--memory 1GiB` on a directory bucket that held 200 million
of the benchmark's readings; "a month" is 31 million of them. The machine was very busy throughout (a load of
50 to 140 on 32 cores), so sizes mean something and times do not. They are single runs.

## What we built, and what each measurement changed

We began with a pool of 36% of the memory for heavy queries, and a watcher that stops the largest query when
the process passes a mark.

| what we saw | why | what we did | afterwards |
| --- | --- | --- | --- |
| After one large query, every later one was refused, at 979 to 996 MiB. | The allocator kept what was freed, and the watcher blamed whoever ran next. We had guessed that "stop only while it still grows" was enough; it always grows a little. | Trim the heap from half the limit on, and when the node falls idle. | The next queries ran, at about 400 MiB. |
| Readings joined to two small tables were refused. | DataFusion took the first join for 120 rows, and built a hash table of it. | Rules of thumb for sizes (`scan/estimate.rs`). Counts of distinct values would be better, but the ledger has none. | Peak 398 MiB. |
| `median` by field over all rows reached 1,026 MiB, and was stopped. | It keeps every value, and copies them all in one step. | Count the distinct values instead. This should cost more than DataFusion's way when no value repeats; we did not measure by how much. | Peak 304 MiB. |
| A month joined to itself was refused, even by merge join. | A sort's memory moves to another account while it spills, so the next sort saw room that was not there. Bounding the number of runs merged at once, our first guess, did not cure it. | Judge a request to grow by all that the query holds. | Answered, peak 557 MiB. |
| A recursive `s \|\| s` took a 512 MiB node to 2,091 MiB. | It doubles many times between two yields, and a task can be stopped only at a yield. | Check the size of each `\|\|`, as we already did for `repeat` and its kind. | Refused. |
| `row_number()` over 6 million long strings held 525 MiB, having declared about 23. | Appending string views keeps the pages of both sides, for ever. | Windows are given plain strings. | 254 MiB, measured with the cast written by hand. |
| `GROUP BY ... ORDER BY max(x) LIMIT 9000000000000` ended the process. | The top-k aggregate allocates for its whole limit at once. | That optimisation is off. | Answered. |

Sorting a month peaked at 589 MiB, and grouping it into 31 million groups at 326 MiB. With four copies at
once, over 11 million rows each, all were answered and the peaks were: sort 510 MiB, groups 565, two distinct
counts 630, median 517, `lag` 598, self-join 829.

## Why a query is run again, and not just refused

Whether a query fits depends on who else is running, and a 4xx must not. So a query that fails for memory
before it has sent a row is started again in a higher class, and at last alone, with merge joins in place of
hash joins. Only then is it too large. The same ladder catches a query that looked light and is not, which no
estimate could: `SELECT sum(value) FROM range(9e18)` reads no file.

We did not build the alternative of pausing a query in place. Its tasks are spawned by DataFusion and would
run on, holding their memory.

## Joins that are too large for a task

The ladder ended in merge joins only on one node. In the swarm a task's hash join that did not fit failed the query.

| option | |
| --- | --- |
| More partitions | A shuffle has 64 buckets, and no number of them splits the rows of one key, such as NULL. Not built. |
| Plan merge joins from the start, as with frugal aggregates | The choice would rest on estimates, and a wrong one means a refusal or a needless sort. Not built. |
| **Change the joins of the one task that failed** | It reads the same inputs and yields the same rows, so nothing is planned again, and a query that fits pays nothing. Kept. |

Two things went wrong on the way. We had taken it that a merge join spills whatever it holds. It keeps all rows of one key of one side, and a self-join of
8 million rows, nine in ten with a NULL key, held 187 MiB of the 138 allowed. Rows that can neither match nor be kept are now dropped before the sort.

And **70 of 1,500 generated queries came out wrong or failed** once every task was made to merge its joins. DataFusion's merge join lays out a filter's columns left side first, whatever
the filter says, and the filter of a hash join whose sides were swapped says otherwise. So `a.v < b.v` became `b.v < a.v`. The filter is now reordered, and those queries are in the suite.

Two nodes of 2 threads and 256 MiB then joined 40 million rows to themselves on a string of 24 characters in 72 s, peaking at 221 MiB (one run, on a directory bucket, at a load of 110).

## A query that hung

The test of five spilling queries at once, which had passed many times, hung once for ten minutes. The node was idle, with one query holding 142 MB and some
spill files, and three queued behind it. That fits [a deadlock in DataFusion](https://github.com/apache/datafusion/issues/24883) whose cure is not in our version: when
two threads of a repartition spill at the same instant there are two open files, and the reader waits on the older while its batch is in the newer. Reading
our version's code shows the same flaw. A file is closed once it passes a set size, so we set that to one byte. It costs a file, and a descriptor, for each batch that
waits on disk. We did not catch the stuck query's stack, and cannot make it hang at will, so this cause is likely and not proven.
It was [later made to hang](bugs/new-a-spilling-query-once-hung.md) in this way, and in another.

## Light and heavy threads

Heavy work has its own runtime, at a lower priority. We measured a small join beside three six-month scans,
with the node held to 4 cores, changing the heavy threads' niceness as it ran (200 samples each, load 190):

| niceness | median | p95 |
| --- | --- | --- |
| 0 | 14.2 ms | 41 ms |
| 5 | 12.0 ms | 34 ms |
| 10 | 13.5 ms | 32 ms |

We had expected priority to matter much more, and had chosen 10. That also makes a scan give way to every
other program on the machine, so it is now 5. The run should be repeated on a quiet machine. We did not
measure a single shared runtime. With two, a node can use twice `--threads` cores if the machine has them,
though no one query can. The classes were [later replaced](light-beside-heavy.md).

## What is left

Nothing can stop a thread inside one call. Two `count(DISTINCT ...)` by field over a month reached 986 MiB
before the stop took effect: within the limit, but by luck as much as by design. Nor is the list of
amplifiers complete: of sixteen more hostile statements that we tried last, four found a new way (a wide `CUBE`, a
mistake inside nested `CAST`s, a NULL of a fixed-size type, one long string joined to many rows). Those are
closed, but `||` or `unnest` on such a joined string still allocates a whole batch before anything checks. The complete cure is to run
queries in a child process that may die. Most of this was [closed later](past-the-memory-limit.md) without one.
