"""Under load, one node after another gets a 404 that does not mean "no such key": for all it asks, or for one chain."""

from __future__ import annotations

import itertools
import time

from ..faults import CHAINS, GATEWAYS, Nemesis
from ..lab import Lab
from ..run import audit, load
from ..stage import Stage

_NODES = 5
_SPELL = 7.0


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    def meanwhile() -> None:
        matches = [{}] * len(GATEWAYS) + [{"verb": "GET", "key": key} for key in CHAINS]
        for match, kind, node in zip(matches, itertools.cycle(GATEWAYS), itertools.cycle(lab.nodes)):
            time.sleep(2)
            stage.trial("gateway", f"{kind} {match}")
            with nemesis.recorded("gateway", [node]), nemesis.behind_gateway(node, kind, **match):
                time.sleep(_SPELL)

    lab.start_nodes(_NODES, stage.settings.sweep)
    audit(stage, lab, nemesis, load(stage, meanwhile))
