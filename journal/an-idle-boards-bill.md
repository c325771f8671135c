# An idle board's bill

## The problem

On [the whole farm](the-whole-farm.md), a board that did not write cost $1.71 a month in one sample and $0.87 in the next. [An earlier count](the-bill.md) had given $0.60. Nobody had traced the difference.
We suspected that idle boards follow the tables and fetch tiles all the time.

## What the trace showed

`apiary-lab farm --acts steady` counts requests by verb and kind of key, for idle nodes, writers and upkeep apart. [sizing.md](mechanisms/sizing.md#measured-on-a-slice) has the command and the tables.

**The suspicion was mostly wrong.** In five minutes an idle board looked at the tables once, for about 65 GETs and 70 KB. No tile was fetched in that time.
But boards that start together look together: all 16 did so within the same 40 s, about 460 s into the run.

| an idle board among 57, scaled to a month from | requests | GB |
| --- | --- | --- |
| the 40 s with that look | $2.83 | 5.0 |
| the 203 s before it | $1.16 | 0.5 |
| all five minutes | $1.36 | 1.1 |

The whole farm's samples were of 40 s, minutes after a restart. So a share of one look, counted 64,800 times, would explain them. That is an inference, since we do not have those samples' keys.
Most boards end up looking every four hours. We project $0.63 for a settled board among 700, of which two thirds is polling for jobs.

## What each change gains by itself

These are from `crates/swarm/tests/jobs/costs.rs` with `APIARY_TEST_SHEDS=40`: 700 boards on the simulated `rural` store, and one seed.

| change | before | after | the farm's month |
| --- | --- | --- | --- |
| A sleeping node among over 128 copies a poll only after 0.5 s: GETs for each poll | 1.104 | 1.009 | $28 less |
| its cost: when the last board has read a job, in five tries | 3.01 to 3.34 s | 3.04 to 3.17 | |
| the same among 140 | 2.68 to 3.10 s | 2.79 to 3.18 | |
| A node that waits for a stage's manifest does not poll for it as a stand-by too: GETs of manifests in three jobs | 37,452 | 26,750 | up to $9 less |
| its cost: the three jobs' waits | 18.9, 19.4, 28.3 s | 19.2, 20.0, 27.4 | |
| the same, losing a shed | 28.5, 33.5, 42.7 s | 30.7, 30.8, 41.4 | |

The second is a twentieth of those jobs' 235,000 GETs. Neither changes what a look-up asks for, or what a board fetches ahead. The farm's probes were not run after them.

## What failed

Tasks' chains take 93,200 of those GETs. Counted by caller, about 27,000 are from nodes that stand by for a relay, and wait for its 18 inputs.

- Reading one unfinished task at each poll, in place of two, gave 92,000. We take it that one is more often done than two, and that sets off a read of all the rest.
- Keeping to one unfinished task until it is done (`cdc1ae0`) gave 94,600. Each stand-by must read all 18 in the end, so it is probably their number that would have to fall.

## What is left

With gateways we project $970, against an aim of $500.

| a month | what | what it would take |
| --- | --- | --- |
| $293 | polling for jobs | [A longer wait](nodes-on-call.md) for the first scan after a lull: every 10 s would save $220. |
| $208 | committers | `readings` got 2.8 versions a second for 3.5 writes. Fewer versions mean slower writes, which already miss their target. |
| $120 to $210 | scans | In the simulation nearly two thirds is PUTs, at six for each task. |
| $38 | upkeep follows the ledgers | The owner and each of its tasks find the head for themselves, at five GETs or more. They could share one reading. |
| $28 | the catalog | A new alert or table would be noticed later. |

Boards that start together still look at the tables together, which puts a burst on their link. We did not time questions beside one.
