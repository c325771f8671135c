# B30: an outer join with USING or NATURAL gives NULL for its key

**Status:** fixed

**How it showed.** Silent sensors lost their names. On the work that had not landed that was mended, but the bare name of a NATURAL key was ambiguous
in `WHERE`, as was any merged name in a later `ON`. In a subquery it was silently taken for a column of the outer query.

**Cause.** DataFusion has no merged column. It looks in the outer query for any name that it finds ambiguous.

**Fix.** `workarounds/using.rs` plans such joins itself. A bare name that may be merged is now resolved in planning, when the columns of a NATURAL
join are known.

**Test.** The lines with `USING` and `NATURAL` in `crates/query/tests/engine/verdicts/clauses.txt`.

**Cost.** A subquery that names the merged column of its outer query is still refused.

**Review.** An independent review tried chains of full joins with `USING` under `ROLLUP`, and found no wrong answer. A subquery that refers to the bare merged name is
still refused.
