# An independent test of carried windows and roundabout questions

The subjects were the windows that tasks carry from day to day, and the [roundabout light questions](roundabout-light-questions.md).
We read each rewrite for its assumption, and compared about 2,300 answers with DuckDB's. Where they differed, bcca14fe was asked too. No answer was wrong, and one kind of query failed.

## The find

`lag(100 % step) IGNORE NULLS` above `WHERE step <> 0`, with `step` from a `lag`, failed in two passes with a division by zero. bcca14fe answers it.
The first pass sees the rows that the filter drops. It guarded the value, but also broke ties by that value, unguarded. Every key after the time is now guarded too.

## What was tried

Five tables had 0.2 to 12 million rows, with duplicates, ties in time, NULL series and readings, NaN, an infinity, both zeros, gaps of days, silent and busy sensors, and files that overlap.
After the first 500 queries came deletes, late rows, the years 1970 and 2036, and a new column. Queries had empty ranges, offsets, a view, outer joins and joins that repeat rows.

| what | where | how many |
| --- | --- | --- |
| Stacked windows, `DISTINCT`, counts against zero, excursions, last rows, pivots and narrow limits | one node | 1,586, of which 686 ran with the threshold of searches lowered |
| Running totals, `IGNORE NULLS`, reversed frames, first and last values, totals of steps | six nodes, made to take two passes wherever they could | 401, of which 120 had a running total carried |
| The same, and some exact quantiles | three nodes with `--spread always` | about 300 |
| Sessions in London, São Paulo and Lord Howe Island, against bcca14fe alone | both | 117 |

`--spread always` never takes two passes, and tables of this size seldom do. So the second row used a build that was changed to prefer them.

No existing test was loosened. The changes to them add tables, columns and assertions.

Not tried: quantiles through relays, which take more nodes; tables with old files or a key; and lost nodes.
