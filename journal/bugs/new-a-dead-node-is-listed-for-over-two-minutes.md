# A dead node is listed as alive for over two minutes

**Status:** fixed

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

The history checker met it again on seed 4601, for 123 and 197 s, among eight nodes that were killed again and again.

**Fix.** No date is believed, and a node is still fenced only after a whole lease time has been counted on monotonic clocks.

- The watchers of a late node leave a hint of how much of that time is left. A new watcher counts the rest, and at least one unbroken grace.
- In a swarm of up to 160, a node has three watchers.
- A node that holds something is looked at every 22 s and not 42, since its last beat may have been out of turn.
- Later: an idle node of such a swarm had its eight round trips twice, once in its grace and once for the store's slowness. The second now counts only what they have grown by.
  Whoever buries it races for the roster at once, as for a short one, and leaves a notice only if it loses. By the table above neither would be enough alone.

| not built | why |
| --- | --- |
| Believing the time in the last heartbeat | A watcher whose idea of the store's time was ahead would fence every idle node, again and again |
| The same, if both nodes' wall clocks agree with the store's | Boards often have wrong clocks, as half of the checker's do |
| Waiting less than eight round trips on a slow store | It fences the living |

If all three watchers die before the node is late, the count still begins again.

**Test.** In `crates/swarm/tests/leases/roster.rs`, `..._though_its_watchers_die` now holds, as do `a_dead_node_is_listed_as_such_though_no_watcher_lives_for_a_lease_time` and
`an_idle_node_outlives_watchers_that_keep_restarting_while_the_stores_clock_leaps`. So does `..._though_the_store_takes_seconds`.

**Cost.** By arithmetic, 3 cents a month for an idle node and 10 for one that writes, in swarms of up to 160. A death takes up to 15 PUTs more. Larger swarms are unchanged.
