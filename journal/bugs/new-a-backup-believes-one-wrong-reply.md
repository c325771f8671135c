# A backup or a collector believes one wrong reply

**Status:** fixed

**How it showed.** An independent review spoilt each reply to a backup in turn, with one flipped bit or a false 404. Seven of those backups succeeded and were wrong: after the restore a shorter retry of lines counted twice, or an id failed as damaged.
One such reply from the archive made `--keep` give up the backup of another bucket. And one to a collector lost the marks of a batch.

**Cause.** Marks and slots that could not be read were passed over, or copied as they came. An unreadable backup was taken for one of this bucket.

**Fix.** A backup reads all but data files, summaries and runs of keys until two replies agree. Whoever copies marks out of a version does the same before giving it up.

**Test.** `a_backup_that_is_given_one_wrong_reply_fails_or_has_everything`, `one_wrong_reply_gives_up_no_backup_of_another_bucket` and `one_wrong_reply_to_the_collector_loses_no_marks`, in `crates/table/tests/ledger`.

**Cost.** A backup reads checkpoints, the versions since, and new slots and copies of marks twice. A collector that raises a floor makes one more GET.

**Review.** An independent review read the fix and found no fault. It injected no faults of its own.
