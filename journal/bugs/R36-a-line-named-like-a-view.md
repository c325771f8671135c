# R36: a line named like a view got its batch 503 for ever

**Status:** fixed

**Found by** three independent tests: of clients, of the operator's tools and of stress.

**How it showed.** With a view `rain`, each body that had a line for `rain` got "other writers keep changing its tables", so its sender stalled.

**Cause.** Any refusal of a definition or of rows was taken for a race with another writer. Two lasting refusals had been given cases of their own.

**Fix.** One rule replaces those cases: a refusal is a lost race only if the table's definition is no longer the one that the lines were checked against. Otherwise they are rejected lines, with that reason.
A view is told before anything is sent to the ledger. `Rain` beside a view `rain` makes a table of its own, as it does beside a table that other lines made.

**Test.** `a_line_that_is_named_like_a_view_is_rejected_and_holds_up_no_other`.

**Cost.** A hash of the definition when lines do not fit the table as last seen, and one more reading of the ledger after a refusal.
