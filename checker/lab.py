"""A cluster under `apiary-lab`, driven through its control interface (docs/internals/lab.md)."""

from __future__ import annotations

import itertools
import json
import os
import subprocess
import tempfile
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from datetime import datetime, timezone
from pathlib import Path
from subprocess import DEVNULL, PIPE, STDOUT
from typing import Any, NamedTuple

from . import priority
from .record import Command
from .swarm import Node, Swarm

_NODE_FLAGS = ["--threads", "2", "--cache-size", "64MiB"]
_SPREADS = ["always", "auto", "never"]
_WRONG_CLOCKS = {1: "1970-01-02T00:00:00Z", 5: "2036-01-01T00:00:00Z"}
_LAUNCHER = '#!/bin/sh\nexec "$CHECKER_PROGRAM" "$@"\n'  # Each node has a link of its own to the build that it runs.
_LISTING_PATIENCE = 1_200.0  # An hour on 100 nodes may leave millions of objects.
_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class LabError(Exception):
    """The rig would not carry out an order."""


def order(control: str, do: str, patience: float = 300.0, **details: Any) -> Any:
    body = json.dumps({"do": do, **details}).encode()
    request = urllib.request.Request(control, body, {"Content-Type": "application/json"})
    try:
        with _DIRECT.open(request, timeout=patience) as reply:
            return json.load(reply)
    except urllib.error.HTTPError as error:
        raise LabError(f"{do} {details}: {error.read().decode()}") from None


class Programs(NamedTuple):
    lab: Path
    apiary: Path
    older: Path | None = None  # A build to upgrade from.
    format_1: Path | None = None  # A release that the run begins on, before the step to today's format.


class Lab(Swarm):
    def __init__(self, programs: Programs, folder: Path, log: Path, seed: int) -> None:
        self.programs, self.folder, store = programs, folder, folder / "store"
        store.mkdir()
        launcher = folder / "launcher"
        launcher.write_text(_LAUNCHER)
        launcher.chmod(0o755)
        command = [str(programs.lab), "cluster", "--nodes", "0", "--seed", str(seed), "--binary", str(launcher)]
        with log.open("w") as errors:
            self._process = subprocess.Popen(
                [*command, "--store-dir", str(store)], stdout=subprocess.PIPE, stderr=errors
            )
        assert self._process.stdout
        line = self._process.stdout.readline()
        if not line:
            raise LabError(f"the rig did not start: {log.read_text()}")
        priority.leave_to(self._process.pid)
        about = json.loads(line)
        self.control: str = about["control"]
        self.every_node: list[Node] = []  # Those that no client is sent to, as well.
        self._disks: dict[int, Path] = {}
        self._links: dict[int, Path] = {}
        self._injections = itertools.count()
        self._store_kills, self._store_is_up = 0, threading.Event()
        self._store_is_up.set()
        self.with_clocks: set[int] = set()
        self.bucket: str = about["bucket"]
        self.environment = os.environ | about["env"] | {"APIARY_BUCKET": self.bucket}  # Not through the proxy.
        self.program = programs.apiary  # What new nodes, and commands, run.
        super().__init__(self.directory_of(self.bucket), [], None)

    def directory_of(self, bucket: str) -> Path:
        return self.folder / "store" / bucket.removeprefix("s3://")

    def command(
        self, name: str, *words: str, patience: float = 120.0, cwd: Path | None = None, endpoint: str | None = None
    ) -> Command:
        environment = self.environment | ({"AWS_ENDPOINT_URL": endpoint} if endpoint else {})
        streams = {"stdin": DEVNULL, "stdout": PIPE, "stderr": STDOUT}
        try:
            done = subprocess.run([self.program, *words], env=environment, timeout=patience, cwd=cwd, **streams)
        except subprocess.TimeoutExpired as late:
            return Command(name, None, (late.output or b"").decode(errors="replace"))
        return Command(name, done.returncode, done.stdout.decode(errors="replace"))

    def token_command(self, *words: str) -> str:
        command = [str(self.program), "token", *words]
        return subprocess.run(command, env=self.environment, capture_output=True, text=True, check=True).stdout.strip()

    def set_profile(self, name: str) -> None:
        """For a profile with stale listings the rig first lists the store, so it tries again if that was killed meanwhile."""
        kills = self._store_kills
        self._store_is_up.wait()
        try:
            self.order("profile", _LISTING_PATIENCE, name=name)
        except LabError:
            if kills == self._store_kills:
                raise
            self.set_profile(name)

    @contextmanager
    def store_killed(self) -> Iterator[None]:
        """The kill waits for nothing, since all the time that this fault takes excuses late queries."""
        self._store_is_up.clear()
        self._store_kills += 1
        try:
            self.order("kill_store")
            yield
            self.order("start_store")
        finally:
            self._store_is_up.set()

    def order(self, do: str, patience: float = 300.0, **details: Any) -> Any:
        return order(self.control, do, patience, **details)

    @contextmanager
    def injected(self, action: str, match: str = "", **more: Any) -> Iterator[str]:
        """Has the proxy do this to matching requests meanwhile. Gives the injection's name."""
        name = str(next(self._injections))
        self.order("inject", name=name, fault={"action": action, "match": match, **more})
        try:
            yield name
        finally:
            self.order("withdraw", name=name)

    def await_struck(self, name: str, patience: float) -> dict[str, Any] | None:
        """The `node` and `line` of the request that an injection with `once` strikes, if it does so in time."""
        deadline = self.now() + patience
        while not (struck := self.order("struck", name=name)) and self.now() < deadline:
            time.sleep(0.02)
        return struck

    def use_directory(self) -> None:
        """Nodes that are added from now on, and commands, use the store's directory and not the store."""
        self.bucket = self.environment["APIARY_BUCKET"] = str(self.prefix)

    def start_nodes(
        self,
        count: int,
        sweep: float,
        memory: str = "1GiB",
        *flags: str,
        spread: str = "",
        keeps_partials: bool = False,
    ) -> None:
        """Odd nodes have clocks that can be set, some wrong from the start. Every disk can be stalled.

        With `keeps_partials`, three nodes in four keep partial results however few rows those spare.
        """
        self.token = self.token_command("create", "checker", "--scope", "admin")
        sites = min(40, max(3, count // 2))

        def start(n: int) -> Node:
            clock = _WRONG_CLOCKS.get(n % 8, datetime.now(timezone.utc).isoformat()) if n % 2 else None
            words = ["--memory", memory, "--sweep", f"{sweep:.0f}s", *flags]
            words += ["--keep-partials", "always"] if keeps_partials and n % 4 != 3 else []
            return self.add_node(f"shed-{n % sites}", words, spread or _SPREADS[n % 3], clock)

        with ThreadPoolExecutor(16) as pool:
            self.nodes = sorted(pool.map(start, range(count)), key=lambda node: node.index)

    def add_node(self, site: str, flags: list[str], spread: str = "auto", clock: str | None = None) -> Node:
        link = Path(tempfile.mkdtemp(dir=self.folder)) / "apiary"
        link.symlink_to(self.program)
        config = {
            "site": site,
            "args": [*_NODE_FLAGS, *flags, "--spread", spread],
            "env": [["CHECKER_PROGRAM", str(link)], ["APIARY_BUCKET", self.bucket]],
            "caged": True,
            "postgres": True,
        }
        about = self.order("add_node", config=config | ({"clock": clock} if clock else {}))
        node = Node(
            about["node"],
            about["url"],
            about["site"],
            spread == "always",
            about["postgres"],
            "--keep-partials" in flags,
        )
        self._disks[node.index], self._links[node.index] = Path(about["cache_dir"]), link
        if clock:
            self.with_clocks.add(node.index)
        self.every_node.append(node)
        return node

    def install(self, node: Node) -> None:
        """From its next start on, the node runs the lab's present program."""
        self._links[node.index].unlink()
        self._links[node.index].symlink_to(self.program)

    def disk(self, node: Node) -> Path:
        return self._disks[node.index]

    def pids(self) -> dict[int, int | None]:
        with _DIRECT.open(self.control, timeout=300) as reply:
            return {node["node"]: node["pid"] for node in json.load(reply)["nodes"]}

    def stopped(self) -> set[int]:
        return {index for index, pid in self.pids().items() if pid is None}

    def stall_disk(self, node: Node, stalled: bool) -> None:
        """The switch is the second 64-bit word of the file that the rig shares with a caged node."""
        with (self.disk(node).parent / "cage").open("r+b") as cage:
            cage.seek(8)
            cage.write(bytes([stalled]))

    def close(self) -> None:
        self._process.terminate()
        try:
            self._process.wait(30)
        except subprocess.TimeoutExpired:
            self._process.kill()
