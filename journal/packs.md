# Packs: six months in a few requests, outside the ledger

## The problem, and how we knew

A summary belongs to one file. The standard billion rows are some 110 files, which is bearable. The real farm's 39 billion would be
thousands, so a cold node would make thousands of requests for one question, and "the latest reading of each sensor" would merge
thousands of copies of every sensor. We knew this by arithmetic, not from a run: nothing here holds 39 billion rows.

## The options

| | what it takes | why not |
| --- | --- | --- |
| larger data files | more memory for a merge | a board has 1 GiB |
| each node merges summaries into its own cache | nothing shared | most of 700 nodes are cold when a question reaches them |
| packs named in the ledger | a new kind of change, a rule for collecting them, pins | it puts derived data under the one protocol that must never be wrong |
| **packs as a cache in the bucket** | an index that is overwritten | kept |

These were weighed on paper, and only the last was built.

What decided it is that a pack needs no agreement. It names its files, files never change, so it is true for ever, and a query can
tell from its own snapshot whether it applies. Anybody may write the index or delete a pack, and the worst that follows is a slower
query. The index has a checksum, because a wrong name in it *would* be a wrong answer.

Eight files make a pack, and eight packs a larger one. Each keeps only the rollups that fit in memory, so days climb to the top, hours
by field stop one level up, and a question takes the highest that suits it. When a file is replaced, only the packs above it fall away.

## The ladder

A pack's daily rollup leaves a ragged day at each end of a range, and a day of the real farm is 216 million rows. So what a rollup
leaves goes to a finer one, and only then to raw rows.

Before, a ragged bucket was a term in a SQL filter, and each grain was two branches of a union, with a limit of 24 buckets. Local days
in India have a ragged hour every day, and fell off that limit into a full scan. Now the scan is told which stretches of each file to
read. There are two branches whatever happens, and no limit.

## Figures

One node of 4 threads, `near`, a billion rows, warm, on a busy machine. CPU seconds a query, before and after the packs were made:

| | files' own summaries | packs |
| --- | --- | --- |
| latest row of every sensor, by `row_number` | 0.30, 0.32 | 0.055 |
| objects read for hourly moisture by field | 87 | 11 |

From 250 million rows to 2 billion the main question's wait grew 1.12 to 1.22 times in three runs, but that was *before* packs. At these
sizes they are not what keeps it flat.

## What went wrong

- The first packs of the billion rows were missing a quarter of the files. DataFusion's final aggregate was told to spill and then
  failed, and the next level up took the unpacked files along, which hid it. A merge is now sized to fit, and a failure stops the climb.
- We meant to pack every rollup. Hours by sensor are 60,000 cells a day; eight files of them do not fit in a merge, and are read file by file.

## Left

- Packs are made only of files that compaction has cut by time. A small table has none, and needs none.
- The history checker reads packs only in its `--packs` mode. The [simulation](simulation.md#packs-and-relays) covers what is
  packed, listed and deleted, and not what is in a pack.
