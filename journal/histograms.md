# Summaries that know values

## The problem, and how we knew

About a third of the corpus asks about values: valid ranges, thresholds, percentiles, when an extreme was. Nearly all of those spellings
scanned raw rows. At the farm's real density, 18 hours of it (160 million readings) cost 5 to 10 CPU seconds and 130 to 1,700 MB a question,
and the farm keeps six months. Even `moisture > 0`, written only to leave out an error code, gave up on rollups altogether.

## What we chose

**A histogram is a rollup with the reading as one more dimension.** Its entries are flat rows of Parquet, so they go through the same scan,
portions, packs and ladder of grains as cells do, and the planner's whole change is which form a cell takes. The other way, one list in each
cell that is opened only if the cell is undecided, saves decoding but no bytes, since a column is fetched whole. It was weighed on paper only.
Percentiles hand each entry to the ordinary accumulator as a partial state, so they cannot differ from those of raw rows.

**Error codes get cells of their own.** We first meant to decide each cell by its minimum and maximum while the query runs, and fetch the rows of
the rest. But with one fault in 2,000 readings nearly every hour of every sensor has one, and each row group holds every sensor, so one
undecided cell costs all the bytes. Instead the *builder* finds wide gaps in a column's values and never lets a cell straddle one. Valid ranges are
then decided at planning time, from a few numbers in the manifest, for several columns at once and at any density. Older builds read such
rollups as they are, since two cells with one key never did harm. It raised rollups from 3.9% to 5.2% of the table.

The gaps are judged on a logarithmic scale. By quantiles, -999 is no outlier in a narrow table whose one column also holds an uptime.
This replaced the special case for `IS NULL` and `IS NOT NULL`, which are conditions that no band is divided by.

**Only records keep their times.** At real density, as shares of the table's bytes:

| each entry has | bytes an entry | histograms of files | "when was it first above 1.5?" |
| --- | --- | --- | --- |
| its first and last time (9d5270c; measured on a quarter of the files) | 9.5 to 10.6 | 10.9% | from histograms, for any condition |
| **those times only if its value was a record high or low** (9d184ce) | 5.4 to 9.2 | 5.8% | from histograms, for one limit beside valid ranges |

The first was over the budget of 15% once rollups and packs were added. We had guessed 4 bytes for the two times, and they took about 7.
Histograms without times were not built.

**Counters are left out by name.** We expected narrow tables to need nothing special. But one metric in fifteen is an uptime, whose every value
is new, and that alone cost two of four files their histogram. Now the metrics that do not repeat are omitted and listed, and the histogram serves
any query whose filters drop them. `store-too-warm` went from 45 MB to 0.2.

**Extremes rank buckets, and read the best.** That needs only rollups, so it works for an unrounded voltage. Its unit is a bucket of *all* series,
so it saves little when there are about as many groups as buckets, as in these 18 hours. The same search finds when a limit was first
passed where there is no histogram: thinned, `first-warm-soil` went from 301 MB to 86. A percentile written with `cume_dist` is worked out from
counts of values, in 0.3 CPU seconds; it had run out of memory after 51.

**Old files are written again**, by an ordinary merge of one file. Adding summaries to a file in place would be cheaper, but would be a new
kind of commit, and a second way for summaries to come and go. Rewriting 198 million rows took about 420 CPU seconds.

## Figures

200 million rows, on a 32-core machine with a load of about 100, so trust the bytes more than the CPU seconds. Each spelling of the value class
was asked once of a node just started, with summaries and without, over all 18 hours but the last 20 minutes. Every pair of answers agreed.

| real density | MB | raw MB | CPU s | raw CPU s |
| --- | --- | --- | --- | --- |
| `valid-moisture-daily` (bands) | 5.5 | 630 | 0.08 | 8.9 |
| `batteries-that-dipped` (a cell's minimum) | 26 | 1,275 | 0.16 | 7.4 |
| `median-moisture-by-field` (histograms) | 5.3 | 182 | 0.20 | 4.8 |
| `salinity-alarms` (records) | 27 | 647 | 0.36 | 5.0 |
| `lowest-battery-moment` (extremes) | 229 | 1,723 | 0.85 | 6.0 |
| median of the 57 spellings that read anything | 2.6% | | 0.16 | 4.9 |

40 of the 57 read 3% or less, and 7 more under 4.3%. Most of what they read is the raw rows of one ragged hour, which is a smaller share of
a longer range. The others are extremes (13 to 43%), two that list one device's rows, and one `DISTINCT ON` by time.

| share of the wide table's bytes | before | rollups and latest rows | histograms | packs | all |
| --- | --- | --- | --- | --- | --- |
| real density | 5.2% | 5.4% | 5.8% | 3.7% | 14.9% |
| thinned to six months | not measured | 22% | 21% | 5.5% | 49% |

Packs were made a little smaller after that was measured. The narrow table's summaries take 9.6% at real density. Tidying 27 million rows at real density
took 57 s of user CPU against 48 s, side by side, once: 1.2 times. Its peak memory went from 277 to 352 MB.

## What went wrong

The generated questions found one wrong answer. Buckets were ranked with DataFusion's own `max`, which passes over NaN, where the dialect's has it
highest. It showed only under `DISTINCT ON`, where the sort key comes wrapped in `+ 0` and so takes another path than a bare column.

## What is left

- A count or an average under a limit on a reading that does not repeat still reads every row. Coarse bins would decide most cells, but save no
  bytes until a unit smaller than a row group can be fetched.
- A condition on one reading with an aggregate of another reads raw rows, unless bands decide it and the first has no NULLs.

Later figures, and what was done about extremes and counters, are in [How many questions need no raw scan](fewer-raw-scans.md).
