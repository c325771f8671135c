# B45: `DISTINCT ON (1)`, `ISNULL` and five more clauses are misread

**Status:** fixed

**How it showed.** Five were mended or refused in the work that had not landed. `x ISNULL` still gave `x` under the name `isnull`, and a running `max`
that began with NULL was believed to be sorted.

**Cause.** The parser does not know the word. DataFusion believes that the NULLs of a running `max` or `min` come last.

**Fix.** The grammar has `ISNULL` and `NOTNULL`, and our aggregates no longer claim to rise or fall. Looking for other syntax that is read and
ignored, we found that `FLOAT(53)` had four bytes, in a cast and as a column; that `count(t.*)` counted the rows that an outer join pads; and that of
two texts on two lines the second became an alias. The first is now a `DOUBLE`, the second is [mended](new-count-of-a-table-counts-padded-rows.md), and the third is refused.

**Test.** `crates/query/tests/engine/verdicts/syntax.txt`, `clauses.txt` and `casts.txt`, and `stories/conditions_mean_what_they_say.slt`.

**Cost.** `isnull` and `notnull` need `AS` to be aliases. A table that was created with `FLOAT(53)` before keeps its four bytes. A name in an
expression of `ORDER BY` that is both an input and another output is refused.
