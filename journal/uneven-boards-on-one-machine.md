# Uneven boards on one machine

## The problem

On the slice a correlation took 6.5 s, and [on the whole farm](the-farm-on-49dae4aa.md) 18 to 35. The slice had even, quick boards, ran no scan beside its users, and had no power cut.
So it could not show what the farm waits for: its last few tasks. The whole farm's times had also come from a patched build and a script, and could not be had again.

## The main job on the old protocol

This is one run of `apiary-lab farm --duration 90s`, on 49dae4aa with the tasks' times added. **It had seven cores of a machine at a load of 90 to 140,** where its boards' shares come to ten and a half.
The boards used 43 to 47% of those seven. It has not been run on a quiet machine.

| at the peak, s; medians of 14 wide jobs | half | 90% | last | the whole farm: half, 90%, last |
| --- | --- | --- | --- | --- |
| planned and posted, from the question | | | 1.1 | 2.0 |
| boards have heard, from the posting | 0.5 | 0.8 | 1.1 | |
| scan tasks have begun | 0.5 | 0.8 | 1.7 | 0.4, 0.7, 1.1 |
| scan tasks have ended | 3.2 | 5.3 | **16.6** | 2.7, 4.8, **18.3** |
| the answer, from the last task | | | 2.6 | 1.1 |
| **the whole wait** | | | **27.6** | **22** |
| the limit | | | 2.7 | 2.6 |

The limit is five round trips, and then the longer of all cards reading the job's bytes and all cores doing the computing that it did. The farm's was a model with no computing in it.

| up to the 90%, a task ended after 6.4 s | here | the whole farm, of 3.4 s |
| --- | --- | --- |
| computing, or waiting for its share of a core | 65% | 54% |
| waiting to hear of the job | 11% | 15% |
| sending | 14% | 3% |
| fetching | 4% | 7% |
| on the card | 2% | 13% |
| claiming, and other waits | 3% | 8%, with publishing |

| why the last three tasks of each job were last | of 42 |
| --- | --- |
| its board was slow, or it was taken over from a slow one | 17 |
| it waited for its share of a core | 11 |
| it had over 1.6 times the median's work | 10 |
| its board heard late, or it waited for the store or for others | 4 |

| act | wide jobs | last task over twice the 90% mark | that ratio: median, worst | waits, s |
| --- | --- | --- | --- | --- |
| `scans` | 22 | 8 | 1.8, 4.5 | correlation 7.2 and 8.2, `lag` 35; 43 scans: median 7.0, longest 66 |
| `peak` | 14 | 6 | 1.6, 4.8 | median and longest: look-up 1.1, 5.5; routine 1.4, 39; value 2.3, 62; dashboard 3.7, 27; scan 4.5, one over 90; write 1.3, 6.4 |
| `power-cut` | 4 | 3 | 2.0, 2.4 | correlation 8.3 and 6.2 before, **56** at once, and 9.6 straight after that |

The acts had ended after 650 s. In six more minutes, 580 of the 623 answers were checked in full and 4 in part, and none was wrong. Of the 65 scans 61 were. The rest, which cost the most, ran out of time.

So the slice shows both of the farm's faults, and its slowest value questions are the farm's too: `battery-quartiles` took 49 and 62 s, and `hottest-ever` 15 and 30.
**The median job's tail is under twice its 90% mark.** The medians of the two marks are three times apart only because the long jobs have the long tails.

### Where it is kinder, and where harsher

- On the farm 35 of 93 last tasks were fetching. Here almost none is: three boards share a link, and each has a fifth of the bytes. For the same reason a power cut costs 56 s and not 210.
- A board's part of a correlation is 14 MB, which stays in memory. So the card hardly shows.
- Most jobs had only 37 to 40 scan tasks for the 42 boards. We take it that the old protocol rests a board that has lost a race. It was not traced.
- A light question waits for a quarter of a core, and on a slow board for a sixteenth. The slowest routine question used 0.2 s of processor in 39 s. Read light questions' `cpu` here, and not their longest waits.

### The smaller sizes

One run each of the same build, on the same seven busy cores. Each cell is in seconds.

| | correlation | `lag` | corpus: median, longest | tail: median, worst | power cut: before, at once, later | the whole run |
| --- | --- | --- | --- | --- | --- | --- |
| `desk` | 12, 4.6 | 14 | 4.6, 20 | 1.3, 1.7 | 7.4, 20, 10 | 268 |
| `quick`, with half a core | 6.8, 4.1 | 18, 18 | 3.7, 18 | 1.4, 2.3 | 3.2, 21, 12 | 286 |
| `quick`, with 0.15 of a core, and slow boards' cores not limited | 5.7, 7.1 | 19 | 5.6, 19 | 1.2, 1.5 | 4.3, 19, 13 | |

`desk` has one slow board, and after the first scan its jobs had 22 tasks where that one had 24. So it shows a power cut, and hardly a tail. The last row was a mistake that made a control: slow cards alone give little tail.
A quarter of 0.15 cores is under the kernel's least quota of 1 ms in a period of 20. The period now grows to fit.

## The choices

**One play for both sizes.** The slice and the whole farm had their own askers, acts, reports and oracles. The slice is now the whole farm's code with all sheds on one machine, so each act is written once.
That cost the slice its gateways, which gave the other sheds' writers nodes of their own. Writers share the slice's boards instead, and a slow board has only one.
`headline`, `scans`, `scaling` and `capacity` went too. Their questions are the probes, `empty-disks`, `--boards` and `crowd`. ClickHouse on a rollup made for one question, and DuckDB's speed-up by threads, are no longer measured.

**A share of a core.** Pinning cannot give a board less than a core unless its neighbours are busy, and stopping it with signals also stops its clocks' work at random. A control group's quota does it, with the node and its worker together.
Each group also has a weight in proportion, so that slow boards stay the slower when the machine has too few cores.

**How much of a core.** A true share of rows on 42 boards would be 2.4 billion, and some 110 GB with every reading. Ours is a fifth. At the farm's 0.46 of a core a board's part of a correlation would compute for 0.3 s,
and a slow board would end about a second after the rest, which hearing of the job hides. A quarter of a core brings the tasks near the farm's. That is arithmetic from 5.6 CPU seconds a correlation: seven cores could not give 42 boards half of one each.

**Fourteen sheds of three.** Slow boards must be under a tenth, or the 90% mark is theirs. One slow shed of 17 would need 175 boards. Three to a shed allows a slow shed and a single slow board among 42.

**The oracle.** The slice had DuckDB read the kept bucket, and checked about half of its answers in the time. It now uses the whole farm's oracle, which never sees the bucket.

- That oracle's counts by value leave out a series with over 4,000 values in a day, and it used them all the same. It now notes those series, and takes no such totals for a question that can reach one.
- Scans are checked first. A window over all sensors was too large for DuckDB's memory, and was checked on two sensors. It is now checked on all, ten million rows at a time.
- With `quick` and a minute of the peak, 518 of 525 answers were checked in full in four minutes, on cores that were also making other totals. The rest ran out of time.
- Totals of thinned months are nearly as large as their rows: 5.6 GB and 560 CPU seconds for `main`.

## Not done

**17,600 files and their packs inside the six months.** `--files` still pads with rows from 2046, which gives the ledger its size and leaves planning too cheap.

| way | why not |
| --- | --- |
| small files, by giving the loaders little memory | A merge is at least 4 MB, so 17,600 files are over 50 GB |
| a switch in the node for smaller merges | A file of 25,000 rows has ten of each sensor, and so no rollup by sensor. Its summaries would not be the farm's. Not tried |
| copies of one real file and one real pack, entered in the ledger and the index with other times | A throwaway script did this in 10 s, and planning then cost what it does on the farm. But it writes the index of packs, which the lab must not know, and raw scans see the copies' rows, so no answer can be checked |

**Kept cards.** The boards fetch their shares anew in each run, which took 80 to 130 s. Thirty of those pass before a board first looks at the tables.

**4ba0c2b** has no upkeep, no `ALTER TABLE` and no options on a statement. The lab asks first and does without them, but was not run against it.
