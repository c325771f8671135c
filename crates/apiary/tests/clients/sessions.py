"""What a Postgres connection keeps from one statement to the next."""

import socket
import struct
import time
import unittest
from pathlib import Path

import psycopg
from psycopg import errors

from cluster import NODES, sql
from postgres import connect


def values(table):
    return [n for (n,) in sql(f"SELECT n FROM {table} ORDER BY n")]


def heap_mib():
    """Of the node and its query worker."""
    node = Path(f"/proc/{NODES[0]['pid']}")
    workers = [Path(f"/proc/{pid}") for it in node.glob("task/*/children") for pid in it.read_text().split()]
    assert workers
    return sum(int((it / "status").read_text().split("RssAnon:")[1].split()[0]) for it in [node, *workers]) >> 10


class Wire:
    """A client that reads only when it is told to."""

    def __init__(self, test):
        self.socket = test.enterContext(socket.socket())
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        host, port = NODES[0]["postgres"].split(":")
        self.socket.connect((host, int(port)))
        self.replies = test.enterContext(self.socket.makefile("rb"))
        self.send(b"", b"\0\3\0\0user\0me\0\0")
        self.key = dict(self.read_until(b"Z"))[b"K"]

    def send(self, kind, body=b""):
        self.socket.sendall(kind + struct.pack("!i", 4 + len(body)) + body)

    def read_until(self, last):
        messages = []
        while not messages or messages[-1][0] not in last:
            kind, length = struct.unpack("!ci", self.replies.read(5))
            messages.append((kind, self.replies.read(length - 4)))
        return messages

    def cancel(self):
        with socket.create_connection(self.socket.getpeername()) as other:
            other.sendall(struct.pack("!ii", 16, 80877102) + self.key)
            other.recv(1)


class Returning(unittest.TestCase):
    def test_a_cancel_does_not_fail_a_write_that_is_committed(self):
        sql("CREATE TABLE emptied AS SELECT value AS n FROM range(1000)")
        wire = Wire(self)
        # As text these rows are more than the sockets hold.
        wire.send(b"Q", b"DELETE FROM emptied RETURNING CAST(repeat('x', 4000) AS BYTEA)\0")
        wire.read_until(b"DE")
        wire.cancel()
        time.sleep(0.2)
        self.assertEqual(wire.read_until(b"Z")[-2], (b"C", b"DELETE 1000\0"))

    def test_rows_that_cannot_be_sent_do_not_hide_the_commit(self):
        sql("CREATE TABLE remote (n BIGINT)")
        with connect() as db, self.assertRaisesRegex(errors.StatementCompletionUnknown, "was committed"):
            db.execute("INSERT INTO remote VALUES (9e18) RETURNING to_timestamp_micros(n)", binary=True)
        self.assertEqual(values("remote"), [9 * 10**18])


class Settings(unittest.TestCase):
    def test_one_means_the_same_on_connecting_as_by_set(self):
        for name, taken, refused in [
            ("default_transaction_isolation", ["read committed"], ["serializable", "repeatable read"]),
            ("TimeZone", ["Europe/Madrid"], ["Europe/Madird"]),
            ("search_path", ['"$user", public', "mine,public"], ["staging"]),
            ("statement_timeout", ["5 min"], ["soon"]),
            ("standard_conforming_strings", ["on"], ["off"]),
            ("row_security", ["off"], []),
            ("DateStyle", ["ISO,MDY"], ["German"]),
            ("apiary.query_id", ["shed 3"], ["x" * 300]),
            ("default_transaction_readonly", [], ["on"]),
        ]:

            def on_connecting(value, name=name):
                with connect(options=f"-c {name}=" + value.replace(" ", "\\ ")) as db:
                    return db.execute(f"SHOW {name}").fetchone()

            def by_set(value, name=name):
                with connect() as db:
                    db.execute(f"SET {name} = '{value}'")
                    return db.execute(f"SHOW {name}").fetchone()

            with self.subTest(name):
                self.assertEqual(list(map(on_connecting, taken)), list(map(by_set, taken)))
                for value in refused:
                    self.assertRaises(psycopg.Error, by_set, value)
                    self.assertRaisesRegex(psycopg.OperationalError, name, on_connecting, value)


class Ids(unittest.TestCase):
    def setUp(self):
        self.db = self.enterContext(connect(prepare_threshold=None))

    def test_a_write_keeps_the_id_under_which_it_was_made(self):
        sql("CREATE TABLE once (n INT)")
        scripts = [
            "{set}; {insert}; RESET apiary.query_id",
            "{set}; {insert}; RESET ALL",
            "{set}; {insert}; DISCARD ALL",
            "{set}; {insert}; SET apiary.query_id = ''",
            "{set}; {insert}; SELECT set_config('apiary.query_id', 'the next', false)",
            "BEGIN; {set}; {insert}; RESET apiary.query_id; COMMIT",
            "BEGIN; {insert}; {set}; COMMIT",
            "BEGIN; SET apiary.query_id = 'undone'; SAVEPOINT s; {insert}; ROLLBACK TO s; {set}; {insert}; COMMIT",
        ]
        for n, script in enumerate(scripts):
            parts = {"set": f"SET apiary.query_id = 'script {n}'", "insert": f"INSERT INTO once VALUES ({n})"}
            for message in (script, "RESET ALL", script, "{set}", "{insert}", "RESET ALL"):
                self.db.execute(message.format(**parts))
        self.assertEqual(values("once"), list(range(len(scripts))))

    def test_a_copy_and_a_pipeline_keep_theirs(self):
        sql("CREATE TABLE many (n INT)")
        for _ in range(2):
            with self.db.transaction():
                self.db.execute("SET apiary.query_id = 'many'")
                with self.db.cursor().copy("COPY many FROM STDIN") as copy:
                    copy.write_row([1])
                self.db.cursor().executemany("INSERT INTO many VALUES (%s)", [[2], [3]])
                self.db.execute("RESET apiary.query_id")
        self.assertEqual(values("many"), [1, 2, 3])

    def test_an_id_is_for_the_writes_that_follow(self):
        sql("CREATE TABLE twice (n INT)")
        self.db.execute("INSERT INTO twice VALUES (1); SET apiary.query_id = 'second'")
        self.db.execute("INSERT INTO twice VALUES (1)")
        self.assertEqual(values("twice"), [1, 1])

    def test_an_id_that_is_set_just_before_a_commit_ends_there(self):
        sql("CREATE TABLE counter AS SELECT 0 AS n")
        for name in "abcc":
            self.db.execute(f"BEGIN; UPDATE counter SET n = n + 1; SET apiary.query_id = '{name}'; COMMIT")
        self.assertEqual(values("counter"), [3])

    def test_one_transaction_cannot_write_under_two(self):
        sql("CREATE TABLE neither (n INT)")
        script = "; ".join(f"SET apiary.query_id = 'id {n}'; INSERT INTO neither VALUES ({n})" for n in (1, 2))
        self.assertRaisesRegex(errors.FeatureNotSupported, "COMMIT before", self.db.execute, script)
        self.assertEqual(values("neither"), [])
        for _ in range(2):
            self.db.execute(script.replace("; SET", "; COMMIT; SET"))
        self.assertEqual(values("neither"), [1, 2])

    def test_a_time_with_an_offset_is_resent_after_a_rename(self):
        sql("CREATE TABLE renamed (ts TIMESTAMP, v INT)")

        def send():
            with connect() as db:
                db.execute("SET apiary.query_id = 'renamed'")
                try:
                    db.execute("INSERT INTO renamed (ts, v) VALUES (%s, 1)", ["2026-07-01 14:00:00+02"])
                except errors.ObjectNotInPrerequisiteState as refusal:
                    return str(refusal)
            return "applied"

        first = send()
        sql("ALTER TABLE renamed RENAME COLUMN v TO n")
        self.assertEqual((first, send(), values("renamed")), ("applied", "applied", [1]))
        sql("ALTER TABLE renamed RENAME COLUMN n TO v, ALTER COLUMN ts TYPE TIMESTAMPTZ")
        self.assertEqual((send(), sql("SELECT extract(hour FROM ts) FROM renamed")), ("applied", [(14,)]))


class Memory(unittest.TestCase):
    def test_questions_about_the_catalog_leave_nothing_behind(self):
        with connect() as db:

            def ask(times):
                for _ in range(times):
                    self.assertEqual(db.execute("SELECT typname FROM pg_type WHERE oid = 23").fetchone(), ("int4",))
                return heap_mib()

            before = ask(5)
            self.assertLess(ask(40) - before, 64)

    def test_savepoints_of_one_name_do_not_add_up(self):
        with connect(autocommit=False, prepare_threshold=None) as db:

            def set_thousands(count):
                for _ in range(count):
                    db.execute(f"SAVEPOINT {'s' * 250};" * 1000)
                return heap_mib()

            before = set_thousands(5)
            self.assertLess(set_thousands(150) - before, 32)
