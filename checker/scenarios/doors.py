"""Values that are changed, dropped or doubled on their way in or out, and client programs that mislead.

The Python package is taken from $APIARY_SOURCE/python (by default, ./python). A clear refusal passes wherever it is a fair fix.
"""
import collections, contextlib, datetime, http.client, http.server, os, shutil, signal, socket, subprocess, sys, threading, time
from decimal import Decimal
import pandas, psycopg, pyarrow as pa, pyarrow.parquet as pq
from ..census.clients import attempt, sql_body
from .harness.cluster import APIARY
from .probes import probe_on

one_node, two_nodes = probe_on(nodes=1, spread=["auto"]), probe_on(nodes=2, spread=["auto"])
REFUSED = "refused"


def must(s, sql, node=0):
    status, rows = s.sql(sql, node=node)
    assert status == 200, (sql, status, rows)
    return rows


def column(s, sql, node=0):
    return [value for row in must(s, sql, node) for value in row.values()]


def url(s, node=0):
    return f"http://127.0.0.1:{s.nodes[node].port}"


def command(*args, stdin=b"", stdout=subprocess.PIPE):
    done = subprocess.run([APIARY, *map(str, args)], input=stdin, stdout=stdout, stderr=subprocess.PIPE, timeout=120)
    print(f"    apiary {args[0]} -> exit {done.returncode}: {(done.stdout or b'')[-150:]!r} {done.stderr[-250:]!r}")
    return done


def package():
    sys.path.insert(0, os.path.join(os.environ.get("APIARY_SOURCE", "."), "python"))
    import apiary
    return apiary


def ask(connection, sql, parameters=None):
    """The first column of the answer, or REFUSED."""
    try:
        cursor = connection.execute(sql, parameters)
        got = [row[0] for row in cursor] if cursor.description else []
    except psycopg.Error as error:
        assert error.sqlstate and error.sqlstate[:2] in ("0A", "22", "25", "42"), error
        got = REFUSED
    print(f"    {sql} {parameters or ''} -> {got}")
    return got


def misstored(s, t, kind, cases):
    """Inserts each literal, by HTTP, into a column of this type. Gives those that are neither refused nor read back as their right value.

    The first is a plain one, which must be taken.
    """
    must(s, f"CREATE TABLE {t} (k INT, v {kind})")
    wrong = {}
    for k, (literal, right) in enumerate(cases.items()):
        status, _ = s.sql(f"INSERT INTO {t} VALUES ({k}, {literal})", node=0)
        assert status == 200 or k > 0 and status == 400, status
        with s.postgres() as connection:
            stored = ask(connection, f"SELECT v FROM {t} WHERE k = {k}")
        if stored != ([right] if status == 200 else []):
            wrong[literal] = str(stored[0])
    return wrong


@contextlib.contextmanager
def server(port, answer):
    """An HTTP server that calls `answer(handler, body)` for each request."""
    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle_any(self):
            self.close_connection = True
            with contextlib.suppress(OSError):
                answer(self, self.rfile.read(int(self.headers.get("Content-Length", 0))))

        do_GET = do_POST = do_DELETE = handle_any
        log_message = lambda *_: None

    with http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler) as listener:
        threading.Thread(target=listener.serve_forever, daemon=True).start()
        try:
            yield f"http://127.0.0.1:{port}"
        finally:
            listener.shutdown()


def pass_on(s, client, body):
    """Sends a request that `server` took on to the first node."""
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", s.nodes[0].port, timeout=60)) as link:
        link.request(client.command, client.path, body, {name: value for name, value in client.headers.items() if name.lower() != "host"})
        reply = link.getresponse()
        return reply, reply.read()


# ---- apiary sql

def archive_script(s, t):
    must(s, f"CREATE TABLE {t} (x INT)")
    must(s, f"INSERT INTO {t} VALUES (1001), (1002), (1003)")
    return f"SELECT x FROM {t} ORDER BY x;\nDELETE FROM {t};\n".encode()


@one_node
def a_later_statement_of_a_script_does_not_overwrite_the_exported_rows(s, t):
    """cli.md: `apiary sql --output FILE` writes the answer to that file, and takes a script on standard input.

    674a16c creates the file anew for each statement. After "export, then DELETE" it holds only `count` and `3`, the table is empty, and the
    status is 0. Keeping every answer passes, and so does refusing the script before the DELETE.
    """
    file = s.cluster.work / "archive.csv"
    command("sql", "--url", url(s), "--output", file, stdin=archive_script(s, t))
    exported = file.read_text() if file.exists() else ""
    print(f"    the file: {exported!r}")
    left = column(s, f"SELECT x FROM {t}")
    return [], [x for x in (1001, 1002, 1003) if x not in left and str(x) not in exported]


@one_node
def a_script_stops_when_its_answer_could_not_be_written(s, t):
    """cli.md: "A script stops at its first error", and a command that fails "exits with a status other than 0".

    `apiary sql --format csv < archive.sql | ssh backup ...`, and ssh has failed. 674a16c takes the broken pipe for a success, goes on to the
    DELETE, and exits with 0. The rows are nowhere. (psql ends at the broken pipe.)
    """
    reader, writer = os.pipe()
    os.close(reader)
    command("sql", "--url", url(s), "--format", "csv", stdin=archive_script(s, t), stdout=writer)
    os.close(writer)
    return 3, s.count(t, node=0)


# ---- an answer that is cut short, over HTTP/1.0

LONG_ROWS = 4_000_000
LONG_QUERY = f"SELECT value AS n FROM generate_series(1, {LONG_ROWS}) WHERE md5(md5(md5(CAST(value AS VARCHAR)))) <> 'x'"


def ask_in_http_1_0(s, method, path, headers, body):
    link = socket.create_connection(("127.0.0.1", s.nodes[0].port), 60)
    headers = {**{name.lower(): value for name, value in headers.items()}, "host": f"127.0.0.1:{s.nodes[0].port}", "content-length": len(body)}
    link.sendall(f"{method} {path} HTTP/1.0\r\n{''.join(f'{name}: {value}' + chr(13) + chr(10) for name, value in headers.items())}\r\n".encode() + body)
    with link:
        reply = http.client.HTTPResponse(link)
        reply.begin()
        return reply


def rows_of_an_answer_whose_node_gets(s, number):
    """Gives "whole" unless a part of the answer ended just as the whole would have."""
    reply = ask_in_http_1_0(s, "POST", "/v1/sql", {"Accept": "text/csv"}, sql_body(LONG_QUERY))
    if reply.status in (400, 426, 505) and must(s, LONG_QUERY + " LIMIT 1"):
        return "whole"
    assert reply.status == 200, reply.status
    first = reply.read(100_000)
    s.nodes[0].stop(number)
    try:
        rows = (first + reply.read()).count(b"\n") - 1
    except (ConnectionError, http.client.IncompleteRead):
        return "whole"
    return "whole" if rows == LONG_ROWS else f"{rows} rows of {LONG_ROWS}, and a clean end"


@one_node
def an_http_1_0_answer_does_not_end_cleanly_when_its_node_is_restarted(s, t):
    """http.md: an answer "that fails after its first rows have left ends with a broken connection, so it cannot be taken for a whole one".

    HTTP/1.0 has no chunks, and is what nginx speaks to a node unless told otherwise. 674a16c resets the connection only if the *query* fails.
    When its 10 s after SIGTERM are over it closes in the ordinary way, and the client has a short CSV with status 200.
    """
    return "whole", rows_of_an_answer_whose_node_gets(s, signal.SIGTERM)


@one_node
def an_http_1_0_answer_does_not_end_cleanly_when_its_node_is_killed(s, t):
    """As above; cli.md: "Killing a node is just as safe". The kernel closes in the ordinary way, unless SO_LINGER was set to 0 beforehand."""
    return "whole", rows_of_an_answer_whose_node_gets(s, signal.SIGKILL)


@two_nodes
def apiary_sql_does_not_take_an_arrow_stream_without_its_end_for_a_whole_answer(s, t):
    """cli.md: "Nothing is written until the whole answer has arrived, so a change of node midway cannot leave half an answer".

    The first address is a proxy that behaves as nginx does: HTTP/1.0 to the node, chunks to the client, and a reset passed on. The node is killed
    midway. 674a16c does not look for Arrow's end marker, so it writes the rows that it has and exits with 0, without trying the second node.
    """
    killed, statuses = [], []

    def relay(client, body):
        reply = ask_in_http_1_0(s, client.command, client.path, client.headers, body)
        statuses.append(reply.status)
        client.send_response(reply.status)
        for name, value in reply.getheaders():
            if name.lower() not in ("content-length", "connection", "date"):
                client.send_header(name, value)
        client.send_header("Transfer-Encoding", "chunked")
        client.send_header("Connection", "close")
        client.end_headers()
        passed = 0
        while part := reply.read1(1 << 16):
            client.wfile.write(b"%x\r\n%s\r\n" % (len(part), part))
            passed += len(part)
            if passed > 500_000 and not killed:
                killed.append(s.nodes[0].stop())
        client.wfile.write(b"0\r\n\r\n")

    with server(s.cluster.port + 30, relay) as proxy:
        done = command("sql", "--url", f"{proxy},{url(s, 1)}", "--format", "csv", LONG_QUERY)
    assert killed or statuses[0] in (400, 426, 505), statuses
    return LONG_ROWS, done.stdout.count(b"\n") - 1 if done.returncode == 0 else LONG_ROWS


# ---- apiary load

def slow_to_refuse(s):
    """A link to the node over which a 409 takes two seconds, so that the race between batches always ends alike."""
    def relay(client, body):
        reply, data = pass_on(s, client, body)
        time.sleep(2 * (reply.status == 409))
        client.send_response(reply.status)
        for name, value in reply.getheaders():
            if name.lower() not in ("content-length", "transfer-encoding", "connection", "date"):
                client.send_header(name, value)
        client.send_header("Content-Length", len(data))
        client.send_header("Connection", "close")
        client.end_headers()
        client.wfile.write(data)

    return server(s.cluster.port + 30, relay)


def doubled(s, t):
    return column(s, f"SELECT count(*) - count(DISTINCT x) AS doubled FROM {t}")[0]


@one_node
def finishing_a_load_with_another_batch_size_doubles_nothing(s, t):
    """cli.md: "run it again with `--id` and the same files ... and only the missing batches are added". Neither it nor the printed hint names the size.

    A batch's key is its number, and several are sent at once. 674a16c has the first refused with 409, while the next, whose numbers are new and
    whose rows are not, are committed. Those keys then refuse the right batches, so every later run fails too.
    """
    must(s, f"CREATE TABLE {t} (x INT)")
    file, lines = s.cluster.work / f"{t}.csv", [f"{x}\n" for x in range(100_000, 130_000)]
    file.write_text("".join(["x\n", *lines[:15_000], "bad\n", *lines[15_000:]]))
    assert command("load", "--url", url(s), "--id", "june", "--batch-size", "64KiB", file).returncode != 0
    assert 0 < s.count(t, node=0) <= 15_000
    file.write_text("".join(["x\n", *lines]))
    with slow_to_refuse(s) as link:
        command("load", "--url", link, "--id", "june", "--batch-size", "16KiB", file)
    command("load", "--url", url(s), "--id", "june", "--batch-size", "64KiB", file)
    return dict(doubled=0, distinct=30_000), dict(doubled=doubled(s, t), distinct=column(s, f"SELECT count(DISTINCT x) FROM {t}")[0])


@one_node
def finishing_a_load_whose_pattern_now_matches_another_file_doubles_nothing(s, t):
    """cli.md: `apiary load --table readings 2026-*.parquet`, again with `--id`: "nothing is applied twice".

    The same command line now also matches a file that came late, and sorts first. A key is the file's place in the list, so 674a16c fails with
    409 for the first places, and meanwhile loads the last file again under a new one.
    """
    must(s, f"CREATE TABLE {t} (x INT)")
    files = [s.cluster.work / f"2026-0{month}.csv" for month in (1, 2, 3)]
    for x, file in enumerate(files):
        file.write_text(f"x\n{x}\n")
    assert command("load", "--url", url(s), "--id", "spring", "--table", t, *files[1:]).returncode == 0
    with slow_to_refuse(s) as link:
        command("load", "--url", link, "--id", "spring", "--table", t, *files)
    return 0, doubled(s, t)


def arrow_stream(table):
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


@one_node
def apiary_load_does_not_ignore_what_follows_an_arrow_stream(s, t):
    """cli.md: `some-export | apiary load -`, and values "follow the same rules as over HTTP", which refuses a stream that "goes on after its end".

    `cat *.arrows | apiary load - --format arrow`: 674a16c loads the first stream, drops the rest, and exits with 0.
    """
    must(s, f"CREATE TABLE {t} (x BIGINT)")
    streams = arrow_stream(pa.table({"x": [1, 2]})) + arrow_stream(pa.table({"x": [3, 4]}))
    done = command("load", "-", "--url", url(s), "--table", t, "--format", "arrow", stdin=streams)
    return 4, s.count(t, node=0) if done.returncode == 0 else 4


@one_node
def a_parquet_page_that_fails_its_own_checksum_is_refused(s, t):
    """http.md: a body that "is not in its format" gets 400. The file has page checksums, as Spark's do, and one bit of it has rotted on an SD card.

    674a16c does not check them, by HTTP or in `apiary load`, and stores the wrong number.
    """
    must(s, f"CREATE TABLE {t} (x BIGINT)")
    value, file = 0x1122334455, s.cluster.work / f"{t}.parquet"
    pq.write_table(pa.table({"x": [value]}), file, write_page_checksum=True, compression="none", use_dictionary=False, write_statistics=False)
    body = bytearray(file.read_bytes())
    body[body.index(value.to_bytes(8, "little"))] ^= 1
    file.write_bytes(body)
    reply, _ = attempt(s.nodes[0], f"/v1/tables/{t}/rows", bytes(body), {"Content-Type": "application/vnd.apache.parquet"})
    assert reply["status"] in (200, 400), reply
    command("load", "--url", url(s), file)
    return [], column(s, f"SELECT x FROM {t}")


# ---- the Python package

@one_node
def a_named_level_of_a_pandas_index_is_written(s, t):
    """python/README.md: "A pandas index is written if it has a name".

    `groupby("field").rolling(...)`, `groupby(...).apply(...)` and `concat(..., names=["field"])` give an index of a named level and an unnamed one.
    674a16c drops both, and says that the rows were written. `field` is NULL in all of them.
    """
    apiary = package()
    must(s, f"CREATE TABLE {t} (field INT, moisture DOUBLE)")
    frame = pandas.DataFrame({"field": [7, 8], "moisture": [0.25, 0.5]}).groupby("field")[["moisture"]].rolling(1).mean()
    assert list(frame.index.names) == ["field", None]
    with contextlib.suppress(ValueError, apiary.Refused):
        apiary.Client(url(s)).write(t, frame)
    return True, column(s, f"SELECT field FROM {t} ORDER BY moisture") in ([7, 8], [])


@one_node
def the_same_rows_and_key_finish_a_write_however_they_lie_in_memory(s, t):
    """`Client.write`: "Called again with the same rows and `key`, even by another program, it adds only what is missing".

    674a16c cuts and hashes the bytes as they lie in memory. The same table in other chunks, as any query or threaded reader gives it, is Refused
    with 409, so a write that was cut short can only be left half done, or doubled under a new key.
    """
    apiary = package()
    must(s, f"CREATE TABLE {t} (x BIGINT)")
    farm, rows = apiary.Client(url(s)), pa.table({"x": [1, 2, 3, 4]})
    again = pa.concat_tables([rows.slice(0, 2), rows.slice(2)])
    assert again.equals(rows) and farm.write(t, rows, key="june").rows == 4
    try:
        outcome = farm.write(t, again, key="june").rows
    except apiary.Refused as refusal:
        outcome = str(refusal)
    return (4, 4), (outcome, s.count(t, node=0))


@one_node
def refused_is_not_raised_after_an_attempt_whose_outcome_is_unknown(s, t):
    """python/README.md: `Refused` means that "nothing of it was applied". It carries no key, so whoever tries again doubles the rows.

    The first address commits the write, and its answer is lost. The second turns it away, as a gateway or a board that has been given other work
    does. 674a16c forgets the first attempt and raises Refused. Success passes, and so does `Unavailable`.
    """
    apiary = package()
    must(s, f"CREATE TABLE {t} (x BIGINT)")
    lose_the_answer, turn_away = lambda client, body: pass_on(s, client, body), lambda client, _: client.send_error(404)
    with server(s.cluster.port + 30, lose_the_answer) as first, server(s.cluster.port + 31, turn_away) as second:
        try:
            outcome = apiary.Client([first, second], patience=1).write(t, pa.table({"x": [1]}))
        except apiary.Error as error:
            outcome = error
    print(f"    {outcome!r:.100}")
    assert s.count(t, node=0) == 1
    return False, isinstance(outcome, apiary.Refused)


@one_node
def an_answer_that_breaks_off_among_its_headers_is_asked_for_again(s, t):
    """python/README.md: when a node's "answer breaks off, the same request goes to the next", and a call fails with `Refused` or `Unavailable`.

    http.client takes such an answer for 200 with no body. 674a16c raises JSONDecodeError, without a key, for a write that was committed.
    """
    apiary = package()
    must(s, f"CREATE TABLE {t} (x BIGINT)")

    def break_off(client, body):
        pass_on(s, client, body)
        client.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Type: application/json\r\n")

    with server(s.cluster.port + 30, break_off) as first:
        try:
            outcome = apiary.Client([first, url(s)]).write(t, pa.table({"x": [1]})).rows
        except Exception as error:
            outcome = type(error).__name__
    return (1, 1), (outcome, s.count(t, node=0))


# ---- the values of an INSERT

@one_node
def an_epoch_number_is_not_stored_as_a_time_in_1970(s, t):
    """http.md: a TIMESTAMP refuses "numbers, whose unit would be a guess". Postgres and DuckDB both refuse these INSERTs.

    674a16c takes them as microseconds, although its own `CAST(1782907200 AS TIMESTAMP)` is noon on 2026-07-01. Every reading lands in January 1970.
    """
    noon = datetime.datetime(2026, 7, 1, 12)
    return {}, misstored(s, t, "TIMESTAMP", {"'2026-07-01T12:00:00Z'": noon, "1782907200": noon, "1782907200.0": noon, "1782907200000": noon})


@one_node
def a_decimal_literal_is_stored_with_its_own_digits(s, t):
    """http.md: "A value is stored only if its column can hold it". Postgres and DuckDB store the digits as written, and round a half up.

    674a16c reads the literal as a DOUBLE first, so 1.1 is stored as 1.100000000000000128, and 1.005 as 1.00. psycopg2 writes every Decimal so.
    """
    fine = {text: Decimal(text) for text in ("0.5", "1.1", "1234.5678", "5000000.25")}
    money = {"0.5": Decimal("0.5"), "1234567890123456.78": Decimal("1234567890123456.78"), "1.005": Decimal("1.01")}
    long = {"7": 7, "123456789012345678901234567890": Decimal("123456789012345678901234567890")}
    return {}, misstored(s, "a", "DECIMAL(38, 18)", fine) | misstored(s, "b", "DECIMAL(20, 2)", money) | misstored(s, "c", "DECIMAL(38, 0)", long)


@one_node
def an_insert_does_not_cut_off_or_overflow_a_number(s, t):
    """http.md: integers refuse `7.5`, and floats `1e999`. For an INSERT Postgres and DuckDB agree: they round the first three, and refuse the others.

    674a16c stores 2, 0, 28, the least BIGINT, and infinity. sql.md owns up only to what an explicit CAST does.
    """
    whole = {"7": 7, "2.7": 3, "0.9999": 1, "0.29 * 100": 29, "-9223372036854775809": REFUSED}
    return {}, misstored(s, "a", "BIGINT", whole) | misstored(s, "b", "REAL", {"0.5": 0.5, "1e39": REFUSED})


@one_node
def a_local_midnight_is_not_taken_for_the_day_before(s, t):
    """Postgres and DuckDB agree that '2026-07-01T00:00:00+02:00' as a DATE is July 1. node-postgres sends every JavaScript Date so.

    674a16c goes through UTC: it stores June 30, and `day = $1` finds the rows of June 30. As rows by HTTP, the same text is refused.
    """
    july = datetime.date(2026, 7, 1)
    wrong = misstored(s, "a", "DATE", {"'2026-07-01'": july, "'2026-07-01T00:00:00.000+02:00'": july, "'2026-07-01 23:30:00-05'": july})
    must(s, f"CREATE TABLE {t} (day DATE)")
    must(s, f"INSERT INTO {t} VALUES ('2026-06-30'), ('2026-07-01')")
    with s.postgres() as connection:
        found = ask(connection, f"SELECT day FROM {t} WHERE day = %s", ["2026-07-01T00:00:00.000+02:00"])
    return ({}, True), (wrong, found in ([july], REFUSED))


@one_node
def a_date_without_its_quotes_does_not_delete_every_row(s, t):
    """Postgres and DuckDB both refuse to compare a DATE with an integer, or to store one in it.

    To 674a16c `2026-07-01` is 2018 days after 1970, so the DELETE empties the table, and an INSERT stores 1975-07-12.
    """
    must(s, f"CREATE TABLE {t} (day DATE)")
    must(s, f"INSERT INTO {t} VALUES ('2025-01-01'), ('2026-06-30')")
    s.sql(f"DELETE FROM {t} WHERE day > 2026-07-01", node=0)
    return (2, {}), (s.count(t, node=0), misstored(s, "a", "DATE", dict.fromkeys(["'2026-07-01'", "2026-07-01"], datetime.date(2026, 7, 1))))


@one_node
def a_comment_that_begins_with_an_exclamation_mark_is_not_run(s, t):
    """To Postgres and DuckDB `/*! ... */` is a comment. 674a16c runs what is in it, as MySQL does, and here deletes every row."""
    must(s, f"CREATE TABLE {t} (x INT)")
    must(s, f"INSERT INTO {t} VALUES (1), (2)")
    s.sql(f"DELETE FROM {t} WHERE x = 99 /*! OR x > 0 */", node=0)
    return 2, s.count(t, node=0)


@one_node
def a_subquery_in_the_values_of_an_insert_is_not_an_internal_error(s, t):
    """sql.md: `INSERT INTO t VALUES ...`, with subqueries. 674a16c answers 500, "the outcome is unknown", and by Postgres 40003."""
    must(s, f"CREATE TABLE {t} (x INT)")
    must(s, f"INSERT INTO {t} VALUES (1)")
    status, _ = s.sql(f"INSERT INTO {t} VALUES ((SELECT max(x) + 1 FROM {t}))", node=0)
    return True, (status, column(s, f"SELECT x FROM {t} ORDER BY x")) in ((200, [1, 2]), (400, [1]))


# ---- instants that lose their zone

@one_node
def now_at_a_time_zone_is_the_time_there(s, t):
    """sql.md: `ts AT TIME ZONE z` is "the same instant, with that zone's calendar", and local days are `date_trunc('day', ts AT TIME ZONE z)`.

    In 674a16c `now()` has no zone, so its UTC digits are taken for that zone's. "Today so far" then starts a day early for the first hours of each
    local day east of Greenwich, and finds nothing in the evenings west of it. Of these two zones, one is always on another day than UTC.
    """
    must(s, f"CREATE TABLE {t} (ts TIMESTAMP)")
    must(s, f"INSERT INTO {t} VALUES (now()), (now() - INTERVAL '24 hours')")
    today = lambda zone: f"date_trunc('day', ts AT TIME ZONE '{zone}') >= date_trunc('day', now() AT TIME ZONE '{zone}')"
    rows_today = [column(s, f"SELECT count(*) AS n FROM {t} WHERE {today(zone)}")[0] for zone in ("Pacific/Kiritimati", "Etc/GMT+12")]
    [hours] = must(s, "SELECT extract(hour FROM now() AT TIME ZONE 'Asia/Tokyo') AS tokyo, extract(hour FROM now() AT TIME ZONE 'UTC') AS utc")
    return dict(rows_today=[1, 1], tokyo_is_ahead_by=9), dict(rows_today=rows_today, tokyo_is_ahead_by=(hours["tokyo"] - hours["utc"]) % 24)


@one_node
def a_timestamptz_keeps_its_instant_at_a_time_zone(s, t):
    """postgres.md: "`ts AT TIME ZONE 'Europe/London'` is still the same instant". Postgres and DuckDB agree that 23:00 UTC is 01:00 in Madrid.

    In 674a16c `::timestamptz` and `to_timestamp` give a time without a zone, so the hour is 23. psycopg2 and SQLAlchemy send every aware datetime
    with that cast. Clients are also told that `now()` and `$1::timestamptz` are `timestamp`, which some drivers read and write as local time.
    """
    instant = datetime.datetime(2026, 7, 1, 23, tzinfo=datetime.timezone.utc)
    spellings = [("%s", [instant]), ("%s::timestamptz", [instant]), (f"'{instant}'::timestamptz", None), (f"to_timestamp({instant.timestamp():.0f})", None)]
    with s.postgres() as connection:
        hours = [ask(connection, f"SELECT extract(hour FROM {text} AT TIME ZONE 'Europe/Madrid') AS h", values) for text, values in spellings]
        [now] = ask(connection, "SELECT now()")
    return dict(hours=[[1]] * 4, now_has_a_zone=True), dict(hours=hours, now_has_a_zone=now.tzinfo is not None)


# ---- Postgres

@one_node
def after_40003_a_look_on_the_same_connection_tells_the_outcome(s, t):
    """postgres.md: after 40003 a write "was applied wholly or not at all, and you must look to see which".

    674a16c answers a time-out or a cancel at once, while the commit is still on its way. The look finds nothing and the row comes later, so whoever
    follows the manual doubles it. (With no fault at all, a time-out of about a commit's length shows this too.) Waiting for the outcome passes.
    """
    must(s, f"CREATE TABLE {t} (x INT)")
    must(s, f"INSERT INTO {t} VALUES (1)")
    with s.postgres() as connection, s.rule("slow", f"^PUT .*/(lanes/{t}|tables/{t}/_delta_log)/", secs=3):
        connection.execute("SET statement_timeout = 1000")
        with contextlib.suppress(psycopg.errors.StatementCompletionUnknown, psycopg.errors.QueryCanceled):
            connection.execute(f"INSERT INTO {t} VALUES (2)")
        connection.execute("SET statement_timeout = 0")
        seen = ask(connection, f"SELECT x FROM {t} ORDER BY x")
    assert s.cluster.counts().get("slow"), "the commit was not under way"
    time.sleep(10)
    return seen, column(s, f"SELECT x FROM {t} ORDER BY x")


@one_node
def a_list_of_texts_stays_a_list_outside_any(s, t):
    """postgres.md: "`$1` may stand wherever a constant may". psycopg 3 and node-postgres send a list of texts without a type, as `{a,b}`.

    Anywhere but straight after `ANY(`, 674a16c casts that to a list of the one text '{a,b}', as it does the literal '{a,b}'::text[]. So the usual
    bulk insert stores '{a,b}' and NULL, and "delete all but these" deletes these too.
    """
    must(s, f"CREATE TABLE {t} (x INT, sensor VARCHAR)")
    got = {}
    with s.postgres() as connection:
        if ask(connection, f"INSERT INTO {t} SELECT unnest(%s::int[]) AS x, unnest(%s::text[]) AS sensor", [[1, 2], ["a", "b"]]) != REFUSED:
            got["inserted"] = column(s, f"SELECT sensor FROM {t} ORDER BY x")
        for name, condition, parameters in [("parameter", "NOT sensor = ANY(CAST(%s AS text[]))", [["a", "b"]]),
                                            ("literal", "sensor <> ALL('{a,b}'::text[])", None)]:
            must(s, f"DELETE FROM {t}")
            must(s, f"INSERT INTO {t} VALUES (1, 'a'), (2, 'b'), (3, 'c')")
            if ask(connection, f"DELETE FROM {t} WHERE {condition}", parameters) != REFUSED:
                got[f"kept by a {name}"] = column(s, f"SELECT sensor FROM {t} ORDER BY x")
    return dict.fromkeys(got, ["a", "b"]), got


@one_node
def a_number_sent_without_a_type_is_not_compared_as_text(s, t):
    """postgres.md: a parameter "is planned as that constant". node-postgres, PHP and psql's \\bind send every number as text without a type.

    Postgres gives it the type of its context. 674a16c turns the context into text, so the greatest of 9, 10 and 100 is '9.0'.
    """
    must(s, f"CREATE TABLE {t} (v DOUBLE)")
    must(s, f"INSERT INTO {t} VALUES (9), (10), (100)")
    cases = [(f"SELECT max(CASE WHEN v > 0 THEN v ELSE %s END) FROM {t}", "0", [100]),
             (f"SELECT v FROM {t} UNION ALL SELECT %s ORDER BY 1", "20", [9, 10, 20, 100]),
             (f"SELECT v FROM {t} WHERE v > ALL(%s) ORDER BY 1", "{9,10}", [100]),
             (f"SELECT v FROM {t} WHERE v < ANY(%s) ORDER BY 1", "{9,10}", [9])]
    with s.postgres() as connection:
        assert ask(connection, f"SELECT v FROM {t} WHERE v > %s ORDER BY 1", ["9"]) == [10, 100]
        return [], [got for sql, value, right in cases if (got := ask(connection, sql, [value])) not in (right, REFUSED)]


@one_node
def bytes_that_were_read_as_text_can_be_written_back(s, t):
    """postgres.md: "`'\\x00ff'::bytea` is two" bytes, and that is how a BYTEA is sent to a client, and how pg_dump writes it, without the cast.

    674a16c knows only that very spelling. In these it stores the six characters.
    """
    must(s, f"CREATE TABLE {t} (k INT, v BYTEA)")
    spellings = [(r"'\x00ff'::bytea", None), (r"'\x00ff'", None), (r"CAST('\x00ff' AS bytea)", None), ("%s", [r"\x00ff"]), ("%s::bytea", [r"\x00ff"])]
    with s.postgres() as connection:
        for k, (spelling, parameters) in enumerate(spellings):
            ask(connection, f"INSERT INTO {t} VALUES ({k}, {spelling})", parameters)
    return {"00ff"}, set(column(s, f"SELECT v FROM {t}"))


@one_node
def a_prepared_statement_does_not_give_values_under_each_others_names(s, t):
    """asyncpg and pgx keep the columns that Describe gave, and rely on Postgres's "cached plan must not change result type" if a name changes.

    674a16c compares only the types. When the table is made again with its columns in another order, the moisture comes as the temperature.
    """
    must(s, f"CREATE TABLE {t} (temperature DOUBLE, moisture DOUBLE)")
    with s.postgres() as connection:
        connection.pgconn.prepare(b"latest", f"SELECT * FROM {t}".encode())
        described = connection.pgconn.describe_prepared(b"latest")
        names = [described.fname(at) for at in range(described.nfields)]
        assert names == [b"temperature", b"moisture"]
        for sql in (f"DROP TABLE {t}", f"CREATE TABLE {t} (moisture DOUBLE, temperature DOUBLE)", f"INSERT INTO {t} VALUES (0.25, 20)"):
            must(s, sql)
        answer = connection.pgconn.exec_prepared(b"latest", [])
        return 20, float(answer.get_value(0, names.index(b"temperature"))) if answer.ntuples else 20


@one_node
def a_connection_that_asked_to_be_read_only_cannot_delete(s, t):
    """PGOPTIONS='-c default_transaction_read_only=on' is the usual guard for exploring. `SET` of it is refused; at start-up 674a16c ignores it."""
    must(s, f"CREATE TABLE {t} (x INT)")
    must(s, f"INSERT INTO {t} VALUES (1)")
    s.postgres().close()
    guarded = dict(host="127.0.0.1", port=s.nodes[0].pg_port, dbname="apiary", user="j", options="-c default_transaction_read_only=on")
    with contextlib.suppress(psycopg.OperationalError), psycopg.connect(**guarded, autocommit=True) as connection:
        ask(connection, f"DELETE FROM {t}")
    return 1, s.count(t, node=0)


# ---- line protocol

@one_node
def lines_go_to_the_table_that_was_declared_under_their_name(s, t):
    """line-protocol.md: "To choose types yourself, `CREATE TABLE` first", and "every later query on any node sees it".

    SQL folds `Soil` to `soil`, and line protocol does not. 674a16c answers 204 and makes a second table, "Soil", without the declared types or
    retention. `SELECT ... FROM Soil` finds nothing.
    """
    must(s, "CREATE TABLE Soil (ts TIMESTAMP, moisture DOUBLE) WITH (time_column = 'ts')")
    status = s.lines("Soil moisture=0.25 1782907200", node=0)
    assert status in (204, 400, 409), status
    return int(status == 204), s.count("Soil", node=0)


@one_node
def a_topped_up_batch_counts_once_though_an_earlier_one_began_alike(s, t):
    """line-protocol.md: lines "count once however often they are sent ... also if more lines have been added at the end".

    A board begins each batch with the same line, which says when it was started. In 674a16c every batch but the first is then keyed by its
    whole, so a retry with one more line stores all the others again.
    """
    boot = f"{t},kind=boot v=0 100\n"
    for lines in (f"{t} v=1 101\n", f"{t} v=2 102\n", f"{t} v=2 102\n{t} v=3 103\n"):
        assert s.lines(boot + lines, node=0) == 204
    return [1, 2, 3], column(s, f"SELECT v FROM {t} WHERE v > 0 ORDER BY v")


@one_node
def a_line_that_equals_another_counts_once_wherever_it_comes(s, t):
    """line-protocol.md: a point is known by its tags and its time. Two equal lines are one row, whether they are sent together or apart."""
    for table, bodies in (("together", [2]), (t, [1, 2])):
        for tips in bodies:
            assert s.lines(f"{table} mm=0.2 100\n" * tips, node=0) == 204
    return (1, 1), (s.count("together", node=0), s.count(t, node=0))


@one_node
def a_field_is_stored_with_its_own_digits_or_refused(s, t):
    """line-protocol.md: an existing column may be "any kind of number that can hold the value". As Arrow, each of these is exact or refused.

    674a16c rounds an integer that does not fit a float column, and takes a number without `i` through a double on its way to BIGINT or DECIMAL.
    """
    must(s, f"CREATE TABLE {t} (ts TIMESTAMP, meter REAL, nanos BIGINT, money DECIMAL(20, 2)) WITH (time_column = 'ts')")
    wrong = {}
    for name, value in dict(meter="16777217i", nanos="1782907200123456789", money="1234567890123456.78").items():
        status = s.lines(f"{t} {name}={value} 100", node=0)
        assert status in (204, 400), status
        with s.postgres() as connection:
            stored = ask(connection, f"SELECT {name} FROM {t} WHERE {name} IS NOT NULL")
        if status == 204 and Decimal(stored[0]) != Decimal(value.rstrip("i")):
            wrong[value] = str(stored[0])
    return {}, wrong


# ---- the catalog, and clients that retry

@two_nodes
def the_catalog_lists_each_tables_own_columns(s, t):
    """P90. Each client keeps its connection while tables come and go through the other node. It needs psql."""
    import asyncio, asyncpg, sqlalchemy
    address, loop, tables, wrong = f"j@127.0.0.1:{s.nodes[0].pg_port}/apiary", asyncio.new_event_loop(), {}, []
    columns = ("SELECT a.attname FROM pg_catalog.pg_attribute a JOIN pg_catalog.pg_class c ON c.oid = a.attrelid "
               "WHERE c.relname = {} AND a.attnum > 0 AND NOT a.attisdropped ORDER BY a.attnum")
    first, other, engine = s.postgres(), s.postgres(1), sqlalchemy.create_engine(f"postgresql+psycopg://{address}")
    link = loop.run_until_complete(asyncpg.connect(f"postgresql://{address}"))
    oid = lambda name: other.execute("SELECT oid FROM pg_catalog.pg_class WHERE relname = %s", [name]).fetchone()[0]
    psql = lambda name: subprocess.run(["psql", f"postgresql://{address}", "-XAtc", f'\\d "{name}"'], capture_output=True, text=True).stdout
    clients = dict(psql=lambda name: [line.split("|")[0] for line in psql(name).splitlines()],
                   psycopg=lambda name: [row[0] for row in first.execute(columns.format("%s"), [name])],
                   oid=lambda name: [row[0] for row in first.execute(f"SELECT attname FROM pg_attribute WHERE attrelid = {oid(name)} AND attnum > 0 ORDER BY attnum")],
                   regclass=lambda name: [row[0] for row in first.execute(f"""SELECT attname FROM pg_attribute WHERE attrelid = '"{name}"'::regclass AND attnum > 0 ORDER BY attnum""")],
                   asyncpg=lambda name: [row[0] for row in loop.run_until_complete(link.fetch(columns.format("$1"), name))],
                   sqlalchemy=lambda name: [c["name"] for c in sqlalchemy.inspect(engine).get_columns(name)])
    for k, (name, names) in enumerate([("soil", ["ts", "wet"]), ("air", ["TempC", "rh"]), ("Soil", ["x"]), ("soil_2", ["y", "z"]), ("soil-2", ["q"]), ("air", None),
                                       ("air", ["wind"]), ("a" * 63 + "b", ["m"]), ("a" * 63 + "c", ["n"])]):
        listed = ", ".join(f'"{column}" INT' for column in names or ())
        must(s, f'CREATE TABLE "{name}" ({listed})' if names else f'DROP TABLE "{name}"', 1), must(s, f"ALTER TABLE soil ADD COLUMN c{k} DOUBLE", 1)
        tables = {it: own + [f"c{k}"] * (it == "soil") for it, own in {**tables, name: names}.items() if own}
        for client, name in ((client, name) for client in clients for name in tables):
            try:
                got = clients[client](name)
            except Exception as error:
                got = str(error)[:200]
            wrong += [(client, name, got)] * (got != tables[name])
        wrong += [("names", got)] * ((got := sorted(sqlalchemy.inspect(engine).get_table_names())) != sorted(tables))
    return [], wrong


@contextlib.contextmanager
def lossy_door(s, lost):
    """A way to the first node, on which the first three answers to each request for which `lost(body)` holds are lost: cut off, 503, and cut short."""
    tries = collections.Counter()

    def answer(client, body):
        del client.headers["Origin"]
        reply, data = pass_on(s, client, body)
        tries[body] += lost(body)
        if tries[body] == 2:
            reply.status, data = 503, b'{"error": {"code": "unavailable", "message": "the store is away"}}'
        if tries[body] != 1:
            client.send_response_only(reply.status)
            for name, value in reply.getheaders():
                if name.lower() not in ("transfer-encoding", "content-length", "connection"):
                    client.send_header(name, value)
            client.send_header("Content-Length", len(data) + (tries[body] == 3)), client.send_header("Connection", "close"), client.end_headers()
            client.wfile.write(data)

    with server(s.cluster.port + 30, answer) as address:
        yield address, tries


@one_node
def the_python_client_applies_once_whatever_answers_are_lost(s, t):
    """P106."""
    with lossy_door(s, bool) as (address, tries):
        farm = package().Client([address])
        farm.sql(f"DROP TABLE IF EXISTS {t}"), farm.sql(f"CREATE TABLE {t} (x BIGINT)"), farm.sql(f"INSERT INTO {t} VALUES (-1)")
        farm.sql(f"INSERT INTO {t} SELECT x - 1 FROM {t}"), farm.write(t, pa.table({"x": range(2_500_000)}))
        farm.sql(f"DELETE FROM {t} WHERE x = (SELECT max(x) FROM {t})"), farm.sql(f"ALTER TABLE {t} ADD COLUMN y INT")
    assert sum(n >= 4 for n in tries.values()) >= 8, list(tries.values())
    return [2_500_001] * 2, column(s, f"SELECT count(*) AS n, count(DISTINCT x) AS d FROM {t}")


@one_node
def the_console_applies_once_whatever_answers_are_lost(s, t):
    """P106. It needs chromium."""
    from playwright.sync_api import sync_playwright
    must(s, f"CREATE TABLE {t} (x BIGINT)")
    with lossy_door(s, lambda body: b"INSERT" in body and b"EXPLAIN" not in body) as (address, tries), sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=shutil.which("chromium")).new_page()
        page.on("dialog", lambda dialog: dialog.accept())
        page.goto(address), page.wait_for_timeout(3000)
        page.fill("textarea", f"INSERT INTO {t} VALUES (7)"), page.press("textarea", "Control+Enter"), page.wait_for_timeout(25_000)
        print("   ", [n for n in tries.values() if n], " ".join(page.inner_text("body").split())[-300:])
    assert sum(tries.values()) >= 3
    return [7], column(s, f"SELECT x FROM {t}")


@one_node
def two_parquet_files_in_one_body_are_both_stored_or_refused(s, t):
    """P2, P31. What `cat *.parquet` gives: the last footer points into the first file."""
    def file(x):
        pq.write_table(pa.table({"x": [x]}), sink := pa.BufferOutputStream())
        return sink.getvalue().to_pybytes()

    must(s, f"CREATE TABLE {t} (x BIGINT)")
    status = attempt(s.nodes[0], f"/v1/tables/{t}/rows", file(1) + file(2), {"Content-Type": "application/vnd.apache.parquet"})[0]["status"]
    return [1, 2] if status == 200 else [], column(s, f"SELECT x FROM {t} ORDER BY x")
