"""Analysts have a swarm to themselves, so that each question is asked often, and most find something that was kept."""

from __future__ import annotations

import time

from ..analysts import Analysts
from ..faults import Nemesis
from ..lab import Lab
from ..run import at_work, check_bucket, limited
from ..stage import Stage
from ..workload import set_going

_NODES, _ASKERS = 5, 8
_ROUNDS, _CALM = 8, 15.0
_FAULTS = ["kill-worker", "damaged-hints", "restart-corrupt-disk", "damaged-hints"]


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    lab.start_nodes(_NODES, stage.settings.sweep, keeps_partials=True)
    stage.trial("analyses", f"{_NODES} nodes")
    analysts, spreader = (
        Analysts(stage),
        next(node for node in lab.nodes if node.keeps_partials and node.always_spreads),
    )

    def lose_partials() -> None:
        with nemesis.recorded("lost-partials", []):
            for path in lab.prefix.glob("partials/*/*"):
                path.unlink(missing_ok=True)

    with limited(stage):
        analysts.prepare(stage.client("prepare"))
    with at_work(stage, set_going(stage, analysts.roles(_ASKERS, think=0.2))):
        for number in range(_ROUNDS):
            time.sleep(_CALM)
            if number % 2 == 0:
                with limited(stage):
                    analysts.join_after(stage.client(f"join {number}"), spreader, lose_partials)
            nemesis.strike(_FAULTS[number % len(_FAULTS)])
        time.sleep(_CALM)
    check_bucket(stage, lab, nemesis)
