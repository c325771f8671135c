# Statements that are slow to plan hold up all other queries on their node

**Status:** fixed

**How it showed.** While attacking the fix of [B53](B53-a-short-statement-parses-for-ever.md): 22 nested `IN` lists, 14 nested correlated subqueries, a sum of 1,900 terms and a dozen more each took over 8 s to plan, some for minutes.
Hanging up did not stop that, and a copy for each thread left the node answering no SQL.

**Cause.** DataFusion plans and optimises in one call that never yields. Its cost is quadratic or worse in many ways, and the limits that are checked beforehand cover only the ways that we know.

**Fix.** All of that work allocates. The allocator now unwinds a task that has taken 32 MiB without yielding after its query has ended (`runtime/refusal.rs`), so hanging up or cancelling frees the thread.
While the client still waits, its thread is held, but if tasks have waited half a second because every thread is, another thread stands in, and one more for each statement that has yet to begin (`runtime/scheduler.rs`).
A statement that has planned for 3 s gives up its place to start in, as one that has run for that long does. It goes on if it can have a grant of memory, and otherwise waits for one and starts again.
Meanwhile light statements pass it in the [express lane](new-a-crowd-holds-up-light-queries.md), which has threads of its own.

**Test.** `planning_stops_when_its_client_hangs_up`, `statements_that_are_slow_to_plan_hold_up_no_other`, `a_statement_that_comes_together_with_many_that_are_slow_to_plan_is_not_held_up` and `a_flood_of_statements_that_are_slow_to_plan_holds_up_no_other` in `crates/apiary/tests/hostile.rs`.

**Cost.** While all its threads are held, a node uses more than `--threads`. A statement that plans for long is a heavy query: it holds a grant, or gets 429 after a minute's wait for one.

**Review.** An independent review sent 100 different statements that are slow to plan to a node of 256 MiB on two busy cores, in three forms. It had up to 65 threads and stayed within 238 MiB, as it did before the
stand-ins. A light query sent [with such a crowd](new-a-crowd-holds-up-light-queries.md) could still wait over 5 s there.
