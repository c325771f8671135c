# Every clause is used or refused

## The problem

`GROUP BY s WITH ROLLUP` was accepted and ignored. There had been a list of refused clauses, but it was written from memory, and the
parser's tree is matched with `..` both there and in DataFusion.

## How we looked

We read DataFusion's planner beside the parser's tree, field by field, and wrote a statement for whatever looked unused or odd. Of the
first 303, put to Postgres 15, DuckDB 1.5 and 674a16c, 36 got an answer other than the one that both peers gave, and 4 an error that was not a refusal.
A grid of 5,708 window frames and functions had 207 and 104. Then a small generator composed subqueries, joins, groupings and limits at random.

| found by | what was silently wrong |
| --- | --- |
| reading | `OVER (w ORDER BY k)` dropped `w`. `DISTINCT ON (1)` and `ORDER BY (1)` took a constant. `FULL JOIN ... USING` lost the right side's keys, and `*` took the key from whichever table came first in the alphabet. A subquery's `ORDER BY` was dropped. A condition was lifted out of a correlated subquery past windows and outer joins. |
| the grid | `array_agg` as a window came out backwards beside another window. A `RANGE` of hours over dates dropped the hours. |
| more statements by hand | A filter on a constant was pushed below a grand total. A key stayed "unique" after `unnest`. |
| the generator | `ORDER BY` above an inner `LIMIT 2 OFFSET 1` lost a row. `count(DISTINCT c)` of a NULL constant was 1. |

Reading found the most, but could not have found the last row, whose faults are in the optimiser. After the fixes the generator's
6,000 statements had no wrong answer and one failure, which remains: a correlated subquery whose outer column comes from a `UNION` of two integer types is an error.

## Decisions

**The check takes each node of the tree apart with no `..`** (`sql/clauses.rs`). The other way, which `CREATE TABLE` uses, is to rebuild the
statement from the understood parts and compare the text. That needs no upkeep, but it cannot name the clause, and a query has too many parts that nest.

**Mend what ordinary SQL uses, and refuse the rest.** Named windows, `USING` and the order of a subquery are mended. Unsafe correlation is refused,
since mending it means writing a general decorrelation.

**`USING`** had three options.

| | |
| --- | --- |
| Rewrite the text to `coalesce(a.g, b.g)` | It needs the columns of both sides, for `NATURAL` and for `*`, which the text does not have. |
| Plan the join and keep only the merged column | `WHERE b.g IS NULL` and `b.*` would stop working. |
| Keep all three columns | Chosen. DataFusion refuses a schema with both `g` and `a.g`, so the merged one has a table of its own, and a join that does nothing tells the planner that the three are one. |

A single inner or left join under named columns was right already. It is left as it was, so that the plans that summaries recognise do not change.

**The order of a subquery** is not promised by the standard, and we first meant to list it as a difference. But both peers keep it, and
`array_agg` over a sorted subquery is a common idiom. Turning DataFusion's elimination off was not enough, because its physical optimiser drops any sort
that no operator asks for. So the keys are handed to the functions that need them.
