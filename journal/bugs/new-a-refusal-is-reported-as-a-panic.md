# After refusing a join its memory, a small node refuses every query

**Status:** fixed

**How it showed.** An independent review put hostile and ordinary queries to a node of 256 MiB at once, with `RUST_BACKTRACE=1` in its environment. Afterwards the idle node had 230 to 251 MiB, and ordinary queries got 422.

**Cause.** The threads of a join share the future that builds it. When the allocator unwinds the one that polls it ([B51](B51-a-value-copied-to-every-row.md)), the others panic. Printing a backtrace reads the
program's symbols, which took over 60 MiB and is never given back. Without that variable the log only showed panics that were none.

**Fix.** A panic in a query that has been refused memory is not reported. The query gets the same error as before.

**Test.** `a_refusal_in_a_join_is_not_reported_as_a_panic` in `crates/apiary/tests/memory.rs`.

**Cost.** A real panic in such a query goes unlogged too. Any other panic still costs that memory if `RUST_BACKTRACE` is set, which `deploy/` does not do.
