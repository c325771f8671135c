"""The bucket and the ledger, at their edges: replies that are not the store's, clocks that step back, and statements that race."""
import contextlib, email.utils, http.client, http.server, os, signal, threading, time
from ..census.clients import attempt, sql_body
from .harness.cluster import APIARY, AWS, fetch, spawn
from .probes import probe, probe_on

CSV = {"Content-Type": "text/csv"}
PAGE = b"<html><body>Your data allowance has run out.</body></html>"


def until(condition, patience):
    end = time.time() + patience
    while not (holds := condition()) and time.time() < end:
        time.sleep(0.2)
    return holds


def write(s, t, x, node=0):
    """One row, under a key of its own. Gives the status."""
    return s.call(node, f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {**CSV, "Idempotency-Key": f"row-{x}"})[0]


def persist(s, t, x, node=0):
    """As a sender should: the same key again for as long as the outcome is unknown."""
    for _ in range(4):
        if (status := write(s, t, x, node)) == 200:
            break
        time.sleep(1)
    return status


def column(s, t, node):
    status, rows = s.sql(f"SELECT x FROM {t} ORDER BY 1", node=node)
    return [row["x"] for row in rows] if status == 200 else status


def create(s, t, options="", node=0):
    assert s.sql(f"CREATE TABLE {t} (x INT) {options}", node=node)[0] == 200


def restart_at(s, node, address):
    """Starts `node` again, with whatever listens at `address` as its store."""
    it = s.nodes[node]
    it.stop(signal.SIGTERM)
    it.process = spawn([APIARY, "node", "--bucket", s.cluster.url, "--listen", f"127.0.0.1:{it.port}", "--memory", "512MiB", "--threads", 2, *s.cluster.flags],
                       s.cluster.out / f"node{node}.log", {**AWS, "AWS_ENDPOINT_URL": f"http://{address}"})
    assert it.await_health()


@contextlib.contextmanager
def gateway(s, node):
    """Restarts `node` behind something on its way to the store. `gateway.answer(method, path, forward)` gives (status, headers, body)."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def serve(self):
            sent = self.rfile.read(int(self.headers.get("Content-Length", 0)))

            def forward():
                with contextlib.closing(http.client.HTTPConnection(s.cluster.store_at, timeout=30)) as store:
                    store.request(self.command, self.path, sent, dict(self.headers))
                    reply = store.getresponse()
                    return reply.status, {k.title(): v for k, v in reply.getheaders() if k.lower() not in ("connection", "transfer-encoding")}, reply.read()

            status, headers, body = server.answer(self.command, self.path, forward)
            self.send_response_only(status)
            for header in {**headers, **({} if self.command == "HEAD" else {"Content-Length": len(body)})}.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(b"" if self.command == "HEAD" else body)

        do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = serve

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def answer(self, method, path, forward):
            return forward()

        def handle_error(self, *_):
            pass

    with Server(("127.0.0.1", s.cluster.port + 30), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            restart_at(s, node, f"127.0.0.1:{s.cluster.port + 30}")
            yield server
        finally:
            s.nodes[node].stop()
            server.shutdown()


# ---- replies that are not the store's

def writes_after_two_seconds_of(s, t, reply):
    """Node 0 carries, and for two seconds gets `reply` to every request. Gives whether node 1, whose link was always well, can write afterwards."""
    with gateway(s, 0) as link:
        create(s, t)
        assert write(s, t, 1) == 200 and write(s, t, 2, node=1) == 200
        end, struck = time.time() + 2, []

        def answer(method, path, forward):
            if path == "/portal":
                return 200, {"Content-Type": "text/html"}, PAGE
            if time.time() < end:
                struck.append(path)
                return reply
            return forward()

        link.answer = answer
        time.sleep(6)
        assert struck
        end_of_patience = time.time() + 25
        while (status := write(s, t, 3, node=1)) != 200 and time.time() < end_of_patience:
            time.sleep(1)
        return (200, [1, 2, 3]), (status, column(s, t, node=1))


@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def writes_go_on_after_the_carrier_was_redirected_to_a_web_page(s, t):
    """P13: "What an outage or throttling delayed ends once the store recovers."

    674a16c follows the 302, takes the page for an unreadable ticket in slot after slot of every lane, and commits those positions when its link is
    back. Every writer's tickets are then behind its lane: 500 "the ticket was unreadable", and then 503 after 30 s for each write, on every node.
    """
    return writes_after_two_seconds_of(s, t, (302, {"Location": "/portal"}, b""))


@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def writes_go_on_after_the_carrier_was_shown_a_web_page(s, t):
    """The same with no redirect, as from a proxy's maintenance page. Refusing to follow redirects does not mend this one."""
    return writes_after_two_seconds_of(s, t, (200, {"Content-Type": "text/html"}, PAGE))


@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def an_upload_that_was_redirected_to_a_web_page_is_not_taken_as_stored(s, t):
    """protocol.md, W2: "An acknowledged write survives ... That version's files were uploaded before it was claimed."

    After a 303, 674a16c turns the PUT into a GET of the page, and takes its 200 and ETag for the store's. The write is acknowledged, its file is
    nowhere, and queries that need the file fail with 500.
    """
    with gateway(s, 0) as link:
        create(s, t)
        assert write(s, t, 1) == 200
        struck = []

        def answer(method, path, forward):
            if path == "/portal":
                return 200, {"Content-Type": "text/html", "ETag": '"65f1a2b3-39"'}, PAGE
            if method == "PUT" and path.endswith(".parquet") and not struck:
                struck.append(path)
                return 303, {"Location": "/portal"}, b""
            return forward()

        link.answer = answer
        assert persist(s, t, 2) == 200 and struck
    return [1, 2], column(s, t, node=1)


@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def a_bad_read_of_its_own_version_does_not_make_the_carrier_delete_committed_rows(s, t):
    """P1 and P168: an acknowledged write survives, and nothing depends "on a reply telling the truth".

    The PUT of a version lands but gets a 500, so its retry gets 412. The read that should settle it has one bit wrong on the way; the bucket is sound.
    674a16c takes any other bytes for a rival's version, and deletes the data file that its own version names. The client is then told 200.
    """
    with gateway(s, 0) as link:
        create(s, t)
        assert write(s, t, 1) == 200
        won, refused, garbled = {}, {}, []

        def answer(method, path, forward):
            status, headers, body = forward()
            if method == "PUT" and "/_delta_log/" in path and status == 200 and not won:
                won[path] = time.time()
                return 500, {}, b"<Error><Code>InternalError</Code></Error>"
            if method == "PUT" and status == 412 and path in won:
                refused.setdefault(path, time.time())
            if method == "GET" and status == 200 and path in won and time.time() < refused.get(path, won[path] + 5) + 0.7:
                garbled.append(path in refused)
                return status, headers, bytes([body[0] ^ 1]) + body[1:]
            return status, headers, body

        link.answer = answer
        assert persist(s, t, 2) == 200 and any(garbled), "no read after the 412 was garbled"
        assert b'"add"' in (s.cluster.root / "tables" / next(iter(won)).split("/tables/")[1]).read_bytes()
        time.sleep(2)
    s.restart(1)  # so that no row comes from its memory
    return [1, 2], column(s, t, node=1)


# ---- the store's time

def is_compacted(s, t):
    status, table = s.call(0, f"/v1/tables/{t}", method="GET")
    return status == 200 and table["files"] <= 1


def rows_left_by_retention(s, t):
    assert until(lambda: is_compacted(s, t), 90)
    until(lambda: column(s, t, node=0) != [1, 2, 3, 4], 12)
    rows = column(s, t, node=0)
    assert isinstance(rows, list)
    return rows


@probe_on(nodes=1, spread=["auto"])
def one_version_dated_1970_does_not_expire_rows_that_were_committed_today(s, t):
    """upkeep.md: "A row is kept for at least that long after it was committed."

    The store's machine has just booted without a clock, so one version is dated 1970. 674a16c dates all that it then compacts by that version alone,
    and drops it within seconds. That includes rows 1 to 3, whose own versions have the right date, as do all that follow.
    """
    create(s, t, "WITH (retention = '400 days')")
    assert all(write(s, t, x) == 200 for x in (1, 2, 3, 4))
    os.utime(max((s.cluster.root / "tables" / t / "_delta_log").glob("*.json")), (60, 60))
    assert not is_compacted(s, t)
    return [1, 2, 3], rows_left_by_retention(s, t)[:3]


@probe_on(nodes=1, spread=["auto"])
def a_reply_without_last_modified_does_not_expire_rows(s, t):
    """As above, but every clock is right: for a while a gateway leaves out Last-Modified. 674a16c reads that as 1970, and empties the table."""
    with gateway(s, 0) as link:
        create(s, t, "WITH (retention = '400 days')")
        assert all(write(s, t, x) == 200 for x in (1, 2, 3, 4)) and not is_compacted(s, t)
        stripped = []

        def answer(method, path, forward):
            status, headers, body = forward()
            if "/_delta_log/" in path and "Last-Modified" in headers:
                stripped.append(headers.pop("Last-Modified"))
            return status, headers, body

        link.answer = answer
        until(lambda: is_compacted(s, t), 15)
        del link.answer
        assert stripped
        return [1, 2, 3, 4], rows_left_by_retention(s, t)


@probe_on(nodes=1, spread=["auto"])
def the_date_on_a_gateways_error_is_not_taken_for_the_stores_time(s, t):
    """line-protocol.md: a line without a time "gets the store's time at its arrival".

    674a16c sets its clock by the Date of any reply. Behind a router that says 502 and believes it is 1970, lines are stored under 1970.
    """
    with gateway(s, 0) as link:
        assert s.lines(f"{t} v=1", node=0) == 204
        struck = []
        link.answer = lambda *request: struck.append(request) or (502, {"Date": email.utils.formatdate(60, usegmt=True)}, b"Bad Gateway")
        assert until(lambda: struck, 45)
        time.sleep(0.5)
        line = s.later(s.lines, f"{t} v=2", 0)
        time.sleep(1)
        del link.answer
        assert line.result() == 204 or s.lines(f"{t} v=2", node=0) == 204
        return (200, []), s.sql(f"SELECT * FROM {t} WHERE time < now() - INTERVAL '1 hour'", node=0)


# ---- statements that race

@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def a_delete_with_a_subquery_removes_only_rows_that_match_in_one_version(s, t):
    """upkeep.md: a DELETE "removes exactly the rows that match in one version".

    After losing a file to a rival (here a DELETE; a compaction does the same) 674a16c tests the rows of a newer version against the subquery's answer
    from the older. So "delete all but the newest" deletes the newest, 3, which matches in no version.
    """
    s.table(t)
    assert s.sql(f"INSERT INTO {t} VALUES (2), (-1)")[0] == 200
    with s.rule("slow", f"^GET .*/tables/{t}/data/", nodes=[0], secs=4):
        delete = s.later(s.sql, f"DELETE FROM {t} WHERE x <> (SELECT max(x) FROM {t})", None, 0)
        time.sleep(0.7)
        assert write(s, t, 3, node=1) == 200 and s.sql(f"DELETE FROM {t} WHERE x = -1") == (200, [{"count": 1}]) and not delete.done()
    delete.result()
    return [3], column(s, t, node=1)[-1:]


@probe
def a_drop_that_lands_late_does_not_drop_the_next_table_of_that_name(s, t):
    """protocol.md, W7: "A table made again gets nothing of the old one's."

    A reload script hangs on one node, is interrupted, and is run again on another. There is no id, as from any Postgres client. Appends, ALTERs and
    DELETEs name the table's id, but in 674a16c a DROP does not: the first one lands at last, and takes the new table and its acknowledged rows.
    """
    s.table(t)
    with s.rule("drop", f"^PUT .*/lanes/{t}/", nodes=[0], secs=1):
        with contextlib.suppress(OSError):
            fetch(s.nodes[0].port, "/v1/sql", "POST", sql_body(f"DROP TABLE {t}"), timeout=2)
        assert s.sql(f"DROP TABLE {t}")[0] == 200
        create(s, t, node=1)
        assert write(s, t, 2, node=1) == 200
    until(lambda: column(s, t, node=2) != [2], 12)
    return [2], column(s, t, node=2)


@probe_on(nodes=1, spread=["auto"])
def a_dropped_tables_history_is_kept_though_its_name_is_used_again(s, t):
    """sql.md: "A version can be read for the table's `history` after the next was committed, even if the table has been dropped."

    674a16c collects the old table by the new one's history. Line protocol makes a dropped table again at once, so there 30 days become one.
    """
    create(s, t, "WITH (history = '30 days')")
    version = s.call(0, f"/v1/tables/{t}/rows", b"x\n1", CSV)[1]["version"]
    past = f"{t} VERSION AS OF {version}"
    assert s.sql(f"DROP TABLE {t}", node=0)[0] == 200 and column(s, past, node=0) == [1]
    create(s, t, "WITH (history = '5 seconds')")
    until(lambda: time.sleep(2) or column(s, past, node=0) != [1], 40)
    return [1], column(s, past, node=0)


@probe
def add_column_if_not_exists_succeeds_on_several_nodes_at_once(s, t):
    """P26: contention gives "429 or 503 ..., never another 4xx". 674a16c tells the losers 400, for a second such column."""
    s.table(t)
    with s.rule("slow", f"^PUT .*/lanes/{t}/", secs=1):
        answers = [s.later(s.sql, f"ALTER TABLE {t} ADD COLUMN IF NOT EXISTS battery DOUBLE", None, node) for node in range(3)]
        statuses = [answer.result()[0] for answer in answers]
    assert 200 in statuses
    return [], [status for status in statuses if status not in (200, 429, 503)]


@probe
def a_line_goes_to_the_time_column_that_was_set_before_it_was_sent(s, t):
    """line-protocol.md: "Times then go to its `time_column`". After an ALTER on another node, 674a16c puts each node's next batch in the old one."""
    assert s.sql(f"CREATE TABLE {t} (a TIMESTAMP, b TIMESTAMP, v DOUBLE) WITH (time_column = 'a')")[0] == 200
    assert s.lines(f"{t} v=1 100", node=0) == 204
    assert s.sql(f"ALTER TABLE {t} SET (time_column = 'b')")[0] == 200
    assert s.lines(f"{t} v=2 200", node=0) == 204 or s.lines(f"{t} v=2 200", node=0) == 204
    return [{"a": None, "b": "1970-01-01T00:03:20Z"}], s.sql(f"SELECT a, b FROM {t} WHERE v = 2")[1]


@probe
def a_topped_up_batch_counts_once_though_an_earlier_batch_began_with_the_same_line(s, t):
    """line-protocol.md: lines count once however often they are sent, "also ... if more lines have been added at the end".

    674a16c keys the second batch by the hash of all its lines, where its longer retry never looks, and so doubles it.
    """
    first = f"{t} v=1 100\n"
    for body in (f"{t} v=2 101\n", f"{t} v=3 102\n", f"{t} v=3 102\n{t} v=4 103\n"):
        assert s.lines(first + body) == 204
    return [2, 3, 4], [row["v"] for row in s.sql(f"SELECT v FROM {t} WHERE v > 1 ORDER BY v")[1]]


# ---- a writer that has been idle

@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def a_writer_that_missed_one_hint_does_not_read_every_version_since_it_last_wrote(s, t):
    """P13: "What an outage or throttling delayed ends once the store recovers."

    If the outline has passed a writer's receipt before the writer reads it, 674a16c replays the ledger from that node's last write, and all its writes
    to the table get 503 meanwhile: here a minute, for eight minutes of a busy table, 150 ms from the store. The wait grows with the time it was idle.
    """
    restart_at(s, 1, s.cluster.store_at)
    s.table(t)

    def trickle(count, pause=0):
        for _ in range(count):
            assert attempt(s.nodes[1], f"/v1/tables/{t}/rows", b"x\n1", CSV)[0]["status"] == 200
            time.sleep(pause)

    trickle(2000)
    with s.rule("slow", nodes=[0], secs=0.15):
        with s.rule("refuse", "^GET .*/hints/", nodes=[0], status=503):
            s.later(write, s, t, 2)
            trickle(16, pause=0.25)
        trickle(12, pause=0.25)
        return 200, write(s, t, 3)


# ---- a directory, or a prefix, that is not as it seems

@probe_on(nodes=1, spread=["auto"], directory=True)
def files_that_apiary_did_not_write_are_not_deleted(s, t):
    """cli.md: start a node "on an empty prefix or a used one". collection.md: the swarm deletes "what it no longer needs".

    Given a folder that holds other things, 674a16c starts without a word, and its first sweep deletes everything below probes/ and notices/,
    whatever its name. Refusing to start there would do.
    """
    node, folder = s.nodes[0], s.cluster.work / "farm"
    theirs = [folder / "probes" / "calibration-2026.csv", folder / "notices" / "minutes" / "may.txt"]
    for path in theirs:
        path.parent.mkdir(parents=True)
        path.write_text("not Apiary's")
        os.utime(path, (time.time() - 86400,) * 2)
    node.stop()
    s.cluster.url, s.cluster.sweep = str(folder), "5s"
    node.start()
    assert node.await_health(10) or node.process.poll()
    until(lambda: not any(path.exists() for path in theirs), 15)
    return [], [path.name for path in theirs if not path.exists()]


@probe_on(nodes=2, spread=["auto"], directory=True, flags=["--no-upkeep"])
def a_directory_whose_disk_has_gone_is_an_outage_and_not_an_empty_bucket(s, t):
    """P26 and P5: an absent store gives 429 or 503, "never another 4xx", and a query sees every acknowledged write.

    With the disk unmounted, 674a16c takes each missing file for an empty slot. It answers from a stale version, and refuses a write to a table that
    exists with 404, on which a sender drops its batch.
    """
    create(s, t)
    create(s, f"{t}2")
    assert write(s, t, 1) == 200 and column(s, t, node=1) == [1] and write(s, t, 2) == 200
    s.cluster.root.rename(s.cluster.work / "away")
    s.cluster.root.mkdir()
    rows, status, fair = column(s, t, node=1), write(s, f"{t}2", 1, node=1), (500, 503, None)
    return ("right or refused", "refused"), ("right or refused" if rows in ([1, 2], *fair) else rows, "refused" if status in fair else status)


# ---- ids and lines

@probe_on(nodes=2, spread=["auto"])
def a_statements_id_lasts_a_day_though_keys_are_kept_for_less(s, t):
    """P127. http.md: "For at least a day ... If it was applied it is not applied again". Runs of keys are sealed every hundred versions."""
    s.sql(f"CREATE TABLE {t} (x INT) WITH (key_retention = '1 second', history = '5 seconds')")
    s.sql(f"INSERT INTO {t} VALUES (0)", t)
    for keys in (range(230), range(230, 350)):
        for key in keys:
            assert attempt(s.nodes[0], f"/v1/tables/{t}/rows", b"x\n1", {"Content-Type": "text/csv", "Idempotency-Key": str(key)})[0]["status"] == 200
        time.sleep(20)
    s.sql(f"INSERT INTO {t} VALUES (0)", t)
    return 1, s.count(f"{t} WHERE x = 0")


@probe_on(nodes=2, spread=["auto"])
def a_shorter_batch_whose_line_differs_below_a_microsecond_is_kept(s, t):
    """P46, P128. Sent alone, two such lines both count."""
    for body in (f"{t} v=1 1000\n{t} v=1 1000000003\n{t} v=5 9000000000", f"{t} v=1 1000\n{t} v=1 1000000002"):
        assert s.call(0, "/api/v2/write", body.encode())[0] == 204
    return 2, s.count(f"{t} WHERE time = '1970-01-01 00:00:01'")


@probe_on(nodes=3, spread=["always"], flags=["--no-upkeep"])
def the_id_of_a_job_is_refused_for_a_write_and_the_other_way_round(s, t):
    """P23."""
    s.table(t), s.sql(f"INSERT INTO {t} VALUES (2)", "write"), s.sql(f"SELECT sum(x + 1) FROM {t}", "job")
    assert not s.call(0, "/v1/queries/job", method="GET")[1]["local"]
    return (409, 409), (s.sql(f"DELETE FROM {t} WHERE x = 9", "job", 2)[0], s.sql(f"SELECT sum(x + 2) FROM {t}", "write", 2)[0])


@probe_on(nodes=3, spread=["auto"], flags=["--no-upkeep"])
def a_delete_can_be_followed_and_cancelled_by_its_id(s, t):
    """P36, P37. The DELETE is still reading its file, for 10 s, when its own node and another are asked about it."""
    create(s, t, node=1)
    s.sql(f"INSERT INTO {t} SELECT value FROM range(200000)")
    with s.rule("slow_reply", f"^GET .*/{t}/data/", nodes=[0], secs=10):
        sent = s.later(s.sql, f"DELETE FROM {t} WHERE x % 2 = 0", t, 0)
        time.sleep(3)
        seen = [s.call(node, f"/v1/queries/{t}", method=method)[0] for node, method in ((0, "GET"), (2, "GET"), (2, "DELETE"))]
        assert not sent.done() or seen[-1] == 200
        time.sleep(3)
    return ([200] * 3, 409, 200_000), (seen, sent.result()[0], s.count(t))
