# The leases of ten thousand nodes ask too much of the store around an outage

**Status:** tried and failed

**How it showed.** In [the simulation of 10,000 nodes](../nodes-on-call.md#ten-thousand), `nodes/` gets 11,297 PUTs in a second during an outage of two minutes, and 19,900 GETs just after it. S3 allows a prefix 3,500 and 5,500. Nobody is buried wrongly.

**Cause.** Every node whose heartbeat is due retries it several times a second for as long as the outage lasts, and so do its two watchers. Watchers that began together also look together.

**Fix.** None is kept. In an attempt, an idle node of a swarm of 1,200 or more rested for 20 s between tries once its beat was 12 s late, and said so in its beats, so that its watchers waited longer and took on no further nodes meanwhile.
Their routine looks were spread out too. That brought the full simulation to 2,387 PUTs and 5,988 GETs, with 5,502 GETs of the board, so it still failed. What was left is that a try lasts 15 s, so that nearly half of the late nodes
and their watchers are in one when the store returns. The attempt changed the protocol of leases without curing the bug, and was undone.

**Test.** `jobs::on_call::the_leases_of_ten_thousand_nodes_stay_within_the_limits_of_a_prefix_through_an_outage` runs an eighth of the nodes at the same pace, counts each request eight times, and is expected to fail.
The full size takes minutes and 12 GB, and runs only when it is asked for.

**Cost.** None, since nothing changed.

**Meanwhile.** A thousand nodes stay within the limits in the simulation. A larger swarm needs a store that takes more, or that splits `nodes/` by itself.
