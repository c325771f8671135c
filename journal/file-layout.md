# How rows are laid out in a compacted file

## The problem

One layout has to serve a few minutes of one sensor, the ragged ends of a range of time for all sensors, and three columns
over six months, on a store where each request takes 25 to 100 ms. The scan fetches whole column chunks, so the row group is
the unit of transfer.

My first design sorted each file by series and then time, with a Bloom filter for each row group. It was the obvious reading of
"sorted by series and time", and it is the smallest. But nearly every routine question starts and ends part-way through an hour,
and those ends must be read from raw rows. In that layout twenty minutes of all sensors are spread over the whole file.

## The options

One file of the lab's farm at each density: two days at 5.5 million rows a day (11.0 million rows), and an hour at 2,500 rows a second
(8.7 million). Queries are worked out from the footer, as row groups / MB fetched, averaged over 50 placements. "Sensor" reads all six
columns and "20 minutes" three. In brackets is what a perfect Bloom filter on `sensor` would leave.

| two days | bytes a row | three columns | row groups | sensor, 10 min | sensor, a day | 20 minutes |
| --- | --- | --- | --- | --- | --- | --- |
| as they arrive | 6.25 | 3.60 | 21 | 1.9 / 6.3 | 12 / 40 | 2.0 / 3.7 |
| by series, groups of 256k | 2.15 | 0.95 | 42 | 39 / 21.8 (0.56) | 39 / 21.8 (0.56) | 42 / 10.5 |
| 8-hour slices, groups of 256k | 2.30 | 1.13 | 42 | 7.0 / 4.2 (0.61) | 27 / 16.4 (2.4) | 7.1 / 2.1 |
| **2-hour slices, a group each** | 2.53 | 1.41 | 24 | 1.1 / 1.2 | 13 / 14.9 | 1.2 / 0.76 |
| 2-hour slices, groups of 128k | 2.47 | 1.35 | 96 | 4.2 / 1.2 (0.32) | 51 / 14.4 (4.0) | 4.7 / 0.73 |
| 30-minute slices | 2.85 | 1.66 | 96 | 1.3 / 0.43 | 49 / 15.9 | 1.7 / 0.32 |

| one hour | bytes a row | three columns | row groups | sensor, 10 min | sensor, the hour | 20 minutes |
| --- | --- | --- | --- | --- | --- | --- |
| as they arrive | 7.79 | 5.20 | 17 | 4.1 / 16.7 | 17 / 68 | 6.9 / 18.7 |
| by series, groups of 256k | 1.79 | 0.83 | 34 | 32 / 14.8 (0.47) | 32 / 14.8 (0.47) | 34 / 7.2 |
| **5-minute slices, a group each** | 2.28 | 1.20 | 12 | 2.8 / 4.6 | 12 / 19.8 | 5.0 / 4.3 |
| 5-minute slices, groups of 128k | 2.16 | 1.07 | 72 | 17 / 4.3 (0.75) | 70 / 18.3 (3.2) | 30 / 3.9 |
| 1-minute slices | 2.48 | 1.31 | 60 | 10 / 3.6 | 60 / 21.6 | 21 / 4.0 |

Encodings, on the chosen two-day layout. Times are thread CPU in nanoseconds a row, on a machine at a load of 120, so only large
differences count.

| | bytes a row | encode | decode three columns |
| --- | --- | --- | --- |
| **delta times, dictionaries, zstd 1, pages of 16k rows** | 2.53 | 103 | 8.0 |
| times plain | 4.83 | 117 | 16.0 |
| times in a dictionary | 3.85 | 132 | 9.8 |
| doubles plain | 3.37 | 156 | 14.2 |
| doubles by byte-stream split | 4.11 | 137 | 12.8 |
| zstd 3 | 2.49 | 120 | 8.8 |
| zstd 9 | 2.41 | 184 | 10.2 |
| LZ4 | 2.86 | 125 | 8.4 |
| no compression | 6.19 | 123 | 6.2 |
| pages of 2k rows (footer and index 684 KB, against 106) | 2.77 | 145 | 12.4 |
| pages of 64k rows (41 KB) | 2.45 | 99 | 9.1 |

## The choice

Slices, each one row group, 12 to 24 to a file; a page index on the series columns only; no Bloom filters. A ragged end costs a
fourteenth of the bytes and a thirty-fifth of the requests that it does when sorted by series alone, and a scan makes the fewest requests.
The price is 18% more bytes, and 48% more for the three columns of the main question.

On real nodes (`apiary-lab tidy`, 200 million rows, `near`, busy machine) the table shrank from 6.42 to 2.62 bytes a row, and a node
that had read no data answered one sensor's minutes with 2 GETs and 1.2 MB in 0.16 s.

The other layouts were never in the product. The program that first measured them was lost, so it was written again:
`crates/lab/examples/layouts.rs` in commit 921c4b0, removed since. It gives the two-day layouts' bytes and requests to within 3%, and
the encodings' bytes to within 6%. It has no Bloom filters, and was not run on the dense hour.

## What it is bad at

One sensor over a long time reads every sensor: 20 MB for each hour at full density. Groups of 128k with Bloom filters would cut
that sixfold, for six times the requests in every scan. If such look-ups come to matter, fetching single pages is the thing to try.

## Wrong guesses

- That sorting by `field, sensor` lets statistics find a sensor. Each row group spans several fields, so its least and greatest
  sensor are nearly those of the farm: 39 of 42 groups were read.
- That byte-stream split suits sensor values. They are rounded to a decimal or two, so a dictionary is far better. Parquet falls back
  to plain for columns where it is not; that case was not measured.
