# What connections cost

## The problem

`rural` gives connections away, and we had tuned on it: a small read is sent up to four times, and a copy that loses closes its connection. An independent test put real TLS and slow start in front of idle boards.
They opened about 130 connections for one look-up, and took twice as long. Our own slice showed 248, and 1.67 s for 0.71.

The roofline, at a round trip of 60 ms: the store closes idle connections, so a worker's first read pays 120 ms of handshakes. A new connection then takes one more round trip for 42 kB, two for 98 and four for 434.
All other handshakes can be hidden behind the first round. So a question whose largest reads have 42 kB pays 120 ms, and 60 more for each round that has such a read. The allowance is 200.

## The profile

`rural-tls` has real TLS, and not only a delay before a connection's first reply. Otherwise a node could not tell which connection is ready, and would not pay for the cryptography.
It resumes no session, as the independent test's model did not. A window never shrinks when idle, which Linux's does by default, and nothing is lost. So it is still kinder than a real link.

The simulated store has the same costs, and uses the product's own pool. The options were compared there, since the machine's load was 50 to 150.

## The options

`reqwest` cannot open a connection without a request, say whether one is spare, or choose among idle ones. So the pool is now ours, on `hyper`. It replaces the two pools of `reqwest`'s, and with them we had to rebuild proxies and the choice of whom to trust.

The questions are those of `crates/bucket/tests/connections.rs`, shaped after traces. Each cell has the median and the p99 in ms, and the new connections.

| | look-up, idle | routine, idle | look-up, 3 s later | routine, 3 s later |
| --- | --- | --- | --- | --- |
| connections are free | 519, 705 | 595, 775 | 513, 712 | 588, 782 |
| our pool, where any copy opens a connection and a loser closes it | 880, 1,102; 64 | 1,159, 1,403; 89 | 767, 952; 56 | 1,073, 1,329; 78 |
| an early copy takes only a spare one, and losers of up to 14 kB finish | 959, 1,410; 35 | 1,217, 1,559; 50 | 768, 1,015; 25 | 1,036, 1,286; 38 |
| and each process opens 40 as the question arrives | 677, 846; 78 | 969, 1,205; 79 | 589, 798; 66 | 866, 1,154; 67 |
| and large ranges are spread over connections | the same | 926, 1,136; 93 | the same | 862, 1,137; 70 |
| and losers of up to 42 kB finish | 681, 846; 78 | 879, 1,063; 83 | 562, 775; 66 | 748, 980; 66 |
| **and as many are opened as the last questions used, and kept for 15 s** | 671, 852; 76 | 819, 1,007; 99 | 535, 713; 1 | 652, 952; 5 |
| the last, without spreading | the same | 880, 1,110; 87 | the same | 646, 988; 5 |
| the last, opening half as many | 745, 964; 38 | 902, 1,125; 61 | 601, 763; 1 | 785, 1,037; 8 |

**Sending no copy that costs a handshake made things worse by itself.** Copies are what keeps a round short, and they had been growing the pool. It pays only once connections are opened ahead.
So an idle board still opens 75 to 100, and halving those costs 80 ms.

| tried or weighed, and left out | why |
| --- | --- |
| keeping four connections back from copies | 10 to 30 ms worse |
| no early copies of reads of over 14 kB | The p99 rose by 0.24 to 0.35 s |
| stripes of 14 kB | No gain, for 30 more requests |
| keeping connections open on an idle board | That takes a request or a handshake every 20 s |
| HTTP/2 | Not built. S3 lacks it. Elsewhere one connection has one window, so by arithmetic 0.4 MB take four more round trips and 1.4 MB six, where 40 connections bring 0.56 MB in their first. A scan's bytes would also queue before a look-up's |
| resuming TLS sessions | `rustls` does so already where a store offers it. With TLS 1.3 that saves the certificates and no round trip |

## On real nodes

    apiary-lab farm --size seldom --dense 2h --thinned-to 1h --span 30d --files 0 --sheds 2 --boards 10 --even --acts corpus --asked-every 40s --only farm- --writers 3 --flush 1s --profile rural-tls

These are single runs, with all 20 boards and the proxy on four cores of a busy machine. They count the boards that did not write, and leave out dashboards. No answer that was checked was wrong.

| medians | idle for over 20 s, 18 questions | new connections | MB | asked sooner, 20 questions | new connections | MB |
| --- | --- | --- | --- | --- | --- | --- |
| before, on `rural-queued` | 0.71 s | 104 | 2.0 | 0.55 s | 70 | 1.3 |
| before, on `rural-tls` | 1.67 s, longest 3.2 | 248 | 2.2 | 0.94 s | 66 | 1.1 |
| with the fourth row above | 1.03 s, longest 1.4 | 76 | 2.3 | 0.83 s | 32 | 1.4 |
| with the row in bold, at twice the machine's load | 1.08 s, longest 1.7 | 78 | 2.5 | 0.78 s | 13 | 2.1 |
| the same on `rural-queued` | 0.64 s, longest 1.1 | 94 | 2.1 | 0.65 s | 66 | 0.8 |

**So an idle board misses the allowance, with 0.4 s more at the median.** These questions make 80 requests, many for whole files of 25 to 40 kB. A worker's first question has 40 connections, so few are spare for copies, and single reads took 0.3 to 0.4 s.
Losers that finish also cost bytes. The copies that wait could open connections while there are under 64, which gained 50 ms for routine questions in the simulation, for 20 more connections.

## The processor

A program that makes rounds of 20 small urgent reads on `rural-queued` took 455 µs a read, and takes 365. That is 2.2 requests of 165 µs each, where it was 200. The 0.7 to 1.5 ms that a node had shown also have its card and its checksums.
The profile is flat: a fifth is waking threads, a sixth opening and closing the losers' connections, and a sixth the allocator. Reading the body in the request's own task saved 2%, and was taken back.
What would help is fewer reads, or fewer copies.
