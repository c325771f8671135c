# Fewer cells, fewer entries, and less of the index

## The problem, and how we knew

On [the whole farm](the-whole-farm.md), value and routine questions missed their targets in the tail.

- Every board read the index of packs, of 3.6 MB, after each new pack. By the code, the node that packs read it every ten seconds.
- `salinity-alarms` took 19 to 28 MB on four sheds with 18 dense days, and 17 to 25 of those were packs' histograms.
- A count of distinct sensors by day took 25 s of CPU. We did not trace it, but a sensor's hour has about four cells: for its error codes, its NULLs and its status.
- `lowest-battery` [had gone from 10 MB to 39](the-final-timings.md).

The figures below are from seven dense hours and six thinned months, of 73 million rows in 48 files. Each question went once to a new node with no cache. The machine was at a load of 200, so there are **no waits**.
That load also left files that overlap by hours. The new build made the packs again, and the files' own summaries were the old ones. The answers that were compared between the builds agreed.

## The index

| option | |
| --- | --- |
| a binary encoding | Not built. File names and checksums do not compress, so it might halve the bytes, and every change would still cost them all |
| the low packs' descriptions in objects of their own | Not built. Each ragged end would take a round more |
| **frames, with the newest packs first** | Kept. A pack's description never changes, so a node reads the start until it knows every pack. There is no new kind of object |

With 2,000 packs in 2 MB, a node learns of one more from 4 KiB, and of twenty from 68. The node that packs reads it whole once an hour, to notice damage. A node that has just started still reads it all.
A small index is a little larger: 11 kB against 9, with the further rollups described below.

## A limit on a reading

We had thought that only the order of a histogram kept its pages from being skipped. But the bounds of floats were never believed in any summary, since Parquet leaves NaN out of them. Bands now show that there is none.
Each row group is then divided into five zones by value, which meet at 1, 5, 11 and 15 sixteenths of its pages. The two changes were measured only together.

| MB of packs | before | after |
| --- | --- | --- |
| `conductivity > 1.8`, which 191 sensors pass | 2.25 | 0.97 |
| `> 1.6`, 501 sensors | 2.25 | 1.12 |
| `> 1.4`, 761 sensors | 2.25 | 2.07 |
| one sensor's medians by the hour | 0.52 | 0.43 |
| one field's | 0.48 | 0.67 |

**We had expected four times less, and got half.** Each row group has a dictionary of its values, and gaps of under 32 KiB are fetched too. The first two questions made a fifth more requests.
One field's question lost because a histogram shrank below the size that is read whole. Zones of a whole object would spare those dictionaries, but a merge would have to hold its entries twice. They were not tried.

## One cell for each series and hour

Packs had a rollup that mixes bands only by field, and only if no flag came before it. They now have them for each prefix of the series, by the hour and the day. A flag within that prefix is stored as NULL, so the places of the dimensions stay as they are.

| MB of packs | before | after |
| --- | --- | --- |
| one sensor by the hour | 0.58 | 0.34 |
| sensors and mean signal by local day and model | 0.61 | 0.44 |
| sensors by day and model | 1.13 | 1.04 |

These include requests that were sent twice. The gain is meant for months of dense hours, and **was not measured there**, nor was the room that it takes.

A pack now takes the order of dimensions in which a series comes earliest, and not its first member's. Of the whole farm's 2,221 lowest packs, 262 began with `status`. One had 2,299 cells for its hours by field, where a pack that began with `field` had 363.

## The lowest battery

It took 41 MB and 860 requests here. The thinned months have 24 rows of a sensor a day, which is too few for times of extremes. Those files counted in full against reading the rest from rollups, so the query was searched.
The search read the named sensors from the copies, a page of 8,192 rows for each, and then the best days from Parquet. Up to 32 million such rows now count for an eighth where the query names its series.
A test shows that the plan changes. **The bytes were not measured again,** and we have not shown that this is what happened between `be0d481` and `53bbaa2`.

## What is left

- Quartiles by sensor handed each entry to the accumulator as a state of its own. Each run of a group is now one state, which was not timed. Three percentiles of one reading still keep three tallies.
- `count(DISTINCT sensor)` has an accumulator for each group. By the hour, over 9 million rows that each fell in another group than the last, it took most of the query's time.
- A copy is taken to cost a named series only that series' rows. It costs a whole page, which is ten times more for a sparse file.
- Raw rows, of ragged ends and of files that mix thinned and dense hours, were over half of the bytes of most questions here.
