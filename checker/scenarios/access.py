"""Requests that crash or hang a node, and ways past its tokens.

Nodes have --memory 512MiB and two threads. A watchdog stands in for the kernel of a 1 GiB board: it kills a node that holds more than that.
Any answer to a hostile request will do, a refusal included, so long as the node lives and goes on answering.
"""
import contextlib, http.client, io, json, os, resource, signal, socket, struct, subprocess, threading, time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
import psycopg, pyarrow
from ..census.clients import sql_body
from .harness.cluster import APIARY
from .probes import probe_on

BOARD_MIB = 1024
ARROW = "application/vnd.apache.arrow.stream"
one_node = probe_on(nodes=1, spread=["auto"])


def send(node, path, body=None, token=None, headers=None, patience=20):
    """Gives (status, the start of the body). If no answer comes in time it hangs up, and the status is the name of the error."""
    connection = http.client.HTTPConnection("127.0.0.1", node.port, timeout=patience)
    try:
        connection.request("GET" if body is None else "POST", path, body, {**(headers or {}), **({"Authorization": f"Bearer {token}"} if token else {})})
        reply = connection.getresponse()
        return reply.status, reply.read(1 << 20)
    except (OSError, http.client.HTTPException) as error:
        return type(error).__name__, b""
    finally:
        connection.close()


def ask(node, sql, token=None, **more):
    return send(node, "/v1/sql", sql_body(sql), token, **more)


def token_command(s, *words):
    command = [APIARY, "token", *words, "--bucket", s.cluster.url]
    return subprocess.run(command, env={**os.environ, **s.cluster.direct}, check=True, capture_output=True, text=True).stdout.strip()


def new_token(s, scope):
    return token_command(s, "create", scope, "--scope", scope)


def within(seconds, condition):
    end = time.time() + seconds
    while not (held := condition()) and time.time() < end:
        time.sleep(0.5)
    return held


def readings(s, t, rows):
    """Ten sensors in two fields, every ten seconds."""
    create = f"CREATE TABLE {t} (ts TIMESTAMP, field INT, sensor VARCHAR, moisture DOUBLE) WITH (time_column = 'ts', series = 'field,sensor')"
    fill = f"INSERT INTO {t} SELECT to_timestamp(1780000000 + value / 10 * 10), value % 2, 's' || (value % 10), random() FROM generate_series(1, {rows})"
    assert [ask(s.nodes[0], sql)[0] for sql in (create, fill)] == [200, 200]


@contextlib.contextmanager
def on_boards(nodes):
    """Gives the list of the nodes that have been killed for their memory."""
    killed, over = [], threading.Event()

    def watch():
        while not over.wait(0.01):
            for node in nodes:
                if node.i not in killed and node.memory() > BOARD_MIB:
                    killed.append(node.i)
                    node.send(signal.SIGKILL)

    watchdog = threading.Thread(target=watch)
    watchdog.start()
    try:
        yield killed
    finally:
        over.set()
        watchdog.join()


def harm_done(s, token, requests, copies=1, grace=15):
    """Makes each request of node 0, and gives what became of the node after those that hurt it."""
    node, harm = s.nodes[0], {}
    is_well = lambda: ask(node, "SELECT 1", token, patience=2)[0] == 200
    for name, request in requests.items():
        assert within(30, is_well), "the node was not well to begin with"
        with on_boards([node]) as killed, ThreadPoolExecutor(copies) as pool:
            status, body = list(pool.map(lambda _: request(), range(copies)))[0]
            assert status not in (401, 403), body
            time.sleep(1)
            recovered = within(grace, lambda: node.process.poll() is not None or is_well())
        if killed:
            harm[name] = f"took more than {BOARD_MIB} MiB"
        elif node.process.poll() is not None:
            harm[name] = f"ended with {node.process.poll()}"
        elif not recovered:
            harm[name] = f"answers no SQL {grace} s after its clients left, and /healthz gives {send(node, '/healthz')[0]}"
        print(f"    {name}: {status} {body[:120]} -> {harm.get(name, 'no harm')}", flush=True)
        if name in harm:
            s.restart(0)
    return harm


def harm_done_by_a_reader(s, statements, copies=1, **more):
    token = new_token(s, "read")
    return harm_done(s, token, {name: lambda sql=sql: ask(s.nodes[0], sql, token, **more) for name, sql in statements.items()}, copies)


# ---- ordinary questions

@one_node
def a_list_or_a_long_text_repeated_on_every_row_does_not_kill_the_node(s, t):
    """docs/sql.md: "A node stays within --memory. ... What cannot spill, such as an enormous array_agg ... is refused with an error that says so."

    674a16c: no value here is over 2 MB, but a window, a join or a scalar subquery copies it to every row in one step, outside any reservation.
    Each of these takes the node past 1 GiB within seconds. `apiary sql` then sends it to each of its other nodes, and kills those too.
    """
    readings(s, t, 500_000)
    return {}, harm_done_by_a_reader(s, {
        "array_agg over a partition": f"SELECT ts, array_agg(moisture) OVER (PARTITION BY sensor) FROM {t} LIMIT 5",
        "string_agg over a partition": f"SELECT ts, string_agg(sensor, ',') OVER (PARTITION BY field) FROM {t} LIMIT 5",
        "a running array_agg": f"SELECT ts, array_agg(moisture) OVER (PARTITION BY sensor ORDER BY ts) FROM {t}",
        "a join to a list": f"SELECT ts, ms FROM {t} JOIN (SELECT sensor, array_agg(moisture) AS ms FROM {t} GROUP BY sensor) AS a USING (sensor)",
        "a scalar subquery": f"SELECT ts, (SELECT string_agg(sensor, ',') FROM {t}) FROM {t}",
    })


@one_node
def a_running_median_stops_when_its_client_leaves(s, t):
    """docs/sql.md: "Closing the connection cancels it". P37: "work that nobody wants stops."

    674a16c: the window operator does not yield. One such question keeps both heavy threads for minutes after its client has gone, although
    the node counts no query as running. Other heavy work, such as a DELETE of one row, waits for all that time.
    """
    node = s.nodes[0]
    readings(s, t, 1_000_000)
    assert [ask(node, sql)[0] for sql in ("CREATE TABLE other (x INT)", "INSERT INTO other VALUES (1)")] == [200, 200]

    def cores_in_use():
        ticks = lambda: sum(int(n) for pid in [node.process.pid, *node.children(True)] for n in Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()[11:15])
        before = ticks()
        time.sleep(1)
        return (ticks() - before) / os.sysconf("SC_CLK_TCK")

    assert within(60, lambda: cores_in_use() < 0.1)
    running = f"SELECT max(m) FROM (SELECT median(moisture) OVER (PARTITION BY sensor ORDER BY ts) AS m FROM {t})"
    print("    the question:", ask(node, running, patience=8))
    delete = ask(node, "DELETE FROM other WHERE x = 1", patience=30)[0]
    return {"a DELETE": 200, "idle": True}, {"a DELETE": delete, "idle": within(5, lambda: cores_in_use() < 0.1)}


# ---- a write token

def arrow_stream(schema, *batches):
    body = io.BytesIO()
    with pyarrow.ipc.new_stream(body, schema) as writer:
        for batch in batches:
            writer.write_batch(batch)
    return body.getvalue()


@probe_on(nodes=2, spread=["auto"])
def rows_that_were_accepted_do_not_kill_the_nodes_that_compact_them(s, t):
    """docs/access.md: "the token on a stolen board can destroy nothing". docs/upkeep.md: a merge takes about a fifth of --memory.

    674a16c: sixteen legal writes of 1 MB each are stored as a few kB. Their merge holds every row decoded at once, 3 GB. The work is still
    due after that node's death, so each node that takes the table over dies in its turn, and again after each restart.
    """
    assert ask(s.nodes[0], f"CREATE TABLE {t} (ts TIMESTAMP, note VARCHAR) WITH (time_column = 'ts')")[0] == 200
    token = new_token(s, "write")

    def write(rows, letters):
        notes = pyarrow.DictionaryArray.from_arrays(pyarrow.array([0] * rows, pyarrow.int8()), ["x" * letters])
        batch = pyarrow.record_batch({"ts": pyarrow.array(range(1780000000, 1780000000 + rows), pyarrow.timestamp("s")), "note": notes})
        return send(s.nodes[0], f"/v1/tables/{t}/rows", arrow_stream(batch.schema, batch), token, {"Content-Type": ARROW})[0]

    def is_tidy():
        status, body = send(s.nodes[0], f"/v1/tables/{t}", token=token, patience=2)
        return status == 200 and json.loads(body)["upkeep_pending"] == 0 and json.loads(body)["files"] < 8

    assert write(1, 1) == 200
    with on_boards(s.nodes) as killed:
        print("    writes:", [write(200, 1_000_000) for _ in range(16) if not killed])
        within(90, lambda: killed or is_tidy())
    return [], [f"node {node.i} died" for node in s.nodes if node.i in killed or node.process.poll() is not None]


def one_name_for_every_field(fields, letters):
    """A schema in which every entry of the list of fields points at the first, whose name is long."""
    body = bytearray(arrow_stream(pyarrow.schema([("n" * letters, "int8")] + [(f"c{i}", "int8") for i in range(fields)])))
    number = lambda kind, at: struct.unpack_from(kind, body, at)[0]
    follow = lambda at: at + number("<I", at)
    member = lambda table, index: follow(table + number("<H", table - number("<i", table) + 4 + 2 * index))
    entries = member(member(follow(8), 2), 1) + 4  # Message.header, then Schema.fields
    first = follow(entries)
    for at in range(entries, entries + 4 * (fields + 1), 4):
        struct.pack_into("<I", body, at, first - at)
    return bytes(body)


@one_node
def a_small_arrow_body_does_not_kill_the_node(s, t):
    """docs/http.md, Limits: an Arrow body decodes to at most 256 MiB, and "a node sets memory aside for a body before it reads it".

    674a16c: 10 kB of NULLs in a dictionary of wide binaries allocate 8 GiB. A schema of 600 kB allocates 1.5 GiB, whatever the table's columns.
    """
    assert ask(s.nodes[0], f"CREATE TABLE {t} (b BYTEA)")[0] == 200
    token = new_token(s, "write")
    post = lambda body: lambda: send(s.nodes[0], f"/v1/tables/{t}/rows", body, token, {"Content-Type": ARROW})

    def nulls(width):
        batch = pyarrow.record_batch({"b": pyarrow.DictionaryArray.from_arrays(pyarrow.nulls(8192, "int8"), pyarrow.array([], pyarrow.binary(width)))})
        return arrow_stream(batch.schema, batch)

    assert post(nulls(4))()[0] == 200
    return {}, harm_done(s, token, {"NULLs of 1 MiB each": post(nulls(1 << 20)), "one long name, 4,000 times": post(one_name_for_every_field(4000, 400_000))})


# ---- a read token

@one_node
def no_statement_overflows_a_stack(s, t):
    """docs/sql.md has limits on nesting, and P52, says that "limits are refused by name".

    674a16c: each of these aborts the process. A comma between < and > begins the count of tokens anew, so a chain can have any depth. Types have
    no limit on their depth, least of all inside a string. Trees and types are also dropped and encoded on threads with a stack of 2 MiB.
    """
    chain = lambda parts: "SELECT 1" + ("+1" * 1900 + "+1::STRUCT<a INT, b INT>") * parts
    return {}, harm_done_by_a_reader(s, {
        "a type of 4,000 dimensions": "SELECT NULL::INT" + "[]" * 4000 + " AS a",
        "a chain that is dropped after an error": chain(20) + " FROM missing",
        "a chain that is planned": chain(130),
        "a type in a string": "SELECT arrow_cast(NULL, '" + "List(" * 80_000 + "Int8" + ")" * 80_000 + "')",
    }, headers={"Accept": ARROW})


@one_node
def a_short_statement_does_not_keep_the_query_threads_for_ever(s, t):
    """docs/sql.md: "Closing the connection cancels it". P37: "work that nobody wants stops."

    674a16c: parsing the first four takes 2^40 steps, and planning the last is exponential too. One copy for each thread, and the node never
    answers SQL again, while /healthz says that it is well.
    """
    doubled = "".join(f", c{i + 1} AS (SELECT struct(a, a) AS a FROM c{i})" for i in range(40))
    return {}, harm_done_by_a_reader(s, {
        "case-": "SELECT " + "case-" * 40 + "c",
        "current_time(": "SELECT " + "current_time(" * 40 + "x",
        ".not-b": "SELECT x" + ".not-b" * 40,
        "INTERVAL": "SELECT " + "INTERVAL " * 40 + "#",
        "a type that doubles": f"WITH c0 AS (SELECT 1 AS a){doubled} SELECT 1 FROM c40",
    }, copies=4, patience=2)


@one_node
def a_short_statement_does_not_allocate_without_bound(s, t):
    """docs/sql.md: "A node stays within --memory", and the result of "array_repeat and the like" is limited to 32 MiB.

    674a16c: the first two abort the process at once, on a machine of any size. The others grow until it is killed. None is given a huge value.
    """
    readings(s, t, 10)
    huge_null = "arrow_cast(NULL, 'FixedSizeList(2000000000 x FixedSizeList(2000000 x Int64))')"
    return {}, harm_done_by_a_reader(s, {
        "centroids": f"SELECT approx_percentile_cont(0.5, 100000000000000) WITHIN GROUP (ORDER BY moisture) FROM {t}",
        "the argument of a table function": f"SELECT * FROM generate_series(1, cardinality({huge_null}))",
        "empty text, repeated": "SELECT array_repeat('', 2000000000)",
        "nested ALL": "SELECT " + "(" * 25 + "true" + " = ALL([true]))" * 25,
        "nested CASE": "SELECT " + "CASE WHEN " * 30 + "field > 1" + " THEN field > 2 ELSE field > 3 END" * 30 + f" FROM {t}",
    })


@one_node
def a_revoked_read_token_cannot_keep_writers_out(s, t):
    """docs/access.md: "A revoked token works nowhere 60 s after revoke has succeeded".

    674a16c: the statements that 45 idle Postgres connections have prepared take all the memory for requests, so every write and every
    question over HTTP gets 429. Revoking their token closes none of them, and nothing times out.
    """
    node = s.nodes[0]
    assert ask(node, f"CREATE TABLE {t} (x INT)")[0] == 200
    reader, writer = new_token(s, "read"), new_token(s, "write")
    write = lambda: send(node, f"/v1/tables/{t}/rows", b"x\n1\n", writer, {"Content-Type": "text/csv"})[0]
    assert write() == 200
    with contextlib.ExitStack() as connections:
        opened = 0
        with contextlib.suppress(psycopg.OperationalError):
            while opened < 45:
                connection = psycopg.connect(host="127.0.0.1", port=node.pg_port, dbname="apiary", user="j", password=reader, autocommit=True)
                connections.callback(connection.close)
                opened += 1
                for i in range(200):
                    connection.pgconn.prepare(b"p%d" % i, b"SELECT '%s'" % (b"x" * 10_000))
        assert opened
        print("    a write before the revocation:", write())
        token_command(s, "revoke", "read")
        within(65, lambda: write() == 200)
        return 200, write()


@one_node
def the_names_of_portals_do_not_kill_the_node(s, t):
    """docs/sql.md: "A node stays within --memory". docs/postgres.md: a token "is checked again for each statement".

    674a16c: a portal's name may have 1 MiB, and is not counted. Each of 256 connections may keep 16. Parse and Bind look at no token, so this
    works as well on connections whose token has since been revoked.
    """
    token, message = new_token(s, "read"), lambda kind, body: kind + struct.pack(">I", len(body) + 4) + body
    binds = b"".join(message(b"B", b"%d" % i + b"x" * 1_000_000 + bytes(8)) for i in range(16))

    def bind():
        with contextlib.ExitStack() as connections:
            for opened in range(90):
                try:
                    connection = psycopg.connect(host="127.0.0.1", port=s.nodes[0].pg_port, dbname="apiary", user="j", password=token)
                    connections.callback(connection.close)
                    with socket.socket(fileno=os.dup(connection.pgconn.socket)) as wire:
                        wire.settimeout(5)
                        wire.sendall(message(b"P", b"\0SELECT 1" + bytes(3)) + binds)
                except (OSError, psycopg.OperationalError) as error:
                    assert opened or isinstance(error, OSError), error
            time.sleep(1)
        return "sent", b""

    return {}, harm_done(s, token, {"1,440 long names": bind})


# ---- no token

@one_node
def a_stranger_with_idle_connections_does_not_shut_everybody_out(s, t):
    """docs/access.md: tokens "protect the swarm from its clients". docs/http.md: a node that is full says 429.

    674a16c: one address without a token opens 2,048 connections and sends nothing. Until they time out, two minutes later, the node accepts
    nobody else, whatever their token.
    """
    node, token = s.nodes[0], new_token(s, "read")
    assert ask(node, "SELECT 1", token)[0] == 200
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with contextlib.ExitStack() as connections:
        for _ in range(2100):
            idle = connections.enter_context(socket.socket())
            idle.bind(("127.0.0.2", 0))
            idle.setblocking(False)
            idle.connect_ex(("127.0.0.1", node.port))
            time.sleep(0.001)
        time.sleep(1)
        return 200, ask(node, "SELECT 1", token, patience=30)[0]


@one_node
def a_lost_or_damaged_list_of_tokens_lets_nobody_in(s, t):
    """docs/access.md: "From the first token on, everybody needs one, on loopback too", and "a revoked token works nowhere".

    674a16c: a node that starts takes the first gap in settings/ for its end, although the swarm's floors say how far that chain reaches.
    It then serves an older list, or none: a revoked token works again, or everybody is an admin. One wrong bit does the same.
    """
    node, revoked = s.nodes[0], new_token(s, "admin")
    kept = new_token(s, "read")
    token_command(s, "revoke", "admin")
    scope_of = lambda token: send(node, "/v1/access", token=token)
    assert within(65, lambda: [scope_of(token)[0] for token in (None, revoked, kept)] == [401, 401, 200])
    entries = sorted(path for path in (s.cluster.root / "settings").iterdir() if path.name.isdigit())
    assert len(entries) >= 3
    let_in = {}
    for name, entry, damage in [("the first token's entry is lost", entries[-3], lambda path: path.unlink()),
                                ("the revocation is lost", entries[-1], lambda path: path.unlink()),
                                ("one bit is wrong", entries[-1], lambda path: path.write_bytes(path.read_bytes().replace(b'"tokens"', b'"tokenr"')))]:
        node.stop(signal.SIGTERM)
        sound = entry.read_bytes()
        damage(entry)
        node.start()
        node.await_health(10)
        if who := [who for who, token in (("anybody", None), ("the revoked token", revoked)) if scope_of(token)[0] == 200]:
            let_in[name] = who[0]
        entry.write_bytes(sound)
    return {}, let_in
