"""Times one large rewrite on sheds with thin uplinks, and light questions beside it.

    python correction.py load BIN STORE [--seconds 9600]
    python correction.py run BIN STORE [--cut 120] [--sql ...]

BIN has `apiary` and `apiary-lab`. `load` leaves a tidy table in STORE, from which each `run` starts.
"""

import argparse
import json
import random
import subprocess
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

SENSORS, SHEDS = 2500, 4
# A table of this length gives each shed as many bytes to upload as one sensor's three weeks do on the farm.
TRUE_SHARE_SECONDS = 69_600
MEMORY = "640MiB"
START = 1_780_012_800
UPLINK_BYTES_PER_S = 15e6 / 8
CORRECTION = "UPDATE readings SET a = a + 1 WHERE sensor = 's42'"
TOTALS = "SELECT count(*) AS n, count(*) FILTER (WHERE a >= 1) AS corrected FROM readings WHERE ts < '2026-07-01'"
LIGHT = [
    "SELECT * FROM readings WHERE sensor = 's{0}' ORDER BY ts DESC LIMIT 1",
    "SELECT date_trunc('hour', ts), avg(b) FROM readings WHERE field = {0} % 40 GROUP BY 1",
]
# When each began, and how long it took.
Waits = list[tuple[float, float]]


def call(url: str, body: dict[str, Any] | None = None) -> Any:
    data = json.dumps(body).encode() if body else None
    request = urllib.request.Request(url, data, {"Content-Type": "application/json"})
    try:
        return json.load(urllib.request.urlopen(request))
    except urllib.error.HTTPError as error:
        raise OSError(error.read().decode()) from error


def ask(node: str, sql: str, **more: Any) -> Any:
    return call(f"{node}/v1/sql", {"sql": sql, **more})


@contextmanager
def cluster(binaries: str, *flags: str) -> Iterator[tuple[str, list[str]]]:
    command = [f"{binaries}/apiary-lab", "cluster", *flags]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as lab:
        try:
            rig = json.loads(next(iter(lab.stdout or [])))
            yield rig["control"], [node["url"] for node in rig["nodes"]]
        finally:
            lab.terminate()


def rows(first: int, seconds: int) -> str:
    return f"""INSERT INTO readings SELECT to_timestamp({START + first} + value / {SENSORS}), value % {SENSORS} % 40,
        's' || value % {SENSORS}, random(), random(), random(), random() FROM range({seconds * SENSORS})"""


def load(options: argparse.Namespace) -> None:
    flags = ["--nodes", "3", "--profile", "direct", "--store-dir", options.store, "--", "--memory", MEMORY]
    flags += ["--cache-size", "0"]
    with cluster(options.binaries, *flags) as (_, [node, *_]):
        ask(
            node,
            """CREATE TABLE readings (ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, a DOUBLE, b DOUBLE, c DOUBLE,
                d DOUBLE) WITH (time_column = 'ts', series = 'field,sensor', history = '5 seconds')""",
        )
        for first in range(0, options.seconds, 240):
            ask(node, rows(first, 240))
        while (table := call(f"{node}/v1/tables/readings"))["upkeep_pending"]:
            time.sleep(2)
        time.sleep(30)
        ask(node, "ALTER TABLE readings SET (history = '1 day')")
        print(table)


def keep_asking(nodes: list[str], statement: str | None, waits: Waits, end: threading.Event) -> None:
    while not end.wait(random.expovariate(0.5)):
        began = time.monotonic()
        try:
            ask(random.choice(nodes), statement or random.choice(LIGHT).format(random.randrange(SENSORS)))
            waits.append((began, time.monotonic() - began))
        except OSError:
            waits.append((began, float("inf")))


def describe(waits: Waits, first: float, last: float) -> str:
    times = sorted(wait for began, wait in waits if first <= began < last) or [float("nan")]
    return f"{len(times)}: median {times[len(times) // 2]:.2f}, p90 {times[len(times) * 9 // 10]:.2f}, most {times[-1]:.2f}"


def run(options: argparse.Namespace) -> None:
    flags = ["--nodes", str(options.nodes), "--sites", str(SHEDS), "--profile", "rural-queued"]
    flags += ["--store-from", options.store, "--", "--memory", MEMORY, "--threads", "2"]
    # Empty cards would be stocked meanwhile, which the farm did long ago.
    flags += ["--cache-size", "0"]
    with cluster(options.binaries, *flags) as (control, nodes):
        node, cut = nodes[0], {"site": f"shed-{SHEDS - 1}"}
        reachable = [it for number, it in enumerate(nodes) if number % SHEDS < SHEDS - 1]
        for it in nodes:
            ask(it, LIGHT[1].format(0))
        end = threading.Event()
        questions: Waits = []
        writes: Waits = []
        write = "INSERT INTO readings VALUES (now(), 2, 's2', 0, 0, 0, 0)"
        for work in [(None, questions), (None, questions), (write, writes)] * 2:
            threading.Thread(target=keep_asking, args=(reachable, *work, end), daemon=True).start()
        time.sleep(20)
        if options.cut:
            threading.Timer(30, call, (control, {"do": "cut", "scope": cut, "way": "both"})).start()
            threading.Timer(30 + options.cut, call, (control, {"do": "heal", "scope": cut})).start()

        def watch() -> None:
            while not end.wait(20):
                print([it["progress"] for it in call(f"{node}/v1/running")["queries"]], end=" ", flush=True)

        threading.Thread(target=watch, daemon=True).start()
        plan = ask(node, f"EXPLAIN {options.sql}")[0]["plan"] if options.explain else ""
        call(control, {"do": "watch", "name": "puts", "requests": {"verb": "PUT"}})
        began = time.monotonic()
        print(plan, "\n", ask(node, options.sql, query_id="correction"))
        ended = time.monotonic()
        end.set()
        puts = call(control, {"do": "unwatch", "name": "puts"})
        stored = sum(it["bytes_up"] for it in puts if it["store"] and it["bytes_up"] > 1 << 20)
        print(f"{ended - began:.0f} s; {stored / 1e6:.0f} MB were stored in objects of over 1 MiB", end="; ")
        print(f"that is {stored / UPLINK_BYTES_PER_S / SHEDS:.0f} s of all uplinks")
        for name, waits in [("questions", questions), ("writes", writes)]:
            print(f"{name} before: {describe(waits, 0, began)}; meanwhile: {describe(waits, began, ended)}")
        call(control, {"do": "profile", "name": "direct"})
        print(ask(node, TOTALS, summaries=False), call(f"{node}/v1/tables/readings"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["load", "run"])
    parser.add_argument("binaries")
    parser.add_argument("store")
    parser.add_argument("--nodes", type=int, default=24)
    parser.add_argument("--seconds", type=int, default=TRUE_SHARE_SECONDS, help="of readings to load")
    parser.add_argument("--cut", type=int, default=0, help="for how many seconds the last shed is cut off")
    parser.add_argument("--sql", default=CORRECTION)
    parser.add_argument("--explain", action=argparse.BooleanOptionalAction, default=True)
    arguments = parser.parse_args()
    {"load": load, "run": run}[arguments.step](arguments)
