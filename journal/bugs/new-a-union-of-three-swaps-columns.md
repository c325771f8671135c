# New: a union of three swaps the columns of a branch

**Status:** fixed

**How it showed.** In looking into a refusal. In `SELECT k, g FROM t UNION ALL SELECT DISTINCT g, k FROM t UNION ALL SELECT 8::bigint, 9::bigint` the second branch
came out as `k, g`. So did one with a `LIMIT`. If its columns had other names altogether, the statement got "no field named k".

**Cause.** The third branch has wider types, so the union of the first two is cast. DataFusion copies those casts to each of the two, and they go by the names of the first.

**Fix.** Such branches are given the union's names first (`dialect/workarounds/nested_unions.rs`).

**Test.** The statement that opens that file, and a line of `verdicts/scopes.txt`.

**Cost.** None.
