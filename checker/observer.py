"""Copies what the checks need out of the bucket before upkeep deletes it.

It runs in a process of its own, and reads the store's directory, so no fault touches it.
"""

from __future__ import annotations

import json
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from multiprocessing.synchronize import Event
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.parquet

from . import keyed
from .lab import order
from .record import BUNDLES, DERIVED, KEYED_TABLES, STORY_TABLES, Request, Version, save

_REJECTED_LINES = "apiary_rejected_lines"  # The nodes make this table, and it holds no batches.
_ALERTS = "apiary_alert_"  # An alert has a ledger, under its name with this before it.
_FENCE_BYTES = 128  # No ticket is so short.
_ZSTD = bytes.fromhex("28b52ffd")
_CHECKSUM = bytes.fromhex("5a2a4d18 04000000")  # The header of a skippable zstd frame of four bytes.
_WATCHES = {
    "puts": {"verb": "PUT"},
    "deletes": {"verb": "DELETE"},
    "summaries": {"verb": "GET", "key": "summaries/*/*"},
    "packs": {"verb": "GET", "key": "packs/*/*.parquet"},
    "key-index": {"verb": "GET", "key": "key-index/*/*"},
    "partials": {"verb": "GET", "key": "partials/*/*.parquet"},
}


class View(NamedTuple):
    control: str | None  # The lab's, if there is a proxy.
    prefix: Path
    table: str  # The names of all the run's tables begin so.
    began_at: float


class Ledger:
    """Follows one table, and works out from its data files what each version did to each batch."""

    def __init__(self, folder: Path, began_at: float) -> None:
        self._folder, self._began_at = folder, began_at
        self._next = 0
        self._live: dict[str, dict[int, int]] = {}

    def news(self) -> Iterator[Version]:
        while True:
            path = self._folder / "_delta_log" / f"{self._next:020}.json"
            try:
                text, modified = path.read_text(), path.stat().st_mtime
            except FileNotFoundError:
                return
            version = self._apply([json.loads(line) for line in text.splitlines()])
            version.committed = modified - self._began_at
            yield version
            self._next += 1

    def _apply(self, actions: list[dict[str, Any]]) -> Version:
        version = _receipts(self._folder.name, self._next, actions)
        change: Counter[int] = Counter()
        for action in sorted(actions, key=lambda action: "add" in action):
            if remove := action.get("remove"):
                version.rewrites = True
                version.compacts |= remove.get("dataChange") is False
                if remove["path"] not in self._live:
                    version.damage.append(f"removes {remove['path']}, which is not in the table")
                change.subtract(self._live.pop(remove["path"], {}))
            elif add := action.get("add"):
                # As in any Delta table, adding a path that is there already only replaces its entry.
                change.subtract(self._live.get(add["path"], {}))
                self._live[add["path"]] = self._tally(add["path"], version)
                change.update(self._live[add["path"]])
            elif "metaData" in action and KEYED_TABLES in version.table:
                version.columns = keyed.changing_columns(action["metaData"]["schemaString"])
        if KEYED_TABLES in version.table:
            version.rows = [(list(row), copies) for row, copies in change.items() if copies]
        else:
            version.change = sorted((batch, rows) for batch, rows in change.items() if rows)
        return version

    def _tally(self, path: str, version: Version) -> dict[int, int]:
        if STORY_TABLES in version.table or version.table == _REJECTED_LINES:
            return {}
        try:
            if KEYED_TABLES in version.table:
                return Counter(map(tuple, keyed.read_file(version.table, self._folder / path)))
            with pyarrow.parquet.ParquetFile(self._folder / path) as file:
                counts = file.read(["batch"], use_threads=False)["batch"].value_counts()
        except (OSError, ValueError, pa.ArrowException) as error:
            version.damage.append(f"adds {path}, which cannot be read: {error}")
            return {}
        return dict(zip(counts.field("values").to_pylist(), counts.field("counts").to_pylist()))


def _receipts(table: str, number: int, actions: list[dict[str, Any]]) -> Version:
    """A version, with what it says of tickets and fences."""
    version = Version(table, number)
    for action in actions:
        if info := action.get("commitInfo"):
            version.operation, version.carrier = info["operation"], info["apiary"]["carrier"]
            version.tickets = [(receipt["node"], receipt["slot"]) for receipt in info["apiary"]["receipts"]]
            version.requests = sum(len(receipt.get("outcomes", ())) for receipt in info["apiary"]["receipts"])
        elif "txn" in action and action["txn"]["appId"].startswith("apiary.fence."):
            version.fences.append(action["txn"]["appId"].removeprefix("apiary.fence."))
    return version


def receipts_of_other_tables(view: View, requests: list[Request], won: set[str]) -> Iterator[Version]:
    """A scene may damage its own tables, and a repair moves their ledgers, so each version is read as it is won.

    Only a slot's first winner counts; `won` has the slots that have had one.
    """
    ours = view.table, _ALERTS + view.table, _REJECTED_LINES
    for request in requests:
        match request.verb, request.key.split("/"):
            case "PUT", ["tables", table, "_delta_log", name] if not table.startswith(ours):
                with suppress(OSError, ValueError, LookupError):  # Harmed already, and so it excuses nothing.
                    if name.endswith(".json") and request.key not in won:
                        won.add(request.key)
                        actions = list(map(json.loads, (view.prefix / request.key).read_text().splitlines()))
                        yield _receipts(table, int(name.removesuffix(".json")), actions)


def begin(control: str) -> None:
    """Has the proxy keep its record from now on."""
    for name, requests in _WATCHES.items():
        order(control, "watch", name=name, requests=requests)


def observe(view: View, folder: Path, stop: Event) -> None:
    ledgers: dict[Path, Ledger] = {}
    won: set[str] = set()
    while True:
        last = stop.is_set()
        if view.control:
            entries = [entry for name in _WATCHES for entry in order(view.control, "drain", name=name)]
            requests = [request_from(view.prefix, entry) for entry in entries if _matters(entry)]
            save(folder, "requests", requests)
            save(folder, "receipts", receipts_of_other_tables(view, requests, won))
        tables = [table for start in ("", _ALERTS) for table in view.prefix.glob(f"tables/{start}{view.table}*")]
        tables.append(view.prefix / "tables" / _REJECTED_LINES)
        followed = [ledgers.setdefault(table, Ledger(table, view.began_at)) for table in tables]
        save(folder, "versions", (version for ledger in followed for version in ledger.news()))
        if last:
            return
        time.sleep(0.2)


def _matters(entry: dict[str, Any]) -> bool:
    took_effect = entry["store"] is not None and (entry["store"]["status"] or 0) // 100 == 2
    is_kept = entry["verb"] == "DELETE" or entry["if_absent"] or entry["key"].startswith((*DERIVED, BUNDLES))
    return took_effect and is_kept


def request_from(prefix: Path, entry: dict[str, Any]) -> Request:
    key, store = entry["key"], entry["store"]
    request = Request(entry["verb"], key, entry["node"], store["sent_us"], store["answered_us"])
    is_lane_fence = key.startswith("lanes/") and entry["bytes_up"] <= _FENCE_BYTES
    if request.verb == "PUT" and (key.startswith(("nodes/", "floors/")) or "/tasks/" in key or is_lane_fence):
        try:
            request.body = decoded((prefix / key).read_bytes())
        except (OSError, ValueError):
            pass  # Deleted already. The run's figures say how often.
    return request


def decoded(data: bytes) -> Any:
    if data.startswith(_CHECKSUM):
        data = data[len(_CHECKSUM) + 4 :]
    return json.loads(pa.input_stream(pa.py_buffer(data), "zstd").read() if data.startswith(_ZSTD) else data)
