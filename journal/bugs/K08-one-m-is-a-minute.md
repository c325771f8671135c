# K8: `retention = '1m'` is a minute

**Status:** fixed

**How it showed.** Somebody who meant a month lost 408,240 rows in 65 s.

**Cause.** The parser of durations reads `m` as minutes and `M` as months.

**Fix.** A new value of `retention`, `history` or `key_retention` with either unit is refused, and the message spells it both ways. `m` straight after hours, as in `1h 30m`, can only be minutes and is taken.
Stored values are read as before. `SHOW CREATE TABLE` prints units in full, so its output can always be run.

**Tests.** `a_unit_that_could_be_minutes_or_months_is_refused_with_both_spellings`, `stored_options_keep_their_meaning`.

**Cost.** A script that writes `'10m'` must write `'10 minutes'`.
