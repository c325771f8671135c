"""One run: load and faults, then healing, then the loss of every node. It leaves a record, and judges nothing."""

from __future__ import annotations

import multiprocessing
import shutil
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import wait
from contextlib import contextmanager
from pathlib import Path

import duckdb
import pyarrow.dataset
from deltalake import DeltaTable

from . import observer, queries, rows
from .faults import Nemesis
from .lab import Lab, LabError
from .record import Attempt, Op, save
from .settings import Settings
from .workload import MAIN, Workload

PATIENCE = 120.0  # How long clients go on trying in a phase without faults.


def run(bin_dir: Path, folder: Path, settings: Settings) -> None:
    seed = settings.seed
    with tempfile.TemporaryDirectory(prefix="checker-store-") as store:
        lab = Lab(bin_dir, Path(store), folder / "lab.log", seed)
        workload, nemesis = Workload(lab, settings), Nemesis(lab, seed)
        try:
            with _observed(lab, folder):
                lab.start_nodes(settings.nodes, settings.sweep)
                _drive(lab, workload, nemesis, settings.duration)
        finally:
            workload.stop.set()
            workload.give_up.set()
            panics = _keep_logs(lab, folder)
            lab.close()
            save(folder, "ops", workload.ops)
            save(folder, "faults", nemesis.faults)
            save(folder, "crashes", nemesis.crashes + panics)


def _drive(lab: Lab, workload: Workload, nemesis: Nemesis, duration: float) -> None:
    with _limited(workload):
        workload.prepare()
    clients = workload.start()
    nemesis.run(duration)
    workload.stop.set()
    with _limited(workload):
        wait(clients)
    for client in clients:
        client.result()
    with _limited(workload):
        workload.audit("after-healing")
    nemesis.lose_everything(while_down=lambda: workload.ops.append(_read_as_delta(lab)))
    with _limited(workload):
        workload.audit("after-losing-all")
    nemesis.note_crashes(lab.nodes)


@contextmanager
def _limited(workload: Workload) -> Iterator[None]:
    workload.give_up.clear()
    timer = threading.Timer(PATIENCE, workload.give_up.set)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()
    workload.give_up.clear()


@contextmanager
def _observed(lab: Lab, folder: Path) -> Iterator[None]:
    context = multiprocessing.get_context("spawn")
    stop = context.Event()
    observer.begin(lab.control)
    process = context.Process(target=observer.observe, args=(lab.control, lab.prefix, folder, stop), daemon=True)
    process.start()
    try:
        yield
    finally:
        stop.set()
        process.join()
    if process.exitcode:
        raise LabError("the observer of the bucket failed")


def _read_as_delta(lab: Lab) -> Op:
    """The main table as delta-rs finds it, with no node running."""
    op = Op("query", MAIN, "delta-rs", sql=queries.every_batch(MAIN))
    attempt = Attempt(-1, lab.now(), 0.0, 200)
    try:
        table = DeltaTable(lab.prefix / "tables" / MAIN)
        with duckdb.connect() as database:
            database.register(MAIN, pyarrow.dataset.dataset(table.file_uris()))
            attempt.rows = rows.canonical(database.execute(queries.every_batch(MAIN)).fetchall())
        attempt.version = table.version()
    except Exception as error:  # Whatever keeps another reader out is a finding.
        attempt.status, attempt.error = 500, {"code": "unreadable", "message": str(error)}
    attempt.done = lab.now()
    op.attempts.append(attempt)
    return op


def _keep_logs(lab: Lab, folder: Path) -> list[str]:
    """Copies the nodes' logs, and returns the panics in them."""
    panics = []
    for node in lab.nodes:
        log = Path(shutil.copy(node.disk.parent / "log", folder / f"node-{node.index}.log"))
        with log.open(errors="replace") as lines:
            panics += [f"node {node.index}: {line.strip()}" for line in lines if "panicked at" in line]
    return panics
