"""Tables that change under their rows: ALTER beside compaction, DELETE and retention, and DROP beside writers. On S3 and in a directory, under two faults at a time."""
import collections, contextlib, itertools, json, random, signal, subprocess, threading, time
import duckdb
from ..census import model
from ..census.clients import attempt, encode, outcome, sql_body
from .harness.cluster import APIARY
from .probes import probe_on, wide_table

CSV = {"Content-Type": "text/csv"}


def persist(s, path, body, headers=None, patience=150):
    end = time.time() + patience
    while outcome((got := attempt(random.choice(s.nodes), path, body, headers, leave=12))[0]) == "unknown" and time.time() < end:
        time.sleep(0.2)
    return got


def ask(s, sql, id=None, **more):
    a, data = persist(s, "/v1/sql", sql_body(sql, id, **more))
    return [tuple(row.values()) for row in json.loads(data)] if a["status"] == 200 else f"{a['status']} {a.get('error')}"


def differ(expected, got):
    if isinstance(got, str):
        return [got]
    expected, got = collections.Counter(expected), collections.Counter(got)
    return [(name, len(part), list(part)[:3]) for name, part in (("missing", expected - got), ("extra", got - expected)) if part]


@contextlib.contextmanager
def repeating(*steps):
    """Calls each step over and over, on a thread of its own."""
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


def faults(s, seed):
    """One step that strikes nodes, and one that strikes the store. The first node is spared by the first."""
    rng = random.Random(seed)

    def nodes():
        node = rng.choice(s.nodes[1:])
        if rng.random() < 0.5:
            node.stop(), node.start()
        else:
            with s.frozen(node.i):
                time.sleep(rng.choice((2, 8, 20)))
        time.sleep(5)

    def store():
        with s.rule(**rng.choice([dict(action="late", match="^PUT", secs=rng.choice((3, 15)), status=500, chance=0.15), dict(action="replay", match="^(PUT|DELETE|POST)", secs=rng.choice((3, 20))),
                                  dict(action="lose_reply", match="^PUT", status=500, chance=0.3), dict(action="stale", match="list-type", secs=20), dict(action="slow", match="/data/", secs=1)])):
            time.sleep(4)

    return nodes, store


def alters_beside_everything(s, t, seed):
    """P55, P72, P54, P56, P129, P134. One client writes, deletes and alters, and DuckDB does the same. Upkeep runs beside it, and readers compare summaries with rows."""
    rng, duck, wrong, ids, count = random.Random(seed), duckdb.connect(), [], itertools.count(), collections.Counter()
    columns = {"ts": "TIMESTAMP", "a": "BIGINT", "v": "DOUBLE"}
    duck.execute("SET TimeZone = 'UTC'"), duck.execute(f"CREATE TABLE {t} (ts TIMESTAMP, a BIGINT, v DOUBLE)")
    ask(s, f"CREATE TABLE {t} (ts TIMESTAMP, a BIGINT, v DOUBLE) WITH (time_column = 'ts', series = 'a', history = '20 seconds')", "create")
    of = lambda *kinds: [c for c, kind in columns.items() if kind in kinds]

    def formula(kind):
        k = rng.randrange(2, 9)
        value = {"TIMESTAMP": f"to_timestamp({1790000000 + rng.choice((0, 0, 40, -400)) * 86400} + n * {k})", "BIGINT": f"n % {k}", "DOUBLE": f"(n % {k * 11}) / 4e0", "VARCHAR": f"'s' || (n % {k})"}[kind]
        return f"CASE WHEN n % 13 <> {rng.randrange(20)} THEN {value} END"

    def condition():
        c = rng.choice(list(columns))
        return rng.choice([f"{c} IS NULL", f"{c} IS NOT NULL"] + [f"{c} {op} " + {"TIMESTAMP": "'2026-09-22 00:00:00'", "VARCHAR": "'s1'"}.get(columns[c], "2") for op in ("<", "=", "<>", "IS DISTINCT FROM")])

    def question():
        ts, key, v = rng.choice(of("TIMESTAMP")), rng.choice(of("BIGINT", "VARCHAR")), rng.choice(of("DOUBLE"))
        return rng.choice([f"SELECT {key}, count(*), count({v}), sum({v}), min({v}), max({v}) FROM {t} GROUP BY 1", f"SELECT count(*), sum({v}) FROM {t} WHERE {condition()}",
                           f"SELECT extract(epoch FROM date_trunc('day', {ts})), {key}, count(*), sum({v}) FROM {t} GROUP BY 1, 2", f"SELECT {key}, extract(epoch FROM max({ts})) FROM {t} GROUP BY 1",
                           f"SELECT {key}, count(*) FROM {t} WHERE {v} > 5 GROUP BY 1", f"SELECT {key}, median({v}), count(DISTINCT {v}) FROM {t} WHERE {condition()} GROUP BY 1",
                           f"SELECT count(*), count(d), sum(d) FROM (SELECT extract(epoch FROM {ts}) - extract(epoch FROM lag({ts}) OVER (PARTITION BY {key} ORDER BY {ts})) AS d FROM {t}) w"])

    def step():
        kind = rng.choice(["insert"] * 4 + ["add", "set", "set", "delete", "wait"] + ["ask"] * 5)
        count[kind] += 1
        if kind == "insert":
            some = [c for c in columns if rng.random() < 0.9] or ["a"]
            sql = f"INSERT INTO {t} ({', '.join(some)}) SELECT {', '.join(formula(columns[c]) + f' AS {c}' for c in some)} FROM generate_series(1, {rng.choice((3, 300, 30000, 70000))}) AS g(n)"
        elif kind == "add":
            columns[name := f"c{len(columns)}"] = ("TIMESTAMP", "VARCHAR", "DOUBLE", "BIGINT")[len(columns) % 4]
            sql = f"ALTER TABLE {t} ADD COLUMN {name} {columns[name]}"
        elif kind == "set":
            keys = of("BIGINT", "VARCHAR")
            sql = f"ALTER TABLE {t} SET (" + rng.choice([f"time_column = '{rng.choice(of('TIMESTAMP'))}'", f"series = '{','.join(rng.sample(keys, rng.randint(0, min(2, len(keys)))))}'",
                                                         f"retention = '{rng.choice(('1 hour', '400 days', ''))}'"]) + ")"
        elif kind == "delete":
            sql = f"DELETE FROM {t} WHERE {condition()} AND {condition()}"
        elif kind == "wait":
            return time.sleep(7)
        else:
            sql = question()
        expected = [] if kind == "set" else duck.execute(sql).fetchall()
        got = ask(s, sql, None if kind == "ask" else f"s{next(ids)}")
        print("   ", time.strftime("%X"), sql, str(got)[:100])
        wrong.extend((sql, found) for found in differ([] if kind == "add" else expected, got))

    with repeating(step, *faults(s, seed)):
        time.sleep(170)
    time.sleep(15)
    for sql in [question() for _ in range(25)]:
        wrong += [(sql, found) for summaries in (True, False) if (found := differ(duck.execute(sql).fetchall(), ask(s, sql, summaries=summaries)))]
    print("   ", count, ask(s, f"SELECT count(*) FROM {t}"))
    assert count["add"] and count["set"] and count["delete"]
    return [], wrong


@probe_on(nodes=3, spread=["auto", "always"], flags=["--keep-partials", "always"], sweep="30s")
def alters_beside_upkeep_and_two_faults_change_no_answer(s, t):
    return alters_beside_everything(s, t, 21)


@probe_on(nodes=3, spread=["auto", "always"], flags=["--keep-partials", "always"], sweep="30s", directory=True)
def alters_beside_upkeep_in_a_directory_change_no_answer(s, t):
    return alters_beside_everything(s, t, 22)


def drops_beside_writers(s, t, seed):
    """P28, P42, P47, P1, P45. The table is dropped, and comes back by CREATE with its columns in another order, or by a line. Each life is read just before its end.
    A write that began after one DROP was answered, and was acknowledged before that read, is there once. One acknowledged before the DROP was sent is not, and no value is in another column."""
    rng, numbers, acked, wrong, lives = random.Random(seed), itertools.count(1), {}, [], []

    def write():
        x, began = next(numbers), time.time()
        a, _ = persist(s, "/api/v2/write?precision=s", "".join(f"{name},k=k{x},copy={copy} x={x}i,y={-x}i,e{x // 40 % 3}={x}.5 {x}\n" for name in (t, "kept") for copy in range(2)).encode()) if x % 3 else \
            persist(s, f"/v1/tables/{t}/rows", f"y,k,x\n{-x},k{x},{x}\n{-x},k{x},{x}".encode(), {**CSV, "Idempotency-Key": str(x)})
        acked.update({x: (began, time.time())} if outcome(a) == "ok" else {})
        wrong.extend([(x, a)] * (outcome(a) != "ok" and x % 3 != 0))
        time.sleep(0.1)

    def life():
        sent, _, born = time.time(), ask(s, f"DROP TABLE IF EXISTS {t}", f"drop{len(lives)}"), time.time()
        if len(lives) % 2:
            ask(s, f"CREATE TABLE IF NOT EXISTS {t} ({', '.join(rng.sample(['time TIMESTAMP', 'x BIGINT', 'y BIGINT', 'k VARCHAR'], 4))}) WITH (time_column = 'time', history = '5 seconds')", f"create{len(lives)}")
        time.sleep(rng.choice((1, 3, 9)))
        read, got = time.time(), ask(s, f"SELECT x, y, k, count(*) FROM {t} GROUP BY 1, 2, 3")
        lives.append((sent, born, read, got if isinstance(got, list) else print("   ", got) or []))

    with repeating(write, write, write, write, life, *faults(s, seed)):
        time.sleep(150)
    for sent, born, read, got in lives:
        wrong += [("misplaced, halved or doubled", row) for row in got if row[1:] != (-row[0], f"k{row[0]}", 2)]
        wrong += [("of another life", row) for row in got if acked.get(row[0], (0, sent))[1] < sent]
        wrong += [("lost", x) for x, (began, end) in acked.items() if born < began and end < read and x not in [row[0] for row in got]]
    print(f"    {len(lives)} lives, {len(acked)} writes")
    assert len(lives) > 5
    return ([], []), (wrong[:9], differ([(x, 2) for x in acked if x % 3], ask(s, "SELECT x, count(*) FROM kept GROUP BY 1")))


@probe_on(nodes=4, spread=["auto"], sweep="30s")
def lines_and_batches_beside_drops_and_two_faults_count_once_in_one_life(s, t):
    return drops_beside_writers(s, t, 23)


@probe_on(nodes=4, spread=["auto"], sweep="30s", directory=True)
def lines_and_batches_beside_drops_in_a_directory_count_once_in_one_life(s, t):
    return drops_beside_writers(s, t, 24)


@probe_on(nodes=3, spread=["auto"], sweep="30s")
def no_row_goes_before_its_retention_beside_alters_deletes_and_two_faults(s, t):
    """P75, P129, P54, P19. Rows live for 40 s. The series changes and rows are deleted, so files of all ages are rewritten. None goes early or comes back, and in the end all go."""
    ask(s, f"CREATE TABLE {t} (ts TIMESTAMP, a INT, x INT) WITH (time_column = 'ts', retention = '40 seconds', history = '5 seconds')", "create")
    rng, numbers, acked, doomed, gone, wrong = random.Random(25), itertools.count(), {}, set(), set(), []

    def write():
        x, began = next(numbers), time.time()
        assert persist(s, f"/v1/tables/{t}/rows", f"ts,a,x\n{(1970, 2026, 2036)[x % 3]}-01-01T00:00:00Z,{x % 5},{x}".encode(), {**CSV, "Idempotency-Key": str(x)})[0]["status"] == 200
        acked[x] = began
        time.sleep(0.3)

    def change():
        time.sleep(4), doomed.update(some := rng.sample(sorted(acked), min(len(acked), 5)))
        ask(s, f"DELETE FROM {t} WHERE x IN ({', '.join(map(str, some + [-1]))})", f"d{time.time()}"), gone.update(some)
        ask(s, f"ALTER TABLE {t} SET (series = '{rng.choice(('a', 'x', ''))}')", f"a{time.time()}")

    def look():
        before, got = dict(acked), (set(gone), ask(s, f"SELECT x FROM {t}"))
        now, seen = time.time(), [x for x, in got[1]]
        wrong.extend([("early", x, round(now - began)) for x, began in before.items() if now - began < 39 and x not in seen and x not in doomed] + [("back", x) for x in seen if x in got[0] or seen.count(x) > 1])
        gone.update(before.keys() - set(seen)), time.sleep(1)

    with repeating(write, write, change, look, *faults(s, 25)):
        time.sleep(150)
    assert gone - doomed
    end = time.time() + 180
    while (left := ask(s, f"SELECT count(*) FROM {t}")) != [(0,)] and time.time() < end:
        time.sleep(5)
    return ([], [(0,)]), (wrong[:9], left)


@probe_on(nodes=3, spread=["auto"], directory=True, cards=True, sweep="10s")
def a_directory_whose_disk_fills_or_turns_read_only_loses_nothing(s, t):
    """P1, P9, P10, P117, P119. The disk of the bucket, which also has its archive, runs out of blocks or is remounted, beside writers, compaction, DELETEs and backups."""
    assert s.cluster.mounts
    disk, rng, numbers, acked, wrong, refused = s.cluster.work / "shared", random.Random(26), itertools.count(), {}, [], collections.Counter()
    disk.mkdir(), subprocess.check_call(["mount", "-t", "tmpfs", "-o", "size=400m", "disk", disk])
    cli = lambda *args, bucket="bucket": subprocess.run([APIARY, *map(str, args), "--bucket", disk / bucket], capture_output=True, text=True)
    try:
        s.cluster.url = str(disk / "bucket")
        [s.restart(node.i) for node in s.nodes], ask(s, f"CREATE TABLE {t} (b INT, x BIGINT) WITH (history = '5 seconds')")

        def write():
            b, began = next(numbers), time.time()
            size = 20_000 if b % 5 == 0 else 2
            a, _ = persist(s, f"/v1/tables/{t}/rows", ("b,x\n" + "".join(f"{b},{x * 7919 % 100003}\n" for x in range(size))).encode(), {**CSV, "Idempotency-Key": str(b)})
            acked[b] = size
            refused["writes held up"] += time.time() > began + 4
            wrong.extend([a] * (a["status"] != 200))
            if b % 10 == 0:
                wrong.extend(differ([(acked.pop(b),)], ask(s, f"DELETE FROM {t} WHERE b = {b}", f"d{b}")))
            time.sleep(0.1)

        def fill():
            time.sleep(3)
            used = int(subprocess.check_output(["df", "--output=used", "-k", disk]).split()[1])
            option = rng.choice([f"size={used + rng.choice((8, 100, 400))}k"] * 3 + ["ro"])
            refused[option[:2]] += not subprocess.call(["mount", "-o", f"remount,{option}", disk], stderr=subprocess.DEVNULL)
            time.sleep(rng.choice((2, 6, 25))), subprocess.check_call(["mount", "-o", "remount,rw,size=400m", disk])

        def backup():
            refused["backups"] += bool(cli("backup", "--to", disk / "archive", "--keep", 1).returncode)
            done = cli("restore", "--from", disk / "archive", "--dry-run", bucket="new")
            wrong.extend([done.stderr] * bool(done.returncode)), time.sleep(1)

        assert not cli("backup", "--to", disk / "archive").returncode
        with repeating(write, write, write, fill, backup, faults(s, 26)[0]):
            time.sleep(150)
        print(f"    {len(acked)} batches", refused)
        assert refused["si"] and refused["writes held up"]
        [s.restart(node.i) for node in s.nodes]
        return ([], [], 0), (wrong[:5], differ(acked.items(), ask(s, f"SELECT b, count(*) FROM {t} GROUP BY 1")), cli("check").returncode)
    finally:
        [node.stop() for node in s.nodes], subprocess.call(["umount", "-l", disk])


@probe_on(nodes=1, spread=["always"])
def merges_and_deletes_of_a_wide_table_beside_sorts_stay_within_memory(s, t):
    """P60. What the nodes of the random runs were doing at their peaks, on one node."""
    wide_table(s, t)
    numbers, peak, doing = itertools.count(21), [0], ["nothing"]

    def rewrite():
        for sql in (f"DELETE FROM {t} WHERE w % 1000 = 1", f"DELETE FROM {t}"):
            doing[0] = sql
            print("   ", s.sql(sql, node=0), peak)
        doing[0] = "writes and merges"
        for _ in range(12):
            kind, body = encode(model.rows(next(numbers), 100_000, True), "arrow")
            persist(s, f"/v1/tables/{t}/rows", body, {"Content-Type": kind})
        time.sleep(next(numbers) % 3 * 5)

    def sort():
        attempt(s.nodes[0], "/v1/sql", sql_body("SELECT max(k) FROM (SELECT row_number() OVER (ORDER BY md5(CAST(value AS VARCHAR))) AS k FROM range(2000000))"))

    def measure():
        peak[:] = max(peak, [s.nodes[0].memory(), doing[0]])
        time.sleep(0.01)

    with repeating(rewrite, sort, sort, measure):
        time.sleep(120)
    print("    peak:", peak)
    return True, peak[0] <= 512


# ---- what `later/` leaves open

@probe_on(nodes=3, spread=["auto"])
def batches_that_branch_count_each_line_once(s, t):
    """P45, P128. A batch that is the beginning of another adds nothing, at its first sending too."""
    rng, numbers, most = random.Random(27), itertools.count(1), collections.Counter()
    send = lambda part: persist(s, "/api/v2/write?precision=s", "".join(f"{t},k={x % 3} x={x}i {x // 3}\n" for x in part).encode())[0]["status"]
    for _ in range(30):
        tree = [(next(numbers),)]
        for _ in range(7):
            parent = rng.choice(tree)
            tree.append(parent[:rng.randint(1, len(parent))] + tuple(next(numbers) for _ in range(rng.randint(0, 3))))
        assert {f.result() for f in [s.later(send, part) for part in rng.sample(tree, len(tree))]} == {204}
        most.update(x for part in set(tree) if not any(other != part and other[:len(part)] == part for other in tree) for x in part)
    got = dict(ask(s, f"SELECT x, count(*) FROM {t} GROUP BY 1"))
    return [], [(x, got.get(x), n) for x, n in most.items() if got.get(x) != 1]


@probe_on(nodes=3, spread=["auto"])
def equal_lines_beside_a_bad_one_count_once_and_outlive_lost_answers(s, t):
    """P45. Equal lines are one point. Each batch goes to any node, and some are sent twice, as after a lost answer."""
    rng, expected = random.Random(28), set()
    assert persist(s, "/api/v2/write?precision=s", f"{t} x=-1i -1".encode())[0]["status"] == 204
    for run in range(30):
        batch = [100 * run + rng.randrange(3) for _ in range(rng.randint(2, 12))]
        expected.update(batch)
        batch.insert(rng.randint(0, len(batch)), None)
        body = "".join(f'{t} x="wet" {100 * run}\n' if x is None else f"{t} x={x}i {x}\n" for x in batch).encode()
        assert {persist(s, "/api/v2/write?precision=s", body)[0]["status"] for _ in range(1 + run % 2)} == {204}
    return [], differ([(x,) for x in expected], ask(s, f"SELECT x FROM {t} WHERE x >= 0"))
