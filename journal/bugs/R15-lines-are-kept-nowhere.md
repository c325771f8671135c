# R15: lines got 204 and were kept nowhere

**Status:** fixed

**Found by** an independent reading of the manual, which described both cases.

**How it showed.** A point was set to 5, to 7 and to 5 again, and stayed 7 with no word. Of a request's bad lines only 1,000 were kept, and those were cut.

**Cause.** An exact repeat cannot be told from a late retry, so it was applied by a rule that skips every stored point, and nobody compared them.

**Fix.** A repeat is compared with the stored points (`ingest/resent.rs`). Lines that differ are counted in `Apiary-Unapplied-Lines`, and kept with a reason that says how to apply them. The header is a new one, so that a sender which alarms on bad lines does not do so on a late retry.
A request may have 10,000 bad lines or 2 MiB of them, all of which are kept. With more it gets 413 before any table is written, and Telegraf halves it.
Where that shows only afterwards (a repeat with more lines than that to keep, a table that refuses at its commit, or a table of rejected lines that a person has changed), the answer is 400, and says that the other lines are stored. A 413 there would have the halves pass for new requests, and undo the corrections.

Answering 400 in every case, as InfluxDB does for a partial write, would have been simpler. But an agent then drops the bad lines that were not kept.

**Review.** An independent test showed that Telegraf's output for InfluxDB 1 drops its good lines on that 413. So `/write` stores them, and answers 400.
Another showed that a keyed table dropped a line without a time, with no word, if its request was a repeat. Such a line is a new reading each time, and is now committed as one (`a_line_without_a_time_is_applied_though_its_request_has_come_before`).

**Tests.** `a_line_that_comes_again_and_is_not_applied_is_counted_and_kept` and `a_body_with_more_bad_lines_than_can_be_kept_changes_no_table`. `test_the_newest_are_kept_within_a_bound` pinned the bug, and now expects the refusal.

**Cost.** A body for several tables with over 10,000 lines or 2 MiB is decoded twice, and reads each ledger first. A repeat that puts points back reads them three times, not once. Neither was timed.
