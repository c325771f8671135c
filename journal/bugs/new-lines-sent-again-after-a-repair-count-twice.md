# After a repair, lines that are sent again can count twice

**Status:** fixed. The fix and its tests have since been replaced by those of [K5](K5-lines-are-points.md) and [K6](K6-one-bad-line-loses-the-batch.md)

**How it showed.** An independent review sent two lines, and then the same with two more. It deleted the version that had the first two, and ran `apiary repair`, which said that those requests could be sent again. Sending all four again doubled the last two.

**Cause.** The key of the later lines is found only by way of the key of the earlier ones, and the repair forgot that one with its rows.

**Fix.** A repair that gives up versions notes in the table when it ran, and the latest time among the rows that it kept. For `key_retention` after that, a request with a line that is no later looks for a key at each of its lines. It brings its lines in pieces that end where it finds one (`idempotency/sequence.rs`).

**Test.** `points_whose_first_sending_a_repair_gave_up_can_be_sent_again` and `sendings_that_race_after_a_repair_count_each_point_once` in `crates/table/tests/ledger/keyed_repair.rs`.

**Cost.** For that time the table's lines are decoded twice, and a request with old lines looks up a key for each. Such a request may be committed in several versions, and an earlier batch that it has in its middle is left out as a retry. The table gains the property `apiary-lost-versions`. Older nodes ignore it, and still double the lines.
