"""The analysts' rows and questions, and how their answers are judged."""

from __future__ import annotations

import unittest
from random import Random

import duckdb

from checker import analyses, probes, rows
from checker.model import Model
from checker.record import Attempt, Op, Trial, Version
from checker.report import the_run_proves_something

from .history import ok
from .test_checks import Case

READINGS, EVENTS = "t" + probes.READINGS, "t" + probes.EVENTS


class Rows(unittest.TestCase):
    def test_no_sensor_has_two_rows_at_one_time_and_values_have_every_oddity(self) -> None:
        days = len(probes.DAYS)
        with duckdb.connect() as database:
            database.register("r", probes.generate(range(40, 60), [probes.DAY_SIZE] * days + [1_500] * (20 - days)))
            (found,) = database.execute(
                "SELECT count(*) - count(DISTINCT (sensor, ts)), count(*) FILTER (value * 4 <> round(value * 4)), "
                "count(DISTINCT ts::DATE), min(value), bool_or(value IS NULL), bool_or(value = 0 AND signbit(value)) "
                "FROM r"
            ).fetchall()
        self.assertEqual(found, (0, 0, days, probes.ERROR_CODE, True, True))


class Answers(Case):
    def setUp(self) -> None:
        super().setUp()
        for table, batch, size, version in (READINGS, 6, 1_500, 1), (EVENTS, 12, 3, 1), (EVENTS, 18, 2, 2):
            if version == 1:
                self.record.ops.append(Op("create", table, attempts=[ok(0, 0)]))
            self.record.ops.append(Op("write", table, batch=batch, size=size, attempts=[ok(version, version, size)]))
            self.record.versions.append(Version(table, version, change=[(batch, size)]))

    def asked(self, second: float, events_version: int, pairs: int) -> Op:
        reply = Attempt(0, second, second + 0.1, 200, 1, rows=rows.canonical([[pairs]]), joined_version=events_version)
        sql = f"SELECT count(*) FROM {READINGS}, {EVENTS}"
        self.record.ops.append(op := Op("query", READINGS, sql=sql, joined=EVENTS, attempts=[reply]))
        return op

    def test_a_joined_table_is_read_at_the_version_that_is_named(self) -> None:
        self.asked(1.7, 1, 4_500)
        self.asked(3, 2, 7_500)
        self.passes()
        self.asked(3, 2, 4_500)
        self.caught_by("answers_are_one_version")

    def test_a_joined_table_is_stale(self) -> None:
        self.asked(3, 1, 4_500)
        self.assertEqual(self.failing(), {"queries_see_earlier_writes"})

    def test_a_joined_version_was_never_committed(self) -> None:
        self.asked(3, 9, 7_500)
        self.caught_by("answers_are_one_version")

    def test_only_a_rounded_answer_may_differ_and_only_in_its_last_digits(self) -> None:
        op = self.asked(3, 2, 7_500)
        op.attempts[0].rows = [[7_500 + 1e-9]]
        self.caught_by("answers_are_one_version")
        op.is_rounded = True
        self.passes()
        op.attempts[0].rows = [[7_500 + 1e-6]]
        self.caught_by("answers_are_one_version")

    def test_the_reference_of_every_question_runs(self) -> None:
        self.record.ops.append(Op("alter", READINGS, attempts=[ok(3, 2)]))
        model, names = Model(self.record), {"r": READINGS, "e": EVENTS, "span": "true"}
        for family in analyses.FAMILIES.values():
            for name, question in family(Random(1), True).items():
                with self.subTest(name):
                    model.answer(READINGS, 2, (question.reference or question.sql).format(**names), (EVENTS, 2))

    def test_the_scene_must_be_seen_to_use_histograms_and_partial_results(self) -> None:
        def gaps() -> str:
            return " ".join(the_run_proves_something(self.record, Model(self.record)))

        self.record.scene, self.record.trials = "analyses", [Trial("analyses", "")]
        self.assertIn("no answers from histograms", gaps())
        self.asked(3, 2, 7_500).ways = ["histograms"]
        self.assertNotIn("no answers from histograms", gaps())
        self.assertIn("no answers from partial results", gaps())
        self.assertIn("no reads of partial results", gaps())
