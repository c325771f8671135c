# Racing late tasks, easing slow boards, and addressing work to disks

## The problem

On the whole farm, nine tenths of a scan's tasks ended 4.8 s after it was posted, and the last after 18. Each board has one task, and a stand-by left it alone while it reported progress.
The client's node could not rest the slow boards either, since it never reads a stage of over 256 tasks. After a power cut a scan took 210 s, with every row on a card.

## How it was measured

`APIARY_TEST_SHEDS=40` and `crates/swarm/tests/jobs/uneven.rs` with `--nocapture`: the real job code on 700 simulated boards and `rural` links. Three people scan, one scan after another.
A task takes about a second of a processor, which goes to whatever has had least. Boards differ by a fifth either way, and "uneven" puts two sheds and one board in twenty at a quarter of that.
The old code gave 5.3 s and 16.5 s there for the 90% mark and the last task, much as the farm did. Each row is one seed, and differences of half a second are noise.

| seconds; requests and work for each scan | half | 90% | last | 90% to last, in nine of ten | wait | GETs | PUTs | work done, for 1 needed |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| even, before | 3.7 | 4.8 | 7.2 | 2.8 | 8.4 | 25,100 | 3,790 | 1.00 |
| even, after | 3.4 | 4.5 | 7.0 | 3.1 | 8.3 | 31,900 | 4,410 | 1.05 |
| the first three to meet slow boards, before | 3.8 | 5.3 | 16.5 | 11.3 | 17.7 | 43,500 | 5,180 | 1.09 |
| the same, after: races alone | 3.5 | 5.9 | 13.1 | 7.5 | 14.5 | 51,000 | 6,470 | 1.16 |
| later ones, before | 3.2 | 5.2 | 11.2 | 8.6 | 13.1 | 34,700 | 3,640 | 1.00 |
| later ones, after: races and easing | 3.5 | 4.7 | 6.8 | 3.1 | 8.6 | 32,400 | 4,110 | 1.03 |

The old code's later scans fetched 106 tiles each, whose holders were resting. The new ones fetch 0.2.

| 350 boards, mean wait in seconds | before | after |
| --- | --- | --- |
| twelve scans at once | 22.8, with 1.03 of the work | 19.4, with 1.02 (before easing took two scans) |
| one scan, before a power cut and just after | 5.3 and 36.9, fetching 374 tiles | 5.7 and 6.0, fetching none |
| three scans that lose a shed, on 36 boards (`parts.rs`; 9.3 without the loss) | 18.3 | 14.6 |

On 12 real boards (`apiary-lab farm --size desk`, before the last changes to easing), a scan took 9.3 and 9.9 s before a power cut, 10.3 at once after it, and 5.6 later, and fetched 1 MB each time. The old code had taken 7.4, 19.7 and 10.1.
The machine had a load of over 100, and simulations shared the boards' cores, so that run shows that races and restarts work, and not what races gain.

## Who judges

| option | verdict |
| --- | --- |
| The stand-by, as before | It knows one or two other tasks, often only its own, and for a relay none. |
| Each holder looks at the tasks of its tiles | No request is needed. But eight holders disagree, and a task with seven parts done gains nothing. Not built. |
| The client's node reads all 700 chains | Over a second for each sweep, on one board. Not built. |
| One chain of rounds that 40 relays write | They would take turns at it for seconds. Not built. |
| **Whoever waits for the tasks** | Chosen. A relay polls its 18 anyway, and the client's node its relays. In rounds, relays will pass on what they have and the client's node will call the same function. |

| after three quarters have ended, the rest get (350 even boards) | wait | work |
| --- | --- | --- |
| 0.15 as long again | 7.7 | 1.09 |
| **0.3** | 8.0 | 1.03 |
| 0.5 | 8.0 | 1.01 |

The time is counted from the earliest start that the reader knows of, and not from the median task's. Otherwise tasks that only wait their turn would be late.

## What we guessed wrongly

- **That races would do it.** They save 3 of the 9 s. Most parts come in 0.7 to 1.5 s, but with a tenth of the boards slow, over half of the races have a slow holder, whose part takes 3.5 to 5.5 s beside two other scans.
  An account of its own for each part changed nothing. Fetching such a part after 1.7 s, in place of 2.5, was worse (19 s): the links filled. Never fetching it cost about 2 s.
- **That one lost race marks a slow board.** One board in a hundred loses by chance in each scan, and 96 of 700 even boards were soon eased. It now takes two scans, which leaves 3 to 8.
- **That an eased board could be judged by its small share,** and stay eased while that took 0.6 of the median. Where fixed costs rule, a healthy board would stay eased for ever. It was taken out again, and easing lasts four minutes.
- **That a quarter of the speed wants a quarter of the share.** Later scans waited 9.5 s with that, and 8.6 with a sixth, since beginning a task is slow too.

Resting such boards, as before, leaves one tile in a hundred with no holder at work. Easing moves nothing.

## Cold scans

Stand-bys raced a node that was fetching on one noisy estimate, then waited up to 30 s for a task permit and did not think again. They now do, race such a node only when idle and after its third report, and are quicker to take a task that has not begun.
The cold scan of `reports.rs` fetched 2,356 MB of 2,040 in 108 s, and now 2,113 in 96.

## Restarts

The roster had both ids of each disk. Half of the tasks went to the dead, and the count of scanning nodes was used up by half of the disks.

| option | verdict |
| --- | --- |
| The card names its last id, and the node fences that | A copied card would fence a live node, and 700 burials must reach the roster first. Not built. |
| The roster says which line is newer | Older builds drop the field, and it is no help until the new line is there. Not built. |
| **A job names either id, and whoever has the disk answers to it** | Chosen. No order is needed, and nothing rests on a death. Copies of one card count as one node until they have seen each other beat, which takes 1.5 to 6 minutes. |

## Jobs that nobody waits for

A posting is marked when its last client goes, by a value that older builds take for a renewal. In the simulation a scan that takes 10.6 s alone after a lull took 8.2 beside 64 such jobs, where it would have been refused.

## What still stands between this and the limit

- **The first scans to meet slow boards** take 1.75 times as long as on even ones, where the aim is 1.3. A third holder would make a tile with only slow holders ten times rarer.
- **The tail is 3.1 s in nine scans of ten,** even on even boards. A race takes about 2 s: eight round trips, two polls and the part.
- **Relays and the answer** take 1.3 to 2 s after the last task.
- **Requests rose by a quarter** on even boards, most of it the holders' listening. Stand-bys and progress reports still run beside the races, with all their timings. Rounds would replace both.
- **Stalled cards** are as they were: 80 s for three large scans with a quarter stalled, which is the links' time for the tiles that have no working card.
