# A million series

## The problem, and how we knew

A file has summaries by series only if it has at most 400,000 series, and 16 rows of each. A million series that are read every ten minutes fill a file in under an hour, so
no file had any, and therefore no pack. `apiary-lab series` was written to see this. On `9a5ab5d`, with 18 hours of a million series, the latest reading of one metric timed out.

## The options

| | why not |
| --- | --- |
| no limit in files | A cell is as large as eight rows, and would stand for six. Numbering a million series takes 170 MB. |
| larger files | A board cannot merge them. |
| **packs made from rows** | Built. |

A file that lacks a summary gives its rows to the pack instead, each as a cell of one row. The pack's first shard shows whether that pays, so series that never repeat cost one try.
Shards were cut by a `GROUP BY`, whose memory grew with the series. They are now cut from a sample of at most 16,384 values, chosen by hash.

## Figures

    apiary-lab series --hours 72
    apiary-lab series --series 1000000 --hours 18 --askings 2

Three new nodes of 640 MiB, on `rural`, with no ingest. One device in fifty sent its first half after the table was tidy. Every answer was checked against DuckDB, and was right.
The number of series and their density are true. The length is not, and the backfill is days late and not weeks. Cells are the range of waits in seconds, and the most MB that an asking fetched.

| | 200,000: `9a5ab5d`, at a load of 200 | a million: this change, **hardly optimised, at a load of 300 to 500** |
| --- | --- | --- |
| latest of one device | 0.3 to 0.7, 1.1 | 0.5 to 1.1, 17 |
| latest of one metric, for every device | 0.3 to 0.6, 0.6 | 14 to 15, 41 |
| silent devices | 0.4 to 0.6, 1.5 | 3.2 to 6.9, 16 |
| an hour of one device | 0.4 to 0.7, 1.2 | 0.3 to 0.7, 3.8 |
| metrics by the hour | 0.3 to 0.5, 0.1 | 0.2 to 0.4, 0.5 |
| one device by the hour | 0.7 to 1.2, 6.8 | 0.8 to 1.6, 9.6 |
| one device by the day | 0.4 to 0.9, 1.4 | 0.5 to 0.9, 9.3 |
| each device's mean | 0.2 to 0.6, 0.7 | 2.8 to 4.1, 5.5 |
| the same since some minute | 0.7 to 7.9, 26 | 1.6 to 6.5, 9.8 |
| uploads of summaries, copies and packs, of the table | 53% | 41% |

On `8862165`, which [sorts large writes](bringing-a-history-in.md), the 200,000 series took 122 s of CPU to load and tidy, against 182, and their data was uploaded once, against 2.4 times.
Look-ups then took 0.2 to 0.8 s and routine questions 0.1 to 1.6, at a load of about 240. That is one run of 27 answers. The two runs did not alternate, and other changes lie between them.

## What is left

- **Questions about every series miss their targets at a million.** Up to seven files are in no pack, and are read raw. Each pack has a latest row for every series.
- **One device by the hour reads every file,** since an hour has six rows and no rollup. Over years that needs copies by series that span many files.
- A range that begins within a day reads that day's rows.
- The oldest pack of a table with a `retention` is not made from rows, since it is made again whenever a file expires.
- Nothing was changed for a table with 16 to 30 rows of a series in an hour. Its summaries are still as large as it is.
