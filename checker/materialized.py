"""A table whose rows expire within seconds and whose columns keep changing, read through a materialized view.

The view has one row for each batch, so each answer shows which batches count, and whether each counts once.
"""

from __future__ import annotations

import math
from collections.abc import Iterator

from .client import Call, Client
from .model import Model
from .record import STORY_TABLES, Op, Record
from .stage import Role, Stage, insist

SORT = "materialized view"
_KEPT_FOR = 5  # Seconds.
_SIZES = (1, 3, 40)
# After each of these the table has four columns of integers, and the first two keep their names.
_CHANGES = (
    "RENAME COLUMN x TO y",
    "ALTER COLUMN spare TYPE BIGINT",
    "RENAME COLUMN y TO x",
    "DROP COLUMN spare, ADD COLUMN spare INT",
)


def table_of(stage: Stage) -> str:
    return f"{stage.settings.table}{STORY_TABLES}expiring"


def question(stage: Stage) -> Op:
    """It also asks how many rows have yet to expire, as of the same version."""
    table = table_of(stage)
    return Op("statement", table, "totals", sql=f"SELECT *, (SELECT count(*) FROM {table}) AS live FROM {table}_totals")


class MaterializedClients:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._table = stage, table_of(stage)
        self._trial = stage.trial(SORT, self._table)
        self._changes = 0

    def prepare(self) -> None:
        table, client = self._table, self._stage.client("prepare the view", self._trial)
        history = f"history = '{self._stage.settings.history:.0f} seconds'"
        for sql in (
            (
                f"CREATE TABLE {table} (batch BIGINT, seq INT, x INT, spare INT) "
                f"WITH (retention = '{_KEPT_FOR} seconds', {history})"
            ),
            (
                f"CREATE MATERIALIZED VIEW {table}_totals WITH ({history}) AS "
                f"SELECT batch, count(*) AS size, sum(seq) AS seqs, count(x) AS xs FROM {table} GROUP BY batch"
            ),
        ):
            op = Op("statement", table, "create", self._stage.key(), sql)
            insist(client, op, Call.sql(op))

    def roles(self) -> list[Role]:
        turns = (self._write_expiring, 2, 1.0), (self._ask_totals, 1, 1.0), (self._change_columns, 1, 10.0)
        return [Role(turn, clients, think, self._trial) for turn, clients, think in turns]

    def _write_expiring(self, client: Client) -> None:
        batch, size = self._stage.number(), client.random.choice(_SIZES)
        op = Op("statement", self._table, client.random.choice(["insert", "csv"]), self._stage.key())
        op.batch, op.size = batch, size
        if op.how == "insert":
            op.sql = f"INSERT INTO {self._table} VALUES " + ", ".join(f"({batch}, {n}, 1, 1)" for n in range(size))
            call = Call.sql(op)
        else:
            call = Call.write(op, "csv", "".join(["batch,seq\n", *(f"{batch},{n}\n" for n in range(size))]).encode())
        for _ in range(client.random.choice([1, 1, 2])):
            client.patiently(op, call)

    def _ask_totals(self, client: Client) -> None:
        op = question(self._stage)
        client.patiently(op, Call.sql(op))

    def _change_columns(self, client: Client) -> None:
        sql = f"ALTER TABLE {self._table} {_CHANGES[self._changes % len(_CHANGES)]}"
        op = Op("statement", self._table, "change", self._stage.key(), sql)
        client.patiently(op, Call.sql(op))
        self._changes += 1


def _ops(record: Record) -> list[Op]:
    return [op for trial in record.trials_of(SORT) for op in trial.ops]


def figures(record: Record) -> dict[str, int]:
    done = [(op.how, op.ack.body) for op in _ops(record) if op.ack]
    answers = [body for how, body in done if how == "totals" and body]
    return {
        "columns changed under writers": sum(how == "change" for how, _ in done),
        "answers that count expired rows": sum(body[0]["live"] < sum(row["size"] for row in body) for body in answers),
    }


def expired_rows_count_once(record: Record, _: Model) -> Iterator[str]:
    """A materialized view has each batch whole and once, from when it is acknowledged or first seen, and for ever.

    So has the view in a restored backup, for what was there when the backup began. No request is refused because
    the table's columns were being changed.
    """
    ops = _ops(record)
    writes = {op.batch: op for op in ops if op.batch is not None}
    counts_from = {batch: op.ack.done if op.ack else math.inf for batch, op in writes.items()}
    answers = [
        (op, answer.sent, answer.done, answer.body) for op in ops if op.how == "totals" for answer in op.successes
    ]
    for _op, _began, ended, rows in answers:
        for row in rows:
            counts_from[row["batch"]] = min(counts_from.get(row["batch"], math.inf), ended)
    for trial in record.trials_of("backup"):
        restored = [op for op in trial.ops if op.how == "restored totals"]
        began, ended = trial.facts["began"], trial.facts.get("ended", math.inf)
        answers += [(op, began, ended, answer.body) for op in restored for answer in op.successes]

    for op in ops:
        if any(attempt.status == 500 or (attempt.decided and attempt.status != 200) for attempt in op.attempts):
            yield f"it failed: {op}"
    for op, began, ended, rows in answers:
        found = {row["batch"]: (row["size"], int(row["seqs"]), row["xs"]) for row in rows}
        if missing := [batch for batch, since in counts_from.items() if since < began and batch not in found]:
            yield f"it lacks the batches {missing[:10]}: {op}"
        for batch, totals in found.items():
            write = writes.get(batch)
            if not write or write.sent > ended:
                yield f"it has batch {batch}, which had not been sent: {op}"
            elif totals != (write.size, sum(range(write.size)), write.size * (write.how == "insert")):
                yield f"it has {totals} for batch {batch} of {write.size} rows: {op}"
