"""Questions that mean the same to Apiary and to DuckDB, and whose answers are short and exact."""

from __future__ import annotations

from random import Random

from .rows import PAST_SECONDS, SENSORS, moment

_AGGREGATES = "count(*) AS n, count(value) AS m, sum(value) AS total, min(value) AS lo, max(value) AS hi"


def census(table: str) -> str:
    """Changes if any row is lost or doubled."""
    return (
        "SELECT batch % 16 AS part, count(*) AS n, sum(batch) AS batches, sum(seq) AS seqs, "
        f"sum(value) AS total FROM {table} GROUP BY 1"
    )


def every_batch(table: str) -> str:
    return f"SELECT batch, count(*) AS n, sum(seq) AS seqs, sum(value) AS total FROM {table} GROUP BY 1"


def draw(random: Random, table: str, newest_batch: int) -> tuple[str, str]:
    """A sort of query, and its text."""
    step = random.choice([1, 60, 3_600])
    start = random.randrange(PAST_SECONDS + newest_batch) // step * step
    if random.random() < 0.4:
        start = (PAST_SECONDS + newest_batch - random.randrange(20_000)) // step * step
    span = f"ts >= {moment(start)} AND ts < {moment(start + random.randint(1, 10) * 3_600)}"
    sane = random.choice(["", f"WHERE ts < {moment(400 * 86_400)}"])
    sensor = f"s{random.randrange(SENSORS):02}"
    choices = {
        "census": census(table),
        "count": f"SELECT count(*) AS n FROM {table}",
        "hourly": f"SELECT date_trunc('hour', ts) AS t, field, {_AGGREGATES} FROM {table} WHERE {span} GROUP BY 1, 2",
        "daily": f"SELECT date_trunc('day', ts) AS t, field, {_AGGREGATES} FROM {table} GROUP BY 1, 2",
        "one-sensor": (
            f"SELECT date_trunc('hour', ts) AS t, {_AGGREGATES} FROM {table} "
            f"WHERE sensor = '{sensor}' AND {span} GROUP BY 1"
        ),
        "last-seen": f"SELECT field, sensor, max(ts) AS t FROM {table} {sane} GROUP BY 1, 2",
        "latest": f"SELECT DISTINCT ON (sensor) sensor, ts, value FROM {table} {sane} ORDER BY sensor, ts DESC",
        "scan": (
            f"SELECT field, count(DISTINCT batch) AS batches, count(*) AS n FROM {table} "
            f"WHERE value > {random.randrange(1_000)} GROUP BY 1"
        ),
        "raw": f"SELECT * FROM {table} WHERE batch BETWEEN {newest_batch - 20} AND {newest_batch + 20} AND seq < 2",
        "self-join": (
            f"SELECT a.field, a.n, b.seqs FROM (SELECT field, count(*) AS n FROM {table} GROUP BY 1) a "
            f"JOIN (SELECT field, sum(seq) AS seqs FROM {table} GROUP BY 1) b ON a.field = b.field"
        ),
    }
    sort = random.choice(["census", "census", *choices])
    return sort, choices[sort]
