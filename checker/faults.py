"""Injects faults. The seed fixes their order, lengths and details; real processes decide the rest."""

from __future__ import annotations

import itertools
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import datetime, timedelta, timezone
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from . import damage, disks
from .lab import Lab
from .record import Fault
from .settings import Settings
from .swarm import Node

PAUSE = 45.0
GATEWAYS = [
    "gateway",
    "bare",
    "no_such_bucket",
    "unknown_access_key",
]  # Each is a 404 that does not mean "no such key".
CHAINS = ["tables/*/_delta_log/*", "floors/*/*", "lanes/*/*", "nodes/*/*", "jobs/*/*/tasks/*/*", "board/*"]
_GAP = 3.0
_EXTRA_GAP = 12.0
_TASKS = "jobs/*/*/tasks/*/*"
_CLOCK_JUMPS = [-50 * 365 * 86_400, -86_400, -90, 90, 86_400, 10 * 365 * 86_400]
_MORE_CLOCK_JUMPS = [-14 * 60, 0, 14 * 60]  # In a full run. The store accepts a signature that is up to 15 minutes off.
# How often a full run deals these in a round. Each has many variants, of which one dealing tries only one.
_COPIES = {
    "selective": 3, "table-damaged": 3, "aim-commit": 2, "web-page": 2, "redirect": 2, "gateway-date": 2, "slow-deleter": 2
}  # fmt: skip

Action = Callable[[Random, list[Node]], dict[str, Any] | None]  # It may give details for the record.
Kinds = dict[str, tuple[str, Action]]


class Nemesis:
    def __init__(self, lab: Lab, settings: Settings) -> None:
        self.faults: list[Fault] = []
        self.crashes: list[str] = []
        self.damaged: list[str] = []  # Keys.
        self._lab, self._random = lab, Random(f"{settings.seed} faults")
        self._duration, self._versions = settings.duration, f"tables/{settings.table}/_delta_log/*.json"
        self._freed = threading.Condition()
        self._store_lock, self._profile_lock = threading.Lock(), threading.Lock()
        self._names = (f"fault-{n}" for n in range(10**9))
        self._end = 0.0
        self._links = settings.links
        self._copies = _COPIES if settings.full else {}
        self._stalls = [PAUSE] if settings.full else [10, 10, PAUSE]  # The census judges only the long ones.
        self._clock_jumps = _CLOCK_JUMPS + (_MORE_CLOCK_JUMPS if settings.full else [])
        restart = self._restart_with_any_disks if settings.full else self._kill
        # kind: (whom it strikes, what it does)
        self._kinds: dict[str, tuple[str, Action]] = {
            "pause": ("worker", self._pause),
            "kill": ("any", self._kill),
            "kill-carrier": ("carrier", self._kill),
            "kill-worker": ("worker", self._kill),
            "terminate": ("any", partial(restart, signal="terminate")),
            "zombie-carrier": ("carrier", partial(self._zombie, key=self._versions)),
            "late-writes": ("worker", partial(self._hold_writes, stage="before_store")),
            "lost-replies": ("carrier", partial(self._hold_writes, stage="after_store")),
            "cut-requests": ("any", partial(self._cut, way="requests")),
            "cut-replies": ("worker", partial(self._cut, way="replies")),
            "cut-both": ("carrier", partial(self._cut, way="both")),
            "site-cut": ("site", partial(self._cut, way="both")),
            "site-killed": ("site", restart),
            "disk-stalled": ("worker", self._stall_disk),
            "disk-unwritable": ("any", self._block_disk),
            "disk-corrupt": ("any", self._corrupt_disk),
            "restart-empty-disk": ("any", partial(self._kill, meanwhile=disks.empty)),
            "restart-old-disk": ("any", self._restart_with_old_disk),
            "restart-corrupt-disk": ("any", self._restart_with_corrupt_disk),
            "restart-stalled-disk": ("any", self._restart_and_stall_disk),
            "clock-jump": ("nobody", self._jump_clock),
            "hostile-store": ("nobody", partial(self._profile, name="hostile")),
            "slow-store": ("nobody", partial(self._profile, name="rural")),
            "throttle": ("store", self._throttle),
            "outage": ("store", self._outage),
        }
        if disks.can_fill():
            self._kinds["disk-full"] = ("worker", self._fill_disk)
        # These are dealt apart, so that a seed gives the other faults in the same order with them or without.
        extras = {"gateway": ("any", self._gateway), "damaged-hints": ("nobody", self._damage_hints)}
        self._extras: dict[str, tuple[str, Action]] = {kind: extras[kind] for kind in extras if kind in settings.extras}
        self._extras_random = Random(f"{settings.seed} extra faults")

    def choose(self, more: Kinds, only: Collection[str], without: Collection[str]) -> None:
        """Adds kinds to those that are dealt. Then it keeps only those named, if any are, and leaves out others."""
        self._kinds |= more
        if unknown := {*only, *without} - {*self._kinds, *self._extras}:
            raise SystemExit(f"no such kind: {', '.join(unknown)}; there are {', '.join(self._kinds | self._extras)}")
        self._kinds, self._extras = (
            {kind: how for kind, how in kinds.items() if kind not in without and (kind in only or not only)}
            for kinds in (self._kinds, self._extras)
        )

    def time_left(self) -> float:
        return max(0.0, self._end - self._lab.now())

    def run(self) -> None:
        """Deals every kind of fault in each round. They overlap, but in each third round come one by one."""
        self._end = self._lab.now() + self._duration
        started: list[Future[None]] = []
        with ThreadPoolExecutor(64) as pool:
            extras = [pool.submit(self._repeat, kind, Random(self._extras_random.random())) for kind in self._extras]
            for kind, alone in self._deal():
                if self._lab.now() >= self._end:
                    break
                while alone and not all(fault.done() for fault in started[-len(self._deck()) :]):
                    time.sleep(0.2)
                started.append(pool.submit(self._try, kind, Random(self._random.random())))
                time.sleep(self._random.uniform(0.5, 1.5) * _GAP)
            time.sleep(self.time_left())  # There may be no kind to deal.
        for fault in started + extras:
            fault.result()
        self.note_crashes(self._lab.nodes)

    def strike(self, kind: str) -> None:
        """One fault, for a scene that chooses its own."""
        self._end = math.inf
        self._inject(kind, Random(self._random.random()))

    def note_crashes(self, nodes: list[Node]) -> None:
        """Notes, and starts again, those of the nodes that stopped by themselves."""
        for index in self._lab.stopped() & {node.index for node in nodes}:
            self.crashes.append(f"node {index} was found stopped at {self._lab.now():.1f}s")
            self._lab.order("restart", node=index)

    def lose_everything(self, while_down: Callable[[], None]) -> None:
        """Kills every node at once, and starts them all with empty disks."""
        start = self._lab.now()
        self.note_crashes(self._lab.nodes)
        for node in self._lab.nodes:
            self._lab.order("kill", node=node.index)
        time.sleep(1)
        while_down()
        for node in self._lab.nodes:
            disks.empty(self._lab.disk(node))
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lambda node: self._lab.order("restart", node=node.index), self._lab.nodes))
        self.faults.append(Fault("all-killed", start, self._lab.now(), [node.index for node in self._lab.nodes]))

    @contextmanager
    def recorded(self, kind: str, nodes: list[Node]) -> Iterator[None]:
        """For a fault that a scene makes by itself."""
        self.faults.append(fault := Fault(kind, self._lab.now(), math.inf, [node.index for node in nodes]))
        self._lab.harmed.update(fault.nodes)
        yield
        self._lab.harmed.difference_update(fault.nodes)
        fault.end = self._lab.now()

    @contextmanager
    def holding(self, kind: str, wanted: list[Node], **details: Any) -> Iterator[list[Node]]:
        """For a fault that finds its own victims. Gives those that no other fault holds, and records it if any."""
        with self._freed:
            nodes = [node for node in wanted if node.index not in self._lab.harmed]
            self._lab.harmed.update(node.index for node in nodes)
        self.note_crashes(nodes)
        start = self._lab.now()
        try:
            yield nodes
        finally:
            if nodes:
                self.faults.append(Fault(kind, start, self._lab.now(), [node.index for node in nodes], False, details))
            with self._freed:
                self._lab.harmed.difference_update(node.index for node in nodes)
                self._freed.notify_all()

    @contextmanager
    def paused(self, node: Node) -> Iterator[None]:
        self._each("pause", [node])
        yield
        self._each("resume", [node])

    @contextmanager
    def cut_off(self, node: Node, way: str) -> Iterator[None]:
        self._lab.order("cut", scope={"node": node.index}, way=way)
        yield
        self._lab.order("heal", scope={"node": node.index})

    @contextmanager
    def behind_gateway(self, node: Node, kind: str, **match: str) -> Iterator[None]:
        """The lab keeps one such order at a time."""
        self._lab.order("not_found", kind=kind, requests={"scope": {"node": node.index}, **match})
        yield
        self._lab.order("not_found", kind=None)

    @contextmanager
    def writes_held(self, node: Node, stage: str, **match: str) -> Iterator[None]:
        name = self._name()
        requests = {"scope": {"node": node.index}, "verb": "PUT", **match}
        self._lab.order("trap", name=name, stage=stage, requests=requests)
        yield
        self._lab.order("release", name=name)

    def _deck(self) -> list[str]:
        return [kind for kind in self._kinds for _ in range(self._copies.get(kind, 1))]

    def _deal(self) -> Iterator[tuple[str, bool]]:
        for number in itertools.count() if self._kinds else ():
            kinds = self._deck()
            self._random.shuffle(kinds)
            kinds.sort(key=lambda kind: kind != "pause")  # The longest goes first, to fit a short run.
            yield from ((kind, number % 3 == 2) for kind in kinds)

    def _repeat(self, kind: str, random: Random) -> None:
        while (rest := random.uniform(0.5, 1.5) * _EXTRA_GAP) < self._end - self._lab.now():
            time.sleep(rest)
            self._try(kind, random)

    def _try(self, kind: str, random: Random) -> None:
        with self._lab.mishaps.noted(f"the fault {kind}"):
            self._inject(kind, random)

    def _inject(self, kind: str, random: Random) -> None:
        whom, act = (self._kinds | self._extras)[kind]
        with self._claim(whom, random) as nodes:
            if self._lab.now() >= self._end:
                return
            self.note_crashes(nodes)
            start = self._lab.now()
            details = {}
            try:
                details = act(random, nodes) or {}
            finally:
                if whom != "found":  # Those record themselves, through `holding`.
                    indexes = [node.index for node in nodes]
                    self.faults.append(Fault(kind, start, self._lab.now(), indexes, whom == "store", details))

    @contextmanager
    def _claim(self, whom: str, random: Random) -> Iterator[list[Node]]:
        """Takes the store, or nodes that no other fault holds. Three nodes in eight are always left well."""
        lab = self._lab
        if whom in ("nobody", "found"):
            yield []
            return
        if whom == "store":
            with self._store_lock:
                yield []
            return
        nodes: list[Node] = []
        while not nodes and lab.now() < self._end:
            busy = (
                self._next_writer(self._versions if whom == "carrier" else _TASKS)
                if whom in ("carrier", "worker")
                else None
            )
            with self._freed:
                self._freed.wait_for(lambda: len(lab.harmed) < len(lab.nodes))
                free = [node for node in lab.nodes if node.index not in lab.harmed]
                first = next((node for node in free if node.index == busy), random.choice(free))
                wanted = [node for node in lab.nodes if node.site == first.site] if whom == "site" else [first]
                if set(wanted) <= set(free) and len(free) - len(wanted) >= len(lab.nodes) * 3 / 8:
                    nodes = wanted
                    lab.harmed.update(node.index for node in nodes)
                else:
                    self._freed.wait(0.5)
        try:
            yield nodes
        finally:
            with self._freed:
                lab.harmed.difference_update(node.index for node in nodes)
                self._freed.notify_all()

    def _next_writer(self, key: str) -> int | None:
        """The next node to write such a key, if one does so soon."""
        name = self._name()
        self._lab.order("watch", name=name, requests={"verb": "PUT", "key": key})
        seen: list[dict[str, int]] = []
        deadline = self._lab.now() + 2
        while not seen and self._lab.now() < deadline:
            time.sleep(0.02)
            seen = self._lab.order("drain", name=name)
        self._lab.order("unwatch", name=name)
        return seen[-1]["node"] if seen else None

    def _name(self) -> str:
        with self._freed:
            return next(self._names)

    def _each(self, do: str, nodes: list[Node]) -> None:
        for node in nodes:
            self._lab.order(do, node=node.index)

    def _pause(self, _: Random, nodes: list[Node]) -> None:
        self._each("pause", nodes)
        time.sleep(PAUSE)
        self._each("resume", nodes)

    def _kill(
        self, random: Random, nodes: list[Node], signal: str = "kill", meanwhile: Callable[[Path], None] | None = None
    ) -> None:
        self._each(signal, nodes)
        time.sleep(random.uniform(1, 8))
        if meanwhile:
            if signal != "kill":
                self._each("kill", nodes)  # One that is still leaving would go on using its disk.
            for node in nodes:
                meanwhile(self._lab.disk(node))
        self._each("restart", nodes)
        for node in nodes:
            self._lab.restarted.put(node)

    def _zombie(self, random: Random, nodes: list[Node], key: str) -> None:
        """The node freezes with a write on its way, which lands when it wakes."""
        with self.writes_held(nodes[0], "before_store", key=key):
            time.sleep(1)
            self._each("pause", nodes)
            time.sleep(random.choice([12, 20, PAUSE]))
        self._each("resume", nodes)

    def _hold_writes(self, random: Random, nodes: list[Node], stage: str) -> None:
        """Half the time the sender is dead, and another has its address, before they are let go."""
        with self.writes_held(nodes[0], stage):
            time.sleep(random.uniform(5, 25))
            dies = random.random() < 0.5
            if dies:
                self._each("kill", nodes)
                time.sleep(random.uniform(1, 8))
        if dies:
            self._each("restart", nodes)

    def _cut(self, random: Random, nodes: list[Node], way: str) -> None:
        scope = {"site": nodes[0].site} if len(nodes) > 1 else {"node": nodes[0].index}
        self._lab.order("cut", scope=scope, way=way)
        time.sleep(random.uniform(4, 22))
        self._lab.order("heal", scope=scope)

    def _gateway(self, random: Random, nodes: list[Node]) -> None:
        """Sometimes it is only reads that go astray, or only those of one part of the bucket."""
        match = random.choice([{}, {"verb": "GET"}, {"verb": "GET", "key": random.choice(CHAINS)}])
        with self.behind_gateway(nodes[0], random.choice(GATEWAYS), **match):
            time.sleep(random.uniform(4, 15))

    def _damage_hints(self, random: Random, _: list[Node]) -> None:
        """Half of all that the swarm can do without, under its feet."""
        for key in damage.recomputable_keys(self._lab.prefix):
            if random.random() < 0.5:
                with suppress(FileNotFoundError):
                    random.choice(list(damage.HARMS.values()))(self._lab.prefix / key, random)
                    self.damaged.append(key)

    def _stall_disk(self, random: Random, nodes: list[Node]) -> dict[str, Any]:
        self._lab.stall_disk(nodes[0], True)
        time.sleep(seconds := random.choice(self._stalls))
        self._lab.stall_disk(nodes[0], False)
        return {"stalled_for": seconds}

    def _block_disk(self, random: Random, nodes: list[Node]) -> None:
        with disks.unwritable(self._lab.disk(nodes[0])):
            time.sleep(random.uniform(3, 8))

    def _fill_disk(self, random: Random, nodes: list[Node]) -> None:
        """Half the time the node must also start on it."""
        with disks.full(self._lab.disk(nodes[0])):
            if random.random() < 0.5:
                self._kill(random, nodes)
            time.sleep(random.uniform(5, 15))

    def _corrupt_disk(self, random: Random, nodes: list[Node]) -> None:
        disks.corrupt(self._lab.disk(nodes[0]), random)

    def _restart_with_old_disk(self, random: Random, nodes: list[Node]) -> None:
        old = disks.snapshot(self._lab.disk(nodes[0]))
        time.sleep(random.uniform(3, 8))
        self._kill(random, nodes, meanwhile=lambda disk: disks.replace(disk, old))

    def _restart_with_corrupt_disk(self, random: Random, nodes: list[Node]) -> None:
        """Only a node whose memory is empty reads its disk, while the tables are small."""
        self._kill(random, nodes, meanwhile=lambda disk: disks.corrupt(disk, random))

    def _restart_with_any_disks(self, random: Random, nodes: list[Node], signal: str = "kill") -> dict[str, Any]:
        """Each node's disk has a fate of its own."""
        fates = {self._lab.disk(node): random.choice(["same", "old", "old", "empty", "corrupt"]) for node in nodes}
        old = {disk: disks.snapshot(disk) for disk, fate in fates.items() if fate == "old"}

        def harm(disk: Path) -> None:
            match fates[disk]:
                case "old":
                    disks.replace(disk, old[disk])
                case "empty":
                    disks.empty(disk)
                case "corrupt":
                    disks.nick(disk, random)

        time.sleep(random.uniform(3, 8))
        self._kill(random, nodes, signal, meanwhile=harm)
        return {"disks": list(fates.values())}

    def _restart_and_stall_disk(self, random: Random, nodes: list[Node]) -> None:
        self._kill(random, nodes)
        self._stall_disk(random, nodes)

    def _jump_clock(self, random: Random, _: list[Node]) -> None:
        for node in self._lab.nodes:
            if node.index in self._lab.with_clocks and random.random() < 0.7:
                moment = datetime.now(timezone.utc) + timedelta(seconds=random.choice(self._clock_jumps))
                self._lab.order("set_clock", node=node.index, time=moment.isoformat())

    def _profile(self, random: Random, _: list[Node], name: str) -> dict[str, Any]:
        with self._profile_lock:
            ordered = self._lab.now()
            self._lab.set_profile(name)
            details = {"began_after": self._lab.now() - ordered}
            time.sleep(random.uniform(15, 25) if name == "hostile" else random.uniform(5, 10))
            self._lab.set_profile(self._links)
        return details

    def _throttle(self, random: Random, _: list[Node]) -> None:
        self._lab.order("throttle", requests_per_second=random.choice([2, 10]) * len(self._lab.nodes))
        time.sleep(random.uniform(3, 10))
        self._lab.order("throttle", requests_per_second=None)

    def _outage(self, random: Random, _: list[Node]) -> None:
        self._lab.order("outage", kind=random.choice(["unavailable", "reset", "silent"]))
        time.sleep(random.uniform(3, 15))
        self._lab.order("outage", kind=None)
