# Checking the fixes to e253b37, keys and the worker

K1 to K28, format 2, keys and the query worker were built side by side. Four independent reviews followed. Two had only the manual and the binary, one read only the changes to tests,
and one extended the history checker. All ran on a machine whose load was 100 to 300, so none says anything of speed.

## As a user of SQL, lines and `apiary load`

Postgres, DuckDB and `e253b37` were the judges. There were 23 findings.

| found | outcome |
| --- | --- |
| After a table was emptied, loading its files one by one skipped all but the first, and exited with 0 | mended |
| A file with a mended line, loaded again, doubled the rows before that line | mended |
| After the upgrade, overlapping lines of a table's second bucket doubled old rows | mended. Older rows do not record their bucket, so any bucket's line can match them, as the changelog says |
| A transaction could read two rows with one key | mended |
| Racing upserts inside a driver's transaction, and a lone `UPDATE` of a key, got 40001 | mended |
| A query with `version()` or another catalog function was answered in UTC | mended |
| `to_timestamp` read `%f` as a count of nanoseconds | mended |
| A failed message kept its `SET TIME ZONE` | mended |
| A table with a key and no `WITH` refused every line | mended |
| Wrong SQLSTATEs for keys, parameters of `DO UPDATE` described as text, `ORDER BY ALL` with capitals, units in capitals | mended |
| `OR` did not guard a division in a subquery | mended for `IN`, and [later](bugs/K23-distinct-rows-and-guarded-divisions.md) for correlated subqueries |
| A driver outside UTC shifts a `TIMESTAMP` (two findings) | **left**; see below |
| A large `UPDATE ... FROM` gets 53200 | [mended later](bugs/new-a-large-update-is-refused.md) for the three million keys that were tried. Matches must still fit in memory |
| `DELETE ... USING`, `TRUNCATE`, `RETURNING`, `CREATE INDEX`, `set_config`, `ADD PRIMARY KEY` in a transaction, keys in `pg_catalog`, and some rarer forms (five findings) | those named were added later. [Rarer forms](bugs/new-ordinary-sql-that-is-refused.md) are still refused, and change no row |

The released manual says that a `TIMESTAMP` column is described as `timestamptz`. Drivers convert such a value to and from their own zone, whatever the server sends.
Describing it as `timestamp` would cure that, but Python programs would get naive times where they now get aware ones, and a Java program in Madrid would read every stored instant two hours off.
We kept the released type. One case is worse than in `e253b37`: psycopg is now told the session's zone, so west of Greenwich it labels a stored midnight as the evening before. The instant is the same.
[The cures were later tried](session-time-zones.md#drivers-that-convert-for-themselves) with the real drivers, and each broke a program that follows the released manual.

## As an operator

This review cut power, removed and returned objects, moved clocks, killed the worker, and interrupted the upgrade under writes. There were 8 findings.

| found | outcome |
| --- | --- |
| `repair` took a missing file of an upsert or an `UPDATE` for a `DELETE`, lost its new rows silently, and never took them back | mended |
| A table made just before a power cut answered 500 for good, and `check` called the bucket sound | mended |
| A worker that hung was never noticed | mended |
| Shortening `history` did not expire kept partials | mended |
| `repair` failed for good if a lost `ADD COLUMN` returned after the name was used with another type | mended |
| Rows that were sent again and then updated are doubled when their lost file returns | [mended later](bugs/K11-a-repair-gives-up-what-the-store-only-mislaid.md), while the update is in the table's history |
| With two nodes, the race found two real gateways without shared locks in only 3 of 8 starts. No fork was seen in 1,504 racing writes | mended: each pair of a small swarm races several times. See [K12](bugs/K12-a-store-that-is-atomic-only-within-a-gateway.md) |
| A leap of the clocks under a running node expires nothing, but `apiary gaps` lists it only after a node next starts | the manual was mended. A running node records its time every four minutes, and the gap is listed then: `a_leap_under_a_running_node_is_listed_as_a_gap_within_five_minutes`. The review probably looked sooner |

No row was lost or doubled in three interrupted upgrades, one with a paused old node waking, or by any kill of the worker. K16, Spark and MinIO were not tried.

## The changes to existing tests

No memory limit had been raised. The tests of P46 were rightly withdrawn, and their replacements demand exactly one row. But seven things had become weaker.

| weakened | restored by |
| --- | --- |
| 4 of the simulation's 30 planted bugs no longer applied, and a 31st had been deleted | making them again, and a test that every patch applies |
| Writes with keys ran in one mode of the simulation, where lines had run in all | running them under the vandal, the fuzzer and R2 too |
| A test of retention had lost its node's death | the same 16 seeds with the death. Its bound is 21 s and not 15: `e253b37` takes 14.0 to 15.6 s on those seeds |
| The kernel's exact peak of memory had become samples of a sum, and a crash of the worker went unseen | counting every page that either process has, and failing on a crash of the worker |
| The Python fault tests paused a node but not its worker | pausing both |
| Two cases of lines sent again after a repair, and one of keys merged under a slow search, had gone with P46 | writing them again. The last found [a real bug](bugs/new-a-merged-run-of-keys-is-reported-as-damage.md) |
| The test that a stored job's id keeps its answer had been removed | running it on the bucket of `e253b37` |

## The history checker

Clients now race keyed rows, lines, upserts, updates, deletes and transactions over the same few keys, and each version must be what some order of the writes then open makes of the last.
Its first runs found two bugs, both mended: a panic when a transaction inserted after another writer's `ADD COLUMN`, and a false report of a duplicate key.

## Full runs

| commit | outcome |
| --- | --- |
| `929f788` | Eight tests failed. Three were of memory and one of retention. A query with a catalog function misread a time, two tests found that another build lost a query's `now()`, and one used a withdrawn spelling of `CREATE TABLE`. The run was stopped during its last suite |
| `943a3ea` | The machine was shut down after 26 suites. One test had failed, the one of a catalog function and a time zone, which was mended in a later commit |
| `3fddf7a`, after the crates were split | Clippy refused a renamed field. The suites were then run by hand, at a load of 100 to 370, and two tests failed. One of time zones lost its several files to compaction before its last query, and now runs without upkeep. [The race for two winners](bugs/K12-a-store-that-is-atomic-only-within-a-gateway.md) missed a bad store |
| `9bb2d1f`, by hand at a load of 100 to 220 | Six tests failed: a cold node missed damaged versions, and one each of the cache, of 100,000 series and of the order of modules, which were all mended; and two of quarantine. In the history checker eight queries took 60 to 77 s |
| `e558d00`, by hand at a load of up to 150 | Two tests of pacing failed, and were mended. A third of quarantine failed. The history checker passed, at a load of 45 |
| `02f39f3` | A test of the upgrade failed in its own code: it listed the store, and then read an object that had been deleted meanwhile. It now takes such an object for absent. A test of quarantine failed again |
| `9a5ab5d` | Every suite passed. The history checker found [a job's end won twice](bugs/new-a-cancelled-job-is-swept-unannounced.md). On seeds 2 and 3, at a load of 200, queries took over 60 s, and one run did too little to prove anything |
| `d1b7406`, 22 suites by hand at a load of up to 460 | `short_lines_for_many_wide_tables_fit_the_smallest_node` ran out of time. That was not traced, and it passed in the later runs |
| `8862165`, 11 suites, and `be0d481`, all of them | Three tests of quarantine failed every time, since the asking node now opened a plan's files before handing it to the swarm. That was mended. Two tests of damaged files asked a question that summaries had learnt to answer, and one test pinned the old definition of a cell's time. Those were rewritten, the last without an independent review |
| `be0d481`, the history checker | Seeds 1 to 4 passed their minute. **Ten minutes on seed 4601, with 181 faults, failed three of 35 checks.** Nothing was lost or answered wrongly. A poisonous file killed all eight nodes, which fits the early opening of files above; the scene `poison` passed once that was mended. Two dead nodes were [still listed as alive](bugs/new-a-dead-node-is-listed-for-over-two-minutes.md) after 123 and 197 s. And no write queue was fenced, so the run shows nothing of that |
| `ebb3ed4` | Everything passed, in 26 minutes |

The tests of quarantine kill any node that reads one file, taking it for the task's holder. Each of their failures is what one death too many would give, and they began when a node that catches up
started to fetch new files by guess. A node now guesses only from a table's 64th version on, and the tests are unchanged. **The cause is inferred:** 28 runs that were made to study it did not reproduce it.

Two tests each failed once at a load of 240 to 300, and were not explained: that of `apiary resume`, and one of the swarm's cache.

## What we got wrong

Each piece was tested by itself, and the worst faults were where two met: repair with upserts, transactions with keys, time zones with the catalog, the upgrade with buckets.
