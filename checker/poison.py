"""A file that kills whoever reads it."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from .faults import Nemesis
from .lab import Lab, LabError
from .record import BY_CHANCE, Fault

_TRAP = "poison"
_IN_FLIGHT = 1.0  # A read that arrives so soon after its process was killed is still that process's.
_AFTERMATH = 3.0  # How long a sort of poison goes on once its query has ended.


class Poison:
    """No read of the key is let through until bad luck has killed so many nodes."""

    def __init__(self, lab: Lab, nemesis: Nemesis, key: str, unlucky: int) -> None:
        self._lab, self._nemesis, self._unlucky = lab, nemesis, unlucky
        self._sort = ""
        self._deaths: list[Fault] = []
        self._struck: dict[int, float] = {}  # When each node, or its child, was last killed.
        lab.order("trap", name=_TRAP, stage="before_store", requests={"verb": "GET", "key": key})
        threading.Thread(target=self._kill_readers, daemon=True).start()

    @contextmanager
    def of_sort(self, sort: str) -> Iterator[None]:
        """The dead are started again afterwards."""
        lab, self._sort, self._deaths = self._lab, sort, []
        yield
        time.sleep(_AFTERMATH)
        self._nemesis.note_crashes([node for node in lab.nodes if node.index not in lab.harmed])
        for death in self._deaths:
            lab.order("restart", node=death.nodes[0])
            lab.harmed.difference_update(death.nodes)
            death.end = lab.now()

    def _kill_readers(self) -> None:
        with suppress(LabError, OSError):  # The rig has ended.
            while self._sort not in ("bad-luck", BY_CHANCE) or len(self._deaths) < self._unlucky:
                read = self._lab.order("caught", name=_TRAP)
                if read and read["received_us"] / 1e6 > self._struck.get(read["node"], 0) + _IN_FLIGHT:
                    self._kill(read["node"], read["received_us"] / 1e6)
            self._lab.order("release", name=_TRAP)

    def _kill(self, node: int, read_at: float) -> None:
        lab, now = self._lab, self._lab.now()
        reply = lab.order("kill_worker" if self._sort == "crash" else "kill", node=node)
        self._struck[node] = lab.now()
        if self._sort == "crash" and not reply["node_died"]:
            self._nemesis.faults.append(Fault("poison-child", now, now))
        else:
            lab.harmed.add(node)
            self._deaths.append(Fault("poison", now, math.inf, [node], details={"read_at": read_at}))
            self._nemesis.faults.append(self._deaths[-1])
