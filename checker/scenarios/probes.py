"""Scripted scenarios: the corners that random load seldom reaches, and the least that shows each violation found.

Each gives (what the documents lead one to expect, what happened). Each has a swarm `s` of its own, and `t` is a name for a table.
"""
import collections, contextlib, json, os, re, signal, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
import psycopg
from ..census import model
from ..census.clients import attempt, encode, sql_body
from .harness.cluster import APIARY, fetch

PROBES = {}


def probe_on(**swarm):
    return lambda f: PROBES.update({f.__name__: (f, swarm)})


probe = probe_on(nodes=3, spread=["auto"])


class Swarm:
    def __init__(self, cluster):
        self.cluster, self.nodes, self.rule, self.later = cluster, cluster.nodes, cluster.rule, ThreadPoolExecutor(8).submit

    def call(self, node, path, body=None, headers=None, method="POST"):
        a, data = attempt(self.nodes[node], path, body, headers, method, patient=True)
        print(f"    node {node}: {method} {path} {(body or b'')[:150].decode()!r} -> {a['status']} {(data or b'')[:700].decode().replace(chr(10), '')}")
        return a["status"], json.loads(data) if data else None

    def sql(self, sql, id=None, node=1):
        return self.call(node, "/v1/sql", sql_body(sql, id))

    def lines(self, text, node=1):
        return self.call(node, "/api/v2/write?precision=s", text.encode())[0]

    def count(self, t, node=1):
        status, answer = self.sql(f"SELECT count(*) AS n FROM {t}", node=node)
        return answer[0]["n"] if status == 200 else status

    def table(self, t, options=""):
        self.sql(f"CREATE TABLE {t} (x INT) {options}")
        self.sql(f"INSERT INTO {t} VALUES (1)", node=0)

    def late_ticket(self, t, secs, **more):
        return self.rule("late", f"^PUT .*/lanes/{t}/", nodes=[0], secs=secs, **more)

    @contextlib.contextmanager
    def frozen(self, node):
        self.nodes[node].send(signal.SIGSTOP)
        yield
        self.nodes[node].send(signal.SIGCONT)

    def restart(self, node, *flags):
        self.nodes[node].stop(), self.nodes[node].wipe(), self.nodes[node].start(*flags), self.nodes[node].await_health()

    def postgres(self, node=0):
        return psycopg.connect(host="127.0.0.1", port=self.nodes[node].pg_port, dbname="apiary", user="j", autocommit=True)


# ---- line protocol

def telegraf_retries(s, t, fault):
    """The first request times out, and its client hangs up. Then the same line, and one more, go to another node."""
    s.lines(f"{t} v=0 100\n", node=0)
    with fault:
        with contextlib.suppress(OSError):
            print("    node 0:", fetch(s.nodes[0].port, "/api/v2/write?precision=s", "POST", f"{t} v=1 101\n".encode(), timeout=2))
        s.lines(f"{t} v=1 101\n{t} v=2 102\n")
    time.sleep(12)
    s.lines(f"{t} v=3 103\n", node=0)
    return [0, 1, 2, 3], [row["v"] for row in s.sql(f"SELECT v FROM {t} ORDER BY v")[1]]


@probe
def telegraf_retry_overtakes_a_late_ticket(s, t):
    return telegraf_retries(s, t, s.late_ticket(t, 8))


@probe
def telegraf_retry_overtakes_a_node_that_is_cut_off(s, t):
    return telegraf_retries(s, t, s.rule("drop", nodes=[0]))


@probe
def telegraf_retry_overtakes_a_frozen_node(s, t):
    return telegraf_retries(s, t, s.frozen(0))


@probe
def telegraf_retry_overtakes_a_request_that_is_still_open(s, t):
    """As above, but the first node never learns that its client has left."""
    s.lines(f"{t} v=0 100\n", node=0)
    with s.rule("drop", nodes=[0]):
        first = s.later(s.lines, f"{t} v=1 101\n", 0)
        time.sleep(1)
        s.lines(f"{t} v=1 101\n{t} v=2 102\n")
    first.result()
    return 3, s.count(t)


@probe
def lines_that_only_begin_alike_both_count(s, t):
    s.lines(f"{t} v=1 100")
    s.lines(f"{t} v=1 1000")
    return 2, s.count(t)


# ---- a statement that changed nothing, sent again when it would change something

@probe
def delete_of_nothing_sent_again(s, t):
    s.table(t)
    s.sql(f"DELETE FROM {t} WHERE x = 2", t)
    s.sql(f"INSERT INTO {t} VALUES (2)")
    s.sql(f"DELETE FROM {t} WHERE x = 2", t, node=2)
    return 2, s.count(t)


@probe
def insert_of_nothing_sent_again(s, t):
    s.table(t)
    s.sql(f"INSERT INTO {t} SELECT x FROM {t} WHERE x = 2", t)
    s.sql(f"INSERT INTO {t} VALUES (2)")
    s.sql(f"INSERT INTO {t} SELECT x FROM {t} WHERE x = 2", t, node=2)
    return 2, s.count(t)


@probe
def drop_if_exists_of_nothing_sent_again(s, t):
    s.sql(f"DROP TABLE IF EXISTS {t}", t)
    s.table(t)
    s.sql(f"DROP TABLE IF EXISTS {t}", t, node=2)
    return 1, s.count(t)


@probe
def drop_if_exists_of_a_dropped_table_sent_again(s, t):
    s.table(t)
    s.sql(f"DROP TABLE {t}")
    s.sql(f"DROP TABLE IF EXISTS {t}", t)
    s.table(t)
    s.sql(f"DROP TABLE IF EXISTS {t}", t, node=2)
    return 1, s.count(t)


@probe
def drop_if_exists_wakes_after_its_retry_was_answered(s, t):
    """The client leaves a frozen node, is answered by another under the same id, and goes on. Then the first wakes."""
    with s.frozen(0):
        first = s.later(s.sql, f"DROP TABLE IF EXISTS {t}", t, 0)
        s.sql(f"DROP TABLE IF EXISTS {t}", t)
        s.sql(f"CREATE TABLE {t} (x INT)")
        s.sql(f"INSERT INTO {t} VALUES (1)")
    first.result()
    return 1, s.count(t)


@probe
def reload_script_with_a_frozen_node(s, t):
    """The same through `apiary sql`, which leaves the frozen node by itself."""
    with s.frozen(0):
        done = subprocess.run([APIARY, "sql", "--url", ",".join(f"127.0.0.1:{n.port}" for n in s.nodes)], text=True,
                              input=f"DROP TABLE IF EXISTS {t}; CREATE TABLE {t} (x INT); INSERT INTO {t} VALUES (1);")
    time.sleep(5)
    return (0, 1), (done.returncode, s.count(t))


@probe
def create_if_not_exists_of_nothing_sent_again(s, t):
    s.table(t)
    s.sql(f"CREATE TABLE IF NOT EXISTS {t} (x INT)", t)
    s.sql(f"DROP TABLE {t}")
    s.sql(f"CREATE TABLE IF NOT EXISTS {t} (x INT)", t, node=2)
    return 404, s.count(t)


@probe
def alter_to_the_same_value_sent_again(s, t):
    s.table(t, "WITH (retention = '1 day')")
    s.sql(f"ALTER TABLE {t} SET (retention = '1 day')", t)
    s.sql(f"ALTER TABLE {t} SET (retention = '400 days')")
    s.sql(f"ALTER TABLE {t} SET (retention = '1 day')", t, node=2)
    return False, "retention = '1 day'," in str(s.sql(f"SHOW CREATE TABLE {t}")).replace("key_retention", "")


@probe
def alter_if_exists_of_nothing_sent_again(s, t):
    s.sql(f"ALTER TABLE IF EXISTS {t} ADD COLUMN y INT", t)
    s.table(t)
    s.sql(f"ALTER TABLE IF EXISTS {t} ADD COLUMN y INT", t, node=2)
    return [{"x": 1}], s.sql(f"SELECT * FROM {t}")[1]


# ---- a 4xx says that nothing was applied

@probe
def applied_insert_sent_again_after_its_source_is_dropped(s, t):
    s.table(t), s.table(t + "_staging")
    s.sql(f"INSERT INTO {t} SELECT * FROM {t}_staging", t)
    s.sql(f"DROP TABLE {t}_staging")
    return (200, 2), (s.sql(f"INSERT INTO {t} SELECT * FROM {t}_staging", t, node=2)[0], s.count(t))


@probe
def applied_insert_sent_again_when_its_query_would_now_fail(s, t):
    s.table(t)
    s.sql(f"INSERT INTO {t} SELECT 1 / x FROM {t} WHERE x < 2", t)
    s.sql(f"INSERT INTO {t} VALUES (0)")
    return (200, 3), (s.sql(f"INSERT INTO {t} SELECT 1 / x FROM {t} WHERE x < 2", t, node=2)[0], s.count(t))


@probe
def applied_alter_sent_again_after_drop(s, t):
    s.table(t)
    s.sql(f"ALTER TABLE {t} ADD COLUMN y INT", t)
    s.sql(f"DROP TABLE {t}")
    return 200, s.sql(f"ALTER TABLE {t} ADD COLUMN y INT", t, node=2)[0]


@probe
def one_id_for_two_tables(s, t):
    s.table(t), s.table(t + "_other")
    s.sql(f"INSERT INTO {t} VALUES (2)", t)
    return 409, s.sql(f"INSERT INTO {t}_other VALUES (3)", t)[0]


@probe
def cancelled_insert(s, t):
    s.table(t)
    with s.late_ticket(t, 3):
        sent = s.later(s.sql, f"INSERT INTO {t} VALUES (2)", t, 0)
        time.sleep(1.5)
        s.call(0, f"/v1/queries/{t}", method="DELETE")
    status = sent.result()[0]
    time.sleep(6)
    return False, status == 409 and s.count(t) == 2


def postgres_cut_short(s, t, interrupt, late=4):
    s.table(t)
    state = None
    with s.postgres() as c, s.late_ticket(t, late):
        try:
            interrupt(c)
            c.execute(f"INSERT INTO {t} VALUES (2)")
        except psycopg.Error as e:
            state = e.sqlstate
    time.sleep(late + 4)
    print("    SQLSTATE", state)
    return False, state not in (None, "40003") and s.count(t) == 2


@probe
def postgres_insert_times_out(s, t):
    return postgres_cut_short(s, t, lambda c: c.execute("SET statement_timeout = 1000"))


@probe
def postgres_insert_is_cancelled(s, t):
    return postgres_cut_short(s, t, lambda c: threading.Timer(1, c.cancel).start())


@probe
def postgres_insert_on_a_node_that_is_told_to_stop(s, t):
    return postgres_cut_short(s, t, lambda c: threading.Timer(1, s.nodes[0].send, [signal.SIGTERM]).start(), late=12)


@probe
def keys_are_new_after_drop_and_create(s, t):
    for _ in range(2):
        s.sql(f"DROP TABLE IF EXISTS {t}"), s.table(t)
        s.call(2, f"/v1/tables/{t}/rows", b"x\n2", {"Content-Type": "text/csv", "Idempotency-Key": "k"})
    return 2, s.count(t)


# ---- upkeep that was decided before an ALTER

@probe
def retention_is_lengthened_while_an_expiry_is_on_its_way(s, t):
    """Upkeep's first ticket sorts the file, and its second expires it. That one is slow, and the ALTER overtakes it."""
    s.nodes[2].stop(signal.SIGTERM)
    s.restart(2, "--no-upkeep")
    ticket = dict(action="slow", match=rf"^PUT .*/lanes/{t}/\w+-0*1$", nodes=[0, 1], secs=5)
    with s.rule(**ticket), s.rule(**ticket, once=True) as trap:
        s.sql(f"CREATE TABLE {t} (x INT) WITH (retention = '5 seconds')", node=2)
        s.sql(f"INSERT INTO {t} VALUES (1)", node=2)
        print("    the ticket is on its way:", bool(s.cluster.await_hit(trap, 150)))
        s.sql(f"ALTER TABLE {t} SET (retention = '400 days')", node=2)
        before = s.count(t, node=2)
    time.sleep(15)
    return before, s.count(t, node=2)


# ---- a node stays within --memory, and overload is 429 and never another 4xx

def wide_table(s, t):
    """Two million rows as they were loaded, with a hundred more columns that are empty."""
    s.sql(f"CREATE TABLE {t} ({model.COLUMNS}, {', '.join(f'x{i} BIGINT' for i in range(100))}) WITH (time_column = 'ts', series = 'field,sensor')", node=0)
    for b in range(1, 21):
        kind, body = encode(model.rows(b, 100_000, True), "arrow")
        assert attempt(s.nodes[0], f"/v1/tables/{t}/rows", body, {"Content-Type": kind})[0]["status"] == 200


@probe_on(nodes=1, flags=["--no-upkeep"])
def delete_from_a_wide_table_stays_within_memory(s, t):
    wide_table(s, t)
    done, peak = s.later(s.sql, f"DELETE FROM {t} WHERE w % 1000 = 1", None, 0), 0
    while not done.done():
        peak = max(peak, s.nodes[0].memory())
        time.sleep(0.01)
    print(f"    {peak} MiB at most, with --memory 512MiB")
    return True, peak <= 512


def inserts_beside_that_delete(s, t):
    """Gives how many one-row INSERTs into another table got each status, and how many rows that table has afterwards."""
    wide_table(s, t)
    s.sql("CREATE TABLE other (x INT)", node=0)
    done = s.later(s.sql, f"DELETE FROM {t} WHERE w % 1000 = 1", None, 0)

    def insert():
        while not done.done():
            yield attempt(s.nodes[0], "/v1/sql", sql_body("INSERT INTO other VALUES (1)"))[0]["status"]

    statuses = sum((f.result() for f in [s.later(collections.Counter, insert()) for _ in range(4)]), collections.Counter())
    print("   ", statuses)
    time.sleep(5)
    return statuses, s.count("other", node=0)


@probe_on(nodes=1, flags=["--no-upkeep"])
def tiny_insert_is_not_too_large(s, t):
    return 0, inserts_beside_that_delete(s, t)[0][422]


@probe_on(nodes=1, flags=["--no-upkeep"])
def insert_refused_for_memory_is_not_applied(s, t):
    with s.rule("slow", "^PUT .*/lanes/other/", secs=0.5):
        statuses, rows = inserts_beside_that_delete(s, t)
    return True, statuses[200] <= rows <= statuses.total() - statuses[422]


# ---- the 60 s

def several_files(s, t):
    s.sql(f"CREATE TABLE {t} (x INT)")
    for x in range(4):
        s.sql(f"INSERT INTO {t} VALUES ({x})")
    return f"SELECT sum(x) AS n FROM {t}"


def persist(s, sql, id):
    """Asks until there is an outcome, as the documents say to. Gives the status and when it came."""
    end = time.time() + 400
    while time.time() < end:
        node = next(n for n in reversed(s.nodes) if n.process)
        a, data = attempt(node, "/v1/sql", sql_body(sql, id), patient=True)
        if a["status"] not in (None, 429, 503):
            break
        time.sleep(1)
    print(f"    node {node.i}: {sql!r} -> {a['status']} {data}")
    return a["status"], time.time()


def holders_die(s, t, deaths):
    """Whoever claims the first task dies just after, before the heartbeat that names the task has landed."""
    sql = several_files(s, t)
    time.sleep(10)
    named = {re.findall(r"ready to serve node=(\w+)", (s.cluster.out / f"node{n.i}.log").read_text())[-1]: n for n in s.nodes}
    with s.rule("linger", "^PUT .*/nodes/", secs=1.5):
        began, asked = time.time(), s.later(persist, s, sql, t)
        while sum(not n.process for n in s.nodes) < deaths and not asked.done():
            a, data = attempt(next(n for n in s.nodes if n.process), f"/v1/queries/{t}", method="GET")
            for claim in json.loads(data)["stages"][0]["tasks"][0]["attempts"] if a["status"] == 200 else ():
                if (node := named[claim["node"]]).process:
                    node.stop()
                    died = time.time()
                    print(f"    {died - began:.0f} s: node {node.i} claimed the task, and was killed")
    status, ended = asked.result()
    print(f"    answered {ended - died:.0f} s after the last death")
    return (200, True), (status, ended - died <= 60)


@probe_on(nodes=8, spread=["always"], flags=["--no-upkeep"])
def three_holders_of_a_task_die(s, t):
    return holders_die(s, t, 3)


@probe_on(nodes=8, spread=["always"], flags=["--no-upkeep", "--heartbeat", "175s"])
def three_holders_of_a_task_die_with_the_leases_of_700_nodes(s, t):
    """protocol.md: among 700, an idle node beats every 175 s."""
    return holders_die(s, t, 3)


@probe_on(nodes=12, spread=["always"], flags=["--no-upkeep"])
def all_nodes_but_one_die(s, t):
    sql = several_files(s, t)
    with s.rule("linger", "^PUT .*/nodes/", secs=3), s.rule("count", "^PUT .*/tasks/", nodes=list(range(11)), once=True) as claim:
        asked = s.later(persist, s, sql, t)
        print("    a task has been claimed:", bool(s.cluster.await_hit(claim, 10)))
        time.sleep(0.3)
        for node in s.nodes[:-1]:
            node.stop()
    died, (status, ended) = time.time(), asked.result()
    print(f"    answered {ended - died:.0f} s after the deaths")
    return (200, True), (status, ended - died <= 60)


def jobs_are_orphaned(s, t, id):
    """Three nodes die while their clients wait for 24 jobs. The rest of the swarm is idle, and is asked a question."""
    sql = several_files(s, t)
    with s.rule("slow", "^GET .*/data/", secs=4):
        for k in range(24):
            threading.Thread(target=attempt, args=(s.nodes[k % 3], "/v1/sql", sql_body(f"{sql} WHERE x < {k + 9}", id and f"{id}{k}"))).start()
        time.sleep(2)
        for node in s.nodes[:3]:
            node.stop()
    died = time.time()
    time.sleep(12)
    status, ended = persist(s, sql, t)
    print(f"    answered {ended - died:.0f} s after the deaths")
    return (200, True), (status, ended - died <= 60)


@probe_on(nodes=8, spread=["always"], flags=["--no-upkeep"])
def jobs_with_ids_are_orphaned(s, t):
    return jobs_are_orphaned(s, t, "orphan")


@probe_on(nodes=8, spread=["always"], flags=["--no-upkeep"])
def jobs_without_ids_are_orphaned(s, t):
    return jobs_are_orphaned(s, t, None)


# ---- a store that is away in other ways

@probe
def store_comes_back_without_its_disk(s, t):
    """It answers 404 NoSuchBucket to everything, which is not 'no such key'."""
    s.table(t)
    s.count(t, node=2)
    s.sql(f"INSERT INTO {t} VALUES (2)")
    bucket, away = s.cluster.root.parent, s.cluster.work / "away"
    bucket.rename(away)
    read = s.count(t, node=2)
    write = s.call(0, f"/v1/tables/{t}/rows", b"x\n3", {"Content-Type": "text/csv"})[0]
    away.rename(bucket)
    time.sleep(3)
    return (True, True, [None] * 3), (read in (2, 503), write == 503, [n.process.poll() for n in s.nodes])


@probe
def store_without_its_disk_and_a_table_that_the_node_has_not_met(s, t):
    s.table(t)
    with s.rule("refuse", nodes=[2], status=404):
        return (503, 503), (s.count(t, node=2), s.call(2, f"/v1/tables/{t}/rows", b"x\n3", {"Content-Type": "text/csv"})[0])


@probe
def damaged_shuffle_is_not_blamed_on_the_sql(s, t):
    """http.md: a damaged object is 500 `internal`."""
    for node in s.nodes:
        node.spread = "always"
        s.restart(node.i, "--no-upkeep")
    s.sql(f"CREATE TABLE {t} (x BIGINT)")
    for k in range(4):
        s.sql(f"INSERT INTO {t} SELECT value * 7919 % 1000003 + {k} FROM range(200000)")
    with s.rule("flip", "^GET .*/out/"):
        return True, s.sql(f"SELECT count(*) FROM (SELECT x FROM {t} GROUP BY x)")[0] in (200, 500, 503)


@probe
def store_denies_access_for_a_while(s, t):
    s.table(t)
    with s.rule("refuse", nodes=[0], status=403):
        got = s.count(t, node=0) >= 500, s.sql(f"INSERT INTO {t} VALUES (2)", node=0)[0] >= 500
    time.sleep(3)
    return (True, True, None), (*got, s.nodes[0].process.poll())


# ---- P80: a corrupt or missing object is an error, never a wrong answer

def fresh_node_counts(s, t, where=""):
    s.restart(2)
    return s.count(f"{t} {where}", node=2)


def five_versions(s, t):
    s.sql(f"CREATE TABLE {t} (x INT)")
    for x in range(1, 6):
        s.sql(f"INSERT INTO {t} VALUES ({x})")
    return sorted((s.cluster.root / "tables" / t / "_delta_log").glob("*.json"))


@probe
def missing_version(s, t):
    five_versions(s, t)[3].unlink()
    count = fresh_node_counts(s, t)
    subprocess.run([APIARY, "check", "--bucket", s.cluster.url], env={**os.environ, **s.cluster.direct})
    s.sql(f"INSERT INTO {t} VALUES (6)", node=2)
    for node in (1, 2):
        s.sql(f"SELECT x FROM {t} ORDER BY x", node=node)
    return True, count in (5, 500, 503)


@probe
def empty_version(s, t):
    """What a power cut leaves on a store that does not sync."""
    five_versions(s, t)[3].write_bytes(b"")
    return True, fresh_node_counts(s, t) in (5, 500, 503)


@probe
def version_with_one_bit_wrong(s, t):
    path = five_versions(s, t)[3]
    path.write_bytes(path.read_bytes().replace(rb'maxValues\":{\"x\":3', rb'maxValues\":{\"x\":2'))
    return True, fresh_node_counts(s, t, "WHERE x >= 3") in (3, 500, 503)
