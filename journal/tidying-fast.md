# Tidying a billion rows in two minutes

## The problem

An untidied table answers the main question some fifty times more slowly, so the wait after a bulk load is the first thing that a new
user sees. It was 189 s for a billion rows on 8 nodes. Once compaction also built summaries it was 534 s.

Reading the code gave two causes. Rollups were all merged from one set of cells, as fine as the finest grain and with as many
dimensions as the widest. A file that has minutes for the whole farm and hours for each sensor thus had a cell for each sensor and minute,
which in a thinned history is nearly one a row, and each went through the query engine seven times. And a node used one core for
its one heavy merge.

## The options

**For summaries**

- *Keep the engine's accumulators, and feed each rollup separately.* Each state would still be defined once. We reckoned 80 ns a row
  for each of three rollups, which is a quarter of the whole budget. Not built.
- *Plain loops*, with a rollup made from rows only if no finer one exists. Chosen. The states are now written down twice, so a test holds
  the loops to the definitions. The latest rows are found in the same pass, and only the places where they lie are read again.

**For using more cores**

- *Several merges on a node.* A merge takes a fifth of a node's memory, so there is room for one. Not built.
- *One merge on several threads.* Chosen: four sort the inputs, one merges while another encodes, and a file is summarised and
  checked while the next is written. They run at a low priority from their first instant, because short steps used to finish before
  they were demoted.

**For sorting.** Rows were compared as byte strings, some twenty times each. But a million rows have only a few thousand
series, so they are now dealt into groups and only the groups are compared. The tally of the inputs also shares their decoding.

**For skipping the second pass.** If a merge's inputs were chosen to fill one cell exactly, its output could stay. But late rows reach every
cell from days ahead, and would be left in sparse files. The first pass's pieces have summaries, so questions are quick by then anyway,
and in a backlog the first pass now always goes first.

## The result

`apiary-lab load` or `tidy` on `near`, with nodes of 4 threads and 1 GiB. One run each, timed from the last acknowledgement; merging begins during the load.

| rows | nodes | machine | before (7bd2c6b) | after |
| --- | --- | --- | --- | --- |
| 250 million | 8 | idle, 32 cores | | 41 s (8b65917) |
| a billion | 8 | the same | 534 s | 117 s (8b65917) |
| two billion | 8 | the same | | 193 s (8b65917) |
| 100 million | 3 | busy, with first claim on it | | 64 s, after a load of 34 s (ef8537f) |
| 100 million | 1 | the same | | 68 s, after a load of 73 s (ef8537f) |

On the busy machine a row costs about 1 µs of CPU in each pass, and no function has more than 6% of that. The largest node took
429 MiB. Three nodes gain little over one on so small a table: each pass is a handful of merges, and waits for the last. Encoding
a file is still one thread's work, and is what to take apart next.

## What the billion rows showed

The first table that was tidied this way, on a starved machine, had 7.8 million rows in four files that spanned months, and the main question
spent most of its time reading those raw. They were the late rows. A cell's small pieces looked like strays while the merge that
held the rest of it was under way, or had been queued for ten minutes. Cells now wait for both. Such files also had no hourly
rollup, because cells were reckoned as every sensor in every hour. They are now also bounded by the stretches of rows that are really there.

That diagnosis comes from the ledger and the code. We could not make the old policy leave strays in the simulated store, in three tries, by loading
and tidying. The cure is pinned instead by two tests that lay the pieces out by hand and ask the policy for its plan
(`crates/upkeep/src/compaction/tests.rs`); each fails if its half of the cure is taken out. Two loads of 100 million rows have since ended in 8 and 9 files; the billion was not loaded again here.

## A thousand columns

We had blamed the fixed cost of each column in the sorter. The larger cause was in the file writer: Parquet sets aside 72 KiB for each
dictionary, so a row group of a thousand columns was full before it had a row, and was closed after every batch. Beyond 128 columns, only text now has
dictionaries. On a busy machine, with a thousand doubles:

| | before | after (0889830) |
| --- | --- | --- |
| CPU to write 4,000 rows of CSV | 8 s | 1 s |
| bytes a row as written | 5,570 | 2,140 |
| tidying 48,000 such rows | not reached | 29 s, 324 MiB |
| tidying 120,000 rows with 995 columns empty | | 19 s, 335 MiB |

That is 200 to 400 ns a value, against about 170 for the farm's six columns. The summaries of the nearly empty table are twice its own 1.8 MB.

## What summaries cost

| table | summaries, of the data's bytes |
| --- | --- |
| 2,500 sensors at a reading a second: two files of an hour, 1.87 bytes a row | 5.5% |
| the history thinned to 100 million rows, a 400th of that density | 23% |
| 6 million rows whose series never repeat | 0.2% |

The last is 37% larger sorted than as it was loaded, since sorting by such a series scatters the times. It is better declared without one.

Under the farm's ingest at most 112,000 rows were without summaries at any version, in 15 minutes of `apiary-lab small`.
