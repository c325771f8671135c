# Backing up a bucket that is in use

## The problem

We had told users that the bucket is the only thing to back up, and left them to their own tools. Those copy in order of key, and
`keys/` comes before `tables/`. We copied a live bucket of `674a16c` that way, with one writer and 45 s between the two folders.
The copy answered `SELECT count(*)` with all 576 rows, so it looked sound. Its first keyed write hung for 30 s and got a 503,
because the ledger named two runs of keys that had been written after `keys/` was copied.

No order of copying is right. With the ledger first, what it names may be deleted before its turn: a run of keys goes a second after
it is merged. So a backup has to understand the ledger.

## What is copied

One version of each table, read as a query reads it, and exactly the objects that this version names.

We did not copy the history. It would add every small file of the last day to each night's backup, though compaction has already put
the same rows into larger ones. And the store's Last-Modified of each version, on which `AS OF` a time rests, cannot be copied.

## Where to

| | a mirror that nodes could run on | an archive, and a restore (chosen) |
| --- | --- | --- |
| an interrupted run | has to be ordered like a commit, and leaves a bucket that somebody may start a node on | has written nothing that an earlier backup uses |
| yesterday's `DELETE` by mistake | is mirrored | is undone by restoring an earlier backup |
| time to recover | none | one more copy |

We built only the archive, since the first two rows are requirements and not matters of speed.

Deleting from the archive has the problem that [collection](one-rule-for-deleting-files.md) has: a DELETE may land late. It has the
same answer. An object's name begins with the number of the backup that copied it, and a backup uses only its predecessor's objects
and its own. So what one backup has dropped is never used again, and no lock is needed.

## Staying ahead of collection

A pin would keep the files for the length of the copy. But a pin needs a lease, and so a key that can write, and it does not cover
runs of keys. So the backup has none. If an object is gone and the newest version no longer names it, the backup moves to that version
and copies the difference. The test holds each backup up for 15 s on a table that keeps 5 s of history and is merged every five
writes, and each finishes.

On the demo's table (10.5 million rows in 28 files, 18 MiB), between directories on a busy machine, the first backup took 0.13 s of CPU, a second
copied 1 KiB, and the restore took 0.12 s. We have not measured a large table or a slow link.

## Restoring

A restore claims `settings/0` with a format that no program knows, and writes the real settings after it when it has finished.
That one put-if-absent both tests that no node has been there and keeps nodes away, old ones included.

It ends as a [repair](repair.md) does, with a checkpoint at a version far ahead. We first meant to keep the version's number. But the
old bucket went on after the backup, and told its clients of versions that would then come to mean other rows.
