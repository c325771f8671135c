# A wide row before IN, or a long chain of pipes, ends the node

**Status:** fixed

**How it showed.** With a read token, `WHERE (n, n, ...) IN (SELECT ...)` with 120,000 values aborted a node of 1 GiB in 4 s. So did 55,000 times `|> LIMIT 1`, with a `|> SELECT n, x` after each thousand.

**Cause.** The check of depth takes a comma to end a chain. But such a row is written out as a chain of conditions, and each pipe is one more step of the plan.

**Fix.** A row may have 4,096 values, and pipes count with the set operations (`sql/limits.rs`). Some 100 other statements with a list of 500 kB, in each place that takes one, ended no node.

**Test.** `a_row_of_a_hundred_thousand_values_is_refused` and `a_long_chain_of_pipe_operators_is_refused` in `crates/apiary/tests/hostile.rs`.

**Cost.** Wider rows are refused, and so are more than 256 pipes.

**Review.** An independent review found that lists of 6,000 values after `IN` and `= ANY`, 500 rows after `IN`, and a short chain of pipes are still answered.
