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
