"""A cluster under `apiary-lab`, driven through its control interface (docs/lab.md)."""

from __future__ import annotations

import json
import os
import subprocess
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

from . import priority
from .swarm import Node, Swarm

_NODE_FLAGS = ["--threads", "2", "--cache-size", "64MiB"]
_SPREADS = ["always", "auto", "never"]
_WRONG_CLOCKS = {1: "1970-01-02T00:00:00Z", 5: "2036-01-01T00:00:00Z"}
_DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class LabError(Exception):
    """The rig would not carry out an order."""


def order(control: str, do: str, **details: Any) -> Any:
    body = json.dumps({"do": do, **details}).encode()
    request = urllib.request.Request(control, body, {"Content-Type": "application/json"})
    try:
        with _DIRECT.open(request, timeout=300) as reply:
            return json.load(reply)
    except urllib.error.HTTPError as error:
        raise LabError(f"{do} {details}: {error.read().decode()}") from None


class Lab(Swarm):
    def __init__(self, bin_dir: Path, store: Path, log: Path, seed: int) -> None:
        command = [str(bin_dir / "apiary-lab"), "cluster", "--nodes", "0", "--seed", str(seed)]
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
        self._disks: dict[int, Path] = {}
        self.with_clocks: set[int] = set()
        self._apiary = bin_dir / "apiary"
        self._environment = os.environ | about["env"] | {"APIARY_BUCKET": about["bucket"]}
        super().__init__(store / about["bucket"].removeprefix("s3://"), [], None)

    def token_command(self, *words: str) -> str:
        """Runs `apiary token`, on the store itself and not through the proxy."""
        command = [str(self._apiary), "token", *words]
        return subprocess.run(command, env=self._environment, capture_output=True, text=True, check=True).stdout.strip()

    def order(self, do: str, **details: Any) -> Any:
        return order(self.control, do, **details)

    def start_nodes(self, count: int, sweep: float, memory: str) -> None:
        """Odd nodes have clocks that can be set, some wrong from the start. Every disk can be stalled."""
        self.token = self.token_command("create", "checker", "--scope", "admin")
        sites = min(40, max(3, count // 2))

        def start(n: int) -> Node:
            config = {
                "site": f"shed-{n % sites}",
                "args": [*_NODE_FLAGS, "--memory", memory, "--sweep", f"{sweep:.0f}s", "--spread", _SPREADS[n % 3]],
                "caged": True,
                "postgres": True,
            }
            if n % 2:
                config["clock"] = _WRONG_CLOCKS.get(n % 8, datetime.now(timezone.utc).isoformat())
            about = self.order("add_node", config=config)
            self._disks[about["node"]] = Path(about["cache_dir"])
            if "clock" in config:
                self.with_clocks.add(about["node"])
            return Node(about["node"], about["url"], about["site"], _SPREADS[n % 3] == "always", about["postgres"])

        with ThreadPoolExecutor(16) as pool:
            self.nodes = sorted(pool.map(start, range(count)), key=lambda node: node.index)

    def disk(self, node: Node) -> Path:
        return self._disks[node.index]

    def stopped(self) -> set[int]:
        with _DIRECT.open(self.control, timeout=300) as reply:
            return {node["node"] for node in json.load(reply)["nodes"] if node["pid"] is None}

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
