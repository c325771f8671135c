# K14: rows expired early over time that no node had measured

**Status:** fixed

**How it showed.** With all clocks set forward while no node ran, or with objects' dates leaping behind a gateway, rows expired early ([B7](B07-wrong-date-expires-rows.md)). A leap could also [hide an id from a backup](new-a-stale-listing-hides-an-id-from-a-backup.md).

**Cause.** A silence counted in full if the wall clocks agreed at both ends. A file's stated time was ignored until the dates had reached it. Notes of ids were found by the store's time.

**Fix.**
- At most a day of a silence counts. `apiary gaps` lists the rest, and confirms it. With so little at stake, a directory or a store on loopback now gets that day too, so a node that serves one for an hour a day expires rows on time.
- A file's stated time always counts, put back by the present lag of the dates.
- Trees of notes are numbered by a chain, which a backup reads from its end. The four notes under a name, and the ledger that a fifth statement began, were then needless and are gone.
  A backup tells a slot that is too new for it by the version in the slot, where it went by the slot's date.

**What is left.** Clocks that are all set forward alike still take up to a day off an age, at each stop of all nodes.

**Test.** In `dates.rs`, `history_outlasts_all_clocks_being_set_forward_while_no_node_runs` and `time_in_which_all_nodes_were_off_or_suspended_counts_once_it_is_confirmed`; in upkeep, `rows_outlast_dates_that_leap_to_before_the_time_stated_at_their_commit`;
in `backup.rs`, `a_stale_listing_hides_no_drop_of_an_unused_name_though_the_stores_clock_leaps`. All four were expected to fail. `all_but_a_day_of_a_long_silence_is_a_gap_until_it_is_confirmed` runs the command.
The scenario `a_retention_of_one_month_keeps_rows_for_all_of_july` moved a month by the very leap that is no longer believed. It now sets the store's whole clock forward and confirms the gap, with the same assertions.

**Cost.** After a stop of over a day, everything expires later by the rest of it until somebody confirms. A statement with an id on a name that never had a table reads the chain, about four GETs.
