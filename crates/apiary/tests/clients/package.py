"""The package in python/, installed as a user would install it."""

import importlib
import os
import signal
import subprocess
import sys
import tempfile
import threading
import unittest
from contextlib import suppress
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
from cluster import ENDLESS, NODES, ROOT, URLS, eventually, metric, sql

SOURCE = ROOT / "python"
NOON = datetime(2026, 7, 1, 12, tzinfo=UTC)
SITE = tempfile.TemporaryDirectory()


def setUpModule():
    global apiary
    offline = ["--no-index", "--no-deps", "--no-build-isolation"]
    subprocess.run([sys.executable, "-m", "pip", "install", "-q", *offline, "--target", SITE.name, SOURCE], check=True)
    sys.path.insert(0, SITE.name)
    apiary = importlib.import_module("apiary")


def python(*arguments, **options):
    environment = os.environ | {"PYTHONPATH": SITE.name, "APIARY_URL": ",".join(URLS), "MPLCONFIGDIR": SITE.name}
    return subprocess.Popen([sys.executable, *arguments], env=environment, **options)


def send_signal(node, number):
    """A pause takes in the node's query worker. That of a killed node ends by itself."""
    os.kill(node["pid"], number)
    if number != signal.SIGKILL:
        for children in Path(f"/proc/{node['pid']}/task").glob("*/children"):
            # A thread or a child may have ended since it was listed.
            with suppress(FileNotFoundError, ProcessLookupError):
                for child in children.read_text().split():
                    os.kill(int(child), number)


class Calls(unittest.TestCase):
    def setUp(self):
        self.farm = apiary.Client(URLS)

    def test_rows_go_in_and_come_out_of_each_library(self):
        self.farm.sql("CREATE TABLE t (ts TIMESTAMP, n INT, s VARCHAR, x DOUBLE, d DECIMAL(4, 2))")
        rows = {"ts": [NOON] * 2, "n": [1, 2], "s": ["🐝", None], "x": [None, 0.1], "d": [Decimal("1.25"), None]}
        frames = [
            pa.table(rows),
            pa.record_batch(rows),
            pd.DataFrame(rows, index=[7, 3]).astype({"s": "category"}),
            pd.DataFrame(rows).set_index("ts"),
            pl.DataFrame(rows),
            pl.DataFrame(rows).cast({"s": pl.Categorical}),
        ]
        written = [self.farm.write("t", frame) for frame in frames]
        self.assertEqual([it.rows for it in written], [2] * len(frames))

        answer = self.farm.sql("SELECT ts, n, s, x, d FROM t GROUP BY ALL HAVING count(*) = 6 ORDER BY n")
        self.assertGreaterEqual(answer.versions["t"], written[-1].version)
        self.assertEqual(answer.to_arrow().to_pydict(), rows)
        self.assertEqual(answer.to_polars().to_dict(as_series=False), rows)
        self.assertEqual(answer.to_pandas().ts.tolist(), rows["ts"])
        self.assertEqual(list(self.farm.sql("SELECT n FROM t WHERE false").to_pandas().columns), ["n"])

    def test_a_large_write_goes_in_parts_and_a_key_makes_it_safe_to_repeat(self):
        self.farm.sql("CREATE TABLE large (n BIGINT, s VARCHAR)")
        numbers = range(300_000)
        rows = pa.table({"n": numbers, "s": pa.array((f"{n:060}" for n in numbers), pa.string_view())})
        seen = []
        first = self.farm.write("large", rows, key="júní 1", progress=seen.append)
        self.assertEqual(apiary.Client(URLS[1]).write("large", rows, key="júní 1"), first)
        self.assertEqual([it.done for it in seen], [75_000, 150_000, 225_000, 300_000])
        self.assertEqual(sql("SELECT count(*), sum(n) FROM large"), [(len(numbers), sum(numbers))])
        with self.assertRaises(apiary.Refused) as caught:
            self.farm.write("large", rows.slice(1), key="júní 1")
        self.assertEqual(caught.exception.code, "conflict")

    def test_a_stream_keeps_its_rows_when_a_table_is_made_for_it(self):
        stream = pa.table({"n": [1, 2], "s": pa.array(["a", "b"]).dictionary_encode()}).to_reader()
        self.farm.create_table("streamed", stream)
        self.farm.write("streamed", stream)
        self.assertEqual(sql("SELECT * FROM streamed ORDER BY n"), [(1, "a"), (2, "b")])

    def test_a_number_among_times_is_refused(self):
        self.farm.sql("CREATE TABLE strays (ts TIMESTAMP)")
        for time in (NOON, NOON.date()):
            for stray in (-9999, 1.5):
                frame = pd.DataFrame({"ts": [time, None, stray], "n": 1})
                for rows in (frame[["ts"]], frame.set_index("ts")[[]]):
                    with self.assertRaisesRegex(TypeError, f"column 'ts' has {stray} among"):
                        self.farm.write("strays", rows)
        self.farm.write("strays", pd.DataFrame({"ts": pd.Series([NOON, float("nan"), pd.NaT], dtype=object)}))
        self.assertEqual(sql("SELECT count(*), count(ts) FROM strays"), [(3, 1)])

    def test_an_index_may_be_named_by_a_number(self):
        frame = pd.DataFrame([[NOON.date(), 7, 0.5]], columns=[5, 0, 1]).set_index([5, 0])
        self.farm.create_table("numbered", frame)
        self.farm.write("numbered", frame)
        self.assertEqual(sql('SELECT "5", "0", "1" FROM numbered'), [("2026-07-01", 7, 0.5)])

    def test_a_level_that_is_named_by_a_number_is_kept_beside_one_without_a_name(self):
        frame = pd.DataFrame([[0.5, 7]]).groupby(1)[[0]].rolling(1).mean()
        self.farm.create_table("rolled", frame)
        self.farm.write("rolled", frame)
        self.assertEqual(sql("SELECT * FROM rolled"), [(0.5, 7)])

    def test_polars_gets_a_bare_numeric_in_38_digits(self):
        rows = "VALUES ('-1234.5', '1'), ('0.000000004903', '1e37'), (NULL, NULL)"
        query = f"SELECT x::numeric AS x, y::numeric AS y, NULL::numeric AS z FROM ({rows}) t(x, y)"
        expected = [(Decimal("-1234.5"), 1, None), (Decimal("4.903e-9"), 10**37, None), (None, None, None)]
        self.assertEqual(self.farm.sql(query).to_polars().rows(), expected)
        long = self.farm.sql(f"SELECT '{'9' * 2}.{'9' * 38}'::numeric, '1.{'6' * 38}'::numeric AS b").to_polars()
        self.assertEqual(long.rows(), [(100, Decimal(f"1.{'6' * 36}7"))])

    def test_polars_gets_bare_numerics_in_lists_and_structs(self):
        rows = "FROM (VALUES (1, '1.5'), (2, NULL), (3, '-2')) t(n, x)"
        columns = "CASE WHEN n < 3 THEN ARRAY[x::numeric] END AS a, named_struct('x', ARRAY[ARRAY[x::numeric]]) AS b"
        expected = [([1.5], {"x": [[1.5]]}), ([None], {"x": [[None]]}), (None, {"x": [[-2]]})]
        self.assertEqual(self.farm.sql(f"SELECT {columns} {rows} ORDER BY n").to_polars().rows(), expected)
        self.assertEqual(self.farm.sql(f"SELECT {columns} {rows} WHERE n > 3").to_polars().rows(), [])

    def test_a_refusal_says_why(self):
        with self.assertRaisesRegex(apiary.Refused, "nowhere does not exist") as caught:
            self.farm.sql("SELECT * FROM nowhere")
        self.assertEqual((caught.exception.status, caught.exception.code), (404, "not_found"))

    def test_progress_is_shown_and_ctrl_c_cancels(self):
        program = f"import apiary; apiary.Client().sql({ENDLESS!r}, key='endless', progress=True)"
        with python("-c", program, stderr=subprocess.PIPE) as user:
            self.assertEqual(user.stderr.read(13), b"\r0 of 1 tasks")
            user.send_signal(signal.SIGINT)
            self.assertIn(b"KeyboardInterrupt", user.stderr.read())
        eventually(lambda: metric("apiary_queries_running") == 0)

    def test_the_example_draws_its_plot(self):
        self.farm.sql("CREATE TABLE readings (ts TIMESTAMP, field INT, moisture DOUBLE) WITH (time_column = 'ts')")
        times = pd.date_range(end=datetime.now(UTC) - timedelta(hours=1), periods=2000, freq="h")
        self.farm.write("readings", pd.DataFrame({"ts": times, "field": times.hour % 8, "moisture": times.day}))
        plot = Path(SITE.name, "plot.svg")
        self.assertEqual(python(SOURCE / "examples/moisture.py", plot).wait(), 0)
        self.assertEqual(plot.read_text().count("<!-- field "), 5)

    def test_its_types_check(self):
        check = python("-m", "mypy", "--cache-dir", os.devnull, "apiary", cwd=SOURCE, stdout=sys.stderr)
        self.assertEqual(check.wait(), 0)


class Failover(unittest.TestCase):
    def test_everything_counts_once_while_nodes_freeze_and_die(self):
        farm = apiary.Client(URLS[::-1], timeout=3)
        farm.sql("CREATE TABLE t (n INT)")
        faults = {5: (NODES[-1], signal.SIGSTOP), 10: (NODES[-2], signal.SIGKILL), 15: (NODES[-1], signal.SIGCONT)}
        for n in range(20):
            if n in faults:
                # In the middle of the next call.
                threading.Timer(0.04, send_signal, faults[n]).start()
            if n % 2:
                farm.write("t", pa.table({"n": [n]}))
            else:
                farm.sql(f"INSERT INTO t VALUES ({n})")
        self.assertEqual(farm.sql("SELECT n FROM t ORDER BY n").table["n"].to_pylist(), list(range(20)))

        with self.assertRaises(apiary.Unavailable) as caught:
            apiary.Client(URLS[-2], patience=0.5).write("t", pa.table({"n": [20]}))
        for _ in range(2):
            farm.write("t", pa.table({"n": [20]}), key=caught.exception.key)
        self.assertEqual(sql("SELECT count(*) FROM t"), [(21,)])
