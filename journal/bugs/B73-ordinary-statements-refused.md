# B73: a DELETE by a row's age is refused, and so is the loser of a race to ADD COLUMN IF NOT EXISTS

**Status:** fixed

**How it showed.** `DELETE ... WHERE now() - ts > INTERVAL '30 days'` got 400. So did two of three nodes that added the same
column with `IF NOT EXISTS`.

**Cause.** `IF NOT EXISTS` was judged on the version that the node had read, and the ledger then found the column there. The
DELETE had already been mended by the earlier, unlanded work, and its cause was not looked into.

**Fix.** The alteration tells the ledger which columns to leave out if they are there.

**Test.** `a_column_that_a_rival_adds_first_is_no_error_with_if_not_exists` and `a_delete_takes_a_condition_on_the_age_of_a_row`
in `crates/query/tests/engine/changes.rs`.

**Cost.** An alteration in a ticket gains a field. A node of 674a16c ignores it, and refuses the loser as before.
