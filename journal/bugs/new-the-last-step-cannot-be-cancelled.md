# A spread query is called succeeded during its last step, and cannot be cancelled then

**Status:** fixed

**How it showed.** An independent attack sent an endless recursive query whose first row came from the swarm. After 6 s its id was `succeeded`, a cancel said the same, and the node went on working until the client hung up.
A query whose cast failed in its last step was `succeeded` too.

**Cause.** The id stood for the job, which ends with its tasks. The last step runs afterwards, on each node that is asked, and did not look at the id.

**Fix.** The last step has a slot of its own, for which a cancel and the end of the answer race (`swarm/src/jobs/last_step.rs`). A node that has a client reads it once a second, and keeps a hint fresh, by which any node knows that the query is still running.
A job that nobody waits for is `succeeded` once its tasks are, as before, since its results are there for whoever joins it. One whose last step failed for want of memory or of the store was so too, which has [since been fixed](new-a-refused-last-step-is-called-succeeded.md).

**Test.** `a_spread_query_can_be_cancelled_during_its_last_step` in `crates/apiary/tests/swarm/ids.rs` was expected to fail. It now cancels on another node, and also demands 409 for the client that waits and for one that comes later.
`a_spread_query_that_fails_in_its_last_step_has_failed` is for the error.

**Cost.** A spread query with an id takes a PUT and a round trip more, and a GET and a PUT for each second that it lasts. One whose client or node has gone is `running` for up to 10 s more.
A node of an earlier build that is asked about it still says `succeeded`.

**Review.** An independent review read this and found no way to both a whole answer of the job and a cancel. The rewritten test asks for more, but repeated its cancel until that was taken, where the old one sent one.
It now waits until the last step has read an output, demands `running` thirty times over at least half a minute, and sends one cancel.
