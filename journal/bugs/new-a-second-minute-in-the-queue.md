# A query that starts again waits a second minute

**Status:** fixed

**How it showed.** In the black-box scenario `queues/a_crowd`, a 429 came after more than 65 s, where a minute is promised. In a run with a log, 23 of the 37 came after 62 or 63 s.

**Cause.** Those queries had waited for a place, started without a grant, and found no memory. Their wait for a grant was then counted from nothing. And a query that got its grant forgot when it had come,
so if it later made way for another client, its minute ran from the grant.

**Fix.** A permit keeps the moment at which its query came, and a query that finds no memory in its first 3 s waits until a minute after that.
One that has had its turn with a grant, and then needs a larger one, still begins a new wait.

**Test.** `a_query_that_finds_no_memory_at_its_first_try_is_refused_a_minute_after_it_came`, which found 80 s without the fix, and `a_query_that_has_waited_for_its_grant_remembers_when_it_came`, in `crates/exec/src/runtime/tests.rs`.
In the scenario all 37 then got their 429 after 60 s. That run did not hold as a whole: the slowest light query took 1.01 s, on a barely optimised build at a load of 145 on 32 cores.

**Cost.** Such a query is refused some seconds sooner.

**Review.** An independent review read this and its callers, and found nothing. Both tests passed 200 times running. It did not repeat the scenario.
