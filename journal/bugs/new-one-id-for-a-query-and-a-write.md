# One `query_id` is accepted for a spread query and for a write

**Status:** open

**How it showed.** An independent check sent a `SELECT` that became a job, and then a `DELETE` with the same id. It got 200 and not 409 (P23). So did a `SELECT` after an `INSERT`. No row is harmed, but
`/v1/queries/{id}` then speaks of either.

**Cause.** A query's id is recorded in `jobs/` and a write's in `statements/`, and neither looks at the other.

**Fix.** None was tried. Each could read the other's record as it begins, for one GET.

**Test.** `the_id_of_a_query_is_refused_for_a_write` in `crates/apiary/tests/swarm/ids.rs` is expected to fail.

**Cost.** None.

**Meanwhile.** Use a new id for each statement.
