# Letting a join's small side restrict its large one

## The problem, and how we knew

Twenty rows joined to the readings took as long as reading all of them, unless the twenty came from a filter on a small table. A range join
to a few thousand irrigations (`drying-curve-by-soil`) took 11 to 19 s on a quiet machine where DuckDB took 1. And the two usual ways to ask
for "the last reading before each event", `LATERAL` and a correlated subquery, were refused.

Figures here are CPU seconds of one warm node of 4 threads, on 200 million rows over six months, each asked once or twice. The machine was at a load of
about 100 on 32 cores, so take them as good to a factor of two. "Over 7" is what had been used when we gave up after 12 s.

## Keys: while planning, or while running?

| | DataFusion's dynamic filters | running the small side while planning |
| --- | --- | --- |
| conditions | equal keys of a hash join only | keys, ranges, and ranges for each key |
| summaries | chosen before the keys are known | chosen with them |
| light or heavy, here or in the swarm | decided as if every row would be read | decided by what is left |
| tasks | shared memory, so we turn them off | the rows travel with the job |
| a small side that is heavy work | is helped | is not |

We kept the second and **did not build the first**: the first three rows were each enough to rule it out for look-ups, and the last is worth at most the
other side's scan. It would be the thing to add if that case comes to matter.

What made the old pre-evaluation a list of patterns was that it ran a part, wrote a filter, and then let the query run the part *again*. So it had to
prove that both runs would agree, which ruled out every `LIMIT`, window and aggregate. Now the rows take the part's place, and any SQL will do.

Whether a part that reads a large table is worth running cannot be told from its SQL, so there is a second pass after summaries have been chosen, which compares
the rows that each side is then expected to read. Doing this *before* summaries would have been wrong: it would replace the `max(ts)` of "join to the latest time"
by 2,500 instants, and lose the latest rows, which need no raw row at all.

## Ranges: an operator, or bins?

A range join can be made an equality by cutting time into bins and copying each event into its bins. That needs no new operator, but it needs a good bin size, so the events must be
known while planning; and an outer join that keeps the events needs more. We built the operator instead, an interval tree for each key that is searched once for each run of rows with
the same matches. Bins were weighed on paper only.

The slowness "with summaries" was our own doing. To let cells stand for rows we wrote `snap(ts, cuts)` into the join's condition, whether or not any summary was then used, and a hash join worked that
binary search out for every *pair*. The function is needed only to ask whether a bucket has a cut in it, so it now appears only in that test, and never in a plan.

## Results

| | before | interval join alone | with keys and ranges |
| --- | --- | --- | --- |
| `drying-curve-by-soil`, 50 days | over 7 | 3.0 | 2.5 to 3.2 |
| `before-and-after-irrigation`, as a join | 4.7 | 2.7 | 0.04 |
| the same as correlated subqueries | refused | over 5 | 0.07 |
| `reading-at-irrigation-start`, `LATERAL` | refused | 5.7 | 0.09 |
| ten minutes of each of the 20 sensors that were heard longest ago | over 7 | | 0.18 |
| 120 events, by field, with arithmetic in the bounds | over 6 | | 0.15 to 0.26 |
| 120 events, with no equality | over 8 | | 0.07 |
| all 3,000 irrigations, by field | over 8 | | 3.4 to 4.6 (6.3 with only the union of their ranges) |
| the readings that no later one follows, by `NOT EXISTS` | over 18 | | 0.06 |
| each sensor's last reading with `moisture > 0`, from files without histograms | 8 | | 0.37 |
| `net-moisture-change`, by `DISTINCT ON`, likewise | 3.2 | | 0.23 |

The last column also has the faster scan, which landed meanwhile, and the "before" of the last two rows is of a build in between. Those two come from reading the
last few rows of each group, and looking further back only for the groups that had none to pass. The irrigations gain little because a row group of this table has only six pages to choose from.

## Correlated subqueries

DataFusion lifts a correlated condition to the top of its subquery, which is right only through filters, projections and one grand total. We leave it those, and do the rest by Neumann and Kemper's
method. Its catch is that the outer query is read twice, once for its distinct values; under a `LIMIT` with ties, or after a sum of floats, the two readings may differ and rows would silently find no match.
We thought of refusing those, but `FROM (... ORDER BY ... LIMIT 20), LATERAL ...` is the commonest use. So they are held in memory and read from there, at the price of staying on one node.

## What the generated queries found

A generator that wraps a correlated condition in random operators found these within its first 2,000 queries. The first two gave **wrong answers to ordinary SQL** in every earlier build.

- `WITH d AS (SELECT DISTINCT g ...) SELECT g, k, count(*) FROM d JOIN t ... GROUP BY 1, 2 ORDER BY 1, 2` was not sorted by `k`, and a `DISTINCT` above it could be dropped. DataFusion
  took `g` to be still unique. The same belief added keys to a `GROUP BY` above an `unnest`. We now make it forget all such dependencies.
- An inner join on `IS NOT DISTINCT FROM` took the rule for NULL of the join above it. (This one was found by reading, when we needed such joins.)
- DuckDB 1.5.5 itself drops the row of a correlated total under a `DISTINCT`. By the standard the row is there, so the generator avoids that form, and the verdicts, which ask Postgres too, have totals.

## Wrong guesses

- That a chain of 128 joins hung in *planning*. It planned in under two seconds. Each join took one of the task's 128 steps between yields before asking its input, so the scan at the bottom never got one.
- That the corpus's look-ups would be slow. On a table at rest all but one were already under 0.15 CPU seconds. The cliffs were in spellings that the corpus lacks, and in the one with a condition on a reading.
- That the union of the events' ranges would do. Three thousand irrigations cover every hour between them; only each field's own ranges leave anything out.
