# The bill

## The problem, and how we knew

The farm is 700 nodes, 300 of them writing every 10 s, with 3,000 routine queries and 200 scans a day. It may cost $1,500 a
month in requests, and should cost $500. One PUT a second all month is $13, and one GET a second $1.

`apiary-lab fleet --nodes 700 --acts idle,bill` counted it, with 700 processes on 40 virtual machines and `near` between them and
the store. Each column is one run; the steady part was counted for 160 or 175 s.

| dollars a month | before | slower beats, fewer versions | and timed looks, circles (kept) |
| --- | --- | --- | --- |
| the tickets, one PUT a write | 392 | 391 | 391 |
| polling the board | 290 | 290 | 290 |
| heartbeats, and watching them | 301 | 85 | 85 |
| reading the ledger | 269 | 219 | 140 |
| versions, their files, listing the lanes | 155 | 115 | 115 |
| reading the lanes | 59 | 36 | 36 |
| floors, hints, roster, catalog | 184 | 131 | 133 |
| routine queries | 3 | 7 | 3 |
| scans, which used about 20 nodes | 87 | 98 | 33 |
| **all** | **1,740** | **1,372** | **1,226** |
| an idle node | 1.03 | 0.60 | 0.60 |
| a write's wait: median, p99 | 0.34 s, 0.53 s | 0.46 s, 0.78 s | 0.47 s, 0.74 s |

The columns are `cc45c08`; `06976ec` without its change to the board; and `9b6f256`. The table had 200 million rows, and 100 million in
the last. At the farm's size a scan uses every node. In the simulation that costs 2.6 cents if a node's part takes 2 s and 4.5 cents if it
takes 8 s, which would bring the month to $1,350 or $1,460.

## Heartbeats: $216 for minutes that nobody waits on

Nothing waits for an idle node's lease. Writers step in without it, and a task whose node never claims it goes to the next in line.
So beyond 160 nodes the idle interval grows to keep the whole swarm at four beats a second: 175 s at 700. The price is that a node
that dies idle stays in the roster for three minutes and not 50 s, and scans are placed on it until it has been rested.

A watcher used to wake early and poll until the beat came, two GETs a beat. It now looks two seconds late, once. It still looks every 45 s
however slow the beat, since its neighbour may have taken up work and died at it.

**What that broke.** The test in which a task kills three nodes began to miss its 60 s. We blamed slower adoption, which came in the same
change, and were wrong. The third death was being found by a neighbour, now 7 s later, because adopters waited 18 s before watching a lease.
They now watch a task that has lost a node after 3 s. The worst of 200 runs went from 62 s to 47 s.

## Writes: $190 for an eighth of a second

A carrier listed the lanes every 300 ms, probed each around the time that it was due, and wrote four versions a second. For boards
that flush on a timer it now only lists, every 400 ms, and writes one version for each listing. Clients that write as fast as they are
answered are treated as before, and so are tables with at most twelve lanes and stores more than 50 ms away. This is a real trade: the
median wait rose by 0.13 s and the p99 by 0.21 s. We took it because without it the farm's month, with scans of full size, is over $1,500.

Most GETs were writers looking for their receipts. Polling every 105 ms and not every 65 saved less than we had reckoned, $50, and all
of the delay fell on every write. But a receipt is equally likely at any time until the next listing has been committed, and only the last
looks bear on the p99. So a writer now sleeps half of the time that is left, again and again. That saved $79 more and shortened the p99.

We did not build a timetable, by which a writer would know when the next version is due and look once. Our estimate is that it would save
another $40, and it needs the carrier to keep time even when it has other reasons for a version.

## What stands between this and $500

The tickets cost $391. A scan must have an idle swarm working within 3 s, and nodes cannot wake each other, so each must ask the
store that often: $290. That is $681 before any version is written or any node heartbeats, so **$500 cannot be had with both.** Flushing every
30 s would save about $420, and waking within 10 s about $220. With both the month would be near $560 and its scans.

## On a far store

[The whole farm](../docs/sizing.md#the-bill) came to $1,641 and $1,976. The timed looks above apply only to a near store, so we counted again on `rural`:
`apiary-lab fleet --nodes 24 --writers 16 --profile rural --acts bill`, for 120 s, on `d81a1c9` and a very busy machine. Of $242 a month, listing the write queues took $42, versions and their files $51,
and reading the ledger $37. Only the last grows with the writes, apart from their own PUTs: it was 22 GETs for each.

A steady writer read the head hint as it sent its request, though no result comes within three round trips. It then read two versions at once, and then four, of which most were not there yet.
These are single runs of 60 writers in the simulation, with 1,500 writes, and count all GETs of all nodes.

| the hint is read after | versions read at once | GETs a write | median wait, s | p99, s |
| --- | --- | --- | --- | --- |
| no time, as it was | doubling | 15.8 | 0.95 | 1.63 |
| no time | two | 14.5 | 0.95 | 1.59 |
| 2 round trips | doubling | 14.5 | 0.98 | 1.56 |
| **2 round trips** | **two, for the first six** | **14.2** | **0.99** | **1.59** |
| 3 | two | 12.8 | 1.03 | 1.71 |
| 4 | two | 12.0 | 1.07 | 1.67 |
| 5 | doubling | 12.5 | 1.12 | 1.82 |
| 3 | one | 12.0 | 1.11 | 1.76 |

Writes miss their p99 on the farm, so we took only what left that as it was. Beside scans, in `thin_links.rs`, it is 2.8 s before and after.
**That saves about $50 with 300 writers and $7 with 40, so both aims are still missed by far.** The largest item is the boards that do not write: $574 to $1,128 with 40 gateways, of which polling the board is $290.
Why they cost $0.87 to $1.71 each on the whole farm, and $0.60 here at first, is taken up in [a later entry](an-idle-boards-bill.md).
