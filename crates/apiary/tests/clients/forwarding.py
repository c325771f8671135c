"""`apiary forward` before real nodes, over a link that can be cut or lose its replies."""

import gzip
import json
import socket
import subprocess
import tempfile
import threading
import time
import unittest
from http.client import HTTPResponse
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from urllib.parse import urlsplit

from cluster import CLUSTER, URLS, call, eventually, sql, token

CSV = {"Content-Type": "text/csv"}
NDJSON = {"Content-Type": "application/x-ndjson"}


class Link(BaseHTTPRequestHandler):
    """Its server's `state` is "up", "down", "portal", "deaf", in which writes are applied but not answered,
    "cut", in which their last byte does not reach the node, or "old", in which it cannot tell the time."""

    def do_GET(self) -> None:
        state, is_write = self.server.state, self.command == "POST" and self.path != "/v1/forwarders"
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, answer = 503, b""
        if state == "portal" and is_write:
            status, answer = 200, b"Please log in"
        elif state == "old" and self.path == "/v1/time":
            status = 404
        elif state == "cut" and is_write:
            status, answer = self.break_off(body)
        elif state != "down":
            status, answer = call(URLS[0] + self.path, body or None, self.command, dict(self.headers))
        self.server.writes += is_write and state != "down"
        self.send_response(503 if state == "deaf" and is_write else status)
        if status == 204:
            self.send_header("Apiary-Rejected-Lines", "0")
        self.end_headers()
        self.wfile.write(answer)

    do_POST = do_GET

    def break_off(self, body: bytes) -> tuple[int, bytes]:
        head = "".join(f"{name}: {value}\r\n" for name, value in self.headers.items())
        with socket.create_connection((urlsplit(URLS[0]).hostname, urlsplit(URLS[0]).port)) as node:
            node.sendall(f"{self.requestline}\r\n{head}\r\n".encode() + body[:-1])
            node.shutdown(socket.SHUT_WR)
            answer = HTTPResponse(node)
            answer.begin()
            return answer.status, answer.read()

    def log_message(self, *_: object) -> None:
        pass


class Forwarder:
    def __init__(self, test: unittest.TestCase, state: str = "up", *flags: str) -> None:
        self.test, self.spool = test, Path(test.enterContext(tempfile.TemporaryDirectory()))
        self.link = test.enterContext(ThreadingHTTPServer(("127.0.0.1", 0), Link))
        self.link.state, self.link.writes, self.headers = state, 0, {}
        threading.Thread(target=self.link.serve_forever, daemon=True).start()
        test.addCleanup(self.link.shutdown)
        self.start(*flags)

    def start(self, *flags: str) -> None:
        command = [CLUSTER["program"], "forward", "--listen", "127.0.0.1:0", "--flush", "0s", "--spool", self.spool]
        command += ["--to", f"127.0.0.1:{self.link.server_port}", *flags]
        self.process = self.test.enterContext(subprocess.Popen(command, env={}, stderr=subprocess.PIPE, text=True))
        self.test.addCleanup(self.process.kill)
        self.url = next(it for it in self.process.stderr if "listening on" in it).split()[-1]

    def restart(self, *flags: str) -> None:
        self.process.kill()
        self.process.wait()
        self.start(*flags)

    def post(self, path: str, body: str | bytes, headers: dict[str, str] | None = None) -> int:
        body = body.encode() if isinstance(body, str) else body
        return call(self.url + path, body, headers=self.headers | (headers or {}))[0]

    def queue(self, path: str, body: str | bytes, headers: dict[str, str] | None = None) -> None:
        self.test.assertEqual(self.post(path, body, headers), 202)

    def metric(self, name: str) -> int:
        lines = call(f"{self.url}/metrics", headers=self.headers)[1].decode().splitlines()
        return next(int(it.split()[1]) for it in lines if it.startswith(f"apiary_forward_{name} "))

    def drain(self) -> None:
        self.link.state = "up"
        eventually(lambda: self.metric("backlog_bytes") == 0)

    def set_aside(self) -> dict[str, str]:
        """Each body, and its reason."""
        notes = (self.spool / "set-aside").glob("*.json")
        return {it.with_suffix(".body").read_text(): json.loads(it.read_text())["reason"] for it in notes}


class Queue(unittest.TestCase):
    def test_small_batches_are_gathered_and_count_once_through_lost_replies_and_a_kill(self) -> None:
        sql("CREATE TABLE c (n INT)")
        sql("CREATE TABLE j (n INT)")
        shed = Forwarder(self, "down")
        for n in range(100):
            shed.queue("/v1/tables/c/rows", f"n\n{n}", CSV)
            shed.queue("/v1/tables/j/rows", gzip.compress(b'{"n": %d}' % n), NDJSON | {"Content-Encoding": "gzip"})
            shed.queue("/write?precision=s", f"l n={n}i {1782907200 + n}")
        for state in "portal", "deaf":
            shed.link.state, shed.link.writes = state, 0
            eventually(lambda: shed.link.writes >= 3)
        shed.restart()
        shed.drain()
        for table in "cjl":
            self.assertEqual(sql(f"SELECT count(*), sum(n) FROM {table}"), [(100, 4950)])
            self.assertLessEqual(json.loads(call(f"{URLS[0]}/v1/tables/{table}")[1])["version"], 2)

    def test_an_upload_that_breaks_off_neither_doubles_a_batch_nor_sets_it_aside(self) -> None:
        sql("CREATE TABLE cut (n INT)")
        shed = Forwarder(self, "down")
        for n in range(4):
            shed.queue("/v1/tables/cut/rows", f"n\n{n}", CSV)
        for state in "deaf", "cut":
            shed.link.state, shed.link.writes = state, 0
            eventually(lambda: shed.link.writes >= 2)
        shed.drain()
        self.assertEqual((sql("SELECT n FROM cut ORDER BY n"), shed.set_aside()), ([(0,), (1,), (2,), (3,)], {}))

    def test_lines_without_a_time_get_that_of_their_arrival(self) -> None:
        shed, sent = Forwarder(self, "down"), time.time()
        shed.queue("/api/v2/write", "tips,gauge=a n=1\ntips,gauge=a n=1")
        for _ in range(2):
            shed.queue("/api/v2/write", "tips,gauge=a n=10", {"Idempotency-Key": "once"})
        queued = time.time()
        time.sleep(7)
        shed.restart()
        shed.drain()
        rows = sql("SELECT n, extract(epoch FROM time) FROM tips ORDER BY n")
        self.assertEqual([n for n, _ in rows], [1, 1, 10])
        self.assertTrue(all(sent - 3 < at < queued + 3 for _, at in rows), (sent, rows))

    def test_what_is_bad_holds_up_nothing_and_changes_no_other_batch(self) -> None:
        sql("CREATE TABLE notes (s VARCHAR, n INT)")
        shed = Forwarder(self, "down")
        for text in "s,n\na,1", "s,n\nb,two", "s,n\nc,3", 's,n\n"open,4', 's,n\nshut",5':
            shed.queue("/v1/tables/notes/rows", text, CSV)
        shed.queue("/v1/tables/nowhere/rows", "n\n1", CSV)
        for text in 'm n=1 1\nm s="open', 'shut" 2\nm n=2 2', "m n=3 3\nnonsense", 'm n="text" 4':
            shed.queue("/api/v2/write", text)
        shed.drain()
        self.assertEqual(sql("SELECT n FROM notes WHERE n < 5 ORDER BY n"), [(1,), (3,)])
        self.assertEqual(sql("SELECT n FROM m ORDER BY n"), [(1,), (2,), (3,)])
        self.assertEqual(sql("SELECT count(*) FROM apiary_rejected_lines WHERE line !~ '^busy'"), [(4,)])
        self.assertIn("two", shed.set_aside()["s,n\nb,two\n"])
        self.assertIn("nowhere", shed.set_aside()["n\n1\n"])
        count = len(shed.set_aside())
        shed.restart("--name", "shed-7")
        listed = eventually(lambda: [it for it in forwarders() if it["name"] == "shed-7"])
        self.assertEqual((listed[0]["backlog"]["set_aside"], shed.metric("set_aside")), (count, count))

    def test_what_cannot_be_queued_is_refused_at_once(self) -> None:
        shed = Forwarder(self, "down", "--spool-size", "64KiB", "--answer-204")
        for status, path, body, headers in [
            (400, "/api/v2/write", "nonsense", {}),
            (400, "/api/v2/write?precision=weeks", "m n=1", {}),
            (413, "/api/v2/write", gzip.compress(b" " * (5 << 20)), {"Content-Encoding": "gzip"}),
            (403, "/api/v2/write", "m n=1", {"Origin": "http://evil.example"}),
            (403, "/v1/tables/t/rows?take-back", "n\n1", CSV),
            (415, "/v1/tables/t/rows", "n\n1", {}),
            (404, "/v1/sql", "{}", {}),
        ]:
            self.assertEqual(shed.post(path, body, headers), status, path)
        statuses = [shed.post("/write", f"brim n={n} {n}") for n in range(700)]
        taken = statuses.index(503)
        self.assertEqual(statuses[:taken], [204] * taken)
        shed.drain()
        self.assertEqual(sql("SELECT count(*) FROM brim"), [(statuses.count(204),)])

    def test_a_node_applies_nothing_twice_whose_key_it_may_have_forgotten(self) -> None:
        long_ago = {"Apiary-First-Sent": "2020-01-01T00:00:00Z"}

        def send(path: str, body: str, headers: dict[str, str]) -> int:
            return call(URLS[0] + path, body.encode(), headers=CSV | headers)[0]

        sql("CREATE TABLE busy (time TIMESTAMP, n INT)")
        rows, lines = "/v1/tables/busy/rows", "/api/v2/write"
        # A table that has had few writes still has all its keys.
        self.assertEqual(send(rows, "n\n1", long_ago | {"Idempotency-Key": "quiet"}), 200)
        self.assertEqual(send(lines, "busy n=2i 1000", {}), 204)
        for n in range(300):
            if send(rows, "n\n0", long_ago | {"Idempotency-Key": str(n)}) == 409:
                break
        else:
            self.fail("no keys were sealed")
        self.assertEqual(send(rows, "n\n1", long_ago | {"Idempotency-Key": "quiet"}), 200)
        self.assertEqual(send(lines, "busy n=9i", long_ago | {"Idempotency-Key": "untimed"}), 409)
        self.assertEqual(send(lines, "busy n=9i 1000\nbusy n=3i 2000", long_ago), 204)
        self.assertEqual(sql("SELECT n FROM busy WHERE n > 0 ORDER BY n"), [(1,), (2,), (3,)])

    def test_lines_that_are_sent_again_through_a_forwarder_undo_no_correction(self) -> None:
        shed = Forwarder(self)
        for value in 50, 5, 50:
            shed.queue("/api/v2/write", f"again mm={value}i 1782907200000000000")
            shed.drain()
        self.assertEqual(sql("SELECT mm FROM again"), [(5,)])

        shed.link.state = "down"
        for text in "mm=50i 1782907200000000000", "mm=7i 1", "mm=1i 2\nagain mm=0i", "mm=2i 2", "mm=1i 2\nagain mm=0i":
            shed.queue("/api/v2/write", f"again {text}")
        shed.drain()
        self.assertEqual(sql("SELECT mm FROM again ORDER BY mm"), [(0,), (0,), (2,), (5,), (7,)])
        unapplied = sql("SELECT DISTINCT line FROM apiary_rejected_lines WHERE line ~ '^again' ORDER BY line")
        self.assertEqual(unapplied, [("again mm=1i 2",), ("again mm=50i 1782907200000000000",)])
        sql("DELETE FROM apiary_rejected_lines WHERE line ~ '^again'")
        sql("DELETE FROM again")
        shed.queue("/api/v2/write", "again mm=7i 1")
        shed.drain()
        self.assertEqual((sql("SELECT mm FROM again"), shed.set_aside()), ([(7,)], {}))

    def test_lines_with_and_without_times_keep_their_order_under_a_key(self) -> None:
        # A line is its sensor, its value, and perhaps its time.
        batches = ["a 1, a 2 5", "b 1 5, b 2", "c 1 5, c 2, c 1 5", "d 1, d 2 5, e 3 5, e 4, d 5 4", "f 1", "f 2 5"]
        shed = Forwarder(self, "down")
        for table in "direct", "ordered":
            sql(f"CREATE TABLE {table} (time TIMESTAMP, s VARCHAR PRIMARY KEY, n DOUBLE)")
            for batch in batches:
                body = "\n".join(f"{table},s={line[0]} n={line[2:]}" for line in batch.split(", "))
                if table == "direct":
                    self.assertEqual(call(URLS[0] + "/api/v2/write", body.encode())[0], 204)
                else:
                    shed.queue("/api/v2/write", body)
        shed.drain()
        last = [("a", 2), ("b", 2), ("c", 1), ("d", 5), ("e", 4), ("f", 2)]
        for table in "direct", "ordered":
            self.assertEqual(sql(f"SELECT s, n FROM {table} ORDER BY s"), last, table)

    def test_batches_that_come_again_and_again_are_still_gathered(self) -> None:
        shed = Forwarder(self)
        for turn in range(2):
            shed.link.state, shed.link.writes = "down", 0
            for n in range(100):
                shed.queue("/api/v2/write", f"polled,s={n % 20} n=1i {n // 40 + turn}")
            shed.drain()
            self.assertEqual(shed.link.writes, 1)
        self.assertEqual(sql("SELECT count(*), sum(n) FROM polled"), [(80, 80)])

    def test_batches_with_keys_share_a_commit_and_keep_their_keys(self) -> None:
        sql("CREATE TABLE kr (n INT, s VARCHAR)")
        sql("CREATE TABLE kl (time TIMESTAMP, n INT)")
        shed = Forwarder(self, "down")

        def batches(n: int) -> list[tuple[str, str, dict[str, str]]]:
            key = {"Idempotency-Key": str(n)}
            rows = f's;n\n"a";{n}\nb;0' if n % 2 else f"n\n{n}\n0\n"
            return [("/v1/tables/kr/rows", rows, CSV | key), ("/api/v2/write", f"kl n={n}i\nkl n=0i {n}", key)]

        def to_node(n: int) -> list[tuple[int, bytes]]:
            return [call(URLS[0] + path, body.encode(), headers=headers) for path, body, headers in batches(n)]

        to_node(70)
        for n in [*range(200), 150]:
            for batch in batches(n):
                shed.queue(*batch)
        shed.link.state = "deaf"
        eventually(lambda: shed.link.writes >= 3)
        shed.restart()
        shed.drain()
        (_, rows), (status, _) = to_node(9)
        self.assertEqual((json.loads(rows)["rows"], status), (2, 204))
        for table in "kr", "kl":
            self.assertEqual(sql(f"SELECT count(*), sum(n) FROM {table}"), [(400, 19900)])
            self.assertEqual(sql(f"SELECT count(*) FROM {table}$history WHERE operation = 'WRITE'"), [(2,)])
        self.assertEqual(sql("SELECT count(DISTINCT time) FROM kl WHERE n > 0"), [(199,)])

        shed.link.state = "down"
        for key, n in ("new", 1000), ("9", 2000), ("newer", 3000), ("new", 4000):
            shed.queue("/v1/tables/kr/rows", f"n\n{n}", CSV | {"Idempotency-Key": key})
        shed.drain()
        self.assertEqual(sql("SELECT n FROM kr WHERE n >= 1000 ORDER BY n"), [(1000,), (3000,)])
        self.assertEqual(sorted(shed.set_aside()), ["n\n2000", "n\n4000"])

    def test_gathered_batches_go_to_no_node_of_an_earlier_release(self) -> None:
        sql("CREATE TABLE upgrading (n INT)")
        shed, old = Forwarder(self, "down"), Forwarder(self, "old").link
        for n in range(3):
            shed.queue("/v1/tables/upgrading/rows", f"n\n{n}", CSV)
        shed.restart("--to", f"127.0.0.1:{old.server_port}")
        shed.link.state = "deaf"
        eventually(lambda: shed.link.writes + old.writes >= 2 or shed.metric("backlog_bytes") == 0)
        shed.drain()
        self.assertEqual((old.writes, sql("SELECT count(*) FROM upgrading")), (0, [(3,)]))

    def test_a_node_refuses_a_manifest_that_does_not_fit_its_body(self) -> None:
        sql("CREATE TABLE manifest (time TIMESTAMP, n INT)")
        headers = CSV | {"Apiary-Gathered": "true", "Idempotency-Key": "k"}
        for batches in (
            [],
            [{"bytes": 3}],
            [{"bytes": 2**64 - 1}] * 2,
            [{"bytes": 4, "key": ""}],
            [{"bytes": 4, "stamped": [[2, 5]]}],
            [{"bytes": 4, "stamped": [[2, 4], [0, 2]]}],
            [{"bytes": 0}] * 20_000,
        ):
            for path in "/v1/tables/manifest/rows", "/api/v2/write":
                body = json.dumps({"batches": batches}) + "\nn\n1\n"
                self.assertEqual(call(URLS[0] + path, body.encode(), headers=headers)[0], 400)
        self.assertEqual(sql("SELECT count(*) FROM manifest"), [(0,)])

    def test_raising_key_retention_doubles_no_rows_that_are_in_doubt(self) -> None:
        sql("CREATE TABLE raised (n INT) WITH (key_retention = '1 second')")
        shed = Forwarder(self, "deaf")
        shed.queue("/v1/tables/raised/rows", "n\n1", CSV)
        eventually(lambda: shed.link.writes >= 1)
        shed.link.state = "down"
        for turn in range(2):
            for n in range(150):
                call(f"{URLS[0]}/v1/tables/raised/rows", b"n\n0", headers=CSV | {"Idempotency-Key": f"{turn}-{n}"})
            time.sleep(2 - 2 * turn)
        sql("ALTER TABLE raised SET (key_retention = '1 day')")
        shed.drain()
        self.assertEqual(sql("SELECT count(*) FROM raised WHERE n = 1"), [(1,)])
        self.assertIn("may have forgotten", shed.set_aside()["n\n1\n"])


def forwarders() -> list[dict]:
    return json.loads(call(f"{URLS[0]}/v1/forwarders")[1])["forwarders"]


class Tokens(unittest.TestCase):
    def test_only_its_own_token_is_let_in_and_a_revoked_one_loses_nothing(self) -> None:
        old, new = (token("create", name, "--scope", "write") for name in ("old", "new"))
        reader = token("create", "reader")
        shed = Forwarder(self, "down", "--token", old)
        for other in "", reader, new:
            self.assertEqual(shed.post("/api/v2/write", "t n=0 0", {"Authorization": f"Token {other}"}), 401)
        shed.queue(f"/write?p={old}", "t n=1 1")

        token("revoke", "old")
        shed.headers = {"Authorization": f"Bearer {old}"}
        eventually(lambda: call(f"{URLS[0]}/v1/access", headers=shed.headers)[0] == 401)
        shed.link.state = "up"
        eventually(lambda: shed.post("/api/v2/write", "") == 401 and (shed.spool / "objection").exists())
        shed.link.state = "down"
        shed.restart("--token", old)
        self.assertEqual(shed.post("/api/v2/write", "t n=0 0"), 401)

        for secret, status in (reader, 401), (new, 202):
            shed.link.state, shed.headers = "up", {"Authorization": f"Bearer {secret}"}
            shed.restart("--token", secret)
            eventually(lambda status=status: shed.post("/api/v2/write", "") == status)
        shed.drain()
        answer = call(f"{URLS[0]}/v1/sql", b'{"sql": "SELECT n FROM t"}', headers=shed.headers)[1]
        self.assertEqual((json.loads(answer), shed.set_aside()), ([{"n": 1}], {}))

    def test_with_a_token_that_only_adds_no_queued_row_is_replaced_under_its_key(self) -> None:
        admin = {"Authorization": f"Bearer {token('create', 'owner', '--scope', 'admin')}"}
        adder = token("create", "adder", "--scope", "write")

        def ask(text: str) -> tuple[int, bytes]:
            return call(f"{URLS[0]}/v1/sql", json.dumps({"sql": text}).encode(), headers=admin)

        eventually(lambda: ask("CREATE TABLE keyed (k INT PRIMARY KEY, n INT)")[0] == 200)
        shed = Forwarder(self, "down", "--token", adder)
        shed.headers = {"Authorization": f"Bearer {adder}"}
        for n in 1, 2:
            shed.queue("/v1/tables/keyed/rows", f"k,n\n0,{n}", CSV)
        shed.drain()
        self.assertEqual(json.loads(ask("SELECT n FROM keyed")[1]), [{"n": 1}])
        self.assertEqual(list(shed.set_aside()), ["k,n\n0,2\n"])

        ask("CREATE TABLE typed (time TIMESTAMP, s INT, n INT) WITH (time_column = 'time', series = 's')")
        shed.link.state = "down"
        for text in "s=1 n=1i 1", "s=2 n=1i 1", "s=01 n=2i 1", "s=3 n=1i 1":
            shed.queue("/api/v2/write", f"typed,{text}")
        shed.drain()
        self.assertEqual(json.loads(ask("SELECT count(*) AS c, max(n) AS n FROM typed")[1]), [{"c": 3, "n": 1}])
        self.assertEqual(json.loads(ask("SELECT line FROM apiary_rejected_lines")[1]), [{"line": "typed,s=01 n=2i 1"}])

        ask("CREATE TABLE latest (time TIMESTAMP, s VARCHAR PRIMARY KEY, n INT)")
        shed.link.state = "down"
        for n in 1, 2:
            shed.queue("/api/v2/write", f"latest,s=a n={n}i")
        shed.drain()
        self.assertEqual(json.loads(ask("SELECT n FROM latest")[1]), [{"n": 1}])

        # So far apart that they are not in memory together.
        shed.link.state = "down"
        ask("CREATE TABLE apart (k BIGINT PRIMARY KEY, n BIGINT, a BIGINT, b BIGINT)")
        for rows in "0,1", "\n".join(f"{k},1" for k in range(1, 150_000)), "0,2":
            shed.queue("/v1/tables/apart/rows", f"k,n\n{rows}", CSV)
        shed.drain()
        self.assertEqual(json.loads(ask("SELECT count(*) AS c, max(n) AS n FROM apart")[1]), [{"c": 150_000, "n": 1}])

        # Within one batch the last value wins, and that costs no request.
        shed.link.state, shed.link.writes = "down", 0
        for k in range(1, 50):
            shed.queue("/v1/tables/keyed/rows", f"k,n\n{k},7\n{k},1", CSV)
        shed.drain()
        self.assertEqual(json.loads(ask("SELECT count(*) AS c, max(n) AS n FROM keyed")[1]), [{"c": 50, "n": 1}])
        self.assertEqual(shed.link.writes, 1)
