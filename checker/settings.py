"""What a run is asked to be. `python -m checker --help` explains each."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Settings:
    nodes: int
    duration: float
    seed: int
    history: str
    load: int
    delete_gap: float
    sweep: float
