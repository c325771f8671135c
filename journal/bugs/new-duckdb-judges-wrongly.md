# New: the judge of the nested queries is itself wrong now and then

**Status:** fixed

**How it showed.** `nested_joins_windows_and_subqueries_agree_with_duckdb` failed once in CI. An independent review then met a generated
query on which DuckDB 1.5.5 disagreed with itself: `... a RIGHT JOIN b ... ORDER BY a.id DESC NULLS FIRST, y LIMIT 9` was not the first nine
rows of the same query without its limit, in most of 60 runs but not in all, on one thread. Apiary's rows were right.

**Cause.** It goes with DuckDB's `top_n` optimiser. The nested queries have many such limits above outer joins, so this may be what
failed in CI, as may [B64](B64-nodes-plan-differently.md). Neither is proven.

**Fix.** That optimiser is off in the judge of the nested queries. No query, seed or floor has changed.

**Test.** By hand only: without that optimiser DuckDB was right in all of 60 runs, and the 2,000 nested queries agreed with it.

**Cost.** None for users.
