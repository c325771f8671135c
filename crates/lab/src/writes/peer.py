"""Appends to a Delta table with delta-rs in a closed loop, one thread for each writer.

usage: peer.py create URL
       peer.py write URL FIRST_WRITER WRITERS ROWS SECONDS

Writing says "ready", waits for its input to close, and then prints each outcome as JSON.
"""

import json
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pyarrow as pa
from deltalake import DeltaTable, write_deltalake


def readings(rng, writer, rows):
    sensors = writer * 8 + np.arange(rows) % 8
    times = time.time_ns() // 1000 + np.arange(rows) // 8 * 1_000_000
    return pa.table({
        "ts": pa.array(times, pa.timestamp("us", "UTC")),
        "field": pa.array(sensors // 20, pa.int32()),
        "sensor": [f"sensor-{sensor:04}" for sensor in sensors],
        "moisture": rng.uniform(20, 37, rows).round(2),
        "temperature": rng.uniform(8, 25, rows).round(2),
        "batch": np.full(rows, rng.integers(1 << 62)),
    })


def write_until(end, table, writer, rows):
    rng = np.random.default_rng(writer)
    outcomes = []
    while time.monotonic() < end:
        batch, error, started = readings(rng, writer, rows), None, time.monotonic()
        try:
            write_deltalake(table, batch, mode="append")
        except Exception as failure:
            error = str(failure)
        outcomes.append({"writer": writer, "wait_s": time.monotonic() - started, "error": error})
        if error:
            # The next append starts from the newest version, as it would after a success.
            table.update_incremental()
    return outcomes


def write(url, first, count, rows, seconds):
    with ThreadPoolExecutor(count) as pool:
        tables = list(pool.map(DeltaTable, [url] * count))
        print("ready", flush=True)
        sys.stdin.read()
        end = time.monotonic() + seconds
        for outcomes in pool.map(lambda n: write_until(end, tables[n], first + n, rows), range(count)):
            for outcome in outcomes:
                print(json.dumps(outcome))


if sys.argv[1] == "create":
    DeltaTable.create(sys.argv[2], readings(np.random.default_rng(), 0, 1).schema)
else:
    write(sys.argv[2], *map(int, sys.argv[3:6]), float(sys.argv[6]))
