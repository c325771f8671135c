# Tiles on cards, and shuffles that are left out

## The problem

A twentieth of the farm took 312 s for a cold correlation, and a ranking of three hours had not ended at 90 s. All links together carry 500 MB/s down and 76 up.
So a long scan must find its rows on the cards, and must not upload them. Running sums and `RANGE` windows ran as four tasks that each read every file.

## What to place

This is arithmetic, for three columns of six months on 700 boards. The copy by series is made for each file, has an index of 14 KB, and stores 32 shares apart.

| unit | a board reads | fullest board | needs no download | with few series |
| --- | --- | --- | --- | --- |
| 1/700 of the series, for all time | 13,105 indexes (183 MB), and 39,000 ranges of 2 KB | at best 4 sensors, where the mean is 3.6 | everything that is by series | most boards idle |
| **1/32 of the series, for a day** | 600 indexes (8 MB), and 1,800 ranges of 42 KB | 9 tiles, where the mean is 8.3 | all that looks a bounded way in time | spread by days |
| a whole file | 19 indexes | about even | the same, but `lag` has 72 times the boundaries | spread by files |

We first chose whole series, since then no window needs a download. With a copy for each file, the indexes and the small reads make that slower for *every* scan. It would need each day's
copies merged, and every board would have to be sent its part of the live tail. So we built tiles, and did not build or time the other two.

A tile has two holders by rendezvous hashing, which needs no stored map and moves the least. In `placement.rs`'s test, with 5,824 tiles on 700 boards, the first holder alone gives the fullest board 19 tiles.
Choosing between the two gives it 9, and 9 still with a shed away. A node that is away must go on counting as a holder. Otherwise the third choice is given tasks before it has the rows.

## One rule for shuffles

A shuffle is needless if the scans below it are shared by any one of its keys. The cutter follows each key down to the scans, so there is no rule for islands, rankings or self-joins.
Whole series are downloaded, at 1.4 bytes a row over 500 MB/s, where a shuffle uploads 3.7 over 76: that is 17 times quicker. So it wins unless under 6% of the rows are left to shuffle, which we only guess.

## Measured

32.4 million rows (2,500 sensors, three days, nine files with copies) on 12 nodes of two threads in four sheds, on `rural`, with kept partials off and no ingest. Both builds had the copies,
neither had paced transfers, and neither was fully optimised. The machine's load was about 150. Each figure is one run, in the order shown, so trust the bytes more than the waits. Wherever both builds answered, they agreed.

| question | the change that it shows | before: s, MB down, MB up | after |
| --- | --- | --- | --- |
| `corr` by field, the first scan | placement | 4.2, 39.8, 0.6 | 3.7, 2.4, 1.0 |
| `lag` | placement | 4.5, 46.5, 1.2 | 2.3, 1.2, 0.8 |
| a `RANGE` frame | margins: 24 tasks, where there were 4 | 8.5, 135, 0.02 | 3.3, 9.5, 0.06 |
| self-join on sensor and time | no shuffle, by tiles | over 75, 41, over 424 (asked last) | 2.9, 0, 0.04 |
| islands | no shuffle, by series | 23.6, 131, 61 | 5.8, 56, 0.06 |
| `ntile` by value for each sensor | the same, with the series still cached | 45.2, 7.7, 172 | 3.1, 0, 0.04 |
| `corr`, 4 s after a shed was stopped | second holders | | 4.9, 5.6, 0.6 |

`ntile` for each *field* must still shuffle. It uploaded 239 MB in 42.6 s, within 4% alike on each shed. That is 75% of the uplinks over the whole query, which includes its reading and sorting. The aim was 80%.
On the farm, 44 relays on random boards would put about four in one shed, and use 28% of the uplinks. They are now dealt shed by shed, but we have not run a stage that wide.

## What it costs

Those nodes fetched 123 MB ahead in 2,166 requests. A swarm now downloads each copy twice even if nobody ever scans it. For the farm, by arithmetic, at 7 bytes a row:

| | a board a day | the farm's month |
| --- | --- | --- |
| tiles | 4.3 MB on average, which is 47 MB on one day in eleven | 1.8 million GETs, $0.72; 91 GB, $8 |
| looking at seven tables, at about four requests a look | about 630 requests | 13 million GETs, $5 |

## Jobs

A job carried each table's whole list of files and the index of its packs: 1.98 MB, which each node parsed for each plan. It now has a reference to the manifests, and the packs only if it reads some.
On the farm run's table of 13,105 files, a job of 55 days took 1,920 KB before. One of an hour now takes 7.8 KB, after 70 small commits had been made. Neither form is pruned by time.
Before those commits, on the bucket as an older build had left it, the job of 55 days took 4,390 KB, since there were no stored manifests to refer to.
A task still prunes and deals all the files of its scan for itself, from statistics that its worker keeps.

## What went wrong

The tests of sharing by time gave their table statistics that could not be parsed. So they had always run with one stretch, and no boundary between tasks. They pass with seven.

## What is left

[A later entry](scans-at-full-size.md) takes these up.

- **Whole series are not on the cards.** Islands over six months of every sensor would download 53 GB and 64 times all the indexes: about 160 s the first time, in some 3 million requests.
  Running sums could carry each tile's total forward in a second pass. Rankings and as-of joins need the merged copies above.
- A task that is taken over is read from the store, although its tiles each have a second holder. It would have to be split among them.
- A scan of one sensor gives a task to every holder, though 31 in 32 find nothing.
