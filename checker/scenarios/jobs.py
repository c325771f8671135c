"""Queries that are spread over the swarm, or short of memory, and the disks that they spill to."""
import collections, contextlib, http.client, json, re, shutil, signal, time
from ..census.clients import attempt, sql_body
from .harness.cluster import APIARY, AWS, spawn
from .probes import probe_on

QUIET = ["--no-upkeep"]
MAY_RETRY = (None, 429, 503)


def ask(s, sql, id=None, node=0):
    """Gives the status, the rows or the error, and the versions that the answer names."""
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql, id, summaries=False), patient=True)
    print(f"    node {node}: {sql[:110]!r} -> {a['status']} {a.get('versions', '')} {(data or b'')[:330].decode().replace(chr(10), '')}")
    return a["status"], json.loads(data) if data else None, a.get("versions")


def insist(s, sql, id, nodes, patience=90):
    """As the documents say to: after 429, 503 or a broken connection, the same id goes to the next node."""
    end, turn = time.time() + patience, 0
    while (outcome := ask(s, sql, id, nodes[turn % len(nodes)]))[0] in MAY_RETRY and time.time() < end:
        turn += 1
        time.sleep(1)
    return outcome


def progress(s, id, node=0, method="GET"):
    a, data = attempt(s.nodes[node], f"/v1/queries/{id}", method=method)
    return json.loads(data) if a["status"] == 200 else {"state": None, "stages": []}


def attempts(s, id, node=0):
    return [one for stage in progress(s, id, node)["stages"] for task in stage["tasks"] for one in task["attempts"]]


def until(condition, patience):
    end = time.time() + patience
    while not (met := condition()) and time.time() < end:
        time.sleep(0.1)
    return met


def fill(s, t, columns, select, files, rows, options=""):
    """`files` files of `rows` rows each. In `select`, `value` counts from 0 through all of them."""
    assert ask(s, f"CREATE TABLE {t} ({columns}) {options}")[0] == 200
    for k in range(files):
        assert attempt(s.nodes[0], "/v1/sql", sql_body(f"INSERT INTO {t} SELECT {select} FROM range({k * rows}, {(k + 1) * rows})"))[0]["status"] == 200


def start_again(s, i, memory="512MiB", sweep="20m", shell="", upkeep=False):
    """Has node `i` leave and come back, with other flags than the harness gives it, or after a line of shell."""
    node, cluster = s.nodes[i], s.cluster
    node.stop(signal.SIGTERM)
    flags = ["--bucket", cluster.url, "--listen", f"127.0.0.1:{node.port}", "--cache-dir", node.disk / "cache", "--cache-size", "64MiB",
             "--threads", 2, "--spread", node.spread, "--memory", memory, "--sweep", sweep, *([] if upkeep else QUIET)]
    node.process = spawn(["sh", "-c", f'{shell}\nexec "$@"', "sh", APIARY, "node", *flags], cluster.out / f"node{i}.log",
                         {**AWS, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{cluster.port + 2 + i}", "TMPDIR": str(cluster.work)})
    assert node.await_health()


# ---- joins without equal keys that are short of memory

FROST = "a.kind = 'frost' AND r.ts BETWEEN a.ts AND a.ts + 9"


def readings_and_alarms(s, readings, alarms, every):
    """A reading is 220 bytes. One alarm in `every` is of frost, and covers ten readings. The planner takes the readings for the smaller side."""
    fill(s, "readings", "ts BIGINT, note VARCHAR", "value, value || repeat('a', 200)", 2, readings // 2)
    fill(s, "alarms", "ts BIGINT, kind VARCHAR", f"value, CASE WHEN value % {every} = 500 THEN 'frost' ELSE 'none' END", 2, alarms // 2)


@probe_on(nodes=1, spread=["auto"], flags=QUIET)
def a_join_on_a_range_that_is_short_of_memory_gives_each_row_once(s, t):
    """sql.md: "Sorts, aggregates and joins spill to its disk. What cannot spill ... is refused". P61.

    674a16c: a nested loop join whose build side is refused memory (31 MB for a light query at 512 MiB) falls back on spilling, in which
    each thread decides by itself which rows had no match; DataFusion's source admits it. LEFT JOIN and NOT EXISTS give every row once
    for each thread, even the rows that did match, with status 200. A build side that has a GROUP BY is run a second time, and panics.
    """
    readings_and_alarms(s, 200_000, 4_000_000, 1_000_000)
    expected = {f"SELECT count(r.note) AS n FROM readings r LEFT JOIN alarms a ON {FROST}": 200_000,
                f"SELECT count(r.note) AS n FROM readings r WHERE NOT EXISTS (SELECT 1 FROM alarms a WHERE {FROST})": 199_990,
                f"SELECT count(r.note) AS n FROM (SELECT ts, max(note) AS note FROM readings GROUP BY ts) r JOIN alarms a ON {FROST}": 10}
    answers = [(ask(s, sql), right) for sql, right in expected.items()]
    return list(expected.values()), [right if status == 422 else rows[0]["n"] if status == 200 else status for (status, rows, _), right in answers]


@probe_on(nodes=1, spread=["auto"], flags=QUIET)
def a_small_join_on_a_range_gives_the_same_answer_on_a_busy_node(s, t):
    """As above, but the join fits, and is right when it is asked alone. Eight clients ask it at once, and so share the light queries' memory.

    674a16c: whichever of them finds that memory taken falls back in the same way, so the answer depends on what else the node is doing.
    """
    readings_and_alarms(s, 60_000, 2_000_000, 2_000)
    body = sql_body(f"SELECT count(r.note) AS n FROM readings r LEFT JOIN alarms a ON {FROST}")
    once = lambda: attempt(s.nodes[0], "/v1/sql", body)
    assert json.loads(once()[1]) == [{"n": 60_000}]
    outcomes = [asked.result() for asked in [s.later(once) for _ in range(48)]]
    counts = collections.Counter(json.loads(data)[0]["n"] for a, data in outcomes if a["status"] == 200)
    print("    answers:", dict(counts))
    return [60_000], sorted(counts)


@probe_on(nodes=1, spread=["auto"], flags=QUIET)
def a_join_on_a_range_that_is_short_of_memory_keeps_the_unmatched_rows_of_its_other_side(s, t):
    """As above, for the joins that keep the other side, which a fix that only forbids several threads would miss.

    674a16c: if the last batch of the build side happens to fill a chunk, the join ends without the rows that had no match.
    """
    fill(s, "alarms", "ts BIGINT, kind VARCHAR", "value, CASE WHEN value % 1000000 = 500 THEN 'frost' ELSE 'none' END", 2, 3_000_000)
    fill(s, "readings", "ts BIGINT, note VARCHAR", "value, value || repeat('a', 200)", 2, 90_000)
    sql = "SELECT count(*) AS n, count(r.note) AS m FROM readings r RIGHT JOIN (SELECT * FROM alarms WHERE kind = 'frost') a ON r.ts BETWEEN a.ts AND a.ts + 9"
    answers, one_more_batch = [], sql_body("INSERT INTO readings SELECT -1 - value, value || repeat('a', 200) FROM range(8192)")
    for _ in range(12):
        assert attempt(s.nodes[0], "/v1/sql", one_more_batch)[0]["status"] == 200
        answers.append(ask(s, sql)[:2])
    return [], [rows for status, rows in answers if status != 422 and rows != [{"n": 15, "m": 10}]]


# ---- joins that do not fit in memory, and so are done again as merge joins

def two_sheds(s, rows, files, north, south):
    """Two tables whose hash join needs more than a node of 512 MiB allows it. `north` and `south` give `battery` and `moisture`."""
    for name, columns in dict(north=north, south=south).items():
        fill(s, name, "id BIGINT, battery DOUBLE, moisture DOUBLE, note VARCHAR", f"value, {columns}, value || repeat('a', 60)", files, rows // files)


@probe_on(nodes=1, spread=["auto"], flags=QUIET)
def a_join_that_spills_tests_the_columns_that_its_condition_names(s, t):
    """P61: "A join that outgrows a task spills, and gives the same rows". sql.md: "Sorts, aggregates and joins spill to its disk."

    674a16c: a local query that runs out of memory is planned again with merge joins. DataFusion pushes a projection through such a join
    and leaves the column numbers of its filter as they were. So `battery < battery` compares `moisture`, and the answer is 200 with
    other rows. Where the stale number is out of range it is a panic, and 500.
    """
    two_sheds(s, 2_400_000, 2, "CASE WHEN value % 600000 = 7 THEN 1.0 ELSE 3.0 END, 0.5", "2.0, CASE WHEN value % 900000 = 9 THEN 0.75 ELSE 0.25 END")
    join = "FROM north n JOIN south s ON n.id = s.id AND n.battery < s.battery"
    ids = lambda answer: sorted(row["id"] for row in answer[1]) if answer[0] == 200 else answer[0]
    right = [7, 600_007, 1_200_007, 1_800_007]
    assert ids(ask(s, f"SELECT n.id {join}")) == right
    wide = ids(ask(s, f"SELECT n.id, n.moisture, n.note, s.id, s.moisture, s.note {join}"))
    narrow = ids(ask(s, f"SELECT n.id, s.id {join} AND n.note <= s.note"))
    return [right, right], [right if got == 422 else got for got in (wide, narrow)]


@probe_on(nodes=1, spread=["auto"], flags=QUIET)
def a_join_that_spills_takes_minus_zero_for_zero(s, t):
    """P61, as above. Rounding makes -0.0 of any small negative number, such as a temperature just under freezing.

    674a16c: the sorts under a merge join put -0.0 before 0.0, and the join takes them for equal. With a second key the rows are then out
    of order, and most matches are silently lost. The same join gives the right count while it fits in memory.
    """
    two_sheds(s, 2_400_000, 2, "0, (value % 5 - 2) / 10.0", "0, (value % 3 - 1) / 10.0")
    join = "FROM north n JOIN south s ON round(n.moisture) = round(s.moisture) AND n.id = s.id"
    assert ask(s, f"SELECT count(*) AS n {join}")[1] == [{"n": 2_400_000}]
    status, answer, _ = ask(s, f"SELECT count(n.note || s.note) AS n {join}")
    return [{"n": 2_400_000}], [{"n": 2_400_000}] if status == 422 else answer


@probe_on(nodes=1, spread=["always"], flags=QUIET)
def a_task_whose_join_spills_takes_minus_zero_for_zero(s, t):
    """queries.md: a task is run again "with merge joins over sorts that spill (`stages/joins.rs`). Its rows are the same".

    674a16c: as above, in the swarm's own merge joins, which are made by other code.
    """
    two_sheds(s, 9_000_000, 2, "0, (value % 5 - 2) / 10.0", "0, (value % 3 - 1) / 10.0")
    start_again(s, 0, memory="384MiB")
    join = "FROM north n JOIN south s ON round(n.moisture) = round(s.moisture) AND n.id = s.id"
    status, answer, _ = ask(s, f"SELECT count(n.note || s.note) AS n {join}", "zeros")
    assert not progress(s, "zeros")["local"]
    return [{"n": 9_000_000}], [{"n": 9_000_000}] if status == 422 else answer


# ---- planning again at every node

@probe_on(nodes=3, spread=["never", "always", "always"], flags=QUIET)
def a_spread_query_can_be_ordered_by_columns_that_it_does_not_select(s, t):
    """P58: "The answer is the same on one node or many".

    674a16c: where one ORDER BY key uses two columns that are not selected, DataFusion adds them in the order of a HashSet, which differs
    each time that it plans. Tasks and the answering node refuse with "plans the query differently", as 500 or as 400 invalid_sql.
    """
    fill(s, t, "id BIGINT, sensor BIGINT, v DOUBLE, target DOUBLE", "value, value % 7, value * 37 % 101, value % 13", 4, 100)
    queries = [f"SELECT sensor FROM {t} GROUP BY sensor ORDER BY max(v) - min(v) DESC, sensor LIMIT 3",
               f"SELECT id FROM {t} ORDER BY abs(v - target) DESC, id LIMIT 3",
               f"SELECT id FROM {t} ORDER BY CASE WHEN sensor = 1 THEN v ELSE target END, id LIMIT 3"]
    local = {sql: ask(s, sql)[:2] for sql in queries}
    assert all(status == 200 for status, _ in local.values())
    return [], [got[0] for sql in queries for _ in range(5) if (got := ask(s, sql, node=1)[:2]) != local[sql]]


@probe_on(nodes=3, spread=["never", "always", "always"], flags=QUIET)
def a_random_value_in_a_values_list_is_the_same_in_every_task(s, t):
    """queries.md: "Anything that could come out differently twice (a limit, `random()`, a sum of floats) is computed once, as a stage."

    674a16c: VALUES is worked out while planning, so each task draws its own. One import is stored under as many ids as there are tasks.
    """
    fill(s, t, "x BIGINT", "value", 6, 100)
    ask(s, "CREATE TABLE copy (x BIGINT, import_id VARCHAR)")
    once = f"SELECT count(DISTINCT drawn) AS n FROM {t}, (VALUES (random())) AS one(drawn)"
    assert ask(s, once)[1] == [{"n": 1}]
    assert ask(s, f"INSERT INTO copy SELECT x, id FROM {t}, (VALUES (uuid())) AS one(id)", node=1)[1] == [{"count": 600}]
    return [[{"n": 1}]] * 2, [ask(s, once, node=1)[1], ask(s, "SELECT count(DISTINCT import_id) AS n FROM copy")[1]]


# ---- what is said of an INSERT

@probe_on(nodes=3, spread=["always"], flags=QUIET)
def an_insert_that_is_shown_as_succeeded_has_been_applied(s, t):
    """http.md: GET /v1/queries/{id} "says how the query with that `query_id` stands", and one "that was handed to the swarm goes on if
    its client or its node goes away".

    674a16c: the job is only the SELECT. If the node that took the INSERT dies, the others finish the job and it is shown as `succeeded`,
    though nothing was committed or ever will be. Whoever believes that, and deletes the source, has lost the rows. An INSERT that
    was refused with 400 is shown as `succeeded` too.
    """
    fill(s, t, "x BIGINT", "value", 4, 100)
    ask(s, "CREATE TABLE archive (x BIGINT NOT NULL)")
    assert ask(s, f"INSERT INTO archive SELECT nullif(x, 5) FROM {t}", "refused")[0] == 400
    with s.rule("slow_reply", f"^GET .*/tables/{t}/data/", secs=2):
        s.later(ask, s, f"INSERT INTO archive SELECT x FROM {t} WHERE x % 2 = 0", "move")
        assert until(lambda: attempts(s, "move", 1), 10)
        s.nodes[0].stop()
    until(lambda: progress(s, "move", 1)["state"] != "running", 60)
    state = progress(s, "move", 1)["state"]
    time.sleep(5)
    rows = s.count("archive")
    refused = progress(s, "refused", 1)["state"]
    print(f"    it is shown as {state}, and the archive has {rows} rows; the one that was refused is shown as {refused}")
    return (False, False), (state == "succeeded" and rows != 200, refused == "succeeded")


@probe_on(nodes=2, spread=["always"], flags=QUIET)
def a_resent_insert_puts_each_value_in_the_column_that_it_names(s, t):
    """P28: "A table made again gets nothing of the old one's". P55: ALTER TABLE fails no write that is under way.

    674a16c: an INSERT ... SELECT that is sent again joins its job, whose rows are laid out for the table as it was, and appends them by
    position to the table as it is. After DROP and CREATE the values are stored in each other's columns, with 200. After ADD COLUMN it is 400.
    """
    got = []
    for name, changes in dict(remade=["DROP TABLE {}", "CREATE TABLE {} (high BIGINT, low BIGINT)"], widened=["ALTER TABLE {} ADD COLUMN more INT"]).items():
        fill(s, f"{name}_source", "x BIGINT", "value", 4, 10)
        ask(s, f"CREATE TABLE {name} (low BIGINT, high BIGINT)")
        sql = f"INSERT INTO {name} (low, high) SELECT min(x + 1), max(x + 1) FROM {name}_source"
        with s.rule("slow_reply", f"^GET .*/tables/{name}_source/data/", secs=2):
            s.later(ask, s, sql, name)
            assert until(lambda: attempts(s, name, 1), 10)
            s.restart(0)
        assert s.count(name) == 0 and all(ask(s, change.format(name), node=1)[0] == 200 for change in changes)
        status = insist(s, sql, name, [1], patience=20)[0]
        rows = ask(s, f"SELECT low, high FROM {name}")[1]
        is_fair = (status, rows) == (200, [{"low": 1, "high": 40}]) or (name, status, rows) == ("remade", 409, [])
        got.append("right" if is_fair else (status, rows))
    return ["right", "right"], got


@probe_on(nodes=2, spread=["never"], flags=QUIET)
def an_insert_that_is_shown_as_cancelled_is_not_applied(s, t):
    """http.md: DELETE /v1/queries/{id} "cancels it unless it is over". P37: cancelled queries stay cancelled.

    674a16c: another node answers `cancelled` as soon as it has written that, but the INSERT's node looks only once a second, and never
    before it commits. So the rows arrive after the cancel was confirmed.
    """
    fill(s, t, "x BIGINT", "value", 1, 100)
    ask(s, "CREATE TABLE copy (x BIGINT)")
    s.restart(0)
    with s.rule("slow_reply", f"^GET .*/tables/{t}/data/", secs=1):
        sent = s.later(ask, s, f"INSERT INTO copy SELECT x FROM {t}", "oops")
        assert until(lambda: progress(s, "oops", 1)["state"] == "running", 10)
        state = progress(s, "oops", 1, "DELETE")["state"]
        status = sent.result()[0]
    rows = s.count("copy")
    print(f"    the cancel was answered with {state}, the INSERT with {status}, and there are {rows} rows")
    return False, state == "cancelled" and rows != 0


# ---- work that nobody wants

@probe_on(nodes=1, spread=["always"], flags=QUIET)
def a_cancelled_window_gives_its_threads_back(s, t):
    """P37: "A query can be cancelled, and work that nobody wants stops."

    674a16c: a window whose frames are costly, such as a running median, does not yield for minutes. Once it is cancelled its node takes
    other tasks, for which it has no thread, so they hang. In a swarm the stand-bys race such a task, and are caught as well.
    Unlike one call on a huge value, this is ordinary SQL on small values.
    """
    fill(s, t, "ts BIGINT, sensor BIGINT, v DOUBLE", "value, value % 48, value * 7919 % 100003", 6, 1_600_000)
    window = "median(v) OVER (PARTITION BY sensor ORDER BY ts ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING)"
    sent = s.later(ask, s, f"SELECT max(m) FROM (SELECT {window} AS m FROM {t})", "median")
    assert until(lambda: sent.done() or any(task["state"] == "running" for stage in progress(s, "median")["stages"][1:] for task in stage["tasks"]), 60)
    time.sleep(8)
    progress(s, "median", method="DELETE")
    assert sent.result()[0] in (200, 409)
    plain = s.later(ask, s, f"SELECT max(ts + 1) AS n FROM {t}")
    return [{"n": 9_600_000}], plain.result()[1] if until(plain.done, 60) else "no answer in 60 s"


# ---- collection

@probe_on(nodes=2, spread=["always"])
def one_id_has_one_version_after_a_partial_result_is_lost_and_its_files_are_collected(s, t):
    """http.md: the same id and SQL, at any node, "gives the same rows of the same versions, or the same failure". P30.

    The job runs on one node, which so has all its files cached. Then those are replaced and collected, and the job's partial results are
    lost. A cold node and the warm one are asked in turn, each while the other is frozen. An error is fair; a second version is not.
    674a16c holds, since it never redoes a lost result: every later try is an error. This is for a build that does.
    """
    s.nodes[1].stop(signal.SIGTERM)
    fill(s, t, "x BIGINT", "value", 4, 50_000, "WITH (history = '5 seconds')")
    files = lambda: set((s.cluster.root / "tables" / t).glob("data/**/*.parquet"))
    sql = f"SELECT count(*) AS n, sum(c) AS rows FROM (SELECT md5(x::text), count(*) AS c FROM {t} GROUP BY 1)"
    answers, first_files = [ask(s, sql, "once")], files()
    assert answers[0][:2] == (200, [{"n": 200_000, "rows": 200_000}]) and first_files and not progress(s, "once")["local"]
    assert ask(s, f"DELETE FROM {t} WHERE x % 1000 = 0")[0] == 200
    assert until(lambda: not first_files & files(), 120), "the first version's files were not collected"
    answers.append(ask(s, sql, "once"))
    partial = [path for path in s.cluster.root.glob("jobs/*/*/out/**/*") if path.is_file()]
    assert partial
    for path in partial:
        path.unlink()
    s.restart(1)
    for node in (1, 0, 1):
        with s.frozen(1 - node):
            answers.append(insist(s, sql, "once", [node], patience=15))
    return 1, len({json.dumps(answer) for answer in answers if answer[0] == 200})


@probe_on(nodes=2, spread=["always"], flags=QUIET)
def a_long_answer_is_not_swept_from_under_its_reader(s, t):
    """sql.md: "There is no limit on how long a query runs". P76: upkeep "deletes nothing that a version or a query still needs".

    674a16c: a job leaves the board when its tasks are done, and is deleted one --sweep later, though its rows are still being read. So an
    export or an INSERT ... SELECT that takes that long always fails, each time that it is tried. Here --sweep is 5 s for 20 minutes.
    """
    fill(s, t, "x BIGINT", "value", 6, 600_000)
    for i in range(2):
        start_again(s, i, sweep="5s", upkeep=True)
    client = http.client.HTTPConnection("127.0.0.1", s.nodes[0].port, timeout=60)
    client.request("POST", "/v1/sql", sql_body(f"SELECT md5(x::text) AS a, md5((-x)::text) AS b FROM {t} WHERE x % 10 < 9", "export"), {"Accept": "text/csv"})
    reply, lines, began = client.getresponse(), 0, time.time()
    assert reply.status == 200 and list(s.cluster.root.glob("jobs/*/*/out/*"))
    with contextlib.suppress(OSError, http.client.HTTPException):
        while chunk := reply.read(1 << 16):
            lines += chunk.count(b"\n")
            time.sleep(0.1 if time.time() < began + 30 else 0)
    return 3_240_000, lines - 1


# ---- workers that are worse off than the others, and bad disks

SORT = "SELECT sum(n * (x % 7)) AS n FROM (SELECT x, row_number() OVER (ORDER BY pad) AS n FROM {})"


def rows_that_spill(s, t, files, rows):
    """Gives the answer to SORT."""
    fill(s, t, "x BIGINT, pad VARCHAR", "value, lpad(value::text, 8, '0') || repeat('a', 400)", files, rows)
    return [{"n": sum((x + 1) * (x % 7) for x in range(files * rows))}]


@probe_on(nodes=3, spread=["never", "always", "always"], flags=QUIET)
def one_workers_full_disk_does_not_fail_a_query(s, t):
    """cache.md: "The disk cannot hurt a query". jobs.md: only "an error of the query itself fails the job at once".

    674a16c: a write that fails during a spill comes wrapped in an ArrowError, and is taken for a mistake in the SQL. The whole job ends
    with 400 invalid_sql, which tells the client not to try again, though two nodes are well. A limit on the size of files stands in for
    the full disk here, since that needs no mount; a real ENOSPC does the same.
    """
    right = rows_that_spill(s, t, 6, 350_000)
    start_again(s, 2, shell="trap '' XFSZ; ulimit -f 2048")
    time.sleep(3)
    outcomes = (insist(s, SORT.format(t), f"sort{k}", [1])[:2] for k in range(5))  # that node is not dealt a large task every time
    outcome = next((outcome for outcome in outcomes if outcome != (200, right)), (200, right))
    assert not progress(s, "sort0")["local"]
    return (200, right), outcome


@probe_on(nodes=3, spread=["never", "always", "always"], flags=QUIET)
def one_workers_broken_disk_does_not_fail_a_query_while_the_others_are_busy(s, t):
    """cache.md: "The disk cannot hurt a query". P14: "Nothing on a disk is needed".

    674a16c: a node that cannot spill fails at once, so it is the only idle one, and takes the same task again every 4 s. Its fourth failure
    ends the job with 500, although the two sound nodes, which are at their own tasks behind a thin link, never had a try.
    """
    right = rows_that_spill(s, t, 6, 250_000)
    for i in range(3):
        start_again(s, i)  # with nothing cached in memory
    shutil.rmtree(s.nodes[2].disk / "cache")
    (s.nodes[2].disk / "cache").touch()
    with s.rule("slow_reply", f"^GET .*/tables/{t}/data/", nodes=[0, 1], secs=9):
        outcome = insist(s, SORT.format(t), "sort", [1])[:2]
    print("    attempts:", collections.Counter((one["node"], one["state"]) for one in attempts(s, "sort")))
    return (200, right), outcome


@probe_on(nodes=3, spread=["never", "always", "always"], flags=QUIET)
def one_small_worker_does_not_fail_a_query_that_the_others_can_run(s, t):
    """http.md: 422 is for a query that "cannot be run within `--memory`", and "sending the same again will not help".

    674a16c: a task that does not fit on the node that happens to claim it ends the job, so one small board in the swarm gets a query
    refused that each of the others can answer, even alone.
    """
    fill(s, t, "x BIGINT", "value", 6, 1_000_000)
    sql = f"SELECT sum(cardinality(xs)) AS n FROM (SELECT array_agg(x) AS xs FROM {t} GROUP BY x % 6)"
    right = [{"n": 6_000_000}]
    assert ask(s, sql)[:2] == ask(s, sql, node=1)[:2] == (200, right)
    start_again(s, 2, memory="64MiB", shell="export APIARY_UNDERSIZED=1")
    time.sleep(2)
    outcomes = (insist(s, sql, f"lists{k}", [1])[:2] for k in range(6))  # the small node is not dealt such a task every time
    return (200, right), next((outcome for outcome in outcomes if outcome != (200, right)), (200, right))


@probe_on(nodes=6, spread=["always"], flags=QUIET)
def two_stuck_nodes_do_not_pass_a_task_back_and_forth(s, t):
    """P11: "A stuck node, or one with a stalled disk, does not hold a task". The brief: the query completes within 60 s.

    Two nodes of six get no data files, as behind a link that loses large packets, while their small requests pass. The rest are idle and well.
    674a16c: each gives up after 15 s and is at once first in line again, and every such change restarts the others' wait. So the two
    take turns for minutes.
    """
    time.sleep(3)
    nodes = {re.findall(r"ready to serve node=(\w+)", (s.cluster.out / f"node{n.i}.log").read_text())[-1]: n.i for n in s.nodes}
    right, claimants = (200, [{"n": 19900}]), set()
    fill(s, "small", "x BIGINT", "value", 2, 1)
    for turn in range(16):  # five nodes are stuck until two of them have claimed the same task, and then only those two
        fill(s, name := f"{t}{turn}", "x BIGINT", "value", 2, 100)
        for _ in range(2):  # wakes the swarm
            attempt(s.nodes[0], "/v1/sql", sql_body("SELECT sum(x + 1) FROM small")), time.sleep(1.5)
        with contextlib.ExitStack() as rules:
            stuck = {i: rules.enter_context(contextlib.ExitStack()) for i in range(1, 6)}
            for i in stuck:
                stuck[i].enter_context(s.rule("drop", f"^GET .*/tables/{name}/data/", nodes=[i], secs=300))
            asked = s.later(ask, s, f"SELECT sum(x) AS n FROM {name}", name)
            tasks = lambda: [task for stage in progress(s, name)["stages"][:1] for task in stage["tasks"] if task["state"] == "running"]
            tries = lambda: [[nodes.get(one["node"]) for one in task["attempts"]] for task in tasks()]
            pair = until(lambda: asked.done() or next((set(two) for two in tries() if 0 not in two and len(set(two)) == 2), None), 30)
            for i in set(stuck) - pair if isinstance(pair, set) else ():
                stuck[i].close()
            if not until(asked.done, 60):
                print("    the task has been tried by nodes", tries())
                return right, "no answer in 60 s"
        claimants |= {nodes.get(one["node"]) for one in attempts(s, name)}
        if isinstance(pair, set) or asked.result()[:2] != right:
            break
    assert claimants - {0}
    return right, asked.result()[:2]


@probe_on(nodes=1, spread=["never"], flags=QUIET)
def a_node_spills_again_after_its_cache_directory_was_emptied(s, t):
    """cache.md, of --cache-dir: "It may be deleted at any time". troubleshooting.md: "It is always safe to ... delete its cache".

    674a16c: the folder for spills is made once. If it is cleared away under a running node, every query that spills gets 503 until a restart.
    """
    right = rows_that_spill(s, t, 4, 250_000)
    assert ask(s, SORT.format(t))[:2] == (200, right)
    shutil.rmtree(s.nodes[0].disk / "cache", ignore_errors=True)
    return (200, right), insist(s, SORT.format(t), None, [0], patience=15)[:2]


# ---- the same faults, by the ways that later builds leave to them

@probe_on(nodes=1, spread=["auto"], flags=QUIET)
def a_join_that_tries_every_pair_and_is_short_of_memory_gives_each_row_once(s, t):
    """B26. A range now runs as an interval join, so the scenarios above no longer reach the nested loop. This condition is no range."""
    readings_and_alarms(s, 200_000, 4_000_000, 1_000_000)
    fill(s, "more", "ts BIGINT, note VARCHAR", "value, value || repeat('a', 200)", 2, 600_000)
    near, expected = "a.kind = 'frost' AND (r.ts - a.ts) * (r.ts - a.ts) < 20", {}
    for table, rows, matches in (("readings", 200_000, 9), ("more", 1_200_000, 18)):
        expected |= {f"SELECT count(r.note) AS n FROM {table} r LEFT JOIN alarms a ON {near}": rows,
                     f"SELECT count(r.note) AS n FROM {table} r WHERE NOT EXISTS (SELECT 1 FROM alarms a WHERE {near})": rows - matches,
                     f"SELECT count(r.note) AS n FROM (SELECT ts, max(note) AS note FROM {table} GROUP BY ts) r JOIN alarms a ON {near}": matches}
    answers = [(ask(s, sql), right) for sql, right in expected.items()]
    return list(expected.values()), [right if status == 422 else rows[0]["n"] if status == 200 else status for (status, rows, _), right in answers]


def one_id_after_losing(s, t, *patterns):
    fill(s, t, "x BIGINT", "value", 4, 50_000, "WITH (history = '5 seconds')")
    files = lambda: set((s.cluster.root / "tables" / t).glob("data/**/*.parquet"))
    sql = f"SELECT count(*) AS n, sum(c) AS rows FROM (SELECT md5(x::text), count(*) AS c FROM {t} GROUP BY 1)"
    answers, first_files = [ask(s, sql, "once")], files()
    assert answers[0][0] == 200 and not progress(s, "once")["local"] and ask(s, f"DELETE FROM {t} WHERE x % 1000 = 0")[0] == 200
    assert until(lambda: not first_files & files(), 120), "the first version's files were not collected"
    assert (lost := [path for pattern in patterns for path in s.cluster.root.glob(pattern) if path.is_file()])
    print("    lost", [str(path.relative_to(s.cluster.root)) for path in lost])
    for path in lost:
        path.unlink()
    s.restart(0), s.restart(1)
    answers += [insist(s, sql, "once", [node], patience=30) for node in (1, 0)]
    return 1, len({json.dumps(answer) for answer in answers if answer[0] == 200})


@probe_on(nodes=2, spread=["always"])
def one_id_has_one_version_after_its_tasks_results_are_lost_and_its_files_are_collected(s, t):
    """B33. A lost output is now an error; it is a lost result that makes a job read its files again."""
    return one_id_after_losing(s, t, "jobs/*/*/tasks/*/*1", "jobs/*/*/end")


@probe_on(nodes=2, spread=["always"])
def one_id_has_one_version_after_its_kept_partial_results_are_deleted(s, t):
    """B33, with no damage but what partials.md allows: "The folder can be deleted at any time"."""
    s.restart(0, "--keep-partials", "always"), s.restart(1, "--keep-partials", "always")
    fill(s, t, "ts TIMESTAMP, k BIGINT, x BIGINT", "to_timestamp(1790000000 + value), value % 4, value", 4, 100_000, "WITH (history = '5 seconds', time_column = 'ts', series = 'k')")
    assert until(lambda: not s.call(0, f"/v1/tables/{t}", method="GET")[1]["upkeep_pending"] or time.sleep(2), 90)
    files = lambda: set((s.cluster.root / "tables" / t).glob("data/**/*.parquet"))
    sql = f"SELECT count(*) AS n, sum(x * k % 7) AS w FROM {t} WHERE x % 3 = 1"
    def once(id, node):
        a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql, id), patient=True)
        print("   ", id, a["status"], a.get("versions"), data)
        return a["status"], data, str(a.get("versions"))
    once(None, 0), time.sleep(7)
    for x in (1, 4):
        ask(s, f"INSERT INTO {t} VALUES ('2026-09-21 15:00', 1, {x})")
    answers, first_files = [once("once", 0)], files()
    assert not progress(s, "once")["local"] and (kept := list(s.cluster.root.glob("partials/*/*")))
    assert ask(s, f"DELETE FROM {t} WHERE x % 1000 = 1")[0] == 200
    until(lambda: not first_files & files(), 60)
    for path in kept:
        path.unlink(missing_ok=True)  # upkeep may have been first
    s.restart(1, "--keep-partials", "always")
    answers += [once("once", 1), once("once", 0)]
    return 1, len({answer for answer in answers if answer[0] == 200})
