# A thousand nodes on separate machines

Until now a thousand nodes had run only on the simulated store, which has no limits. These runs are `apiary-lab fleet`
[on several machines](../docs/lab.md#on-several-machines): up to 40 virtual machines of four cores for the nodes, and machines of eight for
versitygw and the lab. Nodes have one thread. Traffic went through tunnels in user space, which gave out at about 130 MB or 15,000
requests a second. Each figure is one run. The binary is `9b6f256` less a few commits of other work, unless another is named.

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
So at a thousand nodes the targets for the p99 are **not met** on this rig.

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
such a second. We have not found which query does it; a shuffle among 64 nodes would. Likewise unexplained are waits of up to 39 s that came 40 s after the outage had been cleared.

**Caches on a thin link.** With a billion rows and mixed scans, the link stayed full and every class had a median of 2 to 8 s. A node that was slow because
it was cold was rested, and the next was cold too, until 143 nodes had cached 4.2 times the table. `d62abc5` addresses this, and has not been run at that size.

Where a tunnel or the descriptors gave out, the rig was the limit and S3 would not have been. But each time Apiary made it worse rather than backing off,
and a farm's own store may be no larger.
