"""COPY through psql and the drivers, and the pipelines of INSERTs that others send in its place."""

import asyncio
import io
import unittest
from datetime import datetime
from decimal import Decimal
from pathlib import Path

import asyncpg
import psycopg
import psycopg2
from psycopg import errors

from cluster import CLUSTER, sql
from postgres import EVERY_TYPE, EXTREMES, NOON, PSQLS, address, connect, psql

AWKWARD = ["", None, "\\N", "\\.", 'a,"b"', "tab\tline\nreturn\r", " 🐝 ", "back\\slash"]


class Connected(unittest.TestCase):
    def setUp(self) -> None:
        self.db = self.enterContext(connect())
        self.db.execute("DROP TABLE IF EXISTS t")

    def send(self, statement: str, data: bytes) -> int:
        cursor = self.db.cursor()
        with cursor.copy(statement) as copy:
            copy.write(data)
        return cursor.rowcount

    def receive(self, statement: str) -> bytes:
        with self.db.cursor().copy(statement) as copy:
            return b"".join(copy)


class Copy(Connected):
    def test_every_type_goes_in_and_out_in_every_format(self) -> None:
        self.db.execute(f"CREATE TABLE t {EVERY_TYPE}")
        types = [column.type_code for column in self.db.execute("SELECT * FROM t").description]
        for form in ("text", "binary"):
            self.db.execute("TRUNCATE t")
            with self.db.cursor().copy(f"COPY t FROM STDIN (FORMAT {form})") as copy:
                copy.set_types(types)
                for row in EXTREMES:
                    copy.write_row(row)
            self.assertEqual(self.db.execute("SELECT * FROM t ORDER BY id").fetchall(), EXTREMES)
            with self.db.cursor().copy(f"COPY (SELECT * FROM t ORDER BY id) TO STDOUT (FORMAT {form})") as copy:
                copy.set_types(types)
                self.assertEqual(list(copy.rows()), EXTREMES)
        csv = self.receive("COPY t TO STDOUT CSV HEADER")
        self.db.execute("TRUNCATE TABLE public.t")
        self.assertEqual(self.send("COPY t FROM STDIN (FORMAT csv, HEADER match)", csv), 4)
        self.assertEqual(self.db.execute("SELECT * FROM t ORDER BY id").fetchall(), EXTREMES)

    def test_lines_end_as_the_first_does(self) -> None:
        self.db.execute("CREATE TABLE t (s VARCHAR)")
        for form in ("text", "csv"):
            copy = f"COPY t FROM STDIN (FORMAT {form}, HEADER)"
            for ending in (b"\r", b"\r\n", b"\r\r\n"):
                self.assertEqual(self.send(copy, ending.join([b"s", b"a", b"b", b""])), 2)
            self.assertRaises(errors.DataError, self.send, copy, b"s\ra\nb\n")
        self.assertEqual(sql("SELECT s, count(*) FROM t GROUP BY s ORDER BY s"), [("a", 6), ("b", 6)])

    def test_a_header_that_names_no_column_is_reported(self) -> None:
        self.db.execute("CREATE TABLE t (n INT)")
        notices = []
        self.db.add_notice_handler(lambda it: notices.append(it.message_primary))
        for header in (b"N", b"7"):
            self.send("COPY t FROM STDIN CSV HEADER", header + b"\n8\n")
        self.assertEqual(notices, ['line 1 was passed over as the header, but names no column: "7"'])

    def test_psql_keeps_awkward_text_apart_from_null(self) -> None:
        self.db.execute("CREATE TABLE t (n INT, s VARCHAR, other INT)")
        self.db.cursor().executemany("INSERT INTO t (n, s) VALUES (%s, %s)", enumerate(AWKWARD))
        file = Path(CLUSTER["dir"]) / "awkward"
        for options in ("", "csv header", "(delimiter ';', null 'NA', format csv, force_quote *)"):
            script = [rf"\copy t (s, n) to {file} {options}", "TRUNCATE t", rf"\copy t (s, n) from {file} {options}"]
            self.assertEqual(psql(PSQLS[-1], *script), ["COPY 8", "TRUNCATE TABLE", "COPY 8"])
            self.assertEqual(sql("SELECT n, s FROM t ORDER BY n"), list(enumerate(AWKWARD)))

    def test_psycopg2_and_asyncpg_have_their_own_spellings(self) -> None:
        self.db.execute("CREATE TABLE t (n INT, s VARCHAR)")
        with psycopg2.connect(address()) as db:
            db.cursor().copy_from(io.StringIO("1\ta\n2\t\\N\n"), "t")
        db.close()

        async def more() -> str:
            db = await asyncpg.connect(address())
            tag = await db.copy_records_to_table("t", records=[(3, "c")])
            await db.close()
            return tag

        self.assertEqual(asyncio.run(more()), "COPY 1")
        self.assertEqual(sql("SELECT * FROM t ORDER BY n"), [(1, "a"), (2, None), (3, "c")])

    def test_values_mean_what_they_do_in_an_insert(self) -> None:
        self.db.execute("CREATE TABLE t (at TIMESTAMPTZ, ts TIMESTAMP, price DECIMAL(5, 2), ok BOOLEAN)")
        self.db.execute("SELECT set_config('TimeZone', 'Europe/Madrid', false)")
        self.send("COPY t FROM STDIN CSV", b"2026-07-01 14:00,2026-07-01 14:00, 1.005 ,yes\n\\.\n")
        stored = (NOON, datetime(2026, 7, 1, 14), Decimal("1.01"), True)
        self.assertEqual(self.db.execute("SELECT * FROM t").fetchall(), [stored])

    def test_nothing_is_rounded_to_fit_a_bare_numeric(self) -> None:
        self.db.execute("CREATE TABLE t (x NUMERIC)")
        for kind in ("text", "binary"):
            fit, unfit = (self.receive(f"COPY (SELECT {x}) TO STDOUT (FORMAT {kind})") for x in ("1.25", "0.123456789012"))
            self.send(f"COPY t FROM STDIN (FORMAT {kind})", fit)
            with self.assertRaisesRegex(psycopg.DataError, "fits DECIMAL"):
                self.send(f"COPY t FROM STDIN (FORMAT {kind})", unfit)
        self.assertEqual(sql("SELECT x FROM t"), [(1.25,)] * 2)

    def test_a_large_copy_is_one_version_or_nothing(self) -> None:
        self.db.execute("CREATE TABLE t (n INT NOT NULL, s VARCHAR)")
        good = b"".join(b"%d\tsome text\n" % n for n in range(100_000))
        for data, refusal, words in [
            (good + b"x\ty\n" + good, errors.InvalidTextRepresentation, 'line 100001, column "n"'),
            (b"\\N\ty\n" + good, errors.NotNullViolation, "line 1,"),
            (good + b"1\ty\tz", errors.BadCopyFileFormat, "more than 2 fields"),
        ]:
            with self.assertRaisesRegex(refusal, words):
                self.send("COPY t FROM STDIN", data)
        with self.assertRaises(KeyError), self.db.cursor().copy("COPY t FROM STDIN") as copy:
            copy.write(good)
            raise KeyError
        with self.db.transaction(force_rollback=True):
            self.send("COPY t FROM STDIN", good)
            binary = self.receive("COPY t TO STDOUT BINARY")
        with self.assertRaisesRegex(errors.BadCopyFileFormat, "ends within a row"):
            self.send("COPY t FROM STDIN BINARY", binary[:-5])
        self.assertEqual(sql("SELECT count(*) FROM t"), [(0,)])

        self.assertEqual(self.send("COPY t FROM STDIN BINARY", binary), 100_000)
        self.assertEqual(sql("SELECT count(*), sum(n) FROM t"), [(100_000, sum(range(100_000)))])
        self.assertIn((100_000,), sql('SELECT rows_written FROM "t$history"'))

    def test_a_copy_that_is_sent_again_under_its_id_counts_once(self) -> None:
        self.db.execute("CREATE TABLE t (n INT PRIMARY KEY)")
        self.db.execute("SET apiary.query_id = 'a copy'")
        for _ in range(2):
            self.send("COPY t FROM STDIN", b"1\n2\n")
        with self.assertRaises(errors.ObjectNotInPrerequisiteState):
            self.send("COPY t FROM STDIN", b"3\n")
        self.db.execute("RESET apiary.query_id")
        with self.assertRaises(errors.UniqueViolation):
            self.send("COPY t FROM STDIN", b"4\n2\n")
        self.assertEqual(sql("SELECT n FROM t ORDER BY n"), [(1,), (2,)])

    def test_what_cannot_be_done_is_refused_before_any_data(self) -> None:
        self.db.execute("CREATE TABLE t (n INT)")
        for statement, state in [
            ("COPY absent FROM STDIN", "42P01"),
            ("COPY t (m) FROM STDIN", "42703"),
            ("COPY t FROM STDIN WHERE n > 1", "0A000"),
            ("COPY t FROM STDIN (FORMAT csv, QUOTE '|')", "0A000"),
            ("COPY t FROM STDIN (DELIMITER 'ab')", "22023"),
            ("COPY (DELETE FROM t) TO STDOUT", "42501"),
            ("COPY t", "42601"),
            ("BEGIN READ ONLY; COPY t FROM STDIN", "25006"),
        ]:
            with self.assertRaises(psycopg.Error) as caught:
                self.db.execute(statement)
            self.assertEqual(caught.exception.sqlstate, state, statement)


class Pipelines(Connected):
    def test_each_row_of_a_pipeline_is_stored_as_it_would_be_alone(self) -> None:
        self.db.execute("CREATE TABLE t (n INT, big BIGINT, s VARCHAR)")
        rows = list(enumerate([2**53 + 1, 2.5, Decimal("2.50"), "7", None]))
        insert = "INSERT INTO t VALUES (%(n)s, %(v)s, %(v)s)"
        for n, value in rows:
            self.db.execute(insert, {"n": n, "v": value})
        alone = sql("SELECT * FROM t ORDER BY n")
        self.db.execute("TRUNCATE t")
        self.db.cursor().executemany(insert, [{"n": n, "v": value} for n, value in rows])
        self.assertEqual(sql("SELECT * FROM t ORDER BY n"), alone)

    def test_the_error_of_a_pipeline_is_the_answer_to_its_bad_row(self) -> None:
        self.db.execute("CREATE TABLE t (n INT)")
        link = self.db.pgconn
        link.enter_pipeline_mode()
        for value in (b"1", b"2", b"three", b"4"):
            link.send_query_params(b"INSERT INTO t VALUES ($1)", [value])
        link.pipeline_sync()
        answers = [psycopg.pq.ExecStatus(it.status).name for _ in range(9) if (it := link.get_result())]
        link.exit_pipeline_mode()
        self.assertEqual(answers, ["COMMAND_OK", "COMMAND_OK", "FATAL_ERROR", "PIPELINE_ABORTED", "PIPELINE_SYNC"])
        self.assertEqual(sql("SELECT count(*) FROM t"), [(0,)])

    def test_a_transaction_has_one_id_whether_or_not_its_rows_were_joined(self) -> None:
        self.db.execute("CREATE TABLE t (n INT)")
        for groups in ([[[1], [2], [3]]], [[[1]], [[2], [3]]]):
            with self.db.transaction():
                self.db.execute("SET LOCAL apiary.query_id = 'a pipeline'")
                for rows in groups:
                    self.db.cursor().executemany("INSERT INTO t VALUES (%s)", rows)
        self.assertEqual(sql("SELECT count(*) FROM t"), [(3,)])
