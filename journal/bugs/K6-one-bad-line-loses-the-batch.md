# K6: one bad line loses the good ones beside it

**Status:** fixed

**How it showed.** InfluxDB's Python client lost 999 good points for one bad one, and raised nothing. Home Assistant's measurements `°C` and `%`, and the numbers `1.e+78`, `.5` and `5.`, were bad lines. `/write` got 404, on which Telegraf drops its batch.

**Cause.** A request was all or nothing, as at the rows endpoint, but InfluxDB's clients drop what is refused. Only Telegraf was led to the bad line, by 413s.

**Fix.** Lines are judged one by one (`formats/decode/lines/sift.rs`), each against the table as the good lines before it would leave it, so a bad line adds no column and chooses no type.
Bad ones go to `apiary_rejected_lines` (`ingest/rejected.rs`). Every measurement has a table name, and `/write` is served.
Telegraf's output for InfluxDB 1 drops a batch on any 4xx, 429 included, so an overload there is 503.

A line that cannot be parsed has no certain end. It is taken to end at the first line break after its last string that was closed properly. So a missing quote costs one line,
and text inside a bad line's string is not stored as a point. Counting quotes, as InfluxDB does, would lose the rest of the batch.

The table's bound is kept by deleting the earlier half of the time that it covers. Retention alone bounds no size, and refusing new rows would hide today's fault behind last week's.

**Tests.** `line_protocol.BadLines`, `line_protocol.Names`, and the passwords in `access.rs`.

**Cost.** A request with a bad line is decoded up to three times, and waits for a second commit. A body for several tables is no longer decoded in advance.
