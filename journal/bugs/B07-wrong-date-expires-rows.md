# B7: one wrong date from the store empties a table that has a retention

**Status:** fixed. What this entry calls left was closed by [K14](K14-time-that-no-node-measured.md), and the tests that it calls expected to fail now pass or are replaced

**How it showed.** One version dated 1970 made a retention of 400 days drop every row within seconds. Tests written now showed the
same for idempotency keys and for history, and for a clock that is decades ahead.

**Cause.** Each end of an age was the Last-Modified of one object.

**Fix.** `ledger/dates.rs` has the rules, and `docs/internals/collection.md` the table. The start of an age is the later of two objects'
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

Dates from before the slot `measured/since` are not measured. A first attempt gave them no age at all. Then
every retention began anew at an upgrade or a restore, so a table that keeps 400 days would have held 800.

Several objects that were dated too early, while the store's `Date` stayed right, were still believed. Each version has the time that `Date` gave its carrier, and an age now starts there if that is over a minute later.
Compaction passes it on in the tag `apiary.statedBy`. `Date` may be a gateway's clock, so it is first compared with a recent Last-Modified.

**What is left.** If all clocks are set forward alike while no node runs, or has yet recorded the leap, no fix is possible. A monotonic clock does not outlast a restart, so every clock and every object is just what it
would be had the time passed. Whatever keeps the rows in the one case keeps them in the other, and then a swarm that runs for minutes a day never expires anything, which breaks P75.

Rows also expired early if Last-Modified lagged behind `Date`, leapt forward, and lagged still. A file's stated time is now put back by the present lag, as a version's is, so the leap adds no age.
That holds once Last-Modified has reached the stated time, which with a lag of less than the rows' age it has.

Until then the leap is still believed. This could be told, by taking out that condition. But the scenario `a_retention_of_one_month_keeps_rows_for_all_of_july` is this very fault, and requires the loss:

| | at the commit | a minute later |
| --- | --- | --- |
| `Date`, and the node's wall clock | today | today, and a minute |
| the node's monotonic clock | 0 | a minute |
| Last-Modified | 1 July 2026 | 31 July 2026 |

A node has nothing else to go by. The scenario asserts that a row with a retention of 30 days has gone within two more minutes ("the store's time has not moved"), and P75 that it is kept. No rule gives both.
Only a scenario that moves the month in some other way would allow the rest of the fix. History, keys and ids do outlast such a leap.

**Test.** The tests on dates in `crates/upkeep/tests/rewrites/retention.rs`, and in `dates.rs` and `statements.rs` of `crates/table/tests/ledger`.
`history_outlasts_a_clock_that_is_set_forward_by_months` and `an_id_outlasts_a_clock_that_is_set_forward_by_days` were expected to fail, and now pass.
Others there cover restarts, a clock that is put right, an upgrade and a lost hint. Tests that made things old with a leap now let time pass
(`SimStore::pass`).
The two tests `history_outlasts_several_dates_...` were expected to fail, and now pass, as do `keys_outlast_dates_that_lag_...` and `rows_whose_dates_lagged_...`.
`history_outlasts_all_clocks_being_set_forward_while_no_node_runs` is expected to fail. So is `rows_outlast_dates_that_leap_to_before_the_time_stated_at_their_commit`, which has the scenario's dates.
So is `history_ends_in_time_though_all_nodes_were_suspended`, for what ends late.
`rows_outlast_dates_that_leap_and_still_lag_behind_the_stated_time` was, and now passes.

**Cost.** One more GET for a merge of new files, two more for sealing keys, and a PUT and up to five GETs for raising a floor. An
idle table takes one more empty version to expire rows. Rows from before a real silence of a year plus the retention stay until
they are deleted, as do rows that were dated decades ahead. One date up to ten years ahead delays the expiry of later rows until then.

Where no wall clock can vouch for the store's, everything expires later by the time for which all nodes were off, so a node that serves a directory for an hour a day keeps rows 24 times as long as it was asked to. Time for which all nodes were suspended never counts, since it looks like a leap of every clock. A node makes two GETs and a PUT more as it starts, and a GET a minute at most while it
does upkeep; one node makes a GET and a PUT every four minutes, as does each sweep. The sweep makes a GET for each id that it deletes, in place of a second listing.
The format gains `measured/since`, `hints/_swarm/measured` and `at_ms` in a statement's slot. Older nodes pass over all three, and go on believing a leap.
The stated time costs a GET for a merge of new files, and two for each look at the retention of a table that has the new tag. Older nodes drop that tag when they rewrite a file.
Behind a gateway whose clock is ahead, keys are kept longer by as much.

**Review.** An independent review added tests with two objects dated decades ahead or behind, for rows and for history, and with a
clock that is decades out for an hour, for history. Nothing expired early.

A second review reran the scenarios on dates, retention, history and the sweep, and the rolling upgrades from 674a16c and 89e6f08. All held, and those that date
objects back in order to see them expire still do. It added the test of dates that fall in measured time. The test of a year-old bucket had planted
a record of measured time, which no old bucket has; it now leaves the date of the last sweep recent instead, as after an upgrade.

A third review found each test that had `pass` put for `leap` as strict as before: the lengths and the assertions are the same, and things still have to expire. The one test in which a leap is the fault kept it.
It added the stated time. The year-old bucket now has its versions' own times put back too, since otherwise its history would no longer run out.

A fourth review read the stated time and found no fault. In a bucket that 674a16c wrote, with and without a node of that release still running, a history of 30 s ended after 35 s and a retention of 40 s after 46 and 52 s, and rows kept for 400 days stayed.
The year-old bucket is as strict as before: no assertion changed, and the copied one is still the archive to the byte. With its dates put back and its bytes untouched, it gave all ten answers too, and its history ran out.
The scenario of July has the very shape of the leap that is left, and asks for expiry, so no fix for that was built.

A review of the lag that is taken off the stated time was by reading only. No age starts earlier than it did before, and none later than the stated time, which the dates must have reached. So that change can neither drop rows sooner nor keep them for ever.
