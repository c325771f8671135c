"""Each check passes a sound history, and fails one that has been doctored to break its promise."""

from __future__ import annotations

import unittest

from checker.model import Model
from checker.record import Attempt, Fault, Op
from checker.report import CHECKS

from .history import TASK, History, answer, delete, failure, ok, output, put, slot


class Case(unittest.TestCase):
    def setUp(self) -> None:
        self.h = History()
        self.record = self.h.record

    def failing(self) -> set[str]:
        model = Model(self.record)
        return {check.__name__ for check in CHECKS if list(check(self.record, model))}

    def caught_by(self, check: str) -> None:
        self.assertIn(check, self.failing())

    def passes(self) -> None:
        self.assertEqual(self.failing(), set())


class Writes(Case):
    def test_the_sound_history_passes(self) -> None:
        self.passes()

    def test_acknowledged_and_never_committed(self) -> None:
        self.h.versions[1].change = []
        self.caught_by("acknowledged_writes_survive")

    def test_acknowledged_in_a_version_that_does_not_exist(self) -> None:
        self.record.ops.append(Op("write", "t", batch=9, size=1, attempts=[ok(200, 8, 1)]))
        self.caught_by("acknowledged_writes_survive")

    def test_compaction_loses_a_row(self) -> None:
        self.h.versions[5].change = [(2, -1)]
        self.caught_by("acknowledged_writes_survive")

    def test_compaction_brings_back_deleted_rows(self) -> None:
        self.h.versions[5].change = [(1, 4)]
        self.caught_by("writes_are_whole_and_once")

    def test_half_of_an_unknown_write(self) -> None:
        self.h.versions[2].change = [(2, 3)]
        self.caught_by("writes_are_whole_and_once")

    def test_a_wrong_count_is_acknowledged(self) -> None:
        self.h.delete.attempts[0].count = 5
        self.caught_by("writes_are_whole_and_once")

    def test_a_key_is_forgotten(self) -> None:
        self.h.resend.attempts[0].version = 5
        self.caught_by("repeats_get_the_first_version")

    def test_an_invalid_batch_appears(self) -> None:
        self.h.versions[2].change.append((3, 5))
        self.caught_by("refused_writes_never_appear")

    def test_a_write_that_got_409_appears(self) -> None:
        self.h.unknown.attempts = [failure(3, 409)]
        self.caught_by("refused_writes_never_appear")

    def test_a_write_goes_into_the_past(self) -> None:
        self.record.ops.append(Op("write", "t", batch=9, size=1, attempts=[ok(40, 5, 1)]))
        self.caught_by("history_is_linear")

    def test_both_racing_creates_win(self) -> None:
        self.record.ops.append(Op("create", "t", key="rival", attempts=[ok(0, 4)]))
        self.caught_by("history_is_linear")

    def test_rows_enter_a_dropped_table(self) -> None:
        self.record.ops.append(Op("write", "t", batch=9, size=1, attempts=[ok(99, 8, 1)]))
        self.caught_by("history_is_linear")

    def test_a_version_names_a_missing_file(self) -> None:
        self.h.versions[5].damage = ["adds x, which cannot be read"]
        self.caught_by("history_is_linear")


class Queries(Case):
    def test_a_file_is_counted_twice(self) -> None:
        self.h.last_query.attempts = [answer(30, 5, 16)]
        self.caught_by("answers_are_one_version")

    def test_the_answer_is_of_another_version_than_it_names(self) -> None:
        self.h.last_query.attempts = [answer(30, 5, 15)]
        self.caught_by("answers_are_one_version")

    def test_the_version_was_never_committed(self) -> None:
        self.h.last_query.attempts = [answer(130, 8, 0)]
        self.caught_by("answers_are_one_version")

    def test_a_stale_answer(self) -> None:
        self.h.last_query.attempts = [answer(30, 2, 15)]
        self.assertEqual(self.failing(), {"queries_see_earlier_writes"})

    def test_a_join_runs_afresh(self) -> None:
        self.h.query.attempts[1], self.h.query.joinable_until = answer(9, 3, 11), 35
        self.assertEqual(self.failing(), {"joins_get_the_same_answer"})

    def test_a_late_join_runs_afresh_only_after_a_sweep_of_its_job(self) -> None:
        self.h.query.attempts[1], self.h.query.joinable_until = answer(40, 5, 11), 35
        self.record.requests += [put("jobs/j/job", 5.1), put("jobs/old/job", 1), put("jobs/old/ff/end", 2)]
        self.assertEqual(self.failing(), {"joins_get_the_same_answer"})
        for n, (second, nonce) in enumerate([(36, 0xFF), (45, 0x0123ABCD)]):  # Another job's sweep, and one too late.
            self.record.requests.append(put(slot("floors/_swarm/", n), second, {"jobs": [nonce]}))
            self.assertEqual(self.failing(), {"joins_get_the_same_answer"})
        self.record.requests.append(put(slot("floors/_swarm/", 2), 38, {"jobs": [0x0123ABCD]}))
        self.passes()
        self.h.query.joinable_until = 50
        self.assertEqual(self.failing(), {"joins_get_the_same_answer"})

    def test_a_wait_of_61_seconds(self) -> None:
        self.h.last_query.attempts[0].done = 91
        self.record.faults.append(Fault("kill", 50, 55, [3]))
        self.caught_by("queries_finish_in_time")

    def test_an_outage_excuses_the_wait_only_until_it_ends(self) -> None:
        self.record.faults.append(Fault("outage", 25, 35, store_unwell=True))
        self.h.last_query.attempts[0].done = 91
        self.passes()
        self.h.last_query.attempts[0].done = 96
        self.caught_by("queries_finish_in_time")

    def test_no_outcome_ever(self) -> None:
        self.h.resend.attempts = [failure(8, 503, 1)]
        self.caught_by("everything_ends_once_healed")


class Errors(Case):
    def test_503_without_retry_after(self) -> None:
        self.h.write.attempts[0].retry_after = None
        self.caught_by("errors_are_as_documented")

    def test_contention_is_reported_as_409(self) -> None:
        self.h.write.attempts[0] = failure(1, 409)
        self.caught_by("errors_are_as_documented")

    def test_an_internal_error(self) -> None:
        self.h.last_query.attempts.insert(0, failure(29, 500))
        self.caught_by("errors_are_as_documented")

    def test_a_live_table_is_not_found(self) -> None:
        self.h.last_query.attempts = [failure(101, 404)]
        self.passes()
        self.h.last_query.attempts = [failure(30, 404)]
        self.caught_by("errors_are_as_documented")

    def test_an_invalid_batch_is_accepted(self) -> None:
        self.h.invalid.attempts = [ok(3, 2, 5)]
        self.caught_by("errors_are_as_documented")

    def test_a_cut_answer_passes_for_whole(self) -> None:
        self.h.last_query.attempts = [Attempt(0, 30, 31, 200, error={"malformed": "[{"})]
        self.caught_by("errors_are_as_documented")

    def test_a_crash(self) -> None:
        self.record.crashes.append("node 1 was found stopped")
        self.caught_by("nodes_do_not_crash")


class Bucket(Case):
    def test_two_winners(self) -> None:
        self.record.requests.append(put(slot("nodes/z/", 0), 4))
        self.caught_by("one_winner_counts")

    def test_a_version_may_be_won_again_only_below_the_floor(self) -> None:
        key = self.h.versions[1].key
        self.record.requests += [delete(key, 50), put(key, 51)]
        self.caught_by("one_winner_counts")
        self.record.requests.append(put(slot("floors/t/", 0), 48, 1))
        self.caught_by("one_winner_counts")
        self.record.requests.append(put(slot("floors/t/", 1), 49, 2))
        self.passes()

    def test_a_ticket_may_land_again_only_behind_its_lane(self) -> None:
        key = slot("lanes/t/z-", 0)
        self.record.requests += [delete(key, 5), put(key, 6)]
        self.passes()
        self.record.requests += [delete(key, 3.6), put(key, 3.7)]
        self.caught_by("one_winner_counts")

    def test_a_heartbeat_or_board_entry_may_be_won_again_only_below_the_floor(self) -> None:
        for key in slot("nodes/y/", 3), slot("board/", 3):
            self.setUp()
            self.record.requests += [put(key, 40), delete("jobs/j/job", 50), put(key, 51)]
            self.record.requests.append(put(slot("floors/_swarm/", 0), 48, {"board": 3, "leases": {"y": 3}}))
            self.caught_by("one_winner_counts")
            self.record.requests.append(put(slot("floors/_swarm/", 1), 49, {"board": 4, "leases": {"y": 4}}))
            self.passes()

    def test_a_jobs_key_or_end_may_be_won_again_only_once_the_floors_name_its_nonce(self) -> None:
        for key in "jobs/j/job", "jobs/j/0123abcd/end":
            self.setUp()
            self.record.requests += [put(key, 5), put("jobs/other/ff/end", 6), delete("probes/p-0", 50), put(key, 51)]
            self.caught_by("one_winner_counts")
            for n, (second, nonce) in enumerate([(48, 0xFF), (52, 0x0123ABCD)]):
                self.record.requests.append(put(slot("floors/_swarm/", n), second, {"jobs": [nonce]}))
                self.caught_by("one_winner_counts")
            self.record.requests.append(put(slot("floors/_swarm/", 2), 49, {"jobs": [0x0123ABCD]}))
            self.passes()

    def test_one_sweep_frees_a_jobs_key_only_once(self) -> None:
        key = "jobs/j/job"
        floor = put(slot("floors/_swarm/", 0), 49, {"jobs": [0x0123ABCD]})
        self.record.requests += [put(key, 5), floor, delete(key, 50), put(key, 51)]
        self.passes()
        self.record.requests += [delete("probes/p-0", 52), put(key, 53)]
        self.caught_by("one_winner_counts")

    def test_a_checkpoint_may_be_won_again_only_below_the_floor(self) -> None:
        key = slot("tables/t/_delta_log/", 1) + ".checkpoint.parquet"
        self.record.requests += [put(key, 5), delete("probes/p-0", 50), put(key, 51)]
        self.record.requests.append(put(slot("floors/t/", 0), 48, 1))
        self.caught_by("one_winner_counts")
        self.record.requests.append(put(slot("floors/t/", 1), 49, 2))
        self.passes()

    def test_a_data_file_is_won_twice(self) -> None:
        key = "tables/t/data/1-a-x.parquet"
        self.record.requests += [put(key, 5), delete("probes/p-0", 50), put(key, 51)]
        self.caught_by("one_winner_counts")

    def test_a_ticket_counts_twice(self) -> None:
        self.h.versions[3].tickets.append(("z", 0))
        self.caught_by("one_winner_counts")

    def test_a_task_has_two_outputs(self) -> None:
        self.record.requests.append(put(slot(f"{TASK}/", 2), 6, output("b", "second")))
        self.caught_by("one_winner_counts")
        self.record.requests.append(put(slot("floors/_swarm/", 0), 7, {"jobs": [0x0123ABCD]}))
        self.caught_by("one_winner_counts")
        self.record.requests.append(put(slot("floors/_swarm/", 1), 5.5, {"jobs": [0x0123ABCD]}))
        self.passes()

    def test_a_fenced_node_writes_a_version(self) -> None:
        self.h.versions[5].carrier = "z"
        self.caught_by("nothing_counts_after_a_fence")

    def test_an_expired_node_writes_a_version_in_a_ledger_that_was_never_fenced(self) -> None:
        self.h.versions[4].fences = []
        self.h.versions[5].carrier = "z"
        self.caught_by("nothing_counts_after_a_fence")

    def test_a_ticket_beyond_the_fence_counts(self) -> None:
        self.h.versions[3].tickets.append(("z", 2))
        self.caught_by("nothing_counts_after_a_fence")

    def test_an_expired_node_publishes_an_output(self) -> None:
        self.record.requests.append(put(slot("jobs/j/n/tasks/0.1/", 1), 21, output("z", "stale")))
        self.caught_by("nothing_counts_after_a_fence")

    def test_a_heartbeat_follows_the_fence(self) -> None:
        self.record.requests.append(put(slot("nodes/z/", 3), 21, {"beat": {"next_in_ms": 2_000}}))
        self.caught_by("nothing_counts_after_a_fence")

    def test_a_node_is_fenced_before_its_heartbeat_is_due(self) -> None:
        self.h.lease_fence.sent = self.h.lease_fence.answered = 4_000_000
        self.caught_by("only_silent_nodes_are_fenced")


class Coverage(Case):
    def test_no_compaction(self) -> None:
        self.h.versions[5].compacts = False
        self.caught_by("the_run_proves_something")

    def test_compaction_only_once_the_faults_are_over(self) -> None:
        self.record.faults[0].end = 20
        self.caught_by("the_run_proves_something")

    def test_a_gap_in_the_ledger(self) -> None:
        self.record.requests.append(put(slot("tables/t/_delta_log/", 9) + ".json", 200))
        self.caught_by("the_run_proves_something")
