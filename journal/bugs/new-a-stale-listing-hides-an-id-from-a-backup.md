# A stale listing hides the id of a DROP that did nothing from a backup

**Status:** not reached

**How it showed.** An independent check ran `DROP TABLE IF EXISTS u` with an id when `u` had never existed, created `u`, and took a backup whose listings were from before both. After its restore, the `DROP` sent again took the table.

**Cause.** A name that has never been used has no ledger, so the slot of the id is the statement's only record. A backup can find slots only by a listing.

**Fix.** None was tried. The name could be given a ledger, but then every misspelt one would take one of the bucket's 10,000 places. A wait helps only against a lag that is known.

**Test.** `a_drop_that_did_nothing_is_in_a_backup_whose_listings_are_stale` in `crates/table/tests/ledger/backup.rs` is expected to fail.

**Meanwhile.** It needs a store whose listings lag, which those of S3 and of a directory do not. On such a store, do not start a backup just after a script that you might send again.
