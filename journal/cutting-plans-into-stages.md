# Cutting plans into stages

## The problem

Any SQL must run across nodes that share only a bucket, and none may be answered wrongly because of it. Cutting a plan is well-trodden
ground, so we meant to take the cutting from Ballista and the plan's wire format from `datafusion-proto`, and write only the exchange.
We ended up using neither. This is the evidence.

The judge throughout is a generator of queries that have exactly one right answer (`crates/lab/src/queries/random.rs`): joins of every
kind, NULLs, `NOT IN`, scalar and correlated subqueries, windows, set operations, grouping sets, limits, recursion and empty tables,
nested three deep. Each is compared with DataFusion on one thread. The two losers are in commit `cac83ca`.

## Who cuts

**Ballista 55's `DefaultDistributedPlanner`.** We gave it plans made with Ballista's own session settings, and ran each of its stages
in a single task with partitions kept in memory, so that nothing of ours could be to blame. Of 20,000 queries, DataFusion answered
19,372 and got the same answer on four threads, uncut. Cut by Ballista:

| outcome | queries |
| --- | --- |
| right | 17,829 |
| failed: a recursive query was cut in its recursive term | 1,337 |
| failed: a window lost the order that it was planned for | 168 |
| failed: the inputs of a union no longer interleave | 25 |
| **wrong, with no error** | **13** |

The shortest window that fails is an everyday one: `sum(v) OVER (PARTITION BY s, g ORDER BY ts)` after `WHERE g = 3`, beside a second
window. The three shortest wrong answers (seeds 14148, 9823 and 18630) have `ORDER BY ... LIMIT` below a join or a `DISTINCT`. The
fourth meets a bug of DataFusion's own, described below, and so may some of the nine that we did not read.

Recursion could have been hidden from it, and a failure could have fallen back to one node. The wrong answers could not be caught. That
planner does not only cut: it drops repartitions, changes joins, and runs DataFusion's optimiser again on pieces whose leaves have
forgotten their order. We would have had to vouch for each rewrite, and to write our own list of safe operators anyway, since it takes
every operator that it does not know for safe. That list is most of a planner.

Its plans also have as many partitions as the whole swarm has threads. The node that answers could not cheaply take over
the last stage of a plan that is 128 partitions wide, and that saves a trip on nearly every query.

**datafusion-distributed 4.0.** Read, not run. It has the shape that we want (a task is a whole multi-threaded plan on a slice), and we
took that idea from it. But its passes are private, and what comes out is tied to its own network operators and to `datafusion-proto`.
We did not try Ballista's adaptive planner either.

**Our own marks (kept).** One pass up the tree asks of each operator whether it is known to work on a slice, and adds marks; under 400
lines. It never optimises again, and adds nothing but merges, repartitions and sorts, so with the marks ignored the plan is still right. Each mark
declares the order and partitioning that it loses, and DataFusion's sanity check must still pass.

## How a plan travels

| way | result |
| --- | --- |
| the physical plan, by `datafusion-proto` | Of 3,000 queries, 180 were seen to come back changed and would have run on one node, 23 failed as they ran (`generate_series` loses an empty projection), and 30 gave **wrong answers**. All that we read had `last_value(v) IGNORE NULLS OVER (...)`, which arrives without `IGNORE NULLS` and prints the same. |
| the optimised logical plan, by `datafusion-proto` | Logical plans can be compared, so a loss could be detected. But only 1,114 of 1,448 came back equal, and the rest would have run on one node. |
| the text, settings, start time and lists of files; every task plans again **(kept)** | 1,448 of 1,448 gave the same plan twice, at 2 ms a plan on a busy machine. Every operator works, recursion included, with no codec. |

The last is the only one that cannot be silently wrong: if a node does plan differently, it has another right plan, and a hash of the
plan's text tells it to refuse. The price is that whatever shapes a plan must be in the text, the settings or the recorded scans.
Summaries will have to be recorded as scans are.

## Traps

Those known beforehand, and what became of them:

| trap | answer |
| --- | --- |
| work stealing and byte ranges in DataFusion's file scan | our scan has neither, and the proof counts rows as they are decoded |
| dynamic filters hang a join that runs apart | off in staged plans |
| an outer join below a cut repeats rows | only joins driven by their right side are broadcast; the others are shuffled |
| a union branch below a cut repeats rows | a branch that cannot be sliced runs in the first task only |
| scalar subqueries do not decode apart from their parent | every task has the whole tree; a subquery is a stage, and tasks below wait for it |
| some plans have no partial aggregate | a scan with one partition is never sliced |
| an exact median ships every value | it does; tasks after a shuffle follow its measured size, and one group too large for a node is refused |

New ones, found by the generator:

- **`percentile_cont` without `GROUP BY` merges only the first row of each batch of states.** Between threads a batch has one. Our
  writer joined small batches to save bytes, and the answer silently came from one thread's rows. Unshuffled batches now stay apart.
- **DataFusion sorts wrongly on several threads, with no cutting at all.** After `WHERE a = 1` it still takes `a` for constant above
  a `ROLLUP` or an outer join, and drops it from sorts and window partitions. With the first trap, 22 of 10,000 queries were wrong.
  `padding.rs` hides that knowledge from those operators, for local queries too.

After both fixes, none of 10,000 disagreed; DataFusion itself could not answer 295, and 7,869 went through several tasks. Another
30,000 found two more things, both in DataFusion with no cutting:

- **`WITH RECURSIVE ... UNION` loses rows** whose neighbours' hashes collide, which NULLs make common (3 queries). On a table made to
  show it we got 303 rows where DuckDB has 365. `recursion.rs` now removes the duplicates in its place.
- One query (seed 13224) fails DataFusion's own sanity check when planned for several threads. That is a refusal, and we left it.

And one found by thought: nodes that hash a key differently would split a group in two, and every checksum would still add up. So the
plan's fingerprint includes the hash of some sample keys.

## Wrong guesses

- From reading Ballista we expected it to lose a `LIMIT` on the broadcast side of a join. Three queries written to show that were all
  answered rightly. The generator found what reading had not.
- We thought that comparing a plan's text before and after `datafusion-proto` would catch what it drops. It caught the harmless losses
  and missed the harmful ones.
- We took one process as proof that planning repeats itself. Scans were recorded under the `Debug` text of their filters, which for some
  functions holds an address. With real processes, query 1,811 of a run failed, loudly, because a worker could not find its scan. They
  are now recorded under their SQL text, and a query in which two different scans have the same text stays on one node.
- We first blamed `datafusion-proto` for the wrong percentiles too. They were ours.
