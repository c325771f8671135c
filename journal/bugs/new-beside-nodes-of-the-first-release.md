# Beside a node of 674a16c, a DROP that is sent again can take the next table

**Status:** open

**How it showed.** An independent check ran the two releases side by side, and found three things.

1. `DROP TABLE IF EXISTS t` with an id, when there is no `t`; then `CREATE` and `INSERT`; then the same id to a node of the other release. The table is dropped.
2. After a new node has dropped a table whose `key_retention` was over a day, old nodes answer 500 for any table of that name.
3. The id of a spread `SELECT`, sent again to the other release after a write, gives another answer.

**Cause.** 1: an old node neither writes nor reads `statements/`, and a new one records nothing else for a name that has no ledger. 2: the old node refuses a part of the ledger that it does not know. 3: the two do not share jobs.

**Fix.** None was tried. If the first attempt went to the old node there can be none for 1: that node wrote nothing, so the bucket is the same as if the second attempt were the first.
The other direction could be cured by giving such a name a ledger, at the price of one for every misspelt name.

For 2, the old node accepts nothing in a version that it would not also act on. To record the retention as the table's history would keep dropped rows longer than was asked,
and to leave it out would let a statement be applied twice. For 3, the old node's plans cannot be run by the new one.

**Test.** Two in `crates/table/tests/ledger/statements.rs` do what the old node does, and are expected to fail: `a_drop_that_did_nothing_does_nothing_on_a_node_of_the_first_release` and
`the_first_release_can_read_the_drop_of_a_table_that_kept_keys_for_two_days`. For 3 there is only a scenario, which needs the old program. `blackbox/scenarios/builds.py` has all three.

**Cost.** None.

**Meanwhile.** Drop no table until the last old node has gone.
