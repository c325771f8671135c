"""Failures of the checker itself. Each fails the run, but none keeps the rest of it from being played and judged."""

from __future__ import annotations

import traceback
from collections.abc import Iterator
from contextlib import contextmanager


class Mishaps(list[str]):
    @contextmanager
    def noted(self, doing: str) -> Iterator[None]:
        try:
            yield
        except Exception as error:  # noqa: BLE001  Whatever it is, an hour's record is worth more.
            self.append(f"{doing}: {error!r}")
            print(f"the checker failed in {doing}, and goes on", traceback.format_exc(), sep="\n", flush=True)
