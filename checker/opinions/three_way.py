"""Puts the queries of other engines' test suites to Postgres, DuckDB and Apiary, and prints where the first two agree and Apiary differs.

    python -m checker.opinions.three_way --postgres 'host=127.0.0.1 user=tester dbname=scratch' FOLDER...

It reads sqllogictest files (*.test, *.slt) and plain scripts (*.sql). Statements that change tables run on the two references only, and
DuckDB's tables are copied to Apiary before each query. Rows are compared in any order, and numbers to five digits. A query is left out if
DuckDB answers it differently with its tables upside down. Give it a role without privileges, since the scripts are strangers'.
"""
import argparse, collections, contextlib, datetime, decimal, json, multiprocessing, os, re, subprocess, sys, tempfile, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import duckdb, psycopg, pyarrow as pa, requests
from ..scenarios.harness import ports
from ..scenarios.harness.cluster import APIARY

ARROW = "application/vnd.apache.arrow.stream"
CHANGE = re.compile(r"(create\s+(or\s+replace\s+)?(temp\w*\s+)?table|drop\s+table|alter\s+table|insert|delete|update|truncate)\b", re.I)
QUERY = re.compile(r"(select|with|values|\()", re.I)
NOT_COMPARABLE = re.compile(r"random|uuid|now\s*\(|current_|pg_|information_schema|typeof|version\s*\(|\binto\b|\bsample\b", re.I)
STORABLE = re.compile(r"BOOLEAN|TINYINT|SMALLINT|INTEGER|BIGINT|FLOAT|DOUBLE|DECIMAL\(\d+,\d+\)|VARCHAR|DATE|TIMESTAMP")


def statements(path):
    text = path.read_text(errors="replace")
    if path.suffix == ".sql":
        blocks = [re.sub(r"(?m)^\s*(--|\\).*$", "", text)]
    else:
        blocks = re.findall(r"(?ms)^(?:statement ok|query \w+)[^\n]*\n(.*?)(?=^----|^\s*$|\Z)", text)
    return [sql.strip() for block in blocks for sql in re.split(r";[ \t]*(?:--.*)?(?:\n|$)", block) if sql.strip()]


def plain(value):
    if isinstance(value, (int, float, decimal.Decimal)):
        return f"{float(value) + 0.0:.5g}"
    if isinstance(value, datetime.datetime):
        return str(value.astimezone(datetime.UTC).replace(tzinfo=None) if value.tzinfo else value)
    if isinstance(value, datetime.date):
        return f"{value} 00:00:00"
    if isinstance(value, pa.MonthDayNano):
        return str(datetime.timedelta(days=30 * value.months + value.days, microseconds=value.nanoseconds // 1000))
    if isinstance(value, (list, tuple, dict)):
        return [plain(item) for item in (value.values() if isinstance(value, dict) else value)]
    return None if value is None else str(value)


def tidy(rows):
    return sorted(json.dumps(plain(row)) for row in rows)


def duck_rows(connection, sql):
    timer = threading.Timer(3, connection.interrupt)
    timer.start()
    try:
        return connection.execute(sql).fetchmany(20_001)
    finally:
        timer.cancel()


class Node:
    def __init__(self, folder, port):
        self.folder, self.url, self.process, self.port, self.tables = folder, f"http://127.0.0.1:{port}", None, port, {}

    def start(self):
        self.process = subprocess.Popen(["setpriv", "--pdeathsig", "KILL", "prlimit", "--data=6000000000",
                                         APIARY, "node", "--bucket", f"{self.folder}/bucket",
                                         "--cache-dir", f"{self.folder}/cache", "--listen", f"127.0.0.1:{self.port}", "--threads", "2"],
                                        stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        for _ in range(300):
            with contextlib.suppress(OSError):
                if requests.get(f"{self.url}/healthz").ok:
                    return
            time.sleep(0.05)
        raise RuntimeError("the node did not start")

    def stop(self):
        if self.process:
            self.process.kill()
            self.process.wait()

    def sql(self, sql):
        return requests.post(f"{self.url}/v1/sql", json={"sql": sql}, headers={"Accept": ARROW}, timeout=20)

    def hold(self, name, columns, rows):
        """Makes the table so, or leaves it absent."""
        if self.tables.get(name) == (columns, rows):
            return
        self.tables[name] = columns, rows
        self.sql(f'DROP TABLE IF EXISTS "{name.lower()}"')
        if rows is None or not self.sql(f'CREATE TABLE "{name.lower()}" ({columns})').ok or not len(rows):
            return
        body = pa.BufferOutputStream()
        with pa.ipc.new_stream(body, rows.schema) as writer:
            writer.write(rows)
        if not requests.post(f"{self.url}/v1/tables/{name.lower()}/rows", body.getvalue().to_pybytes(), headers={"Content-Type": ARROW}).ok:
            self.sql(f'DROP TABLE "{name.lower()}"')

    def answer(self, sql):
        """A verdict, or rows."""
        try:
            reply = self.sql(sql)
        except OSError:
            self.stop(), self.start()
            return "broke off"
        if not reply.ok:
            return "refused" if reply.status_code < 500 else "internal error"
        try:
            return tidy(zip(*(column.to_pylist() for column in pa.ipc.open_stream(reply.content).read_all().columns)))
        except (ValueError, OverflowError, pa.ArrowException):
            return "not comparable"


def copy_tables(sql, duck, mirror, node):
    for (name,) in duck.execute("SELECT table_name FROM duckdb_tables() WHERE schema_name = 'main'").fetchall():
        if re.search(rf"\b{re.escape(name)}\b", sql, re.I):
            types = [row[:2] for row in duck.execute(f'DESCRIBE "{name}"').fetchall()]
            rows = duck.sql(f'SELECT * FROM "{name}" LIMIT 20001').to_arrow_table()
            fits = len(rows) <= 20_000 and all(STORABLE.fullmatch(kind) for _, kind in types)
            node.hold(name, ", ".join(f'"{column.lower()}" {kind}' for column, kind in types),
                      rows.rename_columns([column.lower() for column in rows.column_names]) if fits else None)
            mirror.register("upside down", rows.take(pa.array(range(len(rows) - 1, -1, -1), pa.int64())))
            mirror.execute(f'CREATE OR REPLACE TABLE "{name}" AS FROM "upside down"')


def judge(path, dsn, port, results):
    settings = dict(enable_external_access=False, autoinstall_known_extensions=False, threads=1, memory_limit="500MB")
    duck, mirror = duckdb.connect(config=settings), duckdb.connect(config=settings)
    with psycopg.connect(dsn, autocommit=True, prepare_threshold=None) as pg, tempfile.TemporaryDirectory() as folder:
        pg.execute("SET statement_timeout = '3s'; SET search_path = pg_temp; SET TIME ZONE 'UTC'")
        node, end = Node(folder, port), time.time() + 150
        try:
            for sql in statements(path):
                if time.time() > end:
                    break
                if CHANGE.match(sql):
                    for change in (pg.execute, lambda sql: duck_rows(duck, sql)):
                        with contextlib.suppress(Exception):
                            change(sql)
                elif QUERY.match(sql) and not NOT_COMPARABLE.search(sql):
                    try:
                        if len(rows := duck_rows(duck, sql)) > 20_000 or (expected := tidy(rows)) != tidy(pg.execute(sql).fetchall()):
                            continue
                        node.process or node.start()
                        copy_tables(sql, duck, mirror, node)
                        if expected != tidy(duck_rows(mirror, sql)):
                            continue
                    except (duckdb.Error, psycopg.Error, ValueError, OverflowError, pa.ArrowException):
                        continue
                    got = node.answer(sql)
                    results.put((got if isinstance(got, str) else "right" if got == expected else "different", str(path), sql, expected[:4], got[:4]))
        finally:
            node.stop()


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folders", nargs="+", type=Path)
    parser.add_argument("--postgres", required=True, help="a connection string")
    parser.add_argument("--jobs", type=int, default=8)
    args = parser.parse_args()
    files = iter(sorted(p for f in args.folders for p in ([f] if f.is_file() else f.rglob("*")) if p.suffix in (".test", ".slt", ".sql")))
    processes = multiprocessing.get_context("forkserver")
    results, counts = processes.Manager().Queue(), collections.Counter()

    def work(port):
        for path in files:  # each in a process of its own, since a suite's queries can crash a reference
            child = processes.Process(target=judge, args=(path, args.postgres, port, results))
            child.start(), child.join()
            counts["files"] += 1
            counts["files cut short"] += child.exitcode != 0

    with ports.claim() as first, ThreadPoolExecutor(args.jobs) as pool:
        list(pool.map(work, range(first + 1, first + 1 + args.jobs)))
    while not results.empty():
        verdict, path, sql, expected, got = results.get()
        counts[verdict] += 1
        if verdict in ("different", "internal error", "broke off"):
            print(json.dumps(dict(verdict=verdict, file=path, sql=sql, **dict(expected=expected, got=got) if verdict == "different" else {})))
    print(", ".join(f"{count} {name}" for name, count in counts.items()))
    return bool(counts["different"] + counts["internal error"] + counts["broke off"]) or not counts["right"]


if __name__ == "__main__":
    sys.exit(main())
