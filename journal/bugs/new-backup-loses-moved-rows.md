# New: a backup loses rows that move between tables

**Status:** fixed

**How it showed.** An independent test of the operator's tools moved rows from `readings` to `archive` beside a backup. The restored bucket had 99,980 of 100,000.

**Cause.** Each table's state was read when its turn came to be copied, in order of name.

**Fix.** `backup/cut.rs` finds the versions of one instant before anything is copied. If an object is collected meanwhile, all tables move on to a later instant.
Reading every ledger until two rounds agree needs no clock, but never ends beside a busy table. So later rounds take only versions that the store dated no later than a fixed one. The committers' stamps would not do, since they are estimates.

**What is left.** The restored bucket is what a power cut at that instant would have left. No ledger says that a version is one part of a commit, so the backup cannot wait for the other parts.
Rows that are inserted and then deleted in that order are now never lost, but those of one transaction can be in both tables. If the transaction wrote first to the table that it deletes from, they can be in neither.

**Test.** `a_backup_has_no_write_without_those_that_came_before_it_in_other_tables`. `a_backup_has_a_commit_of_two_tables_in_both_or_neither` is expected to fail.

**Cost.** A few more requests for each table, and all tables' states are in memory at once.
