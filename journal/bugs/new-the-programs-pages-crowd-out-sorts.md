# At 256 MiB a sort is refused instead of spilling, once the node has run for a while

**Status:** tried and failed

**How it showed.** After a few queries over 12 million rows, a node of 256 MiB answered 422 to nine of the next twelve, most within half a second. All were sorts that can spill.

**Cause.** Each page of the program that has ever run stays resident, with its neighbours. [B49](B49-a-node-passes-its-memory.md) counts those, and reckoned with up to 122 MiB. Here they came to 143,
so an idle node was past the size at which operators spill, and close to that at which a query is stopped.

**Tried.** A small node unmapped its code whenever it trimmed its heap, and the same queries were answered. That was taken back. The pages stay in the system's cache, so it frees nothing and only hides them from the measure.
The cure is a smaller program: its code and constants are 198 MiB.

**Test.** `a_sort_spills_on_the_smallest_node_however_much_of_the_program_has_run` in `crates/apiary/tests/memory.rs` is expected to fail.

**Meanwhile.** Give a node that sorts millions of rows 384 MiB or more.
