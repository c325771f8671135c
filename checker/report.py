"""Runs every check on a record, and says how much the run really exercised."""

from __future__ import annotations

from collections import Counter
from collections.abc import Iterator
from pathlib import Path

from . import bucket_checks, client_checks
from .client import TIMEOUT
from .model import Model
from .record import Record

_ESSENTIAL = [
    "writes acknowledged",
    "deletes",
    "drops",
    "refusals",
    "answers",
    "answers from the swarm",
    "compactions of the main table under faults",
    "summary files",
    "nodes expired",
    "fences in ledgers",
    "task outputs",
    "floors raised",
]


def _compactions_under_faults(record: Record) -> int:
    """Those between the first and the last version that a client was told of while a fault was on."""
    main = record.ops[0].table
    told = [
        op.ack.version
        for op in record.ops
        if op.kind == "write" and op.table == main and op.ack and op.ack.version is not None
        if any(fault.start < op.ack.done < fault.end for fault in record.faults)
    ]
    during = range(min(told, default=0), max(told, default=0))
    return sum(v.table == main and v.compacts and v.number in during for v in record.versions)


def figures(record: Record, model: Model) -> dict[str, int]:
    acknowledged = Counter(op.kind for op in record.ops if op.ack)
    unknown = [batch for batch, ops in model.writes.items() if not any(op.ack or op.refused for op in ops)]
    slots = bucket_checks.wins(record)
    return {
        "writes acknowledged": acknowledged["write"],
        "writes of unknown outcome": len(unknown),
        "of which committed": sum(batch in model.born for batch in unknown),
        "deletes": acknowledged["delete"],
        "drops": acknowledged["drop"],
        "refusals": sum(op.refused for op in record.ops),
        "answers": acknowledged["query"],
        "answers from the swarm": sum(op.in_swarm for op in record.ops),
        "joins": sum(op.in_swarm and len(op.attempts) > 1 for op in record.ops),
        "versions": len(record.versions),
        "compactions": sum(version.compacts for version in record.versions),
        "compactions of the main table under faults": _compactions_under_faults(record),
        "summary files": sum(r.verb == "PUT" and r.key.startswith("summaries/") for r in record.requests),
        "reads of summaries": sum(r.verb == "GET" for r in record.requests),
        "floors raised": sum(key.startswith("floors/") and "/_swarm/" not in key for key in slots),
        "sweeps": sum(key.startswith("floors/_swarm/") for key in slots),
        "slots won again": sum(len(winners) > 1 for winners in slots.values()),
        "nodes expired": len(bucket_checks.expiries(record)),
        "fences in ledgers": sum(len(version.fences) for version in record.versions),
        "task outputs": sum(1 for _ in bucket_checks.outputs(record)),
        "slots deleted unread": sum(
            winners[0].body is None for key, winners in slots.items() if key.startswith("nodes/") or "/tasks/" in key
        ),
    }


def the_run_proves_something(record: Record, model: Model) -> Iterator[str]:
    """A run in which little happened, or whose copy of a ledger stops short, must not pass."""
    counted = figures(record, model)
    yield from (f"the run had no {name}" for name in _ESSENTIAL if not counted[name])
    copied = {version.key for version in record.versions}
    for key in bucket_checks.wins(record):
        if "/_delta_log/" in key and key.endswith(".json") and key not in copied:
            yield f"{key} was won, and cannot be reached from version 0"


CHECKS = [*client_checks.CHECKS, *bucket_checks.CHECKS, the_run_proves_something]


def judge(folder: Path) -> bool:
    """Prints the verdicts, writes every violation to violations.txt, and says whether all passed."""
    record = Record.load(folder)
    model = Model(record)
    kinds = Counter(fault.kind for fault in record.faults)
    statuses = Counter(attempt.status or "no answer" for op in record.ops for attempt in op.attempts)
    print(f"{len(record.faults)} faults:", ", ".join(f"{kind} {n}" for kind, n in sorted(kinds.items())))
    print("exercised:", ", ".join(f"{name} {n}" for name, n in figures(record, model).items()))
    print("replies:", ", ".join(f"{status}: {n}" for status, n in statuses.most_common()))
    if worst := max(client_checks.query_waits(record), key=lambda wait: wait[0], default=None):
        print(f"longest wait for a query while the store was well: {worst[0]:.1f} s ({worst[1].how}, {worst[1].key})")
    answers = [answer for op in record.ops if op.kind == "query" for answer in op.successes]
    slowest = max((answer.done - answer.sent for answer in answers), default=0)
    print(f"slowest attempt that was answered: {slowest:.1f} s (a client moves on after {TIMEOUT:.0f} s of silence)")
    failed = 0
    with (folder / "violations.txt").open("w") as file:
        for check in CHECKS:
            violations = list(check(record, model))
            failed += bool(violations)
            print(f"FAIL {check.__name__} ({len(violations)})" if violations else f"ok   {check.__name__}")
            for violation in violations[:3]:
                print(f"       {violation[:700]}")
            file.writelines(f"{check.__name__}: {violation}\n" for violation in violations)
    print(f"the record and the logs are in {folder}")
    print(f"{len(CHECKS) - failed} passed, {failed} failed")
    return not failed
