"""A table is damaged and repaired under its writers and readers. One node is frozen throughout."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from deltalake import DeltaTable

from .. import damage, queries
from ..client import Call, Client
from ..faults import Nemesis
from ..lab import Lab
from ..record import Op, Trial
from ..run import limited
from ..stage import Stage, insist, write_call

_NODES, _WRITERS, _READERS = 5, 10, 3
_FIRST_SIZE = 20_000


def _recent_version(prefix: Path, table: str) -> Path:
    return sorted(prefix.glob(f"tables/{table}/_delta_log/*.json"))[-8]


def _largest_file(prefix: Path, table: str) -> Path:
    return max(map(Path, DeltaTable(prefix / "tables" / table).file_uris()), key=lambda path: path.stat().st_size)


def _run_of_keys(prefix: Path, table: str) -> Path:
    while not (runs := sorted(prefix.glob(f"keys/{table}/*"))):
        time.sleep(1)
    return runs[-1]


# name: (the object, the harm, whether there is a backup)
_ROUNDS: dict[str, tuple[Callable[[Path, str], Path], str, bool]] = {
    "a recent version flipped": (_recent_version, "flipped", False),
    "a recent version deleted": (_recent_version, "deleted", False),
    "a live file deleted": (_largest_file, "deleted", False),
    "a live file emptied, with a backup": (_largest_file, "emptied", True),
    "a run of keys deleted": (_run_of_keys, "deleted", False),
}


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    lab.start_nodes(_NODES, stage.settings.sweep)
    for name in _ROUNDS:
        with limited(stage, 300):
            _round(stage, lab, nemesis, stage.trial("live repair", name))
    nemesis.note_crashes(lab.nodes)


def _round(stage: Stage, lab: Lab, nemesis: Nemesis, trial: Trial) -> None:
    table, client, done = f"mended_{stage.number()}", stage.client(trial.name, trial), threading.Event()
    choose, harm, has_backup = _ROUNDS[trial.name]
    archive = f"{lab.bucket}-archive-{table}"

    def write(writer: Client, size: int = 5) -> None:
        op = stage.batch(table, "arrow", size, keyed=True)
        writer.patiently(op, write_call(op))

    def ask(reader: Client, how: str = "census") -> None:
        op = Op("query", table, how, sql=queries.every_batch(table))
        reader.patiently(op, Call.sql(op))

    def repeat(turn: Callable[[Client], None], number: int) -> None:
        own = stage.client(f"{trial.name} {number}", trial)
        while not done.wait(own.random.uniform(0, 0.4)):
            turn(own)

    def resend(first: Op) -> None:
        op = Op("write", table, first.how, first.key, batch=first.batch, size=first.size)
        client.patiently(op, write_call(op))

    insist(client, create := stage.create(table, history=86_400), Call.sql(create))
    write(client, _FIRST_SIZE)
    with ThreadPoolExecutor(_WRITERS + _READERS) as pool:
        clients = [pool.submit(repeat, turn, n) for n, turn in enumerate([write] * _WRITERS + [ask] * _READERS)]
        try:
            time.sleep(10)
            choose(lab.prefix, table)
            if has_backup:
                trial.commands.append(lab.command("backup", "backup", "--to", archive))
            frozen = client.random.choice(lab.nodes)
            with nemesis.recorded("pause", [frozen]), nemesis.paused(frozen):
                time.sleep(2)
                victim = choose(lab.prefix, table)
                damage.HARMS[harm](victim, Random(f"{stage.settings.seed} {trial.name}"))
                trial.facts |= {"key": str(victim.relative_to(lab.prefix)), "damaged": lab.now()}
                time.sleep(3)
                trial.facts["repair began"] = lab.now()
                source = ["--from", archive] if has_backup else []
                trial.commands.append(lab.command("repair", "repair", "--yes", "--json", *source))
                time.sleep(2)
            time.sleep(8)
        finally:
            done.set()
        for running in clients:
            running.result()
        ask(client, "census before resending")
        list(pool.map(resend, [op for op in trial.ops if op.kind == "write" and op.size < _FIRST_SIZE]))
    ask(client, "last census")
    trial.commands.append(lab.command("check", "check"))
