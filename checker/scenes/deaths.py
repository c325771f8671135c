"""One node after another takes the same task, and is killed. The dead stay dead until the query has ended."""

from __future__ import annotations

import math
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager, suppress
from functools import partial
from typing import Any

from ..client import Call, Client
from ..faults import Nemesis
from ..lab import Lab, LabError
from ..observer import decoded
from ..other_tables import Poisoned
from ..poison import Poison
from ..record import BY_CHANCE, POISONS, Fault
from ..run import ask_poisoned, limited
from ..stage import Stage, insist, write_call

_WRITERS = 8
_HEARTBEAT_DELAY = 0.4  # Time enough to see a claim, and kill its node.


def kill_claimants(
    stage: Stage, lab: Lab, nemesis: Nemesis, deaths: int, heartbeat: str = "", with_writers: bool = False
) -> None:
    """Each dies before a heartbeat that names the task has landed. Idle nodes, with long leases, are the hard case."""
    table = _prepare(stage, lab, deaths + 2, *(["--heartbeat", heartbeat] if heartbeat else []))
    stage.trial("deaths", stage.settings.scene, deaths=deaths)
    with _writers(stage, _WRITERS * with_writers), limited(stage, 70 * (deaths + 1)):
        Reaper(lab, nemesis, deaths)
        table.ask(lab.nodes[0], BY_CHANCE)
    nemesis.note_crashes([node for node in lab.nodes if node.index not in lab.harmed])


def kill_readers(stage: Stage, lab: Lab, nemesis: Nemesis, deaths: int) -> None:
    """Each dies while it runs the task."""
    table = _prepare(stage, lab, deaths + 2)
    stage.trial("deaths", stage.settings.scene, deaths=deaths)
    poison = Poison(lab, nemesis, table.poisonous_key(), deaths)
    with _writers(stage, _WRITERS), poison.of_sort(BY_CHANCE), limited(stage, 70 * (deaths + 1)):
        table.ask(lab.nodes[0], BY_CHANCE)


def poison_each_way(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    """As at the end of a long run, and with nodes enough for every sort."""
    table = _prepare(stage, lab, POISONS["wreck"][-1] + 2)
    stage.trial("poison", "every sort")
    ask_poisoned(stage, lab, nemesis, table)


def _prepare(stage: Stage, lab: Lab, nodes: int, *flags: str) -> Poisoned:
    lab.start_nodes(nodes, 1_200, "1GiB", *flags, spread="always")
    table, client = Poisoned(stage), stage.client("prepare")
    with limited(stage):
        table.prepare(client)
        insist(client, create := stage.create(stage.settings.table), Call.sql(create))
        table.await_two_files()
    return table


@contextmanager
def _writers(stage: Stage, count: int) -> Iterator[None]:
    with ThreadPoolExecutor(_WRITERS) as pool:
        writers = [pool.submit(_write, stage, stage.client(f"writer {n}")) for n in range(count)]
        try:
            yield
        finally:
            stage.stop.set()
            with limited(stage):
                wait(writers)
    for writer in writers:
        writer.result()


def _write(stage: Stage, client: Client) -> None:
    while not stage.stop.wait(client.random.uniform(0, 1)):
        op = stage.batch(stage.settings.table, "csv", 10, keyed=True)
        client.patiently(op, write_call(op))


class Reaper:
    """Holds the replies to writes of one task's chain, and every heartbeat, until it knows who is to die."""

    def __init__(self, lab: Lab, nemesis: Nemesis, deaths: int) -> None:
        self._lab, self._nemesis, self._deaths = lab, nemesis, deaths
        self._attempts = 0
        for node in lab.nodes:
            beats = {"scope": {"node": node.index}, "verb": "PUT", "key": "nodes/*/*"}
            self._sift(f"beats-{node.index}", "before_store", beats, partial(self._outlives_delay, node.index))
        self._sift("claims", "after_store", {"verb": "PUT", "key": "jobs/*/*/tasks/0.0/*"}, self._kill_if_claim)

    def _sift(self, name: str, stage: str, requests: dict[str, Any], lets_go: Callable[[dict[str, Any]], bool]) -> None:
        """A trap can only be released whole, so it is set again after each catch."""
        lab = self._lab

        def run() -> None:
            with suppress(LabError, OSError):  # The rig has ended.
                while len(lab.harmed) < self._deaths:
                    if not (first := lab.order("caught", name=name)):
                        continue
                    if not lets_go(first):
                        return
                    released = lab.order("release", name=name)
                    lab.order("trap", name=name, stage=stage, requests=requests)
                    for request in released[1:] if stage == "after_store" else []:  # The first may have lost a race.
                        lets_go(request)
                lab.order("release", name=name)

        lab.order("trap", name=name, stage=stage, requests=requests)
        threading.Thread(target=run, daemon=True).start()

    def _outlives_delay(self, node: int, _: dict[str, Any]) -> bool:
        time.sleep(_HEARTBEAT_DELAY)
        return node not in self._lab.harmed

    def _kill_if_claim(self, request: dict[str, Any]) -> bool:
        lab, node = self._lab, request["node"]
        if request["store"] and request["store"]["status"] == 200 and len(lab.harmed) < self._deaths:
            attempts = len(decoded((lab.prefix / request["key"]).read_bytes())["attempts"])
            if attempts > self._attempts and node not in lab.harmed:
                self._attempts = attempts
                lab.harmed.add(node)
                self._nemesis.faults.append(Fault("claimant-killed", lab.now(), math.inf, [node]))
                lab.order("kill", node=node)
        return True
