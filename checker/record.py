"""What a run leaves behind. The checks read nothing else."""

from __future__ import annotations

import gzip
import json
import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal

Cell = float | str | None
Kind = Literal[
    "write", "delete", "create", "alter", "drop", "query", "invalid", "cancel", "roster", "access", "poison",
    "statement", "health",
]  # fmt: skip
CHANGES = ("write", "delete", "create", "alter", "drop")
STORY_TABLES = "_story_"  # In the names of the tables that hold no batches.
KEYED_TABLES = "_keyed_"  # In the names of the tables whose rows are followed one by one.
DERIVED = ("summaries/", "packs/", "partials/", "manifests/", "key-index/")  # Keys that decide nothing.
BUNDLES = "hints/_swarm/bundles/"  # Each is named `<node>-<random>`, and holds commit requests for several tables.
# Each sort of poison, and how many nodes must die of it. A crash kills the process that reads the file, and a wreck
# its whole node; of those, the first three count only if their heartbeats had landed. Bad luck kills three readers.
POISONS = {"crash": range(3, 4), "wreck": range(16, 20), "bad-luck": range(3, 4)}
BY_CHANCE = "by-chance"  # In place of a sort of poison: whoever claims one task dies, so many times over.
FORMAT_STEP = "format-step"  # Recorded as a fault of every node.
ON_A_DIRECTORY = "directory"  # Recorded as a trial: the bucket is a directory, so the proxy sees no request.
NEW_BUILD = "new-build"  # Recorded as a fault: from then on, the node runs the newer of two builds.
CLOCK_GAP = 0.1  # The clients' clock and the proxy's start within this many seconds of each other.


@dataclass
class Attempt:
    """One HTTP exchange. Times are seconds since the run began."""

    node: int
    sent: float
    done: float
    status: int | None = None  # None: no whole answer came.
    version: int | None = None
    count: int | None = None  # The rows that a write or a DELETE says it touched.
    rows: list[list[Cell]] | None = None
    error: dict[str, Any] | None = None
    retry_after: float | None = None
    body: Any = None  # What a cancel says of its query, a roster of each node, or /v1/access of a token.
    joined_version: int | None = None  # That of the op's `joined` table.

    @property
    def decided(self) -> bool:
        return self.status is not None and self.status < 500 and self.status != 429


@dataclass
class Op:
    """One thing that a client wanted, with every attempt at it, repeats after success included."""

    kind: Kind
    table: str
    how: str = ""  # The body's format, or the sort of query or of mistake.
    key: str | None = None  # The idempotency key or query id.
    sql: str | None = None
    batch: int | None = None
    size: int = 0  # Rows written; for a DELETE, how many of the batch's first rows go.
    by_postgres: bool = False
    wide: bool = False  # The batch has the column that ALTER TABLE adds.
    reuses_key: bool = False  # Another batch was acknowledged under its key, which may have expired.
    reference: str | None = None  # The query in DuckDB's words, where they differ.
    joined: str | None = None  # A second table that the query reads.
    is_rounded: bool = False  # Its last digits depend on the order of the arithmetic.
    may_use_partials: bool = True
    as_of: int | None = None
    kept_for: float | None = None  # The retention of a write's rows and key, or the history that `as_of` relies on.
    revoked_at: float | None = None  # When the revocation of its token had succeeded.
    from_summaries: bool = False  # EXPLAIN says so, of the version that was read.
    ways: list[str] = field(default_factory=list)  # What EXPLAIN said, just before, on that node and of that version.
    from_disk: bool = False  # The node's count of hits on its disk rose meanwhile.
    refusal: dict[str, Any] | None = None  # The status and error fields that the op must get.
    in_swarm: bool = False  # A node confirmed that the query ran as a job.
    joinable_until: float | None = None  # After this its job may have been swept.
    steps: list[Any] = field(default_factory=list)  # Of a write to a keyed table: each a `keyed.Step`.
    span: list[int] | None = None  # Of a query of a keyed table: its first and last key, unless it reads all.
    attempts: list[Attempt] = field(default_factory=list)

    @property
    def successes(self) -> list[Attempt]:
        return [attempt for attempt in self.attempts if attempt.status == 200]

    @property
    def ack(self) -> Attempt | None:
        return next(iter(self.successes), None)

    @property
    def sent(self) -> float:
        return self.attempts[0].sent

    @property
    def refused(self) -> bool:
        """Every attempt was turned down for certain."""
        return all(attempt.decided and attempt.status != 200 for attempt in self.attempts)

    @property
    def is_told_no_version(self) -> bool:
        return self.by_postgres or self.how == "lines"

    @property
    def insists(self) -> bool:
        """It is sent until its outcome is known."""
        return (
            bool(self.key) and not self.kept_for
            if self.kind == "write"
            else self.kind not in ("roster", "access", "poison")
        )

    def __str__(self) -> str:
        tries = "; ".join(
            f"node {a.node} {a.sent:.2f}-{a.done:.2f}s {a.status} {a.error or f'v{a.version}'}"
            for a in self.attempts[:3] + self.attempts[3:][-3:]
        )
        what = f"{self.kind} {self.how} {self.table} key={self.key} batch={self.batch}"
        return f"{what} {(self.sql or '')[:250]} [{len(self.attempts)} attempts: {tries}]"


@dataclass
class Fault:
    kind: str
    start: float
    end: float
    nodes: list[int] = field(default_factory=list)
    store_unwell: bool = False
    details: dict[str, Any] = field(default_factory=dict)  # With `lingers`, its writes may land so long after its end.


@dataclass
class Version:
    """One entry of a table's ledger, as first seen in the bucket."""

    table: str
    number: int
    operation: str = ""
    carrier: str = ""
    tickets: list[tuple[str, int]] = field(default_factory=list)  # (node id, lane slot)
    requests: int = 0  # How many it decides. One ticket may hold several.
    fences: list[str] = field(default_factory=list)
    change: list[tuple[int, int]] = field(default_factory=list)  # (batch, rows gained or lost)
    damage: list[str] = field(default_factory=list)
    compacts: bool = False  # Its `operation` may be that of a write which shares the version.
    rewrites: bool = False  # It removes a file.
    rows: list[tuple[list[Any], int]] = field(default_factory=list)  # Of a keyed table: (row, copies gained or lost)
    columns: dict[str, str] | None = None  # Of a keyed table, if it defines it: those that may change, with their types.
    committed: float = 0.0  # Its Last-Modified, in seconds since the run began.

    @property
    def key(self) -> str:
        return f"tables/{self.table}/_delta_log/{self.number:020}.json"


@dataclass
class Request:
    """A put-if-absent that won, a deletion, a bundle, or any use of what is `DERIVED`. Times are the proxy's microseconds."""

    verb: str
    key: str
    node: int | None
    sent: int
    answered: int
    body: Any = None  # Of leases, floors, task states and lane fences, if read in time.


@dataclass
class Command:
    """One run of the program itself."""

    name: str
    status: int | None  # None: it was still running when the wait ended.
    output: str


@dataclass
class Trial:
    """One short experiment, on tables or a bucket of its own. The `how` of each op says which step it was."""

    sort: str
    name: str
    facts: dict[str, Any] = field(default_factory=dict)
    ops: list[Op] = field(default_factory=list)
    commands: list[Command] = field(default_factory=list)

    def command(self, name: str) -> Command | None:
        return next((command for command in self.commands if command.name == name), None)

    def __str__(self) -> str:
        return f"{self.sort} ({self.name})"


@dataclass
class Record:
    ops: list[Op] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)
    versions: list[Version] = field(default_factory=list)
    receipts: list[Version] = field(default_factory=list)  # Of a scene's own tables, whose files are not followed.
    requests: list[Request] = field(default_factory=list)
    crashes: list[str] = field(default_factory=list)
    mishaps: list[str] = field(default_factory=list)  # Failures of the checker itself.
    trials: list[Trial] = field(default_factory=list)
    scene: str = ""  # Empty for a run of random faults.
    census: list[dict[str, Any]] = field(default_factory=list)  # The ops of those clients, in a full run.

    def by_build(self, attempts: list[Attempt]) -> list[list[Attempt]]:
        """Each build that a query id reaches runs a job of its own for it (docs/upgrades.md)."""
        upgraded = {fault.nodes[0]: fault.start for fault in self.faults if fault.kind == NEW_BUILD}
        newer = [attempt for attempt in attempts if attempt.sent >= upgraded.get(attempt.node, math.inf)]
        return [some for some in ([attempt for attempt in attempts if attempt not in newer], newer) if some]

    def trials_of(self, *sorts: str) -> list[Trial]:
        return [trial for trial in self.trials if trial.sort in sorts]

    @property
    def format_2_since(self) -> float:
        """When the first node of format 2 was started, in a run that began in format 1."""
        if not any(fault.kind == FORMAT_STEP for fault in self.faults):
            return -math.inf
        return min(fault.start for fault in self.faults if fault.kind == NEW_BUILD)

    @property
    def in_lab(self) -> bool:
        """The faults and the store's requests are on record."""
        return bool(self.faults or self.scene)

    @staticmethod
    def load(folder: Path) -> Record:
        return Record(
            ops=list(map(_op, _read(folder / "ops.jsonl.gz"))),
            census=list(_read(folder / "census.jsonl.gz")),
            scene=next(_read(folder / "scene.jsonl.gz"), ""),
            trials=list(map(_trial, _read(folder / "trials.jsonl.gz"))),
            faults=[Fault(**line) for line in _read(folder / "faults.jsonl.gz")],
            versions=[Version(**line) for line in _read(folder / "versions.jsonl.gz")],
            receipts=[Version(**line) for line in _read(folder / "receipts.jsonl.gz")],
            requests=[Request(**line) for line in _read(folder / "requests.jsonl.gz")],
            mishaps=list(_read(folder / "mishaps.jsonl.gz")),
            crashes=list(_read(folder / "crashes.jsonl.gz")),
        )


def _op(line: dict[str, Any]) -> Op:
    return Op(**line | {"attempts": [Attempt(**attempt) for attempt in line["attempts"]]})


def _trial(line: dict[str, Any]) -> Trial:
    return Trial(**line | {"ops": list(map(_op, line["ops"])), "commands": [Command(**c) for c in line["commands"]]})


def save(folder: Path, name: str, items: Iterable[object]) -> None:
    """Adds items to one part of the record."""
    with gzip.open(folder / f"{name}.jsonl.gz", "at", compresslevel=3) as file:
        file.writelines(json.dumps(item, default=vars) + "\n" for item in items)


def _read(path: Path) -> Iterator[Any]:
    if path.exists():  # A guest sees no faults, requests or crashes.
        with gzip.open(path, "rt") as file:
            yield from map(json.loads, file)
