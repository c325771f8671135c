"""The clients of a run. Each method that takes a `Client` is one turn of one sort of client."""

from __future__ import annotations

import itertools
import threading
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor

from . import queries, rows
from .client import ANSWER_TYPES, Call, Client
from .lab import Lab, LabError, Node
from .record import Op
from .settings import Settings

MAIN = "readings"
_FIRST_BATCHES, _FIRST_SIZE = 12, 50_000  # Enough for compaction to write summaries.
_FORMS = list(rows.CONTENT_TYPES)


class Workload:
    def __init__(self, lab: Lab, settings: Settings) -> None:
        self.ops: list[Op] = []
        self.stop = threading.Event()  # Begin nothing new.
        self.give_up = threading.Event()  # Send nothing again.
        self._lab, self._settings = lab, settings
        self._numbers = itertools.count(1)
        self._newest = 0
        self._keyed: list[Op] = []  # Acknowledged writes to the main table, with keys.
        self._undeleted: list[Op] = []
        self._side = "side"

    def client(self, name: str) -> Client:
        return Client(self._lab, self.ops, self.give_up, f"{self._settings.seed} {name}")

    def prepare(self) -> None:
        client = self.client("prepare")
        create = self._create(MAIN)
        if client.patiently(create, Call.sql(create)).status != 200:
            raise LabError(f"could not begin: {create}")
        with ThreadPoolExecutor(4) as pool:
            ops = [self._batch(MAIN, _FORMS[1 + n % 3], _FIRST_SIZE, keyed=True) for n in range(_FIRST_BATCHES)]
            list(pool.map(lambda op: self._write(client, op), ops))

    def start(self) -> list[Future[None]]:
        nodes = len(self._lab.nodes)
        # (turn, how many such clients, mean seconds between turns)
        crowd: list[tuple[Callable[[Client], None], int, float]] = [
            (self._write_small, self._settings.load * min(4 * nodes, 64), 0.7),
            (self._write_large, 2, 8.0),
            (self._write_again, 3, 1.0),
            (self._make_mistake, 2, 1.0),
            (self._delete, 2, self._settings.delete_gap),
            (self._ask, self._settings.load * min(max(12, nodes // 2), 30), 1.5),
            (self._recreate_side, 1, 2.0),
            (self._write_side, 4, 0.7),
            (self._ask_side, 2, 1.0),
        ]
        pool = ThreadPoolExecutor(sum(count for _, count, _ in crowd))
        running = [
            pool.submit(self._repeat, turn, self.client(f"{turn.__name__} {n}"), think)
            for turn, count, think in crowd
            for n in range(count)
        ]
        pool.shutdown(wait=False)
        return running

    def audit(self, name: str) -> None:
        """Every node must take a write and answer a census; the first also lists every batch."""

        def visit(node: Node) -> None:
            client = self.client(f"{name} {node.index}")
            write = self._batch(MAIN, "csv", 5, keyed=True)
            client.patiently(write, self._call(write), node)
            ask = Op("query", MAIN, name, sql=(queries.census if node.index else queries.every_batch)(MAIN))
            client.patiently(ask, Call.sql(ask), node)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(visit, self._lab.nodes))

    def _repeat(self, turn: Callable[[Client], None], client: Client, think: float) -> None:
        while not self.stop.wait(client.random.uniform(0, 2 * think)):
            turn(client)

    def _key(self) -> str:
        return f"key-{next(self._numbers)}"

    def _batch(self, table: str, how: str, size: int, keyed: bool) -> Op:
        self._newest = batch = next(self._numbers)
        return Op("write", table, how, key=f"key-{batch}" if keyed else None, batch=batch, size=size)

    def _create(self, table: str) -> Op:
        options = f"time_column = 'ts', series = 'field,sensor', history = '{self._settings.history}'"
        return Op("create", table, key=self._key(), sql=f"CREATE TABLE {table} ({rows.COLUMNS}) WITH ({options})")

    @staticmethod
    def _call(op: Op, compress: bool = False) -> Call:
        assert op.batch is not None
        batch = rows.generate([op.batch], [op.size])
        if op.how == "insert":
            op.sql = rows.insert_statement(op.table, batch)
            return Call.sql(op)
        return Call.write(op, op.how, rows.encode(batch, op.how), compress)

    def _write(self, client: Client, op: Op) -> None:
        send = client.patiently if op.key else client.once
        if send(op, self._call(op, compress=client.random.random() < 0.2)).status == 200 and op.table == MAIN:
            self._undeleted.append(op)
            if op.key:
                self._keyed.append(op)

    def _write_small(self, client: Client) -> None:
        random = client.random
        how = random.choice([*_FORMS, "ndjson", "csv", "insert"])
        op = self._batch(MAIN, how, random.randint(2, 40), keyed=random.random() < 0.7)
        if op.key and random.random() < 0.1:  # An impatient client sends to two nodes at once.
            twin = Op("write", MAIN, how, op.key, batch=op.batch, size=op.size)
            self._race(client, [op, twin], self._call)
        else:
            self._write(client, op)

    def _race(self, client: Client, ops: list[Op], call: Callable[[Op], Call]) -> None:
        with ThreadPoolExecutor(len(ops)) as pool:
            list(pool.map(lambda op: client.patiently(op, call(op)), ops))

    def _write_large(self, client: Client) -> None:
        random = client.random
        self._write(
            client, self._batch(MAIN, random.choice(_FORMS), random.randint(3_000, 9_000), random.random() < 0.7)
        )

    def _write_again(self, client: Client) -> None:
        """An old key, which by now may have been through checkpoints, compaction and DELETE."""
        old = client.random.choice(self._keyed)
        op = Op("write", MAIN, old.how, old.key, batch=old.batch, size=old.size)
        client.patiently(op, self._call(op, compress=client.random.random() < 0.2))

    def _make_mistake(self, client: Client) -> None:
        random = client.random
        op = self._batch(MAIN, "", random.choice([5, 30, 3_000]), keyed=random.random() < 0.5)
        assert op.batch is not None
        op.kind, op.how = "invalid", random.choice(["bad-value", "cut-short", "used-key"])
        batch = rows.generate([op.batch], [op.size])
        if op.how == "bad-value":
            op.refusal = {"status": 400, "code": "invalid_rows", "line": op.size + 2, "column": "value"}
            call = Call.write(
                op, "csv", rows.encode(batch, "csv") + f"2026-01-01T00:00:00,0,s00,{op.batch},0,wet\n".encode()
            )
        elif op.how == "cut-short":
            op.refusal = {"status": 400, "code": "invalid_rows"}
            form = random.choice(["ndjson", "arrow", "parquet"])
            call = Call.write(op, form, rows.encode(batch, form)[:-8])
        else:
            old = random.choice(self._keyed)
            op.key, op.refusal = old.key, {"status": 409, "code": "conflict"}
            if old.how == "insert":
                op.sql = rows.insert_statement(MAIN, batch.slice(0, 30))
            call = Call.sql(op) if op.sql else Call.write(op, "csv", rows.encode(batch, "csv"))
        client.patiently(op, call)

    def _delete(self, client: Client) -> None:
        """The DELETE also names a batch that is written after it, and would lose it if it were applied twice."""
        random = client.random
        if len(self._undeleted) < 10:
            return
        victim = self._undeleted.pop(random.randrange(len(self._undeleted) - 5))
        size = random.choice([victim.size, random.randint(1, victim.size)])
        later = self._batch(MAIN, "csv", 5, keyed=True)
        sql = f"DELETE FROM {MAIN} WHERE (batch = {victim.batch} AND seq < {size}) OR batch = {later.batch}"
        op = Op("delete", MAIN, key=self._key(), sql=sql, batch=victim.batch, size=size)
        if client.patiently(op, Call.sql(op)).status == 200:
            self._write(client, later)
            client.patiently(op, Call.sql(op))

    def _ask(self, client: Client) -> None:
        random = client.random
        sort, sql = queries.draw(random, MAIN, self._newest)
        op = Op("query", MAIN, sort, key=self._key() if random.random() < 0.8 else None, sql=sql)
        answer = client.patiently(op, Call.sql(op, random.choice(ANSWER_TYPES)))
        if answer.status == 200 and op.key and client.ran_in_swarm(op, answer.node):
            op.in_swarm, op.joinable_until = True, op.sent + self._settings.sweep
            if random.random() < 0.5:
                client.patiently(op, Call.sql(op, random.choice(ANSWER_TYPES)))

    def _recreate_side(self, client: Client) -> None:
        """Two creates race, the table lives a while, and is dropped. An earlier DROP is sent again meanwhile."""
        table = self._side
        creates = [self._create(table), self._create(table)]
        self._race(client, creates, Call.sql)
        earlier = [op for op in self.ops if op.kind == "drop" and op.table == table]
        if earlier:
            client.patiently(earlier[-1], Call.sql(earlier[-1]))
        self.stop.wait(client.random.uniform(3, 12))
        if not all(op.ack or op.refused for op in creates):
            # The loser's lost attempt may yet land, and would rightly make the table again after a DROP.
            self._side = f"side_{next(self._numbers)}"
            return
        drop = Op("drop", table, key=self._key(), sql=f"DROP TABLE {table}")
        client.patiently(drop, Call.sql(drop))

    def _write_side(self, client: Client) -> None:
        random = client.random
        self._write(client, self._batch(self._side, random.choice(_FORMS), random.choice([3, 20, 20, 3_000]), False))

    def _ask_side(self, client: Client) -> None:
        table = self._side
        op = Op("query", table, "census", sql=queries.census(table))
        client.patiently(op, Call.sql(op))
