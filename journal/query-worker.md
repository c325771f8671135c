# Statements in a process that may die

## The problem

The allocator kept a node within `--memory` by refusing a query's block and unwinding. [Nodes died](bugs/new-nodes-die-of-a-refused-allocation.md), most likely of that, in the process that
commits data. Unwinding was also the only way to stop DataFusion's planner. A thread cannot be ended safely, so what cannot be bounded has to be in another process.

## Where the boundary is

| option | |
| --- | --- |
| A process for each query | Each look-up would pay for a start, and have no cache. Not built. |
| The whole engine in the worker, with `Tables` and `Jobs` as proxies | The flow of a statement stays as it is. But we counted some 35 messages, and every change to the round trips of ledgers or jobs would need another. Not built. |
| A worker with a lease of its own | It would commit, and the roster would double. Not built. |
| Block the offending thread for ever inside the allocator | Sound, but it keeps its memory and any lock that it holds. Not built. |
| **The node keeps the control flow, and the worker has DataFusion, the permits and the caches** | Kept. Ledgers and jobs can change on one side, and scans and caches on the other, with no new message. |

A call is a type with serde arguments, and what cannot travel stays in the worker behind a handle. Tests of the engine speak the same protocol within one process. The worker has its own
connections to the store, so no data file passes through the node. It keeps the last snapshot of each table and is sent only the files that differ, so the file list of a table that is read is now held twice.

There is no cgroup, which would need root or delegation, and no `RLIMIT_AS`, since a node maps gigabytes that it never touches. The worker's allocator reads both processes' sizes once for each
mebibyte. At 91% it waits 200 ms for stopped queries to free memory, then writes down the cause and the statement, and exits. That statement is run alone, and the others as they were.

Three things were missing from the first version. A statement with very wide rows learns its batch size in the run that kills the worker, so that has to be among the last words. A worker that hung
was never noticed; an independent review found that with SIGSTOP. And the cache now gives way before any query does, because on a node of 640 MiB a cache of 102 MiB came with a heap of 239.

## Work that nobody wants

Operators stop at their own checks. The planner has none. Killing the worker for each such statement would let one client keep every long query from ending. So a thread that has used 200 ms for nobody
gets a low priority and a replacement. The worker retires after 2 s if every other statement is young, and otherwise after five minutes or 32 such threads.

## The allocator

The heap at rest after each of six rounds of 40 s of mixed load, on one node of 256 MiB: node+worker, in MiB. One run each, side by side, at a load of 100 to 300 on 32 cores.

| | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| `e253b37`, one process (another run, at a load of 90) | 66 | 76 | 80 | 86 | | 92 |
| mimalloc, no thread collects | 34+34 | 44+21 | 35+28 | 37+35 | 35+34 | 38+26 |
| each idle thread collects | 33+29 | 32+37 | 36+31 | 43+32 | 40+28 | 45+36 |
| and `malloc_trim` | 28+31 | 30+35 | 35+25 | 37+35 | 41+30 | 43+42 |
| and idle threads give up their pages | 28+37 | 34+33 | 47+38 | 38+34 | 34+31 | 38+19 |
| collecting, `malloc_trim`, and large blocks always returned | 29+32 | 33+43 | 36+30 | 39+27 | 39+32 | 35+29 |
| glibc, two arenas, `malloc_trim` | 25+26 | 42+36 | 30+23 | 31+37 | 35+25 | 33+22 |
| jemalloc 5.3, two arenas, decay of 100 ms | 20+25 | 25+25 | 49+29 | 27+22 | 29+32 | 28+31 |

The switch is in the commit "Add a switch for comparing allocators". In another pair of runs mimalloc's `page_full_retain=0` with no reclaim on free ended at 41+28, against 43+35.

We had expected collection on each thread to be the cure. **These runs do not show that it gains anything:** the rows differ by less than one row does from round to round. Each worker was also replaced
four to nine times by the larger questions, which resets its heap. glibc and jemalloc are perhaps 10 MiB lower, and their speed was not measured. We kept mimalloc, with collection at most once a second unless a thread
has allocated much, and a sweep of both heaps each second. What does bound the worker is that it retires if it is idle with 15% of the node, or 64 MiB, beside its cache. No test reaches that rule.
A run on separate machines did: 70 boards of 640 MiB replaced 81 workers in nine minutes, though none passed 416 MiB, and each lost its cache. So an idle worker may now also use the room that its cache has yet to fill.
It retires from that state only when a query has to run alone. What holds that memory has not been traced, and the change has not been measured there.

The node's own heap still rose in that load, from 39 to 51 MiB in eight rounds. Without the clients that make and drop tables of new names it went from 25 to 31 in seven, so part of it goes with the number of names.
We did not find which structure holds it. The aging script reads only the node's process, and passes; with the worker added, the size at rest was 172 MiB after the eighth round, 4 more than after the fourth.
A later run of that script also passed, but one of its rests was 18 MiB above its neighbours, which would have failed it as the last.

## A long run

Five nodes of two threads under the history checker's load, without faults, on the first working build. After 35 minutes the median heaps, node+worker, for each ten minutes were:

| `--memory` | heaps | peak | workers that ended | 422 |
| --- | --- | --- | --- | --- |
| 256 MiB (the fullest of three) | 38+45, 42+56, 46+44, 45+50 | 241 | 7 | none |
| 640 MiB (of two) | 41+95, 48+202, 52+238, 49+239 | 447 | none | none |

Those peaks count the program's pages once, for the process that has more, as the node itself does. The pages that only the other has came to 9.5 MiB more, which the margin above 91% has to cover.
The tests count them all.

A whole run of 90 minutes followed on `b37c959` (`python -m checker` as a guest, seed 3701, load 75 to 370). No node died, and none of some 254,000 requests got 422. **It does not show that nodes level off within their limits.**
The nodes' own heaps grew from about 47 MiB to 58-74, and three of five still gained 1 to 3 MiB in the last quarter of an hour. Those of 640 MiB peaked at 463.
Those of 256 were over it in 8 of 16,000 samples, once at 343, if every child process is counted, and their workers ended 13, 20 and 46 times.

The run found that a table with lines gets no packs, since its summaries name the hidden column of nanoseconds. That is [mended](bugs/new-a-table-with-tags-gets-no-packs.md).
The checker also reported a lost keyed write. The record shows that a racing write in the same version had set the old values back, so the checker's rule is too narrow.

A second run of 90 minutes, on `9a5ab5d` (seed 3702, load 20 to 480), also named each child in its samples. That showed our error: a child that has been started but has not yet
run its program shares the node's pages, and we had counted them twice. Each sample over the limit had a child whose heap equalled the node's. The first run's samples cannot be told apart in that way.

| `--memory` | peak without such children | the node's median heap in each quarter of an hour, for the one that grew most | workers |
| --- | --- | --- | --- |
| 256 MiB, three nodes | 247 | 43, 53, 60, 66, 69, 74 | 46 to 87 |
| 640 MiB, two nodes | 485 | 48, 56, 66, 70, 76, 80 | 5 and 8 |

No node died, and none of 240,000 requests got 422. **Three heaps levelled off, and two still gained 4 and 5 MiB in the last quarter.** The tables grow throughout, and a count of the texts in one heap showed no
single kind piling up. On the small nodes the program's pages take some 100 MiB, so the worker is left about 60, and in the last half hour it ended about twice a minute.

## What it costs

Medians in ms on a directory bucket, alternating with `e253b37`, at a load of 150 on 32 cores. The newer build has many other changes too, and a quiet machine was not to be had.

| | `e253b37` | now |
| --- | --- | --- |
| `SELECT 1` | 1.1 | 1.5 |
| a look-up | 8.8 | 10.0 |
| grouping 4 million rows | 121 | 131 |
| 4 million rows as Arrow | 222 | 284 |
| the same as CSV | 421 | 509 |
| `INSERT ... SELECT` of a million rows | 169 | 201 |
| a `DELETE` that tests 7 million rows | 132 | 410 |

Two earlier runs added 1.5 and 2.5 ms to the look-up, the latter when it took 14 ms anyway. It makes five calls in turn, of which two could be folded into others. A `DELETE` or an `UPDATE` waits for the worker
once for each batch, which is slow when threads wait for a core; sending the next batch meanwhile should cure that. An idle worker has 7 MiB of heap. An answer that has begun breaks off if its worker ends.

## What stayed

The refusals, the hook, the guards round answers and the sampling of one process alone are gone, and every rule now goes by the size of both. We deleted less than we had meant to. The cost models of functions, the
replacement operators and the small batches each turn the death of a worker into an answer or a clean error. The shares for bodies, merges and queries remain as caps within the one limit. The quarantine of suspect tasks
could now be the worker's job, but the fault tests and both checkers are written round it.
