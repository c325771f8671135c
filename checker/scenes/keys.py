"""A table remembers enough keys to have an index of them. Old ones are sent again while its carriers come and go."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

from .. import queries, rows
from ..client import Call, Client
from ..faults import Nemesis
from ..lab import Lab
from ..record import Op
from ..run import at_work, check_bucket, limited
from ..stage import Role, Stage, insist, write_call
from ..workload import set_going

_NODES, _WRITERS = 5, 128
_KEYS = 145_000  # An index is kept once 131,072 are in runs.
_CHUNK = 100
_CALM = 8.0
_FAULTS = 2 * ["kill-carrier", "cut-both", "kill-carrier", "damaged-hints", "kill-carrier", "lost-replies"]


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    table, client, written = stage.settings.table, stage.client("keys"), []

    def fill(chunk: int) -> None:
        own, ops = stage.client(f"fill {chunk}"), [stage.batch(table, "ndjson", 1, keyed=True) for _ in range(_CHUNK)]
        lines = rows.encode(rows.generate([op.batch or 0 for op in ops], [1] * _CHUNK), "ndjson").splitlines(True)
        for op, line in zip(ops, lines):
            insist(own, op, Call.write(op, op.how, line))
        written.extend(ops)

    def write(own: Client) -> None:
        op = stage.batch(table, "ndjson", 1, keyed=True)
        if own.patiently(op, write_call(op)).status == 200:
            written.append(op)

    def resend(own: Client) -> None:
        first = own.random.choice(written)
        op = Op("write", table, first.how, first.key, batch=first.batch, size=1)
        own.patiently(op, write_call(op))

    def misuse(own: Client) -> None:
        op = stage.batch(table, "ndjson", 1, keyed=True)
        op.kind, op.key, op.refusal = "invalid", own.random.choice(written).key, {"status": 409, "code": "conflict"}
        own.patiently(op, write_call(op))

    def ask(own: Client) -> None:
        op = Op("query", table, "census", sql=queries.census(table))
        own.patiently(op, Call.sql(op))

    lab.order("profile", name="direct")
    lab.start_nodes(_NODES, stage.settings.sweep)
    stage.trial("keys", f"{_KEYS} keys")
    with limited(stage, 1_200), ThreadPoolExecutor(_WRITERS) as pool:
        insist(client, create := stage.create(table), Call.sql(create))
        list(pool.map(fill, range(_KEYS // _CHUNK)))
    lab.order("profile", name="near")
    roles = [Role(write, 8, 0.1), Role(resend, 24, 0.1), Role(misuse, 2, 0.1), Role(ask, 1, 1.0)]
    with at_work(stage, set_going(stage, roles)):
        for kind in _FAULTS:
            time.sleep(_CALM)
            nemesis.strike(kind)
        time.sleep(_CALM)
    with limited(stage):
        ask(client)
    check_bucket(stage, lab, nemesis)
