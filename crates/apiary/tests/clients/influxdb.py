"""A real Telegraf, and lines made at random, must leave the same points in Apiary as in a real InfluxDB."""

import gzip
import http.server
import itertools
import json
import os
import random
import socket
import subprocess
import tempfile
import threading
import time
import unittest
import urllib.parse
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from cluster import URLS, call, eventually, sql

NOON = 1782907200


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return f"127.0.0.1:{listener.getsockname()[1]}"


@contextmanager
def running(*command, **options):
    with subprocess.Popen(command, **options) as process:
        try:
            yield process
        finally:
            process.kill()


@contextmanager
def serving(answer):
    """The URL of a server that gives each request to `answer`, which returns a status and a body."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_GET(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            while self.headers.get("Transfer-Encoding") == "chunked":
                size = int(self.rfile.readline(), 16)
                body += self.rfile.read(size + 2)[:size]
                if size == 0:
                    break
            status, reply = answer(self.path, self.headers, body)
            self.send_response(status)
            self.send_header("Content-Length", str(len(reply)))
            self.end_headers()
            self.wfile.write(reply)

        do_POST = do_GET

        def log_message(self, *_):
            pass

    with http.server.HTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{server.server_port}"
        finally:
            server.shutdown()


class SamePoints(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        stack = ExitStack()
        cls.addClassCleanup(stack.close)
        cls.folder, address = Path(stack.enter_context(tempfile.TemporaryDirectory())), free_address()
        (cls.folder / "influxdb.conf").write_text(f"""
            reporting-disabled = true
            bind-address = "{free_address()}"
            [meta]
            dir = "{cls.folder}/meta"
            [data]
            dir = "{cls.folder}/data"
            wal-dir = "{cls.folder}/wal"
            [monitor]
            store-enabled = false
            [http]
            bind-address = "{address}"
        """)
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        stack.enter_context(running(os.environ["INFLUXD"], "-config", cls.folder / "influxdb.conf", **quiet))
        cls.influxdb, cls.requests = f"http://{address}", 0

        def is_up():
            with suppress(OSError):
                return call(f"{cls.influxdb}/ping")[0] == 204

        eventually(is_up)
        for database in ("farm", "other"):
            cls.influxql(f"CREATE DATABASE {database}")

    @classmethod
    def influxql(cls, query, database="farm"):
        form = urllib.parse.urlencode({"q": query, "db": database, "epoch": "u"})
        return json.loads(call(f"{cls.influxdb}/query", form.encode())[1])["results"][0]

    def write_to_both(self, path, body, headers=None):
        """Returns what Apiary and InfluxDB answered. Apiary's nodes take turns."""
        self.requests += 1
        url = URLS[self.requests % len(URLS)] + path
        ours = eventually(lambda: (status := call(url, body, headers=headers)[0]) not in (429, 503) and status)
        return ours, call(self.influxdb + path, body, headers=headers)[0]

    def assert_same(self, measurement, columns, where="true", database="farm"):
        """Returns the rows."""
        (series,) = self.influxql(f"SELECT * FROM {measurement}", database)["series"]
        theirs = [tuple(dict(zip(series["columns"], row)).get(it) for it in ["time", *columns]) for row in series["values"]]
        ours = sql(f"SELECT CAST(time AS BIGINT), {', '.join(columns)} FROM {measurement} WHERE {where}")
        self.assertCountEqual(ours, theirs)
        return ours

    def run_telegraf(self, output, poll, has_answer, is_done):
        """Telegraf polls a gauge and writes to both databases. Returns the lines of each of its requests, and its log."""
        batches, statuses, log = [], set(), self.folder / "telegraf.log"

        def relay(path, headers, body):
            passed_on = {name: headers[name] for name in ("Content-Encoding", "User-Agent") if name in headers}
            statuses.add(self.write_to_both(path, body, passed_on))
            batches.append((gzip.decompress(body) if "Content-Encoding" in headers else body).decode().splitlines())
            return (204 if has_answer(len(batches)) else 500), b""

        with serving(relay) as url, serving(lambda *_: (200, poll().encode())) as gauge, log.open("w") as errors:
            (self.folder / "telegraf.conf").write_text(f"""
                [agent]
                interval = "100ms"
                flush_interval = "200ms"
                precision = "1ns"
                metric_batch_size = 25
                metric_buffer_limit = 30
                omit_hostname = true
                [[inputs.http]]
                urls = ["{gauge}"]
                data_format = "influx"
                tagexclude = ["url"]
                {output}
                urls = ["{url}"]
            """)
            with running(os.environ["TELEGRAF"], "--config", self.folder / "telegraf.conf", stderr=errors) as telegraf:
                eventually(lambda: telegraf.poll() is not None or is_done(batches))
                self.assertIsNone(telegraf.poll(), log.read_text())
        self.assertEqual({ours for ours, _ in statuses}, {204})
        return batches, log.read_text()

    def test_a_buffer_that_overflows_while_answers_are_lost(self):
        readings = iter(range(10**6))

        def poll():
            time.sleep(0.01)
            return "".join(f"rain,gauge=g{n % 2} mm=0.5 {NOON + n}000000000\n" for _, n in zip(range(3), readings))

        def begins_inside_another(batches):
            return sum(later[0] in earlier[1:] for earlier, later in itertools.pairwise(batches))

        output = '[[outputs.influxdb_v2]]\nbucket = "farm"'
        is_done = lambda batches: len(batches) >= 24 and begins_inside_another(batches) >= 3
        batches, log = self.run_telegraf(output, poll, lambda request: request % 12 < 3, is_done)
        self.assertIn("overflow", log)
        self.assertEqual(len(self.assert_same("rain", ["gauge", "mm"])), len(set(itertools.chain(*batches))))

    def test_polls_that_overlap_and_correct_each_other(self):
        polls = iter(range(4, 10**6))

        def poll():
            """The last five hours. The newest is still filling, an older one gains a field, and one line is unfit."""
            now = next(polls)
            line = lambda hour, fields: f"hourly,gauge=a {fields} {NOON + 3600 * hour}000000001\n"
            window = [line(hour, f"mm={hour % 7 / (2 if hour == now else 1)}") for hour in range(now - 4, now + 1)]
            unfit = line(now, 'mm="wet"') if now > 20 else ""
            return "".join(window) + unfit + line(now - 2, f'checked="by {now}"')

        output = '[[outputs.influxdb]]\ndatabase = "farm"\nskip_database_creation = true'
        is_done = lambda batches: sum("wet" in line for line in itertools.chain(*batches)) >= 5
        batches, _ = self.run_telegraf(output, poll, lambda _: True, is_done)
        self.assertLess(3 * len(self.assert_same("hourly", ["gauge", "mm", "checked"])), sum(map(len, batches)))

    def test_random_lines_in_two_buckets(self):
        dice = random.Random(1)

        def line(request):
            tags = [f",{name}={dice.choice('xy')}" for name in dice.sample("abc", dice.randrange(3))]
            number = dice.choice([".5", "5.", "1.e+78", "-.25", str(dice.randrange(9))])
            fields = [f"v={number}", f"n={dice.randrange(3)}i", f's="{dice.choice("pq")}"', f"ok={dice.choice('tf')}"]
            fields = dice.sample(fields, dice.randint(1, 3)) + [f"request={request}i"]
            return f"mixed{''.join(tags)} {','.join(fields)} {dice.choice([-1, 0, 1, 999, 1000, 10**12])}\n"

        for request in range(40):
            lines = [line(request) for _ in range(dice.randint(1, 12))]
            lines.insert(dice.randrange(len(lines)), dice.choice(["", "", "mixed v=\n"]))
            path = f"/write?db={'other' if request % 3 == 2 else 'farm'}"
            self.assertEqual(self.write_to_both(path, "".join(lines).encode())[0], 204)
        # InfluxDB gives microseconds that are rounded towards zero, and Apiary rounds them down.
        sql("DELETE FROM mixed WHERE time < '1970-01-01'")
        columns = ["a", "b", "c", "v", "n", "s", "ok", "request"]
        for database, where in (("farm", "_bucket IS NULL"), ("other", "_bucket = 'other'")):
            self.influxql("DELETE FROM mixed WHERE time < 0", database)
            self.assertGreater(len(self.assert_same("mixed", columns, where, database)), 30)
