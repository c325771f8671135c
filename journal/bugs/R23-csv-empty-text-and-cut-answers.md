# R23: empty text comes back from CSV as NULL, and a cut CSV answer can look whole

**Status:** partly fixed: a reader that takes a last line without its ending still cannot tell a cut by the node's death

**Found by** reading the manual and the journal.

**Empty text** was exported as `""` and read as NULL, since the reader ignored quotes. It now means what it does in Postgres, in columns of text and bytes. `missing=` gives the old reading.
Test: `test_what_is_exported_in_any_format_is_loaded_as_it_was`, which had expected the NULL.

**A cut answer** ended with a whole line, so behind a proxy that turns a reset into a clean end nothing showed the cut. Each part now lacks its last line feed, which comes with the next part or the end.
CSV has no end marker, and adding one would put a false row into every reader. Test: `csv_that_is_cut_between_its_parts_lacks_the_end_of_its_last_line`.

An answer that fails while its node lives now ends with an error inside an open quote, which pandas refuses. The reset follows half a second later, since it would overtake those bytes; a very slow reader can still miss them.
The console requires the last line feed. Tests: `test_a_csv_answer_that_fails_is_no_valid_csv` and `test_an_answer_that_a_proxy_has_cut_is_not_shown`.

**What is left.** A dead node sends nothing more, and the first rows of an answer are the very bytes of a shorter one. Ending each part within a quote would change whole answers, and cannot be done before a NULL.
A `Content-Length` would need the whole answer on the node before its first row. Test: `csv_that_is_cut_by_a_death_is_no_valid_csv`.
