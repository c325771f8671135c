"""Checks of damaged buckets, of `apiary check` and `apiary repair`, and of backups."""

from __future__ import annotations

import functools
import itertools
import json
import operator
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import replace
from typing import Any

import duckdb

from . import rows
from .client_checks import Seen
from .damage import is_recomputable
from .model import Model
from .record import CHANGES, Op, Record, Trial

# Without one of these a table is not whole, whether or not a node notices.
_ESSENTIAL = ("the newest version", "a version after", "a small live file", "a large live file", "the last keys/")
_COLUMN_BEFORE = "restored column before"  # A backup from before the ALTER rightly refuses this step.


def the_bucket_ends_sound(record: Record, _: Model) -> Iterator[str]:
    """After every run `apiary check` finds nothing, and if hints were damaged `apiary repair` has lost nothing."""
    for trial in record.trials_of("final check"):
        yield from _failures(trial)
        if any(_losses(trial).values()):
            yield f"{trial}: repair reports {_losses(trial)}"


def damage_gives_no_wrong_answer(record: Record, _: Model) -> Iterator[str]:
    """Nor does it double a batch, lose a later write, or let a stranger in."""
    for trial in record.trials_of("damage"):
        if wrong := next(_wrong_answers(trial), None):
            yield f"{trial}: {wrong}"


def recomputable_objects_cost_only_time(record: Record, _: Model) -> Iterator[str]:
    for trial in record.trials_of("damage"):
        if _is_harmless(trial) and (trouble := next(_troubles(trial, "damaged"), None)):
            yield f"{trial}: {trouble[1]}"


def damage_is_named_and_found(record: Record, _: Model) -> Iterator[str]:
    """What fails says which object is to blame, and so does `apiary check`. A table's damage stops no other table."""
    for trial in record.trials_of("damage"):
        if _is_harmless(trial) or _is_undetectable(trial):
            continue
        key, check = trial.facts["key"], trial.command("damaged check")
        assert check
        name = key.rpartition("/")[2]
        troubles = list(_troubles(trial, "damaged"))
        if unnamed := [said for words, said in troubles if name not in words]:
            yield f"{trial}: {key} is not named: {unnamed[0]}"
        if any(op.refused for op in _steps(trial, "damaged") if "stranger" not in op.how):
            yield f"{trial}: the client is blamed, with a 4xx"
        if "/harmed/" in key and any(not op.ack for op in trial.ops if op.table == "bystander"):
            yield f"{trial}: another table stopped too"
        needed = [said for _, said in troubles if "damaged job" not in said] or trial.facts["kind"].startswith(
            _ESSENTIAL
        )
        if needed and (not check.status or name not in check.output):
            yield f"{trial}: check does not find {key}: {check}"


def repair_brings_the_table_back(record: Record, _: Model) -> Iterator[str]:
    """Afterwards all works and `apiary check` is content. The rows that are missing are those that it reported."""
    for trial in record.trials_of("damage"):
        wrong = [*_failures(trial, "repair", "repaired check"), *(said for _, said in _troubles(trial, "repaired"))]
        if wrong:
            yield f"{trial}: {wrong[0]}"
        elif not _is_undetectable(trial):
            census = _census(_step(trial, "repaired census"))
            missing = sum((_owed(trial, _step(trial, "repaired census")) - census).values())
            losses = _losses(trial)
            known = sum(file["rows"] for file in losses["lost_files"])
            aside = sum(file["rows"] for file in losses["set_aside"] if file["overlap"] != "all")
            if not known <= missing <= known + (aside if losses["lost_versions"] else 0):
                yield f"{trial}: {missing} rows are missing, and repair reports {losses}"
            elif _is_harmless(trial) and any(losses.values()):
                yield f"{trial}: repair reports {losses}"


def _is_harmless(trial: Trial) -> bool:
    """A bad ticket, which nobody was told had been committed, must stop nobody either."""
    key = trial.facts["key"]
    return not key or is_recomputable(key) or key.startswith("lanes/")


def _is_undetectable(trial: Trial) -> bool:
    """A ledger that lacks its last version looks like one that is a version shorter."""
    return (trial.facts["kind"], trial.facts["harm"]) == ("the newest version", "deleted")


def _steps(trial: Trial, phase: str) -> list[Op]:
    return [op for op in trial.ops if op.how.startswith(phase)]


def _step(trial: Trial, how: str) -> Op:
    return next(op for op in trial.ops if op.how == how)


def _troubles(trial: Trial, phase: str) -> Iterator[tuple[str, str]]:
    """For each thing that did not work: what the system said of it, and a description."""
    node = trial.command(f"{phase} node")
    assert node
    if not _steps(trial, phase) or node.status is not None:
        yield node.output, f"the node exited with {node.status}, or never served: {node.output[-400:]}"
    for op in _steps(trial, phase):
        if not op.ack and "stranger" not in op.how:
            yield str([attempt.error for attempt in op.attempts]), f"failed: {op}"


def _failures(trial: Trial, *names: str) -> Iterator[str]:
    for command in trial.commands:
        if command.status != 0 and (command.name in names or not names):
            yield f"{command.name} ended with {command.status}: {command.output[-600:]}"


def report_of_repair(trial: Trial) -> dict[str, Any]:
    """The object that `--json` prints, amid what else the command says."""
    repair = trial.command("repair")
    start = re.search(r"^\{", repair.output, re.MULTILINE) if repair and repair.status == 0 else None
    return json.JSONDecoder().raw_decode(repair.output, start.start())[0] if repair and start else {}


def _losses(trial: Trial) -> dict[str, list[Any]]:
    tables = report_of_repair(trial).get("tables", [])
    kinds = "lost_versions", "lost_files", "set_aside", "lost_keys"
    return {kind: [loss for table in tables for loss in table[kind]] for kind in kinds}


def lost_versions(record: Record) -> set[tuple[str, int]]:
    """Each table and version that some repair reported as lost."""
    reports = [report for trial in record.trials for report in report_of_repair(trial).get("tables", [])]
    gaps = [(report["table"], gap) for report in reports for gap in report["lost_versions"]]
    return {(table, number) for table, gap in gaps for number in range(gap["first"], gap["last"] + 1)}


def floors_of_repairs(record: Record) -> list[tuple[str, int, float]]:
    """Each table that a repair beside nodes began anew, at which version, and when at the earliest.

    The command does not go through the proxy, so the floor that it raises is not among the requests.
    """
    return [
        (report["table"], report["version"], trial.facts["repair began"])
        for trial in record.trials_of("live repair")
        for report in report_of_repair(trial).get("tables", [])
        if report.get("begins_anew")
    ]


def _forgot_keys(losses: dict[str, list[Any]]) -> bool:
    """Repair has said that some rows have outlived their keys, so that sending them again doubles them."""
    return any(keys["are_applied"] for keys in losses["lost_keys"])


def _census(op: Op) -> Counter[int]:
    assert op.ack and op.ack.rows is not None
    return _counts(op.ack.rows)


def _counts(answer: list[Any]) -> Counter[int]:
    return Counter({int(batch): int(count) for batch, count, *_ in answer})


def _owed(trial: Trial, query: Op) -> Counter[int]:
    """The rows of each batch that had been acknowledged when the query was sent."""
    earlier = trial.ops[: trial.ops.index(query)]
    written = {op.batch: op.size for op in earlier if op.kind == "write" and op.table == query.table and op.ack}
    return Counter(dict(trial.facts["acknowledged"]) | written)


def _wrong_answers(trial: Trial) -> Iterator[str]:
    sent = Counter(dict(trial.facts["acknowledged"] + trial.facts["pending"]))
    sent |= Counter({op.batch: op.size for op in trial.ops if op.kind == "write"})
    losses = _losses(trial)
    for op in trial.ops:
        if op.kind != "query" or not op.ack:
            continue
        repaired = op.how.startswith("repaired")
        may_lack = _is_undetectable(trial) or repaired and bool(losses["lost_files"] or losses["lost_versions"])
        owed = _owed(trial, op)
        if "stranger" in op.how:
            yield f"a client with no token was answered: {op}"
        elif "census" in op.how:
            doubled, lacking = _census(op) - sent, owed - _census(op)
            if doubled and not (op.how == "repaired last census" and _forgot_keys(losses)):
                yield f"{len(doubled)} batches have too many rows, such as {doubled.most_common(3)}: {op}"
            elif lacking and not may_lack:
                yield f"{len(lacking)} batches lack rows, such as {lacking.most_common(3)}: {op}"
            elif not doubled and not lacking and op.ack.rows != _answer(op, _census(op)):
                yield f"the rows have other values: {op}"
        elif not may_lack:
            pending = Counter(dict(trial.facts["pending"]))
            unknown = [w for w in trial.ops if w.kind == "write" and w.table == op.table and not w.ack]
            maybe = [pending, *(Counter({write.batch: write.size}) for write in unknown[:2])]
            landed = itertools.chain(*(itertools.combinations(maybe, n) for n in range(len(maybe) + 1)))
            if all(op.ack.rows != _answer(op, functools.reduce(operator.or_, some, owed)) for some in landed):
                yield f"the answer {op.ack.rows[:3]} is wrong: {op}"


def _answer(op: Op, batches: Counter[int]) -> list[Any]:
    with _database().cursor() as cursor:
        cursor.register(op.table, rows.generate(list(batches), list(batches.values())))
        return rows.canonical(cursor.execute(op.sql or "").fetchall())


@functools.cache
def _database() -> duckdb.DuckDBPyConnection:
    return duckdb.connect(config={"threads": 1})


def repairs_beside_nodes_lose_only_what_they_say(record: Record, _: Model) -> Iterator[str]:
    """No answer doubles a batch, or lacks one that repair did not report. Lost versions can be sent again."""
    for trial in record.trials_of("live repair"):
        wrong = itertools.chain(_failures(trial), _wrong_around_repair(trial))
        yield from (f"{trial}: {said}" for said in itertools.islice(wrong, 1))


def _wrong_around_repair(trial: Trial) -> Iterator[str]:
    losses = _losses(trial)
    in_files = sum(file["rows"] for file in losses["lost_files"])
    writes = [op for op in trial.ops if op.kind == "write"]
    sent = Counter({op.batch: op.size for op in writes})

    def was_lost(write: Op) -> bool:
        return any(gap["first"] <= write.ack.version <= gap["last"] for gap in losses["lost_versions"])

    yield from (f"failed: {op}" for op in trial.ops if not op.ack)
    for op in trial.ops:
        if op.kind != "query" or not op.ack:
            continue
        repaired = op.ack.done > trial.facts["repair began"]
        earlier = [write for write in writes if write.ack and write.ack.done < op.ack.sent]
        owed = Counter({write.batch: write.size for write in earlier if not (repaired and was_lost(write))})
        doubled, lacking = _census(op) - sent, owed - _census(op)
        if doubled:
            yield f"{len(doubled)} batches have too many rows, such as {doubled.most_common(3)}: {op}"
        if (
            lacking.total() > in_files * repaired
            or op.how == "last census"
            and (sent - _census(op)).total() != in_files
        ):
            yield f"it lacks {lacking.total()} rows, such as {lacking.most_common(3)}; repair said {losses}: {op}"


def backups_restore_one_recent_version(record: Record, model: Model) -> Iterator[str]:
    """Each table is as it was at one version, with every write acknowledged before the backup began.

    It takes writes, and its keys agree with its rows: a batch that is sent again is added only if it was not there.
    A request whose key `apiary repair` reported as lost may run as if it were new, and no more is excused: a batch
    may be added once more, and an ALTER may be refused for the column that it had itself added.
    """
    seen = Seen(record)
    for trial in record.trials_of("backup"):
        forgotten = _forgotten_keys(trial, record)
        judged = [
            op
            for op in trial.ops
            if op.how != _COLUMN_BEFORE and not (op.key in forgotten and _met_its_own_column(op, trial))
        ]
        wrong = [
            *_failures(trial, "backup", "restore", "repair", "check"),
            *(said for _, said in _troubles(replace(trial, ops=judged), "restored")),
        ]
        yield from (f"{trial}: {said}" for said in wrong[:1] or _wrong_in_copy(trial, model, seen, forgotten))


def _forgotten_keys(trial: Trial, record: Record) -> set[str]:
    """Those acknowledged with a version that the copy has, and whose keys repair says that it lacks."""
    return {
        op.key
        for report in report_of_repair(trial).get("tables", [])
        for lost in report["lost_keys"]
        if lost["are_applied"]
        for op in record.ops
        if op.key and op.kind in CHANGES and op.table == report["table"] and op.ack and op.ack.version is not None
        if lost["versions"]["first"] <= op.ack.version <= lost["versions"]["last"]
    }


def _met_its_own_column(op: Op, trial: Trial) -> bool:
    """The refusal says that the column is there, and it was there before the statement was sent."""
    last = op.attempts[-1]
    error = last.error or {}
    return (
        (op.kind, last.status, error.get("code")) == ("alter", 400, "invalid_sql")
        and f'two columns named "{rows.ADDED_COLUMN}"' in error["message"]
        and any(asked.ack for asked in _steps(trial, _COLUMN_BEFORE))
    )


def _wrong_in_copy(trial: Trial, model: Model, seen: Seen, forgotten: set[str]) -> Iterator[str]:
    losses, last = _losses(trial), _step(trial, "restored last census")
    if _step(trial, "restored stranger").ack:
        yield "a client with no token was answered"
    for op in trial.ops:
        if op.how == "restored census" and op.ack and not (losses["lost_files"] or losses["lost_versions"]):
            version = max(seen.before(op.table, trial.facts["began"]), 0)  # It is -1 if none had been told.
            while (op.table, version) in model.committed:
                if op.ack.rows == model.answer(op.table, version, op.sql or ""):
                    break
                version += 1
            else:
                yield f"no version of {op.table} since the backup began has these rows: {op}"
    before, after = _census(_step(trial, "restored census")), _census(last)
    for op in trial.ops:
        if op.kind == "write" and op.batch is not None and op.ack:
            # A batch may be absent because a DELETE took it, and then its key is still known.
            was_known = op.batch in before or model.was_deleted(op.batch) and op.ack.version == model.born[op.batch]
            ran_anew = op.key in forgotten and after[op.batch] == before[op.batch] + op.size
            if after[op.batch] != (before[op.batch] if was_known else op.size) and not ran_anew:
                yield f"a batch had {before[op.batch]} rows, was sent again, and has {after[op.batch]}: {op}"


CHECKS = {
    damage_gives_no_wrong_answer: "damage",
    recomputable_objects_cost_only_time: "damage",
    damage_is_named_and_found: "damage",
    repair_brings_the_table_back: "damage",
    repairs_beside_nodes_lose_only_what_they_say: "live repair",
    backups_restore_one_recent_version: "backup",
}
