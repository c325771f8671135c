"""Nodes lose the store in several ways, some under load and some idle, while all are asked how they are."""

from __future__ import annotations

import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from functools import partial

from ..client import Call
from ..faults import GATEWAYS, Nemesis
from ..lab import Lab
from ..record import Op
from ..run import audit, load
from ..scene_checks import HEALTH_LIMIT
from ..stage import Stage
from ..swarm import Node

_WELL = 3
_MARGIN = 10.0
_PATHS = {"ready": "/healthz", "alive": "/livez"}


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    lab.start_nodes(_WELL + 2, stage.settings.sweep)
    audit(stage, lab, nemesis, load(stage, meanwhile=lambda: _cut_and_ask(stage, lab, nemesis)))


def _cut_and_ask(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    def idle(*flags: str) -> Node:
        return lab.add_node("idle", ["--no-upkeep", *flags], "never")

    cannot_beat = partial(nemesis.writes_held, stage="before_store", key="nodes/*/*")
    troubles = {
        "cut off from replies": (lab.nodes[-1], partial(nemesis.cut_off, way="replies")),
        "unable to heartbeat": (lab.nodes[-2], cannot_beat),
        "idle and unable to heartbeat": (idle(), cannot_beat),
        "idle, beating every 175 s, and cut off": (idle("--heartbeat", "175s"), partial(nemesis.cut_off, way="both")),
    }
    if "gateway" in stage.settings.extras:
        troubles["idle and behind a gateway"] = idle(), partial(nemesis.behind_gateway, kind=GATEWAYS[0])
    names = {node: "well" for node in lab.nodes} | {node: name for name, (node, _) in troubles.items()}
    done = threading.Event()
    with ThreadPoolExecutor(len(names)) as pool:
        asking = [pool.submit(_ask, stage, node, name, done) for node, name in names.items()]
        try:
            time.sleep(3)
            with ExitStack() as faults:
                for name, (node, hold) in troubles.items():
                    faults.enter_context(nemesis.recorded(name, [node]))
                    faults.enter_context(hold(node))
                time.sleep(HEALTH_LIMIT + _MARGIN)
            time.sleep(HEALTH_LIMIT + _MARGIN)
        finally:
            done.set()
    for asker in asking:
        asker.result()
    nemesis.note_crashes(lab.every_node)


def _ask(stage: Stage, node: Node, name: str, done: threading.Event) -> None:
    client = stage.client(f"health {node.index}", stage.trial("health", name, node=node.index))
    while not done.wait(1):
        for how, path in _PATHS.items():
            client.once(Op("health", "", how), Call(path, method="GET"), node)
