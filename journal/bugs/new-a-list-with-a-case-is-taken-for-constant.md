# New: `x IN (1, coalesce(y, 2))` compares every row with the same values

**Status:** fixed

**How it showed.** In [the generated queries full of ties](../queries-full-of-ties.md), seeds 916 and 1938. `x NOT IN (1, CASE WHEN r IS NULL THEN 2 ELSE q END)`
was answered as `x NOT IN (1, 2)`. A `DELETE` evaluates its condition in the same way, so it could take other rows than it was told to.

**Cause.** DataFusion finds out whether a list is constant by working it out for a batch of no rows. For such a batch a `CASE` can give one of its constants.
A `coalesce` becomes a `CASE`, and so can a plain column of a subquery.

**Fix.** Just before it runs, a formula in a list is put in a call that is also given one of its columns (`dialect/workarounds/varying_lists.rs`).

**Test.** The statement that opens that file, and the `DELETE` at the end of `conditions_mean_what_they_say.slt`.

**Cost.** None that is known. Lists of constants are left alone.

**Review.** An independent review tried such lists in joins, windows, `FILTER`, correlated subqueries and a `DELETE`, also spread over nodes, and found no difference from Postgres.
