"""The nodes that clients talk to, whoever started them."""

from __future__ import annotations

import time
from dataclasses import dataclass
from pathlib import Path
from queue import SimpleQueue

from .mishaps import Mishaps


@dataclass(frozen=True)
class Node:
    index: int
    url: str
    site: str = ""
    always_spreads: bool = False
    postgres: str = ""
    keeps_partials: bool = False  # However few rows they spare.


class Swarm:
    def __init__(self, prefix: Path, nodes: list[Node], token: str | None) -> None:
        self.prefix = prefix  # The store's own directory for the swarm's keys.
        self.nodes = nodes
        self.token = token  # Of scope `admin`.
        self.harmed: set[int] = set()  # Nodes that a fault is known to hold just now.
        self.restarted: SimpleQueue[Node] = SimpleQueue()  # Their memory is empty, and their disk may not be.
        self.mishaps = Mishaps()
        self.began_at = time.time()
        self._began = time.monotonic()

    def now(self) -> float:
        return time.monotonic() - self._began
