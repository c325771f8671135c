# Reviewing the shortcuts

The speed work that CI had refused lands with this round's fixes, so an independent review read it for wrong answers. The instruction was to switch off
any shortcut that cannot be shown to be exact. "Kept" below means that its preconditions were read, no case was found that they get wrong, and it gave the
right answers in the runs described here. That is evidence and no proof. Sums of doubles may differ in their last digits, as between any two runs.

## What was read

All of `query/src/optimizer`, `query/src/scan`, `query/src/summary` and `table/src/data_file/writer`, but for their tests. Each precondition was tried in thought
against NULLs, NaN, -0.0, infinities, ties, empty groups, overflow, time zones, volatile functions, `FILTER`, `DISTINCT`, outer joins, added columns,
a changed series or time column, and time travel.

## What was run

Every answer was compared with `"summaries": false` and, where it accepted the statement, with DuckDB 1.5, to seven digits. One generated query in three or four
was also spread. The node kept every partial result. `"summaries": false` leaves fusion, series order, interval joins and the decoder on, so for those DuckDB was the only judge. The scripts
were throwaway, and the binary was da5d092.

| run | queries | differences |
| --- | --- | --- |
| Generated aggregates, first and last rows, ranks, windows, and joins on keys, ranges and `ASOF`. One table has 1.09 million rows across a change of the clocks. The other has 550,000 around 1970, with NULL and repeated times and the years 1 and 9999. Those that kept a result or read a histogram were also asked again, and without that | 2,722 | one, from -0.0 in a subquery; and four where `corr` of a constant is NULL and in DuckDB NaN |
| The same generator on a table of 12 to 28 files with packs: before and after upkeep, late rows, a new column, two `DELETE`s, a change to a joined table, a new series, a new time column and the old one again, and `DROP` and `CREATE`. The changes came between the queries, and only upkeep ran beside them | 685 | none |
| Written by hand against particular preconditions | about 300 | the first three bugs below |
| 400,000 rows of extreme values and long texts, read back by Apiary and by pyarrow, and searched at their bounds | 255 | 37; those looked at were all the signed NaN |

## What was wrong

1. [An offset taken from a sum of doubles](bugs/new-offset-from-a-sum-of-doubles.md): switched off.
2. [A latest value beside a count read a random sample twice](bugs/new-latest-value-of-a-random-sample.md): narrowed.
3. [Values of subqueries misled the simplifier](bugs/new-subquery-values-mislead-the-simplifier.md), in a `DELETE` too: mended, and switched off for lists.
4. [A signed NaN in an older file](bugs/new-signed-nan-in-older-files.md): mended.

## Verdicts

| shortcut | verdict |
| --- | --- |
| rollups, bands, ragged buckets, bounds on time, packs | kept |
| sums of a formula of one reading | offsets in doubles are off; the rest is kept. A sum beyond 1e308 that is then scaled down would be infinite, which was not pursued |
| extremes of a rising formula, histograms, weighted percentiles, ranks, records | kept |
| latest rows | narrowed beside other aggregates; the rest is kept |
| searches for first and last rows, widening, searches for extremes, existence | kept |
| kept partial results | kept. Run mostly with `--keep-partials always`, so the ordinary choice of periods was only read |
| pre-evaluation | mended, and off for lists. It is the least sure of these: it hands constants to DataFusion's simplifier, of whose rules about 150 uses were tried |
| restatements: one value or several, first of a key, constants in an order, ranked limits, differences of times | kept |
| window totals, as-of bounds | kept |
| series order, its windows, seams and aggregate; sorted windows | kept |
| fusion: programs, steps, runs, look-ups, top-k, unions | kept |
| interval joins | kept, on hand-written and generated joins. `EXPLAIN` does not show them, so it was not confirmed which joins used one |
| bulk aggregates and sorts | kept on reading. Their spill to files was not run, and nor was anything else short of memory |
| low-memory quantiles and distinct counts | kept on reading and a few queries, for which it was not confirmed that they took that form |
| pruning by bounds, pages and Bloom filters; the decoder; the Parquet writer | kept; the decoder now clears a NaN's sign |
| the cache on disk | read only |

Not done: comparing with Postgres, time travel beyond two queries, queries that race with writes, summaries that 674a16c wrote, and a second run of the
generated queries after this round's fixes. Those have the project's own tests.
