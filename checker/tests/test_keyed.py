"""The checks of keyed tables pass a sound history, and catch each error that is planted in it."""

import tempfile
import unittest
from collections import Counter
from pathlib import Path
from unittest.mock import patch

import pyarrow as pa
import pyarrow.parquet

from checker import keyed, keyed_checks
from checker.keyed import Row, Step
from checker.model import Model
from checker.observer import Ledger
from checker.record import Attempt, Op, Record, Trial, Version
from checker.report import GUEST_CHECKS

from .history import History, failure

TABLE = "t" + keyed.READINGS
WHOLE, ONCE = "versions_are_made_of_whole_writes", "keyed_writes_count_once"
TWICE, UNCOMMITTED = "no_version_has_a_key_twice", "uncommitted_writes_never_appear"
ANSWERS, ERRORS = "keyed_answers_are_one_version", "keyed_errors_are_as_documented"
PUT_BACK, SHARED = "resent_lines_put_back_deleted_points", "appends_share_no_version_with_rewrites"
FIRST = Row(1, 1)


class Case(unittest.TestCase):
    """Version N is committed at second 10 N. Version 1 has the keys 1 and 2, and the rows of each are spelt out."""

    history = 1_000

    def setUp(self):
        self.ops, self.held = [], {}
        self.versions = [Version(TABLE, 0)]
        self.first = self.write("rows", Step("replace", [1, 2], 1, "ab"), attempts=[self.told(2)])
        self.commit({1: FIRST, 2: FIRST})

    def answered(self, status=200, code=None):
        """An attempt that spans the next version."""
        second = 10 * len(self.versions)
        return Attempt(0, second - 1, second + 1, status, error=code and {"code": code, "message": "m"})

    def told(self, count, version=None):
        attempt = self.answered()
        attempt.version, attempt.count = version or len(self.versions), count
        return attempt

    def write(self, how, *steps, attempts=None, **more):
        op = Op("write", TABLE, how, f"key-{len(self.ops)}", steps=list(steps), **more)
        op.attempts = attempts or [self.answered()]
        self.ops.append(op)
        return op

    def commit(self, rows, **more):
        """A key may be given None, or a list of rows."""
        change, number = Counter(), len(self.versions)
        for key, new in rows.items():
            change.subtract((key, *row) for row in self.held.get(key, []))
            self.held[key] = new if isinstance(new, list) else [new] if new else []
            change.update((key, *row) for row in self.held[key])
        more.setdefault("rewrites", any(copies < 0 for copies in change.values()))
        changes = [(list(row), copies) for row, copies in change.items() if copies]
        self.versions.append(Version(TABLE, number, rows=changes, committed=10 * number, **more))

    def read(self, how=""):
        number = len(self.versions) - 1
        rows = [[key, *row] for key, rows in self.held.items() for row in rows]
        self.ops.append(Op("query", TABLE, how, attempts=[Attempt(0, 10 * number + 2, 10 * number + 3, 200, number)]))
        self.ops[-1].attempts[0].rows = rows
        return self.ops[-1].attempts[0]

    def fails(self, *names):
        record = Record(versions=self.versions, trials=[Trial(keyed.TRIAL, "", {"history": self.history}, self.ops)])
        model = Model(record)
        checks = set(keyed_checks.CHECKS) - {keyed_checks.the_keyed_writes_prove_something}
        self.assertEqual({check.__name__ for check in checks if list(check(record, model))}, set(names))

    def passes(self):
        self.fails()


class Keys(Case):
    def replace(self):
        self.write("rows", Step("replace", [2, 3], 2, "a"), attempts=[self.told(2)])

    def test_the_later_rows_replace_whole_rows(self):
        self.replace()
        self.commit({2: Row(2), 3: Row(2)})
        self.read()
        self.read(keyed.BY_DELTA)
        self.passes()

    def test_the_old_row_stays_beside_the_new(self):
        self.replace()
        self.commit({2: [FIRST, Row(2)], 3: Row(2)})
        self.fails(TWICE)

    def test_the_earlier_row_wins(self):
        self.replace()
        self.commit({3: Row(2)})
        self.fails(WHOLE, ONCE)

    def test_rows_are_merged_as_if_they_were_lines(self):
        self.replace()
        self.commit({2: Row(2, 1), 3: Row(2)})
        self.fails(WHOLE, ONCE)

    def test_the_first_of_one_body_wins(self):
        self.write("rows", Step("replace", [3], 2, "a"), Step("replace", [3], 3, "a"), attempts=[self.told(2)])
        self.commit({3: Row(2)})
        self.fails(WHOLE, ONCE)

    def test_a_resent_batch_undoes_a_correction(self):
        self.replace()
        self.commit({2: Row(2), 3: Row(2)})
        self.first.attempts.append(self.told(2, version=1))
        self.commit({2: FIRST})
        self.fails(WHOLE)

    def test_a_resent_batch_is_told_another_version(self):
        self.first.attempts.append(self.told(2))
        self.commit({})
        self.fails(ONCE)

    def test_an_insert_replaces_a_row(self):
        self.write("insert", Step("insert", [2], 2, "a"), attempts=[self.told(1)])
        self.commit({2: Row(2)})
        self.fails(WHOLE, ONCE)

    def test_an_insert_is_refused_only_for_a_key_that_is_there(self):
        op = self.write("insert", Step("insert", [2, 3], 2, "a"), attempts=[self.answered(409, "conflict")])
        self.passes()
        op.steps = [Step("insert", [3, 4], 2, "a")]
        self.fails(ERRORS)

    def test_do_nothing_counts_a_row_that_it_left(self):
        op = self.write("ignore", Step("ignore", [2, 3], 2, "a"), attempts=[self.told(1)])
        self.commit({3: Row(2)})
        self.passes()
        op.attempts[0].count = 2
        self.fails(ONCE)

    def test_a_merge_brings_back_an_old_row(self):
        self.replace()
        self.commit({2: Row(2), 3: Row(2)})
        self.commit({2: FIRST}, compacts=True)
        self.fails(WHOLE)

    def test_a_version_with_too_many_possible_orders_fails_and_is_not_searched_for_ever(self):
        for stamp in range(2, 40):
            self.write("rows", Step("replace", [1], stamp, "a"), attempts=[self.told(1)])
        self.commit({1: Row(39)})
        with patch("checker.keyed_history._MOST_ORDERS", 100):
            record = Record(versions=self.versions, trials=[Trial(keyed.TRIAL, "", ops=self.ops)])
            violations = list(keyed_checks.versions_are_made_of_whole_writes(record, Model(record)))
        self.assertIn(f"{TABLE} v2 has too many possible writes to be judged", violations)

    def test_a_write_never_gets_an_outcome(self):
        self.write("rows", Step("replace", [3], 2, "a"), attempts=[failure(15, 503, 1)])
        self.fails(ERRORS)


class SetBack(Case):
    """Version 2 changes no row, though a write of new values is told of it."""

    def setUp(self):
        super().setUp()
        self.write("rows", Step("replace", [1, 2], 2, "ab"), attempts=[self.told(2)])
        self.cover = self.write("rows", Step("replace", [1, 2], 1, "ab"), attempts=[self.told(2)])
        self.commit({}, requests=2)

    def test_another_write_of_the_version_sets_every_row_back(self):
        self.passes()

    def test_it_sets_only_one_row_back(self):
        self.cover.steps, self.cover.attempts[0].count = [Step("replace", [1], 1, "ab")], 1
        self.fails(ONCE)

    def test_lines_must_set_every_field_back(self):
        self.cover.how, self.cover.attempts = "lines", [Attempt(0, 19, 21, 200)]
        self.cover.steps = [Step("merge", [1, 2], 1, "ab")]
        self.passes()
        self.cover.steps = [Step("merge", [1, 2], 1, "a")]
        self.fails(ONCE)

    def test_it_is_told_another_version(self):
        self.cover.attempts = [self.told(2)]
        self.commit({})
        self.fails(ONCE)

    def test_it_is_a_resend_under_the_same_key(self):
        self.cover.key, self.cover.attempts[0].version = self.first.key, 1
        self.fails(ONCE)

    def test_it_is_not_acknowledged(self):
        self.cover.attempts = [Attempt(0, 19, 21, None)]
        self.fails(ONCE, ERRORS)

    def test_it_is_needed_for_the_version_before(self):
        self.ops.remove(self.first)
        self.cover.how, self.cover.attempts = "lines", [Attempt(0, 9, 21, 200)]
        self.cover.steps = [Step("merge", [1, 2], 1, "ab")]
        self.fails(ONCE)

    def test_it_would_have_to_set_back_writes_of_two_versions(self):
        self.cover.how, self.cover.attempts = "lines", [Attempt(0, 19, 31, 200)]
        self.cover.steps = [Step("merge", [1, 2], 1, "ab")]
        self.write("rows", Step("replace", [1, 2], 3, "ab"), attempts=[self.told(2)])
        self.commit({}, requests=2)
        self.fails(ONCE)

    def test_the_version_decides_only_one_request(self):
        self.versions[2].requests = 1
        self.fails(ONCE)


class Lines(Case):
    def setUp(self):
        super().setUp()
        self.lines = self.write("lines", Step("merge", [2, 3], 2, "a"))
        self.commit({2: Row(2, 1), 3: Row(2)})

    def correct_and_delete(self):
        self.write("lines", Step("merge", [2], 3, "a"))
        self.commit({2: Row(3, 1)})
        self.write("delete", Step("delete", [3], 4), attempts=[self.told(1)])
        self.commit({3: None})
        self.lines.attempts.append(self.answered())

    def test_a_line_clears_a_field_that_it_lacks(self):
        self.write("lines", Step("merge", [1], 3, "a"))
        self.commit({1: Row(3)})
        self.fails(WHOLE)

    def test_an_exact_resend_puts_back_and_undoes_nothing(self):
        self.correct_and_delete()
        self.commit({3: Row(2)})
        self.passes()

    def test_an_exact_resend_undoes_a_correction(self):
        self.correct_and_delete()
        self.commit({2: Row(2, 1), 3: Row(2)})
        self.fails(WHOLE)

    def test_an_exact_resend_leaves_a_point_deleted(self):
        self.correct_and_delete()
        self.fails(PUT_BACK)

    def test_halves_of_stored_lines_change_nothing(self):
        self.write("lines", Step("merge", [3], 2, "a"))
        self.passes()
        self.commit({3: [Row(2), Row(2)]})
        self.fails(TWICE, WHOLE)

    def test_a_correction_is_acknowledged_before_it_can_be_seen(self):
        op = self.write("lines", Step("merge", [2], 3, "a"))
        self.commit({2: Row(3, 1)})
        self.passes()
        op.attempts[0].sent, op.attempts[0].done = 23, 24
        self.fails(WHOLE)

    def test_racing_lines_may_share_a_version_in_which_one_hides_the_other(self):
        self.write("lines", Step("merge", [4], 3, "a"))
        self.write("lines", Step("merge", [4], 4, "ab"))
        self.commit({4: Row(4, 4)})
        self.passes()

    def test_a_late_half_may_set_a_value_back_within_one_version(self):
        self.write("lines", Step("merge", [3, 4], 3, "a"))
        self.write("lines", Step("merge", [3], 2, "a"))
        self.commit({4: Row(3)})
        self.passes()

    def test_lines_of_unknown_outcome_may_land_late_but_only_once(self):
        self.write("overtaken lines", Step("merge", [2], 3, "a"), attempts=[self.answered(None)])
        for stamp in 4, 5:
            self.write("lines", Step("merge", [2], stamp, "a"))
            self.commit({2: Row(stamp, 1)})
            self.passes()
            self.commit({2: Row(3, 1)})
        self.fails(ONCE)


class PutBackInPart(Case):
    """Two requests gave point 3 a field each. It was deleted, and the first has come again and put back its own."""

    def setUp(self):
        super().setUp()
        self.one = self.write("lines", Step("merge", [3], 2, "a"))
        self.commit({3: Row(2)})
        self.other = self.write("lines", Step("merge", [3], 3, "b"))
        self.commit({3: Row(2, 3)})
        self.delete(3)
        self.resend(self.one)
        self.commit({3: Row(2)})

    def delete(self, key):
        self.write("delete", Step("delete", [key], 90 + len(self.ops)), attempts=[self.told(1)])
        self.commit({key: None}, operation="DELETE")

    def resend(self, op):
        op.attempts.append(self.answered())

    def replace(self, key, stamp):
        self.write("rows", Step("replace", [key], stamp, "a"), attempts=[self.told(1)])
        self.commit({key: Row(stamp)})

    def restore(self, target, rows):
        self.ops.append(Op("alter", TABLE, keyed.RESTORE, as_of=target, attempts=[self.told(0)]))
        self.commit(rows, operation="RESTORE")

    def test_the_second_fills_its_field(self):
        self.resend(self.other)
        self.commit({3: Row(2, 3)})
        self.passes()

    def test_the_second_is_acknowledged_and_fills_nothing(self):
        self.resend(self.other)
        self.fails(PUT_BACK)

    def test_a_deletion_that_is_beyond_the_history_need_not_be_found(self):
        self.resend(self.other)
        self.history = 10
        self.passes()

    def test_a_deletion_is_missed_because_it_shared_its_version_with_an_update(self):
        self.versions[4].operation = "UPDATE"
        self.resend(self.other)
        self.fails(PUT_BACK)

    def test_only_the_last_512_versions_need_be_searched(self):
        self.history = 10_000
        for stamp in range(10, 520):
            self.replace(1, stamp)
        self.resend(self.other)
        self.versions.append(Version(TABLE, len(self.versions), committed=10 * len(self.versions) + 9))
        self.fails(PUT_BACK)
        self.other.attempts.pop()
        self.resend(self.other)
        self.passes()

    def test_a_restore_that_leaves_the_deletion_is_no_excuse(self):
        self.replace(1, 10)
        self.restore(5, {1: FIRST})
        self.resend(self.other)
        self.fails(PUT_BACK)

    def test_a_restore_that_undoes_the_deletion_may_leave_half_a_point(self):
        self.restore(2, {})
        self.resend(self.other)
        self.passes()

    def test_a_restore_of_another_point_is_no_excuse_for_filling_a_null(self):
        self.resend(self.other)
        self.commit({3: Row(2, 3)})
        self.replace(3, 4)
        self.replace(1, 10)
        self.restore(7, {1: FIRST})
        self.resend(self.other)
        self.passes()
        self.commit({3: Row(4, 3)})
        self.fails(WHOLE)

    def test_a_field_is_filled_though_its_lines_have_not_come_again(self):
        self.commit({3: Row(2, 3)})
        self.fails(WHOLE)

    def test_a_first_attempt_puts_nothing_back_before_the_second_is_sent(self):
        self.other.attempts[0].done = 61
        self.commit({3: Row(2, 3)})
        self.read()
        self.resend(self.other)
        self.fails(ONCE)

    def test_the_second_takes_away_the_field_of_the_first(self):
        self.resend(self.other)
        self.commit({3: Row(None, 3)})
        self.fails(WHOLE)

    def test_the_second_undoes_a_value_that_came_after_the_deletion(self):
        self.write("lines", Step("merge", [3], 4, "b"))
        self.commit({3: Row(2, 4)})
        self.resend(self.other)
        self.passes()
        self.commit({3: Row(2, 3)})
        self.fails(WHOLE)

    def test_a_whole_row_that_came_after_the_deletion_may_keep_its_null(self):
        self.replace(3, 4)
        self.resend(self.other)
        self.passes()

    def test_a_null_is_filled_in_a_point_that_was_never_deleted(self):
        lines = self.write("lines", Step("merge", [4], 4, "b"))
        self.commit({4: Row(None, 4)})
        self.replace(4, 5)
        self.resend(lines)
        self.passes()
        self.commit({4: Row(5, 4)})
        self.fails(WHOLE)

    def test_a_point_that_had_yet_to_be_made_does_not_count_as_deleted(self):
        sent = self.answered()
        self.replace(5, 5)
        self.write("rows", Step("replace", [4], 4, "b"), attempts=[self.told(1)])
        self.commit({4: Row(None, 4)})
        self.write("rows", Step("replace", [4], 6, "a"), attempts=[self.told(1)])
        sent.done = self.answered().done
        lines = self.write("lines", Step("merge", [4], 7, "b"), attempts=[sent])
        self.commit({4: Row(6)})
        self.read()
        self.resend(lines)
        self.passes()
        self.commit({4: Row(6, 7)})
        self.fails(WHOLE)

    def test_of_two_lines_that_fill_one_field_the_later_wins(self):
        self.other.steps.append(Step("merge", [3], 4, "b"))
        self.versions[3].rows[1] = ([3, *Row(2, 4)], 1)
        self.versions[4].rows[0] = ([3, *Row(2, 4)], -1)
        self.resend(self.other)
        self.commit({3: Row(2, 4)})
        self.passes()
        self.versions[-1].rows[1] = ([3, *Row(2, 3)], 1)
        self.fails(WHOLE)

    def test_a_null_that_corrects_a_point_which_was_put_back_is_filled_again(self):
        self.resend(self.other)
        self.commit({3: Row(2, 3)})
        self.replace(3, 4)
        self.resend(self.other)
        self.passes()
        self.commit({3: Row(4, 3)})
        self.fails(WHOLE)

    def test_so_is_one_that_64_removals_have_followed(self):
        self.resend(self.other)
        self.commit({3: Row(2, 3)})
        self.replace(3, 4)
        for stamp in range(10, 74):
            self.replace(1, stamp)
        self.resend(self.other)
        self.commit({3: Row(4, 3)})
        self.fails(WHOLE)


class PutBackBesideADeletion(Case):
    """The points 3 and 4 came together, and 3 has been deleted."""

    def setUp(self):
        super().setUp()
        self.lines = self.write("lines", Step("merge", [3, 4], 2, "a"), Step("merge", [3], 3, "b"))
        self.commit({3: Row(2, 3), 4: Row(2)})
        self.write("delete", Step("delete", [3], 4), attempts=[self.told(1)])
        self.commit({3: None}, operation="DELETE")

    def resend_and_delete(self, sent):
        self.lines.attempts.append(Attempt(0, sent, 51, 200))
        self.write("delete", Step("delete", [4], 5), attempts=[self.told(1)])
        self.commit({4: None})

    def test_a_point_that_is_deleted_while_they_are_on_their_way_may_stay_so_or_not(self):
        self.resend_and_delete(sent=35)
        self.commit({3: Row(2, 3)})
        self.passes()
        self.versions[-1].rows.append(([4, *Row(2)], 1))
        self.passes()

    def test_one_that_was_deleted_before_they_were_sent_stays_so(self):
        self.resend_and_delete(sent=45)
        self.commit({3: Row(2, 3)})
        self.fails(WHOLE, PUT_BACK)

    def test_a_missing_point_comes_back_with_the_field_of_only_one_line(self):
        self.lines.attempts.append(self.answered())
        self.commit({3: Row(2)})
        self.fails(WHOLE, PUT_BACK)


class Counters(Case):
    def setUp(self):
        super().setUp()
        self.upsert = self.write("upsert", Step("upsert", [2, 3], 2), attempts=[self.told(2)])
        self.commit({2: Row(1, 1, 1, "/2"), 3: Row(n=1, trail="/2")})

    def test_racing_updates_all_count(self):
        self.write("update", Step("update", [3, 4], 3), attempts=[self.told(1)])
        self.commit({3: Row(n=2, trail="/2/3")})
        self.passes()

    def test_an_update_loses_the_one_before(self):
        self.write("update", Step("update", [3], 3), attempts=[self.told(1)])
        self.commit({3: Row(n=1, trail="/3")})
        self.fails(WHOLE, ONCE)

    def test_a_resent_id_raises_again(self):
        self.upsert.attempts.append(self.told(2, version=2))
        self.commit({2: Row(1, 1, 2, "/2/2"), 3: Row(n=2, trail="/2/2")})
        self.fails(WHOLE)

    def test_an_update_may_miss_only_a_row_that_came_after_it_was_sent(self):
        op = self.write("update", Step("update", [1, 3], 3), attempts=[self.told(1)])
        self.commit({1: Row(1, 1, 1, "/3")})
        self.fails(WHOLE, ONCE)
        op.attempts[0].sent = 15
        self.passes()


class Transactions(Case):
    def transact(self, ending, attempt=None):
        steps = Step("delete", [1], 2), Step("insert", [3], 3, "a"), Step("update", [2, 3], 4)
        return self.write(ending, *steps, attempts=[attempt or self.answered()], by_postgres=True)

    def commit_all(self):
        self.commit({1: None, 2: Row(1, 1, 1, "/4"), 3: Row(3, None, 1, "/4")})

    def test_all_its_writes_are_in_one_version(self):
        self.transact("commit")
        self.commit_all()
        self.passes()

    def test_after_a_broken_connection_it_is_all_or_nothing(self):
        self.transact("commit", self.answered(None))
        self.passes()
        self.commit({1: None})
        self.fails(WHOLE)

    def test_it_does_not_see_its_own_insert(self):
        self.transact("commit")
        self.commit({1: None, 2: Row(1, 1, 1, "/4"), 3: Row(3)})
        self.fails(WHOLE, ONCE)

    def test_its_commit_is_lost(self):
        self.transact("commit")
        self.fails(ONCE)

    def test_it_appears_without_a_commit(self):
        for ending in "rollback", "hang-up", "error", "savepoint":
            with self.subTest(ending):
                self.setUp()
                self.transact(ending)
                self.passes()
                self.commit_all()
                self.fails(WHOLE, UNCOMMITTED)

    def test_40001_needs_another_writer_of_the_same_rows(self):
        self.transact("commit", self.answered(400, "40001"))
        self.fails(ERRORS)
        self.write("lines", Step("merge", [2], 5, "a"))
        self.commit({2: Row(5, 1)})
        self.passes()


class Answers(Case):
    def test_a_reader_gets_a_key_twice(self):
        for reader in "", keyed.BY_DELTA:
            with self.subTest(reader):
                self.setUp()
                self.read(reader).rows.append([1, *FIRST])
                self.fails(TWICE)

    def test_a_query_sees_an_open_transaction(self):
        self.read().rows.append([3, *Row(2)])
        self.fails(ANSWERS)

    def test_a_query_reads_an_old_version(self):
        answer = self.read()
        answer.version, answer.rows = 0, []
        self.fails(ANSWERS, WHOLE, ONCE)


class SharedVersions(Case):
    def test_new_keys_share_a_version_with_a_correction(self):
        self.write("lines", Step("merge", [3], 2, "a"))
        self.write("lines", Step("merge", [2], 3, "a"))
        self.commit({2: Row(3, 1), 3: Row(2)})
        self.fails(SHARED)

    def test_a_write_that_corrects_another_of_its_version_is_no_append(self):
        self.write("lines", Step("merge", [2, 3], 2, "a"))
        self.write("lines", Step("merge", [3], 3, "a"))
        self.commit({2: Row(2, 1), 3: Row(3)})
        self.passes()

    def test_a_batch_shares_a_version_with_a_delete(self):
        history = History()
        history.versions[3].rewrites = True
        check = keyed_checks.appends_share_no_version_with_rewrites
        self.assertFalse(list(check(history.record, Model(history.record))))
        history.versions[3].change.append(history.versions[2].change.pop())
        self.assertTrue(list(check(history.record, Model(history.record))))


class Coverage(Case):
    def test_every_run_is_judged_by_these_checks(self):
        self.assertLessEqual(set(keyed_checks.CHECKS), set(GUEST_CHECKS))

    def test_a_run_without_points_proves_too_little(self):
        record = Record(versions=self.versions, trials=[Trial(keyed.TRIAL, "", ops=self.ops)])
        self.assertIn("the run had no points", keyed_checks.the_keyed_writes_prove_something(record, Model(record)))


class Observer(unittest.TestCase):
    def test_it_follows_rows_and_notices_one_under_the_wrong_key(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory())) / TABLE
        (folder / "_delta_log").mkdir(parents=True)
        sensor, time, _ = keyed.place(TABLE, 5)
        for number, (key, stamp) in enumerate([(5, 1), (5, 2), (6, 2)]):
            row = {"sensor": sensor, "ts": time, "k": key, **Row(stamp)._asdict()}
            pyarrow.parquet.write_table(pa.Table.from_pylist([row]), folder / str(number))
            removal = f'\n{{"remove": {{"path": "{number - 1}"}}}}' if number else ""
            (folder / "_delta_log" / f"{number:020}.json").write_text(f'{{"add": {{"path": "{number}"}}}}{removal}')
        first, second, third = Ledger(folder, 0).news()
        self.assertEqual(second.rows, [([5, *Row(1)], -1), ([5, *Row(2)], 1)])
        self.assertEqual([first.rewrites, second.rewrites], [False, True])
        self.assertEqual([len(version.damage) for version in (first, second, third)], [0, 0, 1])
