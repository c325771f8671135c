"""The clients that ask about the main table, and about the swarm."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor
from random import Random

from . import queries
from .client import ANSWER_TYPES, Call, Client
from .record import Op
from .stage import Role, Stage
from .swarm import Node
from .writers import Writers


class Askers:
    def __init__(self, stage: Stage, writers: Writers) -> None:
        self._stage, self._writers, self._table = stage, writers, stage.settings.table

    def roles(self) -> list[Role]:
        settings = self._stage.settings
        return [
            Role(self._ask, settings.load * min(max(12, settings.nodes // 2), 30), 1.5),
            Role(self._ask_by_postgres, 2 if self._stage.has_postgres else 0, 1.5),
            Role(self._look_back, 2, 1.5),
            Role(self._change_mind, 1, 1.5),
            Role(self._list_nodes, 1, 2.0),
        ]

    def cancel_endless_query(self, client: Client, other_table: str, node: Node) -> None:
        """Its client must be told; and tasks that ran on would keep the next queries from their seats."""
        op = Op("query", self._table, "endless", self._stage.key(), queries.endless(self._table, other_table))
        op.refusal = {"status": 409, "code": "cancelled"}
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(client.patiently, op, Call.sql(op), node)
            while not waiting.done():
                time.sleep(1)
                self._cancel(client, op)
            waiting.result()

    def _draw(self, random: Random, keyed: bool, as_of: int | None = None) -> Op:
        widened_in = self._writers.widened_in
        wide = widened_in is not None and (as_of is None or as_of >= widened_in)
        op = queries.draw(random, self._table, self._stage.newest_batch, wide)
        op.key = self._stage.key() if keyed else None
        return op

    def _ask(self, client: Client) -> None:
        random = client.random
        op = self._draw(random, keyed=random.random() < 0.8)
        answer = client.patiently(op, Call.sql(op, random.choice(ANSWER_TYPES)))
        if answer.status != 200 or not op.key:
            return
        if client.ran_in_swarm(op, answer.node):
            op.in_swarm, op.joinable_until = True, op.sent + self._stage.settings.sweep
            if random.random() < 0.5:
                client.patiently(op, Call.sql(op, random.choice(ANSWER_TYPES)))
        elif random.random() < 0.5:
            op.from_summaries = client.explains_summaries(queries.as_of(op, answer.version), answer.node)

    def _ask_by_postgres(self, client: Client) -> None:
        op = self._draw(client.random, keyed=False)
        op.by_postgres = True
        client.patiently(op, Call.sql(op))

    def _look_back(self, client: Client) -> None:
        """At a version that may be well within the history, at its edge, or beyond it."""
        random = client.random
        told = random.choice(self._writers.keyed[-random.choice([20, 200, 2_000]) :]).ack
        assert told
        op = self._draw(random, keyed=False, as_of=told.version)
        op.sql, op.reference = queries.as_of(op, told.version), op.reference or op.sql
        op.as_of, op.kept_for = told.version, self._stage.settings.history
        client.patiently(op, Call.sql(op, random.choice(ANSWER_TYPES)))

    def _change_mind(self, client: Client) -> None:
        """Cancels a query at any node, before, during or after its work, and then tries to join it."""
        op = self._draw(client.random, keyed=True)
        op.joinable_until = self._stage.swarm.now() + self._stage.settings.sweep
        with ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(client.patiently, op, Call.sql(op))
            time.sleep(client.random.uniform(0.05, 0.6))
            self._cancel(client, op)
            waiting.result()
        client.patiently(op, Call.sql(op))

    def _cancel(self, client: Client, query: Op) -> None:
        op = Op("cancel", query.table, key=query.key)
        client.patiently(op, Call(f"/v1/queries/{op.key}", method="DELETE"))

    def _list_nodes(self, client: Client) -> None:
        client.once(Op("roster", ""), Call("/v1/nodes", method="GET"))
