# Repairing beside running nodes

## The problem

`apiary check` read versions, checkpoints, files and runs of keys, stopped at the first version that it could not read, and looked at
nothing else. When it did find damage, there was nothing to be done about it.

## Stop the swarm, or not

| option | why not |
| --- | --- |
| Refuse to run unless every lease is closed or silent | Silence takes up to five minutes to see, and proves nothing: a frozen node wakes with the old ledger in its memory. It also means visiting 40 sheds. |
| Seal the ledger by claiming its next slot | After a lost tail nobody knows which slot a warm node takes for the next. |
| Write the new ledger first, and then raise the floor | A write that is acknowledged between reading the old ledger and raising the floor is lost. |
| **Raise the floor first, to a version that has no checkpoint yet** | Chosen. The table is out of use until the checkpoint is written. |

Every acknowledgement already waits for a reading of the floor, so that one put-if-absent stops all writers, of any release, and the
ledger can then be read in peace. Nodes needed no new code. The test kills a repair before each of its writes in turn, beside three
writers on the hostile store, and runs another.

We tried it once by hand with three nodes of `674a16c` on a directory: two writing, one frozen, and version 6 deleted. The repair took 0.35 s
and the longest write waited 1.0 s, on a very busy machine. All three then counted the same 454 rows, which were all but the lost one.

One race turned up on reading the collector again. If a repair raises the floor just before the collector does, the collector finds
the floor high enough and deletes up to its own target, which the floor's chain never recorded. The repair would start from the floor
before, and take the deleted versions for lost. The collector now deletes only if its own value is the floor. One of `674a16c` does not.

## Versions after a hole

Our first idea was to apply them and ignore the removal of files that were never added. That doubles rows. If the lost version
compacted A and B into C, and a later one rewrote C into D, the table has A, B and D.

The ledger's own conflict rule is the cure: a rewrite counts only if all its inputs are live. D is left out, and A and B are still in
the bucket because the history keeps them. The same rule mends a lost file that a compaction made. The test deletes every pair of
versions of a table with 12 writes and 4 merges, and finds each surviving batch once.

## The files that a lost version added

They are usually still there, but their keys went with the version. Putting them back makes a client that resends double its batch.
Leaving them out loses acknowledged rows unless somebody acts. We leave them out, keep them, and offer `--adopt-files`. Then rows and
keys are lost together, and "send everything again" is always a correct answer to a repair. That is also why keys of lost versions are
taken out of the runs that still have them.

A file's name does not say whether it was an append, a compaction or a loser's upload. We thought of recording that in each footer,
but files written so far would lack it. So a repair hashes the file's rows and looks for them in the table. The same comparison
rebuilds a table whose only checkpoint is gone, which is the usual state of a quiet table and so the gravest case.

## One flipped bit loses nothing

The checksum of a version is a CRC, so the difference between the stored and the computed one says which bit is wrong, in one pass.
Data files and checkpoints have hashes, and for those up to 32 KiB every bit is tried. Of a larger file the sound row groups are saved.

## The copy that began this

A bucket of `674a16c`, copied live with 45 s between `keys/` and `tables/`, lacked two runs of keys. Both were made again from the
versions, in 0.3 s for the whole repair on a busy machine. Sending all 576 batches again and four more then gave 580 rows, on an old
node and on a new one.

## What we got wrong

- We took a damaged entry in the middle of a chain for harmless, since each entry says everything. A test with real nodes then
  hung: a starting node read the first entry of the swarm's floors on its way to the last. A repair now replaces such entries.
- `check` compared only the sizes of files that the history alone needs, and so missed a flipped bit there. It reads them now.
- After a node of `674a16c` had written into a hole, every version could be read, and so the first repair would have said that nothing was lost.
  A version that its successor was not built on now counts as lost, although what replaced it is kept.
- A plan and its outcome differed in which files were set aside, because the replay began at another checkpoint once the floor's had
  been put back. Every repair in the simulated tests is now compared with its plan.

## What a review found

- **A repair damaged a sound table that had just passed a multiple of a million versions.** We took any checkpoint at such a version
  for the start of a new ledger, but committers write an ordinary one there. The repair then deleted what came before it, the floor's
  checkpoint included. No test had a table that old. We thought of asking whether the checkpoint's horizon is its own version, as
  a rebase makes it, but the collector does the same on a quiet table, and a lost checkpoint cannot be asked. What sets a rebase apart is
  the gap before it. So a round version now counts only if no version, checkpoint, floor, file or run is named after any of the half
  million before it, which takes no further request. And whatever that test says, nothing at or above the floor is deleted.
- **A second run invented losses.** The first had written a run of keys for version 2,000,000 and died. The second raised the floor to
  3,000,000, took that run for a witness, and reported versions 10 to 1,999,999 as lost. Whatever is named after the *lowest*
  unfinished floor or later is now left out of the survey, so it cannot pass for a stray file or for sealed keys either. The test that
  kills repairs had missed this. A new one compares each second run with an undisturbed repair.
