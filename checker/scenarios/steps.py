"""A backup, a restore or a repair meets one fault at each of its requests in turn, every time on a fresh copy of one bucket."""
import contextlib, http.client, http.server, json, os, queue, random, re, shutil, signal, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from ..census.clients import attempt, outcome, sql_body
from .harness.cluster import APIARY
from .probes import probe_on

four = probe_on(nodes=4, spread=["never"])
STARTING = threading.Lock()


class Link(http.server.ThreadingHTTPServer):
    """A way to the store. At the `at`th request for which `counts(method, path, status)` holds, `strike(body)` gives the body of the reply. With `early`, it is called before the request lands.
    `change(method, path, status, body)` gives the status and body of every reply."""
    request_queue_size = 256

    def __init__(self, s, counts, at=None, strike=None, early=False, change=lambda method, path, *reply: reply):
        link, lock, gate = self, threading.Lock(), threading.Event()
        self.seen = []
        gate.set()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def struck(self, status, body):
                with lock:
                    mine = "/probes/" not in self.path and counts(self.command, self.path, status) and (link.seen.append(f"{self.command} {self.path}") or len(link.seen) - 1 == at)
                    mine and gate.clear()
                try:
                    return strike(body) if mine else body
                finally:
                    mine and gate.set()

            def serve(self):
                sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))
                gate.wait(), early and self.struck(None, None)
                with contextlib.closing(http.client.HTTPConnection(s.cluster.store_at, timeout=30)) as store:
                    store.request(self.command, self.path, sent, dict(self.headers))
                    reply = store.getresponse()
                    body = reply.read()
                status, body = change(self.command, self.path, reply.status, body if early else self.struck(reply.status, body))
                self.send_response_only(status)
                headers = [("Content-Type", "text/html"), ("ETag", '"65f1a2b3-39"')] if body.startswith((b"<html>", b"404 page")) else reply.getheaders()
                [self.send_header(k, v) for k, v in headers if k.lower() not in ("connection", "transfer-encoding", "content-length")]
                self.send_header("Content-Length", len(body)), self.end_headers(), self.wfile.write(body)

            do_GET = do_PUT = do_POST = do_DELETE = serve

        super().__init__(("127.0.0.1", 0), Handler)
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def handle_error(self, *_):
        pass

    def __exit__(self, *_):
        self.shutdown(), self.server_close()


class Case:
    """A copy of the bucket, and of its archive if there is one, with a node to itself."""

    def __init__(self, s, name, node):
        self.s, self.node, self.said = s, node, []
        self.root, self.url, self.archive = s.cluster.root.with_name(name), f"s3://jepsen/{name}", f"s3://jepsen/{name}-archive"
        for old, new in (("p", name), ("archive", f"{name}-archive")):
            self.root.with_name(old).exists() and subprocess.check_call(["cp", "-a", self.root.with_name(old), self.root.with_name(new)])

    def launch(self, *args, link=None, bucket=None):
        env = {**os.environ, **self.s.cluster.direct, **({"AWS_ENDPOINT_URL": f"http://127.0.0.1:{link.server_port}"} if link else {})}
        self.process = subprocess.Popen([APIARY, *map(str, args), "--bucket", bucket or self.url], env=env, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        return self.process

    def cli(self, *args, **more):
        process = self.launch(*args, **more)
        self.said.append(f"apiary {args}: {process.communicate()[0]} -> {process.returncode}")
        return process.returncode

    def start(self, bucket=None, patience=30, upkeep=False):
        self.node.stop(), self.node.wipe()
        with STARTING:
            self.s.cluster.url = bucket or self.url
            self.node.start(*["--no-upkeep"] * (not upkeep))
        end = time.time() + patience
        while not (well := self.node.await_health(0.3)) and self.node.process.poll() is None and time.time() < end:
            pass
        return well


def call(node, path, body, headers=None, patience=20):
    end = time.time() + patience
    while outcome((got := attempt(node, path, body, headers, leave=patience))[0]) == "unknown" and time.time() < end:
        time.sleep(0.3)
    return got


def ask(node, sql, id=None):
    a, data = call(node, "/v1/sql", sql_body(sql, id))
    return [v for row in json.loads(data) for v in row.values()] if a["status"] == 200 else f"{a['status']} {a.get('error')}"


def put(node, b, patience=20):
    """Batch b. Every third is too large for a repair to try each bit of its file."""
    a, data = call(node, "/v1/tables/t/rows", ("b,x\n" + "".join(f"{b},{x * x * 7919 % 1000003}\n" for x in range(size(b)))).encode(), {"Content-Type": "text/csv", "Idempotency-Key": str(b)}, patience)
    return json.loads(data)["version"] if a["status"] == 200 else None


def size(b):
    return 20_000 if b % 3 == 0 else 2


def batches(node):
    """The number of each batch, as often as the table has it."""
    got = ask(node, "SELECT b, count(*) FROM t GROUP BY 1 ORDER BY 1")
    return got if isinstance(got, str) else [b if n % size(b) == 0 else (b, n) for b, n in zip(got[::2], got[1::2]) for _ in range(max(1, n // size(b)))]


def story(s, backup=False):
    """Batches 1 to 4 are merged, 2 is deleted, and 5 to 9 follow. Gives the version of each."""
    node = s.nodes[0]
    [other.stop(signal.SIGTERM) for other in s.nodes[1:]], ask(node, "CREATE TABLE t (b INT, x BIGINT)")
    at = {b: put(node, b) for b in range(1, 5)}
    assert any(ask(node, "SELECT count(*) FROM t$history WHERE operation = 'OPTIMIZE'") != [0] or time.sleep(1) for _ in range(90))
    node.stop(signal.SIGTERM), node.start("--no-upkeep"), node.await_health()
    assert not backup or not subprocess.call([APIARY, "backup", "--to", "s3://jepsen/archive", "--bucket", s.cluster.url], env={**os.environ, **s.cluster.direct})
    assert ask(node, "DELETE FROM t WHERE b = 2") == [2]
    at |= {b: put(node, b) for b in range(5, 10)}
    time.sleep(2), node.stop(signal.SIGTERM)
    return at


def lose(s, version):
    (s.cluster.root / "tables/t/_delta_log" / f"{version:020}.json").unlink()


def at_each_step(s, play, most=48):
    """`play(case, at)` gives its link and what it found wrong. It runs once with no fault, which counts the steps, and then for each of them, or for `most`."""
    free = queue.Queue()
    [free.put(node) for node in s.nodes]

    def run(at):
        case = Case(s, f"case{at}", free.get())
        try:
            link, wrong = play(case, at)
        finally:
            case.node.stop(), free.put(case.node), [shutil.rmtree(path, ignore_errors=True) for path in case.root.parent.glob(f"case{at}-*")], shutil.rmtree(case.root, ignore_errors=True)
        step = link.seen[at] if at is not None and at < len(link.seen) else None
        print(f"    step {at}: {step}: {wrong or 'right'}", *(case.said if wrong or at is None else ()), sep="\n")
        return link.seen, step, wrong

    seen, _, wrong = run(None)
    assert seen and not wrong, wrong
    steps = sorted(random.Random(1).sample(range(len(seen)), min(most, len(seen))))
    with ThreadPoolExecutor(len(s.nodes)) as pool:
        results = list(pool.map(run, steps))
    assert sum(step is not None for _, step, _ in results) > len(steps) / 2
    return [], [(step, wrong) for _, step, wrong in results if wrong]


def writes(method, path, status):
    return method != "GET"


def reads(method, path, status):
    return method == "GET" and status in (200, 206) and re.search("/(tables|keys|floors/t|repairs)/", path)


def garbled(body):
    return body[:len(body) // 2] + bytes([body[len(body) // 2] ^ 1]) + body[len(body) // 2 + 1:]


def mended(case, lost, more=()):
    """What is wrong after a repair that may have lost only these batches. They can be sent again, and the rest count once if they are."""
    if case.cli("repair", "--yes") or not case.start():
        return "not repaired"
    everything = [1, *range(3, 10), *more]
    if not isinstance(first := batches(case.node), list) or [b for b in first if b not in lost] != [b for b in everything if b not in lost]:
        return f"has {first}"
    [put(case.node, b, 3) for b in [2, *everything]]
    return f"has {end} once all are sent again" if (end := batches(case.node)) != everything else "check fails" * bool(case.cli("check"))


@four
def one_garbled_read_makes_a_repair_lose_nothing_more(s, t):
    """P123: it "loses nothing else". One version is really lost, and one reply has one bit wrong."""
    lose(s, story(s)[7])

    def play(case, at):
        with Link(s, reads, at, garbled) as link:
            case.cli("repair", "--yes", link=link)
        return link, mended(case, [7])

    return at_each_step(s, play, 90)


@four
def a_repair_that_is_killed_after_any_write_is_finished_by_the_next(s, t):
    """P124. A version is lost. If the node can write in between, that is kept too."""
    lose(s, story(s)[7])

    def play(case, at):
        with Link(s, writes, at, lambda body: case.process.kill() or body) as link:
            case.cli("repair", "--yes", link=link)
        acknowledged = case.start() and put(case.node, 10, 2)
        return link, mended(case, [7] if acknowledged else [7, 10], [10])

    return at_each_step(s, play)


def stalled_repair(s, counts, most):
    lose(s, story(s)[7])

    def play(case, at):
        def meanwhile(_):
            stalled = case.process
            stalled.send_signal(signal.SIGSTOP)
            done.append(not case.cli("repair", "--yes") and case.start() and all(put(case.node, b) for b in (7, 10, 11, 12)))
            stalled.send_signal(signal.SIGCONT)

        done = []
        with Link(s, counts, at, meanwhile, early=True) as link:
            case.cli("repair", "--yes", link=link)
        sound = not done or not case.cli("check")
        return link, "the second could not finish" if done == [False] else mended(case, [] if done else [7], [10, 11, 12] * len(done)) or "it spoilt the bucket" * (not sound)

    return at_each_step(s, play, most)


@four
def a_repair_that_wakes_at_any_write_after_another_has_finished_loses_nothing(s, t):
    """P124, P1. The first seems dead, so it is run again, and clients write. Then the first goes on."""
    return stalled_repair(s, writes, 48)


@four
def a_repair_that_wakes_at_any_read_after_another_has_finished_loses_nothing(s, t):
    return stalled_repair(s, lambda method, path, status: method == "GET" and re.search("tables|keys|floors(/|%2F)t", path), 60)


@four
def a_backup_that_wakes_at_any_step_after_two_others_spoils_none(s, t):
    """P119. All have `--keep 1`. The newest that succeeded must restore, with every batch."""
    story(s, backup=True)

    def play(case, at):
        def meanwhile(_):
            stalled = case.process
            stalled.send_signal(signal.SIGSTOP), case.start()
            done.extend(put(case.node, b) and not case.cli("backup", "--to", case.archive, "--keep", 1) for b in (10, 12))
            stalled.send_signal(signal.SIGCONT)

        done = []
        with Link(s, lambda method, path, status: "archive" in path or method == "POST", at, meanwhile, early=True) as link:
            case.cli("backup", "--to", case.archive, "--keep", 1, link=link)
        if not all(done) or case.cli("restore", "--from", case.archive, bucket=case.url + "-new") or not case.start(case.url + "-new"):
            return link, "no backup"
        return link, f"has {got}" if (got := batches(case.node)) != [1, *range(3, 10), *[10, 12][:len(done)]] else ""

    return at_each_step(s, play)


@four
def one_garbled_read_makes_no_backup_or_restore_wrong(s, t):
    """P119, P120. Each is run again if it fails."""
    story(s, backup=True)

    def play(case, at):
        with Link(s, lambda method, path, status: method == "GET" and status in (200, 206) and "list-type" not in path, at, garbled) as link:
            codes = [case.cli(*args, link=link, bucket=bucket) and case.cli(*args, bucket=bucket)
                     for args, bucket in ((("backup", "--to", case.archive, "--keep", 1), None), (("restore", "--from", case.archive), case.url + "-new"))]
        return link, f"fails: {codes}" if any(codes) or not case.start(case.url + "-new") else mended(setattr(case, "url", case.url + "-new") or case, [])

    return at_each_step(s, play, 60)


@four
def a_restore_that_wakes_at_any_write_after_another_has_finished_loses_nothing(s, t):
    """P120, P1. No node starts meanwhile on a part of the bucket. The first seems dead, so it is run again, and clients write. Then the first goes on."""
    story(s), subprocess.check_call([APIARY, "backup", "--to", "s3://jepsen/archive", "--bucket", s.cluster.url], env={**os.environ, **s.cluster.direct})

    def play(case, at):
        def meanwhile(_):
            stalled = case.process
            stalled.send_signal(signal.SIGSTOP)
            early.append(any(case.root.with_name(case.root.name + '-new').glob('settings/0*')) and case.start(patience=3) and batches(case.node)), case.node.stop()
            done.append((early[0] or not case.cli("restore", "--from", case.archive)) and case.start() and all(put(case.node, b) for b in (10, 11, 12)))
            stalled.send_signal(signal.SIGCONT)

        done, early, case.url = [], [], case.url + "-new"
        with Link(s, writes, at, meanwhile, early=True) as link:
            case.cli("restore", "--from", case.archive, link=link)
        if done == [False] or any(early) and early[0] != [1, *range(3, 10)]:
            return link, f"the second could not finish, or a node saw {early}"
        return link, mended(case, [], [10, 11, 12] * len(done))

    return at_each_step(s, play)


@four
def upkeep_takes_nothing_from_a_table_whose_repair_was_killed(s, t):
    """P124, P76. The table keeps 5 s of history, and a node tends it for 25 s before the repair is run again."""
    at = story(s)
    s.restart(0, "--no-upkeep"), ask(s.nodes[0], "ALTER TABLE t SET (history = '5 seconds')"), time.sleep(2), s.nodes[0].stop(signal.SIGTERM), lose(s, at[7])

    def play(case, at):
        with Link(s, writes, at, lambda body: case.process.kill() or body) as link:
            case.cli("repair", "--yes", link=link)
        acknowledged = case.start(upkeep=True) and put(case.node, 10, 2)
        time.sleep(25)
        return link, mended(case, [7] if acknowledged else [7, 10], [10])

    return at_each_step(s, play)


@four
def a_repair_keeps_what_a_node_does_to_the_table_at_any_step(s, t):
    """P124, P28. A node that had read the lost version goes on. While the repair stands still, it deletes, or drops the table and makes it again. What it does not acknowledge is sent again."""
    lost = story(s)[7]

    def play(case, at):
        statements = ["DELETE FROM t WHERE b = 8", "ALTER TABLE t ADD COLUMN y INT"] if (at or 0) % 2 else ["DROP TABLE t", "CREATE TABLE t (b INT, x BIGINT, y INT)"]
        statements, acknowledged = [*statements, "INSERT INTO t VALUES (10, 1, 5), (10, 2, 5)"], []

        def meanwhile(_):
            case.process.send_signal(signal.SIGSTOP)
            while (k := len(acknowledged)) < 3 and call(case.node, "/v1/sql", sql_body(statements[k], f"s{k}"), patience=2)[0]["status"] == 200:
                acknowledged.append(k)
            case.process.send_signal(signal.SIGCONT)

        case.start(), put(case.node, 11), batches(case.node), (case.root / "tables/t/_delta_log" / f"{lost:020}.json").unlink()
        with Link(s, lambda method, path, status: method != "GET" or re.search("list-type|floors/t|json", path), at, meanwhile, early=True) as link:
            code = case.cli("repair", "--yes", link=link) and case.cli("repair", "--yes")
        rest = [ask(case.node, statements[k], f"s{k}") for k in range(len(acknowledged), 3)]
        got = code, case.start() and [b for b in batches(case.node) if b != 7], ask(case.node, "SELECT sum(y) FROM t"), case.cli("check")
        print("   ", at, "acknowledged meanwhile:", acknowledged)
        return link, f"{acknowledged} {rest} {got}" * (got != (0, [1, 3, 4, 5, 6, 9, 10, 11] if (at or 0) % 2 else [10], [10], 0))

    return at_each_step(s, play)


def for_each(s, cases, play):
    """`play(case, it)` gives what it found wrong."""
    free = queue.Queue()
    [free.put(node) for node in s.nodes]

    def run(k):
        case = Case(s, f"case{k}", free.get())
        try:
            wrong = play(case, cases[k])
        finally:
            case.node.stop(), free.put(case.node)
        print(f"    step {k}: {cases[k]}: {wrong or 'right'}", *(case.said if wrong else ()), sep="\n")
        return [(cases[k], wrong)] * bool(wrong)

    with ThreadPoolExecutor(len(s.nodes)) as pool:
        return [], sum(pool.map(run, range(len(cases))), [])


def listings_without(hidden, struck):
    """Listings from before the objects that `hidden(key)` names were written."""
    def entry(found):
        return struck.append(found[1]) or b"" if hidden(found[1].decode()) else found[0]
    return lambda method, path, status, body: (status, re.sub(rb"<Contents>.*?<Key>([^<]*)</Key>.*?</Contents>", entry, body, flags=re.S) if "list-type" in path else body)


@four
def a_repair_whose_listings_are_stale_loses_nothing_more(s, t):
    """P123, P124. protocol.md does not assume "that listings are fresh". They are as they were before some version, and one to five versions are lost."""
    at = story(s)

    def play(case, it):
        before, lost = it
        [(case.root / "tables/t/_delta_log" / f"{at[b]:020}.json").unlink() for b in lost]
        hidden = lambda key: (found := re.search(r"/(?:tables/t/\w+|keys/t)/(\d{20})", key)) and int(found[1]) >= at[before]
        with Link(s, writes, change=listings_without(hidden, struck := [])) as link:
            case.cli("repair", "--yes", link=link)
        assert struck
        return mended(case, lost)

    return for_each(s, [(before, lost) for before in (3, 5, 8, 9) for lost in ([5], [7], [6, 7], [5, 6, 7, 8])], play)


@four
def a_backup_or_restore_whose_listings_are_stale_loses_nothing(s, t):
    """P118 to P120. The restore must take the newest backup, and `--keep` must spare it."""
    story(s, backup=True)

    def play(case, it):
        stale_backup, stale_restore = it
        listed = lambda: {str(path.relative_to(case.root.parent)) for path in case.root.parent.glob(f"{case.root.name}*/**/*")}
        old, struck = listed(), []
        case.start(), ask(case.node, "DROP TABLE IF EXISTS u", "nothing"), ask(case.node, "CREATE TABLE u (x INT)", "u"), put(case.node, 10)
        assert not case.cli("backup", "--to", case.archive) and put(case.node, 12)
        with Link(s, writes, change=listings_without(lambda key: key not in old, struck)) as link:
            newest = not case.cli("backup", "--to", case.archive, "--keep", 1, link=link if stale_backup else None)
            code = case.cli("restore", "--from", case.archive, link=link if stale_restore else None, bucket=case.url + "-new")
        assert struck
        if code and case.cli("restore", "--from", case.archive, bucket=case.url + "-new") or not case.start(case.url + "-new"):
            return "no backup"
        got = batches(case.node), ask(case.node, "DROP TABLE IF EXISTS u", "nothing"), ask(case.node, "SELECT count(*) FROM u")
        return f"has {got}" * (got != ([1, *range(3, 11), *[12] * newest], [], [0]))

    return for_each(s, [(True, False), (False, True), (True, True)], play)


@four
def a_repair_gives_up_no_object_that_the_store_will_not_give_just_now(s, t):
    """P123, P10, P113. One version is really lost. One kind of sound object gets an error or a page, from the start or from the raising of the floor on."""
    lose(s, story(s)[7])
    replies = {403: b"<Error><Code>AccessDenied</Code></Error>", 404: b"404 page not found", 200: b"<html>Your data allowance has run out.</html>"}

    def play(case, it):
        status, pattern, late = it
        floors, struck = [], []

        def change(method, path, *reply):
            floors.extend([path] * (method == "PUT" and "/floors/t/" in path))
            if method == "GET" and re.search(pattern, path) and (floors or not late):
                struck.append(path), len(struck) > 30 and case.process.kill()
                return status, replies[status]
            return reply

        with Link(s, writes, change=change) as link:
            limit = threading.Timer(20, lambda: case.process.kill())
            limit.start(), case.cli("repair", "--yes", link=link), limit.cancel()
        assert struck
        return mended(case, [7])

    return for_each(s, [(status, pattern, late) for status in replies for pattern in (r"011\.json", r"/data/0+9-") for late in (False, True)], play)


@four
def a_repair_of_any_run_of_versions_leaves_one_readable_life(s, t):
    """P123, P28. The table is made three times, with other columns. Up to three versions in a row are lost, and their files are adopted or not.
    The table must be readable, with no row twice or in other columns. Whatever the last life added after the loss is there, and if its CREATE is not lost, nothing of an earlier life is."""
    statements = ["CREATE TABLE t (x INT, y VARCHAR)", "INSERT INTO t VALUES (1, '1')", "INSERT INTO t VALUES (2, '2')", "DROP TABLE t", "CREATE TABLE t (y INT, x INT)", "INSERT INTO t VALUES (3, 3)",
                  "DROP TABLE t", "CREATE TABLE t (x BIGINT)", "INSERT INTO t VALUES (4)", "ALTER TABLE t ADD COLUMN y DOUBLE", "INSERT INTO t VALUES (5, 5)", "INSERT INTO t VALUES (6, 6)", "INSERT INTO t VALUES (7, 7)"]
    [node.stop(signal.SIGTERM) for node in s.nodes], s.restart(0, "--no-upkeep"), [ask(s.nodes[0], sql) for sql in statements], time.sleep(2)
    assert ask(s.nodes[0], "SELECT max(version) FROM t$history") == [len(statements) - 1]
    s.nodes[0].stop(signal.SIGTERM)

    def play(case, it):
        lost, flags = it
        [(case.root / "tables/t/_delta_log" / f"{version:020}.json").unlink() for version in lost]
        if case.cli("repair", "--yes", *flags) or not case.start():
            return "not repaired"
        ask(case.node, "ALTER TABLE t ADD COLUMN IF NOT EXISTS y DOUBLE")
        if not isinstance(got := ask(case.node, "SELECT x, CAST(y AS INT) FROM t ORDER BY 1"), list):
            return got
        rows, kept = list(zip(got[::2], got[1::2])), [(x, None if x == 4 else x) for version, x in ((8, 4), (10, 5), (11, 6), (12, 7)) if version not in lost or flags]
        allowed = {(4, None), *((x, x) for x in range(1 if 7 in lost else 5, 8))}
        return f"has {rows}" * (len(set(rows)) < len(rows) or not set(kept) <= set(rows) <= allowed)

    return for_each(s, [(range(first, first + n), flags) for n in (1, 2, 3) for first in range(1, 12 - n) for flags in ([], ["--adopt-files"])], play)


@four
def a_repair_of_a_large_file_loses_the_rows_that_it_says_from_summaries_too(s, t):
    """P123, P122, P56, P119, P120. A tidy file with several row groups and summaries has a bit flipped, in the bucket or in the archive."""
    node = s.nodes[0]
    [other.stop(signal.SIGTERM) for other in s.nodes[1:]], ask(node, "CREATE TABLE t (ts TIMESTAMP, b INT, x BIGINT) WITH (time_column = 'ts', series = 'b', history = '5 seconds')")
    [ask(node, f"INSERT INTO t SELECT to_timestamp(1790000000 + value), value % 4, value * value % 1000003 FROM range({k}, {k + 100_000})") for k in range(0, 400_000, 100_000)]
    time.sleep(45)
    assert "rollup" in str(ask(node, "EXPLAIN SELECT b, count(*), sum(x) FROM t GROUP BY 1"))
    node.stop(signal.SIGTERM), subprocess.check_call([APIARY, "backup", "--to", "s3://jepsen/archive", "--bucket", s.cluster.url], env={**os.environ, **s.cluster.direct})
    name = max(s.cluster.root.glob("tables/t/data/*"), key=lambda path: path.stat().st_size).name

    def flip(folder, where):
        path, = folder.glob(f"**/data/{name}")
        with open(path, "r+b") as file:
            byte = os.pread(file.fileno(), 1, at := int(path.stat().st_size * where))
            os.pwrite(file.fileno(), bytes([byte[0] ^ 4]), at)

    def play(case, it):
        where, way = it
        archive, new = case.root.with_name(case.root.name + "-archive"), case.url + "-new"
        way in ("alone", "backup", "both") and flip(case.root, where), way in ("skip", "verify", "both") and flip(archive, 1 - where)
        if way in ("skip", "verify"):
            assert case.cli("restore", "--from", case.archive, "--dry-run") and (way == "skip" or not case.cli("backup", "--to", case.archive, "--verify"))
            assert not case.cli("restore", "--from", case.archive, *["--skip-damaged"] * (way == "skip"), bucket=new)
            case.url = new
        if case.cli("repair", "--yes", *["--from", case.archive] * (way in ("backup", "both"))) or not case.start():
            return "not repaired"
        said = case.said[-1].split("This is what it came to")[-1]
        lost = sum(int(n.replace(",", "")) for n in re.findall(r"LOST: [^\n]*?([\d,]+) (?:of its [\d,]+ )?rows", said))
        got = [ask(case.node, f"SELECT count(*), sum(x), count(DISTINCT b) FROM t WHERE {c}") for c in ("true", "x + b >= 0 AND x = extract(epoch FROM ts - to_timestamp(1790000000))::BIGINT ^ 2 % 1000003")]
        print("   ", it, lost, got, said)
        return f"{lost} lost, {got}" * (got[0] != got[1] or got[0][0] != 400_000 - lost or way in ("backup", "verify") and lost > 0)

    return for_each(s, [(where, way) for where in (0.1, 0.6, 0.9995) for way in ("alone", "backup", "both", "skip", "verify")], play)


@four
def an_old_backup_never_makes_the_repair_of_a_trimmed_ledger_worse(s, t):
    """P123, P122. The backup is from before the history, a DELETE and later compactions. Each object is lost in turn, and repaired with it and without.
    With it no row may be doubled, none missing that was kept without it, and none back from the DELETE unless the report says so."""
    story(s, backup=True)
    node = s.nodes[0]
    s.restart(0), ask(node, "ALTER TABLE t SET (history = '8 seconds')"), time.sleep(40)
    [put(node, b) for b in (10, 11, 12)], time.sleep(7), [put(node, b) for b in (13, 14)], time.sleep(1.5), node.stop(signal.SIGTERM)
    objects = [str(path.relative_to(s.cluster.root)) for pattern in ("tables/t/_delta_log/0*", "tables/t/data/*", "floors/t/0*", "keys/t/*") for path in sorted(s.cluster.root.glob(pattern))]
    assert "tables/t/_delta_log/00000000000000000005.json" not in objects

    def play(case, lost):
        got, plain = [], Case(s, case.root.name + "-plain", case.node)
        for it, flags in ((plain, []), (case, ["--from", case.archive])):
            [(it.root / name).unlink() for name in lost]
            got.append("not repaired" if it.cli("repair", "--yes", *flags) or not it.start() else batches(it.node))
        without, having = got
        warned = re.search("undo|come back", case.said[-1], re.I)
        return f"{without} without, {having} with" * bool(isinstance(having, str) or len(set(having)) < len(having) or set(without) - set(having) or 2 in having and not warned)

    return for_each(s, [[name] for name in objects] + [[name for name in objects if "checkpoint" in name]], play)


@four
def what_a_repair_sets_aside_is_whole_though_one_read_was_garbled(s, t):
    """P123. recovery.md: the rows of a lost version can be loaded "later with `apiary load`", from `repairs/`. So that copy must be the file."""
    lose(s, version := story(s)[6])
    original, = s.cluster.root.glob(f"tables/t/data/{version:020}-*")

    def play(case, at):
        with Link(s, lambda method, path, status: reads(method, path, status) and original.name in path, at, garbled) as link:
            code = case.cli("repair", "--yes", link=link) and case.cli("repair", "--yes")
        copies = [path.read_bytes() == original.read_bytes() for path in case.root.glob(f"repairs/t/*/{original.name}")]
        return link, f"{code}, whole copies: {copies}" * bool(code or True not in copies)

    return at_each_step(s, play)


@four
def a_command_that_cannot_open_its_files_takes_them_for_neither_lost_nor_absent(s, t):
    """P123, P118, P119, P10. In a directory, a user who may not read one file or folder, or may open few files, repairs a lost version or makes a backup."""
    at = story(s)
    s.cluster.work.chmod(0o755), shutil.copy(APIARY, binary := s.cluster.work / "apiary")

    def play(case, it):
        command, limit = it
        archive, case.url = case.root.with_name(case.root.name + "-archive"), str(case.root)
        (case.root / ".staging").mkdir(exist_ok=True), archive.mkdir(), subprocess.check_call(["chown", "-R", "65534", case.root, archive]), case.root.parent.chmod(0o755), case.root.parent.parent.chmod(0o755)
        command == "repair" and (case.root / "tables/t/_delta_log" / f"{at[7]:020}.json").unlink()
        shut = [] if isinstance(limit, int) else sorted(case.root.glob(limit))[-1:]
        [path.chmod(0) for path in shut]
        done = subprocess.run(["timeout", "-s", "KILL", "15", "prlimit", f"--nofile={1024 if shut else limit}", "setpriv", "--reuid", "65534", "--regid", "65534", "--clear-groups", binary,
                               *(["repair", "--yes"] if command == "repair" else ["backup", "--to", archive]), "--bucket", case.url], capture_output=True, text=True)
        print("   ", it, done.returncode, done.stderr[-200:])
        case.said.append(done.stdout + done.stderr), [path.chmod(0o755) for path in shut]
        assert case.url in done.stdout + done.stderr or not shut
        if command == "backup" and not done.returncode:
            case.url += "-new"
            assert not case.cli("restore", "--from", archive)
        return mended(case, [7] * (command == "repair"))

    limits = ["tables/t/data", "tables/t/data/*", "tables/t/_delta_log", f"tables/t/_delta_log/{at[8]:020}.json", "tables/t", "tables", "catalog", "catalog/0*", "settings/0*", 11, 12, 14, 18]
    return for_each(s, [(command, limit) for command in ("repair", "backup") for limit in limits], play)
