# Keeping the query worker

## The problem

In [the rehearsal](the-whole-farm.md), 70 boards of 640 MiB replaced 96 workers in 195 s for holding memory, although no board passed 449 MiB. Each loses its copies of the tables and its cache in memory,
and stops fetching tiles. Four boards on one machine showed it too: three workers in five minutes of `apiary-lab farm`.

All figures here are single runs on a machine of 32 cores at a load of 100 to 200.

## What held the memory

We read mimalloc's page records out of running workers, and compared the blocks in use with the resident pages of each size. One idle worker of `5730ad9`, whose cache had 88 MiB:

| blocks | mimalloc's page | resident, MiB | in use |
| --- | --- | --- | --- |
| up to 10 KiB | 64 KiB | 39 | 25 |
| up to 84 KiB | 512 KiB | 77 | 52 |
| up to 512 KiB | 4 MiB | 67 | 23 |
| larger | one each | 1 | 1 |

mimalloc gives a page back only when all its blocks are free. A scan fills many pages, and the chunks that stay in the cache are scattered over all of them. So the heap was about twice what was in use.
Two rules then disagreed. The allocator left free blocks resident until the node was 62% full, and the worker retired at 198 MiB, when its node was only about half full.

We had guessed that cached bytes pinned the buffers of connections. They do not, since bodies are copied. Those buffers themselves take some 10 MiB until idle connections close.
We also took a packer that was at work for a leak.

## The options

| option | |
| --- | --- |
| Build mimalloc without its pages of 4 MiB | It leaves the middle row, which was the larger in the scans below. Not built. |
| Give the cache an arena of its own | Chunks of all sizes would fragment that one instead. Not built. |
| Walk the free lists when the worker is idle | Only a page's own thread may, and a full page has none. Not built. |
| Always give back a block that leaves [the spare list](freed-blocks.md) | Measured below. It costs page faults even on a node with room to spare. It is the next row with `GIVE_BACK_PERCENT` at 0. |
| **Do so once the node is half full** | Kept. The list now takes blocks from 10 KiB, and those that `realloc` leaves. It stays in use, at a quarter of its size, when memory is tight. |
| **Retire only when the node needs the room** | Kept as well. That is when an idle node is 64% full, or when a query that runs alone could not have all the grants. Tables with many files then cost no restart by themselves. |

One node of 640 MiB and four threads answered six rounds of 20 scans, three at a time, over 76 million readings, without upkeep.

| | the idle worker's heap after each round, MiB | replaced | page faults | kernel's CPU, s |
| --- | --- | --- | --- | --- |
| `5730ad9` | 177, 220, 133, 168, 179, 212 | once | 318,000 | 1.9 |
| always giving back, barely optimised | 99, 115, 107, 110, 107, 104 | never | 723,000 | 4.4 |
| **from half full,** barely optimised | 180, 174, 178, 165, 172, 171 | never | 496,000 | 3.6 |

## A crowd

Forty statements with `md5` nested 40 deep ended the worker of a 512 MiB node again and again (`queues/a_crowd` in `blackbox/`). There were four causes.

| cause | change | the scenario afterwards |
| --- | --- | --- |
| A scan applies a function to a column's whole dictionary. This one had 140,000 entries that never repeat, so one step took the time and the memory of 17 batches, and a cancelled one looked like a stuck thread. | A dictionary of over 16,384 entries is mapped only once it has served more rows than that. One that does repeat costs at most twice what it did. | |
| The minute before a 429 began again with each worker. | The node carries it over. | With both, the worker ended once, every 429 came at 60 s, and the slowest light query took 2.1 s where it had taken over 10. |
| A query is stopped at 80%, which leaves out a tenth for the program, and so is one point below the 91% at which the worker ends. That suits one large query, but not 32 that each take a few undeclared megabytes. | From 68%, all but eight of the new queries that hold over a hundredth start again and wait for a grant, unless they have sent rows. | No worker ended. The slowest light query took 1.3 s, against the 1 s allowed, on a barely optimised build at a load of 180. |
| When the crowd starts again after 3 s, a light query gets an ordinary place, and waits behind the first step of every new task. | A statement that has had under 20 ms goes first. One turn in 32 is left to the usual order, which came after these figures. | In a short copy of the scenario the slowest took 1.8, 0.5 and 0.4 s, where it had taken 2.6, 3.1 and 2.7, at a load of 130 to 250. The scenario itself then held, with 0.39 s, as did `heavy_queries` and `a_second_client`. |

## Heaps that kept growing

In [the long run](query-worker.md#a-long-run), two nodes of five still gained 4 to 5 MiB in the last quarter of an hour. We walked the heaps of five nodes after 7 and 22 minutes of that load. Blocks in use came to only 10 to 18 MiB.

| what grew | change |
| --- | --- |
| The C library's arenas, which zstd uses. It makes another whenever more threads run than ever before, up to eight for each core. One node had 28, with 17 MiB that no trim returned. | There are two. |
| The cache of key ranges kept those of files that had been replaced: some 7,000 entries on one node and 6,000 on another. It is bounded, at a sixteenth of `--memory`, but takes hours to fill. | A small entry goes once 2,048 to 4,096 others have come without it being used. |
| From reading: the indexes of packs, the listings of partial results and the times of sweeps were kept for every name of a table. | Each is bounded. |

The catalog's names, and a small record for each table that a node has written and closed, still grow with the names that there have ever been.

## On `dc93bde`

Both runs used the release build, held to three cores of a machine whose load rose to between 200 and 550.

**The aging script passes unchanged.** Over eight rounds the node of 256 MiB rested at 104, 108, 112, 117, 114, 114, 115 and 116 MiB, which leaves out its worker. All 5,080 small statements were answered, and the node did not die.
Its worker ended 13 times at the limit, and never for what it held while idle. Eleven larger statements had no answer within the script's 20 s.

**The run of 90 minutes was not repeated.** There was time for 40, and the starved nodes took only 14,125 writes, where the long run had taken 142,451. All 26 checks passed, no node died, and nothing got 422.
Some 1,200 of 32,000 requests had no answer. One worker ended at the limit, and one for a stuck thread.

| `--memory` | peak with the worker, MiB | the node's median heap in each ten minutes |
| --- | --- | --- |
| 256 MiB | 222 | 33, 37, 40, 41 |
| 256 | 221 | 32, 39, 42, 45 |
| 256 | 232 | 35, 41, 43, 50 |
| 640 | 320 | 32, 39, 38, 45 |
| 640 | 314 | 33, 38, 38, 48 |

**So it is still not shown that heaps level off,** nor what each of the three changes above gains.

## On `d81a1c9b`

**The aging script passes unchanged,** on the release build at a load of about 200. The node rested at 103, 109, 113, 110, 111, 117, 115 and 115 MiB, and none of 5,998 small statements was refused.

**The run of 90 minutes fails, on the limit.** It had seed 3703, and the machine's load was 32 to 386. Of 219,000 requests none got 422, though some 4,200 had no answer. No node died, and all levelled off.

| `--memory` | peak with the worker, MiB | the node's median heap in each ten minutes | workers |
| --- | --- | --- | --- |
| 256 MiB | **260** | 55, 66, 70, 73, 74, 74, 68, 69, 70 | 101 |
| 256 | **278** | 43, 52, 53, 57, 56, 57, 55, 55, 57 | 159 |
| 256 | **278** | 45, 53, 55, 60, 61, 62, 59, 59, 60 | 190 |
| 640 | 445 | 51, 61, 66, 66, 73, 70, 61, 58, 65 | 1 |
| 640 | 541 | 54, 71, 78, 83, 84, 96, 73, 73, 71 | 1 |

We read mimalloc's pages out of the first, second and last node while they ran. Each cell has the MiB in use, and then those resident.

| minute | first | second | last |
| --- | --- | --- | --- |
| 20 | 29, 58 | 26, 46 | 29, 63 |
| 38 | 30, 64 | 23, 52 | 34, 84 |
| 56 | 28, 65 | 21, 49 | 26, 73 |

**So nothing leaks.** Most blocks in use are connections' buffers, requests under way and the entries of live files. What grows is part-empty pages, about half of which belong to the two threads that coordinate.
On a node of 256 MiB those and the program's 127 MiB leave the worker about 40, so it ends every minute or so.
The first node passed its limit at least twice, both times just as its worker ended. We infer that the node's own bursts of 10 to 15 MiB, which no ceiling stops, came while the worker stood at 91%.
[Another heap and a ceiling for the node](the-nodes-heap.md) came next.

## What is left

- Stopping a query comes only one point before the end of the worker, so on a small node the worker usually ends first.
