# Writing to thousands of tables takes a node past its memory

**Status:** partly fixed: the upkeep of dozens of very wide tables that are being written can still pass the limit, and a listing can then get 429

**How it showed.** An independent review sent lines with a new measurement each. A node's heap grew by 68 MiB for 1,024 tables, and still had 63 of them a minute later. Lines may make 10,000 tables, so a write token is enough.

**Cause.** A table that a node has written was not dropped from its memory while it had a write queue there (`Tables::table`), and nothing counted those. Each table's steward took 13 kB more,
and a node that started began the upkeep of all its tables at once. One that fenced the writer opened them all at once too, at 200 kB each.

**Fix.** A node keeps one writer open for each 2 MiB of its memory, and closes the idle ones that were used longest ago. It remembers only where the lane stands, and the hold in its lease, so the next
writer goes on with the same lane. A writer is idle once each of its tickets is answered. Stewards hold the memory for a request only while they make it, and begin 32 at a time. A fencer closes 64 at a time.

A later attack found that a table of 1,000 columns takes up to 2 MB while it is open: one body that made 128 took a node of 256 MiB to 465 MiB. And `GET /v1/tables` opened all tables at once, which for 9,856 took it to 359 MiB.
Idle tables are now also closed once their columns take an eighth of the node. A table that is in use cannot be closed, so writes take turns to open wide ones in another eighth, and upkeep in a third (`TableRoom`).
A table counts as wide until it has been read. A listing opens 16 at a time and keeps only what it will show. It gets 429 if even that does not fit.
A steward keeps room for fewer timers, which leaves about 5 kB for each table.

**Test.** `all_the_tables_that_lines_may_make_fit_the_smallest_node` in `crates/upkeep/tests/rewrites/footprint.rs` counts the heap of a simulated node. So do `wide_tables_are_closed_before_they_fill_the_smallest_node`, and
`all_the_tables_that_lines_may_make_leave_the_smallest_node_room_for_queries`, which allows 64 MiB, found 76 on 4776504, and finds 56. It replaces a test that projected a process's peak from 256 tables, could not fail,
and allowed the tables all that the program leaves, about 125 MiB. `a_node_that_writes_to_many_tables_in_turn_keeps_its_lease_and_every_row` is in `crates/table/tests/ledger/writes.rs`.
`the_upkeep_of_wide_tables_fits_the_smallest_node` used to count the objects that the simulated store gained, so no node could pass it. Without them, and with the same limit of 128 MiB, it finds 193 MiB if stewards do not take turns, and 93 if they do.
`short_lines_for_many_wide_tables_fit_the_smallest_node` and `many_wide_tables_are_listed_by_the_smallest_node` are in `crates/apiary/tests/memory.rs`. On 4776504 the node of the first died, and that of the second refused.

**Cost.** A node that writes to more tables in turn than it keeps open, 128 at 256 MiB, reads each one's outline and ledger again. If it was carrying for others, they wait a second or two and step in.
Its heartbeats still name every table that it has written, and fencing it takes longer. A node that tends a table alone still keeps about 5 kB for it. No format changed.
A node with more wide tables than that, about 30 of 1,000 columns at 256 MiB, reads their ledgers again and again. Their upkeep waits in one queue, so a slow merge of one can delay another's. At 256 MiB, writes open 16 tables at a time,
and get 429 after waiting 15 s for that. Lines that add a column read the ledger once more.

**Review.** An independent review found that the count of the heap is not as strict as the test of the process, which it had replaced, and put that back unchanged. It projects 455 MiB for 10,000 tables, against a limit of 256.
The projection includes the filling of the writers that stay open: a real node of 256 MiB that made and wrote 9,600 tables peaked at 174 MiB. That leaves queries little room, and no query was run beside it.
A second made 9,856 tables on a node of 256 MiB. It peaked at 222 MiB, 128 of them heap, and then answered a small query.

A third found that the memory set aside was that of the widest table for every table of a body, even if it was open. Of twenty agents that each sent a line of 400 fields and fifteen narrow ones, sixteen got 429 at 256 MiB, and before none had.
Now only what a body will open is counted (`agents_that_send_one_wide_line_among_narrow_ones_are_let_in_together` in `crates/apiary/tests/hostile.rs`).
With 200 tables of 1,000 long names, an idle node of 256 MiB answered `GET /v1/tables` and `information_schema` with 429; the build before listed them, and peaked at 622 MiB.
Two such nodes wrote to 60 wide tables in turn, and one was killed: no row was lost or doubled, and compaction and retention ended. After one such run a small query got 422.
It accepts the count of the heap in place of the test of the process, which could not fail. The count was the same to the byte in three runs, and its 64 MiB are about 108 on a real node. It does not see what the HTTP door keeps for a table.

A fourth attacked the memory that was set aside, which went by the width of the lines and not of their tables. Five bodies of short lines, each for 40 wide tables that the node had not open, took it to 289 MiB.
The turns have replaced that. On a bucket of 200 wide tables, the peak of those bodies is now 154 MiB, and that of upkeep 171 where it was 324. An idle node lists them, and one that is merging them can still answer 429.

A fifth read the turns, and found no way for them to deadlock. Seven listings of wide tables were as on 4776504. Four clients each added a column and a row to 64 tables of 900 long names, on a node of 256 MiB, and every row counted once.
**But that node passed its memory,** with 262 to 323 MiB in five runs, where 4776504 took 375. Without upkeep it took 192. It went on growing after the last write, and small queries and listings got 429 meanwhile.
One cause was that even a few rows of such a table make a heavy merge, and each of those kept its table's snapshot while it waited for the one turn. A wide table is now read again when its turn has come, at the cost of one more request.
`merges_that_wait_for_their_turn_keep_no_wide_table_in_memory` shows that. In one run each of a barely optimised build, the peak fell from 314 MiB to 250, and the run took 222 s and not 305. That is too little room to call it cured.
`the_upkeep_of_wide_tables_that_are_being_written_fits_the_smallest_node` is still expected to fail: it finds a heap of 162 MiB as before, where 128 are allowed. One light merge at a time made no difference to that, and its cause was not traced.
`the_upkeep_of_wide_tables_fits_the_smallest_node` is right to leave out the store's objects, but its tables have one row each. It would also pass if upkeep stood still; in one run with a look at that, all 200 tables had been reported on.

A sixth read the second reading of a wide table, and found no deadlock. That reading holds the turn, so a slow store holds up the node's other merges, as the merge's own reads do.
Its test found the same 41 MiB in two runs, where 64 are allowed. No real node was measured.

**Meanwhile.** Give a node that writes dozens of tables of many hundred columns 512 MiB. Ask for a listing again after a 429: `wide_tables_are_listed_while_merges_have_the_memory` in `footprint.rs` is expected to fail.
Letting a listing wait was not tried, since it would hold what it has read, and writes would be refused for that.
