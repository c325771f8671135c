"""Random faults, while the keyed tables are altered, restored, read through views and written by transactions."""

from __future__ import annotations

import time

from ..faults import Nemesis
from ..lab import Lab
from ..materialized import MaterializedClients
from ..mixtures import Mixtures
from ..run import at_work, check_bucket, limited
from ..stage import Stage
from ..workload import set_going


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    lab.start_nodes(stage.settings.nodes, stage.settings.sweep)
    mixtures, expiring = Mixtures(stage), MaterializedClients(stage)
    with limited(stage):
        mixtures.prepare()
        expiring.prepare()
    with at_work(stage, set_going(stage, mixtures.roles() + expiring.roles())):
        time.sleep(stage.settings.duration)  # Most such bugs need no fault, and faults keep the clients waiting.
        nemesis.run()
    with limited(stage):
        mixtures.audit("after-healing", lab.nodes[0])
    nemesis.lose_everything(while_down=lambda: None)
    with limited(stage):
        mixtures.audit("after-losing-all", lab.nodes[-1])
    check_bucket(stage, lab, nemesis)
