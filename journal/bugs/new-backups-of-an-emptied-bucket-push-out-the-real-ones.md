# `apiary backup --keep` of an emptied bucket deletes the only real backup

**Status:** fixed

**How it showed.** An independent review replaced the store's disk and let nodes come up on the empty prefix. The nightly backup with `--keep 1` then deleted the last copy of the rows.

**Cause.** Backups were given up by their number alone.

**Fix.** A backup records its bucket's id, and only backups of the same bucket are given up. The new backup is still taken, with a warning.

**Test.** `backups_of_an_emptied_bucket_do_not_push_out_those_of_what_it_held` in `crates/table/tests/ledger/strangers.rs`.

**Cost.** After a restore the bucket has a new id, so its old archive only grows until a new one is started. Two buckets of the first release have no ids, and cannot be told apart.
