"""The tables whose rows are replaced in place: what a write to one means, and how it is spelt."""

from __future__ import annotations

import json
import re
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any, Literal, NamedTuple

import pyarrow as pa
import pyarrow.parquet

from .record import KEYED_TABLES, Op

TRIAL, MIXTURES = "keyed writes", "mixtures"
READINGS, COUNTERS, POINTS = (KEYED_TABLES + name for name in ("readings", "counters", "points"))
COLUMNS = "ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, k BIGINT, a BIGINT, b BIGINT, n BIGINT, trail VARCHAR"
PRIMARY_KEY = "PRIMARY KEY (sensor, ts)"  # The table of points has none: its lines are known by their tags and time.
SELECTED = ["k", "a", "b", "n", "trail"]
BY_DELTA, THROUGH_VIEW, RESTORE = "delta-rs", "through a view", "restore"
SPARE = re.compile(r"[xy](\d+)")  # A column that is given no value but its number.
_START = datetime(2026, 1, 1, tzinfo=UTC)
_SENSORS = 4

# replace: the rows endpoint. merge: lines. insert: a plain INSERT. ignore: DO NOTHING. upsert: DO UPDATE.
Verb = Literal["replace", "merge", "insert", "ignore", "upsert", "update", "delete"]


class Row(NamedTuple):
    """`a` and `b` hold the stamps of the writes that set them. `n` is a counter, and `trail` lists who raised it."""

    a: int | None = None
    b: int | None = None
    n: int | None = None
    trail: str | None = None

    @staticmethod
    def of(cells: Sequence[Any]) -> Row:
        a, b, n = (None if cell is None else int(cell) for cell in cells[:3])
        return Row(a, b, n, cells[3])

    def stamps(self) -> set[int]:
        raisers = {int(stamp) for stamp in (self.trail or "").split("/") if stamp}
        return raisers | {stamp for stamp in (self.a, self.b) if stamp is not None}


class Step(NamedTuple):
    """One statement, or one run of rows or lines. No other step has its stamp, unless it sends the same values."""

    verb: Verb
    keys: list[int]
    stamp: int
    fields: str = ""  # Which of `a` and `b` it sets.

    def values(self) -> dict[str, int]:
        return dict.fromkeys(self.fields, self.stamp)

    def applied_to(self, row: Row | None) -> Row | None:
        """What it makes of the row of one of its keys. None is no row."""
        old = row or Row()
        a, b = map(self.values().get, "ab")
        if self.verb == "delete" or (self.verb == "update" and row is None):
            return None
        if self.verb in ("update", "upsert"):
            return Row(old.a, old.b, (old.n or 0) + 1, f"{old.trail or ''}/{self.stamp}")
        if self.verb == "merge":
            return Row(a or old.a, b or old.b, old.n, old.trail)
        return old if self.verb == "ignore" and row is not None else Row(a, b)

    def would_fill(self, row: Row) -> bool:
        """The row lacks one of its values, and has no other in place of any."""
        return {getattr(row, name) for name in self.fields} - {self.stamp} == {None}


def steps_of(op: Op) -> list[Step]:
    return [Step(*step) for step in op.steps]


def place(table: str, key: int) -> tuple[str, datetime, int]:
    """The sensor, time and further nanoseconds that `k` stands for. Points come in pairs a nanosecond apart."""
    key, nanos = divmod(key, 2) if table.endswith(POINTS) else (key, 0)
    minutes, sensor = divmod(key, _SENSORS)
    return f"s{sensor}", _START + timedelta(minutes=minutes), nanos


def ndjson(table: str, steps: Iterable[Step]) -> bytes:
    def line(step: Step, key: int) -> str:
        sensor, time, _ = place(table, key)
        return json.dumps({"ts": time.isoformat(), "sensor": sensor, "k": key, **step.values()}) + "\n"

    return "".join(line(step, key) for step in steps for key in step.keys).encode()


def lines(table: str, steps: Iterable[Step]) -> bytes:
    def line(step: Step, key: int) -> str:
        sensor, time, nanos = place(table, key)
        fields = ",".join(f"{name}={value}i" for name, value in {"k": key, **step.values()}.items())
        return f"{table},sensor={sensor} {fields} {int(time.timestamp()) * 10**9 + nanos}\n"

    return "".join(line(step, key) for step in steps for key in step.keys).encode()


def statement(table: str, step: Step) -> str:
    among = f"k IN ({', '.join(map(str, step.keys))})"
    raises = f"n = coalesce({table}.n, 0) + 1, trail = concat({table}.trail, '/{step.stamp}')"
    if step.verb == "delete":
        return f"DELETE FROM {table} WHERE {among}"
    if step.verb == "update":
        return f"UPDATE {table} SET {raises} WHERE {among}"
    values = {"n": "1", "trail": f"'/{step.stamp}'"} if step.verb == "upsert" else step.values()

    def row(key: int) -> str:
        sensor, time, _ = place(table, key)
        return f"('{time:%Y-%m-%d %H:%M:%S}', '{sensor}', {key}, {', '.join(map(str, values.values()))})"

    on_conflict = {"ignore": " ON CONFLICT DO NOTHING", "upsert": f" ON CONFLICT (sensor, ts) DO UPDATE SET {raises}"}
    rows = ", ".join(map(row, step.keys))
    return f"INSERT INTO {table} (ts, sensor, k, {', '.join(values)}) VALUES {rows}{on_conflict.get(step.verb, '')}"


def changing_columns(schema: str) -> dict[str, str]:
    """Those of a Delta schema that some client may change, with their types."""
    columns = {column["name"]: column["type"] for column in json.loads(schema)["fields"]}
    return {name: kind for name, kind in columns.items() if name in ("n", "path") or SPARE.fullmatch(name)}


def read_file(table: str, path: Path) -> list[list[Any]]:
    """The `SELECTED` columns of a data file. Raises ValueError for a value that is not where it belongs."""
    with pyarrow.parquet.ParquetFile(path) as file:
        spares = list(filter(SPARE.fullmatch, file.schema_arrow.names))
        data = file.read(["sensor", "ts", *SELECTED, *spares], use_threads=False)
    for name in spares:
        if strays := set(data[name].unique().to_pylist()) - {None, int(name[1:])}:
            raise ValueError(f"the column {name} has the values {strays}")
    rows = list(map(list, zip(*(data[name].to_pylist() for name in SELECTED))))
    for row, sensor, micros in zip(rows, data["sensor"].to_pylist(), data["ts"].cast(pa.int64()).to_pylist()):
        if row[0] is None or (sensor, datetime.fromtimestamp(micros / 1e6, UTC)) != place(table, row[0])[:2]:
            raise ValueError(f"the row {row} has the sensor {sensor} and the time {micros}")
    return rows
