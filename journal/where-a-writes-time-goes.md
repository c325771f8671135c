# Where a write's time goes

## The problem

On [the whole farm](the-whole-farm.md) writes had a p99 of 2.4 s beside scans, and 2.0 without. The target is 2.

## The steps

The simulated sheds of `crates/table/tests/ledger/thin_links.rs` give nearly the same figure when each of their 34 boards writes every 5 s beside scans and shuffles.
The commit "Try sending the reads of a write twice" marks each step of each write there, and has the switches below. The next removes it.

| step | mean, ms | in the slowest 4% | round trips that it needs |
| --- | --- | --- | --- |
| the commit request is sent, and the committer reads it | 403 | 661 | 1.5 |
| it waits for the version in hand | 175 | 282 | |
| the file is uploaded | 154 | 225 | 1 |
| the version is claimed | 145 | 176 | 1 |
| the writer sees the version | 272 | 598 | 0 to 1 |
| it checks the floor | 256 | 366 | 1, for the slower of two reads |

No step is most of it. A round trip takes 150 ms beside scans, so 5.5 of them are 0.8 s before any waiting.

## What was tried

Each sends some reads twice, as a query's are. These are single runs of 944 writes on one seed, so a p99 rests on ten writes. GETs include the scans'.

| sent twice | median, s | p95 | p99 | GETs for each write |
| --- | --- | --- | --- | --- |
| nothing | 1.36 | 2.10 | 2.31 | 66.7 |
| the writer's reads, once it has waited 1 s | 1.26 | 1.96 | 2.31 | 71.1 |
| its check of the floor | 1.25 | 2.00 | 2.30 | 70.9 |
| the committer's reads of requests that a listing has shown | 1.37 | 2.10 | 2.34 | 66.8 |
| all its probes | 1.26 | 2.02 | 2.30 | 70.3 |
| the writer's reads after 0.6 s, and its check | 1.23 | 1.90 | 2.38 | 69.9 |
| those, and all probes | 1.14 | 1.83 | 2.09 | 75.8 |
| those, and the listing | 1.17 | 1.90 | 2.18 | 73.3 |

**None reaches 2 s, and none was kept.** The best takes a tenth off for seven to nine more GETs a write, which is $200 to $280 a month for 300 writers, on a bill that is already missed.
We had guessed that the tail was a few slow requests. Most of it seems to be the sheds' queues, in which a copy waits just as long. So shorter queues beside scans are the thing to try.

## A committer on a full uplink

On 70 boards of separate machines, writes once waited 50 s while shuffles filled the committer's uplink. A full queue is shared out by connection, and the committer's one got 38 kB/s, just less than the farm wrote.
The simulated sheds show the same if every board makes three unpaced uploads for 40 s, beside 50 writes a second. The commit "Try uploading a backlog as eight files at once" has that test, and these changes. Each figure is one run.

| once a small version has been slow to upload | p99, s |
| --- | --- |
| nothing changes | 34.0 |
| its rows go as eight files at once | 28.8 |
| and a version grows up to 1 MiB while they take under 1 s | 26.5 |
| or up to 2 MiB while they take under 1.5 s | 27.1 |

**It was removed.** An upload fell from 4.4 s to about 1.2, but versions still came 3 to 4 s apart. We take the rest for the version itself, which has each write's key and result, and is one object on one connection.
The cure is to keep the uplink from filling.
