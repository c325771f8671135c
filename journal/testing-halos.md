# An independent test of halos and of planning once

It tested [halos](halos.md) and [planning once](planning-once.md) on three real nodes, on a machine at a load of 50 to 125. It found no wrong answer, and one refusal.

## The find

A spread window was refused with `query_too_large` where 49dae4aa answered in 3 s. It was a `lag` by `sensor, id % 500` over 5 million rows, with `--memory 256MiB`. `id % 100` was refused too.
Where a series' rows in a halo were one run, they stayed a slice of their batch, and the series was charged for the whole batch: 321 KB. So about 300 such series took all 92 MB.
The retry with a sort failed in the same way, since it ends all the series of a batch at once.

Those rows are now copied. `many_short_series_in_a_halo_take_little_memory` passes with that. **It was not run without the mend, the mend was not tried on real nodes, and the copy was not timed.**

## What was tried

The tables had 2.5 and 5 million rows over six days, one of them empty. They had ties, NULL series and values, bursts and gaps at midnight, a busy sensor, late rows in live files,
times from 1700 to 2200, a delete, an update and an added column. Four versions were read.

| what | build | against | how many |
| --- | --- | --- | --- |
| Generated windows, stacked up to three deep, with filters, joins, local days and islands; and aggregates | halos alone | DuckDB | 153, of which 45 had a halo |
| The same; 15 of them in a Postgres transaction, 10 after its own insert | both changes | DuckDB | 38, of which 14 had a halo |
| A window under limits, empty and outer joins, subqueries, self-joins, set operations and recursion | both | DuckDB | 66 |
| Odd types and frames, offsets up to 2^63, and ties that nothing breaks | both | 49dae4aa | 55, of which seven both refuse alike, and four are the find |
| `CREATE TABLE AS` and `INSERT` from a window | both | DuckDB | 2 |
| A node paused or killed as a scan began. Two tasks left parts in the bucket | both | DuckDB | 5 |
| The farm's week of 431 million rows, spread as by default | both | 49dae4aa | 9 |

On the farm's data the scans fetched copies by series, and under 0.1 MB of any table's Parquet.

The helper of the tests in `distributed/homes.rs` no longer asks for the units of tasks that do not exist. Its check that nothing is read twice now holds by construction,
since one call gives each unit one task. Its callers' assertions are unchanged.

Not tried: tables large enough to be placed on all boards, tables with old files, and reading back kept partial results.
