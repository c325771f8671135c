# Scans off their cliffs

## The problem

Ten scans were written by someone who had not seen their plans, and seven would have passed 60 s on the whole farm. Halos mended two. The rest had three causes:

- A `WITH` that is named twice and has a mean of floats was not spread at all, so one board fetched 25 GB.
- What a first pass found went whole to every task, and only up to a million rows. Beyond that, raw rows moved.
- Three unrelated limits on rows chose among plans, so a query had a good plan on a slice and a bad one at full size.

Fifteen more scans were model-written before their plans were seen, to find out whether the remedies are general.

## What was built, and what each part gains

These are **estimates** for 700 boards in 40 sheds, in seconds, from plans over the entries of six months (`distributed/tests/farm_scans.sql`). None has been timed at that size.
"As written" is the same build's plan without two passes, parcels, shifted tiles or a wide shuffle. The older build took two passes for `deepest-drawdown`, so it was not that slow.

| the change | scan | as written | chosen |
| --- | --- | --- | --- |
| a `WITH` is a stage | `deep-follows-shallow` | 34 minutes on one board | 47 |
| | `air-leads-soil`, `most-stressed-field-of-the-day` | on one board | 16, 9 |
| and a shuffle among 256 tasks | `warmer-than-yesterday` | 34 minutes on one board; 45 among 64 | 39 |
| parcels | `off-the-fields-minute` | 621 | 34 |
| | `wetter-than-that-hour-last-week` | 994 | 11 |
| | `wetting-while-the-pump-runs` | 598 | 10 |
| and totals of any number | `off-the-field-median` | 185 | 31 |
| | `deepest-drawdown` | 165 | 18 |
| and as-of joins by four hours | `drying-power` | 1,397 | **74** |
| | `soil-against-the-farms-wind` | 3,634 | 16 |
| rankings by counts | `heat-when-driest` | 813 | 23 |
| | `driest-of-its-crop`, `humidity-in-the-hottest-hundredth` | 1,293; 9,064 | 15; 18 |
| and parcels | `salt-by-moisture-quartile`, `soil-furthest-below-air` | 545; 488 | 34; 39 |
| a running mean as a sum and a count | `above-its-days-mean-so-far` | 111 | 15 |
| shifted tiles | `same-second-yesterday` | 299 | 29 |
| a reading as the key of islands | `longest-flat-line` | 14 | 3 |
| nothing | `rain-so-far` | **165** | **165** |

Making one shuffle of two, where both have the sensor among their keys, took `heat-when-driest` from 25 to 23, `deepest-drawdown` from 21 to 18, and the quartiles from 44 to 34.

These were **measured,** once each, on real nodes of 640 MiB and two threads. The machine's load was from 60 to 180, so there are no times. Bytes include some of the nodes' own upkeep.

| | scan | before: CPU s, MB up | after |
| --- | --- | --- | --- |
| 4 nodes at one site, 50 hours at a reading in 6 s | `heat-when-driest` | no answer in 90 s, after 40 of CPU | 3.8, 2.3 |
| | `drying-power` | 22, 108 | 15, 1.9 |
| | `soil-against-the-farms-wind` | 10, 103 | 5.9, 0.3 |
| | `same-second-yesterday` | 74, 0.1 | 16, 0.1 |
| | `soil-furthest-below-air` | 54, 0.3 | 20, 44 |
| 6 nodes at three sites, 5 days at a reading in 40 s | `humidity-in-the-hottest-hundredth` | refused as too large | 1.3, 0.2 |
| | `driest-of-its-crop` | refused as too large | 2.1, 1.0 |
| | `warmer-than-yesterday` | 41 on one node, 0 | 24 on six, 56 |
| | `deep-follows-shallow` | 5.6 on one node, 0 | 15 on six, **104** |

The last is a loss on thin links: there a minute has little more than one reading, so the totals are as many as the rows. A query that holds rows therefore stays on its node if that is estimated to be twice as quick.
Between once and twice it is spread, and can be slower than it was.

## Options

| question | option | verdict |
| --- | --- | --- |
| rows that are read twice | Run the `WITH` twice on the tiles. | The last digits of a mean would differ between its readers, which the dialect promises they do not. |
| | A stage, and a shuffle for each reader. | Three uploads: about 80 s for `warmer-than-yesterday`. It is what remains when the readers share no key. |
| | **A stage that is stored by a key which its readers share.** | One upload. |
| the small side of a join | Download stretches of all series instead. | 92 s for one station's wind over 90 days, against 16 with parcels. |
| | Buckets by the day, modulo their number. | The first and last tile reach to the ends of time, and would fetch every bucket. |
| | **Equal stretches over the scan's main times, with the two ends open.** | A tile's buckets are neighbours, so it makes one request of each producer. |
| a ranking | Shuffle by series and range of value. | It spreads a busy sensor, but uploads every row. |
| | **Counts by value.** | The counts do not grow with the rows. It needs readings that repeat. |
| the choice | An estimate within each rule. | A join that is cheap only with parcels would look dear before the rule that sends them. |
| | **Cut whole plans, and compare.** | The asked node cuts up to seven plans, and only while the best is over 6 s. For six months that took 0.2 to 0.7 s, where a plain scan takes 0.1. A task now plans once, where it had planned up to three times. |

## What went wrong

- **Copies of a hash join share their small side.** DataFusion keeps it across new children, which did no harm while every copy had the same one. With parcels each tile was joined to the first tile's rows. The generated queries found it on their second seed.
  A join also keeps that side for as long as it lives, so each turn now runs a copy that is dropped.
- **The node that answers may hear of a stage before it hears of that stage's input.** It would then have run a small `WITH` a second time. This was found by reading.
- More seeds found an older fault: a merge join could not test `EXISTS` on a time, since DataFusion compares no times with a zone there.
- **Counts of series came from the table's largest file, even if that had no copy yet.** One large file that waited for upkeep then ruled out every plan of two passes.
- **Taking unknown keys for as many as the rows** made `GROUP BY sensor, ntile` cost hours in both plans, and hid the difference between them. Estimates now guess. Choices that could run a task out of memory do not.

## What is left

1. `drying-power` sends each row of wind to the 32 tiles of its day, which is 50 s of downloads.
2. A running total of what a `lag` has found still downloads whole series. The `lag` would have to be carried from day to day too, in a third pass.
3. A ranking by an unrounded reading sorts each series in one task, however busy it is.
4. A `WITH` with a row for each reading, such as a moving average, is uploaded whole. If all its readers are on the same tile, each task could hold its own part.
5. The speeds are fixed. The two passes of `ntile` took about 350 ns a row on a busy machine, where the estimate has 140, and no one function has a tenth of that.
