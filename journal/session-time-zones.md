# A session's time zone, and columns as they were declared

## The problem

Every timestamp had one type, an instant in UTC, and every session was in UTC ([two-kinds-of-time.md](two-kinds-of-time.md)). Two things came of that.
A client in Madrid stored `'2026-07-01 14:00'` two hours from where Postgres stores it ([K2](bugs/K02-the-zone-of-a-connection.md)).
And Postgres's usual way to ask for local time had to be refused, since its meaning depends on how the column was declared ([K18](bugs/K18-at-time-zone-utc.md)).

JDBC sends its machine's zone unasked. So whatever a zone now changes, it changes for every Java program that already runs against `TIMESTAMP` columns.

## The options

Only the last was built. The others were ruled out by what they would answer or touch, not by measurement.

| | for | against |
| --- | --- | --- |
| A `TIMESTAMP` column is a wall-clock time, as in Postgres | No tracing is needed, and Postgres can judge every case. | The documented `ts AT TIME ZONE z` would shift the wrong way, answers would lose their `Z`, and `ts > now() - INTERVAL '1 hour'` would find nothing for a client east of Greenwich. |
| The session's zone goes into the type, as DataFusion's own setting does it | Types carry it through every operator for nothing. | It is the third kind of time that was removed: sums fail on skipped hours, and Arrow has no POSIX zones. Summaries and pruning know only UTC. It does not help K18, which arises in UTC. |
| Functions read the zone from the session as they run | Few changes to planning. | One expression would have two meanings, so kept partials, summaries and pruning would each need the zone. A function still could not tell the two kinds of column apart. |
| **One pass traces each value's kind, and writes the zone into the plan** | Later rules see only `timezone('Europe/Madrid', at)`, which they knew already. Kept partials differ by zone because their expressions do. | It must know every place where values meet, and every function that depends on a zone. |

The pass runs on the plan as written, before types are chosen, because `ts AT TIME ZONE 'UTC'` changes type. In UTC it runs only for statements that have
`AT TIME ZONE` or an `interpolated_` function. A task of the swarm is given the zone with the text, and a query id stands for both.

## Where a `TIMESTAMP` column meets an instant

Postgres reads the column's digits as local time. The released Apiary read them as UTC. We give the answer of both wherever they agree, and otherwise the released one.

| in Madrid, stored in or compared with `ts` | Postgres | released | now |
| --- | --- | --- | --- |
| `'2026-07-01 14:00'` | 14:00 | 14:00 | 14:00 |
| `TIMESTAMPTZ '2026-07-01 14:00'`, `to_timestamp('01/07/2026 14', ...)` | 14:00 | 14:00 | 14:00 |
| `'2026-07-01 14:00+02'`, or `now()` at that moment | 14:00 | 12:00 | 12:00 |

Our first design gave 12:00 in the second row, which neither does. So the pass also notes which instants were named by a reading of the session's clock.

## Wrong guesses

- We took the planner's casts for the statement's own. It casts quoted text to the type of what it meets, so `ts >= '2026-07-01'` looked like a `TIMESTAMPTZ` literal. Written casts are now marked.
  It also casts a `VALUES` that mixes dates and times to nanoseconds, which the comparison with Postgres found.
- The arguments of `generate_series` in `FROM` are worked out before any pass runs, so they have a hook of their own.
- The type of `ts AT TIME ZONE $1` now depends on whether the value is `'UTC'`, and a driver may have been told the other. Both kinds have the same binary form, so that is let through.

## What is left

A day in the offset of a `RANGE` frame is 24 hours, where Postgres goes by the session's calendar. DataFusion's frames take no expression for a bound, and ordering
by local time instead would be wrong in the repeated hour. `AS OF` is read before planning, in UTC. Both are listed in the manual.

A struct has one kind for all its times. So in `selector_first(ts, at)['value']`, which mixes the two kinds of column, `ts` follows the session's zone.

## Drivers that convert for themselves

A program in Madrid that gives its driver a bare 14:00 for a `TIMESTAMP` column stores 14:00 in Postgres, and 12:00 UTC here. The manual of `e253b37` says that such a column holds instants,
is a `timestamptz` on the wire, and stores text by its offset. So other programs give the instant 12:00 UTC, and must go on storing and reading that.

We looked for a cure that serves both, with a proxy that changed the types which a node describes. The drivers were asyncpg 0.32.0 and JDBC 42.7.8 in Madrid, and psycopg 3.3.11 with a session in Los Angeles.

| | as it is | parameters as `timestamp` | columns too |
| --- | --- | --- | --- |
| asyncpg stores a naive 14:00 as | **12:00** | 14:00 | 14:00 |
| asyncpg stores 12:00 UTC as | 12:00 | **the driver raises an error** | **the same** |
| JDBC's `setTimestamp` stores 14:00 as | **12:00** | **12:00** | **12:00** |
| JDBC reads a stored 12:00 UTC as | 12:00 UTC | 12:00 UTC | **10:00 UTC** |
| psycopg reads midnight of 1 July as | the same instant, **on 30 June** | the same | midnight, **without a zone** |

Nor can a node choose for each value. **The two programs send the same bytes:** the proxy saw equal `Bind` messages for the bare 14:00 and for 12:00 UTC, from asyncpg in binary and from JDBC as `2026-07-01 14:00:00+02`.
Whatever mends one silently shifts the other. A `setTimestamp` does come back as it was given, which `TimeZones.java` checks.

psycopg labels every `timestamptz` with the zone that the node last reported. Always reporting UTC would give the wrong day to `TIMESTAMPTZ` columns instead. Reporting it only after an answer of `TIMESTAMP` columns
would leave mixed answers wrong, and a pooler takes such a report for the session's setting and applies it to later writes. Neither was built.

So the released meaning stays. To store bare digits, write `$1::timestamp` in asyncpg, and pass a `LocalDateTime` in JDBC.

## What it costs

Processor time of daily averages from raw rows, in an unoptimised build on a busy machine, three times each in turn. An optimised build was not measured.

| rows | session in UTC | in Madrid |
| --- | --- | --- |
| 100 | 21 to 25 ms | 22 to 25 ms |
| 3 million | 410 to 430 ms | 730 to 810 ms |

## How it is checked

`verdicts/sessions.sql` is run by Apiary and by Postgres 18 in nine zones, on times round the changes of their clocks. psql, psycopg, asyncpg and JDBC are run against real nodes.
