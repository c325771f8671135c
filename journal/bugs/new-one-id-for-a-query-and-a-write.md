# One `query_id` is accepted for a spread query and for a write

**Status:** fixed

**How it showed.** An independent check sent a `SELECT` that became a job, and then a `DELETE` with the same id. It got 200 and not 409 (P23). So did a `SELECT` after an `INSERT`. No row is harmed, but
`/v1/queries/{id}` then speaks of either.

**Cause.** A query's id is recorded in `jobs/` and a write's in `statements/`, and neither looked at the other.

**Fix.** One slot decides. A query claims the id's slot in `statements/` before it posts its job, so of a query and a write that race, one gets 409. Every query with an id also reads that slot as it begins.
Two looks would not have done: both could pass, and a write that was refused would be applied once the job had been swept.

A query that stays on its node still writes nothing. That node claims the slot for it if a write comes with its id while it is remembered. Any other node accepts the id, as the manual says. Nodes of earlier builds neither claim nor read the slot for a query.

**Test.** `the_id_of_a_query_is_refused_for_a_write` in `crates/apiary/tests/swarm/ids.rs` was expected to fail, and now passes; its query stays on its node. `an_id_stays_with_the_query_or_the_write_that_had_it_first` has a job, both orders and the race.

**Cost.** A query with an id makes one more GET, beside those that it made. One that is spread makes a PUT and a round trip more, and leaves a small object for a day, which backups copy. The slot gains `is_query`; an earlier build takes it for another write's.

**Review.** An independent review saw the new test fail with the binary of 1663ed2, and found no fault by reading.
