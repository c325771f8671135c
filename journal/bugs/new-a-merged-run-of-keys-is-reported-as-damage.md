# Asking after a statement could report damage in a sound table

**Status:** fixed

**How it showed.** A test of lines, whose search for keys had been removed, was written again for idempotency keys. Asking for the state of a
statement's id failed with "it is missing" for a run of keys, if that run was merged into another during the search. `e253b37` has the same code.

**Cause.** Nothing pins a run. A carrier that meets a missing one loses its race and tries again, but this search took it for damage.

**Fix.** The search is made again on the newest version, unless that lists the same runs.

**Test.** `a_statements_id_is_found_though_its_run_is_merged_away_meanwhile` in `crates/table/tests/ledger/keys.rs`, which fails without the fix.

**Cost.** One more read of the ledger before real damage is reported.
