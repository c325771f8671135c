"""Each check passes a sound history, and fails one that has been doctored to break its promise."""

from __future__ import annotations

import json
import unittest

from checker import rows
from checker.bucket_checks import one_winner_counts
from checker.model import Model
from checker.queries import ROUNDED
from checker.record import BUNDLES, Attempt, Command, Fault, Op, Trial, Version
from checker.report import CHECKS

from .history import COUNT, TASK, History, answer, delete, failure, ok, output, put, slot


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

    def test_lines_are_acknowledged_and_never_committed(self) -> None:
        self.h.versions[6].change, self.h.versions[7].change = [], [(1, -6), (2, -5)]
        self.caught_by("acknowledged_writes_survive")

    def test_lines_are_acknowledged_before_a_query_can_see_them(self) -> None:
        self.record.ops.append(Op("query", "t", sql=COUNT, attempts=[answer(99, 5, 11)]))
        self.assertEqual(self.failing(), {"queries_see_earlier_writes"})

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

    def test_a_later_fault_does_not_excuse_a_wait_that_was_too_long_already(self) -> None:
        self.h.last_query.attempts[0].done = 97
        for fault in Fault("outage", 89, 95, store_unwell=True), Fault("pause", 89, 95, [0]):
            self.record.faults[2:] = [fault]
            self.passes()
            fault.start = 91
            self.assertEqual(self.failing(), {"queries_finish_in_time"})

    def test_a_join_waits_61_seconds(self) -> None:
        self.h.query.attempts[1].done = 70
        self.assertEqual(self.failing(), {"queries_finish_in_time"})

    def test_no_outcome_ever(self) -> None:
        self.h.resend.attempts = [failure(8, 503, 1)]
        self.caught_by("everything_ends_once_healed")


class Rounding(Case):
    def test_only_the_last_digits_of_a_mean_may_differ(self) -> None:
        query = self.h.last_query
        query.attempts[0].rows = [[11 + 1e-12]]
        self.caught_by("answers_are_one_version")
        query.how = ROUNDED
        self.passes()
        for wrong in [[11 + 1e-8]], [[11.0, 0.0]], []:
            query.attempts[0].rows = list(map(list, wrong))
            self.caught_by("answers_are_one_version")


class AddedColumn(Case):
    def setUp(self) -> None:
        super().setUp()
        self.record.ops.append(Op("alter", "t", key="a", attempts=[ok(17, 4)]))

    def test_it_is_null_in_earlier_rows_and_kept_in_later_ones(self) -> None:
        self.h.last_write.wide = True
        query = Op("query", "t", sql="SELECT count(battery) FROM t", attempts=[answer(99, 6, 2)])
        self.record.ops.append(query)
        self.passes()
        for wrong in 0, 13:
            query.attempts = [answer(99, 6, wrong)]
            self.caught_by("answers_are_one_version")

    def test_a_node_goes_on_with_the_old_columns(self) -> None:
        old = [list(row.values()) for row in rows.generate([2], [1]).to_pylist()]
        self.h.last_query.sql = "SELECT * FROM t WHERE batch = 2 AND seq = 0"
        self.h.last_query.attempts[0].rows = rows.canonical([[*old[0], None]])
        self.passes()
        self.h.last_query.attempts[0].rows = rows.canonical(old)
        self.caught_by("answers_are_one_version")

    def test_it_is_added_twice(self) -> None:
        self.record.ops[-1].attempts.append(ok(26, 5))
        self.caught_by("repeats_get_the_first_version")


class LookingBack(Case):
    def setUp(self) -> None:
        super().setUp()
        self.query = Op("query", "t", sql=COUNT, as_of=1, kept_for=10, attempts=[answer(12, 1, 10)])
        self.record.ops.append(self.query)
        self.h.versions[2].committed = 4

    def test_another_version_is_read(self) -> None:
        self.passes()
        self.query.attempts = [answer(12, 3, 11)]
        self.caught_by("answers_are_one_version")

    def test_a_version_is_gone_within_the_history(self) -> None:
        self.query.attempts = [failure(14, 404, code="not_found")]
        self.passes()
        self.query.attempts = [failure(12, 404, code="not_found")]
        self.caught_by("errors_are_as_documented")


class Expiry(Case):
    def setUp(self) -> None:
        super().setUp()
        self.first = Op("write", "f", key="k", batch=7, size=1, kept_for=15, attempts=[ok(1, 1, 1)])
        self.second = Op("write", "f", key="k", batch=8, size=1, kept_for=15, reuses_key=True, attempts=[ok(20, 3, 1)])
        self.record.ops += [Op("create", "f", key="cf", attempts=[ok(0, 0)]), self.first, self.second]
        self.ledger = [
            Version("f", 0),
            Version("f", 1, change=[(7, 1)], committed=1),
            Version("f", 2, change=[(7, -1)], committed=17),
            Version("f", 3, change=[(8, 1)], committed=20),
        ]
        self.record.versions += self.ledger

    def test_a_row_goes_early(self) -> None:
        self.passes()
        self.ledger[2].committed = 14
        self.assertEqual(self.failing(), {"rows_and_keys_are_kept_long_enough"})

    def test_a_key_expires_early(self) -> None:
        self.ledger[3].committed = 14
        self.assertEqual(self.failing(), {"rows_and_keys_are_kept_long_enough"})

    def test_a_row_goes_from_a_table_without_retention(self) -> None:
        self.first.kept_for = None
        self.caught_by("acknowledged_writes_survive")

    def test_an_answer_has_a_row_that_has_gone(self) -> None:
        self.record.ops.append(Op("query", "f", sql="SELECT count(*) FROM f", attempts=[answer(30, 3, 2)]))
        self.caught_by("answers_are_one_version")

    def test_a_new_key_is_refused(self) -> None:
        self.ledger[3].change, self.second.attempts = [], [failure(20, 409, code="conflict")]
        self.passes()
        self.second.reuses_key = False
        self.caught_by("errors_are_as_documented")


class Cancels(Case):
    def cancel(self, second: float, state: str) -> None:
        reply = Attempt(0, second, second + 0.5, 200, body={"state": state, "local": False})
        self.record.ops.append(Op("cancel", "t", key="q", attempts=[reply]))

    def test_a_cancelled_job_is_joined_and_answers(self) -> None:
        self.cancel(6, "succeeded")
        self.passes()
        self.cancel(7, "cancelled")
        self.assertEqual(self.failing(), {"cancelled_jobs_stay_cancelled"})

    def test_a_query_is_cancelled_by_nobody(self) -> None:
        self.h.query.attempts[1] = failure(9, 409, code="cancelled")
        self.cancel(10, "cancelled")
        self.caught_by("errors_are_as_documented")
        self.cancel(7, "cancelled")
        self.passes()


class Postgres(Case):
    def test_an_answer_is_stale_or_from_the_future_or_of_no_version(self) -> None:
        for version, second in zip(self.h.versions, [0.2, 2.2, 4, 6.2, 17, 25, 98.2, 100.2]):
            version.committed = second
        op = Op("query", "t", sql=COUNT, by_postgres=True, attempts=[Attempt(0, 7, 8, 200, rows=[[11.0]])])
        self.record.ops.append(op)
        self.passes()
        for wrong in 15.0, 13.0, 12.0:
            op.attempts[0].rows = [[wrong]]
            self.assertEqual(self.failing(), {"postgres_answers_are_one_recent_version"})

    def test_an_insert_appears_after_an_error_that_says_it_was_not_applied(self) -> None:
        self.h.unknown.by_postgres, self.h.unknown.attempts = True, [failure(3, 400, code="58030")]
        self.assertIn("refused_writes_never_appear", self.failing())
        self.assertNotIn("errors_are_as_documented", self.failing())


class Tokens(Case):
    def test_a_revoked_token_works_for_too_long(self) -> None:
        op = Op("access", "", revoked_at=10, attempts=[Attempt(0, 69, 71, 200)])
        self.record.ops.append(op)
        self.passes()
        op.attempts = [Attempt(0, 71, 72, 200)]
        self.assertEqual(self.failing(), {"revoked_tokens_stop_working"})

    def test_a_good_token_is_refused(self) -> None:
        op = Op("access", "", revoked_at=10, attempts=[failure(11, 401, code="unauthenticated")])
        self.record.ops.append(op)
        self.passes()
        op.revoked_at = None
        self.caught_by("errors_are_as_documented")


class Poison(Case):
    def setUp(self) -> None:
        super().setUp()
        self.query = Op("poison", "t", "crash", sql=COUNT, refusal={"status": 500}, attempts=[Attempt(0, 109, 110)])
        self.query.attempts.append(failure(140, 500))
        self.record.ops.append(self.query)
        self.record.faults += [Fault("poison", second, 200, [second]) for second in (110, 112, 130)]
        self.record.faults.append(Fault("poison-child", 139, 139))

    def test_a_fourth_node_dies(self) -> None:
        self.passes()
        self.record.faults.append(Fault("poison", 135, 200, [5]))
        self.caught_by("poison_kills_three")

    def test_the_job_fails_late_or_never(self) -> None:
        for last in failure(191, 500), Attempt(0, 140, 160):
            self.query.attempts[-1] = last
            self.caught_by("poison_kills_three")

    def test_a_second_child_dies_or_none(self) -> None:
        child = self.record.faults.pop()
        self.caught_by("poison_kills_three")
        self.record.faults += [child, child]
        self.caught_by("poison_kills_three")

    def test_a_task_that_wrecks_whole_nodes_is_stopped_too_soon_or_too_late(self) -> None:
        self.query.how, others = "wreck", self.record.faults[:2]
        for deaths in 15, 16, 19, 20:
            self.record.faults = others + [Fault("poison", 110 + n, 200, [110 + n]) for n in range(deaths)]
            self.assertEqual(self.failing(), set() if deaths in (16, 19) else {"poison_kills_three"})

    def test_bad_luck_fails_a_query_or_spoils_its_answer(self) -> None:
        self.query.how, self.query.refusal = "bad-luck", None
        self.record.faults.pop()
        self.caught_by("poison_kills_three")
        self.query.attempts[-1] = answer(140, 5, 11)
        self.passes()
        self.query.attempts[-1] = answer(140, 5, 12)
        self.caught_by("answers_are_one_version")


class Roster(Case):
    def listing(self, second: float, **states: str) -> None:
        self.record.ops.append(Op("roster", "", attempts=[Attempt(0, second, second + 0.5, 200, body=states)]))

    def test_a_well_node_is_fenced_on_a_hostile_store(self) -> None:
        self.record.faults[1].nodes = [2]
        self.assertEqual(self.failing(), {"well_nodes_are_not_fenced"})

    def test_a_node_is_fenced_for_a_corrupt_disk(self) -> None:
        self.record.faults[1].kind = "disk-corrupt"
        self.assertEqual(self.failing(), {"well_nodes_are_not_fenced"})

    def test_a_node_is_fenced_for_a_fault_that_it_has_got_over(self) -> None:
        self.record.faults[1].start, self.record.faults[1].end = 1, 2
        self.assertEqual(self.failing(), {"well_nodes_are_not_fenced"})

    def test_a_node_is_fenced_while_its_held_writes_may_still_land(self) -> None:
        self.record.faults[1] = Fault("very-late-writes", 1, 2, [1], details={"lingers": 8})
        self.passes()
        self.record.faults[1].details["lingers"] = 0.5
        self.assertEqual(self.failing(), {"well_nodes_are_not_fenced"})

    def test_a_well_node_fences_its_own_lease(self) -> None:
        self.h.lease_fence.node = 1
        self.passes()
        self.record.faults[1].nodes = [2]
        self.assertEqual(self.failing(), {"well_nodes_keep_their_lease"})

    def test_a_node_commits_after_it_was_listed_as_expired(self) -> None:
        self.listing(101, a="expired")
        self.passes()
        self.listing(99, a="expired")
        self.assertEqual(self.failing(), {"nodes_listed_as_expired_commit_nothing"})

    def test_a_node_with_an_open_lease_is_listed_as_dead(self) -> None:
        self.listing(20, z="expired")
        self.passes()
        self.listing(10, z="expired")
        self.caught_by("the_list_of_nodes_is_true")

    def test_a_dead_node_is_listed_as_alive_for_longer_than_an_outage_excuses(self) -> None:
        self.listing(130, z="alive")
        self.caught_by("the_list_of_nodes_is_true")
        self.record.faults += [Fault("outage", 50, 54, store_unwell=True), Fault("pause", 51, 53, [0])]
        self.caught_by("the_list_of_nodes_is_true")
        self.record.faults.append(Fault("outage", 70, 74, store_unwell=True))
        self.passes()

    def test_a_live_node_is_never_listed(self) -> None:
        beat = {"beat": {"next_in_ms": 40_000}}
        self.record.requests += [put(slot("nodes/a/", n), 40 * n, beat) for n in range(4)]
        self.listing(130, a="alive")
        self.passes()
        self.listing(130)
        self.caught_by("the_list_of_nodes_is_true")

    def test_a_node_that_died_as_it_started_need_not_be_listed(self) -> None:
        self.record.requests += [
            put(slot("nodes/a/", n), 9.5 + n, {"beat": {"next_in_ms": 40_000}}, node=2) for n in range(2)
        ]
        self.listing(130)
        self.caught_by("the_list_of_nodes_is_true")
        self.record.faults.append(Fault("kill", 11, 15, [2]))
        self.passes()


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

    def test_a_table_that_lines_have_made_is_not_found(self) -> None:
        self.record.ops.append(Op("write", "made", "lines", batch=9, size=1, attempts=[Attempt(0, 40, 41, 200)]))
        self.record.versions.append(Version("made", 0, change=[(9, 1)]))
        self.record.ops.append(Op("query", "made", attempts=[failure(39, 404)]))
        self.passes()
        self.record.ops[-1].attempts = [failure(42, 404)]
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

    def test_or_below_the_version_at_which_a_repair_has_begun_the_ledger_anew(self) -> None:
        key = self.h.versions[1].key
        self.record.requests += [delete(key, 50), put(key, 51)]
        for version, began, is_caught in (2, 49, False), (1, 49, True), (2, 52, True):
            report = {"table": "t", "lost_versions": [], "begins_anew": True, "version": version}
            repair = Command("repair", 0, json.dumps({"tables": [report]}))
            self.record.trials = [Trial("live repair", "", {"repair began": began}, commands=[repair])]
            self.assertEqual(bool(list(one_winner_counts(self.record, Model(self.record)))), is_caught)

    def test_a_ticket_may_land_again_only_behind_its_lane(self) -> None:
        key = slot("lanes/t/z-", 0)
        self.record.requests += [delete(key, 5), put(key, 6)]
        self.passes()
        self.record.requests += [delete(key, 3.6), put(key, 3.7)]
        self.caught_by("one_winner_counts")

    def test_so_may_a_ticket_of_a_table_that_is_not_followed(self) -> None:
        key, version = slot("lanes/mended/z-", 0), Version("mended", 1, tickets=[("z", 0)])
        self.record.requests += [put(key, 3), put(version.key, 4), delete(key, 5), put(key, 6)]
        self.caught_by("one_winner_counts")
        self.record.receipts.append(version)
        self.assertNotIn("one_winner_counts", self.failing())
        self.record.requests += [delete(key, 3.6), put(key, 3.7)]
        self.caught_by("one_winner_counts")

    def test_such_a_ticket_has_two_receipts_only_if_a_repair_lost_one(self) -> None:
        self.record.receipts += [Version("mended", number, tickets=[("z", 0)]) for number in (1, 1_000_002)]
        for lost, passes in (2, False), (1, True):
            report = {"tables": [{"table": "mended", "lost_versions": [{"first": lost, "last": 2}]}]}
            self.record.trials = [Trial("", "", commands=[Command("repair", 0, json.dumps(report))])]
            self.assertEqual(self.failing(), set() if passes else {"one_winner_counts"})

    def test_such_a_ticket_is_taken_after_its_fence(self) -> None:
        self.record.receipts += [Version("mended", 1, fences=["z"]), Version("mended", 2, tickets=[("z", 0)])]
        self.caught_by("nothing_counts_after_a_fence")

    def test_such_a_ticket_lands_again_before_a_version_that_was_not_read(self) -> None:
        key, version = slot("lanes/mended/z-", 0), Version("mended", 1, tickets=[("z", 0)])
        self.record.receipts.append(version)
        self.record.requests += [put(key, 3), put(version.key, 4), delete(key, 5), put(key, 6)]
        self.record.requests.append(put(Version("mended", 2).key, 7))
        self.caught_by("one_winner_counts")

    def test_a_heartbeat_or_board_entry_may_be_won_again_only_below_the_floor(self) -> None:
        for key in slot("nodes/y/", 3), slot("board/", 3):
            self.setUp()
            self.record.requests += [put(key, 40, {}), delete("jobs/j/job", 50), put(key, 51)]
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

    def test_a_bundle_passes_a_fence_only_until_the_ledger_has_that(self) -> None:
        self.h.versions[3].tickets.append(("z", 2))
        self.record.requests += [put(f"{BUNDLES}a-0", 5), put(f"{BUNDLES}z-1", 7)]
        self.caught_by("nothing_counts_after_a_fence")
        self.record.requests.append(put(f"{BUNDLES}z-0", 5))
        self.passes()
        self.h.versions[5].tickets.append(("z", 3))
        self.caught_by("nothing_counts_after_a_fence")
        self.h.versions[4].fences = []
        self.caught_by("nothing_counts_after_a_fence")

    def test_an_expired_node_fills_a_slot_that_its_bundle_had_stood_for(self) -> None:
        self.h.versions[3].tickets.append(("z", 1))
        self.record.requests = [it for it in self.record.requests if it.key != slot("lanes/t/z-", 1)]
        self.record.requests.append(put(slot("lanes/t/z-", 1), 21, node=1))
        self.caught_by("nothing_counts_after_a_fence")
        self.record.requests.append(put(f"{BUNDLES}z-0", 5))
        self.passes()

    def test_an_expired_node_publishes_an_output(self) -> None:
        self.record.requests.append(put(slot("jobs/j/n/tasks/0.1/", 1), 21, output("z", "stale")))
        self.caught_by("nothing_counts_after_a_fence")

    def test_a_heartbeat_follows_the_fence(self) -> None:
        self.record.requests.append(put(slot("nodes/z/", 3), 21, {"beat": {"next_in_ms": 2_000}}))
        self.caught_by("nothing_counts_after_a_fence")

    def test_a_node_is_fenced_before_its_grace_is_over(self) -> None:
        self.h.lease_fence.sent = self.h.lease_fence.answered = 8_900_000
        self.caught_by("only_silent_nodes_are_fenced")


class Coverage(Case):
    def test_no_compaction(self) -> None:
        self.h.versions[5].compacts = False
        self.caught_by("the_run_proves_something")

    def test_compaction_only_once_the_faults_are_over(self) -> None:
        self.record.faults[0].end = 20
        self.caught_by("the_run_proves_something")

    def test_a_long_run_must_show_more(self) -> None:
        self.record.faults.append(Fault("outage", 400, 410, store_unwell=True))
        self.caught_by("the_run_proves_something")

    def test_an_entry_of_a_lease_was_not_read(self) -> None:
        self.record.requests.append(put(slot("nodes/y/", 0), 40))
        self.assertEqual(self.failing(), {"the_run_proves_something"})

    def test_a_gap_in_the_ledger(self) -> None:
        self.record.requests.append(put(slot("tables/t/_delta_log/", 9) + ".json", 200))
        self.caught_by("the_run_proves_something")
