"""More load: the kinds behind the known bugs that only scripts had. The rules are in added_rules.py."""
import json, random, threading, time, uuid
from . import clients
from .clients import attempt, sql_body

LOAD = ["delete_future", "delete_older", "late_drop", "tight_joins", "untimed_lines"]
SETS = ("future", "newest", "kept", "hurt")
LAG = 4  # a good reading is stamped so long ago: more than the error that sql.md allows now()
FROST = "a.kind = 'frost' AND r.ts BETWEEN a.ts AND a.ts + 9"
SHEDS = "FROM north n JOIN south s ON n.id = s.id"
JOINS = {  # each gives one number
    "left": (f"SELECT count(r.note) AS n FROM notes r LEFT JOIN alarms a ON {FROST}", 200_000),
    "anti": (f"SELECT count(r.note) AS n FROM notes r WHERE NOT EXISTS (SELECT 1 FROM alarms a WHERE {FROST})", 199_990),
    "grouped": (f"SELECT count(r.note) AS n FROM (SELECT ts, max(note) AS note FROM notes GROUP BY ts) r JOIN alarms a ON {FROST}", 10),
    "every_pair": ("SELECT count(r.note) AS n FROM notes r LEFT JOIN alarms a ON a.kind = 'frost' AND abs(r.ts - a.ts) * 2 < 9", 200_000),
    "every_pair_anti": ("SELECT count(r.note) AS n FROM notes r WHERE NOT EXISTS "
                        "(SELECT 1 FROM alarms a WHERE a.kind = 'frost' AND (r.ts - a.ts) * (r.ts - a.ts) < 20)", 199_991),
    "filtered": (f"SELECT sum(n.id) AS n {SHEDS} AND n.battery < s.battery AND n.note <= s.note", 7 + 600_007 + 1_200_007 + 1_800_007),
    "zeros": (f"SELECT count(n.note || s.note) AS n {SHEDS} AND round(n.moisture) = round(s.moisture)", 2_400_000),
}


class Load(clients.Load):
    def __init__(self, cluster, record, seed, without=()):
        super().__init__(cluster, record, seed, without)
        self.on |= set(LOAD) - set(without)
        self.sent, self.deleting = [], threading.Semaphore(6)

    def put(self, rng, table, k=0, ahead=-LAG, **how):
        """One row, under a key of its own, until its outcome is known."""
        x = self.new_batch()
        ts = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(time.time() + ahead))
        request = f"/v1/tables/{table}/rows", f"ts,k,x\n{ts},{k},{x}".encode(), {"Content-Type": "text/csv", "Idempotency-Key": f"k{x}"}
        op, data = self.send(rng, *request, **how)
        version = json.loads(data)["version"] if op["outcome"] == "ok" else None
        if table == "hurt" and version is not None:
            self.sent.append((x, request))
        return self.record.add(kind="put", table=table, x=x, k=k, doomed=ahead > 0, version=version, **op)

    def put_again(self, rng):
        if self.sent:
            x, request = rng.choice(self.sent)
            op, data = self.send(rng, *request)
            self.record.add(kind="put_again", table="hurt", x=x, version=json.loads(data)["version"] if op["outcome"] == "ok" else None, **op)

    def see(self, rng, table, **how):
        where = rng.choice(("", " WHERE x > 0"))  # the second goes by the ledger's bounds
        op, data = self.send(rng, "/v1/sql", sql_body(f"SELECT x FROM {table}{where}"), final=[500], **how)
        seen = sorted(row["x"] for row in json.loads(data)) if op["outcome"] == "ok" else None
        return self.record.add(kind="see", table=table, seen=seen, version=self.version(op, table), **op)

    def prune(self, rng, table=None, **how):
        """Neither condition holds, in any one version, for a good reading or for a key's newest."""
        tables = [t for t, name in (("future", "delete_future"), ("newest", "delete_older")) if name in self.on and table in (None, t)]
        if tables and self.deleting.acquire(blocking=False):
            table = rng.choice(tables)
            where = rng.choice({"future": ("ts > now()", "ts > now() AND k IN (SELECT i FROM nums WHERE i < 9)"),
                                "newest": ("x NOT IN (SELECT max(x) FROM newest GROUP BY k)",)}[table])
            op, _ = self.send(rng, "/v1/sql", sql_body(f"DELETE FROM {table} WHERE {where}", uuid.uuid4().hex), **how)
            self.record.add(kind="prune", table=table, where=where, **op)
            self.deleting.release()

    def untimed_line(self, rng, **how):
        x = self.new_batch()
        op, _ = self.send(rng, "/api/v2/write", f"untimed x={x}i".encode(), retry=False, **how)
        self.record.add(kind="untimed", table="untimed", x=x, **op)

    def see_untimed(self, rng, **how):
        op, data = self.send(rng, "/v1/sql", sql_body("SELECT x, extract(epoch FROM time) AS at FROM untimed"), final=[500], **how)
        self.record.add(kind="see_untimed", table="untimed", seen=[[r["x"], r["at"]] for r in json.loads(data)] if op["outcome"] == "ok" else None, **op)

    def late_drop(self, rng):
        """A DROP with no id has been planned, and its ticket is held up. Its client leaves, and reloads the table through other nodes."""
        t, node = f"late{self.new_batch()}", self.pick(rng, True)
        create = f"CREATE TABLE {t} (ts TIMESTAMP, k INT, x BIGINT) WITH (history = '5 seconds')"
        others = lambda: rng.choice([n for n in self.cluster.nodes if n is not node and not n.held] or [node])
        step = lambda sql: self.record.add(kind="reload", table=t, sql=sql, **self.send(rng, "/v1/sql", sql_body(sql, uuid.uuid4().hex), node=others())[0])
        if step(create)["outcome"] != "ok":
            return
        lane = dict(action="late", match=f"^PUT .*/lanes/{t}/", nodes=[node.i], secs=rng.choice((6, 12)))
        with self.cluster.lab.injected(**lane), self.cluster.lab.injected(**lane, once=True) as trap:
            attempt(node, "/v1/sql", sql_body(f"DROP TABLE {t}"), leave=2)
            if not self.cluster.lab.await_struck(trap, 0):  # it may not have been read yet, and could then rightly drop whichever table it finds
                return
            if step(f"DROP TABLE IF EXISTS {t}")["outcome"] != "ok" or step(create)["outcome"] != "ok":
                return
            op = self.put(rng, t, node=others())
        time.sleep(lane["secs"] + 3)
        self.see(rng, t)
        step(f"DROP TABLE IF EXISTS {t}")

    def join(self, rng):
        name = rng.choice(sorted(JOINS))
        op, data = self.send(rng, "/v1/sql", sql_body(JOINS[name][0], summaries=rng.random() < 0.4), final=[500])
        self.record.add(kind="tight_join", name=name, expected=JOINS[name][1], got=json.loads(data)[0]["n"] if op["outcome"] == "ok" else None, **op)

    def pester(self, node):
        super().pester(node)
        self.background(self.prune, random.Random(), node=node, patient=True)
        self.background(self.put, random.Random(), "kept", node=node, patient=True)
        self.background(self.see, random.Random(), random.choice(SETS), node=node, patient=True)
        if "untimed_lines" in self.on:
            self.background(self.untimed_line, random.Random(), node=node, patient=True)

    def last_looks(self, rng, node):
        for table in SETS:
            self.see(rng, table, node=node)

    def set_up(self, rows):
        super().set_up(rows)
        rng, options = random.Random(self.seed), dict(kept=", retention = '400 days'", hurt=", history = '2 hours'")
        some = [f"CREATE TABLE {t} (ts TIMESTAMP, k INT, x BIGINT) WITH (time_column = 'ts', series = 'k'{options.get(t, '')})" for t in SETS]
        some.append("CREATE TABLE untimed (time TIMESTAMP, x BIGINT) WITH (time_column = 'time')")
        shed = "id BIGINT, battery DOUBLE, moisture DOUBLE, note VARCHAR"
        for t, columns, select, n in [
                ("notes", "ts BIGINT, note VARCHAR", "value, value || repeat('a', 200)", 200_000),
                ("alarms", "ts BIGINT, kind VARCHAR", "value, CASE WHEN value % 1000000 = 500 THEN 'frost' ELSE 'none' END", 4_000_000),
                ("north", shed, "value, CASE WHEN value % 600000 = 7 THEN 1.0 ELSE 3.0 END, (value % 5 - 2) / 10.0, value || repeat('a', 60)", 2_400_000),
                ("south", shed, "value, 2.0, (value % 3 - 1) / 10.0, value || repeat('a', 60)", 2_400_000)] * ("tight_joins" in self.on):
            some += [f"CREATE TABLE {t} ({columns})", *(f"INSERT INTO {t} SELECT {select} FROM range({lo}, {lo + n // 2})" for lo in (0, n // 2))]
        for sql in some:
            op = self.statement(rng, sql, kind="set_up")
            assert op["outcome"] == "ok", op

    def start(self, writers):
        super().start(writers)
        self.loop(lambda r: self.put(r, "future", r.randrange(4), r.choice((-LAG, -LAG, 86400))), 0.6, 2)
        for k in range(3):  # one writer to a key, so that its x rises
            self.loop(lambda r, k=k: self.put(r, "newest", k), 1.5)
        self.loop(lambda r: self.put(r, "kept"), 0.7)
        self.loop(lambda r: self.put(r, "hurt"), 0.6, 2)
        self.loop(self.put_again, 1)
        self.loop(lambda r: self.see(r, r.choice(SETS + ("newest", "hurt"))), 0.5, 3)
        self.loop(self.prune, 2, 2)
        for name, step, pause in (("late_drop", self.late_drop, 8), ("tight_joins", self.join, 6), ("untimed_lines", self.untimed_line, 0.7)):
            self.loop(step, pause, int(name in self.on))
