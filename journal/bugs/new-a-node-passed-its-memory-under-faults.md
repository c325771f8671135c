# A node of 512 MiB reached 519 under random faults

**Status:** not reached

**How it showed.** In `run.py --added --duration 600 --nodes 12 --seed 7405` on 0ad33a1, one node's anonymous memory went from 321 MiB to 519 in two seconds, and was 245 two seconds later. The program's own pages come on top of that.
No other node passed 407, and nothing was lost or answered wrongly. Two runs on 1663ed2 had reached 446 and 479.

**Cause.** Not known. The record shows that the node had a `DELETE` of one batch, several spread queries and small writes in hand, while the store refused three in ten requests and the machine had a load of 240. It does not show which tasks or merges it ran.
Only queries are refused memory by the allocator ([B49](B49-a-node-passes-its-memory.md)), so look first at rewrites, and at uploads that wait for the store.

**Test.** None in `cargo xtask test`: it was seen once, and has not been reproduced. The rule `memory_exceeded` of `blackbox/` found it.

**Meanwhile.** Leave a node a third more than its `--memory`, and let the system restart it.
