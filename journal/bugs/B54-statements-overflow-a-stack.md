# B54: four statements overflow a stack, and end the node

**Status:** fixed

**How it showed.** A type of 4,000 dimensions, a type 80,000 deep in `arrow_cast`'s text, and two very long chains of `+` each aborted the process. A read token was enough.

**Cause.** The check of depth began its count anew at every comma, also at those in `STRUCT<a INT, b INT>`. Types had no limit. Trees and types are also dropped on the coordinating threads, whose stacks had 2 MiB.

**Fix.** Such commas no longer end an item. A type may be 32 deep, and the text of one is measured before it is read. All threads that can hold a statement have the same 64 MiB of stack, of which only touched pages cost memory.
Two relatives from B55 went with it: the arguments of a table function are measured before they are evaluated, and a boolean `CASE` counts its conditions as often as the optimiser copies them.

**Test.** `statements_that_are_deep_or_explode_are_refused` in `crates/apiary/tests/hostile.rs`.

**Cost.** Types nested over 32 deep are refused.
