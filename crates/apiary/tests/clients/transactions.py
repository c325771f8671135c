"""Transactions, as psql and the drivers use them. A table begins as 1, 2, 3 unless a test says otherwise."""

import asyncio
import subprocess
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor

import asyncpg
import pandas as pd
import psycopg
import psycopg2
import sqlalchemy
from psycopg import errors

from cluster import CLUSTER, eventually, sql
from postgres import PSQLS, address, connect


def values(table="t"):
    return [x for (x,) in sql(f"SELECT x FROM {table} ORDER BY x")]


def tables():
    return [name for (name,) in sql("SELECT table_name FROM information_schema.tables WHERE table_schema = 'public'")]


def version(table="t"):
    return sql(f"DESCRIBE HISTORY {table}")[0][0]


def engine(driver):
    return sqlalchemy.create_engine(address().replace("postgresql", f"postgresql+{driver}"))


class Case(unittest.TestCase):
    def setUp(self):
        for table in tables():
            sql(f'DROP TABLE "{table}"')
        sql("CREATE TABLE t (x INT NOT NULL)")
        sql("INSERT INTO t VALUES (1), (2), (3)")


class Held(Case):
    def test_keys_hold_in_a_transaction_and_raise_the_errors_of_postgres(self):
        upsert = "INSERT INTO k VALUES (%s, %s) ON CONFLICT (id) DO UPDATE SET v = k.v + excluded.v"
        with psycopg.connect(address()) as db:
            db.execute("CREATE TABLE k (id INT, v INT)")
            db.execute("ALTER TABLE k ADD PRIMARY KEY (id)")
            db.cursor().executemany(upsert, [(1, 1), (2, 5), (1, 2)])
            db.commit()
            db.execute(upsert, (2, 10))
            db.commit()
            for error, statement in [
                (errors.UniqueViolation, "INSERT INTO k VALUES (1, 0)"),
                (errors.UniqueViolation, "UPDATE k SET id = 1 WHERE id = 2"),
                (errors.CardinalityViolation, "INSERT INTO k VALUES (1, 0), (1, 0) ON CONFLICT (id) DO UPDATE SET v = 0"),
                (errors.InvalidColumnReference, "INSERT INTO k VALUES (1, 0) ON CONFLICT (v) DO NOTHING"),
            ]:
                self.assertRaises(error, db.execute, statement)
                db.rollback()
        self.assertEqual(sql("SELECT * FROM k ORDER BY id"), [(1, 3), (2, 15)])

        async def with_untyped_parameters():
            db = await asyncpg.connect(address())
            await db.execute("INSERT INTO k VALUES ($1, 0) ON CONFLICT (id) DO UPDATE SET v = $2 WHERE k.v < $3", 1, 7, 9)
            await db.close()

        asyncio.run(with_untyped_parameters())
        self.assertEqual(sql("SELECT v FROM k WHERE id = 1"), [(7,)])

    def test_racing_upserts_need_no_retry(self):
        def client(number):
            with connect(number % 2, autocommit=False) as db:
                for turn in range(1, 6):
                    db.execute("INSERT INTO k VALUES (0, %s) ON CONFLICT (id) DO UPDATE SET v = k.v + excluded.v", [1])
                    db.execute("INSERT INTO k VALUES (%s, 1) ON CONFLICT (id) DO UPDATE SET v = 1", [turn])
                    db.commit()

        sql("CREATE TABLE k (id INT PRIMARY KEY, v INT)")
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(client, range(4)))
        self.assertEqual(sql("SELECT * FROM k ORDER BY id"), [(0, 20), *((turn, 1) for turn in range(1, 6))])

    def test_now_stands_still_until_a_transaction_ends(self):
        sql("CREATE TABLE seen (ts TIMESTAMPTZ)")
        with connect() as db:
            with db.transaction():
                began = db.execute("SELECT now()").fetchone()
                with db.transaction(force_rollback=True):
                    db.execute("DELETE FROM t")
                self.assertEqual(db.execute("INSERT INTO seen VALUES (now()) RETURNING current_timestamp").fetchone(), began)
                self.assertEqual(db.execute("DELETE FROM seen WHERE ts <> now()").rowcount, 0)
                self.assertEqual(db.execute("UPDATE seen SET ts = NULL WHERE ts <> localtimestamp").rowcount, 0)
                self.assertEqual(db.execute("SELECT now() FROM pg_catalog.pg_class LIMIT 1").fetchone(), began)
            db.execute("INSERT INTO seen VALUES (now()); DELETE FROM seen WHERE ts <> now()")
            [later] = db.execute("SELECT ts FROM seen").fetchall()
            self.assertNotEqual(later, began)

    def test_what_is_never_committed_is_discarded(self):
        subprocess.run([PSQLS[0], "-X", address()], input="BEGIN;\nDELETE FROM t;\n\\q\n", text=True, check=True)
        db = psycopg2.connect(address())
        db.cursor().execute("DROP TABLE t")
        db.close()
        with connect() as db:
            with db.transaction(force_rollback=True):
                self.assertEqual(db.execute("DELETE FROM t").rowcount, 3)
            with self.assertRaises(errors.NotNullViolation), db.transaction():
                db.execute("UPDATE t SET x = 0")
                db.execute("INSERT INTO t VALUES (NULL)")
            db.execute("BEGIN; INSERT INTO t VALUES (4); CREATE TABLE u (x INT)")
            self.assertRaises(errors.UndefinedColumn, db.execute, "SELECT y FROM t")
            self.assertEqual(db.execute("COMMIT").statusmessage, "ROLLBACK")
        self.assertEqual((values(), tables()), ([1, 2, 3], ["t"]))

    def test_a_message_is_parsed_whole_and_is_one_transaction(self):
        with connect() as db:
            for message, error in [
                ("DELETE FROM t; WHERE x = 1", errors.SyntaxError),
                ("DELETE FROM t; COMMIT; SELECT 1 +", errors.SyntaxError),
                ("BEGIN; DELETE FROM t; COMMIT; SELECT 1 FROM pg_class WHERE", errors.SyntaxError),
                ("DELETE FROM t; SELECT 1 / count(*) FROM t", errors.DivisionByZero),
                ("DROP TABLE t; INSERT INTO t VALUES (1)", errors.UndefinedTable),
            ]:
                self.assertRaises(error, db.execute, message)
                self.assertEqual(values(), [1, 2, 3], message)
            db.execute("DELETE FROM t; ROLLBACK; INSERT INTO t VALUES (4); SELECT 1")
            message = "INSERT INTO t VALUES (5); COMMIT; INSERT INTO t VALUES (6); SELECT 1 / 0"
            self.assertRaises(errors.DivisionByZero, db.execute, message)
            db.execute("INSERT INTO t VALUES (7); BEGIN; INSERT INTO t VALUES (8)")
            db.execute("ROLLBACK")
        self.assertEqual(values(), [1, 2, 3, 4, 5])

    def test_its_own_reads_see_its_writes_and_others_see_them_together(self):
        with connect(autocommit=False) as db:
            db.execute("INSERT INTO t VALUES (4)")
            db.execute("DELETE FROM t WHERE x = 1")
            self.assertEqual(db.execute("UPDATE t SET x = x * %s WHERE x > %s", [10, 2]).statusmessage, "UPDATE 2")
            db.execute("INSERT INTO t SELECT sum(x) FROM t")
            sql("INSERT INTO t VALUES (5)")
            self.assertEqual(db.execute("SELECT x FROM t ORDER BY x").fetchall(), [(2,), (5,), (30,), (40,), (72,)])
            self.assertEqual(values(), [1, 2, 3, 5])
        self.assertEqual(values(), [2, 5, 30, 40, 72])
        totals = {sql(f"SELECT sum(x) FROM t VERSION AS OF {version() - back}")[0][0] for back in range(3)}
        self.assertLessEqual(totals, {6, 11, 149})

    def test_executemany_that_is_mended_and_run_again_counts_once(self):
        async def by_asyncpg(rows):
            db = await asyncpg.connect(address())
            try:
                await db.executemany("INSERT INTO t VALUES ($1)", rows)
                await db.execute("UPDATE t SET x = $1 WHERE x = $2", 0, 1)
            finally:
                await db.close()

        def by_psycopg(rows):
            with connect() as db:
                db.cursor().executemany("INSERT INTO t VALUES (%s)", rows)

        by = [by_psycopg, lambda rows: asyncio.run(by_asyncpg(rows))]
        for insert, first in zip(by, (4, 7), strict=True):
            with self.assertRaises((errors.NotNullViolation, asyncpg.NotNullViolationError)):
                insert([(first,), (first + 1,), (None,)])
            insert([(first,), (first + 1,), (first + 2,)])
        self.assertEqual(values(), [0, *range(2, 10)])

    def test_savepoints_undo_what_came_after_them(self):
        with connect() as db, db.transaction():
            with db.transaction(force_rollback=True):
                db.execute("DROP TABLE t")
            db.execute("INSERT INTO t VALUES (4)")
            with self.assertRaises(errors.NotNullViolation), db.transaction():
                db.execute("DELETE FROM t WHERE x IN (1, 4)")
                db.execute("INSERT INTO t VALUES (NULL)")
            with db.transaction():
                db.execute("INSERT INTO t VALUES (5)")
            db.execute("SAVEPOINT a; UPDATE t SET x = 0; ROLLBACK TO a; DELETE FROM t; ROLLBACK TO a")
            # As JDBC does with autosave=always.
            for _ in range(100):
                db.execute("SAVEPOINT auto")
            db.execute("DELETE FROM t; ROLLBACK TO auto; DELETE FROM t; ROLLBACK TO a")
        self.assertEqual(values(), [1, 2, 3, 4, 5])

    def test_pandas_replaces_a_table_or_leaves_it(self):
        for driver in ("psycopg", "psycopg2"):
            before, bad = values(), pd.DataFrame({"x": ["4", "wet"]})
            with self.assertRaisesRegex(Exception, "wet"):
                bad.to_sql("t", engine(driver), if_exists="replace", index=False, dtype={"x": sqlalchemy.Integer})
            self.assertEqual(values(), before)
            frame = pd.DataFrame({"x": range(5000), "note": [driver * 3] * 5000})
            frame.to_sql("t", engine(driver), if_exists="replace", index=False, chunksize=1000, method="multi")
            self.assertEqual(values(), list(range(5000)))
            # No version is without the table, or has it empty.
            created = next(row[0] for row in sql("DESCRIBE HISTORY t") if "CREATE TABLE" in row)
            self.assertEqual(sql(f"SELECT count(*) FROM t VERSION AS OF {created}"), [(5000,)])
            self.assertEqual(sql(f"SELECT count(*) FROM t VERSION AS OF {created - 1}"), [(len(before),)])
        check = subprocess.run([CLUSTER["program"], "check"], check=False, capture_output=True, text=True)
        self.assertEqual(check.returncode, 0, check.stdout + check.stderr)

    def test_the_catalog_shows_a_transaction_its_own_tables(self):
        with engine("psycopg").connect() as db:
            db.exec_driver_sql("DROP TABLE t")
            db.exec_driver_sql("CREATE TABLE u (x INT)")
            db.exec_driver_sql("ALTER TABLE u ADD COLUMN y DOUBLE")
            catalog = sqlalchemy.inspect(db)
            self.assertEqual(catalog.get_table_names(), ["u"])
            self.assertEqual([column["name"] for column in catalog.get_columns("u")], ["x", "y"])
            self.assertEqual([row.table_name for row in db.exec_driver_sql("SHOW TABLES")], ["u"])
            self.assertEqual(tables(), ["t"])
            db.commit()
        self.assertEqual(tables(), ["u"])

    def test_a_conflict_in_one_table_is_found_before_any_is_committed(self):
        sql("CREATE TABLE archive (x INT)")
        with connect(autocommit=False) as db:
            db.execute("INSERT INTO archive SELECT * FROM t")
            db.execute("DELETE FROM t")
            sql("UPDATE t SET x = 4 WHERE x = 3")
            self.assertRaises(errors.SerializationFailure, db.commit)
            self.assertEqual((values(), values("archive")), ([1, 2, 4], []))
            db.execute("INSERT INTO archive SELECT * FROM t")
            db.execute("DELETE FROM t")
        self.assertEqual((values(), values("archive")), ([], [1, 2, 4]))

    def test_a_transaction_or_a_statement_with_an_id_is_applied_once(self):
        for node in (0, 1):
            with connect(node) as db:
                db.execute("SET apiary.query_id = 'alone'")
                self.assertEqual(db.execute("UPDATE t SET x = x + 10 WHERE x > 1").rowcount, 2)
                self.assertEqual(db.execute("SHOW apiary.query_id").fetchone(), ("alone",))
                self.assertRaisesRegex(psycopg.Error, "already used", db.execute, "DELETE FROM t")
                db.execute("RESET apiary.query_id")
                with db.transaction():
                    db.execute("SET LOCAL apiary.query_id = 'together'")
                    db.execute("CREATE TABLE u (x INT)")
                    db.execute("INSERT INTO u VALUES (%s)", [1])
                    db.execute("INSERT INTO t VALUES (4)")
                db.execute("INSERT INTO u VALUES (2)")
        self.assertEqual((values(), values("u")), ([1, 4, 12, 13], [1, 2, 2]))

        with connect(autocommit=False) as db:
            db.execute("SET apiary.query_id = 'together'")
            db.execute("INSERT INTO u VALUES (3)")
            self.assertRaisesRegex(psycopg.Error, "already used", db.commit)
            # This fails, but is passed over as if it were a second attempt. Its id cannot then be changed.
            db.execute("CREATE TABLE u (x INT)")
            db.execute("INSERT INTO t VALUES (5)")
            db.execute("SET apiary.query_id = 'another'")
            self.assertRaisesRegex(psycopg.Error, "has one apiary.query_id", db.commit)
        self.assertEqual((values(), values("u")), ([1, 4, 12, 13], [1, 2, 2]))


class Live(Case):
    def test_ingest_and_compaction_do_not_fail_a_commit(self):
        sql("CREATE TABLE r (ts TIMESTAMP, s INT, v DOUBLE) WITH (time_column = 'ts', series = 's')")
        sql("INSERT INTO r SELECT to_timestamp(value), value % 10, 1 FROM range(100000)")
        done, batches = threading.Event(), []

        def ingest():
            while not done.is_set():
                batches.append(sql(f"INSERT INTO r SELECT to_timestamp({len(batches)}), value, 1 FROM range(10)"))

        def merges():
            return [row[0] for row in sql("DESCRIBE HISTORY r") if "OPTIMIZE" in row]

        writer = threading.Thread(target=ingest)
        writer.start()
        try:
            with connect(1, autocommit=False) as db:
                deleted = db.execute("DELETE FROM r WHERE s = 0").rowcount
                moved = db.execute("UPDATE r SET s = 20, ts = ts + INTERVAL '1 year', v = 2 WHERE s = 1").rowcount
                held_at = version("r")
                eventually(lambda: max(merges(), default=0) > held_at)
                self.assertEqual(db.execute("SELECT count(*) FROM r WHERE s = 20").fetchone(), (moved,))
                held_at = version("r")
                eventually(lambda: max(merges()) > held_at)
        finally:
            done.set()
            writer.join()
        each = 10000 + len(batches)
        expected = [(1970, 0, each - deleted), (1970, 1, each - moved), (1970, 2, each), (1971, 20, 2 * moved)]
        totals = "SELECT date_part('year', date_trunc('day', ts)), s, sum(v) FROM r WHERE s IN (0, 1, 2, 20)"
        self.assertEqual(sql(f"{totals} GROUP BY 1, 2 ORDER BY 2"), expected)

    def test_a_large_insert_is_held_in_files_and_read_by_the_swarm(self):
        with connect(autocommit=False) as db:
            db.execute("CREATE TABLE big (x BIGINT)")
            db.execute("INSERT INTO big SELECT value FROM range(200000)")
            db.execute("INSERT INTO big SELECT x + 200000 FROM big")
            db.execute("INSERT INTO big SELECT x + 400000 FROM big")
            self.assertEqual(db.execute("SELECT count(DISTINCT x) FROM big").fetchone(), (800000,))
        self.assertEqual(sql("SELECT count(*), max(x) FROM big"), [(800000, 799999)])
