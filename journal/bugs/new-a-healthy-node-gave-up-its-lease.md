# A healthy node gave up a young lease

**Status:** fixed

**How it showed.** Twice in one run of random faults, a node that no fault had touched rejoined under a new id soon after it had started.

**Cause.** One cause was found, though it is not proved to be that of the run. A node takes the basis of its lane from the outline, which is a hint. One that another node's late write has put back can be behind the horizon.
The carrier then takes the first ticket for a ghost and closes the lane, and the writer must give up its lease. The same happened if the first ticket, or any request before it, was held up for longer than the table's history.

**Fix.** While its first heartbeat for the table is under way, a writer checks that its basis is at or above the floor, and that this version is missing or under 3 s old. Otherwise the ledger is read.
That heartbeat also pins the basis until the first ticket is answered, and the horizon never passes a pin. If the heartbeat took over a second, the basis is read again after it.

**Test.** In `ledger::collection`: `an_outline_that_lands_late_does_not_cost_a_new_writer_its_lease`, `a_first_ticket_that_is_slower_than_the_history_does_not_cost_its_writer_its_lease`
and `no_stall_before_a_first_ticket_costs_a_writer_its_lease`. `a_writer_that_sleeps_through_the_closing_of_its_lane_writes_again` relied on this bug to have a lane closed,
and now keeps its writer out of the roster instead.

**Cost.** When a node first writes to a table: two GETs. On a slow store that write also waits for three GETs and a second heartbeat.
The pin is a new form of name in a lease, `<t>@<basis>/<node>`, which collectors of earlier releases pass over. Like any pin it is not read until its node is in the roster.

**Review.** An independent check saw it three more times before the first fix, once on a node whose replies came 14 s late, with a history of 10 s. The pin is for that case.

A later one read the pin of a first ticket's basis and the closing of idle writers together, and found no fault. The test of a lane that is closed behind its writer's back asserts what it did before.
