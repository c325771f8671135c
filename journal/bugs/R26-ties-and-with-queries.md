# R26: `DISTINCT ON` invents rows from ties, and a `WITH` query gives two results

**Status:** fixed

An independent test of reads found both.

## `DISTINCT ON`

Each column becomes its own `first_value(x ORDER BY ts)`. To find each a summary, the optimiser put them into different parts of a join, and each part broke ties for itself.
Calls that pick by one order now stay in one part. Test: `columns_that_are_picked_by_one_order_are_of_one_row`.

## `WITH`

DataFusion runs such a query wherever it is named. Two rules listed what could differ between the runs, and missed `ASOF JOIN`, `first_value` over a `RANGE`, `array_agg`, and sums of floats in a window.
Rows were then both wet and dry, or the greatest was not found.

The list is now of what is safe: operators that treat each row alone, exact aggregates, and picks whose ties have been broken. Any other `WITH` query that is read twice is run once.
Test: `a_with_query_is_run_twice_only_if_that_is_known_to_give_the_same_rows`.

## Cost

A `WITH` query with a sum or mean of floats that is named twice is no longer spread over the swarm, and conditions outside it no longer narrow its scan. It still reads summaries. That was not timed.
Before, it was held only if its totals were seen to be compared with each other, which missed `UNION`, `GROUP BY` and `a.x - b.x = 0`.
