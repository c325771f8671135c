# Slices of a minute, and packs of every grain

## The problem, and the guess that we checked first

On the whole farm a routine question made 145 requests and fetched 4 MB for an answer of 3 kB. A model said that most of the tail would go once fine buckets were packed,
and little with shorter slices. It took a routine question to read at most 16 objects and 1.3 MB of rows after that.

**The counts say the opposite.** In dense hours, 73% of a routine question's bytes were raw rows, nearly all of them at its ragged ends. Packs and the files' summaries were 0.6 MB of 2.3.
Packs of two hours already had five minutes of each sensor, which came to just under the old limit of 131,072 cells. With every grain packed, 43 of 110 questions still read over 1.3 MB of rows, and 9 over 16 objects.

## How it was counted

The routine questions, look-ups and value questions of `tuning.sql`, `farm.sql` and `probes.sql` each went to a node that had just started with an empty card, with no ingest.
The figures are its GETs of data files, summaries, copies and packs, so **the ledger and the newest files are not in them.** Those were 67 requests and 0.7 MB at the median of a farm run.
Each answer was compared with that of `49dae4aa` on the same rows, and none differed. The machine's load was 80 to 190, so there are no waits.

- *A day* is the farm's slice of six months with 26 dense hours, as `49dae4aa` loaded it, before and after its newest 19 packs were made again. Its files keep their slices, so it shows the packs alone. Periods were shortened to lie in the dense hours.
- *Six hours* is `history load --span 6h` by each build. It has three packs of one height, so it shows mostly the slices.

FIGURES

## Slices

A ragged end is one row group of every sensor, at 2 bytes a row for the time and 1 for a rounded reading.

| a file of 15 minutes | five minutes | one minute |
| --- | --- | --- |
| size | 33.6 MB | 34.7 |
| tail | 60 kB | 170 |
| an end, for all fields and one reading, with the tail | 2.26 MB | 0.63 |
| its summaries, and its copy by series | 8.3 MB, 21.9 | the same |
| a scan or a `lag` of four hours, which read the copies | 1,500 requests, 42 MB | the same |
| five raw minutes of all sensors | 4 requests, 5.8 MB | 8, 2.8 |
| **a raw hour of one field** | 58 requests, 1.0 MB | **212, 2.5** |
| CPU to tidy 5.9 million rows, by `apiary-lab ingest`, once each | 12.4 s | 13.1 |

So an end costs a third or a quarter, and not a fifth: the tail is paid too. The price is in questions that read one field's rows for hours, since each slice has a page of that field.
Pages of such files have 8,192 rows in place of 16,384. By arithmetic that halves what the field loses, for 40 kB of the tail. No other size was tried.

A merge decides from its census of times. A minute is a slice if half of the span's rows lie in minutes of 65,536 rows, with 12 for each series. The series are counted only then.

| weighed, and not built | why not |
| --- | --- |
| minutes in every span of one or two hours | A table of 200,000 series would name them all in every slice, and one of 15,000 rows a minute would have runs of six rows |
| minutes from 32,768 rows, which takes in the farm's `metrics` | Its ends are 0.4 to 0.7 MB, and a file of two hours would have 120 row groups. We reckon a gain of 0.25 MB for some questions, and a loss for the rest |
| row groups of five minutes, in order of minute within | Scans would make no more requests. But whole minutes could no longer do without their time column, which is two thirds of the bytes |

## Packs

Bands and flags multiply cells: two times by sensor, and five to eight times by field. So it is the *lean* rollups, with one cell for a bucket and a series, that climb: fine ones while the pack spans 2,048 of their buckets,
and hours and days while they are made from 480 MiB. Counts are packed by the same rule.

| a pack of 16 hours gains | cells | MB | shards |
| --- | --- | --- | --- |
| five minutes by sensor | 469,000 | 54 | 6 |
| minutes, five and fifteen by field | 116,000, 23,000, 7,000 | 20 | 4 |
| counts | 2.4 million | 1.3 | 6 |

One sensor's day by five minutes went from 24 objects, 60 requests and 1.8 MB of packs to 5, 20 and 0.35. A field's probes by five minutes went from 11, 44 and 1.5 to 5, 21 and 0.4.
Hours by sensor should now reach packs of six weeks, at about 330 MB of sources. **No table that long and dense was made, so that is arithmetic.**

| cost, at the farm's density | before | after |
| --- | --- | --- |
| packs of two heights, a day | 0.61 GB | 1.01, which is 4.7 kB/s more of the uplink |
| a pack of two hours | not measured | 8 to 11 s of CPU |
| a pack of 16 hours | not measured | 25 s, and the node's peak was 393 MiB of 640 |
| their descriptions in the index, each height compressed by itself | 0.66 kB and 6.3 | 0.79 and 12 |

The index of six months may thus grow by half, less whatever the shards' filters of neighbouring packs have in common. A node reads it whole only when it starts.

**A large field no longer spoils the shards.** They go by the first dimension in which no value is too large for one. The largest field would soon have been, and shards by sensor each have every field, and are each merged from every page of their sources.
A value may now have up to four shards, which go by time.

### What went wrong

- **Small rollups made most questions worse.** A lean rollup of quarter hours by field has 960 cells in two hours. That is 200 kB, so it is fetched whole, and it displaced the hours, of 54 kB, as "tiny anyway".
  Half of the routine questions fetched 0.3 to 0.6 MB more. Fine lean rollups of under 2,048 cells are no longer kept where another will do.
- We expected the fine packs to be the main gain. They change about one routine question in twelve.

## Old buckets

A pack has an *edition*, and the node that tends the table makes older ones again, one at a time, and rests four times as long. Sharing that with the swarm would be quicker, but every board would read the jobs.
On the slice of a day, 19 packs were made again and no data file was written. Six months of the farm have 2,500 packs, which we reckon at two to five days, with the newest first.

- A replaced pack still holds, unlike one whose files have gone. A seldom-asked board would have found its parts deleted, and dropped its whole index. So they stay for as long as an index may be used. If the node restarts meanwhile they go early, which costs only time.
- The index describes the newest packs first. A new pack far down changes the members of old ones above it, so each board would have read the whole index for each. Those now move to the front with it.

## What is left

- **Two ends are still 1.3 MB,** of which the time column is half and the tails a quarter. The copy by series stores the same times in under a third of the room.
- Summaries and packs of under 256 KiB are fetched whole, with all 60 columns. They are most of the bytes of questions without ragged ends.
- A question by sensor has no rollup by the minute, so its ends are up to five slices. With an unrounded reading that is still 9 to 12 MB.
- A file of late rows is one row group in order of series, so any end within its days reads all of it: 0.1 to 0.3 MB here. By the policy, long ingest leaves up to fifteen small ones. No run was long enough to show that.
- One field's raw rows cost more than they did.
