# A copy of each file by series, or tiles

[The manual](mechanisms/series-copies.md) says what was built. The machine had a load of 100 to 280 throughout, and builds were only partly optimised. Trust the bytes and the requests.
CPU seconds only compare with their neighbours, and no wait was measured. Each figure is from one run.

## The problem

A row group is five minutes of every sensor. One sensor's day cost 284 MB, a task could not read only its own series, and the time and three readings took 5.25 bytes a row against an entropy of 2.17.
Cards bound a warm scan and links a cold one, so bytes are time.

## One copy for each file, or one for each day

This part is arithmetic. A day is 216 million rows in 72 files.

| | for each file (built) | for each day (not built) |
| --- | --- | --- |
| made from | the file, which compaction has in memory | 3.3 GB fetched again, on boards of 640 MiB |
| uplink | 2.2 GB a day, or 0.2 Mbit/s | the same, but 19 minutes of one shed's whole link |
| late or corrected rows | one file's copy | the day's copy is stale |
| rows without a copy | those of the newest small files | up to a day |
| one sensor's day | 72 indexes, and about 3 MB | one index |
| a board that has 1/700 of the series for six months | 13,105 indexes, 180 MB, for 76 MB of rows | 182 indexes |

The last line is the price. With a copy for each file, work has to be dealt as a share of the series for a stretch of time. With 32 shares one column of one share is 60 KB, which a card reads at a fair rate.
Merging a day's copies, as packs merge summaries, would lift that limit, and is the next step.

## The codec

One file of the mixed run at the real density: 3.2 million rows, with NULLs, error codes and repeated rows. Cells are bytes a row, and in brackets nanoseconds a row to decode, the best of 15 or 25 rounds.
The other codecs had the rows in order of sensor and time, and were spared the NULLs. Ours decodes rounded readings to dictionary keys, which the scan works on; theirs decode to floats.

| | time | moisture | soil_temp | conductivity | those four | unrounded |
| --- | --- | --- | --- | --- | --- | --- |
| Parquet, as stored | 1.94 | 1.02 | 0.94 | 1.11 | 5.01 | 8.00 |
| pco 1.1, 8,192 rows at a time | 0.81 (3.5) | 0.65 (4.9) | 0.72 (5.3) | 0.64 (4.1) | 2.82 | 5.68 (3.0) |
| alp 0.0.6 and fastlanes 0.8, a base for each 1,024 | | 1.11 (0.46) | 1.16 (0.64) | 0.89 (0.55) | | |
| **ours, on bitpacking 0.9** | 0.68 (0.78) | 0.53 (0.33) | 0.65 (0.24) | 0.63 (0.23) | **2.49** | 5.85 (1.0) |

A filter on two readings may take 1.4 ns a row in all, which rules out pco. ALP's blocks straddle series and include the -999s. Vortex was not run again: an earlier review found 7.2 bytes, or 2.6 at over 6 ns a value.
Unpacking alone takes 0.07 to 0.10 ns with either crate, and that is the roofline. `bitpacking` was taken because it chooses a width at run time without `unsafe`, and has NEON code. Nothing was run on aarch64.
The narrow table's copy takes 1.18 bytes a row, against 1.93.

## Tiles

Commit `1378f10` has the other design, behind `APIARY_TILES`, and the next commit removes it. It was measured before it was rebased to there. Each row group of a file is one of the same 32 shares for all of the file's time,
with the same pruning by hash and the same passes for windows. Tiles that span files, such as a day of 35 sensors, were not built.

35 million rows (3.2 hours, with late rows) were loaded by `apiary-lab load-mixed --density real`. Then one sensor's five minutes were updated, and twelve fresh files were added. The first spelling of each question of `tuning.sql` and `probes.sql`
was put to a new node, with summaries on and its range within those hours. The 36 that join to small tables are missing, because our script deleted those tables' files by mistake. The other 85, and the five below, had the same answers from all three layouts.
Cells are MB fetched, and in brackets requests. "Slices" already fetches by the page.

| | slices | tiles | slices and copies |
| --- | --- | --- | --- |
| 18 look-ups | 6.1 (374) | 6.0 (355) | 3.9 (361) |
| 28 routine | 75 (892) | 195 (2,420) | 68 (929) |
| 19 value | 98 (814) | 205 (2,437) | 97 (1,196) |
| 20 scans | 722 (1,885) | 739 (4,940) | 440 (3,341) |
| raw: one sensor by five minutes | 2.62 (122) | 1.76 (43) | 0.39 (55) |
| raw: one field | 5.9 (171) | 13.3 (386) | 5.9 (172) |
| raw: one metric of the narrow table | 2.9 (36) | 4.5 (99) | 2.0 (109) |
| raw: ten minutes of every sensor | 5.1 (17) | 17.6 (84) | 5.1 (20) |
| raw: `corr` of two readings | 62 (132) | 54 (684) | 34 (191) |
| CPU seconds of the 20 scans | 17.5 | 19.8 | 15.8 |
| stored, MiB | 478 | 467 | 759 |
| uploaded by the load, MiB | 1,362 | 1,337 | 1,814 |
| CPU seconds of the load | | 149 | 164 |
| uploaded by the update, MB | about 71 | 51, for a smaller file | 114 |

The slices' storage and uploads are the last column's less its copies. Tiles lose: every ragged end costs whole files, and scans save nothing. Copies cost three fifths more storage, a third more uplink in a bulk load,
three fifths more for a correction, and three quarters more requests in scans, since each pass asks for its own share. One sensor's 3.2 hours scale to 2.9 MB for a day.

## Wrong guesses, and what is left

- A share was first limited to a million rows. By arithmetic that leaves a full file of the narrow table without a copy, so it is now three million. A large file of three series still has none. 200,000 series were not measured.
- The choice ignores what Parquet's statistics would prune. `unassigned-stations` (`field IS NULL`) fetches 3.4 MB where it fetched 0.4. No other question grew by more than 1.4 times.
- A bulk load makes copies of pieces that are merged again: 171 of 452 MiB. Skipping them would have the pieces that stay written twice.
- Every node that meets a lost copy may compute it again; they do not coordinate.
- With copies, unpacking is about a tenth of a filter's profile. The rest is in the operators.
