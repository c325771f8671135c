"""Finds the scenarios and plays them, each in a process and on a swarm of its own."""

from __future__ import annotations

import importlib
import os
import subprocess
import sys
import tempfile
import time
import traceback
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from ... import disks
from ...lab import Programs
from .. import probes
from .cluster import Cluster

_FOLDER = Path(__file__).resolve().parents[1]
_HELD, _BROKEN, _COULD_NOT_RUN = _VERDICTS = "held", "BROKEN", "COULD NOT RUN"  # By a player's exit status.
_LIMIT_S = 900

Scenario = tuple[Callable[[probes.Swarm, str], tuple[Any, Any]], dict[str, Any]]  # With the settings of its swarm.


def discover(only_file: str = "*") -> dict[str, Scenario]:
    """Each scenario by FILE/NAME. A file registers its own as it is imported, so this works once in a process."""
    found = {f"probes/{name}": scenario for name, scenario in probes.PROBES.items()}
    for path in sorted(_FOLDER.glob(f"{only_file}.py")):
        probes.PROBES.clear()
        importlib.import_module(f"checker.scenarios.{path.stem}")
        found |= {f"{path.stem}/{name}": scenario for name, scenario in probes.PROBES.items()}
    return found


def choose(texts: list[str]) -> list[str]:
    """The scenarios whose FILE/NAME has one of these in it. `all` and `quick` stand for many."""
    quick = [line for line in (_FOLDER / "quick.txt").read_text().splitlines() if line and not line.startswith("#")]
    parts = [part for text in texts for part in {"all": [""], "quick": quick}.get(text, [text])]
    names = list(discover())
    if unknown := [part for part in parts if not any(part in name for name in names)]:
        raise SystemExit(f"no scenario has {', '.join(unknown)}")
    return [name for name in names if any(part in name for part in parts)]


def play_each(names: list[str], programs: Programs, out: Path | None, at_once: int) -> bool:
    """Prints each verdict as it comes, and says whether all held."""
    folder = (out or Path(tempfile.mkdtemp(prefix="scenarios-"))).resolve()
    print("logs in", folder, flush=True)
    paths = {
        "APIARY": programs.apiary,
        "APIARY_LAB": programs.lab,
        "APIARY_EARLIER": programs.older,
        "APIARY_FORMAT_1": programs.format_1,
        "APIARY_SOURCE": _FOLDER.parents[1],
    }
    environment = os.environ | {name: str(path) for name, path in paths.items() if path}

    def run(name: str) -> str:
        (folder / name).mkdir(parents=True)
        log, began = folder / name / "scenario.log", time.monotonic()
        player = [sys.executable, "-u", "-m", __name__, name, str(folder / name)]
        with log.open("w") as file:
            command = ["timeout", "-s", "KILL", str(_LIMIT_S), *player]
            status = subprocess.call(command, stdout=file, stderr=file, env=environment)
            if status not in range(len(_VERDICTS)):
                print(f"the scenario's process ended with status {status}", file=file)
        verdict = dict(enumerate(_VERDICTS)).get(status, _COULD_NOT_RUN)
        last = log.read_text(errors="replace").strip().rpartition("\n")[2]
        reason = "" if verdict == _HELD else f": {last[:160]}"
        print(f"{verdict:13} {name} ({time.monotonic() - began:.0f} s){reason}", flush=True)
        return verdict

    with ThreadPoolExecutor(at_once) as pool:
        verdicts = list(pool.map(run, names))
    print(", ".join(f"{verdicts.count(verdict)} {verdict.lower()}" for verdict in _VERDICTS))
    return set(verdicts) == {_HELD}


def play(name: str, out: Path) -> str:
    scenario, swarm = discover(name.partition("/")[0])[name]
    if swarm.get("cards"):
        disks.restart_with_own_mounts()
    try:
        with (
            tempfile.TemporaryDirectory(prefix="scenario-work-") as work,
            Cluster(work, out, **{"sweep": "20m", **swarm}) as cluster,
        ):
            expected, got = scenario(probes.Swarm(cluster), "t")
            print("    the proxy's actions:", cluster.counts())
    except Exception:  # noqa: BLE001 Whatever stops a scenario, it has shown nothing.
        traceback.print_exc(file=sys.stdout)
        return _COULD_NOT_RUN
    print(f"expected {expected}, got {got}")
    return _BROKEN if got != expected else _HELD


if __name__ == "__main__":
    sys.exit(_VERDICTS.index(play(sys.argv[1], Path(sys.argv[2]))))
