# K2: the zone of a connection was ignored

**Status:** fixed

**How it showed.** With `PGTZ=Europe/Madrid`, or JDBC in that zone, `'2026-07-01 14:00'` went into a `timestamptz` as 14:00 UTC. Postgres stores 12:00 UTC.

**Cause.** A zone given on connecting was dropped, and `SET TIME ZONE` was refused.

**Fix.** The zone goes with each request, and is [written into its plan](../session-time-zones.md). A `TIMESTAMP` column does not follow it. Clients are told when it changes.

**Tests.** `verdicts::sessions`, beside Postgres; `summaries::zones`; `postgres_sessions_have_time_zones_in_the_swarm_too`; `jdbc_works_in_the_zone_of_its_machine`.

**Cost.** One more pass over the plan in a session that is not in UTC. A series of days or months in such a session is made as one list, and so has at most four million times.
