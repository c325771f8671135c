"""The census's clients on the lab's nodes: setting them going, and their audits at the end of a run."""

from __future__ import annotations

import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from random import Random

import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable
from deltalake.exceptions import DeltaError

from .. import processes
from ..lab import Lab
from ..stage import Stage
from ..swarm import Node
from . import added, clients, model

OPTIONAL = [*clients.OPTIONAL, *added.LOAD]  # The kinds of load that a run can do without.
_FIRST_ROWS, _WRITERS = 1_500_000, 8
_FINISH_LIMIT = 180.0
_RECOVERY_LIMIT = 60.0
_AUDIT_LIMIT = 450.0
_GARBAGE_LIMIT = 180.0
_PESTER_AFTER, _PESTER_EVERY = 3.0, 20.0


class Peer:
    """A node, as the census's clients address it."""

    def __init__(self, lab: Lab, node: Node) -> None:
        self._lab, self.i, self.token = lab, node.index, lab.token
        self.host, _, port = node.url.removeprefix("http://").partition(":")
        self.port, self.pg_port = int(port), int(node.postgres.partition(":")[2])
        self.spread = "always" if node.always_spreads else "auto"
        self.pid: int | None = None  # As of a second ago at most.

    @property
    def held(self) -> bool:
        return self.i in self._lab.harmed


class Census:
    def __init__(self, stage: Stage, lab: Lab) -> None:
        self.lab, self._settings = lab, stage.settings
        self.nodes: list[Peer] = []
        self.record = clients.Record(stage.census)
        self.load = added.Load(self, self.record, stage.settings.seed, stage.settings.without)
        self.load.quiet = stage.quiet
        self._finishing = threading.Thread(target=self.load.finish, args=[_FINISH_LIMIT], daemon=True)
        self._last_census: str | None = None

    @contextmanager
    def at_work(self) -> Iterator[None]:
        """Afterwards the clients finish what they have begun, while the run's other clients do the same."""
        self.nodes = [Peer(self.lab, node) for node in self.lab.nodes]
        self.record.add(kind="settings", began_at=self.lab.began_at)
        try:
            self.load.quiet.set()  # The other clients wait while its ten million first rows are loaded.
            self.load.set_up(_FIRST_ROWS)
            self.load.quiet.clear()
            self.load.start(_WRITERS * self._settings.load)
            self.load.background(self._watch_machine)
            self.load.background(self._pester_the_stricken)
            yield
        finally:
            self._finishing.start()

    def audit_after_healing(self) -> None:
        self._finishing.join()
        with self._limited():
            self._on_every_node(self._await_recovery)
            self._on_every_node(self._write_and_ask)
            self._last_census = self.load.read(Random(0)).get("answer")

    def read_as_delta(self) -> None:
        """While every node is down, another Delta reader must find the rows of the last census."""
        files = DeltaTable(self._main_table).file_uris()
        rows = pa.concat_tables(pq.read_table(file, columns=["b", "p", "i"]) for file in files)
        census = clients.tally(rows["b"].to_numpy() * 4 + rows["p"].to_numpy(), rows["i"].to_numpy())
        self.record.add(kind="audit", name="delta_rs_differs", passed=model.pack(census) == self._last_census)

    def audit_after_losing_all(self) -> None:
        with self._limited():
            self._on_every_node(self._write_and_ask)
            for column in self.load.added:
                self.load.read(Random(column), "added", column=column)
            self.load.read(Random(0))
            self.load.see_untimed(Random(0))
        self._await_collection()

    @property
    def _main_table(self) -> Path:
        return self.lab.prefix / "tables" / "m"

    @contextmanager
    def _limited(self) -> Iterator[None]:
        self.load.give_up.clear()
        timer = threading.Timer(_AUDIT_LIMIT, self.load.give_up.set)
        timer.start()
        try:
            yield
        finally:
            timer.cancel()

    def _on_every_node(self, visit: Callable[[Peer], None]) -> None:
        with ThreadPoolExecutor(max(4, len(self.nodes) // 16)) as pool:
            list(pool.map(visit, self.nodes))

    def _await_recovery(self, node: Peer) -> None:
        """The node must answer by itself, even a question that needs its disk."""
        body = clients.sql_body(model.QUESTIONS["sorted" if "spill" in self.load.on else "fields"][0])
        deadline = time.monotonic() + _RECOVERY_LIMIT
        while (last := clients.attempt(node, "/v1/sql", body)[0])["status"] != 200 and time.monotonic() < deadline:
            time.sleep(2)
        self.record.add(kind="audit", name="node_does_not_recover", passed=last["status"] == 200, last=last)

    def _write_and_ask(self, node: Peer) -> None:
        random = Random(node.i)
        self.load.write(random, "csv", node=node)
        for question, table in ("census", "m"), ("fields", "m"), ("census", "lp"), ("census", "lo"):
            self.load.read(random, question, table, node=node)
        self.load.last_looks(random, node)

    def _await_collection(self) -> None:
        """At rest, every data file that the table does not name must go."""
        deadline, garbage = time.monotonic() + _GARBAGE_LIMIT, ["the ledger could not be read"]
        while garbage and time.monotonic() < deadline:
            time.sleep(2)
            with suppress(DeltaError, OSError):  # The ledger is being trimmed under it.
                live = {Path(file).name for file in DeltaTable(self._main_table).file_uris()}
                garbage = sorted({path.name for path in (self._main_table / "data").iterdir()} - live)
        self.record.add(kind="audit", name="garbage_stays", passed=not garbage, files=garbage[:10])

    def _watch_machine(self) -> None:
        """Each second: the most memory that each node had, and how promptly the store itself answered."""
        while not self.load.stop.is_set():
            pids, peaks = self.lab.pids(), [0] * len(self.nodes)
            for node in self.nodes:
                node.pid = pids[node.i]
            for _ in range(10):
                peaks = [max(peak, processes.memory_mib(n.pid) if n.pid else 0) for peak, n in zip(peaks, self.nodes)]
                time.sleep(0.1)
            self.record.add(kind="machine", t1=time.time(), mib=peaks, **self.lab.order("store_lag"))

    def _pester_the_stricken(self) -> None:
        """A node gets requests that stay with it: as a fault takes it, soon after, and then now and again."""
        due: dict[int, float] = {}
        while not self.load.stop.wait(0.1):
            for node in self.nodes:
                if not node.held:
                    due.pop(node.i, None)
                elif time.monotonic() >= due.get(node.i, 0):
                    due[node.i] = time.monotonic() + (_PESTER_EVERY if node.i in due else _PESTER_AFTER)
                    self.load.pester(node)
