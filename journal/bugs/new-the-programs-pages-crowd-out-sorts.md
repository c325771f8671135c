# At 256 MiB a sort is refused instead of spilling, once the node has run for a while

**Status:** fixed

**How it showed.** After a few queries over 12 million rows, a node of 256 MiB answered 422 to nine of the next twelve, most within half a second. All were sorts that can spill.

**Cause.** Each page of the program that has ever run stays resident, with its neighbours. [B49](B49-a-node-passes-its-memory.md) counts those, and reckoned with up to 122 MiB. Here they came to 143,
so an idle node was past the size at which operators spill, and close to that at which a query is stopped. Its code and constants were 207 MiB.
And a sort was told to spill at half of a grant of 92 MiB, whatever was left, and doubles as it does so.

**Tried.** A small node unmapped its code whenever it trimmed its heap, and the same queries were answered. That was taken back. The pages stay in the system's cache, so it frees nothing and only hides them from the measure.

**Fix.** The program has 133 MiB. The parser's walk over a syntax tree was compiled for each of some forty visitors, and is now compiled once (`dialect/walk.rs`). Dependencies are built as one unit each and
our own crates as four, and those that only parse and plan are optimised for size. Under the load of `blackbox/`, 112 MiB are resident where 157 were.
A query that has to start again alone spills within what `--memory` has above 224 MiB, or within 32 MiB.

**Test.** `a_sort_spills_on_the_smallest_node_however_much_of_the_program_has_run` in `crates/apiary/tests/memory.rs` makes the whole program resident. Its first sort was refused on 4776504. Its second is new, and was
refused in every run with the smaller program alone, and in one of two with 64 MiB to spill in. Of twelve sorts and aggregates over 12 million rows, the smaller program alone refused three, and both cures none.

**Cost.** Below 320 MiB such a query makes more runs: a rank over 12 million rows took 98 s of processor time where it had taken 48. Planning is probably slower, which was not timed.
On a busy machine a clean build with the new settings for dependencies took 11 min 16 s on twelve cores, against 9 min 58 s on all.
Beside other work, the build of the full suite then took 21 minutes.
A first attempt still grows until the allocator refuses it, at 90% of `--memory`. Threads that wait for work were seen to keep 28 MiB of freed memory, which a trim does not reach; waking them to trim showed no gain, and was left out.
