"""Ways to harm an object behind the store's back, in the store's own directory."""

from __future__ import annotations

import os
import re
from pathlib import Path
from random import Random

# What docs/internals/protocol.md and docs/internals/jobs.md call hints, and what can be worked out again from the rows.
_RECOMPUTABLE = re.compile(
    r"(hints|notices|summaries|packs|partials|manifests|key-index)/.*|floors/[^/]+/hint|.*/_last_checkpoint|jobs/.*/(note|manifests/[^/]+)"
)


def is_recomputable(key: str) -> bool:
    return bool(_RECOMPUTABLE.fullmatch(key))


def keys(prefix: Path) -> list[str]:
    return sorted(os.path.relpath(f"{folder}/{name}", prefix) for folder, _, names in os.walk(prefix) for name in names)


def recomputable_keys(prefix: Path) -> list[str]:
    """It stays out of what the jobs' tasks write, which may be millions of objects."""
    found = []
    for folder, folders, names in os.walk(prefix):
        place = os.path.relpath(folder, prefix)
        if place.startswith("jobs/"):
            folders[:] = set(folders) - {"tasks", "out", "progress"}
        found += filter(is_recomputable, (f"{place}/{name}" for name in names))
    return sorted(found)


def flip_bit(path: Path, offset: int, bit: int) -> None:
    """The object keeps its Last-Modified, as it would if a disk had done this."""
    was = path.stat()
    with path.open("r+b") as file:
        file.seek(offset)
        if byte := file.read(1):
            file.seek(offset)
            file.write(bytes([byte[0] ^ 1 << bit]))
    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))


def _flip(path: Path, random: Random) -> None:
    flip_bit(path, random.randrange(max(1, path.stat().st_size)), random.randrange(8))


def _empty(path: Path, _: Random) -> None:
    was = path.stat()
    os.truncate(path, 0)
    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))


HARMS = {"flipped": _flip, "emptied": _empty, "deleted": lambda path, _: path.unlink()}
