# R24: a materialized view differs from its own query

**Status:** fixed

Independent tests of everyday use and of the operator's tools found it. With no row expired, `sum(ticks) / count(*)` was 0 for 0.75, a local day was four hours off,
and `HAVING depth > 20` tested an alias in place of the column. They also saw a `stddev` of 6.7e-18 for equal values, and an `avg` of large `BIGINT`s that overflowed.

## Cause

The view was a second query, made from the text of the first. It had its own rules for names, cast each aggregate to a stored type, and united local times with stored instants.
The dialect decides how to divide, and which way `AT TIME ZONE` goes, by tracing where a value came from, and all that was lost.

## Fix

The view's own query is planned as written. Only when its types, names and zones are settled is its `Aggregate` replaced by the merged figures, cast to that operator's own types
(`dialect/src/views/figures.rs`). Keys and aggregates are matched as planned expressions. The text now says only which figures are stored, in the same columns as before.
The stored figures were right, so old views are read rightly and nothing needs mending.

A mean of integers in a new view keeps its sum as a double. The sum of equal values is stored as a product, and parts whose means differ only by that one rounding have no variance.

## Not chosen

Marking each cast with its meaning would have needed a new mark for each thing that the dialect traces. Summing integers as `DECIMAL(38, 0)` would change the stored columns for little.

## Tests

`materialized_views::generated` compares generated views with their queries over a twin table, in values and types, through expiry, late rows, changes of columns, `RESTORE` and a backup.
It found a mistake in the first version of this fix: a key that is spelled in two ways is one column of the plan.

## Cost, and what is left

The table is planned three times for each mention of the view, and read once. A variance is merged from means that are doubles, so values beyond 2^53 that differ by
less than a double can show are taken as equal if they expired at different times. In an old view, a mean of integers whose sum passes 2^63 is still an error.

On b51c7532, `generated_views_have_the_values_and_types_of_their_queries` fails at its first comparison, on the types of a view. With the fixes it also passes seeds 5100 to 5111.
