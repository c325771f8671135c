# A healthy node gave up a young lease

**Status:** partly fixed

**How it showed.** Twice in one run of random faults, a node that no fault had touched rejoined under a new id soon after it had started.

**Cause.** One cause was found, though it is not proved to be that of the run. A node takes the basis of its lane from the outline, which is a hint. One that another node's late write has put back can be behind the horizon.
The carrier then takes the first ticket for a ghost and closes the lane, and the writer must give up its lease.

**Fix.** While its first heartbeat for the table is under way, a writer checks that its basis is at or above the floor, and that this version is missing or under 3 s old. Otherwise the ledger is read.

**Test.** `ledger::collection::an_outline_that_lands_late_does_not_cost_a_new_writer_its_lease`.

**Cost.** Two GETs when a node first writes to a table. A first ticket that is itself held up for longer than the table's history still costs the lease.

**Review.** An independent check saw it three more times before this fix, once on a node whose replies came 14 s late, with a history of 10 s. That is the case that is left, and
`a_first_ticket_that_is_slower_than_the_history_does_not_cost_its_writer_its_lease` shows it and is expected to fail. No cure was tried: once fenced lanes are forgotten, the carrier cannot tell such a ticket from a zombie's.

**Meanwhile.** Keep a table's `history` well above the longest delay of the store. No row is lost: the node rejoins under a new id, and its tasks are run again.
