# K23: `count(DISTINCT (a, b))` runs out of memory, and `n = 0 OR 10 / n > 1` fails

**Status:** fixed

**Distinct rows.** DataFusion keeps each distinct struct as an array of one row, which held on to 47 kB of its batch. Structs and arrays are now kept in Arrow's row format,
by the accumulator that already served `DISTINCT` for other aggregates. `count(DISTINCT a, b)`, which was refused, works too.

**Guards.** DataFusion evaluates both operands of `AND` and `OR` for all rows. Two places were weighed for the cure:

- In analysis, as for `CASE` and `FILTER`. The guarded condition would then hide its parts from the rules that push filters down, find the keys of joins and use summaries.
- **Just before the physical plan is made.** Chosen: the logical plan is as it was. An operand that can fail goes into a `CASE` whose guard is all the operands that cannot,
  so `10 / n > 1 AND n <> 0` is answered too.

A condition with no operand that can fail is not touched. One whose guards would have over 20,000 nodes is left as it is.

**Tests.** `distinct_rows_of_several_columns_are_counted_in_little_memory`, the examples of `workarounds/short_circuits.rs`, and the `guards` lines of `verdicts/numbers.txt`.

**Review.** An independent review found that `n = 0 OR 10 / n IN (SELECT ...)` still failed, since the quotient becomes the key of a join. It is now guarded too.
A division by an outer column inside a correlated subquery was worked out for every outer row, since the subquery is planned for all of them at once.
The conditions round the subquery are now copied into it, round each part that can fail (`subqueries/guards.rs`, whose examples are the tests). Filtering the outer rows first would serve only
the subqueries that we unnest ourselves, and would need a second copy of the outer query for the others. A subquery within that subquery, and a `CASE x WHEN`, are not guarded.
