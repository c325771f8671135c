# B68: `/healthz` says 200 on a node that is cut off

**Status:** fixed

**How it showed.** A node whose store refused everything for 75 s still said that it was well.

**Cause.** Health did not depend on the store.

**Fix.** A node is healthy only if it has read and written within the last minute, and its heartbeats get through.

**Test.** `crates/swarm/tests/health.rs`; `a_node_that_loses_its_store_is_unhealthy_but_alive_and_recovers` in `crates/apiary/tests/node.rs`. The fix came with the earlier, unlanded work, so these tests were not run without it; the scenario fails on 674a16c and holds now.

**Cost.** An idle node that is asked about its health writes once in 42 s.
