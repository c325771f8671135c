# Using freed blocks again

## The problem

In every scan's profile, 5 to 13% of the time was one instruction of mimalloc: the read of the next pointer in a free block. mimalloc hands out all the blocks of a page before it
returns to one that was just freed, and by then the scan has pushed that block out of the processor's cache. Another 15 to 34% was the kernel. Much of that mapped and cleared pages which the
worker had given back a moment before, or read the process's size, as a thread does for each mebibyte that it allocates. The roofline for both is zero, since each batch needs the same blocks as the last.

## The options

| | |
| --- | --- |
| a longer delay before mimalloc gives pages back | `MIMALLOC_PURGE_DELAY=1000` gained nothing on the copy by series: 0.11, 0.16, 0.66, 1.41, 1.19 and 0.56 s for the six scans below, against 0.12, 0.17, 0.62, 1.43, 0.89 and 0.48. |
| buffers that each operator keeps | Not built. Most blocks are taken inside Arrow's kernels. |
| **a list of the blocks of 16 KiB to 2 MiB that were freed last** | It is shared, because a block that one thread fills from the disk is freed by another. It holds a 64th of `--memory`. Nothing is added while memory is tight, and it is emptied every second. |
| **a list of small blocks for each thread** | It holds 64 KiB, and is emptied whenever the thread runs out of work. |

## Figures

CPU seconds for 23.7 million readings, the best of up to five askings. Three nodes of one build, which had a switch for each list, ran at the same time. Each cell has two rounds.
The load was over 200 on 32 cores, which makes a miss in the cache dearer than it is on a board of its own. The allocator's own code was barely optimised.

| | neither | large blocks | both |
| --- | --- | --- | --- |
| filter | 0.14, 0.19 | 0.14, 0.21 | 0.11, 0.17 |
| `corr` | 0.22, 0.24 | 0.16, 0.25 | 0.14, 0.21 |
| `lag` | 0.98, 0.95 | 0.57, 0.73 | 0.64, 0.76 |
| islands | 2.41, 1.81 | 1.47, 1.89 | 1.39, 1.51 |
| percentile | 0.68, 1.02 | 0.82, 0.75 | 0.55, 0.61 |
| as-of join | 0.52, 0.43 | 0.54, 0.49 | 0.44, 0.47 |

By geometric mean the large blocks save 12%, and the small ones 14% more. The cells are noisy, but the profile agrees: that instruction fell from 13.5% of the filter to 1.9%, and the kernel from 20% to 8%.

## What it costs

After three rounds of scans the idle worker had 120, 164 and 177 MiB with both lists, and 114, 146 and 178 without. A kept block pins its page, so the list of large blocks is now also emptied
whenever a thread collects its pages. That came after these figures.
