"""More load and faults: the kinds behind the known bugs that only scripts had. See README.md; the rules are in added_rules.py."""
import contextlib, email.utils, json, os, random, threading, time, uuid
import clients, nemesis
from clients import attempt, sql_body

LOAD = ["delete_future", "delete_older", "late_drop", "tight_joins", "untimed_lines"]
FAULTS = ("web_page web_page redirect redirect gateway_date gateway_date no_last_modified dated_1970 slow_deleter slow_deleter "
          "damage_hints damage_hints damage_table damage_table damage_table garbled_reads").split()
nemesis.OF_NODES += ["web_page", "redirect", "gateway_date", "no_last_modified", "slow_deleter"]
PAGE, SETS = "<html><body>Your data allowance has run out.</body></html>", ("future", "newest", "kept", "hurt")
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
        with self.cluster.rule(**lane), self.cluster.rule(**lane, once=True) as trap:
            attempt(node, "/v1/sql", sql_body(f"DROP TABLE {t}"), leave=2)
            if not self.cluster.await_hit(trap, 0):  # it may not have been read yet, and could then rightly drop whichever table it finds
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
        if node.i == 0:
            self.see_untimed(rng, node=node)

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


class Nemesis(nemesis.Nemesis):
    damaging = threading.Lock()

    def part(self, rng):
        return dict(match=rng.choice(("", "", "^PUT", r"^PUT .*\.parquet", "^GET")), chance=rng.choice((1, 1, 0.2)))

    def web_page(self, rng):
        """A proxy shows its own page, with 200, in the store's place."""
        self.on_link(rng, "web_page", rng.uniform(2, 15), "refuse", status=200, body=PAGE, **self.part(rng),
                     headers={"Content-Type": "text/html", **rng.choice(({}, {"ETag": '"65f1a2b3-39"', "Last-Modified": email.utils.formatdate(usegmt=True)}))})

    def redirect(self, rng):
        self.on_link(rng, "redirect", rng.uniform(2, 15), "refuse", status=rng.choice((301, 302, 303, 307)), body="", headers={"Location": "/portal"}, **self.part(rng))

    def gateway_date(self, rng):
        """A router with no clock says 502."""
        date = email.utils.formatdate(rng.choice((60, time.time() + 86400 * 3650)), usegmt=True)
        self.on_link(rng, "gateway_date", rng.uniform(5, 15), "refuse", status=502, body="Bad Gateway", headers={"Date": date}, chance=rng.choice((1, 0.5)))

    def no_last_modified(self, rng):
        self.on_link(rng, "no_last_modified", 25, "headers", "^GET .*/_delta_log/", headers={"Last-Modified": ""})

    def dated_1970(self, rng):
        """The store's machine has booted without a clock. Only tables with a retention are struck."""
        with self.fault("dated_1970"):
            for _ in range(100):
                for t in ("kept", "r"):
                    with contextlib.suppress(OSError, ValueError):
                        os.utime(max((self.cluster.root / "tables" / t / "_delta_log").glob("*.json")), (60, 60))
                time.sleep(0.05)

    def slow_deleter(self, rng):
        """One node's DELETEs take long enough to lose their files to others."""
        for node in self.take(rng):
            match = rng.choice(("^PUT .*/lanes/(future|newest)/", "^(GET|PUT) .*/tables/(future|newest)/data/"))
            with self.fault("slow_deleter", [node], match=match), self.cluster.rule("slow", match, nodes=[node.i], secs=7):
                for table in ("future", "newest") * 2:
                    self.load.background(self.load.prune, random.Random(rng.random()), table, node=node, patient=True)
                    time.sleep(3)

    @staticmethod
    def spoil(rng, path, how):
        data = bytearray(path.read_bytes())
        if how == "flip" and data:
            data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
        with open(path, "r+b") as f:
            f.write(data) if how == "flip" else f.truncate(0)

    def damage_hints(self, rng):
        """damage.md: whatever can be recomputed costs only time. So this excuses nothing."""
        struck = []
        with self.fault("damage_hints", struck=struck):
            for pattern in ("hints/*/*", "floors/*/hint", "*/hint", "tables/*/_delta_log/_last_checkpoint", "packs/*/*", "summaries/*/*", "partials/*/*", "key-index/*/*"):
                paths = [p for p in self.cluster.root.glob(pattern) if rng.random() < 0.5]
                struck.append([pattern, len(paths)])
                for path in paths:
                    with contextlib.suppress(OSError):
                        self.spoil(rng, path, rng.choice(("flip", "flip", "empty")))

    def damage_table(self, rng):
        """An object of `hurt` is damaged or lost, and later a good copy is put back. Meanwhile that table alone may give 500."""
        root, how = self.cluster.root, rng.choice(("flip", "empty", "lose"))
        with self.damaging:
            kinds = [sorted(root.glob("tables/hurt/_delta_log/*.json"))[-8:-1]] * 2 + [sorted(root.glob("tables/hurt/data/*"))[-4:], sorted(root.glob("keys/hurt/*"))[-2:]]
            if not (kinds := [paths for paths in kinds if paths]):
                return
            path, aside, taken = rng.choice(rng.choice(kinds)), self.cluster.work / "aside", []
            with contextlib.suppress(FileNotFoundError), self.fault("damage_table", key=str(path.relative_to(root)), how=how, taken=taken):
                good, was = path.read_bytes(), path.stat()
                path.rename(aside) if how == "lose" else self.spoil(rng, path, how)
                for node in rng.sample(self.cluster.nodes, 4):
                    self.load.background(self.load.see, random.Random(rng.random()), "hurt", node=node)
                self.stop.wait(rng.uniform(4, 12))
                if how == "lose":
                    taken += [path.name] * (path.exists() and path.read_bytes() != good)
                    aside.unlink() if taken else aside.rename(path)
                else:
                    with open(path, "r+b") as f:
                        f.write(good)
                    os.utime(path, ns=(was.st_atime_ns, was.st_mtime_ns))

    def garbled_reads(self, rng):
        """The bucket is sound, but versions of `hurt` lose their replies, and are then read with a bit wrong."""
        with self.fault("garbled_reads"), self.cluster.rule("lose_reply", r"^PUT .*/hurt/_delta_log/\d+\.json", status=500, chance=0.3), \
                self.cluster.rule("flip", "^GET .*/(hurt/_delta_log|lanes/hurt|keys/hurt)/", chance=0.3):
            self.stop.wait(12)
