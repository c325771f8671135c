"""What format 2 added, while nodes die and the store misbehaves: COPY, files, alerts, views, columns, undo and the query worker.

Keys, transactions and materialized views under random faults are the history checker's. Each scenario gives ([], what went wrong).
An assertion that fails means that the fault did not strike.
"""

import collections
import contextlib
import http.server
import itertools
import json
import os
import random
import re
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import psycopg

from ..census.clients import attempt, outcome, sql_body
from .probes import Swarm, probe_on

Verdict = tuple[list[Any], list[Any]]
PATIENCE = 180


def persist(s: Swarm, path: str, body: bytes, headers: dict[str, str] | None = None) -> tuple[dict[str, Any], Any]:
    """Sends to one node after another until the outcome is known."""
    end = time.time() + PATIENCE
    while True:
        reply, data = attempt(random.choice(s.nodes), path, body, headers, leave=30)
        if outcome(reply) != "unknown" or reply["status"] == 500 or time.time() > end:
            return reply, json.loads(data) if reply["status"] == 200 else (reply["status"], reply.get("error"))
        time.sleep(0.2)


def ask(s: Swarm, sql: str, query_id: str | None = None, **more: bool) -> Any:
    """The rows as tuples, or else the status and the error."""
    answer = persist(s, "/v1/sql", sql_body(sql, query_id, **more))[1]
    return [tuple(row.values()) for row in answer] if isinstance(answer, list) else answer


def do(s: Swarm, *statements: str) -> None:
    for sql in statements:
        answer = ask(s, sql, os.urandom(8).hex())
        assert isinstance(answer, list), (sql, answer)


def until(condition: Callable[[], object], patience: float) -> bool:
    end = time.time() + patience
    while not condition() and time.time() < end:
        time.sleep(0.1)
    return bool(condition())


@contextlib.contextmanager
def repeating(*steps: Callable[[], None]) -> Iterator[None]:
    """Calls each step over and over, on a thread of its own."""
    stop = threading.Event()

    def loop(step: Callable[[], None]) -> None:
        while not stop.wait(0.05):
            step()

    with ThreadPoolExecutor(len(steps)) as pool:
        loops = [pool.submit(loop, step) for step in steps]
        try:
            yield
        finally:
            stop.set()
    for ended in loops:
        ended.result()


@contextlib.contextmanager
def faults(s: Swarm) -> Iterator[None]:
    """Every few seconds a node other than the first is killed. One PUT in ten loses its reply, lands late or lands twice."""
    rng, killed = random.Random(1), []

    def kill() -> None:
        time.sleep(rng.uniform(1, 5))
        node = rng.choice(s.nodes[1:])
        node.stop()
        node.start()
        node.await_health()
        killed.append(node.i)

    with (
        s.rule("lose_reply", "^PUT", status=500, chance=0.04),
        s.rule("late", "^PUT", status=500, secs=3, chance=0.03),
        s.rule("replay", "^PUT", secs=5, chance=0.03),
        repeating(kill),
    ):
        yield
    print(f"    {len(killed)} nodes were killed")
    assert len(killed) > 1


@probe_on(nodes=3, spread=["auto"])
def a_copy_is_whole_or_absent_and_counts_once_under_its_id(s: Swarm, t: str) -> Verdict:
    """P158. Each COPY is sent again until it succeeds, and then once more. Every third is first sent with a bad last line."""
    do(s, f"CREATE TABLE {t} (batch INT, x INT)")
    size, batches, broken = 20_000, 18, 0
    census = f"SELECT batch, count(*) AS n, count(DISTINCT x) AS xs FROM {t} GROUP BY 1 ORDER BY 1"
    wrong: list[Any] = []

    def copy(batch: int, query_id: str, last_line: str = "") -> str | None:
        """The SQLSTATE, which is None if the connection broke."""
        try:
            with s.postgres(random.choice((1, 2))) as connection:
                connection.execute(f"SET apiary.query_id = '{query_id}'")
                with connection.cursor().copy(f"COPY {t} FROM STDIN CSV") as stream:
                    for start in range(0, size, 5000):
                        stream.write("".join(f"{batch},{x}\n" for x in range(start, start + 5000)))
                        time.sleep(0.05)
                    stream.write(last_line)
        except psycopg.Error as error:
            return str(error.sqlstate) if error.sqlstate else None
        return "00000"

    def read() -> None:
        seen = ask(s, census)
        if seen != [(batch, size, size) for batch in range(len(seen))]:
            wrong.append(seen)

    with faults(s), repeating(read):
        for batch in range(batches):
            bad = [(-1, f"bad{batch}", "-1,wet\n", "22P02")] * (batch % 3 == 0)
            for number, query_id, last_line, expected in bad + [(batch, f"copy{batch}", "", "00000")] * 2:
                while (state := copy(number, query_id, last_line)) in (
                    None,
                    "40003",
                    "53000",
                    "58030",
                    "57P01",
                    "57P03",
                ):
                    broken += 1
                    time.sleep(0.2)
                wrong += [(query_id, state)] * (state != expected)
    assert broken
    return [(batch, size, size) for batch in range(batches)], wrong[:3] + ask(s, census)


@probe_on(nodes=1, spread=["auto"])
def a_spreadsheets_file_gives_the_rows_of_a_clean_one_or_is_refused(s: Swarm, t: str) -> Verdict:
    """P159."""
    same = [
        ("", b"ts,sensor,rain_mm\n2026-07-13T12:30:00Z,s\xc3\xbcd,1200.5\n"),
        ("", b'\xef\xbb\xbfRain (mm);Sensor;TS\r\n"1.200,5";s\xc3\xbcd;13.07.2026 12:30\r\n\r\n'),
        (
            "zone=Europe/Berlin&encoding=windows-1252",
            b"Rain log\nts\tsensor\train_mm\n13/07/2026 2:30 PM\ts\xfcd\t1200,5\n",
        ),
        ("epoch=s&rename=probe=sensor&ignore=volts", b"ts|probe|rain_mm|volts\r1783945800|s\xc3\xbcd|1,200.5|12\r"),
    ]
    unclear = [
        ("", b"ts,sensor,rain_mm\n2026-07-13,a,1\n01/07/2026,a,1\n"),
        ("", b'ts,sensor,rain_mm\n2026-07-13,a,1\n2026-07-13,a,"1,234"\n'),
        ("", b"ts,sensor,rain_mm\n2026-07-13,a,1\n1783945800,a,1\n"),
        ("zone=Europe/Berlin", b"ts,sensor,rain_mm\n2026-07-13,a,1\n2026-10-25 02:30,a,1\n"),
        ("zone=Europe/Berlin", b"ts,sensor,rain_mm\n2026-07-13,a,1\n2026-03-29 02:30,a,1\n"),
    ]
    do(s, f"CREATE TABLE {t} (ts TIMESTAMP, sensor VARCHAR, rain_mm DOUBLE)")
    wrong = []
    for options, body in same + unclear:
        reply, answer = persist(s, f"/v1/tables/{t}/rows?{options}", body, {"Content-Type": "text/csv"})
        is_named = reply["status"] == 400 and "line 3" in reply["error"]
        if not (reply["status"] == 200 if (options, body) in same else is_named):
            wrong.append((body, answer))
    rows = ask(s, f"SELECT CAST(extract(epoch FROM ts) AS BIGINT) AS at, sensor, rain_mm FROM {t}")
    return [(1783945800, "süd", 1200.5)] * len(same), wrong + rows


@contextlib.contextmanager
def webhook(port: int) -> Iterator[tuple[list[dict[str, Any]], list[dict[str, Any]]]]:
    """Gives the notices that it has refused, and those that it has accepted. It refuses the first post of each."""
    refused: list[dict[str, Any]] = []
    accepted: list[dict[str, Any]] = []

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            notice = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
            is_repeat = any(earlier["id"] == notice["id"] for earlier in refused)
            (accepted if is_repeat else refused).append(notice)
            self.send_response(204 if is_repeat else 503)
            self.send_header("Content-Length", "0")
            self.end_headers()

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield refused, accepted
        finally:
            server.shutdown()


@probe_on(nodes=3, spread=["auto"])
def an_alert_tells_of_each_change_in_order_though_two_of_its_three_nodes_die(s: Swarm, t: str) -> Verdict:
    """P160. Each node in turn is the only one left. The first post is due in the period plus 60 s, and its repeat in 30 more."""
    period, port, wrong = 2, s.cluster.port + 99, []
    with webhook(port) as (refused, accepted):
        do(s, f"CREATE TABLE {t} (x INT)")
        do(
            s,
            f"CREATE ALERT a WITH (every = '{period} seconds', webhook = 'http://127.0.0.1:{port}/secret', key = 'x') AS SELECT x FROM {t} ORDER BY x",
        )
        changes = [f"INSERT INTO {t} VALUES (1)", f"INSERT INTO {t} VALUES (2)", f"DELETE FROM {t}"]
        for survivor, change in enumerate(changes):
            time.sleep(5)
            others = [node for node in s.nodes if node.i != survivor]
            for node in others:
                node.stop()
            do(s, change)
            changed = time.time()
            if not until(lambda: len(refused) > survivor, period + 60):  # noqa: B023
                wrong.append(("no notice", change))
            print(f"    posted after {time.time() - changed:.1f} s")
            if not until(lambda: len({notice["id"] for notice in accepted}) == len(refused), 30):
                wrong.append(("no repeat", change))
            for node in others:
                node.start()
                node.await_health()
        wrong += [("a repeat differs", str(notice)) for notice in accepted if notice not in refused]
        shown = str([ask(s, "SELECT * FROM system.alerts"), ask(s, "SHOW CREATE VIEW apiary_alert_a")])
        wrong += [("the path is shown", shown)] * ("secret" in shown)
    told = [(notice["status"], [row["x"] for row in notice.get("rows", [])]) for notice in refused]
    return [("firing", [1]), ("firing", [1, 2]), ("clear", [])], [*wrong, *told]


@probe_on(nodes=3, spread=["auto", "always"])
def a_view_or_table_that_is_replaced_is_seen_whole_and_never_goes_back(s: Swarm, t: str) -> Verdict:
    """P161. Each replacement is followed by the one before it, sent again under its id."""
    size, acknowledged = 5000, {"v": 0, "made": 0}
    wrong: list[Any] = []
    do(s, f"CREATE TABLE {t} AS SELECT value AS x FROM range({size})")

    def replace(name: str, n: int) -> None:
        sql = f"CREATE OR REPLACE {'VIEW' if name == 'v' else 'TABLE'} {name} AS SELECT x, {n} AS n FROM {t}"
        if not isinstance(answer := ask(s, sql, f"{name}{n}"), list):
            wrong.append((sql, answer))

    def read() -> None:
        name = random.choice(list(acknowledged))
        least, seen = acknowledged[name], ask(s, f"SELECT n, count(*) AS rows FROM {name} GROUP BY n")
        if seen not in [[(n, size)] for n in range(least, acknowledged[name] + 2)]:
            wrong.append((name, least, seen))

    for name in acknowledged:
        replace(name, 0)
    with faults(s), repeating(read, read):
        for n, name in itertools.product(range(1, 16), list(acknowledged)):
            replace(name, n)
            acknowledged[name] = n
            replace(name, n - 1)
            read()
    return [], wrong[:5]


@probe_on(nodes=3, spread=["auto", "always"])
def a_table_replaced_by_a_query_of_itself_loses_no_write(s: Swarm, t: str) -> Verdict:
    """P161. The replacement is applied or gets 409. Both must happen."""
    do(s, f"CREATE TABLE {t} (x BIGINT)")
    numbers, end = itertools.count(), time.time() + PATIENCE
    statuses: collections.Counter[int] = collections.Counter()
    acknowledged = []

    def write() -> None:
        x = next(numbers)
        answer = ask(s, f"INSERT INTO {t} VALUES ({x})", f"insert{x}")
        if answer == [(1,)]:
            acknowledged.append((x,))
        else:
            print("    refused:", x, answer)
        time.sleep(random.uniform(0, 1.5))

    with faults(s), repeating(write):
        while (statuses.total() < 40 or min(statuses[200], statuses[409]) < 3) and time.time() < end:
            sql = f"CREATE OR REPLACE TABLE {t} AS SELECT x FROM {t}"
            statuses[persist(s, "/v1/sql", sql_body(sql, f"replace{statuses.total()}"))[0]["status"]] += 1
    print("   ", statuses, len(acknowledged), "rows")
    assert statuses[200] and statuses[409] and acknowledged
    return acknowledged, list(statuses.keys() - {200, 409}) + ask(s, f"SELECT x FROM {t} ORDER BY x")


@probe_on(nodes=3, spread=["auto", "always"])
def a_restore_gives_the_rows_and_columns_of_its_version_once(s: Swarm, t: str) -> Verdict:
    """P163, P164. Each mistake is undone, a row is added, and the mistake and its RESTORE are sent again. Readers see only whole states."""
    do(
        s,
        f"CREATE TABLE {t} (ts TIMESTAMP, sensor INT, v INT, note VARCHAR, PRIMARY KEY (sensor, ts)) WITH (time_column = 'ts', series = 'sensor')",
    )
    do(s, f"INSERT INTO {t} SELECT to_timestamp(1790000000 + value), value % 50, value % 97, 'n' FROM range(300000)")
    question, totals = (
        f"SELECT count(*) AS n, sum(v) AS v, count(note) AS notes FROM {t}",
        sum(x % 97 for x in range(300_000)),
    )
    mistakes = [
        f"DELETE FROM {t} WHERE sensor < 25",
        f"UPDATE {t} SET v = 0",
        f"ALTER TABLE {t} RENAME COLUMN v TO w",
        f"ALTER TABLE {t} DROP COLUMN note, ALTER COLUMN v TYPE BIGINT",
        f"DROP TABLE {t}",
        f"CREATE OR REPLACE TABLE {t} AS SELECT value AS x FROM range(150000)",
    ]
    wrong: list[Any] = []

    def read() -> None:
        seen = ask(s, f"SELECT count(*) AS n FROM {t}", summaries=random.random() < 0.5)
        if seen[0] != 404 and seen not in [[(rows + added,)] for rows in (150_000, 300_000) for added in range(7)]:
            wrong.append(seen)

    with faults(s), repeating(read):
        for k, mistake in enumerate(mistakes):
            version = persist(s, "/v1/sql", sql_body(question))[0]["versions"][t]
            both = [(mistake, f"mistake{k}"), (f"RESTORE TABLE {t} TO VERSION {version}", f"undo{k}")]
            first = [ask(s, *statement) for statement in both]
            do(s, f"INSERT INTO {t} VALUES ('2026-01-01', {100 + k}, 0, 'n')")
            taken = ask(s, f"INSERT INTO {t} VALUES (to_timestamp(1790000000), 0, 0, 'n')", f"taken{k}")
            again = [ask(s, *statement) for statement in both]
            seen = [ask(s, question, summaries=summaries) for summaries in (True, False)]
            is_right = (
                isinstance(first[0], list)
                and first[1] == [(300_000 + k,)]
                and again == first
                and taken[0] in (400, 409)
            )
            if not is_right or seen != [[(300_001 + k, totals, 300_001 + k)]] * 2:
                wrong.append((mistake, first, again, taken, seen))
    return [], wrong[:5]


@probe_on(nodes=2, spread=["never", "always"])
def the_deaths_of_query_workers_cost_only_time(s: Swarm, t: str) -> Verdict:
    """P165. Workers are killed 24 times, and then one is frozen. Rows are written with no second attempt, and no node may lose its lease."""
    do(
        s,
        f"CREATE TABLE {t} (x BIGINT)",
        "CREATE TABLE counter AS SELECT 0 AS n",
        "CREATE TABLE big AS SELECT value AS x FROM range(500000)",
    )
    rows, rises, rng = itertools.count(), itertools.count(), random.Random(1)
    wrong: list[Any] = []

    def write() -> None:
        reply = attempt(
            random.choice(s.nodes), f"/v1/tables/{t}/rows", b"x\n%d\n" % next(rows), {"Content-Type": "text/csv"}
        )[0]
        wrong.extend([reply] * (reply["status"] != 200))

    def rise() -> None:
        answer = ask(s, "UPDATE counter SET n = n + 1", f"rise{next(rises)}")
        wrong.extend([answer] * (answer != [(1,)]))

    def read() -> None:
        answer = ask(s, "SELECT count(DISTINCT x % 1009) AS n FROM big", summaries=False)
        wrong.extend([answer] * (answer != [(1009,)]))

    def strike(node: Any, number: signal.Signals) -> None:
        assert until(lambda: node.children(True), 60), "no worker was started"
        for worker in node.children(True):
            with contextlib.suppress(ProcessLookupError):
                os.kill(worker, number)

    with repeating(write, rise, read):
        for _ in range(24):
            time.sleep(rng.uniform(0.5, 2))
            strike(rng.choice(s.nodes), signal.SIGKILL)
        time.sleep(3)
        strike(s.nodes[0], signal.SIGSTOP)
        after_freezing = attempt(s.nodes[0], "/v1/sql", sql_body("SELECT count(*) AS n FROM big"))[0]["status"]
    states = [node["state"] for node in json.loads(attempt(s.nodes[0], "/v1/nodes", method="GET")[1])["nodes"]]
    stored = ask(s, f"SELECT count(*) AS n, count(DISTINCT x) AS xs FROM {t}") + ask(s, "SELECT n FROM counter")
    return [(next(rows),) * 2, (next(rises),), 200, "alive", "alive"], [*wrong[:5], *stored, after_freezing, *states]


@probe_on(nodes=3, spread=["auto"])
def a_key_that_is_added_beside_writers_holds_from_its_version_on(s: Swarm, t: str) -> Verdict:
    """P150. Writers send each key twice, a little apart. ADD PRIMARY KEY fails, or else no key is there twice afterwards."""
    wrong: list[Any] = []
    added = 0

    def write(table: str, delay: float, n: int) -> int:
        time.sleep(delay)
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"k{n}"}
        return int(persist(s, f"/v1/tables/{table}/rows", b"k,v\n%d,%d\n" % (n // 2 - 1, n), headers)[0]["status"])

    with faults(s):
        for k in range(16):
            table = f"{t}{k}"
            do(s, f"CREATE TABLE {table} AS SELECT value AS k, 0 AS v FROM range(20000)")
            writes = [s.later(write, table, random.uniform(0.03, 0.12) * k, n) for n in range(4)]
            answer = ask(s, f"ALTER TABLE {table} ADD PRIMARY KEY (k)", table)
            statuses = [sent.result() for sent in writes]
            added += answer == []
            seen = ask(s, f"SELECT count(*) AS n, count(DISTINCT k) AS keys FROM {table}")
            if (
                statuses != [200] * 4
                or seen != [(20_001 if answer == [] else 20_004, 20_001)]
                or answer
                and answer[0] not in (400, 409)
            ):
                wrong.append((table, answer, statuses, seen))
    print(f"    {added} of 16 keys were added")
    assert added
    return [], wrong


@probe_on(nodes=3, spread=["auto"])
def a_transaction_on_three_tables_is_finished_by_sending_it_again(s: Swarm, t: str) -> Verdict:
    """P155, P156. Its node dies once the first or second table has its commit. Readers then find it in all three."""
    tables, wrong, cut = [f"{t}{k}" for k in range(3)], [], 0
    do(s, *(f"CREATE TABLE {table} AS SELECT 0 AS n" for table in tables))

    def transaction(node: int, k: int) -> None:
        with s.postgres(node) as connection:
            connection.execute("BEGIN")
            connection.execute(f"SET LOCAL apiary.query_id = 'round{k}'")
            for table in tables:
                connection.execute(f"UPDATE {table} SET n = n + 1")
                connection.execute(f"INSERT INTO {table} VALUES (0)")
            connection.execute("COMMIT")

    def contents() -> list[Any]:
        return [ask(s, f"SELECT n FROM {table} ORDER BY n") for table in reversed(tables)][::-1]

    for k in range(4):
        after = [(n,) for n in range(k + 2)]
        with s.rule(
            "slow_reply",
            f"^PUT .*/tables/{tables[k % 2]}/_delta_log/.*json",
            contains='"dataChange":true',
            secs=5,
            once=True,
        ) as rule:
            first = s.later(transaction, 1, k)
            assert s.cluster.await_hit(rule, PATIENCE)
            s.nodes[1].stop()
        cut += first.exception() is not None
        if (seen := contents()) != [after] * 3:
            wrong.append((k, "after the death", seen))
        transaction(2, k)
        s.restart(1)
        if (seen := contents()) != [after] * 3:
            wrong.append((k, "sent again", seen))
    assert cut
    return [], wrong


def race_one_id(s: Swarm, t: str, rounds: int = 40) -> Verdict:
    """One id goes to two nodes at nearly the same time, beside writes. The first node's link is slow.

    If the id has a job afterwards, every answer must be the job's, but for one that had ended before the second was sent.
    """
    for statement in [f"CREATE TABLE {t} (x BIGINT)"] + [f"INSERT INTO {t} VALUES (1)"] * 4:
        assert s.sql(statement, node=2)[0] == 200  # The last node commits, so that the slow link holds up no write.
    sql, rng, jobs = f"SELECT count(*) AS n, sum(x + 1) AS total FROM {t}", random.Random(1), 0
    wrong = []

    def write() -> None:
        attempt(s.nodes[2], f"/v1/tables/{t}/rows", b"x\n1\n", {"Content-Type": "text/csv"})

    def send(node: int, query_id: str, delay: float = 0) -> tuple[dict[str, Any], bytes]:
        time.sleep(max(0, delay))
        reply, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql, query_id, summaries=False))
        return reply, data

    with repeating(write), s.rule("slow", nodes=[0], secs=0.3):
        for k in range(rounds):
            lag = rng.uniform(-0.3, 0.6)
            slow, quick = (sent.result() for sent in [s.later(send, 0, f"q{k}", -lag), s.later(send, 1, f"q{k}", lag)])
            answers = [
                (reply["versions"][t], data)
                for reply, data in (slow, quick, send(1, f"q{k}"))
                if reply["status"] == 200
            ]
            progress = attempt(s.nodes[1], f"/v1/queries/q{k}", method="GET")[1]
            if json.loads(progress).get("local") is False and quick[0]["t0"] < slow[0]["t1"]:
                jobs += 1
                if len(set(answers)) != 1:
                    wrong.append(
                        (
                            f"q{k}",
                            f"slow: sent {-lag:+.2f} s, answered {slow[0]['t1'] - quick[0]['t1']:+.2f} s",
                            [v for v, _ in answers],
                        )
                    )
    print(f"    {len(wrong)} of {jobs} ids with a job had two answers:", *wrong, sep="\n    ")
    assert jobs >= rounds // 4
    return [], wrong[:3]


@probe_on(nodes=3, spread=["always"])
def one_id_at_two_nodes_that_both_spread_has_one_answer(s: Swarm, t: str) -> Verdict:
    """P30."""
    return race_one_id(s, t)


@probe_on(nodes=3, spread=["auto", "always", "auto"])
def one_id_at_a_node_that_spreads_and_one_that_does_not_has_one_answer(s: Swarm, t: str) -> Verdict:
    """P30."""
    return race_one_id(s, t)


@probe_on(nodes=2, spread=["never", "always"])
def a_copy_by_series_changes_no_answer_when_damaged_and_goes_with_its_file(s: Swarm, t: str) -> Verdict:
    """P170. Nodes start with empty disks after each harm, so that they must ask the store."""
    columns = "ts TIMESTAMP, sensor INT, v BIGINT"
    do(s, f"CREATE TABLE {t} ({columns}) WITH (time_column = 'ts', series = 'sensor', history = '10 seconds')")
    rows = "SELECT to_timestamp(1790000000 + value / 100), value % 100, value * 7919 % 1009 FROM range(600000)"
    do(s, f"INSERT INTO {t} {rows}")
    rise = f"SELECT sensor, v - lag(v) OVER (PARTITION BY sensor ORDER BY ts) AS rise FROM {t}"
    questions = [f"SELECT sum(v * sensor) AS n FROM {t}", f"SELECT sum(abs(rise)) AS n FROM ({rise})"]

    def copies() -> list[Any]:
        return list(s.cluster.root.glob(f"summaries/{t}/*.series"))

    def is_read() -> bool:
        return bool(re.search("series_copies=[1-9]", str(ask(s, f"EXPLAIN {questions[0]}", summaries=False))))

    def differences(name: str, sensors: int = 100) -> list[Any]:
        v = {x: x * 7919 % 1009 for x in range(600_000) if x % 100 < sensors}
        right = [sum(v[x] * (x % 100) for x in v), sum(abs(v[x] - v[x - 100]) for x in v if x >= 100)]
        replies = [
            (attempt(node, "/v1/sql", sql_body(sql, summaries=False))[1], n)
            for node in s.nodes
            for sql, n in zip(questions, right, strict=True)
        ]
        return [(name, data, n) for data, n in replies if json.loads(data) != [{"n": n}]]

    assert until(lambda: copies() and is_read(), PATIENCE)
    wrong, sound = differences("sound"), {path: path.read_bytes() for path in copies()}
    harms: dict[str, Callable[[bytes], bytes]] = {
        "pages flipped": lambda data: bytes(b ^ (at % 997 == 0 and at < len(data) // 2) for at, b in enumerate(data)),
        "cut short": lambda data: data[: len(data) // 2],
        "emptied": lambda _: b"",
    }
    for name, harm in harms.items():
        for node in s.nodes:
            node.stop(signal.SIGTERM)
            node.wipe()
        for path, data in sound.items():
            path.write_bytes(harm(data))
        s.cluster.start_nodes()
        wrong += differences(name)
    do(s, f"DELETE FROM {t} WHERE sensor >= 90")
    wrong += differences("after the DELETE", sensors=90)
    return [], wrong + ["the old copy stays"] * (not until(lambda: not sound.keys() & copies(), PATIENCE))


@probe_on(nodes=3, spread=["always", "never", "always"])
def a_summary_that_is_damaged_under_a_job_fails_nobody_who_joins_it(s: Swarm, t: str) -> Verdict:
    """P57, P111. The job is posted, its node dies, and the summaries are emptied before any task has read them."""
    do(s, f"CREATE TABLE {t} (ts TIMESTAMP, sensor INT, v INT) WITH (time_column = 'ts', series = 'sensor')")
    for year in range(3):
        ts = f"to_timestamp({1_600_000_000 + year * 60_000_000} + value / 10)"
        do(s, f"INSERT INTO {t} SELECT {ts}, value % 10, value % 97 FROM range(200000)")
    sql = f"SELECT sensor, max(ts) AS seen FROM {t} GROUP BY 1 ORDER BY 1"
    assert until(lambda: re.search("rollup|latest rows", str(ask(s, f"EXPLAIN {sql}"))), PATIENCE)
    right = ask(s, sql, summaries=False)
    with s.rule("drop", "^PUT .*/tasks/", secs=1):
        s.later(attempt, s.nodes[0], "/v1/sql", sql_body(sql, "q"))
        assert until(
            lambda: list(s.cluster.root.glob("jobs/*/job.copy")) and s.cluster.counts().get("drop"), 60
        )
        for node in s.nodes:
            node.stop()
            node.wipe()
    for path in s.cluster.root.glob(f"summaries/{t}/*.parquet"):
        path.write_bytes(b"")
    s.cluster.start_nodes()
    replies = [attempt(node, "/v1/sql", sql_body(sql, "q")) for node in s.nodes[::-1]]
    return [right] * 3, [
        reply.get("error") or [tuple(row.values()) for row in json.loads(data)] for reply, data in replies
    ]
