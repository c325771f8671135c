# `apiary backup --keep` of an emptied bucket deletes the only real backup

**Status:** fixed

**How it showed.** An independent review replaced the store's disk and let nodes come up on the empty prefix. The nightly backup with `--keep 1` then deleted the last copy of the rows.

**Cause.** Backups were given up by their number alone.

**Fix.** A backup records its bucket's id, and only backups of the same bucket are given up. The new backup is still taken, with a warning.

**Test.** `backups_of_an_emptied_bucket_do_not_push_out_those_of_what_it_held` in `crates/table/tests/ledger/strangers.rs`.

**Cost.** After a restore the bucket has a new id, so its old archive only grows until a new one is started. A bucket of the first release has no id, so the same happens if its address changes.

**Review.** An independent review found that two buckets without ids, which is all that users have so far, still pushed out each other's backups. They are now told apart by their addresses (`two_buckets_without_ids_do_not_push_out_each_others_backups`).
