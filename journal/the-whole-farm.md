# The whole farm on separate machines

## The question

Do 700 boards, with processors of their own and 40 real queues, meet the targets on 39 billion distinct rows? [The slice](the-farm-run.md) cannot say:
its boards share one machine's processors, and each has an eighth of its share of the rows.

**They do not.** Every class misses its target, two faults took queries past the 60 s, and the bill is missed. [The main run](#the-main-run) has the waits class by class,
[sizing.md](../docs/sizing.md) the storage and the bill, and [the manual](mechanisms/whole-farm.md) the steps. [A rehearsal on four sheds](#the-rehearsal) came first. Every figure is from one run.

## The rig

| choice | instead of | why |
| --- | --- | --- |
| versitygw, sharded by a hash of the key | one store | [one gave out](a-thousand-nodes.md) at 130 MB/s, and a machine has 24 GB of disk |
| a proxy on each shed's machine | one for all | the same limit, and a shed's queue is then beside its boards |
| the router is called in the proxy's process | a hop over loopback, as in `5ba5edd` | the lab took up to a core of each shed's eight during the load, and half of its samples were in the router's threads |
| each shard is asked for twice its share of a page of a listing | passing the request on to all | with 80 shards, that would read 80,000 keys for each 1,000 returned |
| each shed works out its part of a question's cost | gathering the trips | they would be millions |
| six months, thinned to a tenth | 18 days at the real density | summaries over months then have their true number of cells. Files are 2,311, not 13,000 |

A board's four threads are held to one core, which it shares with one or two others. So work in one thread is quicker than on a real board.

The full size had 40 sheds of eight cores, 94 shards of one core and two of four, and eight cores for the users. All were virtual machines on AMD EPYC, whose speeds vary up to twofold.
In one sample at the peak the median machine was 25% busy, and the two busiest shards 92% and 84%. So the store may have added to the tails.

## What was run, and what was not

| in order | build | |
| --- | --- | --- |
| the load | `5730ad9` | 39,573,713,724 readings and 9,483,434,070 metrics |
| a first try | `f299f0c` | 60 s without scans, which is the only such run, and 60 s at the peak. Only questions that we tune on |
| the bill | `f299f0c` | samples of 40 s, two scans and 20 routine questions |
| the main run | `dc93bde` | 270 s at the peak, with a limit of 60 s |
| faults | `dc93bde` | acts of 30 s, with a limit of 100 s |

We had 700 core-hours, and used 699.5. About 12 minutes went to the load's stalls, and about 10 to our own idleness. That left these undone:

- The oracle had not finished when the budget ended, and its totals were lost. A copy patched to do without them later checked 1,874 of 3,238 answers in full and 307 in part, and none differed. Why the first check overran is not known.
- **The final count of all rows was not made.**
- **The outage was cut off** 24 s after the store came back, and has no figures. Single queries from 1 s after its return took 0.7 to 1.2 s, and 700 boards were listed as alive.
- Only writes have enough samples for a p99.

A third of the main run's questions came from the two held-out files. Neither was new: the rehearsal had asked `farm-held-out.sql`, and [the mixed run](the-mixed-run.md) `unseen.sql`.
The journal records no tuning on the latter, but it does name three slow ones: `battery-quartiles`, `cpu-p95` and `daily-activity-by-model`. All three are among the slowest here too.

## The load

It stalled three times.

| whose fault | what happened | what we did |
| --- | --- | --- |
| the rig's | A shard ran out of memory, since versitygw takes a buffer of 1 MiB for each request. | gave it `--io-buffer-size 65536` |
| the rig's | 400 waiting writers polled the head hint every 5 to 40 ms, and a shard of one core serves about 1,000 requests a second. | `5db06ac` lets reads of one key share a request, and the two shards with head hints got four cores |
| Apiary's | For 115 s nearly every version had another committer, and carried only that one's request. With 360 waiting writers, and the fences of hundreds of dead nodes, a new committer needed 3 to 4 s for its second version. It was unseated after 1.2. | `ffd66a2` gives each further committer longer. It has a unit test, but **has not been tried on such a load** |

When all 700 boards got SIGTERM within seconds, hundreds did not leave cleanly (14 of 17 in one shed), and stayed listed for 2 to 4 minutes.
The "194 declared dead" in the main run's report are such boards of the build before it.

## The first try

At the peak the links were 89% full. Half of that was the jobs' own objects, above all two jobs that each carried the whole index of packs, of 3.6 MB, to 700 boards.
Another 41% was packs, as workers that had been restarted read that index again. `dc93bde` sends a job only the packs that it reads, and `5507c1f` [keeps the worker](keeping-the-worker.md).

| at the peak | `f299f0c` | `dc93bde` |
| --- | --- | --- |
| the largest job, MB | 4.4 | about 0.6 |
| workers restarted | 1,082 in 84 s | 11 in 301 s |
| MB/s down a link, of 12.5 | 11.1 | 2.25 |
| scans: median, s | 18 | 10 |
| scans over 60 s | 0 of 9 | 8 of 43 |

Other changes came in between, and the questions differ, so this does not say what either commit gains by itself.
In that try the medians and longest waits were 0.97 and 7.7 s for 74 look-ups, 1.1 and 5.1 for 59 routine questions, 1.6 and 39 for 48 value questions, and 4.1 and 23 for 37 dashboards. Writes had a p99 of 2.6.

## The main run

This is one run of `dc93bde` on [40 sheds](mechanisms/whole-farm.md): 700 boards of 640 MiB, 39.6 billion readings and 9.5 billion metrics. Meanwhile 300 writers flushed, 27 people asked and three more ran scans back to back.
Each shed was a virtual machine with eight cores of an AMD EPYC, and their speeds vary up to twofold. A board had one core at most, and 0.46 when all were busy.
The store was 96 shards of versitygw. In one sample the two busiest were 92% and 84% busy, so it may have added to the tails.
A third of the questions came from the corpus's two held-out files, each of which had been asked in an earlier run.

**Every class misses its target.** Of 3,238 answers, 1,874 were checked in full and 307 in part, and none differed. The other 1,057 needed the oracle's totals or too many rows.
Only writes have enough samples for a p99. Waits are in seconds, and rounds and bytes are medians, which include whatever else the board did meanwhile.

| class | target for p99 | n | over the target | median | p95 | longest | rounds | MB down | MB up |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1 | 286 | 119 | 0.92 | 2.0 | **4.5** | 5 | 2.8 | under 0.01 |
| routine | 2 | 291 | 27 | 1.1 | 2.4 | **13** | 6 | 4.6 | under 0.01 |
| value | 3 | 253 | 43 | 1.5 | 6.2 | **2 over 60** | 7 | 8.4 | under 0.01 |
| dashboard | 3 | 158 | 39 | 2.3 | 4.6 | **9.5** | 11 | 14 | under 0.01 |
| scan | 30 | 43 | 10 | 10 | over 60 | **8 over 60** | 54 | 102 | 9.2 |
| write | 2 | 18,041 | | 1.2 | 2.0 | 3.2, and **p99 2.4** | | | |

Another 80 were exact repeats, and took 0.99 at the median and 7.9 at most. The downlinks were 18% full and the sheds' cores 20% busy. No live board was declared dead.

### With nobody scanning

This is `--acts users --duration 60s`, once, on the earlier `f299f0c` and with no held-out questions.

| class | n | median | longest | rounds | MB down |
| --- | --- | --- | --- | --- | --- |
| look-up | 72 | 0.79 | **2.4** | 5 | 1.0 |
| routine | 80 | 1.0 | **2.8** | 6 | 3.9 |
| value | 56 | 1.4 | **4.9** | 6 | 6.9 |
| dashboard | 38 | 1.5 | **4.4** | 9 | 7.9 |
| write | 3,819 | 1.1 | 2.7, and p99 1.998 | | |

### Faults at the peak

This is `--acts lost-shed,stalled-cards,outage --duration 30s --limit 100s`, once, on `dc93bde`. **Queries took longer than the promised 60 s in both acts that ended.**
No write failed in them, and no live board was declared dead.

| longest wait, s (and n) | look-up | routine | value | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- | --- |
| one shed is killed | 4.2 (36) | 12 (36) | 32 (30) | 4.3 (18) | **95** (11) | 2.8 (5,929) |
| a quarter of the cards stall for 45 s | 19 (72) | 8.7 (60) | **80** (62) | 12 (41) | **2 over 100** (5) | 4.3 (7,334) |

- The scan of 95 s also takes over 60 without a fault. What the lost shed added cannot be told, so that target of 20 s is not shown to be met.
- The outage has no figures, since the run was cut off 24 s after the store came back. Single queries from 1 s after its return took 0.7 to 1.2 s, and 700 boards were listed as alive.
- The final count of all rows was not made, so the run does not show that none was lost.

## Where the time goes

This is from the main run's critical paths and `Server-Timing` headers. A path is inferred from timing, and has only the requests of the board that was asked. Helpers' bytes are shared equally among the jobs of the moment, of which there were three or four.
No task was traced.

### The largest bottleneck: jobs that pass many rows through the bucket

Eight scans and two value questions were not answered in 60 s. All ten were jobs.

| question | table | MB up | what its board was polling for near the end |
| --- | --- | --- | --- |
| `pressure-while-flowing/1`, twice | metrics | 225, 573 | the scans' tasks and their relays |
| `pump-starts/1` | metrics | 406 | the same |
| `gateway-reboots/1` | metrics | 302 | the same |
| `battery-drain-rate/1` | readings | 572 | the same |
| `battery-changes/1` | readings | 304 | the same |
| `battery-quartiles/1` (value) | readings | 293 | the same |
| `gateway-reboots/2` | metrics | 442 | a later stage of about 60 tasks, from 54 s on |
| `battery-quartiles/1` (value) | readings | 146 | such a stage, from 34 s on |
| `time-weighted-moisture/1` | readings | 52 | such a stage, from 9 s on |

What is shown:

- **Slow jobs go with large uploads.** Nine of the ten were charged with over 140 MB. Of the 18 jobs that were answered within 20 s, 16 had under 35 MB, and the median had 10. Some of that is because a longer wait is charged with more of its neighbours' bytes.
- **They did not wait to be planned or posted.** Each board was polling for tasks within 5 s. Seven seem never to have got past the scan and its relays.
- **No link was full on average.** The uplinks carried 0.37 MB/s of their 1.9, and the busiest 0.75. All 40 could carry the largest of those uploads in 8 s. Downlinks were 18% full, cores 20% busy, and a card moved 2 MB/s.
- Half of the ten read `metrics`, whose scans have about 256 tasks, so most boards have no share of them. In three of those five the asked board was also waiting for the parts of a task that it had taken over.
- The jobs' objects were half of all requests, and 36% of the bytes read.

What is guessed: that a stage waits for its slowest few tasks, and that those wait for their own uploads. A node [paces](mechanisms/links.md) those at one window for each round trip, and sends one job's in turn.
It also runs only two tasks at a time, so three or four jobs may queue there. Slow machines and the two busy shards would look the same from here, and averages over five minutes can hide a link that is full for ten seconds.
To tell them apart, ask one of these questions alone, with and without pacing, and record when each task starts, uploads and ends.

### The look-ups' tail

| medians | n | rounds | MB down | `ledger`, ms | `plan`, ms | `cpu`, ms | a request on the path, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| up to 1 s | 167 | 5 | 1.8 | 303 | 19 | 83 | 122 |
| 1 to 2 s | 105 | 7 | 3.5 | 457 | 81 | 274 | 141 |
| over 2 s | 14 | 11.5 | 7.6 | 399 | 1,122 | 872 | 150 |

**The tail is mostly more rounds and more work, and not slower requests.** The median `queue` is 0 in each row. Eight of the slowest 14 spent 1.1 to 2.4 s in `plan`, which includes running a query's small parts first.
They were `station-last-hundred`, `service-round-list`, `farm-open-faults` and `last-reading-each-station`. Three spent 1.3 to 2.0 s catching up with the ledger. In another, one read of 261 KB took 1.9 s, and we cannot tell whether the link or the shard held it.
Even an ordinary look-up has little room under 1 s, with five rounds on a board that has been idle for 78 s.

The two routine questions over 4 s were both `daily-activity-by-model/1`. It ran on the asked board alone, and reported 22 and 27 s of `cpu` over its threads.

## Faults

- **A lost shed.** The scan of 95 s was `pressure-while-flowing/1`, which had twice passed 60 s with no fault. So the added wait cannot be told.
- **Stalled cards.** Two scans passed 100 s. Both spellings of `hottest-ever` took 73 and 80 s as jobs, where one board had answered them in 6 and 11 s in the main run, with other parameters.
  Summaries and copies were read from the store at 137 MB/s, against 14, and 634 boards read the index of packs.
- Writes waited at most 4.3 s in these two acts, where the rehearsal's stalled cards had held them for 66.
- Opening the tables on all boards, just after the main run, took 176 s. Before it that took 39. We do not know why.

## Wrong guesses

| we expected, from the rehearsal | we found |
| --- | --- |
| a load of 10 to 15 minutes | 36, and 24 without the stalls |
| that sharding by key would keep the store from being a limit | One hot key is on one shard. |
| that full downlinks were what held scans up | With the links 18% full, a fifth of the scans still passed 60 s. |
| that manifests and tasks' results were the jobs' large objects | At this size the largest was the job itself. |
| a month's requests of $1,100 to $1,900 with 40 gateways, and $2,000 to $2,800 with 300 writers | Those were about right, but we had not projected the bytes read, which cost more. |
| 3.3 core-hours for the oracle's totals | 4.3 |
| that 650 core-hours would cover every act | 700 did not. |

## The rehearsal

It asked the same of four sheds with a tenth of the rows. That is the smallest farm in which every board has its true share, every link its
true number of boards, and a lost shed leaves more than two. It also had to say what a load costs, so that the full size could be priced before it was started.

### Loading 3.97 billion readings and 0.95 billion metrics

Four machines of eight cores generated the rows and ran the boards. Their processor time includes the generator, the proxy, the tunnels and the fetching of tiles.

| build | rows are in | merged | packed | core-hours | |
| --- | --- | --- | --- | --- | --- |
| `9a5ab5d` | 17 min | 20 | not finished: ten packs a minute, of 261 | 8.4 without the packs | fell from 5 million rows a second to 2.4 while the machines stood half idle |
| `8862165` | 13 | 15 | 19 | 7.4 | one shed took 13 minutes and two took 8 |
| `be0d481` | 10 | 12 | 25 | 7.0 | the four highest packs took 6 minutes by themselves. We restarted the boards too early, which cost some minutes more |

The first load's stall was partly of our making. We kept replaced files for only 20 s, and held back while `upkeep_pending` was over 200. That count included the packs, and one shed listed 575 MB of keys.
Without the throttle, the last quarter of the rows went in within three minutes.

### Waits by class

    apiary-lab whole-farm run --sheds ... --dir runs --name a --thinned-to 10500ms --users 9 --acts users,peak --duration 150s --lull 15s --limit 60s \
        --corpus crates/lab/corpus/tuning.sql --corpus crates/lab/corpus/farm.sql --corpus crates/lab/corpus/farm-held-out.sql

This is one run of `be0d481` on [four sheds](mechanisms/whole-farm.md): 70 boards of 640 MiB, 3.97 billion readings over six months, and eight shards of the store. Each shed was a virtual machine with eight cores of an AMD EPYC.
A board had one core at most, and 0.46 when all were busy. The links, the cards' speed, each board's share of the rows and the 300 writers were true. The numbers of boards and files were not, and the writers shared 40 boards.
Nine users gave each link three times its share of the farm's questions, so a board was idle for about 30 s and not 100.

**At the peak every class misses its target.** Only writes have enough samples for a p99. Waits are in seconds, and rounds and bytes are medians.

| class | target | nobody scans: n | median | longest | rounds | MB down | three scan: n | median | longest |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| look-up | 1 | 69 | 0.72 | **1.3** | 5 | 1.8 | 48 | 0.90 | **9.7** |
| routine | 2 | 56 | 0.71 | 1.8 | 5 | 2.5 | 41 | 1.3 | **44** |
| value | 3 | 54 | 0.91 | **6.7** | 6 | 4.2 | 32 | 2.2 | **two over 60** |
| dashboard | 3 | 32 | 1.4 | **3.9** | 8 | 7.2 | 27 | 3.5 | **13** |
| scan | 30 | | | | | | 24 | 19 | **one over 60,** and seven more over 30 |
| write | 2 | 9,042 | 1.2 | **p99 2.1** | | | 11,709 | 1.7 | **p99 5.6** |

The median scan took 136 MB down and 4 up; the other classes sent under 0.01 up. Of the 324 single questions, 40 were held out from tuning, none of them a scan. With nobody scanning, their longest look-up took 1.0 s, routine question 1.3 and value question 1.5.
Of 641 answers, [536 were checked in full](mechanisms/large-histories.md#checking) and none was wrong. Every row was counted right afterwards.

The faults came at the same peak, with `--duration 90s --lull 30s --limit 2m` and no held-out questions, on a bucket that `8862165` had loaded. No live board was declared dead, and every row was counted right afterwards. Of 768 answers, 594 were checked in full, and none was wrong.
The machines ran out of disk for caches during one or both of the first two.

| longest wait, s | look-up | routine | value | dashboard | scan | write |
| --- | --- | --- | --- | --- | --- | --- |
| a quarter of the cards stall for 45 s | 2.2 | 6.0 | 10 | 8.7 | **3 of 22 over 120** | **66** |
| the store is away for 60 s | 63 | 65 | **115** | 61 | **3 of 16 over 120** | **176** |
| one shed of the four is killed | 2.5 | 4.3 | 5.8 | 5.2 | 55 | 4.8 |

The scans that were under way when the shed died ended within 18 s of it.

### Scans

Three people scanned back to back, with ingest. The questions were drawn at random, so the rows are not of the same ones.

| build | scans | median, s | not answered | MB/s down a link | of that, Parquet | writes' p99, s |
| --- | --- | --- | --- | --- | --- | --- |
| `9a5ab5d`, with caches that were too small and no other users | 10 | 56 | 4 in 90 s | 6.6 | 72% | 10.1 |
| `d1b7406` | 9 | over 60 | 5 in 60 s | 7.4 | 49% | 12.4 |
| `be0d481` | 24 | 18.5 | 1 in 60 s | 11.4 | 44% | 5.6 |

The first run showed that a scan of one field read Parquet over the link although its copies were on the cards, and `75c2c43` mended that.

**The largest bottleneck is the downlink, and what fills it is not rows that lie on the cards.** In the last run the links were 91% full, the boards used 21% of the cores, and a card moved 1.2 MB/s of its 40.

| share of the bytes | what | what we traced |
| --- | --- | --- |
| 44% | Parquet data files | Windows over one metric were charged with 100 to 590 MB each. In another run the largest of these objects were files of `metrics`, each read by three to six boards. Why their copies were not used is not known |
| 25% | the jobs' own objects | All 70 boards read one stage's manifest, and took 209 MB for it. In another run they took 192 MB for one task's slot. These grow with the tasks, so at 700 boards this may be ten times worse for each link |
| 22% | summaries and copies | not told apart |

A light question that becomes a job then waits behind the scans. `first-warm-soil` took 28 s with nobody scanning on `d1b7406`, and from 31 s to over 60 beside scans on `be0d481`.

Without scans, half of the bytes are still Parquet. The objects at the top of that list are the newest files, which 19 to 47 boards each fetched.

### Faults

These ran on a second set of machines, with `be0d481` on the bucket that `8862165` had loaded, and a limit of 120 s. No acknowledged row was lost, no checked answer was wrong, and no live board was declared dead.
Waits did pass the 60 s, even after allowing for the outage.

- **Writes waited up to 66 s** in the act with stalled cards. That began 15 s after the stall had ended, while three long scans were under way that each sent about 100 MB up. Around the outage they waited up to 176 s, and took 125 s to clear after it.
  Look-ups, routine and value questions had cleared within 6 s. We take the scans' uploads for the cause, and have not shown it.
- **The rig ran out of disk** in one or both of those acts. Boards logged that they could not cache, and fetched tiles again for minutes afterwards. We think that spills had filled the room that 18 boards share. So the six scans that timed out there do not measure Apiary alone.
- The first count of the bill met that refetching, and read 29 MB/s. It was thrown away and counted again ten minutes later.

### Also seen

- A query worker was replaced for holding memory 96 times in the 195 s of the peak, and 14 times in 151 s without scans, although no board passed 449 MiB. Each restart loses the cache in memory, and stops the fetching of tiles.
- Only 64 of 70 boards hold tiles, 1.3 to 1.8 GB each. A cache of 1,500 MiB was too small, since a share may take only four fifths of it.
- Reads of jobs and leases made 2,500 requests a second with three jobs.
- Packs take 30 GB, and took 15 on `d1b7406`.

### Storage and the bill

The readings took 64 GB (16.1 bytes a row), summaries and copies 77, and the whole bucket 181. The largest board took 583 MiB. At the peak the boards made 4,300 requests a second and read 46 MB/s.
From 75 s of steady load and four scans, a month's requests of 70 boards came to $536 with 40 gateways and $1,404 with 300 writers, and they read 2.2 and 5.5 TB.

### The full size, as we projected it

Each shed's work is the same, so the load should take 10 to 15 minutes if one committer and one board's upkeep keep up with ten times the files, which nothing has shown. Packs and cards add 20 minutes, and the acts 40.
The store needs about 1.5 TB. On 40 sheds of eight cores, 80 shards of two and one machine for the users, 80 minutes are 650 core-hours.
