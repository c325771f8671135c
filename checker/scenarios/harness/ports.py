"""Ports on loopback that no other run has, and that stay free while a node restarts."""

from __future__ import annotations

import random
import socket
from collections.abc import Iterator
from contextlib import contextmanager

_BLOCK = 100
_FIRSTS = range(15_000, 23_000, _BLOCK)  # Below those that the kernel gives to connections.


@contextmanager
def claim() -> Iterator[int]:
    """Gives the first of 100 free ports. Whoever listens on that one owns the others."""
    for first in random.sample(_FIRSTS, len(_FIRSTS)):
        try:
            owner = socket.create_server(("127.0.0.1", first))
        except OSError:
            continue
        with owner:
            if all(map(_is_free, range(first + 1, first + _BLOCK))):
                yield first
                return
    raise RuntimeError("no block of ports is free")


def _is_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True
