# During an upgrade, older nodes called a sound table damaged

**Status:** fixed

**Found by** an independent test of the upgrade from b51c7532, in about half of its runs.

**How it showed.** Of two older nodes, the one with the later heartbeat answered 500 `damaged` for 17 s. `docs/upgrades.md` promises 503 or a refused connection. No row was lost.

**Cause.** Each older node was fenced as soon as it alone had heard of the new format. A fence commits a version of that format to the node's tables, which the others could not read.

**Fix.** The first time that a node is to fence an older one, it gives all of them their notice together.

**Test.** `no_older_node_is_fenced_until_all_have_had_time_to_hear`, which failed without the fix. The first case was run again on real nodes, six times, with no such answer.

**Cost.** One more listing and read of the leases in an upgrade. The wait is the same, since it already lasted until the last node had heard.
