"""All the clients of a run, set going together."""

from __future__ import annotations

from concurrent.futures import Future, ThreadPoolExecutor

from . import queries
from .agents import Agents
from .analysts import Analysts
from .askers import Askers
from .client import Call, Client
from .keyed_clients import KeyedClients
from .lab import Lab
from .materialized import MaterializedClients
from .other_tables import Archive, Chronicle, Fleeting, Poisoned, Side
from .record import Op
from .resenders import Resenders
from .stage import Role, Stage, write_call
from .swarm import Node
from .visitors import Visitors
from .writers import Writers


class Workload:
    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._writers = Writers(stage)
        self._askers = Askers(stage, self._writers)
        self._agents = Agents(stage)
        self._side, self._fleeting, self._archive = Side(stage), Fleeting(stage), Archive(stage)
        self._chronicle = Chronicle(stage)
        self._analysts = Analysts(stage)
        self._keyed = KeyedClients(stage) if "keyed-writes" in stage.settings.extras else None
        self._materialized = MaterializedClients(stage) if "materialized-view" in stage.settings.extras else None
        self.poisoned = Poisoned(stage)
        self._preparer = stage.client("prepare")

    def prepare(self) -> None:
        self.prepare_format_1()
        self.prepare_format_2()

    def prepare_format_1(self) -> None:
        client = self._preparer
        self._writers.prepare(client)
        self._archive.prepare(client)
        self._fleeting.prepare(client)
        if self._stage.settings.packs:
            self._chronicle.prepare(client)
        self.poisoned.prepare(client)
        if self._stage.settings.has_analysts:
            self._analysts.prepare(client)

    def prepare_format_2(self) -> None:
        if self._keyed:
            self._keyed.prepare()
        if self._materialized:
            self._materialized.prepare()

    def start(self) -> list[Future[None]]:
        return self.start_format_1() + self.start_format_2()

    def start_format_1(self) -> list[Future[None]]:
        """The clients whose requests mean the same in both formats."""
        groups = self._writers, self._askers, self._side, self._fleeting, self._archive
        roles = [role for group in groups for role in group.roles()]
        if self._stage.settings.packs:
            roles += self._chronicle.roles()
        if isinstance(self._stage.swarm, Lab):
            roles += Visitors(self._stage, self._stage.swarm).roles()
        if self._stage.settings.has_analysts:
            roles += self._analysts.roles()
        return set_going(self._stage, roles)

    def start_format_2(self) -> list[Future[None]]:
        roles = self._agents.roles()
        if "resent-statements" in self._stage.settings.extras:
            roles += Resenders(self._stage).roles()
        if self._keyed:
            roles += self._keyed.roles()
        if self._materialized:
            roles += self._materialized.roles()
        return set_going(self._stage, roles)

    def finish_analyses(self) -> None:
        if self._stage.settings.has_analysts:
            self._analysts.ask_everything(self._stage.client("everything"))

    def cancel_endless_queries(self, nodes: list[Node]) -> None:
        for node in nodes:
            self._askers.cancel_endless_query(self._stage.client(f"endless {node.index}"), self._archive.table, node)

    def audit(self, name: str, nodes: list[Node]) -> None:
        """Each of the nodes must take a write and answer a census; the first also lists every batch."""
        stage, table = self._stage, self._stage.settings.table

        def visit(node: Node) -> None:
            client = stage.client(f"{name} {node.index}")
            write = stage.batch(table, "csv", 5, keyed=True)
            client.patiently(write, write_call(write), node)
            ask = Op("query", table, name, sql=(queries.every_batch if node == nodes[0] else queries.census)(table))
            client.patiently(ask, Call.sql(ask), node)

        with ThreadPoolExecutor(max(8, len(nodes) // 16)) as pool:
            list(pool.map(visit, nodes))
        if self._keyed and nodes:
            self._keyed.audit(name, nodes[-1])


def set_going(stage: Stage, roles: list[Role]) -> list[Future[None]]:
    def play(role: Role, client: Client) -> None:
        while not stage.stop.wait(client.random.uniform(0, 2 * role.think)):
            if not stage.quiet.is_set():
                role.turn(client)

    pool = ThreadPoolExecutor(sum(role.clients for role in roles))
    running = [
        pool.submit(play, role, stage.client(f"{role.turn.__name__} {n}", role.trial))
        for role in roles
        for n in range(role.clients)
    ]
    pool.shutdown(wait=False)
    return running
