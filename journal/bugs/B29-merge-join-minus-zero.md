# B29: a large join on two keys loses matches on -0.0

**Status:** fixed

**How it showed.** `ON round(n.moisture) = round(s.moisture) AND n.id = s.id` found 320,005 of 2,400,000 rows, on one node and in tasks.

**Cause.** The sorts put -0.0 before 0.0, while the merge join takes them for equal, so its inputs were out of order on the next key.

**Fix.** `optimizer/merge_joins.rs` adds zero to each key that is a float before it deals, sorts and joins by it.

**Test.** `joins_that_spill_give_the_rows_that_they_would_in_memory`.

**Cost.** Such a join deals its rows among the threads once more.

**Review.** The joins of the review of B28 had -0.0, NaN and NULL among their keys.
