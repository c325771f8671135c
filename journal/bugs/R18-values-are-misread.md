# R18: numbers, times and line ends in files are misread

**Status:** fixed

**Found by** independent tests of the loader and the rows endpoint.

| how it showed | cause | fix |
| --- | --- | --- |
| `1.234` was 1234 in one batch and 1.234 in the next. | Each batch showed its own notation. | `Evidence` is gathered over the file, and each batch is sent with the options `decimal` and `date-order`. |
| `%f` dropped fractions, `%Z` was skipped, `%Y` took `26`, `%H%M` read `130` as 13:00. | The option used chrono's parser directly. | It uses SQL's `Strftime`, which for a stored value also requires full widths where digits could be parted in two ways. |
| `CET` had summer time. A named zone ignored `repeated-hour`. | Arrow's parser was asked first, and the value became an instant before the options were. | Arrow gets no names. All doors use SQL's `parse::zone_after`. `TIMESTAMP AS OF` and `RESTORE` had the same mistake. |
| With CR CR LF, each first field began with a line feed. | The first CR decided the ending. | A run of CRs before a LF belongs to it, in `COPY` too. In a file of CRs, a LF also ends a line. |
| `09:00-10:00` was 19:00 UTC; `missing=-9999` kept `-9999.0`; `zone=IST` was Israel's. | | The first and last are refused. Missing numbers match by value. |

**Not changed.** In `2,5;52.123` the second value is 52123. A German sheet writes a count beside a measurement just so, and such files loaded rightly before. A file has one decimal mark.

**Tests.** `a_time_is_the_one_that_was_written_or_is_refused` and its neighbours in `csv/tests.rs`; `a_zone_is_named_as_in_sql`; `test_a_file_has_one_notation_however_it_is_cut_or_grows`.

**Cost.** A file that never shows its mark is read once more. Not timed.
