# Pages at once, fewer rungs, and a wide connection for the list

## The problem, and how we knew

On [the whole farm](the-last-run-of-the-farm.md) the median look-up took 4 rounds and 41 requests, and the median routine question 5 rounds, 82 requests and 2 MB. We sorted every request of 378 of each from that run's trace.

| mean answered requests, and kB | look-up | routine |
| --- | --- | --- |
| the large table's list, versions, witnesses and floor | 17.4, 94 | 18.1, 102 |
| the ledgers of small tables, at nine each | 3.2 | 5.5 |
| the id's slot, and `jobs/` | 7.9 | 9.7 |
| packs with their description, and summaries | 3.8, 113 | 33.4, 989 |
| the last 40 versions' files | 6.5, 139 | 10.6, 269 |
| other raw rows | 6.0, 108 | 12.9, 1,135 |
| **all, as the median:** answered, and of the question's own making | 39, 34 | 83, 76 |
| sent, with copies | 106 | 182 |

- **Four requests of each question were left by the run's two changes of build.** While the roster lists another build, a question looks for that build's job and its copy. Others under `jobs/` were the board's work for scans.
- **A ragged end read five objects:** hours, quarters, five minutes, minutes and rows. Each took a tail and two to four ranges. For one field, each step but the last was for a page or two of cells.
- **Pages waited for more than their tails.** The last range of a file left 37 ms after its tail had come at the median, and 274 at the ninth decile. For dashboards that was 218 and 574.
  A scan takes its files in order, a join reads one side first, and the early plan was dropped when the head was found, which is about when the tails arrive.
- **A whole object takes the widest connection,** since its size is not known. So the slot of the id took the one that the manifest list of 60 to 90 kB needed.

## What was built, and what each gains by itself

**A pack's finer rollup is read if it leaves less ragged time for under 10,000 more cells.** That is the price that the planner already put on an object.
A search for the cheapest ladder was weighed. Its choice would depend on a pack's members, of which a task knows other ones.
We explained 97 of the farm's routine questions on its own checkpoint and index, which lacks the two top heights. Of the 45 that read packs, 18 read fewer objects, three at the median, and none read more.
Questions about all fields or sensors mostly keep their ladders. **The requests that this saves were not measured,** since no slice has packs of two heights over dense hours.

**Each file's pages are asked for as soon as it is open,** beside the scans of a light plan, which take those reads over. The early plan does the same in place of verifying and caching them, and goes on for up to 2 s once it is made.
It also shares its footers with the real plan, where each had decoded its own. Keeping such pages in the cache was weighed, but we expected a full cache to drop new entries before their scan came.

**Connections that have carried the manifest list are kept for it,** and of its copies the first to end wins. A first round with a list of 70 kB, on the simulated store, has a median of 95 ms where connections are free.
On `rural-tls` it took 195, and takes 137. A board's first list still pays in full, and so would every one if the store shrinks the windows of idle connections.

A listing that is late gets a second copy. A listing was the last read of one look-up in ten. That was not timed.

    apiary-lab farm --size seldom --dense 3h --thinned-to 3h --files 0 --sheds 3 --boards 6 --writers 6 --flush 1s --even --cores 1 \
        --cache-size 64MiB --acts corpus --asked-every 25s --lull 40s --corpus FILE --profile PROFILE --trace FILE

The corpus had the look-ups and routine questions of `farm.sql` and `farm-more.sql`. Each cell is one run on four cores of a machine at a load of 85 to 146, so **trust the counts.** No checked answer was wrong.

| before, after | look-up (33) | routine (40) | dashboard (18) |
| --- | --- | --- | --- |
| from a tail to its last range: mean ms | 9, 1 | 47, **8** | 164, **67** |
| rounds: mean | 3.7, 3.3 | 4.4, 4.2 | 5.8, 5.2 |
| requests: median | 45, 43 | 65, 70 | 157, 169 |
| MB | 0.32, 0.33 | 1.61, 1.34 | 3.6, 3.4 |
| wait, s | 0.42, 0.42 | 0.57, 0.59 | 0.81, 0.83 |
| wait on `rural-tls` | 0.62, 0.69 | 0.82, 0.81 | 1.18, 1.06 |

**The waits show no gain here,** and `rural-tls` still adds 0.22 to 0.27 s. This slice has a list of 20 kB and hardly any ladders. A third of its boards write, and their requests are counted too.

## Weighed, and not built

| idea | why not |
| --- | --- |
| one request across gaps of 64 or 128 kB, for 32 | By the trace, 4 or 8 fewer requests for 0.24 or 0.65 MB more |
| rollups of level 0 by field | The pack would be three or four seconds behind, which is half of level 0, and would know no bands. We reckon ten requests for a quarter of the routine questions |
| asking for 4 versions after the list, for 6 | Two requests fewer, and a round more for one question in 70, where now it is one in 140 |
| no versions beside the list, for a table last seen in a pause | One to three requests at the median, and a later check for every quiet table |
| looking for another build's job only if the id's slot is taken | An id whose slot the store has lost could get a second answer during an upgrade |
| fetching old manifests only on demand, from 2,048 files on | Such a table has closed packs, and then no pack of its newest files |

## What stands in the way

- **A look-up has 20 requests before it reads a row,** and nine more for each small table. Most are the versions, and the witnesses that [are promised](../docs/damage.md#which-losses-are-noticed).
- **A routine question reads 18 objects at the median,** and a large one takes three requests or more. Fifty in all needs the keys of a rollup beside its tail, which is another layout.
- **Two raw ends are 0.5 MB for one field,** of which the tails are 0.35, and 1.3 MB for all fields. By sensor with an unrounded reading they are up to 13 MB.
- A board that last read a table before a load still fetches its manifests, and an empty card the whole index of packs.
