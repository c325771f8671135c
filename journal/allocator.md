# The allocator, and when it gives memory back

## The problem

`--memory` is a promise about the process, but budgets count only live bytes. We picked mimalloc for being quick and for
asking the page size when it runs (jemalloc fixes it when it is built, and a build for 4 KiB pages crashes on a
Raspberry Pi 5), and assumed that it gave memory back well enough. Neither jemalloc nor glibc's allocator was measured.

The test that floods a 384 MiB node with large bodies proved the assumption wrong. Admission worked, yet the process grew
to 330 MiB, and a `count(*)` sent straight afterwards was stopped for lack of memory. mimalloc keeps freed pages for a
second, and returns them only when it is next called.

## The options

The same binary with `MIMALLOC_PURGE_DELAY` set. The flood is one run each. The queries ran on 21 million rows with 4
threads and 1 GiB: medians of six, in three alternating rounds. The machine was very busy (load 45 to 100 on 32 cores), so
CPU seconds are given and not waits, and differences under about 15% mean little.

| delay | peak in the flood | hourly average | distinct counts | sort | peak in the queries | heap 2 s after them |
| --- | --- | --- | --- | --- | --- | --- |
| 1,000 ms (default) | 331 MiB | 0.51 s | 0.75 s | 1.65 s | 357 MiB | 281 MiB |
| 100 ms | 251 | 0.55 | 0.85 | 1.76 | 325 | 192 |
| **10 ms** | 208 | 0.60 | 0.87 | 1.78 | 304 | 98 |
| 0 | 187 | 0.54 | 0.75 | 2.05 | 286 | 82 |

## The choice

10 ms. It brings most of the memory that 0 does, and still lets a loop reuse the buffer that it has just freed. It may cost
queries up to a sixth more CPU than the default; that is worth measuring again on a quiet machine. The variable still
overrides it.

An idle node with `--threads 1` has 5.3 MiB of heap and 8 threads.

## Idle threads keep memory too

That flood was kind: it had only CSV. Harder ones broke `--memory 256MiB` in every format. We blamed the file being
written, whose buffer was copied as it grew and whose size ignored `--memory`. Mending that gained little. The clue was
196 MiB of heap eleven seconds after the last request, with all 24 blocking threads still alive. Each had taken its turn at
writing Parquet, and mimalloc keeps a thread's pages until it ends. Those threads now end after 10 ms without work, and
there are 16 at most.

Peak resident MiB with `--memory 256MiB`, on a directory bucket, without upkeep; one run each, busy machine. About 40 MiB
of each figure is the program's own file.

| flood | at first | files fitted to memory | and idle threads end |
| --- | --- | --- | --- |
| 8 senders of 51 MiB of Parquet | 352 | 296 | 142 |
| 8 of 60 MiB of Arrow | 333 | 313 | 153 |
| 8 of 52 MiB of compressed Arrow | 369 | 324 | 155 |
| 8 of 58 MiB of CSV, in chunks | 309 | 311 | 154 |
| 600 of 0.9 MiB of CSV | 307 | 289 | 210 |

**Still missed:** with compaction running beside it, the last flood reached 297 MiB. Writes and compaction have separate
budgets, and on a node this small they do not fit together.

We then took the program's own 64 MiB off before sharing out the rest, and made the sorter's segments smaller on small nodes. A like flood
peaked at 174 MiB without compaction and at 252 to 265 with it, of which some 75 are pages of the program's file. Merging on one thread
gave anything from 219 to 287, and was not kept. The heap swings by 60 MiB within a second, with some 35 threads coming and going, so
their heaps are the next suspect. So this was still missed at times, though what cannot be paged out stayed under 215 MiB.
It was [closed later](past-the-memory-limit.md), by going by the real size.

## Admission

Bodies get a sixth of what `--memory` leaves beside the program's own 64 MiB, set aside before they are read, and are refused with 429 when that is gone. Decoding and
writing large bodies gets a fifth, which is queued for, since refusing then would waste an upload. An eighth of the first
pool is kept for small requests, so that neither a flood nor a few stalled uploads can shut out sensors or questions.

A refusal before the body is read needs a lingering close. Otherwise a client that sends everything before it listens, as
Python's does, sees a reset and never the 429.

## Later

The allocator no longer refuses anything, and glibc's and jemalloc have since been measured: see [the query worker](query-worker.md).
