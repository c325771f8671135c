"""Questions that DuckDB can answer too, and whose answers are short."""

from __future__ import annotations

from random import Random

from .record import Op
from .rows import ADDED_COLUMN, ERA_SECONDS, ERAS, PAST_SECONDS, SENSORS, moment

ROUNDED = "spread"  # The one sort whose last digits depend on the order of additions.
_AGGREGATES = "count(*) AS n, count(value) AS m, sum(value) AS total, min(value) AS lo, max(value) AS hi"


def census(table: str) -> str:
    """Changes if any row is lost or doubled."""
    return (
        "SELECT batch % 16 AS part, count(*) AS n, sum(batch) AS batches, sum(seq) AS seqs, "
        f"sum(value) AS total FROM {table} GROUP BY 1"
    )


def every_batch(table: str) -> str:
    return f"SELECT batch, count(*) AS n, sum(seq) AS seqs, sum(value) AS total FROM {table} GROUP BY 1"


def every_column(table: str) -> str:
    """No summary can answer this, and every column is read."""
    return (
        "SELECT field, seq % 3 AS part, count(DISTINCT sensor) AS sensors, max(ts) AS t, sum(batch) AS batches, "
        f"sum(value * seq) AS total FROM {table} GROUP BY 1, 2"
    )


def newest_rows(table: str, newest_batch: int) -> str:
    return f"SELECT * FROM {table} WHERE batch BETWEEN {newest_batch - 20} AND {newest_batch + 20} AND seq < 2"


def _span_of_eras(random: Random) -> str:
    """From a ragged moment in one era to one in another."""
    start, end = sorted(random.randrange(PAST_SECONDS) - random.randrange(-1, ERAS + 1) * ERA_SECONDS for _ in range(2))
    return random.choice(["", f"WHERE ts >= {moment(start)} AND ts < {moment(end)}"])


def values_over_eras(random: Random, table: str) -> str:
    chosen = f"FILTER (WHERE value {random.choice(['<', '<=', '=', '>'])} {random.randrange(1_000)})"
    columns = [f"count(*) {chosen} AS n, sum(value) {chosen} AS total", "median(value) AS mid, count(*) AS n"]
    return (
        f"SELECT date_trunc('month', ts) AS t, {random.choice(columns)} FROM {table} {_span_of_eras(random)} GROUP BY 1"
    )


def over_eras(random: Random, table: str) -> str:
    span = _span_of_eras(random)
    return random.choice(
        [
            f"SELECT date_trunc('day', ts) AS t, field, {_AGGREGATES} FROM {table} {span} GROUP BY 1, 2",
            f"SELECT sensor, {_AGGREGATES}, max(ts) AS t FROM {table} {span} GROUP BY 1",
            f"SELECT DISTINCT ON (sensor) sensor, ts, value FROM {table} {span} ORDER BY sensor, ts DESC",
        ]
    )


def endless(table: str, other: str) -> str:
    """Tens of billions of pairs, in little memory."""
    return (
        f"SELECT count(*) AS n FROM {other} a JOIN {table} b "
        "ON a.field = b.field AND sin(a.value + b.value) = cos(a.seq + b.seq)"
    )


def as_of(op: Op, version: int | None) -> str:
    return (op.sql or "").replace(f"FROM {op.table}", f"FROM {op.table} VERSION AS OF {version}")


def draw(random: Random, table: str, newest_batch: int, wide: bool) -> Op:
    """`wide` says that the table has its added column."""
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
        "raw": newest_rows(table, newest_batch),
        "local-days": _local_days(table, "to_char(date_trunc('day', ts AT TIME ZONE 'Asia/Kolkata'), '%Y-%m-%d')"),
        ROUNDED: f"SELECT sensor, avg(value) AS mean, stddev(value) AS sd FROM {table} WHERE {span} GROUP BY 1",
        "pivot": (
            "SELECT date_trunc('day', ts) AS t, sum(value * 2 + 32) AS scaled, sum(coalesce(value, 7)) AS filled, "
            "sum(CASE WHEN field = 3 THEN value ELSE 0 END) AS third, count(*) FILTER (WHERE value IS NULL) AS gaps "
            f"FROM {table} WHERE ts >= {moment(start)} GROUP BY 1"
        ),
        "last-hours": (
            f"SELECT field, {_AGGREGATES} FROM {table} "
            f"WHERE ts > (SELECT max(ts) FROM {table} {sane}) - INTERVAL '{random.randint(1, 30)} hours' GROUP BY 1"
        ),
        "self-join": (
            f"SELECT a.field, a.n, b.seqs FROM (SELECT field, count(*) AS n FROM {table} GROUP BY 1) a "
            f"JOIN (SELECT field, sum(seq) AS seqs FROM {table} GROUP BY 1) b ON a.field = b.field"
        ),
    }
    if wide:
        choices["added-column"] = (
            f"SELECT field, count({ADDED_COLUMN}) AS n, sum({ADDED_COLUMN}) AS total FROM {table} GROUP BY 1"
        )
    references = {"local-days": _local_days(table, "strftime(ts + INTERVAL 330 MINUTE, '%Y-%m-%d')")}
    sort = random.choice(["census", "census", *choices])
    return Op("query", table, sort, sql=choices[sort], reference=references.get(sort))


def _local_days(table: str, day: str) -> str:
    return f"SELECT {day} AS t, field, {_AGGREGATES} FROM {table} GROUP BY 1, 2"
