# A stale listing hides the id of a DROP that did nothing from a backup

**Status:** fixed by [K14](K14-time-that-no-node-measured.md), which finds notes without a clock, and [K21](K21-delta-and-s3-as-documented.md). No node of an earlier release runs beside format 2, so the test of that case is gone

**How it showed.** An independent check ran `DROP TABLE IF EXISTS u` with an id when `u` had never existed, created `u`, and took a backup whose listings were from before both. After its restore, the `DROP` sent again took the table.

**Cause.** A name that has never been used has no ledger, so the slot of the id is the statement's only record. A backup could find slots only by a listing.

**Fix.** Such a statement first claims one of four notes whose keys follow from the name, and that says which slot is its own. A backup reads the notes of each table by key. If all four are taken, the name gets a ledger.

**Test.** `a_drop_that_did_nothing_is_in_a_backup_whose_listings_are_stale` in `crates/table/tests/ledger/backup.rs`.

**Cost.** Up to four more claims for a write with an id to a name that was never used. The fifth in a day gives it a ledger and a place in the catalog, though not one of the 10,000 for tables. A backup makes eight more GETs for each table.

**The second fix.** The listing was still needed if the name was first used after the restore, or if the catalog had 10,000 names, so that the fifth statement got neither a note nor a ledger.
A statement that ends without a ledger now leaves a second note, in a binary tree whose keys follow from the half hour of the store's time. It takes the first free place on the path that its id chooses. A backup walks the trees
of the last day by key. The tests are `a_stale_listing_hides_no_drop_that_did_nothing_under_a_full_catalog` and the two after it.
That costs such a statement one more claim for each doubling of their number in that half hour. A backup makes 102 more GETs, and eight for each such statement. The notes are in `statements/`, where every release sweeps them.

**Still open.** If the store's clock leaps a day forward or half an hour back between the statement and the backup, the tree may not be found, and those two cases return
(`a_stale_listing_hides_no_drop_of_an_unused_name_though_the_stores_clock_leaps` is expected to fail). A chain of notes that is never swept would need no clock, and has not been tried.

**What cannot be cured.** A node of an earlier release leaves the slot and no note (`c3ca109` leaves the note under the name, so there only the two cases above remain). Take two buckets that differ only in that slot. Its key is a hash of an id that the backup does not know, and the
[protocol](../../docs/internals/protocol.md#what-is-assumed) sets no bound on how long a listing may leave it out. So no wait helps. Nor can a backup write a marker to wait for, since it may only read (P119), and a listing that shows one new key need not show another.
The two backups are therefore equal. Yet after the restore the same `DROP` must do nothing in one and drop the table in the other. To refuse it in both would be to refuse every `DROP` with a new id for a day after each restore, against P120.
`a_stale_listing_hides_no_drop_that_did_nothing_on_an_earlier_release` is expected to fail. The danger ends a day after the last such node has gone.

**Review.** An independent review found the case of a name that is first used after the restore. With a node of `4776504` in the swarm, it sent seven `DROP`s and seven `INSERT`s to unused names, made the tables, and sent them again to both nodes, and again after each release had restored the other's backup. None was applied.
Nor was a fifth `DROP` applied anew after any of 25 races with a `CREATE`. By reading, notes are swept with the slots and need no further right in the store. The ledger that a fifth statement leaves stays for good, and `apiary check` calls it a dropped table.

Another sent 500 such statements twice each, all at once, and then 100 more, on the simulated near, R2 and hostile stores. None failed, and the first 500 took under 2 s. A backup whose listing showed none restored all 600 slots,
and both buckets had swept everything 26 hours later. With a tenth of the notes damaged no statement failed either, but that backup lacked about 50 slots.
