# The oldest scan goes first

## The problem

In [the last run of the farm](the-last-run-of-the-farm.md) the last task ended within 3 s of the 90% mark in 132 of 211 tuned jobs. It was within 4 s in 163, and within 4.5 s in 175.

The tasks' own records, of the first merge's peak and of the held-out questions, showed this.

- **Unasked help earns its place.** The tasks that it won ended 1.1 to 1.5 s after the mark at the median, and those that a round won after 2.0 to 2.8 s. The first are of shorter scans, so that overstates it.
- **Most late tasks are on sound boards:** 189 of the 289 that ended 2 s after the mark. Many had waited 3 to 5 s for a core or the card, with half a second of work.
- **One board in eight had the store's time about 2 s wrong,** by whole sheds. `store_time` keeps the machine's clock while that is within 2 s. Holders are told when to help by a job's age, so those helped 2 s late, and their relays called others too early. It is also why some answers seemed to come before their last task.
- **Easing works.** Once the slow boards are known, three to five of the 68 have a full share at a time. A card of 20 MB/s is found only at its board's next look at the tables, and after five minutes two in five still had a full share.

| requests for each job at the peak, with the idle ones | 49dae4aa, roughly | 5d8e5575 |
| --- | --- | --- |
| under `jobs/` | 30,000 | 10,300 |
| the board | not kept | 5,300 |
| leases and floors | not kept | 3,400 |

The first figure is half of 11,650 requests a second, over 210 s and 38 scans.

## What we guessed wrongly

We took the tail for the time that word needs to reach the holders, and shortened that in every way. Nothing helped. Then we printed the last task of each simulated scan, with its parts.
Its board was mostly sound, and had only been a little behind **when a newer scan arrived.** A board's processor goes to whatever has had least of it, so the old task then stood still until the new one had caught up. The boards that had just finished were not held up at all.

## What is built

All figures are from `crates/swarm/tests/jobs/uneven.rs` with `APIARY_TEST_SHEDS=40`, which is 700 boards, and one seed unless two are given. Half a second is noise, and so is a second of the tail.

| before, and after all changes | 90%, s | last, s | tail in nine of ten, s | wait, s | requests |
| --- | --- | --- | --- | --- | --- |
| even boards, three scans at once | 4.0, 2.2 | 5.8, 3.5 | 2.7, 2.6 | 6.7, **4.7** | 16,000, **11,500** |
| slow boards, once they are known | 4.2, 2.4 | 5.6, 4.0 | 1.8, 2.7 | 6.6, **5.0** | 14,900, **12,800** |
| the first three scans to meet them | 4.5, 4.8 | 9.8, 7.8 | 5.6, 3.0 | 10.4, 9.0 | 24,600, 23,500 |
| slow boards and hiccups, two at once | 3.4, 2.4 | 6.6, 6.2 | 3.8, **4.5** | 7.6, 7.2 | 21,600, 18,800 |
| the same, minutes later | 3.9, 2.4 | 7.0, 6.1 | 3.8, 3.7 | 8.4, 7.3 | 24,400, 20,000 |
| short scans with hiccups | 1.6, 1.7 | 4.0, 4.1 | 2.6, 3.1 | 4.8, 5.1 | 18,700, 17,400 |
| losing a shed | 4.3, 2.0 | 7.6, 5.4 | 3.8, 3.6 | 8.8, 6.8 | 16,900, 13,900 |
| no work | 0.4, 0.5 | 0.7, 0.9 | 0.3, 0.5 | 2.2, 2.2 | 14,800, 12,400 |

49dae4aa made 28,900 requests for the first row. On a second seed, short scans took 4.9 s before, and 4.8 with all but the first of the changes below. **So scans end sooner, but their tail is no shorter:** the mark has moved as far as the last task.

**On 997 boards the gain was smaller.** Even scans waited 6.5 s for 6.7, and those with slow boards 5.9 for 7.1, with tails of 2.4 and 2.7 s for 1.8 and 1.9. Probably boards that hear of two jobs in one poll often begin the newer first, and the older then runs beside it.
At that size the test of a power cut failed its own premise, that the first board's roster has most boards twice. The scans took 4.5 s for 4.4 before the cut. The test [read a stale roster](testing-turns-and-news.md).

**More sound boards are eased:** 17 of 700 even ones for 1, and 90 for 63 where about 70 are slow. On 997 it was 167 for 95. Probably a task that shared its board now stands out, since most no longer do.

| change | gain by itself |
| --- | --- |
| A board's task of a wide scan waits for those of older scans, for their first 2.5 s, unless they are three times as large | Three scans at once, with slow boards and hiccups: 7.4 and 7.2 s became 6.1 and 6.5, and the mark 3.7 became 2.3 and 2.9. A first form waited 5.7 s on the first seed, and 6.1 with only 1 s of precedence. |
| Hundreds of boards poll a copy of the board's last entry, so a change costs them nothing | 6,200 GETs of the board became 4,700. Beside small jobs, 90% had heard after 0.9 and 1.7 s in two runs, for 2.0. On a quiet board they hear 0.1 s later. |
| The asked board polls each relay by itself | Within the noise. |
| A job's age goes by the time that nodes agree on, and that now corrects a clock which is ahead too | Not timed: the simulated clocks are all right. |
| A relay claims a task before it makes any part itself | A poisonous tile kills four boards again, for five. It costs such a task a PUT. |
| The answer's three slots and the last step's reads are copied early if they are slow | Not timed. |

The simulated processor is shared as the real one is, but has no card beside it. Two real tasks of which one waits for the card may lose by taking turns. Only the farm can tell.

## What lost

| tried | result |
| --- | --- |
| Unasked help in every wide stage, also from holders that are late (d1693812) | No shorter a tail, for 4,000 to 5,400 requests more. With the oldest first it does gain: tails of 3.2 and 2.7 s for 3.4 and 4.0, and 0.4 s of the wait. But a scan then makes 20,600 requests for 14,200, and fetches four times the tiles. `MOST_PARTS_PER_TASK` is the switch. |
| Rounds dealt 0.5 or 0.8 s sooner, tallies twice as often, and less patience for holders | Tails of 3.3 to 3.9 s for 3.2 and 3.8. With the oldest first, 3.0 to 4.1 for 3.4 and 3.6, and up to 1,300 requests more. |
| A half-way mark of 1.4 to 1.6 times, for 2.2 | 3.1 to 3.4 s, with up to 3,000 requests more and twice the fetches. |
| Judging a board against the quickest quarter of its group | On the farm's records it accused 2.3 to 4% of sound boards' tasks, for 1.2 to 1.8%. That now only tells that a job's tiles are uneven, which had been at the edge of its threshold. |
| A running score of each board's speed, in place of watching and easing | Not built. Replayed on the records, it knew 61 of the 68 slow boards after one scan, and later 51 to 68 with 9 to 50 sound ones. |

## Two bugs on the way

- The node that woke a dormant swarm stayed dormant itself, and held up the next scan for 2.5 s on half of the seeds.
- A job gave up its pins when its tasks had succeeded, unless its answer read a table. But any last step opens the tables' manifests, so with a short history a client that came to another node could have the job begun again.
  Pins now last until a last step has ended. We read that from the code, and do not know that it is what [the checker met](the-last-check-of-the-promises.md).

## Sleepers beside small jobs

The ledger's test of a thousand nodes on a saturated store had passed with a longest write of 2.9 s, for a limit of 3. It then took 3.4 s, and 2.4 and 3.0 on two other seeds.
Reading the board took 40% of the store's time. Nearly 900 nodes that no job concerned searched for its head at every poll. We did not find which change had tipped the test: it was not the clock or the watchers' looks.

A sleeper whose last poll found three entries or more now takes the hint for the head, and reads the chain only if the hint has nothing new. A stale hint can cost it one more poll.
On eight seeds the longest write is 1.8 to 2.3 s, and 17 to 23 scans end in ten seconds, for 13 to 17.

The hint for nodes that are awake too gave 1.7 and 2.0 s, but would make every small job wait for its PUT. Slower polls from a round trip of 150 or 250 ms gave 2.2 to 3.3 s, later copies 2.8, and reading more versions at once 2.7.

## What stands in the way

- **A round's first part begins 1.3 s after the mark, and its task ends 1.7 s later.** A sound board's task has two or three tiles whose other holder is slow, and those are fetched.
- **Heavy tiles and parts of over 8 MB,** as in the quartiles. Tiles are still dealt by their rows.
- **A posting loses the race for a busy board** at least once, which costs three round trips each time.
- **The job is still read whole by every board.** At the peak it was about 60 kB as a rule, and 100 to 500 kB in 13 of 211 jobs. We did not find what fills those.
