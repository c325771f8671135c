# An independent test of light questions and the pyramid

It tried to break [the quicker planning](planning-over-many-files.md) and [the pyramid](finishing-the-pyramid.md), on real nodes. **It found no wrong answer, and changed no code.**
The counts are of the release build that has both changes. The machine's load was 20 to 150, so only a large slowdown would have shown.

| what was asked | of what | compared with | answers |
| --- | --- | --- | --- |
| Generated buckets, ragged ends, latest rows, top-k, joins and last buckets | 11 million rows that `49dae4aa` loaded, with two dense hours, NULL times and series, NaN, gaps and absurd times | DuckDB | about 890 |
| The same, and counts by the minute | Those rows in slices of a minute and new packs; then with `49dae4aa` tending the table and loading more | DuckDB | 520 |
| The same, and a materialized view, as rows expired | That table | `"summaries": false`, and DuckDB for the view | 48 |
| The corpus's light questions | The farm's slice of six months in 296 files: as it was, with `--spread always`, and during upkeep with both nodes restarted twice | `49dae4aa` | 1,344 |
| 24 questions after each of 38 steps, such as a changed view, key, column or table, at another node | Small tables, for the plan that is optimised early. A tenth were refusals, in the same words. Some went by Postgres too | `49dae4aa` | 1,824 |
| Groups and sorts by keys of few values, up to and past 32,768 | 400,000 rows, for the ranks | DuckDB | 390 |

The first row was asked beside an old node, after it had gone, and after its successors were killed with upkeep pending. It was asked again after late rows, `DELETE`, `UPDATE`, a changed small table,
columns added, renamed and dropped, packs deleted and damaged, and a remade table, and of an earlier version. In that row and the next, the old node gave a third of the answers while it ran.

As a control, the questions for the ranks were put to a build from before its mend. One in 130 showed its `-inf`.

## What looked like a fault

- `first-warm-soil`, asked again of two nodes, took 0.45 s where a lone node of `49dae4aa` took 0.07. Only the lone node kept partial results. With `--spread never` the new build keeps them too, and takes 0.15.
  So it comes with spreading, and fits [the rule for keeping them in the swarm](planning-once.md). Two nodes of `49dae4aa` were not timed.
- Without spreading, `EXPLAIN` named the same summaries as in `49dae4aa` for 339 of the corpus's 341 spellings. One now reads far less, and one gives another reason for a file. So the sample cost none of them a summary.

## The tests that were changed

None is less strict. That of reading ahead from an old snapshot went with its mechanism, and the one in its place allows no miss where it allowed one.

## Not tried

- Tables of thousands of files, with old manifests, closed packs or cumulative ones.
- Local days on the dense table. Only the corpus asked for them.
- A cure for the cost of one field's raw hour. Its pages lie a row group apart, so joining requests would fetch the other fields, and the copy by series is in order of sensor. No small cure was seen, and none was built.
