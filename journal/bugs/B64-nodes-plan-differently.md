# B64: a spread query fails because nodes plan it differently

**Status:** fixed

**How it showed.** A spread query ordered by columns that it does not select failed 13 times of 15.
`nested_joins_windows_and_subqueries_agree_with_duckdb` failed once in CI.

**Cause.** DataFusion adds columns in the order of a hash set in two places: below a sort, and below a join that has two computed keys on
one side. Earlier work had each task plan again, up to 1,000 times, until it happened on the right form. That fails now and then once a
query has several hundred forms, and each such join doubles them. Of the 400 queries that the test spreads, numbers 200, 415, 1455, 1620
and 1770 had more than one. The log of the failed run was not to be had and the failure was not seen again, so that this was its cause is
likely, but not proven.

**Fix.** `dialect/hidden_columns.rs` gives both kinds of column one order. Planning again remains for any third place, and now logs a
warning.

**Test.** Neither was run without the fix, though repeated `EXPLAIN`s of those queries differed before it:
`a_query_with_keys_that_it_does_not_select_has_one_plan` and `a_nested_query_is_planned_alike_each_time`.

**Cost.** None known.

**Review.** An independent review ran the 2,000 nested queries again on a very busy machine without a difference, and found
[another possible cause](new-duckdb-judges-wrongly.md). The test needs 1,900 to agree and had only 1,912, so it mended [most of the refusals](new-queries-refused-by-their-own-plan.md).

Query 415 once had no answer in 120 s on a very busy machine, and that log was not to be had either. Asked alone 86 times of an optimised build, on a machine with up to five times as much work as cores,
it always had one: each run took 13 s at most, and 12 s when confined to one core. A run costs about 13 s of a processor, whatever the load. No hang was found, and nothing was changed.
