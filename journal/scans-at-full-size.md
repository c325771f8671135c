# What scans would have moved at the farm's size

## The problem

[Tiles](tiles-on-cards.md) put rows on cards, but the corpus's scans had never been run on them. We ran them on 53 million rows, read their plans for 13,105 files on 700 nodes, and did the arithmetic for each.
All links together carry 500 MB/s down and 76 up, so every gigabyte costs 2 s down and 13 s up.

Another run, on 70 boards with their true share, agreed: 4 of 10 scans took over 90 s, while processors were a fifth busy and 72% of the bytes were Parquet.

The machine had a load of 60 to 240, and the new builds were barely optimised. Trust the bytes and the simulated waits. Each figure is from one run.

## Rows that were on no card after all

    apiary-lab farm --dense 6h --thinned-to 30d --files 0 --sheds 3 --boards 4 --gateways 2 --scaled-links --asked-every 30s --acts scans

| `battery-changes`, a `lag` over every sensor | MB of copies | MB of Parquet |
| --- | --- | --- |
| before | 72 | 66 |
| all files of a day in the same shares | 1.2 | 76 |
| and fresh rows as a stretch of their own | 2.0 | 53 |

It took 58 s before and 33 s after, on links of 23 Mbit/s. None of the 27 scans failed, and none of the answers that were checked was wrong. Scans now also skip the pages of a file that lie outside a task's times, which came after that run.

- **A file was cut into shares by its own size,** but a window cuts a day by its largest file. Files of 1.57 million rows fell on both sides of the threshold, so half of each was on the wrong card.
- **Fresh files have a few late rows,** so they began no stretch, and each holder of the last day fetched all of them. In this slice one row in 750 is of 1970 or 2036, which is harsher than the farm.
- **One field was read from Parquet,** which suits one node. By the bytes of [an earlier run](series-copies.md), 120 days would be 5.3 GB in 150,000 requests. Tasks now read the copies.
- **One sensor** gave a task to all 700 nodes. It now gives one to the holder of each day.

## Rows that were uploaded twice, or read by all

Each of up to 64 tasks that mend a window read the results of all 700 that had scanned, and so did their stand-bys: over 130,000 GETs. Relays now carry boundaries too.
Relays also copied every shuffled row, which halved the uplinks. They now leave large outputs where they are, and consumers make a request for each.

The exchange packs times and readings with the copies' codec. A time with jitter and one reading take under 2 bytes a row in the test. We did not measure the share of the uplinks again.

## A lost shed

| option | verdict |
| --- | --- |
| The stand-by downloads the task, as it did | 80 MB for three columns, and 365 MB for an unrounded one, on one shed's link |
| A task for each tile | Not built: eight times the requests of every scan |
| Two nodes mirror each other | Not built: without a choice of reader the fullest has about 15 tiles, and not 9 |
| Plan the query again without the dead | Not built: all the work is done twice |
| **The stand-by asks each tile's other holder for its part** | Chosen. It costs each holder a GET a second, in jobs of over 3 s |

Simulated on `rural`, with tasks of 80 MB on cards of 40 MB/s and no processor time (`crates/swarm/tests/jobs/parts.rs`):

| | 12 sheds of 3, links to match | 40 sheds, 700 nodes |
| --- | --- | --- |
| one scan after a lull, and the next | 5.7 s, 4.7 s | 6.5 s, 5.6 s; 26,000 GETs and 3,200 PUTs |
| three at once | 10.8 s | 9.7 s |
| those, losing a shed, without parts | 112 s, 717 MB | 61.5 s, 4,112 MB |
| with parts | 17.8 s, nothing | 23.6 s, nothing |

On real nodes (`--sheds 12 --boards 3 --acts lost-shed`, the same small data) a scan took 7.2 s before the loss, 15.4 s during it and 3.8 s after.

## Running counts

Whole series of six months are 53 GB, or 106 s of all links. Placing them on cards too would need merged copies, and a sensor that reads 25 times as often would still be one task.

| the count is | how it runs | passes |
| --- | --- | --- |
| only the label of a group, as in islands | Each stretch counts from zero. Only its first and last groups are merged afterwards. | 1 |
| anything else | The totals of earlier days are joined to a window that begins again each day. | 2 |

The second would serve for islands too. But a `lag` below it needs a third pass, and short islands are nearly as many as rows, so their groups could not be shuffled.
Both are shown by their plans at full size and by their answers. Neither has been timed on a large table.

Estimates took groups for a tenth of their rows, so a join of readings to their sensor's mean would have moved every reading. Tasks now count series and buckets.

## Empty disks

`--acts empty-disks` on that slice took 58 s, where the scan's 60 MB or so need 4 to 7. The nodes fetched 360 MB meanwhile, since they began at once to fetch all columns of their tiles again, and other questions were being asked.
Fetching ahead now pauses while a node's queries fetch, for up to 30 s at a time. A later run took 12.5 s and 76 MB, and kept the busiest link at work for 8.2 s: 1.5 times, where the aim is 1.25.
That run had a quieter machine, other changes and no act before it, so it does not show what the pause gains by itself.

## Not done, and why

- **Merging a day's indexes.** A task reads 600 of them from its card, which is a tenth of its bytes and a quarter of its reads: about 0.3 s. That does not pay for a new kind of object.
- **Waking sooner.** The first scan after a lull waits 0.9 s more at any size. Polling twice as often would cost the farm $290 a month.
- **Deleting kept partials.** A scan costs 700 nodes some seconds and $0.03, and a kept result one request, so they are not needless.

## What is left

1. **Late rows in fresh files.** The readers of the 128 tiles of the last four days each fetch much of the tail, up to 20 MB. Merges of level 2 should put late rows in files or row groups of their own.
2. **Rankings by value, as-of joins of two large sides, and one `lag` over another** still download whole series, or shuffle a few. For every sensor that is minutes. The corpus has such questions only of one field or sensor.
3. **Islands of equal floats** by two `dense_rank`s are sorted, and one busy sensor's month spills.
4. An unrounded reading is 365 MB a card, so three such scans at once need 27 s of reading.
