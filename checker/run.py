"""One run. It leaves a record, and judges nothing."""

from __future__ import annotations

import itertools
import multiprocessing
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pyarrow.dataset
from deltalake import DeltaTable

from . import observer, queries, rows
from .faults import Nemesis
from .lab import Lab
from .other_tables import Poisoned
from .poison import Poison
from .record import POISONS, Attempt, Op, save
from .settings import LONG_RUN, Settings
from .stage import Stage
from .swarm import Swarm
from .workload import Workload

PATIENCE = 120.0  # How long clients go on trying in a phase without faults.


def run_in_lab(bin_dir: Path, folder: Path, settings: Settings) -> None:
    """Load and faults, then healing, then the loss of every node."""
    with tempfile.TemporaryDirectory(prefix="checker-store-") as store:
        lab = Lab(bin_dir, Path(store), folder / "lab.log", settings.seed)
        stage, nemesis = Stage(lab, settings), Nemesis(lab, settings)
        try:
            with _observed(stage, lab.control, folder):
                lab.start_nodes(settings.nodes, settings.sweep, "256MiB" if settings.packs else "1GiB")
                _drive(stage, lab, nemesis)
        finally:
            _finish(stage, folder)
            panics = _keep_logs(lab, folder)
            lab.close()
            save(folder, "faults", nemesis.faults)
            save(folder, "crashes", nemesis.crashes + panics)


def run_as_guest(swarm: Swarm, folder: Path, settings: Settings) -> None:
    """Load on nodes that somebody else runs and harms. Those that serve at the end are audited."""
    stage = Stage(swarm, settings)
    try:
        with _observed(stage, None, folder):
            workload = _load(stage, meanwhile=lambda: time.sleep(settings.duration))
            with ThreadPoolExecutor(64) as pool:
                serves = pool.map(stage.client("health").serves, swarm.nodes)
                serving = list(itertools.compress(swarm.nodes, serves))
            print(f"{len(serving)} of {len(swarm.nodes)} nodes serve at the end")
            with _limited(stage):
                workload.audit("after-healing", serving)
            _read_as_delta(stage)
    finally:
        _finish(stage, folder)


def _drive(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    nodes = stage.swarm.nodes
    workload = _load(stage, meanwhile=nemesis.run)
    with _limited(stage):
        workload.cancel_endless_queries(nodes[:3])
    with _limited(stage):
        workload.audit("after-healing", nodes)
    nemesis.lose_everything(while_down=lambda: _read_as_delta(stage))
    with _limited(stage):
        workload.audit("after-losing-all", nodes)
    nemesis.note_crashes(nodes)
    if stage.settings.duration >= LONG_RUN:
        _ask_poisoned(stage, workload.poisoned, Poison(lab, nemesis, workload.poisoned.poisonous_key()))


def _ask_poisoned(stage: Stage, table: Poisoned, poison: Poison) -> None:
    """Bad luck comes last, since the node that then reads the file will have it in its cache."""
    nodes = stage.swarm.nodes
    for sort, deaths in POISONS.items():
        if deaths < len(nodes):
            with poison.of_sort(sort), _limited(stage, PATIENCE * deaths / 3):
                table.ask(next(node for node in nodes if node.always_spreads), sort)


def _load(stage: Stage, meanwhile: Callable[[], None]) -> Workload:
    workload = Workload(stage)
    with _limited(stage):
        workload.prepare()
    clients = workload.start()
    meanwhile()
    stage.stop.set()
    with _limited(stage):
        wait(clients)
    for client in clients:
        client.result()
    return workload


def _finish(stage: Stage, folder: Path) -> None:
    stage.stop.set()
    stage.give_up.set()
    save(folder, "ops", stage.ops)


@contextmanager
def _limited(stage: Stage, patience: float = PATIENCE) -> Iterator[None]:
    stage.give_up.clear()
    timer = threading.Timer(patience, stage.give_up.set)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
    stage.give_up.clear()


@contextmanager
def _observed(stage: Stage, control: str | None, folder: Path) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    stop = context.Event()
    if control:
        observer.begin(control)
    view = observer.View(control, stage.swarm.prefix, stage.settings.table, stage.swarm.began_at)
    process = context.Process(target=observer.observe, args=(view, folder, stop), daemon=True)
    process.start()
    try:
        yield
    finally:
        stop.set()
        process.join()
    if process.exitcode:
        raise RuntimeError("the observer of the bucket failed")


def _read_as_delta(stage: Stage) -> None:
    """The main table as delta-rs finds it."""
    swarm, name = stage.swarm, stage.settings.table
    attempt = Attempt(-1, swarm.now(), 0.0, 200)
    try:
        table = DeltaTable(swarm.prefix / "tables" / name)
        with duckdb.connect() as database:
            database.register(name, pyarrow.dataset.dataset(table.file_uris()))
            attempt.rows = rows.canonical(database.execute(queries.every_batch(name)).fetchall())
        attempt.version = table.version()
    except Exception as error:  # Whatever keeps another reader out is a finding.
        attempt.status, attempt.error = 500, {"code": "unreadable", "message": str(error)}
    attempt.done = swarm.now()
    stage.ops.append(Op("query", name, "delta-rs", sql=queries.every_batch(name), attempts=[attempt]))


def _keep_logs(lab: Lab, folder: Path) -> list[str]:
    """Copies the nodes' logs, and returns the panics in them."""
    panics = []
    for node in lab.nodes:
        log = Path(shutil.copy(lab.disk(node).parent / "log", folder / f"node-{node.index}.log"))
        with log.open(errors="replace") as lines:
            panics += [f"node {node.index}: {line.strip()}" for line in lines if "panicked at" in line]
    return panics
