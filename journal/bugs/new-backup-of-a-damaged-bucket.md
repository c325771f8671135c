# New: a backup of a damaged bucket deletes the good one

**Status:** fixed

**How it showed.** An independent test of the operator's tools removed `catalog/`, or a table's ledger and hints. `apiary backup --keep 1` then reported a complete backup without the table, and deleted the only copy of it.

**Cause.** The backup believed the catalog and an empty ledger, though it held the previous manifest of the same bucket.

**Fix.** Names also come from the previous backup and from head hints, or from a survey if the catalog is damaged. A ledger that is shorter than its previous copy is [damaged](R32-one-damaged-table-fails-the-backup.md).
Lines soon write a lost ledger anew, past its old length. So the manifest also has the stamp of each version that it copied. If another version has taken that number, `--keep` never gives up the backup before.

**Limit.** If the new ledger has also been trimmed past that number by the next backup, nothing tells the loss from a `DROP` or a `DELETE`.

**Tests.** In `table/tests/ledger/backup_tables.rs`: `a_backup_has_the_tables_that_the_catalog_has_lost`, `a_damaged_table_keeps_its_last_copy_while_the_others_are_backed_up` and `the_last_backup_of_a_ledger_that_was_lost_and_written_anew_is_kept`.

**Cost.** One listing of `hints/`, and one more version read for each table. Listing `tables/`, as a check does, was rejected: a busy table has hundreds of thousands of versions there.
