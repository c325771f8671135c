"""The faults that only a full run deals: those that are longer, narrower or stranger than the usual ones."""

from __future__ import annotations

import email.utils
import shutil
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from random import Random
from typing import Any

from . import disks
from .faults import Kinds, Nemesis
from .lab import Lab
from .record import NEW_BUILD, Fault
from .stage import Stage
from .swarm import Node

Details = dict[str, Any]

# Sorts of request that one node may lose, while all its others go through.
_FAMILIES = [
    "^PUT .*/nodes/", "^PUT .*/nodes/", "^GET .*/nodes/", "^GET .*/floors/", "^PUT .*/floors/", "^GET .*/_delta_log/",
    "^PUT .*/_delta_log/", "^GET .*/lanes/", "^PUT .*/data/", "^GET .*/data/", "/board/", "/roster/", "^PUT .*/jobs/",
    "^(DELETE|POST)",
]  # fmt: skip
_WRITES = "^(PUT|DELETE|POST)"
# What a gateway says when it has lost its way to the store, and what versitygw says of a withdrawn access key.
_FOREIGN_404S = [
    "404 page not found\n",
    "<html><body><h1>404 Not Found</h1></body></html>",
    "<Error><Code>XAdminUserNotFound</Code></Error>",
]
_PAGE = "<html><body>Your data allowance has run out.</body></html>"
_HINTS = ["hints/*/*", "floors/*/hint", "tables/*/_delta_log/_last_checkpoint", "packs/*/*"]


class HarshFaults:
    def __init__(self, stage: Stage, lab: Lab, nemesis: Nemesis) -> None:
        self.lab, self.nemesis, self._stage = lab, nemesis, stage
        self._old_hints: dict[Path, bytes] = {}

    def kinds(self) -> Kinds:
        mild = self._on_store
        kinds: Kinds = {
            "long-pause": ("any", lambda random, nodes: self.freeze(random, nodes[0])),
            "flap": ("any", self._flap),
            "stutter": ("any", self._stutter),
            "restart-foreign-disk": ("any", self._restart_with_foreign_disk),
            "disks-nicked": ("nobody", self._nick_disks),
            "cache-deleted": ("nobody", self._delete_cache),
            "dropped-requests": ("any", self._drop_requests),
            "dropped-replies": ("any", self._drop_replies),
            "very-late-writes": ("any", self._delay_writes),
            "slow-replies": ("any", self._delay_replies),
            "selective": ("any", self._lose_one_family),
            "foreign-404": ("any", self._foreign_404),
            "web-page": ("any", self._web_page),
            "redirect": ("any", self._redirect),
            "gateway-date": ("any", self._gateway_date),
            "no-last-modified": ("any", self._no_last_modified),
            "long-outage": ("store", self._outage),
            "store-restart": ("store", self._restart_store),
            "blackout": ("store", self._blackout),
            "refusals": ("store", lambda r, _: mild(12, "refuse", status=503, chance=r.choice([0.3, 0.7]))),
            "very-slow-store": ("store", lambda r, _: mild(12, "slow", secs=r.choice([0.7, 2]))),
            "stale-listings": ("nobody", lambda *_: mild(90, "stale", "list-type=2", secs=60)),
            "truncated-bodies": ("nobody", lambda *_: mild(30, "truncate", "^GET", chance=0.05)),
            "some-lost-replies": ("nobody", self._lose_some_replies),
            "replays": ("nobody", lambda r, _: mild(30, "replay", _WRITES, chance=0.3, secs=r.choice([15, 40, 75]))),
            "conflicts": ("nobody", self._conflicts),
            "old-hints": ("nobody", self._put_back_old_hints),
            "lull": ("nobody", self._lull),
        }
        # The protocol trusts what a GET gives, so this one is dealt only by name. It may cause a 500, and no wrong answer.
        if "flipped-reads" in self._stage.settings.faults:
            files = "^GET .*/(data|summaries|packs|out)/"
            kinds["flipped-reads"] = "nobody", lambda *_: mild(30, "flip", files, chance=0.02)
        return kinds

    @contextmanager
    def upgrading(self) -> Iterator[None]:
        """From a fifth of the run to four fifths, one node after another comes back as the new build."""
        with ThreadPoolExecutor(1) as pool:
            rolling = pool.submit(self._roll, Random(f"{self._stage.settings.seed} upgrade"))
            yield
        rolling.result()

    def freeze(self, random: Random, node: Node) -> None:
        with self.nemesis.paused(node):
            time.sleep(random.choice([45, 60, 90]))

    def restart(self, random: Random, node: Node, signal: str = "kill") -> None:
        self.lab.order(signal, node=node.index)
        self.wait(random.uniform(0, 12))
        self.lab.order("restart", node=node.index)
        self.lab.restarted.put(node)

    def wait(self, seconds: float) -> None:
        """At most until faults are to end."""
        time.sleep(min(seconds, self.nemesis.time_left()))

    def on_link(self, node: Node, seconds: float, action: str, match: str = "", **more: Any) -> Details:
        with self.lab.injected(action, match, nodes=[node.index], **more):
            time.sleep(seconds)
        return {"action": action, "match": match, "lingers": more["secs"] if action == "late" else 0, **more}

    def _on_store(self, seconds: float, action: str, match: str = "", **more: Any) -> Details:
        with self.lab.injected(action, match, **more):
            self.wait(seconds)
        return {"action": action, **more}

    def _roll(self, random: Random) -> None:
        lab, duration = self.lab, self._stage.settings.duration
        time.sleep(duration * 0.2)
        lab.program, waiting = lab.programs.apiary, list(lab.nodes)
        while waiting:
            due = lab.now() + 1
            with self.nemesis.holding("upgrade", [random.choice(waiting)]) as nodes:
                for node in nodes:
                    due += duration * 0.6 / len(lab.nodes) - 1
                    waiting.remove(node)
                    lab.order(random.choice(["terminate", "kill"]), node=node.index)
                    while node.index not in lab.stopped():
                        time.sleep(0.2)
                    lab.install(node)
                    self.nemesis.faults.append(Fault(NEW_BUILD, lab.now(), lab.now(), [node.index]))
                    self.restart(random, node)
            time.sleep(0.2)
            self.wait(max(0, due - lab.now()))

    def _flap(self, random: Random, nodes: list[Node]) -> None:
        """A board with a bad power supply."""
        for _ in range(12):
            self.lab.order("kill", node=nodes[0].index)
            self.lab.order("launch", node=nodes[0].index)
            self.wait(random.uniform(0.3, 5))
        self.lab.order("restart", node=nodes[0].index)

    def _stutter(self, random: Random, nodes: list[Node]) -> None:
        """Frozen nine tenths of the time, yet seldom long enough to be fenced."""
        for _ in range(15):
            with self.nemesis.paused(nodes[0]):
                time.sleep(random.uniform(1, 5))
            time.sleep(random.uniform(0.1, 0.5))

    def _restart_with_foreign_disk(self, random: Random, nodes: list[Node]) -> None:
        """The node comes back with a copy of another node's disk."""
        node = nodes[0]
        other = random.choice([other for other in self.lab.nodes if other != node])
        self.lab.order("kill", node=node.index)
        disks.empty(self.lab.disk(node))
        with suppress(OSError):  # Files come and go meanwhile.
            shutil.copytree(self.lab.disk(other), self.lab.disk(node), dirs_exist_ok=True)
        self.restart(random, node)

    def _nick_disks(self, random: Random, _: list[Node]) -> None:
        for node in random.sample(self.lab.nodes, len(self.lab.nodes) // 2):
            disks.nick(self.lab.disk(node), random)

    def _delete_cache(self, random: Random, _: list[Node]) -> None:
        """docs/farm.md lets it be deleted at any time. Another fault may be moving the disk of a node that it holds."""
        if well := [node for node in self.lab.nodes if node.index not in self.lab.harmed]:
            shutil.rmtree(self.lab.disk(random.choice(well)), ignore_errors=True)

    def _drop_requests(self, random: Random, nodes: list[Node]) -> Details:
        return self.on_link(nodes[0], random.uniform(10, 55), "drop", secs=random.choice([0, 30]))

    def _drop_replies(self, random: Random, nodes: list[Node]) -> Details:
        match, silence = random.choice(["", "^PUT"]), random.choice([0, 30])
        return self.on_link(nodes[0], random.uniform(10, 55), "lose_reply", match, secs=silence)

    def _delay_writes(self, random: Random, nodes: list[Node]) -> Details:
        delay, status = random.choice([8, 60, 60, 120]), random.choice([0, 500])
        return self.on_link(nodes[0], random.uniform(5, 25), "late", _WRITES, secs=delay, status=status)

    def _delay_replies(self, random: Random, nodes: list[Node]) -> Details:
        delay, chance = random.choice([4, 14]), random.choice([0.3, 1])
        return self.on_link(nodes[0], 25, "slow_reply", "^GET", secs=delay, chance=chance)

    def _lose_one_family(self, random: Random, nodes: list[Node]) -> Details:
        action, match = random.choice(["drop", "late", "lose_reply", "slow_reply"]), random.choice(_FAMILIES)
        return self.on_link(nodes[0], random.uniform(20, 60), action, match, secs=random.choice([12, 25]))

    def _foreign_404(self, random: Random, nodes: list[Node]) -> Details:
        body, chance = random.choice(_FOREIGN_404S), random.choice([1, 1, 0.2])
        return self.on_link(nodes[0], random.uniform(10, 40), "refuse", status=404, body=body, chance=chance)

    def _answer_in_the_stores_place(self, random: Random, node: Node, **reply: Any) -> Details:
        match, chance = random.choice(["", "", "^PUT", r"^PUT .*\.parquet", "^GET"]), random.choice([1, 1, 0.2])
        return self.on_link(node, random.uniform(2, 15), "refuse", match, chance=chance, **reply)

    def _web_page(self, random: Random, nodes: list[Node]) -> Details:
        like_an_object = {"ETag": '"65f1a2b3-39"', "Last-Modified": email.utils.formatdate(usegmt=True)}
        headers = random.choice([{}, like_an_object])
        return self._answer_in_the_stores_place(random, nodes[0], status=200, body=_PAGE, headers=headers)

    def _redirect(self, random: Random, nodes: list[Node]) -> Details:
        status, headers = random.choice([301, 302, 303, 307]), {"Location": "/portal"}
        return self._answer_in_the_stores_place(random, nodes[0], status=status, body="", headers=headers)

    def _gateway_date(self, random: Random, nodes: list[Node]) -> Details:
        """A router with no clock says 502."""
        date = email.utils.formatdate(random.choice([60, time.time() + 3_650 * 86_400]), usegmt=True)
        refuse = partial(self.on_link, nodes[0], random.uniform(5, 15), "refuse", status=502, body="Bad Gateway")
        return refuse(headers={"Date": date}, chance=random.choice([1, 0.5]))

    def _no_last_modified(self, _: Random, nodes: list[Node]) -> Details:
        return self.on_link(nodes[0], 25, "headers", "^GET .*/_delta_log/", headers={"Last-Modified": ""})

    def _outage(self, random: Random, _: list[Node]) -> Details:
        action, secs, status = random.choice([("drop", 0, 0), ("drop", 30, 0), ("refuse", 0, 503), ("lose_reply", 5, 0)])
        return self._on_store(random.choice([5, 15, 40]), action, secs=secs, status=status)

    def _restart_store(self, random: Random, _: list[Node]) -> None:
        with self.lab.store_killed():
            self.wait(random.uniform(0, 8))

    def _blackout(self, _: Random, __: list[Node]) -> None:
        """Every node that no other fault holds dies at the same moment."""
        with self.nemesis.holding("blacked-out", self.lab.nodes) as nodes, ThreadPoolExecutor(len(nodes) + 1) as pool:
            for order in "kill", "restart":
                list(pool.map(lambda node, order=order: self.lab.order(order, node=node.index), nodes))  # type: ignore[misc]

    def _lose_some_replies(self, random: Random, _: list[Node]) -> Details:
        return self._on_store(40, "lose_reply", "^PUT", chance=0.03, status=random.choice([0, 500, 503]))

    def _conflicts(self, _: Random, __: list[Node]) -> Details:
        """Amazon's answer to two conditional writes that collide: 409, with nothing written."""
        return self._on_store(30, "refuse", r"^PUT .*\d{20}(\.json)?$", chance=0.05, status=409)

    def _put_back_old_hints(self, random: Random, _: list[Node]) -> None:
        """A hint may be lost, stale or overwritten at no cost but time."""
        for path in (path for pattern in _HINTS for path in self.lab.prefix.glob(pattern)):
            with suppress(OSError):
                old = self._old_hints.setdefault(path, path.read_bytes())
                if random.random() < 0.5:
                    path.unlink()
                else:
                    path.write_bytes(old)

    def _lull(self, _: Random, __: list[Node]) -> None:
        """The clients go quiet, so that the faults that follow meet an idle swarm."""
        self._stage.quiet.set()
        self.wait(30)
        self._stage.quiet.clear()
