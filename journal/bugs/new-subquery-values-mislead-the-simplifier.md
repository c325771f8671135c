# New: a subquery that gives -0.0, or a pattern, selects and deletes the wrong rows

**Status:** fixed

**How it showed.** Where the least reading is -0.0, `WHERE x >= 0 AND x > (SELECT min(x) FROM t)` counted the zeros too, and
`WHERE x = 0 AND x = (SELECT min(x) FROM t)` found none. `DELETE ... WHERE x <> 0 AND x = (SELECT min(x) FROM t)` took 11,000 rows, and should have taken
none. `(note ~ (SELECT pattern FROM rules)) IS FALSE` held for NULL notes if the pattern was `.*`. `array_has((SELECT list ...), x)` gave NULL for false if the list held a NULL. The queries were right with `"summaries": false`. A written
`-0.0` or `round(-0.04)` was wrong either way. An independent review found these on da5d092, the first by generated queries.

**Cause.** Pre-evaluation and `DELETE` put a subquery's value in its place. DataFusion's simplifier tells constants apart by their bits, and so drops
one of two conditions on the two zeros. Our guard against its mistakes with patterns ran only on the statement as written.

**Fix.** `dialect/workarounds/constants.rs` takes the sign off a zero that is compared, and guards patterns, before each pass of the optimiser and before
the condition of a `DELETE` is simplified. Pre-evaluation is switched off for a part that yields lists.

**Test.** `the_value_of_a_subquery_means_the_same_as_a_constant`, and the example in `constants.rs`.

**Cost.** One more look at each comparison while planning, which was not timed. A part that yields lists no longer narrows the rest of its query.
