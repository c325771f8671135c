# A stale listing hides the id of a DROP that did nothing from a backup

**Status:** partly fixed

**How it showed.** An independent check ran `DROP TABLE IF EXISTS u` with an id when `u` had never existed, created `u`, and took a backup whose listings were from before both. After its restore, the `DROP` sent again took the table.

**Cause.** A name that has never been used has no ledger, so the slot of the id is the statement's only record. A backup could find slots only by a listing.

**Fix.** Such a statement first claims one of four notes whose keys follow from the name, and that says which slot is its own. A backup reads the notes of each table by key. If all four are taken, the name gets a ledger.

**Test.** `a_drop_that_did_nothing_is_in_a_backup_whose_listings_are_stale` in `crates/table/tests/ledger/backup.rs`.

**Cost.** Up to four more claims for a write with an id to a name that was never used. The fifth in a day gives it a ledger and a place in the catalog, though not one of the 10,000 for tables. A backup makes eight more GETs for each table.

**Still open.** The listing is still needed in three cases. Each has a test beside that one, which is expected to fail and whose name begins with `a_stale_listing_hides_no_drop`.

- The statement ran on a node of an earlier release, which leaves no note.
- The catalog has 10,000 names, so the fifth statement gets neither a note nor a ledger.
- The name is first used after the restore. A backup looks for notes only under the names in the catalog.

No fix for these has been tried.

**Review.** An independent review found the third case. With a node of `4776504` in the swarm, it sent seven `DROP`s and seven `INSERT`s to unused names, made the tables, and sent them again to both nodes, and again after each release had restored the other's backup. None was applied.
Nor was a fifth `DROP` applied anew after any of 25 races with a `CREATE`. By reading, notes are swept with the slots and need no further right in the store. The ledger that a fifth statement leaves stays for good, and `apiary check` calls it a dropped table.
