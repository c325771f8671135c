# How Delta and Iceberg commit, and what we took from them

## The problem

We need one linear history for each table, written by hundreds of boards, with a bucket as the only
thing that they share. Open table formats already keep a linear history in a bucket, so we started from
how they do it. This entry is from reading; the one figure that we measured ourselves, delta-rs with 300
writers, is in [group-commit.md](group-commit.md).

## Delta Lake

A table is a folder of Parquet files and a log. Version N is the object `_delta_log/N.json`, a list of
actions: add this file, remove that one, change the schema. A writer uploads its files, and then tries to
create the next version with put-if-absent. If it loses, it reads the versions that it missed, checks
that they do not conflict with its own, and tries the next. Now and then somebody writes a checkpoint,
which is the sum of the log so far as one Parquet file.

That is one request to commit, and needs no catalog. What it lacks, for us:

- **Throughput.** Winners are in sequence, each at least a round trip after the last, so a table takes a
  few versions a second however many want to write. Back-off spreads the queue out, and does not shorten it.
- **Fairness.** A writer that has lost has more to catch up on, and so is likelier to lose again.
- **Tidiness.** Every writer uploads before it knows that it can commit, so each that gives up leaves a file.
- **Fencing.** Any process with credentials may commit, however long it has been asleep.
- **Safe clean-up.** Old versions are deleted by age. A writer that sleeps for longer than the retention
  can create one of them again and be told that it succeeded.
- **Honest outcomes.** delta-rs takes "already exists" for a rival's commit, though it may be the echo of
  its own retried request.

## Iceberg

A table is a tree: a metadata file names a manifest list, which names manifests, which name data files. A
commit writes a new path through that tree and then swaps one pointer, by compare-and-set, in a catalog.
A loser writes the list and the metadata file again. (We know this from its documentation and from
memory, and did not run it.)

The tree is good for readers of huge tables, who can skip whole manifests. For us the catalog is a server,
which is the thing that we may not have, and a commit is three or four dependent requests to Delta's one.

## Options

| | commit | needs | other readers |
| --- | --- | --- | --- |
| Delta, through delta-rs or the kernel | its own retry loop | the bucket | all |
| Delta, the JSON written by us | ours | the bucket | all |
| Iceberg | pointer swap | a catalog | all |
| a format of our own | ours | the bucket | none |

We write Delta's JSON ourselves. The libraries own the retry loop, which is the very part that we must
replace, and the format is small: the actions, the schema, statistics and classic checkpoints come to
about 500 lines. delta-rs and DuckDB are used in tests as independent readers.

## What we took

- The log as a chain of put-if-absent slots, and checkpoints that anyone may write.
- `txn`, meant for streaming writers to record their progress. One version may hold any number, which is
  exactly a position for each writer's lane, and checkpoints keep them.
- `domainMetadata`, for idempotency keys, because checkpoints keep that too. `commitInfo` is dropped by
  checkpoints, so it holds only receipts, which nobody needs for long.
- Table features as a lock. We declare a writer feature that nobody else has. The protocol then obliges
  other writers, who would bypass our fences, to stay out, and leaves readers alone.
- From Iceberg, only the warning that a retry should be cheap.

From elsewhere: SlateDB fences a writer by filling the slot that it needs, and guards deleted slots with a
boundary that is checked after the write. Both are here, as fences and floors.

## What we left

Partition columns, column mapping, deletion vectors and V2 checkpoints. Each would shut out some reader,
or complicate ours, and file statistics already give us pruning by time.

Delta cannot say that a table does not exist. A dropped table is therefore a version that removes every
file and sets a placeholder schema, and a later CREATE goes on in the same log. Deleting the folder
instead would let a sleeping writer win version N of a table that is not the one it knew.
