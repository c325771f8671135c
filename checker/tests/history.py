"""A short history that keeps every promise, for tests to doctor."""

from __future__ import annotations

from typing import Any

from checker import rows
from checker.record import Attempt, Fault, Op, Record, Request, Version

COUNT = "SELECT count(*) FROM t"
TASK = "jobs/j/0123abcd/tasks/0.0"


def slot(chain: str, number: int) -> str:
    return f"{chain}{number:020}"


def put(key: str, second: float, body: Any = None, node: int = 0) -> Request:
    return Request("PUT", key, node, int(second * 1e6), int(second * 1e6) + 1_000, body)


def delete(key: str, second: float) -> Request:
    return Request("DELETE", key, 0, int(second * 1e6), int(second * 1e6) + 1_000)


def output(node: str, result: str) -> dict[str, Any]:
    return {"attempts": [{"node": node, "state": "won"}], "ending": {"output": {"result": result}}}


def ok(second: float, version: int, count: int | None = None) -> Attempt:
    return Attempt(0, second, second + 0.5, 200, version, count)


def answer(second: float, version: int, count: int) -> Attempt:
    return Attempt(0, second, second + 0.5, 200, version, rows=rows.canonical([[count]]))


def failure(second: float, status: int, retry_after: float | None = None, code: str = "c") -> Attempt:
    return Attempt(0, second, second + 0.5, status, error={"code": code, "message": "m"}, retry_after=retry_after)


class History:
    """Node `a` carries throughout. Node `z` writes once, falls silent, and has expired by second 20."""

    def __init__(self) -> None:
        self.create = Op("create", "t", key="c", attempts=[ok(0, 0)])
        self.write = Op("write", "t", key="w", batch=1, size=10, attempts=[failure(1, 503, 1), ok(2, 1, 10)])
        self.resend = Op("write", "t", key="w", batch=1, size=10, attempts=[ok(8, 1, 10)])
        self.unknown = Op("write", "t", batch=2, size=5, attempts=[Attempt(1, 3, 23)])
        self.invalid = Op("invalid", "t", batch=3, size=5, refusal={"status": 400}, attempts=[failure(3, 400)])
        self.query = Op("query", "t", key="q", sql=COUNT, in_swarm=True, attempts=[answer(5, 2, 15), answer(9, 2, 15)])
        self.delete = Op("delete", "t", key="d", batch=1, size=4, attempts=[ok(6, 3, 4)])
        self.last_query = Op("query", "t", sql=COUNT, attempts=[answer(30, 5, 11)])
        self.last_write = Op("write", "t", "lines", batch=4, size=2, attempts=[Attempt(0, 98, 98.5, 200)])
        self.drop = Op("drop", "t", key="x", attempts=[ok(100, 7)])
        self.versions = [
            Version("t", 0, "CREATE TABLE", "a", [("a", 0)]),
            Version("t", 1, "WRITE", "a", [("a", 1)], change=[(1, 10)]),
            Version("t", 2, "WRITE", "a", [("z", 0)], change=[(2, 5)]),
            Version("t", 3, "DELETE", "a", [("a", 2)], change=[(1, -4)]),
            Version("t", 4, "HOUSEKEEPING", "a", fences=["z"]),
            Version("t", 5, "OPTIMIZE", "a", [("a", 3)], compacts=True),
            Version("t", 6, "WRITE", "a", [("a", 4)], change=[(4, 2)]),
            Version("t", 7, "DROP TABLE", "a", [("a", 5)], change=[(1, -6), (2, -5), (4, -2)]),
        ]
        self.lease_fence = put(slot("nodes/z/", 1), 15, {"fence": {}})
        requests = [
            *(
                put(version.key, second)
                for version, second in zip(self.versions, [0.2, 2.2, 4, 6.2, 17, 25, 98.2, 100.2])
            ),
            put(slot("nodes/z/", 0), 3, {"beat": {"next_in_ms": 2_000}}, node=1),
            put(slot("lanes/t/z-", 0), 3.5, node=1),
            self.lease_fence,
            put(slot("lanes/t/z-", 1), 16, "fence"),
            put(slot("nodes/z/", 2), 19, {"closed": "expired"}),
            put(slot(f"{TASK}/", 1), 5.2, output("a", "first")),
            put(slot("floors/other/", 0), 24, 1),
            put("summaries/t/one.parquet", 24),
        ]
        ops = [op for op in vars(self).values() if isinstance(op, Op)]
        faults = [Fault("hostile-store", 0, 99), Fault("pause", 4, 19, [1])]
        self.record = Record(ops=ops, faults=faults, versions=self.versions, requests=requests)
