"""DuckDB, for sql_server.py."""

import threading
from importlib.resources import files

import duckdb
import pyarrow as pa

database = duckdb.connect()
for name in ("httpfs", "delta"):
    [extension] = files(f"duckdb_extension_{name}").rglob("*.duckdb_extension")
    database.execute(f"LOAD '{extension}'")
database.execute("SET GLOBAL TimeZone = 'UTC'")


def run(sql, limit_s):
    with database.cursor() as connection:
        alarm = threading.Timer(limit_s, connection.interrupt)
        alarm.start()
        try:
            table = connection.execute(sql).to_arrow_table()
        finally:
            alarm.cancel()
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue()
