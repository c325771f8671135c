# An audit of the known losses

Each loss and wrong answer that was to be closed is listed with its test. None of these tests is expected to fail. Those of overlapping files and of replaced tables were run for this audit, with 93 older scripts of independent tests. The others were only looked up, and had passed in CI.

| what went wrong | test | now |
| --- | --- | --- |
| A resent line that corrects an expired point was dropped unreported | `test_a_correction_is_rejected_again_when_its_batch_is_sent_again` | holds |
| `avg` of text was an interval, and three other forms took text so | `a_column_of_text_is_never_taken_for_intervals` | holds |
| The MQTT recipes lost readings, stored late times and made text of numbers | `test_the_recipes_bring_mqtt_and_chirpstack_through_telegraf` | holds |
| The console doubled an `INSERT` at a second node | `test_a_change_keeps_its_id_at_another_node`, in Chromium | holds |
| The console uploaded into the wrong table | `test_no_file_goes_into_a_table_that_has_just_been_left`, likewise | holds |
| A note with commas hid a file's semicolons | `test_a_note_with_commas_does_not_hide_the_semicolons` | holds |
| A load deleted the row of a one-row file | `test_nor_is_it_half_of_the_next_stations`, `test_half_of_a_line_is_replaced_unasked_only_in_the_same_file` | holds |
| A file that was saved again with other values was doubled | `test_a_file_without_times_that_is_saved_again_with_other_values_stores_nothing`, `test_a_file_without_a_sensors_name_that_is_saved_with_other_values` | holds under its own name |
| A file that grew over another's corrected rows was doubled | `test_only_new_compares_the_rest_of_a_grown_file`, `test_a_file_that_grows_over_corrected_rows_of_its_series_is_in_doubt` | **mended here** |
| A repair that took back an `UPDATE` removed a rewritten row | `an_update_that_returns_leaves_a_row_that_was_deleted_and_written_again` | holds |
| A backup could restore half of a `COMMIT` without saying so | `a_backup_that_may_have_half_of_a_commit_is_restored_only_if_that_is_accepted` | holds: it is refused, and [cannot be made whole](bugs/new-a-backup-has-half-of-a-commit.md) |
| A resend counted twice after its table was replaced by a copy | `a_key_outlasts_any_number_of_replacements` and the two after it | **[mended here](keys-follow-rows.md)** |
| JDBC's simple mode shifted a `TIMESTAMP` | `test_a_time_from_jdbcs_simple_mode_keeps_its_digits` | holds |
| A bare `NUMERIC` rounded | `a_bare_numeric_of_over_38_places_is_refused_unless_it_is_rounded` | holds, by refusing |
| A row in a subquery was never NULL | `a_row_in_a_column_is_null_if_all_its_values_are` | holds |
| A quotient in a recursion was cast to the even integer | `a_quotient_beside_a_decimal_in_a_recursion_is_rounded_away_from_zero` | holds |
| `DELETE` said nothing of a view's figures | `test_a_change_names_the_view_whose_figures_it_could_not_reach` | holds: it says so, and they stay |
| A resent transaction did not count its own row | `test_a_resend_neither_sees_nor_brings_back_a_row_that_has_been_removed_since` | [the checker was wrong](bugs/new-a-resend-does-not-count-its-own-row.md) |

**A grown file** was compared only for equal rows. Where it gives its time and `series` it now goes by those, as a new file does, and `--only-new` asks about other values for a time and sensor.
Without a series or that option, such rows look just like a second gauge's, and refusing them would refuse [every second station's file](a-loader-without-guesses.md#options). They are still added.

## A forwarder's order of lines

A node knows a resent batch by the text of its timed lines, so the forwarder sent those first, and the lines that it had stamped as a second batch. Under a primary key without the time, an earlier line then won.

| option | |
| --- | --- |
| A batch for each run of timed or stamped lines | Two equal runs would pass for a resend, and a batch of alternating lines would pass the manifest's limit. |
| Send the lines unstamped, with their time of arrival | After `key_retention` a resend could no longer be told by its points, and would be set aside. |
| **Keep the order, and say in the manifest which bytes were stamped** | The node leaves those out of the batch's key, and adds them even to a repeat. |

`test_lines_with_and_without_times_keep_their_order_under_a_key` sends the same batches to a node and through a forwarder.

## A copied card

Of two nodes with one disk's number the greater id joined anew, which was [the original](the-last-check-of-the-promises.md) half of the time. A time of starting in each heartbeat or line of the roster would settle it, but is one more stored thing, and a board's clock is not to be trusted.
The roster already has the order: a node now gives way only to a twin that was listed when it joined. Two that join together find each other, and the lesser id waits for more heartbeats, so the other goes first.
The test is `a_node_that_starts_with_a_copy_of_a_card_gives_way_whichever_id_is_greater`.

## [Three tests that checked less](testing-parcels-and-the-changed-tests.md#the-tests-that-changed)

| test | now |
| --- | --- |
| `agreement.rs` | Every seed whose query has a plan of two passes is also run with that, beside its own approach. |
| `opening.rs` | `a_batch_that_no_list_names_is_asked_for_before_its_version_is_read` holds back the log and the manifest list, so only a guess can name the file. It has five tries, since a node guesses only soon after a reading. |
| `a_pack_that_holds_anothers_bytes_costs_only_time` | It swaps parts of the plain pack and of the open ones, and asks a question of each. |

## The answer that the oracle faulted

[One answer of 49dae4aa](the-round-side-by-side.md#on-the-uneven-slice) in round 3 was wrong or in doubt. That run had `--overtime 15s`, so any difference by a cheap method that could not be judged on all rows in 15 s counted, and the oracle [has been the one at fault](the-farm-on-49dae4aa.md) in that way before.
The lab now prints which of the two it is, with the versions and the SQL.

Round 3 was then asked of `5f43dcfd`, on four even boards with a tenth of the rows (`--thinned-to 40s`), for 150 s. All 1,364 answers were checked in full, and **one was faulted, where the oracle was wrong.**
`tank-gauge/2` asked for `row_number() OVER (ORDER BY ts DESC) = 1` of `tank-22`, which has no levels. Apiary gave no row. DuckDB 1.5.5 gives one NULL for that form over no rows, and none once `top_n_window_elimination` is disabled.
The question is drawn by the round and not by the build, so this is probably the old fault too, though that cannot be shown. The spelling now has another for DuckDB. Disabling the rule would make the oracle sort every ranking, and was not tried.
