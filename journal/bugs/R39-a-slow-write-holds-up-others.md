# R39: one slow write held up those of other tables

**Status:** fixed

**Found by** an independent test of stress, and by reading the manual.

**How it showed.** Beside a `COPY` of 10 KB a second, or an `INSERT ... SELECT` whose worker had stopped, large writes to other tables got no answer.

**Cause.** `Engine::fill` kept its memory for files for as long as its source lasted, and a small node has room for one such write.

**Fix.** Once it has had that memory for 5 s and another write is waiting, it uploads what it has, and queues again with its next rows. That serves `COPY`, `INSERT`, `UPDATE` and `CREATE TABLE AS`.

**Test.** `a_write_whose_rows_come_slowly_holds_up_no_other`.

**Cost.** Large writes that compete end a file every 5 s, so compaction has more of them to merge.

## A slow DELETE held up its own table

**How it showed.** In simulation, none of 60 new files was merged in five minutes beside a `DELETE` that had started over twice. The limit was six hours, for other `DELETE`s too.

**Cause.** Its claim to the right of way was for the whole table.

**Fix.** The claim lists the files that the attempt may replace, and drops each that has no match. Past 2,048 it stands for all that are no newer. Compaction plans without them.
Another `DELETE` waits only if it would replace one, and gets 429 after five minutes. A change of columns, and a `DELETE` that is being planned, still reserve every file.
No safety argument rests on the claim or its waits: the ledger admits a swap only if all its files are live.

**Test.** `a_slow_delete_holds_up_only_what_needs_its_files_and_no_client_for_long`. An older test caught the first version, which believed a dead node's claim for as long as its date lay ahead.

**Cost.** The first merge that meets the claim waits two minutes and is thrown away. For five minutes after a lost merge, each round of compaction makes one more GET.

## A large DELETE never ended if its client went from node to node

**Cause.** It stopped when its client hung up, and the next node began again.

**Fix.** With an id it goes on, and the next node waits for it. So does any write that rewrites files. [The manual](../../docs/http.md#long-writes) has the times.
A `DELETE` has always stopped with its client, and somebody may count on that. So it sends no commit request while nobody waits for it.
At the Postgres door a write joins, but does not go on: a cancel there must settle it at once.

Suspending the statement was not built, since it would keep the locks that it holds. Nor was saving each file's outcome for the next node, since `now()` and subqueries would have other values there.
The times decide only who works. The ledger applies an id once.

**Tests.** The last two of `crates/apiary/tests/swarm/joining.rs`.

**Cost.** Such a write with an id takes a round trip more, and from 2 s on a PUT a second. One that is given up keeps its memory and its reservation for 30 s.
If the first node is slow or has it in a queue, a client that joins waits up to a minute before its own node tries.
