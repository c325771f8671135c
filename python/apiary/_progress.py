"""Telling the user how a long call stands."""

import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Literal


@dataclass(frozen=True)
class Progress:
    """How many of a query's tasks are done, or of a write's rows."""

    done: int
    total: int
    unit: Literal["tasks", "rows"]


Listener = Callable[[Progress], None]


@contextmanager
def listening(progress: Listener | bool | None) -> Iterator[Listener | None]:
    """The listener that a `progress` argument asks for. `None` is a line on stderr, if somebody is watching."""
    if progress is None:
        progress = "ipykernel" in sys.modules or (sys.stderr is not None and sys.stderr.isatty())
    if not isinstance(progress, bool):
        yield progress
        return
    line = ""

    def show(now: Progress) -> None:
        nonlocal line
        if now.done < now.total:
            line = f"{now.done:,} of {now.total:,} {now.unit}"
            print(f"\r{line}", end="", file=sys.stderr, flush=True)

    try:
        yield show if progress else None
    finally:
        if line:
            print(f"\r{' ' * len(line)}\r", end="", file=sys.stderr, flush=True)
