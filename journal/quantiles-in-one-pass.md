# Quantiles in one pass

## The problem

An exact quantile of values that never repeat [took two or three passes](uploads-of-quantiles.md). On the whole farm `battery-quartiles` took three, and from 59 to over 90 s:
each pass reads the column from every card, and waits for its last task. One pass is enough only if the bracket is known beforehand, and it must be narrow.
Sixty days are 13 billion rows. If tasks may upload 16 million values, each of three brackets may reach 0.02% of the rows to each side.

## Where a bracket can come from

| source | reach of a bracket, in ranks | verdict |
| --- | --- | --- |
| the bounds of each sensor's day, which are certain | 1.2% (simulated: 2.4% of the rows are in cells that the quantile lies within) | 60 times too wide |
| one file in 32 | not tried. By arithmetic it suits a battery, but a field's week then has 21 samples of the time of day, and a 95th percentile is out by several per cent | It is also a stage of its own, and a stage costs as much in round trips as a pass does in reading |
| any of those, with the values kept on the boards for a further stage | | The same three stages as before, and state on the boards between them |
| **each cell's bounds, mean and variance** | 0.015% | chosen. It is a light query while planning, and no stage |

A cell's values are given a shape that has those four numbers: an even spread around the mean, and the rest at the two ends, as on the day when a cell is changed. That is wrong for each cell,
but the errors cancel wherever the quantile lies high in as many cells as it lies low in. The *doubt* measures how far that fails. A simulation with the farm's uneven rates, and four fractions each, gave these errors.

| signal | days | sensors in a group | median error, % of rows | worst | worst error over doubt |
| --- | --- | --- | --- | --- | --- |
| the farm's battery | 2 | 500 | 0.010 | 0.054 | 0.015 |
| | 11 | 500 | 0.005 | 0.019 | 0.012 |
| | 60 | 500 | 0.001 | 0.008 | 0.014 |
| | 60 | 21 | 0.004 | 0.035 | 0.013 |
| a level with a wave of 17 days | 60 | 500 | 0.011 | 0.043 | 0.021 |
| a battery that is flat for months, with five times the noise | 60 | 500 | 0.046 | 0.88 | **0.074**, and 0.096 for 2,500 sensors |
| a daily wave | 11 | 500 | 0.36 | 0.46 | 0.010 |

So a bracket reaches 0.03 of the doubt to each side, and up to 0.12 while that is cheap. The farm's quartiles by model would keep 12 million values for 60 days, and 6 million for 11.
A daily wave would keep too many, and gets no estimate. The flat battery can miss, which costs one pass more than before.

## The way out

Values outside a bracket used to become its ends. They now become infinities, so a finite result is exact, and no counts are needed to show it.
The check is the argument of a window over all groups. In a filter, a `HAVING` beside it could have kept it from being evaluated.
A miss is an error that the engine answers with another attempt, and so another job. Under a `UNION` rows might have left by then, so no estimate is made there.

## Figures

Three nodes of two threads, with no cards, read 170 million rows: 36 days thinned to a reading in two minutes, and twelve dense hours. Each figure is from one run on a busy machine, and includes tasks that were raced.
Every answer was the same to the last digit, and no bracket missed.

| before → after | MB of rows read | MB uploaded | CPU, s |
| --- | --- | --- | --- |
| quartiles by model | 2,914 → 1,082 | 1.9 → 6.5 | 18.3 → 9.5 |
| the same, of the thinned days | 615 → 326 | 0.9 → 3.0 | 4.8 → 3.6 |
| the median of all | 1,883 → 986 | 0.6 → 2.9 | 13.0 → 5.5 |
| the 95th percentile by field | 2,303 → 1,021 | 6.5 → 5.6 | 16.2 → 7.1 |
| the 5th by week | 1,801 → 857 | 1.3 → 2.3 | 11.7 → 8.0 |

At this size the old plan had two passes. **Nothing was run at the farm's size,** where it had three, and where one pass would upload about 45 MB.

The preview fetches a cell for each sensor and day, with four doubles that hardly compress. For 60 days of the farm that is 5 MB by arithmetic.

## What has no estimate

A formula, such as the weekly 95th percentile of vapour pressure deficit by field, has no cells. It took three passes, though for small groups the third uploads more in histograms than it spares in values:
a thread sees 34,000 rows of such a group, sends about 600 bytes for them in each pass, and would keep some 85. So groups of under 32 million rows now take two passes. That is by arithmetic, and was not timed.
The number of groups first came from a query on rollups. The ledger's own estimate does as well, and reads nothing.

**The second and third passes could not be deleted.** They are the way out, and the only way for formulas and quick signals.

## What went wrong

The note of the estimate had the same key as the note that its rewrite had changed something, whenever the aggregate was the whole query. Tasks then planned two passes. Only the bytes showed it.
