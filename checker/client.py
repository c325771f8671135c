"""An HTTP client that behaves as docs/http.md asks, and writes down every exchange."""

from __future__ import annotations

import csv
import gzip
import http.client
import io
import json
import threading
import time
from dataclasses import dataclass, field
from random import Random
from typing import Any

import pyarrow as pa

from . import rows
from .lab import Lab, Node
from .record import Attempt, Op

TIMEOUT = 20.0
ANSWER_TYPES = ["application/json", rows.CONTENT_TYPES["csv"], rows.CONTENT_TYPES["arrow"]]


@dataclass
class Call:
    path: str
    body: bytes
    headers: dict[str, str] = field(default_factory=dict)

    @staticmethod
    def sql(op: Op, accept: str = ANSWER_TYPES[0]) -> Call:
        body = {"sql": op.sql} | ({"query_id": op.key} if op.key else {})
        return Call("/v1/sql", json.dumps(body).encode(), {"Content-Type": "application/json", "Accept": accept})

    @staticmethod
    def write(op: Op, form: str, body: bytes, compress: bool = False) -> Call:
        headers = {"Content-Type": rows.CONTENT_TYPES[form]} | ({"Idempotency-Key": op.key} if op.key else {})
        if compress:
            body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
        return Call(f"/v1/tables/{op.table}/rows", body, headers)


class Client:
    def __init__(self, lab: Lab, ops: list[Op], give_up: threading.Event, seed: str) -> None:
        self.random = Random(seed)
        self._lab, self._ops, self._give_up = lab, ops, give_up

    def once(self, op: Op, call: Call, node: Node | None = None) -> Attempt:
        node = node or self.random.choice(self._lab.nodes)
        attempt = Attempt(node.index, self._lab.now(), 0.0)
        try:
            status, headers, body = _exchange(node, "POST", call)
        except (OSError, http.client.HTTPException) as error:
            attempt.done, attempt.error = self._lab.now(), {"transport": repr(error)}
        else:
            attempt.done, attempt.status = self._lab.now(), status
            try:
                _interpret(op, call, attempt, headers, body)
            except (ValueError, LookupError, pa.ArrowException) as error:
                attempt.error = {"malformed": f"{error!r} in {body[:200]!r}"}
        if not op.attempts:
            self._ops.append(op)
        op.attempts.append(attempt)
        return attempt

    def patiently(self, op: Op, call: Call, node: Node | None = None) -> Attempt:
        """Sends until the outcome is known.

        The first attempt goes to any node. Later ones go to nodes that no fault holds, so that a long
        wait is the swarm's doing and not the client's bad luck.
        """
        attempt = self.once(op, call, node)
        while not attempt.decided and not self._give_up.is_set():
            time.sleep(attempt.retry_after or 0.2)
            attempt = self.once(op, call, node or self._well_node(but=attempt.node))
        return attempt

    def ran_in_swarm(self, op: Op, node: int) -> bool:
        try:
            status, _, body = _exchange(self._lab.nodes[node], "GET", Call(f"/v1/queries/{op.key}", b""))
        except (OSError, http.client.HTTPException):
            return False
        return status == 200 and not json.loads(body)["local"]

    def _well_node(self, but: int) -> Node:
        well = [node for node in self._lab.nodes if node.index != but and node.index not in self._lab.harmed]
        return self.random.choice(well or self._lab.nodes)


def _exchange(node: Node, method: str, call: Call) -> tuple[int, http.client.HTTPMessage, bytes]:
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=TIMEOUT)
    try:
        connection.request(method, call.path, call.body, call.headers)
        reply = connection.getresponse()
        return reply.status, reply.headers, reply.read()
    finally:
        connection.close()


def _interpret(op: Op, call: Call, attempt: Attempt, headers: http.client.HTTPMessage, body: bytes) -> None:
    if attempt.status != 200:
        attempt.retry_after = float(headers["Retry-After"]) if "Retry-After" in headers else None
        attempt.error = json.loads(body)["error"]
    elif call.path != "/v1/sql":
        answer = json.loads(body)
        attempt.version, attempt.count = answer["version"], answer["rows"]
    else:
        versions = dict(pair.strip().split("=") for pair in headers.get("Apiary-Versions", "").split(","))
        attempt.version = int(versions[op.table])
        if op.kind == "query":
            attempt.rows = rows.canonical(_parse(body, call.headers["Accept"]))
        elif op.kind in ("write", "delete"):
            attempt.count = json.loads(body)[0]["count"]


def _parse(body: bytes, content_type: str) -> list[Any]:
    if content_type == rows.CONTENT_TYPES["csv"]:
        return list(csv.reader(io.StringIO(body.decode())))[1:]
    if content_type == rows.CONTENT_TYPES["arrow"]:
        return [row.values() for row in pa.ipc.open_stream(body).read_all().to_pylist()]
    return [row.values() for row in json.loads(body)]
