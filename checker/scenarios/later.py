"""What the documents of 1663ed2 promise beyond those of 89e6f08: retries of lines, keys, long answers, cancelled writes, decimals, holes, measured time and mounts."""
import collections, contextlib, datetime, decimal, email.utils, hashlib, hmac, http.client, http.server, json, math, os, random, re, shutil, signal, subprocess
import threading, time, urllib.parse
import duckdb
from ..census.clients import attempt, sql_body
from .harness.cluster import APIARY, AWS, spawn
from .probes import probe, probe_on
from .harness.store_clock import store_with_a_clock

CSV = {"Content-Type": "text/csv"}
TELEGRAF = {"User-Agent": "Telegraf/1.37.0 Go/1.25"}


def ask(s, sql, node=0, id=None, **more):
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql, id, **more), patient=True)
    return json.loads(data) if a["status"] == 200 else (a["status"], a.get("error"))


def xs(s, t, node=0):
    rows = ask(s, f"SELECT x FROM {t} ORDER BY 1", node)
    return [row["x"] for row in rows] if isinstance(rows, list) else rows


def put(s, t, x, node=0):
    a, data = attempt(s.nodes[node], f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {**CSV, "Idempotency-Key": f"k{x}"})
    return json.loads(data)["version"] if a["status"] == 200 else None


def lines(s, text, node=0, **headers):
    for _ in range(10):
        if (status := attempt(s.nodes[node], "/api/v2/write?precision=s", text.encode(), headers, patient=True)[0]["status"]) not in (None, 429, 503):
            break
    return status


# ---- keys

@probe
def lines_without_times_count_once_under_a_key(s, t):
    """P45, P46. line-protocol.md: the same key and lines count once. Another key or other lines lose nothing."""
    key, got = lambda k: {"Idempotency-Key": k}, {}
    body = "a x=1i\na x=2i 5\nb x=1i 7\nc x=1i\nc x=1i\n"
    with s.rule("slow", "^PUT .*/lanes/", secs=0.7):
        got["at once"] = [f.result() for f in [s.later(lines, s, body, node, **key("one")) for node in range(3)]]
    time.sleep(2), s.restart(0), lines(s, body, **key("one"))
    got["once"] = [xs(s, name) for name in "abc"]
    lines(s, "c x=1i\nc x=1i\n", 1, **key("two"))
    got["another key"] = xs(s, "c")
    got["other lines"] = (lines(s, "c x=3i\n", 2, **key("one")), 3 in xs(s, "c")) in ((204, True), (409, False))
    lines(s, "b x=1i 7\n", 1, **key("three"))
    got["timed lines under a new key"] = xs(s, "b")
    return {"at once": [204] * 3, "once": [[1, 2], [1], [1, 1]], "another key": [1] * 4, "other lines": True, "timed lines under a new key": [1]}, got


@probe
def a_key_serves_as_the_id_of_a_statement(s, t):
    """P21, P23, P127. http.md: "If the body has no `query_id`, an `Idempotency-Key` header serves as one"."""
    keyed = lambda sql, key, node, id=None: s.call(node, "/v1/sql", sql_body(sql, id), {"Idempotency-Key": key})[0]
    story = [f"DROP TABLE IF EXISTS {t}", f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} VALUES (1), (2)", f"DELETE FROM {t} WHERE x = 3", f"INSERT INTO {t} SELECT x + 2 FROM {t}"]
    statuses = {keyed(sql, f"k{k}", node) for node in range(3) for k, sql in enumerate(story)} | {s.sql(story[2], "k2")[0]}
    other = keyed(f"INSERT INTO {t} VALUES (9)", "k2", 0)
    keyed(f"INSERT INTO {t} VALUES (5)", "k2", 0, "the body's id")
    assert put(s, t, 2) is not None  # a batch whose key is spelt like a statement's
    return ({200}, 409, [1, 2, 2, 3, 4, 5]), (statuses, other, xs(s, t))


@probe
def only_the_bad_lines_of_a_batch_are_dropped(s, t):
    """P44, P45. A beginning may have been committed before, and the batch may come again in pieces that are cut anywhere."""
    rng, expected = random.Random(8), []
    assert lines(s, f"{t} x=-1i -1\n") == 204
    for run in range(40):
        numbers = [100 * run + k for k in range(rng.randint(2, 24))]
        bad = set(rng.sample(numbers, rng.randint(1, 2)))
        text = lambda part: "".join(f'{t} x="wet" {x}\n' if x in bad else f"{t} x={x}i {x}\n" for x in part)
        if good := rng.randint(0, min(bad) - numbers[0]):
            assert lines(s, text(numbers[:good]), rng.randrange(3), **TELEGRAF) == 204
        cut = rng.randrange(1, len(numbers))
        for part in [numbers, numbers[cut:], numbers[:cut]][:1 + 2 * (run % 2)]:
            assert lines(s, text(part), rng.randrange(3), **TELEGRAF) == (400 if bad >= set(part) else 204)
        expected += [x for x in numbers if x not in bad]
    expected, got = collections.Counter([-1] + expected), collections.Counter(xs(s, t))
    return ([], []), (sorted(expected - got), sorted(got - expected))


@probe_on(nodes=2, spread=["auto"])
def deleted_lines_come_back_once_after_the_history(s, t):
    """P128: long batches, a new column, a DELETE and the loss of the history come between a batch and its shorter and longer retries."""
    s.sql(f"CREATE TABLE {t} (time TIMESTAMP, x BIGINT) WITH (time_column = 'time', history = '5 seconds')")
    batch, sizes = lambda first, n: "".join(f"{t},shed=s{k % 3} x={k}i {k}\n" for k in range(first, first + n)), {100_000: 5, 200_000: 3000, 300_000: 20_000}
    assert all(lines(s, batch(first, n)) == 204 for first, n in sizes.items())
    s.sql(f"ALTER TABLE {t} ADD COLUMN y INT"), s.sql(f"DELETE FROM {t} WHERE x % 2 = 0")
    for x in range(15):
        put(s, t, x), time.sleep(2)
    assert ask(s, f"SELECT count(*) FROM {t} VERSION AS OF 3")[0] in (400, 404)
    s.restart(0)
    assert all(lines(s, batch(first, m), m % 2) == 204 for first, n in sizes.items() for m in (1, n // 2, n - 1, n, n + 2, n + 1))
    expected = collections.Counter(k for first, n in sizes.items() for k in range(first, first + n + 2))
    got = collections.Counter(x for x in xs(s, t) if x > 99)
    return ([], []), (sorted(expected - got)[:9], sorted(got - expected)[:9])


@probe
def batches_that_branch_lose_no_line_and_add_none_when_sent_again(s, t):
    """P46, P128. Batches share beginnings as the branches of a tree do, and go to three nodes at once. Later all come again, with their beginnings."""
    s.sql(f"CREATE TABLE {t} (time TIMESTAMP, x BIGINT) WITH (time_column = 'time', history = '5 seconds')")
    rng, numbers, batches = random.Random(9), iter(range(1, 10**6)), []
    send = lambda part: lines(s, "".join(f"{t},k={x % 3} x={x}i {x // 3}\n" for x in part), rng.randrange(3))
    for _ in range(20):
        tree = [[next(numbers)]]
        for _ in range(7):
            parent = rng.choice(tree)
            tree.append(parent[:rng.randint(1, len(parent))] + [next(numbers) for _ in range(rng.randint(0, 3))])
        assert {f.result() for f in [s.later(send, part) for part in rng.sample(tree, len(tree))]} == {204}
        batches += tree
    first = collections.Counter(xs(s, t))
    time.sleep(20), s.restart(0), rng.shuffle(batches)
    assert {f.result() for f in [s.later(send, part[:n]) for part in batches for n in (len(part), rng.randint(1, len(part)))]} == {204}
    return ([], []), (sorted({x for part in batches for x in part} - set(first)), sorted(collections.Counter(xs(s, t)) - first))


# ---- one id, one answer

def long_table(s, t):
    s.sql(f"CREATE TABLE {t} (x BIGINT)")
    for k in range(6):
        s.sql(f"INSERT INTO {t} SELECT value FROM range({k * 50_000}, {(k + 1) * 50_000})")


def digest(s, sql, id, node):
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql, id), {"Accept": "text/csv"}, patient=True)
    print("   ", id, "node", node, a["status"], a.get("error"), a.get("versions"), len(data or b""))
    return (hashlib.md5(data).hexdigest(), str(a["versions"])) if a["status"] == 200 else a["status"]


LONG = ["SELECT x, random() AS r FROM @ LIMIT 100000", "SELECT x, uuid() AS u FROM (SELECT x FROM @ ORDER BY x % 3 LIMIT 90000)", "SELECT x % 70000 AS k, sum(x / 7e0), now() FROM @ GROUP BY 1",
        "SELECT x, row_number() OVER (ORDER BY random()) FROM @"]


@probe_on(nodes=3, spread=["always"], sweep="20m")
def a_long_answer_is_the_same_on_every_node(s, t):
    """P30, jobs.md J5. The last step would come out differently each time. Three nodes are asked at once, and again after a DELETE, collection and restarts."""
    long_table(s, t), s.sql(f"ALTER TABLE {t} SET (history = '5 seconds')")
    seen = collections.defaultdict(list)

    def everyone():
        for k, sql in enumerate(LONG):
            seen[k] += [f.result() for f in [s.later(digest, s, sql.replace("@", t), f"q{k}", node) for node in range(3)]]

    everyone()
    assert not any(s.call(0, f"/v1/queries/q{k}", method="GET")[1]["local"] for k in seen) and any(s.cluster.root.glob("jobs/*/*/kept"))
    s.sql(f"DELETE FROM {t} WHERE x % 2 = 0"), time.sleep(25), [s.restart(node) for node in range(3)], everyone()
    return {k: (1, True) for k in seen}, {k: (len({a for a in all_ if isinstance(a, tuple)}), all(isinstance(a, tuple) for a in all_[3:])) for k, all_ in seen.items()}


@probe_on(nodes=3, spread=["always"], flags=["--no-upkeep"])
def a_long_answer_is_one_though_its_parts_are_slow_to_store(s, t):
    """P30, J5: after 10 s a node begins to send without the claim. If it loses, its answer must not end well."""
    long_table(s, t)
    sql = LONG[3].replace("@", t)
    with s.rule("slow", r"^PUT .*/out/answer\.", nodes=[0], secs=14):
        first = s.later(digest, s, sql, t, 0)
        time.sleep(12)
        answers = [digest(s, sql, t, 1), first.result()]
    answers += [digest(s, sql, t, node) for node in range(3)]
    assert s.cluster.counts()["slow"]
    return (1, True), (len({a for a in answers if isinstance(a, tuple)}), all(isinstance(a, tuple) for a in answers[2:]))


@probe_on(nodes=2, spread=["always"], flags=["--no-upkeep"])
def a_damaged_long_answer_is_an_error_and_not_another_answer(s, t):
    """P30, P80: a part, `kept` or `answered` is flipped, emptied or lost."""
    long_table(s, t)
    sql, wrong = LONG[3].replace("@", t), []
    harms = dict(flipped=lambda p: p.write_bytes((d := p.read_bytes())[:len(d) // 2] + bytes([d[len(d) // 2] ^ 1]) + d[len(d) // 2 + 1:]), emptied=lambda p: p.write_bytes(b""), lost=lambda p: p.unlink())
    for pattern, k in (("out/answer.*/*", 0), ("out/answer.*/*", -1), ("kept", 0), ("answered", 0)):
        for name, harm in harms.items():
            before, id = set(s.cluster.root.glob(f"jobs/*/*/{pattern}")), f"{pattern}{k}{name}"
            first = digest(s, sql, id, 0)
            assert isinstance(first, tuple)
            harm(sorted(set(s.cluster.root.glob(f"jobs/*/*/{pattern}")) - before)[k])
            if (again := digest(s, sql, id, 1)) not in (first, 500, 503, None):
                wrong.append((pattern, name, again))
    return [], wrong


# ---- writes that are followed and cancelled

@probe_on(nodes=3, spread=["auto", "always", "auto"])
def a_cancel_and_a_commit_never_both_win(s, t):
    """P24, P36, P127. http.md: `succeeded` "once it is committed, and not before, and a cancel that answers `cancelled` has barred its commit"."""
    s.sql(f"CREATE TABLE {t} (x INT)"), s.sql(f"INSERT INTO {t} SELECT value FROM range(60)")
    cases, rng = {}, random.Random(4)

    def race(k, pause):
        sql = f"DELETE FROM {t} WHERE x = {k}" if k % 2 else f"INSERT INTO {t} SELECT x FROM {t} WHERE x = {k}"
        sent = s.later(ask, s, sql, k % 4 // 2, f"w{k}")
        time.sleep(pause)
        a, data = attempt(s.nodes[k % 3], f"/v1/queries/w{k}", method="DELETE")
        state = json.loads(data)["state"] if a["status"] == 200 else a["status"]
        cases[k] = sql, state, s.count(f"{t} WHERE x = {k}", 2), sent.result()

    with s.rule("slow", "^PUT .*/lanes/", secs=0.6), s.rule("slow", "^(GET|PUT) .*/data/", secs=0.3):
        for k in range(48):
            race(k, rng.uniform(0.3, 2.5))
    time.sleep(5)
    wrong, states = [], collections.Counter(state for _, state, _, _ in cases.values())
    for k, (sql, state, then, first) in cases.items():
        again, now, applied = ask(s, sql, 2, f"w{k}"), xs(s, t).count(k), 0 if k % 2 else 2
        fair = (now == 1 and first[0] == again[0] == 409) if state == "cancelled" else (now == applied and again == [{"count": 1}] and first[0] != 409)
        wrong += [(k, state, then, first, again, now)] * (not fair or state == "succeeded" and then != applied)
    print("   ", states)
    assert states["cancelled"] and states["succeeded"]
    return [], wrong


@probe_on(nodes=3, spread=["auto"], flags=["--no-upkeep"])
def a_delete_whose_node_died_is_shown_as_failed_and_can_be_sent_again(s, t):
    """P21, P36. And one that is cancelled while its node is frozen is not applied when that wakes."""
    s.sql(f"CREATE TABLE {t} (x INT)"), s.sql(f"INSERT INTO {t} SELECT value FROM range(200000)")
    state = lambda id, method="GET": s.call(2, f"/v1/queries/{id}", method=method)[1].get("state")
    with s.rule("slow_reply", f"^GET .*/{t}/data/", nodes=[0], secs=6):
        sent = s.later(s.sql, f"DELETE FROM {t} WHERE x % 2 = 1", "frozen", 0)
        time.sleep(3)
        with s.frozen(0):
            cancel = state("frozen", "DELETE")
            time.sleep(5)
        frozen = cancel, sent.result()[0]
        s.restart(0)
        s.later(s.sql, f"DELETE FROM {t} WHERE x % 2 = 0", "killed", 0), time.sleep(3)
        running = state("killed")
        s.nodes[0].stop()
    end = time.time() + 90
    while (last := state("killed")) == "running" and time.time() < end:
        time.sleep(3)
    again = s.sql(f"DELETE FROM {t} WHERE x % 2 = 0", "killed")
    return (("cancelled", 409), "running", "failed", (200, [{"count": 100_000}]), "succeeded", 100_000), (frozen, running, last, again, state("killed"), s.count(t))


@probe_on(nodes=3, spread=["auto"], flags=["--no-upkeep"])
def an_insert_that_waits_for_its_commit_can_be_followed_on_any_node(s, t):
    """P36. http.md: other nodes know of it "once it has run for 0.3 s". Its ticket takes 4 to 12 s, and they are asked after 3 s, and again at the end."""
    s.table(t)
    state, seen = lambda id: [s.call(node, f"/v1/queries/{id}", method="GET")[1].get("state") for node in (0, 2)], []
    for id, sql in (("values", f"INSERT INTO {t} VALUES (2)"), ("select", f"INSERT INTO {t} SELECT x FROM {t}")):
        with s.rule("slow", f"^PUT .*/lanes/{t}/", secs=8):
            sent = s.later(s.sql, sql, id, 0)
            time.sleep(3), seen.append(state(id))
            assert not sent.done()
        assert sent.result()[0] == 200
        time.sleep(1), seen.append(state(id))
    return [["running"] * 2, ["succeeded"] * 2] * 2, seen


# ---- SQL

def same(a, b):
    if isinstance(a, (list, tuple)):
        return isinstance(b, (list, tuple)) and len(a) == len(b) and all(map(same, a, b))
    if isinstance(b, float) and a is not None:
        return math.isclose(float(a), b, rel_tol=1e-12) or math.isnan(b) and a == "NaN"
    return a == b


def exact(s, sql, **more):
    a, data = attempt(s.nodes[0], "/v1/sql", sql_body(sql, **more))
    return [list(row.values()) for row in json.loads(data, parse_float=decimal.Decimal)] if a["status"] == 200 else a.get("error")


@probe_on(nodes=2, spread=["always"])
def a_number_with_a_point_is_an_exact_decimal(s, t):
    """P48, P56, P142. sql.md, "Numbers and text". Each is DuckDB's answer and, by its manual, Postgres's."""
    duck = duckdb.connect()
    columns = "ts TIMESTAMP, k INT, i BIGINT, big BIGINT, v DOUBLE, d DECIMAL(12, 2)"
    duck.execute(f"CREATE TABLE t ({columns})"), s.sql(f"CREATE TABLE t ({columns}) WITH (time_column = 'ts', series = 'k')")
    for first in range(0, 120_000, 40_000):
        insert = (f"INSERT INTO t SELECT to_timestamp(1790000000 + n), n % 4, n % 50 - 10, 9007199254740992 + n % 5, (n % 31) / 1e1, (n % 37) * 0.05 "
                  f"FROM generate_series({first}, {first + 39_999}) AS g(n)")
        duck.execute(insert), s.sql(insert)
    time.sleep(12)
    conditions = ["i * 0.1 = 0.3", "i * 0.1 + 0.2 = 0.3", "i > 2.5", "i >= -2.5", "i = 3.0", "i <> 2.5", "i IN (1.0, 2.5)", "i BETWEEN -0.5 AND 1.5", "k < 1.000000000000000001",
                  "big = 9007199254740993.0", "big > 9007199254740993.5", "v = 0.3", "v > 0.3", "v <= 0.1 + 0.2", "v IN (0.1, 0.7)", "v * 1.8 > 2.0", "d = 0.1 + 0.2", "d > 0.149", "d = 0.151",
                  "d * 1.1 = 1.1", "d IN (0.1, 0.150)", "coalesce(NULL, 0.1) * i = 0.7", "CASE WHEN k = 1 THEN 0.1 ELSE 0.2 END * 3 = 0.3", "i % 0.3 = 0.1", "greatest(i * 0.1, 0.3) = 0.3"]
    queries = [f"SELECT k, count(*) FROM t WHERE {c} GROUP BY 1 ORDER BY 1" for c in conditions] + [f"SELECT {e}" for e in (
        "0.1 + 0.2", "0.1 + 0.2 = 0.3", "1.10 * 3", "CAST(2.5 AS INT)", "CAST(-0.5 AS INT)", "round(2.675, 2)", "floor(-0.1 * 10)", "ceil(0.1 * 3 * 10)", "CAST(1.50 AS VARCHAR)",
        "'x' || 0.10", "12345678901234567890.123456789 + 1", "5.5 % 2", "1 / 4.0", "abs(-0.1) + 0.2", "trunc(0.29 * 100)", "nullif(0.1 + 0.2, 0.3)", "(ARRAY[0.1, 0.2])[1] * 3",
        "sum(i * 0.1) FROM t", "sum(0.1) FROM t", "sum(d * 1.8 + 32) FROM t", "max(big + 0.5) FROM t", "count(DISTINCT i * 0.1 + k * 0.2) FROM t", "avg(d + 0.1) FROM t",
        "sum(x) FROM (VALUES (0.1), (0.2), (1)) AS v(x)", "x + 0.2 FROM (SELECT 0.1 AS x UNION ALL SELECT 0.25) u ORDER BY 1", "count(*) FROM t JOIN (VALUES (0.3)) AS w(x) ON i * 0.1 = x",
        "floor(d * 10.0), count(*) FROM t GROUP BY 1 ORDER BY 1", "count(*) FROM t WHERE d = (SELECT 0.1 + 0.2)")]
    wrong = [(sql, got, want) for sql in queries for want in [duck.execute(sql).fetchall()] for summaries in (True, False) if not same(got := exact(s, sql, summaries=summaries), want)]
    for c in ("i * 0.1 = 0.3", "big > 9007199254740995.5", "d = 0.1 + 0.2", "v = 0.3"):
        wrong += [c] * (not same(exact(s, f"DELETE FROM t WHERE {c}"), duck.execute(f"DELETE FROM t WHERE {c}").fetchall()))
    return [], wrong


@probe_on(nodes=2, spread=["always"])
def a_correlated_delete_removes_what_duckdbs_does(s, t):
    """P54, P138. With NULLs, NaN, both zeros and copies of rows."""
    rng, duck, wrong = random.Random(6), duckdb.connect(), []
    value = lambda: rng.choice(["NULL", "CAST('NaN' AS DOUBLE)", "CAST('-0.0' AS DOUBLE)", "0e0", "1e0", "2.5e0", "7e0"])
    row = lambda: f"({rng.choice(['NULL', 1, 2, 3, 4])}, {rng.choice(['NULL', 1, 2, 3, 4, 5, 6])}, {value()}, {rng.choice(['NULL', *map(repr, ['', 'a', 'A', 'a '])])})"
    both = lambda sql: (duck.execute(sql).fetchall(), exact(s, sql))
    both("CREATE TABLE u (k INT, n INT, v DOUBLE, w VARCHAR)"), both(f"INSERT INTO u VALUES {', '.join(row() for _ in range(7))}")
    for number, condition in enumerate([
            "EXISTS (SELECT 1 FROM u WHERE u.k = @.k)", "NOT EXISTS (SELECT 1 FROM u WHERE u.k = @.k AND u.n > @.n)", "n < (SELECT max(n) FROM @ b WHERE b.k = @.k)",
            "EXISTS (SELECT 1 FROM @ b WHERE b.k IS NOT DISTINCT FROM @.k AND b.n > @.n)", "n NOT IN (SELECT n FROM u WHERE u.k = @.k)", "v IN (SELECT v FROM u WHERE u.n <> @.n)",
            "(SELECT count(*) FROM u WHERE u.v = @.v) = 0", "k = 1 OR EXISTS (SELECT 1 FROM u WHERE u.w = @.w)", "n > ALL (SELECT n FROM u WHERE u.k = @.k)",
            "(SELECT count(*) FROM @ b WHERE b.k = @.k AND b.w = @.w) > 3", "(SELECT max(n) FROM u WHERE u.k = @.k) IS NULL", "NOT (n IN (SELECT n FROM u WHERE u.w = @.w)) AND v >= 0",
            "n = (SELECT n FROM @ b WHERE b.k = @.k AND n IS NOT NULL ORDER BY n DESC LIMIT 1)", "CAST(v AS VARCHAR) LIKE '-%' AND EXISTS (SELECT 1 FROM u WHERE u.k >= @.k)",
            "EXISTS (SELECT 1 FROM u WHERE u.k = @.k AND EXISTS (SELECT 1 FROM u c WHERE c.n = @.n))", "EXISTS (SELECT 1 FROM u WHERE k = 2 AND u.n <= @.n)"]):
        name = f"t{number}"
        both(f"CREATE TABLE {name} (k INT, n INT, v DOUBLE, w VARCHAR)")
        for _ in range(3):
            both(f"INSERT INTO {name} VALUES {', '.join(row() for _ in range(30))}")
        for sql in (f"DELETE FROM {name} WHERE {condition.replace('@', name)}", f"SELECT k, n, w, v FROM {name} ORDER BY 1, 2, 3, 4"):
            want, got = both(sql)
            wrong += [(condition, str(want)[:80], str(got)[:200])] * (not same(got, want))
    return [], wrong


# ---- holes

@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def a_hole_of_any_length_is_noticed_without_the_outline(s, t):
    """P5, P80, P115. damage.md: up to four versions at once, even with no listing; any number by a listing. Node 1 stood just before the hole."""
    wrong = []
    for length, listings in [(n, False) for n in (1, 2, 3, 4)] + [(n, True) for n in (2, 5, 9)]:
        name = f"t{length}{listings:d}"
        s.sql(f"CREATE TABLE {name} (x INT)"), put(s, name, 0, 1), xs(s, name, 1)
        with s.frozen(1):
            at = [put(s, name, x) or put(s, name, x) for x in range(1, length + 2)]
            time.sleep(1.5), s.nodes[0].stop()
            for version in at[:-1]:
                (s.cluster.root / "tables" / name / "_delta_log" / f"{version:020}.json").unlink()
            (s.cluster.root / "hints" / name / "outline").unlink(missing_ok=True)
        with contextlib.nullcontext() if listings else s.rule("refuse", f"^GET .*prefix=.*{name}", status=503):
            rows, written = xs(s, name, 1), put(s, name, 99, 1)
        print("   ", name, at, rows, written)
        wrong += [(name, rows, written)] * (written is not None or isinstance(rows, list) or rows[0] not in (500, 503))
        s.restart(0), s.restart(1)
    return [], wrong


# ---- measured time

def outlives_a_leap(s, t, days, first=0, stopped=False):
    """Rows of 30 days' retention, a version, a key and two statements' ids are all minutes old, whatever the store's clock says. Rows of 15 s must still go."""
    with store_with_a_clock(s) as leap:
        leap(first * 86400), s.cluster.start_nodes()
        s.sql("DROP TABLE IF EXISTS later", "nothing"), s.sql("CREATE TABLE later (x INT)"), s.sql(f"CREATE TABLE {t} (x INT) WITH (retention = '30 days')")
        s.sql("CREATE TABLE brief (x INT) WITH (retention = '15 seconds')"), s.sql(f"INSERT INTO {t} VALUES (0)", "once")
        at = {x: put(s, t, x) for x in range(1, 130)}
        time.sleep(15)
        [node.stop(signal.SIGTERM) for node in s.nodes if stopped], leap(days * 86400)
        s.cluster.start_nodes() if stopped else time.sleep(5)
        for x in range(130, 400):
            at[x] = put(s, t, x, x % 2) or put(s, t, x, x % 2)
            time.sleep(0.1)
        put(s, "brief", 1), s.restart(0), s.restart(1), time.sleep(60)
        now = ask(s, "SELECT extract(epoch FROM now()) AS n")[0]["n"]
        assert abs(now - time.time() - (first + days) * 86400) < 60 and all(at.values())
        before, past = xs(s, t), xs(s, f"{t} VERSION AS OF {at[2]}")
        s.sql("DROP TABLE IF EXISTS later", "nothing"), s.sql(f"INSERT INTO {t} VALUES (0)", "once")
        return (True, [0, 1, 2], at[3], 400, 0, 0), (before == list(range(400)), past, put(s, t, 3), s.count(t), s.count("later"), s.count("brief"))


pair = probe_on(nodes=2, spread=["auto"])


@pair
def a_store_whose_clock_leaps_forward_expires_nothing(s, t):
    """P1, P22, P53, P75, P127. collection.md: "A leap does not count, whether a node saw it or all were off"."""
    return outlives_a_leap(s, t, 40)


@pair
def a_leap_while_all_nodes_are_off_expires_nothing(s, t):
    return outlives_a_leap(s, t, 40, stopped=True)


@pair
def a_clock_that_was_behind_and_is_put_right_expires_nothing(s, t):
    return outlives_a_leap(s, t, 100, first=-100)


# ---- a directory that is not mounted

def waits_for_its_disk(s, t, forget):
    node, root = s.nodes[0], s.cluster.root
    s.sql(f"CREATE TABLE {t} (x INT)", node=0), put(s, t, 1), node.stop()
    root.rename(s.cluster.work / "away"), root.mkdir(), forget(), node.start()
    early = node.await_health(8), lines(s, "fresh x=1i 1"), [p.name for p in root.iterdir()]
    shutil.rmtree(root), root.mkdir()
    subprocess.check_call(["mount", "--bind", s.cluster.work / "away", root])
    try:
        return ((False, 503, []), True, [1]), (early, node.await_health(30), xs(s, t))
    finally:
        node.stop(), subprocess.call(["umount", "-l", root])


mounted = probe_on(nodes=1, spread=["never"], directory=True, cards=True)


@mounted
def a_node_waits_for_a_directory_that_it_has_served(s, t):
    """P1, P10, P113. damage.md, "Empty slots"."""
    return waits_for_its_disk(s, t, lambda: None)


@mounted
def a_new_node_waits_for_a_directory_that_fstab_names(s, t):
    """The same with an empty cache. Only this scenario's own mount namespace sees the table of file systems that it makes."""
    def forget():
        assert s.cluster.mounts
        s.nodes[0].wipe(), (s.cluster.work / "fstab").write_text(f"UUID=0a1b {s.cluster.root} ext4 defaults,nofail 0 2\n")
        subprocess.check_call(["mount", "--bind", s.cluster.work / "fstab", "/etc/fstab"])
    return waits_for_its_disk(s, t, forget)
