# What the history checker and the reviews found

## Why

Tests written beside the code share its blind spots. So the list of promises and the checker in `checker/` were written from
the documents and the running binary alone. It records what clients send and get back while nodes are killed, paused and cut
off, and checks that record, and the proxy's record of the bucket, against each promise.

## The first eleven runs

8 to 30 nodes, 434 faults, on a machine with two to ten times more to do than it had cores. No write was lost, doubled or half
applied, no answer was wrong or stale, and nothing counted after a fence. Two things were wrong:

| found | cause | fix |
| --- | --- | --- |
| 20 queries ended more than 60 s after the last failure, the worst at 77 s (seeds 3 and 4) | With dozens of jobs open, all took turns and so all finished late, and nobody was refused | Oldest first in a crowd, more seats for brief tasks, and 429 when the swarm is behind |
| The main table seemed never to be compacted, in four runs | Mostly the checker's own mistake: see below | |

**We fixed the second twice before we looked at it.** First we guessed that merges kept losing an input to a DELETE, and
then that their threads got no processor. Only on the third go did we log each merge, and saw ten commit in a run in which the
checker counted none. It counted versions labelled `OPTIMIZE`, and under load a compaction shares its version with a write,
which gives the label. The changes stayed: a simulated test shows that DELETEs *could* starve a slow compaction, and the
log shows one part of a long tail committing while two others lost. That short steps needed full priority was never shown.

The checker was also wrong twice about which keys a batch delete covers. Those checks were replaced, the old records were
judged again, and somebody else reviewed the change, found it too lenient in two places, and had it tightened.

## The hour

`python -m checker --nodes 100 --duration 1h --seed 1`, on `cc45c08`, with the checker of that commit. **It failed.**

| | |
| --- | --- |
| exercised | 473 faults, 52,352 writes, 12,381 answers, 339 nodes expired, 303,596 task outputs |
| nothing lost, doubled, stale, wrong, or counted after a fence | 15 checks passed |
| queries within 60 s | **46 of 12,632 were not; the worst took 181.9 s.** The median was 2.1 s and the p99 37.6 s. |

The machine had 32 cores and a load average of 80 to 320 (median 245), much of it other work. 45 of the 46 fall in stretches in which
versitygw itself took a median of 2.2 to 5.7 s for a request, against 0.18 s in the typical ten seconds. The promise does not hold
of an overloaded store, but the record cannot say whether the other work or the swarm's own requests overloaded it: a third of the nodes
cut even a tiny query into a hundred tasks. So we did not teach the check that excuse. It now prints the store's own time beside the waits.

Judged again by a check that was written later, the same record shows three nodes fenced that had no fault of their own, all in the
worst of those stretches, after 27 to 48 s without a heartbeat.

A two-minute trial before it (seed 100) failed in the same way: 14 queries, the worst at 87.8 s, with the store at 2 to 4 s. For 50 s of it
hardly a version was committed while tasks and heartbeats went on being written, so writes get no right of way on a slow store. After
that trial, runs of 30 nodes or more gave the store and its proxy a higher priority than the nodes (`renice -10`), since a real store has processors
of its own. No limit, fault or client was changed.

## Closing the checker's gaps

It gained cancels, `ALTER TABLE`, retention, expiring keys, `VERSION AS OF`, `/v1/nodes`, poison tasks, full disks, packs, tokens, line
protocol and Postgres. Two things had looked covered and hardly were. The tables fitted in memory and their files changed every few
seconds, so nothing showed that a corrupted disk was ever read: now one table never changes, and is asked of each node that has just
restarted. And packs are made only of files of megabytes, so a first table of twelve small files, far apart in time, got none.

| commit | nodes, time, seed | faults | longest wait | result |
| --- | --- | --- | --- | --- |
| `cc45c08` | 8, 60 s, 1 | 21 | 104.3 s | **failed**: the cancelled join |
| `cc45c08` | 8, 5 min, 2 | 66 | 68.3 s | **failed**: the same |
| `04624c4` | 8, 5 min, 3 | 64 | 34.2 s | passed, but for the checker's mistake with lines |
| `04624c4` | 8, 60 s, 1 | 21 | 21.2 s | passed |
| `0373bce` | 8, 60 s, 1 | 21 | 32.3 s | passed |
| `0373bce` | 8, 4 min, 12, `--packs` | 56 | 36.5 s | passed |
| `0373bce` | 30, 10 min, 11 | 116 | 33.6 s | passed, but for the checker's mistake with the roster |
| `eacea08` | 8, 60 s, 1 | 21 | 20.7 s | passed |
| `eacea08` | 30, 10 min, 13, `--packs` | 125 | 26.3 s | passed |

All were on a machine with several times more to do than it had cores.

**The cancelled join.** A join with a large fan-out answered 409 as soon as it was cancelled, and kept its threads for minutes, so the
node's next heavy query waited behind it. It was mended in `dfc5fdb`, and every run now cancels three such joins.

**The checker's own mistakes.** It invented a count of rows for line protocol, which gives none, and then found that count wrong. And
it wanted a node in the list that had been killed 0.6 s after its first heartbeat; now only the time for which a node lived counts
towards that limit. Somebody else reviewed both changes, found that the second took a last heartbeat for death, and had it tightened.

## Ten minutes on 100 nodes

`python -m checker --nodes 100 --duration 10m --seed 21 --packs`, on `dc410dd`, with the 32-core machine otherwise quiet (the run
itself made a load average of up to 107). **22 checks passed and one failed.**

| | |
| --- | --- |
| exercised | 83 faults, 25,186 writes, 6,199 answers, 132 nodes expired, 147,174 task outputs |
| longest wait for a query | 30.6 s, with the store at 0.23 s in its worst ten seconds |
| `the_list_of_nodes_is_true` | **One listing of 213 showed a node as alive 148 s after it was killed.** The check allows 120 s of a well store. |

That node was killed at 100 s and fenced at 247 s, which is one idle lease after the last throttling ended. So it seems that a watcher begins its
wait afresh after each trouble with the store, and that frequent troubles can keep a dead node listed for long. The 120 s are the checker's own
figure, and no document's. The check was left as it is, and [the system was changed](a-slow-store.md#leases).

The swarm also swept only twice in this run, against 85 times in the hour, since [changes of tokens took its slots](a-slow-store.md#sweeps).
And ten minutes are not an hour.

## A second person reads the checker

Again from the documents and the binary alone.

**The store's higher priority: the test is as strict as before about what is promised.** No check, limit, fault, client or seed differs.
The 60 s are promised only of a store that is not overloaded, and the checker takes the store for well without asking, so the priority only makes
that premise truer. The nodes and clients get less of the machine for it, not more. Three things should be said all the same:

- The run can show less of a swarm that overloads its own store. The failed trial is still the evidence for that, and it stays failed.
- The priority was not in the checker. It was a loop run by hand beside it, so the documented command did not repeat the run.
- The rig starts the nodes, so each restarted node inherited the priority for up to 4 s. The loop then set all its threads to 0, including those
  that a node runs at 5.

It is now a flag, `--store-first`, which keeps the priority from the nodes, as `ps` confirms.

**Checks that could not fail, and excuses that were too wide.** All are tighter now, and nothing is looser.

| what | how it showed |
| --- | --- |
| The 60 s forgave a query that was late already, if an outage began afterwards or its node was struck. The wait to join a job was not timed. | By reading. Judged again, **the failed hour had 55 late queries and not 46**, the worst at 182.8 s, and the trial 15 and not 14. No run that had passed fails. |
| No ticket could be caught beyond its lane's fence. The observer looked for seven plain bytes, and the fence is compressed. | Two records with 1,114 fences in their ledgers had none in a lane. Now a short run has 33 of each. The other two tests of a fence did work. |
| A fence passed once the heartbeat was due, where the protocol gives 4 s more. A corrupt or unwritable disk excused a fence. | By reading |
| A 404 from a table that line protocol had made was always excused. | By reading |
| A long run passed without sweeping a job, reading a pack, or trying a token 60 s after it was revoked; and any run with leases that the observer had not read. | The ten minutes above won two sweeps in their first 48 s, none after, and **swept no job**, while the store grew by 400 MB a minute. Changes of tokens did starve the sweeps; `531e43d` is meant to mend that. |

**Poison.** Quarantine changed the promise: the old fault, which kills the whole node behind each read, now kills six and not three. For that
fault the *promise* is weaker than it was. So the one test became three: that fault, held to six; a crash of the reading process, held to the old three nodes, 500 and
60 s, and to one child; and three deaths by chance, after which the answer must be right.

**Judging** the failed hour had taken about 17 minutes. Most checks sorted the whole record of the bucket afresh; now that is done once. On the
record of ten minutes, on a busy machine, all but the answers went from 77 to 17 processor seconds, and the answers from about 450 to 220 (going by five of each sort), spread over every core.

Somebody else read these changes and found no check looser. They asked for the flag, and for the failed trial to be repeated at equal priority.
The three sorts of poison came later, and were read apart.

| commit | nodes, time, seed | faults | longest wait | result |
| --- | --- | --- | --- | --- |
| `cee12aa` | 8, 60 s, 1 | 21 | 22.1 s | passed |
| `3269b2f` | 8, 5 min, 31, `--packs` | 65 | 35.2 s | passed |
| just before `d41358a` | 100, 2 min, 100, at equal priority | 42 | 60.8 s | **failed**: one query of 1,377 was late; the other 22 checks passed |

The late one came by Postgres, so it had no id to join: it met two silences of 20 s and two refusals from a swarm that was behind. The store took 0.59 s in its worst ten
seconds, where it had taken 2 to 4 s. For three minutes of that run another of 1,000 processes had first claim on the machine. That may be why, but it was run once, and it failed.

## The second hour

`python -m checker --nodes 100 --duration 1h --seed 1 --packs --store-first`, on `1a7e0d8`, with the checker of that commit, run once.
**22 checks passed and one failed**, so no hour on 100 nodes has been clean yet. The seed is the first hour's, but the checker has since gained
faults and clients, and `--packs` gives a node 256 MiB and not 1 GiB.

| | |
| --- | --- |
| faults | 540: 20 or 21 of each of 26 kinds, the loss of every node, and 13 kills by poison |
| writes | 164,651 acknowledged, 18,500 of them batches of lines; 687 of unknown outcome, of which 76 were committed; 36,063 versions |
| answers | 41,323: 5,838 from the swarm, 1,840 by Postgres, and at least 3,944 from summaries under faults and 410 from a disk cache |
| meanwhile | 389 nodes expired, 1,134,664 task outputs, 1,695 compactions, 99 sweeps, 5,117 reads of packs |
| from a failure to its query's answer | **27.9 s at worst**, counted from the first attempt, and 20 s of that the client's own time-out. Of 42,527 queries the median was 0.55 s and the p99 11.8 s. With outages left in, the worst was 48.0 s. |
| load | A median load average of 122 on 32 cores, at most 173, which includes other work at idle priority. The store, prioritised, took 0.12 s in its worst ten seconds. |
| room and time | Under 8 GB for the store and disks, and 0.35 GB for the record. Judging took about 8 minutes, where we had hoped for 4. |

| checks | result |
| --- | --- |
| `acknowledged_writes_survive`, `writes_are_whole_and_once`, `repeats_get_the_first_version`, `rows_and_keys_are_kept_long_enough`, `refused_writes_never_appear`, `history_is_linear` | passed |
| `answers_are_one_version`, `postgres_answers_are_one_recent_version`, `queries_see_earlier_writes`, `joins_get_the_same_answer`, `cancelled_jobs_stay_cancelled` | passed |
| `queries_finish_in_time`, `everything_ends_once_healed`, `poison_kills_three`, `nodes_do_not_crash`, `revoked_tokens_stop_working`, `the_run_proves_something` | passed |
| `one_winner_counts`, `nothing_counts_after_a_fence`, `only_silent_nodes_are_fenced`, `well_nodes_are_not_fenced`, `the_list_of_nodes_is_true` | passed |
| `errors_are_as_documented` | **failed, once** |

**A write to a live table was told that the table had been dropped.** It was the side table, which is dropped and made again all the time.

| second | |
| --- | --- |
| 2195.7 | Node 86 acknowledges its last write to that name. The table is then made again several times. |
| 2273.5 | The latest `CREATE` is acknowledged, as version 1109. |
| 2276.1 | Node 86 answers a query of it, at version 1115. |
| 2283.7 to 2300.7 | The store is away, and then throttled. |
| 2284.5 | A batch of 3,000 rows is sent to node 86. |
| 2303.5 | It gets 409 `conflict`: "was dropped before the write was committed". |
| 2307.2 | The next `DROP` is sent. |

The table was there from before the request until after its answer, so the check is right. Nothing was applied and nothing acknowledged was lost, but a 409 tells a
client that sending again will not help, so it would throw the batch away. From outside, it looks as if a writer that cannot reach the store checks rows against the table as it last
wrote to it, and then passes on the ledger's refusal. That is a guess. The check was not changed, and the run was not repeated.

### After the fix

Those who know the code traced it to a stale outline hint together with a trimmed ledger, and fixed it in `055dfef` and `57678fb`. There was time
for two short runs on 100 nodes, once each, with the store at the nodes' own priority.

| commit | time, seed | faults | writes | answers | longest wait | the store at its worst | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `57678fb` | 2 min, 100 | 42 | 8,203 | 2,390 | 14.4 s | 0.04 s | all 23 passed |
| `ff75866` | 6 min, 22, `--packs` | 82 | 20,249 | 6,437 | 22.3 s | 0.01 s | all 23 passed |

The first is the trial that failed twice above, but on a quieter machine as well as on other code. The second was begun as 8 minutes, stopped after 26 s with
nothing seen of it, and begun again as 6 to fit the time. Neither shows that the 409 is gone, since it came once in an hour. **No hour has been run on the fixed code.**

## What the checker had missed

Fault tests and a review of `674a16c` found defects that this checker had passed in every run: in statements that are sent again, in trusting the store,
in health, in deaths one after another, and in backups and upgrades. It missed them because of what it did, and not how it judged. It resent only statements that had
changed something, and only once they were answered. It never harmed the bucket, and all its nodes were of one build. So it was extended, again by
somebody who has not read the code, while others mended the defects.

### Choices

**Stories are judged by DuckDB.** A model of our own, with a rule for each statement, would have been a second implementation to get wrong. A story is plain SQL, so a new one
is one line. The cost is that a story's tables have one client, so two different statements never race there; the side table still covers that.

**A first attempt is held up by withholding the last byte of its body.** That needs no fault, so most late attempts take a second and not a 45 s pause. It
cannot catch a node half-way through a statement, so the scene `frozen` also holds a node's replies, writes and tickets.

**Slow faults are scenes, and the new random faults are dealt apart.** Adding them to the rounds would have changed the order of the old faults for every seed.

**Kinds of key are taken from a real bucket, by their shape,** and not from the documents, so a new kind is tried without anybody adding it.

### Each new check fails on the old build

All on `674a16c`, seed 1, on a machine with two to five times more to do than it had cores.

| check | where | violations |
| --- | --- | --- |
| `statements_count_once` | `frozen`; a run of 60 s | 90 of 215 stories; 9 of 19 |
| `writes_are_whole_and_once` | overtaken lines, in `frozen` | 98 batches doubled |
| `queries_see_earlier_writes`, `errors_are_as_documented` | `gateways` | 12 stale answers; 34 wrong errors, such as a 404 for a live table |
| `damage_gives_no_wrong_answer` | `damage` | a lost version hid two batches, a flipped statistic one, and 3 of 7 flips in a run of keys doubled one |
| `recomputable_objects_cost_only_time` | `damage` | 2 of 5 aimed flips in the outline stopped or refused a write |
| `damage_is_named_and_found` | `damage` | 25 in 107 trials |
| `health_tells_the_truth` | `health` | all four troubled nodes said ok after 60 s |
| `deaths_by_chance_fail_no_query` | three claimants; with `--heartbeat 175s`; six claimants, and six readers | 67 s; 80 s; the query failed |
| `stray_tags_leave_declared_tables_alone` | `tags` | all four tables changed their series and were rewritten |
| `mistyped_buckets_are_refused` | `bucket-names` | 4 of 7 |
| `backups_restore_one_recent_version` | `backup` | the plain copy answered queries, and refused keyed writes |
| `upgrades_fail_no_request` | `upgrade`, to a copy of the binary with another version number | 809 |

The old build has no `repair` or `backup`, so it fails the checks of those for that alone, which proves little. They rest on their unit tests, and the one for
live repairs did fail a build in between, on stale answers.

Three of our first tries could not have failed. A node sends its heartbeat together with its claim, so killing it at the claim was too late, and heartbeats are now held for 0.4 s.
A flipped statistic was compacted away before it was asked about. And seven random flips in the outline all did no harm, so five are now aimed.

### What it found besides

| on `674a16c` | |
| --- | --- |
| A statement was refused, and then applied by its own first attempt. | Nine sorts, such as a `DROP` that got 404 and woke after a `CREATE`. |
| An applied `INSERT`, `DELETE` or `ALTER ... SET` got a 4xx when sent again. | After its table, or its subquery's, was dropped or made again with other columns. |
| **With the last entry of the settings deleted, a new node let in clients that had no token.** | With one bit of it flipped, good tokens got 401. |
| With the last entry of the roster damaged, a new node never served. | Its log did not say why. |
| A write to a damaged table waited 30 s for a 503 that named nothing. | Meanwhile the node logged several warnings a second. |
| A client joined a job after its cancel had been answered, and got rows. | Once, with no fault, by a check that was there already. |

### Checks that were changed

- A task that wrecks whole nodes must now kill 16 to 19, where it had to kill six. The promise changed, so that six deaths by chance fail no query. A long run needs 20 nodes for it, so it is also a scene.
- In the scene `upgrade` only, joins and cancels are judged within a build, since [the documents](../docs/upgrades.md) now say that another build runs the query afresh.
  At first a cancel was not judged at all once the id had reached both builds. Somebody else read that, found it too lenient, and had it tightened.
- The scene `backup` failed once by its own mistake (seed 2, on `0c22f41`). It sent a batch with an added column to a backup from before the `ALTER`, which rightly refused it.
  It now sends that `ALTER` again first, under its id, and this must succeed whether or not the backup has it.

## After those fixes

On `84bc760`, on virtual machines of 8 cores, with the store at the nodes' priority. Each was run once. **One run failed.**

| `python -m checker` | faults | writes | answers | longest wait | result |
| --- | --- | --- | --- | --- | --- |
| `--nodes 16 --duration 10m --seed 8401 --packs` | 186 | 26,804 | 3,898 | 34.8 s | **failed** `the_run_proves_something`, since no pack was read; the other 24 passed |
| `--seed 8402` | 35 | 1,765 | 401 | 31.0 s | all 25 passed |
| `--nodes 16 --duration 10m --seed 8404` | 186 | 27,014 | 4,064 | 29.0 s | all 25 passed |
| `--seed 8403 --scenes`, all but `upgrade`, shared between two machines | | | | 40.4 s | all 15 scenes passed |
| `--seed 8403 --scenes upgrade`, from `674a16c` | | 5,746 | 1,430 | 10.3 s | all 26 passed |

**No node writes a lost summary again,** though [damage.md](../docs/damage.md#what-damage-costs) says that summaries are "written again in time". The run made two packs at 35 s, the first damage
to hints came at 38 s, and no pack was made after it: nodes logged `cannot pack summaries` to the end. To see it on one node of 256 MiB, fill a table until it has packs, stop the node,
delete `packs/` and one summary of a packed file, and start it again. Two minutes later the summary and its pack were still missing, and `upkeep_pending` still 1. `apiary repair` does put the summary back.

The check has a share in it too: `damaged-hints` harms half of all summaries every 12 s, so even nodes that mended them might seldom have eight sound ones to pack.
To tell the cause, the same seed was run for five minutes without that fault. It read packs 77 times and passed, which does not undo the failure. No check was changed.

**The mend** (`462a784`). A query or a pack that misses a summary has it computed again from its file, and put back if it has the checksum that the ledger names.
Rewriting the file would also have worked for summaries of other builds, but under this fault no file would have lived long enough to be packed; that was reasoned, and not built.
The failed run was then repeated with the same flags and seed on `d14b3f5`: 191 faults, 26,600 writes, a longest wait of 32.4 s, and all 25 checks passed.

**A change to the check of backups was reviewed, and not taken.** It excused only the requests whose keys `apiary repair` had reported as lost, where now any lost key excuses
the count of every batch. That part is stricter. But it also passed such a batch being refused with any 4xx, which fails now and which no document allows, and the first refusal ends the resending.
So the scene can still fail wrongly, if the key of its `ALTER` is among the lost. In this run's plain copy 18 of 193 resent batches were doubled, all of versions that repair had reported.

## After the work on cliffs and values

On `d9484bf`, on virtual machines of 8 cores, each run once. **One scene failed.** The build has since had four fixes, to planning and to memory.

| `python -m checker` | faults | writes | answers | longest wait | result |
| --- | --- | --- | --- | --- | --- |
| `--nodes 16 --duration 10m --packs --seed 73913` | 164 | 23,021 | 3,622 | 25.1 s | passed |
| `--nodes 12 --duration 280s --seed 73917`, with `APIARY_KEEP_PARTIALS=always` | 95 | 6,578 | 1,230 | 22.9 s | passed |
| 15 scenes, seeds 73914 to 73916, with the upgrade from `674a16c` | 99, and 149 damaged objects | 26,004 | 5,265 | 37.1 s | passed |
| `--scenes live-repair --seed 73914` | 5 | | | | **failed** `one_winner_counts` |

Whoever ran it found the check at fault. A frozen node wrote a ticket again on waking, as W4 allows, and all 315 batches count once. The observer follows only the tables named `checked*`, so it never
saw that ticket's receipt; that a version had already taken it is inferred from the times and the acknowledgement. The check was [replaced later](#two-checks-that-could-fail-wrongly).

The checker then asked nothing with `ASOF JOIN`, gap filling, `LATERAL` or a join on ranges, and counted no reads of partial results.

## Two checks that could fail wrongly

This and the next three sections are by somebody who has not read the code. Runs were on virtual machines of 8 cores, with the store at the nodes' priority. In both cases the check was at fault.

**`live-repair`** (`b8481b3`). A ticket may land again once a version has taken it, and the check knew that, but it read no version of the scene's tables. It now reads their receipts as each version is won.
Following those ledgers like the others would not do, since the scene damages them and a repair moves them on by a million.

**`backup`** (`aac4f52`). An `ALTER` whose key repair reports as lost runs anew, and is rightly refused for its own column. Just that is excused. No batch may be refused, and only a batch of a reported version may be doubled,
where any lost key had excused them all.

**A reviewer found that neither was yet as strict as the old one,** and gave six cases. The worst was a ticket taken once before a repair and once after it, with no version lost, which is the very risk of that scene.
Another was any 400 that mentioned the column. All six remedies are in `abcbf6b`, as the reviewer proposed them; that commit was not itself read again.

| scene, seed | build | checks of | result |
| --- | --- | --- | --- |
| `live-repair`, 73914 | `932f5b6` | `aac4f52` | passed, but no ticket landed twice, so it showed nothing |
| `live-repair`, 9102 to 9104 | `932f5b6` | the same | passed. In 9103 a ticket landed at 13.1 s, was taken at 13.4 s and landed again at 20.9 s. It has one receipt, and the old check fails that record. |
| `live-repair`, 73914 | with `c1f2956` | `abcbf6b` | passed, with two such tickets |
| `backup`, 2, which had failed | both builds | both | passed. Each time the `ALTER` was among the lost and was refused, and 46 and 43 of 194 batches were doubled, all of reported versions. |

## Analysts

The old questions hardly ask about values, and nodes kept no partial results of tables so small. [The analysts](mechanisms/history-checker.md#the-analysts) have tables of their own.

**Small tables with `--keep-partials always`, and not a large one with `auto`.** A DELETE would rewrite a million rows every few seconds, and DuckDB would run windows over them for every answer. So `auto`'s own choice is not tested.
The queries that exist to make a node read a file, of the archive and of poison, now say `"partials": false`.

**Three seasons, 600 days apart.** A small table is otherwise tidied into one file, and then each DELETE spoils every kept cell, where the hard case is that it spoils some. That was reasoned, and not tried the other way.

**The index of keys begins at 131,072,** and a run of ten minutes has a tenth of that. So it has a scene, `keys`.

### One id gave two versions

The first run with analysts, `--nodes 8 --duration 60s --seed 1` on `932f5b6`, **failed** `joins_get_the_same_answer`. A job was answered at version 106. A partial result that its last merge reads was then damaged, and the next node
to be sent the id began again without it, at version 157. Each answer was right for the version that it named. It needs no damage, since any node may delete a partial result. The scene `analyses` now does that on purpose, and failed four times of four.

| mend | what a short script then showed |
| --- | --- |
| `c1f2956`: begin again at the first job's versions | The version held. But once its files were collected the id got 503, which tells a client to try for ever, and then 500 `damaged` in a sound bucket. |
| `2cb80a6`: if they are collected, begin again at the newest | No error. **Still, three joins gave versions 43, 6 and 43:** a node that has the lost object in its cache answers from the first job. No document allows an id to go back, and the check does not. It has not been seen in a run. |

**So the promise is weaker than it was, and the check with it** (`ebb4032`). A later version passes if a version that replaced files is older than the history and the floor has reached it. That is judged as of the join's answer,
so the record that first showed the bug would now pass. The scene joins within 2 s of the loss, where nothing is excused. A reviewer then rejected that change, since the interface knows no such exception, and **the excuse is gone**.
So the check fails if a run meets this case, and **of the first three runs of `--nodes 8 --duration 60s --seed 1` after that, one failed** `joins_get_the_same_answer` (a join 20 s after the first answer named a later version; we did not trace it further). The real mend is to keep a job's files for as long as it can be joined, and is not built.

Trying the questions also showed a cliff: an `ASOF JOIN` of 40,000 rows on two keys to their own table took 4 to 9 s. It takes 0.2 s since `159b4e4`. The analysts' question was cut to a twelfth of those rows before that, and has stayed so.

### Planted bugs

Somebody else planted one bug in histograms and one in partial results, in a build from before `c1f2956`, and did not say what they were. The scene's questions were written before that build was seen.

| run | planted in | wrong answers | |
| --- | --- | --- | --- |
| `--scenes analyses --seed 9110` | histograms | 162 of 1,570 | **caught** |
| the same | partial results | 182 of 2,092 | **caught** |
| the same | nothing | 0 of 2,258 | |
| `--duration 60s --seed 1` | partial results | 43 of 352 | **caught** |
| the same | histograms | 0 of 360 | **missed**: only two answers were known to come from histograms |
| the same, now asking each question once more after healing (`f47ab55`) | histograms | 9 of 436 | caught, by a checker that was changed because of the miss |

All three plays of the scene also failed on the two versions above.

### The other runs before the freeze

| build | `python -m checker` | result |
| --- | --- | --- |
| `932f5b6` | `--scenes analyses --seed 1`, before it joined jobs | passed |
| `932f5b6` | `--scenes analyses --seed 2` | **failed**, as above |
| `932f5b6` | `--nodes 16 --duration 10m --packs --seed 9101` | passed; the longest wait was 48.4 s |
| `932f5b6` | `--scenes frozen,backup,gateways,upgrade --seed 9105`, upgrading to itself | passed |
| with `c1f2956` | `--duration 60s --seed 1` | passed |
| with `2cb80a6` | the same, five times, to see whether it fails by chance | passed; the longest wait was 36.3 s |
| with `2cb80a6` | the scenes `analyses` (seed 2), `keys` and 22 trials of `damage` (seed 1) | passed |

## On the frozen build

On `c5e1b19`, each run once. **One of the three long runs failed.** In none was a write lost or doubled, or an answer wrong or stale.

| `python -m checker` | faults | writes | answers | from histograms, partial results | longest wait | result |
| --- | --- | --- | --- | --- | --- | --- |
| `--nodes 16 --duration 10m --seed 52201` | 190 | 23,610 | 3,738 | 102, 53 | 39.0 s | all 25 passed |
| the same with `--packs`, seed 52202 | 188 | 26,293 | 4,816 | 192, 62 | 33.1 s | all 25 passed |
| the same with `--packs`, seed 52208 | 167 | 22,209 | 3,760 | 158, 50 | 41.0 s | **failed** `nodes_do_not_crash`; the other 24 passed |
| `--duration 60s --seed 1` | 30 | 1,258 | 459 | | 27.2 s | all 25 passed |
| all 18 scenes, seeds 52203 to 52207, with `upgrade` from both `674a16c` and `932f5b6` | | | | 298, 348 in `analyses` | 31.1 s | all passed |

**A flipped bit in the length of a Parquet footer makes a query's thread panic.** It did so twice, with `range start must not be greater than end`, and numbers that are just beyond -2²⁸ and -2³¹. No node exited and no client was harmed.
To see it, stop a node, set the top bit of the fifth byte from the end of an object, start the node and ask. `932f5b6` does the same; the scene `damage` flips bits at random, and had not hit those.

| object | what happens | promise |
| --- | --- | --- |
| a summary or a partial result | The answer is right, but the next asking seems to panic again, so the object is not mended. | 78a |
| a data file | 500 `internal`, which names no object, where it should be `damaged`. | 79 |

**The mend** is `b3c0ad4` and `36afd9b`. On `04fbe83`, which also has two changes to memory, that flip gives no panic in any of the three, and for a data file 500 `damaged` with its name.
The failed run was repeated there once, with the same checks, flags and seed: 160 faults, 20,604 writes, 3,351 answers, a longest wait of 35.6 s, and all 25 passed. A seed does not fix which bits are hit, so it is the flip by hand
that shows the mend. **The scenes were not played again on that build.**

The id that goes back to its first version was seen by hand on `c5e1b19` too, and has not been mended.

Runs of 16 nodes say nothing of what is new for large swarms: the roster's changes, nodes on call, and busy keys. [promises.md](../docs/internals/promises.md) marks those as not checked.

## A review by reading

| found | cause |
| --- | --- |
| `max(ts) - min(ts) < INTERVAL '1 day'` was true of eleven months | DataFusion compares intervals field by field. **A test had been reworded around it**, which is how it was noticed. |
| `INTERSECT ALL` and `EXCEPT ALL` ignored how often a row occurs | DataFusion |
| A correlated `NOT IN` was wrong for NULL against an empty subquery | DataFusion |
| `IN` and `EXISTS` over a correlated `count(*)` lost the row of an empty group | DataFusion. Refused, for now. |
| A lost summary failed queries, while `apiary check` called the table sound | Ours: summaries were only ever listed |
| With summaries, `CASE WHEN field <> 0 THEN 100 / field END` divided by zero | Ours: the CASE had become a FILTER, which does not guard |

The first four could not be caught by our generated queries, whose reference is DataFusion itself. They should be put to DuckDB.

## Two edits to tests of answers, reviewed

Somebody who had written neither found both old tests wrong, and both replacements weaker.

- Generated queries excused any overflow of a sum under a `HAVING`, since whether a dropped group is summed depends on the plan. A false overflow would have passed.
  Now DuckDB must have answered, and the query must overflow on raw rows when its `HAVING` lets every group through.
- An example was deleted from `workarounds/dependencies.rs` because DataFusion answers it rightly. Nothing else pinned our own answer to it, so it is now among the verdicts.

## One id, two versions

Once the checker's workload used kept partial results, `joins_get_the_same_answer` failed at its first seed. A node that joined a finished job, and found a kept result gone, started the query
again as it does after any such loss: at the newest version. Each answer was right for the version that it named, but the id had two. Every later attempt now takes its snapshots and its `now()` from the first job's plan,
which any node can read. Reading the version again from the ledger would have failed sooner, since the history can be shorter than the life of a job.

Our first mend gave a lasting 503 if those snapshots' files had been collected, and a later joiner got a 500 that blamed the bucket. The checker's operator pointed out that a good client resends a 503 for ever,
and that the query might never have been answered. Now it starts again at the newest version in that one case, which the documents state.

## Ten minutes on 100 nodes, on a crowded machine

`python -m checker --nodes 100 --duration 10m --seed 7511 --packs --store-first`, once, on `4776504`. **It failed two of its 25 checks, both on time.** It had 157 faults, 9,284 writes and 1,981 answers.
No write was lost or doubled, no answer was wrong or stale, no id had two, and no node crashed. Builds shared the machine, at a load average of 170 on 32 cores. A heartbeat took a median of 0.1 to 0.7 s
for as long as the faults lasted, where it takes 0.01 s, and the store 2.9 s in its worst ten seconds. So the run says little about how long things take on a sound machine.

| failed | what the record shows |
| --- | --- |
| `queries_finish_in_time`, 55 times, with up to 231 s | Only the worst was traced. The last of its tasks ended 13 s after it was sent. Its client then gave twelve more nodes 20 s each, and was answered in 10 s once the store was quick again. Two other jobs of that minute were answered at the same time, 150 s after their last tasks. See [queries of over 60 s](bugs/new-queries-of-over-60-seconds.md). |
| `the_list_of_nodes_is_true`, three times for one node | It was killed just after a heartbeat that was good for 40 s. The fence came 59 s after that time, closing its tables took 17 s, and the roster 19 s more: 135 s, against 120. A watcher does not count time in which its own requests are slow, lest it fence the living. |

Neither was mended.
