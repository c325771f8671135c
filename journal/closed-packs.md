# Closed packs: questions about all of an old table

## The problem

[Old manifests](old-manifests.md) stay in the bucket, but three things still grew with a table's age. We knew this from the code, and not from a new run.

- A question with no bound on time, such as each sensor's latest reading, fetched every manifest, and the worker kept them: 91 MB and 194 MiB at ten years.
- The index of packs named every file and described every pack, and each node read it as it opened the table. The table on which opening was timed had no packs, so that figure left it out.
- A committer fetched every manifest for a write with keys, which all line protocol is, and went through every file for each version. Its list had a header for each old manifest, 35 KB every four versions.

## Options

Only the last was built.

| | why not |
| --- | --- |
| free the manifests after each question | The memory is met, but each latest reading then fetches 91 MB. |
| fetch only the paths and times of old files | The entries and the index would still take over 100 MiB as objects in memory. |
| have each rewrite know of packs whose files it cannot see | Some twenty places read a query's files, and each new one could forget. |
| have a pack name the manifests that it covers | Packs go by time and manifests by path, and one late file parts them. |
| **one stand-in entry for a closed pack's files** | kept |

To the rewrites a stand-in is a file in a pack, so none of them changed. The proof that stand-ins and other files are the snapshot is the sum that the ledger already kept, of rows, bytes and hashes of paths.
A plan that would read a stand-in cannot be built, so an oversight costs another attempt and no answer.

Files that are never packed, such as late rows and wrong clocks, lie in every manifest. So the fold carries their entries. It is an object of its own, which a question about recent times never reads.

## Measured

Only counts, on a table of 77 files of which 16 count as recent (`old_tables.rs` in the engine's tests):

| | fetches of the oldest manifest | packs opened |
| --- | --- | --- |
| five questions with no bound on time | 0 | 0 |
| a range that begins within an old pack, or a minute of old rows | 1, each time | 1 |

Two hundred generated questions had the answers of raw rows. **No table of 263,000 files with packs was made, so the seconds and mebibytes at ten years are not measured.**
By arithmetic, a node then holds the entries of 20,480 files, some 480 stand-ins, and about 3,000 packs in place of 37,000. That is little more than at six months.

## What went wrong

- The index is read in part, on the rule that what a node knows of a pack stays true. Closing a pack changes its members and not its name, and so does packing below a cumulative one. Its first frame now has a hash of the nesting.
- The page of headers was at first written for any old manifest. That cost a round at opening to spare a few hundred bytes, so it now begins at 97 headers.
- The test of old manifests failed once on a busy machine. A writer skips manifest lists by the clock, and in a table of 77 files one skipped list can merge recent files into the oldest manifest. Skipping that list on purpose gave the same failure.
  Real manifests are too short for this. The test now waits for each list, and an independent review found it as strict.

## What is left

- **The upkeep owner still holds every entry,** and so does a node that runs a SQL statement that writes, or is asked for a table's status.
- When an old file is replaced, as each expiry does, queries fetch the old manifests until the packer's next round. If the file was in a closed pack, that round reads the members of all of them.
- A question over stand-ins is not spread, and keeps no partial results. One that needs more than 64 closed packs opened reads their files without packs.
- The packer lists every part of every pack each five minutes, and checkpoints are whole.
