"""Clients that play the stories: each sends one statement twice, with other statements between."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, contextmanager
from functools import partial
from queue import SimpleQueue

from . import stories
from .client import Call, Client
from .column_stories import COLUMN_STORIES, MATERIALIZED_VIEW_STORIES
from .record import STORY_TABLES, Op
from .stage import Role, Stage
from .swarm import Node
from .view_stories import NOTE_VERSION, VIEW_STORIES

STORIES = stories.STORIES | VIEW_STORIES | COLUMN_STORIES | MATERIALIZED_VIEW_STORIES
HEAD_START = 0.5  # How long a client waits for a first attempt before it tries another node.
_CLIENTS = 4

# While it is entered, something holds the first attempt up. It gives the event that lets a stalled body go on.
Delay = Callable[[], AbstractContextManager[threading.Event | None]]


@contextmanager
def stalled_link() -> Iterator[threading.Event]:
    try:
        yield (goes_on := threading.Event())
    finally:
        goes_on.set()


@contextmanager
def some_fault() -> Iterator[None]:
    """The node is already held, and the fault ends when it ends."""
    yield None


def stem_of(stage: Stage, number: int) -> str:
    return f"{stage.settings.table}{STORY_TABLES}{number}"


class Script:
    """One story, on two tables that nothing else uses meanwhile."""

    def __init__(self, stage: Stage, story: str, manner: str, stem: str) -> None:
        self._stage, self._story = stage, STORIES[story]
        self._tables = {name: f"{stem}_{name}" for name in "ab"}
        self._version = 0
        trial = stage.trial("story", f"{story}, {manner}")
        self._client = stage.client(f"story {stage.number()}", trial)

    def send_twice(self) -> None:
        story = self._story
        self._begin()
        first = self._run(story.statement)
        for sql in story.between:
            self._run(sql)
        self._run(story.instead or story.statement, first.key)
        self._look()

    def send_with_late_first_attempt(self, node: Node, delay: Delay, begin_there: bool = False) -> None:
        """With `begin_there`, the node knows the tables and has named them in its lease."""
        story = self._story
        self._begin(node if begin_there else None)
        late = self._op(story.statement, "late")
        with ThreadPoolExecutor(1) as pool:
            with delay() as goes_on:
                waiting = pool.submit(self._client.once, late, Call.sql(late).left_open(goes_on), node)
                self._stage.give_up.wait(HEAD_START)
                self._run(story.statement, late.key, but=node)
                for sql in story.between:
                    self._run(sql, but=node)
            waiting.result()
        self._stage.stop.wait(HEAD_START)  # What it began may outlast its answer.
        self._look()

    def _begin(self, node: Node | None = None) -> None:
        for sql in ["DROP TABLE IF EXISTS {a}", "DROP TABLE IF EXISTS {b}", *self._story.before]:
            op = self._run(sql, at=node)
            if sql == NOTE_VERSION and op.ack:
                self._version = op.ack.body[0]["version"]

    def _op(self, sql: str, how: str = "", key: str | None = None) -> Op:
        return Op("statement", "", how, key or self._stage.key(), sql.format(version=self._version, **self._tables))

    def _run(self, sql: str, key: str | None = None, at: Node | None = None, but: Node | None = None) -> Op:
        op = self._op(sql, key=key)
        self._insist(op, at or self._client.well_node(but=but.index if but else -1))
        return op

    def _look(self) -> None:
        for sql in self._story.after:
            self._run(sql)
        for table in self._tables.values():
            for how, sql in ("definition", f"SHOW CREATE TABLE {table}"), ("rows", f"SELECT * FROM {table}"):
                self._insist(Op("statement", table, how, sql=sql), self._client.well_node(but=-1))

    def _insist(self, op: Op, first: Node) -> None:
        if not self._client.once(op, Call.sql(op), first).decided:
            self._client.patiently(op, Call.sql(op))


class Resenders:
    """Plays stories at random, while the faults of the run go on."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._stems: SimpleQueue[str] = SimpleQueue()
        for number in range(_CLIENTS):
            self._stems.put(stem_of(stage, number))

    def roles(self) -> list[Role]:
        return [Role(self._resend, _CLIENTS, 0.2)]

    def _resend(self, client: Client) -> None:
        story, stem = client.random.choice(list(STORIES)), self._stems.get()
        script = partial(Script, self._stage, story, stem=stem)
        luck, harmed = client.random.random(), client.harmed_node()
        if STORIES[story].instead or luck < 0.5:
            script("sent twice").send_twice()
        elif harmed and luck < 0.65:
            script("first to a harmed node").send_with_late_first_attempt(harmed, some_fault)
        else:
            script("first on a stalled link").send_with_late_first_attempt(client.well_node(but=-1), stalled_link)
        self._stems.put(stem)
