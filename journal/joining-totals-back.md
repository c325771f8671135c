# Joining totals and extremes back to their rows

## The problem

In a run on 210 boards with 11.7 billion rows and live ingest, some spellings took far longer than others of the same question.

| spelling | wait | what its plan shows |
| --- | --- | --- |
| `outliers-by-z-score/2` | over 60 s | `avg` and `stddev OVER (PARTITION BY sensor)` shuffled every row. |
| `coldest-moment-by-field/2` | 12 to 16 s, where the others take 1 | The minima are found, their buckets are searched for, and those are read raw: three steps in turn. |
| `farm-station-card/2` | 16 s, as a job | Nothing is wrong with it on any table that we could load. |

The first two are from the questions that were kept out of tuning, so they no longer count as unseen.

## The changes

The figures are from four nodes of two threads in two sites, with empty caches, on 40 million readings at the real density. Each is one run, and the answers agreed.
The new build was unoptimised and the machine's load was over 100, so there are no times. Requests and downloads are those of the node that was asked, for replies of over 400 bytes.
They include what it fetched ahead for other reasons, which moved `coldest-moment-by-field/1` from 9.0 to 6.8 MB with no change to its plan.

| question | the change that it shows | before | after |
| --- | --- | --- | --- |
| `outliers-by-z-score/2` | 1 | a job; 20.8 MB uploaded, 892 GETs | no job and no upload; 140 GETs |
| `coldest-moment-by-field/2` | 2 | 16.2 MB in 140 GETs | 8.5 MB in 56, like the first spelling |

1. **Columns are followed through joins to small tables.** An aggregate of a whole partition already became a join to its totals, but only directly over a scan. `field IN (SELECT ... WHERE crop = ...)` hid the scan.
   Running totals and as-of joins ask the same question of their input, so they gain too. The rewrite now also looks below windows whose results it does not use, and is tried again once scalar subqueries have become constants.
   As a join, this question is answered from histograms, with raw rows only at the ends of its range.
2. **The first row that joins its group's extreme is a record.** Rollups keep the time of each extreme, which is all that `min(ts)` above such a join needs. The join stays, and its large side reads records.
   The other way was to restate the whole query as `first_value(ts ORDER BY x, ts)`. It was not built: it fits only one shape above the join, and both sides would need the same filters.
3. **Estimates on a table with [old files](old-manifests.md) come from the files that the scan reads.** They had been refused, to spare fetching the other entries. So from about its seventh month the farm would have lost
   every plan of two passes, and the broadcast of totals by series. This was found by reading, and is shown only by plans for 700 nodes over 26,210 entries.
4. **`ts = (SELECT max(ts) ...)` reads latest rows if the subquery is still in the plan.** As a rule it has been run ahead. That gives up after 10 s, or if the work is heavy, and the outer query then scanned the sensor's whole history.
   This is the only way that we found for the look-up to become a job, and 16 s would fit it. **It is not proved to be what happened,** and the 10 s would remain.
   On a slice of four boards with live ingest the older build took 0.46 s for this spelling, and 0.42 s for the other.

## A wrong guess

We took `battery-changes/2` (44 s), `gateway-reboots/1` (38 s) and `pump-starts/1` (30 s) for shuffles too. On a tidy table the first is shared by tiles and moves only boundaries, and the second is read in series order.
The third has the second's shape. The run did not record its plans, so we do not know whether [fresh files overlapped too much](scans-that-still-shuffled.md) or the time went elsewhere. Nothing was changed for them.

## What is left

- A running total of what a `lag` has found still downloads whole series. Two passes would each work out the `lag`, and might put rows of one instant in different orders. The sum would then be that of no single order.
- A join that wants every row at the extreme, the last of them, or another reading of the row still searches for them.
