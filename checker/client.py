"""A client that behaves as docs/http.md and docs/postgres.md ask, and writes down every exchange."""

from __future__ import annotations

import csv
import gzip
import http.client
import io
import json
import threading
import time
import zlib
from dataclasses import dataclass, field, replace
from random import Random
from typing import Any, NamedTuple

import pyarrow as pa

from . import postgres, rows
from .record import Attempt, Op
from .swarm import Node, Swarm

TIMEOUT = 20.0
_LEFT_OPEN = 75.0
ANSWER_TYPES = ["application/json", rows.CONTENT_TYPES["csv"], rows.CONTENT_TYPES["arrow"]]


@dataclass
class Call:
    path: str
    body: bytes = b""
    headers: dict[str, str] = field(default_factory=dict)
    method: str = "POST"
    timeout: float = TIMEOUT
    stalls_until: threading.Event | None = None  # The last byte of the body waits for this.

    def left_open(self, stalls_until: threading.Event | None = None) -> Call:
        """For an attempt that its client has moved on from, and that must outlast any fault."""
        return replace(self, timeout=_LEFT_OPEN, stalls_until=stalls_until)

    def bearing(self, token: str | None) -> Call:
        """With this token, unless it has one."""
        return replace(self, headers={"Authorization": f"Bearer {token}"} | self.headers) if token else self

    @staticmethod
    def sql(op: Op, accept: str = ANSWER_TYPES[0]) -> Call:
        body = {"sql": op.sql} | ({"query_id": op.key} if op.key else {})
        body |= {} if op.may_use_partials else {"partials": False}
        headers = {"Content-Type": "application/json", "Accept": accept}
        if op.kind == "query" and len(op.sql or "") % 3 == 0:  # Any third will do.
            headers["Accept-Encoding"] = "gzip"
        return Call("/v1/sql", json.dumps(body).encode(), headers)

    @staticmethod
    def write(op: Op, form: str, body: bytes, compress: bool = False) -> Call:
        headers = {"Content-Type": rows.CONTENT_TYPES[form]} | ({"Idempotency-Key": op.key} if op.key else {})
        if compress:
            body, headers["Content-Encoding"] = gzip.compress(body, 1), "gzip"
        return Call(f"/v1/tables/{op.table}/rows", body, headers)

    @staticmethod
    def lines(text: str, compress: bool) -> Call:
        body, headers = (
            (gzip.compress(text.encode(), 1), {"Content-Encoding": "gzip"}) if compress else (text.encode(), {})
        )
        return Call("/api/v2/write?precision=us", body, headers)


class Plan(NamedTuple):
    version: int | None
    text: str


class Client:
    def __init__(self, swarm: Swarm, ops: list[Op], give_up: threading.Event, seed: str) -> None:
        self.random = Random(seed)
        self._swarm, self._ops, self._give_up = swarm, ops, give_up

    def once(self, op: Op, call: Call, node: Node | None = None) -> Attempt:
        node = node or self.random.choice(self._swarm.nodes)
        attempt = Attempt(node.index, self._swarm.now(), 0.0)
        (self._by_postgres if op.by_postgres else self._by_http)(op, call, node, attempt)
        self.note(op, attempt)
        return attempt

    def _by_postgres(self, op: Op, _: Call, node: Node, attempt: Attempt) -> None:
        """The outcome is noted as the HTTP status that promises the same."""
        try:
            reply = postgres.execute(node.postgres, self._swarm.token or "", op.sql or "", TIMEOUT)
        except OSError as error:
            attempt.done, attempt.error = self._swarm.now(), {"transport": repr(error)}
            return
        attempt.done, attempt.error = self._swarm.now(), reply.error
        undecided = postgres.TRY_AGAIN if op.kind == "query" else [postgres.UNKNOWN_OUTCOME]
        if reply.error is None:
            attempt.status, attempt.count, attempt.rows = 200, reply.count, rows.canonical(reply.rows)
        elif reply.error["code"] in undecided:
            attempt.status, attempt.retry_after = 503, 1.0
        else:
            attempt.status = 400

    def _by_http(self, op: Op, call: Call, node: Node, attempt: Attempt) -> None:
        try:
            status, headers, body = _exchange(node, call.bearing(self._swarm.token))
        except (OSError, http.client.HTTPException) as error:
            attempt.done, attempt.error = self._swarm.now(), {"transport": repr(error)}
        else:
            attempt.done, attempt.status = self._swarm.now(), status
            try:
                _interpret(op, call, attempt, headers, body)
            except (ValueError, LookupError, pa.ArrowException) as error:
                attempt.error = {"malformed": f"{error!r} in {body[:200]!r}"}

    def note(self, op: Op, attempt: Attempt) -> None:
        if not op.attempts:
            self._ops.append(op)
        op.attempts.append(attempt)

    def patiently(self, op: Op, call: Call, node: Node | None = None) -> Attempt:
        """Sends until the outcome is known.

        The first attempt goes to any node. Later ones go to nodes that no fault holds, so that a long
        wait is the swarm's doing and not the client's bad luck.
        """
        return self.persist(op, call, self.once(op, call, node), node)

    def persist(self, op: Op, call: Call, attempt: Attempt, node: Node | None = None) -> Attempt:
        """Goes on from a first attempt."""
        while not attempt.decided and not self._give_up.is_set():
            time.sleep(attempt.retry_after or 0.2)
            attempt = self.once(op, call, node or self.well_node(but=attempt.node))
        return attempt

    def ran_in_swarm(self, op: Op, node: int) -> bool:
        body = self._aside(self._swarm.nodes[node], Call(f"/v1/queries/{op.key}", method="GET"))
        return body is not None and not json.loads(body)["local"]

    def explains_summaries(self, sql: str, node: int) -> bool:
        body = self._aside(self._swarm.nodes[node], Call.sql(Op("query", "", sql=f"EXPLAIN {sql}")))
        notes = [row["plan"] for row in json.loads(body or "[]") if row["plan_type"] == "summaries"]
        return any("rollup by" in note or "latest rows" in note for note in notes)

    def plan(self, op: Op, node: Node) -> Plan | None:
        try:
            status, headers, body = _exchange(
                node, Call.sql(Op("statement", "", sql=f"EXPLAIN {op.sql}")).bearing(self._swarm.token)
            )
        except (OSError, http.client.HTTPException):
            return None
        return Plan(_versions(headers).get(op.table), body.decode()) if status == 200 else None

    def metric(self, node: Node, name: str) -> float | None:
        lines = (self._aside(node, Call("/metrics", method="GET")) or b"").decode().splitlines()
        return next((float(line.split()[1]) for line in lines if line.startswith(f"{name} ")), None)

    def serves(self, node: Node) -> bool:
        return self._aside(node, Call("/healthz", method="GET")) is not None

    def harmed_node(self) -> Node | None:
        harmed = [node for node in self._swarm.nodes if node.index in self._swarm.harmed]
        return self.random.choice(harmed) if harmed else None

    def well_node(self, but: int) -> Node:
        well = [node for node in self._swarm.nodes if node.index != but and node.index not in self._swarm.harmed]
        return self.random.choice(well or self._swarm.nodes)

    def _aside(self, node: Node, call: Call) -> bytes | None:
        """A call that is no part of the history, and may fail."""
        try:
            status, _, body = _exchange(node, call.bearing(self._swarm.token))
        except (OSError, http.client.HTTPException):
            return None
        return body if status == 200 else None


def _exchange(node: Node, call: Call) -> tuple[int, http.client.HTTPMessage, bytes]:
    connection = http.client.HTTPConnection(node.url.removeprefix("http://"), timeout=call.timeout)
    try:
        if call.stalls_until:
            connection.request(
                call.method, call.path, call.body[:-1], call.headers | {"Content-Length": len(call.body)}
            )
            call.stalls_until.wait(call.timeout)
            connection.send(call.body[-1:])
        else:
            connection.request(call.method, call.path, call.body, call.headers)
        reply = connection.getresponse()
        body = reply.read()
    finally:
        connection.close()
    return reply.status, reply.headers, _inflated(body) if reply.headers["Content-Encoding"] == "gzip" else body


def _inflated(body: bytes) -> bytes:
    try:
        return gzip.decompress(body)
    except (EOFError, OSError, zlib.error):
        return body  # It came whole, so it must count as malformed and not as lost.


def _interpret(op: Op, call: Call, attempt: Attempt, headers: http.client.HTTPMessage, body: bytes) -> None:
    if op.kind == "health":
        attempt.body = body.decode()
    elif call.path.startswith("/api/v2/") and attempt.status == 204:
        attempt.status = 200  # With neither a version nor a count.
    elif attempt.status != 200:
        attempt.retry_after = float(headers["Retry-After"]) if "Retry-After" in headers else None
        attempt.error = json.loads(body)["error"]
    elif op.kind == "statement":
        attempt.body = json.loads(body or "null")
    elif op.kind == "cancel":
        attempt.body = {name: json.loads(body)[name] for name in ("state", "local")}
    elif op.kind == "access":
        attempt.body = json.loads(body)["scope"]
    elif op.kind == "roster":
        attempt.body = {node["id"]: node["state"] for node in json.loads(body)["nodes"]}
    elif call.path != "/v1/sql":
        answer = json.loads(body)
        attempt.version, attempt.count = answer["version"], answer["rows"]
    else:
        versions = _versions(headers)
        attempt.version, attempt.joined_version = versions[op.table], versions[op.joined] if op.joined else None
        if op.kind in ("query", "poison"):
            attempt.rows = rows.canonical(_parse(body, call.headers["Accept"]))
        elif op.kind in ("write", "delete"):
            attempt.count = json.loads(body)[0]["count"]


def _versions(headers: http.client.HTTPMessage) -> dict[str, int]:
    pairs = (pair.strip().split("=") for pair in headers.get("Apiary-Versions", "").split(",") if pair)
    return {table: int(version) for table, version in pairs}


def _parse(body: bytes, content_type: str) -> list[Any]:
    if content_type == rows.CONTENT_TYPES["csv"]:
        return list(csv.reader(io.StringIO(body.decode())))[1:]
    if content_type == rows.CONTENT_TYPES["arrow"]:
        return [row.values() for row in pa.ipc.open_stream(body).read_all().to_pylist()]
    return [row.values() for row in json.loads(body)]
