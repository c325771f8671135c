"""Clients that write InfluxDB line protocol as Telegraf does, to the main table and to one that their lines make."""

from __future__ import annotations

import copy
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

from . import queries, rows
from .client import Call, Client
from .record import Attempt, Op
from .stage import Role, Stage
from .swarm import Node

_NEW_FIELDS = 12


class Agents:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._main, self._made = stage.settings.table, f"{stage.settings.table}_lines"
        self._made_yet = False

    def roles(self) -> list[Role]:
        return [
            Role(self._flush, 6, 0.7),
            Role(self._flush_bad_line, 1, 2.0),
            Role(self._ask_lines, 1, 1.5),
            Role(self._overtake, 2 if "overtaking-lines" in self._stage.settings.extras else 0, 0.7),
        ]

    def _gather(self, client: Client) -> list[tuple[Op, str]]:
        """A batch for each table, with its lines. Those for the second bring new fields, which nodes race to add."""
        main, made = (
            self._stage.batch(t, "lines", client.random.randint(2, 20), True) for t in (self._main, self._made)
        )
        field = f"extra_{min(int(self._stage.swarm.now()) // 10, _NEW_FIELDS)}"
        return [(op, rows.lines(op.table, op.batch or 0, op.size, name)) for op, name in ((main, None), (made, field))]

    def _send(self, client: Client, buffer: list[tuple[Op, str]], after: Attempt | None = None) -> Attempt:
        call = Call.lines("".join(text for _, text in buffer), compress=client.random.random() < 0.5)
        return _request(client, [op for op, _ in buffer], call, client.well_node(but=after.node) if after else None)

    def _insist(self, client: Client, buffer: list[tuple[Op, str]]) -> None:
        attempt = self._send(client, buffer)
        while not attempt.decided and not self._stage.give_up.is_set():
            time.sleep(attempt.retry_after or 0.2)
            attempt = self._send(client, buffer, after=attempt)

    def _overtake(self, client: Client) -> None:
        """One or two requests are still open when a longer one is sent. They go on after it, or race with it."""
        random, buffer, goes_on = client.random, self._gather(client), threading.Event()
        with ThreadPoolExecutor(2) as pool:
            earlier = []
            for _ in range(random.randint(1, 2)):
                call = Call.lines("".join(text for _, text in buffer), compress=random.random() < 0.5)
                harmed = client.harmed_node() if random.random() < 0.1 else None
                copies = [replace(op, key=None, attempts=[]) for op, _ in buffer]  # With no key, nobody insists.
                earlier.append(
                    pool.submit(_request, client, copies, call.left_open(None if harmed else goes_on), harmed)
                )
                buffer = buffer + self._gather(client)
            if random.random() < 0.4:
                threading.Timer(random.uniform(0, 0.2), goes_on.set).start()
            self._insist(client, buffer)
            goes_on.set()
        for request in earlier:
            request.result()

    def _flush(self, client: Client) -> None:
        """What failed is sent again with newer lines at its end. Now and then an acknowledgement is "lost" too."""
        buffer = self._gather(client)
        attempt = self._send(client, buffer)
        while (not attempt.decided or client.random.random() < 0.2) and not self._stage.give_up.is_set():
            time.sleep(attempt.retry_after or 0.2)
            if len(buffer) < 8 and client.random.random() < 0.5:
                buffer += self._gather(client)
            attempt = self._send(client, buffer, after=attempt)
        self._made_yet |= attempt.status == 200

    def _flush_bad_line(self, client: Client) -> None:
        """The good lines beside it must be stored. By itself it must be refused, and named."""
        buffer = self._gather(client)
        bad = f'{self._main},sensor=s00 value="wet" 1767225600000000\n'
        if client.random.random() < 0.5:
            buffer[-1] = buffer[-1][0], buffer[-1][1] + bad
        else:
            buffer = [(buffer[0][0], bad)]
            op = buffer[0][0]
            op.kind, op.key, op.refusal = "invalid", None, {"status": 400, "line": 1, "column": "value"}
        self._insist(client, buffer)

    def _ask_lines(self, client: Client) -> None:
        if self._made_yet:
            op = Op("query", self._made, "census", sql=queries.census(self._made))
            client.patiently(op, Call.sql(op))


def _request(client: Client, ops: list[Op], call: Call, node: Node | None) -> Attempt:
    """One request, which counts as an attempt of each of its batches."""
    attempt = client.once(ops[0], call, node)
    for op in ops[1:]:
        client.note(op, copy.copy(attempt))
    return attempt
