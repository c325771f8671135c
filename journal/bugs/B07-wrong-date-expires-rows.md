# B7: one wrong date from the store empties a table that has a retention

**Status:** partly fixed: clocks that are all wrong alike while no node runs, and several objects that are dated too early while the store states the right time, are still believed

**How it showed.** One version dated 1970 made a retention of 400 days drop every row within seconds. Tests written now showed the
same for idempotency keys and for history, and for a clock that is decades ahead.

**Cause.** Each end of an age was the Last-Modified of one object.

**Fix.** `ledger/dates.rs` has the rules, and `docs/collection.md` the table. The start of an age is the later of two objects'
dates and never before what came earlier; its end is the earlier of two. A stretch without dates that is over a year longer than
the thing is kept counts as a leap of the clock: what lies before it is kept, and the log says why. A missing Last-Modified was
already an error.

A clock that is set forward by less than that, and stays there, gives the same dates as time that has passed, so no rule on dates can
tell. The second witness is the nodes' monotonic clocks (`bucket/src/measured.rs`). Each node notes the spans in which the store's clock kept
pace with its own, the nodes pool them in a hint, and the age of rows, keys, versions, ids and finished queries is the part of those spans
between two dates. A statement's slot also holds the time now, so that one wrong date on it does not have it swept.

At first, time in which no node ran did not count at all. A swarm that runs for minutes a day then kept everything, as
`a_table_costs_in_its_twelfth_month_what_it_did_in_its_second` showed. So that time counts if the nodes' wall clocks agreed with the store's
before and after it, unless the store is a directory or on loopback. Up to ten minutes are taken on trust.

**What is left.** If all those clocks are set forward alike while no node runs, or has yet recorded the leap, every clock says just what it would if
the time had passed, so no fix is possible.

Dates from before the slot `measured/since` count by the three rules alone. A first attempt gave them no age at all. Then
every retention began anew at an upgrade or a restore, so a table that keeps 400 days would have held 800. Several objects that are
wrongly dated back into that time, while the store's `Date` stays right, are therefore still believed, and so are several that are dated back into time which was measured. The scenario
`a_retention_of_one_month_keeps_rows_for_all_of_july` makes its month pass in just that way, and requires that rows then expire.

**Test.** The tests on dates in `crates/upkeep/tests/rewrites/retention.rs`, and in `dates.rs` and `statements.rs` of `crates/table/tests/ledger`.
`history_outlasts_a_clock_that_is_set_forward_by_months` and `an_id_outlasts_a_clock_that_is_set_forward_by_days` were expected to fail, and now pass.
Others there cover restarts, a clock that is put right, an upgrade and a lost hint. Tests that made things old with a leap now let time pass
(`SimStore::pass`). `history_outlasts_all_clocks_being_set_forward_while_no_node_runs`,
`history_outlasts_several_dates_from_before_the_measuring_began` and `history_outlasts_several_dates_that_are_moved_back_into_measured_time` are expected to fail.

**Cost.** One more GET for a merge of new files, two more for sealing keys, and a PUT and up to five GETs for raising a floor. An
idle table takes one more empty version to expire rows. Rows from before a real silence of a year plus the retention stay until
they are deleted, as do rows that were dated decades ahead. One date up to ten years ahead delays the expiry of later rows until then.

Where no wall clock can vouch for the store's, everything expires later by the time for which all nodes were off, so a node that serves a directory for an hour a day keeps rows 24 times as long as it was asked to. Time for which all nodes were suspended never counts, since it looks like a leap of every clock. A node makes two GETs and a PUT more as it starts, and a GET a minute at most while it
does upkeep; one node makes a GET and a PUT every four minutes, as does each sweep. The sweep makes a GET for each id that it deletes, in place of a second listing.
The format gains `measured/since`, `hints/_swarm/measured` and `at_ms` in a statement's slot. Older nodes pass over all three, and go on believing a leap.

**Review.** An independent review added tests with two objects dated decades ahead or behind, for rows and for history, and with a
clock that is decades out for an hour, for history. Nothing expired early.

A second review reran the scenarios on dates, retention, history and the sweep, and the rolling upgrades from 674a16c and 89e6f08. All held, and those that date
objects back in order to see them expire still do. It added the test of dates that fall in measured time. The test of a year-old bucket had planted
a record of measured time, which no old bucket has; it now leaves the date of the last sweep recent instead, as after an upgrade.
