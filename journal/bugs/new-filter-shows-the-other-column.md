# New: a query shows `a.id` where it was asked for `b.id`

**Status:** fixed

**How it showed.** An independent review's generated joins met an internal error about the name of a column. With columns of one name
the same fault is a wrong answer: `SELECT b.id, a.x + a.y FROM a FULL JOIN b ON a.id = b.id WHERE a.id IS NULL` gave NULL for every `b.id`.
Reading the rule at fault showed that `SELECT count(v), (sum(id) + max(id)) / count(v) ... HAVING count(v) > 0` was refused for dividing by
zero. So was a division above a subquery's `LIMIT`, and one inside a `CASE` in the condition of a join.

**Cause.** DataFusion's rule that moves lists of columns down a plan runs twice. The first time it has a filter drop the columns that are
not wanted. The second time it moves the rest of the list beneath that filter, where the numbers of its columns mean others. It also moves
calculations beneath the filter, limit or `CASE` that keeps rows from them.

**Fix.** While the rule runs, such operators are behind a screen that lets through only plain columns, and none through a filter that
already drops some (`dialect/workarounds/projections.rs`).

**Test.** The four statements that open `projections.rs`, which a test runs with the workaround and without.

**Cost.** A filter or a sort with a limit may carry more columns. Not measured.
