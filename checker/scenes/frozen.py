"""Every story in every manner, under load. One node is held up with all the first attempts, and later goes on."""

from __future__ import annotations

import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager
from functools import partial

from ..faults import Nemesis
from ..lab import Lab
from ..resenders import STORIES, Script, stalled_link, stem_of
from ..run import PATIENCE, audit, load
from ..stage import Stage

_NODES = 5


def play(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    lab.start_nodes(_NODES, stage.settings.sweep)
    audit(stage, lab, nemesis, load(stage, meanwhile=lambda: _tell_all(stage, lab, nemesis)))


def _tell_all(stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
    def tell(manner: str, stories: list[str], send: Callable[[Script], None]) -> None:
        scripts = [Script(stage, story, manner, stem_of(stage, 100 + list(STORIES).index(story))) for story in stories]
        with ThreadPoolExecutor(len(scripts)) as pool:
            list(pool.map(send, scripts))

    late = [name for name, story in STORIES.items() if not story.instead]
    send_late = Script.send_with_late_first_attempt
    tell("sent twice", list(STORIES), Script.send_twice)
    tell("first on a stalled link", late, partial(send_late, node=lab.nodes[0], delay=stalled_link))
    holds = {
        "paused": nemesis.paused,
        "cut off from replies": partial(nemesis.cut_off, way="replies"),
        "with its writes held": partial(nemesis.writes_held, stage="before_store"),
        "with its tickets held": partial(nemesis.writes_held, stage="before_store", key="lanes/*/*"),
    }
    for (name, hold), node in zip(holds.items(), lab.nodes[1:]):
        delay = _together(len(late), nemesis.recorded(f"node {name}", [node]), hold(node))
        tell(f"first to a node {name}", late, partial(send_late, node=node, delay=delay, begin_there=True))


def _together(parties: int, *faults: AbstractContextManager[None]) -> Callable[[], AbstractContextManager[None]]:
    """The faults begin when all the parties have entered, and end when all have left."""
    stack = ExitStack()
    begin = threading.Barrier(parties, lambda: [stack.enter_context(fault) for fault in faults], PATIENCE)
    end = threading.Barrier(parties, stack.close, PATIENCE)

    @contextmanager
    def delay() -> Iterator[None]:
        begin.wait()
        yield
        end.wait()

    return delay
