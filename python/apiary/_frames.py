"""The frames of pandas, Polars and Arrow, as the rows and types that a node takes and gives."""

from __future__ import annotations

from datetime import datetime
from decimal import Context, Decimal
from numbers import Number
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

POLARS_DIGITS = 38
SQL_TYPES = {
    "BOOLEAN": [pa.bool_()],
    "TINYINT": [pa.int8()],
    "SMALLINT": [pa.int16(), pa.uint8()],
    "INT": [pa.int32(), pa.uint16()],
    "BIGINT": [pa.int64(), pa.uint32(), pa.uint64()],
    "REAL": [pa.float16(), pa.float32()],
    "DOUBLE": [pa.float64()],
    "VARCHAR": [pa.large_string(), pa.null()],
    "BYTEA": [pa.large_binary()],
    "DATE": [pa.date32(), pa.date64()],
}


def to_arrow(rows: Any) -> pa.Table:
    library = type(rows).__module__.partition(".")[0]
    if library == "pandas":
        # A level of the index is a column if it has a name. Otherwise it only numbers the rows.
        # Names become text first, since pandas would take a number for a name and not for a position.
        rows = rows.rename_axis([None if name is None else str(name) for name in rows.index.names])
        unnamed = [level for level, name in enumerate(rows.index.names) if name is None]
        has_names = len(unnamed) < rows.index.nlevels
        rows = rows.droplevel(unnamed) if has_names else rows
        table = pa.Table.from_pandas(rows, preserve_index=has_names)
        for at, field in enumerate(table.schema):
            level = at - rows.shape[1]
            values = rows.iloc[:, at] if level < 0 else rows.index.get_level_values(level)
            if pa.types.is_temporal(field.type):
                _refuse_numbers(field.name, values)
            if pa.types.is_date(field.type):
                table = table.set_column(at, field.name, _with_times(table.column(at), values))
    else:
        table = rows.to_arrow() if library == "polars" else pa.table(rows)
    return table.cast(pa.schema([(field.name, _plain(field.type)) for field in table.schema]))


def sql_types(rows: Any) -> dict[str, str]:
    """Each column's type. A stream can be read only once, so it is not read if it knows them."""
    if isinstance(rows, pa.RecordBatchReader):
        rows = rows.schema
    if hasattr(rows, "__arrow_c_schema__"):
        rows = pa.schema(rows).empty_table()
    return {field.name: _sql_type(field) for field in to_arrow(rows).schema}


def _narrowed(values: pa.Array) -> pa.Array:
    """`values`, with decimals of 38 digits for any wider ones, also within lists and structs."""
    kind = values.type
    if pa.types.is_struct(kind):
        return pa.StructArray.from_arrays([_narrowed(it) for it in values.flatten()], [it.name for it in kind], mask=values.is_null())
    if pa.types.is_list(kind) or pa.types.is_large_list(kind) or pa.types.is_fixed_size_list(kind):
        lengths = pc.fill_null(pc.list_value_length(values), 0).cast(pa.int64())
        offsets = pa.concat_arrays([pa.array([0]), pc.cumulative_sum(lengths)])
        return pa.LargeListArray.from_arrays(offsets, _narrowed(values.flatten()), mask=values.is_null())
    if not pa.types.is_decimal256(kind):
        return values
    largest = pc.max(pc.abs(values)).as_py() or Decimal(0)
    whole_digits = Context(prec=POLARS_DIGITS).plus(largest).adjusted() + 1
    places = min(kind.scale, max(0, POLARS_DIGITS - max(0, whole_digits)))
    return pc.round(values, places, "half_towards_infinity").cast(pa.decimal128(POLARS_DIGITS, places))


def for_polars(table: pa.Table) -> pa.Table:
    """Polars has no wider decimals than 38 digits, so each column keeps the places that its largest value leaves."""
    for at, field in enumerate(table.schema):
        if "decimal256" in str(field.type):
            table = table.set_column(at, field.name, _narrowed(table.column(at).combine_chunks()))
    return table


def _refuse_numbers(name: str, times: Any) -> None:
    """Arrow would take them for times since 1970."""
    if times.dtype == object:
        for value in times.dropna():
            if isinstance(value, Number):
                raise TypeError(f"column {name!r} has {value} among its times")


def _with_times(dates: pa.ChunkedArray, values: Any) -> pa.Array | pa.ChunkedArray:
    """Arrow makes `dates` of all `values` if the first is one, though later ones have a time of day."""
    times = [it if isinstance(it, datetime) else None for it in values]
    known = pa.array(times, from_pandas=True)
    return dates if known.null_count == len(known) else pc.coalesce(known, dates.cast(known.type))


def _plain(kind: pa.DataType) -> pa.DataType:
    """One type for each way of holding the same values. A slice of a view or of a dictionary would also take every
    value of the whole with it."""
    if pa.types.is_dictionary(kind):
        return _plain(kind.value_type)
    if kind in (pa.string(), pa.string_view()):
        return pa.large_string()
    return pa.large_binary() if kind in (pa.binary(), pa.binary_view()) else kind


def _sql_type(field: pa.Field) -> str:
    kind = field.type
    if pa.types.is_timestamp(kind):
        return "TIMESTAMPTZ" if kind.tz else "TIMESTAMP"
    if pa.types.is_decimal(kind):
        return f"DECIMAL({kind.precision}, {kind.scale})"
    for name, kinds in SQL_TYPES.items():
        if kind in kinds:
            return name
    raise TypeError(f"column {field.name!r} has the type {kind}, which no table can hold")
