"""The tables beside the main one, each with the clients that put its own promises to the test."""

from __future__ import annotations

import itertools
from pathlib import Path
from queue import Empty

from deltalake import DeltaTable

from . import queries, rows
from .analysts import ask_with_plan
from .client import Call, Client
from .record import BY_CHANCE, Op
from .stage import FORMS, Role, Stage, insist, race, write_call
from .swarm import Node

_KEPT_FOR = 15.0
_DISK_HITS = "apiary_cache_disk_hits_total"


class Side:
    """Is made, altered and dropped under its writers, again and again."""

    def __init__(self, stage: Stage) -> None:
        self._stage = stage
        self._table = f"{stage.settings.table}_side"

    def roles(self) -> list[Role]:
        return [Role(self._recreate, 1, 2.0), Role(self._write_side, 4, 0.7), Role(self._ask_side, 2, 1.0)]

    def _recreate(self, client: Client) -> None:
        """Two creates race, the table lives a while, and is dropped. An earlier DROP is sent again meanwhile."""
        stage, table = self._stage, self._table
        creates = [stage.create(table), stage.create(table)]
        race(client, creates, Call.sql)
        earlier = [op for op in stage.ops if op.kind == "drop" and op.table == table]
        if earlier:
            client.patiently(earlier[-1], Call.sql(earlier[-1]))
        stage.stop.wait(client.random.uniform(1.5, 6))
        alter = stage.alter(table)
        client.patiently(alter, Call.sql(alter))
        stage.stop.wait(client.random.uniform(1.5, 6))
        if not all(op.ack or op.refused for op in creates):
            # The loser's lost attempt may yet land, and would rightly make the table again after a DROP.
            self._table = f"{stage.settings.table}_side_{stage.number()}"
            return
        drop = Op("drop", table, key=stage.key(), sql=f"DROP TABLE {table}")
        client.patiently(drop, Call.sql(drop))

    def _write_side(self, client: Client) -> None:
        random = client.random
        op = self._stage.batch(self._table, random.choice(FORMS), random.choice([3, 20, 20, 3_000]), keyed=False)
        client.once(op, write_call(op, compress=random.random() < 0.2))

    def _ask_side(self, client: Client) -> None:
        table = self._table
        sorts = [("census", queries.census(table)), ("raw", queries.newest_rows(table, self._stage.newest_batch))]
        sort, sql = client.random.choice(sorts)
        op = Op("query", table, sort, sql=sql)
        client.patiently(op, Call.sql(op))


class Fleeting:
    """Keeps its rows and its keys for seconds.

    Nothing is sent twice, since a key that has expired would rightly let it count twice. Retention drops files and
    not batches, so a batch is one row.
    """

    def __init__(self, stage: Stage) -> None:
        self._stage, self._table = stage, f"{stage.settings.table}_fleeting"
        self._keys: list[str | None] = []

    def prepare(self, client: Client) -> None:
        create = self._stage.create(self._table, retention=_KEPT_FOR, key_retention=_KEPT_FOR)
        insist(client, create, Call.sql(create))

    def roles(self) -> list[Role]:
        return [Role(self._write_fleeting, 3, 0.7), Role(self._ask_fleeting, 1, 1.0)]

    def _write_fleeting(self, client: Client) -> None:
        """Other rows under an old key show whether the key is still remembered."""
        random = client.random
        op = self._stage.batch(self._table, "csv", 1, keyed=True)
        op.kept_for = _KEPT_FOR
        if self._keys and random.random() < 0.4:
            op.key, op.reuses_key = random.choice(self._keys[-random.choice([20, 2_000]) :]), True
        if client.once(op, write_call(op)).status == 200:
            self._keys.append(op.key)

    def _ask_fleeting(self, client: Client) -> None:
        op = Op("query", self._table, "census", sql=queries.census(self._table))
        client.patiently(op, Call.sql(op))


class Archive:
    """Never changes, so its files stay on the nodes' disks, and a node that has restarted reads them from there."""

    def __init__(self, stage: Stage) -> None:
        self.table = f"{stage.settings.table}_archive"
        self._stage = stage
        self._in_turn = itertools.cycle(stage.swarm.nodes)

    def prepare(self, client: Client) -> None:
        create = self._stage.create(self.table)
        insist(client, create, Call.sql(create))
        for _ in range(4):
            op = self._stage.batch(self.table, "arrow", 50_000, keyed=True)
            insist(client, op, write_call(op))

    def roles(self) -> list[Role]:
        return [Role(self._ask_archive, 2, 0.5)]

    def _ask_archive(self, client: Client) -> None:
        try:
            node = self._stage.swarm.restarted.get_nowait()
        except Empty:
            node = next(self._in_turn)
        op = Op("query", self.table, "every-column", sql=queries.every_column(self.table))
        op.may_use_partials = not self._stage.settings.has_analysts  # With them, nodes keep even this.
        hits = client.metric(node, _DISK_HITS)
        if client.once(op, Call.sql(op), node).decided:
            op.from_disk = hits is not None and (client.metric(node, _DISK_HITS) or 0) > hits
        else:
            client.patiently(op, Call.sql(op))


class Chronicle:
    """Fills enough files of a small node for packs. Now and then a change makes one of those out of date."""

    def __init__(self, stage: Stage) -> None:
        self._stage, self._table = stage, f"{stage.settings.table}_chronicle"
        self._undeleted: list[Op] = []

    def prepare(self, client: Client) -> None:
        create = self._stage.create(self._table, f"{rows.COLUMNS}, {rows.PADDING_COLUMN} BYTEA")
        insist(client, create, Call.sql(create))
        for _ in range(rows.ERAS):
            self._append(client)

    def roles(self) -> list[Role]:
        return [
            Role(self._amend, 1, 20.0),
            Role(self._ask_chronicle, 2, 1.0),
            Role(self._ask_values, int(self._stage.settings.has_analysts), 2.0),
        ]

    def _amend(self, client: Client) -> None:
        random = client.random
        if self._undeleted and random.random() < 0.7:
            batch, size = self._undeleted.pop(random.randrange(len(self._undeleted))).batch, random.randint(1, 3_000)
            sql = f"DELETE FROM {self._table} WHERE batch = {batch} AND seq < {size}"
            op = Op("delete", self._table, key=self._stage.key(), sql=sql, batch=batch, size=size)
            client.patiently(op, Call.sql(op))
        else:
            self._append(client)

    def _append(self, client: Client) -> None:
        op = self._stage.batch(self._table, "arrow", rows.ERA_SIZE, keyed=True)
        body = rows.encode(rows.padded(rows.generate([op.batch or 0], [op.size])), op.how)
        if client.patiently(op, Call.write(op, op.how, body)).status == 200:
            self._undeleted.append(op)

    def _ask_chronicle(self, client: Client) -> None:
        op = Op("query", self._table, "eras", sql=queries.over_eras(client.random, self._table))
        client.patiently(op, Call.sql(op))

    def _ask_values(self, client: Client) -> None:
        sql = queries.values_over_eras(client.random, self._table)
        ask_with_plan(self._stage, client, Op("query", self._table, "values over eras", sql=sql))


class Poisoned:
    """Has two files, so that a query of it can be spread. The nemesis kills whoever reads one of them."""

    def __init__(self, stage: Stage) -> None:
        self._stage, self._table = stage, f"{stage.settings.table}_poisoned"

    def prepare(self, client: Client) -> None:
        create = self._stage.create(self._table)
        insist(client, create, Call.sql(create))
        op = self._stage.batch(self._table, "csv", 3_000, keyed=True)
        while (op.batch or 0) % rows.FROM_1970_EVERY:  # Compaction gives such a row a file of its own.
            op = self._stage.batch(self._table, "csv", 3_000, keyed=True)
        insist(client, op, write_call(op))

    def await_two_files(self) -> None:
        while len(DeltaTable(self._stage.swarm.prefix / "tables" / self._table).file_uris()) < 2:
            if self._stage.give_up.wait(1):
                raise RuntimeError(f"{self._table} was never compacted")

    def poisonous_key(self) -> str:
        prefix = self._stage.swarm.prefix
        files = map(Path, DeltaTable(prefix / "tables" / self._table).file_uris())
        return str(min(files, key=lambda file: file.stat().st_size).relative_to(prefix))

    def ask(self, node: Node, sort: str) -> None:
        """`node` must hand the query to the swarm. When it dies, the client joins the job elsewhere."""
        op = Op("poison", self._table, sort, key=self._stage.key(), sql=queries.every_column(self._table))
        op.refusal = None if sort in ("bad-luck", BY_CHANCE) else {"status": 500, "code": "internal"}
        op.may_use_partials = not self._stage.settings.has_analysts  # Each asking must read the file.
        client = self._stage.client(f"poison {sort}")
        attempt = client.once(op, Call.sql(op), node)
        while not attempt.decided and attempt.status != 500 and not self._stage.give_up.wait(0.2):
            attempt = client.once(op, Call.sql(op), client.well_node(but=attempt.node))
