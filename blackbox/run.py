#!/usr/bin/env python3
"""A black-box test of Apiary under faults. See README.md."""
import argparse, collections, contextlib, os, random, signal, subprocess, sys, tempfile, time
from pathlib import Path
import added, added_rules, check, clients, model, nemesis, plant
from cluster import APIARY, Cluster

KNOWN = ("noop_ddl resent_select resent_alter resent_insert reused_id overtaking_lines wide_delete greedy spill foreign_404 claimants long_cut "
         "midnight_twice one_local_day month_as_text stuck_sensor sunshine after_a_nan").split()


def enter_own_mounts():
    """A disk can be really full, or stall, only in a mount namespace. Without one, those faults are left out."""
    if "JEPSEN_OWN_MOUNTS" not in os.environ:
        with contextlib.suppress(OSError):
            if subprocess.call(["unshare", "-m", "true"], stderr=subprocess.DEVNULL) == 0:
                os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "JEPSEN_OWN_MOUNTS": "1"})


def ask_everyone(cluster, load):
    rng = random.Random(0)
    for node in cluster.nodes:
        load.write(rng, "csv", node=node)
        for question, table in (("census", "m"), ("fields", "m"), ("census", "lp"), ("census", "lo")):
            load.read(rng, question, table, node=node)
        if isinstance(load, added.Load):
            load.last_looks(rng, node)


def await_recovery(cluster, record, load):
    """Within a minute of the last fault, every node answers by itself, even a question that needs its disk."""
    body = clients.sql_body(model.QUESTIONS["sorted" if "spill" in load.on else "fields"][0])
    for node in cluster.nodes:
        end = time.time() + 60
        while (a := clients.attempt(node, "/v1/sql", body)[0])["status"] != 200 and time.time() < end:
            time.sleep(2)
        record.add(kind="audit", name="node_does_not_recover", passed=a["status"] == 200, last=a)


def audit(cluster, record, load):
    """At rest: the garbage goes, `apiary check` is content, and another Delta reader finds the same rows."""
    import deltalake, pyarrow as pa, pyarrow.parquet as pq
    folder, end = cluster.root / "tables/m", time.time() + 180
    while True:
        with contextlib.suppress(deltalake.exceptions.DeltaError, OSError):  # the ledger is being trimmed under it
            live = {Path(uri).name for uri in deltalake.DeltaTable(str(folder)).file_uris()}
            garbage = sorted({p.name for p in (folder / "data").iterdir()} - live)
            if not garbage or time.time() > end:
                break
        time.sleep(2)
    record.add(kind="audit", name="garbage_stays", passed=not garbage, files=garbage[:10], waited=round(time.time() - end + 180))
    _, data = load.send(random.Random(0), "/v1/sql", clients.sql_body(model.CENSUS.format("m")), {"Accept": clients.ARROW})
    for node in cluster.nodes:
        node.stop()
    t = pa.concat_tables(pq.read_table(uri, columns=["b", "p", "i"]) for uri in deltalake.DeltaTable(str(folder)).file_uris())
    theirs = clients.tally(t["b"].to_numpy() * 4 + t["p"].to_numpy(), t["i"].to_numpy())
    record.add(kind="audit", name="delta_rs_differs", passed=model.pack(theirs) == model.pack(clients.decode(data, clients.ARROW)))
    done = subprocess.run([APIARY, "check", "--bucket", cluster.url], env={**os.environ, **cluster.direct}, capture_output=True, text=True)
    record.add(kind="audit", name="apiary_check_fails", passed=done.returncode == 0, said=(done.stdout + done.stderr)[-1500:])
    panics = [f"{log.name}: {line}" for log in cluster.out.glob("node*.log") for line in log.read_text(errors="replace").splitlines() if "panicked" in line]
    record.add(kind="audit", name="node_panicked", passed=not panics, said=panics[:5])


def run(args, out):
    record = clients.Record(out / "record.jsonl")
    record.add(kind="settings", seed=args.seed, nodes=args.nodes, duration=args.duration, without=args.without)
    faults = [k for k in args.faults.split(",") + added.FAULTS * args.added if k and k not in args.without]
    Load, Nemesis = (added.Load, added.Nemesis) if args.added else (clients.Load, nemesis.Nemesis)
    with tempfile.TemporaryDirectory(prefix="jepsen-work-") as work, \
            Cluster(work, out, args.port, args.nodes, f"{model.SWEEP}s", directory=args.directory, clocks=True, cards="stall_disk" in faults,
                    earlier=args.nodes * args.upgrade) as cluster:
        load = Load(cluster, record, args.seed, args.without)
        load.set_up(args.rows)
        load.start(args.writers)
        Nemesis(cluster, load, record, args.seed, faults).run(args.duration, args.gap)
        load.finish(patience=180)
        load.give_up.clear()
        signal.signal(signal.SIGALRM, lambda *_: load.give_up.set())
        signal.alarm(900)
        await_recovery(cluster, record, load)
        ask_everyone(cluster, load)
        for node in cluster.nodes:
            node.stop()
            node.wipe()
        cluster.start_nodes()
        ask_everyone(cluster, load)
        for column in load.added:
            load.read(random.Random(column), "added", column=column)
        record.add(kind="proxy", counts=cluster.control("/counts"))
        audit(cluster, record, load)


def report(out):
    ops, wins = check.load(out)
    v = check.judge(ops, wins)
    for name, value in sorted(v.counts.items()) + [(f"worst {k}", round(x, 1)) for k, x in sorted(v.worst.items())]:
        print(f"  {name}: {value}")
    print("  proxy:", next((o["counts"] for o in ops if o["kind"] == "proxy"), None))
    for rule, cases in v.broken.items():
        under = collections.Counter(name for case in cases for name in check.faults_behind(case))
        print(f"BROKEN {rule}, {len(cases)} times; the client's node was under {dict(under)}", *(f"    {str(case)[:1200]}" for case in cases[:3]), sep="\n")
    answers = sum(n for name, n in v.counts.items() if name.endswith(" checked"))
    return [f"{rule} x{len(cases)}" for rule, cases in v.broken.items()], f"{v.counts['faults']} faults, {v.counts['writes ok']} writes, {answers} answers"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, help="seconds in which faults begin")
    parser.add_argument("--nodes", type=int, default=8, help="4 to 30")
    parser.add_argument("--port", type=int, default=14000, help="the first of 100")
    parser.add_argument("--rows", type=int, default=1_500_000, help="loaded before the faults")
    parser.add_argument("--writers", type=int, default=8, help="of keyed batches; there are some twenty other writers")
    parser.add_argument("--gap", type=float, default=4, help="mean seconds between faults")
    parser.add_argument("--faults", default=",".join(nemesis.ALL), help="default: %(default)s; also flip")
    parser.add_argument("--without", type=lambda text: text.split(","), default=[], metavar="KIND,...",
                        help=f"leave out any faults, and any of this load: {', '.join(clients.OPTIONAL)}; `known` is all that commit 674a16c fails under")
    parser.add_argument("--added", action="store_true", help="also the added load and faults of README.md")
    parser.add_argument("--upgrade", action="store_true", help="the nodes begin as $APIARY_EARLIER, and are replaced one by one")
    parser.add_argument("--directory", action="store_true", help="the bucket is a directory, so the proxy's faults do nothing")
    parser.add_argument("--out", type=Path, help="an empty folder for the record and the logs; default: a temporary one, which is kept")
    parser.add_argument("--recheck", type=Path, metavar="FOLDER", help="judge an old record")
    parser.add_argument("--plant", type=Path, metavar="FOLDER", help="plant errors in an old record, and see that each is caught")
    args = parser.parse_args()
    args.without = [name for given in args.without for name in (KNOWN if given == "known" else [given])]
    if unknown := set(args.without) - {*clients.OPTIONAL, *nemesis.ALL, *added.LOAD, *added.FAULTS}:
        parser.error(f"no such kind: {', '.join(unknown)}")
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    if args.plant:
        ops, wins = check.load(args.plant)
        if any(o["kind"] == "put" for o in ops):
            plant.PLANTS |= added_rules.PLANTS
        broken, summary = plant.missed(ops, wins), f"{len(plant.PLANTS)} errors planted"
    elif args.recheck:
        broken, summary = report(args.recheck)
    else:
        enter_own_mounts()
        out = args.out or Path(tempfile.mkdtemp(prefix="jepsen-"))
        out.mkdir(parents=True, exist_ok=True)
        if any(out.iterdir()):
            parser.error(f"{out} is not empty")
        print("record and logs in", out, flush=True)
        run(args, out)
        broken, summary = report(out)
    print(f"FAIL: {', '.join(broken)} ({summary})" if broken else f"PASS ({summary})")
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main())
