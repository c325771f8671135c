# Only the new files that are wanted, and starting at once

## The problem

On a seldom-asked board the median look-up should take 3 rounds, 30 requests, 0.4 MB and 0.1 s of processor, and the median routine question 4, 50, 1.2 MB and 0.15 s.
Half of the processor goes on requests, so we traced what each one is for.

    apiary-lab farm --size seldom --dense 3h --thinned-to 2h --files 0 --sheds 1 --boards 30 --even --cache-size 96MiB \
        --acts corpus --asked-every 30s --limit 10s --trace FILE

Links, series and ingest were true. The history had 26 files, so planning was too cheap. The figures are of questions on the 20 boards that took no writes and had been idle for 4 s or more.
Each build loaded its own bucket and had one run, on four cores of a machine at a load of 90 to 160. **Trust the counts, and not the waits.**

| mean requests, and kB with copies | look-up (31): before | after | routine (42): before | after |
| --- | --- | --- | --- | --- |
| files of level 0 | 31.8, 632 | 25.7, 568 | 32.1, 669 | **11.7, 286** |
| guessed names of files that did not exist | 3.1 | 0.9 | 4.0 | 0.8 |
| files of level 1, whole | 1.2, 294 | 0.4, 97 | 0.7, 165 | 0.1, 28 |
| other young files and their summaries | 8.7, 304 | 7.8, 266 | 4.3, 122 | 4.4, 135 |
| settled files, summaries and packs | 4.5, 107 | 4.9, 105 | 20.6, 1,023 | 17.2, 982 |
| the manifest list | 0.9, 34 | 1.0, 44 | 1.0, 39 | 1.0, 45 |
| versions, witnesses and floor of the large table | 19.1 | 18.1 | 18.8 | 17.0 |
| small tables | 4.0 | 3.9 | 4.4 | 3.9 |
| the id, and looks for its job | 4.4 | 4.0 | 5.0 | 4.2 |
| **medians:** rounds | 4 | 4 | 4.5 | 4 |
| requests | 75 | 65 | 86 | 61 |
| MB | 1.45 | 1.14 | 1.73 | 1.25 |
| processor of both processes, ms | 115 | 111 | 143 | 120 |
| wait, s | 0.75 | 0.69 | 0.80 | 0.64 |

The processor's figures are bursts in each board's CPU clocks, matched to the questions by time. A few were matched wrongly, so they are rough.
The oracle had time for 173 and 171 answers, and none was wrong. `battery-quartiles` is a job of 8 to 9 s, and passed the limit of 10 s in the run after.

**A routine question meets its rounds and its processor, and misses by 11 requests and 0.05 MB. A look-up misses all four.**

## Bounds say nothing of a new file

We meant to fetch only the files that the question's filter lets through by their bounds. That would have dropped almost none. A file of level 0 has 800 rows from twenty writers,
so its least and greatest sensor are the table's. And three rows in a thousand are up to three days late, so nearly every file spans days.

| option | |
| --- | --- |
| bounds alone | Prunes only questions that end over three days ago |
| the committer writes late rows to a file of their own | A second PUT for each version, and that file is wanted by every question about the last days |
| a filter of the series | Serves one sensor, and no question about all sensors yesterday |
| bounds for groups of rows by their age | The oldest group of a file of level 2 has 170 rows over two days, so any ragged end touches it |
| **the minutes that have rows, and the series, with strays apart** | chosen |

That is the tag `apiary.presence`. It has a median of 330 characters, and adds 5 to 16 kB to the manifest list, which is half of one file. Fingerprints have 12 bits, so that each takes a byte.
A file is also dropped if the [portion](summaries.md) that summaries leave to it has none of its minutes.
Files that are cut for a cell, or above level 2, lose the tag. They stay for good, and a query over thousands of them would parse each.

A filter of fields is of little use on this farm, since every writer has sensors of several.

## Who decides what is fetched

The ledger used to fetch every small file that the board had not seen, before any filter was known. Now the plan that reads ahead opens those of the listed state.
The files of the versions that are still being read are guessed only if the filter lets most of the last six through, and a quarter more than expected in place of half.
After the list there were 0 to 8 versions, and 3.3 on average. The guess could go altogether, but its files would then come a round later, which boards in use would feel.

The trait `Prefetcher`, the count of announcements in vain, `surely_read`, and the listing of kept partials with every question are gone. Files that are merged while the head is found are still fetched whole, but only for a question that wants them.

## When the early plan is made

| option | |
| --- | --- |
| always as the question arrives | A question about the present would fetch young files that have been merged, and find its real ones a round later than today |
| then, and again after the list | Three plans, which [had been deleted](planning-over-many-files.md) |
| **as it arrives, if it wants none of the newest files and rules out the present, or the tables are quiet** | chosen: two plans. If its files have changed after all, the real plan fetches them a round late |

Such a plan first asked for footers in round 1, beside the id's slot, and looked into nothing until the id was known to have no job, since a file may kill its reader.
That failed `a_node_that_joins_a_job_opens_no_file_to_plan_its_query`, which sees fetches, and no test on real nodes could see decoding as strictly. So the plan now waits for the id's slot.
A question with an id starts about 40 ms later (guessed), and the figures here and on the whole farm are from before that. f340521e has the earlier design.
A trace showed footers in round 1 and pages still waiting for the real plan, since pages were fetched ahead only where summaries were read. Now they also are for a light scan that has no limit.

## What each change gains by itself

A build took 5 to 15 minutes, so they were measured in two steps, on 22 boards and on 30.

| change | gain |
| --- | --- |
| presence, and the question's filters | Routine questions on 22 boards went from 85 requests and 1.9 MB to 73 and 1.4, with two more requests that came of mixing builds. One sensor's look-up reads 3 to 6 files of level 0, and not 20 to 30 |
| starting at once | Seen in traces as footers after 30 ms in place of 100 to 200. It saves no request, and was not timed alone |
| versions beside a new manifest | On the simulated store the head takes two rounds in place of three. That is one question in six here. The early plan then has no time, so a question with footers and pages gains nothing unless it started at once |
| no listing of partials for light plans | 0.2 requests a routine question |

## What was not done

- **Fewer requests for a small table.** Each takes nine: five slots, the head hint, a listing, the floor and its last version. Three of the slots find a hole of two to four versions when the listing is stale and the hint is behind.
  [That is promised](../docs/damage.md#which-losses-are-noticed), and a hint that has been set back looks like that of a quiet table. They are in the first two rounds, and seldom the slowest.
- **Small tables are not kept in memory** by any new means. Their files are asked for as the question arrives, and then lie in the caches.
- `daily-activity-by-model` still spills. This slice has too few cells to show it.

## What stands in the way

- **A look-up of all sensors needs every file of level 0, and there are about 30.** Merging at 16 would leave 8 on average. The rest wait for the tending node, whose rounds are serial: it reads the ledger, merges, and waits 1.3 s for each commit, and merges of level 1 hold up those of level 0.
  With the ledger's 16 requests, 30 in all needs under ten such files. That takes merges that overlap, or one object with the newest rows.
- **Idempotency keys and write queues are 7 to 50 kB of the manifest list,** and no query needs them. Leaving them out needs a state that no committer may use.
- The processor's profile is flat. Half is the threads that make requests, and two fifths of that is the kernel.
