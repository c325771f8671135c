# The SQL of time series, and why we stay on DataFusion 55

People come from TimescaleDB, InfluxDB 3 and DuckDB, and type what they know. The corpus, whose author knew nothing of Apiary, has `last`, `arg_max`,
gap filling, `percentile_disc`, `width_bucket` or `ASOF JOIN` in 11 questions, and 674a16c refused each such spelling. The aim was to accept them without
giving the optimiser a new pattern for each. [docs/time-series.md](../docs/time-series.md) says what there is now.

Times are CPU seconds of one node with 4 threads and 1 GiB, on a 32-core machine that was three times oversubscribed, one run each. The table is the mixed
run's at real density, of which the questions read four hours: 35 million rows. DuckDB 1.5 had the rows in its own file, 4 threads and 6 GB. Where both have
a figure, the answers were the same.

## Plan it as something that exists

| written | planned as | and so it gets |
| --- | --- | --- |
| `first`, `last`, `arg_max`, `selector_*` | `first_value(x ORDER BY k) FILTER (...)` | latest rows, searches of rollups |
| `time_bucket_gapfill`, `date_bin_gapfill` | an ordinary aggregate, and one operator above it | rollups |
| `time_weight`, `counter_agg` | `lag` under an aggregate | the stored order |
| `year(ts)`, `epoch`, `count_if` and thirty more | their meaning, in the parsed statement | whatever that gets |

**Counters and weights.** The toolkit keeps every point of a group and sorts them, which cannot be bounded. A state of ends and sums can be merged only with
one that does not overlap it, and late rows make files overlap. So a window hands each point its predecessor, and the aggregate above it needs no order.
Before [windows ran over the stored order](series-order.md) that was the slow choice, and afterwards it got faster with no change here:

| | with a sort | over the stored order | DuckDB, by `lag` |
| --- | --- | --- | --- |
| `delta(counter_agg(...))` by sensor | 30.7 | 5.0 | 14.6 |
| `average(time_weight(...))` by sensor and hour | 39.4 | 6.7 | 26.1 |

**Gaps** could have been a join to a series and two windows. That reads the aggregate twice, and `interpolate` would need a frame without an end, which holds all its
input. We did not build it. The operator fills 588,000 minutes of 2,450 sensors in 2.2 s, aggregate included. It does not work out its own buckets: it calls the aggregate's
function at even steps, and then just before each start that it has found, so days of 23 hours cannot make the two disagree.

**`first_value`** got its own accumulator for groups, since DataFusion's visits every group after every batch. `arg_max(moisture, battery)` in 586,000 groups takes 3.5 s,
where a plain `max` takes 3.1 and DuckDB 3.1. We did not time DataFusion's.

## ASOF JOIN: ours, or DataFusion 56's

DataFusion 56.1 has one. We read its pull requests (23738, 23828 and 23830), and did not build it.

| | 56.1 | what we need |
| --- | --- | --- |
| syntax | Snowflake's, which keeps every left row | DuckDB's too, which is the one in the corpus |
| memory | the whole right side, with no spilling | 1 GiB, when the right side is the readings |
| spreading | broadcast only | by key |

So we would have had to write the hard half anyway. Moving also means Arrow 60 and `object_store` 0.14 under every crate, and `datafusion-pg-catalog` 0.19, the newest, holds us
to 55. We stay, and should look again when that crate moves.

| left, right | first version | now | DuckDB |
| --- | --- | --- | --- |
| readings, irrigations | 1.8 | 2.0 | 28.6 |
| readings, the wind at their shed | 15.1 | 3.0 | 15.1 |
| 12,500 sensors and hours, all readings | 108 | 6.1 | no answer after 3 minutes |
| readings, themselves ten minutes before | 61.6, in 490 MB | 80.9, in 670 MB | 46.4 |

The first version (6d7663d) chose by estimate between holding the right side and sorting both. Two guesses in it were wrong.

- *That the estimate would do.* A filter is taken to keep a quarter of its rows, and one metric of a narrow table is a fifteenth, or with one device a six-hundredth. So the join now
  tries to hold the right side, and sorts the left only once that has failed.
- *That the left side is the large one.* "The value at each hour" has it the other way round, with no bounds on the right at all. A bound on the left's time cannot be copied, since the
  match may be any distance back; but that one row of each key is the latest row before a time, which summaries know. And a few left rows cut time into stretches of which only the last row
  matters: the same join backwards, under `first_value`. That took 108 s to 16. The rest was a hash table of the readings, built because `generate_series` is taken to have 100,000 rows.
  The rule has counted the left side by then, and now says so with a `LIMIT`.

**Missed:** two large sides are sorted, and take longer than in DuckDB. We do not know how much of the rise from 61.6 to 80.9 s is the load on the machine, and how much is
that the join now sorts its left side itself, out of sight of the rules that improve sorts. Series order does not help as it is, since nothing keeps two scans at the same instant.
`arg_max(x, ts)` by day reads raw rows if `x` has NULLs and `WHERE` does not drop them.

## What testing found

The verdicts can now give the peers other SQL than Apiary gets, so that what they lack is judged by a join or a window that means the same. One generated question in six about
time series is of these kinds.

- **A wrong answer that was there before.** `SELECT (SELECT max(value) FROM generate_series(1, 3)), (SELECT max(value) FROM generate_series(1, 5))` gave 3 and 3, because
  DataFusion takes any two calls of a table function for equal. We came on it while asking why a subquery was not being run ahead.
- DuckDB 1.5's `ASOF JOIN` can match a left row whose time is NULL, and matches no NULL keys under `IS NOT DISTINCT FROM`. The generator keeps clear of both, and the verdicts cover them.
- Postgres takes 0.07 of 100 rows to be 8 rows, and DuckDB 7. We take 7.
- Gaps seemed to be filled over too short a range when the time had two lower bounds. The generator was wrong: the tightest counts, as no row can lie outside it.
- `mode` of 35 million unrounded readings took a node of 1 GiB to 1.35 GB, since a tally is copied on its way to the final stage and merged there in one step. It now declares three times its size, and that query is refused at 670 MB.
- Two aggregates with one `FILTER` did not reach the latest rows, since the shared condition had become a column.
