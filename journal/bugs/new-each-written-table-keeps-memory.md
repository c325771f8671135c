# Writing to thousands of tables takes a node past its memory

**Status:** fixed

**How it showed.** An independent review sent lines with a new measurement each. A node's heap grew by 68 MiB for 1,024 tables, and still had 63 of them a minute later. Lines may make 10,000 tables, so a write token is enough.

**Cause.** A table that a node has written was not dropped from its memory while it had a write queue there (`Tables::table`), and nothing counted those. Each table's steward took 13 kB more,
and a node that started began the upkeep of all its tables at once. One that fenced the writer opened them all at once too, at 200 kB each.

**Fix.** A node keeps one writer open for each 2 MiB of its memory, and closes the idle ones that were used longest ago. It remembers only where the lane stands, and the hold in its lease, so the next
writer goes on with the same lane. A writer is idle once each of its tickets is answered. Stewards hold the memory for a request only while they make it, and begin 32 at a time. A fencer closes 64 at a time.

**Test.** `all_the_tables_that_lines_may_make_fit_the_smallest_node` in `crates/upkeep/tests/rewrites/footprint.rs` counts the heap of a simulated node. It replaces the test of that name which
went by a process's peak over 256 tables, where the noise was as large as what it allowed. `a_node_that_writes_to_many_tables_in_turn_keeps_its_lease_and_every_row` is in `crates/table/tests/ledger/writes.rs`.

**Cost.** A node that writes to more tables in turn than it keeps open, 128 at 256 MiB, reads each one's outline and ledger again. If it was carrying for others, they wait a second or two and step in.
Its heartbeats still name every table that it has written, and fencing it takes longer. A node that tends a table alone still keeps about 10 kB for it. No format changed.
