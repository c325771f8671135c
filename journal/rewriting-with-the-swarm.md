# Rewriting with the whole swarm

## The problem

An `UPDATE`, a `DELETE` and a change of columns rewrote their files on the node that was asked. By projection, correcting one sensor's three weeks on the farm was 105 GB through one
shed's uplink, in 38 hours, and a cut or a death lost all of it. The farm has forty uplinks.

## What moves

The options were weighed by reasoning. Only the chosen ones were built.

| option | why not |
| --- | --- |
| Each task commits its own file, as a merge does | Readers would see half a correction, and a cancel could not be undone. |
| Deletion vectors, or column mapping | Polars and PyArrow [refuse](changing-columns.md) the second, and every summary would have to know of the first. |
| A record in the ledger for a rewrite that is under way | A new format, and a new state for repair, backup and `RESTORE` to meet. |
| **Tasks only make files, and the statement's node commits them as its own** | Chosen. The ledger has no new rule, and there is no new kind of version. |

A *piece* is what becomes of one file: a copy, and for an `UPDATE` the new rows. It follows from that file and the change alone, so it is right whoever made it and whenever.
A large `DELETE` now goes the way of an `UPDATE`, through a transaction. Its own way starts again after a conflict, which with `now()` would throw away every piece; a transaction finds the rows again instead.
At first that was its only way. An independent test then starved it with a writer that kept correcting one of its rows, and had it refused for 5,200 wide files, both of which had worked before.
So it tries the transaction once, and otherwise takes its pieces the old way, which reserves files and holds no list.

## The same change on every node

A plan cannot travel, so each task plans the text again. Running the subqueries again would have each node repeat the join with the large table, and one with a `LIMIT` could answer otherwise.
So their answers travel, up to 1 MiB, with the value of `now()`. A fingerprint of the text, the answers and the compiled expressions guards the result, and is part of each receipt's key.
It covers `now()` only where that has become a constant of the plan. So most statements can move on to a newer snapshot, or be sent again, and keep their pieces. The others stay with their first snapshot.

## Who may delete a piece

An upload used to be deleted by whoever was turned down. But two attempts under one id now offer the same files, and the one that is told "repeated" would delete what the other has committed.
So only the collector deletes them, by [its one rule](one-rule-for-deleting-files.md). The price is that a cancelled statement's files stay for as long as replaced ones do.

| what keeps them meanwhile | against |
| --- | --- |
| The node's pin | It ends with the node, and the watermark is only an hour behind. |
| A job's pins and results | Jobs are swept after twenty minutes, and belong to one build. |
| **A receipt for each file, and a hold that the collector lists** | One more listing in a round that has garbage. |

Both are hints. If a hold is missed the watermark passes the files, the ledger refuses them, and they are made again. A receipt of another attempt is believed only once a task has read its files through. At first they only had to be there, and a rotten one was committed.

## Small jobs that overlap

One job with a task for each file would put all seventeen boards of a shed to work. The link is no faster for that, and each board's one place for upkeep would be taken for nine minutes a file.
Naming a few boards does not help, since idle ones take over waiting tasks. So about six tasks are out for each site, and another job tops them up when half have ended.

## Measured

    python crates/lab/src/bench/correction.py load target/release STORE
    python crates/lab/src/bench/correction.py run target/release STORE --cut 120

An `UPDATE` of one sensor rewrites 61 files of 773 MB, and uploads 1,448 MB with their copies by series. That is 193 s of four sheds' uplinks on `rural-queued`. The links were true. The sheds had six boards
and not seventeen, the files a third of the farm's size, and each shed a seventh of its true share. There were no cards, and all nodes shared four cores of a loaded machine. Each row is one run.

| | time | of bytes / all uplinks |
| --- | --- | --- |
| 24 nodes, and one shed cut off from 30 s to 150 s | 355 s | 1.84 |
| the same on nodes with more memory, whose compaction merged 40 times meanwhile | stopped at 500 s, in its second round | 2,326 MB of both were stored by then, at 1.6 |
| bcca14fe, on 12 such larger nodes with empty cards, and no cut | stopped at 60%, after 1,350 s | about 12 |

| in the first run | count | median | p90 | longest |
| --- | --- | --- | --- | --- |
| look-ups and routine questions, before | 36 | 0.24 s | 0.34 s | 0.45 s |
| meanwhile | 605 | 0.30 s | 0.42 s | 0.67 s |
| `INSERT` of one row, before | 10 | 2.0 s | 3.1 s | 3.1 s |
| meanwhile | 187 | 1.5 s | 1.9 s | 2.6 s |

Only 34 MB were uploaded in vain. `EXPLAIN` said five minutes.

**With each shed's true share** the table has 294 files of 5.6 GB, and the correction uploads 10.5 GB, which is 1,406 s of the four uplinks. On 5f43dcfd it took 1,853 s, or **1.32** times that, with one shed cut off
from 30 s to 150 s. The 24 nodes had 640 MiB each, and were otherwise as above; the table above is of `--seconds 9600` on nodes of 384 MiB. It was one run. Every row was there afterwards, and just that sensor's were corrected.

| meanwhile | count | median | p90 | longest |
| --- | --- | --- | --- | --- |
| look-ups and routine questions, at the three other sheds | 3,116 | 0.35 s | 0.47 s | 1.00 s |
| `INSERT` of one row | 1,037 | 1.6 s | 2.0 s | 3.1 s |

Before it they took 0.28 s and 1.6 s at the median.

**A wrong guess** was that a few boards fill a link. In the simulation one paced board gets 70% of it. Here one got about a third, and six about 60%. More tasks for each site, topped up sooner, should be faster, and have not been tried.
The first runs, with three boards to a shed, were slower still: the boards were stocking their empty cards, and an upload gives way to the delay of either direction.

Compaction does not wait for a rewrite that may last hours. Where it replaces a file, that piece is wasted and the new file is done in the next round, so the progress that is shown can fall.

## What stays on one node

- The statement's subqueries and joins, and the check of a primary key at the commit, which reads the keys of every file of the same times.
- The commit itself, which names every file. The farm's 16,635 files take 2.6 kB each, so a rename is a request of 46 MB, of the 64 MiB allowed. A transaction holds 32 MiB, which is
  about 8,000 files of an `UPDATE`. No commit of that size has been tried on a thin link.
  Raising the limit would not do: an `UPDATE` of all the farm's files would be a version of about 70 MB, which every board that is asked must fetch and hold. It needs a version that names its files by manifests.
- A statement that stays with its first snapshot begins again if retention drops one of its files meanwhile.
- An `UPDATE` leaves a small file of new rows for each file that it changes, and questions read those until they are merged.
