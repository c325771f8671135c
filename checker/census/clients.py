"""The load. Every request and its answer go into the record, as one *op* with a list of *attempts*."""
import csv, http.client, io, itertools, json, random, select, threading, time, traceback, uuid
import numpy as np, psycopg, pyarrow as pa, pyarrow.parquet as pq
from . import model

ARROW = "application/vnd.apache.arrow.stream"
PG_UNKNOWN = (None, "40003")
SCRIPTED = ("d0", "d1")
# What `--without` can leave out of the load.
OPTIONAL = ["noop_ddl", "resent_select", "resent_alter", "resent_insert", "reused_id", "overtaking_lines", "rejoin", "wide_delete", "greedy", "spill",
            *model.LOCAL_TIME, *model.MOVING]


class Record:
    def __init__(self, ops):
        self.ops = ops

    def add(self, **op):
        self.ops.append(op)
        return op


def attempt(node, path, body=None, headers=None, method="POST", patient=False, dawdle=0, leave=None):
    """One request. Gives (what to record, the body). It leaves a node that a fault has held for 5 s, unless `patient`, and any after `leave` seconds."""
    a, data = dict(node=node.i, t0=time.time(), status=None), None
    connection = http.client.HTTPConnection(node.host, node.port, timeout=150)
    try:
        connection.request(method, path, body, {**({"Authorization": f"Bearer {node.token}"} if node.token else {}), **(headers or {})})
        poll, waited, held = select.poll(), 0, 0
        poll.register(connection.sock, select.POLLIN)
        if leave and not poll.poll(leave * 1000):
            raise TimeoutError
        while not poll.poll(1000):
            waited, held = waited + 1, held + node.held
            if waited > 150 or held >= 5 and not patient:
                raise TimeoutError
        reply = connection.getresponse()
        a["began"] = reply.status
        time.sleep(dawdle if reply.status == 200 else 0)
        data = reply.read()
        a["status"] = reply.status
        if versions := reply.getheader("Apiary-Versions"):
            a["versions"] = {t.strip(): int(v) for t, v in (pair.split("=") for pair in versions.split(","))}
        if reply.status >= 300:
            a.update(error=data[:600].decode(errors="replace"), retry_after=reply.getheader("Retry-After"))
    except (OSError, http.client.HTTPException) as e:
        a["error"] = type(e).__name__
    finally:
        connection.close()
    a["t1"] = time.time()
    return a, data


def outcome(a):
    status = a["status"] or 0
    return "ok" if 200 <= status < 300 else "refused" if 400 <= status < 500 and status != 429 else "unknown"


def sql_body(sql, id=None, **more):
    return json.dumps(dict(sql=sql, **({"query_id": id} if id else {}), **more)).encode()


def tuples(r):
    return [(model.iso(ts), field, f"s{sensor}", *rest) for ts, field, sensor, *rest in zip(*(c.tolist() for c in r.values()))]


def values(r):
    return ", ".join(map(repr, tuples(r)))


def lines(table, r):
    """Rows share their series and time, so `b` and `p` are tags too: otherwise a line would replace another row."""
    return "".join(f"{table},field={f},sensor=s{s},b={b},p={p} i={i}i,w={w}i {ts}\n"
                   for ts, f, s, b, p, i, w in zip(*(c.tolist() for c in r.values())))


def encode(r, form):
    if form == "csv":
        return "text/csv", "\n".join([",".join(r)] + [",".join(map(str, t)) for t in tuples(r)]).encode()
    if form == "ndjson":
        return "application/x-ndjson", "\n".join(json.dumps(dict(zip(r, t))) for t in tuples(r)).encode()
    table = pa.table({**r, "ts": pa.array(r["ts"] * 10**6, pa.timestamp("us")), "sensor": pa.array(["s0", "s1", "s2", "s3"]).take(r["sensor"])})
    sink = io.BytesIO()
    if form == "parquet":
        pq.write_table(table, sink)
        return "application/vnd.apache.parquet", sink.getvalue()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return ARROW, sink.getvalue()


def decode(data, accept):
    """An answer of integers, as a matrix."""
    if accept == ARROW:
        return np.column_stack([c.to_numpy() for c in pa.ipc.open_stream(data).read_all().columns]).astype(np.int64)
    if accept == "text/csv":
        return np.array(list(csv.reader(data.decode().splitlines()))[1:], dtype=np.int64)
    return np.array([list(row.values()) for row in json.loads(data)], dtype=np.int64)


def tally(unit, i):
    """The census of some raw rows."""
    units, inverse = np.unique(unit, return_inverse=True)
    return np.column_stack([units, np.bincount(inverse), np.bincount(inverse, i)]).astype(np.int64)


class Load:
    def __init__(self, cluster, record, seed, without=()):
        self.cluster, self.record, self.seed, self.on = cluster, record, seed, set(OPTIONAL) - set(without)
        self.stop, self.give_up, self.quiet = threading.Event(), threading.Event(), threading.Event()
        self.batches, self.threads = itertools.count(1), []
        self.newest_batch, self.newest_version = 0, 0
        self.added = [None]  # the columns that ALTER has added
        self.again, self.lines_again, self.old_ddl = [], [], []  # what has been acknowledged, to be sent once more
        self.wide_known = True  # whether every change of `wide` has been acknowledged

    # ---- plumbing

    def background(self, work, *args, **named):
        def guarded():
            try:
                work(*args, **named)
            except Exception:
                self.record.add(kind="harness_error", error=traceback.format_exc())
        thread = threading.Thread(target=guarded, daemon=True)
        thread.start()
        self.threads.append(thread)
        return thread

    def loop(self, step, pause, copies=1):
        def run(rng):
            while not self.stop.wait(rng.uniform(0, 2 * pause)):
                if not self.quiet.is_set():
                    step(rng)
        for _ in range(copies):
            self.background(run, random.Random(f"{self.seed}/{len(self.threads)}"))

    def finish(self, patience):
        self.stop.set()
        end = time.time() + patience
        for thread in list(self.threads):
            thread.join(max(0, end - time.time()))
        self.give_up.set()
        for thread in list(self.threads):
            thread.join(160)

    def pick(self, rng, careful):
        """A careful client, as any is after a failure, avoids the nodes that a fault holds. The others mostly do."""
        return rng.choice((careful or rng.random() < 0.8) and [n for n in self.cluster.nodes if not n.held] or self.cluster.nodes)

    def spreader(self, rng):
        """A node that is well, if there is one, and that makes a job of any query."""
        some = [n for n in self.cluster.nodes if n.spread == "always"]
        return rng.choice([n for n in some if not n.held] or some)

    def send(self, rng, path, body, headers=None, retry=True, node=None, final=(), **how):
        """Attempts, until one has an outcome. Gives (the op's common fields, the last body)."""
        attempts = []
        while True:
            a, data = attempt(node or self.pick(rng, bool(attempts)), path, body, headers, **how)
            attempts.append(a)
            node = None
            retry = retry and a["status"] not in final
            if outcome(a) != "unknown" or not retry or self.give_up.wait(rng.uniform(0.2, 1)):
                return dict(t0=attempts[0]["t0"], t1=a["t1"], outcome=outcome(a), retried=retry, attempts=attempts), data

    def postgres(self, node, sql):
        a, answer = dict(node=node.i, t0=time.time(), status=None, pg=True), None
        try:
            with psycopg.connect(host=node.host, port=node.pg_port, dbname="apiary", user="j", password=node.token, connect_timeout=5, autocommit=True) as c:
                cursor = c.execute(sql)
                answer, result = cursor.description and cursor.fetchall(), "ok"
        except psycopg.Error as e:
            a.update(sqlstate=e.sqlstate, error=str(e)[:400])
            result = "unknown" if e.sqlstate in PG_UNKNOWN else "refused"
        a["t1"] = time.time()
        return dict(t0=a["t0"], t1=a["t1"], outcome=result, retried=False, attempts=[a]), answer

    @staticmethod
    def version(op, table):
        return op["attempts"][-1].get("versions", {}).get(table)

    def statement(self, rng, sql, id=None, **fields):
        id = id or uuid.uuid4().hex
        op, data = self.send(rng, "/v1/sql", sql_body(sql, id))
        answer = json.loads(data) if op["outcome"] == "ok" else None
        return self.record.add(sql=sql, id=id, answer=answer, version=self.version(op, fields.get("table")), **op, **fields)

    def new_batch(self):
        self.newest_batch = next(self.batches)
        return self.newest_batch

    # ---- writers

    def write(self, rng, door, table="m", n=None, keyed=True, **how):
        b, n = self.new_batch(), n or rng.choice((2, 10, 10, 40, 40, 100))
        r, key, request, version = model.rows(b, n, keyed), f"k{b}" if keyed else None, None, None
        added = rng.choice(self.added[-2:]) if table == "m" and door not in ("select", "lines") else None
        if added:
            r[added] = r["i"]
        if door == "postgres":
            op, _ = self.postgres(self.pick(rng, False), f"INSERT INTO {table} ({', '.join(r)}) VALUES {values(r)}")
        else:
            if door == "insert":
                request = "/v1/sql", sql_body(f"INSERT INTO {table} ({', '.join(r)}) VALUES {values(r)}", key), None
            elif door == "select":
                request = "/v1/sql", sql_body(f"INSERT INTO {table} ({', '.join(r)}) {model.select_rows(b, n)}", key), None
            elif door == "lines":
                request = "/api/v2/write?precision=s", lines(table, r).encode(), None
            else:
                kind, body = encode(r, door)
                request = f"/v1/tables/{table}/rows", body, {"Content-Type": kind, **({"Idempotency-Key": key} if keyed else {})}
            op, data = self.send(rng, *request, retry=keyed, **how)
            if op["outcome"] == "ok":
                version = json.loads(data)["version"] if request[2] else self.version(op, table)
                if keyed and table == "m" and n <= 100 and door != "lines":
                    self.again.append((b, request))
                elif table == "m" and door == "lines" and b % 7 >= 3:  # lines put deleted points back, and no DELETE takes these
                    self.lines_again.append((b, request))
        return self.record.add(kind="write", table=table, door=door, b=b, n=n, keyed=keyed, version=version, added=added, **op)

    def write_twice_at_once(self, rng):
        """The same key at three nodes at the same moment, as an impatient client would."""
        b, n = self.new_batch(), 20
        kind, body = encode(model.rows(b, n, True), "csv")
        request = "/v1/tables/m/rows", body, {"Content-Type": kind, "Idempotency-Key": f"k{b}"}
        t0 = time.time()
        for _ in range(2):
            self.background(self.resend, random.Random(rng.random()), b, request)
        op, data = self.send(rng, *request)
        version = json.loads(data)["version"] if op["outcome"] == "ok" else None
        self.record.add(kind="write", table="m", door="csv", b=b, n=n, keyed=True, version=version, **{**op, "t0": t0})

    def resend(self, rng, b=None, request=None):
        if not request and not self.again:
            return
        b, (path, body, headers) = (b, request) if request else rng.choice(self.again + self.lines_again)
        altered = not request and bool(headers) and rng.random() < 0.2
        if altered:
            kind, body = encode(model.rows(b, 4 + 2 * 100, True), "csv")
            headers = {**headers, "Content-Type": kind}
        op, data = self.send(rng, path, body, headers)
        version = None if op["outcome"] != "ok" else json.loads(data)["version"] if headers else self.version(op, "m")
        self.record.add(kind="resend", table="m", b=b, altered=altered, version=version, **op)

    def write_badly(self, rng):
        b = self.new_batch()
        kind, body = encode(model.rows(b, 10, True), "csv")
        op, _ = self.send(rng, "/v1/tables/m/rows", body + b"\nnever,1,s0,0,0,0,0", {"Content-Type": kind, "Idempotency-Key": f"k{b}"})
        self.record.add(kind="write", table="m", door="bad", b=b, n=10, keyed=True, version=None, **op)

    def telegraf(self, rng):
        """After a failure it sends the same lines with more at their end, which line-protocol.md says count once."""
        body, since, attempts = "", {}, []
        while True:
            b = self.new_batch()
            body, since[b] = body + lines("lp", model.rows(b, 6, True)), len(attempts)
            attempts.append(attempt(self.pick(rng, bool(attempts)), "/api/v2/write?precision=s", body.encode())[0])
            if outcome(attempts[-1]) != "unknown" or self.give_up.wait(1):
                break
        for b, first in since.items():
            self.record.add(kind="write", table="lp", door="telegraf", b=b, n=6, keyed=True, version=None, retried=True, attempts=attempts[first:],
                            t0=attempts[first]["t0"], t1=attempts[-1]["t1"], outcome=outcome(attempts[-1]))

    def overtake(self, rng):
        """A client gives up on a slow node, which does not learn of it. The same lines, with more at their end, go to another."""
        if not (stricken := [n for n in self.cluster.nodes if n.held and n.pid]):
            return
        batches, t0, answered = (self.new_batch(), self.new_batch()), time.time(), threading.Event()
        first, more = (lines("lo", model.rows(b, 6, True)).encode() for b in batches)
        self.background(lambda node: (attempt(node, "/api/v2/write?precision=s", first, patient=True), answered.set()), rng.choice(stricken))
        overtakes = not answered.wait(2)
        op, _ = self.send(rng, "/api/v2/write?precision=s", first + more, node=self.pick(rng, True))
        for b in batches:
            self.record.add(kind="write", table="lo", door="telegraf", b=b, n=6, keyed=True, version=None, overtakes=overtakes, **{**op, "t0": t0})

    def delete_widely(self, rng):
        """Rows as they were loaded, in a table with a hundred more columns that are empty."""
        loaded = [self.write(rng, "arrow", "wide", 100_000) for _ in range(12)]
        some = sum(int((model.rows(o["b"], o["n"], True)["w"] % 1000 == 1).sum()) for o in loaded)
        self.wide_known &= all(o["outcome"] == "ok" for o in loaded)
        for where, count in (("WHERE w % 1000 = 1", some), ("", 1_200_000 - some)):
            op = self.statement(rng, f"DELETE FROM wide {where}", kind="wide_delete", table="wide", expected=count if self.wide_known else None)
            self.wide_known &= op["outcome"] == "ok"

    def delete(self, rng):
        """Mostly of batches that are being written at the same time, and that other DELETEs want too."""
        if self.again and rng.random() < 0.25:
            what = {"b": rng.choice(self.again)[0]}
        else:
            what = {"r": rng.randrange(3), "from": max(0, self.newest_batch - rng.choice((50, 50, 300, 2000)))}
        op = self.statement(rng, model.delete_sql(what), kind="delete", table="m", what=what)
        if op["outcome"] == "ok" and rng.random() < 0.3 and not self.stop.wait(3):
            self.statement(rng, op["sql"], op["id"], kind="repeat", table="m")

    def alter(self, rng):
        column = f"x{self.new_batch()}" if rng.random() < 0.85 else None
        change = f"ADD COLUMN {column} BIGINT" if column else f"SET (series = '{rng.choice(('field,sensor', 'sensor,field'))}')"
        if self.statement(rng, f"ALTER TABLE m {change}", kind="alter", table="m")["outcome"] == "ok" and column:
            self.added.append(column)

    def remake(self, rng):
        """One life of the table `s`. A column names the life, and old statements come again under their ids."""
        life = self.new_batch()
        for step, sql in (("create", f"CREATE TABLE s ({model.COLUMNS}, life{life} INT) WITH (history = '5 seconds')"),
                          ("alter", f"ALTER TABLE s ADD COLUMN added{life} INT"), ("drop", "DROP TABLE s")):
            while (op := self.statement(rng, sql, kind="ddl", table="s", life=life, step=step))["attempts"][-1]["status"] == 422:
                time.sleep(1)  # the checker reports it, but the life must go on
            if op["outcome"] == "ok" and (step != "alter" or "resent_alter" in self.on):
                self.old_ddl.append(op)
            for old in rng.sample(self.old_ddl, min(1, len(self.old_ddl))):
                self.statement(rng, old["sql"], old["id"], kind="repeat", table="s")
            self.stop.wait(rng.uniform(0, 0.3 if step == "drop" else 4))

    def script(self, rng, t):
        """One client has the table `t` to itself, and looks at it after every statement. Some change nothing, and many come again under their ids."""
        columns, past = None, []
        while not self.stop.wait(rng.uniform(0, 1)):
            if self.quiet.is_set():
                continue
            n, column = self.new_batch(), f"c{rng.randrange(3)}"
            step, sql, idle = rng.choice([
                ("drop", f"DROP TABLE IF EXISTS {t}", not columns),
                ("create", f"CREATE TABLE IF NOT EXISTS {t} (x BIGINT, life{n} INT) WITH (history = '5 seconds')", bool(columns)),
                ("alter", f"ALTER TABLE IF EXISTS {t} ADD COLUMN IF NOT EXISTS {column} INT", not columns or column in columns),
                *[("insert", f"INSERT INTO {t} (x) VALUES ({n})", False), ("copy", f"INSERT INTO {t}_copy SELECT {n}, x FROM {t}", False)] * bool(columns)])
            about = dict(kind="script", table=t, step=step, n=n, column=column, idle=idle)
            if past and rng.random() < 0.4:
                old = rng.choice(past[-12:])
                if not old["idle"] and "reused_id" in self.on and rng.random() < 0.2:
                    self.statement(rng, f"INSERT INTO other VALUES ({n})", old["id"], kind="reuse", table="other")
                self.statement(rng, old["sql"], old["id"], **{k: old[k] for k in about}, again=True)
            elif (idle and "noop_ddl" not in self.on) or (step == "copy" and "resent_select" not in self.on):
                continue
            elif (op := self.statement(rng, sql, **about))["outcome"] == "ok" and (step not in ("alter", "insert") or f"resent_{step}" in self.on):
                past.append(op)
            columns = self.look(rng, t)

    def look(self, rng, t):
        """Gives the table's columns, or None if it is absent."""
        op, data = self.send(rng, "/v1/sql", sql_body(f"SELECT * FROM {t}"), {"Accept": ARROW}, final=[500])
        seen = pa.ipc.open_stream(data).read_all() if op["outcome"] == "ok" else None
        self.record.add(kind="look", table=t, seen=None if seen is None else [seen.column_names, sorted(seen["x"].to_pylist())], **op)
        if "resent_select" in self.on and rng.random() < 0.3:
            op, data = self.send(rng, "/v1/sql", sql_body(f"SELECT n, x FROM {t}_copy"), {"Accept": "text/csv"}, final=[500])
            self.record.add(kind="look_at_copy", table=t, seen=sorted(decode(data, "text/csv").tolist()) if op["outcome"] == "ok" else None, **op)
        return None if seen is None else seen.column_names

    # ---- readers

    def read(self, rng, question="census", table="m", column=None, id=None, rejoin=(), **how):
        id = id or (uuid.uuid4().hex if rng.random() < 0.8 else None)
        accept, more, fields = rng.choice((ARROW, ARROW, "text/csv", "application/json")), {}, {}
        if question == "census":
            sql = model.CENSUS.format(table)
        elif question == "past":
            fields["as_of"] = max(self.newest_version - rng.randrange(20), 1)
            sql = model.CENSUS.format(f"m VERSION AS OF {fields['as_of']}")
        elif question == "added":
            fields["column"] = column or rng.choice(self.added[-4:])
            if not fields["column"]:
                return
            sql = "SELECT b * 4 + p AS unit, count(*) AS n, sum({0}) AS s FROM m WHERE {0} IS NOT NULL GROUP BY 1".format(fields["column"])
        elif question == "stream":
            sql, accept, how = "SELECT b * 4 + p AS unit, i FROM m", ARROW, {**how, "dawdle": rng.choice((0, 5, 25))}
        else:
            sql, more = model.QUESTIONS[question][0], {"summaries": rng.random() < 0.8}
        body = sql_body(sql, id, **more)

        def ask(how, **extra):
            op, data = self.send(rng, "/v1/sql", body, {"Accept": accept}, final=[500], **how)  # its id would only give the same failure
            if op["outcome"] == "ok":
                answer = decode(data, accept)
                op.update(answer=model.pack(tally(*answer.T) if question == "stream" else answer), version=self.version(op, table))
                if table == "m":
                    self.newest_version = max(self.newest_version, op["version"] or 0)
            if op["outcome"] == "ok" or "leave" in how:
                op.update(self.how_it_ran(rng, id, sql if question in model.SUMMARISED and more["summaries"] else None))
            return self.record.add(kind="read", table=table, question=question, id=id, dawdle=how.get("dawdle", 0), **op, **fields, **extra)

        first = ask(how)
        if first.get("job"):
            joins = {"t0": first["t0"], "single": len(first["attempts"]) == 1}
            for pause in rejoin if "rejoin" in self.on else ():
                if not self.stop.wait(pause):
                    ask(dict(retry=False), joins=joins)
            if not rejoin and rng.random() < 0.15:
                ask({**how, "node": None}, joins=joins)
        return first

    def rejoin(self, rng):
        """Starts a job, often hangs up, and joins it on other nodes for as long as its id lasts, which is longer than its files do."""
        how = rng.choice(({}, dict(retry=False, leave=0.3), dict(retry=False, leave=1)))
        self.read(rng, rng.choice(("values", "twice", "shuffle", "census")), id=uuid.uuid4().hex, node=self.spreader(rng), **how,
                  rejoin=[rng.choice((0, 15, 30)), *(rng.uniform(0, 5) for _ in range(3))])

    def read_greedily(self, rng):
        self.record.add(kind="greedy", **self.send(rng, "/v1/sql", sql_body(rng.choice(model.GREEDY)), retry=False)[0])

    def read_size(self, rng):
        op, data = self.send(rng, "/v1/tables/m", None, method="GET")
        size = json.loads(data) if op["outcome"] == "ok" else {}
        self.record.add(kind="read", table="m", question="size", version=size.get("version"), rows=size.get("rows"), **op)

    def how_it_ran(self, rng, id, sql):
        seen = {}
        if id:
            a, data = attempt(self.pick(rng, True), f"/v1/queries/{id}", method="GET")
            if a["status"] == 200 and not (q := json.loads(data))["local"]:
                seen.update(job=True, raced=sum(len(t["attempts"]) > 1 for s in q["stages"] for t in s["tasks"]))
        if sql and rng.random() < 0.2:
            a, data = attempt(self.pick(rng, True), "/v1/sql", sql_body("EXPLAIN " + sql))
            if a["status"] == 200:
                seen["rollup"] = b"rollup by" in data
        return seen

    def read_postgres(self, rng):
        op, answer = self.postgres(self.pick(rng, False), model.CENSUS.format("m"))
        self.record.add(kind="read", table="m", question="postgres", version=None, **op, **({"answer": model.pack(answer)} if answer else {}))

    def read_remade(self, rng):
        op, data = self.send(rng, "/v1/sql", sql_body("SELECT * FROM s"), {"Accept": ARROW})
        if op["outcome"] == "ok":
            t = pa.ipc.open_stream(data).read_all()
            op.update(answer=model.pack(tally(t["b"].to_numpy() * 4 + t["p"].to_numpy(), t["i"].to_numpy())), columns=t.column_names[7:])
        self.record.add(kind="read", table="s", question="all", version=self.version(op, "s"), **op)

    def read_clock(self, rng):
        op, data = self.send(rng, "/v1/sql", sql_body("SELECT extract(epoch FROM now()) AS now"), retry=False)
        self.record.add(kind="clock", now=json.loads(data)[0]["now"] if op["outcome"] == "ok" else None, **op)

    def pester(self, node):
        """Requests that stay with a stricken node until it answers, however late."""
        rng = random.Random()
        self.background(self.read, random.Random(rng.random()), rng.choice(("census", "fields")), node=node, patient=True)
        self.background(self.write, random.Random(rng.random()), "csv", keyed=rng.random() < 0.5, node=node, patient=True)
        self.background(self.write, random.Random(rng.random()), "arrow", rng.choice("ms"), n=rng.choice((10, 4000)), node=node)

    # ---- the whole

    def set_up(self, rows):
        rng = random.Random(self.seed)
        options = f"time_column = 'ts', series = 'field,sensor', history = '{model.HISTORY} seconds'"
        for sql in (f"CREATE TABLE m ({model.COLUMNS}) WITH ({options})", f"CREATE TABLE lp ({model.COLUMNS}) WITH ({options})",
                    f"CREATE TABLE r ({model.COLUMNS}) WITH ({options}, retention = '{model.RETENTION} seconds')", "CREATE TABLE nums (i BIGINT)",
                    f"CREATE TABLE lo ({model.COLUMNS}) WITH ({options})", "CREATE TABLE other (x BIGINT)",
                    f"CREATE TABLE wide ({model.COLUMNS}, {', '.join(f'x{i} BIGINT' for i in range(100))}) WITH ({options})",
                    *(f"CREATE TABLE {t}_copy (n BIGINT, x BIGINT)" for t in SCRIPTED),
                    "INSERT INTO nums SELECT * FROM range(0, 5000, 2)", "INSERT INTO nums SELECT * FROM range(1, 5000, 2)"):
            op = self.statement(rng, sql, kind="set_up")
            assert op["outcome"] == "ok", op
        self.write(rng, "lines", "lo")
        for _ in range(0, rows, 100_000):
            self.newest_version = self.write(rng, "arrow", n=100_000)["version"]

    def start(self, writers):
        self.loop(lambda r: self.write(r, r.choice(("csv", "ndjson", "arrow"))), 0.6, writers)
        self.loop(lambda r: self.write(r, r.choice(("csv", "insert")), keyed=False), 1, 2)
        self.loop(lambda r: self.write(r, r.choice(("insert", "lines"))), 1, 2)
        self.loop(lambda r: self.write(r, "postgres", keyed=False), 1, 2)
        self.loop(lambda r: self.write(r, r.choice(("arrow", "parquet", "select")), n=4000), 3)
        self.loop(lambda r: self.write(r, r.choice(("csv", "insert")), "s"), 0.5, 3)
        self.loop(lambda r: self.write(r, "csv", "r"), 1)
        for step, pause, copies in ((self.write_twice_at_once, 2, 1), (self.resend, 1, 1), (self.write_badly, 5, 1), (self.telegraf, 0.7, 3),
                                    (self.delete, 4, 3), (self.alter, 8, 1), (self.remake, 0.1, 1), (self.read_remade, 0.4, 2),
                                    (self.read_postgres, 3, 1), (self.read_clock, 1, 1)):
            self.loop(step, pause, copies)
        self.loop(self.read, 1, 3)
        self.loop(lambda r: self.read(r, r.choice(model.SUMMARISED)), 0.7, 3)
        self.loop(lambda r: self.read(r, r.choice(("values", "heavy", "twice", "shuffle"))), 2, 3)
        self.loop(lambda r: self.read(r, r.choice(("past", "added"))), 1.5)
        self.loop(lambda r: self.read(r, "stream"), 8)
        self.loop(lambda r: self.read(r, table=r.choice(("lp", "lo", "r"))), 0.7)
        self.loop(self.read_size, 2)
        for name, step, pause, copies in (("overtaking_lines", self.overtake, 1.5, 1), ("rejoin", self.rejoin, 2, 4),
                                          ("wide_delete", self.delete_widely, 45, 1), ("greedy", self.read_greedily, 25, 1),
                                          ("spill", lambda r: self.read(r, "sorted"), 20, 1)):
            self.loop(step, pause, copies if name in self.on else 0)
        for family in (model.LOCAL_TIME, model.MOVING):
            if names := sorted(self.on & family.keys()):
                self.loop(lambda r, names=names: self.read(r, r.choice(names)), 1.5)
        for t in SCRIPTED:
            self.background(self.script, random.Random(f"{self.seed}/{t}"), t)
