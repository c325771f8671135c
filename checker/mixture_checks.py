"""Checks of the scene `mixtures`, beyond those of the keyed tables. Each yields its violations."""

from __future__ import annotations

import re
from collections import Counter, defaultdict
from collections.abc import Iterator

from . import keyed
from .keyed import MIXTURES, RESTORE
from .keyed_checks import histories
from .keyed_history import KeyedHistory, Write
from .model import Model
from .record import Attempt, Op, Record

Columns = dict[str, str]  # Their types by their names, in order.
_CHANGE = re.compile(r"(ADD|DROP|RENAME|ALTER) COLUMN (\w+)(?: TO| TYPE)? ?(\w*)")
_TYPES = {"INT": "integer", "BIGINT": "long", "DOUBLE": "double", "VARCHAR": "string"}
_STORE_TICK = 1.0


def _changes(record: Record) -> list[Op]:
    return [op for trial in record.trials_of(MIXTURES) for op in trial.ops]


def _changed(columns: Columns, sql: str) -> Columns | None:
    """None if the change cannot be made."""
    ((verb, name, last),) = _CHANGE.findall(sql)
    if (name in columns) == (verb == "ADD") or last in columns:
        return None
    if verb == "RENAME":
        return {last if each == name else each: kind for each, kind in columns.items()}
    return {each: kind for each, kind in columns.items() if each != name} if verb == "DROP" else columns | {name: _TYPES[last]}


def _same(one: Columns | None, other: Columns) -> bool:
    return one is not None and list(one.items()) == list(other.items())


def _during(history: KeyedHistory, op: Op, attempt: Attempt) -> range:
    """The versions that the attempt, or one that it repeats, may have read."""
    first = min(other.sent for other in history.changes if other.key == op.key)
    return range(history.known_before(first), history.over_by(attempt) + 1)


def columns_change_as_clients_were_told(record: Record, model: Model) -> Iterator[str]:
    """Each acknowledged ALTER is the version that it names, once. Nothing else changes a column but a RESTORE."""
    for table, history in histories(record, model).items():
        columns, explained = history.rows.columns_at, set(history.restores)
        for op in history.changes:
            if op.how == "columns" and op.ack and (version := op.ack.version) is not None:
                during, wanted = _during(history, op, op.ack), op.sql or ""
                if version in during[1:] and _same(_changed(columns(version - 1), wanted), columns(version)):
                    explained.add(version)
                elif not (version in during and _same(_changed(columns(version), wanted), columns(version))):
                    yield f"{table} v{version} has the columns {columns(version)} after {columns(version - 1)}: {op}"
        for write in history.writes:
            for added in re.findall(rf"ALTER TABLE {table} (ADD COLUMN \w+ INT)", write.op.sql or ""):
                made = {v for v in write.may_have_made if _same(_changed(columns(v - 1), added), columns(v))}
                explained |= made
                if write.surely_made and not made:
                    yield f"{table} has the rows of a transaction, and did not {added} with them: {write}"
        for version in sorted(history.rows.redefined - explained):
            yield f"nothing explains that {table} v{version} has {columns(version)} after {columns(version - 1)}"


def restores_bring_back_one_version(record: Record, model: Model) -> Iterator[str]:
    """With its rows, and with its columns unless the table has only gained some since (docs/undo.md)."""
    for table, history in histories(record, model).items():
        rows = history.rows
        for version, op in history.restores.items():
            target = op.as_of or 0
            keys = {key for number in range(target + 1, version + 1) for key in rows.changed.get(number, ())}
            if wrong := sorted(key for key in keys if rows.at(version, key) != rows.at(target, key)):
                yield f"{table} v{version} differs from v{target} in the keys {wrong[:10]}: {op}"
            old, before, got = (list(rows.columns_at(number).items()) for number in (target, version - 1, version))
            if got != old and not (got == before and before[: len(old)] == old):
                yield f"{table} v{version} has the columns {got}, and v{target} had {old}: {op}"
            if op.ack and version not in _during(history, op, op.ack):
                yield f"{table} v{version} was not committed while the request lasted: {op}"


def changes_are_refused_only_with_cause(record: Record, model: Model) -> Iterator[str]:
    """A column is missing or taken, or a version is beyond the history. All attempts under one id have one outcome."""
    outcomes: dict[str | None, set[str]] = defaultdict(set)

    def has_cause(op: Op, attempt: Attempt) -> bool:
        history = histories(record, model)[op.table]
        if op.how == RESTORE and attempt.status == 404:
            superseded = model.committed.get((op.table, (op.as_of or 0) + 1), attempt.done)
            return attempt.done - superseded >= record.trials_of(MIXTURES)[0].facts["history"] - _STORE_TICK
        return (
            op.how == "columns"
            and attempt.status in (400, 404, 409)
            and any(_changed(history.rows.columns_at(v), op.sql or "") is None for v in _during(history, op, attempt))
        )

    for op in _changes(record):
        for attempt in op.attempts:
            is_sound = attempt.status in (None, 200) or (attempt.status in (429, 503) and attempt.retry_after is not None)
            if "malformed" in (attempt.error or {}) or not (is_sound or has_cause(op, attempt)):
                yield f"{attempt.status} {attempt.error} at {attempt.done:.2f}s: {op}"
        outcomes[op.key] |= {f"v{it.version}" if it.status == 200 else "refused" for it in op.attempts if it.decided}
        if not op.attempts[-1].decided:
            yield f"never got an outcome: {op}"
    yield from (f"the id {key} had the outcomes {each}" for key, each in outcomes.items() if len(each) > 1)


def _transactions(record: Record, model: Model) -> list[list[tuple[KeyedHistory, Write]]]:
    """Each with its part for each table."""
    parts = defaultdict(list)
    for history in histories(record, model).values():
        for write in history.writes:
            if write.op.how == "commit":
                parts[write.op.key].append((history, write))
    return list(parts.values())


def transactions_reach_all_tables_or_none(record: Record, model: Model) -> Iterator[str]:
    """Whatever their clients were told. Nor is one refused when it is sent again after it has been committed."""
    for parts in _transactions(record, model):
        if not (applied := [(history, write) for history, write in parts if write.surely_made]):
            continue
        for history, write in parts:
            if not write.may_have_made and not history.left_no_trace(write):
                yield f"applied to {applied[0][1].op.table}, and not to {write.op.table}: {write}"
        history, write = applied[0]
        for refusal in (attempt for attempt in write.attempts if attempt.decided and attempt.status != 200):
            is_known = history.known_before(refusal.sent) >= min(write.surely_made)
            if is_known or any(ack.done < refusal.sent for ack in write.acks):
                yield f"committed, and then told {refusal.error} at {refusal.done:.2f}s: {write}"


def figures(record: Record, model: Model) -> dict[str, int]:
    tables = histories(record, model).values() if record.trials_of(MIXTURES) else []
    done = {op.key: op for history in tables for op in history.changes if op.ack}
    verbs = Counter(verb for op in done.values() for verb, _, _ in _CHANGE.findall(op.sql or ""))
    wide = [parts[0][1] for parts in _transactions(record, model) if tables and len(parts) > 1 and parts[0][1].acks]
    return {
        "spare columns added": verbs["ADD"],
        "columns dropped": verbs["DROP"],
        "columns renamed": verbs["RENAME"],
        "types changed": verbs["ALTER"],
        "restores that changed rows": sum(bool(h.rows.changed.get(v)) for h in tables for v in h.restores),
        "answers through views": sum(op.how == keyed.THROUGH_VIEW for h in tables for op in h.reads if op.ack),
        "transactions of several tables": len(wide),
        "of which acknowledged twice": sum(len(write.acks) > 1 for write in wide),
        "of which added a column": sum("ADD COLUMN" in (write.op.sql or "") for write in wide),
    }


def the_mixtures_prove_something(record: Record, model: Model) -> Iterator[str]:
    if record.trials_of(MIXTURES):
        yield from (f"the scene had no {name}" for name, count in figures(record, model).items() if not count)


CHECKS = dict.fromkeys(
    [
        columns_change_as_clients_were_told,
        restores_bring_back_one_version,
        changes_are_refused_only_with_cause,
        transactions_reach_all_tables_or_none,
        the_mixtures_prove_something,
    ],
    MIXTURES,
)
