# Sizing a swarm

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

What to expect of 39 billion rows on 700 boards in 40 sheds, each shed with 100 Mbit/s down and 15 up, and a store 100 ms away.
The figures are from [one such farm](../the-whole-farm.md) on virtual machines, and [the benchmarks](benchmarks.md#the-whole-farm-on-separate-machines) have the waits. No real board was timed.

## Storage

A row has a time, two columns that name its series, and nine noisy readings. A second, narrow table has 9.5 billion metrics.

| | GB |
| --- | --- |
| 39.6 billion readings, in 17,572 Parquet files | 604, or 15.3 bytes a row |
| the metrics | 21 |
| other data files, such as those that merges had replaced and that were still kept | 137 |
| summaries and copies by series | 718 |
| packs of summaries | 131 |
| **the whole bucket, soon after the load** | **1,612, or $37 a month** |

So allow the store 2.6 times the size of the tables' Parquet files.

## A board

| | given | used |
| --- | --- | --- |
| `--memory` | 640 MiB | at most 593 |
| `--cache-size` | 2,800 MiB | 0.8 to 2.7 GB, in the one shed that we looked at |

[Tiles](placement.md) may take four fifths of a cache. Leave room on the card for spills too.

## Loading a history

The 40 sheds' machines, of eight cores each, generated and loaded both tables in 36 minutes, at up to 60 million rows a second (`5730ad9`).
About 12 of those minutes were [stalls](../the-whole-farm.md#the-load). Packs were finished 8 minutes later.
Load from machines near the store: 40 uplinks of 15 Mbit/s would take six hours to carry the bucket.

## The bill

Prices are S3's: $5 for a million PUTs or LISTs, $0.40 for GETs, and $0.09 for a GB read. Writers flush every 10 s, and there are 3,000 routine questions and 200 scans a day.
**Every aim is missed, both as measured and as projected.** `GET /v1/bill` gives [a running swarm's own figure](../../docs/http.md#the-bill).

### Measured on the whole farm

The month is scaled up from small samples: 40 s of each steady load, 20 routine questions and two scans (`whole-farm run --acts bill`, on `f299f0c`).

| a month | 40 gateways | 300 writers |
| --- | --- | --- |
| steady requests | $1,510 | $1,845 |
| of that, each board that does not write | $1.71 | $0.87 |
| routine questions, at $0.00013 | $12 | $12 |
| scans, at $0.02 | $120 | $120 |
| **all requests** | **$1,641** | **$1,976** |
| the aim | $500 | $1,000 |
| bytes read steadily | 19 TB | 6.6 TB |
| bytes read by scans, at 6.9 GB each | 41 TB | 41 TB |
| **all bytes read.** The aim is 1 TB | **62 TB, $5,542** | **49 TB, $4,383** |

These figures are probably too high, for two reasons:

- The boards had been started together, minutes before. Such boards [look at the tables](placement.md#fetching-ahead) often, and all at once. On the slice below, 40 s that held such a look came to $2.83 and 5 GB a board, and the time between looks to $1.16 and 0.5 GB.
- That build could send every board the whole index of packs with a job, which is 2.5 GB. [It no longer does](../the-whole-farm.md#the-first-try), but a scan's bill has not been counted again.

### Measured on a slice

    apiary-lab farm --data-dir DIR --dense 2h --thinned-to 2h --threads 2 --sheds 19 --even --writers 40 --flush 10s --acts steady --lull 230s --duration 5m

This is one run of `655e372`, whose lab had one shed of 17 and gave each writer a node and a link of its own. The machine was busy. It had 57 nodes on `rural-queued`, 23 million rows, and the farm's true ingest from 40 writers. Nobody asked, and five minutes were counted. A "not found" counts as its 272 bytes.

| each board, a month | measured among 57 | GB | projected among 700 | how it is projected |
| --- | --- | --- | --- | --- |
| polling for jobs (GET) | $0.45 | 0.28 | $0.42 | Beyond 128 nodes, fewer polls are sent twice. |
| heartbeats (PUT) | $0.33 | 0 | $0.08 | every 175 s, in place of 40 |
| watching its neighbours (GET) | $0.21 | 0.12 | $0.05 | two of them, every 45 s |
| the roster and the floors (GET) | $0.08 | 0.05 | $0.02 | as the heartbeats |
| the catalog (GET) | $0.05 | 0.03 | $0.04 | every 30 s |
| one look at seven tables, of 65 GETs, and the rest | $0.24 | 0.61 | $0.02 | After some hours, only the holders of the newest tiles look so often, and only at those tables. |
| **all** | **$1.36** | **1.1** | **$0.63** | |

| the swarm, a month, whatever the number of boards | measured | GB | grows with |
| --- | --- | --- | --- |
| commit requests (PUT) | $54 | 0 | writes |
| writers read the ledger for their results (GET) | $48 | 57 | writes |
| committers look for commit requests (LIST, GET) | $81 | 173 | busy tables, and rows |
| versions and their data files (PUT) | $99 | 0 | busy tables |
| head hints and manifest lists (PUT) | $28 | 0 | busy tables |
| upkeep follows the ledgers (GET) | $38 | 46 | busy tables |
| merges and their summaries (GET, PUT) | $24 | 454 | rows |
| the rest | $26 | 3 | |
| **all** | **$398** | **733** | |

Five minutes hold none of the largest merges.

### Projected for a farm that has settled

This is arithmetic, and has not been run. The first row is simulated, by `APIARY_TEST_FARM=boards=700,writers=300 cargo xtask quick upkeep/rewrites forty_gateways`, and leaves out summaries, packs and tiles.

| a month | 40 gateways | 300 writers | 40 gateways, ten tables |
| --- | --- | --- | --- |
| writing, upkeep, leases and the catalog | $350 | $1,050 | $1,400 |
| polling for jobs, if people ask all day | $293 | $293 | $293 |
| routine questions and scans, as on the whole farm | $132 | $132 | $132 |
| **all requests** | **about $780** | **about $1,480** | **about $1,830** |
| the aim | $500 | $1,000 | $1,500 |

Once nobody has asked for 20 minutes, a board's polls for jobs cost $0.10 a month and not $0.41. So a farm that is asked for eight hours a day pays about $145 for them, and one that is never asked $70.

With gateways, the steady reads would be at least 1.1 TB: 0.3 for the boards, 0.7 for writing and upkeep, and 0.1 for tiles. A long history has larger manifests and packs than the slice, and would add to that.
So the bytes are mostly the scans'. A scan that keeps all 700 boards at work for 9 s costs $0.035 in the simulation, which would add $90.
[The journal](../a-rhythm-for-commits.md#not-done) says what stands between this and the aims.

## Your own store

| 700 boards and 300 writers | requests a second | MB read a second |
| --- | --- | --- |
| nobody asks, and writers flush every 10 s (`f299f0c`) | 1,060 | 2.5 |
| 27 people ask, and writers flush every 5 s (`f299f0c`) | 3,600 | 56 |
| three more run scans (`dc93bde`) | 16,600 | 90 |
| a quarter of the cards stall as well (`dc93bde`) | 30,600 | 264 |

Those are averages over 40 s to five minutes. Hundreds of nodes read the same few keys, so sharding by key does not spread the requests evenly.
[A thousand nodes](../a-thousand-nodes.md) with short scans made 8,000 requests a second, and 13,000 for a few seconds after an outage; versitygw took about three cores for that.
The store must hold 5,000 idle connections, which the nodes share out among themselves, and those of a burst, which are closed within two seconds of it. If it is distant, a node also keeps up to 128 for 15 s after a query.
S3 takes 5,500 reads a second for each partition of a bucket, and a new bucket may have only one. It makes more under load, and [slows the nodes](links.md#when-the-store-turns-requests-away) meanwhile. Leave slack: a swarm that saturates its store
[backs off](protocol.md#when-the-store-is-slow), and then [writes take seconds and scans up to a minute](../a-slow-store.md).

## Many series

`apiary-lab series` loads a narrow table that is read every ten minutes, and asks three nodes of 640 MiB on `rural`. These figures are of `d81a1c9`, one run each, on a machine so busy that only bytes are given.
They are from before [cumulative packs](summaries.md#open-packs), the ranges of shards, and copies by series of such files, whose gains have been counted only in tests.

| | 200,000 series (`--hours 168`) | a million (`--series 1000000 --hours 22`) |
| --- | --- | --- |
| data files | 22, of 360 MB | 40, of 384 MB |
| summaries and packs uploaded | 196 MB | 112 MB |
| MB fetched for the latest of one device | 3.4 | 15 |
| for the latest of one metric of every device | 1.9 | 67 |
| for silent devices | 5.9 | 144 |
| for one device by the day | 6.0 | 6.9 |
| for one device by the hour | 70 | 35 |

One device by the hour opens every file in its range, so over months it misses its target. So does a question about every series whose range begins within a file.

## An old table

Beyond 20,480 files, which is seven months of the farm, what a node reads to open a table or to commit to it stops growing, and so does what it reads for a question that [closed packs](summaries.md#very-old-tables) answer.
Ten years of entries, without packs, opened in 0.6 s on `rural-queued` and took 34 MiB ([how that was measured](../old-manifests.md#measured)). Ten years with packs have not been timed.

The table's upkeep owner still holds every entry, as does a node that runs a SQL statement that writes to it. At ten years the entries alone take about 200 MiB.

## A small swarm

Three nodes of one core each, near the store and with a billion tidier rows, took 2,420 rows a second beside five users, in 544 MiB. An idle node among ten cost $0.97 a month.

## What breaks first at 10,000 nodes

Leases, the roster and jobs have run at that size [in the simulation](../nodes-on-call.md#ten-thousand), where an idle month costs $1,422.

1. **A start of all nodes at once.** After an outage the leases peak at 4,300 GETs in a second, and the board at 5,400, just under S3's rate for a prefix.
2. **Whatever lists every node.** A change of the roster is read in part, but written whole: about 1 MB. Each sweep's floors are 250 KB, and every node reads them.
3. **Whatever reads every lease.** Collection and `/v1/bill` take a dozen GETs a node. The bill took 4 s at 700.
4. **Scans stop gaining** at 1,024 nodes, which is the most tasks in a stage.
5. **One committer** reads every commit request of a table, and each writer reads a list of all lanes. It has been run with 300.
