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

| routine questions | n | MB: median | mean | p90 | worst | requests: median | p90 | worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| a day, before | 110 | 1.40 | 2.26 | 4.8 | 20 | 24 | 59 | 365 |
| with the packs | | 1.37 | 2.35 | 4.9 | 20 | 22 | 52 | 321 |
| six hours, before | 102 | 1.05 | 2.20 | 4.4 | 21 | 22 | 39 | 101 |
| with slices and packs | | 1.03 | **1.46** | **2.2** | 12 | 20 | 44 | 102 |

Raw rows fell from 1.77 MB to 0.89 on average. Look-ups (0.7 MB, 16 requests) did not change, nor did value questions by the packs.
**All these figures are from before [small rollups were left out](#what-went-wrong),** and were not taken again.

One farm run of each build, with `--dense 5h --thinned-to 1h --files 0 --sheds 1 --gateways 2 --asked-every 17s`, **shows no gain at the median.** Most of its ends lie in thinned files or in the newest ones.
DuckDB checked 87 and 88 answers, and none was wrong. `last-five-minutes-peak/2` timed out in both: it reads the minutes of the whole history.

| medians: rounds, requests, MB | before | after |
| --- | --- | --- |
| look-up | 4, 86, 1.1 | 4, 89, 1.2 |
| routine | 4, 102, 1.8 | 4, 98, 1.7 |
| value | 5, 130, 3.9 | 5, 120, 3.8 |
| dashboard | 7, 305, 6.5 | 6, 321, 6.2 |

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

Bands and flags multiply cells: two times by sensor, and five to eight times by field. So it is the *lean* rollups, with one cell for a bucket and a series, that climb, while the pack spans 2,048 of their buckets.
Counts are packed by the same rule.

| a pack of 16 hours gains | cells | MB | shards |
| --- | --- | --- | --- |
| five minutes by sensor | 469,000 | 54 | 6 |
| minutes, five and fifteen by field | 116,000, 23,000, 7,000 | 20 | 4 |
| counts | 2.4 million | 1.3 | 6 |

One sensor's day by five minutes went from 24 objects, 60 requests and 1.8 MB of packs to 5, 20 and 0.35. A field's probes by five minutes went from 11, 44 and 1.5 to 5, 21 and 0.4.

| cost, at the farm's density | before | after |
| --- | --- | --- |
| packs of two heights, a day | 0.61 GB | 1.01, which is 4.7 kB/s more of the uplink |
| a pack of two hours | not measured | 8 to 11 s of CPU |
| a pack of 16 hours | not measured | 25 s, and the node's peak was 393 MiB of 640 |
| their descriptions in the index, each height compressed by itself | 0.66 kB and 6.3 | 0.79 and 12 |

The index of six months may thus grow by half, less whatever the shards' filters of neighbouring packs have in common. A node reads it whole only when it starts.

A node of 256 MiB loaded a dense hour and made two packs, with a peak of 209 MiB.

**Hours by sensor do not climb further.** Six weeks of them are about 330 MB, in which the largest field is too large for a shard. The shards would then go by sensor, so each would have every field, and be merged from every page of its sources.
Commit 10af670d raised their limit to 480 MiB, and let a value have up to four shards. Its test had right answers, but did not find that field in two to five shards. We did not learn why, and took both changes out.

### What went wrong

- **Small rollups made most questions worse.** A lean rollup of quarter hours by field has 960 cells in two hours. That is 200 kB, so it is fetched whole, and it displaced the hours, of 54 kB, as "tiny anyway".
  Half of the routine questions fetched 0.3 to 0.6 MB more. Fine lean rollups of under 2,048 cells are no longer kept where another will do.
- We expected the fine packs to be the main gain. They change about one routine question in twelve.

## Old buckets

A pack has an *edition*, and the node that tends the table makes older ones again, one at a time, and rests four times as long. Sharing that with the swarm would be quicker, but every board would read the jobs.
On the slice of a day, 19 packs were made again and no data file was written. The node was restarted after most of them, to skip the rests. Six months of the farm have 2,500 packs, which we reckon at a week or more on a rural uplink, with the newest first.

- A replaced pack still holds, unlike one whose files have gone. A seldom-asked board would have found its parts deleted, and dropped its whole index. So they stay for as long as an index may be used. If the node restarts meanwhile they go early, which costs only time.
- The index describes the newest packs first. A new pack far down changes the members of old ones above it, so each board would have read the whole index for each. Those now move to the front with it.

## What is left

- **Two ends are still 1.3 MB,** of which the time column is half and the tails a quarter. The copy by series stores the same times in under a third of the room.
- Summaries and packs of under 256 KiB are fetched whole, with all 60 columns. They are most of the bytes of questions without ragged ends.
- A question by sensor has no rollup by the minute, so its ends are up to five slices. With an unrounded reading that is still 9 to 12 MB.
- A file of late rows is one row group in order of series, so any end within its days reads all of it: 0.1 to 0.3 MB here. By the policy, long ingest leaves up to fifteen small ones. No run was long enough to show that.
- One field's raw rows cost more than they did.
