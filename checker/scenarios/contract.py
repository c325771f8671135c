"""Scenarios for the promises that need no random load: formats, refusals, access, starting and stopping. See probes.py for their form.

Most give ([], what is not as documented).
"""
import contextlib, gzip, http.client, json, os, re, signal, socket, subprocess, time
import psycopg
from ..census import model
from ..census.clients import ARROW, attempt, encode, sql_body
from .harness.cluster import APIARY, AWS
from .probes import holders_die, probe, probe_on

two = probe_on(nodes=2, spread=["auto"])
CSV, NDJSON = {"Content-Type": "text/csv"}, {"Content-Type": "application/x-ndjson"}
SPILLS = ("SELECT count(*) FROM (SELECT x, row_number() OVER (ORDER BY w) AS k FROM (SELECT w, repeat(md5(CAST(w AS VARCHAR)), 6) AS x FROM {})) "
          "WHERE k + length(x) > 0")


def raw(s, path, body=None, headers=None, method="POST", node=1):
    a, data = attempt(s.nodes[node], path, body, headers, method, patient=True)
    return a["status"], data


def one(s, sql, node=1, **more):
    """The values of an answer, row by row, or the status of its refusal."""
    status, data = raw(s, "/v1/sql", sql_body(sql, **more), node=node)
    return [list(row.values()) for row in json.loads(data)] if status == 200 else status


def differences(*cases):
    """Each case is (what was asked, what is documented, what came)."""
    return [], [case for case in cases if case[1] != case[2]]


def apiary(s, *args, input=None, timeout=60, **env):
    env = {**os.environ, **s.cluster.direct, "APIARY_BUCKET": s.cluster.url, "APIARY_URL": ",".join(f"127.0.0.1:{n.port}" for n in s.nodes), **env}
    return subprocess.run([APIARY, *map(str, args)], env=env, input=input, capture_output=True, text=True, timeout=timeout)


def within(seconds, test):
    end = time.time() + seconds
    while not (passed := test()) and time.time() < end:
        time.sleep(0.2)
    return bool(passed)


def tidy(s, t, batches=4):
    """Loads 100,000 rows for each batch, and waits until they are compacted and summarised."""
    s.sql(f"CREATE TABLE {t} ({model.COLUMNS}) WITH (time_column = 'ts', series = 'field,sensor')")
    for b in range(1, batches + 1):
        kind, body = encode(model.rows(b, 100_000, True), "arrow")
        assert raw(s, f"/v1/tables/{t}/rows", body, {"Content-Type": kind})[0] == 200
    assert within(120, lambda: json.loads(raw(s, f"/v1/tables/{t}", method="GET")[1])["upkeep_pending"] == 0), "never tidy"
    assert any((s.cluster.root / "summaries" / t).iterdir())


def flip_everywhere(path):
    data = bytearray(path.read_bytes())
    for at in range(10, len(data), 50):
        data[at] ^= 1
    path.write_bytes(data)


def busy(s):
    return sum(int(re.search(rb"\napiary_queries_running (\d+)", raw(s, "/metrics", method="GET", node=n.i)[1])[1]) for n in s.nodes)


# ---- the brief, and ARCHITECTURE.md

@probe_on(nodes=3, spread=["always"], flags=["--no-upkeep"])
def nodes_talk_only_to_the_store(s, t):
    s.table(t), s.sql(f"INSERT INTO {t} VALUES (2)"), s.sql(f"SELECT sum(x) FROM {t}")
    sockets, strays = subprocess.check_output(["ss", "-Htunap"], text=True).splitlines(), []
    for node in s.nodes:
        mine = [line for line in sockets if f"pid={node.process.pid}," in line]
        assert mine
        strays += [line for line in mine if not re.search(rf":({node.port}|{node.pg_port}|{s.cluster.port + 2 + node.i})\b", line)]
    return [], strays


@probe_on(nodes=10, spread=["always"], flags=["--no-upkeep"])
def six_holders_of_a_task_die(s, t):
    return holders_die(s, t, 6)


@probe_on(nodes=2, spread=["auto"], clocks=True)
def a_board_that_is_fifty_years_behind_takes_the_time_from_the_store(s, t):
    s.nodes[0].set_clock("-50y"), s.restart(0)
    assert s.lines(f"{t} v=1", node=0) == 204
    times = one(s, f"SELECT extract(epoch FROM now()) AS a, extract(epoch FROM time) AS b FROM {t}", node=0)[0]
    return [True] * 2, [abs(at - time.time()) < 5 for at in times]


# ---- http.md

@two
def answers_have_the_documented_forms(s, t):
    sql = ("SELECT CAST(NULL AS INT) AS a, '' AS b, CAST(0.1 AS DOUBLE) + CAST(0.2 AS DOUBLE) AS c, CAST('NaN' AS DOUBLE) AS d, CAST('-inf' AS DOUBLE) AS e, 9223372036854775807 AS f, "
           "CAST('12345678901234567890.123' AS DECIMAL(30, 3)) AS g, ts, DATE '2026-07-01' AS i, x'00ff' AS j FROM " + t)
    s.sql(f"CREATE TABLE {t} (ts TIMESTAMP)"), s.sql(f"INSERT INTO {t} VALUES ('2026-07-01T14:00:00.25+02:00')")
    text = {accept: raw(s, "/v1/sql", sql_body(sql), {"Accept": accept})[1] for accept in ("application/json", "text/csv")}
    return differences(
        ("json", b'[{"a":null,"b":"","c":0.30000000000000004,"d":"NaN","e":"-Infinity","f":9223372036854775807,"g":12345678901234567890.123,'
                 b'"ts":"2026-07-01T12:00:00.250Z","i":"2026-07-01","j":"00ff"}]', text["application/json"].strip()),
        ("csv", b',"",0.30000000000000004,NaN,-inf,9223372036854775807,12345678901234567890.123,2026-07-01T12:00:00.250Z,2026-07-01,00ff',
         text["text/csv"].splitlines()[1]),
        ("one name twice", ["ts", "ts_1"], list(s.sql(f"SELECT * FROM {t} a, {t} b")[1][0])),
        ("gzip", text["application/json"], gzip.decompress(raw(s, "/v1/sql", sql_body(sql), {"Accept-Encoding": "gzip"})[1])))


@two
def values_are_stored_only_if_they_fit(s, t):
    s.sql(f"CREATE TABLE {t} (k INT NOT NULL, n TINYINT, f DOUBLE, r REAL, d DECIMAL(5, 2), b BOOLEAN, v VARCHAR, ts TIMESTAMP, day DATE, y BYTEA)")
    cases = [("n", "7.0", 7), ("n", "1e2", 100), ("n", "7.5", 400), ("n", '"7"', 400), ("n", "128", 400), ("f", "NaN", "NaN"),
             ("f", '"-Infinity"', "-Infinity"), ("f", "1e999", 400), ("r", "1e39", 400), ("d", '"123.45"', 123.45), ("d", "1.234", 400),
             ("d", "1234", 400), ("b", "1", 400), ("v", "7", 400),
             ("ts", '"2026-07-01T12:00:00.1234569+01:00"', "2026-07-01T11:00:00.123456Z"), ("ts", '"9999-01-01T00:00:00"', "9999-01-01T00:00:00Z"),
             ("ts", "1782907200", 400), ("ts", '"2026-02-30T00:00:00Z"', 400), ("day", '"2026-07-01T00:00:00Z"', "2026-07-01"),
             ("day", '"2026-07-01T01:00:00Z"', 400), ("y", '"00ff"', "00ff"), ("y", '"0g"', 400), ("unknown", "1", 400), ("N", "1", 400)]
    found = []
    for k, (column, text, want) in enumerate(cases):
        status = raw(s, f"/v1/tables/{t}/rows", f'{{"k": -1}}\n{{"k": {k}, "{column}": {text}}}'.encode(), NDJSON)[0]
        found.append(((column, text), want, one(s, f"SELECT {column} FROM {t} WHERE k = {k}")[0][0] if status == 200 else status))
    status, data = raw(s, f"/v1/tables/{t}/rows", b"k,n\n-1,1\n,1", CSV)
    error = json.loads(data)["error"]
    return differences(*found, ("NOT NULL", (400, "invalid_rows", 3, "k"), (status, error["code"], error.get("line"), error.get("column"))),
                       ("whole batches", [[sum(want != 400 for *_, want in cases)]], one(s, f"SELECT count(*) FROM {t} WHERE k = -1")))


@two
def a_key_stands_for_the_inflated_body(s, t):
    s.table(t)
    first = raw(s, f"/v1/tables/{t}/rows", b"x\n2", {**CSV, "Idempotency-Key": "k"})
    again = raw(s, f"/v1/tables/{t}/rows", gzip.compress(b"x\n2"), {**CSV, "Idempotency-Key": "k", "Content-Encoding": "gzip"}, node=0)
    return (200, first, 2), (first[0], again, s.count(t))


@two
def bodies_that_are_cut_short_or_too_large_apply_nothing(s, t):
    s.sql(f"CREATE TABLE {t} ({model.COLUMNS})")
    path, arrow = f"/v1/tables/{t}/rows", encode(model.rows(1, 10, True), "arrow")[1]
    rows, zipped = b"ts,sensor\n" + b"2026-07-01T00:00:00,a\n" * 100, {**CSV, "Content-Encoding": "gzip"}
    with socket.create_connection(("127.0.0.1", s.nodes[0].port), 60) as stalled:
        stalled.sendall(f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Type: text/csv\r\nContent-Length: {len(rows) + 22}\r\n\r\n".encode() + rows)
        cases = [("no end of stream", 400, raw(s, path, arrow[:-8], {"Content-Type": ARROW})[0]),
                 ("half a gzip", 400, raw(s, path, gzip.compress(rows)[:-4], zipped)[0]),
                 ("inflates to 70 MB", 413, raw(s, path, gzip.compress(rows + rows[10:] * 32000), zipped)[0]),
                 ("a row of 9 MiB", True, raw(s, path, gzip.compress(rows + b"2026-07-01T00:00:00," + b"a" * (9 << 20)), zipped)[0] in (400, 413)),
                 ("a stalled upload", b"503", stalled.recv(100).split()[1])]
    return differences(*cases, ("rows", 0, s.count(t)))


@two
def an_answer_that_fails_midway_is_not_whole(s, t):
    sql = "SELECT value, 1 / (value - 3000000) AS x FROM range(3000001)"
    got = [attempt(s.nodes[0], "/v1/sql", sql_body(sql), {"Accept": accept})[0]["status"] for accept in ("text/csv", "application/json", ARROW)]
    done = apiary(s, "sql", "--format", "csv", "--patience", "5s", sql)
    return (False, True, ""), (200 in got, done.returncode != 0, done.stdout[:100])


@probe_on(nodes=3, spread=["always"], flags=["--no-upkeep"])
def queries_can_be_followed_cancelled_and_abandoned(s, t):
    s.sql(f"CREATE TABLE {t} (x BIGINT)")
    for _ in range(3):
        s.sql(f"INSERT INTO {t} SELECT value FROM range(100000)")
    endless, cases = f"SELECT count(*) FROM {t} a, {t} b WHERE a.x * 7 % 1001 + b.x % 1003 = 5000", []
    for id, sql in (("job", endless), ("local", "SELECT max(value % 1001) FROM range(1000000000000)")):
        asked = s.later(s.sql, sql, id, 0)
        time.sleep(3)
        state = s.call(2, f"/v1/queries/{id}", method="GET")[1]
        other = s.sql("SELECT 1", id, 2)[0] if id == "job" else 409
        s.call(2, f"/v1/queries/{id}", method="DELETE")
        status, answer = asked.result(30)
        cases.append((id, ("running", id == "local", 409, 409, "cancelled", True),
                      (state["state"], state["local"], other, status, answer["error"]["code"], within(20, lambda: not busy(s)))))
        attempt(s.nodes[0], "/v1/sql", sql_body(sql), leave=3)
        cases.append((f"{id} without an id, and its client hangs up", True, within(20, lambda: not busy(s))))
    return differences(*cases)


# ---- sql.md

@two
def what_is_not_supported_is_refused_and_changes_nothing(s, t):
    s.table(t)
    file = s.cluster.work / "leak.csv"
    refused = [f"UPDATE {t} SET x = 2 LIMIT 1", f"CREATE TEMPORARY VIEW v AS SELECT * FROM {t}", f"CREATE TEMPORARY TABLE u AS SELECT * FROM {t}", "CREATE TABLE u (x INT DEFAULT 1)",
               "CREATE TABLE u (x INT UNIQUE)", "CREATE TABLE u (x INT CHECK (x > 0))", f"TRUNCATE {t}, {t}",
               f"ALTER TABLE {t} ALTER COLUMN x SET DEFAULT 1", f"ALTER TABLE {t} RENAME TO y", f"ALTER TABLE {t} SET (retension = '1 day')", "BEGIN",
               "SET datafusion.execution.batch_size = 1", f"SELECT * FROM {t} TABLESAMPLE BERNOULLI (1)", f"COPY {t} TO '{file}'",
               f"CREATE EXTERNAL TABLE u STORED AS CSV LOCATION '{s.cluster.out}/node0.log'", f"SELECT * FROM '{s.cluster.out}/lab.jsonl'",
               f"INSERT INTO {t} VALUES (2); INSERT INTO {t} VALUES (3)", f"INSERT OVERWRITE {t} VALUES (2)", f"DELETE FROM {t} LIMIT 0",
               f"INSERT INTO {t} VALUES (1) ON CONFLICT (x) DO NOTHING", f"EXPLAIN ANALYZE DELETE FROM {t}", f"SELECT * INTO u FROM {t}",
               "SELECT " + "(" * 5000 + "1" + ")" * 5000, "SELECT " + "1 + " * 50000 + "1", " UNION ".join(["SELECT 1"] * 5000),
               "SELECT repeat('x', 2000000000)"]
    return differences(*((sql[:60], True, one(s, sql) in (400, 404, 413, 422)) for sql in refused), ("rows", [[1]], one(s, f"SELECT * FROM {t}")),
                       ("tables", [t], [x["name"] for x in s.call(0, "/v1/tables", method="GET")[1]["tables"]]), ("a file", False, file.exists()))


@two
def sql_keeps_its_documented_rules(s, t):
    s.sql(f"CREATE TABLE {t} (x INT, f DOUBLE, ts TIMESTAMP)")
    s.sql(f"INSERT INTO {t} VALUES (1, 0.0, '1500-03-02T10:00:00'), (1, -0.0, '9000-03-02T10:00:00')")
    s.sql(f"INSERT INTO {t} VALUES (1, 'NaN', '2026-10-25T00:30:00'), (NULL, 1.25, '2026-10-25T01:30:00')")
    return differences(*((sql, want, one(s, sql)) for sql, want in (
        (f"SELECT count(*) FROM (SELECT x FROM {t} INTERSECT ALL VALUES (1), (1))", [[2]]),
        (f"SELECT count(*) FROM (SELECT x FROM {t} EXCEPT ALL VALUES (1))", [[3]]),
        (f"SELECT count(*) FROM {t} WHERE f = 7 OR 2 NOT IN (SELECT x FROM {t})", [[0]]),
        (f"SELECT count(DISTINCT f), min(f) = 0, max(f) FROM {t}", [[3, True, "NaN"]]),
        (f"SELECT count(*) FROM {t} WHERE f IN (0.0, 5, 6, 7)", [[2]]),
        (f"SELECT count(*) FROM {t} WHERE TRY_CAST(f AS INT) = 1", [[1]]),
        (f"SELECT date_trunc('month', ts) FROM {t} WHERE ts < '1600-01-01' OR ts > '3000-01-01' ORDER BY 1",
         [["1500-03-01T00:00:00Z"], ["9000-03-01T00:00:00Z"]]),
        (f"SELECT count(DISTINCT time_bucket('1 hour', ts, 'Europe/London')) FROM {t} WHERE extract(year FROM ts) = 2026", [[2]]),
        ("SELECT extract(epoch FROM time_bucket('7 days', TIMESTAMP '2000-01-12 05:00:00'))", [[947462400]]),
        ("SELECT INTERVAL '25 hours' > INTERVAL '1 day', INTERVAL '1 month' < INTERVAL '31 days'", [[True, True]]),
        ("SELECT 7 / 2, CAST(2.75 AS INT)", [[3, 3]]))))


@two
def earlier_versions_can_be_read_even_after_a_drop(s, t):
    s.table(t)
    time.sleep(2)
    between = model.iso(time.time())
    time.sleep(2)
    s.sql(f"INSERT INTO {t} VALUES (2)"), s.sql(f"DELETE FROM {t} WHERE x = 1")
    deleted = one(s, f"SELECT version FROM {t}$history WHERE operation = 'DELETE'")[0][0]
    questions = [f"SELECT sum(x) FROM {t} {when}" for when in (f"VERSION AS OF {deleted}", f"VERSION AS OF {deleted - 1}", f"TIMESTAMP AS OF '{between}'")]
    before = [one(s, sql) for sql in questions]
    s.sql(f"DROP TABLE {t}"), s.restart(0)
    return [[[[2]], [[3]], [[1]]]] * 2, [before, [one(s, sql, node=0) for sql in questions]]


@probe
def of_racing_creates_one_is_applied(s, t):
    races = [[s.later(one, s, f"CREATE TABLE {t}{k} (c{n} INT)", n) for n in range(3)] for k in range(2)]
    got = [[f.result() for f in race] for race in races]
    return ([2, 2], [[[f"c{race.index([])}"]] for race in got]), \
           ([race.count(409) for race in got], [[row[:1] for row in one(s, f"DESCRIBE {t}{k}")] for k in range(2)])


# ---- line-protocol.md

@probe
def lines_make_tables_and_count_once(s, t):
    racing = [s.later(s.lines, f'{t},tag{n}=a f{n}=0.5,i=7i,u=7u,s="x",b=true {n}', n) for n in range(3)]
    statuses = [f.result() for f in racing]
    types = {row[0]: row[1] for row in one(s, f"DESCRIBE {t}")}
    body, zipped = f"{t}2 v=1 1\n{t}3 v=1 1\n{t}3 v=2 1\n", {"Content-Encoding": "gzip"}
    s.lines(body), raw(s, "/api/v2/write?precision=s", gzip.compress(body.encode()), zipped, node=2)
    kept = s.count(f"{t}3")
    s.sql(f"DELETE FROM {t}2"), s.lines(body, node=0)
    refused = s.lines(f'{t}2 v=true 5\n{t}3 v="wet" 5\n'), s.lines("".join(f"{t}m{k} v=1 1\n" for k in range(129)))
    kinds = dict(f0="Float64|DOUBLE", i="Int64|BIGINT", u="Decimal", s="Utf8|VARCHAR", b="Bool")
    return differences(("racing for new names", ([204] * 3, 3, 11), (statuses, s.count(t), len(types))), ("same series and time", 1, kept),
                       ("types", [1] * 5, [len(re.findall(p, types[c], re.I)) for c, p in kinds.items()]),
                       ("refusals", (400, 413), refused), ("resent or refused lines", (1, 404), (s.count(f"{t}2"), s.count(f"{t}m0"))))


# ---- summaries.md, upkeep.md, cache.md, collection.md, readers.md

@two
def summaries_give_the_answers_of_the_rows(s, t):
    tidy(s, t)
    s.sql(f"INSERT INTO {t} (ts, field, sensor, w) VALUES ('2026-12-01', 3, 's1', 5)")
    questions = [f"SELECT field, count(*), sum(w), min(w), max(w), round(stddev(w) / 1e3), min(ts), max(ts) FROM {t} GROUP BY 1 ORDER BY 1",
                 f"SELECT date_trunc('day', ts AT TIME ZONE 'Europe/London'), sum(w) FILTER (WHERE field = 3) FROM {t} GROUP BY 1 ORDER BY 1",
                 f"SELECT count(DISTINCT sensor), sum(CASE WHEN field = 3 THEN w ELSE 0 END) FROM {t} "
                 "WHERE ts >= '2026-10-14 03:17:01' AND ts < '2026-10-30 11:11:11'",
                 f"SELECT DISTINCT ON (field) field, ts FROM {t} ORDER BY field, ts DESC",
                 f"SELECT count(*) FROM {t} WHERE ts > (SELECT max(ts) FROM {t}) - INTERVAL '40 days'",
                 f"SELECT value FROM range(10) WHERE value NOT IN (SELECT field FROM {t}) ORDER BY 1"]
    assert "rollup" in str(one(s, "EXPLAIN " + questions[0]))
    want = [one(s, sql, summaries=False) for sql in questions]
    assert all(isinstance(rows, list) for rows in want), want
    cases = [("sound", want, [one(s, sql) for sql in questions])]
    for spoil in (flip_everywhere, os.unlink):
        for node in s.nodes:
            node.stop()
        for path in [p for folder in ("summaries", "packs") for p in (s.cluster.root / folder).glob("*/*")]:
            spoil(path)
        named = "summaries/" in str(said := apiary(s, "check"))  # before the questions, since a node that misses a summary writes it again
        print("   ", spoil.__name__, said.stdout[:600])
        s.restart(0, "--no-upkeep")
        cases += [(spoil.__name__, want, [one(s, sql, node=0) for sql in questions]), ("check names it", True, named)]
    return differences(*cases)


@two
def summaries_change_neither_an_answer_nor_a_success(s, t):
    """The cases of issue 15."""
    s.sql(f"CREATE TABLE {t} (ts TIMESTAMP NOT NULL, field INT, ok BOOLEAN, x DOUBLE) WITH (time_column = 'ts', series = 'field')")
    s.sql("CREATE TABLE events (a TIMESTAMP)"), s.sql("INSERT INTO events VALUES ('2026-10-12')")
    for k in range(4):
        s.sql(f"INSERT INTO {t} SELECT to_timestamp_micros(({model.T0} + value) * 1000000 + 500000), {k}, value % 3 = 0, value % 7 FROM range(100000)")
    assert within(120, lambda: "rollup" in str(one(s, f"EXPLAIN SELECT field, avg(x) FROM {t} GROUP BY 1")))
    return differences(*((sql, one(s, sql, summaries=False), one(s, sql)) for sql in (
        f"SELECT count(*) FROM {t} WHERE CAST(ts AS TIMESTAMP(0)) >= (SELECT max(ts) FROM {t})", f"SELECT sum(x) FILTER (WHERE ok IS TRUE) FROM {t}",
        f"SELECT count(*) FROM {t} LEFT JOIN events ON ts = a AND extract(year FROM ts) = 2026")))


@two
def a_damaged_data_file_is_an_error_that_names_it(s, t):
    s.table(t)
    (path,), cases = (s.cluster.root / "tables" / t / "data").iterdir(), []
    good = path.read_bytes()
    for spoil in (flip_everywhere, os.unlink):
        spoil(path), s.restart(1)
        (status, answer), checked = s.sql(f"SELECT x + 0 FROM {t}"), apiary(s, "check")
        cases.append((spoil.__name__, (True,) * 4,
                      (status >= 500, path.name in str(answer), checked.returncode != 0, path.name in checked.stdout + checked.stderr)))
    path.write_bytes(good)
    return differences(*cases, ("a good copy", [[1]], one(s, f"SELECT x + 0 FROM {t}")))


@two
def the_cache_can_be_deleted_at_any_time(s, t):
    tidy(s, t, 12)
    sql = f"SELECT sum(w), sum(i) FROM {t} WHERE w % 7 = 3"
    want = one(s, sql)
    time.sleep(1), s.nodes[1].wipe()
    return (want, [[1_200_000]]), (one(s, sql), one(s, SPILLS.format(t)))


@probe_on(nodes=2, spread=["never"], cards=True)
def a_node_starts_without_a_disk_that_is_stalled(s, t):
    s.table(t)
    node = s.nodes[0]
    assert node.card, "this needs FUSE and a mount namespace"
    node.stop(), node.card.send_signal(signal.SIGSTOP), node.start()
    return (True, [[1]]), (node.await_health(20), one(s, f"SELECT x FROM {t}", node=0))


@two
def retention_goes_by_the_time_of_the_commit(s, t):
    s.sql(f"CREATE TABLE {t} (ts TIMESTAMP) WITH (time_column = 'ts', retention = '16 seconds')")
    s.sql(f"INSERT INTO {t} VALUES ('1970-01-01'), ('2200-01-01')")
    time.sleep(13)
    return (2, True), (s.count(t), within(100, lambda: one(s, f"SELECT count(*) FROM {t}") == [[0]]))


@two
def a_query_keeps_its_files_beyond_the_history(s, t):
    s.sql(f"CREATE TABLE {t} (x BIGINT) WITH (history = '5 seconds')")
    for _ in range(8):
        s.sql(f"INSERT INTO {t} SELECT CAST(random() * 1e15 AS BIGINT) FROM range(1000000)")
    slow = s.later(lambda: attempt(s.nodes[0], "/v1/sql", sql_body(f"SELECT x FROM {t}"), {"Accept": "text/csv"}, dawdle=30))
    time.sleep(2)
    s.sql(f"DELETE FROM {t}")
    a, data = slow.result()
    return (200, 8_000_001, True), (a["status"], (data or b"").count(b"\n"), within(120, lambda: not any((s.cluster.root / "tables" / t / "data").glob("*"))))


@probe_on(nodes=3, spread=["always"])
def old_leases_tickets_and_jobs_are_deleted(s, t):
    s.cluster.sweep = "5s"
    first = set(s.cluster.root.glob("nodes/*"))
    for node in s.nodes:
        node.stop(signal.SIGTERM), s.restart(node.i)
    s.table(t, "WITH (history = '5 seconds')"), s.sql(f"INSERT INTO {t} VALUES (2)"), s.sql(f"SELECT sum(x) FROM {t}", t)
    assert first and any(s.cluster.root.glob("jobs/*/job"))

    def left():
        return [name for folder in (*first, s.cluster.root / "jobs", s.cluster.root / "lanes") for _, _, names in os.walk(folder) for name in names]
    within(120, lambda: not left())
    return [], left()


@two
def other_engines_read_but_cannot_write(s, t):
    import deltalake, pyarrow as pa
    s.table(t)
    folder, wrote = str(s.cluster.root / "tables" / t), False
    with contextlib.suppress(deltalake.exceptions.DeltaError):
        deltalake.write_deltalake(folder, pa.table({"x": pa.array([2], pa.int32())}), mode="append")
        wrote = True
    files = len(deltalake.DeltaTable(folder).file_uris())
    s.sql(f"DROP TABLE {t}")
    return (False, 1, 0), (wrote, files, len(deltalake.DeltaTable(folder).file_uris()))


@two
def check_writes_nothing(s, t):
    s.table(t)
    s.nodes[0].stop(), time.sleep(0.5)  # the check takes its port of the proxy
    with s.rule("count", "^(PUT|POST|DELETE)", nodes=[0], once=True) as trap:
        done = apiary(s, "check", "--orphans", AWS_ENDPOINT_URL=f"http://127.0.0.1:{s.cluster.port + 2}")
        return (0, None), (done.returncode, s.cluster.await_hit(trap, 0))


# ---- postgres.md

def sqlstate(connection, *statements):
    try:
        for sql in statements:
            connection.execute(sql)
    except psycopg.Error as e:
        return e.sqlstate


@two
def postgres_keeps_its_documented_rules(s, t):
    s.sql(f"CREATE TABLE {t} (x INT NOT NULL)")
    with s.postgres() as c:
        cases = [(statements, want, sqlstate(c, *statements)) for *statements, want in (
            ("SELEC", "42601"), (f"SELECT y FROM {t}", "42703"), ("SELECT nothing()", "42883"), ("SELECT * FROM u", "42P01"),
            (f"CREATE TABLE {t} (x INT)", "42P07"),
            ("SELECT 1 / 0", "22012"), ("SELECT 'x'::int", "22P02"), (f"INSERT INTO {t} VALUES (NULL)", "23502"), (f"TRUNCATE {t}, {t}", "0A000"),
            ("BEGIN ISOLATION LEVEL SERIALIZABLE", "0A000"), ("ROLLBACK", None), ("BEGIN", f"INSERT INTO {t} VALUES (1)", "ROLLBACK", None),
            (f"INSERT INTO {t} VALUES (2); SELECT 1 / 0", "22012"), ("BEGIN", f"INSERT INTO {t} VALUES (1), (2)", "COMMIT", None),
            ("SET statement_timeout = 500", "SELECT max(value % 1001) FROM range(1000000000000)", "57014"))]
        text = "it's \\ a '); DROP TABLE t; --"
        cases.append(("a parameter", (text, 3), c.execute(f"SELECT %s::text, sum(x) FROM {t} WHERE x = ANY(%s)", (text, [1, 2])).fetchone()))
    return differences(*cases, ("work left", True, within(10, lambda: not busy(s))))


# ---- access.md

def token(s, name, scope):
    return max(apiary(s, "token", "create", name, "--scope", scope).stdout.split(), key=len)


def allowed(s, token, sql, node=1):
    return raw(s, "/v1/sql", sql_body(sql), {"Authorization": f"Bearer {token}"}, node=node)[0]


@probe
def tokens_allow_only_their_scope_and_end_within_a_minute(s, t):
    s.table(t)
    s.nodes[0].stop(), os.environ.update(RUST_LOG="trace"), s.nodes[0].start(), os.environ.pop("RUST_LOG"), s.nodes[0].await_health()
    tokens = {scope: token(s, scope, scope) for scope in ("read", "write", "admin")}
    needs = {"SELECT 1": 0, f"INSERT INTO {t} VALUES (2)": 1, f"DELETE FROM {t} WHERE x = 2": 2, f"ALTER TABLE {t} ADD COLUMN y INT": 2,
             "CREATE TABLE u (x INT)": 2, "DROP TABLE u": 2}
    assert within(60, lambda: all(one(s, "SELECT 1", node=n) == 401 for n in range(3))), "the first token does not shut the swarm"
    cases = [((scope, sql), 200 if rank >= need else 403, allowed(s, tokens[scope], sql, 0))
             for sql, need in needs.items() for rank, scope in enumerate(tokens)]
    cases += [(path, 403, raw(s, path, body, {**CSV, "Authorization": f"Bearer {tokens['read']}"})[0])
              for path, body in ((f"/v1/tables/{t}/rows", b"x\n1"), ("/api/v2/write", b"u v=1"))]
    cases += [(path, 401, raw(s, path, method="GET")[0]) for path in ("/metrics", "/v1/nodes", "/v1/tables", f"/v1/tables/{t}", "/v1/bill", "/v1/queries/q")]
    cases.append(("a new token", [200] * 3, [allowed(s, new, "SELECT 1", n) for new in [token(s, "new", "read")] for n in range(3)]))
    with psycopg.connect(host="127.0.0.1", port=s.nodes[0].pg_port, dbname="apiary", user="j", password=tokens["read"], autocommit=True) as c, \
            s.rule("drop", nodes=[2]):
        cases.append(("postgres", "42501", sqlstate(c, f"INSERT INTO {t} VALUES (2)")))
        assert apiary(s, "token", "revoke", "read").returncode == 0
        time.sleep(60)
        cases.append(("revoked", [401, 401, 503, "28P01"], [*(allowed(s, tokens["read"], "SELECT 1", n) for n in range(3)), sqlstate(c, "SELECT 1")]))
    kept = b"".join(p.read_bytes() for p in [*s.cluster.root.glob("settings/*"), *s.cluster.out.glob("node*.log")])
    return differences(*cases, ("secrets kept", [], [secret for secret in (*tokens.values(), AWS["AWS_SECRET_ACCESS_KEY"]) if secret.encode() in kept]))


@two
def strangers_pages_are_refused(s, t):
    connection = http.client.HTTPConnection("127.0.0.1", s.nodes[0].port)
    connection.request("OPTIONS", "/v1/sql", headers={"Origin": "http://stranger.example", "Access-Control-Request-Method": "POST"})
    cors = [name for name, _ in connection.getresponse().getheaders() if name.lower().startswith("access-control")]
    return differences(*((headers, 403, raw(s, "/v1/sql", sql_body("SELECT 1"), headers)[0])
                         for headers in ({"Origin": "http://stranger.example"}, {"Origin": "null"}, {"Host": "stranger.example"})),
                       ("CORS", [], cors), ("the console", [], re.findall(rb'(?:src|href)="(?:https?:)?//[^"]*', raw(s, "/", method="GET")[1])))


@two
def with_a_certificate_a_node_speaks_only_tls(s, t):
    cert, key, node = s.cluster.work / "node.pem", s.cluster.work / "node.key", s.nodes[0]
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=apiary", "-addext",
                    "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE", "-keyout", key, "-out", cert], check=True, capture_output=True)
    node.stop(), node.start("--tls-cert", cert, "--tls-key", key)
    time.sleep(3)
    done = apiary(s, "sql", "SELECT 1", APIARY_URL=f"https://localhost:{node.port}", APIARY_CA_CERT=str(cert))
    print("   ", done.stderr)
    opened = []
    for mode in ("require", "disable"):
        with contextlib.suppress(psycopg.Error), psycopg.connect(host="127.0.0.1", port=node.pg_port, dbname="apiary", user="j", sslmode=mode):
            opened.append(mode)
    return (0, None, ["require"]), (done.returncode, raw(s, "/healthz", method="GET", node=0)[0], opened)


# ---- cli.md, troubleshooting.md

@two
def a_node_refuses_to_start_where_it_would_not_be_safe(s, t):
    def exits(words, **env):
        with contextlib.suppress(subprocess.TimeoutExpired):
            done = apiary(s, "node", "--listen", "127.0.0.1:0", timeout=30, **env)
            return words, True, done.returncode != 0 and words in done.stderr or done.stderr[-300:]
        return words, True, "it ran"

    s.nodes[0].stop()
    cases = [exits("denied access", AWS_SECRET_ACCESS_KEY="wrong"), exits("does not exist", APIARY_BUCKET="s3://absent/p")]
    alone = subprocess.run(["unshare", "-n", "timeout", "20", APIARY, "node", "--bucket", s.cluster.work / "open", "--listen", "0.0.0.0:0"],
                           capture_output=True, text=True)  # in a network of its own, which nobody can reach
    cases.append(("an open address", True, "has no tokens" in alone.stderr))
    with s.rule("all_win", nodes=[0]):
        cases.append(exits("no atomic put-if-absent", AWS_ENDPOINT_URL=f"http://127.0.0.1:{s.cluster.port + 2}"))
    s.nodes[1].stop()
    last = max((s.cluster.root / "settings").glob("0*"))
    last.with_name(f"{int(last.name) + 1:020}").write_text(json.dumps({**json.loads(last.read_text()), "format": 999}))
    before = sorted(s.cluster.root.rglob("*"))
    return differences(*cases, exits("format 999"), ("untouched", before, sorted(s.cluster.root.rglob("*"))))


@two
def a_node_waits_for_the_store_and_leaves_politely(s, t):
    s.table(t)
    node = s.nodes[0]
    node.stop()
    with s.rule("drop", nodes=[0]):
        node.start()
        time.sleep(5)
        status, said = raw(s, "/healthz", method="GET", node=0)
    started = node.await_health()
    with s.rule("slow", f"^PUT .*/lanes/{t}/", secs=2):
        sent = s.later(s.sql, f"INSERT INTO {t} VALUES (2)", None, 0)
        time.sleep(1)
        node.stop(signal.SIGTERM)
    left = within(20, lambda: b'"left"' in raw(s, "/v1/nodes", method="GET")[1])
    return (503, True, True, 200, True), (status, b"store" in said, started, sent.result()[0], left)


@two
def a_load_that_stopped_is_finished_with_its_id(s, t):
    s.sql(f"CREATE TABLE {t} (x INT)")
    file, lines = s.cluster.work / f"{t}.csv", ["x", *map(str, range(100_000))]
    file.write_text("\n".join(lines[:70_000] + ["wet"] + lines[70_001:]))
    first = apiary(s, "load", file, "--batch-size", "64KiB", "--id", "june")
    early = one(s, f"SELECT max(x) < 70000 FROM {t}")
    file.write_text("\n".join(lines))
    second = apiary(s, "load", file, "--batch-size", "64KiB", "--id", "june")
    return (True, True, [[True]], 0, [[100_000] * 2]), \
           (first.returncode != 0, "70001" in first.stderr.replace(",", ""), early, second.returncode, one(s, f"SELECT count(*), count(DISTINCT x) FROM {t}"))


@two
def a_script_stops_at_its_first_error_and_passes_over_a_dead_node(s, t):
    s.table(t)
    s.nodes[0].stop()
    done = apiary(s, "sql", input=f"INSERT INTO {t} VALUES (2); SELECT y FROM {t}; INSERT INTO {t} VALUES (3);")
    return (True, True, 2), (done.returncode != 0, bool(done.stderr), s.count(t))


@probe_on(nodes=18, spread=["always"], flags=["--no-upkeep"])
def fifteen_holders_of_a_task_die(s, t):
    """P133."""
    return holders_die(s, t, 15)
