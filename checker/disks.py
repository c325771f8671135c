"""Ways to harm a node's cache directory."""

from __future__ import annotations

import os
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

from . import damage

_OWN_MOUNTS = "CHECKER_HAS_OWN_MOUNTS"
_UNSHARE = ["unshare", "--user", "--map-root-user", "--mount"]


def restart_with_own_mounts() -> None:
    """Becomes the same program in a mount namespace of its own, where the system allows that."""
    if can_fill() or not shutil.which("unshare"):
        return
    if subprocess.run([*_UNSHARE, "mount", "-t", "tmpfs", "trial", "/tmp"], capture_output=True).returncode == 0:
        os.execvpe("unshare", [*_UNSHARE, sys.executable, *sys.orig_argv[1:]], os.environ | {_OWN_MOUNTS: "1"})


def can_fill() -> bool:
    return _OWN_MOUNTS in os.environ


@contextmanager
def full(disk: Path) -> Iterator[None]:
    """The same files, on a file system that has no byte left."""
    copy = snapshot(disk)
    disk.mkdir(exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=80m", "full", disk], check=True)
    try:
        with suppress(OSError):
            shutil.copytree(copy, disk, dirs_exist_ok=True)
        with suppress(OSError), (disk / "ballast").open("wb", buffering=0) as ballast:
            while True:
                ballast.write(bytes(1 << 20))
        yield
    finally:
        subprocess.run(["umount", "--lazy", disk], check=True)
        shutil.rmtree(copy)


@contextmanager
def unwritable(disk: Path) -> Iterator[None]:
    """A file is where the directory was."""
    disk.mkdir(exist_ok=True)  # The fault `cache-deleted` may have removed it.
    aside = disk.rename(disk.with_name("cache-aside"))
    with suppress(OSError):  # The node may have made the directory again already.
        disk.touch()
    yield
    replace(disk, aside)


def corrupt(disk: Path, random: Random) -> None:
    for path in _files(disk):
        with suppress(OSError), path.open("r+b") as file:
            size = path.stat().st_size
            for offset in range(random.randrange(64), size, 4_096):
                file.seek(offset)
                file.write(random.randbytes(min(8, size - offset)))


def nick(folder: Path, random: Random) -> None:
    """The least harm to each file: one bit is flipped, or now and then it is cut short."""
    for path in _files(folder):
        with suppress(OSError):
            offset = random.randrange(max(1, path.stat().st_size))
            if random.random() < 0.2:
                os.truncate(path, offset)
            else:
                damage.flip_bit(path, offset, random.randrange(8))


def snapshot(disk: Path) -> Path:
    copy = disk.with_name("cache-old")
    copy.mkdir()
    with suppress(OSError):  # Files come and go meanwhile; a torn copy is a fair old disk.
        shutil.copytree(disk, copy, dirs_exist_ok=True)
    return copy


def empty(disk: Path) -> None:
    shutil.rmtree(disk, ignore_errors=True)
    disk.mkdir(exist_ok=True)


def replace(disk: Path, other: Path) -> None:
    if disk.is_file():
        disk.unlink()
    shutil.rmtree(disk, ignore_errors=True)
    shutil.copytree(other, disk, dirs_exist_ok=True)
    shutil.rmtree(other)


def _files(folder: Path) -> list[Path]:
    with suppress(OSError):
        return [path for path in folder.rglob("*") if path.is_file()]
    return []
