# Bins for histograms, and adding them to old packs

## The problem, and how we knew

On [the last run of the farm](the-last-run-of-the-farm.md) value questions had a p99 of 5.0 s for a target of 3. Its traces and its index of packs showed four causes.

| | MB, requests | why |
| --- | --- | --- |
| `salinity-alarms` | 30 to 46, 1,000 | Every entry beyond the limit is fetched with its time, though only those near the limit tell anything apart. A flag and a counter among the dimensions multiply them. |
| `h2-soil-temperature-p90` | 31, 400 | A pack of 16 hours had only the *hours* of each sensor, 1.8 million entries, since its days were not three times fewer. A range has some seven such packs at its ends. |
| `first-warm-soil` | 28, 1,000 | The same hours, in some 150 shards with tails of up to 110 kB. |
| `farm-pump-wear`, and the like of `metrics` | 19 to 27, 500 | It opened 81 of the lowest packs, of which few had a lean histogram by the day. The pumps' counter of energy stands still for four hours in five. In the slice below it has 10.7 rows an entry, where 8 kept it in, and twice the entries of the thirteen gauges together. |

**The least that an exact answer needs,** by arithmetic. An entry's count is noise of about a byte, and a record's time of three or four. So a percentile over nine days of every sensor needs
some 7 million entries, or 9 MB, from a pyramid of eight. A limit needs only the entries near it, which is a few hundred kB for each pack. Each ragged end adds up to a file of raw rows, 2 to 3 MB, and the histograms of up to seven files.
**So no layout of packs brings a question about every sensor under about 6 MB.**

## What was built

| change | |
| --- | --- |
| Bins | A large histogram of a pack has a second object, with one entry for each cell and each of 12 to 24 stretches of values. A query that only compares the reading with constants reads that, and the histogram only in the bins that have a constant. Both are asked for in the same round. |
| Order of bin, and other encodings | Those entries are then neighbours. Values are stored plain, where zstd finds the same row of them in the last cell, and counts as differences. |
| Coarser histograms for a smaller saving | One by the day or the whole span is kept if it spares a fifth of the entries and 32,768, and is tried without the flags too. |
| Counters by their share | A metric with more entries than most of the others together is left out of the lean histogram. |
| A supplement, by the swarm | An old pack keeps its rollups and hours, and only its coarser histograms are made again, a height at a time. One node would have taken a week. |

Hourly histograms and those of files keep their bytes. A file's must, so that a lost one can be made again.
A histogram without its flags is described as one by the dimensions before the first flag. That is true, so a node of the build before still answers rightly from it.

Bytes for each entry, from pyarrow on synthetic sensors like the farm's:

| | value: before | dictionary, by bin | **plain, by bin** | count: before | **differences** | a first time |
| --- | --- | --- | --- | --- | --- | --- |
| soil temperature, 16 hours | 0.84 | 0.20 | 0.12 | 1.39 | 1.13 | 3.4 |
| conductivity, five days | 1.37 | 0.54 | 0.33 | 1.90 | 1.40 | 4.0 |

That test had six zones in place of bins. **We had expected three times less, and got 1.8.** That is why bins were built at all: at first we meant to change only the layout.

## What each gains

The table was `history load --span 19h --dense 19h --only-readings conductivity,soil_temp,status`: 168 million readings in files of an hour, with two packs of eight and four files beside them.
**It has one height of packs, and no latency.** The old build made the packs and the new one added to them. Each question went once to a new node without a card, over the whole span.
The middle column is the old build on the new packs, so it has the layout and not the bins. All answers agreed. The four loose files are in every figure.

| MB, and GETs | before | layout alone | with bins |
| --- | --- | --- | --- |
| counts and first times of `conductivity > 1.62`, by sensor | 1.57, 64 | 1.29, 50 | not chosen |
| of `> 1.2` | 3.23, 34 | 2.35, 33 | 2.22, 38 |
| counts and means of `soil_temp > 16.3`, by sensor | 5.07, 64 | 2.50, 38 | 2.13, 51 |
| the first time that each field passed 16.5, either spelling | 6.45, 135 | 4.37, 63 | 3.12, 73 |
| two percentiles of a third of the sensors | 5.21, 82 | 3.11, 56 | 2.93, 56, without bins |
| one sensor's median | 0.97, 22 | **1.12, 31** | 1.07, 29 |
| one field's medians | 0.82, 20 | **0.99, 20** | 0.99, 20 |

Bins should gain more in higher packs, where a bin stands for more entries, but **that was not measured.** Nor was the change for counters: the slice has too few files of `metrics` for a pack, so only a unit test has its shares.
One series now lies in more pages, and costs a tenth or a fifth more. The two packs went from 98 MB to 116, of which 22 are new.
For the farm we reckon 12 minutes, most of it on the sheds' uplinks. **Nothing here has run at that size.**

635 random questions that read bins had the old build's answers on this table, 122 of them as jobs.

## What was weighed, and not built

| | why not |
| --- | --- |
| Cumulative counts in each entry | They answer a count beyond one limit. Bins also give sums, extremes, times and several limits. |
| Percentiles in two steps, bins first | By arithmetic 10 MB in place of 14, for two more rounds. |
| Deciding cells by their minimum and maximum | The undecided sensors are in every page. |
| Bins as a row group of the histogram's own object | It spares an object, but an older node would count those rows twice. |
| Packs of two and of four members | About half the entries at the ends, for twice the room. |

## What is left

- A percentile of every sensor still reads about 14 MB on the farm, by arithmetic, and the ends are 6 to 8 MB of any question about histograms.
- A table with few readings has files of an hour, so its ends are larger: 37 MB here for two of them, before and after.
- An object of bins under 256 KiB is fetched whole, at 22 bytes an entry, of which a count needs five.
- A limit from a joined table, a spread, and a sum of integers read the whole histogram.
- `farm-salt-spikes`, `station-humid-rows` and the raw ends of `battery` fetch 8 to 18 MB, and were not changed.
- A pack that has been added to lists the key of each part, which makes the index larger in memory. Closed packs are not added to.
