"""What all the clients of a run share: its record, its numbering, and the means to make a request."""

from __future__ import annotations

import itertools
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from . import probes, rows
from .client import Call, Client
from .record import Op, Trial
from .settings import Settings
from .swarm import Swarm

FORMS = list(rows.CONTENT_TYPES)


class Role(NamedTuple):
    turn: Callable[[Client], None]
    clients: int
    think: float  # Mean seconds between turns.
    trial: Trial | None = None  # Where its exchanges go, if not into the run's history.


class Stage:
    def __init__(self, swarm: Swarm, settings: Settings) -> None:
        self.swarm, self.settings = swarm, settings
        self.ops: list[Op] = []
        self.trials: list[Trial] = []
        self.census: list[dict[str, Any]] = []
        self.quiet = threading.Event()  # Begin nothing for now.
        self.stop = threading.Event()  # Begin nothing new.
        self.give_up = threading.Event()  # Send nothing again.
        self.newest_batch = 0
        self._numbers = itertools.count(1)

    @property
    def has_postgres(self) -> bool:
        return all(node.postgres for node in self.swarm.nodes)

    def client(self, name: str, trial: Trial | None = None) -> Client:
        """Its exchanges go into the trial, if there is one, and otherwise into the run's history."""
        return Client(self.swarm, trial.ops if trial else self.ops, self.give_up, f"{self.settings.seed} {name}")

    def trial(self, sort: str, name: str, **facts: Any) -> Trial:
        self.trials.append(trial := Trial(sort, name, facts))
        return trial

    def number(self) -> int:
        return next(self._numbers)

    def key(self) -> str:
        return f"{self.settings.table}-{self.number()}"

    def batch(self, table: str, how: str, size: int, keyed: bool) -> Op:
        self.newest_batch = batch = self.number()
        return Op("write", table, how, key=f"{self.settings.table}-{batch}" if keyed else None, batch=batch, size=size)

    def create(self, table: str, columns: str = rows.COLUMNS, **lasting: float) -> Op:
        """`lasting` gives further options, in seconds."""
        spans = {"history": self.settings.history, **lasting}
        options = ", ".join(f"{name} = '{seconds:.0f} seconds'" for name, seconds in spans.items())
        sql = f"CREATE TABLE {table} ({columns}) WITH (time_column = 'ts', series = 'field,sensor', {options})"
        return Op("create", table, key=self.key(), sql=sql)

    def alter(self, table: str) -> Op:
        return Op("alter", table, key=self.key(), sql=f"ALTER TABLE {table} ADD COLUMN {rows.ADDED_COLUMN} DOUBLE")


def write_call(op: Op, compress: bool = False) -> Call:
    assert op.batch is not None
    batch = (probes if probes.holds(op.table) else rows).generate([op.batch], [op.size], op.wide)
    if op.how == "insert":
        op.sql = rows.insert_statement(op.table, batch)
        return Call.sql(op)
    return Call.write(op, op.how, rows.encode(batch, op.how), compress)


def insist(client: Client, op: Op, call: Call) -> None:
    """For what a run cannot begin without."""
    if client.patiently(op, call).status != 200:
        raise RuntimeError(f"could not begin: {op}")


def race(client: Client, ops: list[Op], call: Callable[[Op], Call]) -> None:
    with ThreadPoolExecutor(len(ops)) as pool:
        list(pool.map(lambda op: client.patiently(op, call(op)), ops))
