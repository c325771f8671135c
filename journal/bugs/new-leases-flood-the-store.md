# The leases of ten thousand nodes ask too much of the store around an outage

**Status:** fixed

**How it showed.** In [the simulation of 10,000 nodes](../nodes-on-call.md#ten-thousand), `nodes/` gets 11,297 PUTs in a second during an outage of two minutes, and 19,900 GETs just after it. S3 allows a prefix 3,500 and 5,500. Nobody is buried wrongly.

**Cause.** Every node whose heartbeat is due retries it several times a second for as long as the outage lasts, and so do its two watchers. Watchers that began together also look together.

**Fix.** In a swarm of 1,200 or more, a node that holds nothing says in its beats that it may rest. Once its next beat is 10 s late, it makes one short try about every 20 s, unless work wants a beat sooner.
Its watchers allow it 30 s more, make short tries too, take on no further nodes meanwhile, and are out of step with each other. An earlier attempt had rests but tries of 15 s, so that half the nodes were in one when the store came back.
Nodes that are off call no longer take an outage for a change of the board, and look at it less often in a swarm of over 1,200.

At full size `nodes/` now has at most 1,926 PUTs and 4,343 GETs in a second. The board has 5,436, which is as close to the limit as it was.

**Test.** `jobs::on_call::the_leases_of_ten_thousand_nodes_stay_within_the_limits_of_a_prefix_through_an_outage` runs an eighth of the nodes at the same pace and counts each request eight times. It was expected to fail, and now passes.
So did the full size in one run, which takes minutes and 12 GB and is made only when asked for. `an_outage_of_any_length_buries_only_the_dead_of_a_very_large_swarm` is for the rests.
An independent review took the fix out again, and the scaled test failed for this reason: 10,816 PUTs and 17,288 GETs of `nodes/` in a second, where the full size had shown 11,297 and 19,900.

**Cost.** In such a swarm a node that dies idle stays in the roster 30 s longer, and an idle one can be unhealthy for 30 s longer after an outage. A beat gains `may_rest`. An earlier build passes over it, and may fence a resting node after an outage, which then takes a new id.

**Review.** An independent review only read the change. A node rests only after a beat that holds nothing, and wanting a beat ends the rest, so the death of a working node is noticed as soon as before. Fences are slots, so the longer lease lets no fenced node commit.
One more cost: of 10,000 nodes, those that are off call look at the board every 250 s, and not every 100 s. Old and new nodes were not run together at that size.
