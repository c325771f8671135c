"""Clients that fight over the same few keys with rows, lines, SQL and transactions, and others that read them."""

from __future__ import annotations

import hashlib
import itertools
import threading
import time
from collections import deque
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

from deltalake import DeltaTable

from . import keyed, postgres
from .client import TIMEOUT, Call, Client
from .keyed import Step, Verb
from .record import Attempt, Op
from .stage import Role, Stage, insist
from .swarm import Node

_WINDOW = 24  # Writes go to a window of so many keys, which moves on, so that some keys are always new.
_KEYS_PER_SECOND = 3
_LAP = 1_000  # Then the window begins again.
_BACKLOG = 2_500  # Rows enough to be uploaded as a file.
_PRIVATE = 100_000  # Keys from here on are written once.
_ENDINGS = {
    "commit": ["COMMIT"],
    "rollback": ["ROLLBACK"],
    "hang-up": [],
    "error": ["SELECT 1 / 0", "COMMIT"],
}


class KeyedClients:
    def __init__(self, stage: Stage) -> None:
        self._stage, self._trial = stage, stage.trial(keyed.TRIAL, "three tables", history=stage.settings.history)
        self._tables = [stage.settings.table + name for name in (keyed.READINGS, keyed.COUNTERS, keyed.POINTS)]
        self._readings, self._counters, self._points = self._tables
        self._columns = keyed.COLUMNS
        self._stamps = itertools.count(1)
        self._sent: deque[tuple[Op, Call]] = deque(maxlen=40)

    def prepare(self) -> None:
        """A short run may be unlucky with its transactions, so one ends in each way before the faults begin."""
        client = self._stage.client("prepare keys", self._trial)
        for table in self._tables:
            columns = self._columns if table == self._points else f"{self._columns}, {keyed.PRIMARY_KEY}"
            create = self._stage.create(table, columns)
            insist(client, create, Call.sql(create))
        for ending in _ENDINGS if self._stage.has_postgres else []:
            self._transact(client, ending)

    def roles(self) -> list[Role]:
        roles = [
            Role(self._replace_rows, 2, 0.7),
            Role(self._send_points, 3, 0.7),
            Role(self._change_by_sql, 2, 1.0),
            Role(self._raise_counters, 2, 0.7),
            Role(self._send_old_write, 1, 0.7),
            Role(self._transact, 2 if self._stage.has_postgres else 0, 0.7),
            Role(self._read_keys, 2, 0.7),
            Role(self._read_keys_as_delta, 1, 3.0),
        ]
        return [role._replace(trial=self._trial) for role in roles]

    def audit(self, name: str, node: Node) -> None:
        """Apiary and delta-rs each read every row."""
        client = self._stage.client(f"{name} keys", self._trial)
        for table in self._tables:
            self._read(client, table, None, node)
            self._read_as_delta(table, must_succeed=True)

    def _keys(self, client: Client, most: int) -> list[int]:
        """In no order. They are the newest keys, or any in the window, or now and then older ones."""
        random = client.random
        newest = _WINDOW + int(self._stage.swarm.now() * _KEYS_PER_SECOND) % _LAP
        span = min(newest, random.choice([most, most, _WINDOW, _WINDOW, 4 * _WINDOW]))
        return random.sample(range(newest - span, newest), random.randint(2, most))

    def _step(self, client: Client, verb: Verb, most: int = 6) -> Step:
        return Step(verb, self._keys(client, most), next(self._stamps), client.random.choice(["a", "b", "ab"]))

    def _op(self, table: str, how: str, steps: list[Step]) -> Op:
        return Op("write", table, how, key=f"{table}-{next(self._stamps)}", steps=list(steps))

    def _first_node(self, client: Client) -> Node:
        """Mostly a well one, or the few clients would spend the run waiting."""
        return (client.harmed_node() if client.random.random() < 0.1 else None) or client.well_node(but=-1)

    def _insist(self, client: Client, op: Op, call: Call) -> None:
        """One write in five goes to two nodes at once."""

        def send(copy: Op) -> None:
            client.persist(copy, call, client.once(copy, call, self._first_node(client)))

        copies = [replace(op, attempts=[]) for _ in range(2 if client.random.random() < 0.2 else 1)]
        with ThreadPoolExecutor(len(copies)) as pool:
            list(pool.map(send, copies))

    def _write(self, client: Client, op: Op, call: Call) -> None:
        self._insist(client, op, call)
        self._sent.append((op, call))

    def _send_old_write(self, client: Client) -> None:
        """Its rows have probably been corrected or deleted since."""
        if self._sent:
            self._insist(client, *client.random.choice(list(self._sent)))

    def _replace_rows(self, client: Client) -> None:
        """Two steps put some keys into one body twice. A second request repeats some rows, as a logger's file may."""
        random = client.random
        steps = [self._step(client, "replace") for _ in range(random.randint(1, 2))]
        if random.random() < 0.04:
            first = random.randrange(2 * _LAP)
            steps.append(Step("replace", list(range(first, first + _BACKLOG)), next(self._stamps), "ab"))
        for body in [steps, steps[:1]][: 2 if random.random() < 0.3 else 1]:
            op = self._op(self._readings, "rows", body)
            self._write(client, op, Call.write(op, "ndjson", keyed.ndjson(op.table, body)))

    def _lines(self, table: str, steps: list[Step]) -> tuple[Op, Call]:
        """The op's key is not sent. It tells the checks which requests have the same lines."""
        body = keyed.lines(table, steps)
        op = Op("write", table, "lines", key=hashlib.sha256(body).hexdigest()[:16], steps=list(steps))
        return op, Call("/api/v2/write", body)

    def _send_points(self, client: Client) -> None:
        """A request is sent whole, or is held up and overtaken: by its halves, or by its lines reversed and more."""
        random = client.random
        table = random.choice([self._points, self._points, self._readings])
        first, second = self._step(client, "merge"), self._step(client, "merge")
        whole, call = self._lines(table, [first, second])
        if random.random() < 0.5:
            self._write(client, whole, call)
            return
        backwards = [step._replace(keys=step.keys[::-1]) for step in (second, first)]
        others = random.choice([[[first], [second]], [[second], [first]], [[*backwards, self._step(client, "merge")]]])
        whole.how, goes_on = "overtaken lines", threading.Event()
        with ThreadPoolExecutor(1) as pool:
            late = pool.submit(client.once, whole, call.left_open(goes_on), client.well_node(but=-1))
            if random.random() < 0.5:
                goes_on.set()
            for steps in others:
                self._write(client, *self._lines(table, steps))
            goes_on.set()
        late.result()

    def _run(self, client: Client, table: str, verb: Verb) -> None:
        step = self._step(client, verb, 4)
        op = self._op(table, verb, [step])
        op.sql = keyed.statement(table, step)
        self._write(client, op, Call.sql(op))

    def _change_by_sql(self, client: Client) -> None:
        on_points: list[Verb] = ["update", "delete"]
        on_readings: list[Verb] = ["insert", "ignore", "upsert", *on_points]
        table, verbs = client.random.choice([(self._points, on_points), (self._readings, on_readings)])
        self._run(client, table, client.random.choice(verbs))

    def _raise_counters(self, client: Client) -> None:
        self._run(client, self._counters, "upsert" if client.random.random() < 0.6 else "update")

    def _transact(self, client: Client, ending: str = "") -> None:
        """A transaction on one or two tables is an op for each. One that has an id is sent until it has committed."""
        random = client.random
        ending = ending or random.choice(["commit"] * 4 + list(_ENDINGS))
        name, has_id = f"{self._stage.settings.table}-transaction-{next(self._stamps)}", random.random() < 0.6
        messages = ["BEGIN", *([f"SET LOCAL apiary.query_id = '{name}'"] if has_id else [])]
        ops = []
        for table in random.sample(self._tables, random.randint(1, 2)):
            steps = self._transaction_steps(client, table)
            messages += [keyed.statement(table, step) for step in steps]
            ops.append(Op("write", table, ending, key=name, by_postgres=True, steps=list(steps)))
            if random.random() < 0.2:
                undone = self._step(client, "update", 3)
                messages += ["SAVEPOINT s", keyed.statement(table, undone), "ROLLBACK TO s"]
                ops.append(Op("write", table, "savepoint", key=f"{name} undone", by_postgres=True, steps=[undone]))
        messages += _ENDINGS[ending]
        if ending != "hang-up" and random.random() < 0.3:
            messages = ["; ".join(messages)]
        for op in ops:
            op.sql = "; ".join(messages)
        self._conclude(client, ops, messages, is_resent=has_id and ending == "commit")

    def _conclude(self, client: Client, ops: list[Op], messages: list[str], is_resent: bool) -> None:
        attempt = self._converse(client, ops, messages, self._first_node(client))
        while is_resent and not self._stage.give_up.is_set():
            if attempt.decided and client.random.random() < 0.6:  # Otherwise the answer is "lost", or it is run again.
                break
            time.sleep(0.2)
            attempt = self._converse(client, ops, messages, client.well_node(but=attempt.node))

    def _own_row(self) -> Step:
        stamp = next(self._stamps)
        return Step("insert", [2 * (_PRIVATE + stamp)], stamp, "a")

    def _transaction_steps(self, client: Client, table: str) -> list[Step]:
        """Each adds a row of its own, and may raise that with the others, so that it must see its own write."""
        own = self._own_row()
        if client.random.random() < 0.2:
            return [own]
        update = self._step(client, "update", 3)
        verbs: dict[str, list[Verb]] = {
            self._readings: ["delete", "upsert"],
            self._counters: ["upsert"],
            self._points: ["delete"],
        }
        steps = [own, update._replace(keys=update.keys + own.keys)]
        steps.append(self._step(client, client.random.choice(verbs[table]), 3))
        client.random.shuffle(steps)
        return steps

    def _converse(
        self, client: Client, ops: list[Op], messages: list[str], node: Node, timeout: float = TIMEOUT
    ) -> Attempt:
        """The outcome is noted as the HTTP status that promises the same."""
        swarm = self._stage.swarm
        attempt = Attempt(node.index, swarm.now(), 0.0)
        try:
            attempt.error = postgres.converse(node.postgres, swarm.token or "", messages, timeout)
        except OSError as error:
            attempt.error = {"transport": repr(error)}
        else:
            if attempt.error is None:
                attempt.status = 200
            elif attempt.error["code"] in (postgres.UNKNOWN_OUTCOME, *postgres.TRY_AGAIN):
                attempt.status, attempt.retry_after = 503, 1.0
            else:
                attempt.status = 400
        attempt.done = swarm.now()
        for op in ops:
            client.note(op, replace(attempt))
        return attempt

    def _read_keys(self, client: Client) -> None:
        newest = max(self._keys(client, 2))
        keys = list(range(newest - 2 * _WINDOW, newest + _WINDOW))
        self._read(client, client.random.choice(self._tables), keys, self._first_node(client))

    def _read(self, client: Client, table: str, keys: list[int] | None, node: Node) -> None:
        where = f" WHERE k BETWEEN {keys[0]} AND {keys[-1]}" if keys else ""
        op = Op("query", table, sql=f"SELECT {', '.join(keyed.SELECTED)} FROM {table}{where}")
        op.span = [keys[0], keys[-1]] if keys else None
        client.persist(op, Call.sql(op), client.once(op, Call.sql(op), node))

    def _read_keys_as_delta(self, client: Client) -> None:
        """It cannot pin a version, so while the run goes on it may fail."""
        self._read_as_delta(client.random.choice(self._tables), must_succeed=False)

    def _read_as_delta(self, table: str, must_succeed: bool) -> None:
        swarm = self._stage.swarm
        attempt = Attempt(-1, swarm.now(), 0.0, 200)
        try:
            delta = DeltaTable(swarm.prefix / "tables" / table)
            attempt.rows = [row for uri in delta.file_uris() for row in keyed.read_file(table, Path(uri))]
            attempt.version = delta.version()
        except Exception as error:  # noqa: BLE001  Whatever keeps another reader out is a finding.
            attempt.status, attempt.error = 500, {"code": "unreadable", "message": str(error)}
        attempt.done = swarm.now()
        if must_succeed or attempt.status == 200:
            self._trial.ops.append(Op("query", table, keyed.BY_DELTA, attempts=[attempt]))
