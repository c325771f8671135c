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
