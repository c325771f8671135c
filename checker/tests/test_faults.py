"""A full run deals harder faults than others do, and checks the bucket before any repair."""

from __future__ import annotations

import itertools
import tempfile
import unittest
from collections import Counter
from datetime import UTC, datetime
from pathlib import Path
from unittest.mock import MagicMock, patch

from checker.faults import Nemesis
from checker.record import Command
from checker.run import check_bucket
from checker.settings import Settings
from checker.stage import Stage
from checker.swarm import Node


class Dealing(unittest.TestCase):
    def setUp(self) -> None:
        self.sleep = self.enterContext(patch("checker.faults.time.sleep"))
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def nemesis(self, full: bool) -> Nemesis:
        self.settings = Settings(8, 60, 0, 10, 1, 4, 30, "t", False, full=full)
        self.lab = lab = MagicMock(harmed=set(), with_clocks={1})
        lab.nodes = [Node(n, "", f"shed-{n % 4}") for n in range(8)]
        lab.now.side_effect = itertools.count().__next__
        lab.stopped.return_value = set()
        lab.order.return_value = []
        lab.disk.side_effect = lambda node: self.folder / str(node.index) / "cache"
        lab.command.side_effect = lambda name, *_: Command(name, 0, "")
        return Nemesis(lab, self.settings)

    def test_a_full_run_checks_the_bucket_before_it_is_repaired(self) -> None:
        for full, expected in (True, ["check", "repair", "check"]), (False, ["repair", "check"]):
            nemesis = self.nemesis(full)
            nemesis.damaged.append("hints/t/head")
            check_bucket(stage := Stage(self.lab, self.settings), self.lab, nemesis)
            self.assertEqual([call.args[1] for call in self.lab.command.call_args_list], expected)
            self.assertEqual(len(stage.trials[0].commands), len(expected))

    def test_every_stall_of_a_full_run_is_long_enough_to_be_judged(self) -> None:
        for full, expected in (True, {45}), (False, {10, 45}):
            nemesis = self.nemesis(full)
            for _ in range(30):
                nemesis.strike("disk-stalled")
            self.assertEqual({fault.details["stalled_for"] for fault in nemesis.faults}, expected)

    def test_a_full_run_sets_clocks_just_within_what_the_store_accepts(self) -> None:
        for full, expected in (True, {-14, 14}), (False, set()):
            nemesis = self.nemesis(full)
            for _ in range(100):
                nemesis.strike("clock-jump")
            times = [datetime.fromisoformat(call.kwargs["time"]) for call in self.lab.order.call_args_list]
            minutes = {round((time - datetime.now(UTC)).total_seconds() / 60) for time in times}
            self.assertEqual(minutes & {-14, 14}, expected)

    def test_a_site_or_a_terminated_node_of_a_full_run_comes_back_with_any_disks(self) -> None:
        def write(text: bytes) -> None:
            for node in self.lab.nodes:
                self.lab.disk(node).mkdir(parents=True, exist_ok=True)
                (self.lab.disk(node) / "file").write_bytes(text)

        def fate(node: Node) -> str:
            file = self.lab.disk(node) / "file"
            return {b"before": "old", b"later": "same"}.get(file.read_bytes(), "corrupt") if file.exists() else "empty"

        self.sleep.side_effect = lambda _: write(b"later")
        for full, expected in (True, {"same", "old", "empty", "corrupt"}), (False, {"same"}):
            for kind, victims in ("site-killed", 2), ("terminate", 1):
                nemesis, fates = self.nemesis(full), [set() for _ in range(victims)]
                for _ in range(40):
                    write(b"before")
                    nemesis.strike(kind)
                    for seen, index in zip(fates, nemesis.faults[-1].nodes, strict=True):
                        seen.add(fate(self.lab.nodes[index]))
                self.assertEqual(fates, [expected] * victims, kind)

    def test_a_full_run_deals_some_kinds_more_than_once_in_a_round(self) -> None:
        kinds = ["pause", "aim-commit", "selective"]
        for full, expected in (True, [1, 2, 3]), (False, [1, 1, 1]):
            nemesis = self.nemesis(full)
            nemesis.choose({kind: ("nobody", lambda *_: None) for kind in kinds}, kinds, ())
            dealt = Counter(kind for kind, _ in itertools.islice(nemesis._deal(), 4 * sum(expected)))
            self.assertEqual([dealt[kind] / 4 for kind in kinds], expected)
