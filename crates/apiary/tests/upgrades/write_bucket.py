"""Has one build of Apiary write a small bucket with every kind of object in it, for later builds to open.

    python3 write_bucket.py PATH/TO/apiary buckets/COMMIT.tar.gz

The archive holds the bucket, a backup of it, and `record.json`: what was sent, what was acknowledged,
and what the build that wrote the bucket answered. The bucket's last two nodes were killed, so its roster
shows them alive. Two tiny buckets, `left` and `expired`, end with other rosters.
An archive is never made again. A new format gets another.
"""

import json
import os
import re
import signal
import subprocess
import sys
import tarfile
import tempfile
import time
import urllib.request
from pathlib import Path

# The archive is opened years after it was made, and nothing in it may have expired by then.
FOR_EVER = "36500 days"
HEADER = "batch,sensor,value\n"

QUESTIONS = [
    "SELECT * FROM batches ORDER BY batch, sensor",
    "SELECT * FROM remade ORDER BY name",
    "SELECT * FROM every_type ORDER BY a",
    "SELECT time, shed, wind, rain FROM weather ORDER BY time",
    "SELECT time, gauge, mm FROM rain ORDER BY time, gauge",
    "SELECT count(*) AS n, sum(level) AS total, min(ts) AS first, max(ts) AS last FROM readings",
    "SELECT field, count(*) AS n, sum(level) AS total, max(moisture) AS most FROM readings GROUP BY 1 ORDER BY 1",
    "SELECT date_trunc('day', ts) AS day, count(*) AS n, sum(moisture) AS total FROM readings GROUP BY 1 ORDER BY 1",
    "SELECT DISTINCT ON (sensor) sensor, ts, level FROM readings ORDER BY sensor, ts DESC",
    "SELECT count(*) AS n, sum(level) AS total FROM readings WHERE ts >= '2026-01-03 10:17:00' AND ts < '2026-01-20 03:01:00'",
]


def until(what, condition, pause=0.2):
    deadline = time.monotonic() + 300
    while not (found := condition()):
        assert time.monotonic() < deadline, f"still not so: {what}"
        time.sleep(pause)
    return found


class Node:
    def __init__(self, author, *flags, memory="80MiB"):
        self.author = author
        log = author.dir / f"node-{len(author.nodes)}.log"
        # So little memory makes small files, and so enough of them for a pack.
        flags = ["--listen", "127.0.0.1:0", "--memory", memory, "--threads", "2", "--sweep", "5s", *flags]
        env = {**os.environ, "APIARY_UNDERSIZED": "1"}
        self.process = subprocess.Popen([author.binary, "node", "--bucket", author.bucket, *flags], stderr=log.open("w"), env=env)
        author.nodes.append(self)
        until("the node serves", lambda: "ready to serve" in log.read_text())
        self.url = re.search(r"listening on (\S+)", log.read_text())[1]

    def call(self, path, body=None, timeout=300, **headers):
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers["Authorization"] = f"Bearer {self.author.record['tokens']['admin']}"
        request = urllib.request.Request(self.url + path, body and body.encode(), headers)
        try:
            return urllib.request.urlopen(request, timeout=timeout).read().decode()
        except urllib.request.HTTPError as error:
            raise RuntimeError(f"{body}: {error.read().decode()}") from None

    def sql(self, sql, **fields):
        return self.call("/v1/sql", json.dumps({"sql": sql, **fields}), Content_Type="application/json", Accept="text/csv")

    def statement(self, sql):
        """Runs it under an id, and records it so that it can be sent again."""
        statements = self.author.record["statements"]
        query_id = f"statement-{len(statements)}"
        statements.append({"id": query_id, "sql": sql, "answer": self.sql(sql, query_id=query_id)})

    def send(self, table, key, body, timeout=300):
        return json.loads(self.call(f"/v1/tables/{table}/rows", body, timeout, Content_Type="text/csv", Idempotency_Key=key))

    def write(self, table, key, body):
        self.author.record["writes"].append({"table": table, "key": key, "body": body, "ack": self.send(table, key, body)})

    def write_lines(self, body):
        self.call("/api/v2/write?precision=s", body)
        self.author.record["lines"].append(body)

    def status(self, table):
        return json.loads(self.call(f"/v1/tables/{table}"))

    def stop(self, how):
        self.process.send_signal(how)
        self.process.wait()


class Author:
    def __init__(self, binary, folder, name="bucket"):
        self.binary, self.dir, self.bucket = binary, folder, folder / name
        self.nodes = []
        self.record = {"tokens": {}, "statements": [], "writes": [], "lines": [], "questions": []}

    def run(self, *args):
        return subprocess.check_output([self.binary, *args, "--bucket", self.bucket], text=True)

    def keys(self, pattern):
        return sorted(path for path in self.bucket.glob(pattern) if path.is_file())

    def make_tokens(self):
        self.bucket.mkdir()
        for name, scope in [("admin", "admin"), ("read", "read"), ("revoked", "admin")]:
            self.record["tokens"][name] = self.run("token", "create", name, "--scope", scope).strip()

    def write_batches(self, nodes, numbers):
        for number in numbers:
            rows = "".join(f"{number},s{sensor},{number * sensor}\n" for sensor in range(3))
            nodes[number % len(nodes)].write("batches", f"batch-{number}", HEADER + rows)

    def make_long_ledger(self, a, b):
        """Checkpoints, a floor with nothing below it, runs of keys, and keys that are not yet in a run."""
        a.statement(
            "CREATE TABLE batches (batch INT NOT NULL, sensor VARCHAR, value BIGINT) "
            f"WITH (history = '5s', key_retention = '{FOR_EVER}')"
        )
        a.statement("INSERT INTO batches VALUES (-1, 'early', 1)")
        self.write_batches([a], range(220))
        a.statement("DELETE FROM batches WHERE batch BETWEEN 10 AND 19")
        until("the ledger is trimmed", lambda: not self.keys("tables/batches/_delta_log/000000000000000001[0-9][0-9].json"))
        a.statement(f"ALTER TABLE batches SET (history = '{FOR_EVER}')")
        self.write_batches([a, b], range(220, 240))
        earlier = a.status("batches")["version"]
        b.statement("ALTER TABLE batches ADD COLUMN note VARCHAR")
        b.statement("INSERT INTO batches SELECT -2, sensor, value, 'copied' FROM batches WHERE batch = 7")
        b.statement("DELETE FROM batches WHERE batch = 230")
        # It would be deleted if that statement were applied again.
        b.statement("INSERT INTO batches VALUES (230, 'again', 2, NULL)")
        self.write_batches([b], range(240, 300))
        return f"SELECT count(*) AS n, sum(value) AS total FROM batches VERSION AS OF {earlier}"

    def make_summaries(self, a):
        """Sorted files with summaries and packs, rewritten in part by a DELETE, and a tail without."""
        a.statement(
            "CREATE TABLE readings (ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, level INT, moisture DOUBLE) WITH "
            f"(time_column = 'ts', series = 'field,sensor', history = '5s', retention = '{FOR_EVER}', key_retention = '{FOR_EVER}')"
        )
        a.statement(
            "INSERT INTO readings SELECT to_timestamp_seconds(1767225600 + n / 4 * 5), n % 2, concat('s', n % 4), "
            "n / 4 % 12, n / 4 % 6 * 0.25 FROM generate_series(0, 2599999) AS series(n)"
        )
        is_tidy = lambda: a.status("readings")["upkeep_pending"] == 0
        until("the table is tidy", is_tidy)
        a.statement("DELETE FROM readings WHERE sensor = 's3' AND ts BETWEEN '2026-01-05' AND '2026-01-06'")
        until("there is a pack", lambda: is_tidy() and self.keys("packs/readings/*.parquet"))
        a.write("readings", "tail", "ts,field,sensor,level,moisture\n2026-03-01T00:00:00Z,1,s1,7,0.5\n")
        until("replaced files are gone", lambda: len(self.keys("tables/readings/data/*")) == a.status("readings")["files"])

    def make_small_tables(self, a, b):
        kept = f"WITH (key_retention = '{FOR_EVER}')"
        a.statement(f"CREATE TABLE remade (x INT) {kept}")
        a.send("remade", "same-key", "x\n1\n")
        b.statement("DROP TABLE remade")
        b.statement(f"CREATE TABLE remade (name VARCHAR) {kept}")
        a.write("remade", "same-key", "name\nsecond life\n")
        a.statement(f"CREATE TABLE dropped (x INT) {kept}")
        a.statement("INSERT INTO dropped VALUES (1)")
        a.statement("DROP TABLE dropped")
        a.statement(
            "CREATE TABLE every_type (a TINYINT, b SMALLINT, c INT, d BIGINT, e REAL, f DOUBLE, g DECIMAL(20, 3), "
            f"h VARCHAR, i BYTEA, j DATE, k TIMESTAMP, l BOOLEAN) {kept}"
        )
        a.write(
            "every_type",
            "types",
            "a,b,c,d,e,f,g,h,j,k,l\n1,2,3,9007199254740993,0.5,-2.25,12345678901234.567,żółć,2026-02-03,"
            "1969-12-31T23:59:59.000001Z,true\n2,,,,,,,,,,\n",
        )
        a.statement("INSERT INTO every_type (a, i) VALUES (3, X'00ff')")
        a.write_lines("weather,shed=a wind=2.5 1767225600\nweather,shed=b wind=4,rain=1i 1767225660\n")

    def make_lines(self, a, b):
        """Batches that were sent again, whole and in part. Some are merged, and some are not."""
        batch = lambda minutes: "".join(f"rain,gauge=g{n % 2} mm={n} {1767225600 + n // 2 * 60}\n" for n in minutes)
        for start in range(0, 120, 4):
            a.write_lines(batch(range(start, start + 4)))
        b.write_lines(batch(range(0, 4)))
        b.write_lines(batch(range(4, 6)))
        until("the lines are merged", lambda: a.status("rain")["upkeep_pending"] == 0)
        b.write_lines(batch(range(120, 124)))
        assert a.sql("SELECT count(*) AS n FROM rain").split() == ["n", "124"]

    def make_rosters(self):
        """In `left` every node has left. In `expired` one was killed, and fenced before the other left."""
        for name, how in [("left", signal.SIGTERM), ("expired", signal.SIGKILL)]:
            author = Author(self.binary, self.dir, name)
            author.nodes, author.record["tokens"]["admin"] = self.nodes, "none"
            a, b = Node(author, "--heartbeat", "1s"), Node(author, "--heartbeat", "1s")
            a.sql("CREATE TABLE t (x INT)")
            b.sql("INSERT INTO t VALUES (1), (2)")
            b.stop(how)
            until("one node is alive", lambda a=a: a.call("/v1/nodes").count('"alive"') == 1)
            a.stop(signal.SIGTERM)

    def interrupt(self, a, b):
        """Both nodes die with open leases, and one of them with a ticket that nobody has committed."""
        a.statement(f"CREATE TABLE interrupted (x INT) WITH (key_retention = '{FOR_EVER}')")
        b.write("interrupted", "one", "x\n1\n")
        time.sleep(20)  # Until that node has stopped committing for others.
        a.write("interrupted", "two", "x\n2\n")
        a.write("interrupted", "three", "x\n300\n")
        a.process.send_signal(signal.SIGSTOP)
        before = self.keys("lanes/interrupted/*"), self.keys("tables/interrupted/_delta_log/*")
        self.record["unanswered"] = {"table": "interrupted", "key": "four", "body": "x\n4000\n"}
        try:
            b.send(**self.record["unanswered"], timeout=0.3)
        except OSError:
            pass
        for node in (b, a):
            node.stop(signal.SIGKILL)
        assert set(self.keys("lanes/interrupted/*")) - set(before[0]), "there is no ticket"
        assert self.keys("tables/interrupted/_delta_log/*") == before[1], "the ticket was committed"

    def write(self, archive):
        self.make_tokens()
        Node(self).stop(signal.SIGTERM)
        a, b = Node(self, "--heartbeat", "2s"), Node(self, "--heartbeat", "2s")
        self.make_summaries(a)
        questions = [*QUESTIONS, self.make_long_ledger(a, b)]
        self.make_small_tables(a, b)
        self.make_lines(a, b)
        a.statement("DROP TABLE IF EXISTS latecomer")
        # It would be dropped if that statement were applied again.
        a.sql("CREATE TABLE latecomer (x INT)")
        a.sql("INSERT INTO latecomer VALUES (1)")
        questions.append("SELECT * FROM latecomer")
        self.record["questions"] = [{"sql": sql, "answer": a.sql(sql, summaries=False)} for sql in questions]
        assert all(a.sql(it["sql"]) == it["answer"] for it in self.record["questions"])
        self.run("backup", "--to", self.dir / "backup")
        self.run("token", "revoke", "revoked")
        # Nodes that sweep nothing from here on, so that a finished job stays.
        for node in (a, b):
            node.stop(signal.SIGTERM)
        a, b = (Node(self, "--no-upkeep", "--spread", "always", "--heartbeat", "2s") for _ in range(2))
        sql = "SELECT sensor, count(*) AS n, sum(level) AS total FROM readings WHERE level > 3 GROUP BY 1 ORDER BY 1"
        self.record["job"] = {"id": "job", "sql": sql, "answer": a.sql(sql, query_id="job")}
        self.interrupt(a, b)

        kinds = ["keys/batches/*", "floors/batches/0*", "floors/_swarm/0*", "tables/batches/_delta_log/*.checkpoint.parquet"]
        for kind in [*kinds, "summaries/readings/*", "packs/readings/index*", "jobs/*/job", "fingerprints/rain/*"]:
            assert self.keys(kind), f"there is no {kind}"
        print(self.run("check"))
        self.make_rosters()
        (self.dir / "record.json").write_text(json.dumps(self.record, indent=1))
        others = [path for name in ("backup", "left", "expired") for path in sorted(self.dir.glob(f"{name}/[!.]*/**/*"))]
        self.pack(archive, self.dir / "record.json", *(path for path in others if path.is_file()))

    def pack(self, archive, *others):
        anonymous = lambda entry: entry.replace(uid=0, gid=0, uname="", gname="", deep=False)
        with tarfile.open(archive, "w:gz", format=tarfile.GNU_FORMAT) as tar:
            for path in [*others, *self.keys("[!.]*/**/*")]:
                tar.add(path, path.relative_to(self.dir), filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        author = Author(os.path.abspath(sys.argv[1]), Path(folder))
        try:
            author.write(sys.argv[2])
        finally:
            for node in author.nodes:
                node.stop(signal.SIGKILL)
