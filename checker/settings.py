"""What a run is asked to be. `python -m checker --help` explains each."""

from dataclasses import dataclass

LONG_RUN = 300.0  # From this many seconds on, a run has time for what is slow or rare.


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
