"""Faults that are too slow, too rare or too destructive to leave to chance. Each scene has a swarm of its own."""

from functools import partial

from ..run import Drive
from . import analyses, backups, buckets, damaged, deaths, frozen, gateways, health, keys, mixtures, repairs, tags, upgrade

SCENES: dict[str, Drive] = {  # The longest come first.
    "damage": damaged.play,
    "keys": keys.play,
    "poison": deaths.poison_each_way,
    "fifteen-readers": partial(deaths.kill_readers, deaths=15),
    "six-readers": partial(deaths.kill_readers, deaths=6),
    "live-repair": repairs.play,
    "frozen": frozen.play,
    "backup": backups.play,
    "upgrade": upgrade.play,
    "analyses": analyses.play,
    "mixtures": mixtures.play,
    "gateways": gateways.play,
    "health": health.play,
    "three-claimants": partial(deaths.kill_claimants, deaths=3),
    "three-claimants-slow-beat": partial(deaths.kill_claimants, deaths=3, heartbeat="175s"),
    "six-claimants": partial(deaths.kill_claimants, deaths=6, with_writers=True),
    "seven-claimants-slow-beat": partial(deaths.kill_claimants, deaths=7, heartbeat="175s"),
    "tags": tags.play,
    "bucket-names": buckets.play,
}
