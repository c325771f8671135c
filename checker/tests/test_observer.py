"""The observer reads what a version did from its files, and not from what it says of itself."""

from __future__ import annotations

import json
import tempfile
import unittest
from pathlib import Path

import pyarrow.parquet

from checker import rows
from checker.observer import Ledger


class Observer(unittest.TestCase):
    def test_a_rewrite_that_loses_a_row_and_names_files_that_are_not_there(self) -> None:
        table = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (table / "_delta_log").mkdir()
        pyarrow.parquet.write_table(rows.generate([1, 2], [3, 4]), table / "old")
        pyarrow.parquet.write_table(rows.generate([1, 2], [3, 3]), table / "new")
        log = [[("add", "old")], [("add", "new"), ("remove", "old")], [("remove", "old"), ("add", "missing")]]
        for number, actions in enumerate(log):
            text = "\n".join(json.dumps({action: {"path": path}}) for action, path in actions)
            (table / "_delta_log" / f"{number:020}.json").write_text(text)
        versions = list(Ledger(table).news())
        self.assertEqual([version.change for version in versions], [[(1, 3), (2, 4)], [(2, -1)], []])
        self.assertEqual([len(version.damage) for version in versions], [0, 0, 2])
