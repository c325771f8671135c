# A store that says "slow down", and other things that S3 does

## The problem

An independent test throttled four nodes to half of their need. They sent three times the allowed rate, did a quarter of the work, and waited up to 12 s.

The simulated store shows the same. Each request backed off by itself, from 10 ms to 2 s, so a round of 20 reads waited for its unluckiest while new rounds came at full rate.
And on a distant store, more than half of what the store did take were early copies of reads, which count against its limit like any other.

## The options

| option | |
| --- | --- |
| A longer first pause | It slows every node on a store that fails one request in twenty, and new requests still come at full rate. Not built. |
| A limit on requests under way | A refusal comes quickly and frees its place, and a request that hangs keeps one. Not built. |
| **A rate that follows the answers** | Kept, in `bucket/src/throttle.rs`. It begins once three in ten are refused. The store then also counts as slow, which already spaces polls and copies. |

Four nodes have five users each, who ask look-ups of 40 reads without a pause, and one writer. The figures are of a minute on the simulated store (`work_on_a_store_that_takes` in `crates/bucket/tests/pacing.rs`).
Each cell has the requests sent in a second, the look-ups answered, and the longest of those.

| | `rural`, 1,000 a second | `rural`, 300 | `near`, 3,000 |
| --- | --- | --- | --- |
| the most that the store allows | 1,000, 1,500 | 300, 450 | 3,000, 4,500 |
| as it was | 2,489, 907, 4.8 s | 910, 263, 12.6 s | 6,955, 4,560, 0.7 s |
| the rate alone | 1,199, 939, 3.6 s | | |
| and no early copies for 10 s after a refusal | 1,102, 1,390, 3.1 s | 555, 439, 6.0 s | 3,550, 4,559, 3.1 s |
| **and the rate falls more gently, and is remembered for 3 s** | 1,122, 1,391, 2.7 s | 471, 437, 5.2 s | 3,651, 4,561, 2.7 s |

We had expected the rate to be the cure. By itself it only halved what was sent: whenever it ended, the copies came back and used up the allowance.

**It costs something on a near store,** where retries were cheap and no copies were sent. The same work is done with half of the requests, but the unluckiest look-up takes 2.7 s and not 0.7, since nodes do not get equal rates.
With little allowed, 1.6 times that is still sent. Second attempts do not wait for a turn, so that they cannot be starved by new requests.

## A store that says it at random

[An independent test](testing-races-disks-and-throttling.md) had the store say `SlowDown` to three requests in ten, however few were sent. The rate then fell to its floor and stayed there.
One node cannot tell that from a store that 700 nodes overload, since in neither case does its own rate change the share. All nodes together can, and they share the store's clock.

Each cell of the first three columns has what was sent, as a multiple of what the store takes, and the longest look-up. The others have the median and the 95th percentile.

| | `rural`, 1,000 | `rural`, 300 | `near`, 3,000 | `near`, 30% at random | `rural`, the same |
| --- | --- | --- | --- | --- | --- |
| no throttle | 2.49, 4.8 s | 3.04, 12.6 s | 2.32, 0.7 s | 0.35, 1.60 s | 0.58, 1.31 s |
| the throttle above | 1.12, 2.7 | 1.57, 5.2 | 1.22, 2.7 | 8.35, 9.17 | 8.43, 10.1 |
| a rate that falls by more the higher it is | 1.14, 2.5 | 1.42, 8.7 | 1.20, 2.7 | 5.46, 7.02 | 5.89, 8.14 |
| a node gives up by itself once half of its rate has not helped | 1.35, 2.4 | 1.66, 6.7 | 1.68, 2.4 | 0.36, 1.96 | 0.60, 1.84 |
| all lift their limits together, and put them back if the share rises | 1.12, 2.7 | 1.81, 5.2 | 1.21, 3.2 | 0.35, 1.75 | 0.58, 1.58 |
| that with the third row, rarer trials, and no count of a limit's first second | 1.14, 2.5 | 1.67, 5.8 | 1.20, 2.8 | 0.35, 1.78 | 0.59, 1.50 |
| **and a limit ends only once 300 in a row are taken** | 1.08, 2.7 | 1.51, 6.2 | 1.28, 0.6 | 0.35, 1.78 | 0.59, 1.50 |

A node that gives up by itself squeezes the others, which then give up too. The last row was a surprise: limits had been ending on a lucky run of 60, and each time let a whole queue go. That, and not unequal rates, was the near store's 2.7 s.
If over half are refused there is no trial, and the old fault remains.

## After an outage

On the whole farm, light questions took up to 32 s to clear after a minute's outage. The bucket's own retries are not the cause: twelve simulated look-ups that waited through one had cleared 3.1 s after it, and do so after 3.5 s now.

We did find, by reading, that a query worker could remember an outage for good. Only reads of whole objects are timed, and it makes few. Meanwhile it read a shuffle's ranges two at a time, and sent no copies.
It now takes its node's word that the store is quick. That may be why two scans had not ended 40 s after the outage, but it is not shown, and nor is the cause of the 32 s.

Most of those 3.5 s were requests that slept out their pause. The first answer after 24 failures in a row now wakes the urgent ones, and the twelve clear in 1.3 s.
We first woke all, and a thousand simulated nodes then passed the limits of a prefix.

On twelve real nodes with 27 users, before that change, look-ups, routine questions and dashboards cleared in 4.0 to 4.7 s. Only a percentile that had become a job took longer, and had not ended after 56 s. So the 32 s were not reproduced, and the change was not timed on real nodes.

## What else S3 does

None of these has been tried on S3 itself, only on replies that we scripted from its documentation.

| | change |
| --- | --- |
| The HTTP client divides its 5 s to connect among a name's addresses, of which S3 gives eight. | A connection tries two of each family, and the next tries others. One address would have the whole time, but then a dead one would fail every other request. |
| Each key of a deletion counts as a write. | A deletion has 250 keys and not 1,000, and is sent again after 4 s and not 2. It must be sent again at some time, since its reply may be lost. |
| A directory bucket begins with `CreateSession`, whose reply is no object. | That reply is believed. |
| A wrong region or an expired token looked like an outage, so a node waited for ever. | They are errors of the settings and of access. |

## Not done

A directory bucket's requests are signed again wrongly on a node whose clock is over two minutes out, by reading: that uses the node's own key, and not the session's.

`hedge`, `backpressure` and `pacing` still each estimate the delay. They want different things of it: a high percentile by verb, a median of the last few that forgets an outage at once, and the lowest median of minutes.
