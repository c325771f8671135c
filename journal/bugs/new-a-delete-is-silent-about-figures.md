# A `DELETE` says nothing of the figures that it cannot reach

**Status:** partly fixed: it says so, but figures still cannot be deleted or corrected

**Found by** an independent trial as a new user.

**How it showed.** `DELETE` of a sensor whose rows had all expired answered 0, and a materialized view went on counting them.

**Fix.** A `DELETE`, `TRUNCATE` or `UPDATE` names each view that has figures of its table, at every door. The notice travels in the metadata of the answer's schema, so no other kind of answer had to change.

**Rejected.** Refusing the statement would stop every correction of a recent row once any row had expired. Saying so only where the condition could match an expired row needs the rows, which are gone.
Deleting figures is exact only for a condition on the view's keys alone, and would need a joint commit and a rewrite of the expired keys. It was not built.

**Test.** `test_a_change_names_the_view_whose_figures_it_could_not_reach`.

**Cost.** One reading of each view's ledger after such a statement, if the table has had an expiry.
