# An independent test of bins, their upgrade, ragged ends and last rows

It covers [bins for histograms](bins-for-histograms.md), the finer rollup at a ragged end, pages that are asked for at once, and the short cut to a sensor's last rows.

## Found: a rolling upgrade lost parts of packs

A node of the build before drops the fields that it does not know when it writes the index. So a pack lost its bins there, and kept its edition.
Its manifest then counted ten parts too few, and the next sweep deleted the last ten, which were in use. On real nodes seven packs of nine were so damaged.
Nothing noticed: answers stayed right, but the pack above could not be made, and `upkeep_pending` stayed at 1.

| option | |
| --- | --- |
| Renew a pack whose parts and checksums differ in number | It misses one that has lost only its copy without flags. |
| Rename the edition's field | The older node would take every pack for outdated, and make it again. |
| **Keep the editions after the first in a field of their own** | The older node drops that too, so the pack is truly of the first edition and gets a new supplement. |

A sweep now also counts a pack's parts by its checksums. It spares them all, and notices any that an older node has deleted.
The damaged bucket healed in a minute. With one older node beside two new ones, the packs were renewed once and no work was left.
Each time that the older node tends the table and writes the index, the supplements have to be made again.

## What held

The table had 22 million rows of 112 sensors in 68 files, with packs of two heights that the build before had made.

| tried | how much |
| --- | --- |
| Three nodes add to the packs, the highest in pieces, and all are killed during each height | Twice. No work was left within a minute. |
| An idle node afterwards | No write of a pack, and 79 requests in two minutes. |
| Limits at and beside the edges of bins, both zeros, NaN, infinities, `REAL`, integers near 2^53, and first rows by a column that is only filtered | 600 questions, of which 250 read bins. |
| Ragged ends at any alignment, local days, NULL fields, and a sensor that changes field | 600 |
| Last rows, with ties, silent sensors, late rows, and rows of 1970 and 2036 | 820, and 1,375 between the writes to a live table of 6,000 sensors. |
| All these kinds on a store 60 ms away, beside the build before | 200, with the same answers. Two raw scans seemed slower, and were not when repeated. |

The others were compared with `"summaries": false`. Over half came after late rows, `DELETE`, `UPDATE` and a new tag. The one difference was a tie in `arg_max`.
We did not check that the live table's newest files lacked latest rows, and tried neither closed packs nor a change of the clocks.
