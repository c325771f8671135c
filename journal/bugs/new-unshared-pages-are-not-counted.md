# A busy node of 256 MiB passes its limit by the pages that only one of its processes has

**Status:** fixed

**Who found it.** Our own [run of 90 minutes](../the-nodes-heap.md#90-minutes-on-f851d74f).

**How it showed.** All three nodes of 256 MiB peaked at 258 to 260 MiB, though their ceiling is 241.

**Cause.** A node took the program's resident pages to be those of whichever of its two processes had more. They run different parts of it.
After two minutes of the history checker's load, the first process had 74 MiB, the worker 110, and both together 131 to 132. So 21 MiB were not counted, where the ceiling left 15.

**Fix.** Once a second, each process reads from `/proc` which pages of the program both have, if either has gained or lost a mebibyte (`table/src/resident.rs`).
What that adds beyond 3% of the limit counts in the one budget and towards both ceilings, so all thresholds move together.
Lowering only the ceilings would have put them below the size at which a query is stopped gently, and so ended more workers.

**Test.** `pages_of_the_program_that_only_one_process_has_count_towards_the_limit` in `crates/apiary/tests/memory.rs`. The node grew to 258 MiB before, and to 251 with the fix.

**Cost.** A busy node of 256 MiB has about 14 MiB less for work, and one of 640 MiB about 2 less. The count was not timed.
In an independent test on a crowded machine, such a node gave 429 to 24 to 47% of a flood of lines, and to 8 to 10% before, in three runs each. One of 512 MiB barely changed. This fix is the likely cause.

**A fault of the first version.** It read the page table from the program's first mapping to its last. Printing a backtrace maps the program a second time, far away, so that could span terabytes. In the tests of drivers a node grew to 48 GB.
Each mapping is now read by itself, and those tests pass. `a_backtrace_leaves_the_program_about_its_size` guards it, but was not run on the first version.
