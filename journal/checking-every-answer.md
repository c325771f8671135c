# Checking every answer on a billion rows, and a fair peer

All figures are from a 32-core machine that others were using (load average 30 to 50 unless said), so compare within a table only.

## The problem

A standard run produces a thousand answers or more, each from whichever version of the live table was newest at that moment. All
must be checked, within a few minutes, without believing anything that Apiary wrote down.

## Where the truth comes from

- **DuckDB reading the bucket at the named version.** The obvious way, and rejected unbuilt: a ledger that had lost or doubled a
  batch would give DuckDB the same wrong rows, and the two would agree.
- **What was sent, and the version in each acknowledgement.** Chosen. The bodies that loaded the history stay on disk; the live
  batches stay in memory with their versions. A write whose outcome is never learnt fails the run, since the truth is then unknown.

## Making it affordable

Both ways were built, and both remain: the plain one serves what needs raw rows, and checks the other in a test. On 50 million rows:

| shape | from raw rows | from hourly totals |
| --- | --- | --- |
| latest reading of every sensor | 285 ms | 66 ms |
| hourly moisture by field | 847 ms | 383 ms |
| local days by field | 1,061 ms | 362 ms |
| a few days of one field | 44 ms | 48 ms |

The left column grows with the rows; the right one cannot pass 11 million sensor-hours. Short spans are cheap either way, because
the pass that makes the totals also notes which files hold which hours. Parquet's own statistics would not do: nearly every file
has a row that came three days late, and one in ten has a row from 1970 or 2036.

The totals are integers, in hundredths. With floats, a standard deviation from sums of squares would lose half its digits, and the
tolerance would have had to grow to hide the oracle's own error.

A tolerance of one part in a billion cannot see one row missing from an average of a billion, so nearly every shape also counts
its rows, and counts are compared exactly. Each run ends by taking one row from the oracle and requiring that the check fails.

At a billion rows, with a load average over 120 that left each step four or five cores, generating the history took 55 s, loading
it 89 s, and making the totals and checking 52 answers 96 s.

Once scans took 2 s, three users made 80 of them a minute, and checking each from raw rows would have taken as long as the run. So
six of the seven shapes are now checked from tallies of how often each sensor gave each value on each day; a percentile repeats each
value as often as it was seen, and leaves the rule to DuckDB. On an idle machine a minute's 780 answers, 90 of them scans, are checked
in 31 to 37 s. The plain way was not timed at that size.

## Tuning the peer

DuckDB 1.5.5, 32 threads, 200 million rows in 400 files on `near`. Seconds, with store requests in brackets.

| set-up | hourly moisture, cold | warm | warm look-up |
| --- | --- | --- | --- |
| `delta_scan`, default settings | 5.2 | 3.2 to 3.6 (404) | 0.6 (406) |
| pinned snapshot, all caches on and never revalidated | 4.3 | 3.0 (1) | 0.12 (3) |
| the same, times converted to plain `TIMESTAMP` | 2.5 to 3.0 | 0.5 to 1.3 (1) | 0.08 to 0.17 (3) |
| the same, files listed once and read by `read_parquet` | 2.4 | 0.6 to 1.0 (0) | 0.05 (2) |

The last is the peer. Left at its defaults, DuckDB would have flattered us four times on the headline and ten times on look-ups.

## Wrong guesses

- I expected the caches to be what DuckDB needed. For the headline they gained next to nothing; the time went on `date_trunc`,
  because Delta's timestamps arrive as `TIMESTAMPTZ` and take the time zone library's path even in UTC.
- I expected a pinned snapshot to make no requests of the ledger. It makes one for each query, even with a version given.

## What it found first

A join of the readings to two small tables was refused for want of memory at 100 million rows. With no estimate of distinct values,
DataFusion took the first join to have as many rows as the 120 fields, and built the second join's hash table from the readings.
