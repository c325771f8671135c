"""The rows that clients write: a pure function of a batch's number and size."""

from __future__ import annotations

import io
import json
import os
from collections.abc import Iterable, Sequence
from datetime import datetime, timedelta, timezone
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet

from .record import Cell

COLUMNS = "ts TIMESTAMP NOT NULL, field INT, sensor VARCHAR, batch BIGINT, seq INT, value DOUBLE"
ADDED_COLUMN = "battery"
PADDING_COLUMN = "padding"
SENSORS = 32
ERAS, ERA_SIZE = 32, 25_000  # Batches of just that size go in turn to so many stretches of the past.
FROM_1970_EVERY = 97  # One batch in so many begins with a row of that year.
CONTENT_TYPES = {
    "ndjson": "application/x-ndjson",
    "csv": "text/csv",
    "arrow": "application/vnd.apache.arrow.stream",
    "parquet": "application/vnd.apache.parquet",
}
PAST_SECONDS = ERA_SECONDS = 2 * 86_400
_START = datetime(2026, 1, 1)
START_SECOND = int(_START.replace(tzinfo=timezone.utc).timestamp())
_YEAR_2036 = 2_082_758_400
_SENSOR_NAMES = pa.array([f"s{n:02}" for n in range(SENSORS)])


def moment(second: int) -> str:
    """A literal for a second of the farm's time, in which batch n is on time at PAST_SECONDS + n."""
    return f"TIMESTAMP '{_START + timedelta(seconds=second)}'"


def generate(batches: Sequence[int], sizes: Sequence[int], wide: bool = False) -> pa.Table:
    """Values are whole, so sums are exact. No sensor has two rows at one time, so "latest" is too."""
    counts = np.asarray(sizes, dtype=np.int64)
    batch = np.repeat(np.asarray(batches, dtype=np.int64), counts)
    seq = np.arange(len(batch)) - np.repeat(np.cumsum(counts) - counts, counts)
    late = (batch % 5 == 0) | (np.repeat(counts, counts) > 1_000)
    second = START_SECOND + np.where(late, batch * 14_401 % (PAST_SECONDS - 10_000), PAST_SECONDS + batch)
    second += seq // SENSORS * 5
    second -= np.where(np.repeat(counts, counts) == ERA_SIZE, batch % ERAS * ERA_SECONDS, 0)
    second = np.where((batch % FROM_1970_EVERY == 0) & (seq == 0), batch, second)
    second = np.where((batch % 397 == 0) & (seq == 1), _YEAR_2036 + batch, second)
    sensor = (batch * 7 + seq) % SENSORS
    table = pa.table(
        {
            "ts": pa.array(second * 1_000_000 + batch % 1_000_000, pa.timestamp("us")),
            "field": pa.array((sensor + (batch % 11 == 0)) % 4, pa.int32()),
            "sensor": _SENSOR_NAMES.take(sensor),
            "batch": batch,
            "seq": pa.array(seq, pa.int32()),
            "value": pa.array((batch * 31 + seq * 17) % 1_000 * 1.0, mask=(batch + seq) % 13 == 0),
        }
    )
    return table.append_column(ADDED_COLUMN, pa.array((batch + seq * 3) % 100 * 1.0)) if wide else table


def padded(rows: pa.Table) -> pa.Table:
    """With a column that does not compress, and that no query reads."""
    return rows.append_column(PADDING_COLUMN, pa.array([os.urandom(160) for _ in range(len(rows))]))


def encode(rows: pa.Table, form: str) -> bytes:
    if form == "ndjson":
        return "".join(json.dumps(row, default=datetime.isoformat) + "\n" for row in rows.to_pylist()).encode()
    sink = io.BytesIO()
    if form == "csv":
        text = pa.array(np.datetime_as_string(rows["ts"].to_numpy()))
        pyarrow.csv.write_csv(rows.set_column(0, "ts", text), sink)
    elif form == "parquet":
        pyarrow.parquet.write_table(rows, sink)
    else:
        with pa.ipc.new_stream(sink, rows.schema) as writer:
            writer.write_table(rows)
    return sink.getvalue()


def lines(table: str, batch: int, size: int, extra_field: str | None) -> str:
    """InfluxDB line protocol, with times in microseconds."""
    rows = generate([batch], [size])
    text = ""
    for row, time in zip(rows.to_pylist(), rows["ts"].cast(pa.int64()).to_pylist()):
        fields = [f"batch={batch}i", f"seq={row['seq']}i"]
        fields += [f"value={row['value']}"] if row["value"] is not None else []
        fields += [f"{extra_field}=true"] if extra_field else []
        text += f"{table},field={row['field']},sensor={row['sensor']} {','.join(fields)} {time}\n"
    return text


def insert_statement(table: str, rows: pa.Table) -> str:
    def literal(value: object) -> str:
        if value is None:
            return "NULL"
        return f"'{value}'" if isinstance(value, (str, datetime)) else str(value)

    values = ", ".join(f"({', '.join(map(literal, row.values()))})" for row in rows.to_pylist())
    return f"INSERT INTO {table} ({', '.join(rows.column_names)}) VALUES {values}"


def canonical(rows: Iterable[Iterable[Any]]) -> list[list[Cell]]:
    """An answer in a form that depends on neither its format nor its order."""
    return sorted(([_cell(value) for value in row] for row in rows), key=repr)


def _cell(value: Any) -> Cell:
    if value is None or value == "":
        return None
    if isinstance(value, str) and value[:4].isdigit() and value[4:5] == "-":
        value = datetime.fromisoformat(value)
    if isinstance(value, datetime):
        return value.replace(tzinfo=None).isoformat()
    try:
        return float(value) + 0.0  # Which of two equal zeros stands for both is left open.
    except ValueError:
        return str(value)
