# Questions about every series, or about one of many

## The problem

    apiary-lab series --hours 168 --askings 2
    apiary-lab series --series 1000000 --hours 22 --askings 2

One run each of `d81a1c9`, on three nodes of 640 MiB behind `rural`, with no ingest. All 36 answers were right. **The machine's load was 200 to 250 on 32 cores,** so trust the bytes and not the waits.
The number of series and their density are true. The length is not, and the backfill is days late at most. Cells are the longer wait in seconds, and the larger fetch in MB.

| | 200,000 series, 22 files | a million, 40 files |
| --- | --- | --- |
| latest of one device | 0.9, 3.4 | 1.6, 15 |
| latest of one metric, for every device | 1.1, 1.9 | 22, 67 |
| silent devices | 1.2, 5.9 | 92, 144 |
| an hour of one device | 0.4, 1.3 | 0.7, 4.2 |
| metrics by the hour | 0.3, 0.2 | 0.2, 0.0 |
| one device by the hour | 13, 70 | 3.5, 35 |
| one device by the day | 0.8, 6.0 | 0.8, 6.9 |
| each device's mean | 0.5, 3.1 | 10, 5.1 |
| the same since some minute | 4.0, 12 | 21, 51 |

We read three causes from the code.

1. A question about every series reads a row for each from every top pack and every loose file, and reads raw the files that have no latest rows. That grows with age too, to some thirty members.
2. A shard with over 1,024 values had no filter, so a question about one device opened every shard.
3. At 200,000 series a file had too many runs to get a [copy by series](series-copies.md). So one device's hours read every row group, at about 200 KB each.

## What was built

| change | what it gains by itself | test, in `many_series.rs` |
| --- | --- | --- |
| cumulative packs | The latest rows of 12,000 series come from one object, for 10, 12 and 20 files. Before, they came from each pack and from the rows of two to four files. | `the_latest_rows_of_every_series_are_read_from_one_cumulative_pack` |
| the range of each shard in the index | One device opens one shard, of three or more. | `one_series_opens_one_shard_though_each_has_thousands` |
| runs in four bytes, and at least four million of them | Such a file has a copy, of which one device takes a page of each column. The copy costs storage and a merge's time. | `a_file_with_one_row_of_a_series_in_each_slice_has_a_copy_by_series` |

**The two runs above were not repeated with these changes.** The machine could not build an optimised program in the time that we had.

A cumulative pack is made only where it spares 250,000 rows, so the farm has none. There it would change the index every quarter of an hour to spare 50,000 rows.
It has two tiers because the newest files are soon replaced. With one, each merge would have all thirty members read again.

## Weighed and not built

| | why not |
| --- | --- |
| hours by series in packs, at six rows a cell | A cell takes about as much as its six rows, so summaries would again be as large as the data. |
| copies for a million series | A file has three rows of each, and a copy has a base for every series. It needs an order by device alone, on which windows cannot rely. |

## What is left

- **One device by the hour still opens every file,** three for each day at 200,000 series. At a million it reads Parquet. Months of it need copies that span many files.
- A range that begins within a file reads that file's rows, for every series.
- One device by the day opens a pack for every three weeks or so, since no rollup is made from more than 160 MiB.
- Silent devices at a million are still a million rows to group.
