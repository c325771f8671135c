# Planning that hardly allocates goes on when its client has gone

**Status:** fixed

**How it showed.** A row of 3,000 values `IN` a subquery, and a natural join of 3,000 columns, each kept a thread for over a minute after a hang-up, when we stopped watching.

**Cause.** [Abandoned planning](new-slow-planning-holds-up-a-node.md) was unwound once it had allocated 32 MiB. Working out the types of a long chain of conditions takes cubic time and next to no memory.

**Fix.** While any thread works for a query that has ended, the allocator asks at every block. A task that has had a second of a processor since then, without yielding, is unwound.

**Test.** `planning_that_hardly_allocates_stops_when_its_client_hangs_up` in `crates/apiary/tests/hostile.rs`.

**Cost.** One more read of a flag for each allocation, not measured. A loop that allocates nothing at all is still not stopped by this.
