# Smaller details

These passages left the user's pages as of `bcca14fe`, or were shortened there. They are not kept up to date.

## sql.md: Memory, queues and limits

A node stays within `--memory`. Sorts, aggregates and joins spill to its disk. What cannot spill, such as an
enormous `array_agg`, a `median` [without a low-memory plan](queries.md#very-many-different-values), or `avg(x) OVER ()` of a large join, is refused with an error that says so.
Writing an answer down is counted too: one row that is too large as text gets 422, and an answer breaks off if clients that do not read theirs have filled the node.
A query that reads values of several megabytes uses fewer threads.

Statements are parsed, planned and run in a second process, the *query worker*, and `--memory` covers the two together. Heartbeats, commits and writes of rows do not depend on it.
Near the limit the cache in memory is emptied before any query is stopped. The worker ends rather than take the node past nine tenths of `--memory`, and the node starts another at once. The statement that was to blame is tried once more, alone,
and gets 422 only if it would not fit on an idle node. The others are run again without their clients noticing, but an answer that had begun to arrive breaks off, and can be asked for again.
A worker is also replaced if cancelled statements go on for 4 s of processor time, if it answers nothing for 30 s, or if it holds memory that the node needs for a write or for another query and that shrinking its cache does not free. The log says why each has ended.

Every query starts at once, and the threads go to whichever has had least of them so far, a few milliseconds at a time. So a
question's wait hardly depends on larger ones, whether they are this node's or tasks of the swarm. Where cores are scarce, those stand still for it, for up to 2 s at a time. Waiting earns priority too, so the largest still ends.
A client's long queries take turns on the threads with any that another client has sent since.

Memory is given out as queries need it. Only when it has run out, or more than eight new queries hold some of a nearly full node, is a query started again, after waiting for a *grant* of it. That is also
so for one that has run for 3 s while nine others run long. One that does not fit its grant is started again alone, and if writes or merges hold the
memory that it needs even then, the answer is 429 and not 422. A quarter of the memory for queries is never granted, so that small ones always find some.

At most 32 queries are in their first seconds, and eight at a time are handed to the swarm. In each queue, clients take turns by their address, and
whoever has least running goes first. A statement that finds no place is tried at once all the same, for 0.1 s of a processor, so a crowd holds up no light one.
A client that has no grant, and has waited 3 s for one, gets it from whoever holds several: their newest query that has sent no rows is started again.
A statement that needs memory which others have held for 15 s holds up nobody behind it.

A minute's wait is answered with 429, and so is a full queue, to whoever has most in it.
An HTTP statement that must run alone gets it after 5 s, if it waits for work that has run for 30 s and the node has peers that it can ask.
Once one has waited 2 s to start, and most other nodes have [nothing long](../../docs/running.md) to do, the HTTP statements that wait get 429 at once. One that is sent to the same node again waits its turn.

Only [its token](../../docs/running.md#limits-of-a-token) can limit how long a query runs. Closing the connection cancels it, unless [its id can be joined](../../docs/http.md#following-and-cancelling-a-query), and so does reading nothing
for a minute. A query whose client reads slowly makes way for those that wait for memory: it goes on without a grant if it needs little, and otherwise puts its rows on disk.
Costly functions and patterns look out for that every few rows, and refuse a single row that would cost too much.
Rows that are wide, or have long strings, are taken in smaller batches.

| limit | |
| --- | --- |
| text of a statement | 512 KiB |
| the texts and bytes of one row that is inserted | 8 MiB |
| words and signs between two commas | 4,096 (about 1,000 comparisons joined by `OR`; use `IN`) |
| nesting of brackets and subqueries | 50 |
| parsing, which a mistake inside many levels can make slow | 1 s of a processor, and 40 µs more for each word |
| a list or struct type | 2,048 parts, nested 32 deep |
| keys of a `CUBE` | 10 |
| `UNION`, `INTERSECT`, `EXCEPT` and `\|>` | 256 |
| values of a row such as `(a, b)` | 4,096 |
| tables and subqueries, counting a `WITH` query each time it is used | 512 |
| result of `\|\|`, `concat`, `repeat`, `lpad`, `range`, `array_repeat` and the like, for one batch of up to 8,192 rows | 32 MiB |
| what one row could take at worst in a pattern match, `replace`, `levenshtein`, `strpos`, `trim`, `string_to_array`, `to_char` or a set operation on arrays | 64 MiB, and a billion steps: a pattern of 256 KiB, or two strings of 32 KiB for `levenshtein`. For the steps, the text counts as 4 MiB at most |
| finding all the matches of a pattern in one row | 5 s of a processor |
| spilled to disk, for the whole node | 16 times `--memory`, and at least 16 GiB |

## http.md: Following and cancelling a query

`GET /v1/queries/{id}`, on any node, says how the query with that `query_id` stands. `DELETE` cancels it
unless it is over, and answers in the same way. Whoever is waiting for it then gets 409 `cancelled`. Both also take an `id` of [`system.queries`](../../docs/running.md), and then give no stages.
While a statement is listed there, the answer has its `seconds`, `progress` and `read_bytes`, and only its own token or an `admin` gets its text or may cancel it.

    {"id": "q", "statement": "SELECT ...", "node": "5c1f...", "local": false, "state": "running",
     "stages": [{"inputs": [], "tasks": [
        {"state": "done", "took_ms": 412, "ended_ms": 4630, "usage": {"computing_ms": 250, "disk_ms": 140, ...},
         "attempts": [{"node": "09be...", "state": "expired", "heard_ms": 380, "began_ms": 385},
                      {"node": "77a0...", "state": "won", "heard_ms": 410, "began_ms": 4100}]}]}]}

| of | `state` is |
| --- | --- |
| the query | `running`, `succeeded`, `failed` (with `failure`) or `cancelled` |
| a task | `waiting`, `running`, `done`, `failed`, or `skipped` if the query did without it |
| an attempt | `running`, `won`, `superseded`, `failed` or `handed_back` (with `reason`), or `expired` if its node was fenced or is presumed dead |

`heard_ms` is when an attempt's node learnt of the query, `began_ms` when it claimed the task, and `ended_ms` when the winner had its result. They count from the moment
at which the query was handed to the swarm. On a board whose clock is wrong they can be two seconds out. `usage` says where the winner's `took_ms` went:

| in `usage` | |
| --- | --- |
| `computing_ms` | on a processor |
| `awaiting_core_ms` | ready to compute, while other work had the threads or the cores |
| `disk_ms`, `fetching_ms`, `sending_ms` | with nothing to compute until the disk, or the store, had given or taken rows |
| `waiting_ms` | the rest: waiting for memory, the ledger, or parts that other nodes computed |
| `cpu_ms` | the processor time of all its threads together |
| `read_bytes`, `fetched_bytes` | of data files, and the part of those that came from the store |

Tasks of one query that run together on a node each show the work of both.

A query that was handed to the swarm goes on if its client or its node goes away. Sending the same id and SQL
to any node joins it, and gives the same rows of the same versions, or the same failure; to ask afresh, use a
new id. The files that this may need are kept for as long as the job can be joined. The same id with other SQL is refused. During an [upgrade](../../docs/upgrades.md), a node of another build runs the query again, on the same versions. A query without an id is cancelled when its client hangs up.

An `INSERT`, `UPDATE` or `DELETE` is `succeeded` once it is committed, and not before, and a cancel that answers `cancelled` has barred its commit. One whose node went away
before the commit is `failed`, with a message that says to send it again under the same id. One that was cancelled stays `cancelled`, and gets 409 `cancelled` if it is sent again.

A query that stays on one node is `local`, and is shown as one task. Other nodes know of it only once it has
run for 0.3 s. Sent again after its answer, it runs again, and only its own node keeps its id from a write. With an id, it looks before its first row whether a job has got that id meanwhile, which takes a round trip to the store. [jobs.md](../../docs/internals/jobs.md) says how all this works.

If such a query has an id and has run for 3 s, it goes on for 30 s after its client hangs up, and for as long as the id is awaited at any node. That node runs the query too, in case the first is stuck,
and gives whichever answer comes first. So the answer may be of the versions at the id's first sending.

### Long writes

A `DELETE`, `UPDATE`, `RESTORE` or `ALTER TABLE` that has an id, and has run for 2 s, goes on for 30 s after its client hangs up. Send it again, to any node, and it goes on for as long as you wait.
It is committed only while a client waits for it, or did a few seconds ago.

The node that you join leaves the work to the first for as long as that has been at it, up to a minute, or until it has been silent for 6 s. It then tries too, and the id is applied once.

## http.md: Health

**Send traffic by `/healthz`, and restart by `/livez`.** A node that has lost its store is of no use to clients, but restarting it cures nothing,
and in an outage it would be every node at once.

`/healthz` is 503 while the node starts or leaves, and within 60 s of the store ceasing to take its writes or to answer its reads, whatever `--heartbeat` is.
So it is once a heartbeat has been failing for 15 s. The message says why, and it is 200 again a few seconds after the store is back. `/ping` answers alike.

    {"error": {"code": "unavailable", "message": "this node has been trying to heartbeat for 21 s, and the store denied access ..."}}

A node goes by the requests that it makes anyway. If it is asked and has not written for 42 s, it brings its next heartbeat forward; after 50 s the answer
waits for that, for 3 s at most. So asking costs nothing on a node that takes writes, or in a swarm of up to 160. On an idle node of a larger swarm it costs up to 33 cents a
month, however often it is asked.

## http.md: The bill

    {"nodes": 700, "nodes_reporting": 700, "provisional": false,
     "dollars": {"requests": 414.83, "transfer": 32.66, "storage": 3.45, "total": 450.94},
     "stored_bytes": 150000000000,
     "swarm": {"dollars": 414.83, "gets": 907200000, "puts": 10368000, "lists": 21600, "deletes": 2160,
               "bytes_read": 362880000000, "bytes_written": 2073600000},
     "this_node": {"dollars": 0.6, ...}}

The prices are S3's: $5 a million for PUT and LIST and $0.40 for GET, failures included; $0.09 a GB downloaded; and $0.023 for a GB that is kept for a month.
The `dollars` of `swarm` and `this_node` are for requests alone. Downloads are the bytes of objects, without listings, errors and headers, so the store will count somewhat more.

Each node projects all the requests and bytes of its last day, or of its life if that is shorter, to 30 days, and states that in its heartbeats.
So a first load is taken for the usual traffic until a day has passed. A node that is not a day old marks the bill `provisional`.

Nodes too young to say are taken to be like the rest. The sum reads every node's heartbeat, so it is kept for a second a node before it is made again.
`stored_bytes` comes from a listing of the whole bucket, which is kept for a minute for each thousand objects. It is `null` if the first listing takes over 3 s: ask again.

## running.md: What it costs

Nothing while all of a node's statements are brief. A node with long ones makes a PUT every two seconds and a GET every second, however many they are.
Reading the list takes one listing, and a GET for each such node.

## alerts.md: The cost

A swarm without alerts makes no request for them. An alert costs its query every period, and twice more every period plus 30 s. With a `key` and 10,000 rows or more, the query runs a second time for the key's values. It writes only when it has news.
On a lone node, a small query every minute [comes to about $0.35 a month](../alerts.md#what-it-costs); with three nodes or more, expect a little over twice that.

## install.md: What has been run

| package | how it was tried |
| --- | --- |
| the x86-64 tarball and .deb, and the wheel | The tests pack a program that is already built, install both into empty folders, and ask each a question through the wheel. The .deb was also installed, removed and purged with its scripts. |
| aarch64 | It was made once, with its emulated check. The packages take 50 MB. |
| `cargo install --git` | It was run once, on a local clone and with `--debug`. |

None has been installed on a real board, or under a running systemd.

## farm.md: The store

It must have an atomic put-if-absent (`If-None-Match: *`), and a read must see every write that was finished before it.
It must [have an object on disk](damage.md#what-your-store-must-do) before it acknowledges it. Listings may lag. Each node races writes against each other when it starts, and refuses a store that lets two win. That
catches a careless store, but cannot prove a careful one. Nodes also [race each other](damage.md#two-winners).

| store | has put-if-absent? | have we run it? | |
| --- | --- | --- | --- |
| versitygw 1.8.0 | yes | **yes**: every test and benchmark | **It does not sync**, so a power cut on its machine can lose acknowledged writes. Use it only on a file system that is mounted with `-o sync`. |
| a local directory | yes | **yes**: the demo and some tests | For nodes on one machine. Not on NFS. |
| SeaweedFS | yes | once, for 40 s | Not recommended: it does not sync each write, and stalls for seconds on a contended key. |
| s3s-fs | **no** | only raced, without Apiary | It let several racers win nearly every key. Do not use it. |
| Amazon S3 | by its documents | no | The bill is worked out at its prices. |
| Cloudflare R2 | by its documents | no, only [an imitation](../../docs/internals/lab.md) of its limit | It takes [one write a second to a key](protocol.md#when-a-key-is-busy). |
| MinIO | yes, but not in older releases | once, for 40 s, on one drive | With drives away it can say that objects are missing, and [let them be replaced](damage.md#what-your-store-must-do). |
| Scaleway, CoreWeave | by their documents | no | |
| Google Cloud Storage, Azure | not in S3's spelling | no | They have the condition in their own protocols, and Apiary speaks only S3's. |
| any other | ask its maker | no | A store can call itself compatible, accept the header, and ignore it. |

Choose one that [syncs each write](damage.md#what-your-store-must-do): a hosted store, or a directory for nodes on one machine.
On a store that we have not run, try `apiary demo --bucket s3://BUCKET/trial --exit` and then `apiary check` first.

Give the nodes a key with [the least policy](../../docs/access.md#the-bucket). Turn off versioning for the prefix, or every
heartbeat and deleted row is kept for ever; [`apiary doctor`](../../docs/cli.md#apiary-doctor) checks that. Set no rule that expires objects or moves them to cold storage: the swarm
[deletes what it no longer needs](../../docs/internals/collection.md).

Before the first board starts, make some [tokens](../../docs/access.md), from any machine that has the key:

    export APIARY_BUCKET=s3://farm/apiary AWS_ACCESS_KEY_ID=... AWS_SECRET_ACCESS_KEY=... AWS_REGION=...
    apiary token create ops --scope admin
    apiary token create shed-7 --scope write
    apiary bucket-id

## sql.md: other passages

[Every function, operator, cast, frame and clause](../../crates/query/tests/engine/verdicts/README.md) is tested beside both. Where DataFusion departs from
them, a module of `crates/dialect/src` steers round it, and opens with the SQL that would fail. For example:

- `INTERSECT ALL` and `EXCEPT ALL` count the copies of a row.
- NULLs are treated rightly by a `NOT IN (subquery)` that is correlated or under an `OR`, by two `IN` lists of one value, and by a
  correlated total with a `HAVING`.
- -0.0 is 0.0 to `DISTINCT` aggregates, `ORDER BY`, the keys of a window, `IN`, `nullif` and `CASE`, and within arrays.
- A cast that rounds or gives NULL is compared as it comes out: `CAST(1.25 AS INT) = 1`.
- Joins on `IS NOT DISTINCT FROM` and on `=` each keep their own rule for NULL when they are mixed.
- A `CASE`, or an aggregate's `FILTER`, keeps out the rows on which a division, a cast or a logarithm would fail. So do the other operands of an `AND` or an `OR`, except that a condition on one table alone may be tested before a join. Within a correlated subquery they guard only what depends on the outer row.
- `VALUES` within the query of an `INSERT` keep their own types.

## http.md: other passages

Answers stream. One that fails after its first rows have left ends with a broken connection, so it cannot be taken for
a whole one. In HTTP/1.0, which has no chunks, that is a reset, even if the node is killed. CSV that fails ends within a quote, unless its node dies, and only whole CSV ends in a line feed. Behind a proxy that hides a reset, check for that, or ask for gzip, JSON or Arrow, which have end markers. A client that takes nothing for two minutes is cut off.
While a quarter of a node's `--memory` is text that clients have yet to take, a new long answer waits two seconds for room, and then fails as overloaded (429).

## cli.md: other passages

| the file | then |
| --- | --- |
| is CSV or NDJSON, and has grown | Only its new rows are added, so a logger's file can be loaded again and again. What is written during a load is left for the next. |
| has been saved anew under its name, with other line ends, title, delimiter or spelling | The same. With a primary key, all its rows are sent again. |
| has a last line without its ending | If the file grows within half a second, that line is left for the next load. Otherwise it is loaded, with a warning. If it turns out to have been half written, the next load replaces its row, provided that the file is at the same path of the same machine and has a whole row before that line. Otherwise it could be another file, so the load stores nothing and asks for `--replace-half-line` or `--again`. A file at another path that shares only its first line is taken for another. Replacing the row takes an `admin` token, or with a primary key one that may replace values. |
| has the name and the first row of an earlier one, but other rows have been edited | It is refused, unless the table has a primary key. A Parquet or Arrow file that has grown counts as edited. |
| is new or has grown, but its new rows may overlap what a table without a primary key has | It is refused, and the first such row is named. Give `--keep-equal` if the rows are another sensor's, or `--only-new` to leave out those that the table has had, as of a log that has rolled over. |
| had rows of the times for which a repair has lost a data file | Those that the table lacks are sent again, if they have the number of that file's rows, and its least and greatest values. Otherwise some may have been deleted or changed on purpose, so each load adds only new rows and fails, until `--lost-rows send` or `--lost-rows leave` settles it. |

## farm.md: other passages

**Not tried:** a real board, and the service under a running systemd.
The unit passes `systemd-analyze verify`, scores 1.4
with `systemd-analyze security` (0 is best, 10 worst), and allows every system call that a node was seen to make.

Measured on a lone node, as the bytes that the kernel wrote for it:

| while it | it wrote |
| --- | --- |
| started, with an empty cache | 44 KiB |
| was idle for two minutes | nothing, and logged nothing |
| took 240 small batches, and answered 24 look-ups | nothing |
| took 5 million rows, and compacted them to 6.3 MiB | nothing |
| scanned those for the first time | 6.4 MiB, to its [cache](cache.md) |
| scanned them five times more | nothing |

## forward.md: other passages

On the lab's rural link, six hours of a shed (1.3 million lines) drain in 36 s, and three days in 7 minutes and 44 MiB. `crates/forward/benchmarks/outage.py` measures both, and runs the recipes through a cut.

## time-series.md: other passages

| sides | how it runs |
| --- | --- |
| the right is small | It is held in memory, and the left streams past it, unsorted. |
| the left is small | Its keys and times narrow the scan of the right, which is reduced to one row for each left time, unsorted. |
| both seem large | In the swarm, each board is as a rule [sent the right rows of its own hours](series-order.md#in-the-swarm). Otherwise both are shuffled by their keys. If the right then proves small it is held after all; if not, both are sorted, on disk if need be, and merged. Without keys nothing is shuffled: all threads share a right side of up to 48 MiB, and one thread merges a larger one. |

Constant keys and bounds on the left side's time apply to the right side too. The one row of each key from before the range comes from summaries.

## readers.md: other passages

- **Only read.** The table names a writer feature that only Apiary has, so other writers refuse it. Never run another
  tool's `VACUUM` there, or put a lifecycle rule on the prefix: Apiary [deletes what it can](../../docs/internals/collection.md) by itself.
  Some housekeeping ignores writer features, as delta-rs's `cleanup_metadata()` does. So the table's properties turn the cleaning of its log off,
  and set `delta.logRetentionDuration` and `delta.deletedFileRetentionDuration` to a century. A table of an earlier release gets them with its next version.
  The table does not have the feature `vacuumProtocolCheck`, since Polars and delta-rs's PyArrow engine refuse to read one that does.
- Checkpoints keep a tombstone for each file that was removed within the `history`: the newest 1,000, or as many as the table has files. A node that has [skipped ahead](protocol.md#finding-the-head) writes only those of the versions since.
- **Finish within the table's `history`**, a day by default. Another engine cannot pin a version, and after that its
  files may go. Time travel and streaming reads reach back just as far.
- A dropped table reads as an empty one with a placeholder column.

Spark is too large for the suite. It was checked once by hand with these versions and settings (the jars fetched by Maven),
on a table that had been compacted, deleted from, given a column and trimmed. It read the same rows, and refused to write.
That was before Apiary [encoded its own pages](../what-a-row-costs.md), which are still standard Parquet.

A row group that has a NaN in a column states no least or greatest value for it, so no engine skips it for `x > 1e300`. Files that an earlier release wrote do state them,
until they are rewritten, and other engines can miss their rows of NaN.

## access.md: other passages

- **A new token works at once**, on every node.
- **A revoked token works nowhere 60 s after `revoke` has succeeded**, and usually stops at each node's next heartbeat. A
  node that cannot reach the store for that long answers 503 to every token. Statements that were already running finish, unless they are [stopped](../../docs/running.md).
  If `revoke` fails, run it again.
- **From the first token on, everybody needs one**, on loopback too, from each node's next heartbeat. Revoking the last
  leaves the swarm shut.
- **Checking costs no request to the store** while a node beats at least once a minute. Idle nodes of a large swarm beat
  less often, and then make one GET a minute while they are being asked. A wrong token is refused after up to a second.
- **A node that cannot prove what the tokens are lets nobody in.** If their newest list is lost or damaged it does not start,
  and one that is running answers 503, naming the object.
- **Neither a reader nor a stranger can use up what writers need.** Read tokens have a quarter of the memory for requests. A node
  that has all the connections it can take (2,048 for HTTP, and fewer below 512 MiB, or with TLS below 1,280 MiB) closes a stranger's to make room, or a reader's if readers have more than half.
  An open Postgres connection loses its statements and cursors as soon as the node hears that its token is revoked.
- **A reader cannot bar a write.** The [`query_id`s](../../docs/http.md) of read tokens are kept apart from those of other tokens, and a read token cannot cancel a write.
- **The bucket holds only hashes**, and no token, store credential or private key is logged, at any `RUST_LOG`.
