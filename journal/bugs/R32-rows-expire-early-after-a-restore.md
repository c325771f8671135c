# R32: rows expire early after a restore; late mounts; other Delta readers

**Status:** partly fixed: the late mount and a stream's missed rows have no cure

**Found by** a reading of the journal and the manual, and an independent test of `RESTORE`.

| how it showed | cause | what was done | test |
| --- | --- | --- | --- |
| After `RESTORE TABLE` across a change of columns, a retention of ten years was 3 s again. | It took every option of the earlier version. | It keeps the present `retention`, `history` and `key_retention`. | the end of `stories/undoing_mistakes.slt` |
| Rows expired early after `apiary restore` and a leap of the clock. | All time before the first node counted unmeasured. | The restore ends that time at its backup. Rows expire late by the backup's age until the gap is confirmed. A backup also keeps the measured spans, so an earlier leap does not count. | `a_leap_between_a_backup_and_the_first_node_after_its_restore_adds_no_age` and `a_leap_of_the_clock_before_a_backup_adds_no_age_after_its_restore`, in simulation only |
| The same, with a backup of format 2. | It has no measured spans, though its bucket had. | All time before it is one gap, so rows expire late until that is confirmed. Format 1 measured nothing, and its dates count as they stand. | `nor_does_it_if_the_backup_is_of_format_2_which_kept_no_measurements` |
| A node begins a new bucket under a mount that is late. | Its machine is exactly as at a first start. | Nothing: [B25](B25-an-unmounted-directory-reads-as-empty.md) shows that no evidence is left. | `a_node_that_has_lost_its_cache_too_begins_no_bucket_on_a_mount_point`, expected to fail |
| Spark and delta-rs miss NaN in files of an earlier release. | Their statistics leave it out. | New files with a NaN have a tag, and upkeep rewrites those that may have one and lack it. No other engine was run on the result. | `a_file_with_a_nan_is_written_again_once_unless_it_is_known_to_show_that` |
| A Delta stream that skips rewrites misses the new rows of an upsert. | One version has both. | Nothing. Delta's source skips a whole version if any `remove` in it has `dataChange`, which a replaced row needs. So only two versions would do, and the write would be visible by halves. A `remove` without `dataChange` would let the version through, but every stream would then take the corrected rows for new ones, and a default one would no longer be stopped. | `a_stream_that_skips_rewrites_gets_the_new_rows_of_an_upsert`, expected to fail |
