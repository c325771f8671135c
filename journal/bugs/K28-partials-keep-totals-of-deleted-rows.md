# K28: kept partials held totals of deleted rows for 16 days

**Status:** fixed

**How it showed.** By reading: partials went only by age and budget.

**Fix.** Twice in each length of the history, upkeep writes a partial again without the periods of files that have left the table. Those periods are of no use to a query of the present anyway.
A partial also has values of the tables that its query joined, so it records a hash of their files, and goes whole when that changes. Partials of earlier releases are deleted; no later build could read them.

Deleting a partial whole when any of its files had gone would have been simpler. But nearly every partial has a recent file that compaction soon replaces, so a weekly report would never have found last week's.

**Test.** `totals_of_deleted_rows_go_within_the_history_and_other_totals_stay`.

**Cost.** For each round, a listing, and the footer of each partial if one of those tables has changed.

**Review.** An independent review shortened the history and then deleted rows. The partial stayed, because the next round had been planned by the old history. A table's duties now begin again when its history is shortened.
Waking each duty from its wait was tried first, and took more memory for each table than 10,000 tables leave on the smallest node. Test: `a_shorter_history_brings_the_next_round_forward_and_a_write_does_not`.
