"""What rewrites or deletes data: DELETE, compaction, retention, collection and the sweep."""
import datetime, gzip, json, os, time
from ..census.clients import attempt, sql_body
from .probes import probe_on

alone, pair = probe_on(nodes=1, spread=["auto"]), probe_on(nodes=2, spread=["auto"])


def ask(s, sql, node=0):
    """As `s.sql`, but quiet, and it must succeed."""
    a, data = attempt(s.nodes[node], "/v1/sql", sql_body(sql), patient=True)
    assert a["status"] == 200, (sql, a)
    return json.loads(data)


def column(s, sql, node=0):
    """The first column of the answer, or the status if there is none."""
    status, rows = s.sql(sql, node=node)
    return [next(iter(row.values())) for row in rows] if status == 200 else status


def status_of(s, t, node=0):
    a, data = attempt(s.nodes[node], f"/v1/tables/{t}", method="GET", patient=True)
    return json.loads(data) if a["status"] == 200 else {}


def until(condition, patience, pause=0.2):
    end = time.time() + patience
    while not (holds := condition()) and time.time() < end:
        time.sleep(pause)
    return holds


def has_done(s, t, operation):
    return bool(ask(s, f"SELECT version FROM {t}$history WHERE operation = '{operation}'"))


def stamp(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat()


# ---- a DELETE that catches up with compaction

def delete_beside_a_writer(s, t, first_rows, where):
    """Rows 1 and 2 are there, and the DELETE is meant for row 2. While it runs, a sensor writes rows 100 to 119, stamped with the time.

    The join to `fields` is only a means to keep the DELETE busy for a few seconds, as the size of a real table does. Compaction then replaces
    the file of row 2, and that is enough on 674a16c. In case a later build is in less of a hurry, a second DELETE, of row 0, replaces it too.
    """
    ask(s, f"CREATE TABLE {t} (ts TIMESTAMP, field INT, x INT) WITH (time_column = 'ts', series = 'field')")
    ask(s, "CREATE TABLE fields (id INT)")
    ask(s, "INSERT INTO fields VALUES (7)")
    time.sleep(3)  # for upkeep to learn of the table
    ask(s, f"INSERT INTO {t} VALUES ('{stamp(0)}', 8, 0), {first_rows}")
    with s.rule("drop", "^GET .*/tables/fields/data/", secs=0.5):
        delete = s.later(s.sql, f"DELETE FROM {t} WHERE field IN (SELECT id FROM fields) AND {where}", None, 0)
        time.sleep(2)
        for x in range(100, 120):
            ask(s, f"INSERT INTO {t} VALUES ('{stamp(time.time())}', 7, {x})")
        until(lambda: has_done(s, t, "OPTIMIZE"), 3)
        other = s.later(s.sql, f"DELETE FROM {t} WHERE x = 0", None, 0)
        until(other.done, 2)
        assert not delete.done(), "the DELETE was not held up"
    (status, _), _ = delete.result(), other.result()
    return status, column(s, f"SELECT x FROM {t} WHERE x > 0 ORDER BY x")


@alone
def deleting_readings_from_the_future_spares_those_that_arrive_meanwhile(s, t):
    """upkeep.md: a DELETE "removes exactly the rows that match in one version". Brief: an acknowledged write survives.

    On 674a16c a DELETE that loses a file to compaction goes on in a newer version, but with the `now()` of its start. So `ts > now()`, the
    natural way to be rid of a wrong clock's rows, also removes every good reading acknowledged while it ran. Those never lay in the future.
    """
    status, left = delete_beside_a_writer(s, t, f"('{stamp(time.time() - 60)}', 7, 1), ('{stamp(time.time() + 3600)}', 7, 2)", "ts > now()")
    return [1] + [2] * (status != 200) + list(range(100, 120)), left


@alone
def deleting_all_but_the_latest_reading_spares_the_latest(s, t):
    """upkeep.md: a DELETE "removes exactly the rows that match in one version".

    On 674a16c the subquery is answered in one version, and after a conflict the rows are tested in another. The newest row matches in no
    version, and goes. The same befalls the usual removal of duplicates, `id NOT IN (SELECT min(id) FROM t GROUP BY ...)`.
    """
    first_rows = f"('{stamp(time.time() - 60)}', 7, 1), ('{stamp(time.time() - 120)}', 7, 2)"
    _, left = delete_beside_a_writer(s, t, first_rows, f"ts NOT IN (SELECT max(ts) FROM {t} GROUP BY field)")
    return [119], left[-1:]


# ---- a DELETE that takes rows which do not match

def stays(s, t, rows, where, expected):
    """The ids that should stay, and those that do. If the statement is refused, that must be all of them."""
    ask(s, f"CREATE TABLE {t} (id INT, field INT, depth INT)")
    ask(s, f"INSERT INTO {t} VALUES " + ", ".join(rows))
    status, _ = s.sql(f"DELETE FROM {t} WHERE {where}", node=0)
    return list(range(1, len(rows) + 1)) if status == 400 else expected, column(s, f"SELECT id FROM {t} ORDER BY id")


@alone
def a_delete_tells_two_series_of_numbers_apart(s, t):
    """upkeep.md: a DELETE "removes exactly the rows that match".

    On 674a16c two subqueries that differ only in the arguments of `generate_series` compare as equal, and the first one's answer is used for
    both. So rows 1 and 2 go with row 3. A SELECT is wrong in the same way.
    """
    where = "field IN (SELECT * FROM generate_series(1, 3)) AND field IN (SELECT * FROM generate_series(3, 5))"
    return stays(s, t, [f"({i}, {i}, 0)" for i in range(1, 6)], where, [1, 2, 4, 5])


@alone
def a_delete_by_a_pair_of_columns_spares_rows_with_nulls(s, t):
    """upkeep.md: a DELETE "removes exactly the rows that match". Postgres keeps rows 2 and 3, for which the comparison is unknown.

    On 674a16c a NULL within a row value counts as less than anything, so they go. A SELECT is wrong in the same way.
    """
    return stays(s, t, ["(1, 1, 10)", "(2, NULL, 10)", "(3, 3, NULL)", "(4, 4, 10)"], "(field, depth) < (3, 20)", [2, 3, 4])


# ---- deleting objects that are needed

@pair
def a_bad_read_of_its_own_version_does_not_make_a_carrier_delete_the_rows(s, t):
    """Brief: an acknowledged write survives. P168: nothing depends "on a reply telling the truth".

    The reply to a version's PUT is lost, so the carrier reads the slot back, and one bit of that answer is wrong. Nothing in the bucket is
    damaged. On 674a16c the carrier takes any other bytes for a rival's, and deletes the data file that its own version has just added. The
    write is acknowledged, its rows are gone, and every scan of the table fails from then on. A checksum that only readers test does not help.
    """
    s.restart(0, "--no-upkeep"), s.restart(1, "--no-upkeep")
    ask(s, f"CREATE TABLE {t} (x INT)")
    ask(s, f"INSERT INTO {t} VALUES (1)")  # node 0 now carries
    version = f"/tables/{t}/_delta_log/{status_of(s, t)['version'] + 1:020}.json"
    with s.rule("flip", f"^GET .*{version}", nodes=[0]), s.rule("lose_reply", f"^PUT .*{version}", nodes=[0], status=500, once=True) as lost:
        ask(s, f"INSERT INTO {t} VALUES (2)", node=1)
        assert s.cluster.await_hit(lost, 1), "node 0 did not carry the write"
        time.sleep(2)
    s.restart(1, "--no-upkeep")
    return [1, 2], column(s, f"SELECT x FROM {t} ORDER BY x", node=1)


def sweep_for_a_while(s):
    """Starts node 0 with a short `--sweep`, and lets it sweep a few times. It is fair for the node to refuse the prefix."""
    floors = lambda: len(list((s.cluster.root / "floors/_swarm").glob("*")))
    before, s.cluster.sweep = floors(), "2s"
    s.nodes[0].start()
    if s.nodes[0].await_health(10):
        assert until(lambda: floors() > before, 60), "there was no sweep"
        time.sleep(8)


@alone
def the_sweep_leaves_files_that_are_not_apiarys(s, t):
    """collection.md: the swarm deletes "what it no longer needs", and "deleting it loses nothing". cli.md: start "on an empty prefix or a used one".

    On 674a16c the sweep deletes everything under `probes/` and `notices/` that is older than `--sweep`, whatever its name. With
    `--bucket s3://farm` or `--bucket /srv/farm`, a farm's own files about its soil probes go within half an hour, and the log says nothing.
    """
    s.nodes[0].stop()
    names = ["probes/calibration.csv", "probes/2025/shed-7/moisture.csv", "notices/frost-warning.txt"]
    for name in names:
        (s.cluster.root / name).parent.mkdir(parents=True, exist_ok=True)
        (s.cluster.root / name).write_text("the only copy\n")
    sweep_for_a_while(s)
    return names, [name for name in names if (s.cluster.root / name).exists()]


@pair
def the_sweep_leaves_a_swarm_whose_prefix_lies_within_its_own(s, t):
    """Brief: an acknowledged write survives.

    As above. A swarm on `s3://farm` deletes the whole of one on `s3://farm/probes`: its ledgers, its rows and its tokens.
    """
    s.nodes[0].stop()
    outer, inner = s.cluster.url, s.cluster.url + "/probes"
    s.cluster.url = inner
    s.nodes[1].stop(), s.nodes[1].start()
    if not s.nodes[1].await_health(10):
        return "refused", "refused"
    ask(s, f"CREATE TABLE {t} (x INT)", node=1)
    ask(s, f"INSERT INTO {t} VALUES (1)", node=1)
    s.nodes[1].stop()
    s.cluster.url = outer
    sweep_for_a_while(s)
    s.nodes[0].stop()
    s.cluster.url, s.cluster.sweep = inner, "20m"
    s.restart(1)
    return [1], column(s, f"SELECT x FROM {t}", node=1)


# ---- retention and history

@alone
def retention_survives_a_store_that_boots_with_an_old_clock(s, t):
    """upkeep.md: "A row is kept for at least that long after it was committed"; P75.

    The store's machine boots in 1970, takes row 2, and some seconds later learns the time. (The test gives those versions the Last-Modified that
    they would have.) On 674a16c compaction stamps rows 1 and 2 with the newest version's time, and retention then drops them as decades old.
    Row 1 is seconds old even by the store's own record, and the ledger shows that row 2 came after it.
    """
    ask(s, f"CREATE TABLE {t} (x INT) WITH (retention = '400 days')")
    ask(s, f"INSERT INTO {t} VALUES (1)")
    log = s.cluster.root / f"tables/{t}/_delta_log"
    seen = set(log.glob("*.json"))

    def backdate_until_compacted():
        is_compacted = False
        for version in set(log.glob("*.json")) - seen:
            os.utime(version, (60, 60))
            seen.add(version)
            is_compacted |= b"OPTIMIZE" in version.read_bytes()
        return is_compacted

    wrong_clock = s.later(until, backdate_until_compacted, 60, 0.002)
    ask(s, f"INSERT INTO {t} VALUES (2)")
    assert wrong_clock.result(), "there was no compaction"
    ask(s, f"INSERT INTO {t} VALUES (3)")
    until(lambda: has_done(s, t, "EXPIRE"), 20)
    return [1, 2, 3], column(s, f"SELECT x FROM {t} ORDER BY x")


@alone
def a_dropped_table_keeps_its_history_when_its_name_is_used_again(s, t):
    """sql.md: "A version can be read for the table's `history` after the next was committed, even if the table has been dropped."

    On 674a16c the next table's `history` rules the old one's versions too, and collection deletes their files. Line protocol makes a dropped
    table again at once, with the default of a day; so thirty days in which to undo a mistaken DROP become one.
    """
    ask(s, f"CREATE TABLE {t} (x INT) WITH (history = '30 days')")
    ask(s, f"INSERT INTO {t} VALUES (1)")
    look_back = f"SELECT x FROM {t} VERSION AS OF {status_of(s, t)['version']}"
    ask(s, f"DROP TABLE {t}")
    assert ask(s, look_back) == [dict(x=1)]
    ask(s, f"CREATE TABLE {t} (x INT) WITH (history = '5 seconds')")
    until(lambda: attempt(s.nodes[0], "/v1/sql", sql_body(look_back))[0]["status"] != 200, 45, pause=1)
    return [1], column(s, look_back)


# ---- a merge that kills whoever tries it

@alone
def compaction_of_long_values_stays_within_memory(s, t):
    """cli.md: `--memory` is "the most that the node may use". upkeep.md excepts only "a single large file".

    Sixty small batches hold values of a megabyte that compress well, and the node takes them in 120 MiB. On 674a16c a merge is sized by its
    compressed bytes, and the sorter decodes 16 rows of every run at once: over 1 GiB with `--memory 512MiB`, with no bound as more arrive.
    The test stands in for the kernel of a 1 GB board. Nothing records the death, so the node, or the next in line, tries the same merge for ever.
    """
    node = s.nodes[0]
    s.restart(0, "--no-upkeep")
    ask(s, f"CREATE TABLE {t} (ts TIMESTAMP, sensor INT, frame VARCHAR) WITH (time_column = 'ts', series = 'sensor')")
    for batch in range(60):
        rows = (json.dumps(dict(ts=stamp(1767225600 + i), sensor=i % 7, frame=f"{batch}.{i}" + "0" * 10**6)) for i in range(20))
        headers = {"Content-Type": "application/x-ndjson", "Content-Encoding": "gzip"}
        a, _ = attempt(node, f"/v1/tables/{t}/rows", gzip.compress("\n".join(rows).encode(), 1), headers, patient=True)
        if batch == 0 and a["status"] in (400, 413, 422):
            return "refused", "refused"
        assert a["status"] == 200, a
    node.stop(15)
    deaths = 0
    for _ in range(2):
        node.start(), node.await_health()
        tidy = s.later(until, lambda: not node.process or status_of(s, t).get("upkeep_pending") == 0, 120, 1)
        until(lambda: tidy.done() or node.memory() > 900, 130, pause=0.02)
        if tidy.done():
            break
        print(f"    killed at {node.memory()} MiB")
        deaths += 1
        node.stop(), tidy.result()
    return 0, deaths
