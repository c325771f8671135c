# A calm swarm's bill

## The problem

The month had only been estimated: $780 with 40 gateways, $1,480 with 300 writers and $1,830 with ten tables, for targets of $600, $1,350 and $1,500.
Nobody had run keyed writes for minutes on the final code.

`crates/upkeep/tests/rewrites/bill.rs` counts 700 simulated boards that write every 10 s. It has no questions, summaries or packs. Each figure here is from one seed and 120 s, so differences under $15 mean little.

| $ a month: before, after | 40 gateways | 300 writers | ten tables |
| --- | --- | --- | --- |
| commit requests and bundles | 58, 56 | 434, 430 | 67, 63 |
| finding them | 24, 25 | 67, 67 | 76, 64 |
| versions and their files | 45, 37 | 105, 70 | 401, 263 |
| head hints, manifest lists and upkeep's reports | 17, 14 | 26, 17 | 167, 108 |
| reading ledgers and their floors | 53, 51 | 270, 272 | 503, 446 |
| heartbeats | 56, 56 | 58, 58 | 64, 61 |
| watching them, and the roster | 56, 31 | 56, 49 | 61, 37 |
| the catalog | 27, 1 | 27, 1 | 27, 1 |
| **all, with smaller items** | **342, 278** | **1,051, 971** | **1,395, 1,070** |
| GB read | 177, 189 | 632, 604 | 767, 665 |
| a write's p99, s | 1.52, 1.71 | 1.36, 1.49 | 2.26, 2.62 |

Polling for jobs adds $293 while people are asking. A dormant swarm polls a quarter as often, so if they ask for ten hours a day it is about $170.

## What each change gains

| change | gain | cost |
| --- | --- | --- |
| The catalog is read when the board of jobs has changed, and otherwise every ten minutes. Whoever changes it adds an entry to the board | $26, and a few less with 200 scans a day | If that node dies first, a new alert can begin a quarter of an hour late |
| A watcher looks between two heartbeats only if there has been a job | $24, likewise | |
| Versions are 0.25 s further apart while no job has been open for 20 s | $15 with gateways, $45 with 300 writers | 0.1 to 0.2 s at the p99, but none beside scans |
| A commit request is then copied only after 0.5 s. This came after the table above | $39 with 300 writers, $3 with gateways | none seen at the p99 |
| A committer's own part of a bundle waits for the next listing | $31 | |
| Bundles are listed at the ticks of the store's clock, and their writers read when the versions are due | about $85 at the same period | |
| Bundles of eight tables or more are listed every 1.2 s, not 0.8 | about $150 | 0.3 s at the p99 |
| A busy table's upkeep reports every 10 s, not 5 | $14 | |

The first four apply only among over 160 nodes. We found that a writer of bundles asked for its head hint at the time meant for other writers, since it learnt too late that it was one.

## What lost

`5746d409` and `b41aad00` have the settings with which these were tried.

| option | result |
| --- | --- |
| Listing every 1.3 s without a timetable | $1,130 on 40 nodes and a p99 of 3.1 s, with writers giving up on bundles. The timetable at 1.2 s had $1,020 and 2.7 |
| The timetable at 1.0 s | $1,084 and 2.4 s. It would leave no room for summaries and packs |
| A longer pause after a version was found missing, or a later guess of when the next comes | no gain with one table |
| A gateways' pace of 0.9 s at all times | $25, and 0.3 s more also beside scans, where there is none to spare |
| Listing every 5 s while nearly all requests come when due, and a ring for one that is early | $13 to $18 for each table, at about the same p99. It works in the simulation, but the tests of faults were not run on it |
| While no job is open, versions 0.15 s further apart still, and reads doubled and probes sent later | $33 with 300 writers, for a p99 of 1.75 s and not 1.51 |
| Reading a busy writer's headers at their full size | the same requests and waits in a simulated closed loop, and twice the bytes. So that is not why 300 writers near the store do 845 writes a second, where 49dae4aa did 961. **The cause is still unknown** |
| Promising no early heartbeat for the first scan after a lull | about $28 by arithmetic. Not kept: the first holder's lease in a wide stage is promised to be 42 s at most |
| Idle heartbeats every 300 s | $23, but the idle dead are to be buried within four minutes |
| Dormant boards polling every 20 s | $22, and the first scan of a morning could pass its 30 s |

## Keyed writes for minutes

    apiary-lab writes --scenarios rush --writers 300 --rate 50000 --duration 10m -- --memory 640MiB

On a quiet machine, for five minutes each, `5f43dcfd` took 250,000 rows a second from 40 writers with a p99 of 2.34 s and at most 283 unmerged files.
At 50,000 from 300 the p99 was 1.94 s, but **530 to 890 files were unmerged.** Both counts of rows were exact.

Those batches take 80 kB, just over the 64 KiB that travelled in a commit request, and so each was a file. More merging would have to finish sixty files a second within five seconds, in jobs that every node polls for.
We had thought that a higher limit needed word from the committer. But a writer already sees how many commit requests each version answers, and how far apart versions are.
If each takes 7 MB a second divided by that rate, their sum stays within what a committer has carried. A writer whose answer took 2 s goes back to 64 KiB.

In the simulation, twenty writers of 160 kB every 2 s then share their files. **It has not been shown on real nodes.** Our one try had 100 nodes on under two cores of a crowded machine.
Every answer took over 2 s there, so every batch stayed a file, and the tail grew to 2,400.

## What is left

A board that is awake polls for jobs every 2.5 s. With 200 scans a day at about 2 cents each, the heartbeats and one PUT for each write, that is $520 before a single version is written.
So $600 with gateways needs a swarm that is dormant for much of the day. None of the figures here has the summaries and packs, which took $46 at the farm's peak, or the farm's second table.
