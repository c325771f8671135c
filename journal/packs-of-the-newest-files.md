# Packs of the newest files, an index on the card, and packs in pieces

## The problem, and how we knew

On [the whole farm](the-farm-a-third-time.md) a look-up about all series read 15 to 35 files of level 0, and pages of up to four of level 1. The traces showed three more things.

- For 35 s after a restart the outermost pack did not change. By the code, the node that tends the table makes no open pack while it lists the table's parts, which are over 100,000, or while it makes a pack of rollups, which queues behind scans.
- The early plan of a long-idle board had new packs and an old version. No young pack held, and it fetched up to 1.4 MB of summaries in vain.
- Every board read the index of 4.3 MB after each restart. After a large change it read 4 kB, 64 kB, 1 MB and then all of it, each from the start.

## The newest files

| option | |
| --- | --- |
| merging level 0 at eight files | Twelve more come while a merge is made and committed, so 20 would become 16, and level 1 would double |
| one object with copies of the newest files | No fewer bytes, and a sixth of a shed's uplink |
| level 0 in the cumulative pack | [Weighed twice before](shorter-rounds.md#what-stands-in-the-way). It ceases to hold at each merge, which we reckon at two fifths of the time |
| the merger announces its swaps beside the packs | The announcement would race the commit, and merges may run on other nodes |
| **level 0 in a cumulative pack of its own, and a tag that says what a merge was made of** | Kept. The reader sees from its own snapshot that the files which have gone are just the inputs of some that have come |

The tag is a sum of hashes of the inputs' keys, seeded with the table's id and columns, and their count of rows. A DELETE or a correction makes files without it, so the next pack in is read, as before.

The early plan's version is often a second or two older than the pack. That plan only warms the cache, so it is told that the pack holds.
Inner packs are now made beside the rounds, and the rounds go on during the listing of a large table.

    apiary-lab farm --size seldom --dense 2h --thinned-to 3h --files 0 --sheds 1 --boards 16 --writers 8 --flush 1s --even --cores 1 \
        --cache-size 64MiB --acts corpus --asked-every 20s --lull 60s --limit 10s --corpus FILE --trace FILE

The corpus had every look-up and a third of the routine questions. One run of each build, on four cores of a machine at a load of 40 to 70, so **trust the counts.** DuckDB checked all 145 answers of each, and none was wrong.
The changes were not measured apart.

| medians | look-up: before | after | routine: before | after |
| --- | --- | --- | --- | --- |
| requests | 51 | **37** | 66 | 62 |
| MB | 0.61 | **0.27** | 1.26 | 1.09 |
| new connections | 70 | 54 | 90 | 92 |
| files of level 0, with guesses | 18 | 7 | 19 | 12 |
| rounds | 3 | 3 | 4 | 4 |
| wait, s | 0.42 | 0.44 | 0.59 | 0.59 |

**The wait did not move,** since that link was idle. Nothing here should change a routine question's files of level 0, so that difference is probably chance.
PUTs of packs went from 0.6 a second to 1.9 for two busy tables, which is $16 a month, and the shed's uplink from 0.38 MB a second to 0.43. A near store gets no such pack.

The pack is three or four seconds behind: one to hear of a version, one between rounds, and one to make it. A board that was asked a moment ago still guesses the name of every file since.
Routine questions up to now still read all of level 0. Rollups of it by series would be some 400 kB every three seconds, and would know no bands.

## The index

| the farm's, with two heights | packs | compressed, MB | as JSON | of the compressed |
| --- | --- | --- | --- | --- |
| height 1 | 2,197 | 2.2 | 15 | manifests 1.1, checksums 0.6, names of files 0.3 |
| height 2 | 273 | 1.8 | 35 | shards and their filters 1.3 |

| option | |
| --- | --- |
| descriptions fetched as a plan needs them | A round more for each ragged end, and a second plan |
| frames that never change, named by their hashes | Exact, but another format. An earlier build would find no packs during an upgrade, and make them all again |
| **a copy on the card, and reading on from where the last attempt ended** | Kept. The format is the same, and the copy only tells what some packs are |

With 1,000 packs in 1.1 MB, a restart now reads 4 kB. No byte is read twice, what no query waits for is bulk, and decoding has left the threads that make requests.
**A restarted node still parses the 50 MB,** and holds all of it. We did not time that.

## The pyramid

A pack of height 4 was one board's work. On one load it was not finished in 25 minutes, and on the next, with no scans or restarts beside it, it took five. And a job's results were lost with the node that had posted it.

- A high pack is now made in up to 16 pieces, if no more than 64 packs are due. Summaries of one reading and granularity stay together, since those decide whether each other is worth having. The rest of that is decided when the pieces are joined.
  The longest piece still has all the hourly rollups, or all the daily ones.
- Each task leaves a receipt, and the next job takes what it finds. A restart loses only the tasks that are under way. Resuming within a task was weighed, but two attempts would then write the same parts.
- A task reads its members' descriptions from an object of their own. It used to read the whole index into the node's process, which may be why two had failed for memory.

**This has run only in tests,** so its gain in time is not known. Heights 1 and 2 took five minutes each on that load, with hundreds of packs at once, and are as they were.
