# A line with the wrong precision was stored in the year 58468

**Status:** fixed

**Found by** an independent test of clients.

**How it showed.** A line with milliseconds under `precision=s` got 204. InfluxDB rejects it, and psycopg could no longer read the table.

**Cause.** Only its microseconds had to fit in 64 bits.

**Fix.** Its nanoseconds must, as in InfluxDB. It is kept among the rejected lines.

**Test.** `a_line_beyond_the_years_of_influxdb_is_rejected`.
`test_the_edges_of_every_type_go_in_by_each_door_and_come_out_by_each` sent a line of the year 9999. It now demands 400 for that, and sends the same values at the last time that a line can have.

**Cost.** Lines can no longer have times before 1677 or after 2262.
