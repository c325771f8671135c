# New: a `DELETE` with `random()` takes too few rows

**Status:** fixed

**How it showed.** By reading, on c3ca109. `DELETE FROM t WHERE id = 7 AND random() < 0.5` took its row one time in four.

**Cause.** A file was searched for a first match, and then tested again from its start as it was copied. So a file with few matches needed two lucky draws.

**Fix.** The copy uses the verdicts of the search, and tests only the rows after them (`rewrite/delete.rs`).

**Test.** `a_random_condition_is_drawn_once_for_each_row`.

**Cost.** None. A `DELETE` that loses a file to compaction still draws anew for the file that replaces it, and discards the earlier draws.

**Review.** An independent review ran six `DELETE`s on 100,000 rows, with first matches early and late in the table; the count and the sum of what was left were right each time. A seventh, with `random() < 0.5`, took 5,006 of 10,000.
