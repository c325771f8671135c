# R23: empty text comes back from CSV as NULL, and a cut CSV answer can look whole

**Status:** partly fixed: a reader that takes a last line without its ending still cannot tell a cut

**Found by** reading the manual and the journal.

**Empty text** was exported as `""` and read as NULL, since the reader ignored quotes. It now means what it does in Postgres, in columns of text and bytes. `missing=` gives the old reading.
Test: `test_what_is_exported_in_any_format_is_loaded_as_it_was`, which had expected the NULL.

**A cut answer** ended with a whole line, so behind a proxy that turns a reset into a clean end nothing showed the cut. Each part now lacks its last line feed, which comes with the next part or the end.
CSV has no end marker, and adding one would put a false row into every reader. Test: `csv_that_is_cut_between_its_parts_lacks_the_end_of_its_last_line`.
