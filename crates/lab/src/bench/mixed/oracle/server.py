"""DuckDB for sql_server.py, reading rows as they are generated.

A line `-- rows NAME PORT` before a statement makes NAME a table that can be scanned once: the Arrow
stream from that port of this machine.
"""

import re
import socket
import threading
from contextlib import ExitStack

import duckdb
import numpy as np
import pyarrow as pa
from duckdb.func import FunctionNullHandling, PythonUDFType


def quantile(pairs: pa.ListScalar, share: float, is_discrete: bool) -> float | None:
    """A quantile of values that alternate with how often each occurs."""
    values, counts = pairs.values.to_numpy(zero_copy_only=False).reshape(-1, 2).T
    order = np.argsort(values)
    order = order[~np.isnan(values[order]) & (counts[order] > 0)]
    if len(order) == 0:
        return None
    values, ends = values[order], np.cumsum(counts[order])
    place = max(np.ceil(share * ends[-1]) - 1, 0) if is_discrete else share * (ends[-1] - 1)
    low, high = values[np.searchsorted(ends, [np.floor(place), np.ceil(place)], side="right")]
    return float(low + (high - low) * (place % 1))


def quantiles(pairs: pa.Array, shares: pa.Array, are_discrete: pa.Array) -> pa.Array:
    found = map(quantile, pairs, shares.to_pylist(), are_discrete.to_pylist())
    return pa.array(found, pa.float64())


database = duckdb.connect()
database.execute("SET GLOBAL TimeZone = 'UTC'")
database.create_function(
    "quantile_of_pairs",
    quantiles,
    [duckdb.sqltype(name) for name in ("DOUBLE[]", "DOUBLE", "BOOLEAN")],
    duckdb.sqltype("DOUBLE"),
    type=PythonUDFType.ARROW,
    null_handling=FunctionNullHandling.SPECIAL,
)


def run(sql: str, limit_s: float) -> pa.Buffer:
    with ExitStack() as stack, database.cursor() as connection:
        for name, port in re.findall(r"^-- rows (\w+) (\d+)$", sql, re.MULTILINE):
            source = stack.enter_context(socket.create_connection(("127.0.0.1", int(port))))
            reader = pa.ipc.open_stream(stack.enter_context(source.makefile("rb")))
            # DuckDB would scan the reader itself through pyarrow, which reads ahead without bound.
            connection.register(name, reader.__arrow_c_stream__())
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
