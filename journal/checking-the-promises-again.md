# Checking the promises again

An independent review, which read no source, put [the frozen promises](../docs/internals/promises.md) to the binary with [the black-box checks](one-checker.md):
first on da5d092, and again after the fixes that followed. Every run is here, the failed ones too. The records were not kept in the project.

## On da5d092

The machine was overloaded: the load average was 84 to 255 on 32 cores. Commands follow `blackbox/with-tools`.

| name | command | verdict |
| --- | --- | --- |
| baseline | `scripted.py --jobs 8`, before the mends | 129 held, 89 broken, 7 could not run |
| run7101 | `run.py --duration 600 --nodes 12 --seed 7101` | **FAIL**: healthy_while_cut_off x2, undocumented_error_400 x1, healthy_node_gave_up_its_lease x1. 119 faults, 5,026 writes, 3,044 answers; none lost, doubled or wrong. Longest read with the store well 52.6 s; memory 476 of 512 |
| plant7101 | `run.py --plant` | 34 of 34 caught. A first start was stopped after seconds, to speed it up |
| smoke | `run.py --added --duration 40 --nodes 6 --rows 200000 --seed 1 --faults "" --gap 2` | **FAIL**: expired_early x4 (B7), line_got_a_wrong_time x4 and now_is_wrong (B27), local_days x2 (the checker's; mended below) |
| run7102 | `run.py --added --duration 420 --nodes 12 --seed 7102` | **FAIL**, traced below. 91 faults, 3,627 writes, 3,091 answers. Longest read 50.4 s. It was judged once more with `--recheck` |
| plant7102 | `run.py --plant` | 41 of 41 caught |
| mended1 | 12 mended or new scenarios | 5 held, 5 broken, 2 could not run. The first mends of `disks/` (more rows) and `summaries_give` (order) were not enough |
| mended2 | those three again, and two more | 3 held, 2 broken (B57, B70) |
| mended3 | `queues/`, `a_damaged_floor` | 4 held, 2 broken (B83, C7) |
| recovery1 | 22 new scenarios of backup and repair | 18 held, 4 broken: C1, C2, C5, and one by its own mistake (a refused statement is refused again with 409, not 400) |
| recovery2 | 7 more | 2 held, 1 broken (C8), 4 could not run (their wait for compaction) |
| recovery3 | those 4 | all broken by an off-by-one of their own |
| recovery4 | those 4, corrected: some 100 repairs | 3 held. The fourth doubled batches that were sent again after the floor's checkpoint was lost, which the repair's report warns of and recovery.md allows; the scenario now accepts that, and was not run again |
| recovery5, 6, 7 | `a_gateways_date`, `check_finds_no`, `answered_by_a_web` | held; broken (C9); broken (C12) |
| opinion1 | `second_opinion.py --seed 1 --duration 600` | 953 of 953 random queries equal DuckDB's, alone, spread and from kept partials |
| small1 | `small_opinions.py` | 538 of 542 right; 2 are C6; 2 are choices (`count_if` of no rows, the text of `age`) |
| pairs1 | a script that was not kept: 92 nearly equal shapes, on two tables | no kept partial was shared wrongly |

### Traces

| run | violation | cause |
| --- | --- | --- |
| 7101 | healthy_while_cut_off x2 | **The harness.** A later rule (slow_store, replays) went before the cut and let the node through. Each said 503 within 16 s, and 200 only from the start of that rule. Mended afterwards |
| 7101 | 400 `invalid_sql` | A truncated spill: C11 |
| both | gave up its lease x3 | C10; the cause is not proven |
| 7102 | delete_took_the_newest x6, a_good_reading x3, delete_missed_rows | B1, in cases with no fault on the writer. The missed row appears to have become the newest when its successor was wrongly deleted |
| 7102 | late_drop x10, and their 404s | B6 |
| 7102 | line_got_a_wrong_time x4 | B27 |
| 7102 | 500 x17 | 14 by a page shown for a GET (C13); 2 missing outputs, probably C12; 1 by B70 and B60 |
| 7102 | node_does_not_recover | B70 |

The added faults `redirect`, `dated_1970` and `tight_joins` did not show B10, B7, B26, B28 or B29 in 7102, though their scenarios are broken. So a clean random run will not prove those cured.

### What it found

Besides the known bugs:

| | finding | entry |
| --- | --- | --- |
| C1 | After a repair, lines that are sent again count twice. | [new](bugs/new-lines-sent-again-after-a-repair-count-twice.md) |
| C2 | `apiary backup --keep` of an emptied bucket deletes the only real backup. | [new](bugs/new-backups-of-an-emptied-bucket-push-out-the-real-ones.md) |
| C3 | One id gives two versions, at will and with no damage. | [B33](bugs/B33-one-id-two-answers.md) |
| C4 | A join that tries every pair panics when short of memory. | [B26](bugs/B26-range-join-short-of-memory.md) |
| C5 | `apiary backup --keep` deletes a stranger's file in the archive. | [B8](bugs/B08-other-peoples-files-are-deleted.md) |
| C6 | A constant beside an aggregate in LATERAL becomes NULL when no row matches. | [B39](bugs/B39-correlated-conditions-are-lifted.md) |
| C7 | Forty heavy queries hold up a light one for 7 s. | [new](bugs/new-a-crowd-holds-up-light-queries.md) |
| C8 | A shorter batch of lines, sent again after a DELETE, doubles its other lines. | [B14](bugs/B14-lines-sent-again.md) |
| C9 | `apiary check` calls a kept result with no cells damaged. | [new](bugs/new-an-empty-partial-is-called-damaged.md) |
| C10 | A live node gave up its lease though nobody had fenced it. | [new](bugs/new-a-healthy-node-gave-up-its-lease.md) |
| C11 | A spill file that is cut short gives 400. | [B35](bugs/B35-flipped-bit-in-spill-file.md) |
| C12 | A PUT that is answered with 200, a web page and an ETag counts as stored. | [B10](bugs/B10-a-redirected-upload-counts-as-stored.md) |
| C13 | A web page shown for a GET is reported as damage, and fails other nodes' jobs. | [B47](bugs/B47-a-web-page-stops-all-writers.md) |

### The baseline

The 225 scenarios as they were written for 674a16c: **129 held, 89 were broken and 7 could not run.** Some were broken only because they had gone stale; see the mends below.

Broken:

| file | scenarios |
| --- | --- |
| `access` (8) | a_list_or_a_long_text_repeated_on_every_row_does_not_kill_the_node, a_revoked_read_token_cannot_keep_writers_out, a_short_statement_does_not_allocate_without_bound, a_short_statement_does_not_keep_the_query_threads_for_ever, a_small_arrow_body_does_not_kill_the_node, a_stranger_with_idle_connections_does_not_shut_everybody_out, no_statement_overflows_a_stack, the_names_of_portals_do_not_kill_the_node |
| `answers` (8) | a_join_on_ranges_that_spills_gives_each_row_once, a_join_too_large_to_hash_keeps_its_condition, a_sorted_subquery_hands_its_rows_on_in_order, any_and_all_compare_with_the_outer_row, as_of_is_never_ignored, offset_without_limit_keeps_its_order_in_a_subquery, smaller_clauses_mean_what_they_do_elsewhere, unknown_stays_unknown_in_not_in_and_between_rows |
| `contract` (4) | answers_have_the_documented_forms, sql_keeps_its_documented_rules, summaries_give_the_answers_of_the_rows, the_cache_can_be_deleted_at_any_time |
| `disks` (2) | a_bit_that_flips_in_a_spill_file_changes_no_answer, a_sort_by_a_computed_key_spills |
| `doors` (26) | a_comment_that_begins_with_an_exclamation_mark_is_not_run, a_connection_that_asked_to_be_read_only_cannot_delete, a_date_without_its_quotes_does_not_delete_every_row, a_field_is_stored_with_its_own_digits_or_refused, a_later_statement_of_a_script_does_not_overwrite_the_exported_rows, a_list_of_texts_stays_a_list_outside_any, a_named_level_of_a_pandas_index_is_written, a_number_sent_without_a_type_is_not_compared_as_text, a_parquet_page_that_fails_its_own_checksum_is_refused, a_prepared_statement_does_not_give_values_under_each_others_names, a_script_stops_when_its_answer_could_not_be_written, a_subquery_in_the_values_of_an_insert_is_not_an_internal_error, after_40003_a_look_on_the_same_connection_tells_the_outcome, an_answer_that_breaks_off_among_its_headers_is_asked_for_again, an_epoch_number_is_not_stored_as_a_time_in_1970, an_http_1_0_answer_does_not_end_cleanly_when_its_node_is_killed, an_http_1_0_answer_does_not_end_cleanly_when_its_node_is_restarted, an_insert_does_not_cut_off_or_overflow_a_number, apiary_load_does_not_ignore_what_follows_an_arrow_stream, apiary_sql_does_not_take_an_arrow_stream_without_its_end_for_a_whole_answer, bytes_that_were_read_as_text_can_be_written_back, finishing_a_load_whose_pattern_now_matches_another_file_doubles_nothing, finishing_a_load_with_another_batch_size_doubles_nothing, lines_go_to_the_table_that_was_declared_under_their_name, refused_is_not_raised_after_an_attempt_whose_outcome_is_unknown, the_same_rows_and_key_finish_a_write_however_they_lie_in_memory |
| `jobs` (11) | a_join_that_spills_takes_minus_zero_for_zero, a_join_that_spills_tests_the_columns_that_its_condition_names, a_long_answer_is_not_swept_from_under_its_reader, a_node_spills_again_after_its_cache_directory_was_emptied, a_random_value_in_a_values_list_is_the_same_in_every_task, a_resent_insert_puts_each_value_in_the_column_that_it_names, a_task_whose_join_spills_takes_minus_zero_for_zero, an_insert_that_is_shown_as_cancelled_is_not_applied, an_insert_that_is_shown_as_succeeded_has_been_applied, one_workers_broken_disk_does_not_fail_a_query_while_the_others_are_busy, two_stuck_nodes_do_not_pass_a_task_back_and_forth |
| `known` (3) | a_misplaced_list_is_the_askers_mistake, documented_differences_are_not_wrong_answers, ordinary_farm_sql_is_answered_rightly |
| `ledger` (9) | a_delete_with_a_subquery_removes_only_rows_that_match_in_one_version, a_drop_that_lands_late_does_not_drop_the_next_table_of_that_name, a_dropped_tables_history_is_kept_though_its_name_is_used_again, a_line_goes_to_the_time_column_that_was_set_before_it_was_sent, add_column_if_not_exists_succeeds_on_several_nodes_at_once, an_upload_that_was_redirected_to_a_web_page_is_not_taken_as_stored, files_that_apiary_did_not_write_are_not_deleted, one_version_dated_1970_does_not_expire_rows_that_were_committed_today, the_date_on_a_gateways_error_is_not_taken_for_the_stores_time |
| `memory` (1) | queries_beside_a_flood_of_writes_stay_within_memory |
| `operations` (8) | a_damaged_floor_of_a_table_is_passed_over_or_named, a_damaged_floor_of_the_swarm_is_passed_over_or_named, a_live_copy_of_the_bucket_takes_keyed_writes, a_retention_of_one_month_keeps_rows_for_all_of_july, a_running_node_stops_within_a_heartbeat_of_a_new_format, one_unreadable_file_does_not_block_a_tables_merges, the_cache_leaves_the_last_256_mib_free, the_five_minutes_work_as_written |
| `queues` (2) | on_a_slow_store_queries_give_way_and_writes_go_on, the_metrics_and_the_bill_count_every_request |
| `upkeep` (7) | a_delete_by_a_pair_of_columns_spares_rows_with_nulls, a_dropped_table_keeps_its_history_when_its_name_is_used_again, deleting_all_but_the_latest_reading_spares_the_latest, deleting_readings_from_the_future_spares_those_that_arrive_meanwhile, retention_survives_a_store_that_boots_with_an_old_clock, the_sweep_leaves_a_swarm_whose_prefix_lies_within_its_own, the_sweep_leaves_files_that_are_not_apiarys |

Could not run:

| file | scenarios |
| --- | --- |
| `contract` (1) | a_node_refuses_to_start_where_it_would_not_be_safe |
| `disks` (2) | a_query_can_spill_after_the_cache_was_deleted, a_stalled_disk_holds_up_only_the_queries_that_spill |
| `queues` (4) | a_dead_node_in_the_roster_holds_up_one_scan, a_job_that_nobody_waits_for_is_taken_down_and_can_be_joined, a_slow_node_holds_up_one_scan, heavy_queries_take_turns_and_hold_up_no_light_one |

### Mends to the checks

| where | change | on da5d092 |
| --- | --- | --- |
| check.py, proxy | JSON begins with a checksum of white space, so **`check_fences` and half of `check_zombies` saw nothing, silently.** Heads are stripped, and 3,000 bytes kept. | 101 fences judged |
| model.py `local_days` | `AT TIME ZONE` now gives a wall-clock time, as in Postgres and DuckDB; a second one gives the instant that was expected | held |
| nemesis.py, proxy | no later rule overrides `long_cut` | |
| plant.py, scripted.py | plants skip the aggregates unless they are about them; scenarios print the proxy's counts | |
| contract/answers_have | `0.1 + 0.2` is now exact, so doubles are cast | held |
| contract/sql_keeps, known/ordinary | expected the old truncating casts; now rounding (DuckDB run; Postgres from memory), with one more case | held |
| contract/summaries_give | nodes now write lost summaries again, so they are stopped before `check` | held |
| contract/a_node_refuses, operations/a_running_node | took `settings/hint` for the last entry | held |
| operations/a_damaged_floor (2) | the checksum hid the beats | held |
| operations/the_five_minutes | the binary is not called `apiary` | held |
| disks/a_stalled, a_query_can | the spill is seen on the disk, since EXPLAIN no longer shows it | **broken** |
| queues/a_dead_node, a_slow_node, a_job_that | a job's id follows its build | **broken**, held, held |
| jobs/one_id (holds) | no longer reaches B33; two new scenarios do | **broken** (C3) |
| jobs/a_join_on, a_small_join (hold) | by joins.md they are now interval joins; a new one reaches the nested loop | **broken** (C4) |
| queues/heavy_q | five queries no longer fill a queue. Left as it is; `queues/a_crowd` sends forty, and lacks "up to three run", which the documents dropped | **broken** (C7), under load |

Of the 225, with these mends: **140 held, 84 broken, 1 cannot run.** Two of the 84 are doubtful: `queues/the_metrics` (the metrics are exact, but the bill now goes by a node's quietest fifth; not mended) and `queues/on_a_slow_store` (2.21 against 2.2, under load).

Scenarios that hold though they were broken on 674a16c. The logs show the fault for: missing_version, version_with, three_ and six_holders, damaged_shuffle, tiny_insert, delete_from, a_lost, a_running_median, a_cancelled_window, rows_that, a_flipped, one_small_worker, and the floors.
The scenarios assert it themselves for the web pages, a_bad_read and Last-Modified. **Not confirmed:** `jobs/one_workers_full_disk` (the crippled node logged no failure). The logs of the others (lines, ids, outlines, tickets, plain SQL, memory) were not examined for the fault.

### The review of those mends

Another independent review judged them.

| verdict | mends |
| --- | --- |
| stricter | the stripped heads, `long_cut` |
| as strict | `local_days`, the plants, `answers_have`, `summaries_give`, the settings, the floors, `the_five_minutes`, the ids of jobs, the disks |
| as exact, but they expect other answers | `sql_keeps` and `known/ordinary`. **This is changed behaviour:** casts that truncated on 674a16c now round |
| **weaker** | `queues/a_crowd` has no cap of three and looser turns, so it cannot replace `queues/heavy_queries` |

So `heavy_queries` stays as it was, and counts as unable to run. `a_crowd` has regained the limit of 65 s for a 429. The new `queues/a_second_client` lets at most six queries pass a
second client's, which is the old limit at its widest; in its one run on da5d092, five did. Nothing checks the cap of three, which the documents dropped and P62's wording lacks.
These two changes have not been reviewed.

## On 1bbd170

A fully optimised binary. Everything below ran once, side by side and beside the project's CI, at a load average of 30 to 310 on 32 cores. No limit was changed.

| name | command | verdict |
| --- | --- | --- |
| scenarios | `scripted.py --jobs 8`, with `APIARY_UNDERSIZED=1` | **254 held, 5 broken, 3 could not run** |
| run7201 | `run.py --added --duration 600 --nodes 12 --seed 7201` | **FAIL**: over_60s_on_a_starved_store x4 (117 faults, 2806 writes, 2677 answers). Longest read with the store well 70.8 s; memory 366 of 512 |
| run7202 | `run.py --added --duration 600 --nodes 12 --seed 7202` | **FAIL**: over_60s_on_a_starved_store x13 (110 faults, 2959 writes, 2701 answers). Longest read with the store well 93.7 s; memory 477 of 512 |
| run7203 | `run.py --added --duration 600 --nodes 12 --seed 7203` | **FAIL**: over_60s_on_a_starved_store x1 (118 faults, 2993 writes, 2613 answers). Longest read with the store well 63.2 s; memory 351 of 512 |
| part1 to part3 | `run.py --recheck`, on copies of those records taken during their closing checks | each **FAIL**: over_60s_on_a_starved_store x4, x13 and x1 |
| plant7203 | `run.py --plant`, on the third copy | 41 of 41 caught |
| opinion2 | `second_opinion.py --seed 2 --duration 300` | 372 of 372 equal DuckDB's |
| small2 | `small_opinions.py` | 540 of 542 right; the other two are the choices above |

The random runs found no lost or doubled row, wrong answer or crash. Their late queries broke no other rule, and came while over 5% of the store's own requests took half a second.
That fits [the open entry](bugs/new-queries-of-over-60-seconds.md); they were not traced one by one. The runs on da5d092 had no late query and made more writes, also on an overloaded machine,
so these runs do not rule out that the fixes cost speed. Only a quiet machine can tell.

| scenario | verdict | cause |
| --- | --- | --- |
| `recovery/a_shorter_batch` | broken | Lines are doubled: [B14](bugs/B14-lines-sent-again.md) |
| `queues/a_crowd` | broken | A light query took 6.3 s: [open](bugs/new-a-crowd-holds-up-light-queries.md). Ten 429s came after 66 s, beyond the restored limit of 65, at a load of 280 |
| `queues/a_dead_node` | broken | [B83](bugs/B83-three-smaller-faults.md) |
| `queues/the_metrics` | broken | The bill goes by a young node's quietest fifth, against P41. It has no entry among the bugs |
| `queues/on_a_slow_store` | broken | 2.21 reads at once against 2.2, exactly as on da5d092, so probably not noise (P71). It has no entry among the bugs |
| `queues/heavy_queries` | could not run | As before |
| `operations/the_least_policy` | could not run; held on da5d092 | It found no version with a file. Probably the table's history of 5 s had been trimmed before it looked |
| `operations/compaction_rewrites` | could not run; held on da5d092 | No row was rewritten more than three times, and it needs four to show anything |

Only a few logs of the scenarios that held were read, so it is not confirmed that each still reaches its fault.

## On 89e6f08

An independent review, without the source. The first three runs went one at a time, but beside the other checks and other people's builds, on 32 cores. No limit was changed, and no failed run was repeated.

| name | command | load | verdict |
| --- | --- | --- | --- |
| run7311 | `run.py --added --duration 600 --nodes 12 --seed 7311` | 14 to 180 | **FAIL**: over_60s_on_a_starved_store x1 (118 faults, 3,632 writes, 3,431 answers). Longest read with the store well 62.6 s; memory 393 of 512 |
| run7312 | the same, `--seed 7312` | 110 to 253 | **FAIL**: query_took_over_60s x1 (129 faults, 4,777 writes, 4,133 answers). 60.9 s; memory 431 |
| run7313 | the same, `--seed 7313` | 189 to 431 | **PASS** (119 faults, 5,209 writes, 4,388 answers). 39.3 s; memory 410 |
| plant7311 | `run.py --plant` | | 41 of 41 caught |
| run7314 | `run.py --upgrade --without known --duration 480 --nodes 8 --seed 7314`, from the real 674a16c | 114 to 285 | **FAIL**: join_gave_another_version x26 (84 faults, 8 of them upgrades; 6,152 writes, 4,056 answers). 39.1 s; memory 404. It left out what 674a16c fails under by itself |
| run7316 | `run.py --directory --added --duration 240 --nodes 8 --seed 7316` | 170 to 343 | **FAIL**: healthy_while_cut_off x1 (37 faults, 5,341 writes, 5,900 answers). That is the harness's: the proxy cannot cut a node off from a directory. 40.6 s; memory 386 |
| scenarios | `scripted.py --jobs 4`, before the mends | 14 to 253 | **256 held, 4 broken, 2 could not run** |
| new1 | 10 new scenarios | 18 to 115 | 7 held. 3 could not run by their own mistakes: an argument, a column's name, and `busy_keys`, which met D8 |
| new2 | 2 of those, and 3 more | 106 to 124 | 2 held, 3 broken (D1, D3, D6) |
| new3 | `busy_keys`, which now sends a 500 again; 2 more; the 3 mended ones | 110 to 157 | 5 held, 1 broken (`heavy_queries`) |
| new4, 5, 7 | `a_delete_can_be_followed`, `a_directory_that_cannot`, `two_parquet_files` | 110 to 160 | broken (D5); held; broken (D4) |
| new6 | `nodes_that_are_not_on_call` | 125 to 205 | held. In new3 it did not show that its queries were jobs, and now asserts that |
| builds1 | `builds/` | 114 to 174 | 2 held, 3 broken (D2), 1 could not run: 674a16c refused its SQL |
| builds2 | that one, `a_bucket_of_the_earlier_release` | 160 to 185 | held |
| opinion3 | `second_opinion.py --seed 7315 --duration 300` | about 300 | 501 of 501 equal DuckDB's |
| small3 | `small_opinions.py` | | 540 of 542 right; the other two are the choices above |
| probes | scripts that were not kept | | Extreme values of eight types against pruning, compaction and DELETE, also in a bucket of 674a16c: no wrong answer, but the two most extreme timestamps are refused as constants. Some 200 corners of lines, ids, formats, Postgres and restoring led to D1 and D3 to D6 |

No random run lost or doubled a row, or gave an answer that was wrong for its version.

### Where the time went

| run | violation | trace |
| --- | --- | --- |
| 7311 | 63 s | A join, posted 5 s after a blackout of ten nodes. It waited 75 s for the swarm and computed for 38 ms, while its node rested six others, and 15% of the store's requests were slow. Its task chains were not saved, so the cause is not known more closely |
| 7312 | 61 s | A census of three stages of 42 tasks, most of under 0.2 s, on a store that was not starved. After 26 s one task was left of the first stage, and both its claimants had been struck. The third claim came at 44 s, 25 s after the second, and took 0.4 s. Each later stage took 11 to 13 s, since its last tasks were claimed late |
| 7314 | two answers x26 | In 25 the two came from different builds. In the other, a new node twice ran afresh an id whose job was of the old build |

| scenario | verdict | cause |
| --- | --- | --- |
| `recovery/a_shorter_batch`, `queues/a_dead_node`, `queues/the_metrics` | broken | As on 1bbd170 |
| `queues/a_crowd` | broken | A light query took 10 s, and nine 429s came after 68 s, at a load of 206 |
| `queues/heavy_queries`, mended | broken | One light query of 705 took 3.1 s beside only five heavy ones. And all five ran, against "up to three", which P62's wording lacks |
| `queues/on_a_slow_store` | held | 2.00, where it twice was 2.21 |

### What was new

| | finding | shown by |
| --- | --- | --- |
| D1 | With a `key_retention` of under a day, a statement that is sent again within the day is applied twice. | `ledger/a_statements_id_lasts` |
| D2 | Beside 674a16c: a `DROP TABLE IF EXISTS` that did nothing takes the next table when it is sent to the other build; old nodes cannot read a name that was dropped with a long `key_retention`; and a query's id gives two answers. | `builds/`, run7314 |
| D3 | A shorter batch of lines loses a line that differs from the longer batch's only below a microsecond. | `ledger/a_shorter_batch_whose_line` |
| D4 | Of two Parquet files in one body, one is stored, and the answer is 200. | `doors/two_parquet_files` |
| D5 | A running `DELETE` cannot be followed or cancelled by its id: every node says 404. | `ledger/a_delete_can_be_followed` |
| D6 | One id is accepted for a job and for a write. | `ledger/the_id_of_a_job` |
| D7 | The wait before a task's third attempt, and late claims in each stage, add up to over 60 s on a store that is well. | run7312 |
| D8 | A garbled read of the start of a sound version gives 500 `damaged`. Sent again, each write counts once. | `operations/busy_keys`, which at that time only counted them |

An `Idempotency-Key` on `/v1/sql` or on lines is silently ignored. No promise names that.

### The three that could not run

| scenario | cause | mend |
| --- | --- | --- |
| `the_least_policy` | It took the table's first file from a ledger that keeps 5 s of history. This time it won that race | It takes the name from the first upload |
| `compaction_rewrites` | On a busy machine 200 s of load make too few levels | The load goes on for up to 600 s. It still reached only four rewrites, so it shows little |
| `heavy_queries` | It waited for a queue, which five queries no longer make | It waits until the node has them. The workload and every claim are kept, and no more than six may pass the second client |

Another independent review compared these three, and `busy_keys`, with their earlier forms.

| scenario | as strict as before? |
| --- | --- |
| `the_least_policy` | **Not quite, and mended.** Its claims were unchanged, but it waited for a file to be collected without knowing that the file had ever been there under that name. It now takes the first upload that it finds in the store |
| `compaction_rewrites` | **Yes.** The load is the same and never shorter, the limit is still five, and the table's history of a day keeps every version for the count |
| `heavy_queries` | **Yes.** The workload and the limits of time are the same, and the number that may pass the second client is never larger. It no longer waits for a queue, so with five running the claim about 429 is empty, but "up to three run" then fails it. Eleven queries ahead of the second client still show a node that takes no turns |
| `busy_keys` | **No, and mended.** At first a 500 stopped it. Once it sent a 500 again it held in spite of D8, though P146 says "only time". It now fails on any 500. The first text was not kept, so this goes by its author's account |

### The review of `a_crowd` and `a_second_client`

Their first texts were not to hand, so they were compared with `heavy_queries` as it was written for 674a16c, and with the account above.

| | verdict |
| --- | --- |
| `a_crowd` | **As strict in its limits** (1 s for a light query, 55 to 65 s for a 429 with `Retry-After`), under a heavier load. **It checks less:** no sorts or joins, no cap, and a second client that need only be answered. It would also pass if a query waited 80 s and then ran |
| `a_second_client` | **As strict as the original at its widest,** where three run and six may pass. On 674a16c one ran, so the limit there was two |

So they add to `heavy_queries` and do not replace it. It now runs again, but only `a_crowd` reaches a 429.

## On 1663ed2

An independent review, without the source, on a fully optimised binary. Everything ran once, beside the other checks and other people's builds, on 32 cores.
No existing scenario, rule or limit was changed.

| name | command | load | verdict |
| --- | --- | --- | --- |
| scenarios | the 286 of `scripted.py`, four to six at a time | 13 to 226 | **280 held, 6 broken,** none unable to run |
| later | the 19 new ones of `later/` | 13 to 125 | **17 held, 2 broken** (E1, E2) |
| run7401 | `run.py --added --duration 600 --nodes 12 --seed 7401` | 52 to 177 | **PASS** (128 faults, 5,952 writes, 4,867 answers). Longest read with the store well 35.4 s; memory 446 of 512 |
| run7402 | the same, `--seed 7402` | 29 to 200 | **PASS** (132 faults, 6,864 writes, 6,029 answers). 35.3 s; memory 479 |
| plant7401 | `run.py --plant` | | 41 of 41 caught |
| run7403 | `run.py --upgrade --without known --duration 480 --nodes 8 --seed 7403`, from the real 674a16c | 52 to 200 | **FAIL**: join_gave_another_version x34 (85 faults, 5,678 writes, 3,603 answers). 33.3 s; memory 403. It left out what 674a16c fails under by itself |
| opinion4 | `second_opinion.py --seed 7404 --duration 300` | 58 to 200 | 514 of 514 equal DuckDB's |
| small4 | `small_opinions.py` | | 540 of 542 right; the other two are the choices above |
| decimals | `three-way`, on 3,000 random formulas with decimal constants, which were not kept | | Of the 2,770 on which Postgres and DuckDB agree, 2,707 were right and 63 refused. The refusals were not examined |
| probes | two scripts that were not kept | | They showed E2, and the short answer of E1 |

Of the 34 pairs of answers in run7403, 32 came from different builds. In the other two, a node twice ran afresh an id that had first gone to the other build. That is D2.

| broken | cause |
| --- | --- |
| three of `builds/` | D2, as before |
| `ledger/the_id_of_a_job` | D6, as before |
| `queues/a_crowd` | E3. Also one 429 came after 65.06 s, against 65. No light query took over 0.3 s |
| `queues/heavy_queries` | Only "up to three run", which P62's wording lacks |

The scenarios of D1, D3, D4, D5 and D8 now hold, and so do `recovery/a_shorter_batch`, `queues/a_dead_node` and `queues/the_metrics`. `compaction_rewrites` reached five rewrites, and no more.
Where a scenario sets a rule of the proxy, the proxy's counts show that it struck. Other faults were confirmed only where the scenario asserts them.

The new scenarios cover what the documents had come to promise: an `Idempotency-Key` on lines and on SQL; Telegraf's halving; retries of deleted lines; long answers that are kept under their id;
writes that are followed and cancelled; exact decimal constants; correlated `DELETE`s; holes of up to nine versions; a store whose clock leaps; and directories that are not mounted.

### New on 1663ed2

| | finding | shown by |
| --- | --- | --- |
| E1 | If the store loses a job's `kept` slot, or the `answered` slot of a short answer, its id gives other rows with 200. Damage to either is an error, as it should be. | `later/a_damaged_long_answer` |
| E2 | An `INSERT` that waits for its commit is 404 on every other node, however long it waits. | `later/an_insert_that_waits` |
| E3 | Beside one client's forty long queries, a second client's short one gets no turn, and 429 after 60 s. | `queues/a_crowd` |

## On 0ad33a1

E1 and E2 have since been fixed, as have D6 and most of D2; E3 was still open on this commit. The authors ran the same checker once on the next commit to go through CI, beside that CI and several builds.

| name | command | load | verdict |
| --- | --- | --- | --- |
| run7405 | `run.py --added --duration 600 --nodes 12 --seed 7405` | 20 to 244 | **FAIL**: [memory_exceeded](bugs/new-a-node-passed-its-memory-under-faults.md) x1, at 519 MiB of 512 (127 faults, 6,717 writes, 6,143 answers). Longest read with the store well 27.2 s |

## On 4776504

An independent review, without the source, beside the other checks and other people's work, on 32 cores. No existing scenario, rule or limit was changed, and each ran once.

| name | command | load | verdict |
| --- | --- | --- | --- |
| scenarios | the 305 of `scripted.py`, two to nine at a time | 95 to 233 | **301 held, 4 broken,** none unable to run |
| new | 58 new ones: `rescue/`, `steps/`, `carrying/` and `changing/` | 19 to 265 | **47 held, 11 broken** (F1 to F7) |
| run7501 | `run.py --added --duration 600 --nodes 12 --seed 7501` | 95 to 204 | **PASS** (128 faults, 4,862 writes, 4,131 answers). Longest read with the store well 50.7 s; memory 473 of 512 |
| run7502 | the same, `--seed 7502` | 102 to 265 | **FAIL**: over_60s_on_a_starved_store x2 (118 faults, 4,758 writes, 3,960 answers). 71.8 s; memory 435 |
| plant7501 | `run.py --plant` | | 41 of 41 caught |
| opinion5 | `second_opinion.py --seed 7503 --duration 300` | 102 to 265 | 481 of 481 equal DuckDB's |
| small5 | `small_opinions.py` | | 540 of 542 right; the other two are the choices above |

The four are `builds/a_statement_that_did_nothing` (D2), `queues/a_crowd` (E3), `queues/heavy_queries` (only "up to three run") and `later/a_leap_while` (F8).

The new scenarios were played 76 times. Eight plays were broken and six could not run by their own mistakes, and were mended. Two met F7 before they had a limit of time, and one never finished its `DELETE`, so those ran again.
So did the one of F2 that garbles many reads, since its comparison had been mended; it lost rows both times.

**The late queries** of run7502 took 68 and 72 s, nearly all of it waiting for the swarm, while 8% of the store's requests were slow. Six of the twelve nodes were struck 16 to 31 s in, and a seventh at 53 s.
At 62 s nodes that had been fenced woke with outputs of all three stages. In run7501 a tight join took 73 s, beside several deaths; the rule does not time those.

**The peaks of memory** in run7501 climbed for four or five seconds and fell at once. The two highest nodes had no query running, and kept stopping queries that had reserved next to nothing.
The highest had a `DELETE` on the table of 107 columns in hand, and merges of that table were committed just after the next two. That suggests a rewrite, but `changing/merges_and_deletes` reached only 326 MiB, so the cause is not shown.

### New on 4776504

| | finding | shown by |
| --- | --- | --- |
| F1 | `apiary repair --from` takes a backup of another bucket, or of a history that a restore gave up, for the table's own past. Foreign rows replace its own, and the report says that no row is lost. | both `rescue/a_repair_takes_no_row_from` |
| F2 | A repair takes a garbled reply for damage. One is enough to give up a sound version during a real repair, or to spoil the copy in `repairs/`. Many make it lose rows of a sound bucket. | `steps/one_garbled_read_makes_a_repair`, `steps/what_a_repair`, `rescue/a_repair_takes_a_garbled` |
| F3 | Statements on a table that was made during a backup get 409, "was dropped", when they are sent again after its restore. | `rescue/scripts_that_ran` |
| F4 | Two restores of one backup give one version's number two meanings. | `rescue/a_backup_that_is_restored_twice` |
| F5 | Behind a stale listing a backup lacks the id of a `DROP TABLE IF EXISTS` that did nothing. Sent again after the restore, it takes the table. | `steps/a_backup_or_restore_whose` |
| F6 | A resumed load does not notice that a Parquet file is now empty, and doubles the rows that moved to the next. | `carrying/a_load_whose_files` |
| F7 | With the store 0.3 s or more away, `apiary check` and `apiary repair` did not end beside steady writers, in 4 or in 13 minutes. | `rescue/a_slow_check`, `rescue/a_check_and_a_repair_end_over` |
| F8 | A row with a retention of 15 s was still there 60 s after all nodes had been killed and restarted. Probably the dead ids stood first in the table's line. | `later/a_leap_while` |

### The review of `the_least_policy`, `busy_keys` and `later/`

| | can it fail? | does its fault strike? | as strict as its promise? |
| --- | --- | --- | --- |
| `the_least_policy` | Yes: broken in a copy that denies one hint | Yes: all four rights were used | Yes. It does not try `apiary backup`, which P98 does not name |
| `busy_keys` | Yes: broken in a copy that changes one key | Yes: 1,041 busy and 925 garbled | Yes, for busy keys and briefs. It does not count garbled outlines and versions apart |
| `later/` | On 674a16c none of the 19 holds: 13 are broken, and 6 stop at their own assertions | Yes, by the proxy's counts, the logs or an assertion | Mostly; see below |

- `batches_that_branch` would pass lines that were doubled at their first sending, and `telegrafs_halving` sends no equal lines. Two scenarios of `changing/` now ask both, and hold.
- `a_long_answer_is_the_same` would pass if the first three requests failed and the later ones did not. Here all 24 got 200.
- `a_hole_of_any_length` sees that no write is acknowledged, but does not look whether the hole was filled. `a_number_with_a_point` does not assert that a summary was used.
- A wrong status in `telegrafs_halving`, or a wrong `now()` after a leap, shows as COULD NOT RUN and not as BROKEN. Either fails the run.

## On c3ca109

CI failed on 5eab633, just before it, in the test of a zombie with a stalled disk. That was fixed, and CI passed on c3ca109.
Two independent reviews then ran the following, without the source, on 32 cores that others were using too. No limit was changed. For later fixes, see [the last section](#on-the-last-fixes).

| name | command | load | verdict |
| --- | --- | --- | --- |
| scenarios | the 363 of `scripted.py`, thirty at a time | 16 to 117 | **354 held, 5 broken, 1 could not run;** 3 were stopped unfinished |
| the last four | again | 3 to 32 | 3 held; `rescue/a_node_that_slept` again could not run |
| run7601 | `run.py --added --duration 600 --nodes 12 --seed 7601` | 3 to 32 | **PASS** (134 faults, 8,360 writes, 8,920 answers). Memory 366 of 512 |
| run7405 | the same, `--seed 7405`, which once reached 519 MiB | up to 203 | **PASS** by the rules as they were (109 faults, 4,559 writes, 3,852 answers). Memory 355. **FAIL** by `--recheck` with the wider rule below: over_60s_on_a_starved_store x1 |
| run7701 | the same, `--seed 7701`, beside it | up to 203 | **FAIL** by either: over_60s_on_a_starved_store x1 (126 faults, 4,150 writes, 3,511 answers). Memory 358 |
| plant7405 | `run.py --plant` | | 42 of 42 caught |
| new | 18 new ones, `mistaken/` | up to 203 | **11 held, 7 broken** (G1 to G4) |
| slept | `rescue/a_node_that_slept`, mended | about 120 | held |
| slow repair | `rescue/a_slow_repair` | about 130 | held, but its repair was killed after four minutes (G5) |
| types | `three-way`, on two sets of comparisons of mixed types, which were not kept | | Of the 4,861 on which Postgres and DuckDB agree, 4,785 were right, 44 refused and **32 different** (G2). A first start found no Postgres |
| opinion6 | `second_opinion.py --seed 7702 --duration 300` | | 482 of 482 equal DuckDB's |
| small6 | `small_opinions.py` | | 540 of 542 right; the other two are the choices above |

No random run lost or doubled a row, or gave a wrong answer.

| of the 363 | why it is broken |
| --- | --- |
| `operations/the_cache_stays_within_its_size` | G6 |
| `rescue/a_slow_check` | G5 |
| `builds/a_statement_that_did_nothing` | D2, as before |
| `queues/a_crowd` | One 429 came just after 65 s. Clients did take turns |
| `queues/heavy_queries` | Only "up to three run" |

The new scenarios, and one that was given up, were played 25 times. The two of awkward values first could not run, and were then broken, both by their own mistakes (a variable, and the spelling of decimals).
The one of G4 held while it garbled only the first read, and was made stricter. One that was to kill a `DELETE` for which others were waiting could not run twice, since none ever waited: that is G3, whose scenario replaced it.
`a_table_that_is_named_often` got only 18 answers, so it shows little.

### New on c3ca109

| | finding | shown by |
| --- | --- | --- |
| G1 | A data file, summary or checkpoint that holds the bytes of another sound one is believed. The answer is 200, with rows doubled, another table's sums, or 98 rows of 193. `apiary check` names the file and the checkpoint. Versions, ids, runs of keys, outputs and the cache held. | `mistaken/a_data_file`, `a_summary`, `a_checkpoint_that` |
| G2 | Some comparisons of three mixed types differ from both peers: `BETWEEN`, a simple `CASE`, `nullif` and `= ANY` of an array, with a `DECIMAL` beside a `REAL` or a date beside a time. `e BETWEEN '-1.255' AND r` misses -1.255. So does the key of a full join with `USING`, which has no scenario. | `mistaken/each_comparison`, `a_date_among` |
| G3 | A `DELETE` whose files are a second away did not end in 140 s, while over 200 quick ones replaced its file. None of those waited, though upkeep.md says that they do. | `mistaken/a_slow_delete` |
| G4 | One garbled read of the race that tests the store ended a starting node, 2 times of 18, saying that the store has no atomic put-if-absent. Repairs over a garbling link do the same, and also name sound objects as damaged. | `mistaken/one_garbled_read` |
| G5 | F7 remains with a history of 5 s: on a slow link beside writers, neither `apiary check` nor `apiary repair` ends in four minutes. | `rescue/a_slow_check`; the log of `a_slow_repair` |
| G6 | The card holds 4 KiB more than the node counts, so a cache that is exactly full passes `--cache-size`. | `operations/the_cache_stays` |

**The late queries.** In run7701 a shuffle took 76 s, of which 74 were spent waiting for the swarm and 0.08 computing. Eight nodes were struck meanwhile, and 11% of the store's requests were slow.
In run7405 a tight join ended 63 s after a blackout. Of its 81 s on the last node, 69 were in the queue for memory, and it was started again twice.

**The waits of DELETEs** were up to 68 s in run7601, whose record is gone, 85 s in run7405 and 51 s in run7701, with the store well. No frozen promise bounds them: P11 is of queries, and the brief lets contention delay a write.
So there is no rule, beyond `never_finished`. G3 is one way to wait so long. Another showed in run7405, where a busy node kept four DELETEs in its queue for 60 s and answered 429; one was a resend of a DELETE that had been applied.
But the 60 s were asked only of the load's `read`s. **They are now asked of its looks, clocks and tight joins too,** and a new plant shows it. The greedy queries, which cannot be answered, are still not timed.

**The repair that hung** in a stopped play of `rescue/a_repair_takes_a_garbled_read` was not seen again. In two runs of a script that was not kept, 94 repairs over the same link each ended within 12 s; ten failed by G4, and no row was lost.
A slow link does hang a repair (G5), so a slow moment may have caused that one. This is not shown.

**The mend of `a_node_that_slept`.** It emptied the bucket as soon as it had frozen the node, while requests that the node had sent could still land. In 3 of 24 trials a hint did land after the freeze, up to 0.16 s later.
In 14 earlier trials none did, and "Directory not empty" itself was not seen again, so that cause is likely and not proved. It now waits 2 s before it empties the bucket. Its requests, claims and limits are the same.
An independent review has since found this mend, and the wider rule, as strict as what they replaced.

## On the last fixes

An independent review, without the source, drew the verdicts on b7c7245 from the results below and the README's known issues. It ran nothing itself: the authors started the scenarios of 0ec512f, and it read their output.
b7c7245 is 0ec512f and eight further fixes. Neither the full CI nor the whole set of scenarios below ran on it.

| commit | what ran | verdict |
| --- | --- | --- |
| 0ec512f | the full CI | passed, in 33 minutes |
| 0ec512f | the 381 of `scripted.py`, thirty at a time, at a load of up to 115 | **374 held, 1 broken, 6 could not run:** those of `builds/`, for want of the binary of 674a16c |
| 0ec512f | those six, with that binary | **5 held, 1 broken** |
| b7c7245 | `mistaken/`, by another independent review | 18 of 18 held |
| b7c7245 | 900 runs of Telegraf's halving, by that review | None lost a line. **One doubled a line** ([B14](bugs/B14-lines-sent-again.md)), as none had on c3ca109. Of 400 more with equal lines, 81 lost a copy and 22 doubled one, as on c3ca109 |
| b7c7245 | `three-way`, by the authors, on the 4,861 comparisons of G2 | 4,824 right, 37 refused, none different |
| b7c7245 | the same, on 1,926 files of DuckDB's suite | 3,461 right, 472 refused, none different; two files were cut short |

The two broken scenarios are `builds/a_statement_that_did_nothing` (D2) and `queues/heavy_queries` (only "up to three run"). Those of G1 to G6 now hold, and so does `queues/a_crowd`.
G1 remains for large files, packs and checkpoints of an earlier release, and G5 for the repair of a lost file.

**115 promises held, 33 are broken and 1 is not judged.** P13, P67 and P83 now hold, and none is newly broken.
P48 and P142 stay broken, since b7c7245 [misread quoted text in arithmetic](bugs/new-a-constant-takes-the-type-of-the-wrong-neighbour.md), in 56 of 500 such queries.
Two fixes of SQL planning came later still: 92552a1 for that, and 05d2dbd, in part, for [a correlated total that divided by zero](bugs/new-ordinary-sql-that-is-refused.md). No check here covers either.

**Random faults.** The last finished runs of `run.py` are those on c3ca109, of which two of three failed the 60 s. So a promise that only its rules judge has not been tested here since.
An hour on 100 nodes on b7c7245 (`python -m checker --nodes 100 --duration 1h --seed 7801 --packs --store-first`) had not ended when this was written, so no verdict rests on it.
