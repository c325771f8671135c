# Open packs: the young end of a table in one object

## The problem, and how we knew

A look-up should take 30 requests and 0.4 MB. In a trace of the corpus it took 87 and 1.2, and [packing every grain](finishing-the-pyramid.md) had not moved that.

    apiary-lab farm --size seldom --dense 5h --thinned-to 1h --files 0 --sheds 1 --boards 12 --even --acts corpus --asked-every 15s --lull 100s --trace FILE

The mean look-up read 368 kB of files of levels 1 and 2, 155 kB of single files' summaries, and 552 kB of level 0. Files of level 1 have 16,000 rows of 2,500 sensors, which is too few for latest rows.
On the whole farm there are also some 25 packs that are part of no other. Boards kept the latest rows of those on their cards, and nothing else spared them.

## The options

| | |
| --- | --- |
| [cumulative packs](cumulative-packs.md) for every table, in the index | The index has 2 MB on the farm, and would be uploaded every 30 s. A board reads a large one in the background, so a seldom-asked board would never have the newest. |
| packs of summarised files only, as a model had proposed | That leaves level 1, which was most of the bytes. |
| a pack of "the table at version 12", which would outlive compaction | It would never cease to hold. But a later merge mixes its rows with newer ones, and no file could then be said to be in it or not. |
| a new first object, with the old index behind it | During a rolling upgrade an earlier build would find no packs, and make them all again. |
| **an object beside the index, and a cumulative pack for each of five tiers** | Kept. An earlier build sees the index as it was, and only deletes the open packs. |

The tiers are there because a pack fails as soon as one of its files is replaced. Level 1 is replaced every half minute, level 2 every nine minutes, and level 3 every hour. Each failure then costs only the files of that tier.
The newest plain pack is in the hourly tier, since it often has files of level 3.

The outermost pack is made from rows, so it knows no bands. That made it smaller: 76 kB, where the next one in has 182 and the innermost 316.

## What it gains

One run of each build, with the same questions to the same boards, on a machine at a load of 60 to 100. DuckDB checked 100 and 259 answers, and none was wrong.
Twelve boards that also write are warmer than the farm's, the table had only four plain packs, and the runs were too short for over seven files of level 2. All of that flatters the old build.

| | look-up: before | after | routine: before | after |
| --- | --- | --- | --- | --- |
| median rounds, requests, MB | 4, 87, 1.24 | 4, 67, 0.92 | 5, 82, 1.38 | 4, 83, 1.27 |
| **without the ledger and level 0:** median requests, kB | 10, 494 | **5.5, 99** | 18, 847 | **14, 674** |
| single files' summaries: mean requests, kB | 4.6, 155 | 0.3, 9 | 12.8, 314 | 5.6, 166 |
| packs | 1.0, 21 | 1.6, 77 | 3.8, 138 | 4.9, 181 |
| rows of levels 1 and 2 | 8.5, 368 | 6.6, 198 | 4.4, 227 | 4.8, 182 |
| level 0 | 30, 552 | 26, 516 | 26, 528 | 25, 469 |

So the cumulative packs are the look-ups' gain, and the packs of rollups nearly all of the routine questions'. What look-ups still read of levels 1 and 2 is mostly for raw traces and last rows.
The processor time of a question was not measured.

A later run went by Postgres, after six minutes of ingest and at a load of 140 to 230. It has no counterpart of the old build. DuckDB checked 113 answers, and none was wrong.
Its median look-up took 3 rounds, 60 requests and 0.97 MB, of which 7 and 236 kB were not the ledger or level 0. A routine question took 3, 75 and 1.36, of which 15 and 815 kB.
**One look-up in seven read 14 young files' summaries or more.** We put that down to files being left out while their merge was under way. Young ones no longer are, but the run was not repeated.

## What it costs the node that tends the table

These are for `readings`, from `--acts steady` with 300 writers, and from the objects in the bucket.

| | before | after |
| --- | --- | --- |
| PUTs a second, under `packs/` | 0 | 0.8, which is $11 a month |
| its worker's processor | 0.0% of a core | 1.6%. For `metrics`, 0.2% |
| its worker's peak of memory | 180 MiB | 270 |
| the outermost pack | | 76 kB, every 7 s |
| the young tier | | 182 kB of latest rows and 1.2 MB of rollups, every 70 s |
| the settled tier | | up to 1.9 MB and 13 MB, for every second file, which we reckon at 10 kB/s |

That is about 40 kB/s, or 2% of a shed's uplink. The node's own process showed no change beyond the noise.

## The index

A question now reads 3 kB, whatever the table's age, and the index only when that has changed. A pack's members are shared between one index and the next, and so are the [places](planning-over-many-files.md) of their files.
Otherwise each question would have copied 2,500 packs and hashed 17,600 keys. A member that is a file no longer takes the room of a pack. A node that meets a lost pack no longer forgets the index, and so does not read it all again.
None of this was timed on a table of 17,600 files.

**Each board still reads the whole index once, and holds it.** That grows until packs are [closed](closed-packs.md), at 20,480 files.

| weighed, and not built | why not |
| --- | --- |
| closing packs after five days | Each ragged end that is older would take a round and a plan more, and a question over stand-ins is not spread. |
| descriptions of low packs in objects of their own | The same round. The names of the files, which are a sixth of the index, would stay. |
| no low packs for old times | They alone have hours of histograms, and five minutes of each sensor by band. |

## Not built: the places of columns

A hint of where each column lies would let its bytes come with the tail. But the look-ups' pack is small enough to be read whole. Of 109 look-ups and routine questions, 15 read pages of an open pack,
and 14 of those also waited for the tail of something else. So it would have spared one of them a round.

## What went wrong

- At first a round made its plain pack and only then the open ones. A plain pack may take a minute, and follows just after the merge that undoes the last one. Open packs now come first, and go on beside it.
- A history of `metrics` that had just been loaded counted as young, so 6 MB of rollups would have been made again with every second new file. Files of over 4 MiB are now strays.
- Large files that are about to be replaced are left out. Those of a load cease to be so without a new version, and the node did not look again for five minutes. An independent run showed that as a table that was slow to become tidy.
- A dashboard's panels shared no reading of the index: the first marked it as fresh, and the others went on with the old one. They now wait for the first.

## What is left

- **Level 0 is most of a look-up.** A pack that included it would be made every second or two, and hold for about three fifths of the time. We reckon that it would spare half of those files, for $17 a month,
  but only if a node knew of it before it guessed which files to fetch.
- A look-up with a valid range, or one by a dimension that is not a series, reads the young tier's pack and the rows of level 1.
- A lost part of an open pack is noticed only by the next sweep, which may take ten minutes. Until then each node fails on it once, and does without.
- A table that has closed packs gets new open ones only every 10 s.
