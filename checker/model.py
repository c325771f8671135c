"""What each table must hold at each version, going by what clients were told."""

from __future__ import annotations

import functools
from collections import Counter, defaultdict

import duckdb
import pyarrow as pa

from . import probes, rows
from .bucket import Bucket
from .record import Cell, Op, Record

_NEVER = 2**62


class Model:
    """The ledger is consulted only for what no client is told: a write's fate or version, and when it expired."""

    def __init__(self, record: Record) -> None:
        self.bucket = Bucket(record.requests)
        self.writes: dict[int, list[Op]] = defaultdict(list)  # All the ops that sent a batch.
        self.born: dict[int, int] = {}
        self.arrivals: dict[int, list[tuple[str, int, int]]] = defaultdict(list)  # (table, version, rows)
        self._deletes: dict[int, tuple[int, int]] = {}  # (version, rows)
        self._drops: dict[str, list[int]] = defaultdict(list)
        self._shapes: dict[str, list[tuple[int, bool]]] = defaultdict(list)  # (version, has the added column)
        self.expired: dict[int, int] = {}  # The version in which retention took a batch.
        self.committed = {(version.table, version.number): version.committed for version in record.versions}
        departures: dict[int, int] = {}
        for version in record.versions:
            for batch, change in version.change:
                if change > 0:
                    self.arrivals[batch].append((version.table, version.number, change))
                else:
                    departures.setdefault(batch, version.number)
        for op in record.ops:
            if op.is_told_no_version and op.batch is not None and self.arrivals[op.batch]:
                for ack in op.successes:  # From here on it is held to the ledger's.
                    ack.version = self.arrivals[op.batch][0][1]
            version_told = op.ack.version if op.ack else None
            if op.kind == "write" and op.batch is not None:
                self.writes[op.batch].append(op)
                if version_told is not None:
                    self.born.setdefault(op.batch, version_told)
            elif op.kind == "delete" and op.batch is not None and version_told is not None:
                self._deletes[op.batch] = (version_told, op.size)
            elif op.kind == "drop" and version_told is not None:
                self._drops[op.table].append(version_told)
            elif op.kind in ("create", "alter") and version_told is not None:
                self._shapes[op.table].append((version_told, op.kind == "alter"))
        for batch, ops in self.writes.items():
            if batch not in self.born and self.arrivals[batch] and not all(op.refused for op in ops):
                self.born[batch] = self.arrivals[batch][0][1]
            if ops[0].kept_for and batch in departures:
                self.expired[batch] = departures[batch]
                self._deletes[batch] = (departures[batch], ops[0].size)
        self._database = self._load()
        self.answer = functools.lru_cache(1_024)(self._answer)

    def changes(self) -> dict[tuple[str, int], Counter[int]]:
        """For each table and version, the rows that each batch gains or loses."""
        changes: dict[tuple[str, int], Counter[int]] = defaultdict(Counter)
        for batch, born in self.born.items():
            op = self.writes[batch][0]
            deleted_at, deleted = self._deletes.get(batch, (_NEVER, 0))
            for version, change in (born, op.size), (deleted_at, -deleted), (self._dropped(batch), deleted - op.size):
                if version != _NEVER:
                    changes[op.table, version][batch] += change
        return changes

    def was_deleted(self, batch: int) -> bool:
        return batch in self._deletes

    def _answer(self, table: str, version: int, sql: str, joined: tuple[str, int] | None = None) -> list[list[Cell]]:
        tables = [self._as_of(table, version), *([self._as_of(*joined)] if joined else [])]
        with self._database.cursor() as cursor:
            return rows.canonical(cursor.execute(f"WITH {', '.join(tables)} {sql}").fetchall())

    def _as_of(self, table: str, version: int) -> str:
        _, wide = max((shape for shape in self._shapes[table] if shape[0] <= version), default=(0, False))
        added = f", if(wide, {rows.ADDED_COLUMN}, NULL) AS {rows.ADDED_COLUMN}" if wide else ""
        return (
            f"{table} AS (SELECT * EXCLUDE ({rows.ADDED_COLUMN}, home, wide, born, died){added} "
            f"FROM {'every_probe' if probes.holds(table) else 'every_row'} "
            f"WHERE home = '{table}' AND born <= {version} AND died > {version})"
        )

    def _dropped(self, batch: int) -> int:
        drops = self._drops[self.writes[batch][0].table]
        return min((version for version in drops if version > self.born[batch]), default=_NEVER)

    def _load(self) -> duckdb.DuckDBPyConnection:
        batches = list(self.born)
        deletes = [self._deletes.get(batch, (_NEVER, 0)) for batch in batches]
        lives = {
            "batch": pa.array(batches, pa.int64()),
            "home": pa.array([self.writes[batch][0].table for batch in batches], pa.string()),
            "wide": pa.array([self.writes[batch][0].wide for batch in batches], pa.bool_()),
            "born": pa.array(self.born.values(), pa.int64()),
            "dropped": pa.array(map(self._dropped, batches), pa.int64()),
            "deleted_at": pa.array([version for version, _ in deletes], pa.int64()),
            "deleted": pa.array([size for _, size in deletes], pa.int64()),
        }
        database = duckdb.connect(config={"threads": 8})
        database.register("lives", pa.table(lives))
        for name, source in ("every_row", rows), ("every_probe", probes):
            own = [batch for batch in batches if probes.holds(self.writes[batch][0].table) == (source is probes)]
            database.register("written", source.generate(own, [self.writes[batch][0].size for batch in own], wide=True))
            database.execute(f"CREATE TYPE {name}_sensor AS ENUM (SELECT DISTINCT sensor FROM written ORDER BY 1)")
            database.execute(
                f"CREATE TABLE {name} AS SELECT written.* REPLACE (sensor::{name}_sensor AS sensor), home, wide, born, "
                "if(seq < deleted, deleted_at, dropped) AS died FROM written JOIN lives USING (batch) ORDER BY home, born"
            )
        database.execute("SET threads = 1")  # Many answers are worked out at once, each on its caller's thread.
        return database
