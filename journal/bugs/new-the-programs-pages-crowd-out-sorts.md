# New: at 256 MiB a sort is refused instead of spilling, once the node has run for a while

**Status:** fixed

**How it showed.** After a few queries over 12 million rows, a node of 256 MiB answered 422 to nine of the next twelve, most within half a second. All were sorts that can spill.

**Cause.** Each page of the program that has ever run stays resident, with its neighbours. [B49](B49-a-node-passes-its-memory.md) counts those, and reckoned with up to 122 MiB. Here they came to 143,
so an idle node was past the size at which operators spill, and close to that at which a query is stopped.

**Fix.** When the heap is trimmed and the program's pages take over a third of `--memory`, those of its code are given back too (`crates/apiary/src/allocator.rs`). The ones in use come again from the system's
cache of the file. No page is hidden from the measure. The same queries were then answered, with 47 to 63 MiB of the program resident, and peaks of 219 and 243 MiB.

**Test.** `a_small_node_gives_back_the_pages_of_its_program`. It shows only that the pages go: how many of them a run touches depends on the system, so no test pins the 422.

**Cost.** A node of under about 450 MiB takes page faults after such a trim, and reads its program from disk again if the system has dropped it. Not timed.
