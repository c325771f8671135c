# New: the judge of the nested queries is itself wrong now and then

**Status:** not reached

**How it showed.** `nested_joins_windows_and_subqueries_agree_with_duckdb` failed once in CI. An independent review then met a generated
query on which DuckDB 1.5.5 disagreed with itself: `... a RIGHT JOIN b ... ORDER BY a.id DESC NULLS FIRST, y LIMIT 9` was not the first nine
rows of the same query without its limit, in most of 60 runs but not in all, on one thread. Apiary's rows were right.

**Cause.** It goes with DuckDB's `top_n` optimiser. The nested queries have many such limits above outer joins, so this may be what
failed in CI, as may [B64](B64-nodes-plan-differently.md). Neither is proven.

**Fix.** None yet. It is to add `top_n` to the optimisers that `crates/lab/src/queries/dialect.rs` switches off, and run the trials again.

**Test.** By hand only: without that optimiser DuckDB was right in all of 60 runs.

**Cost.** None for users.
