"""What /proc says of a node's processes."""

from __future__ import annotations

import re
from contextlib import suppress
from pathlib import Path


def children(pid: int, is_worker: bool) -> list[int]:
    """The ids of a node's query worker, or of its other child processes."""
    found = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in path.read_text().split():
                if (b"query-worker" in Path(f"/proc/{child}/cmdline").read_bytes()) == is_worker:
                    found.append(int(child))
    return found


def memory_mib(pid: int) -> int:
    """Of a node with its query worker, and without the program's own pages. A node that has ended has none."""
    with suppress(OSError):
        statuses = "".join(Path(f"/proc/{each}/status").read_text() for each in [pid, *children(pid, True)])
        return sum(map(int, re.findall(r"RssAnon:\s*(\d+)", statuses))) // 1024
    return 0
