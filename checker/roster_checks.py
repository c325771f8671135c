"""Checks of who is taken for dead, and of what `/v1/nodes` says, against the leases and the faults."""

from __future__ import annotations

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from .bucket import Bucket
from .model import Model
from .record import CLOCK_GAP, Fault, Record

# No document bounds how late the list may be. Up to 160 nodes, this is twice an idle lease and 20 s more.
NEWS_LIMIT = 120.0
_NO_EXCUSE = ("disk-corrupt", "disk-unwritable")  # They neither stop a node nor hold it up.


@dataclass
class Lease:
    """One node id. Times are seconds since the run began."""

    process: int | None = None
    beats: list[float] = field(default_factory=list)
    closed: float = math.inf
    fenced: bool = False  # By somebody else.
    has_fence: bool = False  # By anybody.


def leases(bucket: Bucket) -> dict[str, Lease]:
    found: dict[str, Lease] = defaultdict(Lease)
    for node, _, won in bucket.lease_entries:
        lease = found[node]
        if "beat" in won.body:
            lease.process = won.node
            lease.beats.append(won.sent / 1e6)
        elif lease.closed == math.inf:
            lease.closed, lease.fenced = won.sent / 1e6, "fence" in won.body and won.node != lease.process
            lease.has_fence = "fence" in won.body
    return {node: lease for node, lease in found.items() if lease.beats}


def well_nodes_are_not_fenced(record: Record, model: Model) -> Iterator[str]:
    """Stale listings, a slow store and wrong clocks are no excuse. A fault of the node, or an unwell store, is."""
    yield from (violation for is_given_up, violation in _fences_of_well_nodes(record, model) if not is_given_up)


def well_nodes_keep_their_lease(record: Record, model: Model) -> Iterator[str]:
    """Nor does a well node fence its own lease, or leave it for another."""
    yield from (violation for is_given_up, violation in _fences_of_well_nodes(record, model) if is_given_up)


def _fences_of_well_nodes(record: Record, model: Model) -> Iterator[tuple[bool, str]]:
    known = leases(model.bucket)
    for node, lease in known.items():
        if not lease.has_fence:
            continue
        last = max((beat for beat in lease.beats if beat <= lease.closed), default=lease.beats[0])
        starts = (other.beats[0] for other in known.values() if other.process == lease.process)
        replaced = any(lease.beats[0] < start < lease.closed for start in starts)
        troubles = _troubles(record, lease.process, -math.inf, lease.closed)
        if not any(last <= fault.end + fault.details.get("lingers", 0) + CLOCK_GAP for fault in troubles):
            said = f"{node} (node {lease.process}) beat at {last:.1f}s, was well, and was fenced at {lease.closed:.1f}s"
            yield replaced or not lease.fenced, said


def nodes_listed_as_expired_commit_nothing(record: Record, model: Model) -> Iterator[str]:
    listed: dict[str, float] = {}
    for listing in (op.ack for op in record.ops if op.kind == "roster" and op.ack):
        for node, state in (listing.body or {}).items():
            if state == "expired":
                listed[node] = min(listing.done, listed.get(node, math.inf))
    for version in record.versions + record.receipts:
        for won in model.bucket.slots.get(version.key, [])[:1]:
            if won.sent / 1e6 > listed.get(version.carrier, math.inf) + CLOCK_GAP:
                yield f"{version.key} was written by {version.carrier}, listed as expired at {listed[version.carrier]:.1f}s"


def the_list_of_nodes_is_true(record: Record, model: Model) -> Iterator[str]:
    """It calls nobody dead whose lease is open, and in time shows every arrival and every death."""
    known = leases(model.bucket)
    for op in record.ops:
        if op.kind != "roster" or not op.ack or op.ack.body is None:
            continue
        listing = op.ack
        overdue = _well_since(record, listing.node, listing.sent)
        for node, lease in known.items():
            state = listing.body.get(node)
            said = f"node {listing.node} lists {node} as {state} at {listing.done:.1f}s"
            if state in ("expired", "left") and lease.closed > listing.done + CLOCK_GAP:
                yield f"{said}, when its lease was open"
            elif state == "alive" and min(lease.beats[-1], lease.closed) < overdue:
                yield f"{said}, and it last beat at {lease.beats[-1]:.1f}s"
            elif state is None and lease.closed > listing.done and lease.beats[0] < overdue < lease.beats[-1]:
                # A node that dies as it starts never reaches the roster, so only its life counts towards the limit.
                if lease.beats[0] < _well_since(record, listing.node, _alive_until(record, lease, listing.sent)):
                    yield f"{said}, and it has been beating since {lease.beats[0]:.1f}s"


def _alive_until(record: Record, lease: Lease, now: float) -> float:
    """A node lives on after its last heartbeat, until a fault strikes it."""
    strikes = (fault.start for fault in record.faults if lease.process in fault.nodes)
    return min((start for start in strikes if lease.beats[-1] <= start <= now), default=now)


def _troubles(record: Record, process: int | None, start: float, end: float) -> list[Fault]:
    return [
        fault
        for fault in record.faults
        if fault.store_unwell or (process in fault.nodes and fault.kind not in _NO_EXCUSE)
        if fault.start <= end and start <= fault.end + CLOCK_GAP
    ]


def _well_since(record: Record, process: int, now: float) -> float:
    """The latest time since which this node and the store have been well together for NEWS_LIMIT in all."""
    needed = NEWS_LIMIT
    for fault in sorted(_troubles(record, process, 0, now), key=lambda fault: -fault.end):
        if now - fault.end >= needed:
            break
        needed -= max(0, now - fault.end)
        now = min(now, fault.start)
    return now - needed


CHECKS = [well_nodes_are_not_fenced, the_list_of_nodes_is_true, nodes_listed_as_expired_commit_nothing]
FULL_RUN_CHECKS = [well_nodes_keep_their_lease]
