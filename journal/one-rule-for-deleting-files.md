# One rule for deleting files

## The problem

A file in a table's folder that the newest version lacks may be replaced, and still wanted by a query or by
the history; an orphan; or an upload that is about to be committed. Deleting the third kind loses rows. Age
cannot tell them apart, since a ticket can land a day late, and so can our own DELETE.

## Options

Only the last was built. The others were dropped on paper, for the reasons given.

1. **Follow the removes, and condemn orphans by name.** This was the plan. Replaced files are read from the
   versions being trimmed; a dead node's files go once its lane is fenced; a live node's orphans are listed in a
   version first. That is three mechanisms. It reads every version once more (at four a second, 345,600 GETs a
   day), and reads them below the floor, where one may be a ghost. It needs a record of how far it got, and a
   hedged upload that lands after its file was deleted is then missed.
2. **Mark and sweep over the whole history.** No record, but every round reads every kept version and lists every
   file. It still cannot tell an orphan from a slow upload.
3. **A time in the file's name, and a cut-off in the ledger.** Safe, since both sides read the same number. But a store
   that boots in 1970 would then refuse every write.
4. **A version in the file's name, and a horizon in the ledger.** A file that is below the horizon and not live
   can never be live again. That needs one checkpoint and one listing, and no versions at all.

The fourth also turned out to be what forgetting fenced lanes needs, and runs of keys. Since names sort by
version, a listing stops at the horizon and never pays for the day of small files after it.

It costs a large write one more GET, to learn a recent version. An orphan lasts as long as a replaced file
does, a day or so, though it could have gone in an hour. And `apiary check` cannot say which of the two it is looking at.

## Pins

A chain of pins for each table would need its own floor, and its own way of dropping the pins of the dead. A
lease has both, and so has the board. So a pin is a name in one of those, and the collector reads every lease. That is
about a dozen GETs a node, only in rounds that have something to delete. A small query writes nothing.

We expected to need "pin, then check the floor". The check buys nothing: a reader that was too late gets a
missing file rather than a wrong one, and can look at the floor then.

## Leases

A floor for each lease would outlive the lease, so one chain holds them all. Its price is a GET after every
heartbeat. On the simulated store, 700 idle nodes cost $353.75 a month with that and no sweeping, and $354.72 with
sweeping every 20 minutes; an hour in, the bucket held 30,102 objects of the 63,000 heartbeats written.

## Why floors are never deleted

We looked again for a way. A node learns that a floor has not risen from one GET, of the next key, which finds nothing. That is proof only if the key,
once written, stays for ever; and a sleeper may be at any key. Keeping every 64th would do if each check then read the next of those too. But that
read must come *after* the first, so every query and commit would wait a round trip longer, 25 to 100 ms. Against that stand 8 tiny objects a day for a
table, and 72 for the swarm, which at 700 nodes come to under half a gigabyte a year. They stay.

## What went wrong

Nothing had ever raised a floor, so the checks that were already there had hardly run. They were safe, and wasteful:

- A writer threw away a good receipt if *any* version that it had read since its last check had been
  trimmed, and told its client "unknown". The test of a slow upload found that.
- A carrier that woke below the floor went on winning ghosts, and its own node would not replace it. Found by reading.
- An idle writer starts from the outline, which could be left below the floor. The collector now writes it first.

A listing was one request however many pages it had. With 5% of requests failing, a hundred pages would almost never
have got through. Each page is now tried by itself.

Flipping one bit of a checkpoint gave a table with another id, and no error. In a path, that would have had a live
file deleted. Checkpoints now have a checksum.
