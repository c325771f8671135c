# Summaries

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

Declare a table's `time_column` and `series`, and write plain SQL on its raw rows. Questions by time, by
series and by the values of a reading are then answered from small summaries, with the same answers, and with rows that arrived a moment
ago included. There is nothing to create or refresh.

## What is kept

Whenever compaction or DELETE writes a data file of 20,000 rows or more, it writes summaries of that file,
and the same commit names them in a tag. They are `summaries/<t>/<the file's name>.<i>.parquet`, and are
collected with the file. Other Delta readers do not see them.

- **Rollups** have one *cell* for each bucket of time (1, 5 or 15 minutes, an hour, or a UTC day) and each
  combination of some *dimensions*. A cell holds the number of rows, the first and last time, and for each
  numeric column its count, sum, minimum, maximum and spread. If it stands for 128 rows or more (32 for a day), it also has the times at which
  that minimum and maximum were first read.
- **Histograms** are rollups by the hour or the day with one reading as a further dimension: an *entry* says how many rows of
  a cell have one value. See [Values](#values).
- **Counts** are a rollup by series and minute that has only the number of rows. They are kept where a series has 12 rows or more
  in a minute, and tell who was heard from, and how often.
- **Latest rows** are the last row of each combination, and the last in which each column has a value, in each of its [bands](#values).

The dimensions are the series, and any other column (not a float or a timestamp) that changes within a
series less than once in 500 rows, or that is a flag with up to eight values. Only the first 32 such columns are considered, the series first. They are ordered by how many values they have, with counters last, and rollups are made for
prefixes of that order: by nothing, by field, by field and sensor. A rollup is kept only if a cell stands for
at least 96 rows; 80 if it is small, and 16 for hours and days. Cells are estimated from the rows in each hour, so gaps and a few late rows hardly count. A dense table gets minutes, a sparse one gets days, and series
that never repeat get nothing. A file has summaries by series for up to 400,000 of them, if each has 16 rows in it on average. A rollup is in order of its dimensions, and has [page filters](scans.md#none-all-or-undecided) on each, so a question
about one field or one sensor fetches little else.

**Packs** merge the summaries of eight neighbouring files, and of eight such packs, and so on, so that six months take a
few requests however many files they fill. They are made of files that compaction has cut by time, so not in a small table, once no merge or load is about to replace them. A backlog is shared among the nodes. They are under `packs/<t>/`, and
listed in an index there. They are only a cache: that folder can be deleted at any time.

| a pack has | if |
| --- | --- |
| rollups by 1, 5 and 15 minutes, and counts | they are made from up to 131,072 cells; or they are lean, and the pack spans up to 2,048 of their buckets |
| rollups by the hour and the day, and latest rows | always |
| rollups of any grain that *mix* the [bands](#values) and the flags | that leaves a third fewer cells. They serve questions that name no dimension but the series, and ask of a reading at most whether it ever passed a limit |
| histograms | merging makes them three times smaller, or they are made from up to 32 MiB |
| histograms by the day that leave out a narrow table's counters | up to 32 names, such as those of metrics, have under eight rows for each value of a day and over half of the entries. They serve questions that filter those out |
| rollups and histograms with one bucket for its *whole span* | that is three times smaller than by the day. They serve questions that do not divide the span |

A summary is *lean* if it has just one cell for each bucket and each sensor, or each field, or the whole table. None is made from over 160 MiB.
In the oldest pack of a table that has a `retention`, the limit is 16 MiB. So the farm has five minutes of each sensor and minutes of each field in packs of 16 hours.

Packs that an earlier build made are made again, by the node that tends the table: one at a time, the newest first, with rests four times as long as the work. No data file is rewritten for that.
A pack that has been replaced stays in the bucket for an hour, for the nodes whose index is older.

A pack's latest rows are not kept for each value of a counter. A file with too many series, or too few rows of each, has no summaries by series. Its pack then makes the latest rows and the rollup by day from the file's rows,
if a cell stands for about eight. So only the few files that are in no pack yet are read raw.

A summary of more than about 4 million values is divided into *shards*, by ranges of one dimension. Each is an object, and is merged by itself in bounded memory.
The index has each shard's range, and a filter of its series if they are few, so one sensor's hours cost one shard's tail and one page of each column for every pack.

### Open packs

Some thirty packs are part of no other, and as many files are in no pack yet. The node that tends the table keeps *open packs* of those, and makes each again from the last one and what has come since.
So a look-up reads one pack and the files that have yet to be merged. The members are in *tiers*, by how soon they are likely to be replaced:

| tier | members | its *cumulative pack*, which includes the tiers above, has | a pack of its own rollups |
| --- | --- | --- | --- |
| packed | the packs, but for the newest | latest rows, and rollups for the whole span | no |
| stray | files that compaction has left behind, such as late rows | the same | yes |
| settled | the newest pack, and files that wait for neighbours | the same | yes |
| young | summarised files that will be merged again | latest rows | yes |
| raw | merged files that are too small for summaries | latest rows by the series alone, without bands | no |

- A cumulative pack is made when it would spare a look-up 128 KiB and half of what is left, counting 32 KiB for each object. When compaction replaces one of its files, the next one in still holds.
- A pack of rollups is made of three files, and again for every second. It has the rollups and histograms that come from up to 8 MiB, or 4 if they are finer than hours.
- The node looks for new files each second, and rests from each kind four times as long as it worked, or a second at most after a pack of up to 256 KiB. A replaced pack stays for five minutes.
- Left out are files with a row that has no time or is over a day ahead, all but the newest 128 of a tier, stray and settled files that are about to be merged, and the next member to expire.

`packs/<t>/index.open` describes them in about 3 kB, and names the index that they go with. A query asks for it beside the ledger, unless its node has done so within 10 s. The index is read only if it is another,
and then from its start, where the newest packs are. A query waits for at most 64 KiB of that, unless its node has never read it or has been idle for an hour. A node of a swarm reads the index when it begins to stock its card.

### Very old tables

Beyond 20,480 files, the older packs of up to 512 files are *closed*: the packs and files below each move from the index to an object of their own. The table's *fold* has a *stand-in* for each closed pack's files, which is one entry with
their totals and statistics, and the entries of the other old files. A query that reaches a closed pack is planned over the stand-ins, and so needs no [old manifest](protocol.md#old-manifests).

- The fold is used only if the rows, the bytes and the hashes of the paths that it accounts for add up to the snapshot's. After an old file is replaced, queries fetch the old manifests until upkeep has made the fold anew.
- If a plan would read the rows of a stand-in, as at the ragged end of a range, that pack is opened and the query is planned again. A query opens at most 64, and reads the files of any others without their packs.
- A query over stand-ins runs on one node. One that is left with many raw rows is planned over all the files instead, and can go to the swarm.
- The old manifests that a query fetches are freed when it ends.
- `EXPLAIN` counts a stand-in as one file.

### Values

Nothing is declared for these either. Each file decides for each of its first 32 numeric columns.

**Bands.** A column's values are divided wherever there is a wide gap, as between an error code of -999 and real readings, and no cell
of a rollup has values from two bands. So a condition whose constants fall in the gaps, such as `moisture BETWEEN 0 AND 100`, holds for all
of a cell's values or for none, and the ordinary rollups answer it. A column that has such a gap has its NULLs in cells of their own too. Only rare values are set apart, and they may at most triple a rollup.

**Histograms** are exact, to the sign of a zero. One is kept if an entry stands for at least eight rows, so a probe that reads to a tenth
every second gets hours of each sensor, one that reads every few minutes may get only days of each field, and an unrounded voltage gets none.
In a narrow table, the metrics that do not repeat are left out by name, and the histogram serves the questions that filter them out. If an aggregate does that by `FILTER` or `CASE`, its groups come from the rollups.
An entry keeps the time of its first or last row only if its value was then a record high or low of its cell, which is all that
"when was it first above 1.5?" and "when was it highest?" need.
Each row group of a large histogram is divided into five *zones* by value, and is in order of series within each. So a constant limit on the reading skips most pages, unless the reading has a NaN.

Files that an earlier build summarised have neither. When no large merge is due, upkeep writes them again, eight at a time and the newest
first, so **an upgrade rewrites each table once**. Until then they answer what they did before.

## What can use them

| | |
| --- | --- |
| aggregates | `count`, `sum`, `avg`, `min`, `max`, `stddev`, `var` and their `_pop` forms, of a numeric column; the first and last time; with `FILTER`; of a change of scale (`mm / 25.4`, `t * 1.8 + 32`, `moisture + bias`) or a weight (`rain * area`), a pivot (`CASE WHEN field = 3 THEN x ELSE 0 END`), `coalesce(x, 0)`, or a count of NULLs, in doubles, integers or decimals; `min` and `max` of whatever keeps the order of a column or of time (`round(x)`, `CAST(ts AS DATE)`); `min`, `max`, `count(DISTINCT ...)` and sums of anything made from dimensions |
| groups and filters | any expression of dimensions and of time that is constant within a bucket: `date_trunc`, `date_bin`, `time_bucket`, `extract`, epoch arithmetic, casts to `DATE` and `TIME`, `to_char`, local time in any zone; the time itself, if all readings are on the minute, the quarter or the hour; any range of time |
| valid ranges, from rollups | `IS NULL`, and comparisons with constants that lie between bands, in `WHERE`, `FILTER`, `CASE` or `nullif`. If the reading has NULLs that are not set apart, only counts and that reading itself may be aggregated under them |
| "was it ever", from rollups | one limit on a reading (`air_temp < -4`, `moisture < wilting_point`), under `DISTINCT`, `EXISTS`, `count(DISTINCT ...)` or that reading's own extreme; or in `bool_or`, `bool_and`, `max(CASE ...)` or the `FILTER` of a `count(DISTINCT ...)`. Two constant limits (`BETWEEN 0 AND 7`), under `DISTINCT` or `count(DISTINCT ...)`: the few cells that span both are looked for first, and read raw. The reading need not repeat |
| values, from histograms | any condition on one reading or grouping by it, also against a joined table; counts, sums, averages, extremes and spreads of any function of it; `median`, `percentile_cont`, `percentile_disc`, `mode`, `count(DISTINCT ...)`; `cume_dist`, `percent_rank` and `rank` under `min`, `max` or `DISTINCT`; the first and last time at which it passed one limit |
| extremes | the row with each group's highest or lowest value, or the top *n* up to 1,000: `DISTINCT ON`, `first_value(ts ORDER BY x)`, `row_number()` or `rank()`, `x = max(x) OVER`, `ORDER BY x LIMIT n`; and `min(ts)` or `max(ts)` under one limit, where there is no histogram, or where over 4 million entries would be fetched. These are [searched for](#searches) |
| the last few buckets | `GROUP BY` a bucket of time, with `ORDER BY` that bucket and a `LIMIT` of up to 2,000. The buckets at that end of the range are tried first, and the rest is read only if they are too few |
| a known value | `x = (SELECT max(x) ...)`, a join to each group's minimum, `(field, x) IN (...)`, or any constant but an error code. Only the cells between whose minimum and maximum the value lies are read raw, if those are under a quarter. If only one of the rows that join their group's extreme is wanted, as by `min(ts)`, or one of those that a window finds there, it comes from the times of the extremes, and no row is searched for |
| a rare step | a filter that a steady series cannot pass, on a `DOUBLE` and its `lag` or `lead` by one row: `x - lag(x) OVER w > 0.5`, also with `abs` or a ratio. In a scan of 45 million rows or more, only the days of each series whose bounds allow it are read, if those are under a sixteenth |
| one row, from rollups | each group's row with the highest or lowest value of a reading, the earliest if several tie, if the query shows only the time, dimensions and that reading. The reading need not repeat |
| one row, from histograms | each group's first, last, highest or lowest row, also under a valid range or one limit, if the query shows only the time, dimensions and that reading, and wants no rows that tie. No raw row is read but at the ends of the range |
| one value or several | `HAVING count(DISTINCT x) = 1`, `> 1` and the like, for a number or a time whose count is not shown: its minimum and maximum tell |
| joins | inner, outer, semi and anti joins on dimensions or buckets, or to a small table of periods (`ts >= began AND ts < ended`) |
| silence | `NOT EXISTS`, `NOT IN`, `EXCEPT` and `LEFT JOIN ... IS NULL` against the table, and their opposites |
| latest rows | `max(ts)`, `last_value(x ORDER BY ts)`, `DISTINCT ON`, `row_number()` or `rank()` = 1, `first_value(x) OVER` under `DISTINCT`, `ORDER BY ts DESC LIMIT 1` (in a `LATERAL` or a subquery too), `NOT EXISTS` of a later row, and a join, subquery or window against `max(ts)`; under a valid range of one reading, or of one in each `FILTER`; and the distinct series since some time |
| other ends | the same forms for the *first* row of each group, the last of each day, or the last *n* (`LIMIT`, `row_number()` or `rank()` up to 10,000, also `lead` over the window of a `row_number()`). Rollups say when those rows are, and only those instants are read. For named series the newest rows are read at once, and if one group has enough there, no rollup is asked. Under a condition that no summary can test, the last few rows of each group are read, and then ever more for the groups that had none to pass |

Anything may come on top of those. Aggregates that need different summaries, such as the medians of two readings or a last value beside a count, are worked out apart and joined on their groups. What reads raw rows: other questions about the values of a reading that does not repeat, formulas of two readings
(`avg(x * y)`), a condition on one reading with an aggregate of another unless bands decide it, the largest of a second timestamp or of a text, and tables whose time column is a `DATE`.

Small parts of a query are [run first](joins.md), and the rest is planned with their values. So `ts > (SELECT max(ts) FROM readings) -
INTERVAL '1 day'` is a range like any other, and a join to `fields WHERE shed = 3` reads only those fields. `now() - ts < INTERVAL '5 minutes'`,
epoch seconds and a local date rule files out too. Unions and patterns are among [other spellings](spellings.md).

`EXPLAIN` has a row that says what was used, and why the rest was not:

    readings, 3 files: rollup by 1h [mode, field, sensor]
    readings, 9 files: rollup by 1day [field] with the histogram of moisture, packed
    readings, 1 of those: raw in 1 ragged bucket of 1h
    readings, 2 files: raw (new or small, so not summarised)

Planning goes down into a pack only where the pack cannot answer. If a scan has 128 files or more with summaries, 16 are tried first, drawn in proportion to their rows.
If none of those has a summary that suits the query, no file's own summaries are used, and `EXPLAIN` gives the reason of one of them for all.

A summary that is missing or damaged only costs time: the query is run again on raw rows, and `apiary check` names
it. To read raw rows regardless, send `"summaries": false` beside `"sql"`.

### Searches

The best *n* rows are in the best *n* buckets, so a small query on rollups ranks the buckets, and only those are read. Each such *step* takes two rounds of requests, and so does the reading.
The search for a known value goes the same way. Neither needs the query to show the time or the series.

| | |
| --- | --- |
| Before any step | If there are no groups, joins or conditions but a range of time, the ledger's bounds say which files can have the rows. |
| A step | takes the finest buckets whose cells cost under 4 MiB. It prefers buckets as long as a file, for each value of the column by which the [copies](series-copies.md) are in order. Hours without that column come next, and days last. |
| The ends of the range | A step ranks whole buckets, and reads no raw row there. One that reaches outside the range is kept unless *n* others are ahead of it, and counts against none. |
| Another step | follows only if the rows that were found would cost over 4 MiB, and it costs under half of that. There are three at most. |
| The rows | Each costs the index of one copy and a page of each column: 50 to 80 kB. The first or last time beyond a limit comes from the histograms of the buckets that were found, if those cost less. |

## Why the answers are exact

Sums of doubles are added in another order, and scaled after they are added. They may differ in their last digits, as they do between any two runs.
An offset could cancel all but those digits. So `avg(t * 1.8 + 32)` or `avg(moisture + bias)` comes from the rollups of a file or pack only if its bands keep a sixteenth clear of every value that the offset cancels.
The offset must be a constant, or a column with bounds in the ledger. Otherwise, as for `avg(t - 20.1)` of readings near 20, the answer comes from histograms or from rows.

A query that is still large in summaries, or is partly raw, goes [to the swarm](../../docs/internals/queries.md), whose tasks read the same summaries.
