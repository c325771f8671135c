"""The same programs, run against Apiary and against a real Postgres. SEED and ROUNDS choose other and more of them."""

import asyncio
import math
import os
import random
import unittest
from datetime import UTC, date, datetime
from decimal import Decimal

import asyncpg

from postgres import address

SEED, ROUNDS = int(os.environ.get("SEED", "1")), int(os.environ.get("ROUNDS", "1"))
SERVERS = [address(), f"postgresql://lab@/postgres?host={os.environ['POSTGRES']}"]

RAIN = """CREATE TABLE rain (s SMALLINT, i INT, b BIGINT, n DECIMAL(8, 2), r REAL, d DOUBLE PRECISION, day DATE, ts TIMESTAMP, at TIMESTAMPTZ);
    CREATE TABLE keyed (k INT PRIMARY KEY, d DOUBLE PRECISION);
    INSERT INTO rain VALUES (1, 2, 5, 1.25, 0.5, 1.5, '2026-07-01', '2026-07-01 06:10', '2026-07-01 06:10Z'),
        (2, 3, 10, 2.5, 2.25, 2.75, '2026-07-01', '2026-07-01 06:50', '2026-07-01 06:50Z'),
        (3, 7, 16, 4, 4, 6.25, '2026-07-02', '2026-07-01 18:00', '2026-07-01 18:00Z')"""

NUMBERS = ["s", "i", "b", "n", "r", "d", "2", "1.5", "extract(hour FROM ts)", "date_part('minute', ts)", "length(day::text)"]
FORMULAS = ["({} + {})", "({} * {})", "abs({})", "floor({})", "round({} * 4)", "sqrt({})", "coalesce({}, {})"]
FORMULAS += ["greatest({}, {})", "CASE WHEN i > 2 THEN {} ELSE {} END", "CAST({} * 4 AS INT)"]
TOTALS = ["sum({})", "avg({})", "max({})", "count({})", "stddev({})"]
USES = ["{} * $1", "$1 - {}", "{} >= $1", "{} BETWEEN $1 AND 100", "{} IN (1.5, $1)", "coalesce($1, {})", "least({}, $1)"]
USES += ["CASE WHEN false THEN {} ELSE $1 END", "{} = ANY($1)", "{} + $1 > $2"]
PLACES = [
    "SELECT {use} FROM (SELECT {number} AS x FROM rain) t",
    "WITH t AS (SELECT {total} AS x FROM rain) SELECT {use} FROM t",
    "SELECT {use} FROM (SELECT {total} OVER (ORDER BY ts) AS x FROM rain) t",
    "SELECT (SELECT {use}) FROM (SELECT {total} AS x FROM rain GROUP BY day) t",
    "SELECT {use_of_number} FROM rain",
    "SELECT {use_of_total} FROM rain",
]
STATEMENTS = """
    SELECT sum(b) * $1 FROM rain
    SELECT sum(i * $1) / 7, sum(CASE WHEN i > 2 THEN $2 ELSE 0 END) / count(*) FROM rain
    SELECT sum(b) / $1 FROM rain
    SELECT sum(b) / count(*) >= $1 FROM rain
    SELECT day FROM rain GROUP BY day HAVING sum(b) / 7 < $1
    SELECT i FROM rain WHERE extract(hour FROM at) / 3 + extract(minute FROM at) / 60 >= $1
    SELECT i FROM rain WHERE extract(epoch FROM at - TIMESTAMPTZ '2026-07-01 06:09:58Z') >= $1
    SELECT round(i) * $1, r * 2 > $2, r > $3 FROM rain
    SELECT round($1, $2), sqrt($3), floor($4)
    SELECT $1 IN (SELECT round(i) FROM rain)
    SELECT sum(b) FROM rain UNION ALL SELECT $1
    SELECT * FROM (VALUES (1), (1.5), ($1)) v
    SELECT lag(round(i), $1, $2) OVER (ORDER BY ts) FROM rain
    SELECT i FROM rain ORDER BY i LIMIT $1
    WITH late AS (SELECT * FROM rain WHERE at >= $1) SELECT count(*) FROM late WHERE day <= $1
    SELECT count(*) FROM (SELECT * FROM rain WHERE d > $1) t WHERE i > $1
    SELECT d * $1 FROM rain WHERE i >= $1
    SELECT sum(d * $1) FROM rain WHERE i >= $1 HAVING count(*) < $1
    SELECT sqrt($1) FROM rain WHERE i >= $1
    SELECT i FROM rain WHERE r >= $1 AND i + $1 > $2 ORDER BY i * $1
    SELECT a.i FROM rain a JOIN rain b ON a.r = $1 WHERE b.i >= $1
    SELECT i FROM rain WHERE EXISTS (SELECT 1 FROM rain WHERE r = $1) AND i >= $1
    SELECT i FROM rain WHERE ts >= $1 AND ts < $1 + INTERVAL '1 day'
    SELECT i FROM rain WHERE ts BETWEEN $1 AND $2 OR at > $3 OR ts = ANY($4) OR day = $5
    SELECT max(ts) > $1, min(at) > $2, max(ts) - $3, date_trunc('day', min(ts)) < $4 FROM rain
    SELECT date_bin('1 hour', ts, $1) < $2, coalesce(ts, $3) < $4, ts AT TIME ZONE 'UTC' < $5 FROM rain
    INSERT INTO keyed SELECT $1, sum(b) * $2 FROM rain
    INSERT INTO keyed VALUES ($1, $2) ON CONFLICT (k) DO UPDATE SET d = round(keyed.k) * $3
    UPDATE keyed SET d = k + $1 WHERE d > $1
    SELECT * FROM keyed
"""
NOON = datetime(2026, 7, 1, 12)
ARGUMENTS = {"timestamptz": NOON.replace(tzinfo=UTC), "timestamp": NOON, "date": date(2026, 7, 1)}


def statement_by_chance(chance):
    def number(depth):
        if depth == 0:
            return chance.choice(NUMBERS)
        return chance.choice(FORMULAS).format(number(depth - 1), number(chance.randrange(depth)))

    use, value = chance.choice(USES), number(chance.randrange(3))
    total = chance.choice(TOTALS).format(value)
    uses = {"use": use.format("x"), "use_of_number": use.format(value), "use_of_total": use.format(total)}
    return chance.choice(PLACES).format(number=value, total=total, **uses)


def argument_for(kind):
    """One with a fraction or a time of day, if the type has room for that."""
    if kind.endswith("[]"):
        return [argument_for(kind[:-2])]
    return ARGUMENTS.get(kind, 2 if kind.startswith("int") else 2.25)


def are_alike(ours, theirs):
    if all(isinstance(it, int | float | Decimal) for it in (ours, theirs)):
        return math.isclose(ours, theirs, rel_tol=1e-6, abs_tol=1e-6)
    if isinstance(ours, list | tuple):
        return len(ours) == len(theirs) and all(map(are_alike, ours, theirs))
    return ours == theirs


class Parameters(unittest.TestCase):
    def test_they_have_the_types_that_postgres_gives_them(self):
        chance = random.Random(SEED)
        statements = STATEMENTS.strip().splitlines() + [statement_by_chance(chance) for _ in range(150 * ROUNDS)]

        async def outcome(db, statement):
            prepared = await db.prepare(statement)
            kinds = [it.name for it in prepared.get_parameters()]
            return kinds, sorted(map(tuple, await prepared.fetch(*map(argument_for, kinds))), key=lambda row: [(it is None, it) for it in row])

        async def compare():
            both = [await asyncpg.connect(it) for it in SERVERS]
            for db in both:
                await db.execute(RAIN)
            for statement in statements:
                with self.subTest(statement, seed=SEED):
                    ours, theirs = [await outcome(db, statement) for db in both]
                    self.assertTrue(are_alike(ours, theirs), f"{ours}, where Postgres has {theirs}")
            for db in both:
                await db.execute("DROP TABLE rain; DROP TABLE keyed")
                await db.close()

        asyncio.run(compare())
