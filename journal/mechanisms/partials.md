# Kept partial results

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

[Summaries](../../docs/internals/summaries.md) are made before anybody asks, so they cannot foresee a formula of several readings, a correlation, or a condition
on one column with an aggregate of another. Such a question reads raw rows the first time. What it computes of them is then left in the bucket,
and the next question of the same *shape*, on any node and over any range of time, reads only the rows that none has read before.

    SELECT soil, corr(moisture, conductivity) FROM readings JOIN fields USING (field)
    WHERE moisture > 0 AND ts >= '2026-04-02 10:15' GROUP BY 1

    readings, 31 files: rollup by 8h, kept from earlier queries
    readings, 4 files: raw (corr(moisture, conductivity) needs every row; the result is kept for the next query)
    readings, 1 file: raw (only at the ends of the range, or too small to keep)

There is nothing to declare. `"partials": false` beside `"sql"` turns this off for one query, and `--keep-partials never` for a node.

## What is kept

Time is cut into equal *periods*, from five minutes to four days. Their length follows from how dense the table is and how many groups the query
has, and not from its range. A *cell* is the state of each of the query's aggregates, for one group in one period. One query writes one object under
`partials/<t>/` with all the cells that it had to compute, and the list of files whose rows went into each period.

| | |
| --- | --- |
| aggregates | any whose state has a fixed size, of any expression, with `FILTER`: sums, counts, extremes, spreads, `corr`, `regr_*`, `bool_or`, `first_value(x ORDER BY y)` and so `DISTINCT ON`; also plain `DISTINCT` |
| below the aggregate | filters, projections, and joins of any condition to tables of up to 100,000 rows |
| beside summaries | if they stand in for only some files, as where a reading repeats in winter and not in summer, the others are kept |
| not kept | percentiles, `array_agg` and `string_agg`; grouping sets; anything over a window function or a second large table; `random()` and subqueries that were not run first; groups of fewer than about 32 rows; files of which summaries leave only some buckets; under a million rows in all, of the series that the query names |

The shape is a hash of all that a cell depends on: the aggregates, keys and conditions, the types of the columns, the identity of the table, the files of each joined
table, the length of a period and the node's build. Aliases, the order of the output and columns that were added since make no difference.
A condition on time alone is left out if it holds or fails throughout nearly every period, however it is written.

Every other constant is part of the shape. So `field = 7` and `field = 8` share nothing, nor do two thresholds: computing all fields in order
to answer for one would make the first asking a hundred times slower. An upgrade starts afresh, and so does any write to a joined table.

## Why the answers are exact

An object has the checksums of any data file, and its own key in its footer. One that cannot be opened is passed over. One that fails while it is read is
deleted, and the query starts again without any. `apiary check` names them as harmless, and backups leave them out.

## What it costs

The first asking groups by period as well, and holds a copy of its cells: at most 32 MiB, charged to its memory. A range with more cells than fit is kept a part
at a time, the newest first, and one with over four times as many is neither kept nor read from kept results: its cells would take longer over one link than its rows on all the nodes' disks.
Rows whose cells are not kept are not grouped by period. The object is encoded and written after the answer, two at a time on a node, and is dropped if the node is busy with others.

In the swarm a cell costs far more, since each task that has some of its rows uploads a part of it. So a query that is large enough to be spread keeps or reads results only if
they are estimated to add at most a tenth to its time (`partials/allowance.rs`). That leaves questions about a few series, and those with very few groups.

A node finds objects in a listing of the table's folder, which it uses for 5 s. It lists only for a query that could use one, and on a distant store while it waits for the ledger.
A query that reads more than four objects writes them back as one.

A table's partials take at most 64 MiB or a thirty-second of its size, whichever is more, in at most 900 objects. Whoever writes one first deletes those that
spared the fewest rows for their age. That is what bounds a token that may only read: its queries keep results like any others, but cannot add to the total.
Nodes that write within the same few seconds can overshoot by those writes, until the next.

An object is deleted 16 days after it was written, by the store's clock. A query that reads one of over 8 days writes what it used again, so only unused ones go.

Cells do not outlive the history of their rows. Twice in each length of the table's `history`, and at least every 14 hours, upkeep writes each object again without the periods
of files that have left the table. An object goes whole once its table is dropped, or another table that its query read has changed. The folder can be deleted at any time.
