# What a row costs to load and to tidy

The aim was a third of the CPU for loading and tidying, 250,000 rows a CPU second for line protocol, and fewer bytes for times that jitter.
**The first was missed by far: the cost fell by 10 to 20%.** The other two were met.

Figures are CPU seconds of one node of 4 threads and 1 GiB and of its children, from `apiary-lab ingest --nodes 1 --profile direct`, on a 32-core virtual
machine at a load of 20 to 160. The same run moved by up to 50% from one minute to the next, so builds were run in turn. "Before" is 932f5b6 and "after" is
the code of 81b8d32. The later build compiled the query crate incrementally, which may cost it a little. No waits were measured, and nothing larger than 20 million rows.

| | loading, before | after | tidying, before | after |
| --- | --- | --- | --- | --- |
| 10 million rows at real density, three rounds | 8.9, 9.1, 10.6 | 6.8, 7.0, 10.5 | 25.1, 23.9, 29.4 | 23.0, 19.4, 27.3 |
| 10 million, thinned | 9.5, 10.5, 13.4 | 7.5, 8.7, 11.5 | 42.2, 41.7, 48.0 | 33.1, 36.4, 38.2 |
| 20 million at real density, not in turn | 19.8, 18.6 | 16.6, 15.2, 15.8 | 50.7, 52.9 | 40.4, 40.1, 42.8 |
| 20 million, thinned, not in turn | 17.1, 16.9 | 15.0 | 73.4, 67.3 | 57.7 |

A node's peak was 220 to 390 MiB before, and 230 to 300 after.

## Where the time goes

A row of a bulk load is decoded from its body and encoded as it came. The first merge decodes it, sorts it, encodes it into a run, decodes it, and encodes it
into a file. That file is decoded to check it, twice more for summaries, and then in part for dimensions, latest rows and each histogram. A second merge
does all that but the runs again, for 65% of the thinned readings and about 20% of the dense ones.

| share of the merges' threads, by `perf` | thinned, before | real density, after |
| --- | --- | --- |
| summaries | 45% | 35% |
| reading inputs and making runs | 19% | 35% |
| merging runs | 9% | 12% |
| encoding the file | 15% | 9% |
| checking it | 5% | 7% |
| within all those: decoding Parquet | 17% | 28% |
| within all those: page faults | 10% | 10% |

## What was done

- **Encoders of our own** for numbers and text (f290de3). The `parquet` crate's writer was a quarter of tidying and a third of loading. It has no way to take a page
  of values at once, nor to choose how differences are packed. Headers, footers and other types are still its work, and a test holds our rows, statistics
  and page indexes to its own. The price is some 1,100 lines that we must keep.
- **Sorting a column at a time** (bd5afe5), and copying whole stretches when runs are merged.
- **Adding a stretch of values to a rollup's cell at once** (81b8d32). A division for each value had been a tenth of tidying.

## What failed

A second round numbered the groups as rows arrived, put numbers straight into their places, counted bands sixteen values at a time, and hashed short texts
as words (2c23a85 to 518da66). From the profile we expected 10% or more. In the same three rounds, tidying took 22.1, 18.1 and 26.2 s at real density, and 34.4, 40.9 and 38.3 s
thinned: 5% better and 5% worse. It was taken out in 711d51a.

Letting the allocator keep freed pages for 200 ms, not 10, gave 62 s against 67 to 73, for 70 MiB more at the peak. A small node cannot spare that.

## What three times would take

No function has more than a few percent, so tuning will not do it. These were weighed on paper only.

| | would spare | why not yet |
| --- | --- | --- |
| no summaries for pieces that will be merged again | a fifth to a quarter, thinned | Questions would be slow until the second merge, which can wait ten minutes. A merge cannot be sure that there will be one. |
| one long merge of a whole load, newest file first, so that late rows are in hand when their cell is written | the second merge | Merges would have to stream their inputs, and a lost one would lose far more. |
| keeping keys into dictionaries from input to output, and summarising from those | perhaps half of each merge | The sorter, the writer and the summaries would all change, and need the scan's decoder. |

The last two together might reach it.

## Line protocol

Each line was parsed three times, by a parser that tries each kind of value in turn. Its numbers were then printed, to be parsed once more for their columns.

| 2 million rows, in bodies of 5,000 lines | rows a CPU second |
| --- | --- |
| before | 71,000 and 52,000 |
| a parser of our own, which leaves numbers as text | 238,000 |
| also no trial decoding for a body of one table, long pieces for BLAKE3, and the new encoders (7300d01) | 336,000 and 284,000 |
| Arrow, in bodies of 250,000 rows, for comparison | 1,250,000 |

A body of several tables is still decoded twice, since one table's bad line must refuse them all. That was not measured; the second row is the nearest.
InfluxDB's parser stays as the judge in a test of 200,000 damaged lines. It also compares where each line ends, because [a request's key](points-without-keys.md) is made from that text.

## Times that jitter

Milliseconds of jitter are about 60 different steps from row to row, but in microseconds each takes 16 bits. Where one series ends and the next begins, a whole block takes
29 or more. Packed so, the values straddle bytes and zstd finds little. Parquet lets a writer use more bits than it needs. We modelled that on pages of real files:

| bytes a row (ns to decompress) | real density | thinned |
| --- | --- | --- |
| fewest bits, in blocks of 256 and miniblocks of 64, as it was | 3.00 (4.0) | 3.19 (5.8) |
| fewest bits, 128 and 32 | 2.63 (3.5) | 3.43 (5.8) |
| whole bytes, 128 and 32 | 2.02 (4.5) | 2.53 (5.7) |
| **whole bytes, 256 and 32** | 1.92 (5.3) | 2.28 (5.7) |
| always 64 bits | 2.03 (10.9) | 2.31 (18.3) |
| whole bytes, with the step back wrapping round so that it widens only its own miniblock | 1.68 (5.2) | 1.84 (10.9) |

The last has a "least difference" that is not the least, which the format does not promise that readers will take. Storing milliseconds would be smaller still, but
Delta asks for microseconds, and an older build would take such a file for damaged. Jitter that really is in microseconds can grow in whole bytes, so each chunk tries both on its first page.

In tidy tables of 20 million rows the readings' times went from 2.95 to 1.93 bytes at real density and from 3.15 to 2.28 thinned, and the metrics' from 1.81 to 1.10 and
from 1.66 to 1.29. The tables are 7% and 5% smaller. Four raw queries on a warm node took between 13% less and 8% more CPU on the new files, which is within the noise.
DuckDB and pyarrow read the same from both; the suite checks delta-rs and DuckDB. Spark was not tried again. Half of a reading's bytes are its one unrounded column, which is as it was.

## Wrong guesses

- That the Parquet writer, being the largest single item, was most of the problem. Making it twice as quick could never give more than an eighth.
- That a profile's small items add up. On this machine gains of 2% each could not be told from nothing, even together.
