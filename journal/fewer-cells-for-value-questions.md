# Value questions: fewer cells, and less work for each

## The problem

On the whole farm 15 of 151 value questions passed 3 s. `first-warm-soil` took 25 rounds, and `daily-activity-by-model` spilled. A board has one core at most, so every 0.1 s of processor is 0.4 on a slow one.

## How it was measured

The table was `history load`, with 23 days thinned to 150 s, 70 dense minutes, and twenty weeks before those thinned to 20 minutes: 72 million readings in 37 files.
**It is far from the farm.** Its days have about two cells for each sensor where the farm's have four or five, most of its files have no histogram by sensor, and its packs are of one height.
So the changes were chosen by arithmetic on the farm's packs and by profiles here.

Processor time is that of both processes, as the least of three or four askings, from 4f9ef176 and the new build in turn. The machine had a load of 70 to 150, and one question's figure varied by a third between runs.
Bytes are those of a node with an empty card, and include second copies of late requests. All 359 spellings of the light classes that we compared had the same answers from both builds.

## What each change gains

Each row is a question whose plan or profile shows that it depends on that change. They were not built apart.

| change | question | before | after |
| --- | --- | --- | --- |
| The distinct buckets of each series are bits | `daily-activity-by-model`, 22 days | 560 to 1,320 ms | 270 to 400 |
| One table of texts for all groups | `farm-ingest-pulse/1` | 220, 260 ms | 95, 89 |
| | `warnings-per-day/1` | 162, 147 ms | 92, 80 |
| "Was it ever" reads the rollups that mix bands | `waterlogged-by-soil/1` | 7.5 MB | 5.4 |
| | `farm-cells-gone-low/1` | 8.7 MB | 7.2 |
| Two limits come from rollups | `chill-hours/1` | 27 MB, 200 requests | 7.0, 130 |
| The first time beyond a limit comes from histograms | `first-warm-soil` | not shown: this table has no such histograms | |
| Cells get a key each for their bucket, and no runs | | no gain stood out from the noise | |

**Bits.** Six weeks of hours by sensor are 2.7 million groups, but a grid of 2,500 by 1,080. The final aggregate numbers its times and its other keys apart, and sets a bit. It yields runs of one series, so the join and the aggregate above it are folded in too.

| weighed, and not built | why not |
| --- | --- |
| restate `count(DISTINCT hour)` as a `bit_or` | The first spelling has a join between its two aggregates, and each spelling would need a rule |
| one operator for the partial and the final aggregate | It would spare the repartition, but a large `DISTINCT` that gave up on bits would be left with one thread |
| a grid of group numbers for every aggregate | Hashing is about a quarter of such a profile, and the final aggregate has ranks already |

**Mixed bands.** A mixed cell is a cell of a column with one band, and NULLs among its values. The rules for that existed, so they are now asked twice. On the farm a sensor's day is one cell in place of four or five.

**Two limits.** The minimum or the maximum decides a cell, unless the cell spans both limits. Those are searched for on the very cells that the answer reads, since a finer cell may be decided where a coarser one is not.
If they are many, two rounds are lost and the histograms are read after all.

**The first time beyond a limit** took a step to days, one to hours, and then four files for each field. The query is now planned again under what the first step found, and that plan is taken if it is cheaper than the rows.
A summary is reckoned at two pages for each series that was found, where a step took 8,192 cells of any summary.

## What went wrong

- Mixed rollups made a finer step of `hottest-ever/1` cheap enough in bytes. It then groups its cells, and **the question went from 100 ms to 300,** and from 2 MB to 4.
  Commit df4933cc ranked the cells without merging them, which brought that back to 100, and the second spelling from 175 to 58. But one search of the existing tests was then no longer used, and we took it out without finding why.
  It also chose summaries before the optimiser had dropped the counts that a ranking may not need, which rules rollups out under a limit. The figures of bytes above were taken with it, for questions that rank nothing.
- We expected repeated planning to be much of a light question. On `rural`, with a median of 128 ms, refining was 9% of the samples and physical planning 5%. The threads that make requests had 44%, of which a tenth reads the size of the process every 5 ms. So planning was left alone.

## What is left

The farm's first runs had packs of only two heights, so a question about six months opened some 290 objects, and they do not show what these changes gain. These are from `EXPLAIN ANALYZE` of 4f9ef176 there.

- **Counts beyond a limit for every sensor** (`salinity-alarms`) read 30 MB of histograms for 90 days, and became jobs. Deciding whole cells from rollups would at best halve that, since the undecided sensors are in every page.
- **Averages of a valid range for every sensor** (`soil-warmth-by-depth`) read each band's cell of each day: 34 MB for six months.
- Files of late rows cost most questions about every sensor 2 to 8 MB. Some have no histogram, or lack the flag as a dimension, and are read whole.
- The ends of a range are raw, which for an unrounded reading of every sensor was 7 to 11 MB.
- `first-warm-soil`'s first step still reads every day of every sensor, and `latest-faults` asks every pack. Both could begin at their own end of the range.
- `data-quality-summary` was not changed. Its rollups are small, and so each is fetched whole.
