"""Running a farm: the first five minutes, the least policy, the card, a new format, backups, and damage to what is neither rows nor versions."""
import asyncio, calendar, collections, contextlib, email.utils, http.client, http.server, itertools, json, os, random, re, shutil, signal, subprocess, threading, time
import urllib.parse
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import numpy as np, pyarrow as pa, pyarrow.parquet as pq
from ..census import model
from ..census.clients import attempt, encode, sql_body
from .harness.cluster import APIARY, fetch, spawn
from .probes import probe, probe_on
from .harness.store_clock import store_with_a_clock

CSV, MIB = {"Content-Type": "text/csv"}, 1 << 20
PATIENCE = 60  # the only wait that the documents put a figure on
alone, pair = probe_on(nodes=1, spread=["auto"]), probe_on(nodes=2, spread=["auto"])
untended = probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
beating = probe_on(nodes=2, spread=["auto"], flags=["--heartbeat", "2s"])
on_a_card = probe_on(nodes=2, spread=["never"], flags=["--no-upkeep"], cards=True)


def until(condition, patience, pause=0.2):
    end = time.time() + patience
    while not (holds := condition()) and time.time() < end:
        time.sleep(pause)
    return holds


def flipped(data):
    return data[:len(data) // 2] + bytes([data[len(data) // 2] ^ 1]) + data[len(data) // 2 + 1:]


def one_bit(pattern, bit=1):
    return lambda data: re.sub(pattern, lambda found: bytes([found[0][0] ^ bit]), data, count=1)


def at_once(f, cases):
    with ThreadPoolExecutor(len(cases)) as pool:
        return dict(zip(cases, pool.map(f, cases)))


def differences(*cases):
    """Each case is (what was asked, what is documented, what came)."""
    return [], [case for case in cases if case[1] != case[2]]


def ask(s, sql, node=0):
    """The values of the answer, quietly. It must succeed."""
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql), patient=True)
    assert a["status"] == 200, (sql, a)
    return [value for row in json.loads(data) for value in row.values()]


def column(s, t, node):
    status, rows = s.sql(f"SELECT x FROM {t} ORDER BY x", node=node)
    return [row["x"] for row in rows] if status == 200 else status


def write(s, t, x, node=0, leave=None):
    """One row, under a key of its own. Gives the attempt."""
    return attempt(s.nodes[node], f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {**CSV, "Idempotency-Key": f"row-{x}"}, leave=leave)[0]


def persist(s, t, x, node=0):
    """As a sender should: the same key again while the outcome is unknown, for a minute. Gives the last attempt."""
    began = time.time()
    while (a := write(s, t, x, node, leave=40))["status"] in (None, 429, 500, 503) and time.time() < began + PATIENCE:
        time.sleep(1)
    print(f"    node {node}: row {x} of {t} -> {a['status']} after {time.time() - began:.0f} s", " ".join(a.get("error", "").split()))
    return a


def family(process):
    """The ids of a spawned process and its descendants, as far as they live."""
    found = []
    for stat in Path("/proc").glob("[0-9]*/stat"):
        with contextlib.suppress(OSError):
            state, _, _, leader = stat.read_text().rsplit(")", 1)[1].split()[:4]
            found += [int(stat.parent.name)] * (int(leader) == process.pid and state != "Z")
    return found


@contextlib.contextmanager
def ending(process):
    try:
        yield process
    finally:
        for pid in family(process):
            with contextlib.suppress(OSError):
                os.kill(pid, signal.SIGKILL)


def load(s, t, b, rows, form="arrow", node=0):
    kind, body = encode(model.rows(b, rows, True), form)
    assert attempt(s.nodes[node], f"/v1/tables/{t}/rows", body, {"Content-Type": kind})[0]["status"] == 200


def is_tidy(s, t):
    return json.loads(attempt(s.nodes[0], f"/v1/tables/{t}", method="GET")[1]).get("upkeep_pending") == 0


def actions(s, t):
    """(the operation, "add" or "remove", the action) for each file of each version."""
    for version in sorted((s.cluster.root / "tables" / t / "_delta_log").glob("*.json")):
        lines = [json.loads(line) for line in version.read_text().splitlines()]
        yield from ((lines[0]["commitInfo"]["operation"], kind, line[kind]) for line in lines for kind in ("add", "remove") if kind in line)


def apiary(s, *args, **env):
    done = subprocess.run([APIARY, *map(str, args)], env={**os.environ, **s.cluster.direct, "APIARY_BUCKET": s.cluster.url, **env},
                          stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=200)
    print(f"    apiary {args[0]} -> {done.returncode}", " ".join(done.stdout.split())[-400:] if args[0] != "token" else "")
    return done


def relaunch(s, node, wrapper=(), **env):
    """Starts a node again as it was, but for its environment, the bucket and `--sweep`, and perhaps under another program."""
    it = s.nodes[node]
    argv, old = (Path(f"/proc/{it.process.pid}/{name}").read_text().split("\0")[:-1] for name in ("cmdline", "environ"))
    argv[argv.index("--bucket") + 1], argv[argv.index("--sweep") + 1] = s.cluster.url, s.cluster.sweep
    it.stop(signal.SIGTERM), it.wipe()
    it.process = spawn([*wrapper, *argv], s.cluster.out / f"node{node}.log", {**dict(entry.split("=", 1) for entry in old), **env})
    assert it.await_health()


@contextlib.contextmanager
def relay(s, answer):
    """Gives the address of a way to the store, on which `answer(request, body, forward)` gives each (status, headers, body)."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def handle(self):
            with contextlib.closing(http.client.HTTPConnection(s.cluster.store_at, timeout=30)) as self.store:
                super().handle()

        def serve(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward():
                self.store.request(self.command, self.path, sent, dict(self.headers))
                reply = self.store.getresponse()
                return reply.status, {k.title(): v for k, v in reply.getheaders() if k.lower() not in ("connection", "transfer-encoding")}, reply.read()

            status, headers, body = answer(self, sent, forward)
            self.send_response_only(status)
            for header in {**headers, **({} if self.command == "HEAD" else {"Content-Length": len(body)})}.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    http.server.ThreadingHTTPServer.request_queue_size = 256
    with http.server.ThreadingHTTPServer(("127.0.0.1", s.cluster.port + 30), Handler) as server:
        server.handle_error = lambda *_: None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{s.cluster.port + 30}"
        finally:
            server.shutdown()


# ---- line protocol

@probe
def lines_for_several_tables_are_completed_by_sending_them_again(s, t):
    """P43. line-protocol.md: "after a 503 or a lost answer some tables may have their lines while others do not. Sending the body again completes it."

    It holds on 674a16c after a 503, a late ticket, a client that hangs up, and a node that is killed, also while it makes the tables.
    """
    cases = []
    for cut, new in (("refused", False), ("late", False), ("hung_up", False), ("killed", False), ("killed", True)):
        tables = [f"{t}_{cut}{int(new)}{letter}" for letter in "abc"]
        body = "".join(f"{name},sensor=s{k % 3} v={k} {k}\n" for k in range(1, 11) for name in tables).encode()
        assert new or s.lines("".join(f"{name},sensor=s0 v=0 0\n" for name in tables), node=0) == 204

        def sums():
            return [rows[0]["n"] or 0 if status == 200 else 0 for status, rows in (s.sql(f"SELECT sum(v) AS n FROM {name}", node=2) for name in tables)]

        fault = dict(action="late", secs=8) if cut == "late" else dict(action="refuse", status=503)
        with s.rule(match=f"^PUT .*/lanes/{tables[1]}/", nodes=[0], **fault):
            first = attempt(s.nodes[0], "/api/v2/write?precision=s", body, leave=None if cut == "refused" else 4)[0]
            between = sums()
            if cut == "killed":
                s.nodes[0].stop()
        assert first["status"] != 204 and between[1] == 0 and (new or 55 in between), "the request was not cut short"
        again = s.lines(body.decode())
        if cut == "killed":
            s.restart(0)
        time.sleep(10)  # for whatever is left of the first request
        print(f"    {cut}: the first request got {first['status']}, and left {between}")
        cases.append(((cut, new), (204, [55] * 3), (again, sums())))
    return differences(*cases)


# ---- the card

def scan_much(s, t, measure):
    """Has node 1 scan 200 MB in long ranges and 40 MB in short ones, several at once. Gives all that `measure` said meanwhile."""
    assert s.nodes[1].own_disk, "this needs a mount namespace"
    scans = []
    for name, columns, rows, files in ((f"{t}_wide", 100, 300, 40), (t, 4, 500_000, 12)):
        ask(s, f"CREATE TABLE {name} ({', '.join(f'c{k} DOUBLE' for k in range(columns))})")
        for _ in range(files):
            ask(s, f"INSERT INTO {name} SELECT {', '.join(f'random() AS c{k}' for k in range(columns))} FROM range({rows})")
        scans += [f"SELECT sum({' + '.join(f'c{k}' for k in range(half, columns, 2))}) FROM {name}" for half in (0, 1)]
    seen = []
    for batch in [scans[:2]] * 2 + [scans] * 6:
        asked, end = [s.later(ask, s, sql, 1) for sql in batch], time.time() + 2
        while time.time() < end or not all(f.done() for f in asked):
            seen.append(measure())
        [f.result() for f in asked]
    print("   ", "; ".join(re.findall(r"\napiary_cache_(disk\w+ \d+)", fetch(s.nodes[1].port, "/metrics").decode())))
    return seen


@on_a_card
def the_cache_stays_within_its_size(s, t):
    """P67. cache.md: the disk is used "up to `--cache-size`", which is 64 MiB here. Ranges are on trial for five minutes, so this sees no eviction.

    674a16c stops at 61 MiB.
    """
    peak = max(scan_much(s, t, lambda: time.sleep(0.002) or shutil.disk_usage(s.nodes[1].disk).used)) / MIB
    print(f"    {peak:.3f} MiB at most")
    assert peak > 32, "the cache was never near full"
    return True, peak <= 64


@on_a_card
def the_cache_leaves_the_last_256_mib_free(s, t):
    """P67. cache.md: "never the last 256 MiB of its file system". The card has 280 MiB free. 674a16c goes about 2 MiB beyond that."""
    disk = s.nodes[1].disk
    assert s.nodes[1].own_disk, "this needs a mount namespace"
    with open(disk / "other", "wb") as other:
        os.posix_fallocate(other.fileno(), 0, shutil.disk_usage(disk).free - 280 * MIB)
    least = min(scan_much(s, t, lambda: time.sleep(0.002) or shutil.disk_usage(disk).free)) / MIB
    print(f"    {least:.3f} MiB free at least")
    assert least < 275, "nothing was cached"
    return True, least >= 256


def everything(s, t):
    """Each sort of work: small and large writes in several formats, compaction, summaries, a spread query, a spill, Postgres, DELETE, ALTER and DROP."""
    ask(s, f"CREATE TABLE {t} ({model.COLUMNS}) WITH (time_column = 'ts', series = 'field,sensor', history = '5 seconds')")
    for b, (rows, form) in enumerate([(10, "csv"), (10, "ndjson")] * 55 + [(400_000, "parquet")] + [(400_000, "arrow")] * 2):
        load(s, t, b + 1, rows, form, node=b % len(s.nodes))
    assert s.lines(f"{t}_lines v=1 1", node=0) == 204 and until(lambda: is_tidy(s, t), 90)
    assert s.sql(f"SELECT w % 1000 AS g, count(*) FROM {t} GROUP BY 1 ORDER BY 1 LIMIT 1", "spread", 0)[0] == 200
    ask(s, f"SELECT count(*) FROM (SELECT x, row_number() OVER (ORDER BY w) AS k FROM (SELECT w, repeat(md5(CAST(w AS VARCHAR)), 6) AS x FROM {t})) "
           "WHERE k + length(x) > 0")
    with s.postgres() as c:
        assert c.execute(f"SELECT count(*) FROM {t}").fetchone() == (1_201_100,)
    ask(s, f"DELETE FROM {t} WHERE w % 1000 = 1"), ask(s, f"ALTER TABLE {t} ADD COLUMN y INT"), ask(s, f"DROP TABLE {t}_lines")


@probe_on(nodes=1, spread=["never"])
def only_the_cache_and_spills_write_to_the_card(s, t):
    """P67. farm.md: beside the cache, "only work that does not fit in `--memory` writes to the card". It needs strace.

    674a16c changes nothing outside its cache directory.
    """
    trace, cache = s.cluster.work / "trace", str(s.nodes[0].disk / "cache")
    relaunch(s, 0, ["strace", "-D", "-f", "-y", "--seccomp-bpf", "-e", "trace=%file", "-o", trace])
    everything(s, t)
    s.nodes[0].stop(signal.SIGTERM)
    changes = re.compile(r"O_WRONLY|O_RDWR|O_CREAT|^\d+ +(creat|mkdir|mknod|rename|link|symlink|truncate|unlink|rmdir)")
    paths = [os.path.join(*re.search(r'(?:<([^>]*)>, )?"([^"]*)"', line).groups("")) for line in trace.read_text().splitlines() if changes.search(line)]
    within = collections.Counter(path[len(cache):].strip("/").split("/")[0] for path in paths if path.startswith(cache))
    print("    calls that change the cache directory:", dict(within))
    assert within["data"] and within["spill"]
    return [], sorted({path for path in paths if not path.startswith((cache, "/dev/", "/proc/"))})


# ---- compaction and retention

@probe
def compaction_rewrites_no_row_more_than_five_times(s, t):
    """P74. upkeep.md: "compaction rewrites no row more than five times". It counts each row in the files themselves, and does not believe their tags.

    How soon a row gets there depends on the machine, so the load lasts for 200 s, and then until 60 s after a file of level 5 was made, or 600 s in all.
    """
    ask(s, f"CREATE TABLE {t} (ts TIMESTAMP, sensor INT, id BIGINT, v DOUBLE) WITH (time_column = 'ts', series = 'sensor')")
    batches, end, rows = itertools.count(), time.time() + 200, 5000

    def send(node, day, stop):
        """Every tenth row is late, and belongs to the first day. A batch is too large for a ticket, and so is a file."""
        while time.time() < stop:
            first = next(batches) * rows
            ts = f"{model.T0} + value % 86400 + CASE WHEN value % 10 = 0 THEN 0 ELSE {day * 86400} END"
            ask(s, f"INSERT INTO {t} SELECT to_timestamp_seconds({ts}), value % 50, value, random() FROM range({first}, {first + rows})", node)

    last, top = time.time() + 600, False
    for burst in itertools.takewhile(lambda _: time.time() < (end if top else last), itertools.count()):
        if not top and (top := any(file.get("tags", {}).get("apiary.level") == "5" for _, kind, file in actions(s, t) if kind == "add")):
            end = min(last, max(end, time.time() + 60))
        at_once(lambda writer: send(writer % 3, burst * 100, time.time() + 3), range(8))
        if burst % 4 == 3:
            ask(s, f"DELETE FROM {t} WHERE id % 100000 = {burst}")
        time.sleep(6)  # so that the first two levels stop waiting
    until(lambda: is_tidy(s, t), 30)
    times, levels = np.zeros(next(batches) * rows, np.int8), collections.Counter()
    for operation, kind, file in actions(s, t):
        if (operation, kind) == ("OPTIMIZE", "add") or kind == "add" and not file["dataChange"]:
            times[pq.read_table(s.cluster.root / "tables" / t / file["path"], columns=["id"])["id"].to_numpy()] += 1
            levels[file["tags"].get("apiary.level")] += 1
    print(f"    rows by their rewrites: {np.bincount(times).tolist()}; files by their level: {dict(levels)}")
    assert times.max() >= 4, "no row came near the limit"
    return True, bool(times.max() <= 5)


@alone
def one_unreadable_file_does_not_block_a_tables_merges(s, t):
    """B82. upkeep.md: "Compaction leaves a damaged file where it is, logs it, and tries it again ten minutes later."

    674a16c passes over a file that is corrupt or missing. But if the store answers 403 or 500 for one file, it tries the same merge again and
    again, and after three minutes 19 to 39 of the 39 sound files are still as they were written.
    """
    s.restart(0, "--no-upkeep")
    kinds, written = ("sound", "flipped", "missing", "denied", "failing"), {}
    for kind in kinds:
        ask(s, f"CREATE TABLE {kind} (x INT)")
    [f.result() for f in [s.later(lambda k: [write(s, k, x) for x in range(40)], kind) for kind in kinds]]
    s.nodes[0].stop(signal.SIGTERM)
    for kind in kinds:
        written[kind] = [file["path"] for _, _, file in actions(s, kind)]
        assert len(written[kind]) == 40
    bad = {kind: s.cluster.root / "tables" / kind / written[kind].pop(3) for kind in kinds}
    bad["flipped"].write_bytes(flipped(bad["flipped"].read_bytes())), bad["missing"].unlink()

    def unmerged():
        return {kind: len(set(written[kind]) - {file["path"] for _, what, file in actions(s, kind) if what == "remove"}) for kind in kinds}

    with s.rule("refuse", f"^GET .*{bad['denied'].name}", status=403), s.rule("refuse", f"^GET .*{bad['failing'].name}", status=500):
        s.restart(0)
        until(lambda: max(unmerged().values()) <= 1, 180, pause=1)
        left = unmerged()
    print(f"    of 39 sound files, not merged: {left}; the proxy: {s.cluster.counts()}")
    assert left["sound"] <= 1 and s.cluster.counts()["refuse"]
    return {}, {kind: files for kind, files in left.items() if files > 1}


@alone
def a_retention_of_one_month_keeps_rows_for_all_of_july(s, t):
    """B81. upkeep.md: "A row is kept for at least that long after it was committed." Refusing months would do.

    The store's clock goes from 1 July, 00:01 to 31 July, 18:00, and an administrator confirms that gap. 674a16c has then dropped the row, which
    '31 days' keeps. The documents do not say how long this month is; sql.md has 30 days, but only for comparing intervals.
    """
    with store_with_a_clock(s) as leap:
        leap(calendar.timegm((2026, 7, 1, 0, 1, 0)) - time.time()), s.cluster.start_nodes()
        lengths = {"shorter": "30 days", t: "1 month", "longer": "31 days"}
        for name, length in lengths.items():
            if s.sql(f"CREATE TABLE {name} (x INT) WITH (retention = '{length}')", node=0)[0] == 400 and name == t:
                return "refused", "refused"
            assert write(s, name, 1)["status"] == 200
        time.sleep(45)  # compaction dates the rows
        assert all(s.count(name, node=0) == 1 for name in lengths)
        leap(30 * 86400 + 18 * 3600)
        gaps = lambda *args: apiary(s, "gaps", *args, AWS_ENDPOINT_URL=f"http://127.0.0.1:{s.cluster.port + 30}")
        assert until(lambda: " days" in gaps().stdout, 60, pause=2) and gaps("--confirm", gaps().stdout.split()[0]).returncode == 0
        s.restart(0)
        assert all(write(s, name, 2)["status"] == 200 for name in lengths)
        assert until(lambda: 1 not in ask(s, "SELECT x FROM shorter"), 120, pause=1), "the store's time has not moved"
        until(lambda: 1 not in ask(s, f"SELECT x FROM {t}"), 45, pause=1)
        return [[1, 2]] * 2, [column(s, name, 0) for name in (t, "longer")]


# ---- access.md, and the bucket's format

def right_for(request, body, prefix):
    """The right that S3 asks for this request, if it is one of the policy's four and within the prefix."""
    url = urllib.parse.urlsplit(request.path)
    path, query = urllib.parse.unquote(url.path), set(urllib.parse.parse_qs(url.query, keep_blank_values=True))
    if any(re.match("x-amz-(tagging|acl|grant|object-lock|copy-source|bypass)", name.lower()) for name in request.headers):
        return None
    if path.rstrip("/") == "/jepsen":
        listing = {"list-type", "prefix", "delimiter", "start-after", "continuation-token", "max-keys", "encoding-type"}
        if request.command in ("GET", "HEAD") and query <= listing:
            return "ListBucket"
        if request.command == "POST" and query == {"delete"} and b"VersionId" not in body:
            return "DeleteObject" if all(key.startswith(f"{prefix}/") for key in re.findall("<Key>([^<]*)", body.decode())) else None
    elif path.startswith(f"/jepsen/{prefix}/"):
        if not query:
            return dict(GET="GetObject", HEAD="GetObject", PUT="PutObject", DELETE="DeleteObject").get(request.command)
        if request.command in ("PUT", "POST") and query <= {"uploads", "uploadId", "partNumber"}:
            return "PutObject"


@probe_on(nodes=3, spread=["always"])
def the_least_policy_is_enough(s, t):
    """P98. access.md: "This is all that a node needs", and `apiary check` needs "only `GetObject` and `ListBucket`". Anything else gets 403 here.

    674a16c asks for nothing else, from an empty prefix to fencing, collection, the sweep and tokens.
    """
    rights, used, denied = {"GetObject", "PutObject", "DeleteObject", "ListBucket"}, collections.Counter(), set()
    uploads = []  # the ledger cannot name the first file, since its history of 5 s may have been trimmed

    def answer(request, body, forward):
        if (right := right_for(request, body, "farm")) not in rights:
            denied.add(f"{request.command} {request.path}")
            return 403, {}, b"<Error><Code>AccessDenied</Code></Error>"
        used[right] += 1
        reply, (_, is_data, name) = forward(), request.path.partition(f"/tables/{t}/data/")
        # A name that was never there would pass for one that has been collected.
        if request.command == "PUT" and is_data and (path := s.cluster.root / "tables" / t / "data" / name).exists():
            uploads.append(path)
        return reply

    s.cluster.url, s.cluster.root, s.cluster.sweep = "s3://jepsen/farm", s.cluster.root.with_name("farm"), "5s"
    with relay(s, answer) as url:
        for node in s.nodes:
            relaunch(s, node.i, AWS_ENDPOINT_URL=url)
        everything(s, t)
        ask(s, f"CREATE TABLE {t}2 (x INT)")
        assert any(s.cluster.root.glob("jobs/*")) and all(write(s, f"{t}2", x)["status"] == 200 for x in range(105))
        s.nodes[2].stop()
        first = uploads[0]
        assert until(lambda: b"expired" in fetch(s.nodes[0].port, "/v1/nodes") and not first.exists() and not any(s.cluster.root.glob("jobs/*/job")), 120)
        statuses = [apiary(s, "token", *args, AWS_ENDPOINT_URL=url).returncode for args in (["create", "a"], ["list"], ["revoke", "a"])]
        for node in s.nodes:
            node.stop(signal.SIGTERM)
        print("    nodes:", dict(used))
        assert set(used) == rights
        rights = {"GetObject", "ListBucket"}
        used.clear()
        statuses += [apiary(s, "check", *flags, AWS_ENDPOINT_URL=url).returncode for flags in ([], ["--quick"], ["--orphans", t])]
        print("    check:", dict(used))
    return ([], [0] * 6), (sorted(denied), statuses)


@probe
def a_running_node_stops_within_a_heartbeat_of_a_new_format(s, t):
    """P101. protocol.md: "a running node also stops within a heartbeat of a new format". That is 40 s, and 2 s are allowed for its requests.

    Node 0 is writing, node 1 is being asked, and node 2 is idle. `apiary token` writes the settings and raises their floor, as a later program would.
    All three exit on 674a16c, with status 1, within 40 s.
    """
    s.table(t)
    with s.frozen(0), s.frozen(1), s.frozen(2):
        assert apiary(s, "token", "create", "ops").returncode == 0
        max((s.cluster.root / "settings").glob("0*")).write_text(json.dumps({"format": 999}))
    began, served, rows = time.time(), [0] * 3, itertools.count(2)
    requests = (lambda: write(s, t, next(rows)), lambda: attempt(s.nodes[1], "/v1/sql", sql_body(f"SELECT count(*) FROM {t}"))[0],
                lambda: attempt(s.nodes[2], "/healthz", method="GET")[0])

    def watch(node):
        while time.time() < began + 70 and s.nodes[node].process.poll() is None:
            served[node] = round(time.time() - began, 1) if requests[node]()["status"] == 200 else served[node]
            time.sleep(0.2)

    [f.result() for f in [s.later(watch, node) for node in range(3)]]
    print(f"    last served after {served} s; exits {[node.process.poll() for node in s.nodes]}")
    return [(True, True)] * 3, [(served[n.i] <= 42, "format 999" in (s.cluster.out / f"node{n.i}.log").read_text()) for n in s.nodes]


# ---- a damaged ticket, outline or floor

SPOILS = dict(flipped=flipped, empty=lambda _: b"", halved=lambda data: data[:len(data) // 2], zeros=lambda data: bytes(len(data)))


def tickets_are_damaged(s, writer, spoils=SPOILS):
    """Node 1's ticket for row 2 is spoilt before the carrier has read it. That write may fail, but sent again it must count once, and others go on."""
    spoils = spoils | {f"first_{t}": spoil for t, spoil in spoils.items()}  # the first ticket of its lane
    for t in spoils:
        ask(s, f"CREATE TABLE {t} (x INT)")
        assert write(s, t, 0, node=int("first" not in t))["status"] == 200 and write(s, t, 1)["status"] == 200
    before, lease = set(s.cluster.root.glob("lanes/*/*")), re.search(r"ready to serve node=(\w+)", (s.cluster.out / "node1.log").read_text())[1]

    def tickets():
        return set(s.cluster.root.glob(f"lanes/*/{lease}-*")) - before

    with s.rule("drop", "^GET .*/lanes/", secs=0.1), s.rule("slow_reply" if writer == "reads it" else "count", "^PUT .*/lanes/", nodes=[1], secs=2):
        first = {t: s.later(write, s, t, 2, 1, 40) for t in spoils}
        assert until(lambda: len(tickets()) == len(spoils), 10, pause=0.01)
        for ticket in tickets():
            ticket.write_bytes(spoils[ticket.parent.name](ticket.read_bytes()))
        if writer == "dies":
            s.nodes[1].stop()
    expired = writer != "dies" or until(lambda: any(node["id"] == lease and node["state"] == "expired"
                                                    for node in json.loads(fetch(s.nodes[0].port, "/v1/nodes"))["nodes"]), PATIENCE)
    if writer == "dies":
        s.restart(1)
    print("    the first attempts:", {t: (f.result()["status"], f.result().get("error")) for t, f in first.items()})
    statuses = at_once(lambda t: [persist(s, t, x, node)["status"] for x, node in ((3, 0), (2, 1), (4, 1))], list(spoils))
    s.restart(1)
    return differences(("a dead writer expires", True, expired), *((t, ([200] * 3, [0, 1, 2, 3, 4]), (statuses[t], column(s, t, 1))) for t in spoils))


@beating
def a_damaged_ticket_stops_no_other_write(s, t):
    """B61, P80. http.md: after a 500 "the outcome of a write is unknown", and its key may be sent again.

    674a16c refuses that write with 500, and all else goes on.
    """
    return tickets_are_damaged(s, writer="waits")


@beating
def a_damaged_ticket_that_its_writer_reads_back_stops_no_other_write(s, t):
    """B61, P80. As above, but the reply to the ticket is slow, so its writer sends it again and then reads the slot.

    674a16c takes the bytes for a fence, answers 503 and rejoins; all else goes on.
    """
    return tickets_are_damaged(s, writer="reads it")


@beating
def a_damaged_ticket_of_a_dead_node_stops_neither_writes_nor_its_fence(s, t):
    """B61, P80. As above, but the writer has died. It holds on 674a16c."""
    return tickets_are_damaged(s, writer="dies")


@beating
def a_damaged_ticket_with_a_good_checksum_stops_neither_writes_nor_a_fence(s, t):
    """B61, P80. As above, but the rows were spoilt before they were compressed, as by a board's faulty memory.

    On 674a16c a ticket whose column has another type stops every carrier that reads it. Others get their writes through between its failures,
    but the lane can never be fenced, so its dead node does not expire.
    """
    def inside(spoil):
        def repack(ticket):
            assert spoil(good := pa.input_stream(pa.py_buffer(ticket), "zstd").read()) != good
            return pa.compress(spoil(good), "zstd", asbytes=True)
        return repack

    return tickets_are_damaged(s, "dies", dict(cut=inside(lambda data: data[:-40]), unsigned=inside(one_bit(rb"(?<= \0{6})\x01"))))


def outlines_are_damaged(s, spoils):
    """Each table's outline is spoilt in its own way, while the nodes are down."""
    time.sleep(3)
    for node in s.nodes:
        node.stop()
    for t, spoil in spoils.items():
        outline = s.cluster.root / "hints" / t / "outline"
        assert spoil(good := outline.read_bytes()) != good, good
        outline.write_bytes(spoil(good))
    s.cluster.start_nodes()


@untended
def a_damaged_outline_costs_only_time(s, t):
    """B61, P81: a hint that is corrupt "only costs time".

    674a16c gets over an outline that does not parse. One wrong bit in the table's id gives 409 "was dropped", on which senders drop their batch.
    One in `next` gives a node 503 for over a minute. One in `lowest_kept` stops the writes of every node, and fails queries with 500.
    """
    spoils = dict(empty=lambda _: b"", halved=lambda data: data[:len(data) // 2], next_lower=one_bit(rb'(?<="next":)\d', 4),
                  next_higher=one_bit(rb'(?<="next":)\d', 2), table_id=one_bit(rb'(?<="id":".{14})4'), column_name=one_bit(rb'x(?=\\")'),
                  column_type=one_bit(rb"i(?=nteger)"), floor_next=one_bit(rb'(?<="floor":{"next":)\d'), floor_kept=one_bit(rb'(?<="lowest_kept":)\d', 8))
    at_once(lambda t: [ask(s, f"CREATE TABLE {t} (x INT)")] + [write(s, t, x) for x in range(4)], list(spoils))
    outlines_are_damaged(s, spoils)
    statuses = at_once(lambda t: [persist(s, t, 4 + node, node)["status"] for node in range(2)], list(spoils))
    s.restart(1)
    return differences(*((t, ([200] * 2, list(range(6))), (statuses[t], column(s, t, 1))) for t in spoils))


def write_by_a_wrong_scale(s, t, rows):
    """One bit makes the outline's DECIMAL(9, 2) a DECIMAL(9, 3). One batch is sent, and then the outline is deleted."""
    ask(s, f"CREATE TABLE {t} (x DECIMAL(9, 2))")
    assert write(s, t, 1.25)["status"] == 200
    outlines_are_damaged(s, {t: one_bit(rb"2(?=\))")})
    status = s.call(0, f"/v1/tables/{t}/rows", ("x\n" + "".join(f"{2 + k}.25\n" for k in range(rows))).encode(), CSV)[0]
    (s.cluster.root / "hints" / t / "outline").unlink()
    return status


@untended
def a_damaged_outline_stops_no_write_once_it_is_gone(s, t):
    """B61, P81. A hint that is corrupt "only costs time".

    On 674a16c the batch becomes a ticket that stops every carrier, and all that its node sends to the table later waits behind it, and gets 503.
    """
    write_by_a_wrong_scale(s, t, 1)
    return {0: 200, 1: 200}, at_once(lambda node: persist(s, t, 3 + node, node)["status"], [0, 1])


@untended
def a_damaged_outline_puts_no_bad_file_into_a_table(s, t):
    """B61, P81. As above, but the batch is too large for a ticket.

    674a16c acknowledges a file of the wrong type. Queries still read it, but `check` calls the table damaged, and a DELETE gets 500.
    """
    rows = 1 + 100_000 * (write_by_a_wrong_scale(s, t, 100_000) == 200)
    return (0, 200, rows - (rows > 1)), (apiary(s, "check").returncode, s.sql(f"DELETE FROM {t} WHERE x = 2.25")[0], s.count(f"{t} WHERE x > 0"))


def floor_is_damaged(s, t, chain):
    """The chain's next entry is half written, as after a power cut at the store. Writes may go on, or be refused by an error that names it."""
    s.cluster.sweep = "5s"
    s.restart(0), s.restart(1)
    s.table(t, "WITH (history = '5 seconds')")
    folder = s.cluster.root / "floors" / chain
    assert until(lambda: ask(s, f"INSERT INTO {t} VALUES (1)", 1) and any(folder.glob("0*")), 90, pause=1), "no floor was raised"
    with s.frozen(0), s.frozen(1):
        time.sleep(0.2)
        last = max(folder.glob("0*"))
        entry = last.with_name(f"{int(last.name) + 1:020}")
        entry.write_bytes(last.read_bytes()[:last.stat().st_size // 2])
    time.sleep(10)
    beats = set(s.cluster.root.glob("nodes/*/*"))
    other = s.later(s.sql, f"CREATE TABLE {t}2 (x INT)")
    ends = at_once(lambda node: persist(s, t, 2 + node, node), [0, 1])
    time.sleep(10)
    alive = len({path.parent for path in set(s.cluster.root.glob("nodes/*/*")) - beats if path.read_bytes().lstrip().startswith(b'{"beat"')})
    stopped, checked = [a for a in ends.values() if a["status"] != 200], apiary(s, "check")
    print(f"    {alive} leases beat; /healthz says", [attempt(node, "/healthz", method="GET")[0]["status"] for node in s.nodes])
    print("    another table:", other.result()[0])
    return differences(("nodes that beat", True, alive >= 2),
                       ("refusals that do not name it", [], [a["status"] for a in stopped if entry.name not in a["error"]]),
                       ("check names what stops writes", True, not stopped or checked.returncode != 0 and entry.name in checked.stdout))


@beating
def a_damaged_floor_of_a_table_is_passed_over_or_named(s, t):
    """B61, P80: "A corrupt or missing object in the bucket is an error that names it ... `apiary check` finds damage."

    On 674a16c every write to the table gets 503 "not confirmed in time", which names nothing. `check` does name the entry.
    """
    return floor_is_damaged(s, t, t)


@beating
def a_damaged_floor_of_the_swarm_is_passed_over_or_named(s, t):
    """B61, P80. As above.

    On 674a16c no node can heartbeat, and so none can write to any table. The 503 names nothing, /healthz says 200, and `check` passes.
    """
    return floor_is_damaged(s, t, "_swarm")


# ---- backups

@pair
def a_live_copy_of_the_bucket_takes_keyed_writes(s, t):
    """B69, P85. farm.md: "The bucket is the only thing to back up." The copy goes in key order, and 250 keyed writes land between keys/ and tables/.

    On 674a16c the copy's ledger names a run of keys that it lacks, and every keyed write gets 503. Queries and writes without a key work.
    """
    ask(s, f"CREATE TABLE {t} (x INT)")
    original, copy = s.cluster.root, s.cluster.root.with_name("copy")

    def back_up(wanted):
        for path in sorted(p for folder in original.iterdir() if wanted(folder.name) for p in folder.rglob("*") if p.is_file()):
            (copy / path.relative_to(original)).parent.mkdir(parents=True, exist_ok=True)
            with contextlib.suppress(FileNotFoundError):
                shutil.copy2(path, copy / path.relative_to(original))

    assert all(write(s, t, x)["status"] == 200 for x in range(10))
    back_up(lambda folder: folder <= "keys")
    assert all(write(s, t, x)["status"] == 200 for x in range(10, 260))
    back_up(lambda folder: folder > "keys")
    assert any(original.glob("keys/*/*")) and not any(copy.glob("keys/*/*")), "the copy missed no run of keys"
    s.nodes[1].stop()
    s.cluster.url = "s3://jepsen/copy"
    s.restart(0), s.restart(1), apiary(s, "check")
    new, again = (persist(s, t, x)["status"] for x in (1000, 5))
    print("    without a key:", attempt(s.nodes[1], f"/v1/tables/{t}/rows", b"x\n2000", CSV, leave=40)[0]["status"])
    return (200, [260]), (new, ask(s, f"SELECT count(*) FROM {t} WHERE x < 260"))


# ---- start.md, and the demo

@alone
def the_five_minutes_work_as_written(s, t):
    """P108. The commands of start.md's "Make your own" go to one shell, with only their ports and their folder changed. They work on 674a16c."""
    page = (Path(os.environ["APIARY_SOURCE"]) / "docs/start.md").read_text().split("## Make your own")[1]
    script, folder = "\n".join(re.findall(r"^    (.*)", page, re.M)), s.cluster.work / "newcomer"
    ports = {"8470": s.cluster.port + 30, "8471": s.cluster.port + 31}
    for old, new in {**ports, re.search(r"--bucket (\S+)", script)[1]: folder / "farm"}.items():
        script = script.replace(old, str(new))
    folder.mkdir()
    log, tools = s.cluster.out / "shell.log", s.cluster.work / "bin"
    tools.mkdir(), (tools / "apiary").symlink_to(APIARY)  # whatever the binary is called
    shell = spawn(["env", "-C", folder, "bash", "-ec", script], log,
                  {"PATH": f"{tools}:{os.environ['PATH']}", "APIARY_LISTEN": f"127.0.0.1:{ports['8470']}", "no_proxy": "localhost"})
    with ending(shell):
        until(lambda: shell.poll() is not None, 150)
        print(log.read_text())
        return differences(("exit", 0, shell.poll()), ("the answer", True, re.search(r"```\n(.*?)```", page, re.S)[1] in log.read_text()),
                           ("files left", [], os.listdir(folder)), ("processes left", [], family(shell)))


@contextlib.contextmanager
def demo(s, name, *flags):
    """Gives the process, its log, and its folder for temporary files."""
    folder, log = s.cluster.work / name, s.cluster.out / f"{name}.log"
    folder.mkdir()
    with ending(spawn([APIARY, "demo", "--listen", f"127.0.0.1:{s.cluster.port + 30}", *flags], log, {"TMPDIR": str(folder)})) as process:
        assert until(lambda: "ask again" in log.read_text() or process.poll() is not None, 120)
        yield process, log.read_text(), folder


@alone
def the_demo_works_and_leaves_nothing_behind(s, t):
    """P108. cli.md: "Kill any of its nodes and ask again. Ctrl-C ends the nodes and removes the directory ... even if the demo is killed outright."

    It holds on 674a16c.
    """
    with demo(s, "interrupted") as (process, said, folder):
        nodes, urls = re.findall(r"is process (\d+)", said), re.search(r"APIARY_URL=(\S+)", said)[1]
        console = b"<html" in fetch(int(re.search(r"console is at \S+:(\d+)", said)[1]), "/")

        def rows():
            return int(apiary(s, "sql", "--format", "csv", "SELECT count(*) FROM readings", APIARY_URL=urls).stdout.split()[-1])

        os.kill(int(nodes[0]), signal.SIGKILL)
        asked, before = apiary(s, "sql", re.search(r'sql "(.*)"', said)[1], APIARY_URL=urls), rows()
        # The demo, and three nodes with a query worker each.
        cases = [("the farm", (4, 7, True, True), (len(nodes), len(family(process)), console, before >= 10_000_000)),
                 ("without a node", 0, asked.returncode),
                 ("the sensors go on", True, until(lambda: rows() > before, PATIENCE, pause=1)), ("a folder", 1, len(os.listdir(folder)))]
        os.killpg(process.pid, signal.SIGINT)
        cases.append(("Ctrl-C", (True, []), (until(lambda: not family(process), 15), os.listdir(folder))))
    with demo(s, "killed") as (process, _, _):
        assert until(lambda: len(family(process)) == 9, 15), family(process)
        process.kill()
        cases.append(("killed", True, until(lambda: not family(process), 15)))
    with demo(s, "exit", "--exit") as (process, said, folder):
        cases.append(("--exit", (0, True, [], []), (process.wait(), "moisture" in said, family(process), os.listdir(folder))))
    return differences(*cases)


@alone
def the_demo_spares_a_table_that_has_other_rows(s, t):
    """P108. cli.md: "the next demo carries on from it. The demo will not write to a `readings` table that has other rows in it." It holds on 674a16c."""
    def run():
        before = s.count("readings", node=0)
        done = apiary(s, "demo", "--exit", "--bucket", s.cluster.url, "--listen", f"127.0.0.1:{s.cluster.port + 30}", TMPDIR=str(s.cluster.work))
        return done.returncode == 0, s.count("readings", node=0) != before

    own_row = "INSERT INTO readings (ts, field, sensor, moisture) VALUES (now() - INTERVAL '{}', 7, 'a', 0.25)"
    cases = [("an empty prefix", (True, True), run()), ("again", True, run()[0])]
    definition = ask(s, "SHOW CREATE TABLE readings")[-1]
    ask(s, own_row.format("1 hour"))
    cases.append(("the demo's rows, and one more", (False, False), run()))
    for name, create in (("the demo's columns", definition),
                         ("start.md's table", "CREATE TABLE readings (ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, moisture DOUBLE)")):
        ask(s, "DROP TABLE readings"), ask(s, create), ask(s, own_row.format("1 day"))
        cases.append((name, (False, False), run()))
    return differences(*cases)


# ---- syncing, kept results, busy keys and many tables

def traced_calls(trace):
    """(began, ended, name, arguments) of each call that succeeded, from the files of `strace -ff -ttt -T`."""
    lines = (line for path in trace.parent.glob(trace.name + ".*") for line in path.read_text().splitlines())
    found = (re.match(r"([\d.]+) (\w+)\((.*)\) += 0.*<([\d.]+)>$", line) for line in lines)
    return sorted((float(m[1]), float(m[1]) + float(m[4]), m[2], m[3]) for m in found if m)


@probe_on(nodes=2, spread=["never"], directory=True, flags=["--no-upkeep"])
def a_directory_is_synced_before_a_write_is_acknowledged_or_shown(s, t):
    """P117. Each fsync of the writer is held up by 0.2 s, and the other node reads all the while. By the time that either names a version, it and the table's
    files before it must have been synced before they got their names, and the folders above them afterwards. It needs strace."""
    trace, told = s.cluster.work / "trace", []
    strace = ["strace", "-D", "-ff", "-A", "-y", "-ttt", "-T", "--seccomp-bpf", "-e", "trace=/sync|link|rename|mkdir", "-o", trace]
    relaunch(s, 0, [*strace, "-e", "inject=fsync,fdatasync:delay_enter=200000"]), relaunch(s, 1, strace)

    def note(node, sql):
        a = attempt(s.nodes[node], "/v1/sql", sql_body(sql))[0]
        told.extend((a["t1"], node, version) for version in a.get("versions", {}).values())
        return a["status"]

    def writes():
        assert note(0, f"CREATE TABLE {t} (x BIGINT)") == 200
        assert all(note(0, f"INSERT INTO {t} SELECT value * 7919 % 1000003 FROM range({n})") == 200 for n in (1, 200_000, 1, 200_000, 1))

    writing = s.later(writes)
    while not writing.done():
        note(1, f"SELECT count(*) FROM {t}")
    writing.result(), [node.stop(signal.SIGTERM) for node in s.nodes], time.sleep(1)
    calls, root, faults = traced_calls(trace), s.cluster.root, set()
    syncs = [(began, ended, re.search("<(.*)>", args)[1]) for began, ended, name, args in calls if name in ("fsync", "fdatasync")]
    synced = lambda path, after, before: any(after <= began and ended <= before and it == str(path) for began, ended, it in syncs)
    namings = [(began, name, paths[0], paths[-1]) for began, _, name, args in calls if re.match("link|rename|mkdir", name) and (paths := re.findall('"([^"]*)"', args))]
    made = {}
    for began, name, _, path in namings:
        if path not in made or not name.startswith("rename"):  # a hedged copy of a PUT takes a name that is there already
            made[path] = began
    for version, log in enumerate(sorted(root.glob(f"tables/{t}/_delta_log/*.json"))):
        if first := min((when for when, _, named in told if named >= version), default=None):
            for path in [log, *(log.parent.parent / name for name in re.findall(r'"add":\{"path":"([^"]+)', log.read_text()))]:
                if {synced(staged, 0, began) for began, _, staged, it in namings if it == str(path)} != {True}:
                    faults.add(f"the bytes of {path.name}")
                faults |= {f"the name of {it.name}" for it in (path, *path.parents) if str(it) in made and not synced(it.parent, made[str(it)], first)}
    print(f"    {len(syncs)} syncs; versions named by each node: {sorted({(node, version) for _, node, version in told})}")
    assert len({version for _, node, version in told if node == 1}) >= 4
    return [], sorted(faults)


@probe_on(nodes=1, spread=["never"], directory=True, flags=["--no-upkeep"])
def a_directory_that_cannot_be_synced_acknowledges_nothing(s, t):
    """P117. Once the node has written to the table, every fsync of the ledger's folder fails. It needs strace."""
    ask(s, f"CREATE TABLE {t} (x INT)"), write(s, t, 1)
    folder, trace = s.cluster.root / "tables" / t / "_delta_log", s.cluster.work / "trace"
    with ending(spawn(["strace", "-f", "-p", s.nodes[0].process.pid, "-P", folder, "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:error=EIO", "-o", trace],
                      s.cluster.out / "strace.log")) as strace:
        time.sleep(3)
        status = write(s, t, 2, leave=60)["status"]
        shown = column(s, t, 0)
        strace.terminate(), strace.wait()
    print("   ", status, trace.read_text().count("INJECTED"), "syncs failed")
    assert "INJECTED" in trace.read_text()
    return (False, False, 200, [1, 2]), (status == 200, shown == [1, 2], persist(s, t, 2)["status"], column(s, t, 0))


def keep(s, t, k, node=0):
    """A question of a shape of its own. Gives whether the answer is right."""
    r = model.rows(1, 20_000, True)
    return ask(s, f"SELECT sum(w * (i + 1) % 1009) FROM {t} WHERE i % 2000 <> {k}", node) == [int((r["w"] * (r["i"] + 1) % 1009)[r["i"] % 2000 != k].sum())]


def kept(s, t):
    return list(s.cluster.root.glob(f"partials/{t}/*.parquet"))


def keeping_table(s, t):
    ask(s, f"CREATE TABLE {t} ({model.COLUMNS}) WITH (time_column = 'ts', series = 'field,sensor', history = '5 seconds')")
    load(s, t, 1, 20_000)
    assert until(lambda: is_tidy(s, t), 60)


keeping = probe_on(nodes=2, spread=["never"], flags=["--keep-partials", "always"])


@keeping
def kept_results_stay_within_their_budget_and_can_be_deleted(s, t):
    """P135. partials.md: "in at most 900 objects", which writes "within the same few seconds can overshoot", "until the next"."""
    keeping_table(s, t)
    right, ever = [], set()
    for k in range(1300):
        right.append(keep(s, t, k, k % 2))
        ever.update(kept(s, t) if k % 20 == 0 else ())
    time.sleep(12), right.append(keep(s, t, 1300)), time.sleep(3)
    left = kept(s, t)
    print(f"    {len(ever)} were kept; {len(left)} are left, of {sum(path.stat().st_size for path in left)} bytes")
    assert len(ever) > 1000
    shutil.rmtree(s.cluster.root / "partials")
    return (True, True), (len(left) <= 900, all(right + [keep(s, t, k, k % 2) for k in range(1280, 1301)]))


@keeping
def kept_results_go_after_sixteen_days_or_a_drop(s, t):
    """P135. They are dated back, by 17 days in one table and by 15 hours in one that is dropped. The nodes then start again, so that each table gets a round."""
    for name in (t, "dropped"):
        keeping_table(s, name)
        assert all(keep(s, name, k) for k in range(5)) and until(lambda: kept(s, name), 10)
    ask(s, "DROP TABLE dropped"), time.sleep(3)
    for node in s.nodes:
        node.stop(signal.SIGTERM)
    for paths, hours in ((kept(s, t), 17 * 24), (kept(s, "dropped") + list(s.cluster.root.glob("tables/dropped/_delta_log/*")), 15)):
        for path in paths:
            os.utime(path, (time.time() - hours * 3600,) * 2)
    s.cluster.start_nodes()
    until(lambda: not kept(s, t) + kept(s, "dropped"), 200)
    return (0, 0), (len(kept(s, t)), len(kept(s, "dropped")))


@probe_on(nodes=14, spread=["always"], sweep="30s")
def busy_keys_and_garbled_briefs_cost_only_time(s, t):
    """P146. As on R2, a second write to a key within a second gets 429. A third of the reads of the start of a version or an outline have a bit wrong.
    Fourteen nodes write, so that briefs are used, and each batch is sent twice. A 500 costs more than time, so it breaks the promise, but is sent again so that the rows can still be counted."""
    last, struck, lock, garbling = {}, collections.Counter(), threading.Lock(), False

    def answer(request, body, forward):
        with lock:
            if request.command == "PUT":
                if time.time() < last.get(request.path, 0) + 1:
                    struck["busy"] += 1
                    return 429, {}, b"<Error><Code>TooManyRequests</Code><Message>Reduce your concurrent request rate for the same object.</Message></Error>"
                last[request.path] = time.time()
        status, headers, data = forward()
        if status == 206 and len(data) > 1 and re.search(r"\d\.json$|/outline$", request.path) and random.random() < 1 / 3 and garbling:
            struck["garbled"] += 1
            at = random.randrange(min(len(data), 1500))
            data = data[:at] + bytes([data[at] ^ 1 << random.randrange(3)]) + data[at + 1:]
        return status, headers, data

    def writer(node):
        versions = {}
        while time.time() < end:
            x = next(numbers)
            for to in (node, (node + 5) % 14):
                request = f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {**CSV, "Idempotency-Key": f"row-{x}"}
                while (reply := attempt(s.nodes[to], *request))[0]["status"] in (429, 500, 503):
                    struck[reply[0]["status"]] += 1
                    time.sleep(1)
                versions.setdefault(x, []).append(json.loads(reply[1]).get("version", reply[0]))
        return versions

    with relay(s, answer) as url:
        at_once(lambda node: relaunch(s, node, AWS_ENDPOINT_URL=url), range(14))
        at_once(lambda node: ask(s, f"CREATE TABLE {t}{node or ''} (x INT)", node), range(14))
        numbers, end, garbling = itertools.count(), time.time() + 60, True
        told = {x: versions for some in at_once(lambda k: writer(k % 14), range(42)).values() for x, versions in some.items()}
        garbling = False
        rows, two = ask(s, f"SELECT x FROM {t} ORDER BY x"), {x: versions for x, versions in told.items() if versions[0] != versions[1]}
        first = lambda x: ask(s, f"SELECT count(*) FROM {t} VERSION AS OF {told[x][0]} WHERE x = {x}") + ask(s, f"SELECT count(*) FROM {t} VERSION AS OF {told[x][0] - 1} WHERE x = {x}")
        misplaced = [x for x in random.sample(sorted(told.keys() - two.keys()), 25) if first(x) != [1, 0]]
    print(f"    {len(told)} batches; {dict(struck)}")
    assert struck["busy"] and struck["garbled"]
    return (True, {}, [], 0), (rows == sorted(told), two, misplaced, struck[500])


@probe_on(nodes=3, spread=["never"])
def a_damaged_or_stale_index_of_keys_doubles_no_batch(s, t):
    """P146. It takes 131,072 keys in runs to get an index. Old keys are then sent to fresh nodes, with the index sound, spoilt in every block, and gone."""
    ask(s, f"CREATE TABLE {t} (x INT)")

    async def flood(numbers, node):
        reader, writer = await asyncio.open_connection("127.0.0.1", node.port)
        for x in numbers:
            if time.time() > end or x % 1000 == 0 and list(s.cluster.root.glob(f"hints/{t}/key-index")):
                done.set()
            if done.is_set():
                return
            sent.add(x)
            while True:
                writer.write(f"POST /v1/tables/{t}/rows HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: text/csv\r\nIdempotency-Key: row-{x}\r\n"
                             f"Content-Length: {2 + len(str(x))}\r\n\r\nx\n{x}".encode())
                head = await reader.readuntil(b"\r\n\r\n")
                await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
                if head[9:12] == b"200":
                    break
                writer.close(), await asyncio.sleep(1)
                reader, writer = await asyncio.open_connection("127.0.0.1", node.port)

    async def floods(numbers):
        await asyncio.gather(*(flood(numbers, s.nodes[k % 3]) for k in range(600)))

    sent, done, end = set(), threading.Event(), time.time() + 500
    asyncio.run(floods(itertools.count()))
    segments, counts = lambda: list(s.cluster.root.glob(f"key-index/{t}/*")), {}
    print(f"    {len(sent)} keys; the index has {[path.stat().st_size for path in segments()]} bytes")
    assert segments()
    spoilers = dict(sound=lambda path: None, spoilt=lambda path: path.write_bytes(bytes(b ^ (i % 512 == 9) for i, b in enumerate(path.read_bytes()))),
                    zeros=lambda path: path.write_bytes(bytes(path.stat().st_size)), gone=Path.unlink)
    [node.stop(signal.SIGTERM) for node in s.nodes]
    good = {path: path.read_bytes() for path in [*segments(), s.cluster.root / f"hints/{t}/key-index"]}
    for name, spoil in spoilers.items():  # the list that is put back is also stale, once the nodes have made the index again
        [path.parent.mkdir(parents=True, exist_ok=True) or path.write_bytes(data) for path, data in good.items()]
        [spoil(path) for path in segments()]
        [node.wipe() for node in s.nodes], s.cluster.start_nodes()
        statuses = at_once(lambda x: write(s, t, x, x % 3)["status"], random.sample(sorted(sent), 200))
        counts[name] = (set(statuses.values()), ask(s, f"SELECT count(*) FROM {t}"))
        [node.stop(signal.SIGTERM) for node in s.nodes]
    return dict.fromkeys(spoilers, ({200}, [len(sent)])), counts


@probe
def many_idle_tables_cost_what_four_do(s, t):
    """P147. The requests of 150 idle seconds, with 4 tables and with 120; a half more is allowed. Then a quiet table gets 20 files, and must be tended within 45 s.

    One round of the races that test the store is not counted. They make some 400 requests every ten minutes however many tables there are, and could fall in either period.
    """
    def idle(names):
        at_once(lambda k: [(ask(s, f"CREATE TABLE {t}{n} (x INT)", k % 3), write(s, f"{t}{n}", 0, k % 3)) for n in names[k::8]], range(8))
        time.sleep(150)
        s.cluster.lab.order("watch", name="idle", requests={})
        time.sleep(150)
        folders = collections.Counter(request["key"].removeprefix("p/").split("/")[0] for request in s.cluster.lab.order("unwatch", name="idle"))
        print("   ", folders)
        assert folders["nodes"], "no heartbeat was seen"
        return folders.total() - min(folders["probes"], 450)

    def tended_after(n):
        assert all(write(s, f"{t}{n}", x, n % 3)["status"] == 200 for x in range(1, 21))
        began = time.time()
        until(lambda: any(operation == "OPTIMIZE" for operation, *_ in actions(s, f"{t}{n}")), 100)
        return round(time.time() - began)

    four, many = idle(range(4)), idle(range(4, 120))
    waits = at_once(tended_after, range(50, 59))
    print(f"    {four} requests with 4 tables, {many} with 120; tended after {list(waits.values())} s")
    return (True, True), (many <= 1.5 * four, max(waits.values()) <= 45)


@probe_on(nodes=2, spread=["never", "always"], flags=["--no-upkeep", "--heartbeat", "2s"])
def the_bill_has_three_prices_and_server_timing_tells_the_wait(s, t):
    """P149. The prices are http.md's, to a cent or a fiftieth. A second's delay is put into the reads of the ledger, and then into the tasks."""
    ask(s, f"CREATE TABLE {t} ({model.COLUMNS})"), [load(s, t, b, 300_000) for b in range(1, 5)]

    def timing(node):
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", s.nodes[node].port, timeout=60)) as link:
            link.request("POST", "/v1/sql", sql_body(f"SELECT max(md5(w::text)) FROM {t}"))
            print("    Server-Timing:", header := link.getresponse().getheader("Server-Timing"))
        return collections.defaultdict(float, {name: float(ms) for name, ms in re.findall(r"(\w+);dur=([\d.]+)", header)})

    with s.rule("slow_reply", "^GET .*/_delta_log/", secs=1):
        ledger = timing(0)
    with s.rule("slow_reply", "^PUT .*/tasks/", secs=1):
        swarm = timing(1)
    time.sleep(60)
    bill, stored = json.loads(fetch(s.nodes[0].port, "/v1/bill")), sum(p.stat().st_size for p in s.cluster.root.rglob("*") if p.is_file())
    print("   ", bill, stored)
    dollars, used, near = bill["dollars"], bill["swarm"], lambda a, b: abs(a - b) <= max(0.011, b / 50)
    return [], [claim for claim, is_true in {
        "the ledger": ledger["ledger"] >= 1000 > ledger["swarm"] and ledger["cpu"] > 0, "the swarm": swarm["swarm"] >= 1000 > swarm["ledger"],
        "requests": near(dollars["requests"], (5 * (used["puts"] + used["lists"]) + 0.4 * used["gets"]) / 1e6),
        "transfer": used["bytes_read"] > 0 and near(dollars["transfer"], 0.09 * used["bytes_read"] / 1e9),
        "storage": near(bill["stored_bytes"], stored) and near(dollars["storage"], 0.023 * stored / 1e9),
        "the total": near(dollars["total"], dollars["requests"] + dollars["transfer"] + dollars["storage"])}.items() if not is_true]
