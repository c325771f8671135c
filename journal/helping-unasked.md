# Holders help unasked

## The problem

On [the whole farm](the-farm-a-third-time.md) 90% of a scan's tasks had ended after 2.2 s, and the last after 6.2. We went through the tasks' own records of the 41 jobs at the peak that had relays.

- **Tasks are short.** In most jobs the median task has 0.1 to 0.4 s of a processor, and reads 1 to 15 MB. Races began 3.5 to 4 s after the posting, two seconds after the 90% mark.
- **Most late tasks are on sound boards.** Without `pump-energy`, 288 ended over 1.5 s after the mark. Of those 61 were on slow boards. On sound ones 81 waited for a core, 36 for the card and 73 lost a race. Only 6 were mostly computing.
  So uneven shares are the tail of a few questions, whose tasks sort. We did not deal by estimated work.
- **Easing works, and that entry drew the wrong conclusion.** Slow boards had 18 tasks a job, of 68 boards. A tile in a hundred has two slow holders, which leaves over half of them a task in a scan of six months.
- **Every task was taken for the average of its stage.** The one tile of an eased board thus seemed too large to fetch, and was left to its other slow holder.
- **After a power cut** easings were lost, since they went by id. And the roster had each board twice, which halved the rate of polls: the median board began after 1.3 s, for 0.5.

## The options

We replayed those records with each option's least delay. That leaves out late holders, so the last two rows are bounds.

| option | last task, median s | jobs with a tail under 3 s | cost |
| --- | --- | --- | --- |
| as it ran | 6.2 | 21 of 41 | |
| the relay fetches a late task whole, up to 16 MB | 4.6 | 30 | 100 to 370 MB of the links in a busy job, and nothing for large tasks |
| rounds as quick as their five hops allow | 4.3 | 41 | polls |
| **holders look for themselves** | 3.4 | 41 | a GET for each part |

The last is built, in `unasked.rs`. A holder needs only to be told a time, and reads it from one relay's tally. The relay collects the parts without a claim, and then writes claim and output in one entry.
It applies where tasks have five parts or fewer, which is a scan of up to about three months. Larger ones keep to rounds.

## In the simulation

`late_tasks_of_short_scans_…` in `crates/swarm/tests/jobs/uneven.rs` has two months' tiles, a tenth of the boards slow, and hiccups somewhat worse than the farm's. Each figure is one seed of 20 scans, two at a time.

| short scans, `APIARY_TEST_SHEDS=40` (700 boards) | before | after |
| --- | --- | --- |
| wait from the posting, s | 5.5, 5.9, 5.4, 5.4 | 4.8, 5.1 |
| last task, median s | 4.7, 5.0, 4.3, 4.8 | 3.8, 4.2 |
| tail in nine scans of ten, s | 3.5, 4.2, 3.8, 3.3 | 3.0, 3.5 |
| GETs | 15,400 to 16,600 | 16,900 |
| tiles fetched a scan | 9 to 20 | 30 |
| work, for what was needed | 1.0 | 1.1 |

Eight more runs, of forms that differed in when the relay fetches or in the marks, had waits of 4.6 to 5.1 s. **On 350 boards it gains nothing** (4.9 s for 4.8), since those hear of a round twice as soon.
So the gain is about 0.6 s, far less than the replay's bound. The sizes of parts were not timed by themselves.

Three smaller changes were not timed at all. Easings go by disk, and the rate of polls counts disks. A large swarm's planner reads who is eased before its first plan, which it nearly always had to make again.

Under hiccups 71 boards of 350 ended up eased, where half as many are slow, the test allows 69 and the old code had 56. We did not find why. Clearing a board after three good scans or two, for four, gave 72 and 70.
So a task now lags at 2.25 times the usual time, for 2, which will also find a slow board a little later. That left 45 eased, on one seed. The figures above were taken with 2.

## What lost

| tried | result |
| --- | --- |
| Every holder reads a relay's tally, and looks at all its tasks (9f5b068f) | A scan of six months made 18,900 GETs for 13,400, over its test's limit, and was no quicker. |
| Holders of many parts go by a summary from the driver, or sift their tasks by one (79391b3a and the two commits before it) | The first is as slow as a round: a stuck board's task ended 3 s after the rest. The second was still over the limit on requests. |
| Earlier marks, and relays that look twice as often | 4.9 and 5.1 s against 5.0 and 5.0, for 1,000 GETs more. |
| Fetching a late holder's part after half a usual task (57d95075) | About 0.2 s quicker, but it fetched 48 tiles a scan, and some on even boards. |
| No fetchers beside slow holders | The first scans to meet slow boards took 11.1 and 11.9 s, against 11.0 and 10.6. They stay. |

## What stands in the way

- **The last task is the worst of some sixty races,** in each of which the owner, a holder and the relay may all be held up. That is still 2 s after the 90% mark.
- **Requests.** Two fifths are polls of the board, and a fifth are the heartbeats that let a board publish. Neither was touched.
- **Sound boards are eased too,** up to the limit of a quarter under the simulation's hiccups. In the farm's records 95% of a slow board's tasks waited over 2.7 times as long for a core as they had one, and under 20% of the others'. That would tell them apart.
- **Stand-bys and manifests remain.** They carry the rules for poison and for stages without holders.
- **None of this has run with real tasks,** since a stage has relays only in a table of a billion rows.
