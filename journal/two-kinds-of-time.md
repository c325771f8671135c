# What `AT TIME ZONE` means

## The problem

`date_trunc('day', ts AT TIME ZONE 'Europe/Madrid') = DATE '2026-03-21'` matched no row, and `ts AT TIME ZONE 'Europe/Madrid' + INTERVAL '1 day'`
failed across the spring change. Both have one cause. DataFusion keeps the instant and puts the zone into its type, so the start of a Madrid
day was compared with midnight in UTC, and a day later could be a time that does not exist. Neither Postgres nor DuckDB has such a type.

## The options

| | for | against |
| --- | --- | --- |
| Keep zones in types, and mend each operation that meets one | No answer that was right changes its form. | Comparisons, sums, casts, joins, unions and text each need a patch, and the result is still a value that no peer can be asked about. |
| A column is a `timestamp` without a zone, as its declaration says | The same `CREATE TABLE` and query would give the same answer in all three. | `ts AT TIME ZONE z` would read the digits as local time, and so shift every documented query for local days the wrong way, silently. The column is UTC in the Delta table, and `timestamptz` to Postgres clients. |
| **A column is a `timestamptz`, in a session whose zone is UTC** | It is Postgres's model whole, so both peers can judge it. Local days keep their SQL and their rows. | Their labels change, from `2026-03-30T00:00:00+01:00` to `2026-03-30T00:00:00`. |

Only the third was built. The others were ruled out by what they would answer, not by measurement.

One idiom means opposite things in the last two: `ts AT TIME ZONE 'UTC' AT TIME ZONE z`, which people who declare a `TIMESTAMP` in Postgres write
for local time. Whichever we chose, someone would be an hour or two out without a sign. So it was refused, with both spellings in the message,
until [columns recorded how they were declared, and sessions had zones](session-time-zones.md).

## What followed from it

- With no third kind of time, nothing needed nanoseconds any more, so literals and `now()` are microseconds. [The scan's journal](scan.md) had
  rejected that because it changed what DataFusion's `AT TIME ZONE` did. It also closed the last case in which a stray year failed a query.
- Summaries needed one line: local time rises with UTC while the offset is the same at both ends of a bucket.
- A test of a local time that came only once is turned into a range of instants, so a filter on the local date now prunes files.
- `time_bucket` chose between two midnights by the offset of the row, which split 25 October in the Azores. A start that the clocks repeat now
  begins a second bucket only if they had left the first.

## How it is checked

For each of the 306 different histories of a zone, nine times around every change from 1970 to 2031 are converted both ways by all three
databases. The peers agreed on 148,527 of those times, and Apiary with them in every zone but Europe/Chisinau, whose past the IANA has
corrected since the release that `chrono-tz` holds. The test names that zone, and fails once it is right.

`chrono-tz` lists changes only until 2099, and so had no summer time in 2400. Later years borrow a listed year whose dates fall on the same weekdays.

## Wrong guesses

- We thought that moving literals to microseconds was harmless. The limit on the size of `generate_series(a, b, step)` knew only nanoseconds,
  and an existing test grew to 7.5 GB before we stopped it. The same hole had been open for any column.
- We let `'UTC+3'` mean what it does in Postgres, three hours west. Nobody who writes it means that, so it is refused.
