# Testing bundles and stops

An independent test of [the new write path](a-rhythm-for-commits.md) and of [stopping statements](seeing-and-stopping-statements.md), on real nodes behind the lab's proxy.
They shared four cores of a saturated machine, and the build was a few commits short of both changes' last.

## Writes

Each gateway flushed on a timer to seven tables at once: lines to three, rows to three with and without keys, and an upsert that would show if it were applied twice.
A write that got no answer went to another node, and 4% went to two at once. Meanwhile tables were altered and one was dropped again and again.
Nodes were killed, paused and cut off. Bundles landed late or twice, and the replies to them and to versions were lost.
Each query had to show every row that was acknowledged before it, once, and none that was refused. `apiary check` ran at the end.

| nodes | store | acknowledged | bundles | queries judged | breaches |
| --- | --- | --- | --- | --- | --- |
| 5 | `rural` | 1,197 | 329 | 195 | 0 |
| 14 | `rural` | 2,965 | 770 | 206 | 0 |
| 5 | `hostile` | 969 | 46 | 180 | 0 |
| 5, and 2 of the build before | `near` | 1,204 | 55 | 165 | 0 |

The 14 nodes were short of processors, and their median wait was 3.8 s. Without faults it was 1.5 s on this build and on the one before, in one run each.
Stale listings and older committers make writers give up bundles, so the last two runs say little about those. A first run on 14 nodes is left out: the test gave two gateways the same keys.

Six nodes also raced for the same primary keys and points, while for 45 s each version took about 7 s. No key had two rows, each point had every writer's field,
and none of the 143 inserts that got 409 left a row. Writes got 429 or 503 meanwhile, and all had ended 22 s after the store was well again.

## Stops

Eighteen kinds of write, from `INSERT` and `COPY` to `RESTORE` and transactions, raced a cancel or a limit of 80 to 1,000 ms, at both doors. Of 286, 136 were stopped, and no attempt that was stopped had changed anything.
Bundles do not get past the overseer: a statement asks it before its request reaches the writer, which alone sends them.
No token was shown in a listed text, whether it was a parameter or was cut off at 1,000 bytes. Neither a view nor a filter showed another token's text.

Two bugs were found and mended.

**A write was applied after its client had been told that nothing was.** Its first attempt lay in a frozen node. The second passed its limit before it had claimed the id,
so there was no ledger in which to bar it, and it got 422. Then the first woke. Whoever stops a statement now claims the id's slot, as a long query does.
The slot says that it was stopped, so that a later attempt gets `cancelled` and not a complaint about its text.

**A token could stop another's statement by sending its id.** A stop cancelled the whole id, so a writer's limit ended an admin's query, and a reader's ended another reader's, even one with another text.
And a token that had sent an id counted as its owner. A stop now ends only its own sending while another token's is listed. That costs a reading of the list.
If two such sendings are stopped together, each leaves the job to the other, so each looks again after 5 s.

## Still open

Only the list says whose a statement is. So whoever knows an id can read its text or cancel it before it is listed, and read it afterwards. Closing that needs the token's name in the records of jobs.

Not tried: `--max-bytes` beyond the project's own tests, the early 429, backups and repairs beside bundles, and more than 14 nodes.
