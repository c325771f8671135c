# `count(t.*)` counts the rows that an outer join pads

**Status:** fixed

**How it showed.** `SELECT count(b.*) FROM a LEFT JOIN b ON a.k = b.k` also counted the rows of `a` that match nothing. The first cure refused
every `count(t.*)`, and an independent review found that too much.

**Cause.** DataFusion takes it for `count(*)`.

**Fix.** That is right if no join pads `t`. Otherwise a column of `t` that the join compares is counted, since it is NULL in just the padded rows.

**Test.** Three lines of `crates/query/tests/engine/verdicts/clauses.txt`.

**Cost.** It is refused in a full join, and where the join compares no column of `t`.
