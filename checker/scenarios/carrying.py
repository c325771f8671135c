"""Rows on their way in and out: `apiary load`, exports, scripts, and tokens and TLS under faults."""
import collections, contextlib, csv, gzip, io, itertools, json, os, random, signal, socket, ssl, subprocess, threading, time
import pyarrow as pa, pyarrow.csv, pyarrow.parquet as pq
from ..census.clients import ARROW, attempt, sql_body
from .harness.cluster import APIARY
from .probes import probe, probe_on

pair = probe_on(nodes=2, spread=["auto"])
AWKWARD = ["a", "two\nlines", 'say "hi"', "a,b", "\r\n", "x\ry", " lead", "trail ", "é\u2028𝄞", "\ufeffmark", '"', "\n\n", "#no", "\\N", "NULL", "a\\", "\t", "1,2\n3,4\n"]


def launch(s, *args, stdin=subprocess.DEVNULL, cwd=None, **env):
    urls = ",".join(f"127.0.0.1:{node.port}" for node in s.nodes)
    return subprocess.Popen([APIARY, *map(str, args)], env={**os.environ, **s.cluster.direct, "APIARY_BUCKET": s.cluster.url, "APIARY_URL": urls, **env},
                            cwd=cwd or s.cluster.work, stdin=stdin, stdout=subprocess.PIPE, stderr=subprocess.PIPE)


def apiary(s, *args, input=None, **more):
    process = launch(s, *args, stdin=subprocess.PIPE, **more)
    out, err = process.communicate(input)
    print("    apiary", *args, "->", process.returncode, err.decode()[-400:].strip())
    return process.returncode, out


def table(s, sql, node=0):
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql), {"Accept": ARROW}, patient=True)
    assert a["status"] == 200, a
    return pa.ipc.open_stream(data).read_all()


def rows(s, sql, node=0):
    return [tuple(row.values()) for row in table(s, sql, node).to_pylist()]


def differ(expected, got):
    expected, got = collections.Counter(expected), collections.Counter(got)
    return [(len(part), list(part)[:4]) for part in (expected - got, got - expected) if part]


def as_csv(data, end="\n", header=("x", "s")):
    text = io.StringIO()
    csv.writer(text, lineterminator="\r\n").writerows([header, *data]) if end == "\r\n" else \
        text.writelines(",".join('"' + v.replace('"', '""') + '"' if isinstance(v, str) else "" if v is None else str(v) for v in row) + end for row in [header, *data])
    return text.getvalue().encode()


def files(data):
    """The same rows in each form that `apiary load` takes."""
    arrow, stream, parquet = pa.table({"x": [x for x, _ in data], "s": [v for _, v in data]}), io.BytesIO(), io.BytesIO()
    coded = arrow.set_column(1, "s", arrow["s"].dictionary_encode())
    with pa.ipc.new_stream(stream, coded.schema) as writer:
        for k in range(0, len(data), 700):
            writer.write_table(arrow.slice(k, 700).set_column(1, "s", arrow["s"].slice(k, 700).dictionary_encode()))
    pq.write_table(arrow, parquet, row_group_size=900)
    ndjson, plain = "".join(json.dumps({"x": x, "s": v}, ensure_ascii=False) + "\n" for x, v in data).encode(), as_csv(data)
    thirds = lambda text: [text[:len(text) // 3], text[len(text) // 3:-7], text[-7:]]
    return {"plain.csv": plain, "crlf.csv": b"\xef\xbb\xbf" + as_csv(data, "\r\n")[:-2], "members.csv.gz": b"".join(map(gzip.compress, thirds(plain))), "plain.ndjson": ndjson[:-1],
            "frames.ndjson.zst": b"".join(pa.compress(part, "zstd", asbytes=True) for part in thirds(ndjson)), "coded.arrow": stream.getvalue(), "groups.parquet": parquet.getvalue()}


def awkward(count, seed):
    rng = random.Random(seed)
    return [(x // 2, rng.choice([None, *AWKWARD]) if x % 3 else "".join(rng.choices(AWKWARD, k=12))) for x in range(count)]


# ---- apiary load

@probe
def a_load_of_any_form_that_is_killed_again_and_again_adds_each_row_once(s, t):
    """P104, P105. Batches end among quotes and new lines, the store loses replies, a node dies, and a column is added between the attempts."""
    data, rng, wrong, cut = awkward(20_000, 1), random.Random(2), {}, 0
    with s.rule("lose_reply", "^PUT", status=500, chance=0.05):
        for k, (name, content) in enumerate(files(data).items()):
            s.sql(f"CREATE TABLE {t}{k} (x BIGINT, s VARCHAR)"), (s.cluster.work / name).write_bytes(content)
            command = "load", "--table", f"{t}{k}", "--batch-size", "32KiB", "--id", "june", name
            for round in range(3):
                process = launch(s, *command)
                time.sleep(rng.uniform(0.3, 1)), round == 1 and s.restart(0), process.kill()
                cut += process.wait() < 0
                s.sql(f"ALTER TABLE {t}{k} ADD COLUMN c{round} INT")
            wrong[name] = [apiary(s, *command)[0] for _ in range(2)], differ(data, rows(s, f"SELECT x, s FROM {t}{k}"))
    assert cut > 6
    return {}, {name: got for name, got in wrong.items() if got != ([0, 0], [])}


@pair
def a_load_from_a_pipe_is_finished_however_the_pipe_is_read(s, t):
    """P105. The program before the pipe dies at the end of a line the first time, or the load does."""
    many, wrong = [(x, "v" * (x % 40 + 1)) for x in range(60_000)], {}  # no CSV is sent until its first MiB has been searched for the header
    few = many[:6000]
    for k, (form, data, content) in enumerate((("csv", many, as_csv(many)), ("ndjson", few, files(few)["plain.ndjson"]), ("arrow", few, files(few)["coded.arrow"]))):
        s.sql(f"CREATE TABLE {t}{k} (x BIGINT, s VARCHAR)")
        command = "load", "-", "--table", f"{t}{k}", "--format", form, "--batch-size", "16KiB", "--id", "june"
        process = launch(s, *command, stdin=subprocess.PIPE)
        for at in range(0, len(content) * 2 // 3, 1237):
            process.stdin.write(content[at:at + 1237]), process.stdin.flush(), time.sleep(0.02)
        time.sleep(1), process.kill(), process.wait()
        assert s.count(f"{t}{k}")
        wrong[form] = apiary(s, *command, input=content)[0], differ(data, rows(s, f"SELECT x, s FROM {t}{k}"))
    return {}, {form: got for form, got in wrong.items() if got != (0, [])}


@pair
def a_load_is_finished_wherever_its_bad_line_was_mended_or_removed(s, t):
    """P105. cli.md: "mend or remove it, and finish the load with `--id`". The bad line is long, and stands in turn at each place around the end of a batch."""
    s.sql(f"CREATE TABLE {t} (x BIGINT, s VARCHAR)")

    def case(k, at, form, mended):
        data = [(1000 * k + x, "v" * 90) for x in range(150)]
        text = lambda part: as_csv(part) if form == "csv" else "".join(json.dumps(dict(x=x, s=v)) + "\n" for x, v in part).encode()
        path, end = s.cluster.work / f"{k}.{form}", data[:at] + [(1000 * k + 999, "v")] * mended + data[at:]
        command = "load", "--table", t, "--batch-size", "4KiB", "--id", f"load{k}", path
        path.write_bytes(text(data[:at] + [("wet" * 200, "v")] + data[at:]))
        assert apiary(s, *command)[0]
        path.write_bytes(text(end))
        got = apiary(s, *command)[0], differ(end, rows(s, f"SELECT * FROM {t} WHERE x / 1000 = {k}"))
        return [(at, form, mended, got)] * (got != (0, []))

    return [], sum((f.result() for f in [s.later(case, k, *c) for k, c in enumerate(itertools.product(range(30, 46), ("csv", "ndjson"), (0, 1)))]), [])


@pair
def a_load_whose_files_changed_doubles_nothing_and_hides_no_loss(s, t):
    """P105. cli.md: "If a file has changed, the first batch that differs from what was committed stops the load". If it succeeds, the table has each row of the files once.
    A file with the contents of an earlier one adds nothing "and says so", unless `--again` is given."""
    base, wrong = [(x, "v" * 50) for x in range(1000)], {}
    changes = dict(grown=([base[:500]], [base]), moved=([base[:500], base[500:]], [base[:400], base[400:]]), swapped=([base[:500], base[500:]], [base[500:], base[:500]]),
                   was_empty=([[], base[500:]], [base[:500], base[500:]]), now_empty=([base[:500], []], [[], base]), equal=([base, base], [base, base]), alike=([base[:1] * 999], [base[:1] * 999]),
                   known=([base, base], [base, base]))
    for (name, (first, second)), form in itertools.product(changes.items(), ("plain.csv", "groups.parquet")):
        name += form[:1]
        s.sql(f"CREATE TABLE {name} (x BIGINT, s VARCHAR)")
        for parts in (first, second):
            paths = [s.cluster.work / f"{k}{form}" for k in range(len(parts))]
            [path.write_bytes(files(part)[form] if part else b"x,s\n" if form == "plain.csv" else empty_parquet()) for path, part in zip(paths, parts)]
            load = launch(s, "load", "--table", name, "--batch-size", "8KiB", "--id", name, *["--again"] * name.startswith("equal"), *paths)
            said, code = load.communicate()[1].decode(), load.returncode
            print("   ", name, code, said)
        expected = sum(second if not code else first, [])
        if name.startswith("known"):
            expected = base
            wrong |= {} if not code and f"1{form}: all 1,000 rows were loaded" in said else {f"{name} said": said}
        got = differ(expected, rows(s, f"SELECT * FROM {name}"))
        wrong |= {name: (code, got)} if got else {}
    return {}, wrong


def empty_parquet():
    pq.write_table(pa.table({"x": pa.array([], pa.int64()), "s": pa.array([], pa.string())}), sink := io.BytesIO())
    return sink.getvalue()


@pair
def a_load_stores_what_one_request_would_or_fails(s, t):
    """P31, P105. "Values follow the same rules as over HTTP", however the file is cut. A file that is itself cut short is not loaded as a whole one."""
    many, wrong = lambda line: b"".join(line % k for k in range(1500)), {}
    bodies = {"one_column": ("s", b"s\n" + many(b"%d\n\n\n")), "blank_first": ("x, s", b"\n\nx,s\n" + many(b"%d,a\n\n")), "inch": ("x, s", b"x,s\n" + many(b'%d,5" pipe\n1,"a\n2,b"\n')),
              "returns": ("x, s", b"x,s\r" + many(b"%d,a\r")), "marks": ("s, x", b"s,x\n" + many(b"\xef\xbb\xbfa,%d\n")), "headers": ("s", b"s\n" + many(b"s\n%d\n")),
              "quoted_blank": ("s", b"s\r\n" + many(b'""\r\n\r\n%d\r\n')), "open_quote": ("x, s", b"x,s\n" + many(b"%d,a\n") + b'1,"cut'), "short_row": ("x, s", b"x,s\n" + many(b"%d,a\n") + b"1")}
    for name, (columns, body) in bodies.items():
        [s.sql(f"CREATE TABLE {name}{k} (x BIGINT, s VARCHAR)") for k in (0, 1)], (s.cluster.work / f"{name}1.csv").write_bytes(body)
        a, code = attempt(s.nodes[0], f"/v1/tables/{name}0/rows", body, {"Content-Type": "text/csv"})[0], apiary(s, "load", "--batch-size", "1KiB", f"{name}1.csv")[0]
        print("   ", name, a)
        got = a["status"], code, differ(*(rows(s, f"SELECT {columns} FROM {name}{k}") for k in (0, 1)))
        wrong |= {} if got == (200, 0, []) or code and a["status"] != 200 else {name: got}
    s.sql(f"CREATE TABLE {t} (x BIGINT, s VARCHAR)")
    for name, content in files(awkward(3000, 3)).items():
        for short in (1, 5, 200) if name.endswith(("gz", "zst", "arrow", "parquet")) else ():
            (s.cluster.work / name).write_bytes(content[:-short])
            wrong |= {} if apiary(s, "load", "--table", t, name)[0] else {(name, short): "loaded"}
    return {}, wrong


# ---- exports and scripts

EXTREMES = {"BOOLEAN": ["true", "false"], "TINYINT": ["-128", "127"], "BIGINT": ["-9223372036854775807", "9007199254740993"], "REAL": ["'1e-45'", "'3.4028235e38'", "'NaN'", "'-0'", "'0.1'", "'16777216'"],
            "DOUBLE": ["'5e-324'", "'1.7976931348623157e308'", "'-Infinity'", "'NaN'", "'-0'", "'1e22'", "'9007199254740992'"], "DECIMAL(38, 10)": ["'-" + "9" * 28 + "." + "9" * 10 + "'", "'0.0000000001'"],
            "VARCHAR": ["'" + v + "'" for v in AWKWARD], "BYTEA": ["'\\x00ff'", "'\\x1e10'"], "DATE": ["'0001-01-01'", "'9999-12-31'", "'1969-12-31'", "DATE '9999-12-31' + 400", "DATE '0001-01-01' - 800"],
            "TIMESTAMP": ["'0001-01-01 00:00:00'", "'1969-12-31 23:59:59.999999'", "'9999-12-31 23:59:59.000001'", "to_timestamp_micros(900000000000000001)", "to_timestamp_micros(-90000000000000001)"]}


@pair
def an_export_that_is_loaded_again_has_the_same_values(s, t):
    """P34, P31, P35. The extremes of each type, alone in a table with a NULL, through each form that can be both written and loaded."""
    wrong = {}
    for k, (kind, values) in enumerate(EXTREMES.items()):
        s.sql(f"CREATE TABLE {t}{k} (v {kind})")
        assert {f.result()[0] for f in [s.later(s.sql, f"INSERT INTO {t}{k} VALUES ({v})") for v in values + ["NULL"]]} == {200}
        for form in ("csv", "parquet"):
            name = f"{t}{k}{form}"
            s.sql(f"CREATE TABLE {name} (v {kind})")
            codes = apiary(s, "sql", f"SELECT * FROM {t}{k}", "--output", f"{name}.{form}")[0], apiary(s, "load", f"{name}.{form}")[0]
            got = codes, differ(*([repr(row["v"]) for row in s.sql(f"SELECT v FROM {source}")[1]] for source in (f"{t}{k}", name)))
            wrong |= {} if got == ((0, 0), []) else {(kind, form): got}
    return {}, wrong


@probe_on(nodes=3, spread=["always", "never", "auto"])
def an_export_beside_deaths_and_deletes_is_of_one_version(s, t):
    """P35, P4, P104. The node that answers is killed or told to stop, while whole sevenths of the table are deleted and put back."""
    s.sql(f"CREATE TABLE {t} (k BIGINT, x BIGINT) WITH (history = '5 seconds')")
    fill = lambda k: f"INSERT INTO {t} SELECT {k}, value FROM range(300000)"
    [s.sql(fill(k)) for k in range(7)]
    rng, wrong, stop, struck = random.Random(3), [], threading.Event(), 0

    def churn():
        for k in itertools.takewhile(lambda _: not stop.wait(2), itertools.count()):
            assert not apiary(s, "sql", input=f"DELETE FROM {t} WHERE k = {k}; {fill(k + 7)};".encode())[0]

    churning = s.later(churn)
    for round in range(12):
        path, node = s.cluster.work / f"out.{('csv', 'parquet')[round % 2]}", s.nodes[round % 3]
        with s.rule("slow", "^GET .*/data/", secs=0.3):
            process = launch(s, "sql", f"SELECT k, x FROM {t}", "--output", path, APIARY_URL=",".join(f"127.0.0.1:{s.nodes[(round + n) % 3].port}" for n in range(3)))
            time.sleep(rng.uniform(0.3, 1.2))
            struck += process.poll() is None
            node.stop(rng.choice((signal.SIGKILL, signal.SIGTERM))), node.wipe(), node.start()
        said = process.communicate()[1]
        got = process.returncode or (pq.read_table if round % 2 else pyarrow.csv.read_csv)(path).group_by("k").aggregate([("x", "count"), ("x", "sum")]).sort_by("k").to_pydict()
        whole = isinstance(got, dict) and len(got["k"]) in (6, 7) and got["k"][-1] - got["k"][0] == len(got["k"]) - 1 and set(zip(got["x_count"], got["x_sum"])) == {(300_000, 44_999_850_000)}
        wrong += [(round, got, said)] * (not whole)
        node.await_health()
    stop.set(), churning.result()
    assert struck > 5
    return [], wrong


@pair
def a_script_is_cut_into_statements_where_the_node_would(s, t):
    """P104, P54. A semicolon in a text, a name or a comment ends nothing. Each statement does in a script what it does over HTTP, or the script fails and changes nothing."""
    wrong = []
    for k, sql in enumerate(["DELETE FROM @ -- not all; only one\nWHERE x = 1", "DELETE FROM @ /* a; b */ WHERE x = 1", "DELETE FROM @ /* a /* b */ ; */ WHERE x = 1", "DELETE FROM @ -- it's\rWHERE x = 1",
                             "DELETE FROM @ WHERE x > 0 -- a; b\r AND x < 2 -- c; d\n", "INSERT INTO @ VALUES (3, $$a; DELETE FROM @; b$$)", "INSERT INTO @ VALUES (3, $q$a$$; DELETE FROM @; $q$)",
                             "INSERT INTO @ VALUES (3, E'a\\'); DELETE FROM @; --')", "INSERT INTO @ VALUES (3, 'a\\')", "INSERT INTO @ VALUES (3, 'a\r\n\n  b;\n\\q\n-- c\n')", "INSERT INTO @ VALUES (3, 'it''s; \t ')",
                             'INSERT INTO @ SELECT 3 AS "a;\'", \'b;"\'', "INSERT INTO @ SELECT 3 AS `a;'`, 'b;'", "INSERT INTO @ SELECT 3 AS a$b$, ';$b$'", "DELETE FROM @\n\nWHERE x = 1"]):
        for name in (f"a{k}", f"b{k}"):
            s.sql(f"CREATE TABLE {name} (x INT, s VARCHAR)"), s.sql(f"INSERT INTO {name} VALUES (1, 'a'), (2, 'b')")
        s.sql(sql.replace("@", f"a{k}", 1))
        code = apiary(s, "sql", input=(sql.replace("@", f"b{k}", 1) + ";\n").encode())[0]
        got = rows(s, f"SELECT * FROM b{k} ORDER BY 1")
        wrong += [(sql, code, got)] * (got != ([(1, "a"), (2, "b")] if code else rows(s, f"SELECT * FROM a{k} ORDER BY 1")))
    return [], wrong


# ---- tokens and TLS

def status(s, token, node):
    return attempt(s.nodes[node], "/v1/sql", sql_body("SELECT 1"), {"Authorization": f"Bearer {token}"})[0]["status"]


@probe_on(nodes=3, spread=["auto"], flags=["--heartbeat", "2s"], sweep="10s")
def tokens_that_change_at_once_over_a_bad_link_are_neither_lost_nor_revived(s, t):
    """P94, P118, P120. Writes of the commands land twice, late or unanswered. Then the bucket is backed up, restored and repaired."""
    link, made = {"AWS_ENDPOINT_URL": f"http://127.0.0.1:{s.cluster.port + 4}"}, {}
    s.table(t), s.nodes[2].stop(signal.SIGTERM)

    def change(k):
        code, out = apiary(s, "token", "create", f"n{k}", **link)
        if not code:
            made[out.decode().split()[-1]] = 401 if k % 2 and any(not apiary(s, "token", "revoke", f"n{k}", **link)[0] for _ in range(9)) else None if k % 2 else 200

    with s.rule("replay", "^PUT", nodes=[2], secs=9), s.rule("late", "^PUT", nodes=[2], secs=4, status=500, chance=0.3), s.rule("lose_reply", "^PUT", nodes=[2], status=500, chance=0.3), \
            s.rule("stale", "list-type", secs=30):
        [f.result() for f in [s.later(change, k) for k in range(16)]]
    assert len(made) > 8 and None not in made.values()
    time.sleep(60)
    seen = [[status(s, token, node) for token in made] for node in (0, 1)]
    codes = [apiary(s, "backup", "--to", "archive")[0]]
    for name, flags in ("kept", ["--keep-tokens"]), ("revoked", []):
        new = s.cluster.url = str(s.cluster.work / name)
        codes += [apiary(s, *args)[0] for args in (["restore", "--from", "archive", "--bucket", new, *flags], ["repair", "--yes", "--bucket", new])]
        s.restart(0)
        seen.append([status(s, token, 0) for token in made])
    return ([0] * 5, [list(made.values())] * 3 + [[401] * len(made)]), (codes, seen)


@probe_on(nodes=3, spread=["auto", "always"])
def a_load_and_an_export_over_tls_with_tokens_outlive_faults(s, t):
    """P104, P105, P96, P35, P33. Nodes die, the store goes away, and the first token is revoked on the way. Then a body is cut off by a clean end of TLS."""
    cert, key, data = s.cluster.work / "node.pem", s.cluster.work / "node.key", awkward(40_000, 4)
    subprocess.run(["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes", "-subj", "/CN=apiary", "-addext",
                    "subjectAltName=DNS:localhost", "-addext", "basicConstraints=CA:FALSE", "-keyout", key, "-out", cert], check=True, capture_output=True)
    s.sql(f"CREATE TABLE {t} (x BIGINT, s VARCHAR)"), (s.cluster.work / "t.csv").write_bytes(as_csv(data))
    first, second = (apiary(s, "token", "create", name, "--scope", "write")[1].decode().split()[-1] for name in "ab")
    s.cluster.flags = ["--tls-cert", cert, "--tls-key", key, "--heartbeat", "2s"]
    [(node.stop(signal.SIGTERM), node.start()) for node in s.nodes]
    env = dict(APIARY_URL=",".join(f"https://localhost:{node.port}" for node in s.nodes), APIARY_CA_CERT=str(cert))
    command = "load", "t.csv", "--batch-size", "8KiB", "--id", "june"
    process = launch(s, *command, APIARY_TOKEN=first, **env)
    for node in s.nodes:
        time.sleep(2), node.stop(), node.start()
        with s.rule("lose_reply", "^PUT", status=500):
            time.sleep(1.5)
    assert process.poll() is None
    apiary(s, "token", "revoke", "a"), print("   ", process.communicate()[1][-300:])
    codes = [apiary(s, *command, APIARY_TOKEN=second, **env)[0]]
    for framing, body in ((b"Content-Length: 900", b"x,s\n-1,a\n"), (b"Transfer-Encoding: chunked", b"9\r\nx,s\n-2,a\n\r\n")):
        with ssl.create_default_context(cafile=cert).wrap_socket(socket.create_connection(("127.0.0.1", s.nodes[0].port), 5), server_hostname="localhost") as tls, contextlib.suppress(OSError):
            tls.sendall(b"POST /v1/tables/t/rows HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\nContent-Type: text/csv\r\n%s\r\n\r\n%s" % (second.encode(), framing, body))
            tls.unwrap()
    time.sleep(3)
    codes.append(apiary(s, "sql", f"SELECT * FROM {t}", "--output", "out.parquet", APIARY_TOKEN=second, **env)[0])
    return ([0, 0], []), (codes, differ(data, [tuple(row.values()) for row in pq.read_table(s.cluster.work / "out.parquet").to_pylist()]))


@pair
def an_export_is_whole_on_its_disk_before_the_delete_that_follows_it(s, t):
    """P35, P104. cli.md: "before a `DELETE` export with `--output`". The script then fails, or is killed as its DELETE is committed. Columns share names, and an older export is there."""
    read = dict(csv=lambda p: [tuple(map(int, row)) for row in list(csv.reader(p.open()))[1:]], json=lambda p: [tuple(row.values()) for row in json.loads(p.read_text())],
                parquet=lambda p: list(zip(*(column.to_pylist() for column in pq.ParquetFile(p).read().columns))))
    wrong = {}
    for form, end, names in itertools.product(read, ("SELECT nothing;", "SELECT 1;", "kill"), ("a b c", "x x x_1")):
        name, path = f"{t}{len(list(s.cluster.work.glob('out*')))}", s.cluster.work / f"out{form}{len(end)}{len(names.split()[2])}.{form}"
        s.sql(f"CREATE TABLE {name} (x INT)"), s.sql(f"INSERT INTO {name} SELECT value FROM range(3000)"), path.write_text("older" * 50_000)
        columns = ", ".join(f"x + {k} AS {alias}" for k, alias in enumerate(names.split()))
        with s.rule("slow_reply", f"^PUT .*/lanes/{name}/", secs=1.5, once=True) as trap:
            process = launch(s, "sql", "--output", path, stdin=subprocess.PIPE)
            process.stdin.write(f"SELECT {columns} FROM {name}; DELETE FROM {name}; {end.replace('kill', '')}".encode()), process.stdin.close()
            end == "kill" and s.cluster.await_hit(trap, 5) and (time.sleep(0.3), process.kill())
            print("   ", form, end, names, process.wait(), process.stderr.read())
        time.sleep(3 * (end == "kill"))
        try:
            found = s.count(name) != 3000 and end != "SELECT 1;" * (form != "parquet") and differ([(x, x + 1, x + 2) for x in range(3000)], read[form](path))
        except (ValueError, OSError) as error:
            found = str(error)[:100]
        wrong |= {(form, end, names): found} if found else {}
    return {}, wrong
