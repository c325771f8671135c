# Ten years of files: old manifests stay in the bucket

## The problem

A node that opened a table fetched [every manifest](catching-up.md), and held each twice, in the node and in its worker. At ten years that was 91 MB and 194 MiB. A writer did the same before it could
take over as committer, and the committer wrote a whole checkpoint every 6,400 versions. The aims are 1.5 s to open on `rural`, 100 MiB, and a committer whose work does not grow with age.

The roofline: opening takes three rounds, about 0.45 s. That leaves a second, or 12 MB.

## Options

Only the last was built.

| | why not |
| --- | --- |
| keep manifests on the card | 91 MB take 2.3 s to read, and an empty disk gains nothing |
| fetch the columns that describe summaries on demand | They are 60% of the bytes. The rest is still 100 bytes a file, or 26 MB |
| give each query a table that has only the manifests which it needs | No reader could miss. But the plan would depend on how files are divided into manifests, and the nodes of a job must come to one plan |
| **a header for each old manifest, whose entries are fetched on demand** | kept |

The manifests of the newest 16,384 files are always fetched. So nothing changes for the farm's six months, where nearly every question needs them all and a later fetch would only add a round.

The hard part is that some eighty places read a state's files without a way to wait or fail. There are three rules for them.

- A state is whole unless its reader has asked for a partial one. Only queries, committers, writers and the prefetching of tiles do.
- A committer fetches the manifests that its requests' paths fall in, and a query those that its scans cannot pass over by time.
- Anything else that a query reads blocks its thread until the manifest is there. That costs time where an oversight would otherwise cost an answer.

An unfetched manifest has had no file added or removed. So one that is lost can be made again from the checkpoints and versions, and has the same hash, and whoever does that puts it back.

## Measured

A table of 263,000 files, whose entries were copied from 40 of the farm's with other paths, times and checksums. They compress better than real ones: 37 MB in all, where we expect 91 or more.
One fresh node on `rural-queued` with 640 MiB is asked one sensor's last reading of a given day. Three runs each, at a load of 140 on 32 cores. The new build was barely optimised.

| | `9a5ab5d` | with headers |
| --- | --- | --- |
| the first look-up | 5.1 to 5.2 s | 1.0 to 1.1 s |
| of which opening the table | 3.9 to 4.3 s | 0.60 to 0.64 s |
| growth of node and worker together | 112 MiB | 34 MiB |

With real entries, opening should take about 0.3 s more. The list had 35 KB, with headers for 250 manifests. It is the one upload of a committer that still grows with age.

The simulation now counts every manifest beyond four files as old, so its readers and committers are partial throughout.

## What is left

- **A question with no bound on time still fetches every manifest,** and the worker keeps them. "The latest reading of each sensor" is one. Packs would have to stand for their files without naming each, and the index of packs would have to be read in parts.
- The upkeep owner holds all entries, and now also writes the checkpoints of a large table. They are still whole, since some Delta readers cannot open sidecars.
- A committer fetches all manifests for a write with keys, which line protocol has, and for a transaction or a change of the table.
- Only the tiles of the newest 16,384 files are prefetched. Older ones are cached as scans read them.
- A manifest with a stray row from a wrong clock has wide bounds, and is fetched more often than it need be.
