# Fetching only the cells that a question needs

## The problem, and how we knew

[The farm run](the-farm-run.md) counts what each question fetches over a link of 12.5 MB/s. Five minutes of one sensor took 20 MB for an answer of 8 kB. One sensor's
hours for six months took 44 MB and 1,200 requests, for 4,300 cells of 10 bytes. "When was each battery lowest?" had fetched 596 MB when it was cancelled. The causes were:

1. Only whole column chunks had checksums, and a chunk has every sensor.
2. A pack's summary had to fit in memory, so hours by sensor stopped at about a day of the farm. Six months were some 200 objects.
3. A cell knew its minimum, but not when that was.
4. To open a file, a node fetched 1/128 of it: 310 kB of a 39 MB file whose tail was 71 kB, and too little of a histogram, which then took a second round.

## What was built, and what else was weighed

Only the choices in the second column were built. The others were ruled out by arithmetic.

| need | chosen | others, and why not |
| --- | --- | --- |
| verify a page | a table of checksums in the tail | Parquet's CRC in the page header: it covers neither the header nor the page's place, so another file's page would pass |
| find a sensor's page, when rows are by field first | 16-bit fingerprints for each page, in the tail. That is 5 kB a row group for 2,500 sensors, and one needless page in 26 row groups | Bloom filters by row group: each has every sensor. Fetching the sensor column first: 11 kB, but a round more, which is worth 1.2 MB |
| hours by sensor in large packs | shards by ranges of one dimension, with their filters in the index | One object for a week: 48 MB to hold, and a tail of 160 kB. Shards by a hash of the sensor: a field would be in all of them. An object for each reading: scans would have to zip objects |
| the time of an extreme | two more columns for each reading, in cells of 128 rows or more | Ranking days, then five minutes, then reading pages: six rounds, and 170 kB for each group. That remains for the top *n*, and for other columns of the row |
| the last valid reading | latest rows for each band | The search by rollups, which took four or five rounds |
| over 100,000 series | passes over a share of each slice, and combinations in a table of numbers | Merging the slices' sorted runs: no limit at all, but a reader for each row group |
| a file's description in the ledger | binary, in base64 | An object of its own: 100 bytes in the ledger, but a round more for every ragged end |

Packs were merged by `GROUP BY`. They now use the loops that build a file's rollups, which hold only their output.

## Figures

The table had 32 days of the farm run's thinned months and three of its dense hours: 2,500 sensors and 65 million rows. Each question went once to a new node that had only opened the table,
on a directory, with no swarm. `b37c959` read the same periods of its own whole slice, which has some 900 late rows more. The machine was at a load of 200 to 370, so we give bytes and GETs, and no waits.
GETs include about ten for the ledger.

| question | `b37c959`: MB | GETs | now: MB | GETs | by |
| --- | --- | --- | --- | --- | --- |
| five minutes of one sensor, all columns | 31 | 27 | 0.27 | 65 | pages, or the copy by series |
| one sensor's hours, 32 whole days | 6.5 | 198 | 0.22 | 39 | pages and shards |
| the same, with ragged ends | 7.1 | 200 | 0.26 | 47 | |
| each sensor's mean over two unaligned dense hours | 14 | 58 | 6.5 | 67 | |
| hourly moisture by field | 2.3 | 60 | 2.0 | 46 | |
| when each battery of one field was lowest | 76 | 322 | 3.4 | 76 | ranking, and reading only that field |
| the same of every sensor | 155 | 594 | 49 | 271 | times of extremes. Two ragged days are raw, since thinned hours have no times |
| each sensor's last valid moisture | 26 | 257 | 0.57 | 35 | latest rows by band |
| each sensor's fifth percentile of signal | 7.0 | 151 | 7.1 | 69 | packed histograms. Two ragged days are raw |

That build also had the copy by series, which serves the raw rows above. Before it existed, `apiary-lab farm --dense 2h --thinned-to 30m --files 0` gave 0.39 MB for five minutes of one sensor,
which is the gain of pages alone. All 269 of that run's answers were checked, and were right.

A sum is about 7 bytes of noise, so hourly moisture by field cannot take much under 10 bytes for each of its 520,000 cells. Bands add four fifths to those cells. We did not lower that.

## What it costs

| | before | now |
| --- | --- | --- |
| the tail of a thinned file of 39 MB and 24 row groups | 71 kB, of 310 fetched | 180 kB |
| its summaries | 36 MB | 37 MB |
| the summaries of a dense file | 10% of it | 15 to 28% |
| a file's summaries in the ledger, with their checksums | about 4 kB | 1.3 kB if dense, 1.8 if thinned |
| a pack of eight thinned files, which take 315 MB | not measured | 165 to 185 MB |

A pack is made again when one of its files is replaced, so a DELETE in old rows now uploads more. So does a load: while the table above was tidied, 1.3 GB of packs were written, of which 0.44 GB lasted.

## What went wrong

- **Passes repeated cells.** A rollup with no series column has every cell in every pass: 168,000 cells for 23,000 minutes. The tests had only rollups by series, and we saw it in the sizes of a loaded table.
  Those rollups are now built in the file's order.
- **A slice of over 1,048,576 rows** left its last few in the next slice's row group, so the passes of 180,000 series made 360,001 cells. A slice now begins a row group by the rows since the last one that did.
- **Dictionaries undo pages.** One page of a column of unrounded doubles fetched a dictionary of 1 MB. Summaries now end a dictionary at 64 KiB, or 12 KiB for a state. Data files still allow 1 MB, but
  compaction stores such columns without one. A reading with some 100,000 values would still pay it.
- **Five-minute rollups were missing after a load,** whose files have each sensor for only part of an hour. Cells were reckoned as if every sensor had every bucket. They are now counted, but the figures above are from before that.
- **-0.0.** SQL orders the two zeros as equal, so the first row with a cell's minimum may have the other sign. The stored time has a bit for that.

## What is left

- **A ragged end is one row group of every sensor.** Times and one reading take 3.3 bytes a row, so 750,000 rows are 2.4 MB at each end. Finer rollups cannot help, since a row group is in order of series. Only smaller times can.
- **A summary takes two rounds,** its tail and then its pages. A search for the last *n* rows or the top *n* adds two or four.
- **The latest row of every sensor** reads one object for each top pack and loose file, which is about twenty.
- **A file has no summary by series** beyond 400,000 series, or under 16 rows for each, and then no pack has one. Packs would have to be made from rows.
- **Summaries outweigh a sparse table.** Hours and days are kept at 16 rows a cell, and a cell is as large as 8 to 12 rows.
- **One node makes all packs,** with one thread.
