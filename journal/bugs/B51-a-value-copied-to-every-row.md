# B51: a list or a long text that is repeated on every row kills the node

**Status:** fixed

**How it showed.** `array_agg(x) OVER (PARTITION BY sensor)` on 500,000 rows took over 2 GB. With windows mended, a join to a list and a scalar subquery still did.

**Cause.** DataFusion copies the value to each row of a batch in one step, which nothing counts and nothing can stop.

**Fix.** The allocator looks at the size of the process for each MiB that a thread takes. It fails a query's block of 64 KiB or more that would take the process past 90% of
`--memory`, and a smaller one past 93% if the task has failed to yield. The task unwinds, and the query is tried again alone or refused like any other that is too large
(`allocator.rs`, `runtime/refusal.rs`). The condition of a DELETE runs on other threads, and is refused in the same way a block of 16 MiB or more.

**Test.** `a_query_that_takes_too_much_in_one_step_is_refused_and_the_node_lives` in `crates/apiary/tests/memory.rs`.

**Cost.** Those statements get 422, and no answer. Unwinding from a failed allocation needs `std::alloc::set_alloc_error_hook`, which is not stable in Rust 1.95: `build.rs` compiles that one
call with `RUSTC_BOOTSTRAP`, and a later Rust could break the build there. Code that cannot unwind would abort if it were refused; that was not seen. Without `/proc`, only an allocation that the system itself fails is caught.

**Review.** An independent review ran eleven hostile statements, with hang-ups, beside checked queries and INSERTs for a minute at a time, on one node and with spreading. It saw no abort, no wrong answer with 200 and no half of a write,
but [a refusal could leave a node full](new-a-refusal-is-reported-as-a-panic.md).
The test also failed 3 times in 20, since the smaller batches of a last resort let its join begin a right answer of 200 GB. A list ten times as long must now be refused, and the old statement must leave the node alive and within its memory.
For the same reason one statement of `windows_with_huge_answers_or_huge_partitions_are_answered_or_refused` was no longer refused, and had the node to itself for minutes. Windows of long lists now keep their batches, and that test is unchanged.
