# B28: a join that is too large to hash tests the wrong columns

**Status:** fixed

**How it showed.** `ON n.id = s.id AND n.battery < s.battery` compared moisture once the tables outgrew memory, or gave 500.

**Cause.** A query's last try asked DataFusion to plan merge joins. It pushes a projection beneath such a join and leaves the numbers of
the condition's columns as they were.

**Fix.** The query is planned with hash joins as always, and the finished plan is converted, by the code that tasks already used (now
`optimizer/merge_joins.rs`). DataFusion never plans a merge join.

**Test.** `joins_that_spill_give_the_rows_that_they_would_in_memory`, and
`random_queries_agree_when_everything_spills_and_joins_are_merged`.

**Cost.** None known.

**Review.** An independent review ran ten kinds of join with a condition beside their keys, on 700,000 wide rows at 256 MiB and five threads.
Nine gave the rows of DuckDB or of a node with memory to spare. One `NOT EXISTS` got 422.
