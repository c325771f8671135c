# New: the second key of an `ORDER BY` is ignored above a `GROUP BY`

**Status:** fixed

**How it showed.** In an independent review's generated queries. `SELECT n, k, rank() OVER (ORDER BY n) FROM (SELECT count(*) AS n, k FROM t GROUP BY k) g
ORDER BY n, k` left rows of equal `n` in any order. With a `LIMIT`, it gave the wrong rows.

**Cause.** DataFusion knows that the keys of an aggregate are unique, by their positions. It keeps those positions when other columns take them, so
here it held `n` to be unique. Rows that a window or a subquery had sorted by `n` then seemed to be in order already. This is one of a family: it works
out which columns are sorted, constant, equal or unique, and on the strength of that leaves out, moves or shortens sorts. We had four guards against
as many of its mistakes, and a first attempt at a fifth, for this one, failed.

**Fix.** One rule takes the place of those guards (`dialect/workarounds/sorts.rs`). Every sort, every operator that needs an order, and every aggregate that
would make use of one is told nothing about its input. So each sort has all its keys and stays where it was written. The sorts beneath merge joins
are treated alike. Windows and groups that take their order from the scan do so by rules of our own, which run first.

**Test.** `groups_that_were_sorted_by_one_key_are_sorted_by_the_next`, the statements that open `sorts.rs`, the end of `shortcuts_change_no_answer.slt`,
and [the generated queries full of ties](../queries-full-of-ties.md).

**Cost.** Rows that are already in order are sorted again: by an `ORDER BY` that repeats the order of a window or a subquery, and by a second window whose
order is a part of the first one's. A `GROUP BY` over sorted rows keeps a hash table, and does not stream.

**Review.** An independent review found no wrong order, and measured the cost once, with barely optimised builds on a busy machine. Over four million rows, a window
of `ROWS 3 PRECEDING` under `LIMIT 3` took 5.9 s and not 0.2, since it now sorts them all. At 384 MiB it spilled. At 256 MiB it got 422, on a node whose program alone took 140 MiB.
The first three groups, or the first three rows of a window, over `range(1000000000)` came at once before, and now had not come in 25 s.
Optimised builds confirmed that, and [it is mended](new-sorting-afresh-refuses-queries.md).
