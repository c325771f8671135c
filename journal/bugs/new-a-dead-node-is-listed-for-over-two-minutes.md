# A dead node is listed as alive for over two minutes

**Status:** not reached: reproduced and explained, but no change was tried

**How it showed.** [On 100 nodes](../independent-checks.md#ten-minutes-on-100-nodes-on-a-crowded-machine), on a crowded machine, for 135 s. The checker allows 120 s. The fence came after 99 s, closing took 17 s and the roster 19 s.

**Cause.** There are two, and either gives such a time on the simulated store. Which of them that run met is not known. One of 100 idle nodes died just after a heartbeat:

| a request takes | its two watchers | fenced after | in the roster after |
| --- | --- | --- | --- |
| 0.4 s | live | 90 s | 96 s |
| 1.5 s | live | 99 s | 123 s |
| 2.9 s | live | 111 s | 145 s |
| 25 ms | die 45 s later | 137 s | 137 s |

- A watcher's count of the silence dies with it. The next node in the ring takes over only when those watchers are late themselves, which takes up to 42 s, and then counts 50 s of its own.
- On a slow store a node has sixteen round trips more to get its beat through, and news for a long roster waits up to eight for somebody else to carry it.

**Fix.** None. A new watcher could believe the time in the last heartbeat, and wait less. But then a node whose idea of the store's time was a minute ahead would fence every idle node, again and again. Waiting less on a slow store fences the living, and a third watcher costs money and only moves the case to three deaths.
No write or task waits for an idle node's lease, so this costs a wrong list, and what [B83](B83-three-smaller-faults.md) describes.

**Test.** In `crates/swarm/tests/leases/roster.rs`, `a_dead_node_is_listed_as_such_within_two_minutes` holds. `..._though_its_watchers_die` and `..._though_the_store_takes_seconds` are expected to fail.

**Cost.** None.
