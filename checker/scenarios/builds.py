"""A release of format 1 ($APIARY_FORMAT_1) before this build, and another build of this format ($APIARY_EARLIER) beside it, on the first `earlier` nodes."""
import json, os, subprocess, time
from ..census import model
from ..census.clients import attempt, encode, sql_body
from .harness.cluster import APIARY
from .probes import probe_on

mixed = probe_on(nodes=2, spread=["always"], earlier=1)
OLD, NEW = 0, 1


def ask(s, sql, node=0, id=None, **more):
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql, id, **more), patient=True)
    return json.loads(data) if a["status"] == 200 else (a["status"], a.get("error"))


def tidy(s, *tables):
    end = time.time() + 120
    while any(json.loads(attempt(s.nodes[0], f"/v1/tables/{t}", method="GET")[1])["upkeep_pending"] for t in tables):
        assert time.time() < end, "not tidy"
        time.sleep(1)


def apiary(s, *args):
    done = subprocess.run([APIARY, *map(str, args)], env={**os.environ, **s.cluster.direct, "APIARY_BUCKET": s.cluster.url}, capture_output=True, text=True)
    print(f"    apiary {args[0]} -> {done.returncode}", " ".join((done.stdout + done.stderr).split())[-500:])
    return done.returncode


ODD = """SELECT to_timestamp_seconds(1791763200 + value * 3), value % 5,
  CASE WHEN value % 50021 = 3 THEN CAST('NaN' AS DOUBLE) WHEN value % 7 = 0 THEN NULL WHEN value % 11 = 0 THEN -0e0 ELSE (value % 97) / 4e0 END,
  1e9 + value % 5, 9007199254740993 + value % 3, CAST(value % 1000 AS DECIMAL(12, 2)), CASE WHEN value % 13 = 0 THEN NULL ELSE 'é' || (value % 9) END, value % 2 = 0,
  CAST(value % 4 AS REAL), CAST('2026-01-01' AS DATE) FROM range({}, {})"""
QUESTIONS = [f"SELECT {key} AS k, {what} FROM odd GROUP BY 1 ORDER BY 1" for key in ("sensor", "date_trunc('day', ts)") for what in (
    "count(*), count(v), min(v), max(v), sum(v), avg(v)", "round(stddev(stuck), 4), round(var_pop(r), 4)", "min(big), max(big), sum(d), min(note), max(note)",
    "count(*) FILTER (WHERE v > 20), count(*) FILTER (WHERE v = 0)", "max(ts), last_value(v ORDER BY ts)", "median(r)")] + [
    "SELECT count(*) FROM odd WHERE v > 1000", "SELECT count(*) FROM odd WHERE v = 'NaN'", "SELECT count(*) FROM odd WHERE big = 9007199254740995"]


@probe_on(nodes=2, spread=["always"], format_1=True)
def a_bucket_of_the_earlier_release_opens_with_nothing_lost(s, t):
    """P126. Its nodes are killed, and this build starts on their disks. Rows and versions are the same, summaries agree with rows, and whatever is sent again changes nothing."""
    requests = [("/v1/sql", sql_body(sql, f"id{k}")) for k, sql in enumerate([
        "CREATE TABLE gone (x INT)", "INSERT INTO gone VALUES (1)", "DROP TABLE gone", "CREATE TABLE gone (y INT)", "INSERT INTO gone VALUES (2)",
        f"CREATE TABLE {t} ({model.COLUMNS}) WITH (time_column = 'ts', series = 'field,sensor', retention = '1 month')",
        "CREATE TABLE odd (ts TIMESTAMP, sensor INT, v DOUBLE, stuck DOUBLE, big BIGINT, d DECIMAL(12, 2), note VARCHAR, b BOOLEAN, r REAL, day DATE) "
        "WITH (time_column = 'ts', series = 'sensor')", *(f"INSERT INTO odd {ODD.format(k * 200_000, (k + 1) * 200_000)}" for k in range(4)),
        "DELETE FROM odd WHERE sensor = 4 AND b", "ALTER TABLE odd ADD COLUMN later INT", "DELETE FROM gone WHERE y = 3", "INSERT INTO gone VALUES (3)"])]
    for b in range(1, 241):
        kind, body = encode(model.rows(b, 50_000 if b % 40 == 0 else 10, True), ("csv", "ndjson", "arrow", "parquet")[b % 4])
        requests.append((f"/v1/tables/{t}/rows", body, {"Content-Type": kind, "Idempotency-Key": f"k{b}"}))
    batches = ["".join(f'lines,shed=s{k % 3} v={k}.5,n={i}i,note="a b" {100 * k + i}\nmore v=1 {100 * k + i}\n' for i in range(1 + k % 5)) for k in range(120)]
    requests += [("/api/v2/write?precision=s", batch.encode()) for batch in batches]

    def send_all():
        return [(a["status"], data and json.loads(data)) for k, request in enumerate(requests) for a, data in [attempt(s.nodes[k % 2], *request)]]

    def contents():
        return [ask(s, sql, summaries=False) for sql in (
            "SELECT * FROM gone ORDER BY 1", model.CENSUS.format(t) + " ORDER BY 1", model.CENSUS.format(f"{t} VERSION AS OF 50") + " ORDER BY 1",
            "SELECT * FROM lines ORDER BY time", "SELECT * FROM more ORDER BY time", "SELECT * FROM odd ORDER BY ts")]

    answers = send_all()
    assert {status for status, _ in answers} == {200, 204}, [answer for answer in answers if answer[0] > 204]
    tidy(s, t, "odd")
    before, wrong = contents(), []
    assert all(isinstance(rows, list) for rows in before)
    for node in s.nodes:
        node.stop()
        node.binary = APIARY
    wrong += ["check, before"] * apiary(s, "check") + ["backup"] * apiary(s, "backup", "--to", s.cluster.work / "archive")
    wrong += ["upgrade"] * apiary(s, "upgrade")
    s.cluster.start_nodes()
    for when in ("at first", "when tidy"):
        wrong += [(when, sql, str(fast)[:300], str(slow)[:300]) for sql in QUESTIONS
                  if (fast := ask(s, sql)) != (slow := ask(s, sql, summaries=False)) or not isinstance(slow, list)]
        wrong += [(when, "sent again", request[1][:60], old, new) for request, old, new in zip(requests, answers, send_all()) if old != new][:5]
        wrong += [(when, "rows", k, len(old), len(new)) for k, (old, new) in enumerate(zip(before, contents())) if old != new]
        tidy(s, t, "odd")
    for name, body, more in (("longer", batches[4] + "lines,shed=s1 v=1 499\n", 1), ("shorter", "".join(batches[9].splitlines(True)[:4]), 0)):
        had = s.count("lines")
        s.lines(body)
        wrong += [f"{name} lines"] * (s.count("lines") != had + more)
    return [], wrong + ["check, after"] * apiary(s, "check")


def across_builds(s, cases):
    """Each case is (what comes before, the statement, what comes between its attempts, the rows at the end). It goes to one build and again to the other."""
    wrong = []
    for k, (first, second, (before, statement, between, rows)) in enumerate((a, b, case) for case in cases for a, b in ((OLD, NEW), (NEW, OLD))):
        run = lambda sqls: [s.sql(sql.replace("@", f"t{k}"), node=NEW) for sql in sqls]
        run(before), s.sql(statement.replace("@", f"t{k}"), f"id{k}", first), run(between)
        status = s.sql(statement.replace("@", f"t{k}"), f"id{k}", second)[0]
        got = [ask(s, f"SELECT x FROM t{k} ORDER BY x", node) for node in (OLD, NEW)]
        wrong += [(statement, "old, new" if first == OLD else "new, old", status, got[1])] * (got != [[{"x": x} for x in rows]] * 2 or status != 200)
    return [], wrong


MAKE = ["CREATE TABLE @ (x INT)", "INSERT INTO @ VALUES (1)"]


@mixed
def a_statement_is_applied_once_across_builds(s, t):
    """P126."""
    return across_builds(s, [(MAKE, "INSERT INTO @ VALUES (2)", [], [1, 2]), (MAKE, "INSERT INTO @ SELECT x + 1 FROM @", [], [1, 2]),
                             (MAKE, "DELETE FROM @ WHERE x = 1", MAKE[1:], [1]), (MAKE, "DROP TABLE @", MAKE, [1]), ([], MAKE[0], MAKE[1:], [1]),
                             (MAKE, "ALTER TABLE @ ADD COLUMN y INT", [], [1]), (MAKE, "INSERT INTO @ VALUES (2)", ["DROP TABLE @", *MAKE], [1]),
                             (MAKE, "DELETE FROM @ WHERE x = 2", ["INSERT INTO @ VALUES (2)"], [1, 2])])


@mixed
def a_statement_that_did_nothing_does_nothing_on_another_build(s, t):
    """P22, P126. upgrades.md admits some of this."""
    return across_builds(s, [([], "DROP TABLE IF EXISTS @", MAKE, [1]), (MAKE + ["DROP TABLE @"], "DROP TABLE IF EXISTS @", MAKE, [1])])


@mixed
def lines_count_once_across_builds(s, t):
    """P45, P126. The same lines, or more, or fewer, go to the other build. 674a16c never knew fewer, so those go only to this one."""
    got = {}
    for first, second, again in ((OLD, NEW, 3), (OLD, NEW, 5), (OLD, NEW, 2), (NEW, OLD, 3), (NEW, OLD, 5)):
        name = f"t{first}{again}"
        assert all(s.lines("".join(f"{name} v={i} {i}\n" for i in range(1, n + 1)), node) == 204 for node, n in ((first, 3), (second, again)))
        got[name] = s.count(name) - max(3, again)
    return dict.fromkeys(got, 0), got


@mixed
def an_earlier_node_reads_and_writes_whatever_this_build_makes(s, t):
    """P103, P126."""
    make = lambda options="": (s.sql(f"CREATE TABLE {t} (x INT) {options}"), s.sql(f"INSERT INTO {t} VALUES (1)"))
    make("WITH (key_retention = '48 hours')"), s.sql(f"DROP TABLE {t}"), make()
    return (200, 2), (s.sql(f"INSERT INTO {t} VALUES (2)", node=OLD)[0], s.count(t, OLD))


@probe_on(nodes=3, spread=["always"], earlier=1, flags=["--no-upkeep"])
def one_id_has_one_answer_across_builds(s, t):
    """P30."""
    s.table(t), s.sql(f"INSERT INTO {t} VALUES (2)")
    first = ask(s, f"SELECT sum(x + 1) AS n FROM {t}", OLD, t)
    s.sql(f"INSERT INTO {t} VALUES (3)")
    again = ask(s, f"SELECT sum(x + 1) AS n FROM {t}", NEW, t)
    return first, again
