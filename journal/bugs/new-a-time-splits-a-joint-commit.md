# `TIMESTAMP AS OF` and `RESTORE ... TO TIMESTAMP` split a commit of several tables

**Status:** fixed

**Found by** a reading of the protocol, and then shown by the test.

**How it showed.** At a time after the lead had committed and before another table had applied its part, only the lead had the rows. Restoring both to that time made the half permanent.

**Cause.** Each table's version was chosen by its own dates.

**Fix.** A table as of a time is its version of that time, with those prepared parts applied whose leads had committed by then. A backup does the same.
Going on to the version that applies the part would need no state that the ledger never had. But it takes in whatever was applied in between, and so splits other commits. Going back in the lead does so too.
The state keeps its version's number, by which a plan tells states apart. So a statement that reads two different ones with one number is refused.

**Test.** `at_any_time_a_commit_is_in_both_tables_or_in_neither`.

**Cost.** For each part that was prepared at that time, the lead's version of that time is sought and read.
