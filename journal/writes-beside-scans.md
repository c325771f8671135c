# Writes beside scans

## The problem

On [a tenth of the farm](the-whole-farm.md), three scans took the p99 of writes from 2.1 to 5.6 s. Beside long scans writes waited 66 s, and after an outage they took 125 s to clear.

The critical paths of that run show the ledger. Empty reads took 250 to 450 ms, so the queues were full although bulk transfers were paced. A committer's upload took 0.7 to 2.3 s.
`readings` got 15 versions in 40 s, where it usually gets 100, and had five committers in that act. Look-ups took under 2.3 s meanwhile, since they send little.

All the small writes of a table leave through one connection, which needs about 40 KB/s. A full queue is shared out by connection, so with 50 others open on an uplink of 1.9 MB/s the backlog grows.

## Why the queues were full

| cause | change |
| --- | --- |
| A delay that lasted 6 s became the base delay. Unpaced reads of 3 MB manifests can make one. The boards then allowed for a full queue, and so kept it full | All boards forget such a delay together, twice a minute by the store's clock. If each forgot at a time of its own, it would find the queue that the others keep |
| A worker was replaced about every two minutes, and the new one took the present delay for the base | It is told its node's base delay |
| Bulk uploads of up to 16 KiB were not paced. Jobs made 185 PUTs a second | They wait for their share of the window |
| Every paced upload kept a connection open | Those of one job hand over their bodies one after another |

`crates/table/tests/ledger/thin_links.rs` has two simulated sheds of 17 boards and 50 writes a second. Every board scans, shuffles, reads 3 MB unpaced every 40 s, and has its worker replaced.
The four changes were measured only together.

| | before | after |
| --- | --- | --- |
| no jobs, which is the roofline: median, p99 | 1.0, 1.6 s | 1.0, 1.5 s |
| three minutes beside jobs | 2.6, 4.2 s | 1.6, 2.8 s |
| the backlog of a minute's outage clears, beside jobs (two seeds) | 11.7, 14.4 s | 11.0, 10.9 s |
| the same without jobs, with 34 and 255 writing nodes | 6.7, 6.7 s | 7.1, 7.8 s |

The links then carry 10.4 MB/s down and 1.2 up. A simulated cold scan on 34 nodes takes 93 s for 99, as the mean of six seeds.

**The simulation did not reproduce the minutes with paced uploads.** It gave a p99 of 21 to 25 s when the shuffles went unpaced for 30 s. So full uplinks are enough to stall the ledger, but how much each cause
did on the real boards is not known. Those also shared processors, and ran out of disk.

Forgetting a delay took a scan of a near store that had turned slow to 50 s, where its test allows 40. So that is done only if the store is distant when the link is free.

## A committer that is held up

When listings are slow, the committer probes every write queue up to ten times a second. For 300 of them on a rural link that is a quarter of its uplink, and it goes on while the committer is stuck.
`599ffb1` probed each only every 2 s once a version had taken 1.5 s, which took 68 GETs a second for 197 among 40 writers. It was removed, since the longest write of 1,000 nodes on a saturated store rose from 2.1 to 3.2 s, past its test's limit.

## What gained nothing

`5f35577` has these, and the next removes them.

| tried | without | with |
| --- | --- | --- |
| Writers wait twice the longest recent silence before they take over | p99 of 24.9 and 21.3 s beside unpaced shuffles | 24.9, 22.1 |
| A version may grow while its upload takes six round trips | the same | 24.9, 21.1 |
| Both, and an outage does not count as the committer's silence | clears in 11.0 and 10.9 s | 10.8, 10.9 |

## The bill

Of $1,404 with 300 writers, $413 are the commit requests, $336 reads of the ledger, and $275 the versions, their files and the listings. We found no large term that buys nothing.
These are from `simulate_writes`, with 300 nodes that write to one table every 10 s on `rural`. None was kept, since writes only just meet their 2 s on real nodes.

| | median | p99 | longest | a month |
| --- | --- | --- | --- | --- |
| as it is | 0.96 s | 1.74 | 2.45 | $1,174 |
| a writer first reads the ledger after three round trips | 1.04 | 1.78 | 2.96 | $1,113 |
| after four | 1.07 | 1.80 | 3.77 | $1,096 |
| write queues are listed every second, and not every 0.4 | 0.98 | 1.89 | 2.66 | $1,158 |
| the last two together | 1.10 | 1.92 | 3.21 | $1,075 |
