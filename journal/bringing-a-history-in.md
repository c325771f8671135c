# Bringing a history in

The aims were a third of the CPU from the first byte to tidy, the table written at most one and a half times, and every step spread over the swarm.
**The first was missed.** The second is met for bodies that fill a file, and not for smaller ones.

## The problem, and how we knew

A load was stored as it came, sorted into pieces, and in part merged again for the sake of 1% of late rows. One thread then made all the packs, which would take 2.2 hours for six months.
It made none while any file was new, and yet made them in every pause of a load: 1.3 GB, of which 0.44 lasted. By `perf`, of 3.9 µs a row, summaries took about 1.0, sorting 1.1, the copy by series 0.5,
storing the rows as they came 0.6, and encoding and checking the sorted file 0.4.

What cannot be avoided is to decode a row, sort it, encode it, check it, summarise it and copy it, once each. At today's speed of those steps that is about 2 µs.

## What was built, and what else was weighed

Only the second column was built. The rest was ruled out on paper.

| need | chosen | others, and why not |
| --- | --- | --- |
| sort more rows than fit decoded | one buffer of bit-packed columns, about twice the file's size, from which each value is read once | Runs as Parquet, as before: every row is encoded and decoded once more. They remain for text that does not pack. A column at a time from the inputs: a request can be read only once |
| write once | a body that fills a third of a file is sorted by the node that receives it | Gathering several requests: each would wait for the others before it is durable |
| late rows | those of neighbouring cells are merged with each other, into wider cells | Into their own cell: 1% of the rows have the rest written again. Left as they are: two small files for each large one |
| packs | a job for each height, once the load has paused | During the load: sheds send different days, so packs would span gaps that are filled later |
| the age of such a file | none, until a `retention` has it written again | The time of its upload: the commit can come any time later, so rows could expire early |

## Figures

    apiary-lab ingest --rows 30000000 --density real --nodes 1      # or 3; --parts-per-request 6 for large bodies

Nodes had 1 GiB. Each figure is from one run, at a load of 120 to 320. Runs with the same number of nodes ran side by side. Uploads are multiples of the table.
A fifth of the rows are for a narrow table, whose bodies were never large enough to be sorted, and the large bodies were not aligned to hours.

| build | nodes | bodies | CPU, s | data | summaries and copies | packs | largest node, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `9a5ab5d` | 1 | 0.4 million rows | 113 | 2.82 | 1.23 | 0.24 | 477 |
| `d1b7406` | 1 | the same | 78 | 2.41 | 0.91 | 0.02 | 245 |
| `9a5ab5d` | 3 | the same | 120 | 3.04 | 1.45 | 0.11 | 329 |
| `d1b7406` | 3 | the same | **121** | 3.06 | 1.47 | 0.02 | 257 |
| `d1b7406` | 3 | 2.4 million | 73, under `perf` | 1.17 | 0.93 | 0.07 | 318 |

The first two lines are the gain of the buffer and the policy together. We did not measure those apart.

## What went wrong

- **Three nodes gained nothing from what one did.** They uploaded 1.7 times the table in merges, where one node uploaded 1.1. A task of upkeep reported progress only while it transferred,
  so we take the rest for merges that were raced while they computed. Tasks now report all the time.
- **Reading the buffer in order waits for memory.** Neighbouring rows of a series lie 2,500 apart, so each value was a miss of the cache, and that was 16% of a load. Rows now leave in stretches of 8 MB.
- **Packs that waited for a load counted as pending,** so a loader that holds back by `upkeep_pending` would have waited for them. They count once.
- **A tidy table was not.** Small cells were gathered only once a newer cell arrived, so the first write to a loaded bucket began merges, and until then every long question read 128 tiny files.

## `apiary load`

Only a client of one's own could send bodies that are sorted on their way in. `apiary load` turned Parquet into Arrow, and sent 16 MiB at a time to one node.
It now copies a large file's row groups into bodies of 32 MiB, and sends one to each node of `--url` at once.

| need | chosen | others, and why not |
| --- | --- | --- |
| large bodies | the row groups as they are | Encoding them again costs the client as much as a node's plain write, and the bytes under a key would depend on the build. It would also serve text, and row groups of over 48 MiB |
| batches in any order | the file is checked first, and an empty batch with its hash is committed before the rest | With a gap among the committed batches, a mended file's batch could be accepted and overlap the next. A file with a bad row goes the old way |

The file had 7.1 million of the mixed run's readings, at the real density, in 152 MB. Nodes had 1 GiB and a directory for a bucket. Each row is one run, at a load of 100 to 300, until the table was tidy.

| | nodes' CPU, s | client's | data files written, as a multiple of the table |
| --- | --- | --- | --- |
| `apiary load` of `d81a1c9`, one node | 33.5 | 7.1 | 2.36 |
| the same rows as three Parquet bodies, to `d81a1c9` | 22.8 | | 1.00 |
| the same, with `MIMALLOC_PURGE_DELAY=1000` | 21.9 | | 1.00 |
| `apiary load` in bulk, three nodes, unoptimised | | 4.2 | 1.00 |

So the command gains about 1.5 times, if its bodies cost what those three did. It was not timed on a release build.

## Where a sorted load's time goes

This is `perf` of `d81a1c9` on `apiary-lab ingest --rows 12000000 --density real --nodes 1 --parts-per-request 6 --profile direct`, by the name of each function.

| share | what |
| --- | --- |
| 27% | the kernel, of which page faults and giving pages back are 17% |
| 9% | decoding Parquet, five times over |
| 9% | two loops that we take for those that read the sort's buffer |
| 9% | allocating and copying |
| 7%, 5%, 5% | the summaries' own code, the copy's, and encoding with zstd |

Reading the buffer a block at a time, and putting each value in its place, was built in `cb47509` and taken out again. By itself, on 2,500 series, a value took a median of 13.8 ns
and not 15.2, in 15 alternating runs that ranged from 13 to 23. That is a hundredth of a load, for 60 lines.
The copy now keeps its buffer from column to column, and the Parquet child no longer writes through a search for line ends. **Their gain has not been measured,** and is a few percent at most.
We expected much of a longer delay before pages go back. It spared 42% of the faults and 4% of the time, so the allocator is as it was.
A third of `e253b37`'s cost is still not in sight by such steps.

## What is left

- Summaries are a quarter of a load, the copy 14%, and the kernel 18%, mostly for pages that the allocator has handed back. The sorted file is still decoded four times over.
  Three times cheaper needs summaries and the copy to be made from the buffer's integers.
- `apiary load` still sends text and Arrow in batches of 16 MiB, one at a time, and so writes the table twice. So it does for a table with a key.
- A body that straddles two wide cells leaves pieces that are merged again.
- With a `history` of seconds, collection lists every summary again and again, on one node. A load no longer needs a short history.
