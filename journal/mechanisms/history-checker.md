# The history checker

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`checker/` runs real nodes under load and faults, records what clients send and get back, and judges the record against [the promises](../../docs/internals/promises.md).
Its rules were written from the documents and the running program, without reading the implementation.

    cargo build --release && cargo xtask tools
    alias checker='target/tools/checker/bin/python -m checker'
    checker --nodes 8 --duration 60s --seed 1            what CI runs; about two minutes
    checker --full --nodes 12 --duration 10m --seed 1    every client, fault and rule
    checker --scenes mixtures --nodes 5 --duration 5m    column changes, restores, views and resends together
    checker --duration 10m --links rural --format-1 E253B37/apiary
    checker --scenes all --upgrade-from OLDER/apiary
    checker --scenarios all --at-once 8
    checker --recheck FOLDER                             judge an old record again
    checker --plant FOLDER                               plant 43 errors in the record of a full run
    target/tools/checker/bin/python -m unittest          each check, on doctored histories

It exits with 1 on a violation, and always keeps the record and the nodes' logs. If a fault, a client or a check itself breaks down, the rest is still played and judged,
and the run fails. Every server takes free ports, so runs can go side by side.

| part | what it is | in `cargo xtask test` |
| --- | --- | --- |
| [a run](#how-a-run-goes) | random faults under load, judged by the checks | one, of 60 s |
| [a full run](#a-full-run) | the same, with [the census](census.md) on the same nodes, and more kinds of fault | no |
| [scenes](#scenes) | one chosen fault under load, judged by the checks and by some of its own | no |
| [scenarios](scenarios.md) | 394 scripts, each of which compares what happened with what it expected | the 60 quick ones |

## How a run goes

Real nodes run in [the lab](../../docs/internals/lab.md). A third of them hand every query to the swarm, and a third none. The main table starts with
600,000 rows and a `history` of 10 s, and `--sweep` is 30 s. Clients write, resend, make mistakes, delete and ask; it gains a column on the way. A side table is altered, dropped and made again
under its writers. Another keeps rows and keys for 15 s, one is made by line protocol, and one never changes, and is asked of each
node that has just restarted, so that its disk is read.

A fault begins about every 3 s, and each round has every kind once. They overlap, except in every third round. Many aim at the
committer, or at a node that has just claimed a task. Three nodes in eight are always left well.

| of | faults |
| --- | --- |
| a node | killed; stopped; paused for 45 s; frozen with a version on its way; writes held and landing late, or their replies lost, with or without its death meanwhile; cut off in either direction or both |
| a site | killed; cut off |
| a disk | stalled; full; unwritable; corrupted; emptied, corrupted, or replaced by an old copy, across a restart |
| clocks | 1970 or 2036 from the start; jumps from 90 s to 50 years, either way |
| the store | `hostile` (stale listings, 503s, lost replies, late writes); `rural`; throttled; away in each of three ways |
| a gateway | four sorts of 404 that do not mean "no such key", for all of one node's requests, for its reads, or for its reads of one chain |
| hints | half of all hints, summaries, packs and partial results flipped, emptied or deleted at once |

The last two come about every 12 s, apart from the rounds. They, the stories, the overtaken lines, the keyed tables, the materialized view and the analysts are `--extras`, which can be `none` for a build that is too old for them.

Between faults the store is `near`, or `rural` with `--links rural`. With `--format-1` the nodes begin as that release. After 40 s of load one is killed and one paused, `apiary upgrade` runs,
and each is restarted as this build once it has exited. Lines, stories, the keyed tables, the materialized view and the faults begin after that.
Until then an older node may be fenced though it is not silent, and may answer 500 for a format that it does not understand.
The step counts against the 60 s, and other wordings of that error fail a check, so read such violations before blaming the build.

Then everything heals, and every client must get an outcome within two minutes. Each node takes a write and answers a census. All
are killed, delta-rs reads the table, and they start with empty disks and do both again. Then `apiary check` must pass, after `apiary repair` if hints were damaged. A *long* run, of five minutes or more, ends with three sorts of poison.

The seed fixes the order and details of faults, and each client's choices. It does not fix how real processes interleave, so a
failure is studied from its record and not by running it again.

## A full run

`--full` adds [the census's clients](census.md), gives the nodes 512 MiB and a `--sweep` of 45 s, and deals these faults too. A round then has 73 kinds, seven of them two or three times, and takes about four minutes.
Every stall of a disk lasts 45 s, clocks are also set right or 14 minutes off, and a node that had SIGTERM, like each of a killed site, returns with the same, an old, an empty or a corrupt disk.
`apiary check` must pass before the repair as well. A full run cannot also have `--packs`, which needs smaller nodes.

| of | more faults |
| --- | --- |
| a node | `long-pause` of up to 90 s; `flap`, killed twelve times as it starts; `stutter`; `blackout` of every node; `claimants`, in which two to six nodes in turn claim one task and are killed |
| its link | `dropped-requests`; `dropped-replies`; `very-late-writes`, by up to 120 s; `slow-replies`; `selective`, of one sort of request; `long-cut` of 72 s, while its `/healthz` is watched; `slow-deleter` |
| a moment | `aim-commit`, `aim-task` and ten more: one request lands late or is not answered, and its sender dies, freezes or stops heartbeating |
| a disk | `restart-foreign-disk`, with another node's; `disks-nicked` and `spill-corrupt`, by a bit in each file; `cache-deleted` |
| the store | `long-outage`; `store-restart`; `refusals`; `very-slow-store`; `stale-listings` of 60 s; `truncated-bodies`; `some-lost-replies`; `replays`; `conflicts` (409) |
| a gateway | `foreign-404`, now and then; a `web-page` with 200; a `redirect`; `gateway-date`, a 502 dated 1970 or ten years on; `no-last-modified` |
| the bucket | `old-hints`; versions `dated-1970`; `table-damaged` for 4 to 12 s; `garbled-reads` |
| the clients | a `lull` of 30 s |

| flag | effect |
| --- | --- |
| `--faults KIND,...` | Deals only these. `flipped-reads` is dealt in no other way: it flips bits in replies, and excuses a 500 but no wrong answer. |
| `--without KIND,...` | Leaves out faults, or [load of the census](census.md#what-can-be-left-out). It helps to tell new bugs from old; a check of the promises leaves nothing out. |
| `--upgrade-from PROGRAM` | The nodes begin as that build, and are replaced one by one while the faults go on. |
| `--directory` | The bucket is a directory. The proxy's faults then do nothing, and leases and fences are not judged. |

## How it is judged

Each row is a function of its batch's number, so the acknowledgements alone say what each version must hold. DuckDB answers every
query from that, at the version that the answer named. Apart from this, an observer follows each ledger in the store's own
directory, and counts each batch's rows in every file that a version adds or removes. The two must agree version by version. The
ledger is believed only about writes whose clients were not told the outcome or the version, and about when retention struck.

The 60 s count from a query's first attempt, so from before the failure, and a later join has 60 s of its own. They begin anew only when an outage or throttling ends, or
when a fault strikes the node at which the client is waiting; neither forgives a query that was late already. `hostile` and `rural` count as well. A client leaves a silent node
after 20 s, for one that no fault holds, and those 20 s count too.

The check takes the store for well unless a fault says otherwise. On a starved machine it may not be, so each run prints how long the
store itself took in its worst ten seconds. `--store-first`, which needs root, runs the store and its proxy at a niceness of -10,
since a real store has processors of its own. Without it they compete with the nodes as equals.

`the_run_proves_something` fails a run that had no compaction, summary, floor, fence, swarm query or the like, or in which an entry of a lease or a task could not be read.

## The hour on 100 nodes

    cargo build --release && cargo xtask tools
    TMPDIR=/large/disk target/tools/checker/bin/python -m checker --nodes 100 --duration 1h --seed 9301 --packs --store-first --out FOLDER 2>&1 | tee hour.log

| it needs | |
| --- | --- |
| processors | 32 cores that run nothing else. On fewer, late queries prove nothing. |
| root | For `--store-first`. It also lets disks be filled. |
| memory | About 40 GB: 25 for the nodes, and the rest for the clients and the judging. |
| disk | 25 GB under `TMPDIR`, and 1 GB for `FOLDER`. |
| time | Allow 100 minutes: a few to begin, 60 of faults, up to 25 for the audits and the poison, and about 10 to judge. |

The memory and the times are estimates from [smaller and earlier runs](../the-hour-on-a-machine-of-its-own.md). Nothing is printed until the end. The record is whole once `FOLDER` has `crashes.jsonl.gz`,
and `--recheck FOLDER` then judges it again. Do not put the run under `timeout`: what clients saw is saved only at the end.

## Stories

A story is a few statements on two tables of its own, one of which is sent twice under one id, with others in between that change what it would do.
`checker/stories.py` has 40. The second sending may follow an answer, or it may overtake the first, which is held up on a stalled link or at a node
that a fault holds, and goes on when the story is over. DuckDB runs each statement once, in the order in which its client learnt the outcome.
Every answer, and at the end each table's columns, option and rows, must agree with that.

## The keyed tables

Two tables have a primary key, and a third holds points without one. Twelve clients write to a moving window of two dozen keys, with rows, lines, `INSERT`, `UPDATE`, `DELETE` and transactions.
Some writes go to two nodes at once, some are sent again after their rows have been corrected or deleted, and some lines are held up while their halves overtake them.
Each write leaves its own number in the values that it sets, and each rise of a counter is listed beside the counter.

The observer notes the rows that each version gains and loses. The checker then looks for writes, among those that were open at the time, that give exactly those rows when applied in some order to the version before.
Every version must have such an explanation, no write may be needed for two, and each acknowledged write must be part of one or have had nothing to change.
A write whose rows are the same after its version as before passes if the version is shared, and acknowledged writes that no other version needs set them all back.
Lines that come again may put back a missing point whole, or fill the fields that one has not had since it was deleted, and may change nothing else. They must do both,
as far back as [a node looks for the deletion](../bugs/R14-points-are-mixed-up.md).
`the_keyed_writes_prove_something` fails a run in which no rows, points, counters or transactions were written.

## The analysts

They ask about a table of 138,000 readings that repeat as a probe's do, in three seasons, and a table of a dozen events. Meanwhile late batches arrive, rows are deleted from large files
and small, events come and go, and a column is added. Three nodes in four have `--keep-partials always`, since the tables are too small for `auto`. `checker/analyses.py` has the questions, and a run asks each once more after healing.
DuckDB answers each at the versions that were named; what it lacks, such as gap filling, counters and time weights, is spelt out for it in plain windows. Values are quarters, so
answers must be equal, except that means and the like may differ by 10⁻⁸, or by one part in 10¹¹.

Just before each question the same node is asked to `EXPLAIN` it, and that counts if it names the version that is then read. A long run and the scene `analyses` fail unless there were such answers
from histograms, from kept partial results and from windows in series order, and the proxy saw a partial result fetched. A plan is not proof that a query kept to it, so the checker was also
tried on [builds with planted bugs](../independent-checks.md#planted-bugs).

## Scenes

Some faults are too slow, too rare or too destructive to leave to chance. `--scenes` plays them, each on a small swarm of its own and `--at-once` at a time.
Each leaves a record that is judged by all the checks of a run, as well as by its own.

| scene | what happens |
| --- | --- |
| `frozen` | Under load, every story is told in six ways. In four, one node has all the first attempts, and is paused, is cut off from replies, or has its writes or its commit requests held. |
| `analyses` | Eight analysts have five nodes to themselves. Every 15 s or so a worker is killed, a disk corrupted, or half of the summaries and partial results damaged. |
| `mixtures` | [The keyed tables are altered, restored and read through views](#the-mixtures), for `--duration` without faults and as long again with random ones, on `--nodes`. |
| `gateways` | Under load, one node after another gets each sort of strange 404. |
| `health` | Five nodes, two of them under load, lose the store or their heartbeats for 70 s. Every node is asked how it is each second. |
| `*-claimants*`, `*-readers` | One node after another takes the same task and is killed: before its heartbeat lands, or as it reads its file. |
| `keys` | A table takes 145,000 keys. Old ones are sent again, with their own bodies and with others, while committers are killed or cut off and the index is damaged. |
| `poison` | The three sorts of poison, on 21 nodes. |
| `damage` | A swarm is killed with a commit request waiting and a job half done. For each shape of key in its bucket, and each harm, a copy is damaged, checked, used by a new node, repaired, and checked and used again. `--only` picks trials by name. Packs, notices, manifests and probes are not in that bucket. |
| `live-repair` | A version, a file or a run of keys is damaged under writers and readers, and repaired, while one node is frozen. |
| `backup` | Three backups and one plain copy are made under load. Each is restored or repaired, compared with the history, and sent old batches again. |
| `upgrade` | Six nodes of `--upgrade-from` are replaced one by one, under load. |
| `tags`, `bucket-names` | A misspelt tag reaches four sorts of declared table; a node is given seven mistyped buckets. |

## The mixtures

The keyed tables' clients work beside eleven more, and beside the table whose rows expire under a materialized view. All the checks of keyed tables apply, and those of `checker/mixture_checks.py`.

| clients | what they do | what must hold |
| --- | --- | --- |
| three that alter | They add, rename and drop spare columns, and change the counter's type. Half of the statements are sent again. | Each is the version that it names, and is refused only for a column that is missing or taken. A spare column holds no other column's value. |
| one that restores | It takes a table back by a few seconds. | The new version has the old one's rows and columns. No write that was undone is applied again. |
| three that use views | They read through a view with a `*`, a materialized view, and one that keeps being replaced. | The answer is the table's, at the version that it names. |
| four that transact | Each transaction copies its own row through a view to a second table, and may add a column or change a third. It goes to two nodes at once, again after a hang-up, and again much later. | It reaches all its tables once, or none. Once committed, it is never refused. |

No table is dropped or replaced, and no column that writers name is renamed.

## On a swarm that is already running

    python -m checker --nodes-at urls.txt --store-dir STORE/BUCKET/PREFIX --sweep 20m --duration 15m

As a guest the checker starts nothing and harms nothing. It makes tables whose names begin with `--table`, and follows their ledgers
in the store's directory, so it must run on the store's machine. It sends `APIARY_TOKEN`, if set. It knows neither the faults nor the store's requests, and so judges
only what clients saw: not the 60 s, leases or fences.

## Memory in a long run

    python -m checker.endurance --out FOLDER

Three nodes of 256 MiB and two of 640 serve the checker as a guest for 90 minutes. Six Postgres clients read the catalog, hold transactions, and leave answers and cursors unread.
No node may die, pass its `--memory`, give a false 422, or gain over 4% of its `--memory` in the last third of the run.
