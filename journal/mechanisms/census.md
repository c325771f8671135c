# The census

This is the manual's long account as of `bcca14fe`, without what [the manual](../../docs/README.md) still has word for word. It is not kept up to date.

`checker/census/` has the clients that `--full` adds to a run of [the history checker](history-checker.md). The other clients' tables are judged with the help of
an observer of the ledgers. These are judged only by what clients were told, so a mistake in reading the ledger cannot hide a lost row from both.

## How it judges

A *census* is a query that counts each batch's rows. From the censuses and the acknowledgements the checker bounds
the version in which each batch appeared, and that in which it went. Whatever went needs a DELETE that explains it, and the DELETEs'
counts must add up to the row. Every other answer, from summaries, rows, jobs or Postgres, must then equal the model at the version
that it names. If more than 16 changes are undecided at that version, the answer is counted as `too open to check`.
The tables `d0` and `d1` each have one client, whose statements are replayed in order. On other tables a stale read is reported as `write_lost` too.

The 60 s are asked of every query that can be answered, and of no write, `DELETE` included. They begin anew when a fault of the whole store ends, or one of the node at which the client waits, or when `claimants` kills.
Stale listings, cut bodies, lost replies and replayed writes excuse nothing. The proxy times the store itself: if over 5% of its requests took half a second
while a query was late, the violation is named `over_60s_on_a_starved_store`. It fails the run all the same, so keep the machine quiet.
Memory is the `RssAnon` of a node and its query worker, ten times a second.

At the end every node must answer a query that spills, delta-rs must find the rows of the last census, and all garbage must go within three minutes.
For each broken rule, the report counts the faults that held the client's own node. That shows which violations have one cause.

`--plant FOLDER` plants 43 errors in the record of a full run, one at a time, and fails unless each trips its rule. The run must have had all of the load below.

## What can be left out

`--without` takes any of these. B1 and the like are [bugs](../bugs).

| kind | what happens | rules |
| --- | --- | --- |
| `noop_ddl` | IF EXISTS and IF NOT EXISTS statements that change nothing, sent again across CREATE and DROP | `resent_noop_took_effect`, `table_is_not_as_scripted` |
| `resent_select`, `resent_insert`, `resent_alter` | INSERT..SELECT, INSERT and ALTER, sent again after their table has changed or gone | `applied_statement_refused`, `insert_select_not_once`, `resent_statement_took_effect` |
| `reused_id` | an old id, with an INSERT into another table | `one_id_two_statements` |
| `overtaking_lines` | longer lines go to another node while the first request is still open | `overtaken_lines_counted_twice` |
| `rejoin` | a job, often abandoned, is joined on other nodes until after its files are collected | `join_gave_another_version` |
| `wide_delete`, `greedy`, `spill` | a DELETE on 107 columns; queries that cannot fit; a sort that spills | `memory_exceeded`, `undocumented_error_422` |
| `local_days`, `local_dates`, `local_hours`, `local_buckets`, `odd_offset`, `midnight_twice`, `one_local_day`, `month_as_text` | time zones, across the autumn changes of clock | `wrong_local_time:KIND` |
| `moving_integers`, `moving_greatest`, `stuck_sensor`, `sunshine`, `after_a_nan` | moving windows | `wrong_moving_window:KIND` |
| `delete_future` | `DELETE WHERE ts > now()` beside writers whose good rows are 4 s old (B1) | `delete_took_a_good_reading`, `delete_missed_rows` |
| `delete_older` | delete all but each key's newest, by a subquery (B1) | `delete_took_the_newest` |
| `late_drop` | a DROP with no id lands after the table was made again (B6) | `late_drop_took_the_next_table` |
| `tight_joins` | range, nested-loop and merge joins that are short of memory (B26, B28, B29); joins spill, so none may get 422 | `wrong_join:KIND`, `undocumented_error_422`, `undocumented_error_500` |
| `untimed_lines` | lines with no time, which a gateway's wrong date must not reach (B27) | `line_got_a_wrong_time`, `now_is_wrong` |

## Faults with rules of their own

| fault | rules |
| --- | --- |
| `claimants` | `over_60s_after_last_claimant_died`, `query_failed_as_claimants_died` |
| `long-cut` | `healthy_while_cut_off`, `unhealthy_after_the_cut` |
| `disk-stalled` | `waited_for_a_stalled_disk` |
| `cache-deleted`, `spill-corrupt`, which bite only with `spill` | `node_does_not_recover`, `wrong_aggregate`, `undocumented_error_400` |
| `dated-1970`, `no-last-modified` | `expired_400_days_early`, `expired_early` |
| `table-damaged`, `garbled-reads`, of the table `hurt`, which alone may give 500 `damaged` until 30 s after | `damage_lost_a_write`, `wrote_into_a_hole`, `counted_twice`, `repeat_got_another_answer` |

Random faults did not show B7, B10, B26, B28 or B29 on a build that had them; only their [scenarios](scenarios.md) did.
