# How many questions need no raw scan

## The problem, and how we knew

We wanted three questions in four to need no raw scan the first time, and nine in ten the second. We had [57% and 68%](kept-partials.md), by a measure that we distrusted.
At real density the value class was to read 3% of a raw scan's bytes, and extremes read 13 to 43%.

**The measure was wrong in both directions.** It believed `EXPLAIN`, which leaves out all that is read while planning: `co2-peaks` on thinned rows reads more than a raw scan does. And it was
taken on 200 million rows over six months, where a sensor has 15 readings an hour. A cell must stand for 16, so nearly nothing there has hours by sensor. The target is for five times that density.
`corpus --twice` now takes bytes from the nodes' counters, and `--span 36d` gives 200 million rows the density of a billion.

An asking is a raw scan if it reads over a quarter of what it would without summaries, and over 10 MB. The brackets are without that allowance, and so count even ten minutes of one sensor as a scan.

| of the 234 tuning spellings | first time | range moved by a tenth | range drawn by itself |
| --- | --- | --- | --- |
| 200 million rows in 36 days, 932f5b6 | 75% (69) | 80% (71) | 79% (71) |
| the same, now | **77% (71)** | **82% (73)** | 81% (74) |
| 200 million in six months, 932f5b6 | 65% (52) | 70% (57) | 71% (58) |
| the same, now | 65% (53) | 71% (59) | 72% (61) |

**So the first target is met, mostly by measuring at the right density, and the second is missed.** Each is one run on one node of eight cores, with one draw of parameters, by a script that asks as `--twice` does but
never empties the folder of partial results. That flatters the last column: one spelling may find what another kept, and 36 days cut the longer ranges to the same one. Windows over raw rows were mostly counted as scans without being asked.
The second askings were measured one commit before 9b85b9e. Every answer agreed with that from raw rows.

| in 36 days, the 42 that still scan with the range moved | spellings |
| --- | --- |
| windows over raw rows, duplicates, and joins of row to row | 29 |
| extremes, and first or last rows, that lie in many row groups | 8 |
| a formula with the start of its range in it | 2 |
| ragged buckets all over, from a join on periods | 2 |
| distinct values that do not repeat | 1 |

## What we changed

**Records are rows.** A histogram already kept the times of its record highs and lows. We had used those only to learn *when* to look, and then fetched a row group for each group, with every series in it.
But such an entry is the row itself, if the query shows no other reading. `strongest-gust` at real density went from 22 MB to 7, of 216. The same rule gives each series' first and last valid value.
It does not serve a query that wants ties, or twenty rows.

**A file is judged only up to its last row,** so a range that ends after that leaves nothing ragged. On a live table the newest rows are raw in any case, so this gains less there than in a benchmark without ingest.

**Buckets of time are worked out below the union** of summaries and raw rows. Above it, the scan could not see that it was wanted only for the day, and fetched the time column, which is the largest. That had made one spelling
read 593 MB with summaries and 218 without. With the change before this one, it took `temperature-heatmap` from 35 MB to 10.

**What summaries leave raw is kept.** That same spelling now reads 6 MB the second time, where it read 535. The other way was to drop summaries that cover under three quarters of the rows, so that the whole aggregate could be kept.
That is simpler, but makes the first asking read up to four times more. It was weighed on paper only.

**Counters come last among the dimensions.** `rain_tips` seldom ticks, so it was one, and by its number of values it came before the sensor. The middle rollups were then nearly as large as the finest.

## At real density

400 million rows in 36 hours, on a quiet machine. Of the value class's 65 spellings, 59 read anything. All answers agreed with those from raw rows, but for one whose raw run filled the disk.

| | MB, of 34,473 raw | median spelling | at or under 3% |
| --- | --- | --- | --- |
| 932f5b6 | 2,251 (6.5%) | 4.6% | 19 |
| now | 1,670 (4.8%) | 3.3% | 23 |
| now, with ranges of whole hours | 894 (2.6%) | 0.7% | 50 |

**On this history the 3% is missed.** Most spellings read about 9 MB of raw rows at the ends of the range, however long that is, and nearly all of these questions are meant for a week or more. The last row shows what is left without the ends.
We had no disk for a week. Extremes that histograms cannot give read a row group or more for each row wanted: 9% for an unrounded voltage, 10% for `x = max(x) OVER`, and 35% for the top twenty. That too should not grow with the range.
Two spellings list one device's rows, and read everything. The cure for both is to fetch pages and not whole column chunks, which needs checksums for pages.

With eight times the rows over the same 36 hours (50 and 400 million, `near`, medians of five), the geometric mean of the class's waits went from 69 to 76 ms: **1.11 times**, where 1.5 is allowed. Six spellings grew by more,
the worst (`stuck-stations/1`) by 2.0, to 0.49 s. The growth and the bytes were measured on buckets that 932f5b6 had written.

## The price, and what each kind adds

| share of the wide table's bytes | rollups and latest rows | histograms | packs | all |
| --- | --- | --- | --- | --- |
| real density, 932f5b6, 400 million rows | 5.2% | 5.4% | 4.0% | 14.7% |
| real density, now, 100 million rows | 4.6% | 5.9% | 2.3% | **12.8%** |
| six months, 932f5b6, 200 million rows | 23% | 23% | up to 16% | 46 to 62% |

The second row's data files are 6% smaller a row, from a better encoding of times, and its history is too short for packs of packs, which were 0.5% in the first. The third row's packs include superseded ones that were waiting to be deleted.
Tidying 25 million rows at real density took 54 CPU seconds against 75 on 674a16c, which has no histograms (`apiary-lab ingest`, side by side, once). That is 0.73 times, thanks to a quicker writer; histograms by themselves had cost 1.2 times.

| | without | with |
| --- | --- | --- |
| histograms: the value class in 36 days, spellings with no raw scan | 41 of 65 | 60 |
| its MB; its CPU seconds | 4,001; 43 | 747; 13 |
| histograms: the value class at real density (932f5b6), MB | 9,731 | 2,251 |
| partial results: all classes in 36 days with the range moved, spellings with no raw scan | about 180, as the first time | 192 |
| the scan class but for most windows, MB; CPU seconds | 6,900; 47, the first time | 4,200; 16 |

Keeping added nothing that we could measure to the first asking: 64 CPU seconds against 67, though on warmer caches.

## What failed, and what we left

- **Ranking each series' bucket by itself,** for the top twenty. We guessed that series peak together, so that twenty cells would lie in fewer buckets. But one sensor had all twenty, an hour or two apart, and the bytes stayed at 74 MB. It was never landed.
- **Keeping windows.** Nine in ten cannot be reached without. For `lag` or `lead` under a filter, a period could be kept as the rows that pass and each series' first and last, with a second window to join the periods up; the periods
  that fresh files touch could be found by reading those files' times. That is 13 spellings, or 88%. It would add two window functions to the first asking of the heaviest questions, which are the p99, and sort nearly every row if the filter passes most. Not built.
- **Keeping percentiles.** Where values repeat there are histograms, and where they do not the state is as large as the rows.
- Reading the records again showed that a NaN with its sign bit set, if too common to get a band, could take the time of the lowest value. NaNs now have records of their own.
