"""Puts the store and its proxy ahead of a crowd of nodes, as if they had processors of their own.

It takes the right to raise a priority, which root has. Nodes and clients get no part of it.
"""

from __future__ import annotations

import os
from contextlib import suppress

_NICENESS = -10


def take() -> None:
    """For the rig to inherit. It must come before the change of namespace, which gives up the right."""
    os.setpriority(os.PRIO_PROCESS, 0, _NICENESS)


def is_taken() -> bool:
    return os.getpriority(os.PRIO_PROCESS, 0) == _NICENESS


def leave_to(rig: int) -> None:
    """The rig, which has started its store, keeps it. The nodes that it starts do not, and nor does this process."""
    if not is_taken():
        return
    for thread in _threads(rig):
        with suppress(ProcessLookupError):
            os.sched_setscheduler(thread, os.SCHED_OTHER | os.SCHED_RESET_ON_FORK, os.sched_param(0))
    for thread in _threads(os.getpid()):
        os.setpriority(os.PRIO_PROCESS, thread, 0)


def _threads(process: int) -> list[int]:
    return [int(name) for name in os.listdir(f"/proc/{process}/task")]
