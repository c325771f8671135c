"""Checks of what clients sent and got back. Each yields its violations. docs/internals/promises.md names them."""

from __future__ import annotations

import bisect
import itertools
import math
import os
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from .model import Model
from .postgres import TRY_AGAIN
from .queries import ROUNDED
from .record import BY_CHANCE, CHANGES, CLOCK_GAP, ON_A_DIRECTORY, POISONS, Attempt, Cell, Fault, Op, Record, Request

QUERY_LIMIT = 60.0
REVOCATION_LIMIT = 60.0
_CANCELLATION = 1e-8  # The analysts' values have both signs, so a result near zero may have no digit right.
_JUDGES = os.cpu_count()
_STORE_TICK = 1.0  # Last-Modified, by which the swarm tells ages, is in whole seconds.


def acknowledged_writes_survive(record: Record, model: Model) -> Iterator[str]:
    """Each is in the ledger at the version that was named, and nothing takes it out but DELETE or DROP."""
    expected = model.changes()
    for version in record.versions:
        should = expected.pop((version.table, version.number), Counter())
        did = dict(version.change)
        for batch in sorted(should.keys() | did.keys()):
            if batch in model.born and did.get(batch, 0) != should[batch]:
                yield (
                    f"{version.table} v{version.number} ({version.operation}) changes batch {batch} by "
                    f"{did.get(batch, 0)} rows, and should by {should[batch]}: {model.writes[batch][0]}"
                )
    for table, number in expected:
        yield f"{table} v{number} was acknowledged, and is not in the ledger"
    for batch, ops in model.writes.items():
        if batch not in model.born and any(op.ack for op in ops):
            yield f"acknowledged, and in no version: {ops[0]}"


def writes_are_whole_and_once(record: Record, model: Model) -> Iterator[str]:
    for batch, ops in model.writes.items():
        if [(table, size) for table, _, size in model.arrivals[batch]] not in ([], [(ops[0].table, ops[0].size)]):
            yield f"a batch of {ops[0].size} rows arrived as {model.arrivals[batch]}: {ops[0]}"
    for op in record.ops:
        if op.kind in ("write", "delete") and op.how != "lines" and any(ack.count != op.size for ack in op.successes):
            yield f"{op.size} rows were acknowledged as {[ack.count for ack in op.successes]}: {op}"


def repeats_get_the_first_version(record: Record, _: Model) -> Iterator[str]:
    first: dict[tuple[str, int | None], tuple[Op, Attempt]] = {}
    for op in record.ops:
        if op.key and op.kind in CHANGES:
            for ack in op.successes:
                original, told = first.setdefault((op.key, op.batch), (op, ack))
                if ack.version != told.version:
                    yield f"one key got v{told.version} and v{ack.version}: {original} / {op}"


def rows_and_keys_are_kept_long_enough(_: Record, model: Model) -> Iterator[str]:
    """Retention takes no row early, and no key takes other rows before it has expired."""

    def early(op: Op, since: int, until: int) -> bool:
        age = model.committed.get((op.table, until), 0) - model.committed.get((op.table, since), 0)
        return age < (op.kept_for or math.inf) - _STORE_TICK

    users: dict[str, int] = {}
    for batch, born in sorted(model.born.items(), key=lambda item: item[1]):
        op = model.writes[batch][0]
        if batch in model.expired and early(op, born, model.expired[batch]):
            yield f"rows of v{born} were gone in v{model.expired[batch]}, within {op.kept_for} s: {op}"
        if op.key:
            if op.key in users and early(op, users[op.key], born):
                yield f"a key of v{users[op.key]} took other rows in v{born}: {op}"
            users[op.key] = born


def refused_writes_never_appear(record: Record, model: Model) -> Iterator[str]:
    strays = {batch: [] for batch, arrivals in model.arrivals.items() if arrivals and batch not in model.born}
    for op in record.ops:
        if op.batch in strays:
            strays[op.batch].append(str(op))
    for batch, senders in strays.items():
        yield f"batch {batch} arrived as {model.arrivals[batch]}: {senders or 'nobody sent it'}"


def answers_are_one_version(record: Record, model: Model) -> Iterator[str]:
    def compare(op: Op) -> str | None:
        for answer in op.successes:
            if answer.version is None or answer.rows is None or (op.table, answer.version) not in model.committed:
                return f"the answer names no committed version: {op}"
            if op.as_of not in (None, answer.version):
                return f"v{op.as_of} was asked for: {op}"
            joined = (op.joined, answer.joined_version) if op.joined else None
            if joined and joined not in model.committed:
                return f"the answer names no committed version of {op.joined}: {op}"
            expected = model.answer(op.table, answer.version, op.reference or op.sql or "", joined)
            if not _same(op, answer.rows, expected):
                got, wanted = Counter(map(tuple, answer.rows)), Counter(map(tuple, expected))
                return f"v{answer.version} gave {list(got - wanted)[:3]} in place of {list(wanted - got)[:3]}: {op}"
        return None

    asked = (op for op in record.ops if op.kind in ("query", "poison") and not op.by_postgres)
    with ThreadPoolExecutor(_JUDGES) as pool:
        yield from filter(None, pool.map(compare, asked))


def postgres_answers_are_one_recent_version(record: Record, model: Model) -> Iterator[str]:
    """They name none, so each is tried: from the newest known before the query to the newest at its end."""
    seen = Seen(record)

    def matches(op: Op) -> bool:
        assert op.ack
        version = seen.before(op.table, op.ack.sent)
        while model.committed.get((op.table, version), math.inf) <= op.ack.done:
            if _same(op, op.ack.rows or [], model.answer(op.table, version, op.reference or op.sql or "")):
                return True
            version += 1
        return False

    asked = [op for op in _queries(record) if op.by_postgres and op.ack]
    with ThreadPoolExecutor(_JUDGES) as pool:
        yield from (f"no version gives its rows: {op}" for op, ok in zip(asked, pool.map(matches, asked)) if not ok)


def _same(op: Op, got: list[list[Cell]], wanted: list[list[Cell]]) -> bool:
    def near(a: Cell, b: Cell) -> bool:
        are_numbers = isinstance(a, float) and isinstance(b, float)
        return a == b or are_numbers and math.isclose(a, b, rel_tol=1e-11, abs_tol=_CANCELLATION * op.is_rounded)

    if op.how != ROUNDED and not op.is_rounded:
        return got == wanted
    return list(map(len, got)) == list(map(len, wanted)) and all(
        map(near, itertools.chain(*got), itertools.chain(*wanted))
    )


class Seen:
    """The highest version of a table that any client had been told of by a given time."""

    def __init__(self, record: Record) -> None:
        told: dict[str, list[tuple[float, int]]] = defaultdict(list)
        for op in record.ops:
            told[op.table] += [(ack.done, ack.version) for ack in op.successes if ack.version is not None]
            if op.joined:
                told[op.joined] += [(ack.done, ack.joined_version) for ack in op.successes if ack.joined_version]
        self._steps = {
            table: list(itertools.accumulate(sorted(events), lambda a, b: (b[0], max(a[1], b[1]))))
            for table, events in told.items()
        }

    def before(self, table: str, time: float) -> int:
        index = bisect.bisect_left(self._steps[table], (time, -1))
        return self._steps[table][index - 1][1] if index else -1


def queries_see_earlier_writes(record: Record, _: Model) -> Iterator[str]:
    """Nor does a query go back behind another's answer. A query id dates from its first attempt."""
    seen = Seen(record)
    for op in _queries(record):
        for answer in op.successes:
            for table, version in (op.table, answer.version), (op.joined, answer.joined_version):
                if table and version is not None and op.as_of is None:
                    if version < (floor := seen.before(table, op.sent if op.key else answer.sent)):
                        yield f"read {table} v{version} when a client already knew of v{floor}: {op}"


def history_is_linear(record: Record, model: Model) -> Iterator[str]:
    """A change comes after all that was known when it was sent, and creates and drops take turns."""
    seen = Seen(record)
    definitions: dict[str, list[tuple[int, str]]] = defaultdict(list)
    for op in record.ops:
        if op.kind not in CHANGES or not op.ack or op.ack.version is None:
            continue
        sent = min(other.sent for other in model.writes[op.batch or 0]) if op.kind == "write" else op.sent
        if op.ack.version <= (known := seen.before(op.table, sent)):
            yield f"put in v{op.ack.version}, though v{known} was known before it was sent: {op}"
        if op.kind in ("create", "drop"):
            definitions[op.table].append((op.ack.version, op.kind))
    for table, events in definitions.items():
        events.sort()
        if [kind for _, kind in events] != [("create", "drop")[n % 2] for n in range(len(events))]:
            yield f"{table} was created or dropped twice running: {events}"
        for batch, born in model.born.items():
            if model.writes[batch][0].table == table:
                at, kind = max((event for event in events if event[0] <= born), default=(-1, "drop"))
                if kind == "drop" or at == born:
                    yield f"rows entered {table} in v{born}, when it was not a live table: {model.writes[batch][0]}"
    for version in record.versions:
        yield from (f"{version.table} v{version.number} {damage}" for damage in version.damage)


def joins_get_the_same_answer(record: Record, model: Model) -> Iterator[str]:
    """A join may give another version only once the sweep's age has passed and a sweep has come between."""
    slots, job_sweeps = model.bucket.slots, model.bucket.job_sweeps
    sweeps = [(slots[key][0], floor) for key, floors in job_sweeps.items() if key in slots for floor in floors]

    def within(request: Request, start: float, end: float) -> bool:
        return start - CLOCK_GAP <= request.answered / 1e6 and request.sent / 1e6 <= end + CLOCK_GAP

    def swept_between(op: Op, earlier: Attempt, later: Attempt) -> bool:
        # The hash from an id to its key is not documented, so any job submitted while the query ran may be its own.
        return later.done >= (op.joinable_until or math.inf) and (
            bool(record.trials_of(ON_A_DIRECTORY))
            or any(within(job, op.sent, earlier.done) and within(floor, earlier.sent, later.done) for job, floor in sweeps)
        )

    for op in _queries(record):
        if op.in_swarm and any(
            (earlier.version, earlier.joined_version) != (later.version, later.joined_version)
            and not swept_between(op, earlier, later)
            for answers in record.by_build(op.successes)
            for earlier, later in itertools.pairwise(sorted(answers, key=lambda answer: answer.done))
        ):
            yield f"one job gave two versions: {op}"


def cancelled_jobs_stay_cancelled(record: Record, _: Model) -> Iterator[str]:
    cancels = _cancels(record)
    for op in _queries(record):
        for cancel in cancels[op.key]:
            if cancel.ack and cancel.ack.body == {"state": "cancelled", "local": False}:
                since, until = cancel.ack.done, op.joinable_until or math.inf
                # The job was of a build that the query had reached by then. Another build may run it afresh.
                builds = record.by_build(op.attempts)
                reached = [attempts for attempts in builds if any(a.sent <= since for a in attempts)] or builds
                if all(any(a.status == 200 and since < a.sent and a.done < until for a in some) for some in reached):
                    yield f"answered though cancelled by {since:.2f}s: {op}"


def _cancels(record: Record) -> dict[str | None, list[Op]]:
    cancels = defaultdict(list)
    for op in record.ops:
        if op.kind == "cancel":
            cancels[op.key].append(op)
    return cancels


def errors_are_as_documented(record: Record, model: Model) -> Iterator[str]:
    lives, cancels = _certain_lives(record), _cancels(record)
    flips = [fault for fault in record.faults if fault.kind == "flipped-reads"]  # Dealt only if asked for by name.

    def invited(op: Op, attempt: Attempt) -> bool:
        """The client did something to which this refusal is the documented reply."""
        match attempt.status, (attempt.error or {}).get("code"):
            case (500, _) | (400, "XX000") if any(f.start < attempt.done and op.sent < f.end for f in flips):
                return True
            case 409, "cancelled" if op.kind == "query":
                return any(cancel.sent < attempt.done for cancel in cancels[op.key])
            case 400, code if op.by_postgres:
                return code in TRY_AGAIN
            case 401, "unauthenticated":
                return op.revoked_at is not None
            case 409, "conflict":
                return op.reuses_key
            case 404, "not_found" if op.as_of is not None:
                superseded = model.committed.get((op.table, op.as_of + 1), math.inf)
                return attempt.done - superseded >= (op.kept_for or 0) - _STORE_TICK
            case 404, "not_found":
                return op.kind == "cancel"  # A query that is short, or has yet to arrive, leaves no trace.
            case 500, "damaged":  # A node of format 1 that has not heard of the step (docs/upgrades.md).
                return "apiary.format" in str(attempt.error) and attempt.sent < record.format_2_since
        return False

    for op in record.ops:
        for attempt in op.attempts:
            if attempt.status is not None and (
                fault := _wrong_with(op, attempt, lives[op.table], invited(op, attempt))
            ):
                yield f"{fault}: {attempt.status} {attempt.error} at {attempt.done:.2f}s: {op}"


def _certain_lives(record: Record) -> dict[str, list[tuple[float, float]]]:
    """When each table existed beyond doubt: from its making, by CREATE or by lines, to the sending of a drop."""
    lives = defaultdict(list)
    drops = [op for op in record.ops if op.kind == "drop"]
    for op in record.ops:
        if op.kind == "create" and op.ack:
            ends = [drop.sent for drop in drops if drop.table == op.table and drop.sent > op.sent]
            lives[op.table].append((op.ack.done, min(ends, default=math.inf)))
        elif op.how == "lines" and op.ack and not lives[op.table]:  # Such a table is never dropped.
            lives[op.table].append((op.ack.done, math.inf))
    return lives


def _wrong_with(op: Op, attempt: Attempt, lives: list[tuple[float, float]], invited: bool) -> str | None:
    error = attempt.error or {}
    if "malformed" in error or (attempt.status != 200 and not {"code", "message"} <= error.keys()):
        return "a malformed reply"
    if attempt.status in (429, 503):
        return "no Retry-After" if attempt.retry_after is None else None
    if op.refusal:
        got = {"status": attempt.status, **error}
        return None if op.refusal.items() <= got.items() else f"expected {op.refusal}"
    if attempt.status == 200 or invited:
        return None
    if op.kind == "create":
        lost_a_race = not op.ack and any(attempt.done <= end and op.sent <= start for start, end in lives)
        may_refuse = attempt.status == 409 and lost_a_race
    else:
        surely_there = any(start <= attempt.sent and attempt.done <= end for start, end in lives)
        may_refuse = attempt.status in (404, 409) and op.kind not in ("drop", "roster", "access") and not surely_there
    return None if may_refuse else "a sound request failed"


def query_waits(record: Record) -> Iterator[tuple[float, Op]]:
    """For each query, the longest that its client waited at a stretch while the store was well.

    A wait counts from its first attempt, which is never later than the failure that delays it. Joining a job that
    has answered is a wait of its own.
    """
    for op in _queries(record):
        waits: list[list[Attempt]] = [[]]
        for attempt in op.attempts:
            waits[-1].append(attempt)
            if attempt.decided:
                waits.append([])
        yield max(_longest_stretch(attempts, record.faults) for attempts in waits if attempts), op


def _longest_stretch(attempts: list[Attempt], faults: list[Fault]) -> float:
    """The count begins anew when the store recovers, or a fault strikes the very node at which the client waits.

    Neither excuses the time that had passed before it.
    """
    start, end, longest = attempts[0].sent, attempts[-1].done, 0.0
    for fault in sorted((f for f in faults if f.start <= end and start <= f.end), key=lambda fault: fault.start):
        if fault.store_unwell or any(a.node in fault.nodes and a.sent <= fault.start <= a.done for a in attempts):
            longest = max(longest, fault.start - start)
            start = max(start, fault.end if fault.store_unwell else fault.start)
    return max(longest, end - start)


def queries_finish_in_time(record: Record, _: Model) -> Iterator[str]:
    yield from (f"waited {wait:.1f}s: {op}" for wait, op in query_waits(record) if wait > QUERY_LIMIT)


def revoked_tokens_stop_working(record: Record, _: Model) -> Iterator[str]:
    for op in record.ops:
        if op.revoked_at is not None and op.ack and op.ack.sent - op.revoked_at > REVOCATION_LIMIT:
            yield f"a token that was revoked at {op.revoked_at:.1f}s still worked: {op}"


def poison_kills_three(record: Record, _: Model) -> Iterator[str]:
    """And then one child in quarantine; or 16 nodes, if it wrecks them whole. Three deaths by chance fail no query."""
    asked = [op for op in record.ops if op.kind == "poison" and op.how != BY_CHANCE]
    for op, until in zip(asked, [*(op.sent for op in asked[1:]), math.inf]):
        deaths, children = (
            [fault.start for fault in record.faults if fault.kind == kind and op.sent <= fault.start < until]
            for kind in ("poison", "poison-child")
        )
        last = op.attempts[-1]
        if (
            len(deaths) not in POISONS[op.how]
            or len(children) != int(op.how == "crash")
            or last.status != (200 if op.how == "bad-luck" else 500)
            or last.done - max(deaths) > QUERY_LIMIT
        ):
            yield f"nodes died at {list(map(round, deaths))}, and children at {list(map(round, children))}: {op}"


def everything_ends_once_healed(record: Record, _: Model) -> Iterator[str]:
    for op in record.ops:
        if op.insists and not op.attempts[-1].decided:
            yield f"never got an outcome: {op}"


def nodes_do_not_crash(record: Record, _: Model) -> Iterator[str]:
    yield from record.crashes


def _queries(record: Record) -> list[Op]:
    return [op for op in record.ops if op.kind == "query"]


CHECKS = [
    acknowledged_writes_survive,
    writes_are_whole_and_once,
    repeats_get_the_first_version,
    rows_and_keys_are_kept_long_enough,
    refused_writes_never_appear,
    answers_are_one_version,
    postgres_answers_are_one_recent_version,
    queries_see_earlier_writes,
    history_is_linear,
    joins_get_the_same_answer,
    cancelled_jobs_stay_cancelled,
    errors_are_as_documented,
    revoked_tokens_stop_working,
    everything_ends_once_healed,
]
LAB_CHECKS = [queries_finish_in_time, poison_kills_three, nodes_do_not_crash]  # These need to know the faults.
