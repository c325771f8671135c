"""The same programs, run against Apiary and against a real Postgres. SEED and ROUNDS choose other and more of them."""

import asyncio
import math
import os
import random
import subprocess
import unittest
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from time import tzset
from unittest.mock import patch
from zoneinfo import ZoneInfo

import asyncpg
import psycopg
import sqlalchemy

from cluster import URLS, call, eventually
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
    SELECT round($1, $2), sqrt($3), floor($4), 2 ^ $5
    SELECT $1 IN (SELECT round(i) FROM rain)
    SELECT sum(b) FROM rain UNION ALL SELECT $1
    SELECT ts, at FROM rain UNION SELECT $1, $2 UNION ALL SELECT $3, $4
    SELECT ts, at, d FROM rain EXCEPT SELECT $1, $2, $3
    SELECT $1, $2 EXCEPT ALL SELECT ts, at FROM rain
    SELECT $1, $2 INTERSECT SELECT ts, r FROM rain
    (SELECT $1 FROM rain ORDER BY i LIMIT 1) UNION ALL SELECT ts FROM rain
    SELECT i, -i, i + $1 FROM rain ORDER BY $1, i LIMIT 1
    SELECT i, -i, i + $1 FROM rain ORDER BY ($1) ASC, 1 LIMIT 1
    SELECT DISTINCT ON ($1::int) i + $1, i FROM rain ORDER BY $1::int, i
    SELECT DISTINCT ON ($1) i + $1, i FROM rain ORDER BY $1, i
    SELECT max(i) + $1, count(*) FROM rain GROUP BY $1 HAVING true
    SELECT max(i) + $1, count(*) FROM rain GROUP BY ROLLUP (day, $1)
    SELECT least(i, $1), count(*) FROM rain GROUP BY least(i, $1)
    SELECT * FROM (VALUES (1), (1.5), ($1)) v
    SELECT lag(round(i), $1, $2) OVER (ORDER BY ts) FROM rain
    SELECT i FROM rain ORDER BY i LIMIT $1
    WITH late AS (SELECT * FROM rain WHERE at >= $1) SELECT count(*) FROM late WHERE day <= $1
    SELECT count(*) FROM (SELECT * FROM rain WHERE d > $1) t WHERE i > $1
    SELECT avg(d) * $1, count(*) FILTER (WHERE i > $1) FROM rain
    SELECT avg(d) * $1 FROM rain HAVING sum(i * $1) > 0
    SELECT d * $1, sum(i * $1) OVER () FROM rain
    WITH x AS (SELECT d * $1 AS m FROM rain), y AS (SELECT i FROM rain WHERE i < $1) SELECT m FROM y, x AS z
    WITH x AS (SELECT d * $1 AS m FROM rain) SELECT i * $1 FROM rain WHERE i < (SELECT max(m) FROM x)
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
    INSERT INTO rain (ts, at, d) SELECT $1, $2, $3 FROM rain WHERE i < 0 ORDER BY i LIMIT 1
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


READINGS = """SELECT ts, at, ts + INTERVAL '1 day', date_trunc('day', ts), date_trunc('day', at), ts::date, ARRAY[ts], ARRAY[at],
    max(ts) OVER (), (SELECT min(ts) FROM times), coalesce(NULL, ts), ts AT TIME ZONE 'UTC', ts - TIMESTAMP '2026-01-01'
    FROM (SELECT * FROM times UNION ALL SELECT * FROM seen) t WHERE ts >= {0} AND at >= {1} ORDER BY n"""


def by_psycopg(server, zone, times):
    with psycopg.connect(server, autocommit=True, options=f"-c timezone={zone}") as db:
        for n, time in enumerate(times):
            aware = time.replace(tzinfo=ZoneInfo(zone))
            rows = [(time, time), (time, aware), (str(time), str(time)), (str(aware), str(aware))]
            db.cursor().executemany("INSERT INTO times VALUES (%s, %s, %s)", [(4 * n + at, *it) for at, it in enumerate(rows)])
        for binary in (False, True):
            answer = db.execute(READINGS.format("%s", "%s"), [times[0]] * 2, binary=binary)
            yield [it.type_code for it in answer.description], answer.fetchall()
        yield db.execute("SELECT count(*) FROM times WHERE ts = ANY(%s)", [f"{{{aware},NULL}}"]).fetchall()
        yield db.execute("SELECT data_type FROM information_schema.columns WHERE table_name IN ('times', 'seen') ORDER BY column_name").fetchall()


def by_asyncpg(server, zone, times):
    async def talk():
        db, told = await asyncpg.connect(server, server_settings={"timezone": zone}), []
        for statement, rows in [
            ("INSERT INTO times VALUES ($1, $2, $3) RETURNING *", [(n, it, it) for n, it in enumerate(times)]),
            ("UPDATE times SET ts = $1 WHERE ts = $2 RETURNING ts, n > $3", [(times[0], times[1], 2)]),
            (READINGS.format("$1", "$2"), [[times[0]] * 2]),
        ]:
            prepared = await db.prepare(statement)
            told += [it.name for it in prepared.get_parameters()] + [it.type.name for it in prepared.get_attributes()]
            told += [list(map(tuple, await prepared.fetch(*it))) for it in rows]
        await db.close()
        return told

    return asyncio.run(talk())


def by_jdbc(server, zone, times, options=""):
    """It cannot reach the Unix socket of Postgres, and so goes through a relay."""

    async def carry(source, sink):
        while data := await source.read(1 << 16):
            sink.write(data)
        sink.close()

    async def relay(reader, writer):
        from_server, to_server = await asyncio.open_unix_connection(f"{os.environ['POSTGRES']}/.s.PGSQL.5432")
        await asyncio.gather(carry(reader, to_server), carry(from_server, writer))

    async def talk():
        async with await asyncio.start_server(relay, "127.0.0.1", 0) as listener:
            place = f"127.0.0.1:{listener.sockets[0].getsockname()[1]}/postgres" if server == SERVERS[1] else server.split("@")[1]
            command = ["java", f"-Duser.timezone={zone}", "-cp", os.environ["JDBC"], "Times.java", f"jdbc:postgresql://{place}{options}"]
            return await asyncio.to_thread(subprocess.check_output, command + [it.isoformat() for it in times], text=True)

    return asyncio.run(talk()).splitlines()


class Values(unittest.TestCase):
    maxDiff = None

    def setUp(self):
        self.both = [self.enterContext(psycopg.connect(it, autocommit=True, prepare_threshold=None)) for it in SERVERS]

    def test_times_are_described_and_stored_alike_in_any_zone(self):
        def outcome(db, server, program, *arguments):
            db.execute("CREATE TABLE times (n INT, ts TIMESTAMP, at TIMESTAMPTZ); CREATE VIEW seen AS SELECT * FROM times")
            try:
                return [*program(server, *arguments), *db.execute("SELECT * FROM times ORDER BY n")]
            finally:
                db.execute("DROP VIEW seen; DROP TABLE times")

        chance = random.Random(SEED)
        self.addCleanup(tzset)
        self.enterContext(patch.dict(os.environ))
        others = ["UTC", "Asia/Kathmandu", "Australia/Lord_Howe", "Pacific/Kiritimati", "America/St_Johns", "Europe/London"]
        for zone in ["Europe/Madrid", "America/Los_Angeles", *chance.choices(others, k=ROUNDS)]:
            os.environ["TZ"] = zone
            tzset()
            for program in (by_psycopg, by_asyncpg, by_jdbc):
                times = [datetime(2026, 1, 1) + timedelta(days=chance.uniform(0, 365)) for _ in range(3)]
                with self.subTest(program.__name__, zone=zone, seed=SEED):
                    self.assertEqual(*(outcome(*it, program, zone, times) for it in zip(self.both, SERVERS)))

    def test_a_time_from_jdbcs_simple_mode_keeps_its_digits(self):
        def outcome(db):
            db.execute("CREATE TABLE simple (ts TIMESTAMP); INSERT INTO simple VALUES (('2026-07-01 14:00:00+02'))")
            return db.execute("SELECT ts FROM simple").fetchall()

        def by_simple_mode(db, server):
            db.execute("CREATE TABLE times (n INT, ts TIMESTAMP, at TIMESTAMPTZ)")
            self.addCleanup(db.execute, "DROP TABLE times")
            times = [datetime(2026, 7, 1, 14, 0, 0, 500), datetime(2026, 1, 1, 1)]
            told = by_jdbc(server, "Asia/Kathmandu", times, "?preferQueryMode=simple")
            return told, db.execute("SELECT * FROM times ORDER BY n").fetchall()

        self.assertEqual(*map(outcome, self.both))
        self.assertEqual(*map(by_simple_mode, self.both, SERVERS))

    def test_the_time_of_lines_is_an_instant(self):
        eventually(lambda: call(f"{URLS[0]}/write?precision=s", b"tagged,a=b v=1 1782907200\nbare v=1 1782907200\nsorted,a=b,c=d v=1 1782907200")[0] == 204)
        self.both[0].execute("ALTER TABLE sorted SET (series = 'c')")
        self.both[0].execute("CREATE TABLE copied AS SELECT * FROM tagged")
        for table in ("tagged", "bare", "sorted", "copied"):
            query = f"SELECT time, date_trunc('hour', time), time_bucket('1 hour', time) FROM {table} WHERE time = %s"
            self.assertEqual(self.both[0].execute(query, ["2026-07-01 14:00+02"]).fetchall(), [(ARGUMENTS["timestamptz"],) * 3])

    def test_a_column_rounds_times_to_the_digits_that_it_was_declared_with(self):
        def outcome(db):
            db.execute("CREATE TABLE coarse (n INT PRIMARY KEY, ts TIMESTAMP(0), at TIMESTAMPTZ(3))")
            db.execute("ALTER TABLE coarse ADD COLUMN t TIMESTAMP(1)")
            db.execute("ALTER TABLE coarse RENAME COLUMN t TO tenths")
            time = NOON.replace(microsecond=654_500)
            row = [time, time.replace(tzinfo=UTC), time]
            db.cursor().executemany("INSERT INTO coarse VALUES (%s, %s, %s, %s)", [[n, *row] for n in range(3)])
            db.execute("INSERT INTO coarse SELECT 3, at, at + INTERVAL '0.0006 seconds', at FROM coarse WHERE n = 0")
            db.execute("UPDATE coarse SET ts = tenths + INTERVAL '1 second' WHERE n = 1")
            db.execute("INSERT INTO coarse (n, ts) VALUES (2, %s) ON CONFLICT (n) DO UPDATE SET tenths = coarse.at, at = excluded.ts", [str(time)])
            for n, form in [(4, "text"), (5, "binary")]:
                with db.cursor().copy(f"COPY coarse FROM STDIN (FORMAT {form})") as copy:
                    copy.set_types(["int4", "timestamp", "timestamptz", "timestamp"])
                    copy.write_row([n, *row])
            return db.execute("SELECT * FROM coarse ORDER BY n").fetchall()

        self.assertEqual(*map(outcome, self.both))

    def test_a_parameter_without_a_type_keeps_its_fraction(self):
        rows = "(VALUES (CAST(31 AS BIGINT), CAST(0.5 AS REAL), TIME '06:10')) t(b, r, t)"
        for formula in ["sum(b) * %s", "sum(b) / %s", "extract(hour FROM max(t)) - 6 < %s", "least(sum(b), %s)", "max(r * 2) > %s"]:
            answers = [db.execute(f"SELECT {formula} FROM {rows}", ["0.99999999"]).fetchone() for db in self.both]
            self.assertTrue(are_alike(*answers), f"{formula}: {answers}")

    def test_odd_values_have_the_text_that_drivers_expect(self):
        values = [f"'{it}'::{kind}" for it in ("Infinity", "-Infinity", "NaN", "-0", "1.5") for kind in ("real", "float8")]
        values += [f"DATE '2026-03-15' + {days}" for days in (0, 3_652_425, -739_700, -800_000)]
        values += [f"{kind} '2026-03-15 12:00' + INTERVAL '{years} years'" for kind in ("TIMESTAMP", "TIMESTAMPTZ") for years in (0, 10_000, -2026, -3000)]
        values += ["INTERVAL '1 year 2 days 3 hours'", "INTERVAL '-1 day 0.5 seconds'", "INTERVAL '0 days'"]
        values += [f"TIMESTAMP '2026-03-15 12:00' - TIMESTAMP '2026-03-{day} 06:00'" for day in (13, 15, 18)]
        for zone in ("UTC", "UTC-3"):
            for value in values:
                answers = [db.execute(f"SET TIME ZONE '{zone}'") and db.execute(f"SELECT {value} AS a, ARRAY[{value}, NULL] AS b") for db in self.both]
                with self.subTest(value, zone=zone):
                    self.assertEqual(*([it.pgresult.get_value(0, at) for at in (0, 1)] for it in answers))

    def test_a_subquery_on_the_catalog_has_its_value(self):
        query = """SELECT (SELECT count(*) FROM pg_attribute a WHERE a.attrelid = c.oid AND attnum > 0),
            (SELECT nspname FROM pg_namespace n WHERE n.oid = c.relnamespace) FROM pg_class c WHERE relname = 'listed'"""
        answers = [db.execute("CREATE TABLE listed (a INT, b INT)") and db.execute(query).fetchall() for db in self.both]
        self.assertEqual(*answers)

    def test_sqlalchemy_lists_schemas_and_escapes_patterns(self):
        for driver in ("psycopg", "psycopg2"):
            engine = sqlalchemy.create_engine(address().replace("://", f"+{driver}://"))
            self.assertEqual(sqlalchemy.inspect(engine).get_schema_names(), ["public"])
            with engine.connect() as db:
                tests = [sqlalchemy.literal(it).contains("5%/_", autoescape=True) for it in ("a5%/_b", "a50/xb")]
                self.assertEqual(db.execute(sqlalchemy.select(*tests)).one(), (True, False))
            engine.dispose()
