"""InfluxDB's own Python client, writing to /api/v2/write."""

import json
import os
import re
import signal
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pandas as pd
from cluster import NODES, PATIENCE_SECONDS, URLS, sql
from influxdb_client import InfluxDBClient, Point, WriteOptions
from influxdb_client.client.write_api import SYNCHRONOUS
from influxdb_client.rest import ApiException
from urllib3.exceptions import HTTPError

NOON = datetime(2026, 7, 1, 12, tzinfo=UTC)


def connect(node=0, timeout=1000 * PATIENCE_SECONDS, **options):
    return InfluxDBClient(URLS[node], token="unused", org="farm", timeout=timeout, **options)


def write(record, node=0, precision="ns", **options):
    with connect(node, **options) as client:
        client.write_api(SYNCHRONOUS).write("sensors", record=record, write_precision=precision)


def definition(table):
    return sql(f'SHOW CREATE TABLE "{table}"')[0][-1]


def series(table):
    return re.search(r"series = '(.*?)'", definition(table))[1].split(",")


class Points(unittest.TestCase):
    def refusal(self, record, **options):
        with self.assertRaises(ApiException) as caught:
            write(record, **options)
        self.assertEqual(caught.exception.status, 400)
        self.assertEqual(caught.exception.message, json.loads(caught.exception.body)["error"]["message"])
        return caught.exception.message

    def test_a_first_point_makes_its_table_with_tags_as_the_series(self):
        point = Point("soil").tag("field", "7").tag("sensor", "a, b=c").time(NOON + timedelta(microseconds=1))
        write(point.field("moisture", 0.1).field("ticks", 2**63 - 1).field("ok", True).field("note", 'a "b"\n\\ 🐝'))
        self.assertEqual(
            sql("SELECT time, field, sensor, moisture, ticks, ok, note FROM soil"),
            [("2026-07-01T12:00:00.000001Z", "7", "a, b=c", 0.1, 2**63 - 1, True, 'a "b"\n\\ 🐝')],
        )
        self.assertIn("time_column = 'time', series = 'field,sensor'", definition("soil"))
        with connect() as client:
            self.assertTrue(client.ping())

    def test_later_tags_and_fields_add_columns(self):
        write("grow,sensor=a height=1 1000")
        write("grow,bed=2,sensor=a height=2,leaves=18446744073709551615u 2000", node=1)
        write("grow,Bed=3 HEIGHT=3i 3000")
        rows = sql("SELECT sensor, bed, height, leaves FROM grow ORDER BY time")
        self.assertEqual(rows, [("a", None, 1.0, None), ("a", "2", 2.0, 2**64 - 1), (None, "3", 3.0, None)])
        self.assertEqual(series("grow"), ["sensor", "bed"])

    def test_a_tag_may_end_in_a_space_that_does_not_break(self):
        write("pasted,bed\u00a0=2 height=1 1000")
        self.assertEqual(sql("SELECT * FROM pasted"), [("1970-01-01T00:00:00.000001Z", "2", 1.0)])

    def test_a_declared_table_keeps_its_types_and_its_series(self):
        sql("CREATE TABLE r (ts TIMESTAMP NOT NULL, field INT, x REAL) WITH (time_column = 'ts', series = 'x')")
        write("r,field=7 x=1i 1782907200", precision="s")
        self.assertEqual(sql("SELECT * FROM r"), [("2026-07-01T12:00:00Z", 7, 1.0)])
        self.assertEqual(series("r"), ["x"])
        self.assertIn('line 1, column "field"', self.refusal("r,field=north x=1 1"))

    def test_a_misspelt_tag_becomes_a_column_and_leaves_a_chosen_series_alone(self):
        sql("CREATE TABLE declared (time TIMESTAMP, sensor VARCHAR) WITH (time_column = 'time', series = 'sensor')")
        write("adopted,sensor=a x=1 1000")
        sql("ALTER TABLE adopted SET (series = 'sensor')")
        for table in ("declared", "adopted"):
            write(f"{table},senser=b x=2 2000", node=1)
            self.assertEqual(sql(f"SELECT senser FROM {table} WHERE x = 2"), [("b",)])
            self.assertEqual(series(table), ["sensor"])

    def test_each_precision_names_the_same_time(self):
        for digits, precision in enumerate(["s", "ms", "us", "ns"]):
            write(f"clock n={digits}i {1782907200 * 1000**digits}", precision=precision)
        write("clock n=4i -1")
        times = [("1969-12-31T23:59:59.999999Z", 1), ("2026-07-01T12:00:00Z", 4)]
        self.assertEqual(sql("SELECT time, count(*) FROM clock GROUP BY 1 ORDER BY 1"), times)
        self.assertIn("precision", self.refusal("clock n=1i 1782907200000000000", precision="s"))

    def test_a_refused_body_changes_no_table(self):
        write("kept x=1 1")
        before = definition("kept")
        start = "another x=1 2\n# a comment\nkept,new=tag x=2 2\n"
        self.assertIn('line 4, column "x": expected a number', self.refusal(start + 'kept x="wet" 3'))
        self.assertIn("line 4: this is not line protocol", self.refusal(start + "kept x= 3"))
        self.assertIn("given twice", self.refusal(start + "kept,x=1 x=1 3"))
        self.assertIn("given twice", self.refusal(start + "kept,time=1 x=1 3"))
        self.assertIn("64-bit float", self.refusal(start + "kept x=1e999 3"))
        self.assertIn("1024 columns", self.refusal(start + "wide " + ",".join(f"c{n}=1" for n in range(1024))))
        self.assertEqual((definition("kept"), sql("SELECT x FROM kept")), (before, [(1.0,)]))
        self.assertNotIn("another", [row[2] for row in sql("SHOW TABLES")])

    def test_awkward_names_and_lines_are_taken(self):
        write('# say x="\r\n\r\n  air.temp,probe\\ id=1 deg(c)=1i 1\r\nair.temp,probe\\ id=2 deg(c)=1.5 2\r\n')
        self.assertEqual(sql("SELECT probe_id, deg_c_ FROM air_temp ORDER BY time"), [("1", 1.0), ("2", 1.5)])

    def test_a_body_sent_again_counts_once_if_it_has_timestamps(self):
        for node, gzip in [(0, False), (1, True), (0, True)]:
            write("timed x=1 1\nuntimed x=1\ntimed x=1 1", node, enable_gzip=gzip)
        self.assertEqual(sql("SELECT count(*) FROM timed"), [(2,)])
        self.assertEqual(sql("SELECT count(*) FROM untimed WHERE time > now() - INTERVAL '1 hour'"), [(3,)])

    @unittest.skip("until lines are written by key")
    def test_a_batch_that_was_topped_up_counts_once_as_telegraf_needs(self):
        lines = [f"topped n={n}i {n}" for n in range(9)]
        for length in [3, 5, 5, 9, 3]:
            write(lines[:length], node=length % 2)
        self.assertEqual(sql("SELECT n FROM topped ORDER BY n"), [(n,) for n in range(9)])

    @unittest.skip("until lines are written by key")
    def test_a_batch_that_was_overtaken_by_a_longer_one_adds_nothing(self):
        lines = [f'overtaken,sensor=a n={n}i,x={n}.1,note="{n}" {n}' for n in range(9)]
        for length in [5, 3, 1, 9, 7, 6]:
            write(lines[:length], node=length % 2)
        self.assertEqual(sql("SELECT n FROM overtaken ORDER BY n"), [(n,) for n in range(9)])

    def test_batches_that_only_begin_alike_lose_nothing(self):
        for rest in [[1], [2, 3], [4], [2, 3]]:
            write([f"alike n={n}i 1" for n in [0, *rest]])
        self.assertEqual(sql("SELECT n FROM alike ORDER BY n"), [(n,) for n in [0, 0, 0, 1, 2, 3, 4]])

    def test_a_dropped_table_comes_back(self):
        write("phoenix x=1 1", node=1)
        sql("DROP TABLE phoenix")
        write("phoenix x=1 1", node=1)
        self.assertEqual(sql("SELECT x FROM phoenix"), [(1.0,)])

    def test_a_large_frame_goes_through_the_batching_writer(self):
        rows = 120_000
        frame = pd.DataFrame({"n": range(rows)}, pd.date_range(NOON, periods=rows, freq="s"))
        frame["sensor"] = (frame.n % 10).astype(str)
        with connect(enable_gzip=True) as client, client.write_api(WriteOptions(batch_size=50_000)) as writer:
            writer.write("b", record=frame, data_frame_measurement_name="frame", data_frame_tag_columns=["sensor"])
        totals = sql("SELECT count(*), sum(n), count(DISTINCT sensor), count(DISTINCT time) FROM frame")
        self.assertEqual(totals, [(rows, sum(range(rows)), 10, rows)])


class Races(unittest.TestCase):
    def test_every_node_makes_the_same_tables_and_adds_columns_of_its_own(self):
        def send(writer):
            for step in range(3):
                line = f",tag{writer}=x,step{step}=y all=1,own{writer}={step}i {writer * 10 + step}"
                write([table + line for table in "ab"], node=writer % len(URLS))

        writers = range(2 * len(URLS))
        with ThreadPoolExecutor(len(writers)) as pool:
            list(pool.map(send, writers))
        for table in "ab":
            own = ", ".join(f"count(own{writer})" for writer in writers)
            self.assertEqual(sql(f"SELECT count(*), {own} FROM {table}"), [(3 * len(writers), *[3] * len(writers))])
            self.assertCountEqual(series(table), [f"tag{n}" for n in writers] + [f"step{n}" for n in range(3)])

    @unittest.skip("until lines are written by key")
    def test_sendings_of_every_length_race_on_every_node(self):
        lines = [f"racing n={n}i {n}" for n in range(12)]
        with ThreadPoolExecutor(len(lines)) as pool:
            list(pool.map(lambda length: write(lines[:length], node=length % len(URLS)), range(12, 0, -1)))
        self.assertEqual(sql("SELECT n FROM racing ORDER BY n"), [(n,) for n in range(12)])


class Faults(unittest.TestCase):
    """Agents behave as Telegraf does: they soon give up waiting, and try the next node with a longer batch."""

    def agent(self, agent):
        deadline, failures, waiting, node = time.monotonic() + 3 * PATIENCE_SECONDS, 0, [], agent
        for step in range(10**6):
            if step < 25:
                waiting += [f"{table},agent={agent} step={step}i {step}" for table in ("heat", "rain")]
            if not waiting:
                return failures
            self.assertLess(time.monotonic(), deadline)
            if step == 10 and agent < 2:
                os.kill(NODES[-1 - agent]["pid"], signal.SIGKILL)
            try:
                write(waiting, node % len(URLS), timeout=60 if step % 4 == 3 else 10_000)
                waiting = []
            except (ApiException, HTTPError) as error:
                self.assertIn(getattr(error, "status", 503), (429, 503))
                failures, node = failures + 1, node + 1

    @unittest.skip("until lines are written by key")
    def test_every_point_is_there_once(self):
        with ThreadPoolExecutor(6) as pool:
            self.assertGreater(sum(pool.map(self.agent, range(6))), 0)
        expected = [(str(agent), step) for agent in range(6) for step in range(25)]
        for table in ("heat", "rain"):
            self.assertEqual(sql(f"SELECT agent, step FROM {table} ORDER BY 1, 2"), expected)
