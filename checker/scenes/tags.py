"""One line with a misspelt tag reaches a table that a person declared, at several nodes at once."""

from __future__ import annotations

import time
from concurrent.futures import ThreadPoolExecutor

from deltalake import DeltaTable

from ..client import Call, Client
from ..faults import Nemesis
from ..lab import Lab
from ..record import Op
from ..run import limited
from ..stage import Stage, insist

_COLUMNS = "time TIMESTAMP NOT NULL, sensor VARCHAR, shed VARCHAR, value DOUBLE"
_OPTIONS = "time_column = 'time', retention = '400 days'"
_ROWS = 2_000
_SETTLING = 15.0  # Upkeep begins within 5 s of the last write.
_DECLARATIONS = {
    "declared with a series": [f"CREATE TABLE {{t}} ({_COLUMNS}) WITH ({_OPTIONS}, series = 'sensor')"],
    "declared without a series": [f"CREATE TABLE {{t}} ({_COLUMNS}) WITH ({_OPTIONS})"],
    "declared, and altered since": [
        f"CREATE TABLE {{t}} ({_COLUMNS}) WITH ({_OPTIONS}, series = 'sensor')",
        "ALTER TABLE {t} ADD COLUMN battery DOUBLE",
    ],
    "made by lines, and then given a series": [None, "ALTER TABLE {t} SET (series = 'shed,sensor')"],
}


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    lab.start_nodes(3, stage.settings.sweep)
    with limited(stage, 300), ThreadPoolExecutor(len(_DECLARATIONS)) as pool:
        list(pool.map(lambda name: _try(stage, lab, name), _DECLARATIONS))
    nemesis.note_crashes(lab.nodes)


def _try(stage: Stage, lab: Lab, name: str) -> None:
    table, trial = f"tagged_{stage.number()}", stage.trial("tag", name, rows=0)
    client = stage.client(name, trial)

    def lines(tags: str, count: int) -> Call:
        start = 1_767_225_600_000_000 + stage.number() * _ROWS
        return Call.lines("".join(f"{table},{tags} value=1.5 {start + n}\n" for n in range(count)), compress=False)

    def write(tags: str) -> None:
        insist(client, Op("statement", table), lines(tags, _ROWS))
        trial.facts["rows"] += _ROWS

    def look(when: str) -> None:
        time.sleep(_SETTLING)
        _run(client, Op("statement", table, f"definition {when}", sql=f"SHOW CREATE TABLE {table}"))
        trial.facts[f"files {when}"] = DeltaTable(lab.prefix / "tables" / table).file_uris()

    for sql in _DECLARATIONS[name]:
        _run(client, Op("statement", table, sql=sql.format(t=table))) if sql else write("sensor=a,shed=x")
    for sensor in "abc":
        write(f"sensor={sensor},shed=x")
    look("before")
    with ThreadPoolExecutor(len(lab.nodes)) as pool:
        # A month away from the other rows, so that compaction has no cause to merge these with them.
        text = [f"{table},sensr=n{node.index},shed=x value=1.5 1770000000000000\n" for node in lab.nodes]
        ops = [Op("statement", table, "misspelt") for _ in lab.nodes]
        list(pool.map(client.patiently, ops, [Call.lines(line, compress=False) for line in text], lab.nodes))
    look("after")
    _run(client, Op("statement", table, "count", sql=f"SELECT count(*) AS n FROM {table}"))


def _run(client: Client, op: Op) -> None:
    insist(client, op, Call.sql(op))
