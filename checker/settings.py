"""What a run is asked to be. `python -m checker --help` explains each."""

from dataclasses import dataclass

LONG_RUN = 300.0  # From this many seconds on, a run has time for what is slow or rare.

# Clients and faults that a run can do without, as it must while some nodes are of a build that they would break.
EXTRAS = (
    "resent-statements", "overtaking-lines", "gateway", "damaged-hints", "analysts", "keyed-writes", "materialized-view"
)  # fmt: skip


@dataclass(frozen=True)
class Settings:
    nodes: int
    duration: float
    seed: int
    history: float
    load: int
    delete_gap: float
    sweep: float
    table: str
    packs: bool
    extras: tuple[str, ...] = ()
    scene: str = ""
    only: str = ""
    links: str = "near"
    full: bool = False
    faults: tuple[str, ...] = ()
    without: tuple[str, ...] = ()
    directory: bool = False

    @property
    def has_analysts(self) -> bool:
        return "analysts" in self.extras
