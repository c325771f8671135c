# A backup inherits ids and marks that are not its own

**Status:** fixed

**How it showed.** An independent review backed up two buckets to one archive, as happens when one is emptied and begun anew. After the second was restored, a shorter retry of its lines counted twice.
And in a single bucket, a statement whose id had been used on an earlier day, and had expired, was refused after a restore as a reuse of that id.

**Cause.** A backup took whatever the previous one had under the same key. That is right for files, whose names are never used again. But marks are named after versions, and slots after ids.

**Fix.** Neither is taken from the backup of another bucket, and a slot only if it is older than that backup.

**Test.** `a_backup_takes_no_marks_or_ids_from_that_of_another_bucket` and `an_id_that_was_used_again_after_it_had_expired_is_backed_up_anew`, in `crates/table/tests/ledger`.

**Cost.** Those objects are read again.

**Review.** An independent review read the fix and found no fault. It injected no faults of its own.
