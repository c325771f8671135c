# A light question beside heavy ones

## The problem

Routine questions that took 0.1 to 1 s alone took up to 14 s in the mixed run. We suspected the threads, the store's queue and the caches, and
asked one node of 2 threads three questions over and over, alone and then beside four scans of 200 million rows. Two builds ran side by side on a busy
32-core machine, for 35 s, with the store at `near`. Seconds, median and longest:

| | alone | beside scans, `84bc760` | with what follows |
| --- | --- | --- | --- |
| one sensor's hour | 0.06 | 0.07, 0.09 | 0.06, 0.08 |
| two months by field, from summaries | 0.07 | 0.07, 0.09 | 0.07, 0.09 |
| a formula over 13 million raw rows | 0.21 to 0.24 | **18.4** (the slower of two answers) | 0.35, 0.67 (33 answers) |
| the scans themselves | 7 to 8 | 17 to 37 | 21 to 27 |

So it was none of those. It was a cliff between classes. A query that was *expected* to read over four million rows a thread was heavy, and waited for one of three
places, which scans kept to their end, and of which the swarm's tasks took two. The same befell one that was light and needed over 6% of the memory. One that
was spread met the same cliff again, waiting for one of two seats on every node.

## Threads

| option | |
| --- | --- |
| A better estimate, or a third class | Moves the cliff. Not built. |
| More heavy places on tokio | Tokio serves tasks in turn, 128 batches each, so the middling question would get a fifth of the node beside four scans. Not built. |
| A gate inside each task | A woken task would wait in tokio's queue before it reached the gate. Not built. |
| **Our own run queue, least attained service first** | Kept. |

DataFusion lets us wrap each task that it spawns, so the wrapper hands the task to our threads and leaves tokio only the waiting. Its streams yield when tokio's budget is spent, and we
spend it for them after 4 ms. A sort cannot yield at all, which is why the two sets of threads remain. A query now *moves* to the second, where before it was started again there.

Pure least-attained-service would let a stream of middling queries starve a scan, so 32 s of waiting count for 1 s of service. Tasks that have hardly run go first
whatever their query: one of them may be reading a footer on which a look-up waits too. Equal scans now end together, which the table shows: their longest wait fell and their shortest rose.

## Memory

Places were a way of sharing memory, and most scans need little: the middling question above declared 12 MiB. So the places became hundredths of the node's memory, which a running query
takes as it grows. Three queries that spill would take all of them, and use half. So a query that has had under 2 s of processor may borrow half of what is granted and idle, and
the watch on the process's real size stands behind that.

We thought of pausing a query that finds no memory. It would keep what it holds while it waited, so it is still started again.

**We were wrong that the watch was enough.** Two tests of a 512 MiB node failed once this was merged, at 531 and 610 MiB. Neither test was changed.

- With its grant and what it had borrowed, one query could declare 204 MiB, where it may have 184 when alone. That let two distinct counts double once more: 464 to 597 MiB in
  four runs, against 332 to 342 before this work. No query may now hold more than it could alone.
- A hash set doubles in one step that nothing can stop, and declares it afterwards. An operator that has just doubled is now refused if the next doubling would not fit.
  Our first mend took the 144 MiB in the log for one set, and the test failed again, at 520 MiB. It was two sets, one for each thread, which double together, so the
  rule now counts all that the query holds. Sampling showed that the build before this work reached 512 MiB there too.

## Seats

A job with no seat on a node gets an extra one, and the run queue does the rest. On the simulated store, short jobs beside six long ones took a median of 0.6 s, where the test had allowed 3 s.
That test's tasks only sleep, so more seats also made its long jobs three times quicker, which means nothing.

We first gave no extra seats in a crowd. In a mixed run on far too few cores the slowest look-up then took 29 s, all of it in the swarm. With new jobs let through, a like run still had one of 17 s. The cause
was that it had been spread at all: `WHERE sensor = ... ORDER BY ts DESC LIMIT 100` is estimated by the files that it *might* read. A query that a limit may stop is now tried on one node first.
On three idle nodes that look-up then took 0.2 s, but for the first time, when it was cold and went to the swarm after all. One whose limit is never met loses half a second.

With tasks giving way to other queries, a busy node looked like a slow one: two were rested in two minutes, each moving its share to cold caches. A task now reports how much of its
time went to others. The next such run rested none.

## When to spread

A formula by field on nodes of 2 threads, `near`, at a load of 65 on 32 cores. Seconds: the median of seven warm runs, and in brackets the first, with part of its range not yet cached.

| million rows | one node | four nodes |
| --- | --- | --- |
| 20 | 0.28 (0.44) | 0.38 (0.98) |
| 38 | 0.63 (1.29) | 0.47 (0.72) |
| 77 | 1.41 (2.24) | 0.81 (1.65) |

A job costs about a quarter of a second, which is its [seven round trips](mechanisms/jobs.md#the-life-of-a-job) and the ledger's second; planning again is a small part. Warm, the break-even is near
12 million rows a thread, and we spread from 5 million. We left it there: a node has cached only its own share of a large table, so running alone is usually the cold figure, and on a board or a thin link
the break-even is lower still. We found no trip to drop that does not carry a promise. **The cost of spreading is therefore what it was.**

## The slow node

The first scan to meet a node ten times slower took 118% longer. Reading the placement showed a plain bug: stand-bys were chosen by a hash of the task's affinity, which had become its *node's* id,
so all of a node's tasks had the same stand-by. Besides, they were half of its share each, and each was left to it for an extra second for the sake of its cache.

Now a long scan has three rounds of tasks, each task of a node has another stand-by, and once a node's first task is overdue all of its tasks are. On the simulated store, with eight nodes
that each have 1.2 s of work for one shared processor (`stragglers.rs`, mean of 20 seeds):

| | all even | one ten times slower |
| --- | --- | --- |
| as it was: two tasks a node | 1.64 s | 4.02 s (+145%) |
| with different stand-bys | 1.66 s | 3.95 s |
| six tasks a node, alone | 1.67 s | 2.62 s |
| both | 1.67 s | 2.50 s |
| **and all overdue with the first** | 1.67 s | 1.88 s (+13%) |
| the same, with 0.42 s of work a node | 0.82 s | 1.04 s (+26%) |

So the bug, which we had taken for the cause, was the least of it. It was [timed with real processes](four-nodes-and-one.md#the-slow-node) later.

The price is three times as many tasks for such a scan, at two PUTs each. Scans of under 16 million rows for each thread in the swarm still have one round, and **gain next to nothing**.

## Thirty users on too few cores

    apiary-lab mixed --rows 200000000 --nodes 4 --threads 2 --writers 40 --duration 80s --lead-in 10s --peer-duration 0s --fault kill

One run, at a load of about 150, in which the four nodes got 2.3 cores between them and one was killed half-way. Its answers were not checked.

| seconds | asked | median | p95 | longest |
| --- | --- | --- | --- | --- |
| look-up | 109 | 0.16 | 0.62 | 3.3 |
| routine | 107 | 0.22 | 0.80 | 2.2 |
| dashboard | 43 | 0.41 | 1.5 | 2.4 |
| value | 49 | 0.36 | 12 | one over 60 |
| scan | 35 | 2.0 | | four over 60 |

The scans asked for far more than there was, and the small questions hardly noticed. None of the slowest of those had queued or been started again, and the largest node reached 838 MiB.
The run says nothing of what a death adds to a scan, since like scans ran out of time without one.

## A test that failed once

`tasks_return_to_their_files_after_ingest_and_a_restart` failed once, at a load of about 160: the second scan fetched 3.8 MB, which is one task of six, where 2.3 are allowed. With the machine
quieter, four runs of this build and four of `84bc760` each fetched 22 KB. Its nodes have two tasks each, so the new rule for slow nodes does not apply, and we think that a starved node
outstayed its second of grace. That is not proven. The test is unchanged.
