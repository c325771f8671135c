# Searches in four rounds, and histograms by the day

## The problem

On the whole farm, searches for extremes took 15 to 43 rounds of requests, and one metric's percentiles fetched up to 55 MB.

## How it was counted

Each question went to a node that had just started with an empty card, and had read the ledger. A *round* is a request that began after the reply to another, with every reply held for 0.35 s. The ledger's rounds are not counted.
Bytes are those that the node's cache missed. On the busy machine a late second copy sometimes showed as a round, so each count is the least that its trace bears out. Every answer was the same from both builds.

- *Readings* is `history load --span 36d --dense 12h --thinned-to 2m --only-readings air_temp,battery`: 88 files, in packs of two heights.
- *Metrics* is eleven days of the narrow table at its true density: 512 million rows in 69 files, and packs of two heights.

**Neither has the farm's 17,600 files.** We did not reproduce 43 rounds; the most was nine. The farm's count is inferred from timing, and in a later run its chains were full of the board's polls for other jobs.

## What the traces showed, and what each change gains

| cause | change | question | rounds | MB |
| --- | --- | --- | --- | --- |
| `ORDER BY battery, ts` was also taken for the first row of each *value*, and raw rows were read to look for that | no such search is begun | `time-of-daily-high` | 4 → 2 | 1.1 → 0.9 |
| | | `lowest-battery-moment` | 4 → 2 | 2.8, the same |
| `value = max(value) OVER` was searched for all its ties, though only the first was wanted | it is picked among the times of extremes | `strongest-gust/2`, metrics | 6 → 2 | 12.6 → 1.5 |
| Days were ranked and then hours, by the first series column, and Parquet was read for a field | steps go by bytes, and by the copies' column; a copy is read only for the series that have a time in it | a shed's fifty lowest | 9 → 4 | 24.6 → 5.9 |
| | | each station's three gusts, metrics | 6 → 4 | 8.1 → 4.4 |
| | | the whole row of 30 fields' lowest | 4 | 16.5 → 2.6 |
| A ranking read the ragged ends of its range | it ranks whole buckets; this figure has the last change too | `co2-peaks`, metrics | 4 | 4.9 → 1.3 |
| | | the ten lowest voltages of ten dense hours | 6 → 4 | 18.5 → 2.8 |
| All days of all sensors were ranked | the ledger's bounds name the files | `hottest-ever` | 6 → 4 | 1.8 → 2.0 |
| A query that did not show the time was not searched | the search adds the time and the series to its own scan | five sensors and their values | a scan → 4 | 14.1 → 1.2 |
| The last rows' search read the far end of its range | that end is rounded to a bucket | `field-last-three` | 4 | 3.4 → 1.1 |

A search was also given up after 10 s, for a plan that reads far more. On the farm that made `hottest-ever` a job of 73 s beside stalled cards, and left `first-warm-soil` 60 MB of histograms. It now has no such limit.

The changes were built together, and each row is the question that its trace shows to depend on that one.

At first a copy that was chosen for a few series tipped a scan in series order into reading every copy, in passes: `field-last-three` took nine rounds. That choice now leaves them out.

| weighed, and not built | why not |
| --- | --- |
| from each sensor's days straight to the rows | A day is 96 files, so each wanted row would take 400 requests |
| fetch the rows around each day's extreme while the hours are ranked | The next best rows are seldom in the same file |
| the best few rows of each cell, stored | Another kind of summary, and every file written again |

## Histograms

A narrow table's counters have a new value in nearly every row. A file's histogram leaves series out only when it would otherwise be given up, so two counters were three fifths of its entries.
Merging hours into days then left over a third of them, and so no pack had days. One metric's months were read by the hour, from a shard or three of every pack of 32 hours: 0.37 MB a day, or 55 for 150 days.

Packs now also try a histogram by the day without such series, which a sample of the entries names. Packs above inherit what their members omit. Leaving them out of the files' histograms would have meant writing every file again.

| eleven days of metrics | requests | MB |
| --- | --- | --- |
| `farm-pump-wear`, ten whole days | 57 → 4 | 2.9 → 0.2, and 1.5 → 0.05 of tails |
| the same with two ragged ends | 91 → 46 | 4.7 → 2.4 |
| `store-too-warm` | 64 → 15 | 1.8 → 0.5 |
| a percentile of processor load by device | 122 → 40 | 11.3 → 4.6 |

The packs grew from 241 MB to 247. By arithmetic 150 days of `farm-pump-wear` are now 6 MB, of which the ends are 2.3.

## What is left

- A search takes six rounds if the cells of each series' hours cost over 4 MiB and the ledger cannot help: months of all sensors under a condition, or fifty rows of a large field.
  Each field's first reading beyond a limit took six here, and 4.8 MB in place of 7.5. By arithmetic the farm's `first-warm-soil` takes eight and 25 MB, where it took 63.
- A search for a value that many series pass through took six rounds and 7.6 MB in place of seven and 8.9, but 356 requests in place of 153.
- If the best values lie in a ragged end, as a falling battery's do, every series there that beats the whole buckets is read.
- One row of each group still reads its ragged ends, and so does a histogram, for an hour each. So does "was it ever": for an unrounded reading of every sensor that is 12 MB on the farm.
- Counts beyond a limit for every sensor (`salinity-alarms`) are unchanged, at 27 MB or more.
- Summaries of under 256 KiB are fetched whole, and are half of the bytes of several questions above.
