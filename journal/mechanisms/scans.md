# How raw rows are read

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

When no [summary](../../docs/internals/summaries.md) can answer, the rows have to be read. The code is in `crates/exec/src/scan` and `crates/planner/src/optimizer/fusion`.

A compacted file has a row group for each slice of time, and within that its rows are in order of series and then time. Parquet stores most
columns as keys into a dictionary. So the columns that name a series are a few long *runs* of one key, and a reading that is rounded has a few hundred
or thousand different values. The scan keeps columns in that form for as long as it can.

Times are stored as differences. If they jitter by milliseconds they take about 2 bytes a row.

A large file also has a [copy by series](series-copies.md), which is read in its place where that is cheaper. It gives the same runs and dictionaries.

## What is folded into a scan

Just before a plan or a task runs, the operators above each scan are folded into it. `EXPLAIN` shows the plan before that, and `EXPLAIN ANALYZE` after.

| operator | becomes | unless |
| --- | --- | --- |
| a filter | `keep=[...]` | it is volatile, has a lambda, or ends at a `LIMIT` |
| a projection | `yield=[...]` | the same |
| an inner, left, semi or anti join to a small table | a function of the key, such as `crop(field)` | a row could match twice; the key is a time, a float or several columns; the table has over 131,072 rows |
| a partial aggregate | `RunAggregateExec`, which looks a group up once for each run | its input is sorted by its keys; it has no keys, and more than `count`, `sum`, `avg`, `min` and `max` |
| a sort with a limit | `top=10 by moisture`, with one threshold for all threads; the sort stays | its first key is text, a formula, or floats among which is a NaN |

Above a union of scans, which is what every answer from summaries reads, all but the last are folded into each scan, or into none.

An expression of one column is worked out once for each entry of the column's dictionary. One of several columns is worked out once for each run if
all of them are in runs, and otherwise for each row. That may try values which the query would never have reached, so if it fails, the expression is
evaluated as it was written.

| expression | for a batch |
| --- | --- |
| a comparison of doubles | the processor's own, a vector at a time |
| `CASE` or `coalesce` of doubles, `BIGINT`s or times, with up to eight branches that only add, multiply and compare | every branch for all rows, and then a choice among them |
| `CASE` among constant texts | keys into a dictionary of those |
| a time in UTC plus a constant interval, or a difference of times compared with one | whole microseconds |
| `GROUP BY` several rounded readings | one look-up for each combination in a run, if there are at most 32,768 |

## Above a window or an as-of join

A scan in [series order](series-order.md), a window by series, a `GROUP BY` of a series and its time, and the left side of an as-of join pass their columns on as
runs and dictionaries too. Filters, projections and joins to small tables above them become a `ComputeExec`, and a partial aggregate a `RunAggregateExec`, by the rules above.
A filter just above such a scan is folded into it, so that the rows which fail are never merged.

| aggregate | for each run of a group |
| --- | --- |
| `count`, `sum`, `avg`, `min`, `max` | one loop, several values at a time |
| `stddev` and `var` of doubles, `corr`, `covar_*`, `regr_*` | one pass for the run's mean and one for the distances from it; the result is merged into the group's |
| `count(DISTINCT ...)` of a text | a bit for its number in one table of all the groups' texts |
| `median`, `percentile_cont` | a tally of the different values, or a list while they do not repeat; see also [two passes](queries.md#very-many-different-values) |

A `GROUP BY` of a window's keys and of its running count, which is how islands are found, becomes an `IslandAggregateExec`. It hands a group on once its series has moved to the next count,
so it holds only the latest groups of each series. The count is a `count`, or a `sum` of a cast boolean or of a `CASE` whose constants are not negative.

## Rankings, sorts and joins by series

| query | operator | what it does | when |
| --- | --- | --- | --- |
| `row_number`, `rank` or `dense_rank` of at most 256, ordered first by a number or a time | `TopRowsExec` | Each thread drops the rows that enough others of their group have beaten, before any shuffle or sort. | The scan has 100,000 rows, and the window has only those functions. |
| a join, an as-of join, a window that needs a sort, or a quantile of unrounded values, with the series among its keys | `BySharesExec` | Each thread runs it for one of 32 to 128 shares of the series at a time, so it holds only that share. | The query runs on one node, and reads two million rows, four fifths of them from copies by series. |
| a final aggregate or a sort of 16,384 rows or more, by integers, times and texts that each have up to 32,768 values | `BulkExec` | It ranks each key's values, and orders the rows by a counting sort. Groups are then neighbours, and need no hash table. | The query runs on one node, and the rows fit in memory. |
| `DISTINCT`, or the grouping under a `count(DISTINCT ...)`, of times beside integers or texts | `DistinctExec` | It keeps a bit for each series and bucket, and yields runs of one series. | A partition has 4,096 rows, and its bits fit in 4 MiB. |
| a sort by series and then by a number or a time | `BulkExec` | It sorts the runs by their keys, and then each series by itself. | The query runs on one node, and the rows fit in memory. |

[`apiary-lab operators`](benchmarks.md#one-query-at-a-time) measures rows a CPU second.

## None, all, or undecided

| level | judged by | no row matches | every row matches |
| --- | --- | --- | --- |
| file | the ledger's bounds, and a new file's *presence* | not opened | (found out for each row group) |
| row group | the footer's bounds | not fetched | the condition is dropped |
| page | the bounds and the filters of the series columns | not fetched | |
| run, or row | the condition itself, from the one that has least to decode | other columns are not decoded there | no row is copied |

One late row stretches the bounds of a small new file over days. So its entry in the ledger also says in which minutes it has rows, and has a 12-bit fingerprint of each value of its series columns,
up to 384 in all. Rows within two minutes of its median time are described apart from the others (`table/src/data_file/presence.rs`).

Each page has a checksum, and for each series column a *page filter*: a 16-bit fingerprint of each value in it. So `sensor = 'a'`, a list of sensors or a field fetches
one page of each column for each place that has those rows, with the column's dictionary. A page has 16,384 rows, 8,192 if slices are minutes, or 4,096 in a merged file of up to 3 MiB. Ranges within 32 KiB of each other share a request. Checksums and filters are in the file's *tail*,
beside the footer, and the ledger has the tail's length, so opening a file takes one request. Files of format 1 have neither, and are fetched by whole column chunks.

Buckets of time are judged in the same way. `date_trunc`, `date_bin`, `time_bucket`, `extract` and casts to `DATE`, in UTC or in a zone, change only
at known instants, so they are tabulated between a row group's first and last time. A column is fetched only if a condition or an output still depends
on it. A question by day or by week therefore reads the time column, which is the largest, only at the ends of its range and where a row group spans two buckets.
