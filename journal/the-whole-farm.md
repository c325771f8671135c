# The whole farm on separate machines

## The question

Do 700 boards, with processors of their own and 40 real queues, meet the targets on 39 billion distinct rows? [The slice](the-farm-run.md) cannot say:
its boards share one machine's processors, and each has an eighth of its share of the rows.

A rehearsal comes first, and asks the same of four sheds with a tenth of the rows. That is the smallest farm in which every board has its true share, every link its
true number of boards, and a lost shed leaves more than two. It must also say what a load costs, so that the full size can be priced before it is started.

**The rehearsal has been run, and the full size has not.** [The manual](../docs/internals/whole-farm.md) has the steps, and [benchmarks.md](../docs/benchmarks.md#a-tenth-of-the-farm-on-separate-machines) the figures of `be0d481`. Every figure is from one run.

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

## Loading 3.97 billion readings and 0.95 billion metrics

Four machines of eight cores generated the rows and ran the boards. Their processor time includes the generator, the proxy, the tunnels and the fetching of tiles.

| build | rows are in | merged | packed | core-hours | |
| --- | --- | --- | --- | --- | --- |
| `9a5ab5d` | 17 min | 20 | not finished: ten packs a minute, of 261 | 8.4 without the packs | fell from 5 million rows a second to 2.4 while the machines stood half idle |
| `8862165` | 13 | 15 | 19 | 7.4 | one shed took 13 minutes and two took 8 |
| `be0d481` | 10 | 12 | 25 | 7.0 | the four highest packs took 6 minutes by themselves. We restarted the boards too early, which cost some minutes more |

The first load's stall was partly of our making. We kept replaced files for only 20 s, and held back while `upkeep_pending` was over 200. That count included the packs, and one shed listed 575 MB of keys.
Without the throttle, the last quarter of the rows went in within three minutes.

## Scans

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

## Faults

These ran on a second set of machines, with `be0d481` on the bucket that `8862165` had loaded, and a limit of 120 s. No acknowledged row was lost, no checked answer was wrong, and no live board was declared dead.
Waits did pass the 60 s, even after allowing for the outage.

- **Writes waited up to 66 s** in the act with stalled cards. That began 15 s after the stall had ended, while three long scans were under way that each sent about 100 MB up. Around the outage they waited up to 176 s, and took 125 s to clear after it.
  Look-ups, routine and value questions had cleared within 6 s. We take the scans' uploads for the cause, and have not shown it.
- **The rig ran out of disk** in one or both of those acts. Boards logged that they could not cache, and fetched tiles again for minutes afterwards. We think that spills had filled the room that 18 boards share. So the six scans that timed out there do not measure Apiary alone.
- The first count of the bill met that refetching, and read 29 MB/s. It was thrown away and counted again ten minutes later.

## Also seen

- A query worker was replaced for holding memory 96 times in the 195 s of the peak, and 14 times in 151 s without scans, although no board passed 449 MiB. Each restart loses the cache in memory, and stops the fetching of tiles.
- Only 64 of 70 boards hold tiles, 1.3 to 1.8 GB each. A cache of 1,500 MiB was too small, since a share may take only four fifths of it.
- Reads of jobs and leases made 2,500 requests a second with three jobs.
- Packs take 30 GB, and took 15 on `d1b7406`.

## The full size, projected

Each shed's work is the same, so the load should take 10 to 15 minutes if one committer and one board's upkeep keep up with ten times the files, which nothing has shown. Packs and cards add 20 minutes, and the acts 40.
The store needs about 1.5 TB. On 40 sheds of eight cores, 80 shards of two and one machine for the users, 80 minutes are 650 core-hours.
