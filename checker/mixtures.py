"""The keyed tables' clients, beside others that change columns, restore, use views and send transactions again.

Each spare column has a number in its name, and is given no other value. So a value in the wrong column shows.
"""

from __future__ import annotations

import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from . import keyed
from .client import Call, Client
from .keyed import MIXTURES, RESTORE, Step
from .keyed_clients import KeyedClients
from .record import Op, Trial
from .stage import Role, Stage, insist

# They come before the other columns, which therefore move whenever one is dropped.
_FIRST_SPARES = [f"x{1_000_000 + n}" for n in range(6)]
_PLAIN = "SELECT ts, sensor, k, a, b, n, trail FROM {}"
# By the end of their names. The first has a `path` of its own, and its table gets and loses one.
_VIEWS = {
    "_starred": f"VIEW {{0}}_starred AS SELECT * EXCLUDE ({', '.join(_FIRST_SPARES)}), trail AS path FROM {{0}}",
    "_plain": "VIEW {0}_plain AS " + _PLAIN.format("{0}"),
    "_figures": "MATERIALIZED VIEW {0}_figures AS "
    "SELECT k, max(a) AS a, max(b) AS b, min(k) AS least, max(trail) AS trail, count(*) AS size FROM {0} GROUP BY k",
}
_THROUGH_VIEWS = [
    "SELECT k, a, b, n, path FROM {0}_starred",
    "SELECT k, a, b, n, trail FROM {0}_plain",
    "SELECT k, f.a, f.b, p.n * size AS n, f.trail FROM {0}_figures f JOIN {0}_plain p USING (k)",
]
Transaction = tuple[list[Op], list[str]]  # An op for each table, and the messages.


class Mixtures(KeyedClients):
    def __init__(self, stage: Stage) -> None:
        super().__init__(stage)
        self._changes = stage.trial(MIXTURES, "three tables", history=stage.settings.history)
        self._columns = ", ".join([*(f"{name} INT" for name in _FIRST_SPARES), keyed.COLUMNS])
        self._transactions: deque[Transaction] = deque(maxlen=20)

    def prepare(self) -> None:
        super().prepare()
        client = self._stage.client("prepare views", self._changes)
        for table in self._tables:
            for view in _VIEWS.values():
                op = Op("statement", table, "view", self._stage.key(), f"CREATE {view.format(table)}")
                insist(client, op, Call.sql(op))

    def roles(self) -> list[Role]:
        return [
            *super().roles(),
            Role(self._alter, 3, 2.0, self._changes),
            Role(self._restore, 1, 3.0, self._changes),
            Role(self._replace_view, 1, 2.0, self._changes),
            Role(self._read_through_view, 2, 0.7, self._trial),
            Role(self._transact_widely, 3, 1.0, self._trial),
            Role(self._send_old_transaction, 1, 1.0, self._trial),
        ]

    def _change(self, client: Client, op: Op) -> None:
        """Half are sent again, when others may have changed what they would do."""
        op.key = self._stage.key()
        self._insist(client, op, Call.sql(op))
        if client.random.random() < 0.5:
            time.sleep(client.random.uniform(0, 2))
            self._insist(client, op, Call.sql(op))

    def _look(self, client: Client, op: Op) -> Op:
        """What a client asks before it decides on a change, which is not judged."""
        self._stage.client("look", Trial("", "")).once(op, Call.sql(op), client.well_node(but=-1))
        return op

    def _alter(self, client: Client) -> None:
        random, table = client.random, client.random.choice(self._tables)
        sql = f"SELECT column_name FROM information_schema.columns WHERE table_name = '{table}'"
        if not (answer := self._look(client, Op("statement", table, sql=sql)).ack):
            return
        names = [row["column_name"] for row in answer.body]
        spares = [name for name in names if keyed.SPARE.fullmatch(name)]
        changes = [
            f"ADD COLUMN x{next(self._stamps)} INT",
            "DROP COLUMN path" if "path" in names else "ADD COLUMN path VARCHAR",
            f"ALTER COLUMN n TYPE {random.choice(['BIGINT', 'DOUBLE'])}",
        ]
        for spare in random.sample(spares, min(len(spares), 1 + len(spares) // len(_FIRST_SPARES))):
            other_name = {"x": "y", "y": "x"}[spare[0]] + spare[1:]
            changes += [f"DROP COLUMN {spare}"] * 2 + [f"RENAME COLUMN {spare} TO {other_name}"]
        sql = f"ALTER TABLE {random.choice(['', 'IF EXISTS '])}{table} {random.choice(changes)}"
        self._change(client, Op("alter", table, "columns", sql=sql))

    def _restore(self, client: Client) -> None:
        table = client.random.choice(self._tables)
        if answer := self._look(client, Op("query", table, sql=f"SELECT count(*) AS n FROM {table}")).ack:
            time.sleep(client.random.uniform(0.5, 3))
            sql = f"RESTORE TABLE {table} TO VERSION {answer.version}"
            self._change(client, Op("alter", table, RESTORE, sql=sql, as_of=answer.version))

    def _replace_view(self, client: Client) -> None:
        table = client.random.choice(self._tables)
        self._change(client, Op("statement", table, "view", sql=f"CREATE OR REPLACE {_VIEWS['_plain'].format(table)}"))

    def _read_through_view(self, client: Client) -> None:
        table, newest = client.random.choice(self._tables), max(self._keys(client, 2))
        op = Op("query", table, keyed.THROUGH_VIEW, span=[newest - 50, newest + 25])
        op.sql = f"{client.random.choice(_THROUGH_VIEWS).format(table)} WHERE k BETWEEN {newest - 50} AND {newest + 25}"
        client.persist(op, Call.sql(op), client.once(op, Call.sql(op), self._first_node(client)))

    def _transact_widely(self, client: Client) -> None:
        """It copies a row of its own to a second table, through views of both. It may add a column, or change a third."""
        random, name = client.random, f"{self._stage.settings.table}-transaction-{next(self._stamps)}"
        source, target = random.sample([self._readings, self._counters], 2)
        own, mark = self._own_row(), self._own_row()
        copy = (
            f"INSERT INTO {target} (ts, sensor, k, a) SELECT ts, sensor, k, a FROM {source}_plain "
            f"WHERE k = {own.keys[0]} AND EXISTS (SELECT 1 FROM {target}_plain WHERE k = {mark.keys[0]})"
        )
        parts = [(table, step, keyed.statement(table, step)) for table, step in ((source, own), (target, mark))]
        parts.append((target, own, copy))
        if random.random() < 0.5:
            deletion = Step("delete", own.keys, next(self._stamps))
            parts.append((source, deletion, keyed.statement(source, deletion)))
        for table in random.sample(self._tables, random.randint(0, 2)):
            step = self._step(client, "update" if table == self._points else random.choice(["update", "upsert"]), 3)
            sql = keyed.statement(table, step)
            if step.verb == "upsert" and random.random() < 0.4:
                sql = f"ALTER TABLE {table} ADD COLUMN x{step.stamp} INT; {sql}, x{step.stamp} = {step.stamp}"
            parts.insert(random.choice([0, len(parts)]), (table, step, sql))
        messages = ["BEGIN", f"SET LOCAL apiary.query_id = '{name}'", *(sql for _, _, sql in parts), "COMMIT"]
        ops: dict[str, Op] = {}
        for table, step, _ in parts:
            op = Op("write", table, "commit", name, "; ".join(messages), by_postgres=True)
            ops.setdefault(table, op).steps.append(step)
        self._send_transaction(client, (list(ops.values()), messages))
        self._transactions.append((list(ops.values()), messages))

    def _send_old_transaction(self, client: Client) -> None:
        if self._transactions:
            self._send_transaction(client, client.random.choice(list(self._transactions)))

    def _send_transaction(self, client: Client, transaction: Transaction) -> None:
        """Some go to two nodes at once. Some clients first hang up at any delay, which is mostly that of the COMMIT."""
        ops, messages = transaction

        def send(copies: list[Op]) -> None:
            if client.random.random() < 0.3:
                self._converse(client, copies, messages, client.well_node(but=-1), client.random.uniform(0.1, 0.5))
            self._conclude(client, copies, messages, is_resent=True)

        senders = 2 if client.random.random() < 0.2 else 1
        with ThreadPoolExecutor(senders) as pool:
            list(pool.map(send, [[replace(op, attempts=[]) for op in ops] for _ in range(senders)]))
