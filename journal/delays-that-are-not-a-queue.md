# Delays that are not a queue, and tiles that were fetched three times

## The problem

On [the whole farm](the-whole-farm.md#where-the-time-goes), jobs took over 60 s while the links were four fifths idle, and stalled cards took some past 100 s. No task had been traced.
A node now logs each task of over 3 s. No real farm has yet run a build that does, so all below is simulated unless it says otherwise.

## A base delay that was ten minutes old

The lab starts its boards on a store that is 2 ms away, and adds the rural 100 ms when a run begins. The pacer kept the lowest median for ten minutes, which is longer than a run.
So it took the store's own time for a queue. Its rule for a foreign delay needs 6 s without one quick answer, and a store with a wide spread always gives one.
A real line that is slower in the evening would do the same.

Each board moves 5 MB up or 30 MB down, two minutes after the store's median has changed. Times are in seconds, as means of eight seeds, and the link's own time is in brackets.

| the median goes from | 1 up (2.7) | 6 up (16) | 17 up (45) | 6 down (14) | 17 down (41) |
| --- | --- | --- | --- | --- | --- |
| 100 ms to 100 | 8.3 | 22 | 53 | 18 | 48 |
| 100 to 135 | 17 | 33 | 67 | 37 | 68 |
| 25 to 135 | **140** | **167** | **189** | **156** | **179** |
| now: 100 to 100 | 7.5 | 22 | 54 | 19 | 47 |
| 100 to 135 | 8.6 | 23 | 56 | 20 | 50 |
| 25 to 135 | 9.3 | 23 | 56 | 21 | 51 |

The base is now remembered for a minute, in which a process's time with bulk transfers counts a tenth. Seventeen boards then use 81 to 84% of the uplink, and six about 72%.
The p99 of writes beside scans and shuffles on every board stays at 2.8 s, which misses the aim of 2.

The old base did harm the other way too. An upload began at one window for each base delay, and a worker preferred its own old timings to its node's.
With both mended, look-ups beside the first shuffle on a store that had been near have a p99 of 0.5 s, where they had 0.9.

On 140 boards, a job that scans for 5 s and shuffles 112 MB, which is 7.5 s of each uplink, takes 24 s. In a trace of it the last scan's upload ended at 16 s. Noticing that, the relays and the manifest took 3 s more, and the consumers 2.
So neither two tasks at a time nor relays nor polling is the minute that we had guessed them to be.

## A delay that begins with the transfer

This was [mended later](bugs/R40-the-pacer-takes-a-slow-store-for-a-queue.md). Here the median rises from 100 to 180 ms as six boards begin to upload. The figures are means of four seeds, and writes have two.

| | the uploads, s | one board alone at 100 ms | writes beside jobs: p99, s |
| --- | --- | --- | --- |
| **as it is** | 201 | 9.1 | 2.8, 2.8 |
| the least window is 0.7 of the first, and not 0.25 | 91 | 9.1 | 3.3, 3.0, with the last row's change |
| it is 0.5 | | | 3.3 (one seed) |
| a window that stays under half for 3 s also shows a foreign delay | 63 | 9.1 | 3.6, 3.6 |
| up to four reads at once measure the delay | 215 | 4.9 | 3.0, 2.9, with a least window of 0.5 |

One board cannot tell such a delay from a crowd of neighbours, so whatever helps it lengthens the crowd's queue. The four reads also nearly doubled a crowd's GETs, and took 2 to 4% of its uplink.
The commit "Keep bulk transfers moving under delays that are not a queue" has a least window of 0.5 and the four reads, and the next but one removes them.

## Objects that are slow on a free link

In the scenario `jobs/one_workers_broken_disk`, reads of data take 9 s and all others milliseconds. We infer that the window fell to one range at a time.
A range that takes over a second is now checked against an empty read. In simulation, ten rounds of such reads end within 100 s, where they need 87. The scenario itself has not been run again.

## Stalled cards

Twelve sheds of three boards run three scans, and a quarter of the cards stall. Then 570 MB are on no sound card, and each link carries 2.1 MB/s.

| | wait, s | MB fetched |
| --- | --- | --- |
| before | 126 | 1,904 |
| holders and stand-bys report progress with parts; later attempts ask for parts too | 98 | 1,118 |
| a part is left to a working holder for longer | 95 | 1,245 |
| the same, with the test's boards counting bytes as they arrive, as real ones do | 77 | 570 |

The first three rows count a range only when it has ended, so their reports had gaps. There were three causes. A stand-by fetched a part after 6 s although its holder was fetching it.
While it waited it showed no progress, so the next in line fetched the whole task. And a stalled node that got its own task back fetched all of that.
What remains is the time of the links, on which one board fetches for all its tasks. It is still over the promised 60 s in this test.

## The jobs' own requests

Three jobs on 700 simulated boards make 252,000 GETs.

| who asks | GETs |
| --- | --- |
| stand-bys of later stages, for their inputs: chains and manifests | 49,000 |
| the same nodes, for a sample of a stage in which most watch no task | 16,000 |
| the owners of later stages, for their inputs | 38,000 |
| stand-bys, for their task's chain and its holder's lease | 68,000 |
| holders, for requests for parts | 29,000 |
| the board | 22,000 |
| running tasks, for a winner | 9,000 |

Only a node that watches a task of the stage now takes the sample. We did not count again at this size.
Putting off the look for a winner by 5 s went with a cold scan that fetched 17% twice, where it now fetches 8%, so it was removed. The second in line could follow reports in place of leases, which would
save about a sixth. It was not built, since it adds up to 6 s to the loss of a shed.
