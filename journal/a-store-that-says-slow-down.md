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

## After an outage

On the whole farm, light questions took up to 32 s to clear after a minute's outage. The bucket's own retries are not the cause: twelve simulated look-ups that waited through one had cleared 3.1 s after it, and do so after 3.5 s now.

We did find, by reading, that a query worker could remember an outage for good. Only reads of whole objects are timed, and it makes few. Meanwhile it read a shuffle's ranges two at a time, and sent no copies.
It now takes its node's word that the store is quick. That may be why two scans had not ended 40 s after the outage, but it is not shown, and nor is the cause of the 32 s.

## What else S3 does

None of these has been tried on S3 itself, only on replies that we scripted from its documentation.

| | change |
| --- | --- |
| The HTTP client divides its 5 s to connect among a name's addresses, of which S3 gives eight. | A connection tries two of each family, and the next tries others. One address would have the whole time, but then a dead one would fail every other request. |
| Each key of a deletion counts as a write. | A deletion has 250 keys and not 1,000, and is sent again after 4 s and not 2. It must be sent again at some time, since its reply may be lost. |
| A directory bucket begins with `CreateSession`, whose reply is no object. | That reply is believed. |
| A wrong region or an expired token looked like an outage, so a node waited for ever. | They are errors of the settings and of access. |

## Not done

`hedge`, `backpressure` and `pacing` still each estimate the delay. They want different things of it: a high percentile by verb, a median of the last few that forgets an outage at once, and the lowest median of minutes.
