# The cache

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

A scan looks for each footer and column chunk in memory, then on disk, then in the store. Data files and summaries
never change and their keys are random, so nothing cached can be stale, and nothing needs to be told of a write.

Memory is 16% of `--memory`: half for footers and small files, half for chunks. If a resting node is over 60% full, as with tables of very many files, it shrinks by the excess, to a quarter at the least.
A task keeps only ranges of up to 24 KiB of its tiles there, and reads those that are due together from the disk in one trip. The disk is used only with `--cache-dir`,
up to `--cache-size`, and never the last 256 MiB of its file system. Nodes may share a directory; each takes its own
`data/<n>` in it. It may be deleted at any time.

## The disk cannot hurt a query

| the disk is | what happens |
| --- | --- |
| corrupt, or torn by a power cut | Ranges that adjoin share a file, in which each 16 KiB has a checksum of its place and bytes. A bad file is deleted, and fetched again. |
| busy | Reads wait their turn. Those of up to 256 KiB have a queue of their own. |
| stalled | After 0.5 s in which it has not yielded 256 KiB to a read, the store is asked. Once four reads of a queue are stuck, no more are tried until one returns. |
| not yet listed by a new query worker | Reads wait for that, during the worker's first second. |
| behind with writes | Writes are in the background. Beyond 4% of `--memory`, they are dropped. |
| full or read-only | Writing pauses for 10 s after each failure. |
| stalled when the node starts | After 5 s the node goes on without it, until its next start. |
| from another bucket | Nobody asks for its ranges, and they are the first to be evicted. |

Only bytes that matched their data file's own checksums are written, so a bad reply from the store is not kept either.

A query that spills does need the disk. It gets the right answer or 503, which the client sends to another node; a task of the swarm is left to another node at once.

| the disk is | what happens to a query that spills |
| --- | --- |
| corrupt | Each block of 128 KiB has a checksum, which stays in memory. A bad one fails the query. |
| emptied | Nothing. Files in use stay open, and the folder is made again. |
| stalled | It waits, and fails once one call has taken 60 s. Other queries are given threads of their own meanwhile. |
| full or read-only | It fails. |

## What stays

A new range is on trial; one that is used again, from memory or disk, is proven. Proven ranges take up to 80% of the cache,
and only ranges on trial are evicted, so one large scan cannot flush what every query needs. A trial lasts at least five
minutes. If nothing can go, the new range is not written: a scan larger than the cache hits on a steady part of its
data and does not rewrite an SD card each time round. Files under 64 KiB, which compaction soon replaces, are never written.
Reads write nothing, and there is no index on disk.

## Tasks go to the cache

Settled rows are fetched for two nodes' disks when they are written, and other files are always scanned by the same nodes. [placement.md](placement.md) has the rules.

This only says who is first in line. Another node takes over a task that starts late or runs long, and reads from the store.
It [waits longer](../../docs/internals/jobs.md) for that the more it would have to fetch, and a task of a few megabytes is kept for a node that is
only asleep. So a scan that is sent to an idle swarm waits for it to wake, for up to 2.5 s.

## Metrics

| `apiary_cache_` | |
| --- | --- |
| `memory_hits_total`, `disk_hits_total`, `misses_total`, `missed_bytes_total` | where ranges were found |
| `memory_bytes`, `disk_bytes`, `disk_share_bytes` | what is held, and how much of it is this node's tiles |
| `disk_written_bytes_total`, `disk_writes_skipped_total` | wear, and what there was no time or room for |
| `disk_reads_given_up_total`, `disk_faults_total` | a slow disk; a damaged or full one |
