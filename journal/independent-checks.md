# What the history checker and the reviews found

## Why

Tests written beside the code share its blind spots. So the list of promises and the checker in `checker/` were written from
the documents and the running binary alone. It records what clients send and get back while nodes are killed, paused and cut
off, and checks that record, and the proxy's record of the bucket, against each promise.

## The first eleven runs

8 to 30 nodes, 434 faults, on a machine with two to ten times more to do than it had cores. No write was lost, doubled or half
applied, no answer was wrong or stale, and nothing counted after a fence. Two things were wrong:

| found | cause | fix |
| --- | --- | --- |
| 20 queries ended more than 60 s after the last failure, the worst at 77 s (seeds 3 and 4) | With dozens of jobs open, all took turns and so all finished late, and nobody was refused | Oldest first in a crowd, more seats for brief tasks, and 429 when the swarm is behind |
| The main table seemed never to be compacted, in four runs | Mostly the checker's own mistake: see below | |

**We fixed the second twice before we looked at it.** First we guessed that merges kept losing an input to a DELETE, and
then that their threads got no processor. Only on the third go did we log each merge, and saw ten commit in a run in which the
checker counted none. It counted versions labelled `OPTIMIZE`, and under load a compaction shares its version with a write,
which gives the label. The changes stayed: a simulated test shows that DELETEs *could* starve a slow compaction, and the
log shows one part of a long tail committing while two others lost. That short steps needed full priority was never shown.

The checker was also wrong twice about which keys a batch delete covers. Those checks were replaced, the old records were
judged again, and somebody else reviewed the change, found it too lenient in two places, and had it tightened.

## A review by reading

| found | cause |
| --- | --- |
| `max(ts) - min(ts) < INTERVAL '1 day'` was true of eleven months | DataFusion compares intervals field by field. **A test had been reworded around it**, which is how it was noticed. |
| `INTERSECT ALL` and `EXCEPT ALL` ignored how often a row occurs | DataFusion |
| A correlated `NOT IN` was wrong for NULL against an empty subquery | DataFusion |
| `IN` and `EXISTS` over a correlated `count(*)` lost the row of an empty group | DataFusion. Refused, for now. |
| A lost summary failed queries, while `apiary check` called the table sound | Ours: summaries were only ever listed |
| With summaries, `CASE WHEN field <> 0 THEN 100 / field END` divided by zero | Ours: the CASE had become a FILTER, which does not guard |

The first four could not be caught by our generated queries, whose reference is DataFusion itself. They should be put to DuckDB.
