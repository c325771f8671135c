# Leads on files, and smaller faults at their doors

**Status:** fixed, or no bug

**Found by** independent tests of the loader, the console, `COPY` and the Python client.

| how it showed | cause and fix | test |
| --- | --- | --- |
| Python's `write` took half of a frame for a repeat under the key of the whole. | Parts are halves, so the first were the same. Each now names the size of the whole. | `test_a_key_is_refused_for_half_of_its_rows_and_for_twice_as_many` |
| A pandas column with a date and then a datetime lost its times of day. | Arrow goes by the first value. Such a column is now sent as timestamps. | `test_a_time_of_day_is_kept_after_a_date` |
| `COPY` stored lines that end in CR alone as one row. | Only a header was checked for that. The first line now settles the ending, as in Postgres. | `test_lines_end_as_the_first_does` |
| The console said that it had had a grown file, and left out its new rows. | One refusal served for a file and its beginning. The node now adds the rest. | `test_a_file_is_followed_as_it_grows_and_its_table_changes` |
| The console's daily question was a day early for a `DATE`, east of Greenwich. | It was put into the browser's zone, and is now left alone. | `test_the_days_of_a_table_of_dates_do_not_move` |
| A file of a table of lines that a repair had set aside could not be loaded. | Its hidden column is now left out. Its rows are then no points, and a later line does not replace them. | `test_a_file_of_a_table_of_lines_is_loaded_without_its_hidden_column` |

**Cost.** A write of several parts that the older Python package began gets 409 from this one.

| lead | verdict |
| --- | --- |
| `09:00-10:00` as a time; `-9999.0` with `missing=-9999`; `zone=IST`; CR CR LF in `COPY`; the decimal mark and the order of dates across batches | Fixed with [R18](R18-values-are-misread.md). |
| Long identifiers with `--create`; an Arrow decimal in a `DOUBLE` | Fixed with [R20](R20-chosen-types-lose-digits.md). |
| TOA5 without its units; no header with `--create`; a bad quote or short row blamed on line 1 | Fixed with [R17](R17-rows-taken-for-a-title.md). The last names its own line. |
| `--id` after `TRUNCATE`; a load after `RESTORE`, or after a drop is undone | Fixed with [R21](R21-a-load-doubles-a-file.md). |
| The console's upload with those faults of CSV | No bug of its own: the rows endpoint reads it. |
| `2,5;52.123` gives 52123 | No bug that evidence could tell. A German sheet writes a count beside a measurement in the same bytes. Any value such as `52.12` in the file refuses it. |
