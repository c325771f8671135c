# Glossary

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

The last column has the spelling that the bucket's keys, stored JSON, `EXPLAIN` or older journal entries use, where it differs.

## Coordination

| term | meaning | also spelt |
| --- | --- | --- |
| bucket | The object store, or the part of it under one prefix. Nodes share nothing else. A *time bucket* is an interval such as an hour. | |
| node | One run of `apiary node`. A restarted node has a new id. | |
| board | The computer on which a node runs. | |
| site | A group of boards that share a link to the store, such as a shed. | |
| forwarder | One run of `apiary forward`: a client that keeps batches in its *spool* on disk, and sends them on in *parcels*. | |
| swarm | All the nodes of one bucket. | |
| slot | A key that is written with put-if-absent, so that one writer wins it. Every decision is a slot. | |
| claim | To try to write a slot. In a task's chain, a *claim* is the entry that starts an attempt. | |
| land | Said of a PUT that has taken effect in the store, whether or not its reply has arrived. | |
| chain | Slots numbered 0, 1, 2 and so on, each written only after the one before. | |
| floor | The oldest slot of a chain that is kept. It is raised before older slots are deleted. | |
| trim | To raise a chain's floor and delete the slots below it. | |
| stale write | A late write that fills a deleted slot again. It lies below the floor, so readers ignore it. | ghost |
| damage | An object that is missing or unreadable though it should be there. Unlike an outage, waiting does not mend it. | |
| hint | An object that is simply overwritten. Losing one costs time, and never an answer. | |
| lease | A node's chain of heartbeats, or *beats*. It has *expired* once the node has been fenced, and not merely when its time has run out. | |
| holding | A chain that a heartbeat names, and that the node may therefore write to. A *hold* is the guard that keeps it named. | |
| fence | To fill every slot that a silent node would write next, so that the store refuses whatever it sends later. | |
| watcher | A node that polls another's lease, and fences it if it falls silent. | |
| rest | Said of three things: an idle node that seldom retries a failed heartbeat, an unused write queue that the committer has stopped polling, and a slow node that is left out of jobs for a while. | |
| roster | The list of nodes. It reports what the leases decided. | |
| build | A hash of the program's source. Only nodes of one build share a job. | |
| format | The version of what is stored in the bucket. | |
| sweep | The deletion of old heartbeats, rosters and jobs. | |
| backpressure | Holding back optional requests while the store is slow. | strain |

## Tables

| term | meaning | also spelt |
| --- | --- | --- |
| ledger | A table's Delta log: the chain of its versions. | |
| head | The newest version of a ledger. | |
| state | What a ledger's versions add up to: the definition, live files, write queues' positions, idempotency keys and watermark. | |
| stamp | The committer and the time of a version. The next version repeats it, so that a fork can be noticed. | |
| hole | A slot of a ledger that is empty because the store has lost its version. | |
| witness | Evidence that an empty slot is a hole and not the end, such as a later version or the head hint. In a scan, the callback that reports what it read. | |
| thorough | Said of a reader that asks every witness, because it will answer a client or write the next version. | |
| snapshot check (doubt) | The check of a snapshot against the floor and the witnesses, which runs beside the query. It *passes* if the snapshot is valid. | |
| snapshot | A table's files and schema at one version. | |
| commit request | What a writer leaves in the bucket to be committed. | ticket |
| write queue | One node's chain of commit requests for one table. | lane |
| bundle | One object with a node's commit requests for several tables. | |
| committer | The writer that, for now, gathers everybody's commit requests into the next version. It is not elected. To *carry* is to act as the committer, and a *stint* is one spell of that. | carrier |
| step in | To take over as the committer, or to start an attempt at another node's task. | |
| draft | The next version, while the committer decides the requests in it. | |
| follower | The part of a writer that reads new versions to find its commit results. It is not a replica. | |
| rewrite | Of a table: a request that replaces data files, as compaction and `DELETE` do. Of a plan: an optimisation that is given up if it fails. | |
| commit result | The entry in a version that says what became of a commit request. | receipt |
| head hint | A hint that gives a recent version, the schema, and the position of each write queue. | outline |
| manifest | An object with the ledger's entries for up to 1,024 files. A *stage's* manifest lists its tasks' results. | |
| manifest list | A hint that holds a recent snapshot, as the names of manifests and the changes since. | |
| old manifest | One beyond the newest 20,480 files. A node knows only its *header* until it needs the entries, and until then its snapshot is *partial*. | |
| wake-up hint | A hint that tells the committer which write queue to read. To *wake* the committer is to write one. Some comments say *ring*. | bell |
| compact header | The first bytes of an object, which are all that most of its readers need. | brief |
| base version | The next version, as a writer knew it when it uploaded something. | basis |
| watermark | The lowest base version that the ledger still admits. A dead file below it can be deleted. | horizon, condemn |
| pin | A promise, in a heartbeat, that keeps a version's files from being deleted. | |
| collection | The deletion of files and versions that nothing needs. | |
| idempotency key | A client's name for a batch, by which a retry counts once. A *primary key* names a row. | |
| run of keys | An immutable, sorted file of used idempotency keys. To *seal* keys is to write them to one. | |
| reminder | An extra idempotency key, which marks a version whose keys must be kept for a day because one is a statement's. | |
| series | The rows of one sensor, as the table's `series` columns identify it. | |
| materialized view | A view that still counts the rows that have expired from its table. | |
| figures | The counts, sums and extremes that a materialized view stores of those rows. | |
| upkeep | Background work on a table: compaction, retention, collection and packing. | |
| upkeep owner | The node that does, or *tends*, a table's upkeep for now. | steward |
| tidy | Said of a table that has no upkeep left to do. | |

## Queries

| term | meaning | also spelt |
| --- | --- | --- |
| summary | A rollup, a histogram or the latest rows of one data file. | |
| rollup | Counts, sums and extremes by time bucket and series. One of its rows is a *cell*. | |
| granularity | The length of a rollup's time buckets. | grain |
| ragged | Said of a time bucket that a query covers only in part. | |
| band | A range of a column's values that a wide gap sets apart, such as an error code. | |
| pack | The summaries of several files, merged. | |
| open pack | A pack that stands for the young end of a table, and is made again as that grows. | |
| cumulative pack | An open pack of a table's whole history so far, with only the latest rows and the totals of each series. | |
| closed pack | An old pack whose members are listed in an object of their own, and not in the index. | |
| stand-in, fold | A stand-in is one entry for all the files of a closed pack. A table's fold has its stand-ins, and the entries of its other old files. | |
| shard | The part of a pack's large summary that has one range of series. It is an object of its own. | |
| page filter | The fingerprints of the values that one page has in a series column. | |
| copy by series | A second, packed copy of a data file's rows, in order of series. It can be made again. | |
| share | A range of the hashes of series. In the proof, the factor by which a task takes over the checksums of an output that it reads in part. | |
| tile | One share of the series for one day: the unit that is placed on a node's disk, or *card*. | |
| run | Neighbouring rows that have the same value in a column, as one series' rows do. | |
| bulk transfer | A read or an upload that slows down when it delays other requests. | |
| query worker | The process of a node that plans and runs SQL. It never commits. | |
| admission class | A queue in which statements wait for their turn on a node. | lane |
| fast path | The admission class in which a new statement gets a short try while the node is busy. | express lane |
| grant | The memory that one query may use. | |
| job | Work that is shared among nodes. It has *stages*, and a stage has *tasks*. | |
| job board | The chain that lists the open jobs. | board |
| query spec | What a job carries so that every node makes the same plan. | recipe |
| participant set | The nodes that a job concerns. | circle |
| on call | Said of the nodes of a large swarm that poll for jobs often. | |
| task permit | A node's room to run one task. | seat |
| owner | The node that is first in line for a task. A *holder* is any node that is running an attempt at it. | |
| late task | One that has not ended well after most of its peers. The node that waits for it *races* it. | straggler |
| eased | Said of a slow node that reads a small share of each scan for a while, and keeps its tiles. | |
| forsaken | Said of a job that no client waits for. It goes last. | |
| stand-by | A node that starts a speculative attempt at a task if the first is late. | |
| adopt | To become a stand-by for a task for which the node was not named. | |
| hand back | To end an attempt without counting it against the task. | |
| quarantine | Running a task in a child process, because three nodes have died while running it. | |
| deal | Which task of a stage reads each tile, or each piece of a file. The job carries it. | |
| descriptor | The small record of a task's output, with the checksums of the rows that it was made from. | |
| proof | The check that the checksums of a stage's outputs add up to those of the snapshot's files. | |
| last step | The part of a query that runs on the node that answers. | |
| seam | The instant at which one stretch of time, such as a tile's day, ends and the next begins. | |
| halo | The rows near a seam, which the tasks on both sides read so that a window can finish their own. | |
| boundary | The rows of a window that its task cannot finish even so, with those that their frames reach. | seam, in older journal entries |
