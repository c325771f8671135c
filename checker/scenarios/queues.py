"""Who waits for whom, and for how long: crowds of writers, queues of queries, idle clients, bad workers and a slow store.

Most give ([], the claims that are false). An assertion that fails means that the fault did not strike.
"""
import collections, contextlib, http.client, itertools, json, os, re, signal, statistics, subprocess, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import psycopg
from ..census.clients import sql_body
from .harness.cluster import APIARY, AWS, fetch, spawn
from .probes import persist, probe_on, several_files

QUIET = ["--no-upkeep"]
MAY_RETRY = (None, 429, 503)
Reply = collections.namedtuple("Reply", "status body began ended retry_after")
took = lambda reply: reply.ended - reply.began


def send(port, path, body=None, headers=None, host="127.0.0.1", source=None, patience=200):
    """The status is None if no whole answer came. In that case it has hung up."""
    began = time.time()
    with contextlib.closing(http.client.HTTPConnection(host, port, timeout=patience, source_address=source and (source, 0))) as connection:
        try:
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            reply = connection.getresponse()
            return Reply(reply.status, reply.read(), began, time.time(), reply.getheader("Retry-After"))
        except (OSError, http.client.HTTPException):
            return Reply(None, b"", began, time.time(), None)


def ask(node, sql, id=None, **more):
    return send(node.port, "/v1/sql", sql_body(sql, id, summaries=False), **more)


def write(port, t, key, rows, **more):
    return send(port, f"/v1/tables/{t}/rows", rows, {"Content-Type": "text/csv", "Idempotency-Key": key}, **more)


def rows_of(reply):
    return json.loads(reply.body) if reply.status == 200 else reply.status


def look(node, path):
    return json.loads(fetch(node.port, path))


def metric(node, name):
    return float(re.search(rf"^apiary_{re.escape(name)} (\S+)", fetch(node.port, "/metrics").decode(), re.M)[1])


def counts(s):
    """How often each rule of the proxy has struck."""
    return collections.Counter(s.cluster.counts())


def id_of(node):
    return re.findall(r"ready to serve node=(\w+)", (node.cluster.out / f"node{node.i}.log").read_text())[-1]


def job(s, id):
    """Its key, and the head of its object."""
    heads = ((path.parent.name, json.loads(path.read_bytes().split(b"\n")[0])) for path in s.cluster.root.glob("jobs/*/job"))
    return next((key, head) for key, head in heads if head["id"].split("/")[-1] == id)  # it may follow the build


def until(condition, patience):
    end = time.time() + patience
    while not (met := condition()) and time.time() < end:
        time.sleep(0.2)
    return met


def again_and_again(request, end, pause=0):
    """Gives the replies. It begins no request after the time `end`, and waits a second after a refusal."""
    replies = []
    while time.time() < end:
        replies.append(request())
        time.sleep(pause if replies[-1].status == 200 else 1)
    return replies


def fill(s, t, files, rows):
    """`x` counts from 0 through all the files."""
    assert ask(s.nodes[0], f"CREATE TABLE {t} (x BIGINT)").status == 200
    for k in range(files):
        assert ask(s.nodes[0], f"INSERT INTO {t} SELECT value FROM range({k * rows}, {(k + 1) * rows})").status == 200


def false(claims):
    return [], [claim for claim, is_true in claims.items() if not is_true]


# ---- writers

@contextlib.contextmanager
def more_nodes(s, n):
    """Gives their addresses on loopback. They all have one port, and share the first node's way through the proxy."""
    cluster, hosts, processes = s.cluster, [f"127.0.{1 + i // 250}.{1 + i % 250}" for i in range(n)], []
    env = {**AWS, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{cluster.port + 2}", "TMPDIR": str(cluster.work)}
    try:
        for i, host in enumerate(hosts):
            flags = ["--bucket", cluster.url, "--listen", f"{host}:{cluster.port + 99}", "--threads", 1, "--site", f"shed{i % 40}"]
            processes.append(spawn(["nice", "-n", "5", APIARY, "node", *flags], cluster.out / "more-nodes.log", env))
        assert until(lambda: all(send(cluster.port + 99, "/healthz", host=host, patience=2).status == 200 for host in hosts), 90)
        yield hosts
    finally:
        for process in processes:
            process.kill()
            process.wait()


@probe_on(nodes=1, spread=["never"])
def three_hundred_writers_all_commit_and_leave_few_orphans(s, t):
    """P16. 300 nodes begin at once and write flat out for 45 s, with stale listings and 1% of requests throttled. One batch in twenty is too
    large for a ticket. The brief has no figures, so these are ours: no batch waits over 60 s, and orphans are at most 5% of the files committed.

    674a16c holds: 40,000 batches, none of which waits 3 s, and a few orphans among 3,000 files.
    """
    s.sql(f"CREATE TABLE {t} (writer INT, batch INT, note VARCHAR)", node=0)
    forms = {size: b"writer,batch,note\n" + b"".join(b"@,%s\n" % os.urandom(16).hex().encode() for _ in range(size)) for size in (20, 5000)}
    folder, port, statuses = s.cluster.root / "tables" / t, s.cluster.port + 99, []

    def writer(i, host, start):
        """Gives the size of each batch, and its wait."""
        batches = []
        time.sleep(max(0, start - time.time()))
        while (began := time.time()) < start + 45:
            size = 20 if (i + len(batches)) % 20 else 5000
            body, status = forms[size].replace(b"@", b"%d,%d" % (i, len(batches))), None
            while status in MAY_RETRY and time.time() < began + 61:
                statuses.append(status := write(port, t, f"{i}-{len(batches)}", body, host=host, patience=61).status)
                time.sleep(status in MAY_RETRY)
            batches.append((size, time.time() - began))
        return batches

    with more_nodes(s, 300) as hosts, ThreadPoolExecutor(300) as pool:
        with s.rule("count", r"^PUT .*/_delta_log/\d+\.json", label="ledger"), s.rule("stale", "list-type", secs=10), s.rule("refuse", status=503, chance=0.01):
            written = list(pool.map(writer, range(300), hosts, [time.time() + 2] * 300))
            struck, lag = counts(s), s.cluster.lab.order("store_lag")
        files = {path.name for path in folder.glob("data/*")}
        time.sleep(15)
        files &= {path.name for path in folder.glob("data/*")}
    versions = [path.read_text() for path in folder.glob("_delta_log/*.json")]
    committed = {name for text in versions for name in re.findall(r'"add":\{"path":"data/([^"]+)', text)}
    waits = sorted(wait for batches in written for _, wait in batches)
    print(f"    {len(waits)} batches, {min(map(len, written))} to {max(map(len, written))} a writer; statuses {collections.Counter(statuses)}")
    print(f"    waits: median {statistics.median(waits):.2f} s, p99 {waits[len(waits) * 99 // 100]:.2f} s, longest {waits[-1]:.2f} s")
    print(f"    {len(versions)} versions, {len(committed)} files, {len(files - committed)} orphans; proxy {dict(struck)}; store {lag}")
    assert struck["refuse"] and len({name.split("-")[1] for name in committed}) > 100
    census = rows_of(ask(s.nodes[0], f"SELECT writer, batch, count(*) AS n FROM {t} GROUP BY 1, 2"))
    sent = {(i, k): size for i, batches in enumerate(written) for k, (size, _) in enumerate(batches)}
    check = subprocess.run([APIARY, "check", "--quick", "--bucket", s.cluster.url], env={**os.environ, **s.cluster.direct}, timeout=100)
    return false({"no batch is refused for good": set(statuses) <= {200, *MAY_RETRY}, "no batch waits over 60 s": waits[-1] <= 60,
                  "each batch counts once": {(row["writer"], row["batch"]): row["n"] for row in census} == sent,
                  "orphans are few": len(files - committed) <= 0.05 * len(committed), "the table is sound": check.returncode == 0})


# ---- clients

def is_connected(node, client):
    """Whether the node's end of that connection is still established."""
    return bool(re.search(rf":{node.port:04X} \w+:{client.getsockname()[1]:04X} 01 ", Path("/proc/net/tcp").read_text()))


@probe_on(nodes=6, spread=["never", "always", *["never"] * 4], flags=QUIET)
def clients_that_take_nothing_are_cut_off_and_slow_ones_are_not(s, t):
    """P40. sql.md: "reading nothing for a minute" cancels a query. http.md: "A client that takes nothing for two minutes is cut off".
    postgres.md: "a cursor that has more to give fails if it is left for a minute". Each is allowed 10 s more. Pauses of 45 s must do no harm.

    674a16c holds: the queries stop after 60 s, and the connections are closed after 120.
    """
    fill(s, t, 4, 500_000)
    sql, rows = f"SELECT x, md5(x::text) AS a FROM {t} WHERE x % 10 < 9", 1_800_000

    def download(i):
        client = http.client.HTTPConnection("127.0.0.1", s.nodes[i].port, timeout=30)
        client.request("POST", "/v1/sql", sql_body(sql, f"download{i}"), {"Accept": "text/csv"})
        reply = client.getresponse()
        assert reply.status == 200
        return client, reply

    def lines(reply, pauses=0):
        with contextlib.suppress(OSError, http.client.HTTPException):
            return sum(time.sleep(45) or reply.read(20 << 20).count(b"\n") for _ in range(pauses)) + reply.read().count(b"\n") - 1

    def stalled_download(i):
        (client, reply), began = download(i), time.time()
        stopped = stops(i, began)
        until(lambda: not is_connected(s.nodes[i], client.sock), began + 140 - time.time())
        return stopped, round(time.time() - began), lines(reply)

    def stops(i, began):
        time.sleep(5)
        assert metric(s.nodes[i], "queries_running") or i == 1  # a job's rows are read from the bucket
        until(lambda: not metric(s.nodes[i], "queries_running"), 130)
        return round(time.time() - began)

    def stalled_select(i):
        with contextlib.closing(s.postgres(i)) as c:
            c.pgconn.send_query(sql.encode())
            stopped = stops(i, time.time())
            return stopped, [psycopg.pq.ExecStatus(result.status).name for result in iter(c.pgconn.get_result, None)]

    def cursor(i, pauses):
        with contextlib.closing(s.postgres(i)) as c:
            c.execute("BEGIN"), c.execute(f"DECLARE c CURSOR FOR {sql}")
            try:
                return sum((c.execute("FETCH 100000 FROM c").rowcount, time.sleep(pause))[0] for pause in pauses) + c.execute("FETCH ALL FROM c").rowcount
            except psycopg.Error as error:
                return f"{error.sqlstate} {error}"

    cases = dict(local=s.later(stalled_download, 0), spread=s.later(stalled_download, 1), select=s.later(stalled_select, 2),
                 left=s.later(cursor, 3, [70]), slow_cursor=s.later(cursor, 4, [45] * 3), slow_download=s.later(lambda: lines(download(5)[1], 3)))
    got = {name: case.result() for name, case in cases.items()}
    print("   ", got)
    assert not look(s.nodes[1], "/v1/queries/download1")["local"]
    return false({"the queries stop": max(got[name][0] for name in ("local", "spread", "select")) <= 70,
                  "the clients are cut off": max(got["local"][1], got["spread"][1]) <= 130,
                  "no cut answer looks whole": got["local"][2] is got["spread"][2] is None and "FATAL_ERROR" in got["select"][1],
                  "the cursor fails": isinstance(got["left"], str), "slow clients get every row": got["slow_cursor"] == got["slow_download"] == rows})


@probe_on(nodes=1, spread=["never"], flags=QUIET)
def heavy_queries_take_turns_and_hold_up_no_light_one(s, t):
    """P62. sql.md: at most nine queries run long, and the rest wait for a grant without holding up light ones; "clients take turns by their address",
    and "a minute's wait is answered with 429". A light one may take the README's 1 s for a look-up, and the 429 may be 5 s early or late.
    A second client's query may be passed by those that run when it comes, and by as many again.

    674a16c holds. With the harness's threads and memory it runs one heavy query at a time, and no light one takes 0.1 s.
    It had only the grants, so five queries filled its queue. Nine more are now sent, and the scenario fails unless some of them wait.
    Each long query holds at least 32 MiB of the 36% of memory that is granted, so five fit the harness's 512 MiB.
    """
    node = s.nodes[0]
    fill(s, t, 8, 4_000_000), fill(s, "small", 1, 1000)
    hashes = lambda n: f"SELECT max({'md5(' * n}x::text{')' * n}) AS m FROM {t}"
    hungry = [f"SELECT count(*) AS n FROM (SELECT x * 7919 % 30000001 FROM {t} GROUP BY 1)",
              f"SELECT max(k) AS n FROM (SELECT row_number() OVER (ORDER BY x * 7919 % 30000001) AS k FROM {t})",
              f"SELECT count(*) AS n FROM {t} a JOIN {t} b ON a.x = b.x + 1"]
    light = lambda seconds: again_and_again(lambda: ask(node, "SELECT sum(x) AS n FROM small WHERE x < 100", patience=10), time.time() + seconds, 0.1)
    heavy = lambda sql, patience: pool.submit(ask, node, sql, patience=patience)
    in_hand = lambda: metric(node, "queries_running") + metric(node, "queries_queued")

    with ThreadPoolExecutor(16) as pool:
        long = [heavy(hashes(40), 70) for _ in range(14)]
        assert until(lambda: in_hand() >= 14 and metric(node, "queries_queued") >= 2, 10)
        time.sleep(1)
        at_once, lights = int(metric(node, "queries_running")), light(64)
        refused = [reply for asked in long if (reply := asked.result()).status]
        print(f"    of 14 long ones {at_once} ran; the rest:", [(reply.status, round(took(reply), 1), reply.retry_after) for reply in refused])
        assert all(reply.status != 200 for reply in refused) and until(lambda: not in_hand(), 20)

        greedy = [heavy(hashes(1), 70) for _ in range(14)]
        assert until(lambda: in_hand() >= 11 and metric(node, "queries_queued"), 10)
        other = ask(node, hashes(1), source="127.0.0.2")
        passed = sum(reply.status == 200 and other.began < reply.ended < other.ended for asked in greedy if (reply := asked.result()))
        print(f"    the second client got {other.status} in {took(other):.1f} s, after {passed} of the first one's 14")

        mixed = [heavy(sql, 45) for sql in hungry * 3]
        assert until(lambda: in_hand() >= 2, 10)
        lights += (beside := light(40))
        print("    sorts, groups and joins:", [(reply.status, round(took(reply))) for asked in mixed if (reply := asked.result())])
    print(f"    {len(lights)} light ones: median {statistics.median(map(took, lights)):.2f} s, longest {max(map(took, lights)):.2f} s,",
          f"beside the last {max(map(took, beside)):.2f} s; {collections.Counter(reply.status for reply in lights)}")
    return false({"light ones are not held up": all(rows_of(reply) == [{"n": 4950}] and took(reply) <= 1 for reply in lights),
                  "a minute's wait gets 429": [(r.status, 55 <= took(r) <= 65, bool(r.retry_after)) for r in refused] == [(429, True, True)] * (14 - at_once),
                  "up to five run": 1 <= at_once <= 5, "clients take turns": other.status == 200 and passed <= 2 * min(at_once, 3)})


@probe_on(nodes=1, spread=["never"], flags=QUIET)
def a_crowd_of_heavy_queries_holds_up_no_light_one(s, t):
    """P62, for builds in which "every query starts at once", so that five no longer fill a queue. It does not replace the scenario above, whose limits of time it has.
    Forty are sent. Whichever of them still wait after a minute must get 429, and a second client's query must be answered."""
    node = s.nodes[0]
    fill(s, t, 8, 4_000_000), fill(s, "small", 1, 1000)
    hashes = lambda n, where="": f"SELECT max({'md5(' * n}x::text{')' * n}) AS m FROM {t} {where}"
    light = lambda seconds: again_and_again(lambda: ask(node, "SELECT sum(x) AS n FROM small WHERE x < 100", patience=10), time.time() + seconds, 0.1)
    with ThreadPoolExecutor(48) as pool:
        long = [pool.submit(ask, node, hashes(40), patience=90) for _ in range(40)]
        assert until(lambda: metric(node, "queries_queued") >= 1, 15)
        other = pool.submit(ask, node, hashes(1, "WHERE x < 2000000"), source="127.0.0.2", patience=85)
        lights = light(84)
        queued = metric(node, "queries_queued")
        refused = [reply for asked in long if (reply := asked.result()).status]
    print(f"    {queued} still queued;", collections.Counter((r.status, round(took(r))) for r in refused), "the second client:", other.result().status, took(other.result()))
    print(f"    {len(lights)} light ones: median {statistics.median(map(took, lights)):.2f} s, longest {max(map(took, lights)):.2f} s; load", os.getloadavg())
    return false({"light ones are not held up": all(rows_of(reply) == [{"n": 4950}] and took(reply) <= 1 for reply in lights),
                  "a minute's wait gets 429": not queued and all(r.status == 429 and 55 <= took(r) <= 65 and r.retry_after for r in refused),
                  "clients take turns": other.result().status == 200})


@probe_on(nodes=1, spread=["never"], flags=QUIET)
def a_second_client_takes_its_turn_beside_a_crowd(s, t):
    """P62. The turns of `heavy_queries_take_turns`, with forty queries to fill the queue. There, at most twice three may pass the second client's."""
    node = s.nodes[0]
    fill(s, t, 8, 4_000_000)
    sql = f"SELECT max(md5(x::text)) AS m FROM {t}"
    with ThreadPoolExecutor(40) as pool:
        greedy = [pool.submit(ask, node, sql, patience=70) for _ in range(40)]
        assert until(lambda: metric(node, "queries_queued") >= 10, 10)
        other = ask(node, sql, source="127.0.0.2", patience=70)
        node.stop()
        passed = sum(reply.status == 200 and other.began < reply.ended < other.ended for asked in greedy if (reply := asked.result()))
    print(f"    the second client got {other.status} in {took(other):.1f} s, after {passed} of the first one's 40")
    return false({"clients take turns": other.status == 200 and passed <= 6})


# ---- workers

@probe_on(nodes=9, spread=["always"], flags=QUIET)
def a_task_that_kills_its_nodes_kills_three(s, t):
    """P68. Whichever process asks the store for one file is killed: a node's child if it has one, or else the node. jobs.md: three nodes die,
    and the job fails with "3 nodes in turn died". P68: "The 500 must come within 60 s of the third node's death".

    674a16c holds: three nodes and one child die, and the 500 comes 14 s after the third node.
    """
    sql = several_files(s, t)
    s.nodes[1].stop(signal.SIGTERM)  # it may remember what it wrote
    poison, deaths, children = f"^GET .*/{min((s.cluster.root / 'tables' / t).glob('data/*')).name}", [], 0
    time.sleep(5)
    with s.rule("drop", poison, secs=1):
        began, asked = time.time(), s.later(persist, s, sql, t)
        while not asked.done() and time.time() < began + 220 and len(deaths) < 7:
            with s.rule("drop", poison, secs=1, once=True) as trap:
                node = s.cluster.await_hit(trap, 2)
            if node and node.process:
                if child := node.children(False):
                    os.kill(int(child[0]), signal.SIGKILL)
                    children += 1
                else:
                    node.stop()
                    deaths.append(time.time())
                print(f"    {time.time() - began:.0f} s: killed {'the child of ' * bool(child)}node {node.i}")
                time.sleep(0.1)
        assert deaths
        status, ended = asked.result() if asked.done() else (None, time.time())
    first, *_, last = (node for node in s.nodes * 2 if node.process)
    again = ask(first, sql, t, patience=20)
    print(f"    answered {ended - deaths[-1]:.0f} s after the last death; sent again: {again.status} {again.body}")
    return false({"three nodes die": len(deaths) == 3, "a child tries next": children > 0, "it fails in time": status == 500 and ended - deaths[-1] <= 60,
                  "the failure is kept": again.status == 500 and b"3 nodes in turn died" in again.body,
                  "the rest go on": rows_of(ask(last, sql, patience=60)) == [{"n": 6}]})


def scans_beside_a_laggard(s, t, spoil):
    """The last node is spoilt, and the others are asked in turn for 100 s. It may hold up the first scan, and one more once it has rested for
    a minute. A scan is held up if that node is first in line for a task of it, or if it takes half a second more than twice the usual.
    """
    fill(s, t, 12, 500_000)
    laggard, ids, sql = id_of(s.nodes[-1]), itertools.count(), f"SELECT count(*) AS n, max(md5(x::text)) > 'f' AS f FROM {t}"

    def scan():
        k = next(ids)
        reply = ask(s.nodes[k % (len(s.nodes) - 1)], sql, f"scan{k}")
        placement = job(s, f"scan{k}")[1]["placement"]
        time.sleep(1)
        return reply, any(placement["crew"][line[0]] == laggard for line in placement["lines"][0])

    before = [scan() for _ in range(10)][5:]
    usual, scans = statistics.median(took(reply) for reply, _ in before), []
    with spoil(s.nodes[-1]):
        began = time.time()
        while time.time() < began + 100:
            scans.append(scan())
        assert scans[0][1] and any(node["id"] == laggard and node["state"] == "alive" for node in look(s.nodes[0], "/v1/nodes")["nodes"])
    held = [(round(reply.began - began), round(took(reply), 2), dealt) for reply, dealt in scans if dealt or took(reply) > 2 * usual + 0.5]
    print(f"    usually {usual:.2f} s, now {statistics.median(took(reply) for reply, _ in scans):.2f} s; of {len(scans)} scans, (when, took, dealt): {held}")
    return false({"it holds up one scan in each rest": len(held) <= 2 and all(when >= 60 for when, *_ in held[1:]),
                  "the answers are right": all(rows_of(reply) == [{"n": 6_000_000, "f": True}] for reply, _ in scans)})


@probe_on(nodes=6, spread=["always"], flags=[*QUIET, "--heartbeat", "175s"])
def a_dead_node_in_the_roster_holds_up_one_scan(s, t):
    """P69, with the leases of 700 nodes. The node dies idle, so that its lease is long. jobs.md: it "holds up one scan and not each".

    674a16c: the first scan, which finds the swarm asleep, writes no hint of laggards, so the second is held up as well, by a second.
    """
    @contextlib.contextmanager
    def dead(node):
        time.sleep(40)
        yield node.stop()

    return scans_beside_a_laggard(s, t, dead)


@probe_on(nodes=6, spread=["always"], flags=QUIET)
def a_slow_node_holds_up_one_scan(s, t):
    """P69. The node runs for a tenth of the time. 674a16c holds: the scans at 0 and 63 s take 1.8 s, and the rest 0.6."""
    @contextlib.contextmanager
    def slow(node):
        def stutter(end):
            while time.time() < end:
                with s.frozen(node.i):
                    time.sleep(0.18)
                time.sleep(0.02)

        yield s.later(stutter, time.time() + 102)

    return scans_beside_a_laggard(s, t, slow)


@probe_on(nodes=4, spread=["always"], flags=QUIET)
def a_job_that_nobody_waits_for_is_taken_down_and_can_be_joined(s, t):
    """P70. jobs.md: "After 150 to 180 s without that ... it is taken down. It has not ended: a client that joins it posts it again, and it
    goes on from the tasks that were done". One client hangs up, and the other's node dies. Neither job can finish, for want of one file.

    674a16c holds: both are taken down after about 165 s, and give the rows of their own version when they are joined.
    """
    fill(s, t, 8, 100)
    s.restart(0)
    sql, ids, node = f"SELECT sum(x + 1) AS n FROM {t}", ("hung_up", "node_died"), s.nodes[1]
    state = lambda id: look(node, f"/v1/queries/{id}")
    tasks = lambda id: state(id)["stages"][0]["tasks"]
    board = lambda: json.loads(max((s.cluster.root / "board").glob("0*")).read_text())
    time.sleep(5)
    with s.rule("drop", f"^GET .*/{min((s.cluster.root / 'tables' / t).glob('data/*')).name}", secs=300):
        asked = [s.later(ask, s.nodes[i], sql, id, patience=8) for i, id in zip((2, 3), ids)]
        assert [one.result().status for one in asked] == [None, None]
        s.nodes[3].stop()
        left, keys, down = time.time(), {id: job(s, id)[0] for id in ids}, {}
        assert set(keys.values()) <= set(board())
        while len(down) < 2 and time.time() < left + 200:
            down |= {id: round(time.time() - left) for id in ids if id not in down and keys[id] not in board()}
            time.sleep(0.5)
        time.sleep(5)
        before, states = {id: tasks(id) for id in ids}, [state(id)["state"] for id in ids]
        time.sleep(20)
        tries = [[len(task["attempts"]) for id in ids for task in of(id)] for of in (before.get, tasks)]
    print(f"    taken down after {down} s, as {states}; attempts then and 20 s later: {tries}")
    done = [(id, k) for id in ids for k, task in enumerate(before[id]) if task["state"] == "done"]
    assert {id for id, _ in done} == set(ids) and ask(node, f"INSERT INTO {t} VALUES (7)").status == 200
    joined = [ask(s.nodes[0], sql, id, patience=30) for id in ids]
    print(f"    {len(done)} tasks were done; joined:", [(reply.status, reply.body, round(took(reply), 1)) for reply in joined])
    return false({"they are taken down in time": len(down) == 2 and max(down.values()) <= 180, "nothing more is tried": tries[0] == tries[1],
                  "they give the rows of their version": [rows_of(reply) for reply in joined] == [[{"n": 320_400}]] * 2,
                  "no task is done twice": all(tasks(id)[k] == before[id][k] for id, k in done)})


# ---- the store

@probe_on(nodes=4, spread=["always"], flags=QUIET)
def on_a_slow_store_queries_give_way_and_writes_go_on(s, t):
    """P71. Every request takes 2.5 s for 100 s, under 40 clients with jobs. protocol.md: then 2 reads for jobs are under way at a time, and
    queries "in the end get 429, while writes go on". The mean of those reads may be a tenth more. A write may take 20 round trips, where
    sizing.md has "seven round trips and the wait for a version".

    674a16c holds: writes take 15 s. The proxy only delays, so this does not show what happens when a store's capacity runs out.
    """
    fill(s, t, 8, 20_000), fill(s, "readings", 0, 0)
    sql, delay, keys = f"SELECT count(*) AS n FROM (SELECT x FROM {t} GROUP BY x)", 2.5, itertools.count()
    ids, end = [id_of(node) for node in s.nodes], time.time() + 110
    with ThreadPoolExecutor(44) as pool:
        writers = [pool.submit(again_and_again, lambda node=node: write(node.port, "readings", str(next(keys)), b"x\n1\n"), end) for node in s.nodes]
        readers = [pool.submit(again_and_again, lambda node=node: ask(node, sql), end) for node in s.nodes * 10]
        time.sleep(10)
        with s.rule("slow_reply", secs=delay), s.rule("linger", "^GET .*/jobs/", secs=delay):
            slowed = time.time()
            time.sleep(40)
            halfway = counts(s)["linger"]
            time.sleep(60)
            under_way = (counts(s)["linger"] - halfway) * delay / 60 / len(s.nodes)
        writes, queries = ([reply for client in clients for reply in client.result() if reply.ended > slowed] for clients in (writers, readers))
    stored, sent = s.count("readings"), next(keys)
    for name, replies in dict(writes=writes, queries=queries).items():
        print(f"    {name}: {collections.Counter(r.status for r in replies if r.ended < end)} while it was slow; median {statistics.median(map(took, replies)):.1f} s,",
              f"longest {max(map(took, replies)):.1f} s; the last ended {max(r.ended for r in replies) - end:.1f} s after it")
    print(f"    {under_way:.2f} reads for jobs were under way at a node")
    assert under_way and max(map(took, writes)) > delay
    return false({"writes go on": all(r.status == 200 and took(r) <= 20 * delay for r in writes) and stored == sent,
                  "no lease is lost": {node["id"] for node in look(s.nodes[0], "/v1/nodes")["nodes"] if node["state"] == "alive"} == set(ids),
                  "reads for jobs give way": under_way <= 2.2, "queries get 429": any(r.status == 429 for r in queries),
                  "no query goes wrong": all(rows_of(r) in ([{"n": 160_000}], 429, 503) and r.ended < end + 60 for r in queries)})


VERBS = dict(get="^(GET|HEAD) [^?]*$", list="^GET .*list-type", put="^PUT ", delete="^(DELETE|POST) ")
FAULTS = dict(get=dict(refuse=dict(status=503), truncate={}, drop=dict(secs=0.1), slow_reply=dict(secs=2)),
              list=dict(late=dict(status=503)), put=dict(lose_reply=dict(status=500), slow=dict(secs=2)), delete={})


@probe_on(nodes=3, spread=["always"], sweep="10s", flags=["--heartbeat", "2s"])
def the_metrics_and_the_bill_count_every_request(s, t):
    """P41. http.md: "Retries, hedges and failures included: what the store charges for". The proxy counts each verb from the nodes' start,
    through writes, jobs, upkeep and faults. The metrics may miss none, and have 2% more. The bill, being a projection, may be a tenth out.

    674a16c holds: the metrics agree with the proxy on 90,000 requests, and the bill to 2%.
    """
    for node in s.nodes:
        node.stop(signal.SIGTERM)
    earlier, keys = counts(s)["requests"], itertools.count()
    large = b"note\n" + b"".join(os.urandom(16).hex().encode() + b"\n" for _ in range(5000))

    def at_the_proxy():
        struck = counts(s)
        return {verb: struck[verb] + sum(struck[fault] for fault in FAULTS[verb]) for verb in VERBS} | {"all": struck["requests"] - earlier}

    def work(node):
        write(node.port, t, str(next(keys)), b"note\na\n"), write(node.port, t, str(next(keys)), large)
        return ask(node, f"SELECT count(DISTINCT note) FROM {t}")

    def sample():
        before = at_the_proxy()
        counted = {verb: int(sum(metric(node, f'store_requests_total{{verb="{verb}"}}') for node in s.nodes)) for verb in VERBS}
        time.sleep(0.5)
        return before, counted | {"all": sum(counted.values())}, at_the_proxy()

    with contextlib.ExitStack() as rules:
        for verb, match in VERBS.items():
            rules.enter_context(s.rule("count", match, label=verb))
        born = time.time()
        s.cluster.start_nodes()
        s.sql(f"CREATE TABLE {t} (note VARCHAR) WITH (history = '5 seconds')")
        with contextlib.ExitStack() as faults:
            for verb, name, more in ((verb, *fault) for verb in FAULTS for fault in FAULTS[verb].items()):
                faults.enter_context(s.rule(name, VERBS[verb], chance=0.1 if verb == "list" else 0.02, **more))
            for client in [s.later(again_and_again, lambda node=node: work(node), born + 75) for node in s.nodes]:
                client.result()
        time.sleep(20)
        samples = [sample() for _ in range(10)]
        bill, seen, lives = look(s.nodes[0], "/v1/bill")["swarm"], at_the_proxy(), 30 * 86400 / (time.time() - born)
    ratios = {verb: round(bill[verb + "s"] / (seen[verb] * lives), 3) for verb in VERBS}
    print("    proxy, metrics, proxy:", *samples[-1], f"\n    the bill over the proxy's month: {ratios}; {bill}\n    {dict(counts(s))}")
    assert all(counts(s)[fault] for faults in FAULTS.values() for fault in faults)
    return false({f"the metrics count {verb}": any(before[verb] <= counted[verb] <= 1.02 * after[verb] for before, counted, after in samples) for verb in seen}
                 | {f"the bill counts {verb}": abs(ratio - 1) <= 0.1 for verb, ratio in ratios.items()}
                 | {"the prices are S3's": abs((5 * (bill["puts"] + bill["lists"]) + 0.4 * bill["gets"]) / 1e6 - bill["dollars"]) <= 0.02})


@probe_on(nodes=1, spread=["always"])
def nodes_that_are_not_on_call_wake_and_take_over(s, t):
    """P148. Of 170 nodes, 128 are on call. The last in order of disk is asked a question, and then again just after the first 150 have been killed."""
    cluster, port, started = s.cluster, s.cluster.port + 99, {}
    env = {**AWS, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{cluster.port + 2}", "TMPDIR": str(cluster.work)}
    sql, roster = f"SELECT sum(x + 1) AS n FROM {t}", lambda: max((cluster.root / "roster").glob("0*")).read_text()
    try:
        for i in range(1, 171):
            flags = ["--bucket", cluster.url, "--listen", f"127.0.1.{i}:{port}", "--threads", 1, "--site", i, "--spread", "always", "--cache-dir", cluster.work / f"more{i}"]
            started[str(i)] = spawn(["nice", "-n", "5", APIARY, "node", *flags], cluster.out / "more-nodes.log", env)
        alive = lambda: [node for node in look(s.nodes[0], "/v1/nodes")["nodes"] if node["state"] == "alive" and node["site"] in started]
        assert until(lambda: len(alive()) == 170, 150)
        ask(s.nodes[0], f"CREATE TABLE {t} (ts TIMESTAMP, x BIGINT) WITH (time_column = 'ts')")
        for k in range(8):  # years apart, so that compaction leaves several files
            assert ask(s.nodes[0], f"INSERT INTO {t} SELECT TIMESTAMP '{2000 + 3 * k}-01-01', value FROM range({k * 100}, {k * 100 + 100})").status == 200
        assert until(lambda: "call" in roster(), 120), roster()[:300]
        time.sleep(100)
        order = [node["site"] for node in sorted(alive(), key=lambda node: node["disk"])]
        question = lambda site: send(port, "/v1/sql", sql_body(sql, site, summaries=False), host=f"127.0.1.{site}")
        replies = [question(order[-1])]
        time.sleep(45)
        for site in order[:150]:
            started[site].kill()
        s.nodes[0].stop()
        replies.append(question(order[-2]))
    finally:
        for process in started.values():
            process.kill(), process.wait()
    crews = [len(job(s, site)[1]["placement"]["crew"]) for site in order[-2:]]  # so both were jobs
    print("    crews of", crews, [(rows_of(reply), round(took(reply), 1)) for reply in replies])
    return [([{"n": 320_400}], True)] * 2, [(rows_of(reply), took(reply) <= 60) for reply in replies]
