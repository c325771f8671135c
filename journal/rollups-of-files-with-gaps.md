# Rollups of files with gaps

## The problem, and how we knew

Between `d81a1c9` and `54eedb8`, `fields-season-empty-disk` went from 6.4-8.4 MB to 12.7-14.4, and dashboards fetched 34 to 65% more. We listed the requests of one run of `655e372`, in which that question took 9.8 MB.

    apiary-lab farm --dense 3h --thinned-to 1h --files 1000 --loaders 6 --acts probes,corpus --only farm- \
        --asked-every 30s --check-for 10s --limit 12s --trace FILE

| what it fetched | MB |
| --- | --- |
| the raw rows of two settled files | 4.1 |
| rollups of files | 2.6 |
| rollups of packs | 0.9 |
| new rows, late rows and ragged ends | 1.8 |
| the ledger | 0.4 |
| the index of packs | 0.02 |

**We had suspected the new index, mixed rollups and requests that are sent twice, and the trace cleared them.** Second copies took 0.03 MB.

The two files had no rollup by hour and field. A rollup's cells were estimated as if every field had rows in every hour of the file's span. One file had 36 days' worth of rows in a span of 64, and the other 7 in 26.
So a cell seemed to stand for 12 rows or 5, where 16 are needed and a full hour has 21. A pack has only the rollups that all its members can give, so the pack of five months lost that rollup too.

The estimate did not change between the two commits. Which rows share a file depends on the order in which loads and merges end. **We did not show why such files were commoner at `54eedb8`.** `1a0ca97` and `3e68e5d` changed how a backlog is merged.

## Options

| | |
| --- | --- |
| count the cells by hashing | Not built. It takes a hash of each row for each granularity and prefix, for up to three orders of dimensions |
| ask for fewer rows in a cell | Not built. Summaries would grow for every table, and a longer gap would still defeat it |
| **count the rows of each hour** | Kept. No hour has more cells than rows, so the estimate is still an upper bound. It needs no further pass |

## Measured

In a copy of that bucket, the new code wrote the two files again, for a `DELETE` of 53 rows from each, and upkeep then ran for twenty minutes and made the packs again. The original had no such further upkeep.
Each question went once to a new node of `655e372`, with no ingest. The figures are MB of footers and pages, without the ledger. There are no waits, and the farm run was not repeated.

| | before | after |
| --- | --- | --- |
| hourly moisture by field, for six months | 8.0 | 4.5 |
| one crop's degree days in local time, for five months | 4.6 | 1.0 |
| four readings by field and hour, for 15 days of the larger file | 8.2 | 2.5 |
| the same for 12 days of a file that had its rollup | 2.1 | **3.1** |

The last question lost. By the code, it now reads the pack, and the choice between a pack and its members counts the cells that are fetched in vain, but not their columns.
Files that are already stored keep their rollups until they are written again.

## What is left

- One sensor's season took 8.0 MB, and 7.1 of those came from five files of 210,000 to 240,000 rows. They are too small for a copy by series, and none of their pages was skipped.
- A file with four thinned weeks and some dense hours cost 1 to 3 MB at a ragged end. That was 13% of the bytes of routine questions and dashboards. The planner takes a file's rows to be spread evenly.
- A file of 72,000 late rows spans two months in one row group, and cost most questions 0.3 to 0.5 MB.
- A rollup of under 256 KiB is fetched whole. Three to five of those cost a question about today 0.6 to 1 MB.
- A pack still lacks any rollup that one member cannot give.
