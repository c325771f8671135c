# Why scans fetched Parquet beside full cards

## The problem

In [the rehearsal](the-whole-farm.md), 44% of the bytes down the full links were Parquet, and a window over one metric was charged up to 750 MB. Its copies were on the cards.
All links of the farm carry 500 MB/s, and all cards 27,000. So the least that a scan can fetch is the live tail, and any other gigabyte costs 2 s.

We loaded four days on eight boards (`history load --span 4d --dense 1h --thinned-to 10500ms --as-live 1h`), read the plan of each scan of the corpus, and ran the first spelling of each with `--spread always`
once the cards were full. The figures are the boards' `apiary_cache_missed_bytes_total`, from one run on a busy machine. Those for the true size are arithmetic.

| question | MB before | after |
| --- | --- | --- |
| `pump-starts` | 17.1 | 1.2 |
| `gateway-reboots`, asked after it | 10.8 | 1.7 |
| `moisture-outside-irrigation` | 20.2 | 21.3, since its rows are too few here for the new rule |
| each of the 24 others | 2.2 at most | two were run again: 6.5 for `station-restarts`, which was the first to read the new tail, and 0 |

The tables had gained 85 s of live rows between the runs.

## Plans that gave up the copies

- **One pump has 9% of all metrics.** A scan in series order holds all rows that one device has in a file. It took those for 64 bytes each, and gave up *every* copy if they came to 64 MiB in any file.
  A metric takes 2 to 3 bytes in Parquet, so a full file has well over the 12 million rows at which that happens. But `device` and `metric` are held as runs, and the row really takes 16 bytes. Our own files were too small for this cause, so a test of plans shows it.
- **Passes were counted for the whole table.** Large files call for 32 passes, each of which reads the tail again, so a tail of 3% ruled the copies out. A task makes one pass over its tile. This is the cause in the table above.
- **Under two fifths of a file's time was read from Parquet,** as is right when both come over the link. The ragged minutes at the ends of 60 days' irrigations are some 600 row groups, or 0.9 GB.
  Tasks with cards now take the copies down to a fortieth. With under eight million rows they do not, since that would give a task to hundreds of boards to save a few megabytes.

## Tiles that would have been on no card

These were found by reading. All but the first and the last have a test, and none was timed.

| cause | at the true size | now |
| --- | --- | --- |
| Only the newest 16,384 files were fetched ahead. A load makes four an hour | 17,500 files, so 12 days were missing: 6 to 19 GB for the first long scan | 20,480 |
| A stall of 45 s counted towards a card's speed, and a card that is found slow gives up its tiles until it restarts | A quarter of the cards. That fits the rehearsal's minutes of refetching, which we had blamed on spills | Stalls do not count. Tiles move under 4 MB/s and not under 12.5, which a busy processor can cause |
| A card that was one byte too small dropped all of its second copies | A card has 16.6 tiles of 70 MB, give or take 4.3, and room for 26. The rehearsal's had 182 small ones, and were even | It drops the oldest |
| Each file of the cache counted for at least 20 KiB, to bound the index | About a seventh of the room, since half the columns of a share are tiny | Files are counted apart from bytes |
| A query of both tables looked for the tiles of `metrics` among 700 boards | They are on 256 | Each tile knows its table's number |
| A stage's tasks went only to the holders of its largest scan | The other side of a `UNION` was downloaded | Any scan of 30 million rows adds its holders |

That 64 of 70 boards held tiles is by design: four billion rows call for 64, and 39 billion for all 700.

A new query worker took its card for empty until it had listed it, and the rehearsal replaced 96 in 195 s. Reads now wait up to a second for the list.
Boards looked for tiles every four hours. They now look at once when a query or a task shows a sixteenth more rows, which costs no request to find out.
Eight boards that had run for five minutes had all tiles of a new table within 30 s of being asked about it.

## A stalled card

Its task fetched everything from the store: with a quarter of the cards stalled, 14 GB for a scan of three columns. The task is now handed back after 2 s, and done in parts by the other holders.
A quarter of those have stalled too, so at least 3.5 GB remain. With the farm's limits on the eight boards, a scan of eight columns took 4.5 s. With one card stalled it took 8.5 s, gave the same answer and fetched 0.6 MB.
No automated test covers this hand-back, or the looks after growth.

## Not done, and why

- **Bounding each card's tiles,** or tiles of six hours, would even the cards out. The first makes one board's coming move others' tiles, and the second gives a window four times the boundaries.
- **Remembering each tile's holders.** Every task works them out twice, in four million hashes each time. Once is two fifths of planning six months, which took 0.7 s in a barely optimised build. We did not time it in a real one.
- **Late rows.** We expected the holders of the last four days each to fetch a tail of 20 MB. Merges of level 2 already set late rows apart, so it is only the files of level 1, which were 3.3 MB at their most.
- **Islands of equal floats by two `dense_rank`s** (`longest-flat-line/2`) still shuffle their field and sort each sensor twice. A busy sensor's month is 44 million rows in one task.
  Carrying counts needs state for each of 330 values a sensor and day. That is 1.8 million for the largest field, and the task that carries cannot spill.
