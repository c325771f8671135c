# The node's own heap, and a ceiling for it

## The problem

In [a run of 90 minutes](keeping-the-worker.md#on-d81a1c9b), nodes of 256 MiB peaked at 260, 278 and 278 MiB with their workers, and replaced a worker every minute or less. Nothing leaked. We found three causes.

| cause | how we knew |
| --- | --- |
| Only the worker had a ceiling, and it looked at that only when it allocated. The node could grow beside a worker that held its memory and asked for no more. | A write of 57 MiB beside a paused worker took a node of `655e372d` to 270 MiB. |
| The processes that read Parquet bodies counted towards no ceiling. Each has about 5 MiB of heap before it reads a byte. | Samples that named each child showed up to 10 MiB in them. |
| The node's heap took 55 to 75 MiB, of which under half was in use. That kept the worker at its ceiling. | mimalloc's page records, in that run. |

We had also suspected that a worker which is ending overlaps its successor. It does not: the node waits for the one before it starts the other, and no sample showed two.
The samples of the failed run were not kept, so we cannot say which cause made its peak of 278.

All figures here are from release builds, on a machine of 32 cores at a load of 40 to 260.

## The heap

Nodes of 256 MiB with different options ran side by side in one swarm, under the history checker's load. Each cell is the median heap of a node's first process, in MiB.
The nodes of a swarm do not get equal work, so a difference of 4 MiB means little. The switches are in `18664511`.

| option | seven nodes, minutes 7 to 10 | five nodes, minutes 12 to 16 | the largest sample in the second run |
| --- | --- | --- | --- |
| mimalloc, as before | 37 | 45 | 79 |
| mimalloc, giving back blocks from 10 KiB as the worker does | 32 | 38 | 70 |
| the same, with `page_full_retain=0` | 34 | | |
| **glibc, two arenas, trimmed each second** (two nodes) | 27, 23 | 29, 29 | 60, 59 |
| glibc, one arena | 25 | | |
| glibc, with blocks from 1 MiB always mapped | | 24, with a quarter less work | 55 |
| glibc in the worker too | 30 | | |

With glibc the worker's heap was 29 MiB and not 38. It keeps mimalloc, since scans are [tuned for that](freed-blocks.md), and we did not time them on glibc.

**glibc costs processor time.** Under the checker's load it had about 18% of the first process's samples, where mimalloc had about 9%. In the second run that process used 220 s with glibc and 209 s with mimalloc.
These are the CPU seconds of one node of 256 MiB and its worker, on a directory bucket, in three alternating rounds:

| | `655e372d` | with all the changes here |
| --- | --- | --- |
| 100 bodies of 100,000 rows of CSV | 4.3, 4.1, 4.1 | 3.8, 3.7, 4.8 |
| 200 bodies of 5,000 rows of JSON | 1.0, 0.9, 1.0 | 1.0, 0.9, 1.1 |
| 2,000 writes of 20 rows | 2.2, 2.2, 2.4 | 2.4, 2.3, 3.1 |
| 500 look-ups | 4.9, 5.0, 5.5 | 5.1, 5.4, 5.7 |

An earlier comparison of the two heaps within one build showed no difference beyond noise in any row. So small writes cost up to a tenth more, and look-ups up to 4%, going by the medians.
Only nodes below 512 MiB use glibc. Larger ones have the room, and more threads to wait for its locks.

The worst case that we know is `short_lines_for_many_wide_tables_fit_the_smallest_node`, which opens 128 tables of 1,000 columns.

| | mimalloc | glibc |
| --- | --- | --- |
| side by side, at a load of about 150 | 57 s, 249 MiB | 81 s, 231 MiB |
| side by side during builds, with a raised priority | 124 s, 255 MiB | 163 s, 236 MiB |
| during builds, at a load of 100 to 240 | **failed at 285 MiB,** in its one run | **failed at its limit of 300 s,** in all three runs |

From reading the code, a body gets 429 if any one of its tables waits 15 s to be opened, and the work on its other tables is then done again. A node that is slow enough may never finish, and glibc brings that nearer. This is not mended.

## The ceiling

| option | |
| --- | --- |
| Lower the worker's ceiling by the size of a burst | Bursts reach 30 MiB, and one body may have 64. Every query would lose that room, and some would get 422. Not built. |
| Unmap the program's cold pages | [Tried before](bugs/new-the-programs-pages-crowd-out-sorts.md). They stay in the system's cache, so it only hides them from the measure. Not built again. |
| **The node ends its worker rather than pass 94%** | Kept. The node first trims its own heap, spares a worker of under 16 MiB, and waits up to 200 ms for the memory. No statement is blamed, so none gets 422 for it. |
| **Readers of Parquet count towards the node's ceiling** | Kept. The node also makes room as it starts one. Its gain was not measured by itself. |

The 6% above that ceiling are mostly for the 10 to 12 MiB of the program's pages that only one of the two processes has.
The write beside a paused worker now peaks at 213 MiB. It is `a_large_write_takes_its_room_from_a_worker_that_allocates_no_more` in `crates/apiary/tests/memory.rs`.

## The long runs

Five nodes of two threads served `python -m checker` as a guest, without faults. We sampled each node and all its children every 20 ms. The peak is all their heaps and the program's pages of the process that has most, as before.
The next column counts every page of a file that any of them has, as the tests do. The script of the failed run was not kept, so ours follows the journal's account of it, with `--spread auto`.

**The aging script passes unchanged** beside both runs. On `4c37937c` its node rested at 101, 106, 119, 111, 108, 116, 110 and 110 MiB, and none of 8,462 small statements was refused.
Its larger statements still end the worker: 29 times there, and 70 times beside the first run, where twice as many were asked.

### 90 minutes on `655e372d` with only these changes

This run had seed 3704, at a load of 11 to 474. **No node passed its limit in any sample,** and none died. Of 390,308 requests none got 422, 645 got 429, and 51 had no answer.
No node's own heap gained more than 1 MiB in the last half hour, apart from two that gained 2 and 3. The checker had not yet given its verdict when this was written.

| `--memory` | peak, MiB | with every page | the node's median heap in each ten minutes | the worker's | workers |
| --- | --- | --- | --- | --- | --- |
| 256 | 240 | 250 | 29, 32, 32, 34, 34, 36, 35, 38, 37 | 38, 45, 46, 44, 48, 48, 46, 44, 44 | 7 |
| 256 | 238 | 251 | 23, 30, 29, 29, 30, 30, 31, 31, 32 | 35, 40, 42, 40, 44, 51, 46, 47, 42 | 21 |
| 256 | 237 | 248 | 27, 30, 30, 31, 33, 32, 33, 34, 34 | 34, 43, 44, 47, 43, 45, 50, 44, 42 | 8 |
| 640 | 403 | 403 | 38, 45, 45, 49, 51, 55, 53, 53, 54 | 103, 154, 159, 158, 157, 158, 160, 163, 164 | 1 |
| 640 | 418 | 418 | 40, 50, 54, 58, 54, 57, 60, 58, 60 | 108, 152, 156, 157, 157, 156, 158, 162, 162 | 1 |

### 60 minutes on `4c37937c`

This run had seed 3705, at a load of 43 to 474. All 26 checks passed, and no node died. Of 234,446 requests none got 422, 506 got 429, and 68 had no answer.

| `--memory` | peak, MiB | with every page | the node's median heap in each ten minutes | the worker's | workers |
| --- | --- | --- | --- | --- | --- |
| 256 | 240 | 257 | 30, 34, 35, 37, 39, 41 | 34, 42, 44, 46, 37, 37 | 19 |
| 256 | 232 | 243 | 23, 26, 26, 27, 27, 28 | 31, 38, 40, 43, 44, 46 | 1 |
| 256 | 234 | 246 | 25, 24, 26, 27, 28, 28 | 34, 43, 44, 47, 39, 38 | 9 |
| 640 | 436 | 436 | 39, 49, 55, 55, 60, 59 | 98, 148, 146, 148, 148, 150 | 1 |
| 640 | 410 | 415 | 42, 50, 51, 54, 54, 57 | 97, 148, 148, 153, 152, 153 | 1 |

**With every page counted, the first node was over its limit in one second of the run, at 256.6 MiB.** Its worker had just started, and 17 MiB of the program's pages were in only one of the two processes.
The ceilings leave 15 for those. The cure is to count such pages in place of a margin, and it is not built. That node did over twice the work of the other small ones, and **its heap was still gaining 2 MiB in ten minutes.**

## What is left

- Only admission bounds the first process by itself. Once the worker is gone, its ceiling has nothing more to take.
- A body counts in full from its first byte, so a large upload that trickles can cost a small node its worker before the memory is needed.
- A task in quarantine still counts towards no ceiling.
- The program's pages take nearly half of a node of 256 MiB.

## Wide tables still pass the limit

`short_lines_for_many_wide_tables_fit_the_smallest_node` failed in one of two runs of all the tests, at 261 MiB. We then ran it by itself, four to eight at once.

| build | failed | peaks, MiB |
| --- | --- | --- |
| `655e372d`, with mimalloc | 1 of 5 | 214 to 262 |
| `4c37937c`, with the C library's heap | 5 of 13 | 234 to 274 |
| `8bfbb8c4`, which also trims above 85% of the limit | 6 of 8 | 252 to 272 |

So the C library's heap makes this case worse, though it keeps a long-running node smaller. The last build was less optimised, and its program may be larger. It showed no gain, and was removed.
The test is unchanged, and fails now and then. The memory that opening a wide table takes is the next suspect.

## 90 minutes on `3e87a7d6`, with Postgres clients

`python -m checker.endurance --seed 3802` ran at a load of 20 to 300. No node died, and no request got 422. Nodes of 256 MiB peaked at 252 to 255 MiB, and their heaps were level from the twentieth minute. Those of 640 peaked at 431 and 436, and still gained 8 and 12 MiB in the last half hour.

One of 26 checks failed, on 20 versions of keyed tables. The checker did not know that resent lines fill the NULLs of a deleted point (R14), nor that a point can be deleted while they are under way. With both in its model, every version of those two tables is explained.

That change has [since been reviewed](reviewing-the-model-of-resent-lines.md), and made stricter.

## 90 minutes on `f851d74f`

`python -m checker.endurance --seed 3901` ran at a load of 90 to 375. No node died, and none of 253,000 requests got 422. `aging.py` passed beside it, unchanged.

| `--memory` | peak, MiB | median heap of the node and its worker, in each ten minutes |
| --- | --- | --- |
| 256 | **258.9** | 70, 77, 80, 81, 82, 79, 80, 83, 81 |
| 256 | **257.7** | 72, 78, 82, 79, 82, 83, 82, 84, 82 |
| 256 | **259.8** | 75, 79, 88, 94, 91, 86, 84, 84, 83 |
| 640 | 453 | 155, 188, 195, 221, 233, 230, 237, 237, 240 |
| 640 | 444 | 141, 189, 193, 218, 224, 224, 227, 223, 230 |

**All three small nodes passed their limit,** so the run failed. The node's ceiling is 241 MiB, and the peak also counts the program's pages that only one of the two processes has. Those were 17 MiB once before, which would explain it, but they were not sampled here.

The checker's 26 checks passed on that run.

## 90 minutes with unshared pages counted

`python -m checker.endurance --seed 4001` ran at a load of 15 to 250, on 4b1a51a1 with the first version of [that count](bugs/new-unshared-pages-are-not-counted.md) and no other change. No node died. `aging.py` passed beside it, unchanged.

| `--memory` | peak, MiB | median heap of the node and its worker, in each ten minutes |
| --- | --- | --- |
| 256 | 250.4 | 72, 76, 77, 79, 75, 79, 79, 81, 77 |
| 256 | 250.3 | 75, 81, 81, 79, 77, 81, 84, 78, 78 |
| 256 | 251.9 | 76, 78, 80, 84, 80, 84, 81, 80, 81 |
| 640 | 470 | 169, 202, 215, 219, 223, 224, 228, 230, 234 |
| 640 | 437 | 169, 203, 217, 222, 220, 231, 232, 230, 231 |

All stayed within their limits, but **two of 338,000 requests got 422, so the run failed.** Both were as-of joins on the first small node. The first of them was then answered by an idle node of 256 MiB on the same table, which had grown since.
The two runs before had no 422, so the 14 MiB that the count takes from queries are the likely cause. A query that runs alone is blamed if the node has grown by a tenth since it began, and neither
a new worker's pages of the program nor the first process's own growth is taken off that. This was read from the code, and not traced. The count was kept, since passing the limit can get a node killed.

An earlier run of six minutes, with seed 4000 and without the count, served to measure those pages.
