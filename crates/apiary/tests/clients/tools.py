"""The everyday jobs of pandas, Polars, ADBC, SQLAlchemy, R, JDBC, psql, Telegraf and Home Assistant, with their defaults."""

import contextlib
import json
import os
import re
import subprocess
import threading
import unittest
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import adbc_driver_postgresql.dbapi as adbc
import apiary
import pandas as pd
import polars as pl
import sqlalchemy
from influxdb_client import InfluxDBClient
from psycopg import errors

from cluster import CLUSTER, NODES, ROOT, URLS, call, eventually, sql
from forwarding import Forwarder
from postgres import NOON, PSQLS, address, connect, psql


def setUpModule() -> None:
    sql("CREATE TABLE keyed (ts TIMESTAMPTZ, sensor VARCHAR, rain DECIMAL(6, 2), PRIMARY KEY (sensor, ts))")


class Frames(unittest.TestCase):
    def test_pandas_writes_a_frame_with_its_index(self) -> None:
        times = pd.date_range("2026-07-01", periods=300, freq="min", tz="UTC")
        frame = pd.DataFrame({"ts": times, "key": "a", "v": [0.5, None, 2.0] * 100})
        for driver in ("psycopg", "psycopg2"):
            engine = sqlalchemy.create_engine(address().replace("://", f"+{driver}://"))
            frame.to_sql(driver, engine)
            found = pd.read_sql_table(driver, engine, index_col="index").sort_index()
            pd.testing.assert_frame_equal(found, frame, check_names=False, check_dtype=False)
            engine.dispose()

    def test_r_writes_a_frame_appends_to_it_and_replaces_it(self) -> None:
        host, port = NODES[0]["postgres"].split(":")
        environment = {"PGHOST": host, "PGPORT": port, "LC_ALL": "C.UTF-8"}
        for zone, hour in [("UTC", 14), ("Europe/Madrid", 12)]:
            environment |= {"TZ": zone, "PGTZ": zone}
            subprocess.run([os.environ["RSCRIPT"], "frames.R"], env=os.environ | environment, check=True)
            self.assertEqual(sql("SELECT * FROM from_r"), [(1, f"2026-07-01T{hour}:00:00Z", "2026-07-01", "Süd", 0.1, True)])
            sql("DROP TABLE from_r")

    def test_writes_return_their_rows_to_either_driver(self) -> None:
        for driver in ("psycopg", "psycopg2"):
            engine = sqlalchemy.create_engine(address().replace("://", f"+{driver}://"))
            sql(f"CREATE TABLE returned_{driver} (n INT, ts TIMESTAMPTZ, s TEXT)")
            table = sqlalchemy.Table(f"returned_{driver}", sqlalchemy.MetaData(), autoload_with=engine)
            for level in ("READ COMMITTED", "AUTOCOMMIT"):
                with engine.connect().execution_options(isolation_level=level) as db:
                    added = db.execute(table.insert().values(n=1, ts=NOON, s="é").returning(table)).all()
                    self.assertEqual(added, db.execute(table.select()).all())
                    changed = db.execute(table.update().values(n=table.c.n + 1).returning(table.c.n))
                    self.assertEqual((changed.rowcount, changed.all()), (1, [(2,)]))
                    gone = db.exec_driver_sql(f"DELETE FROM returned_{driver} RETURNING upper(s), n + 1")
                    self.assertEqual(gone.mappings().all(), [{"upper": "É", "?column?": 3}])
                    self.assertEqual(db.execute(table.delete().returning(table)).all(), [])
                    db.commit()
            engine.dispose()

    def test_polars_writes_by_adbc_and_reads_by_either_engine(self) -> None:
        frame = pl.DataFrame({"n": [1, 2], "ts": [NOON, None], "s": ["", None], "v": [0.1, None], "ok": [True, None]})
        self.assertEqual(frame.write_database("frame", address(), engine="adbc"), 2)
        for engine in ("connectorx", "adbc"):
            for rows in (0, 2):
                found = pl.read_database_uri(f"SELECT * FROM frame ORDER BY n LIMIT {rows}", address(), engine=engine)
                self.assertEqual(found.rows(), frame.rows()[:rows])
        with adbc.connect(address()) as db:
            self.assertEqual(db.adbc_get_table_schema("frame").names, frame.columns)

    def test_the_python_client_makes_a_table_from_a_frame(self) -> None:
        frame = pl.DataFrame({"ts": [NOON], "Sensor": ["a"], "day": [NOON.date()], "n": pl.Series([1], dtype=pl.UInt8)})
        swarm = apiary.Client(URLS)
        statement = swarm.create_table("made", frame, series=["Sensor"], primary_key=["Sensor", "ts"])
        self.assertIn("WITH (time_column = 'ts', series = 'Sensor')", statement)
        swarm.write("made", frame)
        self.assertEqual(swarm.sql("SELECT * FROM made").to_polars().rows(), frame.rows())
        with self.assertRaisesRegex(TypeError, "column 'x'"):
            swarm.create_table("nested", pl.DataFrame({"x": [[1]]}))


class Catalog(unittest.TestCase):
    def setUp(self) -> None:
        self.db = self.enterContext(connect())

    def test_information_schema_has_postgres_types_and_keys(self) -> None:
        columns = """SELECT ordinal_position, data_type, udt_name, numeric_scale FROM information_schema.columns
            WHERE table_name = 'keyed' AND table_catalog = current_catalog ORDER BY 1"""
        types = [("timestamp with time zone", "timestamptz", None), ("text", "text", None), ("numeric", "numeric", 2)]
        self.assertEqual(self.db.execute(columns).fetchall(), [(at, *it) for at, it in enumerate(types, 1)])
        key = """SELECT k.column_name FROM information_schema.table_constraints c
            JOIN information_schema.key_column_usage k ON c.constraint_name = k.constraint_name
            WHERE c.table_name = 'keyed' AND constraint_type = 'PRIMARY KEY' ORDER BY k.ordinal_position"""
        self.assertEqual(self.db.execute(key).fetchall(), [("sensor",), ("ts",)])
        both = "SELECT count(*) + (SELECT count(*) FROM keyed) FROM information_schema.columns WHERE table_name = %s"
        self.assertEqual(self.db.execute(both, ["keyed"]).fetchall(), [(3,)])

    def test_sqlalchemy_and_psql_see_the_primary_key(self) -> None:
        engine = sqlalchemy.create_engine(address().replace("://", "+psycopg://"))
        self.assertEqual(sqlalchemy.inspect(engine).get_pk_constraint("keyed")["constrained_columns"], ["sensor", "ts"])
        table = sqlalchemy.Table("keyed", sqlalchemy.MetaData(), autoload_with=engine)
        self.assertEqual((str(table.c.rain.type), table.indexes), ("NUMERIC(6, 2)", set()))
        engine.dispose()
        for program in PSQLS:
            described = psql(program, r"\pset format aligned", r"\d keyed")
            self.assertIn('    "keyed_pkey" PRIMARY KEY, btree (sensor, ts)', described)
            self.assertIn("public|keyed_pkey|index|apiary|keyed", psql(program, r"\di"))
            self.assertIn("public|keyed|table|||", psql(program, r"\dp"))
            self.assertEqual(psql(program, r"\df")[-1], "(0 rows)")

    def test_jdbc_describes_a_table_and_writes_a_batch(self) -> None:
        url = f"jdbc:postgresql://{NODES[0]['postgres']}/apiary"
        done = subprocess.run(["java", "-cp", os.environ["JDBC"], "Metadata.java", url], capture_output=True, text=True, check=False)
        expected = [
            "schemas pg_catalog public",
            "tables keyed",
            "columns timestamptz text numeric",
            "key sensor ts",
            "index sensor ts",
            "foreign keys",
            "functions",
            "types true",
            "batch 300",
        ]
        self.assertEqual(done.stdout.splitlines(), expected, done.stderr)

    def test_columns_without_a_name_get_that_of_postgres(self) -> None:
        for query, names in [
            ("SELECT count(*), avg(rain), avg(rain) + 1, max(ts)::date, 1, min(ts) first FROM keyed", "count avg ? max ? first"),
            ("SELECT DISTINCT upper(sensor), *, CAST(k.rain AS INT), '1'::int FROM keyed k", "upper ts sensor rain rain int4"),
            ("WITH a AS (SELECT 1 x) SELECT CASE WHEN x > 1 THEN 2 END, (SELECT max(x) FROM a), -x \"X\" FROM a", "case max X"),
            ("SELECT extract(hour FROM ts), ts AT TIME ZONE 'UTC', rank() OVER (ORDER BY ts) FROM keyed", "extract timezone rank"),
        ]:
            found = [column.name for column in self.db.execute(query).description]
            self.assertEqual(found, names.replace("?", "?column?").split())

    def test_no_lock_is_pretended(self) -> None:
        with self.assertRaises(errors.FeatureNotSupported):
            self.db.execute("SELECT pg_advisory_xact_lock(1)")


def first_rows(table: str, columns: str) -> list[tuple]:
    eventually(lambda: call(f"{URLS[0]}/v1/tables/{table}")[0] == 200)
    return eventually(lambda: sql(f'SELECT {columns} FROM "{table}"'))


class Away(BaseHTTPRequestHandler):
    def do_POST(self) -> None:
        self.send_error(503)


class Agents(unittest.TestCase):
    def start(self, *command: str | Path) -> subprocess.Popen:
        """A program that runs until the test ends."""
        process = self.enterContext(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        self.addCleanup(process.kill)
        return process

    def test_the_recipes_bring_mqtt_and_chirpstack_through_telegraf(self) -> None:
        # The node's loopback address is this cluster's own, so the port is free.
        broker, config = NODES[0]["postgres"].split(":")[0] + ":11883", Path(CLUSTER["dir"]) / "recipes.conf"
        inputs = "".join(re.findall(r"```toml\n(.*?)```", (ROOT / "docs/recipes.md").read_text(), re.DOTALL))
        inputs = inputs.replace("[agent]", '[agent]\nflush_interval = "1s"').replace("${APIARY_TOKEN}", "any")
        inputs = inputs.replace("/var/lib/telegraf/buffer", CLUSTER["dir"]).replace("http://127.0.0.1:8086", Forwarder(self).url)
        # A second output never takes a reading, as the only one does not in an outage. The first shows what Telegraf has read.
        away = self.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Away))
        threading.Thread(target=away.serve_forever, daemon=True).start()
        self.addCleanup(away.shutdown)
        config.write_text(f"""
            {inputs.replace("127.0.0.1:1883", broker)}
            [[outputs.influxdb_v2]]
            urls = ["http://127.0.0.1:{away.server_port}"]
        """)
        self.assertEqual(self.start(os.environ["MQTT"], "broker.py", broker).stdout.readline(), "ready\n")
        self.start(os.environ["TELEGRAF"], "--config", config)
        self.assertEqual(first_rows("moisture", "DISTINCT sensor, value"), [("north", 0.25)])
        uplinks = first_rows("uplinks", 'time, "deviceInfo_deviceName", "object_BatV", "object_water_SOIL"')
        self.assertEqual(uplinks, [("2026-07-01T12:00:00.500Z", "Gewächshaus 7", 3.3, 23.1)])
        self.assertEqual(sql('SELECT "object_temp_SOIL_text", object_probe_text FROM uplinks'), [("NULL", "007")])
        eventually(lambda: first_rows("rain", "count(DISTINCT sensor)") == [(1200,)])

    def send_by_telegraf(self, *flushes: str, options: str = "") -> None:
        lines, config = Path(CLUSTER["dir"]) / "lines", Path(CLUSTER["dir"]) / "telegraf.conf"
        config.write_text(f"""
            agent = {{ omit_hostname = true }}
            [[inputs.file]]
            files = ["{lines}"]
            data_format = "influx"
            [[outputs.postgresql]]
            connection = "{address()}"
            {options}
        """)
        for flush in flushes:
            lines.write_text("".join(f"{line} 1782907200000000000\n" for line in flush.splitlines()))
            done = subprocess.run([os.environ["TELEGRAF"], "--once", "--config", config], capture_output=True, text=True, check=False)
            self.assertNotIn(" E! ", done.stderr)

    def test_telegraf_keeps_readings_whose_names_no_table_can_have(self) -> None:
        flushes = r"bed.temp,my\ probe=a air\ temp=1,air_temp=2", "bed.temp,my\\ probe=b air\\ temp=3,t(max)=4\nbed_temp v=5"
        self.send_by_telegraf(*flushes)
        [(table,)] = sql("SELECT table_name FROM information_schema.tables WHERE table_name ~ '^bed_temp_[0-9a-f]{6}$'")
        self.assertEqual([set(row[1:]) - {None} for row in sql(f"SELECT * FROM {table} ORDER BY 2")], [{"a", 1, 2}, {"b", 3, 4}])
        self.assertEqual(sql("SELECT v FROM bed_temp"), [(5,)])
        self.send_by_telegraf(r"°C,my\ room=hall v=6", options="tags_as_foreign_keys = true")

    def test_fields_that_differ_only_in_case_do_not_hold_up_telegrafs_others(self) -> None:
        self.send_by_telegraf("grid mW=1")
        self.send_by_telegraf("grid mW=2,MW=3")
        self.assertEqual(sql('SELECT sum("mW") FROM grid'), [(3,)])

    def test_telegraf_keeps_fields_that_differ_only_in_case(self) -> None:
        self.send_by_telegraf("mains mW=1,MW=2", "mains MW=20", "mains mw=300,mW=10", "mains Time=4,Public=5")
        sums = [sum(filter(None, column)) for column in list(zip(*sql("FROM mains")))[1:]]
        self.assertEqual(sorted(sums), [4, 5, 11, 22, 300])
        self.send_by_telegraf("feeder,L=a,l=b v=1", "feeder,l=c v=2", options="tags_as_foreign_keys = true")
        rows = sql("SELECT v, feeder_tag.* FROM feeder JOIN feeder_tag USING (tag_id) ORDER BY v")
        self.assertEqual([row[2:] for row in rows], [("a", "b"), (None, "c")])

    def test_no_timeout_has_telegraf_send_a_stored_flush_again(self) -> None:
        sql("CREATE TABLE hurried (a INT)")
        stored = []
        for millis in range(1, 21):
            with connect() as db:
                db.execute("SET application_name = telegraf; BEGIN")
                db.execute(f"INSERT INTO hurried VALUES ({millis}); SET statement_timeout = {millis}")
                with contextlib.suppress(errors.QueryCanceled, errors.InsufficientResources):
                    db.execute("COMMIT")
                    stored.append((millis,))
        self.assertEqual(sql("SELECT a FROM hurried ORDER BY a"), stored)

    def test_telegraf_keeps_its_tags_in_a_table_of_their_own(self) -> None:
        flushes = "leaf,tree=a wet=1\nbark,tree=a dry=5", "leaf,tree=a wet=2\nleaf,tree=b,side=n wet=3"
        self.send_by_telegraf(*flushes, options="tags_as_foreign_keys = true")
        joined = sql("SELECT tree, side, wet FROM leaf JOIN leaf_tag USING (tag_id) ORDER BY wet")
        self.assertEqual(joined, [("a", None, 1), ("a", None, 2), ("b", "n", 3)])
        self.assertEqual(sql("SELECT count(*) FROM information_schema.tables WHERE table_name LIKE '%tag_temp'"), [(0,)])

    def test_the_tags_that_telegraf_has_stored_are_there_whatever_becomes_of_its_transaction(self) -> None:
        for name, application, kept in ("roots", "telegraf", 1), ("twigs", "another", 0):
            sql(f"CREATE TABLE {name} (tag_id BIGINT PRIMARY KEY)")
            with connect(autocommit=False) as db:
                db.execute(f"SET application_name = {application}")
                db.execute(f"INSERT INTO {name} VALUES (100)")
                with db.transaction():
                    db.execute(f'CREATE TEMP TABLE "staged" (LIKE "public"."{name}") ON COMMIT DROP')
                    db.execute("INSERT INTO staged VALUES (1)")
                    db.execute(f"INSERT INTO {name} SELECT * FROM staged ON CONFLICT (tag_id) DO NOTHING")
                self.assertEqual(db.execute(f"SELECT sum(tag_id) FROM {name}").fetchone(), (101,))
                db.rollback()
            self.assertEqual(sql(f"SELECT count(*) FROM {name}"), [(kept,)])

    def test_telegraf_is_told_to_try_again_if_its_table_is_replaced(self) -> None:
        sql("CREATE TABLE swapped (a INT)")
        with connect(autocommit=False) as db:
            db.execute("SET application_name = telegraf")
            db.execute("INSERT INTO swapped VALUES (1)")
            sql("CREATE OR REPLACE TABLE swapped AS SELECT * FROM swapped")
            self.assertRaises(errors.InsufficientResources, db.commit)

    def test_telegrafs_postgres_output_makes_a_table_and_adds_a_column(self) -> None:
        self.send_by_telegraf("soil,probe=a moisture=0.25", "soil,probe=b moisture=0.5,ok=true")
        rows = [("2026-07-01T12:00:00Z", "a", 0.25, None), ("2026-07-01T12:00:00Z", "b", 0.5, True)]
        self.assertEqual(sql("SELECT time, probe, moisture, ok FROM soil ORDER BY probe"), rows)

    def test_what_telegraf_has_made_under_its_lock_is_there_whatever_becomes_of_its_transaction(self) -> None:
        with connect(autocommit=False) as first, connect(autocommit=False) as second:
            for db, own in (first, "gusts"), (second, "frosts"):
                db.execute("SELECT pg_advisory_xact_lock(%s)", [5705450890675909945])
                db.execute(f"CREATE TABLE {own} (a INT)")
                db.execute(f"INSERT INTO {own} VALUES (1)")
            first.execute("CREATE TABLE common (a INT)")
            # Telegraf tries again after this error, but not after the same from its COMMIT.
            self.assertRaises(errors.DuplicateTable, second.execute, "CREATE TABLE common (b INT)")
            second.rollback()
            first.execute("ALTER TABLE gusts ADD COLUMN IF NOT EXISTS b INT")
            with first.cursor().copy("COPY gusts (b) FROM STDIN") as copy:
                copy.write_row([2])
        self.assertEqual(sql("SELECT sum(a), sum(b) FROM gusts"), [(1, 2)])
        self.assertEqual(sql("SELECT count(*) FROM frosts"), [(0,)])

    def test_home_assistant_makes_a_table_for_each_unit(self) -> None:
        # Without -I, the influxdb.py of this folder would hide the package.
        self.start(os.environ["HOME_ASSISTANT"], "-I", "home_assistant.py", Forwarder(self).url, CLUSTER["dir"])
        found = [first_rows(table, "DISTINCT entity_id, value") for table in ("degc", "percent", "w_m2")]
        self.assertEqual(found, [[("air", 3.5)], [("damp", 80)], [("sun", 400)]])

    def test_influxdbs_client_finds_the_node_healthy(self) -> None:
        self.assertEqual(json.loads(call(f"{URLS[0]}/health")[1])["status"], "pass")
        with InfluxDBClient(URLS[0]) as client, self.assertWarns(DeprecationWarning):
            self.assertEqual(client.health().status, "pass")
