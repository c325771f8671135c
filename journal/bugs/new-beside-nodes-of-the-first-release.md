# Beside a node of 674a16c, a DROP that is sent again can take the next table

**Status:** fixed by [the step to format 2](../the-step-to-format-2.md), after which no such node runs. The fixes below for 1 and 2 were then deleted with their tests, as were the tests that were expected to fail

**How it showed.** An independent check ran the two releases side by side, and found three things.

1. `DROP TABLE IF EXISTS t` with an id, when there is no `t`; then `CREATE` and `INSERT`; then the same id to a node of the other release. The table is dropped.
2. After a new node has dropped a table whose `key_retention` was over a day, old nodes answer 500 for any table of that name.
3. The id of a spread `SELECT`, sent again to the other release after a write, gives another answer.

**Cause.** 1: an old node neither writes nor reads `statements/`, and a new one recorded nothing else for a name that has no ledger. 2: the old node refuses a part of the ledger that it does not know. 3: the two do not share jobs.

**Fix.**

1. While the roster has a node without a build, a statement with an id gives such a name a ledger, and records its verdict there. The old node heeds that.
2. The retention is recorded within the dropped table's `history`, which every release reads and carries along: one nanosecond for each hour.
3. A node that finds the id's job to be another build's reads its versions and its `now()`, which begin the plan in every release, and runs the query on those. That holds between any two later builds too.
   What the query draws at random, or leaves unordered, can still differ.

**What cannot be cured.** 1, if the first attempt went to the old node. That records nothing of a statement that changes nothing. So the bucket is the same whether the second attempt is a retry, which must do nothing,
or a first attempt, which must drop the table. If the name had a ledger there was also a ticket, but the old node decides that without recording its key, and deletes it.

3, if the second request goes to the old node. That reads only `jobs/KEY/job` for the bare id before it takes the newest versions. It answers from what it finds there only if that is a plan of its own, with the results of
its own tasks, and it has no way to read an earlier version for an id. Anything else there makes it answer 500, which is not the same answer either, and would fail every client that has only lost its node.

**Test.** In `crates/table/tests/ledger/statements.rs`, `a_drop_that_did_nothing_does_nothing_on_a_node_of_the_first_release` and `the_first_release_can_read_the_drop_of_a_table_that_kept_keys_for_two_days`.
In `crates/apiary/tests/upgrades`, `the_id_of_an_earlier_builds_job_keeps_its_answer` (now on the archive of `e253b37`) and `an_id_has_the_same_answer_on_another_build`. `blackbox/scenarios/builds.py` has all three with the old program.
Expected to fail are `a_drop_that_did_nothing_on_a_node_of_the_first_release_does_nothing_later`, and `the_first_release_finds_the_job_of_an_id` in `crates/swarm/tests/jobs/builds.rs`.

**Cost.** Beside old nodes, a misspelt name in a write with an id gets a ledger and a place in the catalog. While the roster names other builds, a query with an id waits for one more GET for each.
A dropped table's history is up to 2 ms longer, and its keys are kept for whole hours. If a node of `89e6f08` then creates the next table, it keeps them for only a day.

**Meanwhile.** Drop no table until the last old node has gone.

**Review.** An independent review read the fixes, and ran the six scenarios of `builds.py` with the real 674a16c. Five held, and the `DROP` that goes first to the old node is still broken. It found nothing new.

Another review took the three fixes out, and saw each of their four tests fail. It found that 3 held only for a query's first attempt: if that stayed on its node and failed, as for a lost summary, the second took the newest versions.
Every attempt now looks for the other build's job (`an_id_has_the_same_answer_on_another_build_that_needs_a_second_attempt`).

**Review of the second attempt.** With that fix taken out, `an_id_has_the_same_answer_on_another_build_that_needs_a_second_attempt` failed, and the test before it passed.
