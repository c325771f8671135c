# R17: rows of a CSV file are taken for a title or a header

**Status:** fixed

**Found by** independent tests of the loader.

**How it showed.** A logger gained a sensor and printed its header again; the 24 rows above were dropped, with exit 0. `--create` made the columns `1` and `5` of `Regen / 1,5 / 2,5`,
and took the first row of a file with no header for names. With `--ignore ''` a blank first row became the header, and every value NULL. A TOA5 file without its lines of units lost two rows.

**Cause.** A line above the header counted as a row only if it could be stored under *that* header. The header was the best-scoring line, however little it looked like one. Ignored names scored, even empty ones.

**Fix.** `csv/title.rs` also knows a row by its look: a time with a number under any delimiter, values in the places where the header has such columns, or a place under an earlier line of column names.
A guessed header needs a word above a column of values; without one it is taken only if it has no values itself, and any title is set apart. Otherwise the file is refused, and `skip` settles it.
A header must fill at least one column. `apiary load`, the console and the rows endpoint say how many lines they passed over.
`COPY` passes over only the line that `HEADER` names, as Postgres does, and sends a notice if that names no column.

**Rejected.** Refusing every title with a number in it would have refused `Latitude,52.1`, which loaded before. A line that begins with a word where the header has a time or a number is a label.
So `ERR,12.5,` *above* the header is still a title; nothing tells the two apart.

**Tests.** `a_line_that_could_be_a_row_is_never_taken_for_a_title` and the two after it in `csv/tests.rs`; `test_the_rows_endpoint_says_how_many_lines_it_took_for_a_title`; `test_a_header_that_names_no_column_is_reported`.

**Cost.** These now need `skip`: with `--create`, a header such as `sensor,2025,2026`, or a title directly above a header of text columns only; and a title line such as `Station,12` above columns of text and numbers.
