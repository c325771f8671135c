"""The faults that are aimed at the census's tables, or that need its clients."""

from __future__ import annotations

import json
import os
import re
import threading
import time
import uuid
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from functools import partial
from random import Random
from typing import Any

from .. import damage, disks
from ..faults import Kinds
from ..harsh_faults import Details, HarshFaults
from ..swarm import Node
from .clients import attempt
from .workload import Census

# What a node is doing, known by the request that it makes.
_MOMENTS = {
    "commit": r"^PUT .*/m/_delta_log/\d+\.json",
    "commit-request": "^PUT .*/lanes/m/",
    "compaction": "^PUT .*/summaries/m/",
    "task": r"^PUT .*/tasks/\d+\.\d+/0*0$",
    "output": r"^PUT .*/tasks/\d+\.\d+/0*1$",
    "job": "^PUT .*/jobs/[^/]+/job",
    "checkpoint": r"^PUT .*checkpoint\.parquet",
    "floor": r"^PUT .*/floors/[^/]+/\d+",
    "ddl": r"^PUT .*/s/_delta_log/\d+\.json",
    "collection": "^(DELETE .*/tables/m/|POST .*delete)",
    "keys": "^PUT .*/keys/",
    "lines": "^PUT .*/lanes/lp/",
}
_HEARTBEATS = "^PUT .*/nodes/"
_LONG_CUT, _LONG_HEALING = 72.0, 62.0


class CensusFaults:
    def __init__(self, census: Census, harsh: HarshFaults) -> None:
        self._census, self._load, self._harsh = census, census.load, harsh
        self._lab, self._nemesis = harsh.lab, harsh.nemesis
        self._damaging = threading.Lock()
        # The node that writes a lease's first slot owns the lease.
        self._lab.order("watch", name="new leases", requests={"verb": "PUT", "key": f"nodes/*/{0:020}"})
        self._owners: dict[str, int] = {}

    def kinds(self) -> Kinds:
        return {
            **{f"aim-{moment}": ("found", partial(self._aim, moment=moment)) for moment in _MOMENTS},
            "claimants": ("nobody", self._kill_claimants),
            "long-cut": ("any", self._cut_for_long),
            "spill-corrupt": ("nobody", self._corrupt_spill),
            "slow-deleter": ("any", self._slow_deleter),
            "dated-1970": ("nobody", self._date_1970),
            "table-damaged": ("nobody", self._damage_table),
            "garbled-reads": ("nobody", self._garble_reads),
        }

    def _aim(self, random: Random, _: list[Node], moment: str) -> None:
        """A request lands late, or lands and is not answered. Its sender dies, freezes, or works on without heartbeats."""
        action, blow = random.choice(["late", "lose_reply"]), random.choice(["kill", "freeze", "mute"])
        with self._lab.injected(action, _MOMENTS[moment], secs=random.choice([20, 60]), once=True) as name:
            struck = self._lab.await_struck(name, min(40, self._nemesis.time_left()))
        sender = [node for node in self._lab.nodes if struck and node.index == struck["node"]]
        details = {"action": action, "blow": blow, "lingers": 40 if blow == "mute" else 0}
        with self._nemesis.holding(f"aim-{moment}", sender, **details) as nodes:
            for node in nodes:
                if blow == "mute":
                    self._harsh.on_link(node, 40, "late", _HEARTBEATS, secs=40)
                elif blow == "freeze":
                    self._harsh.freeze(random, node)
                else:
                    self._harsh.restart(random, node)

    def _kill_claimants(self, random: Random, _: list[Node]) -> Details:
        """Kills each node that claims a query's first task, before the heartbeat that names the task has landed."""
        lab, load, query_id = self._lab, self._load, uuid.uuid4().hex
        wanted, rejoin = random.choice([2, 3, 3, 4, 6]), [random.uniform(0, 15) for _ in range(3)]
        deaths: list[float] = []
        # Slowing the job's first write shows its key before anybody can claim a task.
        with lab.injected("slow", _MOMENTS["job"], contains=query_id, secs=1, once=True) as name:
            ask = partial(load.read, Random(random.random()), "values", id=query_id, rejoin=rejoin)
            asking = load.background(ask, node=load.spreader(random))
            struck = lab.await_struck(name, 10)
        if not struck:
            return {}
        key = re.findall("/jobs/([^/]+)/", struck["line"])[0]
        met: set[str] = set()
        killings: list[Future[None]] = []
        with (
            ThreadPoolExecutor(wanted) as pool,
            lab.injected("slow_reply", rf"^PUT .*/jobs/{key}/.*/tasks/0\.0/", secs=1),
            lab.injected("linger", _HEARTBEATS, contains=key, secs=1.5),
        ):
            while len(killings) < wanted and asking.is_alive() and self._nemesis.time_left():
                time.sleep(0.05)
                for lease in sorted(self._claimants(random, query_id) - met)[: wanted - len(killings)]:
                    met.add(lease)
                    if (node := self._owner(lease)) and node.index not in lab.harmed:
                        killings.append(pool.submit(self._kill_claimant, Random(random.random()), node, deaths))
        for killing in killings:
            killing.result()
        return {"id": query_id, "deaths": deaths}

    def _claimants(self, random: Random, query_id: str) -> set[str]:
        reply, body = attempt(self._load.pick(random, True), f"/v1/queries/{query_id}", method="GET", leave=1)
        stages = json.loads(body)["stages"] if reply["status"] == 200 else []
        claims = stages[0]["tasks"][0]["attempts"] if stages and stages[0]["tasks"] else []
        return {claim["node"] for claim in claims if claim["state"] == "running"}

    def _owner(self, lease: str) -> Node | None:
        for request in self._lab.order("drain", name="new leases"):
            self._owners.setdefault(request["key"].split("/")[1], request["node"])
        return next((node for node in self._lab.nodes if node.index == self._owners.get(lease)), None)

    def _kill_claimant(self, random: Random, node: Node, deaths: list[float]) -> None:
        with self._nemesis.holding("claimant-killed", [node]) as nodes:
            if nodes:
                deaths.append(time.time())
                self._harsh.restart(random, node)

    def _cut_for_long(self, random: Random, nodes: list[Node]) -> Details:
        """The node cannot reach the store, or cannot heartbeat. Its /healthz is watched, until it is well again."""
        peer, match = self._census.nodes[self._lab.nodes.index(nodes[0])], random.choice(["", "", _HEARTBEATS])
        during: list[tuple[float, Any]] = []
        after: list[tuple[float, Any]] = []

        def health() -> tuple[float, Any]:
            time.sleep(2)
            return time.time(), attempt(peer, "/healthz", method="GET", leave=5)[0]["status"]

        # It goes first, or a slow store would let requests through.
        with self._lab.injected("drop", match, nodes=[peer.i], secs=random.choice([0, 30]), first=True):
            began = time.time()
            while time.time() < began + _LONG_CUT:
                during.append(health())
        ended = time.time()
        while time.time() < ended + _LONG_HEALING and not (after and after[-1][1] == 200):
            after.append(health())
        self._census.record.add(kind="health", node=peer.i, match=match, t0=began, t1=ended, during=during, after=after)
        return {"match": match}

    def _corrupt_spill(self, random: Random, _: list[Node]) -> None:
        """A node sorts more than fits, and its disk spoils what it spills."""
        pairs = [(n, peer) for n, peer in zip(self._lab.nodes, self._census.nodes) if not (n.always_spreads or peer.held)]
        if pairs and "spill" in self._load.on:
            node, peer = random.choice(pairs)
            self._load.background(self._load.read, Random(random.random()), "sorted", node=peer)
            for _turn in range(20):
                time.sleep(0.3)
                disks.nick(self._lab.disk(node) / "spill", random)

    def _slow_deleter(self, random: Random, nodes: list[Node]) -> Details:
        """One node's DELETEs take long enough to lose their files to others."""
        peer = self._census.nodes[self._lab.nodes.index(nodes[0])]
        match = random.choice(["^PUT .*/lanes/(future|newest)/", "^(GET|PUT) .*/tables/(future|newest)/data/"])
        with self._lab.injected("slow", match, nodes=[peer.i], secs=7):
            for table in ["future", "newest"] * 2:
                self._load.background(self._load.prune, Random(random.random()), table, node=peer, patient=True)
                time.sleep(3)
        return {"match": match}

    def _date_1970(self, _: Random, __: list[Node]) -> None:
        """The store's machine has booted without a clock. Only tables with a retention are struck."""
        for _turn in range(100):
            for table in "kept", "r":
                with suppress(OSError, ValueError):
                    os.utime(max(self._lab.prefix.glob(f"tables/{table}/_delta_log/*.json")), (60, 60))
            time.sleep(0.05)

    def _damage_table(self, random: Random, _: list[Node]) -> Details:
        """An object of `hurt` is damaged or lost, and later a good copy is put back. Meanwhile it may give 500."""
        root, how = self._lab.prefix, random.choice(list(damage.HARMS))
        with self._damaging, suppress(FileNotFoundError):
            versions = sorted(root.glob("tables/hurt/_delta_log/*.json"))[-8:-1]
            files, keys = sorted(root.glob("tables/hurt/data/*"))[-4:], sorted(root.glob("keys/hurt/*"))[-2:]
            if sorts := [paths for paths in (versions, versions, files, keys) if paths]:
                path, aside = random.choice(random.choice(sorts)), self._lab.folder / "aside"
                good, was, is_taken = path.read_bytes(), path.stat(), False
                if how == "deleted":
                    path.rename(aside)  # So that it keeps the attributes in which the store has its ETag.
                else:
                    damage.HARMS[how](path, random)
                for peer in random.sample(self._census.nodes, 4):
                    self._load.background(self._load.see, Random(random.random()), "hurt", node=peer)
                self._harsh.wait(random.uniform(4, 12))
                if how != "deleted":
                    with path.open("r+b") as file:
                        file.write(good)
                    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))
                elif not (is_taken := path.exists() and path.read_bytes() != good):
                    aside.rename(path)
                return {"key": str(path.relative_to(root)), "how": how, "taken": is_taken}
        return {}

    def _garble_reads(self, _: Random, __: list[Node]) -> None:
        """The bucket is sound, but versions of `hurt` lose their replies, and are then read with a bit wrong."""
        with (
            self._lab.injected("lose_reply", r"^PUT .*/hurt/_delta_log/\d+\.json", status=500, chance=0.3),
            self._lab.injected("flip", "^GET .*/(hurt/_delta_log|lanes/hurt|keys/hurt)/", chance=0.3),
        ):
            self._harsh.wait(12)
