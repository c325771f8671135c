# K12: a store that is atomic only within one gateway passes the probe

**Status:** fixed, as far as a test can show a store to be wrong

**How it showed.** An independent review put three versitygw with `--disable-object-lock-file` on one directory, and a node behind each. All started, and 7 of 150 tables forked.

**Cause.** The probe raced a node against itself, through one gateway. A fork was later reported as damage to one table, and writing went on.

**Fix.** Neighbours in the roster race each other for 40 slots, and compare their wins (`bucket/src/race.rs`, `swarm/src/races.rs`). Two winners there, or two stored versions of one number that were
drafted within 2 s (`table/src/ledger/rivals.rs`), are recorded in the settings. Every node then refuses writes with an error that names the store, until `apiary resume`.

**Options.** The review proposed racing at an agreed time. Nodes know the store's time to about 2 s, and the claims must meet within about a millisecond, so that was not built. Here the winner of each round
delays its next, by less each time, which needs no clock. Taking every replaced version for evidence was rejected too: a store that *loses* a version also causes one, and that must stop only its own table.
A racer could read its slots back and need no comparison, but a gateway with a cache would show each its own bytes.

**Test.** `crates/apiary/tests/writes/gateways.rs`, with real gateways. Four nodes found the bad store in each of four runs on one machine. The test of `apiary resume` failed once on a crowded machine, with no logs, and passed seven times after that.
Reading then showed two ways for old evidence to stop writing again: a forked ledger shows its fork to every new reader, and a slow node can record its evidence late. Evidence from before the resume is now ignored. That this was the cause is not proven.

**Cost.** About 42 PUTs and 20 to 120 GETs for each side of a race, when two nodes become neighbours and once a week, for about 16 pairs at most. They are left out of the projected bill. No request waits for a race.

**What is left.** Writes are taken before the first race ends, and by an idle node until its next heartbeat. Where latency varies by far more than the store's window, few rounds collide, and a race can pass a bad store.
Real forks are then as rare, and the first that a node notices stops all writing.

**Review.** In an independent review on a busy machine, the one race of two nodes found the bad store in only 3 of 8 starts. A swarm now runs about 16 races a week whatever its size, or 8 if it has two nodes,
ten minutes apart. If races miss independently, two nodes then miss 1 time in 40; that was not measured. Test: `two_nodes_race_eight_times_in_their_first_hours_and_then_rest`.

At a load of 150 on 32 cores, the first races of four nodes once missed the bad store too, and `gateways_that_do_not_share_their_locks_stop_all_writing` failed. A starved process probably wakes too late for a race.
Each pair now has its second race after 15 s. That makes a miss rarer, and cannot rule it out.
