"""Backups, restores and repairs beside writers and upkeep, and over a bad link. The last node of each swarm is stopped, and the commands use its port of the proxy."""
import collections, contextlib, itertools, json, os, random, shutil, signal, subprocess, threading, time
from ..census.clients import attempt, outcome, sql_body
from .harness.cluster import APIARY
from .probes import probe_on

CSV, LINK = {"Content-Type": "text/csv"}, 2
tended, untended = probe_on(nodes=3, spread=["auto"]), probe_on(nodes=3, spread=["auto"], flags=["--no-upkeep"])


def launch(s, *args, bucket=None):
    s.nodes[LINK].stop(signal.SIGTERM)
    env = {**os.environ, **s.cluster.direct, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{s.cluster.port + 2 + LINK}"}
    return subprocess.Popen([APIARY, *map(str, args), "--bucket", str(bucket or s.cluster.url)], env=env, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)


def finish(process):
    (limit := threading.Timer(240, process.kill)).start()
    said = process.communicate()[0]
    limit.cancel()
    print(f"    {time.strftime('%X')}", *process.args[1:], "->", process.returncode, said[-1500:])
    return process.returncode, said


def cli(s, *args, bucket=None):
    return finish(launch(s, *args, bucket=bucket))


def persist(s, path, body, headers=None, node=0, patience=120):
    end = time.time() + patience
    for k in itertools.count(node):
        a, data = attempt(s.nodes[k % LINK], path, body, headers)
        if outcome(a) != "unknown" or time.time() > end:
            return a, data
        time.sleep(0.3)


def ask(s, sql, id=None, node=0, patience=120, **more):
    a, data = persist(s, "/v1/sql", sql_body(sql, id, **more), node=node, patience=patience)
    return [v for row in json.loads(data) for v in row.values()] if a["status"] == 200 else (a["status"], a.get("error"))


def send(s, t, x, node=0):
    """The row x, through the door that x chooses. Each door promises that it counts once. Gives whether it was acknowledged."""
    a, _ = persist(s, *[(f"/v1/tables/{t}/rows", f"x\n{x}".encode(), {**CSV, "Idempotency-Key": f"k{x}"}),
                        ("/v1/sql", sql_body(f"INSERT INTO {t} (x) VALUES ({x})", f"{t}{x}"), None),
                        ("/api/v2/write?precision=s", f"{t} x={x}i {x}".encode(), None),
                        ("/api/v2/write", f"{t} x={x}i".encode(), {"Idempotency-Key": f"l{x}"})][x % 4], node)
    return outcome(a) == "ok" or print("    row", x, a)


def create(s, t, options=""):
    assert ask(s, f"CREATE TABLE {t} (time TIMESTAMP, x BIGINT) WITH (time_column = 'time'{options})") == []


def xs(s, t, node=0):
    return ask(s, f"SELECT x FROM {t} ORDER BY 1", node=node, patience=20)


def differ(expected, got):
    """(missing, extra)"""
    if isinstance(got, tuple):
        return got
    expected, got = collections.Counter(list(expected)), collections.Counter(got)
    return sorted(expected - got)[:12], sorted(got - expected)[:12]


@contextlib.contextmanager
def writers(s, t, count=4, pause=0.1):
    """Gives when each row was acknowledged."""
    acked, stop, numbers = {}, threading.Event(), itertools.count(1000)

    def write(node):
        while not stop.wait(pause):
            if send(s, t, x := next(numbers), node):
                acked[x] = time.time()

    threads = [threading.Thread(target=write, args=[k], daemon=True) for k in range(count)]
    [thread.start() for thread in threads]
    try:
        yield acked
    finally:
        stop.set(), [thread.join() for thread in threads]


def again(s, t, rows):
    return [x for x, done in [(x, s.later(send, s, t, x, x)) for x in rows] if not done.result()]


def move_to(s, url, wipe=True):
    for node in s.nodes[:LINK]:
        node.stop(), wipe and node.wipe()
    s.cluster.url = str(url)
    [node.start() for node in s.nodes[:LINK]]
    assert all(node.await_health() for node in s.nodes[:LINK])


def version_file(s, t, version):
    return s.cluster.root / "tables" / t / "_delta_log" / f"{version:020}.json"


def version(s, t):
    return json.loads(attempt(s.nodes[0], f"/v1/tables/{t}", method="GET")[1])["version"]


# ---- a sound bucket, and a bad link

def repair_of_a_sound_bucket(s, t, *rules, rounds=5):
    """P122, P123, P124. Nothing in the bucket is damaged, so a repair may fail, but no row may go or come twice."""
    create(s, t, ", history = '5 seconds'")
    # A line replaces a row that has its time, so these keep off the whole seconds.
    ask(s, f"INSERT INTO {t} SELECT to_timestamp_millis(value * 7919 % 100003 * 1000 + 500), -1 - value * 104729 % 1000003 FROM range(60000)")
    bulk = ask(s, f"SELECT count(*), sum(x) FROM {t}")
    with writers(s, t) as acked:
        time.sleep(12)
        with contextlib.ExitStack() as stack:
            [stack.enter_context(s.rule(nodes=[LINK], **rule)) for rule in rules]
            for _ in range(rounds):
                cli(s, "repair", "--yes"), time.sleep(1)
        assert all(s.cluster.counts()[rule["action"]] for rule in rules)
        code = cli(s, "repair", "--yes")[0]
    first = differ(acked, xs(s, f"{t} WHERE x > 0"))
    return (0, bulk, ([], []), [], ([], [])), (code, ask(s, f"SELECT count(*), sum(x) FROM {t} WHERE x < 0"), first, again(s, t, acked), differ(acked, xs(s, f"{t} WHERE x > 0")))


@tended
def a_slow_repair_takes_collection_for_no_loss(s, t):
    """A repair that is killed after four minutes also passes here: it is `a_check_and_a_repair_end_*` that ask for an end."""
    return repair_of_a_sound_bucket(s, t, dict(action="slow", secs=0.5), rounds=1)


@tended
def a_repair_takes_a_stale_listing_for_no_loss(s, t):
    return repair_of_a_sound_bucket(s, t, dict(action="stale", match="list-type", secs=60), rounds=8)


@tended
def a_repair_takes_a_garbled_read_for_no_loss(s, t):
    return repair_of_a_sound_bucket(s, t, dict(action="flip", match="^GET /jepsen/p/", chance=0.15), rounds=10)


@tended
def a_repair_takes_a_gateways_404_or_a_cut_body_for_no_loss(s, t):
    return repair_of_a_sound_bucket(s, t, dict(action="refuse", match="^GET", status=404, body="404 page not found", chance=0.03), dict(action="truncate", match="^GET", chance=0.05))


@untended
def a_repair_whose_read_of_a_sound_file_is_garbled_once_gives_up_no_row(s, t):
    """P122, P123. One reply has one bit wrong. The file in the bucket is whole, and too large for each bit to be tried."""
    create(s, t), ask(s, f"INSERT INTO {t} SELECT to_timestamp(value * 7919 % 100003), value * 104729 % 1000003 FROM range(60000)")
    before = ask(s, f"SELECT count(*), sum(x) FROM {t}")
    with s.rule("flip", "^GET /jepsen/p/.*/data/", nodes=[LINK], once=True) as trap:
        cli(s, "repair", "--yes")
        assert s.cluster.await_hit(trap, 1)
    return (before, 1), (ask(s, f"SELECT count(*), sum(x) FROM {t}"), version(s, t))


@tended
def a_slow_check_passes_a_sound_bucket_that_is_in_use(s, t):
    """P83. recovery.md: it "can run while the swarm works"."""
    create(s, t, ", history = '5 seconds'")
    with writers(s, t), s.rule("slow", nodes=[LINK], secs=0.3):
        time.sleep(10)
        return 0, cli(s, "check")[0]


def end_beside_writers(s, t, delay):
    """P83, P124. The table has its default history and is 20 s old, and the store is further from the commands than from the nodes. Each has four minutes."""
    create(s, t)
    with writers(s, t), s.rule("slow", nodes=[LINK], secs=delay):
        time.sleep(20)
        return [0, 0], [f.result()[0] for f in [s.later(finish, launch(s, *args)) for args in (["check"], ["repair", "--yes"])]]


@tended
def a_check_and_a_repair_end_beside_steady_writers(s, t):
    return end_beside_writers(s, t, 0.1)


@tended
def a_check_and_a_repair_end_over_a_slow_link_beside_steady_writers(s, t):
    return end_beside_writers(s, t, 0.4)


def backups_restore_all_that_was_acknowledged(s, t, *rules, rounds=3):
    """P118 to P120. Every backup that says it succeeded is restored. Then all rows are sent again, also those that came during it or after it."""
    create(s, t, ", history = '5 seconds'")
    archive, began = "s3://jepsen/archive", []
    with writers(s, t, pause=0.5) as acked:
        time.sleep(8)
        with contextlib.ExitStack() as stack:
            [stack.enter_context(s.rule(nodes=[LINK], **rule)) for rule in rules]
            for _ in range(rounds):
                now = time.time()
                if not cli(s, "backup", "--to", archive, "--keep", 1)[0]:
                    began.append(now)
                    with s.rule("count", nodes=[LINK]):  # it goes before the faults
                        assert not cli(s, "restore", "--from", archive, bucket=s.cluster.work / f"new{len(began)}")[0], "a backup that succeeded cannot be restored"
                time.sleep(2)
    assert began and all(s.cluster.counts()[rule["action"]] for rule in rules)
    wrong = []
    for k, now in list(enumerate(began, 1))[-2:]:
        move_to(s, s.cluster.work / f"new{k}")
        got = xs(s, t)
        wrong.append(([x for x in acked if acked[x] < now and x not in got], again(s, t, acked), differ(acked, xs(s, t)), cli(s, "check")[0]))
    return [([], [], ([], []), 0)] * len(wrong), wrong


@tended
def a_slow_backup_has_no_id_or_key_without_its_rows(s, t):
    return backups_restore_all_that_was_acknowledged(s, t, dict(action="slow", secs=0.25), rounds=2)


@tended
def a_backup_over_a_link_that_garbles_and_loses_is_whole_or_fails(s, t):
    return backups_restore_all_that_was_acknowledged(s, t, dict(action="flip", match="^GET /jepsen/[pa]", chance=0.003), dict(action="lose_reply", match="^PUT", status=500, chance=0.1),
                                                     dict(action="stale", match="list-type", secs=20), dict(action="replay", match="^(DELETE|POST)", secs=6), rounds=8)


# ---- statements around a backup or a repair

def script(k):
    """Run from its start or sent again, it leaves table w<k> with the values 1, 3, 7 and 4, 8."""
    t = f"w{k}"
    return [f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} VALUES (9)", f"DROP TABLE {t}", f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} VALUES (1), (2)", f"DELETE FROM {t} WHERE x = 3",
            f"ALTER TABLE {t} ADD COLUMN y INT", f"INSERT INTO {t} VALUES (3, 7), (4, 8)", f"DELETE FROM {t} WHERE x = 2"]


def run_script(s, k):
    return [(sql, got) for n, sql in enumerate(script(k)) if isinstance(got := ask(s, sql, f"w{k}.{n}", n), tuple)]


@untended
def scripts_that_ran_during_a_backup_are_finished_by_sending_them_again(s, t):
    """P118, P120, P127. The backup has each table at some moment of its script, and ids from another moment."""
    archive, done, stop = s.cluster.work / "archive", [], threading.Event()
    numbers = itertools.count()

    def scripts():
        while not stop.is_set() and (k := next(numbers)) < 60:
            assert not run_script(s, k)
            done.append(k)

    running = [s.later(scripts) for _ in range(3)]
    time.sleep(6)
    with s.rule("slow", nodes=[LINK], secs=0.2):
        assert not cli(s, "backup", "--to", archive)[0]
    stop.set(), [f.result() for f in running]
    assert not cli(s, "restore", "--from", archive, bucket=s.cluster.work / "new")[0]
    move_to(s, s.cluster.work / "new")
    print("   ", {k: ask(s, f"SELECT * FROM w{k} ORDER BY 1") for k in sorted(done)})
    ends = {k: (refused.result(), ask(s, f"SELECT * FROM w{k} ORDER BY 1")) for k, refused in [(k, s.later(run_script, s, k)) for k in done]}
    return {}, {k: end for k, end in ends.items() if end != ([], [1, None, 3, 7, 4, 8])}


@untended
def requests_of_any_lost_version_can_be_sent_again_through_every_door(s, t):
    """P123, P127. "Their keys are forgotten with their rows, so those batches can be sent again as they were." The second repair comes on top of the first."""
    create(s, t)
    for first in (0, 12):
        at = {x: send(s, t, x) and version(s, t) for x in range(first, first + 12)}
        [node.stop(signal.SIGTERM) for node in s.nodes]
        [version_file(s, t, at[first + k]).unlink() for k in (1, 3, 4, 6)]
        assert not cli(s, "repair", "--yes")[0]
        move_to(s, s.cluster.url), print("   ", xs(s, t))
        if (got := (again(s, t, range(first + 12)), differ(range(first + 12), xs(s, t)))) != ([], ([], [])):
            break
    return ([], ([], [])), got


@tended
def two_repairs_and_a_backup_at_once_beside_writers_and_deletes(s, t):
    """P118, P123, P124. Three times a version is lost, and repairs race over a link that loses replies and repeats writes."""
    create(s, t)
    rng, lost, deleted, codes = random.Random(11), set(), set(), []
    with writers(s, t) as acked:
        for round in range(3):
            time.sleep(5)
            chosen = rng.choice(rows := sorted(acked.keys() - deleted - lost))
            for x in chosen, max(x for x in rows if x % 4 == 2 and x != chosen):  # chance alone often deletes no point
                deleted.add(x)
                assert ask(s, f"DELETE FROM {t} WHERE x = {x}", f"d{x}") == [1]
            time.sleep(2)
            victim = max(ask(s, f"SELECT version FROM {t}$history WHERE operation = 'WRITE' ORDER BY version DESC LIMIT 4")[-1:])
            lost |= set(ask(s, f"SELECT x FROM {t} VERSION AS OF {victim} EXCEPT SELECT x FROM {t} VERSION AS OF {victim - 1}"))
            version_file(s, t, victim).unlink()
            with s.rule("lose_reply", "^PUT", nodes=[LINK], status=500, chance=0.2), s.rule("replay", "^(PUT|DELETE|POST)", nodes=[LINK], secs=8, chance=0.5):
                racing = [time.sleep(0.3 * round) or launch(s, "repair", "--yes") for _ in range(2)] + [launch(s, "backup", "--to", s.cluster.work / "archive")]
                [finish(process) for process in racing]
            codes.append(cli(s, "repair", "--yes")[0])
        time.sleep(10)
    first = differ(acked.keys() - deleted - lost, [x for x in xs(s, t) if x not in lost])
    points = {x for x in deleted if x % 4 == 2}  # a line with a time puts its deleted point back, so exactly these must return, and only when they are sent
    print("    deleted:", sorted(deleted), "lost:", sorted(lost))
    kept = again(s, t, acked.keys() - points), differ(acked.keys() - deleted, xs(s, t))
    put_back = again(s, t, points), differ(acked.keys() - deleted | points, xs(s, t))
    return ([0] * 3, ([], []), ([], ([], [])), ([], ([], [])), 0), (codes, first, kept, put_back, cli(s, "check")[0])


# ---- which backup, and of what

@untended
def a_repair_takes_no_row_from_the_backup_of_another_bucket(s, t):
    """P123, P28. The two buckets have a table of one name, and `--from` names the wrong archive."""
    archive, first = s.cluster.work / "archive", s.cluster.url
    move_to(s, s.cluster.work / "other"), create(s, t), [send(s, t, x) for x in range(100, 104)]
    assert not cli(s, "backup", "--to", archive)[0]
    move_to(s, first), create(s, t)
    at = {x: send(s, t, x) and version(s, t) for x in range(8)}
    [node.stop(signal.SIGTERM) for node in s.nodes], version_file(s, t, at[2]).unlink()
    assert not cli(s, "repair", "--yes", "--from", archive)[0] or not cli(s, "repair", "--yes")[0]
    move_to(s, first), again(s, t, at)
    return ([], []), differ(at, xs(s, t))


@untended
def a_repair_takes_no_row_from_a_backup_of_the_time_that_a_restore_gave_up(s, t):
    """P120, P123. Backup 1 is restored in place, so what backup 2 has is of another history. Then a version of the new one is lost."""
    archive = s.cluster.work / "archive"
    create(s, t), send(s, t, 0), cli(s, "backup", "--to", archive)
    for rows in (range(100, 104), range(1, 9)):
        [node.stop(signal.SIGTERM) for node in s.nodes], shutil.rmtree(s.cluster.root)
        assert not cli(s, "restore", "--from", archive, "--backup", first_backup(s, archive))[0]
        move_to(s, s.cluster.url)
        at = {x: send(s, t, x) and version(s, t) for x in rows}
        assert rows[0] == 1 or not cli(s, "backup", "--to", archive)[0]
    [node.stop(signal.SIGTERM) for node in s.nodes], version_file(s, t, at[2]).unlink()
    assert not cli(s, "repair", "--yes", "--from", archive)[0] or not cli(s, "repair", "--yes")[0]
    move_to(s, s.cluster.url), print("   ", xs(s, t)), again(s, t, at)
    return ([], []), differ(range(9), xs(s, t))


def first_backup(s, archive):
    return min(int(path.name.split(".")[0]) for path in (archive / "backups").iterdir() if path.name[0].isdigit())


@probe_on(nodes=3, spread=["always"], flags=["--keep-partials", "always"])
def a_backup_that_is_restored_twice_gives_no_old_answer_and_no_number_twice(s, t):
    """P63, P120: "no number that a client has been told comes to mean something else". It is restored in place both times, and the nodes keep their disks."""
    archive, told = s.cluster.work / "archive", []
    fill = lambda x: ask(s, f"INSERT INTO {t} SELECT to_timestamp(1790000000 + value), {x} FROM range(150000)")
    total = lambda node: ask(s, f"SELECT sum(x), sum(x * x % 1000) FROM {t}", node=node)
    create(s, t), fill(1), time.sleep(10), cli(s, "backup", "--to", archive)
    totals = []
    for x in (2, 3):
        [node.stop(signal.SIGTERM) for node in s.nodes], shutil.rmtree(s.cluster.root)
        assert not cli(s, "restore", "--from", archive)[0]
        move_to(s, s.cluster.url, wipe=False), fill(x), told.append(version(s, t)), time.sleep(10)
        totals += [total(node) for node in (0, 1, 0)]
    print("   ", told, then := ask(s, f"SELECT max(x) FROM {t} VERSION AS OF {told[0]}"))
    return ([[450_000, 750_000]] * 3 + [[600_000, 1_500_000]] * 3, False), (totals, then == [3])


@untended
def a_restore_that_is_finished_after_another_backup_mixes_nothing(s, t):
    """P120. The restore is killed at each of several points. The night's backup runs, and then the same command again."""
    archive, wrong, state = s.cluster.work / "archive", [], {}
    names, struck = [f"{t}{k}" for k in range(3)], 0
    [create(s, name) for name in names]
    for k, pause in enumerate((0.8, 1.6, 2.4, 3.2, 4.0, 5.0)):
        for step in (0, 1):
            [send(s, name, 2 * k + step) for name in names], ask(s, f"DELETE FROM {t}0 WHERE x < {2 * k + step - 1}")
            state[k, step] = [xs(s, name) for name in names]
            assert not cli(s, "backup", "--to", archive, "--keep", 1 + k % 2)[0]
            with s.rule("slow", nodes=[LINK], secs=0.25 * (1 - step)):
                process = launch(s, "restore", "--from", archive, bucket=f"s3://jepsen/new{k}")
                step or time.sleep(pause) or process.kill()
                state[k] = finish(process)[0]
                struck += state[k] < 0
    for k in range(6):
        if not state[k]:
            move_to(s, f"s3://jepsen/new{k}")
            got = [xs(s, name) for name in names]
            wrong += [(k, got)] * (got not in (state[k, 0], state[k, 1]) or cli(s, "check")[0])
    assert struck
    return [], wrong


@untended
def the_past_before_a_restore_or_a_repair_is_right_or_refused(s, t):
    """P53, P4. Every earlier number and time gives the rows of then, or an error."""
    create(s, t)
    past, archive = {}, s.cluster.work / "archive"
    for x in range(5):
        send(s, t, x), time.sleep(2.5)
        past[f"VERSION AS OF {version(s, t)}"] = past[f"TIMESTAMP AS OF '{time.strftime('%F %T', time.gmtime())}'"] = list(range(x + 1))
        time.sleep(2.5), x == 2 and cli(s, "backup", "--to", archive)
    wrong = lambda: [(when, got) for when, rows in past.items() if (got := xs(s, f"{t} {when}")) != rows and not isinstance(got, tuple)]
    before = wrong()
    version_file(s, t, 2).unlink(), cli(s, "repair", "--yes"), send(s, t, 9)
    repaired = wrong()
    assert not cli(s, "restore", "--from", archive, bucket=s.cluster.work / "new")[0]
    move_to(s, s.cluster.work / "new"), send(s, t, 9)
    return [[]] * 3, [before, repaired, wrong()]


@tended
def a_repair_with_any_older_backup_brings_back_no_deleted_row_or_dropped_table(s, t):
    """P28, P123. There is a backup after each step. One version is lost in a copy, and repaired with the backup before it, the one after it, or the first."""
    archive, at, wrong = s.cluster.work / "archive", [], []
    steps = [f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} VALUES (90), (91)", f"DROP TABLE {t}", f"CREATE TABLE {t} (x INT)", f"INSERT INTO {t} (x) VALUES (1), (2)", f"INSERT INTO {t} (x) VALUES (3), (4)",
             f"DELETE FROM {t} WHERE x = 1", f"ALTER TABLE {t} ADD COLUMN y INT", f"INSERT INTO {t} VALUES (5, 5)", f"DELETE FROM {t} WHERE x = 3", f"INSERT INTO {t} VALUES (6, 6)", f"INSERT INTO {t} VALUES (7, 7)"]
    for k, sql in enumerate(steps):
        at.append(persist(s, "/v1/sql", sql_body(sql, f"s{k}"))[0].get("versions", {}).get(t))
        k in (5, 8) and time.sleep(9)
        assert not cli(s, "backup", "--to", archive)[0]
    print("   ", ask(s, f"SELECT version, operation FROM {t}$history ORDER BY 1"), at)
    last, base, root = version(s, t), first_backup(s, archive), s.cluster.root
    [node.stop(signal.SIGTERM) for node in s.nodes]
    for lost, backup in itertools.product(range(1, last - 1), (1, 4, 6, 9)):
        copy = s.cluster.work / f"copy{lost}-{backup}"
        shutil.copytree(root, copy, ignore=shutil.ignore_patterns(".sgwtmp")), (copy / ".staging").mkdir(exist_ok=True)
        (copy / version_file(s, t, lost).relative_to(root)).unlink()
        code, said = cli(s, "repair", "--yes", "--from", archive, "--backup", base + backup, bucket=copy)
        move_to(s, copy)
        first = xs(s, t)
        [ask(s, sql, f"s{k}", patience=5) for k, sql in enumerate(steps)]
        got = ask(s, f"SELECT * FROM {t} ORDER BY 1", patience=5)
        print("    RESULT", lost, backup, code, first, got)
        wrong += [(lost, backup, first, got)] * (code or [x for x in got[::2] if x not in (1, 3)] != [2, 4, 5, 6, 7] or got[-6:] != [5, 5, 6, 6, 7, 7] or len(set(got[::2])) < len(got[::2]))
    return [], wrong


@tended
def a_node_that_slept_through_a_restore_in_place_spoils_nothing(s, t):
    """P114, P1. A shed was out of reach when the nodes were stopped. Its node wakes in the restored bucket with writes in hand. Whatever it then acknowledges must be there."""
    create(s, t, ", history = '5 seconds'")
    archive = s.cluster.work / "archive"
    [send(s, t, x, 1) for x in range(8)], cli(s, "backup", "--to", archive), [send(s, t, x, 1) for x in range(100, 108)]
    s.nodes[0].stop(signal.SIGTERM), send(s, t, 108, 1)
    post = lambda x: attempt(s.nodes[1], f"/v1/tables/{t}/rows", f"x\n{x}".encode(), CSV, leave=40)[0]["status"]
    with s.frozen(1):
        held = {x: s.later(post, x) for x in (20, 21)}
        time.sleep(2), shutil.rmtree(s.cluster.root)  # what the node had sent before it froze must land first, or the bucket cannot be emptied
        assert not cli(s, "restore", "--from", archive)[0]
        s.restart(0), send(s, t, 8)
    statuses = {x: f.result() for x, f in held.items()} | {22: post(22)}
    stale = attempt(s.nodes[1], "/v1/sql", sql_body(f"SELECT max(x) AS n FROM {t}"), leave=40)
    print("   ", statuses, stale), time.sleep(30), s.restart(0), send(s, t, 9)
    expected = [*range(10), *(x for x in statuses if statuses[x] == 200)]
    return (([], []), False, 0), (differ(expected, [x for x in xs(s, t) if statuses.get(x, 200) == 200]), b"108" in (stale[1] or b"")[:12], cli(s, "check")[0])


@probe_on(nodes=3, spread=["auto"], sweep="10s")
def nodes_whose_reads_and_listings_are_garbled_lose_and_double_nothing(s, t):
    """P110, P76, P19, P21, P45. For 100 s one reply in thirty has a bit wrong, beside compaction, collection, DELETEs and retries through every door. Nothing in the bucket may be the worse for it.
    A line with a time puts its deleted point back, so those are sent again only at the end, and exactly they must return."""
    create(s, t, ", history = '5 seconds', retention = '1 day'")
    rng, deleted, wrong = random.Random(12), set(), []
    points = lambda: {x for x in deleted if x % 4 == 2}
    with writers(s, t) as acked:
        time.sleep(5)
        with s.rule("flip", "^GET", chance=1 / 30):
            end = time.time() + 100
            while time.time() < end:
                deleted.add(x := rng.choice(sorted(acked.keys() - deleted)))
                wrong += [got for got in [ask(s, f"DELETE FROM {t} WHERE x = {x}", f"d{x}")] if got != [1]] + again(s, t, rng.sample(sorted(acked.keys() - points()), 8))
                before, got = set(acked) - deleted, xs(s, t, x)
                wrong += [found for found in [(before - set(got), deleted & set(got), len(got) - len(set(got)))] if isinstance(got, list) and any(found)]
    print("   ", len(acked), "rows,", len(deleted), "deleted; nodes that ended:", [node.process.poll() for node in s.nodes[:LINK]])
    move_to(s, s.cluster.url)
    kept = again(s, t, acked.keys() - points()), differ(acked.keys() - deleted, xs(s, t))
    put_back = again(s, t, points()), differ(acked.keys() - deleted | points(), xs(s, t))
    return ([], ([], ([], [])), ([], ([], [])), 0), (wrong[:5], kept, put_back, cli(s, "check")[0])
