"""The clients that ask about values, formulas, events and neighbouring rows, and those that change the rows meanwhile."""

from __future__ import annotations

import re
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from . import analyses, probes
from .client import ANSWER_TYPES, Call, Client
from .record import Op
from .stage import FORMS, Role, Stage, insist, write_call
from .swarm import Node

_FAMILIES = [*analyses.FAMILIES, "values", "values", "formulas", "formulas"]
_LISTING_LASTS = 6.0  # A node may not find a partial result sooner.
_MOST_EVENTS = 5  # In batches.


def ask_with_plan(stage: Stage, client: Client, op: Op) -> None:
    """The plan is fetched first, since afterwards it would show the query's own partial results."""
    op.key, node = stage.key(), client.random.choice(stage.swarm.nodes)
    call = Call.sql(op, client.random.choice(ANSWER_TYPES))
    plan = client.plan(op, node) if node.index not in stage.swarm.harmed else None
    first = client.once(op, call, node)
    if client.persist(op, call, first) is first and plan and first.version == plan.version:
        op.ways = [way for way, words in analyses.WAYS.items() if re.search(words, plan.text)]
    if op.ack and client.random.random() < 0.2:
        _join(stage, client, op, meanwhile=lambda: stage.stop.wait(client.random.uniform(0, 1)))


def _join(stage: Stage, client: Client, op: Op, meanwhile: Callable[[], object]) -> None:
    """If the query ran as a job, its id is sent to another node."""
    assert op.ack
    if client.ran_in_swarm(op, op.ack.node):
        op.in_swarm, op.joinable_until = True, op.sent + stage.settings.sweep
        meanwhile()
        client.persist(op, Call.sql(op), client.once(op, Call.sql(op), client.well_node(but=op.ack.node)))


class Analysts:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._stem = stage, stage.settings.table
        self._readings, self._events = self._stem + probes.READINGS, self._stem + probes.EVENTS
        self._undeleted: dict[str, list[Op]] = {self._readings: [], self._events: []}
        self._is_wide = False

    def prepare(self, client: Client) -> None:
        """Nobody else takes a number meanwhile, so the batches that fill a day each fill another."""
        for table in self._undeleted:
            insist(client, create := self._stage.create(table, probes.COLUMNS), Call.sql(create))
        for table, size in [(self._readings, probes.DAY_SIZE)] * len(probes.DAYS) + [(self._events, 3)] * 3:
            op = self._stage.batch(table, "arrow", size, keyed=True)
            insist(client, op, write_call(op))
            self._undeleted[table].append(op)

    def roles(self, askers: int = 4, think: float = 1.0) -> list[Role]:
        return [
            Role(self._analyse, askers, think),
            Role(self._write_late, 1, 3.0),
            Role(self._delete_readings, 1, 10.0),
            Role(self._change_events, 1, 6.0),
            Role(self._widen_readings, 1, self._stage.settings.duration / 6),
        ]

    def ask_everything(self, client: Client) -> None:
        """So that even a short run, in which few questions get past the faults, has asked each."""
        ops = [
            analyses.over_two_spans(client.random, family, name, question, self._stem)[0]
            for family, questions in analyses.FAMILIES.items()
            for name, question in questions(client.random, self._is_wide).items()
        ]
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda op: ask_with_plan(self._stage, client, op), ops))

    def join_after(self, client: Client, node: Node, harm: Callable[[], None]) -> None:
        """A job stands on partial results that only `node` has read. The table moves on before it is joined."""
        sql = f"SELECT field, sum(value * tips + {self._stage.number()}) AS total FROM {self._readings} GROUP BY 1"
        first, second = (
            Op("query", self._readings, "formulas: joined later", self._stage.key(), sql) for _ in range(2)
        )

        def meanwhile() -> None:
            self._write(client, self._readings, 8)
            harm()

        client.patiently(first, Call.sql(first), node)
        self._stage.stop.wait(_LISTING_LASTS)
        for _ in range(2):  # Less than two files is not spread.
            self._write(client, self._readings, 1_500)
        if client.patiently(second, Call.sql(second), node).status == 200:
            _join(self._stage, client, second, meanwhile)

    def _analyse(self, client: Client) -> None:
        """The second asking, at any node, may find what the first has kept."""
        random = client.random
        for op in analyses.draw(random, random.choice(_FAMILIES), self._stem, self._is_wide):
            ask_with_plan(self._stage, client, op)

    def _write(self, client: Client, table: str, size: int) -> None:
        op = self._stage.batch(table, client.random.choice(FORMS), size, keyed=True)
        op.wide = self._is_wide and table == self._readings
        if client.patiently(op, write_call(op)).status == 200:
            self._undeleted[table].append(op)

    def _delete(self, client: Client, victim: Op, size: int) -> None:
        self._undeleted[victim.table].remove(victim)
        sql = f"DELETE FROM {victim.table} WHERE batch = {victim.batch} AND seq < {size}"
        op = Op("delete", victim.table, key=self._stage.key(), sql=sql, batch=victim.batch, size=size)
        client.patiently(op, Call.sql(op))

    def _write_late(self, client: Client) -> None:
        """Now and then there are enough rows for summaries of their own."""
        self._write(client, self._readings, client.random.choices([8, 60, 1_500, 21_000], [10, 10, 4, 1])[0])

    def _delete_readings(self, client: Client) -> None:
        """Half the time from a large batch, whose file has summaries and has gone into partial results."""
        random, batches = client.random, self._undeleted[self._readings]
        large = [op for op in batches if op.size > 20_000]
        if batches:
            victim = random.choice(large if large and random.random() < 0.5 else batches)
            self._delete(client, victim, random.randint(1, min(victim.size, 1_500)))

    def _change_events(self, client: Client) -> None:
        batches = self._undeleted[self._events]
        if len(batches) >= _MOST_EVENTS:
            self._delete(client, victim := client.random.choice(batches), victim.size)
        else:
            self._write(client, self._events, client.random.randint(1, 4))

    def _widen_readings(self, client: Client) -> None:
        if not self._is_wide:
            op = self._stage.alter(self._readings)
            self._is_wide = client.patiently(op, Call.sql(op)).status == 200
