# On a slow store, a client that goes from node to node never gets a finished job's answer

**Status:** partly fixed: a stage that is read in part, and the last step of a long answer, are still lost with the connection

**How it showed.** [On 100 nodes](../independent-checks.md#ten-minutes-on-100-nodes-on-a-crowded-machine), with a store that took 0.6 s a request, jobs were answered up to 260 s after their last task. Their clients gave one node after another 20 s.

**Cause.** A node that joins a job reads every task's chain, stage after stage, and then the outputs. While the store is slow it has few such reads under way (P71): 22 at 0.6 s a request, and 8 at 1 s. All that it has read is dropped with the connection, and the next node begins again.
An independent review joined a finished job, with stages of 14 and 64 tasks, on an idle node behind a slow link. It made about 170 requests, and waited for no grant:

| a request takes | `674a16c` | `4776504` |
| --- | --- | --- |
| 0.6 s | 4.9 s | 7.3 s, or 9.1 s if the id had been answered |
| 1 s | 15.1 s | 25.1 s, or 27.2 s |

`674a16c` did not ration the reading of outputs in the last step, and had no slots for the answer. Those outputs are objects of their own under `--spread always`; small ones otherwise travel in the chains.
On the 100 nodes the reads also queued behind those for all other open jobs. That this made up the rest of the 20 s is inferred, since the record does not have them.

**Fix.** While the store is slow, a client's node leaves a manifest of each stage of over 16 tasks as soon as it has read it, and a node that joins looks for those. So each goes on from where the last stopped.

**Test.** `on_a_slow_store_a_client_that_goes_from_node_to_node_gets_its_results` in `crates/swarm/tests/jobs/overload.rs` failed without it. `on_a_very_slow_store_...`, where no node can read even one stage in 20 s, is expected to fail.
With real nodes it was not enough. At 1 s a request, three joins of 20 s failed with it, as on `4776504`. A trace showed that the second node read the manifest in place of 64 chains, which saved 8 s. But it spent 5 s on the ledger,
to plan a query whose plan it then dropped, 5 s on the job, 7 s on outputs and 3 s on the slots of the answer. At 0.93 s the second join was answered in 19.6 s, while `4776504`, which unlike this build was optimised, answered its first in 18.7 s.
The run on 100 nodes was not repeated. Most of what was late there was not a join of a finished job: statements that never left their node were too.

**Cost.** A join makes a GET more for each such stage. On a slow store, a job makes a PUT more for each.

**The last step, later.** If the store is slow when a query's client hangs up, a last step that has begun goes on for up to a minute, and leaves a short answer in its slot. A joiner looks in that slot while it plans, and if the answer is there it drops the planning, and reads no task and no output.
It still checks for a cancel and a sweep, and renews both copies. A joiner that finds no answer plans as before: that tells it which rewrites to give up if the job has failed, and so which later job to join.
Tests, in `crates/apiary/tests/swarm/ids.rs`: `on_a_slow_store_a_last_step_is_finished_though_its_client_has_gone` and `an_id_that_has_its_answer_is_joined_without_its_tables_and_tasks`.
With six real nodes at 1.2 s a request and two stages of 12 tasks, an id that had been answered got three silences of 20 s on `c3ca109`, and now its answer in 4.9 s. A new id was answered by the second node on `c3ca109`, after 38 s, and now by the third, after 45 s. Each was run once.
It costs a GET, and up to a round trip, for each join that finds no short answer, and on a slow store up to a minute of a place and its memory for a client that has gone.

**Review.** An independent review attacked the last step's part on three real nodes. Twelve ids with `random()` were each sent 24 times, nine at once, and again after an INSERT and after the loss of `answered`, its copy and `last-step` in turn. Each had one answer,
the last also after a DROP, and other SQL under it got 409. A cancel stopped a step whose client had gone. After 100 clients had left an endless step at 0.6 s a request, their node still used two cores, where `c3ca109` used none,
but answered a light and a heavy query in 0.2 s at most.

**Meanwhile.** On a slow store, wait longer at one node.
