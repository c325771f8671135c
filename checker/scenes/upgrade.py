"""A swarm of an older build is upgraded one node at a time, under load and with no other fault."""

from __future__ import annotations

import time
from dataclasses import replace

from ..faults import Nemesis
from ..lab import Lab
from ..record import NEW_BUILD, Fault
from ..run import audit, load
from ..stage import Stage

_NODES = 6
_STEP = 10.0


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    assert lab.programs.older
    stage.settings = replace(stage.settings, extras=())
    lab.program = lab.programs.older
    lab.start_nodes(_NODES, stage.settings.sweep)
    stage.trial("upgrade", f"{_NODES} nodes")
    audit(stage, lab, nemesis, load(stage, meanwhile=lambda: _roll(stage, lab, nemesis)))


def _roll(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    time.sleep(2 * _STEP)
    lab.program = lab.programs.apiary
    for node in stage.client("upgrade").random.sample(lab.nodes, len(lab.nodes)):
        with nemesis.recorded("upgrade", [node]):
            lab.order("terminate", node=node.index)
            while node.index not in lab.stopped():
                time.sleep(0.2)
            lab.install(node)
            nemesis.faults.append(Fault(NEW_BUILD, lab.now(), lab.now(), [node.index]))
            lab.order("restart", node=node.index)
        lab.restarted.put(node)
        time.sleep(_STEP)
