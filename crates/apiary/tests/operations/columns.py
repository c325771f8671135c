"""Prints a table's columns and the totals of `field` and `wet`, as other readers find them: FOLDER PACKAGES."""

import importlib
import sys
import tempfile

import duckdb
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from deltalake.exceptions import DeltaProtocolError
from duckdb_extensions import import_extension

folder, packages_with_polars = sys.argv[1:]
sys.path.append(packages_with_polars)
polars = importlib.import_module("polars")

with tempfile.TemporaryDirectory() as extensions:
    duck = duckdb.connect(config={"extension_directory": extensions, "threads": 2})
    import_extension("delta", con=duck)
    for read in (
        lambda: pa.table(QueryBuilder().register("t", DeltaTable(folder)).execute("SELECT * FROM t").read_all()),
        lambda: duck.sql(f"FROM delta_scan('{folder}')").to_arrow_table(),
        lambda: polars.read_delta(folder).to_arrow(),
    ):
        try:
            rows = read()
        except DeltaProtocolError:
            print("refused")
            continue
        totals = (f"{rows[name].type} {sum(rows[name].to_pylist())}" for name in ("field", "wet"))
        print(*rows.column_names, *totals)
