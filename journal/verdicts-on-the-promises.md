# Past verdicts on the promises

The ids are those of [the frozen list](../docs/internals/promises.md). All of these commits are from before `e253b37`.

| | held | BROKEN | doubtful, or not judged |
| --- | --- | --- | --- |
| on 674a16c | 54 | 54 | 1 |
| on da5d092 | 85 | 50 | 14 |
| on 1bbd170 | 108 | 28 | 13 |
| on 89e6f08 | 115 | 33 | 1 |
| on 1663ed2 | 123 | 25 | 1 |
| on 4776504 | 115 | 32 | 2 |
| on c3ca109 | 112 | 36 | 1 |
| on b7c7245 | 115 | 33 | 1 |

"Held" means that the named checks found nothing, which is weak evidence: on 674a16c eighteen more held under the first checks, and fell to bugs that were found later.
A known issue of the README, an open entry of [the bugs](bugs) or a reproduced report that contradicts a promise makes it BROKEN, even where no check here shows it.
Figures of speed and cost are targets and not promises, except the 60 s. [The journal](checking-the-promises-again.md) has every run behind the later verdicts.
From 1bbd170 on, most BROKEN verdicts rest on the open entries that they name, and not on a run here.
The verdicts on b7c7245 rest mostly on the scenarios of 0ec512f, eight fixes before it, and on the known issues. Their last finished runs under random faults are those of c3ca109 ([more](checking-the-promises-again.md#on-the-last-fixes)).

A source is a page of `docs/`, or the brief, README or ARCHITECTURE. A name in `code` is a rule of `blackbox/check.py` or an audit of `run.py`, which judge runs under random faults.
Other names are scenarios that `blackbox/scripted.py` runs; `*` stands for any text. They are now [part of the history checker](one-checker.md).
In a verdict, B and a number is a bug (B23, B69, B76 and B79 have several entries each), and a linked C and a number is a finding of the check of da5d092, as D is of 89e6f08, E of 1663ed2, F of 4776504 and G of c3ca109.

The promises assume what protocol.md does: the store's put-if-absent has one winner, a GET sees every finished write, what the store acknowledged is durable, and its clock does not leap.

## The brief

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P1 | **BROKEN**: a paused node wakes with a DROP that was already answered ([B5] to [B11]) | **BROKEN**: [B1], [B6], [B7], [B8], [B10], [C12] | **BROKEN**: [B25]; [B7], if the store's clock is set forward | **BROKEN**: [B25]; [B7], if the store's clock is set forward | **BROKEN**: [B25]; [B7], if every clock is set forward alike | **BROKEN**: [F1], [F2], [B25]; [B7], if every clock is set forward alike | **BROKEN**: [B25]; [B7], if every clock is set forward alike | **BROKEN**: [B25]; [B7], if every clock is set forward alike |
| P2 | **BROKEN**: [B10], [B13] | **BROKEN**: [B10], [C12] | **BROKEN**: [B25] | **BROKEN**: [B25], [D4] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] |
| P3 | held, but see P80 | held | held, but see P80 | held, but see P80 | held, but see P80 | held, but see P80 and P120 | held, but see P80 | held, but see P80 |
| P4 | held | held | held | held | held | held | held | held |
| P5 | **BROKEN**: only behind a gateway's 404s ([B24]) | held | held, but see P80 | held, but see P80 | held, but see P80 | held, but see P80 | held, but see P80 | held, but see P80 |
| P6 | held | held | held | held | held | held | held, but see P79 | held, but see P79 |
| P7 | held | held | held | held | held | held | held | held |
| P8 | held: seen only through answers | held | held | held | held | held | held | held |
| P9 | held | held | held | held | held | held | held | held |
| P10 | **BROKEN**: a gateway's 404s give stale rows, 400, 404 and 500 ([B24], [B25], [B47]) | **BROKEN**: [C13] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] |
| P11 | **BROKEN**: 75 s; README admits others ([B58], [B59]) | **BROKEN**: [B59] | **BROKEN**: up to 94 s in these runs, [when processors are short](bugs/new-queries-of-over-60-seconds.md) | **BROKEN**: 63 and 61 s in two runs of three ([D7]) | **BROKEN**: [by its open entry](bugs/new-queries-of-over-60-seconds.md); no query of these runs was late | **BROKEN**: 68 and 72 s in one run of two, [on a starved store](bugs/new-queries-of-over-60-seconds.md) | **BROKEN**: 76 and 63 s in two runs of three, [on a starved store](bugs/new-queries-of-over-60-seconds.md) | **BROKEN**: [by its open entry](bugs/new-queries-of-over-60-seconds.md); no random run on this commit had ended |
| P12 | **BROKEN**: six deaths fail it; README admits it ([B58], [B60]) | **BROKEN**: [B60] | **BROKEN**: sixteen deaths fail it ([B58]) | **BROKEN**: sixteen deaths fail it ([B58]) | **BROKEN**: sixteen deaths fail it ([B58]) | **BROKEN**: sixteen deaths fail it ([B58]) | **BROKEN**: sixteen deaths fail it ([B58]) | **BROKEN**: sixteen deaths fail it ([B58]) |
| P13 | **BROKEN**: [B47], [B62] | **BROKEN**: [B70] | held, but [a query once hung](bugs/new-a-spilling-query-once-hung.md) | held, but [a query once hung](bugs/new-a-spilling-query-once-hung.md) | held | held | **BROKEN**: [G4] | held |
| P14 | held | held | held | held | held | held | held | held |
| P15 | held | held | held | held | held | held | held | held |
| P16 | held | held | held | held | held | held | held | held |
| P17 | held: at 16 nodes, not 1,000; twice a healthy node gave up a young lease by itself, perhaps by C5 | **BROKEN**: [C10] | **BROKEN**: [it gives up its lease by itself](bugs/new-a-healthy-node-gave-up-its-lease.md) | **BROKEN**: [it gives up its lease by itself](bugs/new-a-healthy-node-gave-up-its-lease.md) | held | held | held | held |
| P18 | **BROKEN**: [B27] | **BROKEN**: [B27] | held | held | held | held | held | held |

## Sending again, and what an error means

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P19 | held: over minutes, not a day | held | held | held | held | held | held | held |
| P20 | held | held | held | held | held | held | held | held |
| P21 | held | held | held, but see P127 | **BROKEN**: [D1] | held, but see P127 | held, but see P127 | held, but see P127 | held, but see P127 |
| P22 | **BROKEN**: the IF EXISTS and IF NOT EXISTS forms ([B5], [B22]) | held | **BROKEN**: [B7], if the store's clock is set forward | **BROKEN**: [D2]; [B7], if the store's clock is set forward | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [B7], if every clock is set forward alike | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [B7], if every clock is set forward alike | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [after a restore](bugs/new-a-stale-listing-hides-an-id-from-a-backup.md); [B7], if every clock is set forward alike | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [after a restore](bugs/new-a-stale-listing-hides-an-id-from-a-backup.md); [B7], if every clock is set forward alike |
| P23 | **BROKEN**: accepted on another table ([B65]) | held | held | **BROKEN**: [D6] | **BROKEN**: [one id for a query and a write](bugs/new-one-id-for-a-query-and-a-write.md) | held | held | held |
| P24 | held | held | held | held | held | held | held | held |
| P25 | **BROKEN**: INSERT, INSERT..SELECT and ALTER after a DROP ([B65]) | held | held | held | held | held | held | held |
| P26 | **BROKEN**: one-row INSERTs get 422 ([B56], [B73]) | **BROKEN**: [B73] | held | held | held | held | held | held |
| P27 | **BROKEN**: 400 `invalid_sql` ([B76]) | **BROKEN**: [B76], [C11] | held | held | held | held | held | held |
| P28 | held | **BROKEN**: [B6] | held | held | held | held | held | held |
| P29 | held | held | held | held | held | held | held | held |
| P30 | **BROKEN**: an earlier review saw one id give two versions; not seen again ([B33], [B71]) | **BROKEN**: [C3], [B71] | **BROKEN**: [B33] | **BROKEN**: [B33], [D2] | **BROKEN**: [E1]; [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md) | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [B11], if the job is lost | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [B11], if the job is lost with its copy | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); [B11], if the job is lost with its copy |

## Rows and answers over HTTP

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P31 | **BROKEN**: by INSERT and by lines, [B15], [B23]; batches held | **BROKEN**: [B15], [B23] | **BROKEN**: [B15] | **BROKEN**: [B15], [D4] | held | held | held | held |
| P32 | held | held | held | held | held | held | held | held |
| P33 | held: a row of over 8 MiB gets 400, not 413 | held | held | held | held | held | held | held |
| P34 | held | held | held | held | held | held | held | held |
| P35 | **BROKEN**: [B36] | **BROKEN**: [B36] | held | held | held | held | held | held |
| P36 | **BROKEN**: [B52], [B66] | **BROKEN**: [B66] | held | **BROKEN**: [D5] | **BROKEN**: [E2] | **BROKEN**: [the last step cannot be cancelled](bugs/new-the-last-step-cannot-be-cancelled.md); its scenarios held | **BROKEN**: jobs.md admits that a last step which fails for memory is not shown as failed; see also P37. Its scenarios held | **BROKEN**: as P37; its scenarios held |
| P37 | **BROKEN**: README: one call on a huge value cannot be cancelled ([B52], [B53]) | **BROKEN**: [B53] | held | held, but see P36 | held, but see P36 | held, but see P36 | **BROKEN**: [calls on rows that share a long text](bugs/new-calls-on-rows-that-share-a-long-text.md) | **BROKEN**: [calls on rows that share a long text](bugs/new-calls-on-rows-that-share-a-long-text.md) |
| P38 | **BROKEN**: 200 after 70 s cut off ([B68]) | held | held | held | held | held | held | held |
| P39 | held | held | held | held | held | held | **BROKEN**: [a dead node was listed as alive for 135 s](bugs/new-queries-of-over-60-seconds.md), on a crowded machine; its scenario held | **BROKEN**: [a dead node can be listed as alive for over two minutes](bugs/new-a-dead-node-is-listed-for-over-two-minutes.md); its scenario held |
| P40 | held | held | held | held | held | held | held | held |
| P41 | held | doubtful: the metrics are exact, but the bill goes by a node's quietest fifth | **BROKEN**: the metrics are exact, but the bill goes by a young node's quietest fifth | **BROKEN**: the metrics are exact, but the bill goes by a young node's quietest fifth | held | held | held | held |

## Line protocol

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P42 | held | held | held | held | held, but see P46 | held, but see P46 | held, but see P46 | held, but see P46 |
| P43 | held | held | held | held | held | held | held | held |
| P44 | held | held | held | held | held | held | held | held |
| P45 | **BROKEN**: if the longer retry overtakes the first request ([B14]) | **BROKEN**: [C8] | **BROKEN**: [B14] | **BROKEN**: [B14] | **BROKEN**: [B14] | **BROKEN**: [B14] | **BROKEN**: [B14] | **BROKEN**: [B14] |
| P46 | **BROKEN**: [B14] | **BROKEN**: [C8] | **BROKEN**: [B14] | **BROKEN**: [B14], [D3] | **BROKEN**: [B14], [a shorter batch that rounds alike](bugs/new-a-shorter-batch-that-rounds-alike.md) | **BROKEN**: [B14], [a shorter batch that rounds alike](bugs/new-a-shorter-batch-that-rounds-alike.md) | **BROKEN**: [B14] | **BROKEN**: [B14] |
| P47 | held | held | held | held | held | held | held | held |

P46 and the second sentence of P128 are withdrawn: they contradict InfluxDB's meaning, which lines [now have](../docs/line-protocol.md#one-row-for-each-point). P42 and P44 now speak of good lines, since bad ones are [kept apart](../docs/line-protocol.md#bad-lines).

## SQL

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P48 | **BROKEN**: moving stddev, sum and avg; more in issue 15 ([B26] to [B46]) | **BROKEN**: [B3], [B26], [B28], [B40], [B45] | **BROKEN**: [B41] | **BROKEN**: [B41], [ties in an ORDER BY](bugs/new-a-count-is-taken-for-unique.md) | held | **BROKEN**: [a `WITH` query with a `LIMIT` and no order](bugs/new-a-with-query-differs-from-itself.md) | **BROKEN**: [G2] | **BROKEN**: [quoted text in arithmetic](bugs/new-a-constant-takes-the-type-of-the-wrong-neighbour.md), fixed since in 92552a1; the scenarios of [G2] held |
| P49 | **BROKEN**: two buckets in the Azores; a local day equals no DATE ([B31], [B32]) | held | held | held | held | held | held | held |
| P50 | **BROKEN**: [B18], [B29], [B41] | **BROKEN**: [B18], [B29], [B41] | **BROKEN**: [B41] | **BROKEN**: [B41] | held | held | held | held |
| P51 | **BROKEN**: issue 15: `WITH ROLLUP` is ignored; the scenario holds ([B32], [B45]) | doubtful: its scenario holds, but [B34] and [B45] ignore clauses | held | held | held | held | held | held |
| P52 | **BROKEN**: a LEFT JOIN on time panics, and gets 500 ([B50] to [B55]) | **BROKEN**: [B51], [B53], [B54], [B55], [C4] | held, but see P60 | held, but see P60 | held, but see P60 | held, but see P60 | held, but see P60 | held, but see P60 |
| P53 | **BROKEN**: [B22], [B34] | **BROKEN**: [B22], [B34] | **BROKEN**: [B7], if the store's clock is set forward | **BROKEN**: [B7], if the store's clock is set forward | **BROKEN**: [B7], if every clock is set forward alike | **BROKEN**: [B7], if every clock is set forward alike | **BROKEN**: [B7], if every clock is set forward alike | **BROKEN**: [B7], if every clock is set forward alike |
| P54 | **BROKEN**: [B1] to [B4], [B15] to [B18] | **BROKEN**: [B1], [B3], [B16], [B18] | held | held | held | held | held, but see [G3], and P142 for what matches | held, but see P142 for what matches |
| P55 | held | held | held | held | held | held | held | held |
| P56 | **BROKEN**: other rows for a cast of time; 500 for a join ([B32], [B37]) | held | held | held | held | held | held | held |
| P57 | held | held | held | held | held | held | **BROKEN**: [G1] | **BROKEN**: [a pack of an earlier release](bugs/new-a-file-with-anothers-bytes.md) |
| P58 | **BROKEN**: [B43], [B64] | **BROKEN**: [B43] | held | held | held | held | held | held |
| P59 | held: damaged and missing only; for the status see P27 | held | held | held | held | held | held: doubled and foreign too | held: doubled and foreign too |

## Memory, disks and queues

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P60 | **BROKEN**: 1,020 MiB of 512 for a DELETE, 620 for an `array_agg`; README admits more ([B49] to [B56]) | **BROKEN**: [B49], [B55] | **BROKEN**: [B49], [B50], [thousands of tables](bugs/new-each-written-table-keeps-memory.md) | **BROKEN**: [B49], [B50], [thousands of tables](bugs/new-each-written-table-keeps-memory.md) | **BROKEN**: [B49], [B50], [thousands of tables](bugs/new-each-written-table-keeps-memory.md) | **BROKEN**: [B49], [B50], [thousands of tables](bugs/new-each-written-table-keeps-memory.md), [once under faults](bugs/new-a-node-passed-its-memory-under-faults.md); these runs reached 473 MiB of 512 | **BROKEN**: [B49], [B50], [dozens of wide tables](bugs/new-each-written-table-keeps-memory.md); three runs reached at most 366 MiB of 512 | **BROKEN**: [B49], [B50], [dozens of wide tables](bugs/new-each-written-table-keeps-memory.md) |
| P61 | **BROKEN**: a sort by a wide computed key ([B72]) | **BROKEN**: [B72] | **BROKEN**: [B72] | **BROKEN**: [B72] | **BROKEN**: [B72]; an independent review also saw ordinary sorts refused at 256 MiB | **BROKEN**: [large sorts at 256 MiB](bugs/new-the-programs-pages-crowd-out-sorts.md) | **BROKEN**: [a window by series breaks off](bugs/new-a-window-by-series-breaks-off.md) | **BROKEN**: [a window by series breaks off](bugs/new-a-window-by-series-breaks-off.md) |
| P62 | **BROKEN**: [B52], [B53]; ordinary queries held | **BROKEN**: [B53], [C7] | **BROKEN**: [a crowd](bugs/new-a-crowd-holds-up-light-queries.md), [slow planning](bugs/new-slow-planning-holds-up-a-node.md), [B83] | **BROKEN**: [a crowd](bugs/new-a-crowd-holds-up-light-queries.md), [slow planning](bugs/new-slow-planning-holds-up-a-node.md), [B83] | **BROKEN**: [E3], [a crowd](bugs/new-a-crowd-holds-up-light-queries.md) | **BROKEN**: [E3], [a crowd](bugs/new-a-crowd-holds-up-light-queries.md) | **BROKEN**: [a crowd](bugs/new-a-crowd-holds-up-light-queries.md), [long queries](bugs/new-long-queries-keep-every-grant.md); one 429 came after 65 s | **BROKEN**: [a crowd](bugs/new-a-crowd-holds-up-light-queries.md), [long queries](bugs/new-long-queries-keep-every-grant.md) |
| P63 | held | held | held | held | held | held | held | held |
| P64 | **BROKEN**: one flipped bit gives 200 and a wrong sum ([B35]) | **BROKEN**: [B35] | held | held | held | held | held | held |
| P65 | **BROKEN**: three queries that spill stop all SQL on the node ([B57]) | **BROKEN**: [B57] | held | held | held | held | held | held |
| P66 | **BROKEN**: nothing can spill until a restart ([B70]) | **BROKEN**: [B70] | held | held | held | held | held | held |
| P67 | **BROKEN**: by 2 MiB ([B83]) | **BROKEN**: [B83] | held | held | held | held | **BROKEN**: [G6] | held |
| P68 | held | held | held | held | held | held | held | held |
| P69 | **BROKEN**: [B83] | **BROKEN**: [B83] | **BROKEN**: [B83] | **BROKEN**: [B83] | **BROKEN**: by [B83]; its scenarios held | **BROKEN**: by [B83]; its scenarios held | **BROKEN**: by [B83]; its scenarios held | **BROKEN**: by [B83]; its scenarios held |
| P70 | held | held | held | held | held | held | held | held |
| P71 | held: under delay, not a store that is full | doubtful: 2.21 against a limit of 2.2, under load | **BROKEN**: 2.21 reads at once against the scenario's 2.2; writes and heartbeats went on | **BROKEN**: by [its open entry](bugs/new-jobs-give-way-too-little-on-a-slow-store.md); the scenario held this time, at 2.00 | held | held | held | held |

## Upkeep, collection and damage

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P72 | held | held | held | held | held | held | held | held |
| P73 | **BROKEN**: [B82] | **BROKEN**: [B82] | held, but see [B50] | held, but see [B50] | held, but see [B50] | held, but see [B50] | held, but see [B50] | held, but see [B50] |
| P74 | held, weakly: the scenario reaches only four | held | not judged: its scenario could not run | held, weakly: 600 s of load reach only four | held | held | held | held |
| P75 | **BROKEN**: [B7] | **BROKEN**: [B7], [B81] | **BROKEN**: [B7], if the store's clock is set forward | **BROKEN**: [B7], if the store's clock is set forward | **BROKEN**: [B50]; [B7], if every clock is set forward alike | **BROKEN**: [F8], [B50]; [B7], if every clock is set forward alike | **BROKEN**: [late after a restart](bugs/new-rows-expire-late-after-a-restart.md), [B50]; [B7], if every clock is set forward alike | **BROKEN**: [B50]; [B7], if every clock is set forward alike |
| P76 | **BROKEN**: [B8], [B22] | **BROKEN**: [B8], [B22] | held, but see P53 | held, but see P53 | held, but see P53 | held, but see P53 | held, but see P53 | held, but see P53 |
| P77 | held | held | held | held | held | held | held | held |
| P78 | held | held | held | held | held | held | held | held |
| P79 | held | held | held | held | held | held | **BROKEN**: [G1] | **BROKEN**: [a large file of an earlier release](bugs/new-a-file-with-anothers-bytes.md) |
| P80 | **BROKEN**: rows go missing, and the ledger forks ([B11], [B12]) | held | **BROKEN**: [B11] | **BROKEN**: [B11] | **BROKEN**: [B11], [E1] | **BROKEN**: [B11] | **BROKEN**: [B11], [G1] | **BROKEN**: [B11], [a checkpoint of an earlier release](bugs/new-a-file-with-anothers-bytes.md) |
| P81 | **BROKEN**: a damaged outline stops writes; lost and stale ones held ([B61], [B80]) | held | held | held | held | held | held | held |
| P82 | **BROKEN**: issue 14: it passes a damaged run of keys; the scenarios' damage is found ([B11]) | held | held | held | held | held | held | held |
| P83 | held | held | held | held | held | **BROKEN**: [F7] | **BROKEN**: [G5] | held |
| P84 | held: delta-rs only | held | held | held | held | held | held | held |
| P85 | **BROKEN**: issue 14: a live copy refuses keyed writes for ever ([B69]) | **BROKEN**: [B69] | held | held | held | held | held | held |

## Postgres

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P86 | **BROKEN**: [B16], [B42], [B44] | **BROKEN**: [B16], [B42], [B44] | held | held | held | held | held | held |
| P87 | held, but see [B67] | held, but see [B67] | held, but see [B67] | held, but see [B67] | held, but see [B67] | held, but see [B67] | held, but see [B67] | held, but see [B67] |
| P88 | held | held | held | held | held | held | held | held |
| P89 | held | held | held | held | held | held | held | held |
| P90 | **BROKEN**: an earlier review saw that an OID can name another table on another connection ([B44]) | not judged | not judged | held | held | held | held | held |

## Access

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P91 | held | held | held | held | held | held | held | held |
| P92 | **BROKEN**: [B48] | held | held | held | held | held | held | held |
| P93 | held: the token only: a board also holds the bucket's key | held | held | held | held | held | held | held |
| P94 | **BROKEN**: [B48], [B63] | **BROKEN**: [B63] | held | held | held | held | held | held |
| P95 | held | held | held | held | held | held | held | held |
| P96 | held | held | held | held | held | held | held | held |
| P97 | held | held | held | held | held | held | held | held |
| P98 | held: against a model of S3's rights | held | not judged: its scenario could not run | held | held | held | held | held |

## Running it

| id | on 674a16c | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| P99 | held | held | held | held | held | held | held | held |
| P100 | held: up to 16 nodes, on versitygw | held | held | held | held | held | held, but see P13 | held |
| P101 | held | held | held | held | held | held | held | held |
| P102 | held | held | held | held | held | held | held | held |
| P103 | **BROKEN**: issue 14: spread queries get 500 ([B69]) | not judged | not judged: no second build was run | **BROKEN**: [D2] | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md) | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md) | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md) | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md) |
| P104 | **BROKEN**: issue 14: a reload script loses its table, by P22; the scenarios hold ([B5], [B19]) | **BROKEN**: [B19] | held | held | held | held | held | held |
| P105 | **BROKEN**: [B20] | **BROKEN**: [B20] | held | held | held | **BROKEN**: [F6] | held | held |
| P106 | **BROKEN**: they rest on P22 ([B5]) | not judged | not judged | held | held | held | held | held |
| P107 | **BROKEN**: [B21], [B75] | **BROKEN**: [B21], [B75] | held | held | held | held | held | held |
| P108 | held | held | held | held | held | held | held | held |
| P109 | not checked | not judged | not judged | not judged: it needs a board | not judged: it needs a board | not judged: it needs a board | not judged: it needs a board | not judged: it needs a board |

## Added on da5d092

What the documents had come to promise by then, drawn from them alone. These ids are frozen too.

| id | on da5d092 | on 1bbd170 | on 89e6f08 | on 1663ed2 | on 4776504 | on c3ca109 | on b7c7245 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| P110 | held | **BROKEN**: [B11] | **BROKEN**: [B11] | **BROKEN**: [B11], [E1] | **BROKEN**: [B11] | **BROKEN**: [B11], [G1] | **BROKEN**: [B11], [a large file of an earlier release](bugs/new-a-file-with-anothers-bytes.md) |
| P111 | held | held | held | held | held | **BROKEN**: [G1] | **BROKEN**: [a pack or checkpoint of an earlier release](bugs/new-a-file-with-anothers-bytes.md) |
| P112 | held | held | held | held | held | held | held |
| P113 | **BROKEN**: [C13] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] | **BROKEN**: [B25] |
| P114 | held | held | held | held | held | held | held |
| P115 | held | held | held | held | held | held | held |
| P116 | held | held | held | held | held | held | held |
| P117 | not checked | not judged | held | held | held | held | held |
| P118 | held | held | held | held | **BROKEN**: [F5] | **BROKEN**: [a stale listing hides an id](bugs/new-a-stale-listing-hides-an-id-from-a-backup.md); its scenarios held | **BROKEN**: [a stale listing hides an id](bugs/new-a-stale-listing-hides-an-id-from-a-backup.md); its scenarios held |
| P119 | **BROKEN**: [C5], [C2] | held | held | held | held | held | held |
| P120 | held | held | held | held | **BROKEN**: [F3], [F4] | held, but see P118 and P128 | held, but see P118 and P128 |
| P121 | **BROKEN**: [C9] | held | held | held | held | held | held |
| P122 | held | held | held | held | **BROKEN**: [F1], [F2] | held, but see [G4] | held, but see P124 |
| P123 | **BROKEN**: [C1] | held | held | held | **BROKEN**: [F1], [F2] | held | held |
| P124 | held | held | held | held | **BROKEN**: [F2], [F7] | **BROKEN**: [G5] | **BROKEN**: [a repair of a lost file may not end](bugs/new-a-check-follows-the-writers-for-ever.md); its scenarios held |
| P125 | held | held | held | held | held | held | held |
| P126 | not checked | not judged: no second build was run | **BROKEN**: [D2]; its bucket opens with nothing lost | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); its bucket opens with nothing lost | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); its bucket opens with nothing lost | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); its bucket opens with nothing lost | **BROKEN**: [beside nodes of 674a16c](bugs/new-beside-nodes-of-the-first-release.md); its bucket opens with nothing lost |
| P127 | held | **BROKEN**: [B7], if the store's clock is set forward | **BROKEN**: [D1]; [B7], if the store's clock is set forward | **BROKEN**: [one id for a query and a write](bugs/new-one-id-for-a-query-and-a-write.md); [B7], if every clock is set forward alike | **BROKEN**: [F3], [F5]; [B7], if every clock is set forward alike | **BROKEN**: as P22 | **BROKEN**: as P22 |
| P128 | **BROKEN**: [C8], [C1] | **BROKEN**: [B14] | **BROKEN**: [B14], [D3] | **BROKEN**: [B14], [a shorter batch that rounds alike](bugs/new-a-shorter-batch-that-rounds-alike.md) | **BROKEN**: [B14], [a shorter batch that rounds alike](bugs/new-a-shorter-batch-that-rounds-alike.md) | **BROKEN**: [B14] | **BROKEN**: [B14] |
| P129 | held | held | held | held | held | held | held |
| P130 | held | held | held | held | held | held | held |
| P131 | held | held | held | held | held | held | held |
| P132 | held | held | held | held | held | held | held |
| P133 | held: only to six deaths | held: only to six deaths | held | held | held | held | held |
| P134 | held | held | held | held | held | held | held |
| P135 | not checked | not judged | held | held | held | held | held |
| P136 | held | held | held | held | held | held | held |
| P137 | held | held | held | held | held | held | held |
| P138 | **BROKEN**: [C6] | held | held | held | held | held | held, but [some guarded divisions fail](bugs/new-ordinary-sql-that-is-refused.md) |
| P139 | held | held | held | held | held | held, but see P61 | held, but see P61 |
| P140 | held | held | held | held | held | held | held |
| P141 | held | held | held | held | held | held | held |
| P142 | **BROKEN**: [C6], [B3], [B40] | **BROKEN**: [B41] | **BROKEN**: [B41], [ties in an ORDER BY](bugs/new-a-count-is-taken-for-unique.md) | held | **BROKEN**: [a `WITH` query with a `LIMIT` and no order](bugs/new-a-with-query-differs-from-itself.md) | **BROKEN**: [G2] | **BROKEN**: [quoted text in arithmetic](bugs/new-a-constant-takes-the-type-of-the-wrong-neighbour.md), fixed since in 92552a1; the scenarios of [G2] held |
| P143 | held | held | held | held | held | held | held |
| P144 | **BROKEN**: [B28] | **BROKEN**: [refused by their own plan](bugs/new-queries-refused-by-their-own-plan.md) | **BROKEN**: [refused by their own plan](bugs/new-queries-refused-by-their-own-plan.md) | **BROKEN**: [orders by some formulas are refused by their own plan](bugs/new-some-formulas-cannot-be-sorted-by.md) | not judged: these checks found nothing, but the case of its entry was not to hand | held, weakly: the case of its entry was not to hand, but the README no longer lists it | held, weakly: the case of its entry was not to hand, but the README no longer lists it |
| P145 | **BROKEN**: [B55] | held | held | held | held | **BROKEN**: as P37 | **BROKEN**: as P37 |
| P146 | not checked | not judged | held, but see [D8] | held | held | held | held |
| P147 | not checked | not judged | held: one write of nine took the whole 45 s | held | held | held | held |
| P148 | not checked | not judged | held | held | held | held | held |
| P149 | not checked | not judged | held | held | held | held | held |

## Long runs of the history checker

**The last hour that is recorded here** was on `1a7e0d8`: 100 nodes, seed 1, with the store prioritised. **22 of the 23 checks passed, and `errors_are_as_documented` failed.**
Through 540 faults, none of 164,651 writes was lost or doubled, none of 41,323 answers was wrong, and the longest wait for a query was 27.9 s. But one write to a live table, sent
during an outage, was refused with 409 as if the table had been dropped (promise 18). Two minutes at equal priority, on slightly earlier code and a busy machine, had one
query of 60.8 s (promise 8). The 409 has since had a fix. A run of six minutes on `ff75866` with 100 nodes at equal priority and 82 faults passed all 23 checks;
an hour on `b7c7245` had not ended when this was written. See [the journal](independent-checks.md#the-second-hour).
[**The last runs**](independent-checks.md#on-the-frozen-build), on `c5e1b19`, were three of ten minutes with 16 nodes, and every scene. They lost nothing and gave no wrong answer, but **one of the three failed**:
a flipped bit in the length of a Parquet footer made a query's thread panic (promises 78a and 79). That is mended in `04fbe83`, on which that run, and only that, was repeated and passed.

## Weakened in the documents between 674a16c and da5d092


The frozen promise stands in each case. This table is as of da5d092; some of these sentences have since been taken back.

| frozen | on 674a16c | on da5d092 |
| --- | --- | --- |
| P30 | Joining a job whose files were collected fails. | http, jobs, collection, queries, README: it starts again at the newest version, so one id gives two answers, and a warm node may still give the first ([B33]). upgrades: another build runs it afresh. |
| P7 | An expired node commits nothing. | damage, protocol: not promised if its last heartbeat, or an entry of the swarm's floors, is lost; nor of tasks if the heartbeat is damaged (P8). |
| P80 | A missing object is an error, never a wrong answer. | damage: a hole of two versions or more gives stale answers for up to 10 s; the loss of the last versions, or of a statement's slot, may go unnoticed. |
| P57 | `apiary check` names a damaged summary (and failed). | recovery: named, but harmless. Packs are not looked at. |
| P60 | README admitted floods below 512 MiB, and one call on a huge value. | README: "not by a hard limit"; also computed long strings through a join or `unnest`, and files of an earlier release. upkeep: strings are taken to compress eightfold at best. |
| P74 | No row is rewritten more than five times. | Once more after an upgrade. |
| P73 | Tables become tidy. | upkeep: what a `--no-upkeep` node or a repair commits can wait for the next look, 50 minutes among 400 tables; so can retention (P75's "soon afterwards"). |
| P18 | `now()` is the store's time. | sql: to within about two seconds, and it can go backwards. |
| P24, P25 | A 4xx means that nothing was applied. | protocol: for a batch, only of that copy. |
| P46 | Deleted lines are not put back by the same batch. | line-protocol: a shorter batch is written again once the longer one's version has left the history, if any of its rows was deleted. (Shorter batches were not promised before.) |
| P48, P50 | Answers equal DuckDB's but for the listed differences; intervals go by length. | sql: the measure is now Postgres and DuckDB together. New exceptions: offsets in a cast to TIMESTAMP, -0.0 in arrays, averages of integers beyond 2^53, HAVING over a sum that overflows; joins: an error for a key that no outer row has. Intervals in GROUP BY and signed NaN are still admitted ([B41]). |
| P61 | Sorts, aggregates and joins spill. | series-order, joins, sql: interval joins, windows by series, some RANGE frames, `mode` and `percentile_disc` hold their input in memory. |
| P62 | Heavy queries queue, three at a time. | sql: every query starts at once and shares the threads. |
| P69 | The first scan to meet a slow node takes over twice as long. | README: several times as long. |
| P78 | Deleted rows leave the bucket soon after the history. | partials: a kept cell outlives a DELETE by up to 16 days. recovery: archives and `repairs/` keep them. |
| P12 | Six deaths fail a query. | Sixteen do. Better, but still short of the brief. |
| P47 | A new tag joins the series. | Only until a person has chosen the series (the cure of [B74]). |
| P103 | Boards can be upgraded in any order. | upgrades: while nodes of 674a16c remain, no-op statements and shorter batches of lines can apply twice, and they can write into a hole. |
| limit | | protocol: a bucket can have had at most 10,000 names of tables, dropped ones included ([B78]). |
| target | Look-ups 0.31 s at most, scans 3.8 s. | README: on the mixed run, scans pass 60 s and six failed. |
| P41 | The bill projects all of a node's last day. | http: a node under three days old is billed by its quietest fifth, which "leaves out most questions". |

## Where the documents of 89e6f08 promise less

The frozen promise stands in each case. Some of these limits were in the documents from the start.

| frozen | the documents |
| --- | --- |
| P1, P2, P10, P113 | README: a node that starts before its directory is mounted writes to a new bucket, which the mount then hides. |
| P1, P22, P53, P75, P127 | protocol, collection: a store's clock that leaps forward by up to a year ends retention, history and ids early. |
| P5, P80, P110, P115 | damage: a hole of two versions gives stale answers until the outline passes it. The loss of the last versions, or of a statement's slot, may go unnoticed. |
| P7, P8, P116 | damage, protocol: an expired node can commit if its last heartbeat or an entry of the floors is lost, and publish a task if the heartbeat is damaged. |
| P11 | README: queries pass 60 s when processors are short. jobs: a task that three live nodes hold waits 75 s. |
| P12, P133 | jobs: sixteen deaths fail an innocent query, and so does a stranger's SIGKILL to a child in quarantine. |
| P17 | README: a node whose first write is delayed rejoins. damage: a damaged heartbeat can get a live node fenced. |
| P18 | sql: `now()` is right to about two seconds, and can go backwards. |
| P21, P127 | sql: `key_retention` also bounds query ids, though http says "at least a day". |
| P22, P45, P103, P126 | upgrades: beside 674a16c, statements that did nothing and lines can apply twice, a late DROP can take the next table, and its nodes cannot read some tables. README: drop no table meanwhile. |
| P24, P25 | protocol: a batch's 4xx speaks only of that copy. |
| P28 | protocol W7: a write at a node that is out of touch can land in the table that is made next. |
| P30 | upgrades: another build runs the query afresh. README: an answer of over 256 KiB can differ. jobs: one whose pins came late starts at newer versions. |
| P31 | README: an INSERT can cut a 2.5 from a subquery to 2. |
| P36, P37, P145 | jobs: only hanging up stops the last merge. sql: a short constant pattern is not interrupted within its batch. |
| P41 | http: for three days a node is billed by its quietest fifth. |
| P44 | line-protocol: in two races a 400 follows added columns, or lines in other tables. |
| P45, P46, P128 | line-protocol, README: lines count again if a retry begins in the middle of a batch, or is shorter and comes after the history and a DELETE, and in two more cases. |
| P47 | line-protocol: a tag joins the series only until a person has chosen it, and lines make no table beyond 10,000 names. |
| P48, P50, P142 | sql: the deliberate differences. README: later keys of an ORDER BY can be ignored, and a huge literal is misread. |
| P57, P111, P121 | recovery: packs are not checked, and a job's missing object is not noticed. damage: another build's summary comes back only with a rewrite. |
| P60 | cli: from 256 MiB, not 64. README: thousands of tables pass it. jobs: so can a node and its child. |
| P61 | joins, series-order, time-series, README: interval joins, windows by series, `mode`, `percentile_disc` and very wide rows do not spill. |
| P62 | README: some thirty statements hold up the rest, and one slow reader can on a small node. |
| P65 | cache: a query that spills waits 60 s for a stalled disk, and then fails. |
| P69, P71 | README: a node that died idle costs a second scan, and jobs give way slightly less. |
| P73, P75, P147 | upkeep: what a `--no-upkeep` node commits, or what falls due later, can wait 50 minutes among 400 tables. collection: files from before a great leap of the clock never expire. |
| P74 | upkeep: once more after an upgrade. |
| P78 | partials: a kept cell outlives a DELETE by 16 days. recovery: archives and `repairs/` keep deleted rows. |
| P84 | readers: DuckDB can miss a row of NaN. |
| P85 | farm, recovery: another tool's copy of a live bucket must first be repaired. |
| P90 | postgres: a subquery of the catalog that cannot be planned may give NULL. |
| P109 | farm: no board has been tried. |
| P123 | recovery: without the floor's checkpoint deleted rows may come back, and keys that are nowhere else are forgotten while their rows stay. |
| P144 | README: some queries are refused by their own plan. |
| P146 | protocol: on a store with busy keys a hint may lag, and a loss then go unnoticed. |

[B1]: ../journal/bugs/B01-delete-takes-newer-rows.md
[B3]: ../journal/bugs/B03-any-and-all.md
[B4]: ../journal/bugs/B04-named-windows.md
[B5]: ../journal/bugs/B05-resent-statement-hits-next-table.md
[B6]: ../journal/bugs/B06-late-drop.md
[B7]: ../journal/bugs/B07-wrong-date-expires-rows.md
[B8]: ../journal/bugs/B08-other-peoples-files-are-deleted.md
[B10]: ../journal/bugs/B10-a-redirected-upload-counts-as-stored.md
[B11]: ../journal/bugs/B11-a-lost-version-forks-the-ledger.md
[B12]: ../journal/bugs/B12-a-flipped-bit-doubles-batches.md
[B13]: ../journal/bugs/B13-a-mistyped-bucket-is-a-local-folder.md
[B14]: ../journal/bugs/B14-lines-sent-again.md
[B15]: ../journal/bugs/B15-insert-changes-values.md
[B16]: ../journal/bugs/B16-text-cast-to-a-list.md
[B18]: ../journal/bugs/B18-rows-and-not-in-mistake-null.md
[B19]: ../journal/bugs/B19-a-script-loses-its-export.md
[B20]: ../journal/bugs/B20-a-resumed-load-doubles-rows.md
[B21]: ../journal/bugs/B21-pandas-index.md
[B22]: ../journal/bugs/B22-history-of-a-dropped-table.md
[B23]: ../journal/bugs/B23-values-and-guards-at-the-doors.md
[B24]: ../journal/bugs/B24-a-gateways-404-gives-stale-answers.md
[B25]: ../journal/bugs/B25-an-unmounted-directory-reads-as-empty.md
[B26]: ../journal/bugs/B26-range-join-short-of-memory.md
[B27]: ../journal/bugs/B27-a-gateways-date-sets-the-clock.md
[B28]: ../journal/bugs/B28-large-join-tests-wrong-columns.md
[B29]: ../journal/bugs/B29-merge-join-minus-zero.md
[B31]: ../journal/bugs/B31-now-at-a-time-zone.md
[B32]: ../journal/bugs/B32-ordinary-farm-sql.md
[B33]: ../journal/bugs/B33-one-id-two-answers.md
[B34]: ../journal/bugs/B34-as-of-after-an-alias.md
[B35]: ../journal/bugs/B35-flipped-bit-in-spill-file.md
[B36]: ../journal/bugs/B36-a-cut-answer-looks-whole.md
[B37]: ../journal/bugs/B37-summaries-stuck-sensor.md
[B40]: ../journal/bugs/B40-the-order-of-a-subquery.md
[B41]: ../journal/bugs/B41-differences-that-the-manual-admits.md
[B42]: ../journal/bugs/B42-numbers-without-a-type.md
[B43]: ../journal/bugs/B43-values-drawn-in-each-task.md
[B44]: ../journal/bugs/B44-prepared-columns-and-oids.md
[B45]: ../journal/bugs/B45-smaller-clauses.md
[B46]: ../journal/bugs/B46-other-engines-suites.md
[B47]: ../journal/bugs/B47-a-web-page-stops-all-writers.md
[B48]: ../journal/bugs/B48-damaged-settings-let-anybody-in.md
[B49]: ../journal/bugs/B49-a-node-passes-its-memory.md
[B50]: ../journal/bugs/B50-long-values-kill-compaction.md
[B51]: ../journal/bugs/B51-a-value-copied-to-every-row.md
[B52]: ../journal/bugs/B52-work-that-would-not-stop.md
[B53]: ../journal/bugs/B53-a-short-statement-parses-for-ever.md
[B54]: ../journal/bugs/B54-statements-overflow-a-stack.md
[B55]: ../journal/bugs/B55-allocation-without-bound.md
[B56]: ../journal/bugs/B56-a-delete-on-a-wide-table.md
[B57]: ../journal/bugs/B57-stalled-disk-stops-all-sql.md
[B58]: ../journal/bugs/B58-deaths-in-turn.md
[B59]: ../journal/bugs/B59-two-stuck-nodes.md
[B60]: ../journal/bugs/B60-one-bad-worker.md
[B61]: ../journal/bugs/B61-damaged-hints-floors-and-tickets-stop-writes.md
[B62]: ../journal/bugs/B62-a-writer-that-missed-a-hint-stalls.md
[B63]: ../journal/bugs/B63-readers-and-strangers-keep-writers-out.md
[B64]: ../journal/bugs/B64-nodes-plan-differently.md
[B65]: ../journal/bugs/B65-applied-statement-refused.md
[B66]: ../journal/bugs/B66-false-state-of-an-insert.md
[B67]: ../journal/bugs/B67-the-look-after-40003.md
[B68]: ../journal/bugs/B68-healthy-while-cut-off.md
[B69]: ../journal/bugs/B69-a-live-copy-refuses-keyed-writes.md
[B70]: ../journal/bugs/B70-no-spill-after-cache-deleted.md
[B71]: ../journal/bugs/B71-a-long-answer-was-swept.md
[B72]: ../journal/bugs/B72-wide-sorts-refused.md
[B73]: ../journal/bugs/B73-ordinary-statements-refused.md
[B74]: ../journal/bugs/B74-lines-miss-declared-table.md
[B75]: ../journal/bugs/B75-the-python-client.md
[B76]: ../journal/bugs/B76-a-damaged-shuffle-is-blamed-on-the-sql.md
[B78]: ../journal/bugs/B78-dropped-tables.md
[B80]: ../journal/bugs/B80-a-damaged-outline-stores-a-bad-file.md
[B81]: ../journal/bugs/B81-a-month-of-retention.md
[B82]: ../journal/bugs/B82-one-unreadable-file.md
[B83]: ../journal/bugs/B83-three-smaller-faults.md
[C1]: ../journal/checking-the-promises-again.md#what-it-found
[C2]: ../journal/checking-the-promises-again.md#what-it-found
[C3]: ../journal/checking-the-promises-again.md#what-it-found
[C4]: ../journal/checking-the-promises-again.md#what-it-found
[C5]: ../journal/checking-the-promises-again.md#what-it-found
[C6]: ../journal/checking-the-promises-again.md#what-it-found
[C7]: ../journal/checking-the-promises-again.md#what-it-found
[C8]: ../journal/checking-the-promises-again.md#what-it-found
[C9]: ../journal/checking-the-promises-again.md#what-it-found
[C10]: ../journal/checking-the-promises-again.md#what-it-found
[C11]: ../journal/checking-the-promises-again.md#what-it-found
[C12]: ../journal/checking-the-promises-again.md#what-it-found
[C13]: ../journal/checking-the-promises-again.md#what-it-found
[D1]: ../journal/checking-the-promises-again.md#what-was-new
[D2]: ../journal/checking-the-promises-again.md#what-was-new
[D3]: ../journal/checking-the-promises-again.md#what-was-new
[D4]: ../journal/checking-the-promises-again.md#what-was-new
[D5]: ../journal/checking-the-promises-again.md#what-was-new
[D6]: ../journal/checking-the-promises-again.md#what-was-new
[D7]: ../journal/checking-the-promises-again.md#what-was-new
[D8]: ../journal/checking-the-promises-again.md#what-was-new
[E1]: ../journal/checking-the-promises-again.md#new-on-1663ed2
[E2]: ../journal/checking-the-promises-again.md#new-on-1663ed2
[E3]: ../journal/checking-the-promises-again.md#new-on-1663ed2
[F1]: ../journal/checking-the-promises-again.md#new-on-4776504
[F2]: ../journal/checking-the-promises-again.md#new-on-4776504
[F3]: ../journal/checking-the-promises-again.md#new-on-4776504
[F4]: ../journal/checking-the-promises-again.md#new-on-4776504
[F5]: ../journal/checking-the-promises-again.md#new-on-4776504
[F6]: ../journal/checking-the-promises-again.md#new-on-4776504
[F7]: ../journal/checking-the-promises-again.md#new-on-4776504
[F8]: ../journal/checking-the-promises-again.md#new-on-4776504
[G1]: ../journal/checking-the-promises-again.md#new-on-c3ca109
[G2]: ../journal/checking-the-promises-again.md#new-on-c3ca109
[G3]: ../journal/checking-the-promises-again.md#new-on-c3ca109
[G4]: ../journal/checking-the-promises-again.md#new-on-c3ca109
[G5]: ../journal/checking-the-promises-again.md#new-on-c3ca109
[G6]: ../journal/checking-the-promises-again.md#new-on-c3ca109
