"""A value is stored as it was sent or refused, and a cut answer is no answer, through every door."""

import contextlib
import http.client
import http.server
import io
import json
import math
import os
import re
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from datetime import UTC, date, datetime
from decimal import Decimal
from email.message import Message
from pathlib import Path
from unittest import mock

import pandas as pd
import polars as pl
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from cluster import CLUSTER, NODES, PATIENCE_SECONDS, ROOT, URLS, call, sql
from psycopg import errors

sys.dont_write_bytecode = True
sys.path.insert(0, str(ROOT / "python"))
import apiary  # noqa: E402

NOON = datetime(2026, 7, 1, 12, tzinfo=UTC)
ARROW = "application/vnd.apache.arrow.stream"
END_MARKER_BYTES = 8


def connect(node=0, **options):
    return psycopg.connect(f"postgresql://anybody@{NODES[node]['postgres']}/apiary", autocommit=True, **options)


def column(query):
    return [row[0] for row in sql(query)]


def post(table, body, content_type):
    return call(f"{URLS[0]}/v1/tables/{table}/rows", body, headers={"Content-Type": content_type})


def lines(text, node=0, **headers):
    return call(f"{URLS[node]}/api/v2/write", text.encode(), headers=headers)[0]


def arrow_stream(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


@contextlib.contextmanager
def gateway(answer, refuses=lambda headers: False, takes_put=False):
    """The address of a server that has a node answer each POST, and sends whatever bytes `answer` makes of the body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self):
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if refuses(self.headers):
                self.wfile.write(b"HTTP/1.0 403 Forbidden\r\n\r\n")
                return
            headers = {name: value for name, value in self.headers.items() if name.lower() != "accept-encoding"}
            self.wfile.write(answer(call(URLS[0] + self.path, body, headers=headers, method=self.command)[1]))

        if takes_put:
            do_PUT = do_POST

        def do_GET(self):
            self.wfile.write(b"HTTP/1.0 200 OK\r\n\r\n{}")

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def without_the_last_batch(body):
    """As a proxy passes on an answer whose node died between two batches."""
    source = pa.BufferReader(body)
    pa.ipc.open_stream(source).read_next_batch()
    assert source.tell() < len(body) - END_MARKER_BYTES
    return b"HTTP/1.0 200 OK\r\n\r\n" + body[: source.tell()]


class WithFiles(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def apiary(self, command, *arguments, url=URLS[0], stdin=b"", stdout=subprocess.PIPE):
        arguments = [CLUSTER["program"], command, "--url", url, *arguments]
        return subprocess.run(arguments, input=stdin, stdout=stdout, stderr=subprocess.PIPE, cwd=self.folder)

    def succeed(self, *arguments, **options):
        done = self.apiary(*arguments, **options)
        self.assertEqual(done.returncode, 0, done.stderr)
        return done.stdout

    def fail_with(self, complaint, *arguments, **options):
        done = self.apiary(*arguments, **options)
        self.assertNotEqual(done.returncode, 0)
        self.assertIn(complaint, done.stderr.decode())


class EveryDoor(WithFiles):
    COLUMNS = "ts TIMESTAMP, day DATE, ok BOOLEAN, tiny TINYINT, big BIGINT, light REAL, wet DOUBLE"
    COLUMNS += ", price DECIMAL(38, 18), sensor VARCHAR, raw BYTEA"
    NAMES = [declared.split()[0] for declared in COLUMNS.replace("38, ", "38,").split(", ")]
    ROWS = [
        (datetime(1969, 12, 31, 23, 59, 59, 999999, UTC), date(1, 1, 2), False, -128, -(2**63), 2.0**-149, 5e-324)
        + (Decimal("-99999999999999999999.999999999999999999"), "{a,b}", b"\0\xff"),
        (NOON, date(2026, 7, 1), True, 0, 2**53 + 1, 16777216.0, 0.1 + 0.2, Decimal("1.1"), "it's \\x00 🐝", b"\\"),
        (NOON.replace(year=9999), date(9999, 12, 31), True, 127, 2**63 - 1, -(2.0**127), 1.7976931348623157e308)
        + (Decimal("0.000000000000000001"), "1.50", b"'"),
    ]
    # A line can have no later time than this, as in InfluxDB.
    ROWS_OF_LINES = [*ROWS[:-1], (datetime(2262, 4, 11, 23, 47, 16, 854775, UTC), *ROWS[-1][1:])]

    def doors(self):
        """Each writes ROWS into the table that it is given."""
        rows, names, db = self.ROWS, self.NAMES, self.enterContext(connect())
        arrow = pa.table(dict(zip(names, zip(*rows))))

        def text(value, bytes_prefix=""):
            if isinstance(value, bytes):
                return bytes_prefix + value.hex()
            if isinstance(value, Decimal):
                return f"{value:f}"
            return str(value).lower() if isinstance(value, bool) else str(value)

        def written(value, quote, **options):
            is_bare = isinstance(value, int | float | Decimal)
            return text(value) if is_bare else quote(text(value, **options))

        def literals(row):
            return ", ".join(written(it, lambda it: "'" + it.replace("'", "''") + "'", bytes_prefix="\\x") for it in row)

        def fields(row, join):
            def quote(it):
                return json.dumps(it, ensure_ascii=False)

            return ",".join(join(name, written(value, quote)) for name, value in zip(names, row))

        def bind(mark, prepare=lambda value: value):
            statement = f"INSERT INTO {{}} VALUES ({', '.join([mark] * len(names))})"
            return lambda t: [db.execute(statement.format(t), list(map(prepare, row))) for row in rows]

        def load(t):
            pq.write_table(arrow, self.folder / f"{t}.parquet", write_page_checksum=True)
            self.succeed("load", f"{t}.parquet")

        def points(t):
            for row, status in [(rows[-1], 400), *((row, 204) for row in self.ROWS_OF_LINES)]:
                given = fields(row, "{}={}".format).split(",", 1)[1]
                micros = (row[0] - datetime(1970, 1, 1, tzinfo=UTC)) // datetime.resolution
                line = f"{t} {given} {micros}".encode()
                self.assertEqual(call(f"{URLS[0]}/api/v2/write?precision=us", line)[0], status)

        csv = "\n".join([",".join(names), *(",".join(f'"{text(it)}"' for it in row) for row in rows)])
        ndjson = "\n".join("{" + fields(row, '"{}":{}'.format) + "}" for row in rows)
        return {
            "literals": lambda t: sql(f"INSERT INTO {t} VALUES " + ", ".join(f"({literals(row)})" for row in rows)),
            "selected": lambda t: [sql(f"INSERT INTO {t} SELECT {literals(row)}") for row in rows],
            "typed": bind("%t"),
            "bits": bind("%b"),
            "untyped": bind("%t", lambda value: text(value, bytes_prefix="\\x")),
            "csv": lambda t: post(t, csv.encode(), "text/csv"),
            "ndjson": lambda t: post(t, ndjson.encode(), "application/x-ndjson"),
            "arrow": lambda t: post(t, arrow_stream(arrow), ARROW),
            "loaded": load,
            "points": points,
            "package": lambda t: apiary.Client(URLS).write(t, arrow),
            "pandas": lambda t: apiary.Client(URLS).write(t, arrow.to_pandas()),
            "polars": lambda t: apiary.Client(URLS).write(t, pl.from_arrow(arrow)),
        }

    def test_the_edges_of_every_type_go_in_by_each_door_and_come_out_by_each(self):
        db, as_text = self.enterContext(connect()), None
        for door, write in self.doors().items():
            with self.subTest(door):
                table = f"by_{door}"
                sql(f"CREATE TABLE {table} ({self.COLUMNS}) WITH (time_column = 'ts')")
                outcome, rows = write(table), self.ROWS_OF_LINES if door == "points" else self.ROWS
                query = f"SELECT * FROM {table} ORDER BY ts"
                self.succeed("sql", query, "--output", "out.parquet")
                for answer in (apiary.Client(URLS).sql(query).table, pq.read_table(self.folder / "out.parquet")):
                    self.assertEqual([tuple(row.values()) for row in answer.to_pylist()], rows, outcome)
                # A REAL is sent as its shortest text, which Python reads as a double, and a TIMESTAMP without a zone.
                for row, (ts, *rest) in zip(db.execute(query).fetchall(), rows, strict=True):
                    wanted = (ts and ts.replace(tzinfo=None), *rest)
                    self.assertEqual((*row[:5], pa.scalar(row[5], pa.float32()).as_py(), *row[6:]), wanted)
                as_text = as_text or sql(query)
                last_time = "2262-04-11T23:47:16.854775Z" if door == "points" else as_text[-1][0]
                self.assertEqual(sql(query), [*as_text[:-1], (last_time, *as_text[-1][1:])])

    def test_what_is_exported_in_any_format_is_loaded_as_it_was(self):
        sql(f"CREATE TABLE original ({self.COLUMNS})")
        self.doors()["arrow"]("original")
        sql("INSERT INTO original (tiny, wet, light, sensor, raw) VALUES (1, '-0', 'Infinity', '', '')")
        sql("INSERT INTO original (tiny, wet, light, sensor) VALUES (2, 'NaN', '-Infinity', ' \"a\",\r\nNULL ')")
        sql("INSERT INTO original (tiny) VALUES (NULL)")

        def read(table):
            return apiary.Client(URLS).sql(f"SELECT * FROM {table} ORDER BY tiny").table.to_pylist()

        for kind in ("csv", "parquet"):
            sql(f"CREATE TABLE copy_{kind} ({self.COLUMNS})")
            self.succeed("sql", "SELECT * FROM original", "--output", f"copy_{kind}.{kind}")
            self.succeed("load", f"copy_{kind}.{kind}")
            self.assertEqual(repr(read(f"copy_{kind}")), repr(read("original")))

    def test_a_number_in_a_line_keeps_its_digits_or_is_refused(self):
        sql("CREATE TABLE meters (time TIMESTAMP, light REAL, wet DOUBLE, n BIGINT, price DECIMAL(20, 2))")
        for field in ("light=16777217i", "wet=9007199254740993u", "n=1782907200123456789.5", "price=1234567890123456.789"):
            self.assertEqual(lines(f"meters {field} 1"), 400, field)
        self.assertEqual(lines("meters light=16777216i,n=1782907200123456789,price=0.10000000000000001 1"), 204)
        self.assertEqual(sql("SELECT light, n, CAST(price AS VARCHAR) FROM meters"), [(2**24, 1782907200123456789, "0.10")])

    def test_an_idempotency_key_is_heeded_by_statements_and_by_lines_without_times(self):
        def ask(statement, key):
            return call(f"{URLS[0]}/v1/sql", json.dumps({"sql": statement}).encode(), headers={"Idempotency-Key": key})[0]

        sql("CREATE TABLE keyed (x INT)")
        sendings = [(1, "keyed-a"), (1, "keyed-a"), (1, "keyed-b"), (2, "keyed-a"), (3, "")]
        self.assertEqual([ask(f"INSERT INTO keyed VALUES ({x})", key) for x, key in sendings], [200, 200, 200, 409, 400])
        self.assertEqual(column("SELECT x FROM keyed"), [1, 1])
        statuses = [lines(f"keyed1 x={x}i\nkeyed2 x={x}i\n", **{"Idempotency-Key": key}) for x, key in sendings]
        self.assertEqual(statuses, [204, 204, 204, 204, 400])
        self.assertEqual([column(f"SELECT x FROM keyed{table} ORDER BY x") for table in (1, 2)], [[1, 1, 2]] * 2)

    def test_parquet_files_that_were_joined_together_are_refused(self):
        def file(*texts):
            pq.write_table(pa.table({"s": pa.array(texts, pa.string())}), sink := io.BytesIO(), write_page_index=True)
            return sink.getvalue()

        sql("CREATE TABLE joined (s VARCHAR)")
        for body in (file("a") + file("b"), file("a") + b"\n" + file("b") + file("c"), file("a") + file()):
            self.assertEqual(post("joined", body, "application/vnd.apache.parquet")[0], 400)
        self.assertEqual(post("joined", file("PAR1PAR1"), "application/vnd.apache.parquet")[0], 200)
        self.assertEqual(column("SELECT s FROM joined"), ["PAR1PAR1"])

        sql("CREATE TABLE attached (b BYTEA)")
        pq.write_table(pa.table({"b": [file("a")] * 2}), sink := io.BytesIO(), write_page_index=True, compression="none", use_dictionary=False)
        self.assertEqual(post("attached", sink.getvalue(), "application/vnd.apache.parquet")[0], 200)

    def test_parquet_of_every_codec_and_page_version_is_taken(self):
        sql("CREATE TABLE codecs (x BIGINT, s VARCHAR)")
        rows, files = pa.table({"x": range(500), "s": [None, "a"] * 250}), []
        for codec in ("snappy", "gzip", "brotli", "lz4", "zstd"):
            pl.from_arrow(rows).write_parquet(file := io.BytesIO(), compression=codec, statistics="full")
            files.append(file)
            for version in ("1.0", "2.0"):
                options = {"compression": codec, "data_page_version": version, "row_group_size": 200}
                pq.write_table(rows, file := io.BytesIO(), write_page_checksum=True, **options)
                files.append(file)
        for file in files:
            self.assertEqual(post("codecs", file.getvalue(), "application/vnd.apache.parquet")[0], 200)
        self.assertEqual(sql("SELECT count(s), sum(x) FROM codecs"), [(250 * len(files), sum(range(500)) * len(files))])

    def test_a_parquet_page_that_fails_its_checksum_is_refused(self):
        sql("CREATE TABLE rotten (x BIGINT, s VARCHAR)")
        value = 0x1122334455
        rows = pa.table({"x": [*range(3000), value], "s": ["a"] * 3001})
        for version in ("1.0", "2.0"):
            options = {"compression": "none", "write_statistics": False, "data_page_size": 1000}
            pq.write_table(rows, file := io.BytesIO(), write_page_checksum=True, data_page_version=version, **options)
            body = bytearray(file.getvalue())
            self.assertEqual(post("rotten", bytes(body), "application/vnd.apache.parquet")[0], 200)
            body[body.index(value.to_bytes(8, "little"))] ^= 1
            self.assertEqual(post("rotten", bytes(body), "application/vnd.apache.parquet")[0], 400)
            (self.folder / "rotten.parquet").write_bytes(body)
            self.fail_with("fails its checksum", "load", "rotten.parquet")
        self.assertEqual(sql("SELECT count(*), max(x), min(x) FROM rotten WHERE x > 3000"), [(2, value, value)])

    def test_the_rows_endpoint_says_how_many_lines_it_took_for_a_title(self):
        sql("CREATE TABLE titled (a INT, b INT)")
        for title, lines in [(b"", None), (b"North field\nExported today\n", 2)]:
            self.assertEqual(json.loads(post("titled", title + b"a,b\n1,2\n", "text/csv")[1]).get("title_lines"), lines)

    def test_a_file_of_a_table_of_lines_is_loaded_without_its_hidden_column(self):
        self.assertEqual(lines("hidden v=1 100"), 204)
        pq.write_table(pa.table({"time": [NOON], "v": [2.0], "_apiary_nanos": [100]}), self.folder / "hidden.parquet")
        self.succeed("load", "hidden.parquet")
        self.assertEqual(column("SELECT v FROM hidden ORDER BY v"), [1, 2])

    def test_an_empty_query_id_is_refused(self):
        self.assertEqual(call(f"{URLS[0]}/v1/sql", b'{"sql": "SELECT 1", "query_id": ""}')[0], 400)


class Commands(WithFiles):
    def archive(self, table):
        sql(f"CREATE TABLE {table} (x INT)")
        sql(f"INSERT INTO {table} VALUES (1001), (1002)")
        return f"SELECT x FROM {table} ORDER BY x; DELETE FROM {table};"

    def test_an_export_outlasts_the_later_statements_of_its_script(self):
        self.succeed("sql", "--output", "a.csv", self.archive("exported") + "SELECT 7 AS y")
        self.assertEqual((self.folder / "a.csv").read_text(), "x\n1001\n1002\ny\n7\n")
        self.fail_with("only one answer", "sql", "--output", "a.parquet", self.archive("packed") + "SELECT 7")
        self.assertEqual(pq.read_table(self.folder / "a.parquet")["x"].to_pylist(), [1001, 1002])

    def test_a_file_that_has_grown_adds_only_its_new_rows(self) -> None:
        sql("CREATE TABLE grown_log (x INT)")
        for text in ("x\n1\n", "x\n1\n2\n"):
            (self.folder / "grown_log.csv").write_text(text)
            self.succeed("load", "grown_log.csv")
        self.assertEqual(column("SELECT x FROM grown_log ORDER BY x"), [1, 2])

    def test_a_log_is_followed_however_its_lines_end_and_its_batches_fall(self) -> None:
        for case, (suffix, ending, is_ended) in enumerate([("csv", "\n", True), ("csv", "\r\n", False), ("ndjson", "\n", False)]):
            sql(f"CREATE TABLE followed_{case} (x INT)")
            for rows in (1, 2, 9, 9, 30, 31):
                lines = ["x", *map(str, range(rows))] if suffix == "csv" else [f'{{"x": {x}}}' for x in range(rows)]
                (self.folder / f"{rows}.{suffix}").write_bytes((ending.join(lines) + ending * is_ended).encode())
                self.succeed("load", f"{rows}.{suffix}", "--table", f"followed_{case}", "--batch-size", "32B")
                self.assertEqual(column(f"SELECT x FROM followed_{case} ORDER BY x"), list(range(rows)))

    def test_an_edited_file_is_refused_unless_the_table_has_a_key(self) -> None:
        sql("CREATE TABLE edited (k INT, x INT)")
        sql("CREATE TABLE edited_by_key (k INT PRIMARY KEY, x INT)")
        (self.folder / "edited.csv").write_text("k,x\n1,1\n2,2\n")
        for table in ("edited", "edited_by_key"):
            self.succeed("load", "edited.csv", "--table", table)
        (self.folder / "edited.csv").write_text("k,x\n1,1\n2,25\n")
        for _ in range(2):
            self.fail_with("has been edited", "load", "edited.csv")
        self.succeed("load", "edited.csv", "--table", "edited_by_key")
        self.assertEqual(column("SELECT x FROM edited_by_key ORDER BY k"), [1, 25])
        self.succeed("load", "edited.csv", "--again")
        self.assertEqual(column("SELECT x FROM edited ORDER BY x"), [1, 1, 2, 25])

    def test_half_of_a_value_is_put_right_in_a_table_with_a_key(self) -> None:
        sql("CREATE TABLE halved (k INT PRIMARY KEY, x INT)")
        for text, stored in [("k,x\n1,1\n2,2", [1, 2]), ("k,x\n1,1\n2,25\n", [1, 25])]:
            (self.folder / "halved.csv").write_text(text)
            self.succeed("load", "halved.csv")
            self.assertEqual(column("SELECT x FROM halved ORDER BY k"), stored)

    def log(self, name: str, *numbers: int) -> str:
        """Writes a CSV file of these values of x, and returns its name."""
        (self.folder / name).write_text("".join(f"{line}\n" for line in ("x", *numbers)))
        return name

    def test_a_file_that_grows_again_under_one_id_is_refused_and_then_loaded_without_it(self) -> None:
        sql("CREATE TABLE regrown (x INT)")
        self.succeed("load", self.log("regrown.csv", 1))
        for _ in range(2):
            self.succeed("load", self.log("regrown.csv", 1, 2), "--id", "regrown")
        for _ in range(2):
            self.fail_with("already used", "load", self.log("regrown.csv", 1, 2, 3), "--id", "regrown")
        self.assertEqual(column("SELECT x FROM regrown ORDER BY x"), [1, 2])
        self.succeed("load", "regrown.csv")
        self.assertEqual(column("SELECT x FROM regrown ORDER BY x"), [1, 2, 3])

    def test_an_id_that_continued_a_file_is_refused_for_another_in_its_place(self) -> None:
        sql("CREATE TABLE swapped (x INT)")
        self.succeed("load", "-t", "swapped", self.log("a.csv", 1))
        load = ["load", "-t", "swapped", "--id", "swapped"]
        self.succeed(*load, self.log("a.csv", 1, 2), self.log("b.csv", 7))
        self.fail_with("already used", *load, self.log("a.csv", 7), self.log("b.csv", 1, 2))
        self.assertEqual(column("SELECT x FROM swapped ORDER BY x"), [1, 2, 7])

    def test_a_file_goes_on_from_a_shorter_one_after_the_table_was_emptied_too(self) -> None:
        sql("CREATE TABLE refilled (x INT)")
        for _ in range(2):
            sql("DELETE FROM refilled")
            self.succeed("load", "-t", "refilled", self.log("a.csv", 1), self.log("b.csv", 1, 2))
            self.assertEqual(column("SELECT x FROM refilled ORDER BY x"), [1, 2])

    def test_files_with_one_first_row_are_each_followed(self) -> None:
        sql("CREATE TABLE alike (x INT)")
        load = ["load", "-t", "alike"]
        self.fail_with("--keep-equal", *load, self.log("a.csv", 0, 1), self.log("copy.csv", 0, 1), self.log("b.csv", 0, 9))
        self.succeed(*load, "a.csv", "copy.csv", "b.csv", "--keep-equal")
        self.succeed(*load, self.log("a.csv", 0, 1, 2), self.log("b.csv", 0, 9, 10))
        self.assertEqual(column("SELECT x FROM alike ORDER BY x"), [0, 0, 1, 2, 9, 10])
        for name in ("a.csv", "copy.csv"):
            self.fail_with("has been edited", *load, self.log(name, 0, 5, 2))

    def test_a_file_goes_on_from_the_longest_of_its_copies_whatever_their_names(self) -> None:
        sql("CREATE TABLE renamed (x INT)")
        for rows, name in enumerate(("a.csv", "b.csv", "a.csv", "b.csv"), 1):
            self.succeed("load", "-t", "renamed", self.log(name, *range(rows)))
            self.assertEqual(column("SELECT x FROM renamed ORDER BY x"), list(range(rows)))
        self.fail_with("has been edited", "load", "-t", "renamed", self.log("b.csv", 0, 1, 5, 3))

    def test_a_small_parquet_file_that_has_grown_is_refused(self) -> None:
        sql("CREATE TABLE small (x BIGINT)")
        pq.write_table(pa.table({"x": [1, 2]}), self.folder / "small.parquet")
        self.succeed("load", "small.parquet")
        pq.write_table(pa.table({"x": [1, 2, 3]}), self.folder / "small.parquet")
        self.fail_with("has been edited", "load", "small.parquet")
        self.assertEqual(column("SELECT x FROM small ORDER BY x"), [1, 2])

    def test_new_rows_that_were_committed_but_not_noted_are_not_added_again(self) -> None:
        has_written = threading.Event()

        def refuses(headers: Message) -> bool:
            is_too_late = has_written.is_set()
            if re.search(r"-0-\d+$", headers.get("Idempotency-Key", "")):
                has_written.set()
            return is_too_late

        sql("CREATE TABLE unnoted (x INT)")
        self.succeed("load", self.log("unnoted.csv", 1))
        with gateway(lambda body: b"HTTP/1.0 200 OK\r\n\r\n" + body, refuses, takes_put=True) as failing:
            self.assertNotEqual(self.apiary("load", self.log("unnoted.csv", 1, 2), url=failing).returncode, 0)
        self.assertEqual(column("SELECT x FROM unnoted ORDER BY x"), [1, 2])
        self.succeed("load", self.log("unnoted.csv", 1, 2, 3))
        self.assertEqual(column("SELECT x FROM unnoted ORDER BY x"), [1, 2, 3])

    def test_no_export_is_made_under_the_name_of_a_format_that_it_does_not_have(self):
        script = self.archive("misnamed")
        for name in ("a.ndjson", "a.arrow", "a.csv.gz"):
            self.fail_with("format of that name", "sql", "--output", name, script)
        self.assertEqual(column("SELECT count(*) FROM misnamed"), [2])

    def test_a_script_stops_when_its_answer_cannot_be_written(self):
        reader, writer = os.pipe()
        os.close(reader)
        self.fail_with("not written whole", "sql", self.archive("piped"), stdout=writer)
        os.close(writer)
        self.assertEqual(column("SELECT count(*) FROM piped"), [2])

    def test_a_semicolon_in_any_comment_ends_no_statement(self):
        script = self.archive("noted").split(";")[0] + " /*! ; DELETE FROM noted */"
        self.succeed("sql", script)
        with connect() as db:
            db.execute(script)
        self.assertEqual(column("SELECT count(*) FROM noted"), [2])

    def test_times_in_seconds_are_times_in_parquet(self):
        self.succeed("sql", "--output", "t.parquet", "SELECT from_unixtime(1782907200) AS t")
        [written] = pq.read_table(self.folder / "t.parquet")["t"].to_pylist()
        self.assertEqual(written.replace(tzinfo=UTC), NOON)

    def test_an_answer_without_its_end_is_asked_for_again(self):
        with gateway(without_the_last_batch) as cutting:
            query = "SELECT value FROM range(50000)"
            self.assertEqual(self.succeed("sql", "-f", "csv", query, url=f"{cutting},{URLS[0]}").count(b"\n"), 50001)
            self.assertEqual(apiary.Client([cutting, URLS[0]]).sql(query).table.num_rows, 50000)

    def test_a_load_that_is_finished_otherwise_than_it_began_doubles_nothing(self):
        sql("CREATE TABLE june (x INT)")
        numbers, load = [f"{x}\n" for x in range(100_000, 103_000)], ["load", "--id", "june", "--table", "june"]
        (self.folder / "a.csv").write_text("x\n1\n")
        (self.folder / "b.csv").write_text("".join(["x\n", *numbers[:1500], "bad\n", *numbers[1500:]]))
        self.fail_with("line 1502", *load, "--batch-size", "8KiB", "b.csv")
        committed = column("SELECT count(*) FROM june")

        (self.folder / "b.csv").write_text("".join(["x\n", *numbers]))
        self.fail_with("nothing was sent", *load, "--batch-size", "2KiB", "b.csv")
        self.fail_with("nothing was sent", *load, "--batch-size", "8KiB", "a.csv", "b.csv")
        (self.folder / "b.csv").write_text("".join(["x\n", *numbers[::-1]]))
        self.fail_with("already used", *load, "--batch-size", "8KiB", "b.csv")
        self.assertEqual(column("SELECT count(*) FROM june"), committed)

        (self.folder / "b.csv").write_text("".join(["x\n", *numbers]))
        self.succeed(*load, "--batch-size", "8KiB", self.folder / "b.csv")
        self.assertEqual(sql("SELECT count(*), count(DISTINCT x) FROM june"), [(3000, 3000)])

    def test_a_file_that_is_edited_where_its_load_broke_off_doubles_nothing(self):
        def refuses(headers):
            is_second = headers.get("Idempotency-Key", "").endswith("-0-1")
            # Time for any later batch to overtake it.
            time.sleep(is_second)
            return is_second

        sql("CREATE TABLE july (x INT)")
        numbers, load = [f"{x}\n" for x in range(100_000, 104_000)], ["load", "july.csv", "--batch-size", "7000"]
        (self.folder / "july.csv").write_text("".join(["x\n", *numbers]))
        with gateway(lambda body: b"HTTP/1.0 200 OK\r\n\r\n" + body, refuses) as failing:
            broken = self.apiary(*load, url=failing)
        self.assertNotEqual(broken.returncode, 0)
        (self.folder / "july.csv").write_text("".join(["x\n", *numbers[:1500], *numbers[1600:]]))
        self.apiary(*load, "--id", re.search(r"--id (\w+)", broken.stderr.decode())[1])
        self.assertEqual(sql("SELECT count(*), count(DISTINCT x) FROM july"), [(3900, 3900)])

    def test_a_load_whose_rows_have_moved_to_its_next_file_doubles_nothing(self):
        sql("CREATE TABLE moved (x BIGINT)")

        def export(extension, *files):
            for name, numbers in zip("ab", files):
                path = self.folder / f"{name}.{extension}"
                if extension == "parquet":
                    pq.write_table(pa.table({"x": pa.array(numbers, pa.int64())}), path)
                else:
                    path.write_text("".join(f'{{"x":{x}}}\n' for x in numbers))
            return ["load", "-t", "moved", "--id", extension, "--batch-size", "16", f"a.{extension}", f"b.{extension}"]

        for extension, kept in [("parquet", 0), ("ndjson", 2)]:
            sql("DELETE FROM moved")
            self.succeed(*export(extension, range(4), []))
            self.succeed(*export(extension, range(4), []))
            self.fail_with("already used", *export(extension, range(kept), range(kept, 4)))
            self.assertEqual(column("SELECT x FROM moved ORDER BY x"), list(range(4)))

    def test_a_load_does_not_ignore_a_second_arrow_stream(self):
        sql("CREATE TABLE joined (x BIGINT)")
        streams = arrow_stream(pa.table({"x": [1]})) * 2
        self.fail_with("goes on after its end", "load", "-", "-t", "joined", "-f", "arrow", stdin=streams)


class Package(unittest.TestCase):
    def test_each_named_level_of_an_index_is_written(self):
        sql("CREATE TABLE levels (field INT, moisture DOUBLE)")
        frame = pd.DataFrame({"field": [7, 8], "moisture": [0.25, 0.5]})
        apiary.Client(URLS).write("levels", frame.groupby("field")[["moisture"]].rolling(1).mean())
        self.assertEqual(sql("SELECT * FROM levels ORDER BY 2"), [(7, 0.25), (8, 0.5)])

    def test_the_same_rows_have_the_same_key_however_they_lie_in_memory(self):
        sql("CREATE TABLE chunks (x DOUBLE, s VARCHAR, ok BOOLEAN)")
        values = {"x": [1.5, None, 3.0], "s": ["a", None, "c"], "ok": [True, None, False]}
        rows = pa.table(values)
        longer = pa.table({name: [it[0], *it, it[0], None] for name, it in values.items()})
        full = pa.table({"x": [1.5, 9.0, 3.0], "s": ["a", "hidden", "c"], "ok": [True, True, False]})
        masked = [it.chunk(0) for it in full.columns]
        masked = [pa.Array.from_buffers(it.type, 3, [pa.py_buffer(b"\xfd"), *it.buffers()[1:]]) for it in masked]
        for same in [
            rows,
            pa.concat_tables([rows.slice(0, 1), rows.slice(1)]),
            longer.slice(1, 3),
            pa.table(masked, names=rows.column_names),
            rows.set_column(1, "s", rows["s"].cast(pa.large_string())),
            rows.set_column(1, "s", rows["s"].dictionary_encode()),
        ]:
            self.assertEqual(apiary.Client(URLS).write("chunks", same, key="june").rows, 3)
        self.assertEqual(column("SELECT count(*) FROM chunks"), [3])

    def test_a_key_is_refused_for_half_of_its_rows_and_for_twice_as_many(self):
        sql("CREATE TABLE halved (x BIGINT)")
        farm, rows = apiary.Client(URLS), pa.table({"x": range(8)})
        with mock.patch.object(apiary._client, "PART_BYTES", 32):
            for key, first, second in [("halved", rows, rows[:4]), ("doubled", rows[:4], rows)]:
                self.assertEqual(farm.write("halved", first, key=key), farm.write("halved", first, key=key))
                self.assertRaises(apiary.Refused, farm.write, "halved", second, key=key)
        self.assertEqual(column("SELECT count(*) FROM halved"), [12])

    def test_a_time_of_day_is_kept_after_a_date(self):
        sql("CREATE TABLE mixed (ts TIMESTAMP)")
        apiary.Client(URLS).write("mixed", pd.DataFrame({"ts": [date(2026, 7, 1), None, datetime(2026, 7, 2, 12)]}))
        self.assertEqual(column("SELECT extract(hour FROM ts) FROM mixed ORDER BY ts"), [0, 12, None])

    def test_a_write_that_may_have_been_applied_is_never_called_refused(self):
        sql("CREATE TABLE doubt (x BIGINT)")
        with gateway(lambda _: b"") as losing, gateway(lambda _: b"HTTP/1.0 404 Not Found\r\n\r\n") as refusing:
            self.assertRaises(apiary.Unavailable, apiary.Client([losing, refusing]).write, "doubt", pa.table({"x": [1]}))
        self.assertEqual(column("SELECT x FROM doubt"), [1])
        with socket.socket() as closed:
            closed.bind(("127.0.0.1", 0))
            farm = apiary.Client([f"127.0.0.1:{closed.getsockname()[1]}", URLS[0]])
            self.assertRaises(apiary.Refused, farm.write, "doubt", pa.table({"y": [1]}))

    def test_an_insert_that_begins_with_a_query_is_a_write_too(self):
        sql("CREATE TABLE preceded (x BIGINT)")
        with gateway(lambda _: b"") as losing, gateway(lambda _: b"HTTP/1.0 404 Not Found\r\n\r\n") as refusing:
            farm, begun = apiary.Client([losing, refusing]), "WITH w AS (SELECT 1)\n"
            self.assertRaises(apiary.Unavailable, farm.sql, f"{begun}INSERT INTO preceded SELECT * FROM w")
            self.assertRaises(apiary.Refused, farm.sql, f"{begun}SELECT * FROM w")
        self.assertEqual(column("SELECT x FROM preceded"), [1])

    def test_an_answer_that_is_cut_among_its_headers_is_asked_for_again(self):
        sql("CREATE TABLE headers (x BIGINT)")
        with gateway(lambda _: b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n") as cutting:
            self.assertEqual(apiary.Client([cutting, URLS[0]]).write("headers", pa.table({"x": [1]})).rows, 1)
            self.assertEqual(apiary.Client([cutting, URLS[0]]).sql("SELECT x FROM headers").table.num_rows, 1)

    def test_a_connection_that_waits_for_an_answer_is_probed(self):
        probed, receive = set(), socket.socket.recv_into

        def note(link, *arguments):
            probed.add(link.getsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE))
            return receive(link, *arguments)

        with mock.patch.object(socket.socket, "recv_into", note):
            apiary.Client(URLS).sql("SELECT 1", progress=False)
        self.assertIn(1, probed)


class Postgres(unittest.TestCase):
    def setUp(self):
        self.db = self.enterContext(connect())

    def ask(self, query, *parameters):
        return [row[0] for row in self.db.execute(query, parameters or None)]

    def test_an_alias_of_random_is_drawn_once_for_having(self) -> None:
        draws = self.ask("SELECT random() AS r FROM generate_series(1, 1000) t(k) GROUP BY k HAVING r < 0.5")
        self.assertLess(max(draws), 0.5)

    def test_a_distance_beyond_1e154_is_finite(self) -> None:
        self.assertEqual(self.ask("SELECT array_distance(ARRAY[1e200], ARRAY[0e0])"), [1e200])

    def test_parameters_without_a_type_take_that_of_their_context(self):
        self.db.execute("CREATE TABLE untyped (v DOUBLE, sensor VARCHAR)")
        self.db.execute("INSERT INTO untyped SELECT unnest(%s::int[]), unnest(%s::text[])", [[9, 10, 100], list("abc")])
        self.assertEqual(self.ask("SELECT sensor FROM untyped WHERE sensor <> ALL(%s::text[])", ["a", "b"]), ["c"])
        self.assertEqual(self.ask("SELECT v FROM untyped WHERE v > ALL(%s)", "{9,10}"), [100])
        for query, wanted in [
            ("SELECT max(CASE WHEN v > 0 THEN v ELSE $1 END) FROM untyped", b"100"),
            ("SELECT v FROM untyped UNION ALL SELECT $1 ORDER BY 1 DESC", b"100"),
            ("SELECT max(coalesce(v, $1) + $1) FROM untyped", b"120"),
        ]:
            libpq = self.db.pgconn
            self.assertEqual(float(libpq.exec_params(query.encode(), [b"20"]).get_value(0, 0)), float(wanted), query)
            libpq.prepare(b"", query.encode())
            self.assertEqual(libpq.describe_prepared(b"").param_type(0), psycopg.postgres.types["float8"].oid, query)
            self.assertEqual(float(libpq.exec_prepared(b"", [b"20"]).get_value(0, 0)), float(wanted), query)

    def test_a_parameter_that_is_too_large_is_not_stored_as_infinity(self):
        self.db.execute("CREATE TABLE bright (light REAL)")
        for value in ("1e39", 1e39):
            self.assertRaises(errors.DataError, self.db.execute, "INSERT INTO bright VALUES (%s)", [value])
        self.db.execute("INSERT INTO bright VALUES (%s)", [math.inf])
        self.assertEqual(self.ask("SELECT light FROM bright"), [math.inf])

    def test_a_zero_keeps_its_sign_as_text(self):
        [zeros] = self.db.execute("SELECT -0e0, CAST(-0e0 AS REAL), 0e0").fetchall()
        self.assertEqual([math.copysign(1, zero) for zero in zeros], [-1, -1, 1])
        arrays = self.db.pgconn.exec_(b"SELECT [-0e0, NULL, 0e0, 1.5e0], [CAST(-0e0 AS REAL), CAST(0.1e0 AS REAL)]")
        self.assertEqual([arrays.get_value(0, it) for it in (0, 1)], [b"{-0,NULL,0,1.5}", b"{-0,0.1}"])

    def test_a_prepared_statement_does_not_give_values_under_each_others_names(self):
        self.db.execute("CREATE TABLE swapped (heat DOUBLE, wet DOUBLE)")
        libpq = self.db.pgconn
        libpq.prepare(b"all", b"SELECT *, heat + $1 FROM swapped")
        libpq.describe_prepared(b"all")
        self.assertEqual(libpq.exec_prepared(b"all", [b"1"]).error_message, b"")
        self.db.execute("DROP TABLE swapped; CREATE TABLE swapped (wet DOUBLE, heat DOUBLE)", prepare=False)
        self.assertIn(b"must not change result type", libpq.exec_prepared(b"all", [b"1"]).error_message)

    def test_an_oid_names_one_table_on_every_connection(self):
        oid = "SELECT oid FROM pg_class WHERE relname = 'numbered'"
        self.db.execute("CREATE TABLE earlier (x INT)")
        self.ask(oid)
        self.db.execute("CREATE TABLE numbered (own INT)")
        [first] = self.ask(oid)
        self.db.execute("DROP TABLE earlier")
        with connect(1) as other:
            columns = other.execute(f"SELECT attname FROM pg_attribute WHERE attrelid = {first}")
            self.assertEqual(columns.fetchall(), [("own",)])

    def test_a_connection_that_asked_to_be_read_only_changes_nothing(self):
        self.db.execute("CREATE TABLE guarded (x INT); INSERT INTO guarded VALUES (1)")
        for options in ("-c default_transaction_read_only=on", "--default-transaction-read-only=true"):
            with connect(options=options) as guarded:
                for write in ("DELETE FROM guarded", "RESET ALL; DROP TABLE guarded"):
                    self.assertRaises(errors.ReadOnlySqlTransaction, guarded.execute, write)
                self.assertEqual(guarded.execute("SELECT x FROM guarded").fetchall(), [(1,)])

    def test_after_a_write_is_cut_short_a_look_tells_its_outcome(self):
        self.db.execute("CREATE TABLE hasty (x INT); INSERT INTO hasty VALUES (0)")
        seen = [0]
        # Some of these limits end while the commit is on its way, however fast the machine is.
        for limit_ms in range(10, 310, 20):
            with connect(options=f"-c statement_timeout={limit_ms}") as hasty:
                with contextlib.suppress(errors.StatementCompletionUnknown, errors.QueryCanceled):
                    hasty.execute(f"INSERT INTO hasty VALUES ({limit_ms})")
                seen += self.ask(f"SELECT x FROM hasty WHERE x = {limit_ms}")
        # A node's writes are decided in order, so nothing is on its way after this one.
        self.db.execute("INSERT INTO hasty VALUES (NULL)")
        self.assertEqual(self.ask("SELECT x FROM hasty WHERE x >= 0 ORDER BY x"), seen)


class CutAnswers(unittest.TestCase):
    def test_a_csv_answer_that_fails_is_no_valid_csv(self):
        body = json.dumps({"sql": "SELECT 1 / (value - 500000) AS x FROM range(1000000)"})
        link = self.enterContext(contextlib.closing(http.client.HTTPConnection(URLS[0].removeprefix("http://"))))
        link.request("POST", "/v1/sql", body, {"Accept": "text/csv"})
        answer, text = link.getresponse(), b""
        self.assertEqual(answer.status, 200)
        with contextlib.suppress(ConnectionResetError, http.client.IncompleteRead):
            while more := answer.read1():
                text += more
        self.assertRaises(pd.errors.ParserError, pd.read_csv, io.BytesIO(text))

    def test_an_answer_in_http_1_0_ends_cleanly_only_if_it_is_whole(self):
        def ask(rows):
            body = json.dumps({"sql": f"SELECT value FROM range({rows})"})
            host, port = URLS[0].removeprefix("http://").split(":")
            link = self.enterContext(socket.create_connection((host, port), PATIENCE_SECONDS))
            head = f"POST /v1/sql HTTP/1.0\r\nHost: {host}\r\nAccept: text/csv\r\nContent-Length: {len(body)}"
            link.sendall(f"{head}\r\n\r\n{body}".encode())
            answer = http.client.HTTPResponse(link)
            answer.begin()
            self.assertEqual(answer.status, 200)
            return answer

        self.assertEqual(ask(1_000_000).read().count(b"\n"), 1_000_001)
        endless = ask(10**15)
        endless.read(1000)
        os.kill(NODES[0]["pid"], signal.SIGKILL)
        self.assertRaises(ConnectionResetError, endless.read)
