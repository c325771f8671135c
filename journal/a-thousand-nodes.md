# A thousand nodes on separate machines

Until now a thousand nodes had run only on the simulated store, which has no limits. These runs are `apiary-lab fleet`
[on several machines](mechanisms/lab.md#on-several-machines): up to 40 virtual machines of four cores for the nodes, and machines of eight for
versitygw and the lab. Nodes have one thread. Traffic went through tunnels in user space, which gave out at about 130 MB or 15,000
requests a second. Each figure is one run. The binary is `9b6f256` less a few commits of other work, unless another is named. What failed
was then mended and run again: for how things stand, see [the second round](#the-second-round).

## Every node read every job

With three people scanning, 1,000 nodes made 14,000 requests a second and read 79 MB/s, for scans that used about 20 of them. Writes had
a median of 1.0 s. Each node followed the board keenly and fetched each job.

We first only paced the polls, to keep the board under S3's limit for a prefix. That bounds the rate by making every scan late. So a job
now concerns only a *circle* of nodes, and the rest sleep on. At the same time, stages that are unlikely to run stopped polling for their inputs,
and the figures are of both changes together:

| 1,000 nodes, `near` | every node, paced polls | circles |
| --- | --- | --- |
| a warm scan of a billion rows, median of 9 | 2.95 s | 1.13 s |
| at peak on 200 million rows: scans answered a second | 0.9 | 3.8 |
| requests a second | 14,020 | 8,032 |
| of those, GETs of jobs | 8,432 | 1,707 |

## What held

| run | result |
| --- | --- |
| all start at once on an empty bucket | all serve and list each other in 5 to 25 s, over all the runs. The nodes were up, and waiting for the store |
| a scan sent to 700 idle nodes | the last of its 25 nodes began in 2.8 s |
| idle requests a node | 0.69 a second at 10 nodes, 0.51 at 700 |
| requests a node at peak | 175 a second at 10 nodes, 8 at 1,000: the same work, shared out |
| lost claims at peak | 3 of 22,612 |
| the store away for two minutes at peak | nobody declared dead; all that was under way had ended 20 s after; busiest second 16,007 after, 15,053 before |
| `--heartbeat 5s`, `stale`, `--overload`, 15 minutes (`b94f09c`, six machines, 100 million rows) | nobody declared dead; 26,325 claims for 26,322 outputs; 705 of 8,280 answers checked, all right |
| three nodes of one core, `apiary-lab small`, 15 minutes | 2,420 rows a second of 287 bytes, nothing sent again, 2 or 3 merges pending throughout, 1,480 answers right; longest routine query of 271 3.3 s; 544 MiB at most |
| warm scans of 16 million rows a node (`bd06473`), medians of 9 | 0.68, 0.70, 0.72 s on 4 nodes; 0.79, 0.80, 0.77 s on 64: 88% (85 to 93) |

Machines of one core were not to be had, so those nodes were pinned to a core each, the scanning ones two to a machine. Memory was measured and not capped.

| waits in s: median, p95, then p99 or (longest) | `near`, three scanning, 150 s | the 15 minutes above |
| --- | --- | --- |
| look-up | 0.16, 0.68, (5.2 of 301) | 0.11, 0.27, 0.56 |
| routine | 0.29, 1.25, (5.9 of 264) | 0.19, 0.89, 1.46 |
| dashboard | 0.49, 1.02, (6.8 of 131) | 0.37, 1.09, (2.3 of 792) |
| scan | 0.72, 1.23, (7.5 of 577) | 0.66, 1.27, (5.9 of 811) |
| write | 0.53, 1.09, 5.8 | 0.45, 0.58, 1.74 |

On `near` the long waits all fall in one stall of about 6 s. Outside it the longest look-up took 1.0 s, and the longest write 1.2 s.
So the targets for the p99 were **not met**.

## What did not

**After losing half its nodes, a swarm that had saturated its store did not recover.** [Another entry](a-slow-store.md) has what was done about this and the connections. `bd06473` ran on 33 machines, straight to a store
25 ms away, each machine held to 100 Mbit/s, with 300 writers, 30 users and the history checker's own clients. Within four minutes one machine lost
power, four were cut off for 30 s, 16 had their nodes killed and were restarted 50 s later, and one was destroyed and replaced. The store's tunnel then stayed at
97% of its core. Four minutes after the restart, and a minute after the lab's clients had been stopped, 5,330 tickets lay in the lanes of one table. The nodes were making 11,400 GETs a second, none of them for data.
Versions did still land, and the roster still listed about 500 of the dead. Of 2,106 files that we caught the store holding open, 2,099 were rosters, of 120 KB each. So we suspect the burial
of 500 nodes at once, with each announcer reading whole rosters on its way to the head. Fencers of writers also poll the ledger, and nothing backs off when the store is slow. The run gave no waits. The store's machine had 4.3 cores busy and the nodes' 0.7 to 1.6.
The history checker gave **no verdict**: its record of the ledger could not be decompressed, perhaps because we had reused the folder of the run before.
The record of its clients survived. They had 10,112 writes acknowledged and 3,436 answers, and 1,045 of their requests never got an outcome.
In the simulation, with no limit on the store and no writers, losing 25 nodes of 1,000 adds 4 s to a scan and losing 500 adds 11 s.

**Connections.** A node keeps every connection that a burst opened for 15 s. A thousand nodes thus passed the 20,000 descriptors
that a process had here, three times. versitygw exited, which voided the first run with faults. The proxy stopped accepting, which voided
a first outage (the lab's own writers, with no limit on unanswered flushes, took a large part) and a first 15 minutes on `stale`. In that one, with three users scanning back to back, live nodes were fenced in several
waves; we think that they could not get a connection, and did not prove it. With `AWS_POOL_MAX_IDLE_PER_HOST=6` the store held 4,000 to 8,000. That should probably be the
default, but what it costs a cold scan over TLS has not been measured.

**Bursts.** The busiest key was read 1,963 to 4,060 times a second, under S3's 5,500. But `jobs/` as a whole reached 9,600 to 17,000 in single seconds, and the stall above began with
such a second. We guessed a shuffle among 64 nodes, [wrongly](bursts.md). Unexplained, and not seen again, are waits of up to 39 s that came 40 s after the outage had been cleared.

**Caches on a thin link.** With a billion rows and mixed scans, the link stayed full and every class had a median of 2 to 8 s. A node that was slow because
it was cold was rested, and the next was cold too, until 143 nodes had cached 4.2 times the table. `d62abc5` addresses this, and has not been run at that size.

Where a tunnel or the descriptors gave out, the rig was the limit and S3 would not have been. But each time Apiary made it worse rather than backing off,
and a farm's own store may be no larger.

## The second round

This is after [backing off](a-slow-store.md) and [manifests](bursts.md). The binary is `1a7e0d8` unless another is named, there are 1,000 nodes of one thread, and each figure is one run.
Peak is 300 writers every 5 s and 30 users, three of whom scan back to back. The virtual machines' processors differ, and their hosts took up to 4 of the store's 8 cores at times.

### On `near`

| waits in s: median, p95, then p99 or (longest) | one machine, 30 million rows, 60 s (`a8261af`) | 27 machines, 200 million rows, 200 s | target |
| --- | --- | --- | --- |
| look-up | 0.11, 0.24, (0.32 of 117) | 0.15, 0.40, (1.83 of 419) | 1 |
| routine | 0.19, 0.62, (1.01 of 108) | 0.24, 0.74, (1.70 of 362) | 2 |
| dashboard | 0.26, 0.53, (0.74 of 65) | 0.50, 0.89, (1.53 of 182) | 3 |
| scan | 0.42, 0.60, (0.85 of 425) | 0.60, 0.94, (2.61 of 943) | 30 |
| write | 0.44, 0.62, 0.72 | 0.52, 0.76, **1.015** | 1 |
| all serve and list each other | 8.1 s from launch | 11.8 s | 60 |
| lost claims | 0 of 7,162 | 6 of 50,648 | 20% |
| requests a second; the busiest folder's busiest second | 7,937; 5,183 | 8,157; 5,128 | 5,500 |
| answers checked, all right | 193 of 986 | 289 of 8,055, with the acts below | |

So on one machine every target is met, with too few queries for a p99. That machine had 32 cores and other work, over which the run had priority; the nodes had 8 GB of their own memory in all.
On separate machines **writes miss by 15 ms**, and look-ups miss in the first 15 s, when the users' nodes have read nothing yet; after that the longest took 0.6 s. The proxy's 20 to 30 ms there came on top of two tunnels, of 4 ms or more each.
The store's machine had 2.3 cores busy, the proxy's 2.4, and the nodes' 0.3 to 1.4.

    apiary-lab fleet --rows 30000000 --memory 512MiB --cache-size 32MiB --acts idle,peak --lull 30s --duration 60s
    apiary-lab fleet --hosts ... --store-at ... --rows 200000000 --acts peak,outage,peak --duration 200s

| at peak | one machine (`8d1a67d` less two commits of other work) | 27 machines |
| --- | --- | --- |
| one site killed: the longest query, and write | 25 nodes: 1.8 s, 0.9 s | 37 nodes: 2.1 s, 0.9 s |
| half killed | 475 more: 4.3 s, 1.4 s | 481 more: 7.9 s, 4.8 s |
| the store away for two minutes | | nobody declared dead; all that was under way had ended 8.7 s after; [a burst followed](bursts.md#and-then-the-end-of-an-outage). With that mended, on 40 machines: nobody, and 13.5 s |

Nothing failed. A scan sent to the idle thousand on one machine had all of its 25 nodes working in 2.7 s.

### Stale listings, for 15 minutes

On 40 machines, with `--heartbeat 5s`, `stale`, 200 million rows, and the three users scanning back to back, which had fenced live nodes in the first round. Nobody was declared dead. There were 209,852 claims, of which 2 were
lost, for 209,847 outputs, and the board's busiest second had 4,745 GETs. All 385 answers that were checked, of 12,043, were right.

| | look-up | routine | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- |
| count | 1,802 | 1,691 | 851 | 3,888 | 54,041 |
| p99 in s | 0.93 | 1.37 | | 1.67 | 1.60 |
| longest | 2.4 | 2.3 | 2.9 | 4.1 | 7.4 |

Queries thus meet their targets, with enough samples for a p99, even on this store. Writes do not; the longest was in the first 15 s.

### The run with faults, again

The nodes went straight to the store, 25 ms away, and each machine was held to 100 Mbit/s. The faults were those of the first round, in proportion. Counted from the start of the history checker's 390 s, which
began a minute into the peak: at 40 s a machine lost power for 15 s; at 70 s five were cut off for 30 s; at 120 s twenty had their nodes killed, and were restarted 50 s later; at 185 s one was destroyed, and its
replacement served a minute later. Five nodes had `--spread always`, so that some of the checker's queries became jobs. We first had only 27 machines, and ran it on those too, with four cut off and 14 killed.

| waits in s: median, p95, then p99 or (longest) | 40 machines | 27 machines (`a8261af`) |
| --- | --- | --- |
| look-up | 0.17, 1.2, (7.6 of 703) | 0.27, 2.4, (10.4 of 691) |
| routine | 0.50, 2.8, (10.2 of 666) | 0.65, 3.1, (8.5 of 648) |
| dashboard | 1.07, 4.2, (15.6 of 335) | 1.25, 3.4, (11.4 of 325) |
| scan | 0.83, 2.9, 4.9 (15.5 of 1,029) | 1.05, 4.1, (15.5 of 779) |
| write | 0.51, 2.7, 7.5 (17.5 of 23,430) | 0.61, 3.4, 7.7 (23.3 of 23,448) |
| the lab's answers checked, all right | 577 of 4,228 | 225 of 3,897 |
| **the history checker** | **15 checks of 15** | 15 of 15 |
| its acknowledged writes, and answers | 22,682; 7,458 | 18,972; 6,416 |
| its longest wait for a query | 31.9 s | 40.4 s |
| cores busy, on average: the store's machine, of 8 | 4.7 | 4.6 |
| each machine of nodes, of 4 | 0.3 to 1.2 | 0.4 to 1.3 |

No request of the lab's failed, and all 1,000 nodes served at the end. Four live nodes were fenced in each run, all on machines that had been cut off, and rejoined. Five minutes after the restart the roster listed two of the dead as alive, where the first round had 500.

The checker was a guest, so it judged what clients saw against the ledger, and not leases, fences or the 60 s. Only 12 of its answers came from jobs, and three of its checks (Postgres, cancelling, tokens) had nothing to judge.

**Where the store was the limit.** Its tunnel averaged 0.80 of the one core that it can use, before the faults as well as after, at about 10,000 requests and 75 MB a second. Before the first fault, the longest routine
query of each 15 s took 1.4 to 4.4 s, against 0.4 to 1.7 s on `near`. We put that down to the tunnel and to the 100 Mbit/s, and did not tell the two apart. The nodes' processors were never the limit. The waits of about 8 s fall in the partition and while the
destroyed machine was silent, and are about how long the lab's clients take to give up on a silent node. Those of 10 to 17 s follow the power cut (one scan) and the loss of half. We did not take them apart.

Not run again: the bill of 700 nodes, scaling from 4 to 64, the three small nodes, and a billion rows on thin links.
