# Bundles: one flush to many tables

## The problem

Telegraf makes a table of each measurement. Forty gateways that flushed to ten tables every 10 s cost $3,141 a month on real nodes, and $371 with one table. The farm may cost $1,500 in all.
The figures below are from [the simulated month](a-rhythm-for-commits.md), on one seed, without polling for jobs.

## The options

| option | |
| --- | --- |
| Only slow each table down | The commit requests alone are $590, and finding them $585. By arithmetic, one version in 2 s still costs $1,230 before any board, with a p99 of over 3 s. |
| One write queue for all tables | It changes what a fence closes, and so the format. |
| **A bundle as a second way to deliver a slot** | Kept. Each ledger still takes slot after slot, and a node expires only once the ledger has its fence. So a bundle can be a hint, and an older committer only makes writers go back to their slots. |

The model checker has bundles, in 1.6 million states. It also finds the planted flaw of a fencer that trusts the fence in its slot, and does not wait for the ledger.

## What it costs

| $ a month for ten tables | before | first try | kept |
| --- | --- | --- | --- |
| commit requests and bundles | 590 | 71 | 66 |
| finding them | 585 | 261 | 76 |
| versions and files | 804 | 491 | 407 |
| head hints and manifest lists | 231 | 156 | 134 |
| reads of ledgers, by writers, committers and upkeep | 705 | 599 | 503 |
| **all, on 40 nodes** | **3,047** | | **1,310** |
| all, on 700 | | 1,785 | 1,374 |
| the wait for all ten: median, p99, s | 1.32, 1.84 | 1.49, 1.98 | 1.68, 2.36 |

The rows of the last two columns are for 700 nodes, with [a saving on leases](a-rhythm-for-commits.md#not-done) of about $20 that was then taken back. Two tables cost $439 for $619, and their p99 is 1.92 s for 1.68.
**So half the bill is bought with half a second.** With polling for jobs and questions the farm still comes to $1,700 or more, and misses its $1,500.

Each table still pays two PUTs for a version, and each writer still reads each table's ledger and floor. Those are most of what is left, and only slower writes would lower them.

On 40 real nodes on `rural-queued`, one minute of lines to ten tables came to **$1,429** a month, with a median of 1.65 s and a p99 of 2.33 over 240 writes. An earlier run of 49dae4aa had $3,141, 1.45 and 2.61.
SQL and delta-rs both counted the rows that were acknowledged. That build had other changes of the same day too.

## What failed

**We expected one committer for all tables,** since a node steps in for all of them at once. The first few writers race, and the ten tables went to about four nodes. Each lists and reads every bundle.
In the first try each also chose its pace by its own two or three tables, and so made versions too often. The pace now goes by the tables in the bundles.

`25c3ee76` had the committer of a bundle's first table step in for the others. It changed nothing, and was removed. We take it that the sitting committer has committed the request before the newcomer has read the ledger.
A real handover would need that committer to stand back, and would save about $50.

**Quiet rings hid loud ones.** A writer that sends a single request outside its bundles rings without the side hints, since reading those takes 48 GETs. When listings were stale, all writers fell back at once, their rings overwrote each other,
and a write took over 4 s. One that gives up on bundles now rings aloud.

## A second reading

An independent reader looked for a part that counts twice, or after its node has expired, and found neither. `Draft::admit` takes a write queue's slots in order, and drops all of one that is fenced or forgotten, however they arrive.
A writer that loses its slot to a fence reports an unknown outcome and deletes no file, so its bundle may still be committed.

**The history checker would have complained wrongly,** in two ways. A part may pass a fence that is only in its slot, and a node that wakes after its expiry may fill a slot that its bundle had stood for.
The checker now records bundles. For a node that has sent one, it asks only that the version come before the ledger's fence and before the expiry.
