# A backup that is restored twice gives a version's number two meanings

**Status:** fixed

**How it showed.** An independent check restored a backup, wrote a row, restored it again and wrote another. Both were told version 2,000,001.

**Cause.** A restore began at a number that depended only on the backup.

**Fix.** It skips a million more for each second by which the backup had aged when the bucket was reserved. That is the same for every run of one restore.

**Test.** `a_backup_that_is_restored_twice_gives_no_version_two_meanings` in `crates/apiary/tests/recovery`.

**Cost.** Versions are long after a restore: eleven digits for a backup of a day ago. They stay far below 2^53. The age goes by the stores' clocks, and counts for up to three years.

**Review.** An independent review restored a backup of `4776504` under a date that was 40 years late, which began it at version 94,867,202,000,000. Nodes of `674a16c`, `4776504` and this release wrote to it side by side, knew their keys,
and read its history. It was checkpointed, collected, checked by all three, backed up, restored by `4776504`, repaired, and read by delta-rs, with no error.
