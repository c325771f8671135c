# A full worker is not a leaking one, and a starved thread is not a runaway

## The problem

With 300 users on the whole farm, query workers were replaced 305 times in two minutes. Two thirds held "memory that the allocator cannot give back", and in the rest a thread went on "working for a statement that has ended".
Each lost its cache, its tables and the indexes of their packs.

All figures here are single runs of an incremental build, at a load of 80 to 210 on 32 cores. Two boards shared one core, on `rural-queued`, with a table of 17,600 files and 2,471 packs. Most of its entries were copies of one real file's.

## The memory was in use

The rule took all of an idle worker's heap beside its cache for waste. We counted the blocks in use, and they said otherwise. In MiB:

| a resting worker | heap | in use | of which the cache | wasted |
| --- | --- | --- | --- | --- |
| with the tables open | 50 | 33 | 1 | 17 |
| with a full cache | 222 | 170 | 102 | 52 |
| with an open job that names every file | 219 | 172 | 74 | 47 |

The limit was 198. So any worker that had filled its cache had passed it, and was replaced as soon as its node was 64% full. A fresh one then fetched the same things again.
We had expected fragmentation, as in [the rehearsal](keeping-the-worker.md). It is about a quarter of the heap.

| option | |
| --- | --- |
| Higher thresholds | A resting node would sit at the size at which queries spill. Not built. |
| Empty the cache in place of a restart | It loses half as much, as often. Not built. |
| mimalloc's own statistics | A release build keeps none of small blocks. |
| **The cache has what a resting node leaves of 60%** | Kept, in `exec/src/runtime/footprint.rs`. It keeps at least a quarter of its size. |
| **The allocator counts the bytes in use** | Kept. A resting worker is replaced only if the node is still full beside the least cache, and 15% of it is waste. Each thread adds to a count of its own; the cost was not timed. |

A query that runs alone used to get a fresh worker whenever the old one was large. It now does if that is waste, or if it runs short.

Our boards took no writes, and rested at 56% of 640 MiB, so we gave them 540. Six users and one who scans asked for 120 s, gave up after 4 s, and shared the core with two busy loops.

| | replaced | the cache at the end, MiB | peaks, MiB |
| --- | --- | --- | --- |
| as it was | 3 times | | 441, 506 |
| now | never | 54 to 86 | 446, 503 |

## The thread was starved

Planning cannot be interrupted, and it is cancelled all the time: reading ahead plans a question up to twice more, and is dropped when the ledger arrives. A thread that had gone on for 200 ms of processor time
was given a low priority, and the worker ended 2 s later *by the clock*. On a busy board such a thread gets a twentieth of the core, so any planning of over 0.3 s was enough.

It now ends when such threads have together used 4 s of a processor, which is our guess at what a restart costs. The limits of five minutes and 32 threads stay.

| on a core shared with a busy loop | as it was | now |
| --- | --- | --- |
| restarts after cancelling a second of planning three times | 3 | none |
| a statement that would plan for hours is stopped after (the loop had ended) | 2.5 s | 11.6 s |

## The false 422

A query that ran alone was blamed if the node had grown by a tenth since it began. That counted the program's pages and the first process's growth. And where the allocator asked, it compared two different scales:
its own includes the tenth that the other leaves out for the program, so nearly any growth was enough. The query is now blamed only for its worker's heap, and growth of the node's heap counts as other work.
This is from reading the code. The fault showed twice in 338,000 requests, and that run has not been repeated.

## What is left

**Workers still end when the node's own process needs the room.** With scans spread over the two boards, that happened 8 times in 110 s. Before, there were also 8 restarts: 5 for that, and 3 for the causes above.
Each job then named all 17,600 files, since no stored manifest had our copied entries. It took 60 MiB in the node and 68 in the worker, and up to 250 more while it was posted. The farm logged no such end.
The node gives the worker no chance to empty its cache first.
