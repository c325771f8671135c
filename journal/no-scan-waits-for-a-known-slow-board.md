# Leaving slow boards out of scans

## The problem

With [rounds](rounds.md), a scan on [the whole farm](the-farm-after-races-and-halos.md) still ended 3.8 s after its 90% mark. Of 54 last tasks that were takeovers, 36 came from boards that had been slow for minutes.
Hearing of the job was 41% of a task's time, and the answer came 1.1 s after the last task.

## How it was measured

`crates/swarm/tests/jobs/uneven.rs` with `APIARY_TEST_SHEDS=40` and `--nocapture`. Its new scenario has a tenth of the boards at a quarter of the speed, and *hiccups*: in each scan one board in ten is two to five times slower.
The old code then behaves as the farm did: tasks end at 2.7, 4.1 and 8.0 s, where the farm had 2.9, 4.0 and 7.8. Each row is one seed and 20 to 24 scans, two at a time. Differences of 0.3 s are noise.

| 700 boards, each row on top of the one before | 90%, s | last, s | tail in nine of ten, s | wait, s | GETs | tiles fetched a scan | boards eased, of about 70 slow |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before | 4.1 | 8.0 | 6.1 | 9.1 | 20,900 | 3 | 140, and later 173 |
| eased boards get no task, a lapsed one is raced from the start, and the posting goes first | 3.7 | 7.5 | 4.3 | 8.5 | 20,300 | 3 | 71 |
| holders look before they begin a part | 3.8 | 7.8 | 5.0 | 8.8 | 20,600 | 1 | 71 |
| parts are dealt 1.3 s sooner | 3.7 | 7.7 | 4.9 | 8.6 | 21,400 | 2 | 69 |
| the reader fetches an eased holder's part at full speed | 3.6 | 6.6 | 3.9 | 7.7 | 20,400 | 23 | 76 |
| as built: parts are dealt 1 s sooner, and boards are judged as below (10 scans) | 3.8 | 6.6 | 3.6 | 7.6 | 19,800 | 19 | 103 |

Minutes later, once easings have begun to run out, the wait was 9.6 s before and is 8.4, with a tail of 4.6 s and 145 boards eased. The less sensitive rule of bb94eeaa gave 8.3 s, 3.7 s and 74 there.
So in the simulation the built rule eases too many, and it rests on the farm's records alone. `SLOW_AMONG_MANY` and `GOOD_SCANS_TO_CLEAR` are what to try on the farm.

| other scenarios, before and after | wait, s |
| --- | --- |
| no work, from the posting: the posting goes 0.4 s first | 2.5, 2.1 |
| slow boards without hiccups, once they are known | 7.8 in [rounds](rounds.md), 6.5 |
| **worse:** the second three scans to meet slow boards | 8.1, 10.5 |

The last is the price of needing two scans that do not overlap. Two that ran together shared their hiccups, and eased a quarter of the swarm. That is the most allowed, so some of the truly slow were left out.

## What the farm's records changed

The per-task records of 31 scans on 4f9ef176 came halfway through. The rules were tried on those, taking as slow the 68 boards that waited longest for a core.

| a task lags if it lost a race, or took | of slow boards' tasks | of the others' |
| --- | --- | --- |
| 2.5 times the median and 0.5 s, as before | 24% | 3.6% |
| twice the median and 0.25 s | 37% | 7.4% |
| **twice the median and 0.2 s, times its share of processor time** | 34% | 2.0% |

So a real slow board passes two scans in three, where a simulated one passed none. Our first rule cleared a board after one good scan (bb94eeaa), and now it takes four.
Even so, only about 90 of the 216 tasks that ended 2 s after the 90% mark were on boards that the rule would have known.

**`pump-energy/2` is slow because its tiles are uneven.** Few devices are pumps, so a quarter of its tasks took 3 to 13 times the median's processor time. Those were all raced, their parts took over 2 s, and
so each relay ran several itself, beside its own task. The worst were on slow boards, and ended at 28 s. It also counted against 177 sound boards.
Now a job in which a fifth lag eases nobody, the wait for a part grows with its task's, and a relay runs four small parts at a time. The tiles are still dealt by their rows, so the cause stands.

## Smaller things

- **Relief by chains stopped at an eased board** that had one tile and nobody to give it to, so a month's scan left some boards with three. Files without copies were dealt to eased boards like any other.
- **The last step planned the query again,** from a third decoding of the job. It now borrows the plan of the asked board's own task. That, and taking the id's slot while the job is planned, which took 0.3 s in one trace, were not timed by themselves.
- **Manifests are kept on the card,** since after a power cut each board fetched 6 MB of them. A task still needs the whole snapshot, because it plans the whole query.
- **Dormancy.** After 20 minutes without a question, a large swarm polls every 10 s: $0.10 a board a month, for $0.41. On 140 boards a scan with no work took 4.1 s after a short lull, 12.2 as the very first question, and 4.7 soon after a light one.
  Polls every 20 s would save a sixth more, but would pass for an outage.

## Options that lost

| option | why |
| --- | --- |
| Dealing sooner still, at 1.6 times the half-way mark | 8.6 s for 8.6, and 1,700 GETs more. Slow holders' parts were then the limit. |
| Tallies every 0.4 s, and relays that look more often | 8.8 s, and 3,200 GETs more. |
| Holders poll for rounds once they have finished | Not built. By arithmetic it gains 0.5 s, for 4,000 to 9,000 GETs. |
| Each holder looks at the eight tasks whose tiles it has | Not built. It would gain about 1.2 s, for 5,600 GETs, and double the work of a scan whose tasks are uneven. |
| One PUT fewer for the answer | Not built. It gains 0.15 s, and the three slots are what keeps an id to one answer. |

## What stands between this and the limit

- **A round reaches its last holder 1.4 to 2.2 s after the 90% mark:** a relay's poll, its tally, the driver's poll, the board, and the holder's poll. Parts then take a second. So the tail is 3 to 4 s in nine scans of ten, and not under 3.
- **A slow board still holds a tenth of the tiles,** so most takeovers have a slow holder. A third copy of those tiles would end the fetching.
- **The code grew.** Stand-bys carry the rules for poison and for 60 s, and manifests the hop between stages, so neither could go without a rewrite of the tests of faults.
