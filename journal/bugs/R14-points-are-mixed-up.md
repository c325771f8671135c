# R14: lines lost fields, or were taken for other points

**Status:** fixed, but for rows from before format 2, which have no cure

**Found by** an independent test of clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Two requests with one field each were sent again after a `DELETE`, and only the first was stored. | A repeat skipped every point that existed. | It also fills the NULLs of a point that the history shows to have been deleted since. | `lines_that_come_again_put_back_all_the_fields_of_a_deleted_point` |
| After `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`, one bucket overwrote another's reading. | The new table forgot which bucket NULL stands for. | It inherits the names of the columns that it keeps. | `a_table_that_is_replaced_by_its_own_rows_keeps_buckets_apart` |
| The tags `\\nas` and `\nas` were one. | The parser followed InfluxDB 3, and the endpoints are those of 1 and 2. | It follows InfluxDB 1.8, to which each case of the test was sent. | `a_name_keeps_its_tabs_and_the_backslashes_that_escape_nothing` |

Filling every NULL would have been one line, but a late retry would then undo `UPDATE ... SET mm = NULL`. At first any deletion of the point counted, so one that was deleted, put back and given a NULL was filled again.
The history is now walked back through deletions and updates, and a NULL is filled only if the point is found absent before its field is found with a value (`a_resend_leaves_a_null_in_a_point_that_was_once_deleted`).
The history checker found that a point can also go in a version that is called `UPDATE`, so the table is searched on both sides of each (`a_resend_fills_a_point_that_went_in_an_update_or_before_a_change_of_columns`). Versions that a `RESTORE` has undone do not count.
Recording each putting back under a key would cost less, but misses a point that other lines put back. The walk ends after 512 versions; past that, the line is [counted and kept](R15-lines-are-kept-nowhere.md).
At first it also ended after 64 deletions and updates. But each fill is an update, so an independent test got back only 64 of 70 points whole. Going on through eight more deletions mended that (`many_corrections_do_not_hide_a_deletion_from_a_resend`), but passed over the updates between, and a blanked field came back.
Now no removal among those 512 versions is passed over (`many_corrections_do_not_hide_a_blanking_from_a_resend`). The walk still ends at the first deletion or blanking that it meets, so only a remote one costs more: up to 513 searches, where it was 136.
With a blanking 450 corrections back, on the store profile `near` and a crowded machine, the resend took 128 s in a test build, and 19 s before in a release build. That was one run of each.
A line that was bad at first is filled in only if the walk reaches its first version, since a blanking could lie beyond. The checker no longer excuses anything after 64 removals, and excuses a `RESTORE` only if that undid something of the point.

The comparison with InfluxDB 3's parser now passes over texts with a tab, or with a backslash that the two read differently.

**Review.** An independent test sent a line with `\\` to b51c7532 and again to this code, which stored it under both spellings. An exact repeat of such a line is now put back only after a deletion. That needs both programs, so it has no test here. In a batch that is cut otherwise it still counts twice.

**No fix is possible** for [a line of one bucket that matches another's older row](K7-names-that-influxdb-keeps-apart.md). Format 1 dropped the bucket before it wrote anything, its keys included.
So `air v=1 100` for `north`, and the same for `south`, leave the same bytes in the store. After the upgrade, `air v=3 100` for `south` must leave two rows in the first history and one in the second, and no node can tell which it is in.
Always keeping both would double every correction and resend of an older point, in the far more common swarm whose buckets share no series. `a_line_leaves_a_reading_of_another_bucket_that_recorded_none` is expected to fail.

**Cost.** A series with `\\` in a tag continues under its true spelling, beside its older rows. A repeat that meets a NULL reads up to 512 versions.
