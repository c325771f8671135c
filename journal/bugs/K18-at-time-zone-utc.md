# K18: `ts AT TIME ZONE 'UTC' AT TIME ZONE z` was refused

**Status:** fixed

**How it showed.** Postgres's usual way to get local time got 400, which failed every dashboard of a workload. Through a subquery it was not refused, and shifted the time the wrong way.

**Cause.** Its meaning depends on whether the column is a `TIMESTAMP` or a `TIMESTAMPTZ`, and tables did not record that.

**Fix.** A column's Delta metadata says if it was declared `TIMESTAMPTZ`, and `ALTER COLUMN ... TYPE` changes that. Planning [traces](../session-time-zones.md) which values come from a `TIMESTAMP` column.
On those `AT TIME ZONE 'UTC'` is dropped, which leaves the expression that summaries already answered.

**Tests.** The last section of `verdicts/sessions.sql`, `a_column_can_be_declared_anew_and_keeps_its_instants`, `local_days_come_from_summaries_by_the_idiom_and_by_the_session`.

**Cost.** `ts AT TIME ZONE 'UTC'` alone is now an instant. The zone must be written out or be a parameter: a column of zones gives local time, even in a row where it says UTC.
