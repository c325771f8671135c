"""A node with no memory of anything, alone on a copy of a bucket."""

from __future__ import annotations

import re
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from ..client import Call, Client
from ..lab import Lab
from ..record import Command, Op, Trial
from ..stage import write_call
from ..swarm import Node, Swarm

PATIENCE = 60.0


class Visit:
    """The `how` of each op is the phase and the step, such as `repaired census`."""

    def __init__(self, lab: Lab, url: str, trial: Trial, phase: str, token: str | None) -> None:
        self._swarm, self._ops, self._phase = Swarm(lab.prefix, [Node(0, url)], token or lab.token), trial.ops, phase
        self._client = Client(self._swarm, trial.ops, threading.Event(), "")
        self._patience = PATIENCE

    def serves(self) -> bool:
        return self._client.serves(self._swarm.nodes[0])

    def ask(self, step: str, table: str, sql: str, key: str | None = None) -> Op:
        op = Op("query", table, key=key, sql=sql)
        return self._send(step, op, Call.sql(op))

    def send(self, op: Op) -> Op:
        return self._send(op.how, op, Call.sql(op))

    def send_again(self, statement: Op) -> Op:
        op = Op(statement.kind, statement.table, key=statement.key, sql=statement.sql)
        return self._send("statement", op, Call.sql(op))

    def write(self, step: str, original: Op) -> Op:
        op = Op("write", original.table, original.how, original.key, batch=original.batch, size=original.size)
        op.wide = original.wide
        return self._send(step, op, write_call(op))

    def write_each(self, step: str, originals: list[Op]) -> None:
        """Stops at the first that fails."""
        failed = threading.Event()

        def write(op: Op) -> None:
            if not failed.is_set() and not self.write(step, op).ack:
                failed.set()

        with ThreadPoolExecutor(16) as pool:
            list(pool.map(write, originals))

    def come_without_a_token(self, table: str) -> None:
        op = Op("query", table, f"{self._phase} stranger", sql=f"SELECT count(*) FROM {table}")
        Client(Swarm(self._swarm.prefix, self._swarm.nodes, None), self._ops, threading.Event(), "").once(
            op, Call.sql(op)
        )

    def _send(self, step: str, op: Op, call: Call) -> Op:
        """A 500 is an outcome here. Once one step has waited in vain, each gets one try."""
        op.how, call = f"{self._phase} {step}", call.left_open()
        attempt = self._client.once(op, call)
        while not attempt.decided and attempt.status != 500:
            if attempt.done - op.sent > self._patience:
                self._patience = 0
                break
            time.sleep(attempt.retry_after or 0.5)
            attempt = self._client.once(op, call)
        return op


@contextmanager
def cold_node(lab: Lab, bucket: str, trial: Trial, phase: str, token: str | None = None) -> Iterator[Visit | None]:
    """None if it exits, or never serves. Its log joins the trial's commands, with its status if it exited by itself."""
    words = ["node", "--bucket", bucket, "--listen", "127.0.0.1:0", "--threads", "2"]
    with tempfile.NamedTemporaryFile(dir=lab.folder) as log:
        process = subprocess.Popen([lab.program, *words], env=lab.environment, stdout=log, stderr=log)

        def logged() -> str:
            return Path(log.name).read_text(errors="replace")

        def visit() -> Visit | None:
            deadline = time.monotonic() + PATIENCE / 2
            while process.poll() is None and time.monotonic() < deadline:
                if (url := re.search(r"listening on (http://[\d.:]+)\s", logged())) and (
                    found := Visit(lab, url[1], trial, phase, token)
                ).serves():
                    return found
                time.sleep(0.1)
            return None

        try:
            yield visit()
        finally:
            status = process.poll()
            process.terminate()
            try:
                process.wait(15)
            except subprocess.TimeoutExpired:
                process.kill()
                process.wait()
            trial.commands.append(Command(f"{phase} node", status, logged()[-20_000:]))
