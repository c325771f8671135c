# Aggregates that never subtract and never wrap

## The problem

A moving `stddev` of a stuck sensor was NaN, a moving `avg` stayed wrong for ever after one NaN or one 3.4e38, `corr` with
`GROUP BY` was NULL on a straight line against seconds since 1970, and `avg` of time differences came out negative.

To learn how far that went, we put every aggregate that Postgres 15 and DuckDB 1.5 both have to all three databases: ten types of
argument, seventeen groups of awkward values, and ten forms (whole table, grouped, `DISTINCT`, `FILTER`, four frames). Of 23,290
statements, 674a16c answered 1,292 differently from two peers that agreed. There were four causes.

1. A moving frame subtracts the rows that leave it.
2. Each aggregate has up to four accumulators, written separately. The grouped `corr` kept sums of squares and the ungrouped one did not.
3. Whole numbers wrap round.
4. `DISTINCT` is left to each aggregate, and those with two arguments ignore it.

## Options for moving frames

| | cost of a row | why not |
| --- | --- | --- |
| Subtract, but count NaNs and infinities apart | constant | It does nothing for 3.4e38 or for 0.7 + 0.1 - 0.7 - 0.1. |
| Recompute each frame, as Postgres does for floats | the length of the frame | An hour of seconds would cost 3,600 additions a row. |
| A segment tree, as in DuckDB | logarithmic | It needs the whole partition in memory. It pays for frames that can move backwards, and DataFusion has none. |
| Two stacks | constant, on average | Chosen. It fits DataFusion's `retract_batch`, which need only be told how many rows left. |

Only the last was built. The others were ruled out by the reasons given, and not by measurement.

An aggregate is now a small state that can add a row and merge with another (`Fold`). The ungrouped, grouped, moving and
`DISTINCT` accumulators are each written once over that, which removes the second and fourth causes too. Plain `sum` and `avg` of
floats keep DataFusion's vectorised accumulators outside moving frames, since those are right.

## Times

CPU seconds of one node with three threads, 674a16c against this change, both fully optimised. Each is the median of three runs taken in
turn, on a machine so busy that unchanged code (the plain `avg` below) differs by up to 30%. The rows come from `range`, and making them is included.

    SELECT max(a) FROM (SELECT avg(v) OVER (ORDER BY k ROWS 3599 PRECEDING) AS a FROM generated)

| moving, over 2,000,000 rows | frame of 3, before | after | frame of 3,600, before | after |
| --- | --- | --- | --- | --- |
| `avg` of doubles | 0.73 | 0.75 | 0.80 | 0.76 |
| `sum` of integers | 1.05 | 0.70 | 1.00 | 0.92 |
| `stddev` | 0.95 | 0.80 | 0.80 | 0.76 |
| `corr` | 1.83 | 1.07 | 1.95 | 1.36 |
| `median`, over 100,000 rows | 0.08 | 0.09 | 1.49 | 0.13 |

| before and after | 30,000,000 rows | the same in 100 groups | 6,000,000 rows in 3,000,000 groups |
| --- | --- | --- | --- |
| `avg` of doubles (unchanged) | 0.27, 0.35 | 0.47, 0.49 | 0.90, 0.95 |
| `sum` of integers | 0.17, 0.15 | 0.34, 0.42 | 0.80, 1.05 |
| `sum` of decimals | 0.39, 0.40 | 0.58, 0.58 | 0.97, 1.18 |
| `stddev` | 0.46, 0.49 | 0.53, 0.55 | 1.14, 1.43 |
| `corr` | 1.01, 0.55 | 0.69, 0.80 | 1.35, 1.85 |

Millions of groups cost 20 to 40% more, because the states are larger. The first state for every exact sum, in 28a39e2, had a count, 128 bits and a
count of wraps: 32 bytes. In the last column it took 1.20 against 0.74 for integers and 1.37 against 0.90 for decimals. A sum now needs 16 bytes,
and the wide state is kept for averages and for decimals of over 24 digits.

## What else was decided

- **A sum that does not fit is an error**, and stays a `BIGINT`. Both peers widen it, but a `DECIMAL(38, 0)` would change the type
  of every `sum` that clients read today. The state is wider than the answer, so whether a sum fails does not depend on the order of rows.
- **Summaries keep their format.** A cell's sum wraps, and buckets written by older nodes hold such cells. Wrapping arithmetic is right
  whenever the answer fits, and the cell's sum as a double tells whether it does.
- **A variance from summaries also reads the least and greatest value.** The means of cells differ by rounding, so without that
  `stddev(v) = 0` could miss a stuck sensor only when summaries were used.
- **Moments are measured from the first value.** For 1,000,000,000.1 and 1,000,000,000.2 against 1 and 2, both peers give a covariance of
  0.04999995 and Apiary gives 0.05000001, which is half the difference of those two doubles. We keep the better answer, and docs/sql.md says so.

## Wrong guesses

- We expected trouble only from floats. `row_number()` was unsigned, so the difference of two, which is the usual way to find runs, wrapped to
  18 quintillion. A moving `bit_xor` of only NULLs was 0.
- We first took `1 - fraction` for a descending percentile, as DataFusion does. Beside 3.4e38 that is wrong in the ninth digit.
- Making every NaN the greatest in quantiles broke the two-pass median, whose first pass still put a negative NaN first. Its test caught that.
- We took `RANGE` frames over NULL and NaN keys for tested, but that table fitted in one batch. Generated queries showed that DataFusion's streaming
  operator answers a frame that ends at `n PRECEDING` before the row's later peers have come: it counted 8,192 of 20,000. Such a frame now uses the
  operator that reads its whole input first, which costs memory, unless its key is exact and never NULL.
- We merged sums of products and sums of squares with the same terms in a different order, so `regr_intercept(x, x)` missed 0 by a last place of the mean.
- Two peers that agree can both be wrong. For 3.6, 3.4e38 and 9.9 at steps of 180 seconds, `covar_samp` is 567. Both peers give 2.4e24, and Apiary
  gives 0. Terms of 6e40 cancel, so all three answers are within rounding, and we changed nothing.
