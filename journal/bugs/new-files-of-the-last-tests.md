# Dotted dates, a marker of gaps, an index of pandas, and two smaller faults

**Status:** fixed. All but the last were found by an independent test of the clients; that one was a lead.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `--date-order month` stored `07.01.2026` as 7 January. | Dots always meant that the day is first. | The option holds between dots too. An order that slashes have shown still does not, so the loader sends that as `slashed-month`. | `the_month_comes_first_between_dots_only_if_the_sender_says_so` |
| With `--missing=-9999`, a gap of `-9999.0` made 1234 of `1,234`. | Only the marker's exact text was kept from showing the decimal mark. | Any spelling of its value is. | `a_missing_number_shows_no_decimal_mark` |
| The sensors 1, 2 and 3 of a frame's index were stored as NULL. | pandas keeps an evenly spaced index only in a file's metadata. | The file is refused if the table has that column or is being made. The values are not made up, since a slice of a table keeps the metadata of the whole. | `test_an_index_that_pandas_has_left_out_is_not_stored_as_null` |
| The console got 503 for a file with only a header. | The hash of its first row was empty, and named a bookmark. | Such a file gets no record. | `test_an_upload_without_rows_adds_none` |
| `to_polars` panicked on a list of bare `NUMERIC`. | Only whole columns were narrowed to 38 digits. | So are lists and structs. | `test_polars_gets_bare_numerics_in_lists_and_structs` |
