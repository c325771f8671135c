"""Checks of the proxy's record of the bucket, against docs/internals/protocol.md and docs/internals/jobs.md."""

from __future__ import annotations

from collections import Counter, defaultdict
from collections.abc import Iterator
from math import inf
from typing import Any

from .bucket import Bucket
from .damage_checks import floors_of_repairs, lost_versions
from .model import Model
from .record import CLOCK_GAP, Record, Request

_LEAST_GRACE_MS = 4_000


def one_winner_counts(record: Record, model: Model) -> Iterator[str]:
    """A slot may be won again only after a deletion, and once the bucket says that it no longer counts."""
    bucket = model.bucket
    retired = _Retired(record, bucket)
    # The proxy names only the first key of a batch delete, so any deletion may have covered any slot.
    deletions = [request for request in record.requests if request.verb == "DELETE"]
    for key, winners in bucket.slots.items():
        for earlier, later in zip(winners, winners[1:]):
            if not any(earlier.sent <= d.answered and d.sent <= later.answered for d in deletions):
                yield f"{key} was won twice with no deletion between: {earlier}, {later}"
            elif not retired.covers(earlier, later):
                yield f"{key} was won again while it still counted: {earlier}, {later}"
    lost = lost_versions(record)  # A ticket whose receipt a repair gave up may be taken again.
    kept = record.versions + [version for version in record.receipts if (version.table, version.number) not in lost]
    tickets = Counter((version.table, *ticket) for version in kept for ticket in version.tickets)
    yield from (f"ticket {ticket} has {count} receipts" for ticket, count in tickets.items() if count > 1)
    results: dict[str, Request] = {}
    for task, named, entry in bucket.outputs:
        first = results.setdefault(task, entry)
        if (len(named) != 1 or first.body["ending"] != entry.body["ending"]) and not retired.covers(first, entry):
            yield f"task {task} has more than one output: {first}, {entry}"


class _Retired:
    """Which slots had ceased to count, and when: those below a floor, behind a lane, or of a swept job."""

    def __init__(self, record: Record, bucket: Bucket) -> None:
        slots = bucket.slots
        self._floors: dict[str, list[Request]] = defaultdict(list)
        for key, (first, *_) in slots.items():
            if key.startswith("floors/") and first.body is not None:
                self._floors[key.split("/")[1]].append(first)
        for table, version, began in floors_of_repairs(record):
            self._floors[table].append(Request("PUT", "", None, int(began * 1e6), int(began * 1e6), version))
        self._job_sweeps = bucket.job_sweeps
        self._passed: dict[str, int] = {}  # When a version took each ticket, or closed each whole lane.
        for version in record.versions + record.receipts:
            for won in slots.get(version.key, [])[:1]:
                for name in [f"{node}-{slot:020}" for node, slot in version.tickets] + version.fences:
                    self._passed.setdefault(f"lanes/{version.table}/{name}", won.sent)
        read = {version.key for version in record.versions + record.receipts}
        self._last_unread: dict[str, int] = {}  # When each table last won a version whose receipts are not known.
        for key, (first, *_) in slots.items():
            if "/_delta_log/" in key and key.endswith(".json") and key not in read:
                table = key.split("/")[1]
                self._last_unread[table] = max(first.answered, self._last_unread.get(table, 0))

    def covers(self, earlier: Request, win: Request) -> bool:
        def floors(name: str) -> list[Any]:
            return [floor.body for floor in self._floors[name] if floor.sent <= win.answered]

        match win.key.split("/"):
            case ["tables", table, "_delta_log", name] if name.endswith((".json", ".checkpoint.parquet")):
                return any(floor > int(name.partition(".")[0]) for floor in floors(table))
            case ["lanes", table, _]:
                passed = min(self._passed.get(key, inf) for key in (win.key, win.key.rpartition("-")[0]))
                return passed <= win.answered and self._last_unread.get(table, -inf) < win.sent
            case ["nodes", node, slot]:
                return any(floor["leases"].get(node, 0) > int(slot) for floor in floors("_swarm"))
            case ["roster" | "board" as chain, slot]:
                return any(floor[chain] > int(slot) for floor in floors("_swarm"))
            case [
                "jobs",
                _,
                nonce,
                "tasks" | "end" | "last-step" | "answered" | "answered.copy" | "kept" | "kept.copy",
                *_,
            ]:
                return any(int(nonce, 16) in floor["jobs"] for floor in floors("_swarm"))
            case ["jobs", _, "job"]:
                sweeps = self._job_sweeps.get(win.key, [])
                return any(earlier.sent <= floor.answered and floor.sent <= win.answered for floor in sweeps)
            case ["jobs", job, "job.copy"]:
                return any(floor.sent <= win.answered for floor in self._job_sweeps.get(f"jobs/{job}/job", []))
            case ["probes", _]:
                return True  # Their own writer deletes them, and nothing rests on them afterwards.
        return False  # Floors and the catalog are never deleted, and a data file's name is never used again.


def nothing_counts_after_a_fence(record: Record, model: Model) -> Iterator[str]:
    bucket = model.bucket
    slots, expired = bucket.slots, bucket.expiries

    def after_expiry(node: str, key: str) -> bool:
        return node in expired and key in slots and slots[key][0].sent > expired[node]

    def may_have_bundled(node: str, version_key: str) -> bool:
        """A bundle counts until a version records its node's fence, whatever is in its slots, then or later."""
        won = slots.get(version_key, [])[:1]
        is_after_a_bundle = any(bucket.first_bundles.get(node, inf) <= it.answered for it in won)
        return is_after_a_bundle and not after_expiry(node, version_key)

    fenced: set[tuple[str, str]] = set()
    for version in sorted(record.versions + record.receipts, key=lambda version: version.number):
        table, name = version.table, f"{version.table} v{version.number}"
        if (table, version.carrier) in fenced or after_expiry(version.carrier, version.key):
            yield f"{name} was written by {version.carrier} after its fence"
        for node, slot in version.tickets:
            lane = f"lanes/{table}/{node}"
            is_late = slot > bucket.lane_fences.get(lane, slot) or after_expiry(node, f"{lane}-{slot:020}")
            if (table, node) in fenced or is_late and not may_have_bundled(node, version.key):
                yield f"{name} takes ticket {slot} of {node} after its fence"
        fenced.update((table, node) for node in version.fences)
    first_outputs: dict[str, Request] = {}
    for task, winners, entry in bucket.outputs:
        if first_outputs.setdefault(task, entry) is entry and any(after_expiry(node, entry.key) for node in winners):
            yield f"{entry.key} is an output that {winners} wrote after expiring"
    entries = bucket.lease_entries
    lease_fences = {node: slot for node, slot, won in entries if "fence" in won.body}
    for node, slot, won in entries:
        if "beat" in won.body and slot > lease_fences.get(node, slot):
            yield f"{won.key} is a heartbeat after a fence"


def only_silent_nodes_are_fenced(record: Record, model: Model) -> Iterator[str]:
    """Another node's fence comes no sooner than the least grace after the heartbeat that it replaces was due.

    The step from format 1 fences every older node, silent or not.
    """
    entries = {(node, slot): won for node, slot, won in model.bucket.lease_entries}
    for (node, slot), fence in entries.items():
        last = entries.get((node, slot - 1))
        if "fence" in fence.body and last and "beat" in last.body and last.node != fence.node:
            silence, interval = (fence.answered - last.sent) / 1e3, last.body["beat"]["next_in_ms"]
            if silence < interval + _LEAST_GRACE_MS and fence.sent / 1e6 > record.format_2_since + CLOCK_GAP:
                yield f"{fence.key} fences a node after {silence:.0f} ms, with a heartbeat due in {interval} ms"


CHECKS = [one_winner_counts, nothing_counts_after_a_fence, only_silent_nodes_are_fenced]
