"""Clients that are lent a token for reading, and go on trying it after it has been revoked."""

from __future__ import annotations

from .client import Call, Client
from .lab import Lab
from .record import Op
from .stage import Role, Stage, write_call


class Visitors:
    def __init__(self, stage: Stage, lab: Lab) -> None:
        self._stage, self._lab = stage, lab
        self._revoked: list[tuple[str, float]] = []  # (token, when)

    def roles(self) -> list[Role]:
        # Each change of tokens takes a slot of the floors, for which sweeps compete.
        return [Role(self._visit, 1, 25.0), Role(self._come_back, 2, 0.5)]

    def _visit(self, client: Client) -> None:
        name = f"visitor-{self._stage.number()}"
        token = self._lab.token_command("create", name, "--scope", "read")
        for _ in range(3):
            client.once(Op("access", ""), Call("/v1/access", method="GET").bearing(token))
        op = self._stage.batch(self._stage.settings.table, "csv", 5, keyed=False)
        op.kind, op.refusal = "invalid", {"status": 403, "code": "forbidden"}
        client.patiently(op, write_call(op).bearing(token))
        self._lab.token_command("revoke", name)
        self._revoked.append((token, self._lab.now()))

    def _come_back(self, client: Client) -> None:
        """Half the time at a node that a fault holds, which is the likeliest not to have heard."""
        if not self._revoked:
            return
        random, lab = client.random, self._lab
        token, when = random.choice(self._revoked[-3:])
        harmed = [node for node in lab.nodes if node.index in lab.harmed]
        node = random.choice(harmed if harmed and random.random() < 0.5 else lab.nodes)
        client.once(Op("access", "", revoked_at=when), Call("/v1/access", method="GET").bearing(token), node)
