# An independent test of rounds, the pool of connections and dealt merges

It found no wrong answer, and no lost or doubled row. It found that a poisonous task can kill four times, and two ways for a job to pass 60 s.
The simulation ran at f340521e, and "before" is the main branch without these changes. The simulated tests are in b2010cdb. They print their times and assert only the answers, so they are not kept.

## What was found

**A poisonous task of a wide stage kills four times if its first victim restarts.** That happened on 47 of 48 seeds. It kills three times without restarts, in a stage that is not wide, and before.
By reading, `Cursor::begin` empties the state when the job names another id than the node's. The restarted board's claim then erases the only record of the first death. No fix was tried.

**Stuck nodes pass relays round among themselves.** `Helpers::of` judges a node by its own task alone, and forgets that it had a relay once that is dealt to another.
So a node whose relay has just been taken away is chosen as the next substitute. In these runs up to three groups of nodes stick silently in mid-job, each of up to a quarter of the swarm.

| 227 seeds, timed from the last fault | 90%, s | over 30 s | over 60 s | longest, s |
| --- | --- | --- | --- | --- |
| before | 22.1 | 14 | 5 | 192 |
| with rounds | 24.3 | 20 | 9 | 239 |
| former holders of relays come last, with the present ones | 21.3 | 17 | 7 | 131 |
| those whose relays are awaited or lost come after even those (98e0b1d8) | 18.6 | 14 | 4 | 123 |

The counts are small, and the fix was measured on the seeds that showed the fault. No version keeps the 60 s when so many nodes stick.

**Stalled cards usually take over 60 s.** `a_tile_whose_two_cards_have_stalled_is_fetched_about_once` has one seed, on which rounds alone took 59.7 s and the merged code takes 60.5, and fails.
On seeds 1 to 12, rounds alone took 58 to 78 s, with 10 over the minute. The merged code took 58 to 81 s, with 11 over.
`boards_that_restart_with_their_cards_scan_at_once_from_those` fails too, with 10 tiles fetched where it allows none. Its cause was not traced. Both fail alike with and without 98e0b1d8.

**Two clients of one id can get an answer and a cancellation.** In 10 of 200 runs one had the right answer while the cancel and the other said `cancelled`. Before, it was 2 of 68.

## What was tried

| | how much | outcome |
| --- | --- | --- |
| Wide jobs on 40 to 100 nodes, with one or two clients who resend. The asked node, relays or up to a quarter are killed, restarted, paused, cut off, stuck or broken | 1,566 seeds | No wrong answer or hang. 3 passed 60 s, all with stuck nodes. 14 failed with the error of the broken nodes |
| Only broken nodes | 249 seeds | 11 jobs failed, and 7 before |
| Holders, relays and the asked node fail while parts are dealt | 148 seeds | Right sums, in at most 29 s |
| Two to five wide stages with up to a quarter of the nodes stuck, dead or paused | 234 seeds, and 34 beside eight other clients | At most 47 s |
| The history checker, on 8 nodes for 120 s with seed 90417 | 54 faults | All 37 checks pass |
| Proxies, their passwords and exclusions, TLS and redirects | 28 settings | As before. Four first failed in both programs, from a fault of the mock or from load, and pass when run again |
| A store that closes idle connections, resets before, within or after a request, or answers 412 or 503 early | 12 kinds, 25 s each | Every confirmed batch is there once |
| Bursts of 100 clients, a store of 32 connections, and connections that fall silent | 4 to 6 times each | No worse than before. Descriptors peak at 62 and fall to 26 |
| Merges at about 40 files a second, while the node that merges most is killed or paused | 2 runs, of 36 and 48 million rows | Every row is there once, in 27 counts along the way and at the end. `apiary check` passes |

## What was not tried

- A wide stage on real nodes. So the engine's proof that each file is read once never met a round, and the checker's run has none.
- A restart with an old copy of a disk in a wide job, or a simulated swarm of over 100 nodes.
- An early 412 on a conditional PUT of over 17 kB. The load made none larger.
- The whole suite of jobs with 98e0b1d8. Its modules for rounds, parts, uneven boards, stragglers and shuffles were run.
