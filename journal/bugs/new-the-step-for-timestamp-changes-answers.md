# The upgrade step for `TIMESTAMP` changes answers, or is refused

**Status:** fixed

**Who found it.** An independent test of upgrades.

**How it showed.** The changelog said that `ALTER COLUMN ts TYPE TIMESTAMPTZ` gives "the earlier behaviour". After it, a view of `ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid'`, which b51c7532's manual
recommends, moved by four hours. And a table with a materialized view refused the step, which left an asyncpg program with no step at all.

**Cause.** b51c7532 sent a `TIMESTAMP` as an instant, but worked it out in UTC. No type does both, so no change of type restores both. The step was wrong, and the server's answers were those of Postgres for each type.

**Fix.** The step is now in the program: naive times in UTC, or a cast of the parameter and of the column. It changes no table and no view. The changelog says what the change of type does besides.
The tester's two scripts still run the old step, and so still show its effects. Another independent test agreed that the step was wrong and not the server, and noted that asyncpg's `COPY` has no place for the cast, so it needs naive times.

**Test.** `test_a_cast_lets_asyncpg_keep_aware_times_for_a_timestamp_column` in `crates/apiary/tests/clients/postgres.py` follows the new step. It passes on the earlier code too, since only the changelog has changed.

**Cost.** None.
