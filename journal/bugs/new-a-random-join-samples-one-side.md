# New: `random()` in the `ON` of a join is drawn once for each row of one side

**Status:** fixed

**How it showed.** In an independent review of [conditions that move](new-conditions-change-as-they-move.md), and on 89e6f08 too.
`SELECT count(*) FROM range(1) a JOIN range(9000) b ON random() < 0.5` was 0 or 9,000. In Postgres and DuckDB it is about 4,500.

**Cause.** DataFusion moves a condition of a join that does not name both sides to one of them.

**Fix.** The random conditions of an inner join go to a filter above it. Nothing is moved down through an outer join that has one (`dialect/workarounds/totals.rs`).

**Test.** Two of the statements that open that file, which a test runs with the workaround and without.

**Cost.** A `WHERE` above such an outer join no longer spares the reading of rows. Not measured.

**Review.** An independent review tried 19 forms, with outer, full and lateral joins and random keys. A random condition beside `x <= outer.y` in an `EXISTS` or an `IN` was still drawn once for all outer rows.
It is now drawn for each distinct outer value (`dialect/subqueries/simple.rs`, with a line of `verdicts/scopes.txt`). One that also names a column of just one side is drawn for each pair, where Postgres and DuckDB move it to that side.
