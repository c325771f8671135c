# Collection

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

The swarm deletes what it no longer needs. This page says what goes when, and argues for each kind of
object that deleting it loses nothing. It builds on [protocol.md](../../docs/internals/protocol.md).

| setting | default | meaning |
| --- | --- | --- |
| `history`, a table option | 1 day | How long a version can still be read once the next exists. Less than 5 s counts as 5 s. |
| `--sweep`, a node's flag | 20 minutes | How old heartbeats, rosters and finished queries get. A query's id can be joined for at least this long. |

A table is collected eight times in each length of its history, but at most once a second and at least every three hours. A replaced
file or an orphan is gone two or three of those rounds after the history has passed. That includes rows removed by `DELETE`,
retention or `DROP TABLE`: until then, `VERSION AS OF` still shows them. Once a table has no history or garbage left, its rounds only look for late uploads, and are
[further apart](upkeep.md#many-tables) in a bucket with many tables.

## What may be relied on

Listings only propose candidates. Clocks only choose how far to go: an age runs from the Last-Modified of a version
to that of an object that the collector has just written, and counts as far as it was [measured](#dates). A collector holds no lease, lock or memory. Any number may run, and any may stop anywhere.

## Tables

Two numbers only rise. The **floor** is the oldest version that can be read; it has a checkpoint, which was
read back before the floor was raised. The **watermark** is part of the ledger's state. Whatever is uploaded
to be committed carries a **base version**: the next version, as its writer then knew it. The ledger admits nothing
with a base version below its watermark, and readers call a ledger damaged if it did.

**C5. Fenced write queues** are forgotten when the watermark passes the version that fenced them, and their fence is
then deleted. A writer reads the ledger's position, *then* has a heartbeat land, and puts that position in its
commit requests as their base version. Its lease was open at that heartbeat, so any fence in its write queue is at or after the base version, and
the base version of a forgotten write queue is below the watermark. A first commit request with such a base version is taken as a fence. A
node that would carry without a write queue likewise reads the state, and then has a heartbeat land.
So that a live node's first commit request is not taken for a fence, however slow it is, that heartbeat also pins the base version until the commit request is answered.

[Kept partial results](partials.md#what-it-costs) need no rule of this kind, since losing one costs only time. They go by age, by a budget, and with their rows.
Nor do the segments of [the index of keys](protocol.md#looking-up-keys). One goes as soon as it is replaced, or if it is not on the list ten minutes after its last part was written.
Nor do [manifests](protocol.md#finding-the-head). One goes if the manifest list does not name it and it is an hour old, or older than the history.

## The swarm

**C8. Closed leases** go whole, and a later entry of the floors forgets them. After each heartbeat a node
reads every entry written since it last looked, so a zombie meets the one that ended it however long it
slept. Only then does that heartbeat grant a hold. A silent lease that nobody watches is fenced by the sweeper.

## Every place that deletes

A prefix may hold other things, even another swarm. **A listed key is acted on only if all of it has a form that Apiary writes,** down to the
number of digits, and only if it lies in the folder that was listed. Anything else is neither deleted nor taken for a slot.

| what | where in the code | on what proof |
| --- | --- | --- |
| data files and summaries | `table/collect` | C1, from a checkpoint whose checksum holds; the newest state does not have the file either; no pin is before it |
| versions and checkpoints | `table/collect` | C2: the floor has been claimed, on a checkpoint that was read back |
| runs of keys | `table/collect` | C6, and a listing shows every run that the newest state does have |
| runs that a version replaced, and answered commit requests | `table/commit/post_commit_work` | this node won that version, and the floor was below it afterwards |
| other commit requests | `table/collect` | C4; for a write queue that the ledger does not know, C5 from the commit request itself |
| a committer's own file | `table/commit/committer` | it never claimed the version; or the slot holds a whole version with another stamp, above the floor |
| a writer's, a rewrite's or a transaction's own files | `table/append`, `table/rewrite`, `table/transaction` | they were in no commit request; or a commit result that passed the floor's check turned them down, or dropped their part of a joint commit |
| heartbeats, rosters, boards | `swarm/sweep` | C7 to C9: the floor has been claimed, on an old slot that both a listing and a read showed |
| closed leases | `swarm/sweep` | C8: the closing entry was read, and the floors say so |
| jobs | `swarm/sweep`, `swarm/jobs` | C10; the job's own key also goes if its results are found to be lost. A query can be run again |
| the slots of statements' ids | `swarm/sweep` | C12: a listing, the slot's date and the time in it agree on their age |
| notices | `swarm/membership/roster`, `swarm/sweep` | a roster that has their news was won; or C11 |
| bundles | `table/commit/bundle`, `swarm/sweep` | none is needed, since a writer that has no answer fills its slot |
| pages of running statements, and requests to stop one | `swarm/running`, `swarm/sweep` | none is needed, since a node writes its page again; what a dead one has left goes by age, as in C11 |
| wake-up hints of a table that is gone | `table/commit/wake_hints` | none is needed, since a writer rings again |
| the ids of the console's changes | `apiary/server/http/unsettled` | a page has shown the outcome; or the next change finds it a day old |
| probes | `bucket/probe`, `swarm/sweep` | this node made them; or C11 |
| staging files, empty folders | `bucket/backend/directory` | C11, if they are named as Apiary names them |
| packs, kept partial results, manifests of files, segments of the index of keys | `upkeep/packs`, `upkeep/partials`, `table/ledger/manifest_list`, `table/idempotency/index` | none is needed, since each can be computed again |
| the ledger from before a repair, and stale hints | `table/recovery/repair` | the new floor and its checkpoint have been claimed, and what was damaged has been copied to `repairs/` |
| objects in an archive | `table/recovery/backup` | every kept backup's manifest was read whole, and none names it. Only backups of the same bucket are given up |

The time from which ages are counted is the Last-Modified of an object just written, or the time that other replies have stated if that is earlier.

## What stays

- The floors: at most 8 small objects a day for a table with the default history, and 72 for the swarm, which
  take about 25 bytes for each node. A floor that could be deleted would need a floor.
- For each name that a table has had: an entry in the catalog, a few hints, and the last version.
- One small object for each half hour in which a statement with an id was sent to a name that never had a table.
- What a repair [gave up](recovery.md#when-lost-objects-come-back), if it comes back, until a repair has taken it back or the table is dropped.
- Everything after the oldest pin, for as long as that query runs or that transaction is open.

## Dates

| what expires | its age begins at | and ends at |
| --- | --- | --- |
| a file, by `retention` | the latest of the version that it was compacted from, its newest input, and the table's other files | the earlier of the two newest versions |
| a run of keys | the latest of the version that it was sealed from, the run itself, the other runs, and the time that the store states | the same |
| the slot of a statement's id | the latest of its date in a listing, its date when read, and the time in it | the earlier of a hint that the sweep writes and the store's `Date` |
| a version | the next version, unless that is dated before its predecessor | the earlier of two hints that the collector writes |

**The stated time is a further witness.** Each version has in its `timestamp` the time that the store was stating in `Date`. If its Last-Modified is over a minute earlier, the age
of a version or a file begins at that time instead. `Date` may come from a gateway's own clock, so a version's time is first put back by as much as Last-Modified now lags behind `Date`.
So is a file's, by the lag of the table's newest version.

**Only measured time counts.** A clock that was set forward gives the same dates as time that has passed. So each node notes the spans in
which the store's clock kept pace with its own monotonic one, and the nodes pool them in `hints/_swarm/measured`. The age of rows, keys, versions, ids and
finished queries is the part of those spans between the two dates. A node's wall clock can only vouch for the store's, and never replaces it. The log says what was not counted.

- A leap does not count, whether a node saw it or all were off.
- If the clock was behind and is put right, what it dated meanwhile has no age for the time that it leapt over, even if that time was measured before.
- Of a time in which no node ran, at most one day counts, and only if the wall clocks of the nodes before and after it agreed with the store's, to within a minute.
  So a swarm that runs briefly each day expires rows on time. Nodes with `--no-upkeep` record only their start.
- Whatever does not count is a *gap*, which puts off every expiry by its length. If that time really passed, confirm it with [`apiary gaps`](../../docs/cli.md#apiary-gaps).
- A silence of up to ten minutes before a node starts is taken on trust, so restarts delay nothing. Each time that all nodes are stopped, one wrong clock can shorten an age by that much, and clocks that are all wrong alike by a day.
- If that hint is lost while no node runs, the time that it held no longer counts. Nothing goes early for that, and `DELETE` removes rows that should not wait.
- Dates from before the measuring began, which the slot `measured/since` records, have only the stated time for a witness. So an upgrade or a restore leaves rows their ages.
  After an upgrade that is the time up to the earlier build's last sweep, and after a restore the time up to the backup.

A stretch with no date in it is not believed if it is over a year longer than the thing is to be kept. Files and keys from before such a
leap are kept for good, and versions until a later one has aged. The node that tends the table logs why. Use `DELETE` to remove such rows.

The ledger of a name is trimmed from its start. While it has versions of a dropped table, that table's `history` therefore holds for the
tables that follow it too, if it is longer than theirs. Its keys are kept for its `key_retention`, and at least a day.

## Limits

- Other Delta readers cannot pin. They must finish within the history.
- A node that is fenced loses its pins until it has rejoined.
- A node that is not yet in the roster has pins that nobody reads.

## Checking a bucket

`apiary check` verifies that collection has left all that it should, and counts the orphans that await it (`--orphans` names them).
See [recovery.md](recovery.md#checking).
