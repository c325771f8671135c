"""The proxy's record of the bucket, sorted once into what the checks ask of it."""

from __future__ import annotations

import re
from collections import defaultdict
from collections.abc import Iterator

from .record import BUNDLES, DERIVED, Request


class Bucket:
    def __init__(self, requests: list[Request]) -> None:
        self.slots = _slots(requests)
        self.lease_entries = list(_lease_entries(self.slots))
        self.outputs = list(_outputs(self.slots))
        self.job_sweeps = _job_sweeps(self.slots)
        # The time by which each expired node was so for certain.
        self.expiries = {
            node: won.answered for node, _, won in self.lease_entries if won.body.get("closed") == "expired"
        }
        self.lane_fences = _lane_fences(self.slots)
        self.first_bundles = _first_bundles(requests)


def _slots(requests: list[Request]) -> dict[str, list[Request]]:
    """Each slot's winners, earliest first. There are several only if it was deleted between them."""
    slots = defaultdict(list)
    for request in sorted(requests, key=lambda request: request.sent):
        if request.verb == "PUT" and not request.key.startswith((*DERIVED, BUNDLES)):
            slots[request.key].append(request)
    return dict(slots)


def _lease_entries(slots: dict[str, list[Request]]) -> Iterator[tuple[str, int, Request]]:
    """(node id, slot, its first winner), where the contents are known."""
    for key, (first, *_) in slots.items():
        if key.startswith("nodes/") and isinstance(first.body, dict):
            _, node, slot = key.split("/")
            yield node, int(slot), first


def _lane_fences(slots: dict[str, list[Request]]) -> dict[str, int]:
    """The lowest slot in which each lane was fenced."""
    fences: dict[str, int] = {}
    for key, winners in slots.items():
        if key.startswith("lanes/") and winners[0].body == "fence":
            lane, _, slot = key.rpartition("-")
            fences[lane] = min(int(slot), fences.get(lane, int(slot)))
    return fences


def _first_bundles(requests: list[Request]) -> dict[str, int]:
    """When each node that has sent bundles sent its first."""
    firsts: dict[str, int] = {}
    for request in requests:
        if request.verb == "PUT" and request.key.startswith(BUNDLES):
            node = request.key.removeprefix(BUNDLES).partition("-")[0]
            firsts[node] = min(request.sent, firsts.get(node, request.sent))
    return firsts


def _outputs(slots: dict[str, list[Request]]) -> Iterator[tuple[str, list[str], Request]]:
    """(task, the nodes that it says won, the entry), for each entry that holds an output."""
    for key, (first, *_) in slots.items():
        if "/tasks/" in key and first.body and "output" in (first.body.get("ending") or {}):
            winners = [attempt["node"] for attempt in first.body["attempts"] if attempt["state"] == "won"]
            yield key.rpartition("/")[0], winners, first


def _job_sweeps(slots: dict[str, list[Request]]) -> dict[str, list[Request]]:
    """For each `jobs/KEY/job`, the entries of the floors that name a nonce found under KEY."""
    keys = {}
    for key in slots:
        match key.split("/"):
            case ["jobs", job, nonce, _, *_] if re.fullmatch("[0-9a-f]+", nonce):
                keys[int(nonce, 16)] = f"jobs/{job}/job"
    sweeps = defaultdict(list)
    for key, (floor, *_) in slots.items():
        if key.startswith("floors/_swarm/") and floor.body is not None:
            for nonce in keys.keys() & floor.body.get("jobs", []):
                sweeps[keys[nonce]].append(floor)
    return dict(sweeps)
