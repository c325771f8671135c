# Statements that are slow to plan hold up all other queries on their node

**Status:** partly fixed

**How it showed.** While attacking the fix of [B53](B53-a-short-statement-parses-for-ever.md): 22 nested `IN` lists, 14 nested correlated subqueries, a sum of 1,900 terms and a dozen more each took over 8 s to plan, some for minutes.
Hanging up did not stop that, and a copy for each thread left the node answering no SQL.

**Cause.** DataFusion plans and optimises in one call that never yields. Its cost is quadratic or worse in many ways, and the limits that are checked beforehand cover only the ways that we know.

**Fix.** All of that work allocates. The allocator now unwinds a task that has taken 32 MiB without yielding after its query has ended (`runtime/refusal.rs`), so hanging up or cancelling frees the thread.
While the client still waits, its thread is held, but if tasks have waited half a second because every thread is, another thread stands in (`runtime/scheduler.rs`).
What is left is that 32 such statements at once hold all the places in which statements start.

**Test.** `planning_stops_when_its_client_hangs_up` and `statements_that_are_slow_to_plan_hold_up_no_other` in `crates/apiary/tests/hostile.rs`.
Beside them, `a_flood_of_statements_that_are_slow_to_plan_holds_up_no_other` is expected to fail.

**Cost.** While all its threads are held, a node uses more than `--threads`. Each such statement delays others by about half a second.

**Meanwhile.** Give tokens only to people whom you trust not to do this on purpose. Closing the connection of such a statement ends it. Writes of rows and lines are not held up.
