"""The time zone of a Postgres connection, on nodes that hand every query to the swarm."""

import asyncio
import os
import subprocess
import unittest
from datetime import UTC, date, datetime, timedelta
from zoneinfo import ZoneInfo

import asyncpg
from psycopg import errors

from cluster import metric, sql
from postgres import PSQLS, address, connect

MADRID = ZoneInfo("Europe/Madrid")
NOON = datetime(2026, 7, 1, 12, tzinfo=UTC)


def psql(*commands, **environment):
    flags = [flag for command in commands for flag in ("-c", command)]
    arguments = [PSQLS[-1], "-XAtq", "-v", "ON_ERROR_STOP=1", address(), *flags]
    done = subprocess.run(arguments, check=False, capture_output=True, text=True, env=os.environ | environment)
    assert (done.returncode, done.stderr) == (0, ""), done.stderr
    return done.stdout.splitlines()


class Zones(unittest.TestCase):
    def test_psql_writes_and_reads_local_times(self):
        sql("CREATE TABLE a (at TIMESTAMPTZ, ts TIMESTAMP)")
        insert = "INSERT INTO a VALUES ('2026-07-01 14:00', '2026-07-01 14:00')"
        query = "SELECT at, ts, extract(epoch FROM at)::bigint, ARRAY[at, NULL], ts AT TIME ZONE 'UTC' AS u FROM a"
        shown = '2026-07-01 14:00:00+02|2026-07-01 14:00:00|1782907200|{"2026-07-01 14:00:00+02",NULL}|2026-07-01 16:00:00+02'
        self.assertEqual(psql(insert, query, PGTZ="Europe/Madrid"), [shown])
        self.assertEqual(psql(query, PGOPTIONS="-c timezone=europe/madrid"), [shown])
        self.assertEqual(sql("SELECT * FROM a"), [("2026-07-01T12:00:00Z", "2026-07-01T14:00:00Z")])
        both = "SELECT current_setting('TimeZone'), TIMESTAMPTZ '2026-07-01 12:00+00'"
        self.assertEqual(psql(both, PGTZ="Asia/Kathmandu"), ["Asia/Kathmandu|2026-07-01 17:45:00+05:45"])

    def test_every_way_to_set_a_zone(self):
        for command, name, noon in [
            ("SET TIME ZONE 'america/new_york'", "America/New_York", "08:00:00-04"),
            ("SET SESSION timezone TO 'UTC+3'", "UTC+3", "09:00:00-03"),
            ("SET timezone = '+02:00'", "+02:00", "10:00:00-02"),
            ("SET TIME ZONE -7", "<-07>+07", "05:00:00-07"),
            ("SET TIME ZONE INTERVAL '+05:30' HOUR TO MINUTE", "<+05:30>-05:30", "17:30:00+05:30"),
            ("SET TIME ZONE INTERVAL '90' HOUR TO MINUTE", "<+01:30>-01:30", "13:30:00+01:30"),
            ("SET TIME ZONE INTERVAL '90' MINUTE", "<+01:30>-01:30", "13:30:00+01:30"),
            ("SET TIME ZONE INTERVAL '2' HOUR", "<+02>-02", "14:00:00+02"),
            ("SET TIME ZONE 'pdt'", "PDT", "05:00:00-07"),
            ("SET TIME ZONE UTC", "UTC", "12:00:00+00"),
            *[(it, "Asia/Tokyo", "21:00:00+09") for it in ("SET TIME ZONE LOCAL", "RESET TIME ZONE", "RESET ALL")],
        ]:
            commands = ["SET TIME ZONE 1", command, "SHOW TIME ZONE", "SELECT to_timestamp(1782907200)"]
            self.assertEqual(psql(*commands, PGTZ="Asia/Tokyo"), [name, f"2026-07-01 {noon}"], command)

    def test_a_driver_is_told_of_each_change(self):
        with connect() as db:

            def zone():
                self.assertEqual(db.execute("SHOW timezone").fetchone(), (db.info.parameter_status("TimeZone"),))
                return db.info.parameter_status("TimeZone")

            db.execute("SET TIME ZONE 'Europe/Madrid'")
            with db.transaction():
                db.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'")
                self.assertEqual(zone(), "Asia/Tokyo")
                self.assertEqual(db.execute("SELECT extract(hour FROM %s)", [NOON]).fetchone(), (21,))
            self.assertEqual(zone(), "Europe/Madrid")
            with db.transaction(force_rollback=True):
                db.execute("SET TIME ZONE 'Asia/Tokyo'")
                with db.transaction(force_rollback=True):
                    db.execute("SET TIME ZONE 'Africa/Lagos'")
                self.assertEqual(zone(), "Asia/Tokyo")
            self.assertEqual(zone(), "Europe/Madrid")
            self.assertRaises(errors.InvalidParameterValue, db.execute, "SET TIME ZONE 'Mars/Olympus'")
            self.assertEqual(zone(), "Europe/Madrid")
            self.assertRaises(errors.DivisionByZero, db.execute, "SET TIME ZONE 'UTC'; SELECT 1 / 0")
            self.assertEqual(zone(), "Europe/Madrid")
            db.execute("SET TIME ZONE 'Asia/Tokyo'; SELECT 1")
            self.assertRaises(errors.DivisionByZero, db.execute, "SELECT 1 / 0")
            self.assertEqual(zone(), "Asia/Tokyo")

    def test_parameters_are_instants_or_local_times_as_they_were_sent(self):
        sql("CREATE TABLE b (at TIMESTAMPTZ, ts TIMESTAMP)")
        wall = datetime(2026, 7, 1, 14)
        with connect(options="-c TimeZone=Europe/Madrid") as db:
            for mark in ("%t", "%b"):
                for row in [(NOON, wall.replace(tzinfo=UTC)), (wall, wall)]:
                    db.execute(f"INSERT INTO b VALUES ({mark}, {mark})", row)
            db.execute("INSERT INTO b VALUES (%s, %s)", [str(wall)] * 2)
            for binary in (False, True):
                query = "SELECT DISTINCT at, ts FROM b WHERE at = %s AND at = ANY(%s) AND ts = %s AND at >= %s"
                [(at, ts)] = db.execute(query, [wall, [wall], wall, date(2026, 7, 1)], binary=binary).fetchall()
                self.assertEqual((at, at.tzinfo, ts), (NOON, MADRID, wall))
        self.assertEqual(sql("SELECT count(*) FROM b GROUP BY at, ts"), [(5,)])

        async def described_first():
            db = await asyncpg.connect(address(), server_settings={"timezone": "Europe/Madrid"})
            for zone, hour in [("Asia/Tokyo", 23), ("UTC", 14)]:
                for local in ("ts AT TIME ZONE $1", "ts AT TIME ZONE 'UTC' AT TIME ZONE $1"):
                    self.assertEqual(await db.fetchval(f"SELECT {local} FROM b", zone), wall.replace(hour=hour))
            local = await db.fetchval("SELECT timezone($1, timezone($2, ts)) FROM b WHERE at = $3", "Asia/Tokyo", "UTC", NOON)
            self.assertEqual(local, wall.replace(hour=23))
            await db.close()

        asyncio.run(described_first())

    def test_a_timestamp_drops_the_offset_of_a_parameter_in_an_ordered_select(self) -> None:
        sql("CREATE TABLE ordered (ts TIMESTAMP, s TEXT)")
        insert = "INSERT INTO ordered SELECT %s, s FROM (VALUES ('a', 1)) AS v(s, n) ORDER BY n LIMIT 1"
        with connect() as db:
            db.execute(insert, ["2026-07-01 14:00:00+02"])
        self.assertEqual(sql("SELECT extract(hour FROM ts) FROM ordered"), [(14,)])

    def test_a_timestamp_keeps_its_day_west_of_greenwich(self) -> None:
        sql("CREATE TABLE midnight (ts TIMESTAMP)")
        sql("INSERT INTO midnight VALUES ('2026-07-01 00:00')")
        with connect(options="-c TimeZone=America/New_York") as db:
            [(ts,)] = db.execute("SELECT ts FROM midnight").fetchall()
        self.assertEqual(ts.date(), date(2026, 7, 1))

    def test_other_nodes_work_in_the_zone_of_the_connection(self):
        sql("CREATE TABLE c (at TIMESTAMPTZ)")
        sql("CREATE TABLE days (day DATE, n BIGINT)")
        for part in range(4):
            sql(f"INSERT INTO c SELECT to_timestamp(1792800000 + value * 4) FROM range({part * 20_000}, {(part + 1) * 20_000})")
        query = "SELECT date_trunc('day', at) AS day, count(*) FROM c WHERE at >= '2026-10-25' GROUP BY 1 ORDER BY 1 LIMIT 2"
        outputs_before = metric("apiary_task_outputs_total")
        for zone, hours in [("Europe/Madrid", 25), ("UTC", 24), ("Europe/Madrid", 25), ("Asia/Tokyo", 24)]:
            with connect(options=f"-c timezone={zone}") as db:
                first = datetime(2026, 10, 25, tzinfo=ZoneInfo(zone))
                self.assertEqual(db.execute(query).fetchall(), [(first, hours * 900), (first + timedelta(days=1), 24 * 900)])
                self.assertIn("stages", dict(db.execute(f"EXPLAIN {query}").fetchall()))
        self.assertGreater(metric("apiary_task_outputs_total"), outputs_before)
        self.assertEqual(psql(query, PGTZ="Europe/Madrid")[1], "2026-10-26 00:00:00+01|21600")
        psql(f"INSERT INTO days {query}", PGTZ="Europe/Madrid")
        self.assertEqual(sql("SELECT * FROM days ORDER BY 1"), [("2026-10-25", 22_500), ("2026-10-26", 21_600)])
