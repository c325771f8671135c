# The protocol

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

Nodes share a bucket and nothing else. This page lists what they put there and argues that the
result is right. Queries that are spread over nodes are in [jobs.md](../../docs/internals/jobs.md).

## Keys

`<n>` is a slot number of 20 digits, `<node>` an id of 16 hex digits, and `<t>` a table's name.
*Slot* keys decide things. *Data* is written once, under a name that only its writer uses. A *hint*
may be lost, stale or overwritten at no cost but time.

| key | kind | written by | holds |
| --- | --- | --- | --- |
| `probes/<random>-<i>` | slot | a starting node, or two neighbours, which delete it | the races that [test the store](damage.md#two-winners) |
| `settings/<n>` | slot | the first node, and `apiary token` | the [format](#the-buckets-format), and the hashes of the [tokens](../../docs/access.md) |
| `settings/hint`, `catalog/hint` | hint | whoever won a slot of that chain | that slot, so that its [loss](../../docs/damage.md) is noticed |
| `nodes/<node>/<n>` | slot | heartbeats and `left`: that node. `fence` and `expired`: anyone | its lease |
| `roster/<n>` | slot | anyone | every member with its [build](upgrades.md#builds), recent departures, and how many nodes are [on call](jobs.md#who-tries-when) |
| `notices/<node>-<state>-<site>-[<disk>]-[<build>]` | hint | whoever has news for a long roster, or lost a race for a short one | news for the next winner to carry. One that has said for two minutes that a node is joining is dropped |
| `catalog/<n>` | slot | anyone about to create a table | every name that a table has had |
| `statements/<hash of an id>` | slot | the first attempt at a SQL write that has a `query_id`, or at posting a query that has one. A query that has run for 2 s on one node takes it too | a hash of its text, the name and ids of its table or that it is a query, a transaction's tables and replies, whether it may run, the version that it found, and the time. The same folder has trees of notes, which lead a backup to the slots of the statements that found no ledger. |
| `statements/<hash of the page>.replies` | object | a transaction that has an id, before its slot | a page of its replies, for each 256 KiB of them. Pages expire as slots do, and a backup has the newest 32 MiB of them. Without its page, a resend gets `damaged` and runs no write |
| `statement-trees/<n>` | chain | a statement that finds no ledger, if the last entry is half an hour old | when tree `n` of those notes was begun. It is never swept |
| `given-up/<t>/<version>-<id>` | object | a repair that loses versions or files | what it [gave up](recovery.md#when-lost-objects-come-back) and what it saw. The table's state names it |
| `given-up/<t>/<version>-<id>.removed` | hint | the collector before it raises the floor, and a later repair | hashes of the rows that have left the table since that loss |
| `hints/<t>/lost` | hint | a node that finds a version gone | where the ledger once stood, for `apiary check` |
| `lanes/<t>/<node>-<n>` | slot | commit requests: that node. The fence: anyone | requests waiting to be committed |
| `tables/<t>/_delta_log/<n>.json` | slot | any node whose lease names `<t>` and that the ledger has not fenced | one version |
| `tables/<t>/_delta_log/<n>.checkpoint.parquet` | data | a node that has checked version `<n>` against the floor | the state at that version |
| `tables/<t>/_delta_log/_last_checkpoint` | hint | whoever wrote a checkpoint | where to start reading |
| `tables/<t>/data/<basis>-<node>-<random>.parquet` | data | that node, once its lease names `<t>` | rows |
| `keys/<t>/<basis>-<random>-<checksum>` | data | the committer | a sorted run of idempotency keys |
| `key-index/<t>/<random>.<i>` | data | whoever tends the table | a part of a segment of [the index of keys](#looking-up-keys) |
| `hints/<t>/key-index` | hint | the same, and a reader that finds a segment damaged | the segments, and which runs each covers |
| `floors/<t>/<n>` | slot | whoever trims the ledger | the oldest version that is kept |
| `floors/_swarm/<n>` | slot | whoever sweeps, or changes the settings | the floors of the leases, the roster, the board and the settings, and the jobs that the sweep deletes |
| `floors/<t>/hint`, `floors/_swarm/hint` | hint | the same | a recent slot of that chain |
| `hints/<t>/collected`, `hints/_swarm/swept` | hint | the same | nothing: its Last-Modified is the store's time |
| `hints/_swarm/hosts/<node>` | hint | that node, and whoever reports its end | its [board](../../docs/boards.md): name, address, disk, and when it was last heard |
| `hints/_swarm/running/<node>` | hint | that node, which deletes it | its [long statements](../../docs/running.md), while it has any |
| `hints/_swarm/stops/<node>.<n>` | slot | whoever wants one of those stopped | which one. The node reads them in turn |
| `hints/_swarm/silent-<i>` | hint | the watchers of a late node, who delete it | how much of its [lease time](#leases) is left to count |
| `measured/since` | slot | the first node to start | the date from which time has been measured |
| `hints/_swarm/measured` | hint | a starting node, the first in line to sweep, and whoever sweeps | the spans of the store's time that nodes have [measured](collection.md#dates) |
| `summaries/<t>/<data file>.<i>.parquet` | data | the node that wrote the data file | its [summaries](../../docs/internals/summaries.md) |
| `summaries/<t>/<data file>.series` | data | the node that wrote the data file | its [copy by series](series-copies.md) |
| `packs/<t>/<random>.<i>.parquet` | data | whoever tends the table | the summaries of many files, merged; a reader deletes one that it cannot read |
| `packs/<t>/index.1` | hint | the same | which packs there are |
| `packs/<t>/index.open` | hint | the same | which [open packs](summaries.md#open-packs) there are, and which index they go with |
| `packs/<t>/<random>.members` | data | the same | the packs and files below a [closed pack](summaries.md#very-old-tables) |
| `packs/<t>/fold` | hint | the same | a stand-in for the files of each closed pack, and the entries of the other old files |
| `partials/<t>/<shape>.<first>.<last>.<cells>.<rows>.<random>.parquet` | data | any node that runs a query | a [kept partial result](partials.md); any node may delete one |
| `hints/<t>/right-of-way-delete`, `-upkeep`, `-repair` | hint | a DELETE or a compaction that has lost to the other, or a repair that has taken half the history | "let me finish", and the files that a slow DELETE has reserved |
| `loads/<t>/<table id>/<hash>` | slot, then hint | a node, for `apiary load` and the console | a [loaded file's](#loaded-files) bookmarks and records, and what repairs have lost of them; under the nil id their receipts |
| `hints/_swarm/forwarders/<hash>` | hint | a node, for a [forwarder](../../docs/forward.md); whoever lists them deletes those of over 30 days | its backlog, under the hash of its name |
| `hints/_swarm/unsettled/<hash>` | hint | a node, for the console | the id of a change whose outcome no page has shown, under the hash of its text |
| `hints/<t>/upkeep` | hint | whoever [tends](upkeep.md#who-does-it) the table | that somebody does, and whether work is left |
| `hints/<t>/outline` | hint | the committer | the schema and each write queue's position at a recent version |
| `hints/<t>/manifest-list` | hint | the committer, and whoever collects | the state at a recent version, [for catching up](#finding-the-head) |
| `manifests/<t>/<hash>` | data | the same; a reader deletes one that it cannot read | the entries of up to 1,024 files, or the headers of all the old manifests |
| `hints/_swarm/bundles/<node>-<random>` | hint | that node, which deletes it | its commit requests for [several tables](#bundles) |
| `hints/<t>/bell-<i>` | hint | a writer | "read my write queue" |
| `repairs/<t>/<n>/` | data | `apiary repair` | its [report](recovery.md#repairing), and what it set aside; no node reads or deletes it |
| `board/`, `jobs/`, `hints/_swarm/board`, `hints/_swarm/laggards`, `hints/_swarm/asked` | | | see [jobs.md](../../docs/internals/jobs.md) |

Every JSON object begins with [a checksum](damage.md#checksums) that parsers skip as white space.

Three kinds of object have many readers who need little of them, and so **open with that part**. A reader asks for the first bytes alone, and reads the
whole object if they are missing, cut off or damaged.

| object | opens with | which is vouched for by | and read by |
| --- | --- | --- | --- |
| a roster of over 64 lines | its latest changes | a digest of the list that results | any node that has an earlier roster |
| a version that defines no table, fences no write queue and reports no damage | a *compact header*: its stamp and commit results | the compact header's own checksum | a writer to a table with over twelve write queues. It asks for as many bytes as recent versions needed |
| the head hint of such a table | a compact header: its version, and hashes of the definition and of each write queue's position | the same | the same |

No state is built from a compact header. It gives a writer its commit result, after which the floor is checked as ever.

## The bucket's format

Each entry of `settings` is JSON with a number `format`, now 3. A node reads the last entry before it
writes anything, to the bucket or to its own disk, and exits if the number is one that it does not know.
So do the commands that work on the bucket. A [restore](recovery.md#restoring) keeps nodes away by putting an unknown number in slot 0. The first node on an empty prefix writes slot 0,
with a random `bucket_id` by which running nodes [recognise their bucket](damage.md#empty-slots).

Whoever changes the settings then raises their floor, which every node reads with every heartbeat, so a
running node also stops within a heartbeat of a new format. That is a courtesy and not a fence, so [an upgrade](upgrades.md#to-a-higher-format) takes four steps, each of which can be repeated:

## Leases

A node makes up an id when it starts, and writes heartbeats into its lease chain. Each says when the
next is due and lists the node's *holdings*: the chains that it may write to. **A node writes to a chain only after a heartbeat that
names the chain has landed.**

| the next beat is due in | up to 160 nodes | 700 nodes | at most |
| --- | --- | --- | --- |
| while others wait on its work | 2 s | 4 s | 4 s |
| while it has its own task of a [wide stage](jobs.md#rounds) | 16 s | 32 s | 32 s |
| otherwise, unless `--heartbeat` says | 40 s | 175 s | 300 s |
| the same, for a node that is not [on call](jobs.md#who-tries-when) | 40 s | 300 s | 300 s |

So in a large swarm a node that dies idle stays in the roster for minutes. No write or task waits for that.
Beyond 160 nodes each has a turn of its own in the interval, to which it returns after any other beat, so that a power cut or an outage does not leave them all in step.

Each node watches the two that follow it in the order of ids, or three in a swarm of up to 160, and anyone who waits on a node's work
watches that node too. A watcher that has seen the next heartbeat's slot stay empty for a whole lease
time *fences* the node. That is the interval and a *grace* of 4 to 10 s and eight round trips, and ends at most 50 s past the due time.
Only time in which the watcher's own requests were answered promptly counts, and the last grace must be unbroken. On a [slow store](#when-the-store-is-slow) it waits eight round trips more.
For intervals of 20 to 40 s, it adds only what the round trips have grown by since the last heartbeat. Those watchers also pass their count on in a hint, so a new one counts only what is left, and at least one grace.
One that finds the node late already also counts the heartbeat's age, as far as its own clock has borne out the store's.
From 1,200 nodes on, one that holds nothing rests for up to 30 s between its tries in an outage. Its beats say so, and its grace is longer by as much.

## Writes

A version holds appends, or rewrites, or one change of the definition, and commit requests of another kind wait for the next. A write to a table with a [key](../../docs/keys.md) states the ranges
of its keys. Its commit request waits while the committer fetches the ranges of the files near it in time, or matches its rows with theirs, and other write queues go on meanwhile.
A version takes requests until their rows are what the committer can upload in about 0.4 s, or their ranges take 8 MiB.

Whoever won the last version goes on carrying. A waiting writer steps in when the ledger has stood
still for a second or two, and a committer stops at its first lost race. From the second change of committer that a writer sees while it waits, it waits that much longer
each time, up to five times as long, since a new one can take seconds to read hundreds of write queues. Nothing relies on there being
only one committer. Answered commit requests are deleted; the write queue's position in the ledger is their floor.

A writer whose commit requests have each waited over 6 s in the bucket, for 12 s on end, refuses new writes (429) until it has caught up.

On a distant store, a table with over twelve writers keeps a rhythm. It decides only when requests are sent.

| who | does |
| --- | --- |
| a writer that flushes on a timer | says in each commit request when the next is due |
| the committer | probes then, and lists only once a second for the rest. It begins a version every 0.4 to 0.6 s, and copies its PUTs early if eight requests wait for them |
| a waiting writer | reads the versions that it has missed in one round, and each new one when it should be there. After a second it sends its reads twice |

A Postgres transaction or an `UPDATE` submits nothing until it commits. Its writes are files that no version names, kept by a pin. If it has only inserted rows, it commits
as an append. Otherwise one request, which takes a version by itself, removes files, adds files and may redefine the table; it is refused unless every removed file is still live.
The writer then finds the rows that it deleted in the files that hold them now, by their values, and asks again. If one is gone, the transaction fails.

To fence a table, the fencer puts a fence in the first empty slot of the node's write queue, and waits like
any writer until a version records it. The node's earlier commit requests are committed first.

## Bundles

From its third or fourth flush, a node that appends to several tables on one timer sends their commit requests as one *bundle*. Each part has the bytes that would have gone into a slot,
and the table's ledger takes it as that slot. A node that commits for any of the tables lists the bundles every 0.4 to 0.9 s, the more tables the more seldom, and makes a version of each table from what it finds.

A bundle is a hint. If no answer comes within about 3 s, the writer fills the slot, and sends no bundles for 20 s, or for up to 30 minutes if that keeps happening.
It also fills the slot before it sends another commit request to that table. A write queue's first commit request is never bundled.

## Several tables

| who | finishes a part that is decided | drops one that is not |
| --- | --- | --- |
| its own node | at once | if a table refuses, or the client cancels |
| a resend | at once | as any writer |
| a reader of the table | after waiting a second and 20 round trips for that node | never |
| a writer that it holds up | the same | at an age of 15 s |
| an older joint commit that it holds up, and that has prepared its own lead | the same | after that first wait, so that two never wait for each other |
| whoever fences its node | at once | at once |
| the collector | at its next round | at an age of 5 minutes |

A node whose attempt was dropped prepares again, up to 16 times, and then searches only the files that have come since for its keys. A table that is read as of a time has the parts that their leads had committed by then. After a change of a table's definition has been answered `reserved`, the committer prepares no new part for some seconds, so that it gets its turn.
A backup copies the parts and their files, and a restore applies those whose lead had committed at the backup's instant.

## Finding the head

From version 64 on, the committer writes a *manifest list* after every fourth version, and at most once a second. It holds the whole state, except that
most files' entries are in *manifests*, which it names by their hashes. A manifest has the entries of files that were written at about the same time, as compressed columns.
The list has the net change since the manifests were made. When that passes 96 files, the manifests that it touches are written anew.

| step | the reader asks for | when |
| --- | --- | --- |
| 1 | the manifest list, and then any manifests that it lacks, except [old ones](#old-manifests). A query takes step 2 beside those | if it has likely missed over 16 versions, or has never read the table |
| | the list, beside step 2 from the state that it has. It begins anew from a list that is far ahead | for a query, if it last read the table over 5 s ago and expects few versions |
| | the floor, and the 16 versions before the list's, to see that they are sound | meanwhile, if it has never read the table |
| 2 | the versions that it expects, the next five slots, the head hint and a listing | always, all at once |
| 3 | the floor, and the version from which it set out | always; a query runs meanwhile |

So the cost does not depend on how long the node was idle, and an idle node asks for nothing. Queries that arrive before step 2 has begun share it.
On a distant store a query is planned twice, and the first plan only fetches: its files are opened, up to 1.25 MiB of their pages are asked for, and the query takes over any of those reads that are still under way.

| the query | its first plan is made |
| --- | --- |
| wants nothing of the newest files and rules out the present | as it arrives, against the states and packs that the node last saw, once its id is known to have no job |
| reads only quiet tables | the same, once their open packs have been read |
| any other | against the state from which step 2 sets out |

Files that would take a round for their footers are fetched whole, if all of them together have under 768 KiB. The files of tables of up to 256 KiB are asked for then too. One committer's files of small batches differ in name only by their version, so a query that wants most of the last six
asks for those of the versions that are being read, beside those that the list names, and waits for no plan.
Both plans begin from one optimised logical plan, which is made as the query arrives, and is made again only if a table's definition has changed.

The list is written only from a state that has passed the floor's check, so it is true of the version that it names, however old. It never says where the ledger ends.
If the list or a manifest is lost or damaged, readers go by checkpoints and versions, as other Delta readers, `apiary check`, repairs and backups always do. The committer
writes a lost manifest again within a minute, and so does a round of [collection](../../docs/internals/collection.md).

### Old manifests

Beyond the newest 20,480 files, each manifest whose files have not changed is known by its *header*: its range of paths, its totals and its range of times. Its entries stay in the bucket until they are needed.
Once there are more than 96 headers, they are in one *page* among the manifests. The list only names that page, so it stops growing with the table's age.

| who | fetches the old manifests |
| --- | --- |
| a reader of the ledger | in which a version adds or removes a file |
| a query | whose times its scans cannot rule out, except where [closed packs](summaries.md#very-old-tables) answer for their files |
| the committer | in which a request adds or removes a file, or that have rows at the times of its keys; all of them for a transaction, `ALTER` or `DROP` |
| a writer whose keys overlap stored ones | that have rows at those times |
| upkeep, and SQL statements that write | all |

A lost one is made again from checkpoints and versions by whoever needs it. The checkpoints of such a table are written by its upkeep owner, and by the committer only after three have been missed.

## Loaded files

A batch of a file comes with a *record* of how many of the file's rows are then loaded, with hashes of their bytes and values. The node stores the record under its hash, and makes that hash the content of the batch's idempotency key.
So a record counts exactly if the ledger has its key, in a version that no `RESTORE` has undone. The committer refuses a batch that follows an undone one.

A file's keys are numbered along a *trail*, so of two loads only one commits the next batch. *Bookmarks* under hashes of the file's contents, first row and name lead to the trail, and are checked against the ledger when they are read.
Before such a key is sealed into a run, which expires, the committer copies it to a *receipt*, which does not.

A repair that loses a data file cannot tell of which batches its rows were. It adds their number and times to one object under `loads/`, and a load then looks in the table for its file's rows of those times.

## Looking up keys

The newest idempotency keys are in the ledger's state. Every hundred versions the committer seals them into a sorted *run*, and merges runs up to 65,536 keys.
Runs are cut by time, so they expire whole, and any of them may hold a given key. A day of 300 writes a second makes 400.

Once there are 131,072 keys in runs, [upkeep](../../docs/upkeep.md) keeps an *index* of them: the first four bytes of each key's hash, with its place in its run, in order of hash.
It has at most two *segments*, a large one and a small one for the newer runs. They are cut into blocks of about 2 KB with a checksum each, and a hash says which block to read.

| who looks | reads |
| --- | --- |
| a committer that has just stepped in | the list of segments, up to 512 KB of the runs that are not yet in one, and two blocks for each key |
| a committer that has been at it for some minutes | nothing, since it has loaded four bytes of every key in the background |
| any of them, when those four bytes match | the record in the run, which alone says that a key was used |

The index decides nothing. A segment names the runs that it covers, neither ever changes, and every run that the ledger lists and no segment covers is read directly.
So an index that is behind, damaged or missing makes a takeover slow, and no more. It is not backed up or checked, and is made again from the runs.

## When the store is slow

A node calls the store slow when most of its last 15 small reads took over half a second, or most of those under way already have.
Four reads in a row of under a quarter of a second end that. None of what it then does bears on safety.

- It sends a second copy of a request only after three times the current wait.
- Reads for jobs and shuffles give way: 32 are under way at a time at half a second, 8 at one second, and 2 from two seconds on. A node and its query worker each have half of that while the other is reading too.
  Heartbeats, commit requests, versions and the reads of data files are not held back.
- Polls, and the patience of those who would step in for a committer or a task, stretch with the wait.

A store that turns away three requests in ten with `SlowDown` or 429 counts as slow too. The reads of queries, jobs and polls then leave one by one, at a rate that rises with each
request that the store takes and falls with each that it does not, down to 20 a second. None waits over 5 s for its turn. Writes, heartbeats and second attempts do not wait.
The limit ends once the store takes nearly all, or has turned none away for 3 s. Early copies come back 10 s after the last refusal.

So queries slow down, and in the end get 429, while writes go on.

## When a key is busy

Cloudflare's R2 takes one write a second to a key, and answers 429 to the rest. A node treats that answer according to what it was writing.

- **A slot** is read, as after any refusal. The losers of a race thus learn of it in one round trip, and not one a second.
- **A hint** is sent once more, 1.1 s later, and is then left to whoever keeps the key busy. So the hint of the catalog, of the settings or of a floor
  may be an entry or two behind after a burst of changes, and a loss of those entries would [go unnoticed](damage.md#which-losses-are-noticed).
- **Anything else** is sent again until it is taken.

## Rebuilding the floors

If the last entry of `floors/_swarm` is damaged or lost, slots may have been deleted under it, and nobody knows how many. Whoever finds
that, a node or `apiary repair`, writes the next entry and marks it `rebuilt`. A listing may be from before any of those deletions, so no step relies on one.

- **The settings** are never deleted, so their last slot is found by GET.
- **The roster and the board** jump. Their floors go to 2^32 times the slot of the new entry, which is beyond any slot that they have used,
  and the best copy that can be found is put there. If it is out of date, nodes announce themselves and post their jobs again.
- **A lease's** floor is the newest slot that a listing shows, and may be too low. A fencer may then take a deleted slot for the head. L1 holds all the same:
  1. A holder reads every entry, after each heartbeat and before that heartbeat grants a hold. It gives its lease up if an entry is damaged, is a repair's stand-in for
     a lost one, or has a lower floor for it than an earlier entry had. So if the floor is too low, the lease gains no holding after the rebuilding.
  2. Each heartbeat says how far its holder has read. One that has read past the rebuilt entry proves that the floor was high enough, and the fencing is as usual.
  3. With any other heartbeat, or none, the fencer closes every table in the catalog. That covers all that the node held before the rebuilding, and by 1 it holds nothing more.

Two things are left. Tasks and pins cannot be closed or found without their heartbeat, as when [that is damaged](damage.md#holdings-that-a-heartbeat-hides).
A holder that had not read an entry which is *lost*, and not damaged, meets the loss only at its next look past the end, within 15 minutes, and L1 is not promised
for a table that was created in that time.

## What is not promised

- A write that timed out or got a 503 may be committed later. Send it again with the same key.
- Writes that are under way at the same time are committed in no particular order.
- The keys of row batches belong to one table. After DROP and CREATE they are new again. The ids of SQL
  statements outlive the table.
- A batch that was refused can be sent again under its key once the table suits it. So the refusal of one copy says nothing of
  another copy whose outcome is unknown.
- The committer holds 4 bytes for each remembered key: 10 MB for a day of 30 writes a second, and at most 128 MiB. Beyond 33 million keys it
  goes on reading the index, which costs each keyed write two GETs and a round trip.
- A bucket can have at most 10,000 tables. Once it has had that many names, each new one has a node read ledgers to find the dropped ones, which is slow.
