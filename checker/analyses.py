"""Questions about the analysts' tables, each with its meaning spelt out for DuckDB in plain SQL.

In all of them `{r}` is the readings, `{e}` the events, and `{span}` a condition on `r.ts`. Constants come from short
lists, so that a shape is soon asked again, and so are shapes that differ from it in one word.
"""

from __future__ import annotations

from collections.abc import Callable
from random import Random
from typing import NamedTuple

from .probes import DAY, DAYS, ERROR_CODE, EVENTS, FIELDS, READINGS, SENSORS
from .record import Op
from .rows import ADDED_COLUMN, moment

# How EXPLAIN names each way of answering that a run counts.
WAYS = {
    "histograms": "with the histogram of",
    "packed histograms": r"with the histogram of \w+, packed",
    "partial results": "kept from earlier queries",
    "windows in series order": "SeriesWindowExec",
}
_VALID = "r.value BETWEEN -100 AND 100"
_KEYS = ["r.field", "r.sensor", "date_trunc('day', r.ts)", "date_trunc('hour', r.ts)"]
_SERIES = "PARTITION BY r.sensor ORDER BY r.ts"


class Question(NamedTuple):
    sql: str
    reference: str | None = None  # Where DuckDB has other words, or none.
    is_rounded: bool = False


def _limit(random: Random) -> float:
    """Mostly a value that rows have, so that `<` and `<=` differ."""
    return random.choice([0, random.randint(-16, 32) / 4, random.randint(-16, 32) / 4, 2.125, 25, ERROR_CODE])


def _condition(random: Random, x: str = "r.value") -> str:
    c = _limit(random)
    compared = [f"{x} {sign} {c}" for sign in ("<", "<=", ">", ">=", "=", "<>")]
    others = [f"{x} BETWEEN {c} AND {c + 2}", f"{x} IN ({c}, 1.25)", f"abs({x}) > {c}", f"({x} IS NULL OR {x} < {c})"]
    return random.choice(compared + others)


def _by(random: Random, columns: str, where: str = "true", keys: list[str] = _KEYS) -> str:
    return f"SELECT {random.choice(keys)} AS k, {columns} FROM {{r}} r WHERE {{span}} AND {where} GROUP BY 1"


def of_values(random: Random, wide: bool) -> dict[str, Question]:
    """journal/mechanisms/summaries.md, under "Values"."""
    c, fraction = _limit(random), random.choice([0.125, 0.25, 0.75, 0.875])
    beyond = f"r.value {random.choice(['<', '<=', '>', '>='])} {c}"
    way = random.choice(["ASC", "DESC"])
    totals = "count(*) AS n, sum(r.value) AS total, min(r.value) AS lo, max(r.value) AS hi"
    within = f"({fraction}) WITHIN GROUP (ORDER BY r.value)"
    known = "FROM {r} r WHERE {span} AND r.value IS NOT NULL"
    questions = {
        "threshold": Question(_by(random, totals, _condition(random))),
        "shares": Question(
            _by(
                random,
                f"count(*) AS n, count(*) FILTER (WHERE {_condition(random)}) AS chosen, count(r.value) AS known, "
                f"sum(CASE WHEN {beyond} THEN r.value - {abs(c)} ELSE 0 END) AS excess",
            )
        ),
        "function": Question(_by(random, "sum(r.value * r.value) AS squares, max(abs(r.value - 1)) AS far", _VALID)),
        "spread": Question(
            _by(random, "avg(abs(r.value)) AS mean, stddev(r.value) AS sd", _condition(random)), is_rounded=True
        ),
        "signed-zero": Question(_by(random, "count(*) AS n", "atan2(r.value, -1) < 0")),
        "integers": Question(
            _by(
                random,
                f"count(*) AS n, sum(r.tips % 7) AS total, percentile_disc({fraction}) WITHIN GROUP (ORDER BY r.tips) AS p",
                f"r.tips {random.choice(['<', '<=', '>', '>=', '<>'])} {random.randrange(997)}",
                ["date_trunc('day', r.ts)"],
            )
        ),
        "by-value": Question(_by(random, "count(*) AS n", keys=["r.value", "floor(r.value / 2)"])),
        "percentiles": Question(
            _by(random, f"median(r.value) AS mid, percentile_cont{within} AS cont, percentile_disc{within} AS disc")
        ),
        "distinct": Question(_by(random, "count(DISTINCT r.value) AS n", random.choice(["true", beyond]))),
        "mode": Question(
            f"SELECT r.sensor, mode() WITHIN GROUP (ORDER BY r.value) AS usual {known} GROUP BY 1",
            f"SELECT DISTINCT ON (sensor) sensor, value FROM (SELECT r.sensor, r.value, count(*) AS n {known} "
            "GROUP BY 1, 2) ORDER BY sensor, n DESC, value",
        ),
        "rank": Question(
            "SELECT field, max(share) AS share FROM (SELECT r.field, r.value, cume_dist() OVER "
            f"(PARTITION BY r.field ORDER BY r.value) AS share {known}) s WHERE value <= {c} GROUP BY 1",
            is_rounded=True,
        ),
        "first-beyond": Question(_by(random, "min(r.ts) AS began, max(r.ts) AS ended", beyond)),
        "ever": Question(f"SELECT DISTINCT r.sensor, date_trunc('hour', r.ts) AS t {known} AND {beyond}"),
        "valid": Question(_by(random, totals, random.choice([_VALID, f"r.value <> {ERROR_CODE}", "r.value < -100"]))),
        "extreme": Question(
            f"SELECT DISTINCT ON (r.sensor) r.sensor, r.ts, r.value {known} ORDER BY r.sensor, r.value {way}, r.ts"
        ),
        "top": Question(f"SELECT r.sensor, r.ts, r.value {known} ORDER BY r.value {way}, r.ts, r.sensor LIMIT 20"),
        "joined-limit": Question(
            "SELECT e.batch, e.seq, count(*) AS n FROM {r} r JOIN {e} e ON r.field = e.field AND r.value < e.value "
            "WHERE {span} GROUP BY 1, 2"
        ),
    }
    if wide:
        x = f"r.{ADDED_COLUMN}"
        low = f"count(*) FILTER (WHERE {x} < 3.25) AS low, count(*) FILTER (WHERE {x} IS NULL) AS gaps"
        questions["added-column"] = Question(_by(random, f"{low}, median({x}) AS mid"))
    return questions


def of_several_readings(random: Random, wide: bool) -> dict[str, Question]:
    """journal/mechanisms/partials.md. No summary can answer these."""
    keys, product = ["r.field", "date_trunc('day', r.ts)"], "count(*) AS n, sum(r.value * r.tips) AS total"
    clock = random.choice(["extract(hour FROM r.ts) < 12", "extract(minute FROM r.ts) < 7"])
    formula = f"{random.choice(['sum', 'min', 'max'])}(r.value {random.choice('+-')} r.tips)"
    field, way = ["r.field"], random.choice(["ASC", "DESC"])
    questions = {
        "product": Question(_by(random, product, keys=keys)),
        "formula": Question(_by(random, f"{formula} AS x", keys=field)),
        "other-reading": Question(
            _by(
                random, "count(*) AS n, sum(r.tips) AS total", f"r.value {random.choice(['> 1', '>= 1', '> 2'])}", field
            )
        ),
        "filtered": Question(
            _by(random, f"sum(r.value) FILTER (WHERE r.tips < {random.choice([100, 500])}) AS total", keys=field)
        ),
        "one-field": Question(_by(random, product, f"r.field = {random.randrange(2)}", ["r.sensor"])),
        "time-of-day": Question(_by(random, product, clock, field)),
        "correlation": Question(
            _by(random, "covar_pop(r.value, r.tips) AS c, avg(r.value * r.tips) AS mean", _VALID, field),
            is_rounded=True,
        ),
        "first-by": Question(
            _by(
                random,
                f"first_value(r.tips ORDER BY r.value * r.tips {way}, r.ts) AS t",
                "r.value * r.tips > 0",
                ["r.sensor"],
            ),
            "SELECT DISTINCT ON (sensor) sensor, tips FROM {r} r WHERE {span} AND value * tips > 0 "
            f"ORDER BY sensor, value * tips {way}, ts",
        ),
        "joined": Question(
            f"SELECT r.field, {product}, sum(e.tips) AS theirs FROM {{r}} r JOIN {{e}} e ON r.sensor = e.sensor "
            "WHERE {span} GROUP BY 1"
        ),
    }
    if wide:
        questions["added-column"] = Question(_by(random, f"sum(r.value * r.{ADDED_COLUMN}) AS total", keys=field))
    return questions


def of_events(random: Random, _: bool) -> dict[str, Question]:
    """journal/mechanisms/joins.md, and ASOF JOIN. An event is moved to the minute, where a reading has just the same time."""
    events = "(SELECT batch, seq, field, sensor, value, date_trunc('minute', ts) AS ts FROM {e}) e"
    key, left = random.choice(["r.field = e.field", "r.sensor = e.sensor"]), random.choice(["", "LEFT"])
    during = (
        f"r.ts {random.choice(['>', '>='])} e.ts AND "
        f"r.ts {random.choice(['<', '<='])} e.ts + INTERVAL '{random.choice([1, 20, 180])} minutes'"
    )
    sign = random.choice(["<", "<=", ">", ">="])
    nearest = f"r.sensor = e.sensor AND r.ts {sign} e.ts"
    order = "DESC" if "<" in sign else "ASC"
    matched = "count(*) AS n, count(e.ts) AS matched, sum(r.value * e.value) AS total, sum(e.batch) AS batches"
    readings = "(SELECT * FROM {r} r WHERE {span} AND r.tips < 80 AND r.field = " + f"{random.randrange(FIELDS)}) r"
    return {
        "ranges": Question(
            f"SELECT e.batch, e.seq, count(r.ts) AS n, sum(r.value) AS total FROM {events} {left} JOIN {{r}} r "
            f"ON {key} AND {during} GROUP BY 1, 2"
        ),
        "exists": Question(
            _by(
                random,
                "count(*) AS n, sum(r.tips) AS total",
                f"{random.choice(['', 'NOT'])} EXISTS (SELECT 1 FROM {events} WHERE {key} AND {during})",
                ["r.sensor"],
            )
        ),
        "lateral-nearest": Question(
            f"SELECT e.batch, e.seq, l.ts, l.value FROM {events} {left} JOIN LATERAL "
            f"(SELECT r.ts, r.value FROM {{r}} r WHERE {nearest} ORDER BY r.ts {order} LIMIT 1) l ON true"
        ),
        "lateral-totals": Question(
            f"SELECT e.batch, e.seq, l.n, l.hi FROM {events}, LATERAL "
            f"(SELECT count(*) AS n, max(r.value) AS hi FROM {{r}} r WHERE {key} AND {during}) l"
        ),
        "asof-reading": Question(
            f"SELECT e.batch, e.seq, r.ts, r.value FROM {events} ASOF {left} JOIN {{r}} r ON {nearest}"
        ),
        "asof-event": Question(
            f"SELECT r.sensor, {matched} FROM {readings} ASOF {left} JOIN {{e}} e ON {nearest} GROUP BY 1"
        ),
        "asof-itself": Question(
            f"SELECT r.sensor, {matched} FROM {readings} ASOF {left} JOIN {{r}} e ON {nearest} GROUP BY 1"
        ),
    }


def of_neighbours(random: Random, _: bool) -> dict[str, Question]:
    """journal/mechanisms/series-order.md. Weighing by `seq` shows a value that has gone to the wrong row."""
    series = _SERIES + random.choice(["", "", " DESC"])
    daily = "PARTITION BY r.sensor, date_trunc('day', r.ts)"
    windows = {
        "lag": f"r.tips - {random.choice(['lag', 'lead'])}(r.tips, {random.choice([1, 1, 3])}) OVER ({series})",
        "running": f"sum(r.value) OVER ({series})",
        "moving-rows": f"max(r.value) OVER ({series} ROWS BETWEEN 5 PRECEDING AND {random.randrange(3)} FOLLOWING)",
        "moving-range": f"count(r.value) OVER ({series} RANGE BETWEEN INTERVAL '10 minutes' PRECEDING AND CURRENT ROW)",
        "numbered": f"row_number() OVER ({daily} ORDER BY r.ts)",
        "by-field": "lag(r.value) OVER (PARTITION BY r.field ORDER BY r.ts, r.sensor)",
        "whole-series": "r.value - min(r.value) OVER (PARTITION BY r.sensor)",
    }
    questions = {
        name: Question(
            "SELECT sensor, count(*) AS n, count(x) AS known, sum(x * (seq % 7 + 1)) AS total, max(x) AS hi "
            f"FROM (SELECT r.sensor, r.seq, {window} AS x FROM {{r}} r WHERE {{span}}) s GROUP BY 1"
        )
        for name, window in windows.items()
    }
    questions["silences"] = Question(
        f"SELECT sensor, since, ts FROM (SELECT r.sensor, r.ts, lag(r.ts) OVER ({_SERIES}) AS since FROM {{r}} r "
        "WHERE {span}) s WHERE ts > since + INTERVAL '10 minutes'"
    )
    return questions


def of_time(random: Random, _: bool) -> dict[str, Question]:
    """docs/time-series.md."""
    rows = "FROM {r} r WHERE {span} GROUP BY 1"

    def pairs(x: str) -> str:
        """Each point, with the one before it and the seconds between them."""
        return (
            f"FROM (SELECT r.sensor, {x} AS x, lag({x}) OVER ({_SERIES}) AS was, "
            f"(epoch_us(r.ts) - lag(epoch_us(r.ts)) OVER ({_SERIES})) / 1e6 AS took "
            f"FROM {{r}} r WHERE {{span}} AND {x} IS NOT NULL) GROUP BY 1"
        )

    method, height = random.choice([("LOCF", "was"), ("Linear", "(was + x) / 2")])
    weight, counter = f"time_weight('{method}', r.ts, r.value)", "counter_agg(r.ts, r.tips)"
    rise = "sum(CASE WHEN was IS NULL THEN 0 WHEN x < was THEN x ELSE x - was END)"
    # What a lone point or none gives is not documented.
    return {
        "first-last": Question(
            f"SELECT r.sensor, first(r.value, r.ts) AS a, last(r.value, r.ts) AS z, arg_max(r.tips, r.ts) AS t {rows}",
            "SELECT r.sensor, first(r.value ORDER BY r.ts), last(r.value ORDER BY r.ts), "
            f"last(r.tips ORDER BY r.ts) FILTER (r.tips IS NOT NULL) {rows}",
        ),
        "counter": Question(
            f"SELECT r.sensor, delta({counter}) AS d, num_resets({counter}) AS resets, rate({counter}) AS rate "
            f"{rows} HAVING count(r.tips) > 1",
            f"SELECT sensor, {rise}, count(*) FILTER (x < was), {rise} / sum(took) {pairs('r.tips')} HAVING count(*) > 1",
            is_rounded=True,
        ),
        "gauge": Question(
            f"SELECT r.sensor, delta(gauge_agg(r.ts, r.value)) AS d, num_changes(gauge_agg(r.ts, r.value)) AS n "
            f"{rows} HAVING count(r.value) > 1",
            f"SELECT sensor, sum(x - was), count(*) FILTER (x <> was) {pairs('r.value')} HAVING count(*) > 1",
        ),
        "time-weight": Question(
            f"SELECT r.sensor, average({weight}) AS mean, integral({weight}, 'hour') AS total "
            f"{rows} HAVING count(r.value) > 1",
            f"SELECT sensor, sum({height} * took) / sum(took), sum({height} * took) / 3600 {pairs('r.value')} "
            "HAVING count(*) > 1",
            is_rounded=True,
        ),
        "gapfill": _filled(random, "time_bucket_gapfill"),
        "gapfill-influx": _filled(random, "date_bin_gapfill"),
    }


def _filled(random: Random, function: str) -> Question:
    """No bucket that has rows has a NULL, which is where the two functions differ."""
    minutes = random.choice([30, 60, 120])
    start = random.choice(DAYS) + random.choice([random.randrange(DAY), random.randrange(12) * 7_200])
    end, width = start + random.randint(3, 30) * 3_600, f"INTERVAL '{minutes} minutes'"
    rows = f"FROM {{r}} r WHERE r.ts >= {moment(start)} AND r.ts < {moment(end)} AND {_VALID} GROUP BY 1, 2"
    before, after = (f"IGNORE NULLS) OVER (PARTITION BY sensor ORDER BY t {way})" for way in ("ASC", "DESC"))
    return Question(
        f"SELECT {function}({width}, r.ts) AS t, r.sensor, count(*) AS n, locf(max(r.value)) AS held, "
        f"interpolate(sum(r.value)) AS between_them {rows}",
        f"SELECT t, sensor, n, held, coalesce(y, y0 + (y1 - y0) * (epoch(t) - t0) / (t1 - t0)) FROM ("
        f"WITH found AS (SELECT time_bucket({width}, r.ts) AS t, r.sensor, count(*) AS n, max(r.value) AS hi, "
        f"sum(r.value) AS y, epoch(t) AS second {rows}) "
        f"SELECT t, sensor, n, y, last_value(hi {before} AS held, last_value(y {before} AS y0, "
        f"last_value(y {after} AS y1, last_value(second {before} AS t0, last_value(second {after} AS t1 "
        f"FROM range(time_bucket({width}, {moment(start)}), {moment(end)}, {width}) buckets(t) "
        "CROSS JOIN (SELECT DISTINCT sensor FROM found) LEFT JOIN found USING (t, sensor))",
        is_rounded=True,
    )


FAMILIES: dict[str, Callable[[Random, bool], dict[str, Question]]] = {
    "values": of_values,
    "formulas": of_several_readings,
    "joins": of_events,
    "windows": of_neighbours,
    "time series": of_time,
}


def _span(random: Random) -> str:
    """All of time, or a range whose ends are on a day, an hour, a reading or any second."""
    step = random.choice([1, 30, 3_600, DAY])
    start, end = sorted(random.choice(DAYS) + random.randrange(DAY) // step * step for _ in range(2))
    since = f"r.ts {random.choice(['>=', '>=', '>'])} {moment(start)}"
    until = f"r.ts {random.choice(['<', '<', '<='])} {moment(end + step)}"
    return random.choice(["true", since, until, f"{since} AND {until}", f"{since} AND {until}"])


def draw(random: Random, family: str, stem: str, wide: bool) -> tuple[Op, Op]:
    """`wide` says that the readings have their added column."""
    name, question = random.choice(list(FAMILIES[family](random, wide).items()))
    return over_two_spans(random, family, name, question, stem)


def over_two_spans(random: Random, family: str, name: str, question: Question, stem: str) -> tuple[Op, Op]:
    sensor = (
        f" AND r.sensor = 's{random.randrange(SENSORS):02}'" if family != "formulas" and random.random() < 0.15 else ""
    )

    def over(span: str) -> Op:
        names = {"r": stem + READINGS, "e": stem + EVENTS, "span": span + sensor}
        op = Op("query", names["r"], f"{family}: {name}", sql=question.sql.format(**names))
        op.reference, op.is_rounded = question.reference and question.reference.format(**names), question.is_rounded
        op.joined = names["e"] if "{e}" in question.sql else None
        return op

    return over(_span(random)), over(_span(random))
