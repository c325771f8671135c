# Dealing late work in rounds

## The problem

After [races](racing-late-tasks.md), a scan by 700 boards made 36,000 requests, a quarter more than before them. Two thirds were stand-bys looking at tasks that were going well, and holders listening for parts.
On the whole farm, boards heard of a job after 1.4 s at the median and 2.5 at the last, which was 28% of a task's time. 42 of the 72 last tasks were takeovers that began at about 6 s.

## How it was measured

`crates/swarm/tests/jobs/uneven.rs` with `APIARY_TEST_SHEDS=40` (700 boards) or `57` (997) and `--nocapture`, as in that entry. "Before" is 72c2f1ab under the same test, which now lets rows travel in results
and counts requests by kind. Each row is one seed. Half a second is noise, and so is a second and a half for the first scans to meet slow boards, since each run draws other slow boards.

| 700 boards; before, and after | 90%, s | last, s | wait, s | GETs | PUTs |
| --- | --- | --- | --- | --- | --- |
| even, three scans at once | 4.7, 4.3 | 7.1, 6.9 | 8.6, **7.6** | 32,100, **13,900** | 4,140, **1,780** |
| the first three to meet slow boards | 6.7, 6.7 | 13.0, 9.7 | 14.4, **10.8** | 51,100, 22,600 | 6,640, 2,980 |
| later ones | 4.9, 4.4 | 7.2, 6.9 | 8.9, **7.8** | 33,200, 14,500 | 4,220, 1,780 |
| losing a shed | 4.4, 4.4 | 6.6, 7.0 | 9.0, **8.1** | 33,200, 14,800 | 4,490, 1,900 |
| one scan, after a power cut | 2.5, 2.3 | 3.5, 3.4 | 5.9, **4.7** | 33,800, 18,400 | 4,560, 2,070 |
| no work | 0.9, 0.7 | 1.5, 1.1 | 3.0, **2.3** | 23,200, 13,000 | 3,920, 1,750 |
| three large scans, with a quarter of the cards stalled (`parts.rs`) | | | 52, **48** | 176,000, 113,000 | 9,880, 6,120 |

| 997 boards; before, and after | wait, s | GETs | PUTs |
| --- | --- | --- | --- |
| even, three scans after a lull | 9.0, 7.7 | 38,900, 13,800 | 5,440, 2,270 |
| losing a shed | 10.0, 8.9 | 46,300, 18,200 | 5,630, 2,600 |
| one scan, after a power cut | 5.8, 4.7 | 36,000, 22,600 | 5,350, 2,780 |
| no work | 3.2, 2.7 | 30,000, 16,200 | 5,500, 2,390 |

49dae4aa made 25,100 GETs and 3,790 PUTs for an even scan. So this is 54% of its requests, where the aim is half, and 50% of their price. Slow boards and stalled cards were not run on 997.
On 36 boards with thin links, stalled cards went from 80 to 59.7 s, which is hardly inside the minute. On 700, the scans after the power cut fetched one tile, where the test allows none; on its usual 350 they fetch none.

**On the whole farm,** merged with other changes, the same 43 scans made 1.31 million requests for 2.19. Tasks ended at 1.8, 3.1 and 7.6 s, for 2.2, 3.7 and 7.9. But the median wait was the same, 9.8 s for 9.4.
The last takeover began at 5.4 s, for 4.9. A lone correlation took 17.7 and 13.0 s, for 28.7 and 19.2, and three scans of `metrics` got worse: `pump-energy/2` from 23 to 37 s, with a quarter of its tasks run again both times. The cause is not known.

## What was built, and what each part gained

Nothing was timed with only one of the first three, so their gains are given as the requests that each removed. For each scan, on 700 even boards with three scans at once:

| change | gain by itself |
| --- | --- |
| The job is the claim of a wide stage's tasks, and a result is one PUT | 1,670 PUTs to chains and 870 of rows became 800. Relays fetch 800 objects fewer |
| Stand-bys sleep until a round names their task | 11,700 GETs of chains became 2,600, and 260 reports none. Tallies cost 530 GETs and 170 PUTs |
| One chain of rounds, counted on the board, in place of a chain of requests for each node | 9,200 GETs became 700, and one more change of the board |
| A first attempt's heartbeat is due in 32 s, and a relay names its task before it has its inputs | 1,100 PUTs became 770, and 4,000 GETs of leases and floors 2,100. With polls of each task by itself, a job with no work went from 2.8 to 2.4 s |
| Hundreds of boards judge the board's changes over 10 s, and never poll slower than 1.1 ms a board | The median board began after 0.7 to 1.0 s, where it had taken 1.5 when three scans came together |
| A site that lags as a whole is late at the half-way mark, and a node that lost one stage is late in the next | A lost shed added 2 to 4 s to scans of 18 to 25 s on 140 boards, where it had added 12 to 18 without this and 7 to 10 before rounds |
| The parts of two slow holders are fetched at full speed by a board that has finished | 0.7 to 1.8 s of the first scans to meet slow boards, on three seeds |
| The parts of two stalled cards are fetched at the least busy site | 76 s became 54 to 60 on 36 boards |
| Readers of a stage's relays poll only once a round says that it is nearly over | 13,000 GETs of manifests became 1,300, in three long scans on 140 boards |
| The swarm is roused while the query is planned | 1.2 s after a lull, on 300 boards and with 1.5 s of planning |

## Options that lost

| option | why |
| --- | --- |
| A rewrite in which the driver makes every attempt's decision, and stand-bys go | Not built. Stand-bys cost little where a stage has up to 64 tasks, steal work within a few round trips, and carry the rules for poison and for 60 s. Rounds take a second to arrive. So they stay, asleep in wide stages, and the code grew by 1,300 lines where the design had it shrink by 1,100. |
| Relays publish the rows that they have, and the driver reads all late parts | Not built. With a tenth of the boards slow that is 560 results through one link and one core. Relays pass on only how their tasks stand, and still merge their own groups, so the proof is as it was. |
| Nodes poll the chain of rounds | Not built. About 5,000 GETs a scan, by arithmetic. |
| Fetching a slow holder's part as bulk, at once or after 0.7 s | It gained nothing: 13.6 and 13.6 s against 12.6 and 13.3 without. A paced fetch of 2 MB begins with a window of 96 KiB, and took 3 to 7 s on an idle link. It is in the two commits that have switches for tuning. |
| Fetching for every late holder | 254 tiles in 15 scans of even boards, whose late tasks were about to end. It now takes one late board in 14, which leaves about one tile a scan. |
| A mark at nine tenths and 0.1 times as long again | 6.9 s against 7.2 on even boards and 13.8 against 13.2 on slow ones, within the noise, for twice the parts. It has not been tried on the farm, where the tail is longer. |
| 2,500 GETs of the board a second, for 2,000 | 7.0 and 7.6 s against 7.4 and 7.3 at 1,900, for 1,500 GETs more. |
| Rows in the results of a stage of up to 256 tasks that has relays | The driver reads those itself too, and fetched up to 9 MB. They keep their old limit. |

## A third holder

Not built, and weighed only by arithmetic. It would leave 1 tile in 64 without a sound card when a quarter stall, for 1 in 16, so the links' part of that wait would fall from 21 s to 5. A tile whose holders are all slow would be ten times rarer.
It costs half as much card again, 1.9 GB a board, and as much more of the first fetch and of each day's. The farm's cards were already full at 2.5 GB. With two holders both cases are inside a minute, so it waits for a farm with room.

## What we guessed wrongly

- **That the even boards' tail was luck.** Much of it was the board: three scans posted together made every node poll as if changes would go on at that rate, for up to 2.5 s.
- **That racing a slow shed early could only help.** Its parts were dealt before the other slow boards were known, and the first scans took 15.1 s. A later round now adds fetchers to tasks that have been dealt.
- **That the job of an id which is sent again after a power cut was slow by chance.** Its tasks are claimed by dead ids. If none had ended, nothing said that they were slow, and each waited 12 s or for its lease. A node now waits half a second for an earlier id of its own disk: five boards finish a job of 3 s tasks 5.1 s after the cut. That cause was read from the rules, and the old code was not timed in that test.
- **That three stuck nodes cost 42 s once.** Nodes that had won a task before they got stuck counted as sound, and each took the next stage's task in turn: 61 s, on a seed whose draws had merely moved. What a node began before a task that it held for 12 s no longer counts for it.

## The id

A light question with an id read its slot, `working` and its job. A query now takes the slot before it says `working`, so the second read is made only if the first finds something. The ten files of an id's states are otherwise as they were.

## After the merge

Two simulated tests failed once the pacer had changed. Both had passed by the luck of their seed.

- **Tiles were fetched for holders that were only a little late.** The driver's word is over a second old when its round arrives. A fetcher now first reads the holder's own task, and stops if the holder has won it.
  After a power cut, 10 tiles became none, on each of 12 seeds.
- **Stalled cards took 60 to 71 s** on four seeds, since one site fetched 8 tiles and another 2. Each round shared out its fetches as if it were the first: counting the earlier ones gave 55 to 82 s on eight seeds.
  And the first refusal was dealt at once, to holders that were about to refuse too, and then fetched at their own sites. Waiting for a second without a new refusal as well gave 48 to 54 s on 19 seeds of 20, and 61.8 on the other.
  That costs a lone refusal a second. A wait of 1.5 s (50 to 59) and a different first site for each driver (49 to 62) were no better. Scans at once still do not know of each other's fetches.
- **Poison killed four nodes** in a wide stage, an independent test found, if the first restarted with its disk: its new claim erased the job's. A node that is younger than the job now keeps that claim, as a death.
- **A relay's substitute could be a stuck node,** whose own relay had just been replaced. Those now come last. In that test's 227 runs with stuck boards, 9 passed 60 s and now 4 do, and the longest went from 239 to 123 s. Before rounds it was 5 and 192 s.

With rounds, the mock in `parts.rs` changed: while cards stall, every board reports the bytes that arrive at its node as progress, as the product does. Before, only stalled boards did.

## What stands between this and the limit

- **The tail** from the 90% mark is about 3 s on even boards, where no race wins: the last tasks end before a round has reached their holders. A race takes 2.5 to 3 s from the driver's decision to its relay's start.
- **The board** is half of all requests. A poll that brought the whole board in one GET would make changes free.
- **Stalled cards** take twice the links' time, since each part's fetch is paced. Their stand-bys, once named, make 100,000 GETs a scan.
- **Every board reads the whole job,** which was 0.67 MB for one query on the farm.
