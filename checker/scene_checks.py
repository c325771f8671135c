"""Checks of the scenes other than damage and backups, and of whether each scene did what it is for."""

from __future__ import annotations

import itertools
import math
import re
from collections.abc import Iterator

from . import keyed
from .client_checks import QUERY_LIMIT
from .model import Model
from .record import BY_CHANCE, CLOCK_GAP, Record

HEALTH_LIMIT = 60.0
_DEATHS = ("claimant-killed", "poison")


def health_tells_the_truth(record: Record, _: Model) -> Iterator[str]:
    """Within 60 s of losing the store a node says 503 and why, and within 60 s of regaining it 200. It stays live."""
    for trial in record.trials_of("health"):
        faults = [fault for fault in record.faults if fault.kind == trial.name]
        wrong: dict[str, str] = {}
        for op in trial.ops:
            (reply,) = op.attempts
            is_lost = any(fault.start + HEALTH_LIMIT <= reply.sent and reply.done <= fault.end for fault in faults)
            is_well = not any(fault.start <= reply.done and reply.sent <= fault.end + HEALTH_LIMIT for fault in faults)
            said = f"{trial}: {reply.status} {reply.body or reply.error!r} at {reply.sent:.1f}s, with {faults}"
            if op.how == "alive" and reply.status != 200:
                wrong.setdefault("is not live", said)
            elif op.how == "ready" and is_lost and (reply.status != 503 or len(reply.body.split()) < 3):
                wrong.setdefault("does not say what is wrong", said)
            elif op.how == "ready" and is_well and reply.status != 200:
                wrong.setdefault("is well, and does not say so", said)
        yield from (f"the node {what}: {said}" for what, said in wrong.items())


def deaths_by_chance_fail_no_query(record: Record, _: Model) -> Iterator[str]:
    """Each death is followed within 60 s by another node's claim, and the last by the answer."""
    deaths = sorted(fault.start for fault in record.faults if fault.kind in _DEATHS)
    for op in record.ops:
        if op.how == BY_CHANCE:
            waits = [later - earlier for earlier, later in itertools.pairwise([*deaths, op.attempts[-1].done])]
            if not op.ack or max(waits, default=0) > QUERY_LIMIT:
                yield f"the waits after each death were {list(map(round, waits))} s: {op}"


def stray_tags_leave_declared_tables_alone(record: Record, _: Model) -> Iterator[str]:
    """Their options stay and their files are not rewritten. Each line is refused, or else it is there."""
    for trial in record.trials_of("tag"):
        replies = {op.how: op.ack.body for op in trial.ops if op.ack}
        before, after = (
            re.sub(r".*\) WITH ", "", replies[f"definition {when}"][0]["definition"]) for when in ("before", "after")
        )
        if before != after:
            yield f"{trial}: its options went from {before} to {after}"
        if gone := set(trial.facts["files before"]) - set(trial.facts["files after"]):
            yield f"{trial}: {len(gone)} of its {len(trial.facts['files before'])} files were rewritten"
        strays = [op for op in trial.ops if op.how == "misspelt"]
        if replies["count"] != [{"n": trial.facts["rows"] + sum(bool(op.ack) for op in strays)}]:
            yield f"{trial}: it has {replies['count']} after {trial.facts['rows']} rows and {list(map(str, strays))}"


def mistyped_buckets_are_refused(record: Record, _: Model) -> Iterator[str]:
    for trial in record.trials_of("bucket name"):
        if not trial.commands[0].status or trial.facts["made"]:
            yield f"{trial}: the node made {trial.facts['made']}: {trial.commands[0]}"


def upgrades_fail_no_request(record: Record, _: Model) -> Iterator[str]:
    """A node that is not itself being restarted answers every request. Only 429 is excused, as overload."""
    upgrades = [fault for fault in record.faults if fault.kind == "upgrade"]
    for op in record.ops:
        for attempt in op.attempts:
            restarting = any(
                attempt.node in fault.nodes and fault.start - CLOCK_GAP <= attempt.done and attempt.sent <= fault.end
                for fault in record.faults
            )
            if upgrades and not attempt.decided and attempt.status != 429 and not restarting:
                yield f"{attempt.status} {attempt.error} from node {attempt.node} at {attempt.done:.1f}s: {op}"


def gaps(record: Record) -> Iterator[str]:
    """What a scene should have done, and did not."""
    if all(trial.sort == keyed.TRIAL for trial in record.trials):
        yield "the scene had no trial"
    deaths = sum(fault.kind in _DEATHS for fault in record.faults)
    for trial in record.trials_of("deaths"):
        if deaths != trial.facts["deaths"]:
            yield f"{deaths} claimants were killed, and not {trial.facts['deaths']}"
    if record.trials_of("upgrade") and not any(op.in_swarm for op in record.ops):
        yield "no query was spread"
    if record.trials_of("keys"):
        first_fault = min((fault.start for fault in record.faults), default=math.inf)
        reads = [r for r in record.requests if r.verb == "GET" and r.key.startswith("key-index/")]
        if not any(read.sent / 1e6 > first_fault for read in reads):
            yield "no node read the index of keys under faults"
    if harmed := [trial.facts["key"] for trial in record.trials_of("damage") if not trial.facts.get("is_chosen")]:
        wanted = (
            "settings/ nodes/ roster/ catalog/ lanes/ keys/ floors/_swarm/ summaries/ board/ /tasks/ /out/ /outline"
        )
        yield from (f"no {kind} was damaged" for kind in wanted.split() if not any(kind in key for key in harmed))


CHECKS = {
    health_tells_the_truth: "health",
    deaths_by_chance_fail_no_query: "deaths",
    stray_tags_leave_declared_tables_alone: "tag",
    mistyped_buckets_are_refused: "bucket name",
    upgrades_fail_no_request: "upgrade",
}
