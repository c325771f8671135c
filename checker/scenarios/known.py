"""Defects that earlier checks found, and limits that the documents admit in place of a fix."""
import contextlib, http.client, http.server, json, os, subprocess, tempfile, threading, time
from pathlib import Path
from .harness.cluster import APIARY, await_port, fetch, spawn
from .probes import probe_on

alone, pair = probe_on(nodes=1, spread=["auto"]), probe_on(nodes=2, spread=["auto"])


def write(s, t, x, node=0):
    return s.call(node, f"/v1/tables/{t}/rows", json.dumps({"x": x}).encode(), {"Content-Type": "application/x-ndjson", "Idempotency-Key": str(x)})[0]


def wrong(s, cases, refusable=False):
    """The statements whose values are not the expected ones."""
    def right(sql, expected):
        status, rows = s.sql(sql, node=0)
        return [v for row in rows for v in row.values()] == expected if status == 200 else refusable and status in (400, 422)
    return [sql for sql, expected in cases if not right(sql, expected)]


@pair
def a_gateways_404_is_not_an_empty_slot(s, t):
    """A query sees every acknowledged write. Behind a gateway that says "404 page not found", 674a16c answers from a stale version."""
    broken, (gateway_port, node_port) = threading.Event(), (s.cluster.port + 30, s.cluster.port + 31)

    class Gateway(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length") or 0))
            status, headers, answer = 404, [], b"404 page not found"
            if not broken.is_set():
                store = http.client.HTTPConnection(s.cluster.store_at)
                store.request(self.command, self.path, body or None, dict(self.headers))
                reply = store.getresponse()
                status, headers, answer = reply.status, reply.getheaders(), reply.read()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("connection", "transfer-encoding"):
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(answer)

        do_GET = do_PUT = do_POST = do_HEAD = do_DELETE = relay

    def count():
        with contextlib.suppress(OSError):
            return json.loads(fetch(node_port, "/v1/sql", "POST", json.dumps({"sql": f"SELECT count(*) AS n FROM {t}"}).encode(), timeout=60))[0]["n"]

    s.table(t)
    http.server.ThreadingHTTPServer.request_queue_size = 256
    with http.server.ThreadingHTTPServer(("127.0.0.1", gateway_port), Gateway) as gateway:
        gateway.handle_error = lambda *_: None
        threading.Thread(target=gateway.serve_forever, daemon=True).start()
        node = spawn([APIARY, "node", "--bucket", s.cluster.url, "--listen", f"127.0.0.1:{node_port}", "--cache-dir", s.cluster.work / "behind"],
                     s.cluster.out / "behind.log", {**s.cluster.direct, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{gateway_port}"})
        try:
            await_port(node_port)
            assert any(count() == 1 or time.sleep(0.5) for _ in range(60))
            broken.set()
            assert write(s, t, 2) == 200
            return True, count() in (2, None)
        finally:
            node.kill()
            gateway.shutdown()


@pair
def a_flipped_bit_in_the_keys_doubles_nothing(s, t):
    """A key sent again adds nothing. With one bit wrong in each run of keys, 674a16c counts resent batches twice."""
    s.sql(f"CREATE TABLE {t} (x BIGINT)")
    assert all(write(s, t, x) == 200 for x in range(105))
    time.sleep(3)
    for node in s.nodes:
        node.stop()
    runs = [path for path in (s.cluster.root / "keys" / t).rglob("*") if path.is_file()]
    assert runs, "the keys have moved"
    for run in runs:
        data = bytearray(run.read_bytes())
        data[4 * (len(data) // 88)] ^= 0x80
        with open(run, "r+b") as file:
            file.write(data)
    s.restart(0)
    all(write(s, t, x) == 200 for x in range(105))
    return 105, s.count(t, node=0)


@alone
def a_node_that_is_cut_off_says_so(s, t):
    """/healthz is 200 when the node can serve. 674a16c says so without a store."""
    with s.rule("refuse", status=500):
        time.sleep(75)
        try:
            fetch(s.nodes[0].port, "/healthz")
        except OSError:
            return "unwell", "unwell"
    return "unwell", "ok"


@alone
def a_mistyped_bucket_is_not_a_local_folder(s, t):
    """An acknowledged write survives the node. With one slash missing from its URL, 674a16c keeps writes on the board's own disk."""
    with tempfile.TemporaryDirectory() as folder:
        command = [os.path.abspath(APIARY) if os.path.exists(APIARY) else APIARY, "node", "--bucket", "s3:/jepsen/q", "--listen", f"127.0.0.1:{s.cluster.port + 30}"]
        with contextlib.suppress(subprocess.TimeoutExpired):
            subprocess.run(command, cwd=folder, env={**os.environ, **s.cluster.direct}, timeout=5, capture_output=True)
        return [], [path.name for path in Path(folder).glob("s3*")]


@alone
def a_misspelt_tag_leaves_a_declared_series_alone(s, t):
    """One stray line must not change how a declared table is kept. In 674a16c it joins the series, which rewrites the table and restarts its retention."""
    s.sql(f"CREATE TABLE {t} (time TIMESTAMP, field VARCHAR, v DOUBLE) WITH (time_column = 'time', series = 'field')", node=0)
    assert s.lines(f"{t},field=a v=1 100", node=0) == 204
    s.lines(f"{t},feild=a v=2 101", node=0)
    return True, "series = 'field'" in str(s.sql(f"SHOW CREATE TABLE {t}", node=0)[1]).replace("\\'", "'")


@alone
def ordinary_farm_sql_is_answered_rightly(s, t):
    """Where Postgres and DuckDB agree, so does Apiary. 674a16c answers each of these wrongly, or fails."""
    s.sql("CREATE TABLE events (a TIMESTAMP)", node=0)
    s.sql("INSERT INTO events VALUES ('2026-03-21 00:00:00'), ('2026-03-22 00:00:00')", node=0)
    s.sql("CREATE TABLE r (ts TIMESTAMP, s INT, ok BOOLEAN, x DOUBLE) WITH (time_column = 'ts', series = 's')", node=0)
    for start in (0, 100_000):  # 200,000 rows, 10 s apart, from 2026-03-20 00:00:00.5
        s.sql(f"INSERT INTO r SELECT to_timestamp_millis(1773964800500 + v * 10000), 1, v % 3 = 0, v FROM range({start}, {start + 100_000}) t(v)", node=0)
    assert any("rollup" in str(s.sql("EXPLAIN SELECT avg(x) FROM r", node=0)) and not s.call(0, "/v1/tables/r", method="GET")[1]["upkeep_pending"]
               or time.sleep(2) for _ in range(60))

    def last(function, values):
        rows = ", ".join(f"({k}, {v})" for k, v in enumerate(values))
        return f"SELECT {function}(v) OVER (ORDER BY k ROWS 1 PRECEDING) FROM (VALUES {rows}) t(k, v) ORDER BY k DESC LIMIT 1"

    return [], wrong(s, [
        (last("stddev", [20.5, 21.37, 21.37]), [0]),
        (last("sum", [0.7, 0.1, 0.0, 0.0]), [0]),
        (last("avg", ["CAST('NaN' AS DOUBLE)", 1.0, 2.0]), [1.5]),
        (last("avg", ["3.4e38", 1.0, 2.0]), [1.5]),
        ("SELECT round(corr(x, extract(epoch FROM ts)), 3) FROM r WHERE x < 6 GROUP BY s", [1]),
        ("SELECT extract(epoch FROM avg(ts - TIMESTAMP '2026-03-20 00:00:00')) FROM r", [999995.5]),
        ("SELECT extract(hour FROM CAST(DATE '2026-03-21' + INTERVAL '6 hours' AS TIMESTAMP))", [6]),
        ("SELECT count(*) FROM r WHERE date_trunc('day', ts AT TIME ZONE 'Europe/Madrid') = DATE '2026-03-21'", [8640]),
        ("SELECT count(*) FROM r WHERE CAST(ts AS TIMESTAMP(0)) >= (SELECT max(ts) FROM r)", [1]),  # both round half a second up
        ("SELECT count(*) FROM r WHERE CAST(ts AS TIMESTAMP(0)) <= (SELECT min(ts) FROM r)", [0]),
        ("SELECT count(DISTINCT time_bucket('1 day', v, 'Atlantic/Azores')) "
         "FROM (VALUES (TIMESTAMP '2026-10-25 00:30:00'), (TIMESTAMP '2026-10-25 12:00:00')) t(v)", [1]),
        ("SELECT extract(hour FROM TIMESTAMP '2026-01-02 06:00:00' - TIMESTAMP '2026-01-01 00:00:00')", [6]),
        ("SELECT to_char(TIMESTAMP '2026-03-21 00:00:00', 'YYYY-MM')", ["2026-03"]),
        ("SELECT avg(x) FILTER (WHERE ok IS TRUE) FROM r", [99999]),
        ("SELECT count(*) FROM r LEFT JOIN events ON ts = a AND extract(year FROM ts) = 2026", [200000]),
        ("SELECT count(ts AT TIME ZONE 'Europe/Madrid' + INTERVAL '1 day') FROM r", [200000]),
    ]) + wrong(s, [
        ("SELECT 3.5 ^ 2", [12.25]),
        ("SELECT count(*) FROM (SELECT s FROM r GROUP BY s WITH ROLLUP)", [2]),
        ("SELECT DISTINCT ON (s, s) s FROM r ORDER BY s, s, ts", [1]),
    ], refusable=True)


@alone
def documented_differences_are_not_wrong_answers(s, t):
    """docs/sql.md of 674a16c admits each of these. Postgres and DuckDB agree on the answers here."""
    return [], wrong(s, [
        ("SELECT sum(v) > 0 FROM (VALUES (9223372036854775807), (1)) t(v)", [True]),
        ("SELECT CAST(2.75 AS INT)", [3]),
        ("SELECT count(DISTINCT v) FROM (VALUES (INTERVAL '24 hours'), (INTERVAL '1 day')) t(v)", [1]),
        ("SELECT round(percentile_cont(0.3333333) WITHIN GROUP (ORDER BY v)) FROM (VALUES (0e0), (1e9)) t(v)", [333333300]),
        ("SELECT count(*) FROM (VALUES (CAST('inf' AS DOUBLE))) t(v) WHERE v - v > 0", [1]),
    ], refusable=True)


@alone
def a_misplaced_list_is_the_askers_mistake(s, t):
    """A 500 means a bug, and clients retry it. 674a16c gives it for mistyped SQL."""
    return [], [sql for sql in ("SELECT [1, 2] LIKE [1]", "SELECT list_sum([[1], [2]])", "SELECT list_sum(['a'])") if s.sql(sql, node=0)[0] == 500]
