# One bad line stops a Telegraf from before 1.35 for good

**Status:** fixed. The fix and its tests have since been replaced by those of [K5](K5-lines-are-points.md) and [K6](K6-one-bad-line-loses-the-batch.md)

**How it showed.** An independent review read the source of Telegraf's `influxdb_v2` output. It was not run.

**Cause.** [B77](B77-the-telegraf-recipe.md) answers a batch that has a bad line with 413, so that Telegraf halves it. Versions 1.21 to 1.34 halve only once. The half with the bad line gets 413 too, and they keep the whole batch and send it again.
With a buffer on disk no later reading ever arrives. One in memory overflows, and the retries then begin in the middle of what was committed.

**Fix.** A Telegraf whose `User-Agent` has a version below 1.35 gets 400, as it did from 674a16c.

**Test.** `values.EveryDoor.test_a_telegraf_that_halves_only_once_is_not_left_to_send_a_bad_line_for_ever` in `crates/apiary/tests/clients`.

**Cost.** Such a Telegraf drops the good lines of that batch, as other agents do. To store them would break the promise that a request with a 4xx wrote nothing. The recipe asks for 1.35 or later.
