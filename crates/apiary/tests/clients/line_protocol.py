"""InfluxDB's own Python client, writing to /api/v2/write."""

import json
import os
import random
import re
import signal
import subprocess
import time
import unittest
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import pandas as pd
from cluster import CLUSTER, NODES, PATIENCE_SECONDS, URLS, call, eventually, metric, sql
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


def post(body, node=0, path="/api/v2/write", **headers):
    """The status of the first answer that is final, and how many lines that calls bad."""
    request = urllib.request.Request(URLS[node] + path, body if isinstance(body, bytes) else body.encode(), headers)

    def attempt():
        try:
            with urllib.request.urlopen(request) as answer:
                return answer.status, int(answer.headers["Apiary-Rejected-Lines"])
        except urllib.error.HTTPError as refusal:
            return refusal.code not in (429, 503) and (refusal.code, None)

    return eventually(attempt)


def send(*bodies, **options):
    for turn, body in enumerate(bodies):
        assert post(body, turn % len(URLS), **options) == (204, 0), body


def columns(table):
    return [row[0] for row in sql(f"DESCRIBE {table}")]


def described(table):
    return json.loads(call(f"{URLS[0]}/v1/tables/{table}")[1])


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
        write("grow,bed=3 height=3i 3000")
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
            write(f"clock,unit={precision} n={digits}i {1782907200 * 1000**digits}", precision=precision)
        write("clock n=4i -1")
        times = [("1969-12-31T23:59:59.999999Z", 1), ("2026-07-01T12:00:00Z", 4)]
        self.assertEqual(sql("SELECT time, count(*) FROM clock GROUP BY 1 ORDER BY 1"), times)
        self.assertIn("precision", self.refusal("clock n=1i 1782907200000000000", precision="s"))

    def test_a_body_of_bad_lines_changes_no_table(self):
        write("kept x=1 1")
        before = definition("kept")
        self.assertIn('line 2, column "x": expected a number', self.refusal('# a comment\nkept,new=tag x="wet" 3'))
        self.assertIn("line 1: this is not line protocol", self.refusal("kept x= 3\nanother x=1e999 2"))
        self.assertIn("given twice", self.refusal("kept,a=1,a=2 x=1 3"))
        self.assertIn("given twice", self.refusal("kept,time=1 x=1 3"))
        self.assertIn("64-bit float", self.refusal("kept x=1e999 3"))
        self.assertIn("1024 columns", self.refusal("another " + ",".join(f"c{n}=1" for n in range(1024))))
        self.assertEqual((definition("kept"), sql("SELECT x FROM kept")), (before, [(1.0,)]))
        self.assertNotIn("another", [row[2] for row in sql("SHOW TABLES")])

    def test_awkward_names_and_lines_are_taken(self):
        write('# say x="\r\n\r\n  air.temp,probe\\ id=1 deg(c)=1i 1\r\nair.temp,probe\\ id=2 deg(c)=1.5 2\r\n')
        self.assertEqual(sql("SELECT probe_id, deg_c_ FROM air_temp ORDER BY time"), [("1", 1.0), ("2", 1.5)])

    def test_a_body_sent_again_counts_once_if_it_has_timestamps(self):
        for node, gzip in [(0, False), (1, True), (0, True)]:
            write("timed x=1 1\nuntimed x=1\ntimed x=1 1", node, enable_gzip=gzip)
        self.assertEqual(sql("SELECT count(*) FROM timed"), [(1,)])
        self.assertEqual(sql("SELECT count(*) FROM untimed WHERE time > now() - INTERVAL '1 hour'"), [(3,)])

    def test_a_batch_that_was_topped_up_counts_once_as_telegraf_needs(self):
        lines = [f"topped n={n}i {n}" for n in range(9)]
        for length in [3, 5, 5, 9, 3]:
            write(lines[:length], node=length % 2)
        self.assertEqual(sql("SELECT n FROM topped ORDER BY n"), [(n,) for n in range(9)])

    def test_a_batch_that_was_overtaken_by_a_longer_one_adds_nothing(self):
        lines = [f'overtaken,sensor=a n={n}i,x={n}.1,note="{n}" {n}' for n in range(9)]
        for length in [5, 3, 1, 9, 7, 6]:
            write(lines[:length], node=length % 2)
        self.assertEqual(sql("SELECT n FROM overtaken ORDER BY n"), [(n,) for n in range(9)])

    def test_batches_that_only_begin_alike_lose_nothing(self):
        for rest in [[1], [2, 3], [4], [2, 3]]:
            write([f"alike n={n}i {n}" for n in [0, *rest]])
        self.assertEqual(sql("SELECT n FROM alike ORDER BY n"), [(n,) for n in range(5)])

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


class Identity(unittest.TestCase):
    def test_a_primary_key_says_which_lines_are_one(self):
        sql("CREATE TABLE keyed (ts TIMESTAMP, s VARCHAR, PRIMARY KEY (s, ts)) WITH (time_column = 'ts')")
        send("keyed,s=a,fw=1 v=1,w=1 1000", "keyed,s=a,fw=2 v=2 1001")
        self.assertEqual(post("keyed v=3 1000"), (400, None))
        self.assertEqual(sql("SELECT s, fw, v, w FROM keyed"), [("a", "2", 2, 1)])

    def test_a_later_line_replaces_the_fields_that_it_has_and_leaves_the_others(self):
        send('m,s=a v=50,note="x" 1000\nm,s=b v=1 1000', "m,s=a v=5 1000", 'm,s=a w=2,note="y" 1000')
        self.assertEqual(sql("SELECT s, v, w, note FROM m ORDER BY s"), [("a", 5, 2, "y"), ("b", 1, None, None)])
        send("m,s=c v=1,w=1 1000\nm,s=c v=2,v=3 1000")
        self.assertEqual(sql("SELECT v, w FROM m WHERE s = 'c'"), [(3, 1)])

    def test_every_tag_counts_whatever_the_series_and_the_order(self):
        sql("CREATE TABLE tagged (ts TIMESTAMP, s VARCHAR) WITH (time_column = 'ts', series = 's')")
        send("tagged,s=a v=1 1", "tagged,s=a,d=1 v=2 1", "tagged,s=a,d=2 v=3 1", "tagged,d=1,s=a v=4 1", "tagged v=5 1")
        self.assertEqual(sql("SELECT s, d, v FROM tagged ORDER BY v"), [("a", None, 1), ("a", "2", 3), ("a", "1", 4), (None, None, 5)])

    def test_a_time_counts_to_the_nanosecond_in_any_precision_and_adds_no_column(self):
        send("fine v=3 1000000000\nfine v=9 1000000001", "fine v=1 1000000002", "fine v=8 1000000001")
        send("fine v=4 1", path="/api/v2/write?precision=s")
        self.assertEqual(sql("SELECT * FROM fine ORDER BY v"), [("1970-01-01T00:00:01Z", v) for v in (1, 4, 8)])
        sql("INSERT INTO fine VALUES ('2026-07-01', 0)")
        self.assertEqual(call(f"{URLS[0]}/v1/tables/fine/rows", b"time,v\n2026-07-01,0\n", headers={"Content-Type": "text/csv"})[0], 200)
        self.assertEqual(sql("SELECT count(*) FROM fine WHERE v = 0"), [(2,)])

    def test_points_keep_their_identity_through_merges_deletes_updates_and_new_columns(self):
        send(*(f'aged,s=a v={n},note="old" {n}' for n in range(40)))
        eventually(lambda: (it := described("aged"))["upkeep_pending"] == 0 and it["files"] < 10)
        sql("ALTER TABLE aged ADD COLUMN w DOUBLE")
        sql("DELETE FROM aged WHERE v = 0")
        sql("UPDATE aged SET w = v")
        send("".join(f'aged,s=a v={-n},note="new" {n}\n' for n in range(1, 40)))
        self.assertEqual(sql("SELECT v, w, note FROM aged ORDER BY w"), [(-n, n, "new") for n in range(1, 40)])

    def test_overlapping_batches_count_each_reading_once(self):
        dice, sent = random.Random(1), set()
        for _ in range(20):
            start = dice.randrange(60)
            part = dice.sample(range(start, start + 12), dice.randint(1, 12))
            send("".join(f"rain,g={n % 2} mm=1,n={n}i {n // 2}000\n" for n in part))
            sent.update(part)
        self.assertEqual(sql("SELECT n, mm FROM rain ORDER BY n"), [(n, 1) for n in sorted(sent)])

    def test_an_exact_resend_undoes_no_correction_and_puts_back_deleted_points(self):
        batch = "again v=50 1000\nagain v=7 2000\nagain w=8 2000\n"
        send(batch, "again v=5 1000")
        sql("DELETE FROM again WHERE v = 7")
        send(batch, batch)
        self.assertEqual(sql("SELECT v, w FROM again ORDER BY time"), [(5, None), (7, 8)])
        send(batch, **{"Idempotency-Key": "on purpose"})
        self.assertEqual(sql("SELECT v FROM again ORDER BY time"), [(50,), (7,)])

    def test_a_batch_that_changed_nothing_undoes_no_correction_either(self):
        send("idle v=1 1\nidle v=2 2", "idle v=1 1", "idle v=9 1", "idle v=1 1")
        self.assertEqual(sql("SELECT v FROM idle ORDER BY v"), [(2,), (9,)])

    def test_lines_without_timestamps_are_always_added_unless_a_key_says_otherwise(self):
        body = "untimed v=1\nuntimed v=1\nuntimed v=2 5\n"
        send(body, body)
        self.assertEqual(sql("SELECT v, count(*) FROM untimed GROUP BY 1 ORDER BY 1"), [(1, 4), (2, 1)])
        send(body, **{"Idempotency-Key": "k"})
        sql("DELETE FROM untimed WHERE v = 2")
        send(body, **{"Idempotency-Key": "k"})
        self.assertEqual(sql("SELECT v, count(*) FROM untimed GROUP BY 1 ORDER BY 1"), [(1, 6), (2, 1)])

    def test_a_row_that_was_no_line_matches_only_if_all_its_text_agrees(self):
        sql("CREATE TABLE older (time TIMESTAMP, s VARCHAR, note VARCHAR, v DOUBLE)")
        sql("INSERT INTO older VALUES ('1970-01-01', 'a', 'x', 1), ('1970-01-01', 'b', NULL, 2), ('1970-01-01', 'b', NULL, 2)")
        send('older,s=a note="x",v=3 0', "older,s=b v=2 0")
        self.assertEqual(sql("SELECT s, v FROM older ORDER BY v"), [("b", 2), ("b", 2), ("a", 3)])
        send('older,s=b note="y",v=4 0')
        self.assertEqual(sql("SELECT note, v FROM older WHERE s = 'b' ORDER BY v"), [(None, 2), (None, 2), ("y", 4)])

    def test_a_large_batch_is_corrected_by_another(self):
        for shift in (0, 50_000):
            send("".join(f"large,s=s{n % 100} v={shift}i,n={n}i {n}000000\n" for n in range(shift, shift + 100_000)))
        self.assertEqual(sql("SELECT v, count(*), count(DISTINCT n) FROM large GROUP BY 1 ORDER BY 1"), [(0, 50_000, 50_000), (50_000, 100_000, 100_000)])


class BadLines(unittest.TestCase):
    def kept(self, bucket):
        return sql(f"SELECT line_number, reason, line FROM apiary_rejected_lines WHERE bucket = '{bucket}' ORDER BY 1")

    def test_the_good_lines_beside_bad_ones_are_stored(self):
        send("soil v=0 0")
        bad = [b"soil v=", b'soil,new=tag v="wet" 2', b'soil s="never closed 3', b"soil,s=\xff v=1 4", b"air v=1e999", b'soil s="a\nsoil v=666 9\n",v= 5']
        body = b"".join(line + b'\nsoil v=%d,s="ok" %d\n' % (n, n) for n, line in enumerate(bad, 1))
        for node in (0, 1):
            self.assertEqual(post(body, node, "/api/v2/write?bucket=mixed"), (204, len(bad)))
        self.assertEqual(sql("SELECT v FROM soil ORDER BY v"), [(n,) for n in range(len(bad) + 1)])
        self.assertEqual(columns("soil"), ["time", "v", "s"])
        self.assertNotIn("air", [row[2] for row in sql("SHOW TABLES")])
        kept = self.kept("mixed")
        self.assertEqual([(number, line) for number, _, line in kept], [(2 * n + 1, line.decode(errors="replace")) for n, line in enumerate(bad)])
        for (_, reason, _), words in zip(kept, ["not line protocol", 'column "v": expected a number', "a quote", "UTF-8", "64-bit float", "not line protocol"]):
            self.assertIn(words, reason)

        (rows,), = sql("SELECT count(*) FROM apiary_rejected_lines")
        status = subprocess.run([CLUSTER["program"], "status", "--url", URLS[0]], capture_output=True, text=True, check=True)
        self.assertRegex(status.stdout, f"{rows:,} rejected lines")
        self.assertGreaterEqual(metric("apiary_lines_rejected_total"), len(bad))

    def test_a_bad_line_gives_no_column_its_type(self):
        body = 'typed a="text",b=1e999 1\ntyped a=1i 2\ntyped a=1.5 3\ntyped a=true 4\ntyped c=9007199254740993i 5\ntyped c=0.5 6'
        self.assertEqual(post(body), (204, 3))
        self.assertEqual(sql("SELECT a, c FROM typed ORDER BY a"), [(1, None), (1.5, None), (None, 2**53 + 1)])

    def test_a_body_with_no_good_line_is_refused_and_kept(self):
        self.assertEqual(post("broken\napiary_rejected_lines v=1 1", path="/api/v2/write?bucket=none"), (400, None))
        self.assertEqual([line for _, _, line in self.kept("none")], ["broken", "apiary_rejected_lines v=1 1"])
        self.assertEqual(post("# nothing\n"), (204, 0))

    def test_a_line_is_stored_when_it_comes_again_to_a_table_that_now_fits(self):
        sql("CREATE TABLE strict (time TIMESTAMP, v INT, w INT NOT NULL)")
        body = "strict v=1i 1\nstrict v=2i,w=2i 2"
        self.assertEqual(post(body), (204, 1))
        sql("DROP TABLE strict")
        send(body)
        self.assertEqual(sql("SELECT v FROM strict ORDER BY v"), [(1,), (2,)])

    def test_the_client_that_batches_loses_only_its_bad_point(self):
        with connect() as client, client.write_api() as writer:
            writer.write("sensors", record=[Point("batched").field("v", "wet" if n == 500 else 1.5).time(n) for n in range(1000)])
        self.assertEqual(sql("SELECT count(*) FROM batched"), [(999,)])

    def test_the_newest_are_kept_within_a_bound(self):
        self.assertEqual(post("flood v=1 1\n" + "x\n" * 200_000 + "y" * 2**21, path="/api/v2/write?bucket=flood"), (413, None))
        self.assertEqual(post("flood v=1 1\n" + "x\n" * 9_999 + "y" * 2**21, path="/api/v2/write?bucket=flood"), (204, 10_000))
        self.assertEqual(len(self.kept("flood")), 10_000)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda n: post(f"bad{n}\n" * 1000), range(104)))
        post("last")
        (rows, last), = sql("SELECT count(*), count(*) FILTER (WHERE line = 'last') FROM apiary_rejected_lines")
        self.assertTrue(1000 < rows <= 100_000 and last == 1, (rows, last))


class Names(unittest.TestCase):
    def test_the_measurements_of_home_assistant_are_taken(self):
        send("°C,entity_id=t value=3.5 1\n%,entity_id=h value=80 1\nlx,entity_id=l value=900 1\nW/m²,entity_id=r value=400 1")
        self.assertEqual([sql(f"SELECT value FROM {it}") for it in ("degc", "percent", "lx", "w_m2")], [[(3.5,)], [(80,)], [(900,)], [(400,)]])

    def test_a_number_may_begin_or_end_with_its_point(self):
        sql("CREATE TABLE exact (time TIMESTAMP, a INT, b DECIMAL(5, 2), c BIGINT)")
        send("numbers a=1.e+78,b=.5,c=5.,d=-.5e1 1\nexact a=5.,b=.5,c=1.e+3 1")
        self.assertEqual(sql("SELECT a, b, c, d FROM numbers"), [(1e78, 0.5, 5, -5)])
        self.assertEqual(sql("SELECT a, b, c FROM exact"), [(5, 0.5, 1000)])
        self.assertEqual(post("numbers a=. 2\nnumbers a=-. 3\nnumbers a=.i 4\nnumbers a=.e1 5"), (400, None))

    def test_each_spelling_of_a_key_has_its_own_column(self):
        send("power mW=1 1", "power MW=2 1", "power MW=3,mW=4,a(b=5,a)b=6,Time=7 1", "power,mW=x mW=8,MW_2=9 1")
        self.assertEqual(columns("power"), ["time", "mW", "MW_2", "a_b", "a_b_2", "Time_2", "mW_3", "MW_2_2"])
        self.assertEqual([row[1:] for row in sql('SELECT * FROM power ORDER BY "mW"')], [(4, 3, 5, 6, 7, None, None), (8, None, None, None, None, "x", 9)])

    def test_the_first_spelling_has_a_declared_column_whatever_its_case(self):
        sql("CREATE TABLE declared (time TIMESTAMP, Moisture DOUBLE)")
        send("declared Moisture=1 1", "declared moisture=2 1")
        self.assertEqual(sql("SELECT moisture, moisture_2 FROM declared"), [(1, 2)])

    def test_spellings_of_a_measurement_share_a_table_and_no_point(self):
        send("soil.temp v=1 1")
        self.assertEqual(columns("soil_temp"), ["time", "v"])
        send("soil_temp v=2 1\nsoil/temp v=3 1", "soil.temp v=4 1\nsoil_temp v=5 1")
        self.assertEqual(sql("SELECT _measurement, v FROM soil_temp ORDER BY v"), [("soil/temp", 3), (None, 4), ("soil_temp", 5)])

    def test_buckets_share_a_table_and_no_point(self):
        send("shared v=1 1", path="/api/v2/write?bucket=north")
        self.assertEqual(columns("shared"), ["time", "v"])
        send("shared v=1 1", path="/api/v2/write?bucket=south")
        send("shared v=2 1", path="/write?db=south&rp=autogen")
        send("shared v=3 1", path="/write?db=south&rp=week")
        send("shared w=4 1")
        self.assertEqual(sql("SELECT _bucket, v, w FROM shared ORDER BY v"), [(None, 1, 4), ("south", 2, None), ("south/week", 3, None)])
        tables = {it["name"]: it for it in json.loads(call(f"{URLS[0]}/v1/tables")[1])["tables"]}
        self.assertEqual(tables["shared"]["lines"], {"bucket": "north", "measurement": "shared"})

    def test_influxdb_1_has_its_own_precisions_and_errors(self):
        for precision, ticks in dict(n=3600 * 10**9, u=3600 * 10**6, ms=3_600_000, s=3600, m=60, h=1).items():
            send(f"first {precision}=1 {ticks}", path=f"/write?db=d&precision={precision}")
        self.assertEqual(sql("SELECT * FROM first"), [("1970-01-01T01:00:00Z", *[1] * 6)])
        status, body = call(f"{URLS[0]}/write?db=d", b"broken")
        self.assertEqual(status, 400)
        self.assertIn("not line protocol", json.loads(body)["error"])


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

    def test_nodes_race_to_write_the_fields_of_the_same_points(self):
        send("shared all=0 0")
        with ThreadPoolExecutor(len(URLS)) as pool:
            body = lambda node: "".join(f"shared f{node}={t}i,all={node} {t}\n" for t in range(5))
            self.assertEqual(set(pool.map(lambda node: post(body(node), node), range(len(URLS)))), {(204, 0)})
        fields = ", ".join(f"f{node}" for node in range(len(URLS)))
        self.assertEqual(sql(f"SELECT {fields} FROM shared ORDER BY 1"), [(t,) * len(URLS) for t in range(5)])
        self.assertEqual(sql('SELECT count(DISTINCT "all") FROM shared'), [(1,)])

    def test_nodes_race_to_be_the_first_with_a_spelling_and_a_bucket(self):
        def own(node):
            return post(f"spelt{'._'[node % 2]}x {['mW', 'MW'][node // 2 % 2]}={node} 1", node, f"/api/v2/write?bucket=b{node // 4}")

        with ThreadPoolExecutor(len(URLS)) as pool:
            self.assertEqual(set(pool.map(own, range(8))), {(204, 0)})
        fields = ", ".join(f'"{name}"' for name in columns("spelt_x") if name.lower().startswith("mw"))
        self.assertCountEqual(map(sorted, sql(f"SELECT {fields} FROM spelt_x")), [[0, 2], [1, 3], [4, 6], [5, 7]])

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

    def test_every_point_is_there_once(self):
        with ThreadPoolExecutor(6) as pool:
            self.assertGreater(sum(pool.map(self.agent, range(6))), 0)
        expected = [(str(agent), step) for agent in range(6) for step in range(25)]
        for table in ("heat", "rain"):
            self.assertEqual(sql(f"SELECT agent, step FROM {table} ORDER BY 1, 2"), expected)
