# Review of the tests that changed since b51c7532

An independent reading at cb999bbc. No test was run for it. No test was removed, and no limit, timing or seed of an older fault test was changed. **One replacement is less strict**, and is the first row.

| test | change | verdict |
| --- | --- | --- |
| `a_write_that_outlasts_the_history_of_what_it_reads_starts_again` (78755c0c) | It paused a write, and required it to succeed. It now gives every attempt an old version, and requires an error marked `Outlasted`. | **Less strict.** It still catches R16's false damage, but would pass if the write never started again. It needs a case that ends in success. |
| `keyed_transactions.rs`, four tests | A `DO NOTHING` whose key another writer takes now conflicts. Two tests avoid that race; the racing one retries only then. | They pinned R10's false count. The racing one now checks the counts too. |
| `transactions.py`, racing upserts | The load has `DO UPDATE` for `DO NOTHING`. | It pinned R10 likewise. But the old load commits in Postgres and now gets 40001, and no test through a driver shows that cost. |
| `transactions.py`, a second id | Another message is expected (R8). | As strict: the rows are checked as before. |
| `TimeZones.java`, `time_zones.py`, `copying.py`, `values.py`, `\d` in `postgres.py`, the checker's `doors.py` | A `TIMESTAMP` has no zone. | They pinned R22. Values are still compared exactly. |
| `postgres.py`, `EVERY_TYPE` | Its time is a `TIMESTAMPTZ`. | The same assertions. A plain `TIMESTAMP` is left to the tests in the row above. |
| `csv_columns_match_by_name_and_empty_fields_are_null`; the round trip in `values.py` | `""` is empty text. | They pinned R23. The round trip is stricter. |
| `values.py`, a grown file whose load was not noted | It loads at once, where it was refused. | The refusal was a limit of R21's cause. As strict: each row must be there once. |
| `test_the_newest_are_kept_within_a_bound` | 200,001 bad lines get 413, and 10,000 are all kept. | It pinned R15. |
| `damage_in_the_bucket_is_named_and_never_copied` | A backup is made without the damaged table. | It pinned R32. The damage must still be named and not copied, and the next backup is now restored too. |
| `only_an_administrator_makes_an_alert_and_a_backup_keeps_it` | The restore has `--post-alerts`. | It pinned R31. The same assertions. |
| `totals_that_are_compared_with_themselves_are_worked_out_once` | Three more `WITH` queries must be shared. | It pinned R26. |
| `ordinary.rs`, three types of parameters | Two gain a cast, and one expects `Int32`. | They follow R19, and still expect one exact type. The two forms without a cast are no longer checked there. |
| the Postgres fuzzer | It connects with `jit=1` for `a=1`. | As strict. Since R13 the old setting would end each connection before its messages. |
| `a_timestamp_keeps_its_day_west_of_greenwich`; `the_upkeep_of_wide_tables_that_are_being_written_fits_the_smallest_node` | They are no longer expected to fail. | Stricter (R22, R34). |
| `old_buckets.rs`; the simulation's clients | A second archive and `apiary gaps`; `Forbidden` counts as a broken promise. | Stricter. |
| `materialized_views.rs`, `hostile.rs`, `arrays.txt`, the plant `verdict-not-recorded`, and calls with new arguments | Moved, or fitted to the code. | As strict. |

## What followed

The paused case is back, as `a_write_that_is_paused_beyond_the_history_of_what_it_reads_succeeds`, beside its replacement. It must succeed, unless the pause really passed a request's 15 s, and then only that error is allowed. That form has not been reviewed.
