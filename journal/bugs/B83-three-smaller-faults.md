# B83: A dead node held up a second scan, the cache left too little free, and a slow reader kept heavy queries out

**Status:** partly fixed

**How it showed.** After a node died idle, the scan that woke the swarm took 2.4 s and the next 1.4 s, where 0.5 s is usual. The cache went about 2 MiB into the 256 MiB that it should leave on its disk.
On a small node, one client that reads its answer slowly keeps other heavy queries waiting until they get 429.

**Cause.** A scan that is over before the sleeping nodes have polled cannot tell a dead node from them, so it rests nobody. The cache compared the free space with its margin before adding the file's own size.
A query keeps its grant of memory until its last row has been taken, and on a small node there is one such grant.

**Fix.** The cache counts the file that it is about to write. Resting every node that made no claim would rest healthy sleepers, and move their data to other caches, so it was not done.
A query that has waited half a second for its client, while others wait for memory, now makes way. Up to two that have never held much go on without a grant. Any other puts its rows on disk, and so can end (`runtime/outbox.rs`).
It waits as before if spill files have taken a quarter of their limit, or the disk has only 256 MiB left.

**Test.** `scan::cache::tests::a_file_is_not_written_if_it_would_reach_into_the_space_that_is_to_stay_free`. This is expected to fail: `jobs::faults::a_dead_node_rests_after_a_scan_that_found_the_swarm_asleep`.
For the slow reader, `a_query_that_waits_for_its_client_lets_other_heavy_work_in` and `a_query_that_needs_its_grant_puts_its_rows_on_disk_for_a_slow_client` in `runtime::tests`.

**Cost.** A slow reader's answer may be written to the node's disk.

**The dead node, later.** The client's node used to take over the tasks of nodes that might be asleep, and so ended the scan before anybody could be judged. If such a task has 400 kB or more to fetch, it is now left until its own node can have woken.
A node that has not come by then is rested, and the next scan is not dealt to it. Test: `jobs::faults::a_dead_node_that_would_hold_up_the_next_scan_rests_though_the_swarm_was_asleep`.
It costs the scan that wakes a swarm up to about 1.4 s more, and the one that meets a dead node took 4.1 s in `queues/a_dead_node`, which now holds. A scan of less is still over before the sleepers have polled, and until they have, nothing in the bucket tells them from the dead.
A dead node is dealt such small tasks again, and each scan loses up to half a second to it. The test that is expected to fail shows that.

An independent review read this change, and found no way for it to hold a task for longer than the slowest poll of the board, which is 2.5 s. So at the worst a scan loses about 2 s to it, which is more than was measured.

**Meanwhile.** The answers are right.
