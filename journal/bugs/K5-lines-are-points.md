# K5: line protocol doubles readings when batches overlap

**Status:** fixed

**How it showed.** Telegraf polling a gauge turned 8 mm of rain into 18. A correction kept both values. A line that was sent again after a DELETE got 204 and was not stored.

**Cause.** Every line was appended, and retries were guessed from the text of requests ([B14](B14-lines-sent-again.md)). The same bytes could be a retry or new readings, so no guess could be right.

**Fix.** A line is a point, as in InfluxDB, and is written by key. The guessing is deleted. [The design](../lines-are-points.md) has the options.

**Tests.** `line_protocol.Identity` and `line_protocol.Races`; `influxdb.SamePoints`, in which a real Telegraf with an overflowing buffer and with overlapping polls writes to a swarm and to InfluxDB 1.8;
and `upgrades/lines.rs`, on rows that e253b37 stored.

**Cost.** Two events of one series with one timestamp are now one row. A correction rewrites a file.

**Review.** An independent review found that overlapping lines of a second bucket still doubled the rows of format 1. [K7](K7-names-that-influxdb-keeps-apart.md) has the fix.
