# Reading raw rows as dictionaries and runs

[How it works now](mechanisms/scans.md). Unless said otherwise, figures are CPU seconds of the whole process, on a 32-core machine at a load of 90 to 150:
one node of 4 threads and 1 GiB, warm on disk, with summaries off, on the mixed run's farm of 200 million rows. DuckDB had 4 threads, its own table,
and no limit on memory. Each is one run, or the better of two. Repeats moved by up to 30%, so only large differences count. No waits were measured.

## The problem

Issue 16 found raw rows 3 to 5 times slower than DuckDB's. [An earlier profile](scan.md) had shown no single peak, and we had concluded that only reading less would help.
But the cost was even because every step did the same needless thing. A file holds a series as one run of one key, and a reading as a key into a
small dictionary. The Parquet reader spelt all of that out, and the filter, the calendar, the join and the hash table then each worked a row at a time.

## The options

| | what it would spare | why not, or why |
| --- | --- | --- |
| transcode in the cache | decompression and decoding | The operators above would stay as they were, and a board's cache would hold less. |
| aggregate below a join | the join | It cannot do `moisture < wilting_point`, nor a join that has no aggregate above it. |
| find runs again in plain arrays, in each operator | hashing | The strings would still be spelt out, and the times still fetched. |
| Arrow's dictionary and run-end types in the plan | most | Every rule and function that looks at a type would have to know them. The `parquet` crate keeps dictionaries only of text. |
| **keep the stored form inside the scan, and fold the operators into it** | all of those | It needs our own decoding of three encodings, about 170 lines. Headers, zstd and all other columns stay the libraries'. |

Only the last was built; the others were judged on paper. It is done after planning and after cutting into stages, so no other rule had to change.
It replaced three special cases: a stand-in for a column that is only compared, decoding the series column first, and a second copy of the filter for top-k.

## What it gained

Each question has its longest period. "Before" is 84bc760. The first spellings from the corpus are named; the rest are our own.

| thinned | before | after | DuckDB |
| --- | --- | --- | --- |
| `valid-moisture-daily` | 8.7 | 1.6 | 9.7 |
| `soil-warmth-by-depth`, a join on text | 10.6 | 1.6 | 9.8 |
| `hours-below-wilting`, two joins and the times | 5.7 | 2.4 | 3.1 |
| `fault-rate-by-model` | 5.7 | 1.1 | 6.0 |
| `crop-and-soil-subtotals`, a rollup | 14.1 | 1.0 | 3.8 |
| `local-day-temperatures`, one field | 1.6 | 0.55 | 3.9 |
| `median-moisture-by-field` | 6.2 | 3.8 | 19.8 |
| `moisture-salinity-correlation` | 7.6 | 3.3 | 6.0 |
| `moisture < 20` by field | 2.4 | 1.0 | 2.1 |
| hourly moisture by field | 7.3 | 4.5 | 7.7 |
| top ten by moisture | 0.09 | 0.05 | 0.04 |
| `count(DISTINCT battery)`, 26 million values | 7.9 | 3.8 | 2.4 |
| top ten by battery, which is not rounded | 0.20 | 0.15 | **0.04** |
| `lowest-battery-moment` | 5.0 | 5.3 to 7.8 | **2.8** |
| `avg(battery * air_temp)` by field | 7.1 | 6.2 | **2.0** |
| median of battery by field | 9.1 | 9.1 | **2.8** |
| geometric mean of 29 such, over DuckDB's | 1.33 | 0.51 | |

Two of the 29 group by sensor and time, and owe their gain to [the stored order](series-order.md).

| real density | before | after | DuckDB |
| --- | --- | --- | --- |
| `valid-moisture-daily` | 7.0 | 1.4 | 8.8 |
| `hours-below-wilting` | 7.5 | 1.6 | 4.7 |
| `fault-rate-by-model` | 4.5 | 0.63 | 5.9 |
| hourly moisture by field | 5.9 | 1.2 | 6.3 |
| top ten by moisture | 0.24 | 0.02 | 0.04 |
| top ten by battery | 0.49 | 0.22 | **0.04** |

One field's mean by day fetches 127 MB of the thinned table, by local day 159 MB, and by the hour, which needs every time, 663 MB.

## Aggregates that do not fit

Distinct values that never repeat spent a third of their time in the sort and merge by which DataFusion's final aggregate spills. Its input is now dealt
into 32 files by hash, and each is aggregated alone: 8.1 s became 3.5. The price is that an input which does not fit is written out, even if
its groups would have fitted. That case was not measured. Tasks of the swarm still spill in DataFusion's way.

## Readings that are not rounded

Three of the four misses above are one column's bytes. A row group of 104,000 rows has a dictionary of as many values, and Huffman decoding was a third of the query.
That row group, written and read with pyarrow on one thread:

| | bytes a row | ns a row | |
| --- | --- | --- | --- |
| dictionary and zstd, as it was | 9.38 | 13.5 | |
| plain and zstd | 7.40 | 10.6 | |
| **plain** | 8.03 | 1.3 | |
| byte-stream split and zstd | 6.13 | 4.5 | As we remember it, Spark's vectorised reader refuses this encoding. We could not try. |

So a merge now stores as they are the floats that took 15/16 of their width or more in its inputs. A sample of the first rows would have been simpler, but a
narrow table's first rows are of one metric. In row groups of a million rows, where the dictionary gives out early, the column took 7.6 to 7.95 bytes,
so there it grows by up to 5%. On 18 million rows stored so, the formula above took about 15 ns a row where it had taken 32; DuckDB takes 12. That is a rough
figure, since upkeep was running and its share was taken off by the profile. **The tables above were measured on files from before this change.**

## Still missed

- A question about one field reads and checksums whole column chunks from the disk cache, to use a page or two of each. Checksums by block would cure that.
- A quantile of values that never repeat first runs out of memory on one node, and only then takes its two passes.
- Joins on a time, on a float or on several columns, and those that keep the small table's rows, are still DataFusion's.

## Wrong guesses

- That since 2012 every zone has changed its clocks on a quarter of an hour. The test written to confirm it found Antarctica's Casey station, at a minute past, until 2022.
- That making a zstd context is free. The `parquet` crate makes two for each chunk, and each asks the processor what it can do, which is slow in a virtual machine:
  8% of a query for one field. Pages are now decompressed with one context for each thread.
- That the allocator's short purge delay caused the page faults of a wide scan, which are a fifth of its time. At 1,000 ms the scan was no quicker.
- That a failed statement which is sent again could not be blamed on a rewrite. An `INSERT` that had been applied, and could no longer run, "succeeded" once the
  rewrites were given up, because its first outcome was found.
