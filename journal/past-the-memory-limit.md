# The ways past `--memory`, and whose fault it is

**The problem.** A fault test took a node of 512 MiB to 1,458 MiB with one `DELETE`, and meanwhile a one-row `INSERT` got 422, which tells a client never to try again.
The README knew of three more ways past the limit. We looked for their relatives by attacking a node: wide tables, floods, and each of 144 functions with 29
shapes of huge arguments.

Figures are the peak resident size, in MiB, of one node on a directory bucket, of which 60 to 95 are pages of the program's own file. They are single runs on a
very busy machine (a load of 100 on 32 cores), and the later ones are of a build with little optimisation, so we give no times.

| | `--memory` | before | after |
| --- | --- | --- | --- |
| `DELETE` on 2 million rows in 40 files, 100 empty columns | 512 | 1,117; two small `INSERT`s of 38 got 422 | 311 and 338 in two runs; none of 488 |
| `INSERT ... SELECT` of 200,000 rows, 1,000 empty text columns | 512 | refused with 422 | 174 |
| 30 writers of 5 KiB to 23 MiB, beside compaction | 256 | 329 | 224 |
| the same | 128 | 217 | 173, of which 91 are the program's file |
| the same beside a spilling `GROUP BY` | 512 | 542; the query once got 422 | 426 |
| `'x' ~ repeat('a', 30000000)` | 512 | 3,481 when we gave up | refused with 400 |
| `upper` of a string of 200 KB that a join repeats | 512 | 3,150 | 122, and answered |

## Sizes that were counted in the wrong unit

Nearly all of it was one mistake. A `DELETE` worked on as many files as fitted *compressed*, and a hundred empty columns compress to nothing, though each has a reader,
a writer and a value for every row. Queries and summaries took 8,192 *rows* at a time, however wide. Summaries also took every empty column for a dimension, and counted
the combinations of each prefix of a thousand. All of these now go by columns and bytes.

A query cannot tell from a schema that strings are long. We first had the scan read that from each file's footer, which was not enough: the filter above it gathered
the small batches into large ones again, and a join can repeat one long string in every row. So a file with a string of over 256 bytes now says so in the ledger, and the plan
chooses its batches by that. One long value among a billion short ones slows only the joins that carry its column.

We had guessed that compaction was safe, since it sorts by bytes. But it chose its inputs by their compressed size, and three tiny files of one repeated string of 100 KB, 3 GB in all, took a node of 512 MiB to 756:
the merge holds a piece of each sorted run, and there were hundreds. Such strings now count as compressing eightfold at best, when files are written and when they are chosen, and the same rows took 176.

## Budgets that did not add up

Bodies, writers, merges and queries each had a share, and on a small node the shares and the program came to more than the whole. Only queries looked at the process's real size.

| option | |
| --- | --- |
| Smaller shares | They would have to suit the worst case of all at once, and slow every node that is doing only one thing. Not built. |
| Tune the allocator | We suspected glibc's arenas, which zstd uses, and then huge pages. One arena gave 312, no huge pages 307, and returning memory at once 286. Without compaction it was 199. |
| One queue for all work on files | A write would wait behind a merge that runs at low priority for half a minute. Not built. |
| **Declare what is expected, and start what can wait only if the real size leaves room** | Kept. It does nothing until a node is nearly full. |

It has a price on a node that is too small for its load: the flood at 256 MiB wrote 10 million rows where it had written 28, the rest being told 429. The two builds differ too much
in speed to say how much of that is the rule. A merge also took about 10 MiB for each thread (77 with four, 40 with one), so small nodes now use fewer.

## One call

| option | |
| --- | --- |
| Run queries in a child that may die | Complete, but each query would pay for a process, and lose the cache. Not built. |
| Limit the size of every value | A string of 16 KiB is already seconds of `levenshtein` for a batch, and one of 30 MB is nothing to `length`. Not built. |
| **Model the cost of those that are worse than linear; refuse a row that costs too much, and do the rest in slices** | Kept. There are about twenty. |

Between slices the call asks whether its query is still wanted. For that every task that DataFusion spawns inherits the query that it belongs to, which also replaced the token that
joins had carried in their plans. Scans and reservations ask too, and take the sample of the process's size if one is due. We think that this is why spilling queries passed the limit
on a starved machine: the watcher had no turn, and a query that it had stopped went on for up to 128 batches. We could not make that happen at will, so that cause is likely and not proven.

A wrong turn: asking DataFusion for the type of an expression with a constant list makes it spell the list out as a name. With four million elements our own check ran for over a minute.

## 422 or 429

A query was blamed whenever it was stopped, even while it was being parsed. Now running out of memory beside other queries is never a verdict: the whole statement is run again alone, and that
includes an `INSERT` whose rows have begun to flow. Alone, it is too large only if writes, merges and light queries held less than a twentieth of the node; otherwise it gets 429. So on a busy node a
hopeless query may be told to try again before it is told the truth, which is the better of the two mistakes. A light query is no longer stopped unless the process has grown since it began.

## What is left

A long string that the query computes, or that is in a file from before the ledger told of such things, can still be repeated by a join or `unnest`. Planning cannot be interrupted, and is slow
on a huge constant list. A committer holds up to 8 MiB of other nodes' rows for each table, which no budget counts. `SELECT DISTINCT *` of 300,000 rows of 103 columns is refused at 512 MiB, as it was.

## The overshoot had another cause

The test of queries that cannot spill then failed twice on a busy machine, at 517 and 528 MiB of 512, so the guess above was not the whole story. Asked one at
a time, six times each, only the median of a billion distinct values came near: 368 to 487 MiB on `674a16c`, and 375 to 506 on a binary that had
grown by 16 MiB. Its tally is a hash table, which holds its old self beside one of twice the size while it grows, and memory is reserved only afterwards.
A large tally now declares all three parts shortly before it is full.

With that the median peaks at 174 to 224 MiB (48 runs). The next run of the suite then saw 1,227 MiB, in the test of five spilling queries at once. On 8-core virtual
machines with twelve nodes each, that happened in 12 runs of 60, never with one query alone, and in none of 48 on `674a16c`. A debugger stopped a node at
750 MiB: a grouped median had been rerun alone, on the plan of two passes, where each group's state was made with a builder that starts with room for 1,024 items.
That is 16 KiB for a group of ten values, in one step that asks no budget. The fault was old; we did not find out which change made that path so much more likely.
Since it was mended, 72 such runs have peaked at 434 to 519 MiB, one of them over the limit of 512.

## Windows

Two more ways past the limit were found by the mixed run and by a review. Both are one step of a window that nothing can interrupt.

| | before, on 1 GiB | after |
| --- | --- | --- |
| `cume_dist` by sensor over raw rows | 1,109 MiB, and then refused: DataFusion keeps *all* partitions, and we had declared only their rows | answered a partition at a time |
| `array_agg` of all earlier rows | 20 GB | answered in batches of 128 rows, or refused if those do not fit |

Eight such queries, three answered and five refused, now peak at 265 MiB on a node of 512 (`tests/memory.rs`). For the lists we weighed three ways, and built the last.
Watching the process is not enough, since the answers are copied once more after the last look. Working out their size from the input needs each frame, which only DataFusion's
operator knows. So the accumulator declares each answer, to an account that the operator has put in a task-local variable.

We did not mend the computed long string that a join repeats. The plan would have to be run again with smaller batches, in tasks too, or ordinary lists of a few kilobytes would be refused.

## The program had grown

The flood of writes on 256 MiB then failed once, at 262. In 39 more runs, on a busy 32-core machine and on 8-core virtual machines, it peaked at 209 to 234, so we never saw the failure again, and the cause below is inferred.
Of those, 92 to 109 MiB were pages of the program's file. The rule that holds writes back counted at most 64 of them, a cap from when the program was smaller. So it let the heap reach 146 MiB,
which leaves about ten. It now counts them all, unless that would leave under 128 MiB. At first we left queries to be judged as before.

We first suspected that the file's share depends on how it came into the page cache. It was 86 or 87 MiB after three statements, whether the file was just linked, copied, read or cold.

**That inference was wrong,** or at best half of it. With writes made faster, the test failed in 7 runs of 8 on a quiet machine, at 258 to 272 MiB, and we at last sampled the process twice a second.
The flood itself stayed under 230. The peak came after it, when the test counts the rows: that query fetched every small file whole, into a cache of 41 MiB and once more for the disk's queue, while a merge ran.
We had looked at the process only at the eleventh second of twelve, and on machines too busy to pile up so many files. A node of 256 MiB now has a cache of 11 MiB (from 512 MiB up nothing changes), and a small file is held once.
That left 1 failure in 12. The last defence, stopping the query, counted too few of the program's pages as well, and so would have acted only at about 270 MiB. It now acts at 230.

## Many small sets

A generated query over 60,000 rows was cut off in 4 runs of 13: the node had stopped it for its memory, though it had declared 12 MB. `count(DISTINCT text)` beside another aggregate has an accumulator for each group,
and DataFusion's begins with an undeclared table for hundreds of values. With 60,000 groups of two values a node reached 805 MiB. Texts now have an accumulator of our own, which starts empty.
Its speed on millions of different texts has not been compared with DataFusion's.

## The merge was the rest

With queries stopped in time the flood still failed in 5 runs of 24 on the quiet machine, and its peaks fell into two groups, about 218 and about 250. So the second group was not the query's. A merge is sized to take three times its
inputs, but with its summaries it was seen to take about five. On nodes between 128 and 320 MiB merges are now smaller: at 256, 8.5 MiB of inputs where there were 12.8.
**That did not end it:** of 14 more runs one failed, at 264, and the others peaked at 221 to 255. The cause of the higher group is still not shown. Beside the other tests, it passed in the last three runs of the suite.
