"""The clients that change the main table. Each method that takes a `Client` is one turn of one sort of client."""

from __future__ import annotations

from concurrent.futures import ThreadPoolExecutor

from . import rows
from .client import Call, Client
from .record import Op
from .stage import FORMS, Role, Stage, insist, race, write_call

_FIRST_BATCHES, _FIRST_SIZE = 12, 50_000  # Enough for compaction to write summaries.


class Writers:
    def __init__(self, stage: Stage) -> None:
        self.keyed: list[Op] = []  # Acknowledged writes with keys.
        self.widened_in: int | None = None  # The version that added a column.
        self._stage, self._table = stage, stage.settings.table
        self._undeleted: list[Op] = []

    def prepare(self, client: Client) -> None:
        create = self._stage.create(self._table)
        insist(client, create, Call.sql(create))
        with ThreadPoolExecutor(4) as pool:
            ops = [self._batch(FORMS[1 + n % 3], _FIRST_SIZE, keyed=True) for n in range(_FIRST_BATCHES)]
            list(pool.map(lambda op: self._write(client, op), ops))

    def roles(self) -> list[Role]:
        settings = self._stage.settings
        return [
            Role(self._insert_by_postgres, 3 if self._stage.has_postgres else 0, 0.7),
            Role(self._write_small, settings.load * min(4 * settings.nodes, 64), 0.7),
            Role(self._write_large, 2, 8.0),
            Role(self._write_again, 3, 1.0),
            Role(self._make_mistake, 2, 1.0),
            Role(self._delete, 2, settings.delete_gap),
            Role(self._widen, 1, settings.duration / 4),
        ]

    def _batch(self, how: str, size: int, keyed: bool) -> Op:
        """Once there is a new column, half the batches fill it."""
        op = self._stage.batch(self._table, how, size, keyed)
        op.wide = self.widened_in is not None and (op.batch or 0) % 2 == 0
        return op

    def _copy(self, op: Op) -> Op:
        return Op("write", op.table, op.how, op.key, batch=op.batch, size=op.size, wide=op.wide)

    def _write(self, client: Client, op: Op) -> None:
        send = client.patiently if op.key else client.once
        if send(op, write_call(op, compress=client.random.random() < 0.2)).status == 200:
            self._undeleted.append(op)
            if op.key:
                self.keyed.append(op)

    def _write_small(self, client: Client) -> None:
        random = client.random
        how = random.choice([*FORMS, "ndjson", "csv", "insert"])
        op = self._batch(how, random.randint(2, 40), keyed=random.random() < 0.7)
        if op.key and random.random() < 0.1:  # An impatient client sends to two nodes at once.
            race(client, [op, self._copy(op)], write_call)
        else:
            self._write(client, op)

    def _insert_by_postgres(self, client: Client) -> None:
        op = self._batch("insert", client.random.randint(2, 40), keyed=False)
        op.by_postgres = True
        self._write(client, op)

    def _write_large(self, client: Client) -> None:
        random = client.random
        self._write(client, self._batch(random.choice(FORMS), random.randint(3_000, 9_000), random.random() < 0.7))

    def _write_again(self, client: Client) -> None:
        """An old key, which by now may have been through checkpoints, compaction, DELETE and ALTER."""
        op = self._copy(client.random.choice(self.keyed))
        client.patiently(op, write_call(op, compress=client.random.random() < 0.2))

    def _make_mistake(self, client: Client) -> None:
        random = client.random
        op = self._batch("", random.choice([5, 30, 3_000]), keyed=random.random() < 0.5)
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
            old = random.choice(self.keyed)
            op.key, op.refusal = old.key, {"status": 409, "code": "conflict"}
            if old.how == "insert":
                op.sql = rows.insert_statement(op.table, batch.slice(0, 30))
            call = Call.sql(op) if op.sql else Call.write(op, "csv", rows.encode(batch, "csv"))
        client.patiently(op, call)

    def _delete(self, client: Client) -> None:
        """The DELETE also names a batch that is written after it, and would lose it if it were applied twice."""
        random = client.random
        if len(self._undeleted) < 10:
            return
        victim = self._undeleted.pop(random.randrange(len(self._undeleted) - 5))
        size = random.choice([victim.size, random.randint(1, victim.size)])
        later = self._batch("csv", 5, keyed=True)
        sql = f"DELETE FROM {self._table} WHERE (batch = {victim.batch} AND seq < {size}) OR batch = {later.batch}"
        op = Op("delete", self._table, key=self._stage.key(), sql=sql, batch=victim.batch, size=size)
        if client.patiently(op, Call.sql(op)).status == 200:
            self._write(client, later)
            client.patiently(op, Call.sql(op))

    def _widen(self, client: Client) -> None:
        if self.widened_in is None:
            op = self._stage.alter(self._table)
            self.widened_in = client.patiently(op, Call.sql(op)).version
            client.patiently(op, Call.sql(op))
