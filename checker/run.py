"""One run. It leaves a record, and judges nothing."""

from __future__ import annotations

import itertools
import multiprocessing
import re
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import contextmanager, nullcontext
from pathlib import Path

import duckdb
import pyarrow.dataset
from deltalake import DeltaTable

from . import format_step, observer, queries, rows
from .census import model as census_model
from .census.faults import CensusFaults
from .census.workload import OPTIONAL, Census
from .faults import Nemesis
from .harsh_faults import HarshFaults
from .lab import Lab, Programs
from .other_tables import Poisoned
from .poison import Poison
from .record import ON_A_DIRECTORY, POISONS, Attempt, Op, save
from .settings import LONG_RUN, Settings
from .stage import Stage
from .swarm import Swarm
from .workload import Workload

PATIENCE = 120.0  # How long clients go on trying in a phase without faults.
_IN_FORMAT_1 = 40.0
_CRASH = re.compile("panicked at|it has crashed with")

Drive = Callable[[Stage, Lab, Nemesis], None]


def run_in_lab(programs: Programs, folder: Path, settings: Settings, drive: Drive) -> None:
    save(folder, "scene", [settings.scene])
    with tempfile.TemporaryDirectory(prefix="checker-store-") as scratch:
        lab = Lab(programs, Path(scratch), folder / "lab.log", settings.seed)
        stage, nemesis = Stage(lab, settings), Nemesis(lab, settings)
        try:
            with _observed(stage, lab.control, folder), lab.mishaps.noted("the run"):
                drive(stage, lab, nemesis)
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
        with _observed(stage, None, folder), swarm.mishaps.noted("the run"):
            workload = load(stage, meanwhile=lambda: time.sleep(settings.duration))
            with ThreadPoolExecutor(64) as pool:
                serves = pool.map(stage.client("health").serves, swarm.nodes)
                serving = list(itertools.compress(swarm.nodes, serves))
            print(f"{len(serving)} of {len(swarm.nodes)} nodes serve at the end")
            with limited(stage):
                workload.audit("after-healing", serving)
            _read_as_delta(stage)
    finally:
        _finish(stage, folder)


def random_faults(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    """Load and faults, then healing, then the loss of every node."""
    settings = stage.settings
    memory = "256MiB" if settings.packs else f"{census_model.MEMORY}MiB" if settings.full else "1GiB"
    harsh, census = HarshFaults(stage, lab, nemesis), Census(stage, lab) if settings.full else None
    more = (harsh.kinds() if census or settings.faults else {}) | (CensusFaults(census, harsh).kinds() if census else {})
    nemesis.choose(more, settings.faults, set(settings.without) - set(OPTIONAL))
    if settings.directory:
        lab.use_directory()
        stage.trial(ON_A_DIRECTORY, "")
    lab.program = lab.programs.format_1 or lab.programs.older or lab.program
    lab.start_nodes(settings.nodes, settings.sweep, memory, keeps_partials=settings.has_analysts)

    def faults() -> None:
        with census.at_work() if census else nullcontext(), harsh.upgrading() if lab.programs.older else nullcontext():
            lab.set_profile(settings.links)
            nemesis.run()

    workload = _load_across_formats(stage, lab, nemesis, faults) if lab.programs.format_1 else load(stage, faults)
    with lab.mishaps.noted("the last analyses"), limited(stage):
        workload.finish_analyses()
    with lab.mishaps.noted("the endless queries"), limited(stage):
        workload.cancel_endless_queries(lab.nodes[:3])
    audit(stage, lab, nemesis, workload, census)
    if settings.duration >= LONG_RUN and not settings.directory:
        ask_poisoned(stage, lab, nemesis, workload.poisoned)


def audit(stage: Stage, lab: Lab, nemesis: Nemesis, workload: Workload, census: Census | None = None) -> None:
    """Every node must serve, before and after all are lost with their disks, and the bucket must be sound."""
    with limited(stage):
        workload.audit("after-healing", lab.nodes)
    if census:
        census.audit_after_healing()

    def read_as_delta() -> None:
        _read_as_delta(stage)
        if census:
            census.read_as_delta()

    nemesis.lose_everything(while_down=read_as_delta)
    with limited(stage):
        workload.audit("after-losing-all", lab.nodes)
    if census:
        census.audit_after_losing_all()
    check_bucket(stage, lab, nemesis)


def check_bucket(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    nemesis.note_crashes(lab.nodes)
    commands = stage.trial("final check", "the run's bucket", damaged=nemesis.damaged).commands
    if nemesis.damaged:
        if stage.settings.full:  # Damaged hints fail no check, and a repair could hide what else is wrong.
            commands.append(lab.command("check before the repair", "check"))
        commands.append(lab.command("repair", "repair", "--yes", "--json"))
    commands.append(lab.command("check", "check"))


def ask_poisoned(stage: Stage, lab: Lab, nemesis: Nemesis, table: Poisoned) -> None:
    """Bad luck comes last, since the node that then reads the file will have it in its cache."""
    poison = Poison(lab, nemesis, table.poisonous_key(), POISONS["bad-luck"][0])
    for sort, deaths in POISONS.items():
        if deaths[-1] < len(lab.nodes):
            with poison.of_sort(sort), limited(stage, PATIENCE * deaths[0] / 3):
                table.ask(next(node for node in lab.nodes if node.always_spreads), sort)


def load(stage: Stage, meanwhile: Callable[[], None]) -> Workload:
    workload = Workload(stage)
    with limited(stage):
        workload.prepare()
    with at_work(stage, workload.start()):
        meanwhile()
    return workload


def _load_across_formats(stage: Stage, lab: Lab, nemesis: Nemesis, meanwhile: Callable[[], None]) -> Workload:
    """The same clients work before, during and after the step. Those that need format 2 join after it."""
    workload = Workload(stage)
    with limited(stage):
        workload.prepare_format_1()
    clients = workload.start_format_1()
    with at_work(stage, clients):
        time.sleep(_IN_FORMAT_1)
        format_step.take(stage, lab, nemesis)
        with limited(stage):
            workload.prepare_format_2()
        clients += workload.start_format_2()
        meanwhile()
    return workload


@contextmanager
def at_work(stage: Stage, clients: list[Future[None]]) -> Iterator[None]:
    """Afterwards the clients finish what they have begun."""
    try:
        yield
    finally:
        stage.stop.set()
        with limited(stage):
            wait(clients)
        for client in clients:
            with stage.swarm.mishaps.noted("a client"):
                client.result()


def _finish(stage: Stage, folder: Path) -> None:
    stage.stop.set()
    stage.give_up.set()
    save(folder, "ops", stage.ops)
    save(folder, "trials", stage.trials)
    save(folder, "census", stage.census)
    save(folder, "mishaps", stage.swarm.mishaps)


@contextmanager
def limited(stage: Stage, patience: float = PATIENCE) -> Iterator[None]:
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
        stage.swarm.mishaps.append("the observer of the bucket failed")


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
    """Copies the nodes' logs, and returns the panics in them, and the crashes of their query workers."""
    panics = []
    for node in lab.every_node:
        log = Path(shutil.copy(lab.disk(node).parent / "log", folder / f"node-{node.index}.log"))
        with log.open(errors="replace") as lines:
            panics += [f"node {node.index}: {line.strip()}" for line in lines if _CRASH.search(line)]
    return panics
