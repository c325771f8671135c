# R14: lines lost fields, or were taken for other points

**Status:** partly fixed: rows from before format 2 still do not record their bucket

**Found by** an independent test of clients.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| Two requests with one field each were sent again after a `DELETE`, and only the first was stored. | A repeat skipped every point that existed. | It also fills the NULLs of a point that the history shows to have been deleted since. | `lines_that_come_again_put_back_all_the_fields_of_a_deleted_point` |
| After `CREATE OR REPLACE TABLE t AS SELECT ... FROM t`, one bucket overwrote another's reading. | The new table forgot which bucket NULL stands for. | It inherits the names of the columns that it keeps. | `a_table_that_is_replaced_by_its_own_rows_keeps_buckets_apart` |
| The tags `\\nas` and `\nas` were one. | The parser followed InfluxDB 3, and the endpoints are those of 1 and 2. | It follows InfluxDB 1.8, to which each case of the test was sent. | `a_name_keeps_its_tabs_and_the_backslashes_that_escape_nothing` |

Filling every NULL would have been one line, but a late retry would then undo `UPDATE ... SET mm = NULL`. The history is searched for 512 versions and eight deletions; past that, the line is [counted and kept](R15-lines-are-kept-nowhere.md).
A point that is deleted, put back, given a NULL by `UPDATE` and then sent a third time within the day is filled again.

The comparison with InfluxDB 3's parser now passes over texts with a tab, or with a backslash that the two read differently.

**Review.** An independent test sent a line with `\\` to b51c7532 and again to this code, which stored it under both spellings. An exact repeat of such a line is now put back only after a deletion. That needs both programs, so it has no test here. In a batch that is cut otherwise it still counts twice.

**Still open.** Format 1 stored no bucket, so [a line of one bucket can match another's older row](K7-names-that-influxdb-keeps-apart.md). Treating those rows as the first bucket's doubled resent lines. No new attempt was made.

**Cost.** A series with `\\` in a tag continues under its true spelling, beside its older rows. A repeat that meets a NULL reads up to 512 versions.
