# Running a query without the rewrite that failed

Two queries were answered 500 only with summaries on. Both had a right answer one flag away, so the user paid for an optimisation's bug
with the whole answer.

| query | where it failed | cause | fix |
| --- | --- | --- | --- |
| `avg(x) FILTER (WHERE ok IS TRUE)` | in physical planning, two steps after the rewrite | Summaries make `avg` a sum and a count, so DataFusion computes their shared filter once below them. Its logical planner says that `IS TRUE` is never NULL, its physical one that it may be, and a check between them fails. Two aggregates written by hand fail the same way. | `workarounds/nullability.rs` |
| `LEFT JOIN events ON ts = a AND extract(year FROM ts) = 2026` | a panic in the optimiser, on tables of over 100,000 rows | Pre-evaluation wraps `ts` in a step function of ours. To learn whether a join's condition rejects NULLs, the optimiser calls it with an array of type Null. | The function passes that through. |

I took the second for a bug of summaries. It was pre-evaluation's, which `"summaries": false` also turns off.

## Options

1. **Catch errors and panics around each rewrite.** This is the obvious way, and it would have missed the first bug, which shows only
   after the rewrite has returned a good logical plan. Rejected without building it.
2. **Plan the rewritten query to the end, and on failure plan again.** It catches both, but not an error in computing rows, and not the
   rewrites that are made later, for bulk sorts or for stages.
3. **Start the statement again, without the rewrites that it used.** The engine already starts a statement again when a summary is lost.
   One more arm of that loop covers every place where a failure can show before the first row. This is what was built.

Turning off *all* rewrites on the second attempt would be simpler, but then a bug in summaries would also keep a large scan from the swarm.
So each rewrite notes that it is in use, and only those are given up.

## What it costs

A rewritten query with an error of its own runs twice, since only the second run tells whose error it was. A statement that fails before
any rewrite has changed it, as with a misspelt column, runs once. Nothing is tried again after a job is posted, because a query that has
killed three workers must not be posted anew or run on the node that took it. So a rewrite that fails only in a task is still an error.

An `INSERT` with an id has its refusal recorded for all later attempts. A failure that may be a rewrite's is therefore not called a refusal
until the attempt without it has failed too.

## Keeping it from hiding bugs

The rig reads each node's log when a test ends, and not the metric, since many tests kill their nodes. With the fallback built and the two
bugs still there, both queries were answered rightly and the run failed with `given_up=[Summaries]` and `given_up=[PreEvaluation]`.

Three places had swallowed such failures before: planning a pre-evaluated part, planning a search of rollups, and cutting a plan into
stages. They now count. That at once showed a bug which was an `info` line at most. DataFusion takes the columns that
`ORDER BY max(x) - min(x)` adds from a hash set, so two nodes planned one query differently, and a job failed with 500. A task now plans
again until it has the fingerprint that it was sent. That is cheaper to keep than a list of DataFusion's hash sets, of which
`UNION BY NAME` under `EXCEPT` has another. An expression of more than five such columns can still fail.

A fourth place was left: a part or a search that failed while it *ran* was dropped in silence, since its error might be one that the query would never have
met. Now only errors of values and of memory are. That found a bug within one run of the generated questions, which had passed for as long as it was there:
DataFusion fails on `SELECT DISTINCT ... LIMIT` if its rows turn out to be in order. The search for when a limit was first passed has that form, so it
sometimes gave up and read every row; and anybody who wrote such a query got a 500. A summary that only a search found lost had never been written again, either.
