# Statements that ran during a backup are refused for good after its restore

**Status:** fixed

**How it showed.** An independent check ran a `CREATE` and `INSERT`s with ids while a backup was being taken, restored it, and sent them again. Each `INSERT` got 409, "table was dropped".

**Cause.** A backup lists the slots of ids after it has copied the tables. A slot ties its id to a table's id, and the table that is made again has another.

**Fix.** A slot that is no older than the backup is left out if it names a table that the backup lacks. The listing stays last: a `DROP IF EXISTS` that did nothing has no other record.

**Test.** `statements_that_ran_during_a_backup_can_be_sent_again_after_its_restore` in `crates/table/tests/ledger/backup.rs`.

**Cost.** None. A statement that was still undecided when its table was dropped, all during the backup, is not tied to that table after the restore.
