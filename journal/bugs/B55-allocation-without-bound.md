# B55: a short statement or a small Arrow body allocates without bound

**Status:** fixed

**How it showed.** `approx_percentile_cont` with 10^14 centroids aborted the process, `array_repeat('', 2000000000)` grew until it was killed, and so did two Arrow bodies of under a megabyte.

**Cause.** A failed allocation aborts, and no limit covered those functions. In a dictionary of wide binaries a NULL was taken to need no room. The fields of an Arrow schema may all share one long name,
which Arrow copies for each. A relative: a batch of an answer was turned into text whole, with a column's name on each row, so an alias of 50 kB took 400 MB.

**Fix.** For statements, the allocator's refusal of [B51](B51-a-value-copied-to-every-row.md). Such NULLs count at their width, and an Arrow header may spell out to 8 MiB. Answers are written in pieces of about 2 MiB.

**Test.** `a_query_that_takes_too_much_in_one_step_is_refused_and_the_node_lives` and `an_answer_that_is_far_larger_as_text_is_written_a_piece_at_a_time` in `crates/apiary/tests/memory.rs`;
`arrow_bodies_that_repeat_a_wide_null_or_a_long_name_stay_within_memory` in `hostile.rs`.

**Cost.** An Arrow answer may come in more batches.

**Review.** An independent review killed a node with [one value that is gigabytes as text](new-answers-are-written-outside-memory.md).
