# A look-up in three short rounds

## The problem

[The manifest list](catching-up.md) brought an idle node's look-up to four or five rounds. Traces of the farm run then showed three things.

- A round of 30 to 50 small reads took 250 to 350 ms on a store whose median is 100, since it waits for its slowest.
- The query's own first round, for footers and summaries, began only once the head was known.
- The headline question from an empty disk had become slower than in `e253b37`. Once it had fetched 12 MiB it became [bulk](bulk-transfers-give-way.md), with one board's window of 96 KiB.
  Its last 3 MB then took 19 rounds and 2.4 s. Before that, reads that were waiting in our own queue were copied: 7 MB of small files cost 15.

## The roofline

An idle node needs three rounds: the list, the versions, and the floor. All else can go beside the last two. With latencies that are independent and log-normal, as `rural`'s are, a round of 20 reads takes:

| copies are sent after, ms | median | GETs for each read |
| --- | --- | --- |
| 100, 200 (before) | 232 ms | 1.6 |
| 50, 100 | 187 | 2.3 |
| 0, 100 | 169 | 2.25 |
| 0, 70, 140 | 159 | 2.5 |

That is arithmetic. For the same price, two at once beat any later copy. We send them after 4, 84 and 164 ms, so that a round's first requests leave before its copies.

## What each change gains by itself

These are on the simulated store and clock: `crates/bucket/tests/pacing.rs` and `--example simulate_reads`.

| change | before | after | cost |
| --- | --- | --- | --- |
| small urgent reads are doubled: two rounds of 20 | median 503 ms, p99 694 | 364, 501 | 90 GETs for 60 |
| the same beside a paced scan | 650, 884 to 968 | 460 to 513, 580 to 810 | the scan takes 1.09 to 1.25 times bytes / bandwidth; it took 1.10 to 1.14 |
| the same, finding the head of a busy table after 5 s | 380, 658 | 269, 424 | 69 GETs for 46 |
| and after 90 s, with new manifests to fetch | 598, 944 | 411, 644 | 41 for 26 |
| a query keeps a window of 2 MiB until it has had 96: 40 MB | 4.9 to 13.2 s | 3.5 to 3.7, of a least 3.2 | look-ups beside it take 10 to 90 ms more |

Nothing is doubled or read ahead on `near`. The extra GETs come to about $4 for the farm's month of questions.

The proxy has no TLS. With it, a copy on a new connection costs a handshake, so the gain on real links will be smaller and is not measured.

## Planning ahead

While the versions are read, the query is planned against the state that the node already has, and that plan's files are opened. In traces, footers and summaries then come in the second round, and pages in the third.
It costs a second planning, and its gain was not timed by itself.

In `2e935cd` the first planning was simply dropped when the head was found. That is about when its reads return, so a subquery's were made twice. They now go on, and the query takes them over.

## On real nodes

    apiary-lab farm --dense 2h --thinned-to 1h --files 1000 --sheds 1 --boards 15 --gateways 2 --only farm- --limit 12s

Three runs of each build: the probes with `--asked-every 90s`, probes and corpus with `30s`, and the same with `--postgres`. The load was 110 to 200 on 32 cores, and the runs did not alternate. No checked answer was wrong.
`d1b7406` lacks the taking over of reads, and also has a change to loading and packing.

| | n in a run | `9a5ab5d` | `d1b7406` | aim |
| --- | --- | --- | --- | --- |
| look-up, idle: median, s | 4 | 0.89, 0.65, 0.97 | 0.54, 0.79, 0.67 | p99 1 |
| its requests | | 70, 65, 53 | 80, 73, 59 | 25 |
| look-up, in use: median, s | 11 | 0.57, 0.50, 0.44 | 0.50, 0.43, 0.49 | 0.25 |
| the corpus's look-ups: median, s | 12 | 0.83, 1.02 | 0.66, 0.80 | |
| the longest of them | | 1.7, 1.9 | 1.3, 1.3 | p99 1 |
| the corpus's dashboards: median, s | 7 | 1.9, 2.1 | 2.0, 2.2 | p99 3 |
| the headline question, empty disk: s | 1 | 6.0, 5.3, 9.2 | 3.1, 3.7, 4.3 | 2 |
| its rounds | | 30, 24, 40 | 12, 13, 21 | |
| its MB | | 21, 19, 19 | 12, 20, 14 | 8 |
| the largest node, MiB | | 253, 308, 299 | 341, 352, 378 | |

**Every aim is missed,** and dashboards have gained nothing. The growth in memory has not been traced; `2e935cd` by itself took 271 MiB in the first kind of run.

## What an idle board asks for

Farm runs had shown idle boards making 250 to 1,100 requests a minute. Those runs count the first minute of a node's life. In one trace, six boards that were not asked made 886 requests each in it.
Of those, 56% read ledgers, since the prefetching of tiles opens every table and looks again after 30 s, and some of the six tend a table. Another 28% fetched tiles. The board and the leases took 5%.
The prefetcher's later looks now do without a query's listing and second copies. The steady rate has not been measured again.

Nothing here lowers [the bill](the-bill.md). With 700 nodes on call, polling for jobs takes $290 and scans over $150, so $500 needs a longer wait for scans.

## What is left

- A look-up reads the newest minute or so of rows raw: some 20 tiny files and up to 16 of 300 KB. That is 1 to 4 MB and 65 ms of processor, and it ends after the floor's check.
- A node in use asks for each version and each new file, which is 50 requests after 5 s.
- By Postgres, a statement that is described before it is bound still reads the ledger twice.
