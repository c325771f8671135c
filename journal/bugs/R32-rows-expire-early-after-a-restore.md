# R32: rows expire early after a restore; late mounts; other Delta readers

**Status:** partly fixed: both early expiries are, but not the late mount, NaN in older files, or a stream's missed rows

**Found by** a reading of the journal and the manual, and an independent test of `RESTORE`.

| how it showed | cause | what was done | test |
| --- | --- | --- | --- |
| After `RESTORE TABLE` across a change of columns, a retention of ten years was 3 s again. | It took every option of the earlier version. | It keeps the present `retention`, `history` and `key_retention`. | the end of `stories/undoing_mistakes.slt` |
| Rows expired early after `apiary restore` and a leap of the clock. | All time before the first node counted unmeasured. | The restore ends that time at its backup. Rows expire late by the backup's age until the gap is confirmed. A leap from before the backup still counts, since a backup lacks the measured spans. | `a_leap_between_a_backup_and_the_first_node_after_its_restore_adds_no_age`, in simulation only |
| A node begins a new bucket under a mount that is late. | Its machine is exactly as at a first start. | Nothing: [B25](B25-an-unmounted-directory-reads-as-empty.md) shows that no evidence is left. | `a_node_that_has_lost_its_cache_too_begins_no_bucket_on_a_mount_point`, expected to fail |
| Spark and delta-rs miss NaN in files of an earlier release. | Their statistics leave it out. | Not attempted, and not reproduced. | none |
| A Delta stream that skips rewrites misses the new rows of an upsert. | One version has both. | Not attempted. Two versions would make the write visible by halves. | none |
