# New: a condition selects other rows once it has been moved down the plan

**Status:** fixed

**How it showed.** By reading DataFusion's rule that moves conditions, and trying what looked unsafe on 89e6f08.

| query | wrong answer |
| --- | --- |
| `SELECT * FROM (SELECT k, count(*) FROM t GROUP BY k) g WHERE random() < 0.5` | every group, with half its count; the same over a window |
| `WHERE random() < 0.5` in a subquery and again outside | half of the rows, and not a quarter |
| `SELECT * FROM (SELECT floor(random() * 10) AS lot, count(*) FROM t GROUP BY 1) g WHERE lot >= 5` | lots 0 to 4 too |
| `SELECT * FROM (SELECT k, 1 AS low FROM t) u WHERE k >= 1 AND low < k` | the rows with `k = 1` too; with `=` twice, no rows |
| the same where `low` is NULL or -0.0 | that condition was dropped |
| `a NOT IN (1, 2, 3, 4) OR b NOT IN (5, 6, 7, 8)`, where a subquery has `a AS b` | the rows in which `a` is NULL too |
| `SELECT DISTINCT random() FROM a JOIN b ...` | one row for each of `a`, however many it matches |

**Cause.** The rule takes a condition without columns, or on the keys of a group, to mean the same further down, which a random one does not. It also
keeps only the strictest bound on each column, and expects each to have the column first and a constant that is not NULL. That is so of what the simplifier
has seen, but not of what the rule has just moved through a subquery. Our guard against merging two lists saw only the statement as written.
The rule that spares joins takes copies of a row to give equal values.

**Fix.** A random condition, and one above random keys, stays where it was written. Bounds are put in the expected form before each step
(`dialect/workarounds/totals.rs`). Lists are kept apart before each pass of the optimiser (`unknowns.rs`). No join is spared in a statement that has a
random function (`dependencies.rs`).

**Test.** The statements that open those three files, which a test runs with the workaround and without.

**Cost.** A random sample of a join or a subquery is drawn after it and not before, so it saves less work. Not measured.

**Review.** An independent review found that [a random condition of a join](new-a-random-join-samples-one-side.md) was still moved, which is fixed.
