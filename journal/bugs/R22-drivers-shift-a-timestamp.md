# R22: drivers outside UTC store a `TIMESTAMP` shifted by hours

**Status:** fixed. It was a known issue; an independent reading of the manual showed it again with asyncpg in Madrid, which stored 14:00 as 12:00.

**Cause.** Both kinds of column have one Arrow type, so both were described as `timestamptz`, and drivers converted from their own zone.

**Fix.** Planning already traces which values come from a `TIMESTAMP` column. It now does so for every Postgres session, and those are `timestamp` as parameters, as columns and in `pg_catalog`.
A new view records which of its columns they are. An older one answers rightly, but is listed as `timestamptz` until it is replaced.

That did not mend JDBC, which never asks: `setTimestamp` sends text with an offset and no type. So when such text arrives, the statement is asked once what that parameter stands for, and for a `timestamp` the offset is dropped, as in Postgres.

An independent test of the fix found that the time of lines, which nobody declared, was shifted for JDBC in its turn. It is a `timestamptz` as before. Its column is marked when a series is set by hand, and when `CREATE TABLE AS` copies it.
An id was bound to the text without the offset, which depends on the table, so a resend across the upgrade or a change of columns got 55000. It is now bound to the text as it was sent, as in b51c7532.
A parameter that was a bare column of a set operation or an ordered `SELECT` kept its offset; see [R19](R19-parameters-told-to-be-integers.md).

A `TIMESTAMP(n)` column did not round, since its `n` was not kept. It is now in the Delta schema, and `INSERT`, `UPDATE`, `COPY` and the rows endpoint round. Lines do not, since that would merge points. A column of an earlier release has no `n`.

**What stays different.** A value that is itself an instant (`now()`, a `TIMESTAMPTZ`, an aware time from psycopg, JDBC's `OffsetDateTime`) meets a `TIMESTAMP` column in UTC, where Postgres goes by the session's clock.
Following Postgres there would make `ts > now() - INTERVAL '1 hour'` wrong for every table that is fed in UTC and read from another zone. R still needs `PGTZ` for a `TIMESTAMPTZ`, as it does with a Postgres whose zone is not its own.

**JDBC's simple mode** sends no parameter, but the constant `('2026-07-01 14:00:00+02')`, as an independent test found. The manual of b51c7532 promises that such text is stored as the instant that it names, and a program that relies on that sends the same bytes.
But JDBC puts it in brackets of its own, which a person has no reason to write, and always in one spelling. So at the Postgres door such a constant is now taken for a parameter, and loses its offset where it stands for a `timestamp`.
The brackets of a row of `VALUES`, of `IN` and of a call do not count. Test: `test_a_time_from_jdbcs_simple_mode_keeps_its_digits`, which runs the driver against Postgres too.

**Test.** `drivers.Values` runs psycopg, asyncpg and JDBC in several zones against Apiary and a real Postgres, and compares the described types, the answers and the stored rows. R was not run.

**Cost.** Programs see another type; the changelog has the step. A statement that is given a time with an offset and no type is planned once more.
