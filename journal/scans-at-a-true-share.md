# Scans at a true share

[Tiles](tiles-on-cards.md) and [the answer to a lost shed](scans-at-full-size.md#a-lost-shed) had been measured only on small tables and in simulation.
These are the first runs in which each board and link has its true share of six months: 1.9 billion rows, with two readings.
They are of `655e372`, on 32 idle cores of an AMD EPYC, with that commit's `apiary-lab farm --dense 9d --thinned-to 30d --files 0 --only-readings moisture,conductivity --cache-size 512MiB --loaders 8 --check-for 25s`. Each act was run twice, by itself. The load took 14 minutes.

| seconds | `e253b37`, by an earlier review | first run | second | aim |
| --- | --- | --- | --- | --- |
| a correlation of every row, alone | 26 to 45 | 6.5 | 6.5 | 8 |
| the longest of the corpus's 17 scans, three at once | | 8.7 | 11.2 | 30, or better 15 |
| the correlation with every disk empty | 312 | 224 | 282 | |
| that, over the time that the busiest shed's bytes take on its link | | 1.07 | 1.09 | 1.25 |
| look-ups beside it: median, longest | 4.5 | 0.4, 0.8 | 0.5, 0.8 | 1.25 |
| routine questions beside it | 72 | 1.5, 2.3 | 1.3, 2.3 | 2.5 |
| writes beside it | 6 | 1.2, 2.4 | 1.2, 2.1 | 2.5 |
| on twelve sheds of three: the scan before a shed is killed | | 4.8 | 4.9 | |
| the scan during which it is killed | | 20.4 | **27.1** | 20 more |
| the next three | | 9.2, 5.0, 4.4 | 8.7, 4.7, 3.9 | |

Nothing failed. Of 657 answers 375 were checked, and all were right. The largest node took 335 MiB.

## What is left

- **A lost shed added 22 s in one run of two.** Those scans fetched 53 and 73 MB, where the ones before fetched 7. A link of that slice carries 2.2 MB a second, so we guess that a few stand-bys fetched rows which no card held. It was not traced.
- **The ratio from empty disks flatters.** It counts all that was fetched, and not what the scan needs. The same scan fetched 7.0 GB in one run and 8.0 in the other, so at least 1 GB of the second was waste. The eight gateways' links helped too.
- **Two sheds are kinder than twelve.** [On 210 boards](a-smaller-farm-on-separate-machines.md#twelve-sheds-after-those-changes), with every reading, slower processors and 27 other users, the median scan took 15 s and two passed 60.
  This slice leaves out the questions about other readings, among them the unrounded `battery`. Its boards have four threads.
