"""Keeps small nodes under the history checker's load, with no faults, and judges their memory.

Beside that load, Postgres clients read the catalog, hold transactions and leave answers unread.
"""

from __future__ import annotations

import argparse
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from statistics import median

import psycopg
import requests
import sqlalchemy

from .__main__ import seconds
from .lab import Lab, Programs
from .processes import memory_mib
from .record import Record

MEMORIES_MIB = (256, 256, 256, 640, 640)
PERIODS = 9
# Of `--memory`, from the last period but three to the last.
MOST_GROWTH = 0.04
# The node is full or starting, or another writer came first.
MAY_BE_TOLD = ("53000", "57P03", "40001")
TABLE = "idlers"
MANY_ROWS = "SELECT value, repeat('x', 100) FROM generate_series(1, 1000000)"


def read_the_catalog(address: str, _rest: float) -> None:
    engine = sqlalchemy.create_engine(address.replace(":", "+psycopg:", 1), poolclass=sqlalchemy.NullPool)
    with engine.connect() as connection:
        catalog = sqlalchemy.inspect(connection)
        catalog.get_table_names()
        catalog.get_columns(TABLE)


def hold_a_transaction(address: str, rest: float) -> None:
    with psycopg.connect(address) as connection:
        for number in range(3):
            connection.execute(f"INSERT INTO {TABLE} SELECT * FROM generate_series(1, 1000)")
            connection.execute(f"SAVEPOINT s{number}")
        time.sleep(rest)
        connection.execute("ROLLBACK TO s0")


def leave_an_answer_unread(address: str, rest: float) -> None:
    connection = psycopg.connect(address, autocommit=True)
    connection.pgconn.send_query(MANY_ROWS.encode())
    time.sleep(rest)
    connection.close()


def leave_a_cursor_open(address: str, rest: float) -> None:
    with psycopg.connect(address) as connection:
        connection.execute(f"DECLARE c CURSOR FOR {MANY_ROWS}")
        connection.execute("FETCH 10 FROM c")
        time.sleep(rest)


def idle(addresses: list[str], seed: int, told: list[str], over: threading.Event) -> None:
    chance = random.Random(seed)
    while not over.wait(2):
        habit = chance.choice([read_the_catalog, hold_a_transaction, leave_an_answer_unread, leave_a_cursor_open])
        try:
            habit(chance.choice(addresses), chance.uniform(1, 30))
            told.append("done")
        except (psycopg.Error, sqlalchemy.exc.DBAPIError) as error:
            code = getattr(getattr(error, "orig", error), "sqlstate", None)
            told.append(code if code in MAY_BE_TOLD else f"{habit.__name__}: {code} {str(error)[:200]}")


def sample(lab: Lab, duration: float) -> list[list[float]]:
    """For each node, the median of its heaps in each period."""
    pids = lab.pids()
    medians: list[list[float]] = [[] for _ in lab.nodes]
    for _ in range(PERIODS):
        end, samples = time.monotonic() + duration / PERIODS, []
        while time.monotonic() < end:
            samples.append([memory_mib(pids[node.index] or 0) for node in lab.nodes])
            time.sleep(1)
        for own, values in zip(medians, zip(*samples, strict=True), strict=True):
            own.append(median(values))
        print("heaps, MiB:", *(own[-1] for own in medians), f"at a load of {os.getloadavg()[0]:.0f}", flush=True)
    return medians


def faults_of_memory(lab: Lab, medians: list[list[float]]) -> list[str]:
    faults = []
    nodes = requests.get(lab.control, timeout=300).json()["nodes"]
    for node, limit, heaps in zip(nodes, MEMORIES_MIB, medians, strict=True):
        name, peak = f"node {node['node']} of {limit} MiB", node["usage"]["peak_rss_bytes"] / 2**20
        print(f"{name} peaked at {peak:.1f}")
        if node["pid"] is None:
            faults.append(f"{name} died")
        if peak > limit:
            faults.append(f"{name} passed its limit")
        if heaps[-1] - heaps[-4] > limit * MOST_GROWTH:
            faults.append(f"{name} was still growing")
    return faults


def endure(lab: Lab, args: argparse.Namespace) -> list[str]:
    token = lab.token_command("create", "checker", "--scope", "admin")
    flags = [["--memory", f"{memory}MiB", "--sweep", "30s"] for memory in MEMORIES_MIB]
    lab.nodes = [lab.add_node(f"shed-{number % 3}", its) for number, its in enumerate(flags)]
    (args.out / "urls").write_text("\n".join(node.url for node in lab.nodes))
    addresses = [f"postgresql://idler:{token}@{node.postgres}/apiary" for node in lab.nodes]
    with psycopg.connect(addresses[0]) as connection:
        connection.execute(f"CREATE TABLE {TABLE} (n BIGINT)")

    told: list[str] = []
    over = threading.Event()
    for number in range(6):
        threading.Thread(target=idle, args=(addresses, args.seed + number, told, over), daemon=True).start()
    command = [sys.executable, "-m", "checker", "--nodes-at", args.out / "urls", "--store-dir", lab.prefix]
    command += ["--sweep=30s", f"--duration={args.duration:.0f}s", f"--seed={args.seed}", "--out", args.out / "record"]
    with subprocess.Popen(command, env=os.environ | {"APIARY_TOKEN": token}) as checker:
        faults = faults_of_memory(lab, sample(lab, args.duration))
        over.set()
        print("Postgres clients:", dict(Counter(told)), flush=True)

    faults += sorted(set(told) - {"done", *MAY_BE_TOLD})
    if checker.returncode:
        faults.append("the history breaks a promise")
    ops = Record.load(args.out / "record").ops
    refused = [op for op in ops if op.kind != "invalid" and any(it.status == 422 for it in op.attempts)]
    return faults + [f"422 for {op.sql or op.kind}" for op in refused]


def main() -> int:
    parser = argparse.ArgumentParser("python -m checker.endurance", description=__doc__)
    parser.add_argument("--duration", type=seconds, default="90m")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--bin-dir", type=Path, default=Path("target/release"), help="holds apiary and apiary-lab")
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the store, the record and logs")
    args = parser.parse_args()
    built, args.out = args.bin_dir.resolve(), args.out.resolve()
    args.out.mkdir(parents=True)
    lab = Lab(Programs(built / "apiary-lab", built / "apiary"), args.out, args.out / "lab.log", args.seed)
    try:
        faults = endure(lab, args)
    finally:
        lab.close()
    print(*faults or ["all held"], sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main())
