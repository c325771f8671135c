# The whole board's processor

## The problem

On [the whole farm](the-last-run-of-the-farm.md) the slowest light questions seemed to wait for a core over seven times as long as they computed. On [the uneven slice](the-round-side-by-side.md#on-the-uneven-slice) the longest look-ups had gone from 17 s to about 30.

## Which boards they were

| the farm's peak: median, p99, s | the 632 ordinary boards | over the target | the 68 slow ones | over the target |
| --- | --- | --- | --- | --- |
| look-up | 0.46, 1.10 | 24 of 993 | 0.58, 1.75 | 11 of 117 |
| routine | 0.65, 1.90 | 6 of 965 | 1.04, 2.82 | 6 of 101 |
| dashboard | 1.07, 3.17 | 6 of 497 | 2.32, 4.66 | 11 of 46 |

**We had guessed that the p99 was a slow board's time. That holds only for dashboards.** And `core` is summed over threads, so four threads of one question on a quarter of a core show fifteen times their work with nothing else running.
About a third of the slow look-ups asked for the last few rows of a sensor or a field. Most slow routine questions on ordinary boards fetched 10 MB or more.

## Where a board's time went

Twelve boards of one core had a scan and five users, on a table of 14 million rows. These are shares of 11,159 samples of both processes. Sampling makes a switch of threads dearer, so it overstates waking.

| | |
| --- | --- |
| the node's coordination: requests, connections, waking | 33% |
| the worker's, without the next row | 27% |
| the watch on memory, and about half as much again in waking for it | 9% |
| the threads of queries, which are all that `Server-Timing` counts | 23% |
| counting the program's pages | 4% |
| merges, and the rest | 4% |

The lab's cage looks up the name of each file that is read or written, which was 4% among those. We left it, so that runs still compare.

## What was wrong

1. **The standstill never ran on the whole farm.** A quota was inferred from there being fewer cores available than in the affinity. A board there is held to one core, and a quarter of it counts as one. The quota is now read.
2. **Most tasks never left the foreground.** They did so after 50 ms, and a task of a scan on 700 boards takes about 40. An eased board, which is a slow one, also planned every job there. Both now go to the background at once on a rationed board, and on any while a light question is under way.
3. **The regression.** In 49dae4aa a statement left the foreground after a second on threads, by the clock. It then became two seconds on a core, which is 32 s of a sixteenth of one.
   Its steps were to take one core between them, but nobody waited for a step of over 20 ms, and on a throttled board all are. So it kept four threads, and a look-up had a fifth of the ration.
   The patience now goes by the ration. A light statement waits for no core, and a larger one waits for the light ones, but for a step now and then.
4. **The watch on memory woke 200 times a second,** and opened two files each time. It now looks once in 5 ms of the worker's processor time, and at least 20 times a second. Within 64 MiB of stopping a query it is as quick as before.
5. **A sensor's last hundred rows** are looked for in the last minutes, by a pace that was taken from the latest rows of the eight newest files. If none had any, the search went to six months of rollups, in six to eight rounds.
   On the farm it did go there, mostly after some minutes of ingest, and we infer that its newest files were too short to have latest rows. It now looks among 64 files, and reads half as far back.
   **That cause is unconfirmed.** Five minutes of ingest on a small table did not bring the case about: six such look-ups had medians of 0.55 and 0.78 s by spelling before, and 0.69 and 0.59 after. The test checks only the answers.

## What it gains

Boards of both builds were asked the same questions at the same moments, on `rural-queued`, each held to one core and a quota as the lab holds them. The machine had a load of 90 to 195 on 32 cores. **Each figure is from one run.**

| | before | after |
| --- | --- | --- |
| a quarter of a core, no scans: ms of both processes for each of 46 questions. This is the watch and the counting of pages | 150 | 135 |
| the same beside two scans, on two boards each, without change 3: mean look-up, s | 0.44, 0.42 | 0.39, 0.37 |
| routine | 0.66, 0.65 | 0.56, 0.51 |
| dashboard | 1.63, 1.53 | 1.26, 1.33 |
| the median scan | 2.7 | 2.6 |
| a sixteenth of a core beside a statement of 2 s, on two boards each: the longest of seven look-ups, s | 26, 10 | 4.8, 3.5 |

Without change 3 that last was 17. Beside statements of 0.3 s it gains little: 8.0 and 5.2 became 4.8 and 4.6. We had no build of 49dae4aa to run, and did not run the slice again.

## What gained nothing

| | ms a question | |
| --- | --- | --- |
| one thread of coordination in the worker, and in both | 135 and 134, against 135 | cbb0fc34 |
| also blocking threads that last a second, and also small blocks that are kept across pauses | 129 and 133 | cbb0fc34 |
| plans of one partition, and of two | 152 and 146, against 157 | by `--threads`. A real board has four cores |
| freed pages kept for a second | 161, against 157 | by mimalloc's variable |

## Overload

Six boards of 0.46 cores had their share of a shed's link. The table is small, so a question fetches about half of the farm's bytes.

| users, and as many on the farm | answers a second | of the link | median look-up, s |
| --- | --- | --- | --- |
| 3, 350 | 0.5 | 30 to 70% | 0.45 |
| 8, 930 | 1.3 | 87% | 0.81 |
| 33, 3,850 | 2.0 | all | 2.3 |

Nothing failed or restarted, and in the 15 s after the last crowd's answers no look-up took over 0.3 s. The link fills first, and the rate does not fall. Scans were left out.

**The 429s after a minute on a small node** are waits for memory. In a like crowd on nodes of 320 and 380 MiB, those that queued for over half a minute had computed for 40 to 170 ms, and most had wanted 13 to 46 MiB. Started again, each waits for a grant of 96 MiB, in order of arrival, behind the same client's heavy statements.
We had guessed that they were restarted for being late, and let them keep their places (e75d1e07). Four pairs of runs answered 698, 306, 563 and 527 statements with it, and 614, 413, 664 and 540 without, so it was taken out.
On one core with 256 MiB, 65 users also made the worker of 5f43dcfd end about thirty times in 90 s, and 30 to 46% of the statements got 429. A new worker admits 32 at once however small its node is. Neither is mended.

## What stands in the way

- **The rest of the profile is flat.** A question's planning is a quarter of its board's time, and is done twice, since the plan that reads ahead is thrown away. The panels of a dashboard share the ledger, but no planning. The allocator is an eighth, and requests with their connections about a third.
- A step that does not yield, such as a task's planning, still uses the ration while a question waits for the store.
- A neighbour on the same core cannot know of a question.
