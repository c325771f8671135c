# What makes progress is not started again

## Tasks

A cold scan of a twentieth of the farm made 68 attempts at 35 tasks, and fetched 7.3 GB for 4.4. A task was raced once it was 8 s over the usual time, and an idle node took over another's waiting task after a second,
although it had to fetch what the other had on its card.

| option | verdict |
| --- | --- |
| Wait as long as fetching would take | Not built. At a true share that is minutes, for a stuck node too. |
| Progress in the task's chain, or a report for each task | Not built. Every 2 s for 1,400 tasks would be some $300 a month at 200 scans a day. |
| One report for each node and job, after 3 s and then every 4 s | Chosen. A scan of 8 s costs a node two more PUTs, beside a dozen. |

Simulated, with 34 boards in two sheds on `rural` with queues (`crates/swarm/tests/jobs/reports.rs`, one seed). Both columns have pacing, and keep a task for its node for the first 5 s.

| scan | without reports | with them |
| --- | --- | --- |
| warm, one card in ten at half speed; 204 tasks | 20.6 s, 209 runs, 171 MB fetched | 15.1 s, 204 runs, nothing |
| two nodes in three cold; 34 tasks | 100 s, 73 runs, 2,262 MB | 68 s, 34 runs, 1,320 MB |

A warm scan of 9.1 s takes 17.8 s if a node dies, 22.0 s if its card is stuck, and 20.5 s if that crawls at 1 MB/s.

A scan that is cold everywhere, with four tasks a node, still fetches 12% twice: 160 runs of 136 tasks, in 108 s where the links need 82. That misses the aim of 1.25 times.

A stand-by guesses its own speed from three constants. We tried the speed at which it had fetched its own tasks (`c39b28d`), for the sake of nodes that have a link to themselves. A board's speed in a crowd is mostly luck, and it lost:

| the stand-by goes by | partly cold | all cold | all cold, four nodes with their own links |
| --- | --- | --- | --- |
| **constants** | 68 s | 108 s | 63 s |
| its own speed | 90 s | 116 s | 60 s |
| the same if over 4 MB/s, as in that commit | 88 s | 115 s | 58 s |
| that, for unclaimed tasks only | 68 s | 102 s | 63 s |

The last row is too close to the first, on one seed, to pay for its code.

## The card

A read of the cache was given up after 0.5 s, the wait for its turn included. A scan's own queue is longer than that, so a review measured 39 s where the card needed 6. Now a read waits while its queue moves, and then while it moves itself.
We have not timed this by itself. Beside a near store with a wide link it may cost time, since fetching there is quicker than a card.

Scans now read pages, and a file for each would waste an SD card's blocks and the index's memory. Ranges that adjoin therefore share a file, with a checksum for each 16 KiB so that any part can be read.
One log for all ranges would make fewer files still, but needs an index on disk and compaction.

## The first job after a lull

Sleeping nodes poll the board every 2.5 s, and a job waits for the last of them. Polling faster would raise the idle bill. Polling at the same moments costs nothing, and halves the mean wait.
Simulated with eight nodes on `near`, a job after a lull takes 0.9 to 1.3 s longer than the next, as the mean of 40. The longest wait is unchanged.

With 1,000 nodes that broke S3's limit for a prefix, at 6,628 GETs of the board in one second, since all catch up with it at once. So only swarms of up to 128 do it, and the whole farm still waits.
