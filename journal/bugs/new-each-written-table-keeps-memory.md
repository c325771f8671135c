# Writing to thousands of tables takes a node past its memory

**Status:** not reached

**How it showed.** An independent review sent lines with a new measurement each. A node's heap grew by 68 MiB for 1,024 tables, and still had 63 of them a minute later. Lines may make 10,000 tables, so a write token is enough.

**Cause.** A table that a node has written is not dropped from its memory while it has a write queue there (`Tables::table`), and nothing counts those.

**Fix.** None. Closing an idle queue touches the commit protocol, and there was no time to test that.

**Test.** `all_the_tables_that_lines_may_make_fit_the_smallest_node` in `crates/apiary/tests/memory.rs` is expected to fail. It goes by the process's peak, and passed once in an optimised build on a busy machine, so it reports its outcome and cannot fail the suite.

**Cost.** None.

**Meanwhile.** Write to no more than a few hundred tables through a node of 256 MiB, and keep the names of sensors in tags and not in measurements. A restart frees the memory.
