# New: replacing an alert loses a notice, and a line blocks an alert's name

**Status:** fixed

**How it showed.** Both were leads of independent tests. From reading: `CREATE OR REPLACE ALERT` copied the state that it had read, so a notice that was committed before it was lost. Seen once: a write token's line to `apiary_alert_c` made a table, and `CREATE ALERT c` then failed.

**Fix.** The committer gives the new alert the state that the old one has at that version. Lines with such a measurement are rejected.

**Tests.** `a_replacement_keeps_a_notice_that_came_just_before_its_commit`, and a new step in `only_an_administrator_makes_an_alert_and_a_backup_keeps_it`.

**Cost.** The committer cannot tell a `DROP` and a `CREATE` in one transaction from a replacement, so those keep the status too.
