# When the store gives wrong answers

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

The [protocol](../../docs/internals/protocol.md) assumes a store that keeps what it has acknowledged. This page says what a node does when that
fails: when an object is damaged or lost, or when a 404 does not mean what it seems to.

## What your store must do

**It must have written an object to stable storage before it acknowledges the PUT.** Apiary acknowledges a write as soon as the store
has, and keeps no other copy. It can notice most losses, as set out below, but it cannot undo them.

| store | does it? |
| --- | --- |
| a local directory | Yes. Each object and the folders above it are synced before it is acknowledged, or shown to a reader. |
| Amazon S3, and other hosted stores | They document that they do. |
| MinIO | It opens each file for synchronous writing. But with drives away it can say that objects are missing, and let them be replaced. Stop the nodes until its drives are back. |
| versitygw on a file system | **No**, unless that file system is mounted with `-o sync`. Otherwise a power cut on its machine can lose or empty whatever was written in about the last half minute, in any order. |
| SeaweedFS | **No.** It made six syncs for 100 writes. |

Keep data only on a store that syncs. If one that does not has lost power, start the nodes that were writing, with their `--cache-dir`, and then run [`apiary check`](recovery.md#checking).

## Two winners

Some stores make put-if-absent atomic only within one gateway. Two nodes can then both commit the same version, and one's rows are lost. A node's
probe at its start goes through one gateway and cannot see that, so nodes also race each other: neighbours in the roster claim the same 40 keys at the
same instants, when they first meet and again each week. In a large swarm about 16 pairs do, and in a small one each pair races several times: twice in the first minute, and then every ten minutes. Passing does not prove a store right, least of all over links with much jitter.

**All writing stops** if two nodes win one of those keys, or if a node finds that two versions with the same number were drafted within 2 s of each other and both stored.
The node records that in the bucket's settings, and the others hear of it within a heartbeat. Writes then get 503 with a message that names the store, upkeep
stops, and queries go on. To recover:

## Replies that are not the store's

A router, a login portal or a gateway may answer in the store's place. Each reply must therefore show that it is the store's. Any other is an outage, and nothing in it is believed.

| reply | must have |
| --- | --- |
| an object, or part of one | Last-Modified, and either an `x-amz-` header or an ETag of S3's form. It is not HTML. |
| to a PUT | No body, and either an `x-amz-` header or the MD5 of what was sent as its ETag. |
| to a listing or a deletion | S3's XML for it, to its end. |
| an error | S3's XML for it. A refused claim needs none, since the slot is then read. |

A header that the request itself had does not count. Redirects are not followed, so `AWS_ENDPOINT_URL` must name the store itself. A reply with an `Age` comes from a cache, and is not believed.
The time is taken only from the store's replies, and a `Date` is ignored if the store could not have accepted the request at that time.
These rules are against accidents. Against somebody who forges replies on purpose, use `https`.

## Empty slots

Only the store's own error `NoSuchKey` counts as an empty slot. Any other 404 is an outage, to which a node answers 503 and from which
it recovers by itself. That covers a gateway's "404 page not found", a bucket that does not exist, and an access key that
was rotated. A node never sends HEAD, because the 404 to that has no body; it asks for one byte instead. In a directory, a missing file
is an empty slot only while the directory's `.staging` folder is there.

A bucket that was **emptied or replaced** says `NoSuchKey` in good faith. So the first entry of the settings holds a random id. A node looks at it whenever
something that it has read is gone, and before it says that a table has never existed. An idle node looks back at its own heartbeats,
at most every 20 s. If the bucket is not the one that it joined, the node answers 503 and writes nothing more. When the bucket comes back,
the node restarts itself, since it may have learnt things from the wrong one. To use a new bucket, restart the nodes.

A node that has a [`--bucket-id`](../../docs/cli.md#apiary-bucket-id), as the service in `deploy/` does, never begins a bucket. It waits, with 503, until its own is there.
Any other node that *starts* on an empty directory waits, with 503, if it has served a bucket there before, or if `/etc/fstab` or a mount unit of systemd that is enabled and not masked puts the directory on a disk that is not mounted.
The first is noted in `served-directories` in its `--cache-dir`. Remove that file to begin a new bucket in the same place. To overrule the second, make the folder `.staging` in the directory.
A bucket on a disk of its own is also noted, with its mount point, in `apiary/served-disks` under `$XDG_STATE_HOME` or `~/.local/state`. That needs no `--cache-dir`, and holds a node up only while the directory is empty and on another disk.

## Checksums

An object's checksum is verified before its bytes are decompressed, decoded or used. A read that fails it is made again, since the reply may have been garbled on its way.
Only the lengths and offsets that say which bytes a checksum covers are read first. A node that reads just the latest changes of a long roster verifies the list that results, by its digest.

| object | checksum |
| --- | --- |
| everything in JSON: versions, entries of chains, hints, jobs, and what is inside a commit request | A CRC-32 of the key and the bytes, spelt in 32 spaces and tabs at the start. JSON parsers skip them, so Delta readers are not disturbed. |
| a commit request | Also a CRC-32 of its compressed bytes, in a skippable zstd frame before them. |
| a run of keys | One for its prefixes, at the end of its name, and one for each record. |
| a segment of the index of keys | One for each block, which also covers where the block belongs. |
| a manifest of files | Its name is its hash. The manifest list has the checksum of a hint. |
| checkpoints, the indexes of packs, the outputs of tasks | One for the whole object, or for each frame of an output. A checkpoint also names its own key. |
| data files, summaries, packs and kept partial results | One for each column chunk and one for the footer, in the footer. A file of over 256 KiB also has one for each page. The ledger has one for each whole data file and summary, and for the footer of a large one, and the index of packs has one for each part. So a query also notices the bytes of another sound file. A large file of the first release is read whole for that. A footer without them is damaged. |

Versions, entries and runs that the first release wrote have no checksum, and are accepted. Damage to those is noticed only if it leaves them
malformed. Its hints are ignored. A writer that is far behind and has no usable head hint loads the table's state instead.

## What damage costs

This is for a flipped bit, an emptied object and a lost one alike. A node that has already read the object may go on answering, rightly, from its memory.

| object | what happens |
| --- | --- |
| hints, notices, probes, summaries, copies by series, packs, kept partial results, manifests | They are done without, and written again in time. A summary is computed from its file by the node that misses it, in a query or while packing; one that another build or another definition of the table made comes back only when its file is rewritten. |
| a checkpoint | The versions are read instead. The one at the floor has none before it, so that is an error for whoever needs it. |
| a version | An error, unless a later checkpoint leads past it. A node that opens the table reads at least the last 16 versions. Those that a node [skips](protocol.md#finding-the-head) it does not need, and `apiary check` finds damage to them. The table's other readers and writers get the same error; other tables go on. |
| a data file | An error for the queries that read it. |
| a run of keys | An error for the writes with a key that it is needed for, which are neither applied nor doubled. Other writes go on. Upkeep then makes the run again within seconds, if its keys are still in the ledger's history or in the runs that were merged into it. |
| the index of keys | The runs are read instead. Whoever meets a damaged segment strikes it off the list, and upkeep indexes its runs again after the table's next version. |
| a commit request | The committer refuses that commit request alone, as it does one that has a good checksum and cannot be applied. Its writer sends the request again, and reports the damage after the third refusal. What does not even begin like a commit request is refused only once a listing shows that it is there. One that is lost is committed from its writer's memory. |
| a heartbeat | It is taken to be like the one before it, and to name every table in the catalog, so a fencing closes them all. A live node may be fenced, and rejoins. See [what is not promised](#holdings-that-a-heartbeat-hides). |
| a roster, a board | Nodes announce themselves again, and post their jobs again. If the last entry is lost, a node that starts then may go unseen by the others until the chain next changes. |
| the swarm's floors | They are [rebuilt](protocol.md#rebuilding-the-floors) in the next entry. Nodes that had not read the damaged one rejoin under new ids, as may others if listings are stale, and a job that was open gets an error. |
| the catalog, the settings, a table's floor | Each entry is the whole state, so only the last matters. Damage to that is an error for those who need it. Without the settings a node does not start. |
| a job, a task's chain, a task's output, a job's end, the versions that it was answered with | An error for that query. Under a new id it runs afresh. A lost job is put back from its copy. If a task's result is lost, the query runs again by itself. |
| a statement's slot | An error for the statement with that id. |

## Which losses are noticed

Damage leaves something to check, but a lost object looks like one that was never written. Data files, runs of keys and outputs are named
by other objects, so their loss is always noticed. A lost version is noticed if any of these contradicts the empty slot:

| the loss | is noticed by | when |
| --- | --- | --- |
| one version, with the next one there | every node, which asks for the next one too | at once |
| up to four versions, with the next one there | every query, and whoever begins to write, which ask for that many more | at once |
| any number of versions, with later ones there | the same, by a listing | at once, or if listings are slow or stale, only through the head hint or by a later query |
| any versions before the one that the head hint names, the last ones included | every node | at once for a query or when it begins to write, and otherwise within 1 s |
| any version that a node has read or written | that node | at once |
| the last version that a node acknowledged before it stopped | that node, by a note in its `--cache-dir` | as it starts |
| a version that was written again after it was lost | whoever reads across it, since each version names the one that it was built on | at once |

No node writes into a loss that it has noticed. A committer looks for one once a second, and does not claim a version on a look that is old enough
for another to have taken over. A writer acknowledges nothing that stands on a lost version.

A node that finds a version gone logs that, and leaves the hint `hints/<t>/lost`, by which `apiary check` finds the loss too. The notes in `--cache-dir` cover the 256 tables that
the node wrote last. Each is written just after the acknowledgement, and synced within 5 s.

The catalog, the settings and the floors each have a hint that names their last slot. A loss there is noticed if that hint survives, or if a later
entry is within five slots. The swarm's floors also name the last entry of the settings.

**What cannot be noticed:**

- The last versions of a ledger, if the head hint was lost or set back with them and every node that saw them has been restarted without its note. The bucket is then exactly
  as it was a little earlier. The head hint is written up to a second after a version, and may be one version behind. The same goes for the last entry of another chain, with its hint.
- A hole of five or more versions, by a node that was reading the table just before it, until a listing or the head hint shows what lies beyond. That node answers from the version before the hole.
  A listing is awaited for a quarter of a second and four round trips, and serves later queries for four times as long as it took.
- A lost slot of a statement that was sent to a table that had never existed. If it is sent again once there is such a table, it runs.
- A query's `job`, `answered` or `kept`, if it is lost together with its copy. Sent again with its id, the query is answered afresh, which may give other rows.
- A bucket that goes away and comes back between two requests of one query, or that is replaced by a copy of itself or by a bucket of the first release.
  A copy that is behind is taken for a loss. So stop the nodes before you restore a bucket in place.

## Holdings that a heartbeat hides

If a node's last heartbeat is damaged, [L1](../../docs/internals/protocol.md#why-the-promises-hold) still holds, because the node is shut out of every table. It
does not expire until the catalog and each of those ledgers can be read. Tasks and pins cannot be listed in that way. So if that heartbeat was the first to name one:

- The fencing does not close the task's chain, and the expired node may still record its result there.
- The pin is not seen until the node's next heartbeat, so the files of that version may be collected. The query that needs them then gets an error.

A last heartbeat that is **lost** looks like one that was never written, and the fence takes its slot. What it alone named is not closed, tables included. So
L1 is not promised for those tables: the expired node can still commit to them until it learns of the fence. Each such write is still whole, counts once, and survives if it is acknowledged.

## What it costs

These checks add no round trip to a warm query or write, unless the table moves on under it. On a link with a long tail, it does wait for the slowest of more requests. They add six GETs and a LIST for each table of a query, and one GET to a write and to an idle heartbeat.
A committer makes three a second for them. [The journal](../trusting-the-store.md) has the measurements.

## Tests

`crates/apiary/tests/damage` flips, empties and deletes every kind of key in [protocol.md](protocol.md#keys) and [jobs.md](jobs.md#the-keys), under real nodes
that have read it and that have not. It fails if those pages gain a kind for which it has no verdict. `crates/table/tests/ledger/damage.rs` has the holes, and
[the simulation's vandal](simulation.md#the-vandal) does all of it under load.
