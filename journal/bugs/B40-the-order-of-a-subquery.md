# B40: the ORDER BY of a subquery is dropped

**Status:** fixed

**How it showed.** `OFFSET` skipped whichever rows came first, and `array_agg`, an outer `LIMIT` and `DISTINCT ON` ignored the order. The work that
had not landed left `OFFSET` and `DISTINCT ON` wrong.

**Cause.** DataFusion drops a sort whose keys are no longer among the columns, and gives `DISTINCT ON` no order but its own.

**Fix.** Rows are skipped before the columns are chosen (`workarounds/offsets.rs`). `DISTINCT ON` is given the keys of its input
(`subquery_order.rs`).

**Test.** `stories/conditions_mean_what_they_say.slt`, and the part on the order of a subquery in `crates/query/tests/engine/verdicts/clauses.txt`.

**Cost.** Those sorts are now done. A join, a union and `unnest` still keep no order, which the peers do not promise either.
