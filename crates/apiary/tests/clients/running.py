"""Seeing and stopping statements, and the limits of tokens. Each is sent to the first node, and sought from the second."""

import json
import time
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import contextmanager
from typing import Any

import psycopg
from psycopg import errors

from cluster import ENDLESS, NODES, URLS, call, eventually, token

Row = dict[str, Any]

ADMIN = token("create", "ops", "--scope", "admin")
ANNA, BEN = token("create", "anna"), token("create", "ben")
HASTY = token("create", "hasty", "--scope", "admin", "--max-time", "1500ms")
FRUGAL = token("create", "frugal", "--scope", "admin", "--max-bytes", "200kB")
FORGOTTEN_CONDITION = "SELECT count(*) FROM t a, t b, t c WHERE a.x * b.x < c.x - a.n"
ROWS = 120_000


def http(secret: str, path: str, body: Row | None = None, method: str | None = None, node: int = 1) -> tuple[int, Any]:
    data = json.dumps(body).encode() if body else None
    status, text = call(f"{URLS[node]}/v1/{path}", data, method, {"Authorization": f"Bearer {secret}"})
    return status, json.loads(text or "null")


def ask(secret: str, sql: str, node: int = 1) -> list[Row]:
    status, rows = http(secret, "sql", {"sql": sql}, node=node)
    assert status == 200, rows
    return rows


def listed(secret: str = ADMIN) -> list[Row]:
    return ask(secret, "SELECT * FROM system.queries")


@contextmanager
def log_in(secret: str, node: int = 0) -> Iterator[psycopg.Connection]:
    with psycopg.connect(f"postgresql://me@{NODES[node]['postgres']}/apiary", password=secret, autocommit=True) as link:
        try:
            yield link
        finally:
            link.cancel()


def running_queries(node: int) -> float:
    text = call(f"{URLS[node]}/metrics", headers={"Authorization": f"Bearer {ADMIN}"})[1].decode()
    return sum(float(it.split()[-1]) for it in text.splitlines() if it.startswith("apiary_queries_running"))


def setUpModule() -> None:
    for url in URLS:
        eventually(lambda url=url: call(f"{url}/v1/access")[0] == 401)
    ask(ADMIN, "CREATE TABLE t (n BIGINT, x DOUBLE)")
    for part in range(4):
        ask(ADMIN, f"INSERT INTO t SELECT value * 4 + {part}, random() FROM range({ROWS // 4})")


class Running(unittest.TestCase):
    def begin(self, work: Callable[..., Any], *arguments: Any) -> Future:
        pool = ThreadPoolExecutor(1)
        self.addCleanup(pool.shutdown, wait=False)
        return pool.submit(work, *arguments)

    def tearDown(self) -> None:
        for row in listed():
            self.addCleanup(http, ADMIN, f"queries/{row['id']}", method="DELETE")
        eventually(lambda: not listed())
        eventually(lambda: not any(running_queries(node) for node in range(len(URLS))))

    def test_an_admin_finds_a_runaway_join_from_postgres_and_stops_it_everywhere(self) -> None:
        with log_in(ANNA) as anna, log_in(ADMIN, 1) as admin, log_in(BEN, 1) as ben:
            runaway = self.begin(anna.execute, f"{FORGOTTEN_CONDITION} AND '{ANNA}' > ''")
            [row] = eventually(lambda: [it for it in listed() if it["read_bytes"] and it["progress"] is not None])
            text = f"{FORGOTTEN_CONDITION} AND 'apiary_...' > ''"
            self.assertEqual((row["token"], row["query"], row["door"]), ("anna", text, "postgres"))
            self.assertGreaterEqual(row["seconds"], 2)
            self.assertTrue(running_queries(0))

            activity, pid = "SELECT pid, usename, query FROM pg_stat_activity", anna.info.backend_pid
            self.assertEqual(admin.execute(activity).fetchall(), [(pid, "anna", text)])
            self.assertEqual(ben.execute(activity).fetchall(), [(pid, "anna", "<insufficient privilege>")])
            self.assertRaises(errors.InsufficientPrivilege, ben.execute, "SELECT pg_cancel_backend(%s)", [pid])
            self.assertEqual(admin.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall(), [(True,)])
            self.assertIsInstance(runaway.exception(), errors.QueryCanceled)
            self.assertEqual(admin.execute("SELECT pg_cancel_backend(%s)", [pid]).fetchall(), [(False,)])
            self.assertEqual(anna.execute("SELECT pg_backend_pid()").fetchall(), [(pid,)])

    def test_only_its_own_token_or_an_admin_sees_the_text_and_may_cancel(self) -> None:
        for query_id in (None, "monday"):
            sent = self.begin(http, ANNA, "sql", {"sql": FORGOTTEN_CONDITION, "query_id": query_id}, None, 0)
            [own] = eventually(lambda: listed(ANNA))
            [other] = listed(BEN)
            self.assertEqual((own["query"], own["query_id"]), (FORGOTTEN_CONDITION, query_id))
            self.assertEqual((other["id"], other["query"], other["query_id"]), (own["id"], None, None))
            self.assertEqual([it["query"] for it in http(BEN, "running")[1]["queries"]], [None])
            for path in (f"queries/{it}" for it in (own["id"], query_id) if it):
                self.assertEqual(http(BEN, path)[1]["statement"], "")
                self.assertEqual(http(BEN, path, method="DELETE")[0], 403)
            self.assertEqual(http(ANNA, f"queries/{own['id']}", method="DELETE")[1]["state"], "cancelled")
            self.assertEqual(sent.result()[1]["error"]["code"], "cancelled")
            self.assertEqual(listed(), [])

    def test_sending_the_id_of_another_token_gives_no_right_to_cancel_its_statement(self) -> None:
        body = {"sql": FORGOTTEN_CONDITION, "query_id": "tuesday"}
        annas = self.begin(http, ANNA, "sql", body, None, 0)
        [row] = eventually(listed)
        bens = self.begin(http, BEN, "sql", body)
        eventually(lambda: len(listed()) == 2)
        self.assertEqual(http(BEN, "queries/tuesday", method="DELETE")[1]["state"], "cancelled")
        self.assertEqual(bens.result()[1]["error"]["code"], "cancelled")
        self.assertRaises(TimeoutError, annas.result, 3)
        self.assertEqual(http(ANNA, f"queries/{row['id']}", method="DELETE")[1]["state"], "cancelled")

    def test_a_statement_that_is_not_listed_is_no_other_tokens_to_read_or_cancel(self) -> None:
        sent = self.begin(http, ANNA, "sql", {"sql": FORGOTTEN_CONDITION, "query_id": "young"}, None, 0)
        while (answer := http(BEN, "queries/young"))[0] == 404:
            time.sleep(0.02)
        self.assertEqual((answer[1]["statement"], http(BEN, "queries/young", method="DELETE")[0]), ("", 403))
        self.assertEqual(http(ANNA, "queries/young", method="DELETE")[1]["state"], "cancelled")
        self.assertEqual(sent.result()[1]["error"]["code"], "cancelled")
        failing = "SELECT CAST('secret' || n AS INT) FROM t"
        self.assertEqual(http(ANNA, "sql", {"sql": failing, "query_id": "over"})[0], 400)
        for query_id, text in ("young", FORGOTTEN_CONDITION), ("over", failing):
            for secret, shown in (BEN, ""), (ANNA, text), (ADMIN, text):
                self.assertEqual(http(secret, f"queries/{query_id}")[1]["statement"], shown)
        self.assertNotIn("secret", str(http(BEN, "queries/over")))

    def test_using_the_id_of_an_unlisted_statement_gives_no_right_to_cancel_it(self) -> None:
        carl, dora = (token("create", name, "--scope", "write") for name in ("carl", "dora"))
        for secret in carl, dora:
            eventually(lambda secret=secret: all(http(secret, "access", node=it)[0] == 200 for it in (0, 1)))
        for query_id, sql in ("read", ENDLESS), ("write", f"INSERT INTO t SELECT ({ENDLESS}), 0"):
            sent = self.begin(http, carl, "sql", {"sql": sql, "query_id": query_id}, None, 0)
            while http(dora, f"queries/{query_id}")[0] == 404:
                time.sleep(0.02)
            doras = self.begin(http, dora, "sql", {"sql": sql, "query_id": query_id})
            while not doras.done():
                http(dora, f"queries/{query_id}", method="DELETE")
            self.assertRaises(TimeoutError, sent.result, 3)
            [row] = listed()
            self.assertEqual(http(carl, f"queries/{row['id']}", method="DELETE")[1]["state"], "cancelled")
            self.assertEqual(sent.result()[1]["error"]["code"], "cancelled")

    def test_just_the_rows_of_the_answer_are_cancelled(self) -> None:
        with log_in(ANNA) as anna, log_in(BEN) as ben, log_in(ADMIN, 1) as admin:
            annas = self.begin(anna.execute, ENDLESS)
            bens = self.begin(ben.execute, f"SELECT version(), ({ENDLESS})")
            eventually(lambda: len(listed()) == 2)
            hidden = "SELECT 1 FROM pg_stat_activity WHERE pg_cancel_backend(pid)"
            self.assertRaisesRegex(errors.FeatureNotSupported, "whole column", admin.execute, hidden)
            first = "SELECT usename, pg_cancel_backend(pid) FROM pg_stat_activity ORDER BY usename LIMIT 1"
            for name, sent, left in [("anna", annas, ["ben"]), ("ben", bens, [])]:
                self.assertEqual(admin.execute(first).fetchall(), [(name, True)])
                self.assertIsInstance(sent.exception(), errors.QueryCanceled)
                self.assertEqual([it["token"] for it in listed()], left)

    def test_a_cancelled_write_applies_nothing_and_says_so(self) -> None:
        with log_in(ADMIN) as writer:
            sent = self.begin(
                writer.execute, "INSERT INTO t SELECT value, 0 FROM range(1e15::bigint) WHERE value % 1000000007 = 0"
            )
            [row] = eventually(listed)
            self.assertEqual(http(ADMIN, f"queries/{row['id']}", method="DELETE")[1]["state"], "cancelled")
            self.assertIsInstance(sent.exception(), errors.QueryCanceled)
        self.assertEqual(ask(ADMIN, "SELECT count(*) AS n FROM t"), [{"n": ROWS}])

    def test_an_idle_cursor_and_a_copy_can_be_stopped(self) -> None:
        with log_in(ANNA) as anna, log_in(ADMIN) as writer:
            anna.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM range(1000000000000)")
            with self.assertRaises(errors.QueryCanceled), writer.cursor().copy("COPY t FROM STDIN") as copy:
                copy.write_row((1, 1))
                for row in eventually(lambda: len(rows := listed()) == 2 and rows):
                    self.assertEqual(http(ADMIN, f"queries/{row['id']}", method="DELETE")[0], 200)
            self.assertRaises(errors.QueryCanceled, anna.execute, "FETCH 1000000 FROM c")
            anna.execute("ROLLBACK")
        self.assertEqual(ask(ADMIN, "SELECT count(*) AS n FROM t"), [{"n": ROWS}])

    def test_a_statement_that_passes_a_limit_of_its_token_fails_and_applies_nothing(self) -> None:
        self.assertRegex(token("list"), r"hasty .* 1s 500ms")
        before = ask(ADMIN, "SELECT count(*), sum(n), max(x) FROM t")
        for secret, why, sql in [
            (HASTY, "run for longer than", FORGOTTEN_CONDITION),
            (HASTY, "run for longer than", f"INSERT INTO t SELECT ({FORGOTTEN_CONDITION}), 0"),
            (FRUGAL, "195.3 KB that its token allows", "SELECT sum(x * n) FROM t"),
            (FRUGAL, "195.3 KB that its token allows", "INSERT INTO t SELECT n, x FROM t WHERE x * n > 7"),
            (FRUGAL, "195.3 KB that its token allows", "DELETE FROM t WHERE x < 0.5"),
            (FRUGAL, "195.3 KB that its token allows", "UPDATE t SET x = 2 WHERE x < 0.5"),
            (FRUGAL, "195.3 KB that its token allows", "ALTER TABLE t RENAME COLUMN x TO y"),
            (FRUGAL, "195.3 KB that its token allows", "CREATE TABLE u AS SELECT * FROM t"),
        ]:
            for query_id in (None, str(time.monotonic())):
                status, body = http(secret, "sql", {"sql": sql, "query_id": query_id})
                self.assertEqual(status, 422, (sql, body))
                self.assertEqual(body["error"]["code"], "over_limit")
                self.assertIn(why, body["error"]["message"])
            with log_in(secret) as link:
                self.assertRaisesRegex(errors.ProgramLimitExceeded, why, link.execute, sql)
        for secret in (HASTY, FRUGAL):
            self.assertEqual(ask(secret, "SELECT 1 AS n"), [{"n": 1}])
        self.assertEqual(ask(ADMIN, "SELECT count(*), sum(n), max(x) FROM t"), before)
        self.assertEqual([it["name"] for it in http(ADMIN, "tables")[1]["tables"]], ["t"])
