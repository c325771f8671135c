"""The step from format 1, as docs/upgrades.md gives it, with one older node dead and another paused."""

from __future__ import annotations

import time

from .faults import Nemesis
from .lab import Lab
from .record import FORMAT_STEP, NEW_BUILD, Fault
from .stage import Stage

_EXIT_LIMIT = 60.0  # An older node exits at its next heartbeat, and those of a busy node are seconds apart.


def take(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    start, everyone = lab.now(), [node.index for node in lab.nodes]
    dead, paused = stage.client("format step").random.sample(lab.nodes, 2)
    nemesis.note_crashes(lab.nodes)
    lab.program = lab.programs.apiary
    lab.order("kill", node=dead.index)
    with nemesis.paused(paused):
        # The command goes through the proxy, so that its fences are on record.
        upgrade = lab.command("upgrade", "upgrade", endpoint=lab.order("open_port", site="office"))
    if upgrade.status != 0:
        raise RuntimeError(f"could not upgrade: {upgrade}")
    deadline = lab.now() + _EXIT_LIMIT
    while (running := set(everyone) - lab.stopped()) and lab.now() < deadline:
        time.sleep(0.2)
    nemesis.crashes += [f"node {index} of format 1 did not exit after the upgrade" for index in running]
    for node in lab.nodes:
        lab.install(node)
        nemesis.faults.append(Fault(NEW_BUILD, lab.now(), lab.now(), [node.index]))
        lab.order("restart", node=node.index)
        lab.restarted.put(node)
    nemesis.faults.append(Fault(FORMAT_STEP, start, lab.now(), everyone))
