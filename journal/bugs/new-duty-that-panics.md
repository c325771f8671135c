# A panic in one duty ends a table's upkeep until the node is restarted

**Status:** fixed

**How it showed.** Suspected from reading, and shown by a duty that panics once: it was never run again.

**Cause.** All of a table's duties ran in one task, which nothing restarted.

**Fix.** A panic in a round is caught, and counts as a failed round.

**Test.** `a_duty_that_panics_is_run_again` in `crates/upkeep/tests/rewrites/upkeep_owners.rs`.

**Cost.** None.
