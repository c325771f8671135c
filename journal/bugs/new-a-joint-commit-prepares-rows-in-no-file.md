# A commit of several tables was called damaged if another client had made one of them

**Status:** fixed

**Found by** an independent test of the core.

**How it showed.** Two clients each ran `CREATE TABLE IF NOT EXISTS` and an `INSERT` on two tables in one transaction. The second `COMMIT` got 40003, "it prepares rows that are in no file". `DROP PRIMARY KEY` beside a held row did the same.

**Cause.** Two branches decided whether a few rows go to a file first. The one for a table that had become a plain append meanwhile did not ask whether it was to be prepared.

**Fix.** One test after both decides it.

**Test.** `tables_that_others_have_made_meanwhile_get_their_rows`.

**Cost.** None.
