# An overlap is missed, or taken to be longer than it is

**Status:** fixed. [The rules have since changed.](../rows-in-doubt.md)

**Found by** an independent test of the loader and the console, with no fault.

| how it showed | cause | fix | test in `reloads.py` |
| --- | --- | --- | --- |
| December and then the whole year doubled December. | Only 17 rows of the first 4 MiB were probed, and two stretches that lay apart counted as none. | Every row is compared. | `test_an_overlap_is_found_anywhere_in_a_file` |
| `--only-new` dropped 336 new readings of an export that was sorted by sensor. | All rows before the earlier file's last were taken to be loaded. | Each row is judged by itself, and new ones are sent from anywhere in the file. | `test_only_new_adds_every_row_that_the_table_never_had`, `test_only_new_of_a_columnar_file` |
| The console doubled a mended, rolled or older copy. | It asked only the records. | The node makes the same comparison. | `test_an_upload_that_overlaps_is_refused` |
| Half a key, such as `g1` of `g12`, replaced a sound row for good. | Taking the half back only deleted it. | The replaced row is put back, from the same batch or from the version before. | `test_half_of_a_key_gives_back_the_row_that_it_replaced` |
| Half a value stayed after its log was renamed. | Only a file of the same name was mended. | The file is refused, and `--only-new` mends it. | `test_half_a_line_is_taken_back_after_its_log_was_renamed` |
| Once all rows had expired, a file was loaded again, and a materialized view counted it twice. Under a key, a corrected row then stopped every load. | An empty table forgot its files. | One that has expired rows into a view does not. | `test_a_file_whose_rows_have_all_expired_into_a_view_is_remembered` |
| A large Parquet file that e253b37 had begun was refused under its `--id`. | A load in bulk has other keys. | The keys of that id are looked up first. | `test_a_large_parquet_file_that_format_1_began_is_finished_with_its_id` |
| `--create` made an integer of 192.168.100.101, and 1234 of a 1.234 beside it. | It passed for a number with points between thousands. | An address is text, and shows no decimal mark. | `test_addresses_are_text_and_show_no_decimal_mark` |

**Which rows `--only-new` leaves out.** Only those that the table has, or that a record's hash covers. It first also left out rows before an earlier file's last one, if they looked corrected or expired.
A third independent test showed that this dropped a new numbered sensor and a backfill (`test_only_new_adds_a_numbered_sensor_and_older_rows`). Such rows are now added with a message, or if that last row has itself changed, the file is refused.
Three tests that had expected them to be left out now require the refusal. That test also found stations refused for chance matches, a quarter doubled after two of its months, and an overlap hidden by `-nan`; each has its test beside that one.

**Rejected.** Refusing a last line that would replace a row would have prevented the loss of that row, but a file of corrections may well lack its last line ending.

**Cost.** A new file for a table with rows and no key is read through twice more, with one query for each 4 MiB of rows, and up to two more where the table has rows in their ranges. Not timed. `--again` skips it.

**Limits, since removed.** Crowded ranges were only probed, and large Parquet files of one command were not compared with each other.

**Review.** A second independent test found that a reading in words, such as `storm`, passed for a sensor's name, so that a second gauge was refused (`test_gauges_that_part_ways_in_words_too_both_count`).
An event log that shares one whole line with the table by chance is still refused, since a true overlap of one line looks the same.
It also found that rows which were sent again after a repair were never missed if that version was lost in turn (`rows_that_were_sent_again_are_missed_when_that_version_is_lost`).

**Numbered sensors** counted as readings unless they were in the `series`, so another sensor's rows hid an overlap of idle hours. That is fixed too: `test_an_overlap_of_numbered_gauges_in_dry_hours`.
