# What held light questions up

## The problem

On [the farm's third run](the-farm-a-third-time.md) no class of light question met its p99. These are the samples of its peak that were over their targets, sorted by their `Server-Timing` and bytes.
A board counts as slow if its threads waited for a core for over 3.5 times their processor time.

| cause | look-ups | routine | value | dashboards |
| --- | --- | --- | --- | --- |
| a slow board | 14 | 2 | 5 | 9 |
| fetched over 1.5 MB | 9 | 1 | 2 | 1 |
| slow replies | 2 | 0 | 0 | 0 |
| became a job | 0 | 0 | 2 | 0 |
| was started again, and queued | 0 | 1 | 0 | 0 |

Over three peaks, slow boards had 95 of 537 look-ups, and 38 of the 57 that took over 1 s. Of the other 19, 15 had fetched over 1.5 MB. Of 339 that fetched less on a board that was not slow, 4 took over 1 s.

## The wait of 17 s was not for want of memory

That question held 1 MiB. A query that had no rows after 3 s by the clock needed a grant to go on, and was started again to queue for one if a scan's tasks had them all.
A quarter of a core or a busy card is enough to take a question past 3 s. Planning was cut short by the same clock.

| option | |
| --- | --- |
| keep a grant back from scans | Costs every scan, and a dashboard needs five |
| have a task give its grant up | Throws away seconds of a job's slowest board, for a question that needs no memory |
| **judge by what the question has used** | Under 1 s of processor and 64 MiB read, it goes on without a grant. Sixteen may at once |

At first it was still started again if the node was near its limit. That is just when a scan sorts, so now it must also hold a hundredth of the node.

Two more things let a scan in front:

- **The card.** A question's reads of over 256 KiB queued with a scan's, and each of its calls waited for one of every other read. They now have a queue of their own, and a scan pauses between its calls while one is at the card.
- **A rationed core.** The background ran whenever the question waited for the store, and used up the ration. It now stands still until the question ends, if its own steps take over 2.5 times their processor time.

Six boards of 0.15 cores, with 28 million rows, had three users running a sorting window over all of them, and four asking the light questions of `tuning.sql`.

    apiary-lab farm --size seldom --dense 2h --thinned-to 2h --files 0 --sheds 2 --boards 3 --cores 0.15 --writers 2 --flush 2s --acts peak --users 4 --duration 70s --limit 40s --corpus FILE

Each build had three runs, in turn, on a machine at a load of 65 to 85. The new one also has the change to copies below, so **the four were not timed apart.** No scan ended within the limit in either, so **what this costs scans is not measured.**

| median and longest, s | before | after |
| --- | --- | --- |
| look-up, 30 and 35 | 1.24, 2.3 | 1.05, 2.2 |
| routine, 53 and 60 | 1.47, 3.7 | 1.24, **5.1** |
| value, 37 and 42 | 2.10, 5.2 | 1.72, **6.6** |
| dashboard, 21 and 24 | 4.7, 38.5 | 3.7, 10.0 |
| panels that were started again | 5, which queued for up to 32 s | 0 |

The two that are longer waited for the core or behind other questions. We take the 22 to 36 s of the larger slice to have the same cause, but did not run it again.

## Copies did jam the link

[We had thought not](shorter-rounds.md#copies-of-reads), from one board by itself. With 300 users a shed's link carried 7.8 of its 12.5 MB a second, and the lab does not count the replies that lose.
Those have mostly joined the modem's queue when the winner arrives. The queue makes more reads late, and each of those is copied.

We replayed the requests of the farm's traced questions on a model of one shed's link, without scans or processors. At the crowd's rate it gave nearly the farm's p99s, which were 3.4, 4.7 and 7.3 s.
Cells are the median and the p99 in seconds, of 2,500 questions in all.

| no read of over 4 kB is copied while the replies under way pass | peak: look-up | dashboard | crowd: look-up | routine | dashboard | bytes on the link for each that is used |
| --- | --- | --- | --- | --- | --- | --- |
| no limit, as before | 0.58, 1.46 | 1.51, 3.2 | 0.70, 3.5 | 0.90, 4.8 | 2.13, 7.3 | 1.33 |
| 2 MB | 0.58, 1.40 | 1.52, 3.1 | 0.65, 2.8 | 0.86, 3.4 | 1.87, 5.8 | 1.20 |
| **1.2 MB, a round trip of the link** | 0.59, 1.45 | 1.58, 3.1 | 0.66, 2.3 | 0.85, 3.1 | 1.84, 4.8 | 1.10 |
| 0.6 MB | 0.62, 1.52 | 1.74, 3.2 | 0.67, 2.2 | 0.90, 2.9 | 2.00, 4.2 | 1.05 |
| 0.3 MB | 0.69, 1.63 | 1.91, 3.6 | 0.71, 2.1 | 0.98, 2.9 | 2.10, 4.4 | 1.04 |

Doubling only reads of up to 16 kB gained nothing. A limit that falls when the quickest of the last eight replies is slow was no better than the fixed one.
The last two reads of a round are always copied, and so is any after 0.5 s.

The product's own code, on the simulated store with 17 boards asking (`bucket/tests/connections.rs`), took look-ups from 0.82, 1.55 and 2.19 s to 0.65, 1.26 and 1.71, at the median, the ninth decile and the p99.
**A routine question on an idle link pays for it:** its median rose by 8 ms, and its p99 by 10 to 50.

## The processor

A look-up costs a board about 165 ms, on a table of 20 files and with what the board does anyway: 64 on the query threads, 58 in the node and 41 in the worker's other threads. `Server-Timing` shows only part of the first.
A quarter of a core thus needs two thirds of a second. The profile is flat, and over a third of it is requests and their copies.

- A twelfth was the watch on memory, which reads `/proc` 200 times a second while the question only waits. We had it look 40 times then. The test of a sort on the smallest node failed once in three with that, at a load of 150, and we could not rule it out as the cause. So it was taken out.
- **Not planning ahead on a board that is slow to plan gained nothing,** and was taken out. With the same 104 questions on boards of 0.25 cores, dashboards took 1.81 s with it planned ahead and 1.77 without, and their means were 1.85 and 1.93.
- A board that had last seen a busy table during a pause read ahead for that old version, which was 225 kB of the mean look-up. It now waits for the manifest list.

## The list of boards

Finding a lease's last beat takes about `2 log n` reads in turn, and 32 boards were read at once, in order.

| option | |
| --- | --- |
| one listing of all leases | It has every beat since the last sweep |
| giving the old time in the board's hint | A live board would seem to have been silent for hours |
| **no time for the living among over 160 nodes, and 192 reads at once in any order** | `system.boards` still reads every lease |

## What stands in the way

- **A look-up's p99 of 1 s.** A tenth of the boards are slow, and four in ten of their look-ups miss it. That needs half the processor time, so half the requests.
- **The last look for an id's job** is 80 ms of every question, and cannot be sent earlier without more reads.
- **`rural-tls` is unchanged.** The simulation adds 0.12 to 0.22 s. The farm's 0.4 also had nine unmerged files in each look-up, and 70 to 110 handshakes, which slow boards pay four times: their `ledger` took 1 s, and the others' 0.35 to 0.45.
- **A board whose last state is from before a large rewrite** fetches every changed manifest before it answers. Just after the farm's load that was up to 19 MB and 7 s. Nothing here changes it.
- A question that needs more than the reserve, about 40 MiB, still waits for a task's grant.
