# An independent test of the new spellings and plans

The subject was every rewrite in [ordinary spellings](ordinary-spellings.md), [value questions](fewer-cells-for-value-questions.md) and [rare steps](rare-steps.md).
We read each for its assumption, and compared about 5,300 generated queries with 4f9ef176. Where the two differed, `"summaries": false` and DuckDB were asked too.
Some 1,500 of those ran on the final merge. The rest ran on an earlier one, without two limits from rollups or the carried `lag`.

## What was tried

- **Tables** of 1.5 and 49 million rows over five weeks, and a union with a third. They had NULL readings, series and times, NaN, infinities and -0.0, late rows, the years 1 to 9999, and series that start, stop, pause and move.
- **Changes** after they were summarised: `UPDATE` of readings, series and times, `DELETE`, and a new column.
- **Queries**: 30 formulas of time in lists, orders and joins of each kind; 23 conditions on series; open-ended periods; some 60 aggregates, grouping sets and windows over unions; `DISTINCT ON`; large limits; steps; islands.
- One node and three, and sessions in London, São Paulo and Lord Howe Island.

`EXPLAIN` showed ranges as one test, open ends, unions by branch, first and last rows, steps and two limits in use. It never showed a carried `lag` or an added key of islands, so those were only read.
Upserts and the refusals of memory were not tried.

## What was found

| fault | cause | mend |
| --- | --- | --- |
| A row at the greatest time was lost by `ts NOT IN (...)`, by `epoch < a OR epoch > b`, and by a join on `ended IS NULL OR ts < ended`. The join lost the least time likewise. DuckDB writes `infinity` as the greatest. | A range stops short of its end, and the join compared strictly with the end of time. | If the ledger allows such a row, the list stays as written, and the join keeps its condition beside a bound that includes the end. So does a join on any time but a table's own. |
| A running total of a `lag`, in two passes, had no step at or just after a row without a time. This was found by reading. | The first row of a day is told by the time before it being NULL. | Such a scan keeps the plan of whole series. |

Making ranges include their end would have been the whole cure of the first, but every reader of them would have had to change.

Two differences were no faults: a tie in `first_value`, and a sum that overflows to NaN or to an infinity by the order of its terms.
A window over a table with NULL times took 9 s on three nodes and 2 s on one, but it does so in 4f9ef176 too.

## What is left

`count(DISTINCT hour) ... WHERE x BETWEEN 10 AND 10.5 GROUP BY field` took 0.45 s at each asking, where it had taken 0.08 s and then 0.02. Nearly every cell of a field spans so narrow a range, so all rows are still read,
and the result is no longer kept. The rule takes any saving at all. It should ask for a large one, which was not tried.
