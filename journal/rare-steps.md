# Three cliffs in windows

Each kind was a usual window with one detail that kept it from a quick plan. Figures are CPU seconds of two nodes, each pinned to one core, in three turns taken alternately on a busy machine.

## A rare step

`battery - lag(battery) OVER w > 0.5` over six months read a column that does not compress from every card: 46 to 68 s on the whole farm, for a handful of rows.

| option | verdict |
| --- | --- |
| decode only the high half of each double | Halves the bytes, and no more. |
| **read only the days of a series whose bounds allow a step** | Chosen. A step lies within a cell whose bounds are far enough apart, or between two neighbouring cells whose bounds are. The summaries have both. |

Over 31 days that took 4.0 to 4.3 s and over 800 MB before, and 0.16 to 0.19 s and 23 MB after, with the same answer. The lab's batteries are changed at midnight, which is the best case.
It does nothing for a signal that moves as much within a day as the step that is asked for, such as jumps of moisture. **It was not timed on the whole farm.**

## Spells whose state is fixed by a filter

The difference of two `dense_rank`s was taken for the label of an island only if each of their keys was among the groups'. `frost-spells/2` has `WHERE air_temp < 0` instead, so all rows of its sensor
were sent to the asked board and sorted there. `optimizer/island_keys.rs` now adds the keys that follow from the groups or the filter. Tests show the plan; it was not timed.

## A running total of a lag

The two passes of a running total took only a table's own rows. Above a `lag`, 64 tasks downloaded whole series: 165 s for six months by the estimate. Now the first pass also finds what the `lag` gives each day's
first row, so the second needs no row of another day. The estimate is 21 s; it was not timed. Both passes order rows that tie by all of their columns, or they could disagree on which is first.

The first version was estimated at over 1,000 s. DataFusion turned the day into a column for the window of two calls, but not for the window above it, which then saw other keys and sorted. The day is now a column for both.

## Left as they were

- **Quartiles that read 199 GB.** We had guessed at a missed bracket, or at the `ARRAY`. The farm's `EXPLAIN` showed one pass for 10 days and three for 30 or 60, with no preview read. That farm had only packs of eight files,
  which by arithmetic gives 900,000 cells for 30 days, over the preview's limit. Once all packs were made, the estimate for 60 days fell from 21.8 s to 4.6. So the [further passes](quantiles-in-one-pass.md) are still needed while packs are behind.
- **`drying-power`** (74 s by the estimate) needs the wind of every shed on each tile.
