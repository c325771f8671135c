# Rows in doubt

The rules for a plain load have since been [replaced](a-loader-without-guesses.md).

**The problem.** Without a primary key, nothing proves whether a file's row is one that the table has had. The loader's rules for that changed three times, and each change traded a silent loss for a silent doubling, or the reverse.
Each had guessed what a missing row was. The principle now is that a load does not succeed having dropped or doubled a row that was in doubt, and that a file which is plainly new or has plainly grown needs no option.

## What `--only-new` does with a row that the table lacks

| option | why not, or why |
| --- | --- |
| Leave it out if it comes before the earlier file's last row. | Tried in e7b318ea. It dropped a new sensor and a backfill. |
| Add it. | Tried in e70dd2f7. It doubled corrected and expired rows. |
| Keep a hash of each loaded row. | Exact, but as large as the data. A bounded tail would serve only short overlaps under one name. Not built. |
| Always refuse. | Safe, but it asks about a new sensor in a table that has never lost a row. |
| **Ask the history, and refuse where that ends.** | It stores nothing, and serves any name and any door. |

The file is compared with the table as it was just before each `UPDATE`, `DELETE` and expiry. A row that was there before an `UPDATE` is left out. One that was deleted or has expired is in doubt, since people also delete rows in order to load them again.
If the history reaches an empty table, every other row is new. It is a day by default, so on an older table the missing rows within the overlap are in doubt, and `--lost-rows` settles them. Later rows are not. A row for whose time and sensor the table has other values always is.

`--only-new` also no longer depends on whether an overlap was noticed. It had added all of a file whose overlap had been corrected.

## When a plain load refuses

This is still a judgement, since two gauges without a name column must both count. It errs towards refusing, and the new `--keep-equal` is a way out that doubles nothing which a record knows.

| what was doubled in silence | the rule | test in `overlaps.py` or `reloads.py` |
| --- | --- | --- |
| A short overlap beside a corrected sensor | The last row of an earlier file of that name is always enough. Otherwise each sensor is judged by itself. | `test_a_short_overlap_beside_other_sensors_and_corrections` |
| An overlap of numbered sensors | Whole numbers name a sensor if they never vary, or if one or two of them tell the rows of each time apart. | `test_an_overlap_of_numbered_gauges_in_dry_hours` |
| A file that grows over another's rows | Its new rows are compared too, unless they have no time, or its last known rows already had another sensor's beside them. | `test_a_file_that_grows_over_anothers_rows`, `test_two_idle_gauges_go_on_growing` |
| A few rows among over four million | The sampling is gone. | `test_one_row_among_millions_is_found` |
| Large Parquet files of one command | Each waits for the earlier ones and is compared, unless their footers show a column in which they are apart. | `test_large_parquet_files_of_one_command_are_compared` |
| A file that b51c7532 loaded, corrected since and saved anew | Its record is sought with the other line ends too. It knows no row, so another reading of the same time and sensor is enough. With another title or delimiter nothing leads to it. Found by an independent test of upgrades. | `test_a_corrected_file_of_format_2_is_not_added_again` |
| A file saved anew with `""` for NULL or with another column, or an export after a `REAL` was widened | No row is equal then. After a file of the same name, other values for one time and sensor are enough. Found by an independent test of the clients, like the next. | `test_a_file_of_the_same_name_with_other_values_for_its_readings` |
| Half of a first line, after a rotation or another folder's file of that name | Looking for the rows that halves of the line would make was built, and taken back: see below. | `test_half_of_a_first_line_is_taken_back` |

That test also found that a keyed file whose first row was edited and then set back kept the edit. Sending all of a file again after any other of its name would undo corrections for two folders' `data.csv`.
So it is sent again only if the stored row of its first key is how a later file of that name began (`test_a_first_row_that_is_set_back_under_its_key`). The console's upload lacks that rule, for want of time.

**Rules that went too far.** An independent test of these changes found four kinds of ordinary file refused. `test_files_without_a_sensors_name_that_match_by_chance_need_no_option` has them.

| refused | now | what that gives up, with a test that is expected to fail |
| --- | --- | --- |
| A gauge that was dry all day, whose 0 passed for its number | A constant 0 names no sensor. | |
| Two folders' `data.csv` that both end in a dry hour | An earlier file's name counts only if a column names the sensor, or its last row has left the table. | A file without such a column, saved anew with other values |
| Two growing logs of tips that share a minute | A grown file needs four different readings, unless the table has a `series`. | Growth over a few of another file's rows |
| 4 of 30 daily files without times, whose first or last row equalled an older one | The rule that a stretch at an end is enough is gone. | A short overlap without times with rows from another door |

One of its 60 files without times is still refused, as it was before, since four rows in a row equal older ones by chance.
It also found that `--only-new` did not always compare the rest of a grown file (`test_only_new_compares_the_rest_of_a_grown_file`), and left out a second gauge's dry hours once the first gauge had been labelled by an `UPDATE`.
If a file has other values for a stored time and sensor, its matches in the history are now in doubt too (`test_only_new_asks_about_a_second_gauge_after_the_first_was_labelled`).

**A second independent test** found two losses that those last changes had brought, a refusal and a doubling. There was time only to take back what lost rows.

| found | what was done | test |
| --- | --- | --- |
| `--only-new` dropped new rows of a log that had only grown, such as a second gauge's dry hours. | Taken back for a file that has grown under its own name. The older doubling is back there, and its test is now expected to fail. | `test_only_new_keeps_the_dry_hours_of_two_gauges_that_grow` |
| The one row of `s1/now.csv`, without a line ending, was taken for half of that of `s10/now.csv`, and deleted. | Asking for a line ending first was not enough, as a third test showed with a later file of two rows, so that search is gone, and its test is expected to fail. The two still cannot be told apart if one is loaded straight after the other. | `test_a_row_without_a_line_ending_is_not_half_of_a_later_stations` |
| Two folders' `data.csv` are refused if they have a column such as `unit`. | Left, since the same rule stops a resaved file from being doubled in silence. | expected to fail |
| A short, corrected overlap of one numbered sensor is doubled, as it was before these changes. | Left. | expected to fail |

The third test found no fault in the first mend. The removal of the search has had no independent test. One lead was not followed: two folders' keyed files of one name and one first key were once sent again whole, which undid an `UPDATE`.

**What no evidence shows.** A file under a new name, all of whose overlap has been changed or removed, is the same as another gauge's file or a backfill. A plain load adds it.

**Cost,** not timed. A grown file is read once more, with a query for each 4 MiB of its new rows. A large file in no order now fetches the table's rows in its ranges for each 4 MiB, where it used to scan them twice.
Large Parquet files whose ranges overlap in every column are sent one after another.

## What stays open, and the seeded tests

Half of a value stays under a token that may only add. Replacing it is what such a token must not do, and holding back every last line without an ending would lose the last row of ordinary files.
JDBC's simple mode and a cut CSV answer were looked at again, and the reasons in [R22](bugs/R22-drivers-shift-a-timestamp.md) and [R23](bugs/R23-csv-empty-text-and-cut-answers.md) stand. Nothing new was tried for these three.

The two seeded tests ran once on new seeds, on a build with the loader of 02928127, and found nothing: `spellings.py` with `SEEDS=5401-5440`, and `drivers.py` with `SEED=5401 ROUNDS=2`.
Of 62 scripts of independent tests that load or upload a file, 61 hold on it. The other is that of the files without times, above.
