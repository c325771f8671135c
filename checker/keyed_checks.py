"""Checks of keys, points, counters and transactions. Each yields its violations. docs/internals/promises.md names them."""

from __future__ import annotations

import itertools
from collections import Counter
from collections.abc import Iterator
from weakref import WeakKeyDictionary

from . import keyed
from .keyed import Row, Step
from .keyed_history import UNCOMMITTED, KeyedHistory, Write
from .model import Model
from .record import Attempt, Op, Record

_SERIALIZATION_FAILURE, _DIVISION_BY_ZERO = "40001", "22012"
_ESSENTIAL = ["keyed rows", "points", "rows replaced", "counters raised", "keyed answers"]
# How far back a node looks for a point's deletion, within the table's history (journal/bugs/R14-points-are-mixed-up.md).
_VERSIONS_SEARCHED = 512
_STORE_TICK = 3.0  # By this much a node may be out about the age of a version.
_HISTORIES: WeakKeyDictionary[Model, dict[str, KeyedHistory]] = WeakKeyDictionary()


def _ops(record: Record) -> list[Op]:
    return [op for trial in record.trials_of(keyed.TRIAL) for op in trial.ops]


def histories(record: Record, model: Model) -> dict[str, KeyedHistory]:
    """By table. They are worked out once for each model."""
    if model not in _HISTORIES:
        ops = [op for trial in record.trials_of(keyed.TRIAL, keyed.MIXTURES) for op in trial.ops]
        _HISTORIES[model] = {
            table: KeyedHistory([v for v in record.versions if v.table == table], [o for o in ops if o.table == table])
            for table in sorted({op.table for op in ops})
        }
    return _HISTORIES[model]


def _writes(record: Record, model: Model) -> Iterator[tuple[str, KeyedHistory, Write]]:
    for table, history in histories(record, model).items():
        yield from ((table, history, write) for write in history.writes)


def no_version_has_a_key_twice(record: Record, model: Model) -> Iterator[str]:
    """Not in its files, and not in what Apiary or delta-rs read of it."""
    for table, history in histories(record, model).items():
        for version, key, rows in history.rows.duplicates:
            yield f"{table} v{version} has the key {key} as {rows}"
        for op in history.reads:
            for answer in op.successes:
                if twice := [key for key, n in Counter(row[0] for row in answer.rows or []).items() if n > 1]:
                    yield f"an answer has the keys {twice[:5]} twice: {op}"


def versions_are_made_of_whole_writes(record: Record, model: Model) -> Iterator[str]:
    """So the later write wins, lines merge their fields, and merges, old writes and half transactions change nothing."""
    for table, history in histories(record, model).items():
        rows = history.rows
        for version, keys in history.unexplained:
            changes = {key: (rows.at(version - 1, key), rows.at(version, key)) for key in sorted(keys)[:6]}
            writes = {write for stamp in history.new_stamps(version, keys) for write in history.by_stamp[stamp]}
            operation = rows.versions[version].operation
            yield f"no writes explain {table} v{version} ({operation}), with {changes}: {list(map(str, writes))}"
        yield from (f"{table} v{version} has too many possible writes to be judged" for version in history.too_tangled)


def keyed_writes_count_once(record: Record, model: Model) -> Iterator[str]:
    """None is applied twice. One that is acknowledged is applied after it was sent, and before any later query."""
    for table, history, write in _writes(record, model):
        if len(write.surely_made) > 1:
            yield f"applied to {table} in each of {sorted(write.surely_made)}: {write}"
        if write.acks and not write.may_have_made and not history.left_no_trace(write):
            yield f"acknowledged, and not applied to {table}: {write}"
        if len({(ack.version, ack.count) for ack in write.acks}) > 1:
            yield f"its attempts on {table} got different answers: {write}"
        elif write.acks and (counts := _counts(history, write)) and write.acks[0].count not in counts:
            yield f"its count on {table} should be in {counts}: {write}"


def _counts(history: KeyedHistory, write: Write) -> range | None:
    """The counts that it may be told."""
    sent = sum(len(step.keys) for step in write.steps)
    if write.op.by_postgres or write.is_lines:
        return None
    if write.steps[0].verb in ("replace", "insert", "upsert"):
        return range(sent, sent + 1)
    if len(write.may_have_made) != 1:
        return range(1)
    (version,) = write.may_have_made
    changed = len(write.keys & history.rows.changed[version])
    shares = len(history.rows.versions[version].tickets) > 1
    return range(0 if shares else changed, changed + 1)


def resent_lines_put_back_deleted_points(record: Record, model: Model) -> Iterator[str]:
    """Whenever lines are acknowledged, each of their points is there in some version while the request lasts.

    Nor does it lack one of their fields, if it agrees with the line and has not had that field since it was deleted.
    """
    kept_for = min((trial.facts.get("history", 0) for trial in record.trials_of(keyed.TRIAL)), default=0)
    for table, history, write in _writes(record, model):
        for ack in write.acks if write.is_lines else []:
            first, last = history.known_before(ack.sent), history.over_by(ack)
            if missing := [key for key in write.keys if not any(history.rows.between(first, last, key))]:
                yield f"{table} lacks the points {missing} from v{first} to v{last}, though {ack} is of {write}"
            elif halves := [
                key
                for step in write.steps
                for key in step.keys
                if _is_left_in_part(history, step, key, (first, last), ack.done - kept_for)
            ]:
                yield f"{table} has only part of the points {halves} from v{first} to v{last}, though {ack} is of {write}"


def _is_left_in_part(history: KeyedHistory, line: Step, key: int, during: tuple[int, int], kept_since: float) -> bool:
    rows, (first, last) = history.rows, during
    since_there = itertools.dropwhile(lambda row: row is None, rows.between(first, last, key))
    if not all(row and line.would_fill(row) for row in since_there):
        return False
    deleted, made = rows.last_made(last, key)
    if rows.blanked(last, key) & set(line.fields):
        return False  # Its NULL is a correction.
    later = [rows.versions[number] for number in range(deleted + 1, last + 1)]
    is_forgotten = (
        len(later) >= _VERSIONS_SEARCHED
        or any(target < deleted and rows.at(target, key) for target, _ in history.restores_within(deleted, last))
        or later[0].committed < kept_since + _STORE_TICK
    )
    return not (deleted and is_forgotten) and not any(
        step.verb in ("replace", "insert", "ignore", "upsert") and key in step.keys  # These say what is NULL.
        for other in history.writes
        if other.versions and other.versions.start <= last and made < other.versions.stop
        for step in other.steps
    )


def uncommitted_writes_never_appear(record: Record, model: Model) -> Iterator[str]:
    """Those that were refused, rolled back, undone to a savepoint, or left open when the client hung up."""
    for table, history in histories(record, model).items():
        for version, keys in history.rows.changed.items():
            for stamp in history.new_stamps(version, keys):
                if all(write.is_void for write in history.by_stamp[stamp]):
                    yield f"{table} v{version} has the stamp {stamp} of {list(map(str, history.by_stamp[stamp]))}"


def keyed_answers_are_one_version(record: Record, model: Model) -> Iterator[str]:
    """And Apiary's are of a version no older than any that a client knew of."""
    for history in histories(record, model).values():
        for op in history.reads:
            for answer in op.successes:
                if answer.version not in history.rows.versions or answer.version is None:
                    yield f"the answer names no committed version: {op}"
                    continue
                got = {int(row[0] or 0): Row.of(row[1:]) for row in answer.rows or []}
                wanted = history.rows.all_at(answer.version, op.span)
                if got != wanted:
                    extra, missing = list(got.items() - wanted.items()), list(wanted.items() - got.items())
                    yield f"v{answer.version} gave {extra[:3]} in place of {missing[:3]}: {op}"
                if op.how != keyed.BY_DELTA and answer.version < (known := history.known_before(answer.sent)):
                    yield f"read v{answer.version} when a client already knew of v{known}: {op}"


def keyed_errors_are_as_documented(record: Record, model: Model) -> Iterator[str]:
    """A key is called a duplicate only if it is one, and 40001 comes only if another writer changed the same rows, or columns."""
    parts: dict[str | None, list[tuple[KeyedHistory, Write]]] = {}  # A transaction has one for each table.
    for _, history, write in _writes(record, model):
        parts.setdefault((write.op.key or "").removesuffix(" undone"), []).append((history, write))

    def rows_met(op: Op, attempt: Attempt) -> Iterator[list[Row | None]]:
        for history, write in parts[(op.key or "").removesuffix(" undone")]:
            yield from (history.rows.between(write.after, history.over_by(attempt), key) for key in write.keys)

    def meets_new_columns(op: Op, attempt: Attempt) -> bool:
        return any(
            history.known_before(attempt.sent) < version <= history.over_by(attempt)
            for history, _ in parts[(op.key or "").removesuffix(" undone")]
            for version in history.rows.redefined
        )

    def is_invited(op: Op, attempt: Attempt) -> bool:
        code = (attempt.error or {}).get("code")
        if op.how == "insert" and (attempt.status, code) == (409, "conflict"):
            return any(map(any, rows_met(op, attempt)))
        if code == _SERIALIZATION_FAILURE:
            return any(len(rows) > 1 for rows in rows_met(op, attempt)) or meets_new_columns(op, attempt)
        return code == _DIVISION_BY_ZERO and "1 / 0" in (op.sql or "")

    for op in _ops(record):
        for attempt in op.attempts:
            is_retry = attempt.status in (429, 503) and attempt.retry_after is not None
            is_sound = attempt.status in (None, 200) or is_retry or is_invited(op, attempt)
            if not is_sound or "malformed" in (attempt.error or {}):
                yield f"{attempt.status} {attempt.error} at {attempt.done:.2f}s: {op}"
        is_sent_once = op.how == "overtaken lines" or (op.by_postgres and "query_id" not in (op.sql or ""))
        if not (is_sent_once or op.how in UNCOMMITTED or op.attempts[-1].decided):
            yield f"never got an outcome: {op}"
    for table, _, write in _writes(record, model):
        if not write.op.by_postgres and write.acks and any(a.decided and a.status != 200 for a in write.attempts):
            yield f"both applied to {table} and refused: {write}"


def appends_share_no_version_with_rewrites(record: Record, model: Model) -> Iterator[str]:
    """A reader that skips the versions which remove files must miss no write that only added rows."""
    promised_since = record.format_2_since
    for version in record.versions:
        if version.committed < promised_since:
            continue
        name = f"{version.table} v{version.number} ({version.operation})"
        if version.rewrites and (batches := [batch for batch, rows in version.change if rows > 0]):
            yield f"{name} removes files, and adds the batches {batches}"
    for table, history, write in _writes(record, model):
        if all(step.verb not in ("update", "delete") for step in write.steps):
            for number in write.surely_made:
                is_new = not any(any(history.rows.between(write.after, number - 1, key)) for key in write.keys)
                if is_new and history.rows.versions[number].rewrites and not history.has_rival(write, number):
                    yield f"{table} v{number} removes files, and has a write of nothing but new keys: {write}"


def figures(record: Record, model: Model) -> dict[str, int]:
    tables = histories(record, model).values()
    writes = [write for history in tables for write in history.writes]
    acknowledged = Counter(write.op.how for write in writes if write.acks)
    answers = Counter(op.how for history in tables for op in history.reads if op.ack)
    versions = [version for history in tables for version in history.rows.versions.values()]
    return {
        "keyed rows": acknowledged["rows"],
        "points": acknowledged["lines"],
        "points overtaken": acknowledged["overtaken lines"],
        "points put back": sum(len(history.restored) for history in tables),
        "keyed inserts": acknowledged["insert"] + acknowledged["ignore"],
        "keyed deletes": acknowledged["delete"],
        "counters raised": acknowledged["upsert"] + acknowledged["update"],
        "keyed writes acknowledged twice": sum(len(write.acks) > 1 for write in writes),
        "transactions committed": len({w.op.key for w in writes if w.op.how == "commit" and w.acks}),
        "transactions discarded": len({w.op.key for w in writes if w.op.by_postgres and w.is_void}),
        "rows replaced": sum(copies < 0 for version in versions for _, copies in version.rows),
        "compactions of keyed tables": sum(version.compacts for version in versions),
        "keyed answers": answers[""],
        "keyed answers by delta-rs": answers[keyed.BY_DELTA],
    }


def the_keyed_writes_prove_something(record: Record, model: Model) -> Iterator[str]:
    if record.trials_of(keyed.TRIAL):
        counted = figures(record, model)
        has_postgres = any(op.by_postgres for op in record.ops)
        essential = _ESSENTIAL + ["transactions committed", "transactions discarded"] * has_postgres
        yield from (f"the run had no {name}" for name in essential if not counted[name])


CHECKS = [
    no_version_has_a_key_twice,
    versions_are_made_of_whole_writes,
    keyed_writes_count_once,
    resent_lines_put_back_deleted_points,
    uncommitted_writes_never_appear,
    keyed_answers_are_one_version,
    keyed_errors_are_as_documented,
    appends_share_no_version_with_rewrites,
    the_keyed_writes_prove_something,
]
