# Windows by series

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`lag(x) OVER (PARTITION BY sensor ORDER BY ts)` is how one asks about counters, gaps, spikes and runs. A database usually sorts all rows
for it. Apiary reads them in the order in which they are stored, and keeps a little state for each sensor. `EXPLAIN` shows when it does:

    SeriesWindowExec: [lag(readings.rain_tips) PARTITION BY [readings.sensor] ORDER BY [readings.ts ASC NULLS LAST] ...]
      FilterExec: ts >= ...
        ScanExec: table=readings, files=12, columns=[ts, sensor, rain_tips], series_order=[sensor] by ts

The code is in `crates/exec/src/scan/series_order` and `optimizer/series_order`, and the reasons are in
[the journal](../series-order.md).

## Series order

A scan is in *series order* if all rows with one key are in one partition, and come in order of time. Different keys interleave. The key is
whichever of the table's `series` columns are in `PARTITION BY`: all or some. It can be none if `WHERE` names a few series.

The scan goes through row groups in order of their earliest time. When it reaches an instant it has seen every earlier row, so it merges those,
key by key, and passes them on. Late rows, overlapping files and files that were never sorted need nothing more. Only the row groups that
overlap at one instant are in memory, which in a tidy table is one large one and a few small ones.

From [copies by series](series-copies.md) it does that several times, each for a share of the keys.

## What needs no sort

| | |
| --- | --- |
| `ORDER BY` | The time column, either way, and then any keys that break ties. Or anything, if the time column is in `PARTITION BY`. |
| `PARTITION BY` | Anything but floats and nested values. `ts::date`, and `date_trunc`, `date_bin` or `time_bucket` of `ts` in UTC, take no memory. |
| functions | `lag`, `lead`, `first_value`, `last_value`, `nth_value`, `row_number`, `rank`, `dense_rank` and every aggregate. |
| frames | `ROWS`, and `RANGE` by an interval without months. `UNBOUNDED FOLLOWING` only within a bucket of time. |
| between the table and the window | Filters, projections, joins that hold the other table in memory, and windows with the same or fewer keys. |
| `GROUP BY` and `DISTINCT` | Those whose keys include a series column and the time column itself. |

An aggregate over a whole series or table, such as `avg(x) OVER (PARTITION BY sensor)`, or over all series in each minute, hour or day, becomes a join of the rows to their totals, which may
come from summaries. The rows may be chosen by a scalar subquery or joined to tables of up to 100,000 rows, whose columns may then be keys too. Other windows may stand beside the aggregate.

Anything else is sorted: `ntile`, `percent_rank`, `cume_dist`, `lead ... IGNORE NULLS`, a `FILTER` on an uncommon aggregate, a `UNION`, files in which
some time is NULL, and a table whose files overlap so much that over 128 MiB would be decoded at once, as they may between a bulk load and its
compaction. That may be eight times more if a filter names some series, and tasks that share tiles allow a thirty-second of the scan's rows. If such a window is in order of some time and has only the functions above, the same code evaluates it after the sort
(`SortedWindowExec`). That includes most windows over hourly or daily totals. A request with `"summaries": false` gets DataFusion's operator instead.

A function that looks to the end of its partition is evaluated one partition at a time (`PartitionWindowAggExec`), so only the largest must fit in memory.
The answers of `array_agg` and `string_agg` are counted as they are made. A window whose answers for one batch, or for one such partition, do not fit is refused.

## Memory

For each series the window holds the rows that a frame can still reach, with only the columns that its functions read. It cannot spill them. New rows wait until they are twice as many, up to 262,144, so that a long frame is not gone through again for a few. An hour's frame over 2,500 sensors at one
reading a second is nine million rows. A query or a task that runs out of memory is run again with the sort, and its scan then holds no files that overlap.
A query that has sent rows cannot be. So its answer is *held back* on disk until it is whole, if the texts in overlapping files, or those that a window sorts, could take half of a query's memory.
Texts whose length the ledger lacks count as at least 256 bytes, unless they name a series. Rows leave early after all once four times `--memory` is on the disk, or 4 GiB on a smaller node, or if the disk is short of room.

## In the swarm

**By time,** if the window looks only so far. Tasks then have the [tiles on their cards](placement.md), as in any other scan. Where files have no copy by series,
or the keys lack the column that the copies are ordered by, they have stretches of time with all series.

| the window has | at the ends of a stretch |
| --- | --- |
| `lag`, `lead`, or `ROWS` frames with both ends bounded | A task runs the window on each tile and its [halo](#halos-and-boundaries), and leaves the halo's rows out of the answer. |
| `RANGE` frames with both ends bounded | It reads a margin of that length in the same way. The margins of such windows on top of each other add up. |
| the time, or a bucket of it that divides a day in UTC, in `PARTITION BY` | Nothing. Stretches begin where buckets do. A `GROUP BY` of a series and its exact time is shared in the same way. |

Windows can be combined:

| the query has | how it runs on the tiles |
| --- | --- |
| a `lag`, a `lead` or a bounded frame of what one of the first kind has found, such as how long each change of state lasts, or the rain in any hour | Each window has its own part of the halo, and its own boundaries, which the last stage mends from the lowest up. They need the same keys and order, and all but the topmost must look one way, by rows. |
| a `lag` beside a `RANGE` frame or a running total | In a large scan the window is cut in two, with the `lag` on top (`optimizer/neighbours_last.rs`). |
| a window over a join on series and time, or over buckets such as each sensor's minutes | Each task sorts the rows of its own tiles, a few at a time (`SortedBySeriesExec`). Margins are as above, but there are no halos. |

**Islands** are found on the tiles too. That is a `GROUP BY` of a series and a label that nothing else reads, where the label is one of these:

- a running `count`, `row_number` or `dense_rank`, or a running `sum` of booleans or of constants from 0 to 8. What is counted may depend on a `lag` of one row;
- the difference of two `row_number`s or `dense_rank`s, if both windows are in series order. Each of their keys must follow from those of the groups or be fixed by a filter, and may be a reading whose values repeat (`optimizer/island_keys.rs`).

Each task counts from zero in each stretch, and finishes every group but the first and last of a series there. One more task carries the counts forward, and merges those *open* groups.
It takes up to a million series times days. The code is in `crates/query/src/distributed/islands`.

**Two passes** serve the following, if that is [estimated to be quicker](queries.md#choosing-a-plan) (`distributed/two_passes.rs`). What the first pass finds is sent to every task, or in [parcels](queries.md#parcels).

| | the first pass finds | the second |
| --- | --- | --- |
| a running `sum`, `count`, `avg`, `min`, `max`, `row_number` or `last_value ... IGNORE NULLS` of a table's rows, which may be joined to small tables or have a `lag` by one row, also within each local day, week or month | each series' total for each day, and the `lag` of its first row | joins those to windows that begin again each day (`optimizer/running_totals`) |
| an aggregate over a partition that lies on several tiles, such as a field's hour or a sensor's local day | the partitions' totals | joins the rows to those (`optimizer/window_totals.rs`) |
| `rank`, `dense_rank`, `percent_rank` or `cume_dist` by a reading whose values repeat | how many rows of each partition have each value | joins the rows to the ranks that follow from those counts (`optimizer/ranks_by_counts.rs`) |
| `row_number` or `ntile` of each series by such a reading, and perhaps then by time | the same for each day | adds the row's number among those of its value and day |
| an `ASOF JOIN` of two large sides | the last right row of each key and day, or of each four hours if the keys are not what the copies are ordered by | takes the match within that time, or else the nearest of those (`optimizer/as_of_by_days.rs`) |

**By series** otherwise: for any other running function, a ranking by an unrounded reading, `lag ... IGNORE NULLS`, a long frame that can have no halo, or a `lag` under a `UNION` or a bare `LIMIT`.
That is `Some series to each task`. Up to 64 tasks each download their own share of the copies, which stays in their caches, and upload only what the operators above leave.
Without copies each task reads all of the files, so there are at most four. If such a scan names series that have under 50,000 rows a file it is shared by files as usual, and its few rows are shuffled and sorted.

### Halos and boundaries

The *seam* between two days has a *halo*: the rows near it, which the tasks on both sides read. `EXPLAIN` gives its width on each side.

    All but the boundaries, with a halo of 300 s

That is the frames' length in time, and room for three times as many rows of an average series as they reach. The room is at least a minute for each such row, from five minutes up to an hour.
Cards [keep 70 minutes](placement.md#tiles), and a task fetches what its card lacks.

| at a seam, a series has | it is | and then |
| --- | --- | --- |
| as many rows as the frames reach, on each side within the halo | *closed* | Each task finishes its own rows. Both put rows that tie in order of all their columns, so that they agree on which comes first. |
| fewer, as when a sensor falls silent or a filter leaves few rows | *open* | Each task puts aside its first or last rows, with those that their frames reach. One more stage runs the window, and the operators above it, on those *boundaries* alone. It is small as a rule, and then runs on the node that answers. |

So a halo that is too narrow costs only time. Its rows count for nothing in [the proof](queries.md#the-proof), where a task's scan stands for its own tile alone.

| there is no halo, and every series is open | |
| --- | --- |
| at one seam | beside a stretch of files without copies, such as the live tail, or one that is shorter than two halos |
| for a window | if it would be over six hours wide; above `random()`, an aggregate, a window with margins or buckets, or a join between windows; above a filter on what a moving aggregate has found |
| for a scan | if its tiles are not on cards; or if its files last over three hours, unless a frame is long |

A frame is *long* if it reaches over 64 rows, or goes by time and needs boundaries. It is shared by time only if the window can have a halo.
The code is in `optimizer/series_order/window/{halo,ends,stretch}.rs` and `distributed/halos.rs`, and the reasons are in [the journal](../halos.md).

## Tests

`tests/engine/series_order.rs` holds random windows over tidy, late and fresh files to DataFusion's sort. `APIARY_TEST_SEED` gives other questions. The everyday generator of [`apiary-lab answers`](testing-answers.md) has
Postgres and DuckDB judge them. `distributed/tests/series.rs`, `copies.rs` and `islands.rs` compare each way of sharing with one node's answer.
`layouts.rs` does that for generated scans and stacks of windows, and `halos.rs` for series that stop, start and tie at midnight, with copies missing or damaged and tasks run in parts; `APIARY_TEST_QUERIES=0..1000` gives more.
