# An old notice listed a dead node as alive

**Status:** fixed

**Found by** the history checker, once in 50 minutes on 32 nodes.

**How it showed.** A node was killed before any roster named it. Thirteen minutes later `/v1/nodes` listed it as alive, for 8 s.

**Cause.** Its notice was still in the bucket, and a node that had just started carried it into the roster, whatever its age. Why five sweeps had not deleted it is not known.
They were far behind on that starved machine, and a sweep that fails after raising the floors deletes nothing.

**Fix.** A notice that has said for two minutes that a node is joining is deleted and not carried. A live node posts its notice again, or carries it itself, so a wrong date only delays it.

**Test.** `an_old_notice_does_not_list_its_dead_node_as_alive`, which failed before the fix.

**Cost.** After an outage of over two minutes, nodes that were joining must post again, which takes up to some ten seconds.
