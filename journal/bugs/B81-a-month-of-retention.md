# B81: a retention of '1 month' deletes a row of 1 July on 31 July

**Status:** fixed

**How it showed.** The row was gone at 18:00 on 31 July.

**Cause.** The parser of lengths takes a month as 30.44 days, and a year as 365.25.

**Fix.** In `retention`, `history` and `key_retention` a month is 31 days and a year 366. `SHOW CREATE TABLE` prints days, so that
its output means what the table does.

**Test.** `months_and_years_of_keeping_are_as_long_as_any_and_are_shown_as_days` in `crates/query/tests/engine/changes.rs`.

**Cost.** Rows stay a little longer: '12 months' is 372 days. The stored text is unchanged. During an upgrade, old and new nodes
turn down each other's expiries of such a table.
