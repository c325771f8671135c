# Review of the changed tests, the new limits and the step for `TIMESTAMP`

A model that wrote none of these changes read 36f16d05, 6cb369ef, 24beb8e5, b687b6ce, 0c44544c, 29e46b92, 560222bc, 86ac29f7 and 67526747.
It ran the release build of 9a9a6a2a beside an earlier build and a real Postgres. It read the project's tests, and did not run them.

## No existing test is less strict

| commit | what happened to existing tests | verdict |
| --- | --- | --- |
| 6cb369ef | Two tests that were expected to fail were deleted. | Stricter. Their forms are now among seven lines of `verdicts/decimals.txt`, which must equal Postgres. |
| b687b6ce | The helper that brings in the program takes a range. | As strict. Its old callers still read all of it. |
| 36f16d05 | Cases were added to three existing lists. | Stricter. |
| the other six | They only add tests. | No change. |

Three new tests show less than they seem to.

- `test_the_catalog_knows_tables_by_name_and_oid` asks for `'known'::regclass::text` only beside `to_regclass`. By itself that cast is refused.
- The test of zones has `'90' HOUR TO MINUTE`, and not the `'90' MINUTE` that was reported. That is now refused, and Postgres takes it, so the journal's "as in Postgres" is wrong for it.
- `a_window_by_series_is_answered_though_its_later_frames_do_not_fit` is expected to fail, and any error satisfies it. It would not notice if the broken answer became a clean refusal, or another fault.

6cb369ef took rounding to the even integer off the known issues a little early. With k = 5, `ARRAY[k / 2.0, 1.5]::int[]` and `coalesce(k / 2.0, n)::int` still give 2 where Postgres gives 3, if `n` is a decimal.
`README.md` still says that a busy node of 256 MiB can pass its limit, which the known issues no longer do.

## Six of the seven limits are fairly called so

| entry | verdict |
| --- | --- |
| A percentile of readings that are not rounded | Right. It follows from the design, and breaks no promise. |
| One device by the hour, among very many series | Right, for the same reason. |
| A wide `DELETE` | Right, for the same reason. |
| A query without an id, whose client is impatient | Right. It was already called "by design". |
| The first scan to meet a slow node | Right. P69 allows one slow scan. |
| A late sweep | Fair, but new and not moved. P78 says that jobs go after `--sweep`, and names no deadline. The new test shows only that they go within 600 s in simulation. That the default is safe is reasoned, and not measured. |
| Scans and percentiles of over a minute on 700 nodes | Not right. They break no promise of safety, but miss the project's own targets of 30 and 3 s, as the README says. The cause is only guessed, so this is not "by design, or not built". The move also dropped the words "though links and processors are mostly idle", which are what point to a fault. It should stay a known issue. |

Two entries moved to "Not tested", with their facts kept.
That is fair for the writes that waited after an outage, since a change has been made and not tried at that size.
It is not fair for the three minutes to open the tables: that was seen, and nothing has been changed for it, so it is an open issue of unknown cause.

Two entries were deleted, both with reason. The missed cancel is mended, which real nodes confirmed. The rows that outstayed their retention have a fix, a test and a later run on real nodes, which this review did not repeat.

## The step for `TIMESTAMP` was wrong, and the server was not

The journal file is right. On a real Postgres, `ts AT TIME ZONE 'UTC' AT TIME ZONE 'Europe/Madrid'` moves by the same four hours once the column is a `timestamptz`, and the changelog's cure mends it on both.
The new step gave Postgres's answers through asyncpg, in UTC and in Madrid, for `INSERT`, `executemany`, `UPDATE ... RETURNING`, comparisons and `date_trunc`.

- The answers are Postgres's for each type, but the `ALTER` is not. Postgres refuses it under a view, and Apiary lets the view change without a word. Postgres also reads the old values in the session's zone, where Apiary keeps them in UTC, as its manual says.
- The step with a cast does not help asyncpg's `copy_records_to_table`, which has no place for one. It took aware times on b51c7532, and now needs naive ones, as on Postgres.
- So the fix is to the documents only. A program of b51c7532 that sends aware times must still be changed, or its table must.

## What else the runs showed

- 560222bc brought a small regression. If a second request with a running query's id hangs up, every node shows the id as cancelled, even after the first client has its rows.
- A busy node of 256 MiB refused 24 to 47% of requests of lines, against 8 to 10% before, in three runs each on a crowded machine. The likely cause is the new count of memory. At 512 MiB there was little difference.
- A view of b51c7532 still does not follow a rename after its table is replaced. The journal says so, and `docs/views.md` does not.
