# The slowest scans beside ClickHouse and DuckDB

## The problem

The aim was twice ClickHouse's rows a CPU second on six scans, and no loss on any. We expected to need new kernels for that. But the operators had never been timed on top of the copy by series,
and together they already gave 3.1 times. Only the percentile lost, by 23 million rows to 38.

So we put the scans of the tuning corpus, and 29 more that a model wrote, to one node of 4 threads and 1 GiB with 23.7 million readings. Most took a half to a sixth of either peer's time.
The few that left the operators on runs for a shuffle, a sort or a hash table of all rows took 30 to 100 times as long as a plain scan, or failed. Those came first.

## What each change gains

CPU seconds, with summaries off. The machine's load was 60 for most figures before and for the peers, and over 200 for those after, which also came from a partly optimised build. So small gains are understated.
Each row is a query that mainly its own change affects. All figures after include [the use of freed blocks](freed-blocks.md), which saves up to a quarter, except those marked \*.
The peers had their own tables in order of sensor and time, and ClickHouse its default codecs.

| query | change | before | after | ClickHouse | DuckDB |
| --- | --- | --- | --- | --- | --- |
| the three highest readings of each sensor | rows that are beaten three times are dropped before the shuffle | 15.7 | 0.31 | 3.5 | 0.76 |
| 22 million islands | groups by a running count are finished as they end | 12.1 | 3.5 | 26 | over 12 s of waiting |
| each reading against its sensor's ten minutes before, by an as-of join | 32 shares of the series, one at a time | over 18 | 15.0\* | 5.3 | 14.7 |
| | 128 shares, a sort by runs, and intervals added as microseconds | 15.0 | 3.5 | | |
| a self-join on sensor and time | shares | over 12 s of waiting | 7.4 | | 6.7 |
| the median of an unrounded reading by sensor | shares | refused as too large | 2.7 | 0.68 | 1.6 |
| | values listed and selected in bulk, and 128 shares | 2.7 | 2.2 | | |
| `ts - lag(ts) > INTERVAL '5 seconds'` | compared as microseconds | 1.56 | 0.81\* | | 5.8 |
| `GROUP BY` a `CASE` of three readings | its texts are a dictionary | 0.89 | 0.40\* | 1.1 | 0.53 |
| a histogram of two readings | their keys are combined, and not hashed | 0.64 | 0.43\* | 0.91 | 0.82 |
| sums of `CASE`, `greatest` and `coalesce` | all branches for all rows | 0.86 | 0.63\* | 1.3 | 1.1 |
| a percentile by field | values counted in an array around the run, and clamped as vectors | 1.13 | 1.01\* | 0.64 | 1.1 |
| | histograms sized to the scan | 1.01\* | 0.68\*, 1.02\* | | |

Two changes were too small to show through the noise, and are given by their share of the profile. Searching for the place of a late row, where all rows were sorted, took the merge from 11% of `lag` to 4%.
Buckets of time took the as-of join's search from 0.17 s to 0.11. We had expected 0.05, but it now waits for memory and not for branches.

## All together, on release builds

`apiary-lab operators --rows 30000000 --repeats 2` gave 3.1 times ClickHouse before, at a load of 30 to 60, and [3.8 times](mechanisms/benchmarks.md#one-query-at-a-time) with `8862165`, at 200 to 400. The percentile now ties, 36 against 35.
A node of each build was also asked at the same moment, in two rounds. These are CPU seconds:

| | filter | `corr` | `lag` | islands | percentile | as-of join |
| --- | --- | --- | --- | --- | --- | --- |
| before | 0.10, 0.15 | 0.19, 0.20 | 0.74, 0.72 | 1.75, 1.49 | 1.12, 1.00 | 0.58, 0.48 |
| `8862165` | 0.09, 0.10 | 0.16, 0.13 | 0.48, 0.59 | 1.32, 1.02 | 0.55, 0.46 | 0.44, 0.38 |

With that build the three highest readings take 0.25 s, the islands 2.8, the as-of join by sensor 3.6, the self-join 6.5 and the median by sensor 1.4.
We still do not know why ClickHouse is so much slower here than it was on tidy rows. Against [those figures](operators-on-runs.md#figures), our filter and `corr` would lose.

## Options that were not built

- **A streaming merge join of two scans in series order.** The partitions of each scan advance together, so two scans could each wait for the other. Nor does a scan say how far it has come, so the rows of a series that only one side has could never be let go.
  Shares need neither, and serve sorts, rankings and quantiles too.
- **A percentile in one pass,** by keeping all values or the top twentieth. That wins on a table of this size, and fits no board at the farm's.

## What it costs

Each share makes its own requests and begins with a round trip, and looks through every file that has no copy. That is why a scan needs two million rows, mostly copied. It was not timed with an empty cache.
At first every aggregate with lists for states went by shares, which made the median of a rounded reading slower, 0.44 s against 0.30. Now only unrounded ones do.
A ranking by groups of two or three rows drops nothing, and finds that out after 500,000 rows. In the swarm such a ranking is now shuffled, where tasks used to have whole series.

## What is left, by profile

[A later entry](what-is-left-of-a-scan.md) has a newer profile, and says why ClickHouse is slower here.

| | |
| --- | --- |
| filter | tests of keys 16%; unpacking 10%; selecting 6%; looking values up 5%. Keys are widened to 32 bits, and each step is a pass of its own. The plain loop is still some fifteen times quicker. |
| `lag`, islands | No function has over 8%. Rows are copied by the merge, again to put a series' last rows before them, and again to shift them. A running sum builds a frame and a 16-byte state for each row. |
| percentile | The kernel has a quarter, for reading 139 MB from the disk's cache twice. The histogram has 9%. |
| self-join | DataFusion's hash table, 30%. The as-of join's index over the same rows takes half the time, and could serve equal times too. |
| median by sensor | The kernel, 43%: the lists are copied to states and back, in blocks that are mapped afresh. It still takes twice ClickHouse's time. |

Tasks of the swarm finish islands early and drop beaten rows, but do not go by shares or sort by runs. Nothing was run on aarch64; no code here names an instruction set.
