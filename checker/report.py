"""Runs every check on a record, and says how much the run really exercised."""

from __future__ import annotations

import gc
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

from . import (
    analyses,
    bucket_checks,
    client_checks,
    damage_checks,
    keyed_checks,
    materialized,
    mixture_checks,
    probes,
    roster_checks,
    scene_checks,
    story_checks,
)
from .census import rules as census_rules
from .client import TIMEOUT
from .mishaps import Mishaps
from .model import Model
from .record import ON_A_DIRECTORY, Record
from .settings import LONG_RUN

_ESSENTIAL = ["writes acknowledged", "deletes", "batches of lines", "drops", "refusals", "answers", "compactions"]
_ESSENTIAL_IN_LAB = [
    "answers from the swarm",
    "compactions of the main table under faults",
    "summary files",
    "nodes expired",
    "fences in ledgers",
    "task outputs",
    "floors raised",
]
_ESSENTIAL_IN_LONG_RUN = [
    "columns added",
    "answers by Postgres",
    "answers from summaries under faults",
    "answers from a disk cache",
    "answers as of an earlier version",
    "jobs cancelled",
    "batches expired",
    "lists of nodes",
    "refusals of revoked tokens",
    "tries of tokens revoked over 60 s before",
    "fences in leases",
    "fences in lanes",
    "jobs swept under faults",
    "poison queries",
]
_ESSENTIAL_TO_ANALYSTS = [
    *(f"answers about {family}" for family in analyses.FAMILIES),
    "answers from histograms",
    "answers from partial results",
    "answers from windows in series order",
    "reads of partial results",
]


def _compactions_under_faults(record: Record) -> int:
    """Those between the first and the last version that a client was told of while a fault was on."""
    main = record.ops[0].table if record.ops else ""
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
    answered = Counter(op.how.partition(":")[0] for op in record.ops if op.ack)
    unknown = [batch for batch, ops in model.writes.items() if not any(op.ack or op.refused for op in ops)]
    bucket = model.bucket
    slots = bucket.slots
    last_trouble = max((fault.end for fault in record.faults if fault.store_unwell), default=0)
    return {
        "writes acknowledged": acknowledged["write"],
        "writes of unknown outcome": len(unknown),
        "of which committed": sum(batch in model.born for batch in unknown),
        "batches of lines": sum(op.how == "lines" for op in record.ops if op.ack),
        "batches of lines overtaken": sum(op.how == "lines" and op.kind == "write" and not op.key for op in record.ops),
        "statements sent twice": len(record.trials_of("story")),
        **keyed_checks.figures(record, model),
        **materialized.figures(record),
        **mixture_checks.figures(record, model),
        "deletes": acknowledged["delete"],
        "drops": acknowledged["drop"],
        "refusals": sum(op.refused for op in record.ops),
        "answers": acknowledged["query"],
        "answers from the swarm": sum(op.in_swarm for op in record.ops),
        "answers by Postgres": sum(op.by_postgres and op.kind == "query" for op in record.ops if op.ack),
        "joins": sum(op.in_swarm and len(op.attempts) > 1 for op in record.ops),
        "answers from summaries under faults": sum(
            any(fault.start < op.sent < fault.end for fault in record.faults) for op in record.ops if op.from_summaries
        ),
        **{f"answers about {name}": answered[name] for name in analyses.FAMILIES},
        **{f"answers from {way}": sum(way in op.ways for op in record.ops) for way in analyses.WAYS},
        "answers from a disk cache": sum(op.from_disk for op in record.ops),
        "answers as of an earlier version": sum(op.as_of is not None for op in record.ops if op.ack),
        "jobs cancelled": sum(op.ack.body == {"state": "cancelled", "local": False} for op in record.ops if op.ack),
        "columns added": acknowledged["alter"],
        "batches expired": len(model.expired),
        "keys expired": sum(op.reuses_key for op in record.ops if op.ack),
        "lists of nodes": acknowledged["roster"],
        "refusals of revoked tokens": sum(op.revoked_at is not None and op.refused for op in record.ops),
        "tries of tokens revoked over 60 s before": sum(
            op.sent - op.revoked_at > client_checks.REVOCATION_LIMIT for op in record.ops if op.revoked_at is not None
        ),
        "poison queries": sum(op.kind == "poison" for op in record.ops),
        "versions": len(record.versions),
        "compactions": sum(version.compacts for version in record.versions),
        "compactions of the main table under faults": _compactions_under_faults(record),
        "summary files": sum(r.verb == "PUT" and r.key.startswith("summaries/") for r in record.requests),
        "reads of summaries": sum(r.verb == "GET" and r.key.startswith("summaries/") for r in record.requests),
        "reads of packs": sum(r.verb == "GET" and r.key.startswith("packs/") for r in record.requests),
        "reads of partial results": sum(r.verb == "GET" and r.key.startswith("partials/") for r in record.requests),
        "reads of the index of keys": sum(r.verb == "GET" and r.key.startswith("key-index/") for r in record.requests),
        "floors raised": sum(key.startswith("floors/") and "/_swarm/" not in key for key in slots),
        "sweeps": sum(key.startswith("floors/_swarm/") for key in slots),
        "jobs swept under faults": sum(floors[0].sent / 1e6 < last_trouble for floors in bucket.job_sweeps.values()),
        "slots won again": sum(len(winners) > 1 for winners in slots.values()),
        "nodes expired": len(bucket.expiries),
        "fences in leases": sum("fence" in won.body for _, _, won in bucket.lease_entries),
        "fences in lanes": len(bucket.lane_fences),
        "fences in ledgers": sum(len(version.fences) for version in record.versions),
        "task outputs": len(bucket.outputs),
        "slots deleted unread": sum(
            winners[0].body is None for key, winners in slots.items() if key.startswith("nodes/") or "/tasks/" in key
        ),
    }


def the_run_proves_something(record: Record, model: Model) -> Iterator[str]:
    """A run in which little happened, or whose copy of a ledger stops short, must not pass."""
    if record.scene:
        yield from scene_checks.gaps(record)
        if record.trials_of("analyses"):
            counted = figures(record, model)
            yield from (f"the scene had no {name}" for name in _ESSENTIAL_TO_ANALYSTS if not counted[name])
        return
    counted = figures(record, model)
    essential = list(_ESSENTIAL)
    is_proxied = not record.trials_of(ON_A_DIRECTORY)
    if record.in_lab and is_proxied:
        essential += _ESSENTIAL_IN_LAB
    began = min((fault.start for fault in record.faults), default=0) if record.census else 0  # It takes long to set up.
    if is_proxied and any(fault.start > began + LONG_RUN and fault.store_unwell for fault in record.faults):
        essential += _ESSENTIAL_IN_LONG_RUN
        if any(op.how == "eras" for op in record.ops):
            essential.append("reads of packs")
        if record.trials_of(materialized.SORT):
            essential += materialized.figures(record)
        if any(probes.holds(op.table) for op in record.ops):
            essential += _ESSENTIAL_TO_ANALYSTS
    yield from (f"the run had no {name}" for name in essential if not counted[name])
    if unread := counted["slots deleted unread"]:
        yield f"{unread} entries of leases and tasks could not be read, so fences and outputs may have gone unseen"
    copied = {version.key for version in record.versions}
    followed = {version.table for version in record.versions}
    for key in model.bucket.slots:
        if record.census and key.startswith("tables/") and key.split("/")[1] not in followed:
            continue
        if "/_delta_log/" in key and key.endswith(".json") and key not in copied:
            yield f"{key} was won, and cannot be reached from version 0"


def the_checker_itself_works(record: Record, _: Model) -> Iterator[str]:
    """If it did not, the other verdicts are of what the run did before and despite that."""
    yield from record.mishaps


def _verdict(check: Callable[[Record, Model], Iterator[str]], record: Record, model: Model) -> list[str]:
    """Prints it at once. A check that breaks down has failed, and the others are still made."""
    violations, began = Mishaps(), time.monotonic()
    with violations.noted(check.__name__):
        violations.extend(check(record, model))
    _show(check.__name__, violations, time.monotonic() - began)
    return violations


def _show(name: str, violations: list[str], seconds: float = 0) -> None:
    took = f", judged in {seconds:.0f} s" if seconds >= 10 else ""
    lines = [f"FAIL {name} ({len(violations)}){took}" if violations else f"ok   {name}{took}"]
    print(*lines, *(f"       {violation[:700]}" for violation in violations[:3]), sep="\n", flush=True)


def _slowest_store(record: Record) -> float:
    """The store's own median time for a request, in its worst ten seconds. The proxy's delays are not in it."""
    times = defaultdict(list)
    for request in record.requests:
        times[request.sent // 10_000_000].append((request.answered - request.sent) / 1e6)
    return max(map(statistics.median, times.values()), default=0)


GUEST_CHECKS = [
    *client_checks.CHECKS,
    story_checks.statements_count_once,
    *keyed_checks.CHECKS,
    materialized.expired_rows_count_once,
    the_run_proves_something,
    the_checker_itself_works,
]
LAB_CHECKS = [
    *GUEST_CHECKS,
    *client_checks.LAB_CHECKS,
    *bucket_checks.CHECKS,
    *roster_checks.CHECKS,
    damage_checks.the_bucket_ends_sound,
]
SCENE_CHECKS = scene_checks.CHECKS | damage_checks.CHECKS | mixture_checks.CHECKS  # By the sort of trial they judge.
CHECKS = [*LAB_CHECKS, *roster_checks.FULL_RUN_CHECKS, *SCENE_CHECKS]


def _describe(record: Record, model: Model) -> None:
    kinds = Counter(fault.kind for fault in record.faults)
    statuses = Counter(attempt.status or "no answer" for op in record.ops for attempt in op.attempts)
    print(f"{len(record.faults)} faults:", ", ".join(f"{kind} {n}" for kind, n in sorted(kinds.items())))
    print("exercised:", ", ".join(f"{name} {n}" for name, n in figures(record, model).items() if n))
    if trials := Counter(trial.sort for trial in record.trials):
        print("trials:", ", ".join(f"{sort} {n}" for sort, n in trials.items()))
    print("replies:", ", ".join(f"{status}: {n}" for status, n in statuses.most_common()))
    if worst := max(client_checks.query_waits(record), key=lambda wait: wait[0], default=None):
        print(f"longest wait for a query while the store was well: {worst[0]:.1f} s ({worst[1].how}, {worst[1].key})")
    answers = [answer for op in record.ops if op.kind == "query" for answer in op.successes]
    slowest = max((answer.done - answer.sent for answer in answers), default=0)
    print(f"slowest attempt that was answered: {slowest:.1f} s (a client moves on after {TIMEOUT:.0f} s of silence)")
    if (listing := max((fault.details.get("began_after", 0) for fault in record.faults), default=0)) >= 10:
        print(f"the lab took up to {listing:.0f} s to list the store for stale listings")
    if record.in_lab:
        print(f"the store itself took a median of {_slowest_store(record):.2f} s in its worst ten seconds")
    else:
        print("a guest knows neither the faults nor the store's requests: waits, leases and fences are not judged")


def judge(folder: Path) -> bool:
    """Prints the verdicts, writes every violation to violations.txt, and says whether all passed."""
    gc.disable()  # A record is millions of objects with no cycles, which it would only walk again and again.
    record = Record.load(folder)
    model = Model(record)
    with (mishaps := Mishaps()).noted("the figures"):
        _describe(record, model)
    record.mishaps += mishaps
    checks = list(LAB_CHECKS if record.in_lab else GUEST_CHECKS)
    checks += [check for check, sort in SCENE_CHECKS.items() if record.trials_of(sort)]
    checks += roster_checks.FULL_RUN_CHECKS if record.census else []
    verdicts = census_rules.report(record) if record.census else {}
    for name, violations in verdicts.items():
        _show(name, violations)
    verdicts |= {check.__name__: _verdict(check, record, model) for check in checks}
    with (folder / "violations.txt").open("w") as file:
        for name, violations in verdicts.items():
            file.writelines(f"{name}: {violation}\n" for violation in violations)
    failed = sum(map(bool, verdicts.values()))
    print(f"the record and the logs are in {folder}")
    print(f"{len(verdicts) - failed} passed, {failed} failed")
    return not failed
