"""Queries and writes, each sent under one key to node after node until one sees it through."""

from __future__ import annotations

import json
import os
import random
import re
import ssl
import time
import uuid
import warnings
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, Protocol, TypeVar
from urllib.parse import quote

import pyarrow as pa
import pyarrow.compute as pc

from ._errors import Unavailable
from ._frames import for_polars, sql_types, to_arrow
from ._node import LINK_ERRORS, Node, Reply, Unreached
from ._progress import Listener, Progress, listening

if TYPE_CHECKING:
    import pandas
    import polars

ARROW = "application/vnd.apache.arrow.stream"
END_OF_STREAM = b"\xff\xff\xff\xff\0\0\0\0"
# The smallest node takes a body of 21 MiB.
PART_BYTES = 8 << 20
LONGEST_PAUSE_SECONDS = 8.0
# A statement that begins with WITH may be an INSERT or an UPDATE. To take a query for a write is safe.
ONLY_READS = re.compile(r"(?is)[\s(]*(select|with(?!.*\b(insert|update)\b)|values|explain|show|describe)\b")

T = TypeVar("T")


class ArrowStream(Protocol):
    """Whatever can give its rows to Arrow: its own tables and batches, and the frames of pandas and Polars."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> object: ...


@dataclass(frozen=True)
class Answer:
    """Every row of an answer, and the version of each table that it comes from."""

    table: pa.Table
    versions: Mapping[str, int]

    def to_arrow(self) -> pa.Table:
        return self.table

    def to_pandas(self) -> pandas.DataFrame:
        return self.table.to_pandas()

    def to_polars(self) -> polars.DataFrame:
        import polars

        return polars.DataFrame(for_polars(self.table))


@dataclass(frozen=True)
class Written:
    """A write has been committed. Every row of it is in `version`, and in all later ones."""

    rows: int
    version: int


class Client:
    """A swarm, reached through any of `nodes`. Threads may share it.

    `nodes`, `token` and `ca_cert` default to APIARY_URL, APIARY_TOKEN and APIARY_CA_CERT. A node that is silent for
    `timeout` seconds when asked for its health is given up for the next. A call fails when it has been meeting
    failures for `patience` seconds; one that is merely slow is waited for.
    """

    def __init__(
        self,
        nodes: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_cert: str | None = None,
        timeout: float = 10.0,
        patience: float = 120.0,
    ) -> None:
        if nodes is None:
            nodes = os.environ.get("APIARY_URL", "127.0.0.1")
        urls = nodes.split(",") if isinstance(nodes, str) else nodes
        if not urls:
            raise ValueError("a client needs at least one node")
        token, ca_cert = token or os.environ.get("APIARY_TOKEN"), ca_cert or os.environ.get("APIARY_CA_CERT")
        self._nodes = [Node(url.strip(), token, ca_cert, timeout) for url in urls]
        self._patience = patience
        # The node that answered last, whose cache is warm.
        self._favourite = 0

    def sql(self, statement: str, *, key: str | None = None, progress: Listener | bool | None = None) -> Answer:
        """Runs one statement. If it changes a table, it does so once, however often it had to be sent.

        Ctrl-C cancels it, wherever in the swarm it runs.
        """
        key = query_id = key or str(uuid.uuid4())

        def path() -> str:
            return f"/v1/queries/{quote(query_id, safe='')}"

        def send(listener: Listener | None, node: Node) -> Reply:
            nonlocal query_id
            body = json.dumps({"sql": statement, "query_id": query_id}).encode()
            follow = partial(_follow, path(), listener) if listener else None
            try:
                reply = node.post("/v1/sql", {"Accept": ARROW, "Content-Type": "application/json"}, body, follow)
            except KeyboardInterrupt:
                node.ask("DELETE", path())
                raise
            # The swarm remembers a failure under its id, so only a new one has a query run again.
            if reply.may_pass and ONLY_READS.match(statement) and _state(node, path()).get("state") == "failed":
                query_id = str(uuid.uuid4())
            return reply

        with listening(progress) as listener:
            return self._see_through(key, partial(send, listener), _answer, may_change=not ONLY_READS.match(statement))

    def create_table(
        self, table: str, rows: ArrowStream, *, series: Sequence[str] = (), primary_key: Sequence[str] = ()
    ) -> str:
        """Makes an empty table with the columns of `rows`, unless it exists, and returns the statement for that.

        Its time column is the first that holds timestamps, or else dates. `series` names those that identify a sensor.
        """
        types = sql_types(rows)
        columns = [f"{_quoted(name)} {kind}" for name, kind in types.items()]
        if primary_key:
            columns.append(f"PRIMARY KEY ({', '.join(map(_quoted, primary_key))})")
        times = [name for wanted in ("TIMESTAMP", "DATE") for name, kind in types.items() if kind.startswith(wanted)]
        options = {"time_column": "".join(times[:1]), "series": ",".join(series)}
        given = ", ".join(f"{name} = " + _quoted(value, "'") for name, value in options.items() if value)
        statement = f"CREATE TABLE IF NOT EXISTS {_quoted(table)} ({', '.join(columns)})"
        statement += f" WITH ({given})" if given else ""
        self.sql(statement)
        return statement

    def write(
        self, table: str, rows: ArrowStream, *, key: str | None = None, progress: Listener | bool | None = None
    ) -> Written:
        """Appends `rows`, whose columns are matched by name, to a table that exists.

        They go in parts of up to 8 MiB, each committed whole or not at all. If the call fails, earlier parts stay.
        Called again with the same rows and `key`, even by another program, it adds only what is missing.
        """
        key, data = key or str(uuid.uuid4()), to_arrow(rows)
        path = f"/v1/tables/{quote(table, safe='')}/rows"
        written = Written(rows=0, version=0)
        with listening(progress) as listener:
            for number, part in enumerate(_parts(data)):
                if part.num_rows < data.num_rows:
                    # Otherwise the first half of the rows would pass for a repeat under the key of them all.
                    part = part.replace_schema_metadata({"part of": f"{data.num_rows} rows"})
                headers = {"Content-Type": ARROW, "Idempotency-Key": f"{quote(key)}/{number}"}
                send = partial(Node.post, path=path, headers=headers, body=_encode(part), meanwhile=None)
                ack = self._see_through(key, send, _written, may_change=True)
                written = Written(written.rows + ack.rows, max(written.version, ack.version))
                if listener:
                    listener(Progress(written.rows, data.num_rows, "rows"))
        return written

    def _see_through(self, key: str, send: Callable[[Node], Reply], read: Callable[[Reply], T], may_change: bool) -> T:
        """Tries each node in turn until `read` finds a whole answer, and pauses only when all have failed."""
        deadline, pause, may_be_applied = None, 0.25, False
        while True:
            least_pause, first = 0.0, self._favourite
            for turn in range(len(self._nodes)):
                index = (first + turn) % len(self._nodes)
                node = self._nodes[index]
                try:
                    reply = send(node)
                    if reply.status == 200:
                        outcome = read(reply)
                        self._favourite = index
                        return outcome
                except ssl.SSLCertVerificationError:
                    raise
                except LINK_ERRORS as error:
                    may_be_applied |= may_change and not isinstance(error, Unreached)
                    failure = f"{node.url}: {error!r}"
                    continue
                if not reply.may_pass:
                    # Only a 4xx says that nothing was applied, and it speaks only of its own attempt.
                    if may_be_applied:
                        raise Unavailable(f"an attempt had no outcome, and a later one got: {reply.refusal()}", key)
                    raise reply.refusal() if reply.status < 500 else Unavailable(str(reply.refusal()), key)
                may_be_applied |= may_change
                failure = f"{node.url}: {reply.refusal()}"
                retry_after = reply.headers.get("Retry-After", "")
                least_pause = max(least_pause, int(retry_after) if retry_after.isdigit() else 0)
            deadline = deadline or time.monotonic() + self._patience
            if time.monotonic() >= deadline:
                raise Unavailable(f"no node could answer ({failure})", key)
            time.sleep(least_pause + random.uniform(0, pause))
            pause = min(2 * pause, LONGEST_PAUSE_SECONDS)


def _answer(reply: Reply) -> Answer:
    """Arrow's reader takes a stream that stops between two batches for a whole one, so the end marker is looked for."""
    source, batches = pa.BufferReader(reply.body), []
    try:
        reader = pa.ipc.open_stream(source)
        end_of_rows = source.tell()
        for batch in reader:
            batches.append(batch)
            end_of_rows = source.tell()
    except pa.ArrowInvalid as error:
        raise EOFError(f"the answer broke off: {error}") from error
    if not reply.body.endswith(END_OF_STREAM, end_of_rows):
        raise EOFError("the answer broke off")
    if notice := reply.headers.get("Apiary-Notice"):
        warnings.warn(notice, stacklevel=2)
    pairs = (pair.split("=") for pair in reply.headers.get("Apiary-Versions", "").split(",") if pair)
    return Answer(pa.Table.from_batches(batches, reader.schema), {table: int(version) for table, version in pairs})


def _written(reply: Reply) -> Written:
    try:
        ack = json.loads(reply.body)
        return Written(ack["rows"], ack["version"])
    except (ValueError, LookupError, TypeError) as error:
        raise EOFError(f"the answer broke off, or is not a node's: {reply.body[:200]!r}") from error


def _state(node: Node, path: str) -> dict[str, Any]:
    reply = node.ask("GET", path)
    try:
        return dict(json.loads(reply.body)) if reply and reply.status == 200 else {}
    except ValueError:
        return {}


def _follow(path: str, listener: Listener, node: Node) -> None:
    states = [task["state"] for stage in _state(node, path).get("stages", []) for task in stage["tasks"]]
    if states:
        listener(Progress(sum(state in ("done", "skipped") for state in states), len(states), "tasks"))


def _quoted(text: str, mark: str = '"') -> str:
    return mark + text.replace(mark, 2 * mark) + mark


def _parts(rows: pa.Table) -> Iterator[pa.Table]:
    """The same rows are always cut alike, so each part has the same key again. No rows are one empty part."""
    if rows.num_rows <= 1 or sum(map(_size, rows.columns)) <= PART_BYTES:
        yield rows
    else:
        yield from _parts(rows.slice(0, rows.num_rows // 2))
        yield from _parts(rows.slice(rows.num_rows // 2))


def _size(column: pa.ChunkedArray) -> int:
    """About how many bytes it takes to send. Unlike `nbytes`, this depends only on its values."""
    if column.type in (pa.large_string(), pa.large_binary()):
        return 8 * len(column) + int(pc.sum(pc.binary_length(column)).as_py() or 0)
    try:
        return int(column.type.bit_width) * len(column) // 8
    except ValueError:
        return 8 * len(column)


def _encode(rows: pa.Table) -> bytes:
    """A key stands for these bytes. So the rows are copied, which leaves behind their chunks and what lay under NULLs."""
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, rows.schema) as writer:
        if rows.num_rows:
            writer.write_table(rows.combine_chunks().take(pa.array(range(rows.num_rows))))
    return bytes(sink.getvalue())
