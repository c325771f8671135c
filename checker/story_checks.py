"""Checks of the stories. DuckDB runs each statement once, in the order in which its client learnt the outcome."""

from __future__ import annotations

import re
from collections.abc import Iterator
from typing import Any, NamedTuple

import duckdb

from .model import Model
from .record import Attempt, Op, Record, Trial

_SET_HISTORY = re.compile(r"ALTER TABLE (IF EXISTS )?(\w+) SET \(history = '(\d+) hours'\)")
_ALERT = re.compile(r"ALERT (IF (?:NOT )?EXISTS )?(\w+)(?: WITH \(.*?\))?")
_NOTE_VERSION = re.compile(r'SELECT max\(version\) AS version FROM "(\w+)\$history"')
_RESTORE = re.compile(r"RESTORE TABLE (\w+) TO VERSION \d+")
_HISTORY = re.compile(r"history = '(\d+) hours'")
_COLUMN = re.compile(r"(\w+)\"? (?:VARCHAR|INT|BIGINT)")


class _Outcome(NamedTuple):
    sql: str
    applied: bool
    count: int | None = None


class Reference:
    """A table's `history` is kept as its comment, any sort of view is a plain one, and the noted version is a copy."""

    def __init__(self, database: duckdb.DuckDBPyConnection) -> None:
        self._database = database
        for (view,) in database.execute("SELECT view_name FROM duckdb_views() WHERE NOT internal").fetchall():
            database.execute(f"DROP VIEW {view}")
        for (table,) in database.execute("SHOW TABLES").fetchall():
            database.execute(f"DROP TABLE {table}")

    def run(self, sql: str) -> _Outcome:
        words = _ALERT.sub(r"VIEW \1apiary_alert_\2", sql).replace("MATERIALIZED VIEW", "VIEW")
        words = _NOTE_VERSION.sub(r"CREATE OR REPLACE TABLE noted AS FROM \1", words)
        words = _RESTORE.sub(r"CREATE OR REPLACE TABLE \1 AS FROM noted", words)
        if option := _SET_HISTORY.fullmatch(sql):
            if option[1] and self.definition(option[2]) is None:
                return _Outcome(sql, True)
            words = f"COMMENT ON TABLE {option[2]} IS '{option[3]}'"
        try:
            rows = self._database.execute(words).fetchall()
        except duckdb.Error:
            return _Outcome(sql, False)
        return _Outcome(sql, True, rows[0][0] if sql.startswith(("INSERT", "DELETE")) else None)

    def definition(self, table: str) -> tuple[list[str], list[str]] | None:
        found = self._database.execute("SELECT comment FROM duckdb_tables() WHERE table_name = ?", [table]).fetchall()
        if not found:
            return None
        columns = [row[0] for row in self._database.execute(f"DESCRIBE {table}").fetchall()]
        return columns, [found[0][0]] if found[0][0] else []

    def rows(self, table: str) -> list[tuple[Any, ...]] | None:
        return sorted(self._database.execute(f"FROM {table}").fetchall()) if self.definition(table) else None


def statements_count_once(record: Record, _: Model) -> Iterator[str]:
    """A statement takes effect once, even if that effect is nothing, and never after it has been refused.

    Every attempt is told the same: a 4xx never follows or precedes a success. One id serves one statement.
    """
    with duckdb.connect(config={"threads": 1}) as database:
        for trial in record.trials_of("story"):
            if wrong := next(_replay(trial, Reference(database)), None):  # All that follows from it would differ too.
                yield f"{trial}: {wrong}"


def _replay(trial: Trial, reference: Reference) -> Iterator[str]:
    outcomes: dict[str | None, _Outcome] = {}
    late = [op for op in trial.ops if op.how == "late"]
    for op in trial.ops:
        if op in late:
            continue
        if not op.attempts[-1].decided:
            yield f"never got an outcome: {op}"
        elif op.how in ("definition", "rows"):
            if (got := _seen(op)) != (wanted := getattr(reference, op.how)(op.table)):
                yield f"{op.table} has the {op.how} {got}, and should have {wanted}: {op}"
        else:
            sql, earlier = op.sql or "", outcomes.get(op.key)
            if earlier and earlier.sql != sql:
                outcome = _Outcome(sql, False)
            elif earlier:
                outcome = earlier
            else:
                outcome = outcomes[op.key] = reference.run(sql)
            yield from _disagreements(op, outcome)
    for op in late:
        yield from _disagreements(op, outcomes[op.key])


def _seen(op: Op) -> Any:
    if not op.ack:
        return None if op.attempts[-1].status == 404 else op.attempts[-1].error
    if op.how == "rows":
        return sorted(tuple(row.values()) for row in op.ack.body)
    definition = op.ack.body[0]["definition"]
    return _COLUMN.findall(definition), _HISTORY.findall(definition)


def _disagreements(op: Op, outcome: _Outcome) -> Iterator[str]:
    for attempt in op.attempts:
        if wrong := _wrong_with(attempt, outcome):
            yield f"{wrong}: {op}"


def _wrong_with(attempt: Attempt, outcome: _Outcome) -> str | None:
    if "malformed" in (attempt.error or {}) or attempt.status == 500:
        return f"it failed with {attempt.error}"
    if not attempt.decided:
        return None
    if attempt.status != 200:
        return f"it got {attempt.status}, though it was or should be applied" if outcome.applied else None
    if not outcome.applied:
        return "it was accepted, though it was or should be refused"
    if outcome.count is not None and attempt.body != [{"count": outcome.count}]:
        return f"it answered {attempt.body}, and touched {outcome.count} rows"
    return None
