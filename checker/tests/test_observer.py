"""The observer reads what a version did from its files, and not from what it says of itself."""

from __future__ import annotations

import json
import tempfile
import unittest
from pathlib import Path
from typing import Any

import pyarrow.parquet

from checker import rows
from checker.observer import Ledger, View, receipts_of_other_tables, request_from
from checker.record import Version

from .history import put


def add(path: str) -> dict[str, Any]:
    return {"add": {"path": path}}


def remove(path: str, **details: bool) -> dict[str, Any]:
    return {"remove": {"path": path, **details}}


class Observer(unittest.TestCase):
    def setUp(self) -> None:
        self.table = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.table / "_delta_log").mkdir()
        pyarrow.parquet.write_table(rows.generate([1, 2], [3, 4]), self.table / "old")
        pyarrow.parquet.write_table(rows.generate([1, 2], [3, 3]), self.table / "new")

    def follow(self, *log: list[dict[str, Any]]) -> list[Version]:
        for number, actions in enumerate(log):
            (self.table / "_delta_log" / f"{number:020}.json").write_text("\n".join(map(json.dumps, actions)))
        return list(Ledger(self.table, 0).news())

    def test_a_rewrite_that_loses_a_row_and_names_files_that_are_not_there(self) -> None:
        versions = self.follow([add("old")], [add("new"), remove("old")], [remove("old"), add("missing")])
        self.assertEqual([version.change for version in versions], [[(1, 3), (2, 4)], [(2, -1)], []])
        self.assertEqual([len(version.damage) for version in versions], [0, 0, 2])

    def test_a_compaction_is_known_by_its_removals_and_not_by_its_label(self) -> None:
        def label(operation: str) -> dict[str, Any]:
            return {"commitInfo": {"operation": operation, "apiary": {"carrier": "a", "receipts": []}}}

        versions = self.follow(
            [label("OPTIMIZE"), add("old"), add("new")],
            [label("WRITE"), remove("old", dataChange=False), remove("new", dataChange=True), add("old")],
            [label("DELETE"), remove("old", dataChange=True)],
        )
        self.assertEqual([version.compacts for version in versions], [False, True, False])

    def test_a_fence_in_a_lane_is_known_though_compressed(self) -> None:
        (self.table / "lanes").mkdir()
        with_checksum = bytes.fromhex(
            "5a2a4d18040000005646cc8928b52ffd24282d0100e8202009092009092020090909200920202009202009"
            "2266656e6365220a02002e42e050968728006d"
        )
        for data in b'"fence"', pyarrow.compress(b'"fence"\n', "zstd", asbytes=True), with_checksum:
            (self.table / "lanes/z-1").write_bytes(data)
            store = {"sent_us": 0, "answered_us": 1}
            entry = {"verb": "PUT", "key": "lanes/z-1", "node": 0, "bytes_up": len(data), "store": store}
            self.assertEqual(request_from(self.table, entry).body, "fence")

    def test_receipts_of_other_tables_are_read_wherever_their_ledgers_stand(self) -> None:
        info = {"operation": "WRITE", "apiary": {"carrier": "a", "receipts": [{"node": "z", "slot": 3}]}}
        sound, followed, harmed = Version("mended", 1_000_007), Version("checked_side", 1), Version("mended", 2)
        for version in sound, followed, harmed:
            (self.table / version.key).parent.mkdir(parents=True, exist_ok=True)
            (self.table / version.key).write_text(json.dumps({"commitInfo": info})[version is harmed :])
        won = [put(version.key, 0) for version in (sound, sound, followed, harmed, Version("mended", 3))]
        found = receipts_of_other_tables(View(None, self.table, "checked", 0), won, set())
        self.assertEqual([(version.key, version.tickets) for version in found], [(sound.key, [("z", 3)])])
