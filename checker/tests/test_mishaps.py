"""A run ends in a verdict though the checker itself fails, and that verdict is a failure."""

import contextlib
import io
import itertools
import tempfile
import unittest
from concurrent.futures import Future
from pathlib import Path
from unittest.mock import MagicMock, patch

from checker import damage, report
from checker.faults import Nemesis
from checker.mishaps import Mishaps
from checker.record import save
from checker.run import at_work
from checker.settings import Settings
from checker.stage import Stage
from checker.swarm import Swarm

from .history import History

SETTINGS = Settings(8, 60, 0, 10, 1, 4, 30, "t", False)


class Case(unittest.TestCase):
    def setUp(self):
        self.printed = self.enterContext(contextlib.redirect_stdout(io.StringIO()))
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))


class Running(Case):
    def test_faults_go_on_after_an_order_that_the_lab_never_answers(self):
        self.enterContext(patch("checker.faults.time.sleep"))
        lab = MagicMock(harmed=set(), nodes=[], mishaps=Mishaps())
        lab.now.side_effect = itertools.count(step=0.1).__next__
        lab.set_profile.side_effect = itertools.chain([TimeoutError("timed out")], itertools.repeat(None))
        lab.stopped.return_value = set()
        nemesis = Nemesis(lab, SETTINGS)
        nemesis.choose({}, ["hostile-store"], ())
        nemesis._deal = lambda: iter([("hostile-store", False)] * 3)
        nemesis.run()
        self.assertEqual(lab.mishaps, ["the fault hostile-store: TimeoutError('timed out')"])
        self.assertEqual(len(nemesis.faults), 3)

    def test_the_audit_follows_though_a_client_has_broken_down(self):
        stage, client = Stage(Swarm(self.folder, [], None), SETTINGS), Future()
        client.set_exception(KeyError("version"))
        with at_work(stage, [client]):
            pass
        self.assertEqual(stage.swarm.mishaps, ["a client: KeyError('version')"])

    def test_clients_are_stopped_before_a_broken_run_is_saved(self):
        stage = Stage(Swarm(self.folder, [], None), SETTINGS)
        with self.assertRaises(TimeoutError), at_work(stage, []):
            raise TimeoutError
        self.assertTrue(stage.stop.is_set())

    def test_hints_are_found_without_a_look_at_the_tasks(self):
        hints = ["hints/t/head", "jobs/a/1/manifests/0", "jobs/a/note", "tables/t/_delta_log/_last_checkpoint"]
        for key in *hints, "jobs/a/1/tasks/0.0/0", "jobs/a/1/out/0.0.a/try-1/0", "jobs/a/job", "tables/tasks/data/a":
            (self.folder / key).parent.mkdir(parents=True, exist_ok=True)
            (self.folder / key).touch()
        self.assertEqual(damage.recomputable_keys(self.folder), hints)
        self.assertEqual(list(filter(damage.is_recomputable, damage.keys(self.folder))), hints)


class Judging(Case):
    def setUp(self):
        super().setUp()
        self.enterContext(patch("checker.report.gc"))
        record = History().record
        for name in "ops", "faults", "versions", "requests", "trials":
            save(self.folder, name, getattr(record, name))

    def violations(self):
        is_clean = report.judge(self.folder)
        lines = (self.folder / "violations.txt").read_text().splitlines()
        self.assertEqual(is_clean, not lines)
        self.assertIn("ok   acknowledged_writes_survive", self.printed.getvalue())
        return lines

    def test_a_mishap_fails_a_run_that_is_otherwise_clean(self):
        self.assertEqual(self.violations(), [])
        save(self.folder, "mishaps", ["the run: TimeoutError()"])
        self.assertEqual(self.violations(), ["the_checker_itself_works: the run: TimeoutError()"])

    def test_a_check_that_breaks_down_has_failed_and_stops_no_other(self):
        def broken(*_):
            yield "found first"
            raise KeyError(7)

        with patch("checker.report.LAB_CHECKS", [broken, *report.LAB_CHECKS]):
            self.assertEqual(self.violations(), ["broken: found first", "broken: broken: KeyError(7)"])
