# Dealing late work in rounds

## The problem

After [races](racing-late-tasks.md), a scan by 700 boards made 36,000 requests, a quarter more than before them. Two thirds were stand-bys looking at tasks that were going well, and holders listening for parts.
On the whole farm, boards heard of a job after 1.4 s at the median and 2.5 at the last, which was 28% of a task's time. 42 of the 72 last tasks were takeovers that began at about 6 s.

## How it was measured

`crates/swarm/tests/jobs/uneven.rs` with `APIARY_TEST_SHEDS=40` (700 boards) or `57` (997) and `--nocapture`, as in that entry. "Before" is 72c2f1ab under the same test, which now lets rows travel in results
and counts requests by kind. Each row is one seed. Half a second is noise, and so is a second and a half for the first scans to meet slow boards, since each run draws other slow boards.

TABLES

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
| The parts of two stalled cards are fetched at the least busy site | 76 to 54 s on 36 boards |
| Readers of a stage's relays poll only once a round says that it is nearly over | 13,000 GETs of manifests became 1,300, in three long scans on 140 boards |
| The swarm is roused while the query is planned | 1.2 s after a lull, on 300 boards and with 1.5 s of planning |

## Options that lost

| option | why |
| --- | --- |
| A rewrite in which the driver makes every attempt's decision, and stand-bys go | Not built. Stand-bys cost little where a stage has up to 64 tasks, steal work within a few round trips, and carry the rules for poison and for 60 s. Rounds take a second to arrive. So they stay, asleep in wide stages, and the code grew by 1,200 lines where the design had it shrink by 1,100. |
| Relays publish the rows that they have, and the driver reads all late parts | Not built. With a tenth of the boards slow that is 560 results through one link and one core. Relays pass on only how their tasks stand, and still merge their own groups, so the proof is as it was. |
| Nodes poll the chain of rounds | Not built. About 5,000 GETs a scan, by arithmetic. |
| Fetching a slow holder's part as bulk, at once or after 0.7 s | It gained nothing: 13.6 and 13.6 s against 12.6 and 13.3 without. A paced fetch of 2 MB begins with a window of 96 KiB, and took 3 to 7 s on an idle link. It is in the two commits that have switches for tuning. |
| Fetching for every late holder | 254 tiles in 15 scans of even boards, whose late tasks were about to end. It now takes one late board in 14, which leaves a few tiles a scan. |
| A mark at nine tenths and 0.1 times as long again | 6.9 s against 7.2, within the noise, for twice the parts. |
| 2,500 GETs of the board a second, for 2,000 | 7.0 and 7.6 s against 7.4 and 7.3 at 1,900, for 1,500 GETs more. |
| Rows in the results of a stage of up to 256 tasks that has relays | The driver reads those itself too, and fetched up to 9 MB. They keep their old limit. |

## A third holder

Not built, and weighed only by arithmetic. It would leave 1 tile in 64 without a sound card when a quarter stall, for 1 in 16, so the links' part of that wait would fall from 21 s to 5. A tile whose holders are all slow would be ten times rarer.
It costs half as much card again, 1.9 GB a board, and as much more of the first fetch and of each day's. The farm's cards were already full at 2.5 GB. With two holders both cases are now inside a minute, so it waits for a farm with room.

## What we guessed wrongly

- **That the even boards' tail was luck.** Much of it was the board: three scans posted together made every node poll as if changes would go on at that rate, for up to 2.5 s.
- **That racing a slow shed early could only help.** Its parts were dealt before the other slow boards were known, and the first scans took 15.1 s. A later round now adds fetchers to tasks that have been dealt.
- **That the job of an id which is sent again after a power cut was slow by chance.** Its tasks are claimed by dead ids. If none had ended, nothing said that they were slow, and each waited 12 s or for its lease. A node now waits half a second for an earlier id of its own disk: POWERCUT.
- **That three stuck nodes cost 42 s once.** Nodes that had won a task before they got stuck counted as sound, and each took the next stage's task in turn: 61 s, on a seed whose draws had merely moved. What a node began before a task that it held for 12 s no longer counts for it.

## The id

A light question with an id read its slot, `working` and its job. A query now takes the slot before it says `working`, so the second read is made only if the first finds something. The ten files of an id's states are otherwise as they were.

## What stands between this and the limit

- **The tail** from the 90% mark is about 3 s on even boards, where no race wins: the last tasks end before a round has reached their holders. A race takes 2.5 to 3 s from the driver's decision to its relay's start.
- **The board** is half of all requests. A poll that brought the whole board in one GET would make changes free.
- **Stalled cards** take twice the links' time, since each part's fetch is paced. Their stand-bys, once named, make 100,000 GETs a scan.
- **Every board reads the whole job,** which was 0.67 MB for one query on the farm.
