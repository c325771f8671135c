# B43: (VALUES (uuid())) is drawn anew in each task

**Status:** fixed

**How it showed.** One `INSERT ... SELECT` stored its rows under as many import ids as it had tasks.

**Cause.** DataFusion works out `VALUES` while planning, every task plans for itself, and rows in memory counted as safe to repeat.

**Fix.** In a plan for tasks, `VALUES` with a volatile function is marked as volatile (`distributed/planner.rs`). One task then draws it,
as a stage, and the others read its rows.

**Test.** `random_values_are_drawn_once_for_all_tasks`. Only the scenario was run without the fix.

**Cost.** One more stage for such a query.
