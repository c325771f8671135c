# A statement that had to run alone blocked its node for a minute

**Status:** fixed

**Found by** the history checker, with `--full --nodes 5 --duration 60s --seed 5301 --faults terminate`, once SIGTERM was as harsh as it had been. Two queries took 61 and 116 s.

**How it showed.** Both were at the one node that no fault struck. Its log has the whole of it.

| at, s | |
| --- | --- |
| 41 | A `DELETE` of a table of a hundred columns takes a grant of memory, and keeps it for 106 s. |
| 56 | A join ends the query worker by its size, and so queues to be tried alone. That needs every grant. |
| 56 to 63 | A shuffle, three `DELETE`s and other heavy statements queue behind it, though most of the memory is free. |
| 116 to 123 | Each gets 429 after its minute. Other nodes then answer the shuffle and the `DELETE`s in a second. |
| 168 | The join, which was sent to the same node again, has run alone. |

SIGTERM had little to do with it. In the control run the `DELETE` was itself interrupted five times, and so held no node for long.

**Causes.** The queue stopped at the first waiter that did not fit, so that work which needs the whole node can start at all. And its limit was the whole of the promised minute, so any refusal came too late.

**Fix.** A waiter is *stuck* if it needs places that were held when it came, and have been for 15 s. Others then pass it. Their own places never make it stuck, so it waits for one round of them at most.
A client of the HTTP API, at a node that has peers, gets 429 after 5 s if it must run alone, and waits for work that has run for 30 s.

A node without peers, and a Postgres client, keep the minute: an early error would be all that they gained.

**A regression on the way.** At first every such client was refused after 30 s, or after 5 s if it was stuck. An independent test found that it then never got past Postgres clients who kept the line that long, since each resend goes to the back.
A run of the checker also had `DELETE`s go from one full node to the next for two minutes. That was taken back, and `such_a_client_keeps_its_place_in_a_line_that_moves` guards it.

**The first case, run again** with that first fix, at a load of 315, failed: 14 queries were late, and the checker found the store starved. It proves nothing either way, and the final code has not had that run.

**Tests.** `work_that_waits_to_run_alone_behind_long_work_holds_up_nobody` waited 60 s without the fix. `a_client_that_can_ask_another_node_is_refused_in_time_for_that`, and `a_user_who_has_places_does_not_overtake_one_who_is_owed_them`.

**Cost.** In a swarm, an HTTP client that does not try again can get 429 for a statement that must run alone, where it would have been answered within a minute.
