"""One thing taken for another: a sound object under a wrong key, one key for two requests, a late step for a new one, and awkward values for plain ones."""
import collections, contextlib, datetime, decimal, io, itertools, json, os, random, shutil, signal, subprocess, threading, time
import duckdb, psycopg, pyarrow as pa, pyarrow.parquet as pq
from ..census.clients import ARROW, attempt, outcome, sql_body
from .harness.cluster import APIARY
from .probes import probe_on

CSV = {"Content-Type": "text/csv"}
tended, untended = probe_on(nodes=3, spread=["auto"]), probe_on(nodes=3, spread=["auto"], flags=["--no-upkeep"])


def persist(s, path, body, headers=None, node=0, patience=90):
    end = time.time() + patience
    for k in itertools.count(node):
        a, data = attempt(s.nodes[k % len(s.nodes)], path, body, headers, leave=20)
        if outcome(a) != "unknown" or time.time() > end:
            return a, data
        time.sleep(0.2)


def ask(s, sql, id=None, node=0, patience=90, **more):
    a, data = persist(s, "/v1/sql", sql_body(sql, id, **more), node=node, patience=patience)
    return [tuple(row.values()) for row in json.loads(data)] if a["status"] == 200 else f"{a['status']} {a.get('error')}"


def do(s, *statements):
    for sql in statements:
        assert isinstance(got := ask(s, sql), list), (sql, got)


def restart_all(s, wipe=True):
    [(node.stop(), wipe and node.wipe()) for node in s.nodes], s.cluster.start_nodes()


def check(s):
    done = subprocess.run([APIARY, "check", "--bucket", s.cluster.url], env={**os.environ, **s.cluster.direct}, capture_output=True, text=True, timeout=120)
    print("    check:", done.returncode, (done.stdout + done.stderr)[-600:])
    return done.returncode


def await_tidy(s, t):
    end = time.time() + 90
    while time.sleep(3) or (state := json.loads(attempt(s.nodes[0], f"/v1/tables/{t}", method="GET")[1]))["upkeep_pending"]:
        assert time.time() < end, state
    print("   ", state)
    return state


@contextlib.contextmanager
def repeating(*steps):
    stop, errors = threading.Event(), []

    def loop(step):
        try:
            while not stop.is_set():
                step()
        except Exception as error:
            errors.append(error)

    threads = [threading.Thread(target=loop, args=[step], daemon=True) for step in steps]
    [thread.start() for thread in threads]
    yield
    stop.set(), [thread.join() for thread in threads]
    if errors:
        raise errors[0]


def bad_store(s, seed):
    rng = random.Random(seed)

    def step():
        with s.rule(**rng.choice([dict(action="late", match="^PUT", secs=rng.choice((1, 6)), status=500, chance=0.3), dict(action="replay", match="^(PUT|DELETE|POST)", secs=4),
                                  dict(action="lose_reply", match="^PUT", status=500, chance=0.4), dict(action="stale", match="list-type", secs=20),
                                  dict(action="refuse", status=503, nodes=[rng.randrange(len(s.nodes))]), dict(action="slow", secs=0.3)])):
            time.sleep(3)

    return step


def files(folder, part=""):
    found = (folder / parent / name for parent, _, names in os.walk(folder) for name in names)  # rglob fails if a folder goes meanwhile
    return sorted(p for p in found if ".sgwtmp" not in p.parts and part in str(p))


def error_or(expected, got):
    """Whether the answer is right, or an error that does not blame the client."""
    return got == expected or isinstance(got, str) and got[:3] in ("500", "503", "Non")


# ---- a sound object under another's key, as after a misdirected write or a hand that put back the wrong copy

@untended
def a_data_file_that_holds_its_neighbours_bytes_changes_no_answer(s, t):
    """P79, P110, P6. Two batches of one shape give files of one size. One is overwritten with the other."""
    do(s, f"CREATE TABLE {t} (x BIGINT)", *(f"INSERT INTO {t} VALUES ({x}), ({x + 1}), ({x + 2})" for x in (10, 20)))
    a, b = files(s.cluster.root / "tables" / t / "data")
    assert a.stat().st_size == b.stat().st_size
    b.write_bytes(a.read_bytes()), restart_all(s)
    right = [(x,) for x in (10, 11, 12, 20, 21, 22)]
    got = ask(s, f"SELECT x FROM {t} ORDER BY 1", patience=0)
    print("   ", got)
    return (True, 1), (error_or(right, got), check(s))


@probe_on(nodes=2, spread=["auto"])
def a_summary_that_holds_another_tables_bytes_changes_no_answer(s, t):
    """P57, P111. Two tables have the same times and series, and other readings. The summaries and packs of one are overwritten with the other's."""
    names = t + "a", t + "b"
    for name, v in zip(names, (2, 4)):
        do(s, f"CREATE TABLE {name} (ts TIMESTAMP, k INT, v DOUBLE) WITH (time_column = 'ts', series = 'k')",
           f"INSERT INTO {name} SELECT to_timestamp(1789948800 + value / 4), value % 4, {v} FROM range(300000)")
    time.sleep(8), [await_tidy(s, name) for name in names]
    sql = f"SELECT k, sum(v) FROM {names[0]} GROUP BY 1 ORDER BY 1"
    assert "rollup" in str(ask(s, "EXPLAIN " + sql))
    [node.stop() for node in s.nodes]
    mine, theirs = ([p for p in files(s.cluster.root, f"/{name}/") if p.suffix == ".parquet" and "/tables/" not in str(p)] for name in names)
    print("   ", *((str(p.relative_to(s.cluster.root)), p.stat().st_size) for p in mine + theirs), sep="\n    ")
    alike = lambda p, q: p.parent.parent == q.parent.parent and p.suffixes[1:] == q.suffixes[1:]
    assert mine
    for p in mine:
        p.write_bytes(min((q for q in theirs if alike(p, q)), key=lambda q: abs(q.stat().st_size - p.stat().st_size)).read_bytes())
    restart_all(s)
    return [(k, 150000) for k in range(4)], ask(s, sql, patience=0)


@untended
def a_version_or_an_id_that_holds_its_neighbours_bytes_changes_no_answer(s, t):
    """P80, P110, P127. A version is overwritten with the one before it, and the slots of two statements are swapped."""
    statements = [f"CREATE TABLE {t} (x INT)", f"DELETE FROM {t} WHERE x = 2", f"INSERT INTO {t} VALUES (1)", f"INSERT INTO {t} VALUES (2)", f"INSERT INTO {t} VALUES (3)"]
    [ask(s, sql, f"s{k}") for k, sql in enumerate(statements)]
    [node.stop() for node in s.nodes]
    slots = files(s.cluster.root / "statements")
    [p.write_bytes(data) for p, data in zip(slots[1:] + slots, [p.read_bytes() for p in slots])]
    restart_all(s)
    again = [ask(s, sql, f"s{k}", patience=0) for k, sql in enumerate(statements)]
    first = ask(s, f"SELECT x FROM {t} ORDER BY 1", patience=0)
    versions = [p for p in files(s.cluster.root / "tables" / t / "_delta_log") if p.suffix == ".json" and b'"add"' in p.read_bytes()]
    versions[1].write_bytes(versions[0].read_bytes()), restart_all(s)
    print("   ", len(slots), again, got := ask(s, f"SELECT x FROM {t} ORDER BY 1", patience=0))
    right = [(1,), (2,), (3,)]
    return ([], right, True, 1), ([a for a in again if isinstance(a, str) and a[0] == "4"], first, error_or(right, got), check(s))


@tended
def a_checkpoint_or_a_run_of_keys_that_holds_an_earlier_ones_bytes_loses_and_doubles_nothing(s, t):
    """P80, P110, P111, P19. In turn, every checkpoint, and every run of keys, is overwritten with the oldest of its kind, in a copy of the bucket."""
    do(s, f"CREATE TABLE {t} (x INT)")
    root, send, sent = s.cluster.root, lambda x, patience=90: persist(s, f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {**CSV, "Idempotency-Key": f"k{x}"}, x, patience)[0]["status"], 0
    kinds, end, wrong = ("checkpoint.parquet", "/keys/"), time.time() + 150, []
    while min(len(files(root, kind)) for kind in kinds) < 2:
        assert time.time() < end and {f.result() for f in [s.later(send, x) for x in range(sent, sent + 8)]} == {200}, [len(files(root, kind)) for kind in kinds]
        sent += 8
    [node.stop(signal.SIGTERM) for node in s.nodes]
    for k, kind in enumerate(kinds):
        shutil.copytree(root, copy := s.cluster.work / f"copy{k}", ignore=shutil.ignore_patterns(".sgwtmp")), (copy / ".staging").mkdir(exist_ok=True)
        oldest, *later = files(copy, kind)
        [p.write_bytes(oldest.read_bytes()) for p in later]
        s.cluster.url = str(copy)
        restart_all(s)
        statuses = collections.Counter(f.result() for f in [s.later(send, x, 0) for x in range(0, sent, 1 + sent // 100)])
        print("   ", kind, len(later), sent, statuses, got := ask(s, f"SELECT count(*), count(DISTINCT x) FROM {t}", patience=0))
        wrong += [(kind, statuses, got)] * (not error_or([(sent, sent)], got) or bool(statuses.keys() - {200, 500, 503}))
    return [], wrong


@untended
def a_checkpoint_that_holds_an_earlier_ones_bytes_loses_no_row(s, t):
    """P80, P110, P111. As above, but no later version removes a file, which would give the mistake away: there is no upkeep.
    It is asked again without the manifest list, since a node that has that reads no checkpoint. The checkpoint is above the floor, so an error does not pass."""
    do(s, f"CREATE TABLE {t} (x INT)")
    checkpoints, sent, end = lambda: files(s.cluster.root, "checkpoint.parquet"), 0, time.time() + 200
    while len(checkpoints()) < 2:
        assert time.time() < end and persist(s, f"/v1/tables/{t}/rows", f"x\n{sent}".encode(), CSV)[0]["status"] == 200
        sent += 1
    first, second = checkpoints()
    while json.loads((second.parent / "_last_checkpoint").read_bytes())["version"] != int(second.name[:20]):
        assert time.time() < end
        time.sleep(0.1)
    [node.stop() for node in s.nodes]
    later = [p for p in files(second.parent, ".json") if p.name[:20] > second.name[:20]]
    assert not any(b'"remove"' in p.read_bytes() for p in later)
    second.write_bytes(first.read_bytes()), restart_all(s)
    print("   ", first.name, second.name, len(later), sent, got := ask(s, f"SELECT count(*) FROM {t}", patience=0))
    check(s)
    [node.stop() for node in s.nodes], (s.cluster.root / "hints" / t / "manifest-list").unlink(missing_ok=True), second.write_bytes(first.read_bytes())
    with s.rule("slow", f"^GET .*{second.name}", secs=0.01):
        restart_all(s)
        print("    without the list:", unlisted := ask(s, f"SELECT count(*) FROM {t}", patience=0))
        assert s.cluster.counts().get("slow"), "no node read the checkpoint"
    return [], [answer for answer in (got, unlisted) if answer != [(sent,)]]


@probe_on(nodes=3, spread=["always"], flags=["--no-upkeep"])
def an_output_that_is_another_tasks_or_another_querys_changes_no_answer(s, t):
    """P59: doubled and foreign. Every read of an output waits, and meanwhile outputs are overwritten with a sibling's, or with the same task's of an earlier query."""
    do(s, f"CREATE TABLE {t} (x BIGINT)", *(f"INSERT INTO {t} SELECT value * 7919 % 1000003 + {k} FROM range(200000)" for k in range(4)))
    sql = lambda k: f"SELECT count(*), sum(y) FROM (SELECT x + {k} AS y FROM {t} GROUP BY 1)"
    base, wrong, struck = ask(s, sql(0), "first", partials=False)[0], [], collections.Counter()
    outputs = lambda: [p for p in files(s.cluster.root / "jobs", "/out/")]
    place = lambda p: str(p).split("/out/")[1].split(".")[:2]
    earlier = {p: p.read_bytes() for p in outputs()}
    assert earlier
    for k, kind in enumerate(["sibling", "foreign"] * 2, 1):
        seen = set(outputs())

        def swap():
            for p in (mine := [p for p in outputs() if p not in before]):
                others = [q.read_bytes() for q in mine if q != p and place(q)[0] == place(p)[0] and q.name == p.name] if kind == "sibling" else [data for q, data in earlier.items() if place(q) == place(p) and q.name == p.name]
                if p not in seen and others and (k < 3 or len(seen - before) < 1):
                    seen.add(p), p.write_bytes(others[0]), struck.update([kind])
            time.sleep(0.02)

        before = set(seen)
        with s.rule("linger", "^GET .*/out/", secs=1), repeating(swap):
            got = ask(s, sql(k), f"q{k}", patience=0, partials=False)
        print("   ", kind, struck, got)
        wrong += [(kind, got)] * (not error_or([(base[0], base[1] + k * base[0])], got))
    assert len(struck) == 2
    return [], wrong


@probe_on(nodes=1, spread=["never"], flags=["--no-upkeep"])
def a_cache_whose_files_have_changed_places_changes_no_answer(s, t):
    """P63. After a power cut a card's files hold each other's bytes."""
    do(s, f"CREATE TABLE {t} (x BIGINT, y DOUBLE)", *(f"INSERT INTO {t} SELECT value * 7919 % 1000003 + {k}, sin(value) FROM range(200000)" for k in range(5)))
    sql = f"SELECT sum(x * x % 1009), sum(round(y * 1000) * (x % 7)) FROM {t}"
    restart_all(s)
    right = ask(s, sql, summaries=False)
    time.sleep(3), s.nodes[0].stop()
    cached = sorted((p for p in files(s.nodes[0].disk / "cache/data") if p.stat().st_size > 100), key=lambda p: p.stat().st_size)
    assert len(cached) > 4
    [p.write_bytes(data) for p, data in zip(cached[1:], [p.read_bytes() for p in cached])]
    restart_all(s, wipe=False)
    return right, ask(s, sql, summaries=False)


@untended
def one_garbled_read_at_its_start_does_not_end_a_node(s, t):
    """P13, P100. The store is sound, and one read of the race that tests it has a bit wrong. Nobody is there to start the node again."""
    ended, struck = [], 0
    for _ in range(20):
        s.nodes[0].stop()
        with s.rule("flip", "^GET .*/probes/", nodes=[0], once=True, chance=0.15) as trap:
            s.nodes[0].start()
            while not s.nodes[0].await_health(1) and s.nodes[0].process.poll() is None:
                pass
            struck += bool(s.cluster.await_hit(trap, 0))
        ended += [code for code in [s.nodes[0].process.poll()] if code is not None]
    print("   ", struck, "starts were struck")
    assert struck > 5
    return [], ended


# ---- one key or id for several requests at once

@tended
def of_racing_requests_under_one_key_one_is_stored_and_only_it_is_acknowledged(s, t):
    """P19 to P21, P23 to P25, P127. Three bodies race for each key or id, each sent until its outcome is known, beside a store that loses, delays and repeats writes."""
    do(s, f"CREATE TABLE {t} (k INT, x INT) WITH (history = '5 seconds')", f"CREATE TABLE {t}2 (k INT, x INT)")
    numbers, told = itertools.count(), {}

    def send(k, x):
        request = [(f"/v1/tables/{t}/rows", f"k,x\n{k},{x}".encode(), {**CSV, "Idempotency-Key": f"k{k}"}), ("/v1/sql", sql_body(f"INSERT INTO {t} VALUES ({k}, {x})", f"k{k}"), None),
                   ("/v1/sql", sql_body(f"INSERT INTO {t + '2' * (x % 2)} SELECT {k}, {x}", f"k{k}"), None)][k % 3]
        return persist(s, *request, node=x)[0]["status"]

    def race():
        k = next(numbers)
        told[k] = [f.result() for f in [s.later(send, k, x) for x in range(3)]]

    with repeating(race, race, bad_store(s, 31)):
        time.sleep(60)
    time.sleep(8), restart_all(s)
    again = {k: [f.result() for f in [s.later(send, k, x) for x in range(3)]] for k in list(told)[-40:]}
    rows = sorted(ask(s, f"SELECT k, x FROM {t} UNION ALL SELECT k, x FROM {t}2"))
    print("   ", len(told), "races")
    assert len(told) > 15
    return ([], [], sorted((k, x) for k in told for x in range(3) if told[k][x] == 200)), \
        ([(k, got) for k, got in told.items() if sorted(got, key=str) != [200, 409, 409]], [k for k in again if again[k] != told[k]], rows)


@tended
def a_postgres_write_that_failed_is_not_applied_and_40003_can_be_looked_up(s, t):
    """P87, P89. INSERTs and DELETEs time out at random moments, beside a bad store. After each, a look on another node must be the last word."""
    do(s, f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} SELECT -value FROM range(1, 2000)")
    numbers, told, rng = itertools.count(1), {}, random.Random(32)

    def write():
        x, node = next(numbers), rng.randrange(3)
        x = -x if x % 4 == 0 else x
        try:
            with s.postgres(node) as c:
                c.execute(f"SET statement_timeout = {rng.choice((20, 60, 120, 200, 350, 800, 3000))}")
                try:
                    c.execute(f"INSERT INTO {t} VALUES ({x})" if x > 0 else f"DELETE FROM {t} WHERE x = {x}")
                    state = "ok"
                except psycopg.Error as error:
                    state = error.sqlstate
        except psycopg.OperationalError:
            return time.sleep(0.3)
        if state:
            told[x] = state, ask(s, f"SELECT count(*) FROM {t} WHERE x = {x}", node=node + 1)[0][0] == (x > 0)

    with repeating(*[write] * 5, bad_store(s, 33)):
        time.sleep(70)
    time.sleep(12), [ask(s, f"INSERT INTO {t} VALUES (0)", node=k) for k in range(3)]
    rows = collections.Counter(x for x, in ask(s, f"SELECT x FROM {t} WHERE x <> 0"))
    print("   ", kinds := collections.Counter(told.values()))
    assert len({state for state, _ in kinds}) > 1
    return ([], 1), ([(x, state, seen, rows[x]) for x, (state, seen) in told.items() if seen != (rows[x] == (x > 0)) or state != "40003" and seen != (state == "ok")], max(rows.values()))


@probe_on(nodes=4, spread=["auto"])
def a_statement_whose_node_woke_after_its_retry_does_nothing_more(s, t):
    """P1, P7, P21, P22, P127. Node 0 is frozen with DELETEs, INSERTs and DROPs at every stage, on tables of their own. Each is finished on another node, and the tables get rows
    that it would take or copy. The second time the node sleeps through its lease."""
    kinds = ["DELETE FROM {0} WHERE x < 5", "INSERT INTO {0} SELECT x + 100 FROM {0}", "DROP TABLE {0}", "DELETE FROM {0} WHERE x = 3"]
    ends = [[3, 9], [1, 3, 9, 101, 109], [3], [1, 3, 9]]
    others = lambda sql, id=None: next(got for k in range(300) if (got := attempt(s.nodes[1 + k % 3], "/v1/sql", sql_body(sql, id), leave=30)[0]["status"]) not in (None, 429, 503) or time.sleep(0.3))
    wrong = []
    for round, sleep in enumerate((3, 45)):
        names = [f"{t}{round}_{k}" for k in range(32)]
        [f.result() for f in [s.later(do, s, f"CREATE TABLE {n} (x INT) WITH (history = '5 seconds')", f"INSERT INTO {n} VALUES (1), (9)") for n in names]]
        sql = {n: kinds[k % 4].format(n) for k, n in enumerate(names)}
        with s.rule("slow", nodes=[0], secs=0.3):
            first = [threading.Thread(target=attempt, args=[s.nodes[0], "/v1/sql", sql_body(sql[n], n)]) for n in names]
            [thread.start() or time.sleep(0.14) for thread in first]
            s.nodes[0].send(signal.SIGSTOP)
        print("   ", waiting := sum(thread.is_alive() for thread in first), "were unanswered")
        assert waiting > 4
        end = time.time() + sleep

        def finish(n):
            return [others(sql[n], n), others(f"CREATE TABLE IF NOT EXISTS {n} (x INT)"), others(f"INSERT INTO {n} VALUES (3)", n + "+")]

        wrong += [(sql[n], got) for n, f in [(n, s.later(finish, n)) for n in names] if (got := f.result()) != [200] * 3]
        time.sleep(max(0, end - time.time())), s.nodes[0].send(signal.SIGCONT), [thread.join() for thread in first], time.sleep(5)
        wrong += [(sql[n], got) for k, n in enumerate(names) if (got := ask(s, f"SELECT x FROM {n} ORDER BY 1", node=k)) != [(x,) for x in ends[k % 4]]]
    return ([], 0), (wrong, check(s))


@tended
def a_slow_delete_ends_beside_a_stream_of_quick_ones(s, t):
    """upkeep.md: once it has had to start over twice, "the table's new DELETEs wait for as long as it runs". Each round of it takes a few seconds, and it has 140."""
    do(s, f"CREATE TABLE {t} (x BIGINT)", f"INSERT INTO {t} SELECT value FROM range(5000)")
    numbers, waits = itertools.count(1), []

    def rival():
        a, _ = attempt(s.nodes[1], "/v1/sql", sql_body(f"DELETE FROM {t} WHERE x = {(x := next(numbers))}", f"r{x}"))
        waits.append(a["t1"] - a["t0"]), time.sleep(0.3)

    with s.rule("slow", "/data/", nodes=[0], secs=1), repeating(rival):
        a, _ = attempt(s.nodes[0], "/v1/sql", sql_body(f"DELETE FROM {t} WHERE x = 4900", "slow"), leave=140)
    print("   ", a, len(waits), "rivals; the longest waited", max(waits))
    return 200, a["status"]


@probe_on(nodes=3, spread=["always", "auto", "never"], flags=["--keep-partials", "always"])
def a_table_that_is_named_often_is_read_at_one_version_by_every_route(s, t):
    """P4, P5, P9, P86, P134. Each write and DELETE keeps the sum at 0. One statement reads by summaries, by the ledger's counts, by subqueries that run first and by rows."""
    do(s, f"CREATE TABLE {t} (ts TIMESTAMP, b BIGINT, v BIGINT) WITH (time_column = 'ts', history = '5 seconds')",
       f"INSERT INTO {t} SELECT to_timestamp(1790000000 + value), 0, value % 2 * 2 - 1 FROM range(200000)")
    numbers, acked, wrong, rng, count = itertools.count(1), [0], [], random.Random(34), collections.Counter()
    questions = [f"SELECT (SELECT count(*) FROM {t}) - (SELECT sum(abs(v)) FROM {t}), (SELECT sum(v) FROM {t}), (SELECT max(b) FROM {t})",
                 f"SELECT count(*) FILTER (WHERE b > (SELECT max(b) FROM {t})), count(*) - (SELECT count(v) FROM {t} WHERE b >= 0), max(b) FROM {t}",
                 f"WITH w AS (SELECT b, count(*) AS n FROM {t} GROUP BY 1) SELECT count(*) - count(w.b), count(*) - count(u.b), max(w.b) FROM w FULL JOIN (SELECT DISTINCT b % 1000000 AS b FROM {t}) u ON w.b = u.b",
                 f"SELECT (SELECT count(*) FROM (SELECT b FROM {t} WHERE v = 1 EXCEPT ALL SELECT b FROM {t} WHERE v = -1) e), count(*) FILTER (WHERE b NOT IN (SELECT b FROM \"{t}\" WHERE v < 0)), max(b) FROM public.{t}"]

    def write():
        b = next(numbers)
        ask(s, f"INSERT INTO {t} SELECT to_timestamp({rng.choice((1790000000, 1790100000, 5))} + value), {b}, value % 2 * 2 - 1 FROM range(200)", f"w{b}", b) == [(200,)] and acked.append(b)

    def delete():
        ask(s, f"DELETE FROM {t} WHERE b = {max(1, acked[-1] - 5)} AND b < (SELECT max(b) FROM {t})", f"d{next(numbers)}", 1), time.sleep(1)

    def read():
        sql, least, node = rng.choice(questions), max(acked), rng.randrange(3)
        if rng.random() < 0.3:
            try:
                with s.postgres(node) as c:
                    got = c.execute(sql).fetchall()
            except psycopg.Error as error:
                got = f"{503 if error.sqlstate in (None, '53000', '58030', '57P03') else 400} {error}"
        else:
            got = ask(s, sql, node=node)
        count[isinstance(got, list)] += 1
        wrong.extend([(sql, least, got)] * (got[:3] != "503" if isinstance(got, str) else tuple(got[0][:2]) != (0, 0) or got[0][2] < least))

    with repeating(write, write, delete, read, read, bad_store(s, 35)):
        time.sleep(60)
    print("   ", count, len(acked), "writes")
    assert count[True] > 15
    return [], wrong[:3]


# ---- awkward values

D = decimal.Decimal
stamp = lambda *parts: datetime.datetime(*parts, tzinfo=datetime.timezone.utc)
AWKWARD = {
    "i": ("BIGINT", pa.int64(), [-2**63, 2**63 - 1, 2**53, 2**53 + 1, -2**53 - 1, 0, -1]),
    "y": ("TINYINT", pa.int8(), [-128, 127, 0, -1]),
    "f": ("DOUBLE", pa.float64(), [float("nan"), float("inf"), float("-inf"), -0.0, 0.0, 5e-324, 1.7976931348623157e308, 0.1, 0.30000000000000004]),
    "d": ("DECIMAL(38, 10)", pa.decimal128(38, 10), [D("9" * 28 + "." + "9" * 10), D("-" + "9" * 28 + "." + "9" * 10), D("0.0000000001"), D("9007199254740993"), D("9007199254740992"), D("-0.1")]),
    "s": ("VARCHAR", pa.string(), ["", " ", "a" * 31 + "é", "a" * 300, "a" * 300 + "b", "a" * 64 + "\U0010ffff", "\U0010ffff" * 80, "\uffff", "\U00010000", "\ud7ff" * 70, "it's \"x\"\\", "\x7f" * 90, "NULL"]),
    "b": ("BYTEA", pa.binary(), [b"", b"\xff" * 100, b"\xff" * 100 + b"\0", b"\0", b"\x80"]),
    "day": ("DATE", pa.date32(), [datetime.date(1, 1, 1), datetime.date(9999, 12, 31), datetime.date(1969, 12, 31), datetime.date(1582, 10, 10)]),
    "ts": ("TIMESTAMP", pa.timestamp("us", "UTC"), [stamp(1, 1, 2), stamp(9999, 12, 30, 23, 59, 59, 999999), stamp(1969, 12, 31, 23, 59, 59, 999999), stamp(1970, 1, 1, 0, 0, 0, 1), stamp(2026, 7, 1, 0, 0, 0, 999),
                                                    stamp(2262, 4, 12), stamp(1677, 9, 20)]),
    "ok": ("BOOLEAN", pa.bool_(), [True, False]),
}


def constant(column, value):
    return {"f": lambda: f"CAST('{value}' AS DOUBLE)", "s": lambda: "'" + value.replace("'", "''") + "'", "b": lambda: f"decode('{value.hex()}', 'hex')", "day": lambda: f"DATE '{value}'",
            "ts": lambda: f"TIMESTAMPTZ '{value}'", "d": lambda: f"{value:f}"}.get(column, lambda: str(value))()


def awkward_values(s, t, options):
    """P32, P48, P54, P56, P72, P84. Each file has two rows, so that its bounds are awkward too. Every comparison is asked before and after compaction, and then deletes."""
    import deltalake, operator
    rng, rows, wrong = random.Random(36), {}, []
    schema = pa.schema([("n", pa.int64())] + [(c, kind) for c, (_, kind, _) in AWKWARD.items()])
    do(s, f"CREATE TABLE {t} (n BIGINT, {', '.join(f'{c} {kind}' for c, (kind, _, _) in AWKWARD.items())}) {options}")
    for n in range(0, 80, 2):
        batch = [{"n": n + k, **{c: rng.choice(values + [None]) for c, (_, _, values) in AWKWARD.items()}} for k in (0, 1)]
        with pa.ipc.new_stream(sink := io.BytesIO(), schema) as writer:
            writer.write_table(pa.Table.from_pylist(batch, schema))
        assert (a := persist(s, f"/v1/tables/{t}/rows", sink.getvalue(), {"Content-Type": ARROW})[0])["status"] == 200, a
        rows |= {row["n"]: row for row in batch}
    key = lambda v: (v != v, 0 if v != v else v.encode() if isinstance(v, str) else v)
    tests = [(c, sign, test, v) for c, (_, _, values) in AWKWARD.items() for v in values
             for sign, test in (("=", operator.eq), ("<", operator.lt), (">", operator.gt), (">=", operator.ge), ("<=", operator.le), ("<>", operator.ne))]
    matching = lambda c, test, v: sorted((n,) for n, row in rows.items() if row[c] is not None and test(key(row[c]), key(v)))

    def arrow(sql):
        a, data = persist(s, "/v1/sql", sql_body(sql), {"Accept": ARROW})
        return pa.ipc.open_stream(data).read_all().to_pylist() if a["status"] == 200 else [{"error": a}]

    def compare(when):
        asked = [(c, sign, test, v, s.later(ask, s, f"SELECT n FROM {t} WHERE {c} {sign} {constant(c, v)} ORDER BY 1", None, k)) for k, (c, sign, test, v) in enumerate(tests)]
        wrong.extend((when, c, sign, str(v)[:40], str(f.result())[:200]) for c, sign, test, v, f in asked if f.result() != matching(c, test, v))
        for c in set(AWKWARD) - {"ok"}:
            values = [row[c] for row in rows.values() if row[c] is not None]
            got = list(arrow(f"SELECT min({c}) AS lo, max({c}) AS hi, count({c}) AS n FROM {t}")[0].values())
            wrong.extend([(when, c, str(got)[:300])] * (list(map(key, got)) != list(map(key, (min(values, key=key), max(values, key=key), len(values))))))
        spell = lambda some: [[f"{v:.10f}" if isinstance(v, D) else str(v) for v in row.values()] for row in some]
        differences = lambda some: [pair for a, b in itertools.zip_longest(spell(some), spell(rows.values()), fillvalue=[]) for pair in itertools.zip_longest(a, b) if pair[0] != pair[1]][:4]
        wrong.extend((when, "the rows", pair) for pair in differences(arrow(f"SELECT * FROM {t} ORDER BY n")))
        uris = deltalake.DeltaTable(str(s.cluster.root / "tables" / t)).file_uris()
        wrong.extend((when, "delta-rs", pair) for pair in differences(sorted((row for uri in uris for row in pq.read_table(uri).to_pylist()), key=lambda row: row["n"])))

    compare("as written")
    s.cluster.flags = ()
    restart_all(s), do(s, f"DELETE FROM {t} WHERE n = 0"), rows.pop(0), time.sleep(10)
    assert await_tidy(s, t)["files"] < 40
    compare("compacted")
    for c, sign, test, v in rng.sample(tests, len(tests)):
        if 0 < len(gone := matching(c, test, v)) < 9 and len(rows) > 25:
            got = ask(s, f"DELETE FROM {t} WHERE {c} {sign} {constant(c, v)}")
            wrong.extend([("DELETE", c, sign, str(v)[:40], got)] * (got != [(len(gone),)]))
            [rows.pop(n) for n, in gone]
    compare("deleted from")
    print("   ", len(tests), "comparisons;", len(wrong), "wrong", *wrong[:30], sep="\n    ")
    return ([], 0), (wrong[:3], check(s))


@untended
def awkward_values_outlive_pruning_compaction_and_delete(s, t):
    return awkward_values(s, t, "")


@untended
def awkward_times_and_series_outlive_pruning_compaction_and_delete(s, t):
    return awkward_values(s, t, "WITH (time_column = 'ts', series = 's,i')")


@probe_on(nodes=2, spread=["auto", "always"], flags=["--no-upkeep"])
def random_conditions_split_a_table_in_three_and_delete_one_part(s, t):
    """P54, P48, P142, P144. Conditions with joins, subqueries, NOT NULL columns and mixed types, of which both peers have every part. A DELETE takes the rows that DuckDB's query finds."""
    rng, duck, wrong, count = random.Random(37), duckdb.connect(), [], collections.Counter()
    for name, rows in ((t, 60), ("u", 12), ("w", 7)):
        for sql in (f"CREATE TABLE {name} (n INT NOT NULL, a INT, b BIGINT NOT NULL, kg DECIMAL(8, 2) NOT NULL, v DOUBLE, s VARCHAR)",
                    *(f"INSERT INTO {name} VALUES " + ", ".join(f"({n}, {rng.choice(('NULL', 0, 1, 2, 3, -1))}, {rng.randrange(-2, 5)}, {rng.randrange(-8, 16) / 4}, {rng.choice(('NULL', 0, 0.5, 1, 2, -1.5))}, "
                                                                + rng.choice(("NULL", "''", "'a'", "'ab'", "'B'", "'a%'")) + ")" for n in range(k, rows, 3)) for k in range(3))):
            duck.execute(sql), do(s, sql)

    def number(names, depth):
        p, column = rng.choice(names), lambda: rng.choice(names) + "." + rng.choice(("a", "b", "kg", "v", "a", "b"))
        if depth <= 0:
            return column() if rng.random() < 0.7 else rng.choice(("0", "1", "2", "1.5", "(-1)"))
        x, q = lambda: number(names, depth - 1), f"q{len(names)}"
        return rng.choice([x, x, lambda: f"({x()} {rng.choice('+-*')} {x()})", lambda: f"({p}.{rng.choice(('kg', 'b', 'a'))} % {rng.choice((1, 2))})", lambda: f"coalesce({x()}, {x()})", lambda: f"nullif({x()}, {x()})",
                           lambda: f"abs({x()})", lambda: f"{rng.choice(('least', 'greatest'))}({x()}, {x()})", lambda: f"CASE WHEN {condition(names, depth - 1)} THEN {x()} END", lambda: f"floor({x()})",
                           lambda: f"(SELECT {rng.choice(('count(*)', 'max(a)', 'sum(b)', 'count(a) + 1', 'coalesce(min(kg), 0)'))} FROM u {q} WHERE {q}.{rng.choice('ab')} {rng.choice(('=', '=', '<'))} {column()})"])()

    def condition(names, depth):
        x, c, q, r = lambda: number(names, depth - 1), lambda: condition(names, depth - 1), f"q{len(names)}", f"r{len(names)}"
        sign, no = rng.choice(("=", "<", ">=", "<>", "=")), rng.choice(("", "NOT "))
        plain = [lambda: f"{x()} {sign} {x()}", lambda: f"{x()} IS {no}NULL", lambda: f"{x()} IS {no}DISTINCT FROM {x()}", lambda: f"{x()} {no}BETWEEN {x()} AND {x()}",
                 lambda: f"{x()} {no}IN ({x()}, {rng.choice(('1', '2', 'NULL'))})", lambda: f"{rng.choice(names)}.s {no}LIKE '{rng.choice(('a%', '%', '_', ''))}'"]
        deep = [lambda: f"{c()} {rng.choice(('AND', 'OR'))} {c()}"] * 4 + [lambda: f"NOT {c()}", lambda: f"{c()} IS {no}{rng.choice(('TRUE', 'FALSE'))}",
                lambda: f"{no}EXISTS (SELECT 1 FROM u {q} WHERE {condition(names + [q], 0)} AND {q}.a {sign} {rng.choice(names)}.b)",
                lambda: f"{rng.choice(names)}.a {no}IN (SELECT {number([q], 0)} FROM w {q} WHERE {condition([q], 0)})", lambda: f"{rng.choice(names)}.b {sign} {rng.choice(('ANY', 'ALL'))} (SELECT a FROM w {q} WHERE {condition([q], 0)})",
                lambda: f"{rng.choice(names)}.n {no}IN (SELECT z.n FROM u {q} {rng.choice(('', 'LEFT', 'FULL'))} JOIN w {r} ON {q}.a = {r}.b JOIN {t} z ON z.a = {q}.b + {r}.a AND z.b = {r}.b WHERE {condition([q, r, 'z'], 0)})"]
        return "(" + rng.choice(plain + deep * (depth > 0))() + ")"

    def one(k, where, parts):
        return [ask(s, f"SELECT n FROM {t} WHERE {form.format(where)} ORDER BY 1", node=k) for form in parts]

    forms, end = ("{}", "NOT {}", "{} IS NULL"), time.time() + 80
    while time.time() < end:
        some = []
        for k in range(24):
            with contextlib.suppress(duckdb.Error):
                where = condition([t], rng.choice((1, 2, 2, 3)))
                right = [duck.execute(f"SELECT n FROM {t} WHERE {form.format(where)} ORDER BY 1").fetchall() for form in forms]
                some += [(where, right, s.later(one, k, where, forms))] * (sorted(sum(right, [])) == [(n,) for n in range(60)])
        for where, right, f in some:
            for form, expected, got in zip(forms, right, f.result()):
                count[kind := "right" if got == expected else "refused" if got[:3] == "400" else "wrong"] += 1
                kind != "right" and print("   ", kind, form.format(where), expected if kind == "wrong" else "", got)
                wrong += [form.format(where)] * (kind == "wrong")
        for where, (gone, *_), _ in some[:2]:
            got = ask(s, f"DELETE FROM {t} WHERE {where}")
            left = ask(s, f"SELECT n FROM {t} ORDER BY 1")
            count["deletes refused" if got[:3] == "400" else "deletes"] += 1
            if got[:3] != "400":
                wrong += [f"DELETE {where}"] * ((got, sorted(left + gone)) != ([(len(gone),)], [(n,) for n in range(60)]))
            if back := duck.execute(f"SELECT * FROM {t} WHERE NOT list_contains(?, n)", [[n for n, in left]]).fetchall():
                do(s, f"INSERT INTO {t} VALUES " + ", ".join("(" + ", ".join("NULL" if v is None else repr(v) if isinstance(v, str) else str(v) for v in row) + ")" for row in back))
    print("   ", count)
    assert count["right"] > 100 and count["deletes"]
    return [], wrong[:5]


@tended
def a_date_among_times_in_an_array_is_compared_as_the_peers_do(s, t):
    """P142. An earlier review saw that Postgres and DuckDB both take the text for a date."""
    setup = f"CREATE TABLE {t} (n INT, ts TIMESTAMP, day DATE)", f"INSERT INTO {t} VALUES (1, '2026-01-01 10:00', '2025-05-05'), (2, '2026-01-01 00:00', '2025-05-05')"
    sql, duck = f"SELECT n FROM {t} WHERE ts = ANY(ARRAY[day, '2026-01-01 10:00'])", duckdb.connect()
    do(s, *setup), [duck.execute(statement) for statement in setup]
    right, got = duck.execute(sql).fetchall(), ask(s, sql)
    return right, right if got[:3] == "400" else got


@tended
def each_comparison_of_mixed_types_is_typed_as_the_peers_do(s, t):
    """P142, P48. Postgres and DuckDB agree on each of these. A refusal passes."""
    do(s, f"CREATE TABLE {t} (d DECIMAL(10, 2), e DECIMAL(20, 6), r REAL, f DOUBLE, day DATE, ts TIMESTAMP)", f"INSERT INTO {t} VALUES (0.1, -1.255, 0.1, 0.1, '2026-01-01', '2026-01-01 10:00')")
    right = {"e BETWEEN '-1.255' AND r": True, "CASE e WHEN '-1.255' THEN 1 WHEN r THEN 2 END": 1, "e = nullif(e, r)": True, "CASE day WHEN '2026-01-01 10:00' THEN 1 WHEN ts THEN 2 END": 1,
             "f = ANY(ARRAY[r, d])": False, "f <> ALL(ARRAY[r, '0.1'])": True, "ts <> ALL(ARRAY['2026-01-01 10:00', DATE '2026-01-01'])": True}
    return {}, {formula: got for formula in right if (got := ask(s, f"SELECT {formula} FROM {t}")) != [(right[formula],)] and got[:3] != "400"}
