# Testing unasked help, and the tests that changed

An independent test, by a model that wrote none of the code. It tried [unasked help](helping-unasked.md) on the simulated farm of `swarm/tests/jobs/uneven.rs`, with 350 boards.
It found no wrong sum, and one regression, which is not mended.

## A poisonous tile kills one board more

Every board that read one tile died. Tasks with eight tiles get no unasked help, and stand for how it was before.

| the tile | help | boards killed | until the job failed |
| --- | --- | --- | --- |
| on two cards | by rounds | 4, in 6 trials | 52 to 55 s |
| on two cards | unasked | **5**, in 12 trials | 60 to 62 s |
| on no card | by rounds | 3, in 6 trials | 53 to 56 s |
| on no card | unasked | **4**, and once 5, in 6 trials | 53 to 55 s |

The relay fetches a missing part before any claim, so its death is not counted. In four of the 18 trials with unasked help the asked board was among the dead, and those have no time. It never was in the other 12.

The mend is to claim before fetching. But holders leave a task that has a claim, and the driver summons its stand-bys, so that changes the timing of every scan and needs a run of the farm.
For now `a_poisonous_tile_kills_three_boards_besides_its_other_holder_and_one_relay` keeps the count from growing. P68 stays broken.

## Many late tasks at once

In a scan's first 5 s a share of the boards was harmed: cut off for good, stalled for up to 70 s, or made a thousand times slower for a minute. Each cell has 18 seeds, and gives the median and the longest wait.

| share | unasked help | switched off |
| --- | --- | --- |
| 1% | 5 s, 7 s | 5 s, 13 s |
| 2% | 8 s, 12 s | 8 s, 14 s |
| 5% | 9 s, 12 s | 10 s, 32 s |
| 10% | 16 s, 29 s | 10 s, 33 s |
| 20% | 20 s, **106 s** | 32 s, **108 s** |
| 30% | 39 s, **108 s** | 79 s, **109 s** |

All 216 sums were exact. Eight scans passed 60 s with the help and 16 without, so this is [the known issue](../docs/known-issues.md#things-take-too-long) and no regression.
Nothing stampeded: the slowest scans made 1,200 to 1,500 requests a second, and at most 59 tiles of about 930 were fetched.

## Gathered batches

The change to commit requests was only read. A request's own key is judged first, then every batch's, and all are recorded in its version, so a batch that races itself counts once.
A committer of an earlier build ignores the batches' keys, so the nodes must be upgraded before a forwarder is used, as the changelog says.

Neither the simulation, the model checker nor the history checker sends gathered batches. None of them reaches unasked help either, which needs tasks with parts and a stage with relays.

## Tests that changed before `bcca14fe`

| test | verdict |
| --- | --- |
| `hostile.rs`: `IN` became `NOT IN` | As strict. Its limits are the same, and it fails if the statement is not slow. |
| The helper of the slow `DELETE` | Stricter: three attempts are now sure to be overtaken. The deadline and the assertions are the same. |
| The model's rounds for a writer alone | As strict. It still allows three rounds for two commit requests, and four only for three. |
| The checker's rule for fences | **Weaker,** partly of need. A node that has ever sent a bundle may pass the fence in its write queue, for any table and slot. The rule still holds from when the ledger records the fence or the node expires, which is what is promised. The record would need each bundle's slots to do better. |
| The mocks of jobs | They follow the product's notices and easing. The 0.4 s of planning is before the clock starts, so their waits are from the posting and not from the question. No limit changed. |

Of [the four that were weaker](testing-parcels-and-the-changed-tests.md#the-tests-that-changed), the one on a large index again allows only one GET before an answer that is not to wait, and passes.
The other three are as they were, since the engine's tests could not be built in the time.

## What else was run

- The simulation passed 734 new seeds: 400 of `shed`, 150 of `keys`, 100 of `joint`, 80 of `vandal` and four of `thousand`.
- The test of hiccups, for which `SLOW_AMONG_MANY` had been raised, passed on eight other seeds, with tails of 2.9 to 3.7 s against its 4.5.
- Of the 28 scenarios of `jobs/` and `builds/`, 27 held beside `bcca14fe`. The other needs a build of format 1, and there was none.
- The model checker was not run: no model had changed.
