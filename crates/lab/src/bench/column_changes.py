"""Times a rename, a drop and a new tag on a table of the farm's number of files, and counts what is uploaded.

    python column_changes.py load BIN STORE [--files 17600]
    python column_changes.py run BIN STORE

The files are tiny, so upkeep is off, or it would merge them.
"""

import argparse
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from correction import ask, call, cluster

NODE = ["--", "--memory", "640MiB", "--no-upkeep"]
CHANGES = [
    "ALTER TABLE readings SET (column_mapping = 'true')",
    "ALTER TABLE readings RENAME a TO moisture",
    "ALTER TABLE readings DROP b",
    "readings,sensor=s1,site=north moisture=1",
]


def send(node: str, change: str) -> None:
    if change.startswith("ALTER"):
        ask(node, change)
    else:
        urllib.request.urlopen(f"{node}/api/v2/write", change.encode())


def load(options: argparse.Namespace) -> None:
    with cluster(options.binaries, "--profile", "direct", "--store-dir", options.store, *NODE) as (_, nodes):
        send(nodes[0], "readings,sensor=s0 " + ",".join(f"{it}=0" for it in "abcdefgh"))

        def add(file: int) -> None:
            # So many rows get a file of their own.
            sql = f"INSERT INTO readings (time, sensor, a, b) SELECT to_timestamp({file} * 900), 's1', 1, 2 FROM range(2000)"
            ask(nodes[file % len(nodes)], sql)

        with ThreadPoolExecutor(12) as pool:
            list(pool.map(add, range(options.files - 1)))
        print(call(f"{nodes[0]}/v1/tables/readings"))


def run(options: argparse.Namespace) -> None:
    flags = ["--nodes", "4", "--sites", "4", "--profile", "rural-queued", "--store-from", options.store]
    with cluster(options.binaries, *flags, *NODE) as (control, nodes):
        # Each goes to a node that has not been asked about the table.
        for node, change in zip(nodes, CHANGES, strict=True):
            call(control, {"do": "watch", "name": "puts", "requests": {"verb": "PUT"}})
            began = time.monotonic()
            send(node, change)
            seconds = time.monotonic() - began
            time.sleep(20)
            sent = sum(it["bytes_up"] for it in call(control, {"do": "unwatch", "name": "puts"}))
            print(f"{seconds:.1f} s, and {sent / 1e3:.0f} kB up from all nodes until 20 s later: {change}")
        print(ask(nodes[0], "SELECT count(*), sum(moisture) FROM readings WHERE time > '1970-07-01'"))
        print(call(f"{nodes[0]}/v1/tables/readings"))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("step", choices=["load", "run"])
    parser.add_argument("binaries")
    parser.add_argument("store")
    parser.add_argument("--files", type=int, default=17_600)
    arguments = parser.parse_args()
    {"load": load, "run": run}[arguments.step](arguments)
