# Testing parcels, and the tests that changed

An independent test, by a model that wrote none of the code. It looked for tests that the work on speed had made weaker, and for wrong answers from [the new plans](scans-off-their-cliffs.md) and from [estimated brackets](quantiles-in-one-pass.md).
It found no wrong answer, and four tests that check less than they did.

## The tests that changed

Every test that had been changed or removed by f340521e was read. None was run, so what follows is from reading. No fault test has a looser seed, time limit or threshold, and every planted fault of the simulation still applies.

| test | what it no longer checks | the smallest remedy |
| --- | --- | --- |
| `upkeep/tests/rewrites/packs.rs`, on a large index | That a query does not wait. It now counts bytes in place of time, so any number of round trips that bring nothing would pass. | Also allow only one GET before the answer, where it is not to wait. |
| `query/src/distributed/tests/agreement.rs` | Two passes were forced on all 4,500 seeds, and now are on four in eleven. | Force them on all but one in eleven, in `rig::approach`. |
| `query/tests/engine/opening.rs` and `table/tests/ledger/catching_up.rs` | That a query fetches new files before their versions are read. The second now calls `likely_next_files` itself, and no test was found that would miss the call in `query/src/new_files.rs`. | Hold back the log, and expect the GET of a batch that was written since. |
| `query/tests/engine/summaries/packs.rs`, on another pack's bytes | It swaps only the parts of the plain pack. Open packs are only ever given rubbish, which is no Parquet. | Swap theirs too. |

Three more changes were judged fair.

- In the test of stalled cards (`swarm/tests/jobs/parts.rs`) every board now reports all its bytes as progress, where only stalled boards did. That changes a fault test's model, but it is what a real node reports. The test also gained a limit of a minute, which it meets by 0.3 s on its one seed.
- In `swarm/tests/jobs/uneven.rs` small outputs travel in results, as they do in the product.
- The test of stocked latest rows went with its mechanism. That of open packs counts a look-up's objects in its place.

## The new plans

Three nodes at one site had 12 million readings of 200 sensors over a week, and a second table of 1.5 million. The rows had NULL and empty keys, equal times, rows at midnight, gaps of days, late rows, times in 1969 and 2036, NaN and both zeros.
A generated query was run only if `EXPLAIN` showed a new plan, which about one in ten did. Of the 152 that ran, 15 were compared with a node that does not spread, since DuckDB gave no answer in the seconds allowed, and the rest with DuckDB. All agreed.
The last 38 followed a `DELETE`, an `UPDATE`, a late series and NULL times in the small table. Some queries count in two rows.

| plan | queries | what varied |
| --- | --- | --- |
| a `WITH` as a stage | 29 | outer, semi, anti and as-of joins, unions, subqueries |
| parcels by time alone | 34, of which 12 were as-of joins | outer, semi, anti and mark joins; buckets, shifts either way, a `lag` below |
| parcels by series, with or without time | 12 | the same |
| shifted tiles | 33 | shifts from a microsecond to 30 days, on either side or both |
| rankings by counts | 26 | six functions, directions, NULLs, filters above |
| running means | 15 | frames, directions, `FILTER` |

- **Time zones.** Seven queries with new plans agreed with one node through the Postgres door, in New York's zone across a change of clocks.
- **Quantiles** of two clusters of unrounded values: twelve queries agreed with DuckDB by HTTP and by Postgres, spread and not, as did `INSERT ... SELECT`. Eight had estimates. For one more percentile a miss was confirmed by its second job, by HTTP and by a simple query, a prepared one and a cursor.
- **Merge joins** that test for a match on a time: five agreed on one node of 448 MiB. The older program passed the four that it was given, so they do not reach the fault that was mended.

## Not tried

Wide shuffles, relays, several sites, faults during the new plans, merge joins within tasks, and runs of one reading. The generator could make empty small sides, but it was not checked that any was sent in parcels.
