# Nodes die in ordinary scans, and old nodes refuse small statements

**Status:** fixed

**How it showed.** On a table of the farm's length a node died in two of three scans, of SIGILL inside the standard `BTreeMap`, with nothing in its log. Under load without faults, four nodes
of 256 MiB died within 18 minutes, after giving 422 to small statements.

**Cause.** The allocator refused a block and unwound, near the limit and also to stop a task that had lost its race. The standard library does not survive that. We did not trace those very deaths
to it, but in a small copy of the mechanism 11 of 100 refusals left a corrupt map. The false 422s had two causes. Pages that idle threads kept could not be trimmed from another thread, so the node
filled. And the query that was then stopped was whichever was running, even if it had reserved nothing.

**Fix.** Nothing unwinds out of an allocation. Statements run in [a worker process](../query-worker.md), which may die. Each thread collects its own pages. A query is stopped only if it has declared
memory, or has computed while the node grew. It gets 422 only if it ran alone, little else held memory, and the node grew by a tenth under it. Answers are sized before they are written or compressed.

**Test.** `crates/apiary/tests/worker.rs`, which includes a thousand cancelled scans, and the unchanged limits of `memory.rs` and `hostile.rs`, which now count the worker too.

**Cost.** See the design entry.
