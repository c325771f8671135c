# B7: one wrong date from the store empties a table that has a retention

**Status:** partly fixed

**How it showed.** One version dated 1970 made a retention of 400 days drop every row within seconds. Tests written now showed the
same for idempotency keys and for history, and for a clock that is decades ahead.

**Cause.** Each end of an age was the Last-Modified of one object.

**Fix.** `ledger/dates.rs` has the rules, and `docs/collection.md` the table. The start of an age is the later of two objects'
dates and never before what came earlier; its end is the earlier of two. A stretch without dates that is over a year longer than
the thing is kept counts as a leap of the clock: what lies before it is kept, and the log says why. A missing Last-Modified was
already an error. One case remains. A clock that leaps ahead by less than that and stays there gives the same dates as a swarm
that was switched off for so long, so no rule on the store's dates can tell them apart.

**Test.** The last three tests of `crates/upkeep/tests/rewrites/retention.rs`, and those on dates in
`crates/table/tests/ledger/dates.rs`. `history_outlasts_a_clock_that_is_set_forward_by_months` there is expected to fail.
`an_id_outlasts_a_clock_that_leaps_by_decades` in `statements.rs` there shows the same rule for the sweep of query ids; it was not
run without the fix. An id whose own object is dated days too early can still be swept early, which `an_id_outlasts_a_clock_that_is_set_forward_by_days` is expected to fail on.

**Cost.** One more GET for a merge of new files, two more for sealing keys, and a PUT and up to five GETs for raising a floor. An
idle table takes one more empty version to expire rows. Rows from before a real silence of a year plus the retention stay until
they are deleted, as do rows that were dated decades ahead. One date up to ten years ahead delays the expiry of later rows until
then. No format changed.

**Meanwhile.** Keep the store's clock synchronised, and do not set it forward by months while nodes run.

**Review.** An independent review added tests with two objects dated decades ahead or behind, for rows and for history, and with a
clock that is decades out for an hour, for history. Nothing expired early. By the rules, two neighbouring objects that are wrong by
less than the bound above can expire things early, just as a lasting leap does; that was not run.
