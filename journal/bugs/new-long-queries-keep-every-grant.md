# One client's long queries keep another's from its turn

**Status:** partly fixed: queries that have begun to send rows, or are still being planned, keep their grants

**How it showed.** In the black-box scenario `queues/a_crowd`, three long queries of one client ran on a node of 512 MiB. A second client's query, a second's work on an idle machine, got 429 after waiting a minute. Light queries were answered.

**Cause.** Clients take turns for grants of memory as those fall free. But a query kept its grant until it ended, and there is no limit on that. A read token is enough, and a `DELETE` needs a grant too.

**Fix.** Once a client that has no grant has waited 3 s for one, the newest long queries that have sent no rows give theirs up, and queue to start again. None does so unless that makes enough room.
Each client keeps its oldest, so that every query ends in time. One that has sent rows could only be broken off, which is worse than the other's 429.

**Test.** In `crates/exec/src/runtime/tests.rs`: `a_client_whose_queries_hold_every_grant_makes_way_for_another`, which was expected to fail, and `a_client_keeps_its_oldest_query_and_none_makes_way_in_vain`.
`a_client_whose_long_answers_hold_every_grant_makes_way_for_another` is expected to fail.
In `queues/a_crowd` the second client was then answered in 12 s, where `4776504` gave it 429. That was one run each, at a load of about 200 on 32 cores, and the fix was barely optimised. Neither run held as a whole:
the slowest light query took 1.4 s and 1.1 s, and with the fix six of the crowd got their 429 after 65 to 68 s. Those had been started again once, and seem to have waited a fresh minute for a larger grant.

On a quiet machine and an optimised build (5eab633), `queues/a_crowd` held. But in `queues/heavy_queries` the second client's query took 63 s and ended after 13 of the first one's 14, where on 4776504 it took 31 s and ended after one.
The threads went to whichever query had had least, and among equals to the oldest. The first client's queries came out of the queue one after another, each older and with less, so each passed the second client's.
Now a client's long queries have only every other turn beside one that another client has sent since. `a_long_query_takes_turns_with_those_that_another_client_had_sent_before_it` shows that, and
`a_long_query_stands_still_for_a_smaller_one_that_another_client_sends_after_it` that nothing changes for a later question. In one run each, the second client's query ended after 8 of the 14 before, and after none with this.
That scenario still fails its claim that up to three run, which the first release's `sql.md` said and P62's wording lacks. [The frozen list](../../docs/internals/promises.md) has it among the sentences that were weakened. The late 429s are [mended](new-a-second-minute-in-the-queue.md).

**Cost.** The work of a query that makes way is thrown away. It gets 429 if it has no grant again a minute after it came, and so at once if it had run for longer.
A long query may have half of the threads, and not all, beside a larger one that another client sent later.

**Meanwhile.** Ask another node, or cancel the long queries. At 256 MiB a `DELETE` needs all the grants, so it waits even for one.

**Review.** An independent review read this, and ran nothing. Only queries start again in this way, never a write, and only before a row has left. The changed test keeps its 6 s and asserts more.
It found no way to starve a query in silence: one that has made way gets a grant or 429.
Another read the turns on the threads, and found no way for them to deadlock, or to starve a query that would have run before. Their two tests passed 200 times running. It ran no scenario.
