"""What a Postgres connection keeps from one statement to the next."""

import unittest
from pathlib import Path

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

    def test_one_transaction_cannot_write_under_two(self):
        sql("CREATE TABLE neither (n INT)")
        script = "; ".join(f"SET apiary.query_id = 'id {n}'; INSERT INTO neither VALUES ({n})" for n in (1, 2))
        self.assertRaisesRegex(errors.FeatureNotSupported, "COMMIT before", self.db.execute, script)
        self.assertEqual(values("neither"), [])
        for _ in range(2):
            self.db.execute(script.replace("; SET", "; COMMIT; SET"))
        self.assertEqual(values("neither"), [1, 2])


class Memory(unittest.TestCase):
    def test_questions_about_the_catalog_leave_nothing_behind(self):
        with connect() as db:

            def ask(times):
                for _ in range(times):
                    self.assertEqual(db.execute("SELECT typname FROM pg_type WHERE oid = 23").fetchone(), ("int4",))
                return heap_mib()

            before = ask(5)
            self.assertLess(ask(40) - before, 64)
