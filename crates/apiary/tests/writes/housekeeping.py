"""Checks a table that has NaN, a DELETE and a checkpoint with other engines: housekeeping.py FOLDER SCRATCH"""

import json
import os
import sys
import time
from pathlib import Path

import duckdb
import pyarrow as pa
import pyarrow.parquet as pq
from deltalake import DeltaTable, QueryBuilder
from duckdb_extensions import import_extension

folder, scratch = Path(sys.argv[1]), sys.argv[2]
log = folder / "_delta_log"

duck = duckdb.connect(config={"extension_directory": scratch, "threads": 2})
import_extension("delta", con=duck)
duck.sql(f"CREATE VIEW t AS FROM delta_scan('{folder}')")
delta_rs = QueryBuilder().register("t", DeltaTable(folder))
for condition, expected in [("v > 1e300", [2]), ("f > 1e30", [3]), ("v = 'NaN'::DOUBLE", [2])]:
    sql = f"SELECT id FROM t WHERE {condition}"
    assert pa.table(delta_rs.execute(sql).read_all())["id"].to_pylist() == expected, sql
    assert duck.sql(sql).to_arrow_table()["id"].to_pylist() == expected, sql

checkpoint = max(log.glob("*.checkpoint.parquet"))
versions = [path for path in log.glob("*.json") if path.name[:20] <= checkpoint.name[:20]]
actions = [json.loads(line) for path in versions for line in path.read_text().splitlines()]
removed = {action["remove"]["path"] for action in actions if "remove" in action}
tombstones = {row["path"] for row in pq.read_table(checkpoint)["remove"].to_pylist() if row}
assert removed and tombstones == removed, (tombstones, removed)

files = set(log.iterdir())
long_ago = time.time() - 400 * 86_400
for path in files:
    os.utime(path, (long_ago, long_ago))
DeltaTable(folder).cleanup_metadata()
assert set(log.iterdir()) == files
