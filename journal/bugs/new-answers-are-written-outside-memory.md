# Writing an answer down takes a node past its memory, or kills it

**Status:** fixed

**How it showed.** An independent review found two ways, each with a read token on a node of 256 MiB. One list of 100,000 structs whose field has a name of 50 kB is under a megabyte in Arrow, and 5 GB as JSON or CSV:
the node was killed at 1.5 GB. And 200 clients that asked for a large answer and did not read it took the node to 1.3 GB.

**Cause.** Answers are turned into text on threads that the allocator never refused ([B51](B51-a-value-copied-to-every-row.md)). A value cannot be cut into pieces, and each client holds a piece for each thread.

**Fix.** That work is guarded too, for HTTP and for Postgres. It is refused a block of 256 KiB or more that would take the process past 90% of `--memory`.
Blocks of 16 MiB now always go back to the system as they are freed: a text that kept doubling had still taken a node to 263 MiB.

**Test.** `one_value_that_is_gigabytes_as_text_is_refused_and_the_node_lives` and `answers_that_nobody_reads_stay_within_memory` in `crates/apiary/tests/memory.rs`. Both use HTTP.

**Cost.** Such a value gets 422. While unread answers fill a node, other large answers get 429 or break off, and large queries are refused: that is the open part of B83.
