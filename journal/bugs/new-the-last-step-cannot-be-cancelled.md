# A spread query is called succeeded during its last step, and cannot be cancelled then

**Status:** not reached

**How it showed.** An independent attack sent an endless recursive query whose first row came from the swarm. After 6 s its id was `succeeded`, a cancel said the same, and the node went on working until the client hung up.

**Cause.** The id stands for the job, which ends with its tasks. The last step runs afterwards, on each node that is asked, and does not look at the id.

**Fix.** None. The id would need a slot for a late cancel, which the last step polls.

**Test.** `a_spread_query_can_be_cancelled_during_its_last_step` in `crates/apiary/tests/swarm/ids.rs` is expected to fail.

**Meanwhile.** Close the connection that waits for it.
