"""Tokens and TLS, as each client meets them. The second node has a certificate."""

import contextlib
import subprocess
import sys
import unittest
from pathlib import Path

import psycopg
import pyarrow as pa
from cluster import CLUSTER, NODES, ROOT, URLS, eventually, token
from influxdb_client import InfluxDBClient
from influxdb_client.client.write_api import SYNCHRONOUS
from influxdb_client.rest import ApiException
from psycopg import errors
from psycopg.pq import ExecStatus

sys.path.insert(0, str(ROOT / "python"))
import apiary  # noqa: E402

URL = URLS[1].replace("http:", "https:")
CERT = f"{CLUSTER['dir']}/cert.pem"
TOKENS = {scope: token("create", scope, "--scope", scope) for scope in ("read", "write", "admin")}


def log_in(password, **options):
    options = {"sslmode": "verify-full", "sslrootcert": CERT, "autocommit": True} | options
    return psycopg.connect(f"postgresql://me@{NODES[1]['postgres']}/apiary", password=password, **options)


def send(secret, line):
    with InfluxDBClient(URL, token=secret, org="farm", ssl_ca_cert=CERT) as client:
        try:
            client.write_api(SYNCHRONOUS).write("sensors", record=line)
        except ApiException as refusal:
            return refusal.status
    return 204


class Doors(unittest.TestCase):
    def setUp(self):
        # Until it has heard that there are tokens, a node is open.
        eventually(lambda: send(None, "") == 401)

    def test_postgres_needs_tls_and_a_token_as_the_password(self):
        for password, options, why in [
            ("wrong", {}, "token is wrong"),
            (None, {}, "no password"),
            (TOKENS["admin"], {"sslmode": "disable"}, "only TLS"),
        ]:
            self.assertRaisesRegex(psycopg.OperationalError, why, log_in, password, **options)

    def test_a_postgres_client_keeps_within_its_scope(self):
        with log_in(TOKENS["admin"]) as admin, log_in(TOKENS["write"]) as writer, log_in(TOKENS["read"]) as reader:
            self.assertRaises(errors.InsufficientPrivilege, writer.execute, "CREATE TABLE t (x INT)")
            admin.execute("CREATE TABLE t (x INT)")
            writer.execute("INSERT INTO t VALUES (1)")
            self.assertRaises(errors.InsufficientPrivilege, writer.execute, "DELETE FROM t")
            self.assertRaises(errors.InsufficientPrivilege, reader.execute, "INSERT INTO t VALUES (%s)", [2])
            self.assertEqual(reader.execute("SELECT x FROM t").fetchall(), [(1,)])

    def test_a_token_that_only_adds_goes_on_after_half_a_line(self):
        def load(text):
            file.write_text(text)
            flags = ["--url", URL, "--ca-cert", CERT, "--token", TOKENS["write"]]
            return subprocess.run([CLUSTER["program"], "load", file, *flags], capture_output=True, text=True)

        file = Path(CLUSTER["dir"]) / "halves.csv"
        with log_in(TOKENS["admin"]) as admin:
            admin.execute("CREATE TABLE halves (k INT PRIMARY KEY, x INT)")
            for text in ("k,x\n1,1\n2,", "k,x\n1,1\n2,20\n3,3"):
                self.assertEqual(load(text).returncode, 0)
            self.assertIn("row 3 was loaded while it was half written", load("k,x\n1,1\n2,20\n3,30\n4,40\n").stderr)
            self.assertEqual(load("k,x\n1,1\n2,20\n3,30\n4,40\n5,50\n").returncode, 0)
            self.assertEqual([x for (x,) in admin.execute("SELECT x FROM halves WHERE k <> 3 ORDER BY k")], [1, 20, 40, 50])

    @unittest.expectedFailure
    def test_a_token_that_only_adds_leaves_no_half_of_a_value(self):
        file, flags = Path(CLUSTER["dir"]) / "torn.csv", ["--url", URL, "--ca-cert", CERT, "--token", TOKENS["write"]]
        with log_in(TOKENS["admin"]) as admin:
            admin.execute("CREATE TABLE torn (k INT PRIMARY KEY, x INT)")
            for text in ("k,x\n1,1\n2,2", "k,x\n1,1\n2,20\n"):
                file.write_text(text)
                subprocess.run([CLUSTER["program"], "load", file, *flags], capture_output=True)
            self.assertEqual(admin.execute("SELECT x FROM torn ORDER BY k").fetchall(), [(1,), (20,)])

    def test_revoking_a_token_ends_its_postgres_connections(self):
        with log_in(token("create", "leaver", "--scope", "read")) as leaver:
            token("revoke", "leaver")
            with self.assertRaises(errors.InvalidPassword):
                eventually(lambda: not leaver.execute("SELECT 1"))

    def test_a_revoked_token_can_fetch_no_more(self):
        with log_in(token("create", "fetcher", "--scope", "read")) as fetcher:
            fetcher.execute("BEGIN; DECLARE c CURSOR FOR SELECT * FROM range(100000)")
            token("revoke", "fetcher")
            with self.assertRaises(errors.InvalidPassword):
                eventually(lambda: not fetcher.execute("FETCH 1 FROM c"))

    def test_a_reader_keeps_no_writer_out_and_holds_nothing_once_it_is_revoked(self):
        def can_prepare(connection, name):
            return connection.pgconn.prepare(name, b"SELECT '%s'" % (b"x" * 7000)).status == ExecStatus.COMMAND_OK

        hog = token("create", "hog", "--scope", "read")
        with contextlib.ExitStack() as connections, log_in(TOKENS["read"]) as reader:
            is_full = False
            while not is_full:
                connection = connections.enter_context(contextlib.closing(log_in(hog)))
                is_full = not all([can_prepare(connection, b"p%d" % n) for n in range(250)])
            self.assertFalse(can_prepare(reader, b"refused"))
            self.assertEqual(send(TOKENS["write"], "beside_a_hog n=1i"), 204)
            token("revoke", "hog")
            eventually(lambda: can_prepare(reader, b"taken"))
            self.assertRaises(errors.InvalidPassword, connection.execute, "SELECT 1")

    def test_long_names_are_counted(self):
        with log_in(TOKENS["read"]) as reader:
            self.assertRaises(errors.ProgramLimitExceeded, reader.execute, f"BEGIN; SAVEPOINT {'s' * 1000}")
            closes = [reader.pgconn.prepare(b"p%d" % n, b"CLOSE " + b"c" * 400_000).status for n in range(8)]
            self.assertIn(ExecStatus.FATAL_ERROR, closes)

    def test_a_question_about_postgres_cannot_be_parsed_for_ever(self):
        with log_in(TOKENS["read"]) as reader:
            for start in ("", "FROM FROM, "):
                question = f"SELECT {start}{'case-' * 40}oid FROM pg_class"
                self.assertRaisesRegex(psycopg.Error, "nested too deeply", reader.execute, question)

    def test_line_protocol_needs_leave_to_write(self):
        secrets = ["wrong", TOKENS["read"], TOKENS["write"]]
        self.assertEqual([send(secret, f"points n={n}i") for n, secret in enumerate(secrets)], [401, 403, 204])
        with log_in(TOKENS["read"]) as reader:
            self.assertEqual(reader.execute("SELECT n FROM points").fetchall(), [(2,)])

    def test_the_package_sends_its_token_and_checks_the_certificate(self):
        admin, reader = (apiary.Client(URL, token=TOKENS[scope], ca_cert=CERT) for scope in ("admin", "read"))
        admin.sql("CREATE TABLE frames (n INT)")
        admin.write("frames", pa.table({"n": [1]}))
        self.assertRaisesRegex(apiary.Refused, "write", reader.write, "frames", pa.table({"n": [2]}))
        self.assertEqual(reader.sql("SELECT n FROM frames").table.to_pydict(), {"n": [1]})
        self.assertRaisesRegex(OSError, "CERTIFICATE_VERIFY", apiary.Client(URL, token=TOKENS["read"]).sql, "SELECT 1")
