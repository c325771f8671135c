# A materialized view misreads its query

**Status:** fixed

An independent test of the operator's tools found three cases, and suspected the fourth.

| how it showed | cause | fix |
| --- | --- | --- |
| A view with `count_if` was accepted, could never be read, and stopped its table's expiry. | Aggregates were picked out before synonyms were written out, so this one was taken for a key. | They are picked out by their meaning. The plan has the last word: a view with an aggregate among its keys is refused. |
| `SELECT 'x', count(*) ... GROUP BY ALL` gave a row for no rows. | A constant is not stored, and without a key the figures were one total. | A query that groups by anything makes no group of no rows. The `Aggregate` of its own plan is checked too, so `random()` no longer passes for a constant. |
| A `NOT NULL` column that the view read in `IS NOT NULL` could be dropped, which broke the view. | The columns that it reads came from the optimised plan. | They come from the plan as written, by the same rule as decides that a view has lost a column. |
| `stddev` of `BIGINT`s near 1.7e18 was up to 5% off. | The means of the parts were doubles, which are 256 apart there. | A new view keeps that sum as a `DECIMAL(38, 0)` in the same column, and `merged_whole_m2` subtracts the means exactly. |

**Not chosen.** Numbering the stored columns from the plan. Stored views have the numbers of their text, so both ways would have had to stay.

**Tests.** `materialized_views::spellings` in `crates/query/tests/engine`.

**Cost.** The variance of a `BIGINT` in a new view adds up decimals, which may have to come from the rows and not from summaries. That was not timed.

**Views that were made before.** One with `count_if` has no column for it and no figures. It stays unreadable, its table's rows are kept, and it must be made again.
The others keep their sums as doubles and their list of columns, and a row of zeros that an expiry has already stored still makes a group.
