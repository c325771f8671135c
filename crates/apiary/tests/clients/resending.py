"""Transactions that are sent again under their ids, after they have been committed."""

import asyncio
import unittest
from datetime import UTC, date, datetime
from decimal import Decimal
from traceback import format_exception

import asyncpg
from psycopg import errors

from cluster import sql
from postgres import address, connect
from transactions import Case, values


def begin(node, query_id):
    db = connect(node, autocommit=False)
    db.execute(f"SET LOCAL apiary.query_id = '{query_id}'")
    return db


async def send_batch(db, query_id, statement, *values):
    async with db.transaction():
        await db.execute(f"SET LOCAL apiary.query_id = '{query_id}'")
        return [dict(row) for row in await db.fetch(statement, *values)]


def send_batches(statement, *batches):
    """Sends each id with its values, all on one new connection. Returns the rows of each."""

    async def send():
        db = await asyncpg.connect(address())
        try:
            return [await send_batch(db, query_id, statement, *values) for query_id, *values in batches]
        finally:
            db.terminate()

    return asyncio.run(send())


class Resending(Case):
    def test_a_program_is_told_what_it_was_told_the_first_time(self):
        sql("CREATE TABLE k (id INT PRIMARY KEY, v INT)")
        sql("INSERT INTO k VALUES (1, 0)")
        for node in (0, 1):
            with begin(node, "branches") as db:
                with self.assertRaises(errors.UniqueViolation), db.transaction():
                    db.execute("INSERT INTO k VALUES (1, 0)")
                self.assertEqual(db.execute("DELETE FROM t WHERE x > 1 RETURNING x * 0").fetchall(), [(0,), (0,)])
                self.assertEqual(db.execute("UPDATE k SET v = 5 WHERE id = 2").rowcount, 0)
                self.assertEqual(db.execute("INSERT INTO k VALUES (2, 5)").rowcount, 1)
                db.execute("INSERT INTO t VALUES (4)")
                self.assertEqual(db.execute("SELECT sum(x) FROM t").fetchone(), (5,))
        self.assertEqual((values(), sql("SELECT * FROM k ORDER BY id")), ([1, 4], [(1, 0), (2, 5)]))

    def test_a_resend_neither_sees_nor_brings_back_a_row_that_has_been_removed_since(self):
        [(before,)] = sql("SELECT max(version) FROM t$history")
        for removal in ("DELETE FROM t WHERE x = 4", f"RESTORE TABLE t TO VERSION {before}"):
            for node, rows in [(0, 1), (1, 0)]:
                with begin(node, removal[:6]) as db:
                    self.assertEqual(db.execute("INSERT INTO t VALUES (4)").rowcount, 1)
                    self.assertEqual(db.execute("SELECT count(*) FROM t WHERE x = 4").fetchone(), (rows,))
                self.assertEqual(values().count(4), rows)
                sql(removal)

    def test_an_attempt_that_is_overtaken_by_the_first_succeeds(self):
        sql("CREATE TABLE a (x INT PRIMARY KEY)")
        sql("CREATE TABLE b (x INT PRIMARY KEY)")
        for x, last in enumerate(["SELECT 1", "SELECT * FROM a", "UPDATE b SET x = x"]):
            with begin(0, f"overtaken {x}") as first, begin(1, f"overtaken {x}") as second:
                for db in (first, second):
                    db.execute(f"INSERT INTO a VALUES ({x}); INSERT INTO b VALUES ({x})")
                for db in (first, second):
                    db.execute(last)
                    db.commit()
        self.assertEqual((values("a"), values("b")), ([0, 1, 2], [0, 1, 2]))

    def test_rows_are_returned_again_though_their_column_has_been_renamed(self):
        sql("CREATE TABLE r (x INT, moistrue INT)")
        for change in ["RENAME COLUMN moistrue TO moisture", "DROP COLUMN moisture", "ADD COLUMN more INT"]:
            with begin(0, "returns") as db:
                self.assertEqual(db.execute("INSERT INTO r VALUES (1, %s) RETURNING moistrue", [5]).fetchall(), [(5,)])
            sql(f"ALTER TABLE r {change}")
        self.assertEqual(values("r"), [1])

    def test_a_driver_that_asks_for_types_is_told_those_of_the_first_attempt(self):
        async def send():
            db = await asyncpg.connect(address())
            await db.execute("SET apiary.query_id = 'alone'")
            await db.execute("INSERT INTO described (x, moistrue) VALUES ($1, $2)", 1, 5)
            async with db.transaction():
                await db.execute("SET LOCAL apiary.query_id = 'together'")
                await db.execute("INSERT INTO beside VALUES ($1)", 1)
                told = await db.fetchval("INSERT INTO described (x, moistrue) VALUES ($1, $2) RETURNING moistrue", 2, 6)
            await db.close()
            return told

        sql("CREATE TABLE beside (x INT)")
        sql("CREATE TABLE described (x INT, moistrue INT)")
        for change in ["RENAME COLUMN moistrue TO moisture", "DROP COLUMN moisture", "ADD COLUMN more INT"]:
            self.assertEqual(asyncio.run(send()), 6)
            sql(f"ALTER TABLE described {change}")
        self.assertEqual((values("described"), values("beside")), ([1, 2], [1]))

    def test_the_types_of_a_first_attempt_serve_its_resends_and_no_other_write(self):
        async def send(*writes):
            db = await asyncpg.connect(address())
            for query_id, *row in writes:
                await db.execute(f"SET apiary.query_id = '{query_id}'")
                await db.execute("INSERT INTO widened VALUES ($1, $2)", *row)
            await db.close()

        sql("CREATE TABLE widened (x INT, r REAL)")
        for column in "rx":
            asyncio.run(send(("narrow", 1, 0.1)))
            sql(f"ALTER TABLE widened ALTER COLUMN {column} TYPE DOUBLE")
        asyncio.run(send(("narrow", 1, 0.1), ("wide", 2.25, 0.1)))
        self.assertEqual(values("widened"), [1, 2.25])

    def test_a_resend_is_told_what_it_was_told_whatever_has_become_of_its_columns(self):
        changes = [("INT", 2, change) for change in ["ADD note TEXT", "DROP b", "RENAME b TO c"]]
        for before, value, types in [
            ("INT", 2, ["BIGINT", "DOUBLE", "REAL", "NUMERIC", "TEXT"]),
            ("BIGINT", -2, ["INT", "DOUBLE"]),
            ("REAL", 0.1, ["DOUBLE", "NUMERIC"]),
            ("DOUBLE", 2.0, ["INT", "NUMERIC"]),
            ("NUMERIC(5, 2)", Decimal("1.50"), ["DOUBLE"]),
            ("DATE", date(2026, 7, 1), ["TIMESTAMP"]),
            ("TIMESTAMP", datetime(2026, 7, 1), ["TIMESTAMPTZ"]),
            ("TIMESTAMPTZ", datetime(2026, 7, 1, tzinfo=UTC), ["TIMESTAMP"]),
        ]:
            changes += [(before, value, f"ALTER b TYPE {after}") for after in types]
        for number, (before, value, change) in enumerate(changes):
            with self.subTest(before=before, change=change):
                table = f"changed_{number}"
                sql(f"CREATE TABLE {table} (a INT, b {before})")
                insert = f"INSERT INTO {table} (a, b) VALUES ($1, $2)"
                writes = [(insert + rest, (table + rest, 1, value)) for rest in ["", " RETURNING b", " RETURNING *"]]
                told = [send_batches(*write) for write in writes]
                sql(f"ALTER TABLE {table} {change}")
                self.assertEqual([send_batches(*write) for write in writes], told)
                self.assertEqual(sql(f"SELECT count(*) FROM {table}"), [(3,)])

    def test_a_program_is_run_again_from_its_start_after_a_widening(self):
        sql("CREATE TABLE roomier (n INT, x INT, r REAL)")
        insert, old, new = "INSERT INTO roomier VALUES ($1, $2, $3)", ("slim", 1, 1, 0.1), ("ample", 2**40, 2.25, 0.1)
        send_batches(insert, old)
        sql("ALTER TABLE roomier ALTER n TYPE BIGINT, ALTER x TYPE DOUBLE, ALTER r TYPE DOUBLE")
        send_batches(insert, old, new, old)
        send_batches(insert, new, old, new)
        with self.assertRaises(asyncpg.ObjectNotInPrerequisiteStateError):
            send_batches(insert, ("slim", 1, 2, 0.1))
        self.assertEqual(sql("SELECT * FROM roomier ORDER BY x")[1:], [new[1:]])

    def test_the_types_of_a_resend_round_no_later_write(self):
        async def send():
            db = await asyncpg.connect(address())
            await send_batch(db, "whole", insert, 1)
            with self.assertRaises(asyncpg.InvalidCachedStatementError):
                await send_batch(db, "fraction", insert, 2.25)
            await send_batch(db, "fraction", insert, 2.25)
            await db.execute("SET apiary.query_id = 'whole'")
            await db.execute(insert, 1)
            await db.execute("RESET apiary.query_id")
            await db.execute(insert, 3.5)
            await db.close()

        sql("CREATE TABLE finer (x INT)")
        insert = "INSERT INTO finer VALUES ($1)"
        send_batches(insert, ("whole", 1))
        sql("ALTER TABLE finer ALTER x TYPE REAL")
        asyncio.run(send())
        self.assertEqual(values("finer"), [1, 2.25, 3.5])

    def test_a_resend_that_was_prepared_for_other_columns_is_not_called_unapplied(self):
        for name, change, rest in ("longer", "ADD note TEXT", "RETURNING *"), ("retyped", "ALTER x TYPE REAL", ""):
            sql(f"CREATE TABLE {name} (x INT)")
            insert, old, new = f"INSERT INTO {name} (x) VALUES ($1) {rest}", (f"{name} 1", 1), (f"{name} 2", 2)
            told = send_batches(insert, old)
            sql(f"ALTER TABLE {name} {change}")
            for batches in (new, old), (old, new):
                with self.assertRaises((asyncpg.PostgresError, asyncpg.InterfaceError)) as raised:
                    send_batches(insert, *batches)
                self.assertIn("this transaction has been committed", "".join(format_exception(raised.exception)))
            self.assertEqual((send_batches(insert, old), values(name)), (told, [1, 2]))

    @unittest.expectedFailure
    def test_a_program_that_returns_all_columns_is_run_again_from_its_start_after_a_new_one(self):
        sql("CREATE TABLE stalled (x INT)")
        insert = "INSERT INTO stalled (x) VALUES ($1) RETURNING *"
        send_batches(insert, ("stalled 1", 1))
        sql("ALTER TABLE stalled ADD note TEXT")
        send_batches(insert, ("stalled 1", 1), ("stalled 2", 2))

    @unittest.expectedFailure
    def test_a_write_that_was_prepared_before_a_widening_is_known_on_a_new_connection(self):
        async def send():
            db = await asyncpg.connect(address())
            await send_batch(db, "outlived 1", insert, 1)
            sql("ALTER TABLE outlived ALTER x TYPE DOUBLE")
            await send_batch(db, "outlived 2", insert, 2)
            await db.close()

        sql("CREATE TABLE outlived (x INT)")
        insert = "INSERT INTO outlived VALUES ($1)"
        asyncio.run(send())
        send_batches(insert, ("outlived 2", 2))

    def test_a_program_is_run_again_from_its_start_after_a_new_column(self):
        async def send(batches):
            db = await asyncpg.connect(address())
            for batch in range(batches):
                async with db.transaction():
                    await db.execute(f"SET LOCAL apiary.query_id = 'batch {batch}'")
                    await db.execute("INSERT INTO replayed (x) VALUES ($1)", batch)
            await db.close()

        sql("CREATE TABLE replayed (x INT)")
        asyncio.run(send(2))
        sql("ALTER TABLE replayed ADD COLUMN note VARCHAR")
        asyncio.run(send(3))
        self.assertEqual(values("replayed"), [0, 1, 2])

    def test_returning_all_has_the_columns_that_the_first_attempt_found(self):
        sql("CREATE TABLE grows (x INT)")
        for column in "ab":
            with begin(0, "all columns") as db:
                db.execute("INSERT INTO grows (x) VALUES (1)")
                sql(f"ALTER TABLE grows ADD COLUMN {column} INT")
                self.assertEqual(db.execute("UPDATE grows SET x = 2 RETURNING *").fetchall(), [(2, None)])
        self.assertEqual(values("grows"), [2])

    def test_a_copy_is_known_again_though_the_columns_have_changed(self):
        sql("CREATE TABLE c (x INT, moistrue INT)")
        for change in ["RENAME COLUMN moistrue TO moisture", "ADD COLUMN more INT", "DROP COLUMN more"]:
            with begin(0, "copies") as db:
                for columns in ["", "(x, moistrue)"]:
                    cursor = db.cursor()
                    with cursor.copy(f"COPY c {columns} FROM STDIN") as copy:
                        copy.write("1\t5\n2\t5\n")
                    self.assertEqual(cursor.rowcount, 2)
            sql(f"ALTER TABLE c {change}")
        self.assertEqual(values("c"), [1, 1, 2, 2])
