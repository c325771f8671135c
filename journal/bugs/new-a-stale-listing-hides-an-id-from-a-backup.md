# A stale listing hides the id of a DROP that did nothing from a backup

**Status:** fixed

**How it showed.** An independent check ran `DROP TABLE IF EXISTS u` with an id when `u` had never existed, created `u`, and took a backup whose listings were from before both. After its restore, the `DROP` sent again took the table.

**Cause.** A name that has never been used has no ledger, so the slot of the id is the statement's only record. A backup could find slots only by a listing.

**Fix.** Such a statement first claims one of four notes whose keys follow from the name, and that says which slot is its own. A backup reads the notes of each table by key. If all four are taken, the name gets a ledger.

**Test.** `a_drop_that_did_nothing_is_in_a_backup_whose_listings_are_stale` in `crates/table/tests/ledger/backup.rs`.

**Cost.** Up to four more claims for a write with an id to a name that was never used. The fifth in a day gives it a ledger and a place in the catalog, though not one of the 10,000 for tables. A backup makes eight more GETs for each table.
Nodes of earlier releases leave no notes, and a full catalog gives no ledger, so then the listing is still needed.
