# B69: Spread queries failed with two builds in a swarm

**Status:** fixed

**How it showed.** During an upgrade every spread query failed. The other half of this bug is [a live copy of the bucket](B69-a-live-copy-refuses-keyed-writes.md).

**Cause.** A node of another build claimed tasks whose plan it could not make.

**Fix.** It was made earlier: a job belongs to [its build](../rolling-upgrades.md).

**Test.** `crates/swarm/tests/jobs/builds.rs`, and with real processes `crates/apiary/tests/upgrades/rolling.rs`.

**Cost.** While two builds run, a query uses only the nodes of one, and an id that reaches both may run once on each.
