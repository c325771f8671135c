# New: a join takes one of two columns of the same name for the other

**Status:** fixed

**How it showed.** Five of 2,000 generated joins differed from DuckDB and SQLite. The least case is ordinary: `FROM b RIGHT JOIN a ON a.k =
b.k WHERE b.id IS NULL AND a.k < 3` gave no rows, because it tested `a.id`. A `LEFT JOIN` whose sides the planner swaps is open to the
same. Reading DataFusion for more of the kind showed a second: `GROUP BY a.k, b.k` below a large join on both keys gave 1 row of 500,000,
and was right on smaller tables.

**Cause.** In a physical plan a column has a name and a number, but no table. Two of DataFusion's rules go by the name: the one that pushes
conditions down, and the one that reorders the keys of an aggregate to suit a join above it.

**Fix.** Both are switched off (`dialect/workarounds/namesakes.rs`). Our scans never took conditions from the first. The reference of the
tests in `distributed/tests` also goes without the first, since it would be wrong itself.

**Test.** The SQL that opens `namesakes.rs`, which a test runs with the workaround and without.

**Cost.** A large join on the keys of an aggregate in another order may deal its rows once more. Not measured.

**Review.** An independent review found [a third of the kind](new-filter-shows-the-other-column.md). It holds the change to the reference
to be sound: no query, seed or floor changed, and the rule that it lacks only moves conditions.
