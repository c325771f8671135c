"""damage.md and recovery.md: backups, restores and repairs (P110 to P125)."""
import collections, json, os, random, shutil, signal, subprocess, threading, time
from ..census.clients import attempt, sql_body
from .harness.cluster import APIARY
from .probes import probe_on

pair = probe_on(nodes=2, spread=["auto"])
quiet = probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])


def cli(s, *args, bucket=None, wait=True):
    argv = [APIARY, *map(str, args), "--bucket", str(bucket or s.cluster.url)]
    p = subprocess.Popen(argv, env={**os.environ, **s.cluster.direct}, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, stdin=subprocess.DEVNULL)
    if not wait:
        return p
    said = p.communicate()[0]
    print("    apiary", *args, "->", p.returncode, said[-1800:])
    return p.returncode, said


def put(s, t, x, node=0, tries=1):
    for _ in range(tries):
        a, data = attempt(s.nodes[node], f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {"Content-Type": "text/csv", "Idempotency-Key": f"k{x}"})
        if a["status"] == 200:
            return json.loads(data)["version"]
        time.sleep(0.5)
    print("    put", x, a)


def rows(s, t, node=0, tries=20):
    for _ in range(tries):
        a, data = attempt(s.nodes[node], "/v1/sql", sql_body(f"SELECT x FROM {t} ORDER BY 1"))
        if a["status"] == 200:
            return [r["x"] for r in json.loads(data)]
        time.sleep(0.5)
    print("    rows", a)
    return a["status"]


def versions(s, t):
    return sorted((s.cluster.root / "tables" / t / "_delta_log").glob("*.json"))


def stop_all(s):
    for n in s.nodes:
        n.stop(), n.wipe()


def move_to(s, url):
    stop_all(s)
    s.cluster.url = str(url)
    s.cluster.start_nodes()


class Writers:
    def __init__(self, s, t, count=4, first=1000):
        self.acked, self.sent, self.stop = {}, set(), threading.Event()
        self.threads = [threading.Thread(target=self.run, args=(s, t, k, count, first), daemon=True) for k in range(count)]
        [th.start() for th in self.threads]

    def run(self, s, t, k, count, first):
        x = first + k
        while not self.stop.is_set():
            self.sent.add(x)
            if (version := put(s, t, x, k % len(s.nodes), 60)) is not None:
                self.acked[x] = time.time(), version
            x += count

    def end(self):
        self.stop.set()
        [th.join() for th in self.threads]


@pair
def backups_beside_writers_and_collection_restore_every_acknowledged_write_once(s, t):
    """P118 to P120: with a history of 5 s, killed backups and --keep."""
    s.sql(f"CREATE TABLE {t} (x INT) WITH (history = '5 seconds')")
    w, archive, rng = Writers(s, t), s.cluster.work / "archive", random.Random(1)
    for _ in range(8):
        time.sleep(3)
        p = cli(s, "backup", "--to", archive, "--keep", 2, wait=False)
        time.sleep(rng.uniform(0.02, 0.3))
        p.kill(), p.wait()
        began = time.time()
        both = [cli(s, "backup", "--to", archive, "--keep", 1, wait=False) for _ in range(2)]
        said = [(p.communicate()[0][-300:], p.returncode) for p in both]
        print("   ", said)
        if cli(s, "restore", "--from", archive, "--dry-run")[0]:
            return "a whole archive", "the dry run fails"
    time.sleep(1)
    w.end()
    new = s.cluster.work / "new"
    p = cli(s, "restore", "--from", archive, bucket=new, wait=False)
    time.sleep(0.05), p.kill(), p.wait()
    cli(s, "restore", "--from", archive, bucket=new)
    move_to(s, new)
    got = rows(s, t)
    missing = [x for x, (at, _) in w.acked.items() if at < began and x not in got]
    again = {x: put(s, t, x, 1, 5) for x in sorted(w.acked)}
    other = [x for x in got if again[x] != w.acked[x][1]]
    return ([], [], True, 0), (missing, other, rows(s, t) == sorted(w.acked), cli(s, "check")[0])


@quiet
def statements_lines_and_dropped_tables_keep_their_outcomes_after_a_restore(s, t):
    """P118, P120, P127."""
    story = ["DROP TABLE IF EXISTS t", "CREATE TABLE t (x INT)", "INSERT INTO t VALUES (1), (2)", "DELETE FROM t WHERE x = 3", "INSERT INTO t VALUES (3)",
             "CREATE TABLE gone (x INT)", "INSERT INTO gone VALUES (1)", "DROP TABLE gone", "INSERT INTO t (x, y) VALUES (9, 9)", "ALTER TABLE t ADD COLUMN y INT",
             "CREATE TABLE again (x INT)", "DROP TABLE again", "CREATE TABLE again (x INT)", "INSERT INTO again VALUES (5)"]
    first = [s.sql(sql, f"id{k}")[0] for k, sql in enumerate(story)]
    s.lines("l x=1i 1\nl x=2i 2\nl x=3i 3\n")
    archive, new = s.cluster.work / "archive", s.cluster.work / "new"
    assert not cli(s, "backup", "--to", archive)[0] and not cli(s, "restore", "--from", archive, bucket=new)[0]
    move_to(s, new)
    second = [{409: 400}.get(status := s.sql(sql, f"id{k}")[0], status) for k, sql in enumerate(story)]
    s.lines("l x=1i 1\nl x=2i 2\n"), s.lines("l x=1i 1\nl x=2i 2\nl x=3i 3\nl x=4i 4\n")
    return (first, [1, 2, 3], 404, [5], [1, 2, 3, 4]), (second, rows(s, t), s.count("gone"), rows(s, "again"), rows(s, "l"))


@pair
def a_restore_and_a_repair_leave_rows_their_retention(s, t):
    """P75, P120, P123."""
    s.sql(f"CREATE TABLE {t} (x INT) WITH (retention = '400 days')")
    [put(s, t, x) for x in range(5)]
    time.sleep(10)
    archive, new = s.cluster.work / "archive", s.cluster.work / "new"
    assert not cli(s, "backup", "--to", archive)[0] and not cli(s, "restore", "--from", archive, bucket=new)[0]
    move_to(s, new)
    put(s, t, 5)
    time.sleep(15)
    return list(range(6)), rows(s, t)


def repair_beside_writers(s, t, how, freeze=False):
    s.sql(f"CREATE TABLE {t} (x INT)")
    w = Writers(s, t)
    time.sleep(6)
    victim = versions(s, t)[-4]
    lost = int(victim.stem)
    if freeze:
        s.nodes[1].send(signal.SIGSTOP)
    how(victim)
    time.sleep(1)
    for pause in (0.1, 0.4):
        p = cli(s, "repair", "--yes", wait=False)
        time.sleep(pause), p.kill(), p.wait()
    code, said = cli(s, "repair", "--yes")
    s.nodes[1].send(signal.SIGCONT)
    time.sleep(6)
    w.end()
    got = rows(s, t)
    missing = [(x, v) for x, (_, v) in w.acked.items() if x not in got and v != lost]
    print("    lost version", lost, "acknowledged", len(w.acked), "rows", len(got))
    [put(s, t, x, 0, 5) for x in sorted(w.sent)]
    end = collections.Counter(rows(s, t, 1))
    return (0, [], [], [], 0), (code, missing, [x for x in end if end[x] > 1], sorted(w.sent - set(end)), cli(s, "check")[0])


@pair
def a_repair_of_a_lost_version_beside_writers_loses_only_that_version(s, t):
    """P123, P124."""
    return repair_beside_writers(s, t, lambda p: p.unlink())


@pair
def a_repair_of_an_emptied_version_beside_a_frozen_node(s, t):
    """P123, P124."""
    return repair_beside_writers(s, t, lambda p: p.write_bytes(b""), freeze=True)


def lose_and_repair(s, t, k, *flags):
    stop_all(s)
    versions(s, t)[k].unlink()
    said = cli(s, "repair", "--yes", *flags)[1]
    s.cluster.start_nodes()
    return said


def compacted(s, t):
    for _ in range(120):
        if json.loads(attempt(s.nodes[0], f"/v1/tables/{t}", method="GET")[1])["files"] <= 1:
            return True
        time.sleep(0.5)
    assert False


@pair
def a_repair_of_an_early_version_keeps_the_rows_that_were_merged_with_it(s, t):
    """P123: version 3 is lost after a compaction and a DELETE have rewritten its rows with the others."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    at = {x: put(s, t, x) for x in range(1, 9)}
    compacted(s, t)
    s.sql(f"DELETE FROM {t} WHERE x = 7")
    put(s, t, 9)
    said = lose_and_repair(s, t, at[3])
    got = rows(s, t)
    [put(s, t, x, 0, 5) for x in range(1, 10)]
    print("    after the repair", got)
    return [1, 2, 3, 4, 5, 6, 8, 9], [x for x in rows(s, t) if x != 7 or "undone" not in said.lower()]


@pair
def a_repair_of_a_lost_compaction_keeps_a_later_delete_or_says_so(s, t):
    """P123: the lost version is a compaction, and a later DELETE rewrote its file."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    [put(s, t, x) for x in range(1, 9)]
    compacted(s, t)
    k = max(r["version"] for r in s.sql(f"SELECT version FROM {t}$history WHERE operation = 'OPTIMIZE'")[1])
    put(s, t, 9)
    s.sql(f"DELETE FROM {t} WHERE x = 7")
    put(s, t, 10)
    said = lose_and_repair(s, t, k, "--adopt-files")
    return [1, 2, 3, 4, 5, 6, 8, 9, 10], [x for x in rows(s, t) if x != 7 or "undone" not in said.lower()]


@quiet
def a_repair_of_a_lost_alter_keeps_later_rows_and_their_values(s, t):
    """P123: "It loses what they did, and keeps what later versions added"."""
    s.table(t)
    s.sql(f"ALTER TABLE {t} ADD COLUMN y INT")
    k = len(versions(s, t)) - 1
    s.sql(f"INSERT INTO {t} VALUES (2, 20)"), s.sql(f"INSERT INTO {t} VALUES (3, 30)")
    lose_and_repair(s, t, k)
    print(s.sql(f"SELECT * FROM {t}"))
    s.sql(f"ALTER TABLE {t} ADD COLUMN IF NOT EXISTS y INT")
    return [{"x": 1, "y": None}, {"x": 2, "y": 20}, {"x": 3, "y": 30}], s.sql(f"SELECT * FROM {t} ORDER BY x")[1]


@pair
def a_repair_of_a_lost_alter_does_not_let_an_old_retention_empty_the_table(s, t):
    """P1, P123: the lost version had lengthened the retention. The report can only say that an ALTER may be undone."""
    s.sql(f"CREATE TABLE {t} (x INT) WITH (retention = '15 seconds')")
    s.sql(f"ALTER TABLE {t} SET (retention = '400 days')")
    k = len(versions(s, t)) - 1
    [put(s, t, x) for x in (1, 2, 3)]
    time.sleep(20)
    lose_and_repair(s, t, k)
    put(s, t, 4)
    time.sleep(12)
    return [1, 2, 3], rows(s, t)[:3]


@quiet
def a_repair_of_a_lost_create_gives_the_new_table_no_row_of_the_old(s, t):
    """P28, P123: the DROP of a table that was then made again is lost."""
    s.table(t)
    s.sql(f"DROP TABLE {t}")
    k = len(versions(s, t)) - 1
    s.sql(f"CREATE TABLE {t} (x INT)"), put(s, t, 2), put(s, t, 3)
    lose_and_repair(s, t, k)
    return [2, 3], rows(s, t)


@quiet
def a_repair_of_the_create_after_a_drop_keeps_later_rows(s, t):
    """P123: the CREATE of a table that was made again is lost."""
    s.table(t)
    s.sql(f"DROP TABLE {t}"), s.sql(f"CREATE TABLE {t} (x INT)")
    k = len(versions(s, t)) - 1
    put(s, t, 2), put(s, t, 3)
    lose_and_repair(s, t, k)
    return [2, 3], rows(s, t)


@quiet
def a_repair_does_not_take_equal_readings_for_a_copy(s, t):
    """P123: later versions' rows are kept, even where they equal earlier ones."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    for x in (1, 2, 1, 2, 1):
        s.sql(f"INSERT INTO {t} VALUES ({x})")
    lose_and_repair(s, t, 2)
    return [1, 1, 1, 2], rows(s, t)


@quiet
def lines_of_a_lost_version_can_be_sent_again(s, t):
    """P123, P128."""
    batch = lambda n: "".join(f"{t} x={k}i {k}\n" for k in range(1, n + 1))
    s.lines(f"{t} x=0i 100"), s.lines(batch(2))
    k = len(versions(s, t)) - 1
    s.lines(batch(4)), s.lines(f"{t} x=9i 200")
    lose_and_repair(s, t, k)
    print("   ", rows(s, t))
    status = s.lines(batch(4))
    return (204, [0, 1, 2, 3, 4, 9]), (status, rows(s, t))


@quiet
def a_backup_of_a_ledger_whose_end_is_lost_fails(s, t):
    """P119: else `--keep 1` replaces a good backup with a short one."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    [put(s, t, x) for x in range(12)]
    time.sleep(3)
    archive = s.cluster.work / "archive"
    stop_all(s)
    assert not cli(s, "backup", "--to", archive)[0]
    for path in versions(s, t)[5:]:
        path.unlink()
    return True, cli(s, "backup", "--to", archive, "--keep", 1)[0] != 0


@quiet
def a_backup_of_an_emptied_or_other_bucket_does_not_destroy_the_archive(s, t):
    """P119: the bucket's disk was replaced, nodes came up on the empty one, and the nightly `--keep` ran."""
    s.table(t)
    archive = s.cluster.work / "archive"
    assert not cli(s, "backup", "--to", archive)[0]
    move_to(s, s.cluster.work / "blank")
    code = cli(s, "backup", "--to", archive, "--keep", 1)[0]
    return True, code != 0 or any(archive.rglob("data/*.parquet"))


@quiet
def a_backup_does_not_leave_out_a_table_whose_catalog_entry_is_lost(s, t):
    """P118, P119."""
    s.table(t), s.table("u")
    stop_all(s)
    max((s.cluster.root / "catalog").glob("0*")).unlink()
    archive, new = s.cluster.work / "archive", s.cluster.work / "new"
    if cli(s, "backup", "--to", archive)[0]:
        return 1, 1
    cli(s, "restore", "--from", archive, bucket=new)
    move_to(s, new)
    return [1], rows(s, "u", tries=2)


@quiet
def a_backup_does_not_leave_out_a_table_whose_whole_ledger_is_lost(s, t):
    """P118, P119, P115: the outline and the catalog still name the table."""
    s.table(t), put(s, t, 2), put(s, t, 3), put(s, t, 4)
    time.sleep(3)
    stop_all(s)
    shutil.rmtree(s.cluster.root / "tables" / t / "_delta_log")
    code = cli(s, "backup", "--to", s.cluster.work / "archive")[0]
    s.cluster.start_nodes()
    return (True, 500, True), (code != 0, s.count(t), cli(s, "check")[0] != 0)


@quiet
def keep_deletes_nothing_of_the_users_in_the_archives_folder(s, t):
    """P119, as B8: `--keep` deletes "whatever only backups before the newest N need"."""
    s.table(t)
    archive = s.cluster.work / "archive"
    assert not cli(s, "backup", "--to", archive)[0]
    print("   ", [str(p.relative_to(archive)) for p in archive.rglob("*")])
    theirs = [archive / name for name in ("notes.txt", "objects/notes.txt", "objects/2025/photo.jpg", "objects/0/photo.jpg", "backups/2025.tar", "probes/calibration.csv")]
    for path in theirs:
        path.parent.mkdir(exist_ok=True)
        path.write_text("mine"), os.utime(path, (time.time() - 86400 * 9,) * 2)
    for x in (2, 3):
        put(s, t, x), cli(s, "backup", "--to", archive, "--keep", 1)
    return [], [str(p.relative_to(archive)) for p in theirs if not p.exists()]


@quiet
def a_backup_into_another_live_bucket_destroys_nothing(s, t):
    """P119, P1: `--to` names a prefix on which a swarm lives, such as last month's restored copy, or the bucket itself."""
    s.table(t), put(s, t, 2)
    first = s.cluster.url
    move_to(s, s.cluster.work / "second")
    s.table("u")
    for x in (2, 3):
        put(s, "u", x), cli(s, "backup", "--to", first, "--keep", 1), cli(s, "backup", "--to", s.cluster.url, "--keep", 1)
    own = rows(s, "u")
    move_to(s, first)
    return ([1, 2, 3], [1, 2]), (own, rows(s, t, tries=2))


@quiet
def a_replaced_bucket_takes_no_write(s, t):
    """P114."""
    s.table(t), put(s, t, 2), put(s, t, 3, 1), rows(s, t, 1)
    s.cluster.root.rename(s.cluster.work / "away")
    s.cluster.root.mkdir()
    acked = [x for x in (4, 5) if put(s, t, x, x % 2) is not None]
    made = s.lines("fresh x=1i 1")
    shutil.rmtree(s.cluster.root)
    (s.cluster.work / "away").rename(s.cluster.root)
    time.sleep(25)
    return ([], 503, True), (acked, made, rows(s, t, tries=60) in ([1, 2, 3], [1, 2, 3, 4], [1, 2, 3, 5], [1, 2, 3, 4, 5]))


@pair
def a_live_copy_in_key_order_is_repaired(s, t):
    """P125."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    w, copy = Writers(s, t), s.cluster.work / "copy"
    time.sleep(15)
    began = time.time()
    for folder in sorted(s.cluster.root.glob("*")):
        for part in sorted(folder.glob("*/*")) if folder.name == "tables" else [folder]:
            (copy / part.relative_to(s.cluster.root)).parent.mkdir(parents=True, exist_ok=True)
            subprocess.call(["cp", "-a", part, copy / part.relative_to(s.cluster.root)], stderr=subprocess.DEVNULL)
            time.sleep(2)
    w.end()
    (copy / ".staging").mkdir(exist_ok=True)
    code = cli(s, "repair", "--yes", bucket=copy)[0]
    move_to(s, copy)
    got = rows(s, t)
    missing = [x for x, (at, _) in w.acked.items() if at < began and x not in got]
    [put(s, t, x, 0, 5) for x in sorted(w.acked)]
    return (0, [], True), (code, missing, rows(s, t) == sorted(w.acked))


@quiet
def a_repair_loses_no_row_for_one_flipped_bit_anywhere(s, t):
    """P110, P121, P122: each object in turn has a bit flipped, is checked and repaired."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    [put(s, t, x) for x in range(130)]
    stop_all(s)
    rng, wrong = random.Random(2), []
    for pattern in ("tables/t/_delta_log/*12?.json", "tables/t/_delta_log/*.parquet", "tables/t/data/*", "keys/t/*", "settings/0*", "catalog/0*"):
        for path in rng.choices(sorted(s.cluster.root.glob(pattern)) or [None], k=3):
            if path:
                data = bytearray(path.read_bytes())
                data[rng.randrange(len(data))] ^= 1 << rng.randrange(8)
                path.write_bytes(data)
                if path.name not in cli(s, "check")[1] or cli(s, "repair", "--yes")[0]:
                    wrong.append(path.name)
    s.cluster.start_nodes()
    [put(s, t, x) for x in range(0, 130, 5)]
    return ([], True), (wrong, rows(s, t) == list(range(130)))


def each_object_is_lost(s, t, patterns, options="", count=1):
    """One story of keyed writes, DELETEs and compactions. Then, in a copy each, objects are lost, the bucket is repaired, and every batch is sent again.
    No row may be doubled. A row may be missing, or back from a DELETE, only if the report says so."""
    s.sql(f"CREATE TABLE {t} (x INT) {options}")
    at, deleted, rng, x = {}, {}, random.Random(3), 0
    for round in range(4):
        for _ in range(4):
            at[x] = put(s, t, x := x + 1)
        if round != 1:
            time.sleep(9)  # for a compaction; the history below shows them
        victim = rng.choice([x for x in at if x not in deleted])
        deleted[victim] = attempt(s.nodes[0], "/v1/sql", sql_body(f"DELETE FROM {t} WHERE x = {victim}", f"d{victim}"))[0]["versions"][t]
    for _ in range(2):
        at[x] = put(s, t, x := x + 1)
    print("   ", at, deleted, s.sql(f"SELECT version, operation FROM {t}$history ORDER BY 1")[1])
    for node in s.nodes:
        node.stop(signal.SIGTERM)
    s.cluster.flags, wrong = ["--no-upkeep"], []
    objects = [p for pattern in patterns for p in sorted(s.cluster.root.glob(pattern)) if p not in versions(s, t)[-2:]]
    for k, lost in enumerate([[p] for p in objects] if count == 1 else [rng.sample(objects, count) for _ in range(30)]):
        copy = s.cluster.work / f"copy{k}"
        shutil.copytree(s.cluster.root, copy, ignore=shutil.ignore_patterns(".sgwtmp")), (copy / ".staging").mkdir(exist_ok=True)
        for path in lost:
            (copy / path.relative_to(s.cluster.root)).unlink()
        names, gone = [p.name[16:30] for p in lost], {int(p.stem) for p in lost if p.suffix == ".json"}
        code, said = cli(s, "repair", "--yes", bucket=copy)
        s.cluster.url = str(copy)
        s.restart(0)
        got = rows(s, t, tries=3)
        if code or not isinstance(got, list):
            wrong.append((names, "not repaired", code, got))
            continue
        [put(s, t, x, 0, 2) for x in at]
        end, file_lost = rows(s, t, tries=3), any(p.suffix == ".parquet" for p in lost)
        faults = dict(doubled=[x for x in set(end) if got.count(x) > 1 or end.count(x) > 1 and "apply them twice" not in said], missing=[x for x in at if x not in got and x not in deleted and at[x] not in gone and not (file_lost and "LOST" in said)],
                      back=[x for x in got if x in deleted and deleted[x] not in gone and "undo" not in said.lower() and "come back" not in said.lower()],
                      not_taken_again=[x for x in at if x not in end and x not in deleted and not file_lost], check=cli(s, "check")[0])
        print("    RESULT", names, got, faults)
        wrong += [(names, name, found) for name, found in faults.items() if found]
        s.nodes[0].stop()
    return [], wrong


@pair
def a_repair_of_any_one_version_loses_and_doubles_nothing_else(s, t):
    """P123."""
    return each_object_is_lost(s, t, ["tables/t/_delta_log/*.json"])


@pair
def a_repair_of_any_one_file_loses_and_doubles_nothing_else(s, t):
    """P123."""
    return each_object_is_lost(s, t, ["tables/t/data/*"])


@pair
def a_repair_of_any_two_objects_loses_and_doubles_nothing_else(s, t):
    """P123."""
    return each_object_is_lost(s, t, ["tables/t/data/*", "tables/t/_delta_log/*.json"], count=2)


@pair
def a_repair_of_a_trimmed_ledger_loses_and_doubles_nothing_else(s, t):
    """P123, where earlier files have been collected."""
    return each_object_is_lost(s, t, ["tables/t/_delta_log/0*", "tables/t/data/*", "floors/t/0*"], "WITH (history = '5 seconds')")


@quiet
def a_node_that_stood_before_a_hole_of_two_writes_nothing_into_it(s, t):
    """P115, P1: node 1 has read and written just before the hole. Node 0, which knew better, is gone."""
    s.sql(f"CREATE TABLE {t} (x INT)")
    put(s, t, 1, 1), rows(s, t, 1)
    with s.frozen(1):
        at = [put(s, t, x, 0, 5) for x in range(2, 8)]
        time.sleep(1.5)
        s.nodes[0].stop()
        for k in at[:2]:
            (s.cluster.root / "tables" / t / "_delta_log" / f"{k:020}.json").unlink()
    version = put(s, t, 9, 1)
    print("   ", at, version, rows(s, t, 1, 1), [p.stem[-2:] for p in versions(s, t)])
    return (None, []), (version, [k for k in at[:2] if k in [int(p.stem) for p in versions(s, t)]])


@probe_on(nodes=3, spread=["auto"])
def any_beginnings_of_a_run_of_lines_count_once_in_any_order(s, t):
    """P128: random beginnings of one run of lines go to three nodes at once. Lines repeat, bring new tags and fields, and belong to two tables."""
    for name in "ab":
        s.sql(f"CREATE TABLE {name} (time TIMESTAMP, x BIGINT, run BIGINT) WITH (time_column = 'time', history = '5 seconds')")
    rng, expected, later = random.Random(5), collections.Counter(), []

    def send(node, text):
        while (a := attempt(s.nodes[node], "/api/v2/write?precision=s", text.encode())[0])["status"] != 204:
            assert a["status"] in (None, 429, 503), a

    for run in range(40):
        size = rng.choice((6, 6, 30, 6000))
        xs = [(rng.choice("aab"), rng.randrange(max(3, size // 2))) for _ in range(size)]
        extra = lambda x: (f",tag{run % 5}=v" * (x % 5 == 1), f",f{run}=-0.0" * (x % 4 == 2) + ',s="é"' * (x % 3 == 0))
        lines = [f"{m}{extra(x)[0]} x={x}i,run={run}i{extra(x)[1]} {10_000 * run + x}\n" for m, x in xs]
        lengths = [rng.randint(1, size) for _ in range(7)]
        [f.result() for f in [s.later(send, rng.randrange(3), "".join(lines[:n])) for n in lengths[:5]]]
        later += ["".join(lines[:n]) for n in lengths]
        expected.update({(m, run, x) for m, x in xs[:max(lengths)]})
    time.sleep(25)
    s.restart(0), rng.shuffle(later)
    [f.result() for f in [s.later(send, rng.randrange(3), text) for text in later]]
    got = collections.Counter((m, r["run"], r["x"]) for m in "ab" for r in json.loads(attempt(s.nodes[0], "/v1/sql", sql_body(f"SELECT run, x FROM {m}"))[1]))
    return ([], []), (sorted(expected - got)[:9], sorted(got - expected)[:9])


@pair
def a_shorter_batch_puts_deleted_lines_back_and_does_not_double_the_rest(s, t):
    """P128, P45: the longer batch's version has left the history, and one of its rows was deleted."""
    s.sql(f"CREATE TABLE {t} (time TIMESTAMP, x BIGINT) WITH (time_column = 'time', history = '5 seconds')")
    batch = lambda n: "".join(f"{t} x={k}i {k}\n" for k in range(1, n + 1))
    s.lines(batch(4)), s.sql(f"DELETE FROM {t} WHERE x = 2")
    for x in range(100, 112):
        put(s, "t", x), time.sleep(2)
    s.lines(batch(3), node=0)
    return [1, 2, 3, 4], [x for x in rows(s, t) if x < 100]


@probe_on(nodes=2, spread=["auto"], flags=["--no-upkeep"])
def a_gateways_date_does_not_make_a_delete_take_every_row(s, t):
    """P1, P18, P54; B27 in a DELETE. A router that believes it is 2036 says 502 to one node, which is then asked to delete what is over 400 days old."""
    s.sql(f"CREATE TABLE {t} (ts TIMESTAMP, x INT)"), s.sql(f"INSERT INTO {t} VALUES (now(), 1)")
    with s.rule("refuse", nodes=[0], status=502, body="Bad Gateway", headers={"Date": "Tue, 01 Jan 2036 00:00:00 GMT"}):
        s.later(s.count, t, 0), time.sleep(1)
        delete = s.later(s.sql, f"DELETE FROM {t} WHERE ts < now() - INTERVAL '400 days'", "old", 0)
        time.sleep(1)
    delete.result()
    return [1], rows(s, t, 1)


@probe_on(nodes=1, spread=["auto"], flags=["--keep-partials", "always"])
def check_finds_no_damage_in_a_kept_result_that_has_no_cells(s, t):
    """P83, P121."""
    s.sql(f"CREATE TABLE {t} (ts TIMESTAMP, k INT, x BIGINT) WITH (time_column = 'ts', series = 'k')", node=0)
    s.sql(f"INSERT INTO {t} SELECT to_timestamp(1790000000 + value), value % 4, value FROM range(400000)", node=0)
    time.sleep(10)
    s.sql(f"SELECT k, sum(x * k) FROM {t} WHERE x % 7 + k = 99 GROUP BY 1", node=0), time.sleep(3)
    assert any(s.cluster.root.glob("partials/*/*"))
    return False, "partials/" in cli(s, "check")[1]


@quiet
def an_upload_that_was_answered_by_a_web_page_is_not_taken_as_stored(s, t):
    """P1, P2; B10 with no redirect. A proxy answers the PUT of a data file itself, with 200 and its page's ETag."""
    s.table(t)
    with s.rule("refuse", r"^PUT .*/data/", status=200, body="<html>Your data allowance has run out.</html>", once=True,
                headers={"Content-Type": "text/html", "ETag": '"65f1a2b3-39"'}) as trap:
        assert put(s, t, 2, 0, 5) and s.cluster.await_hit(trap, 1)
    s.restart(1)
    return [1, 2], rows(s, t, 1, 2)
