"""A node stays within --memory. Each scenario judges the peak resident size of the node and its query worker together, as the project's own tests do.

Each prints what the peak was made of. A pass with less than an eighth to spare is called narrow: expect it to fail on a busy machine.
"""
import contextlib
import json, random, re, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import pyarrow as pa
from ..census.clients import attempt, sql_body
from .harness.cluster import AWS, spawn
from .probes import probe_on

MEMORY_MIB = 256
probe = probe_on(nodes=1, spread=["auto"])


class SmallNode:
    """The swarm's one node, started again with less memory. Neither --memory nor --threads may be given twice, so `flags` cannot do that."""

    def __init__(self, s, *flags, threads=2):
        self.node, cluster = s.nodes[0], s.cluster
        argv = [word for word in self.node.process.args[self.node.process.args.index("nice"):] if word != "--no-upkeep"]
        argv[argv.index("--memory") + 1], argv[argv.index("--threads") + 1] = f"{MEMORY_MIB}MiB", threads
        self.node.process.terminate(), self.node.process.wait(60)
        env = {**AWS, "AWS_ENDPOINT_URL": f"http://{cluster.store_at}", "TMPDIR": str(cluster.work)}
        self.node.process = spawn([*argv, *flags], cluster.out / "node0.log", env)
        assert self.node.await_health()
        self.root, self.status, self.fullest = cluster.root, Path(f"/proc/{self.node.process.pid}/status"), {"VmRSS": 0}
        threading.Thread(target=self.watch, daemon=True).start()

    def sizes(self):
        def of(status):
            return {name: int(kib) / 1024 for name, kib in re.findall(r"(VmHWM|VmRSS|RssAnon|RssFile):\s*(\d+)", status.read_text())}

        sizes = of(self.status)
        for worker in self.node.children(True):
            with contextlib.suppress(OSError, KeyError):
                its = of(Path(f"/proc/{worker}/status"))
                sizes["RssAnon"] += its["RssAnon"]
                sizes["RssFile"], sizes["VmHWM"] = max(sizes["RssFile"], its["RssFile"]), max(sizes["VmHWM"], its["VmHWM"])
                sizes["VmRSS"] = sizes["RssAnon"] + sizes["RssFile"]
        return sizes

    def watch(self):
        try:
            while True:
                self.fullest = max(self.fullest, self.sizes(), key=lambda sizes: sizes["VmRSS"])
                time.sleep(0.02)
        except (OSError, KeyError):
            pass

    def post(self, path, body, headers=None):
        """Sends it until it is not told to come back later."""
        end = time.time() + 300
        while True:
            a, data = attempt(self.node, path, body, headers, patient=True)
            if a["status"] not in (429, 503):
                return a["status"], data
            assert time.time() < end, a
            time.sleep(0.5 + random.random())

    def sql(self, sql, may_be_too_large=False):
        status, data = self.post("/v1/sql", sql_body(sql))
        assert status == 200 or may_be_too_large and status == 422, (sql, status, data)
        return json.loads(data) if status == 200 else None

    def write(self, t, csv, **headers):
        status, data = self.post(f"/v1/tables/{t}/rows", csv, {"Content-Type": "text/csv", **{k.replace("_", "-"): v for k, v in headers.items()}})
        assert status == 200, (status, data)

    def merges(self, t):
        """How many versions of the table are the work of compaction."""
        return sum(b"OPTIMIZE" in entry.read_bytes() for entry in (self.root / "tables" / t / "_delta_log").glob("*.json"))

    def dashboard(self, t):
        """Everyday questions. They need no memory to speak of, but bring in the pages of the program that any node in use has."""
        self.sql(f"CREATE TABLE {t}_small (ts TIMESTAMP, sensor VARCHAR, v DOUBLE)")
        self.sql(f"INSERT INTO {t}_small VALUES ('2026-03-01T00:00:00Z', 'a', 1), ('2026-03-01T01:00:00Z', 'b', 2)")
        self.sql(f"SELECT date_trunc('day', ts), upper(sensor), avg(v), median(v), count(DISTINCT v) FROM {t}_small GROUP BY 1, 2 ORDER BY 3")
        self.sql(f"SELECT a.v - lag(b.v) OVER (ORDER BY a.ts) FROM {t}_small a JOIN {t}_small b USING (sensor) WHERE a.sensor ~ '[ab]+'")

    def verdict(self):
        peak, fullest = max(self.sizes()["VmHWM"], self.fullest["VmRSS"]), self.fullest
        narrow = " (narrow)" * (MEMORY_MIB * 7 / 8 < peak <= MEMORY_MIB)
        print(f"    peak {peak:.0f} of {MEMORY_MIB} MiB{narrow}; when fullest, {fullest['RssAnon']:.0f} anonymous and {fullest['RssFile']:.0f} of files")
        return "within --memory", "within --memory" if peak <= MEMORY_MIB else f"the node grew to {peak:.0f} MiB"


def flood(node, t, bodies):
    """That many CSV bodies of 0.9 MiB, whose text does not compress well, from 100 senders who obey 429. Gives the number of rows."""
    dice, rows = random.Random(1), 13_400
    kinds = [("n,s\n" + "".join(f"{n},{dice.getrandbits(256):064x}\n" for n in range(rows))).encode() for _ in range(30)]
    with ThreadPoolExecutor(100) as senders:
        list(senders.map(lambda i: node.write(t, kinds[i % len(kinds)]), range(bodies)))
    return rows * bodies


@probe
def a_flood_of_writes_beside_compaction_stays_within_memory(s, t):
    """cli.md: --memory is "the most that the node may use ... It queues, spills or answers 429 to stay within it."

    674a16c: 260 to 285 MiB. Some 90 are live, 80 are freed blocks that the allocator keeps, and 90 to 100 are pages of the program.
    """
    node = SmallNode(s, threads=4)
    node.dashboard(t)
    node.sql(f"CREATE TABLE {t} (n BIGINT NOT NULL, s VARCHAR)")
    rows = flood(node, t, 600)
    end = time.time() + 120
    while node.merges(t) < 4:
        assert time.time() < end, "nothing was compacted"
        time.sleep(0.5)
    assert node.sql(f"SELECT count(*) AS n FROM {t} WHERE n >= 0") == [{"n": rows}]
    return node.verdict()


@probe
def gigabytes_of_one_long_text_are_compacted_within_memory(s, t):
    """upkeep.md: a merge "reads at most a fifteenth of what --memory leaves ... and takes about three times that".

    674a16c: about 540 MiB. 2 GiB of one 64 KiB text weigh next to nothing as files, so one merge takes them all. It makes
    hundreds of runs, and holds at least 16 decoded rows of each.
    """
    files, rows, text = 64, 512, ("the north field was watered at dawn. " * 2000)[:64 << 10]
    loader = SmallNode(s, "--no-upkeep")
    loader.sql(f"CREATE TABLE {t} (n BIGINT NOT NULL, s VARCHAR)")
    body = pa.compress(("n,s\n" + "".join(f"{n},{text}\n" for n in range(rows))).encode(), "zstd", asbytes=True)
    for _ in range(files):
        loader.write(t, body, Content_Encoding="zstd")

    node = SmallNode(s)
    node.dashboard(t)
    # Until some merge has landed, and then none for 15 s: the second level waits for 5 s of quiet.
    began, changed, merges = time.time(), time.time(), 0
    while not merges or time.time() - changed < 15:
        assert merges or time.time() - began < 120, "nothing was compacted"
        time.sleep(0.5)
        if (now := node.merges(t)) != merges:
            changed, merges = time.time(), now
    assert node.sql(f"SELECT count(*) AS n FROM {t} WHERE n >= 0") == [{"n": files * rows}]
    return node.verdict()


def readings(node, t):
    """Makes a table of 6 million readings, and gives three questions about it."""
    node.sql(f"CREATE TABLE {t} (ts TIMESTAMP, sensor VARCHAR, field VARCHAR, value DOUBLE) WITH (time_column = 'ts', series = 'field,sensor')")
    columns = "to_timestamp(1773000000 + value / 1000 * 60), 's' || (value % 1000), 'f' || (value % 1000 / 50), value * 7919 % 20011 / 1000.0"
    node.sql(f"INSERT INTO {t} SELECT {columns} FROM range(6000000)")
    return [f"SELECT count(*), sum(a) FROM (SELECT sensor, ts, avg(value * value) AS a FROM {t} GROUP BY sensor, ts)",
            f"SELECT sum(step) FROM (SELECT value - lag(value) OVER (PARTITION BY sensor ORDER BY value) AS step FROM {t})",
            f"SELECT field, median(value + 1), count(DISTINCT value + 1) FROM {t} GROUP BY field"]


@probe
def ordinary_queries_one_at_a_time_stay_within_memory(s, t):
    """sql.md: "A node stays within --memory. Sorts, aggregates and joins spill to its disk." A 422 is accepted.

    674a16c: 310 to 325 MiB. A query is stopped when anonymous memory reaches 80%, which leaves out the program's 90 MiB.
    """
    questions = readings(SmallNode(s), t)
    node = SmallNode(s, "--no-upkeep")
    node.dashboard(t)
    answers = [node.sql(sql, may_be_too_large=True) for sql in questions + questions[-1:] * 2]
    assert any(answers), "every query was refused"
    return node.verdict()


@probe
def queries_beside_a_flood_of_writes_stay_within_memory(s, t):
    """cli.md, as above. A 422 is accepted.

    674a16c: about 300 MiB. The separate budgets add up to 135% of --memory, and only queries heed the process's size.
    """
    questions = readings(SmallNode(s), f"{t}_readings")
    node = SmallNode(s)
    node.dashboard(t)
    node.sql(f"CREATE TABLE {t} (n BIGINT NOT NULL, s VARCHAR)")
    writing, asked = s.later(flood, node, t, 400), 0
    while not writing.done():
        node.sql(questions[asked % len(questions)], may_be_too_large=True)
        asked += 1
    assert asked and node.sql(f"SELECT count(*) AS n FROM {t} WHERE n >= 0") == [{"n": writing.result()}]
    return node.verdict()
