"""Fails unless delta-rs and DuckDB give Apiary's answers: readers.py TABLE_URL [FILTER ANSWER_FILE]..."""

import os
import sys

import duckdb
import pyarrow as pa
from deltalake import DeltaTable, QueryBuilder
from duckdb_extensions import import_extension

url, *cases = sys.argv[1:]

duck = duckdb.connect(config={"extension_directory": os.path.dirname(cases[1]), "threads": 2})
for extension in ["httpfs", "delta"]:
    import_extension(extension, con=duck)
duck.sql(f"""
    SET TimeZone = 'UTC';
    CREATE SECRET (TYPE s3, URL_STYLE 'path', USE_SSL false, REGION '{os.environ["AWS_REGION"]}',
        ENDPOINT '{os.environ["AWS_ENDPOINT_URL"].removeprefix("http://")}',
        KEY_ID '{os.environ["AWS_ACCESS_KEY_ID"]}', SECRET '{os.environ["AWS_SECRET_ACCESS_KEY"]}');
    CREATE VIEW t AS FROM delta_scan('{url}');
""")
delta_rs = QueryBuilder().register("t", DeltaTable(url))
readers = {
    "delta-rs": lambda sql: pa.table(delta_rs.execute(sql).read_all()),
    "DuckDB": lambda sql: duck.sql(sql).to_arrow_table(),
}


def plain(table):
    """Engines differ in how they lay out strings, and in the order of rows."""
    layouts = {pa.string_view(): pa.string(), pa.binary_view(): pa.binary()}
    fields = [(field.name, layouts.get(field.type, field.type)) for field in table.schema]
    return table.cast(pa.schema(fields)).sort_by("id")


for condition, answer_file in zip(cases[::2], cases[1::2]):
    ours = plain(pa.ipc.open_stream(answer_file).read_all())
    for name, read in readers.items():
        theirs = plain(read(f"SELECT * FROM t WHERE {condition}"))
        assert theirs.equals(ours), f"WHERE {condition}\n{name}:\n{theirs}\nApiary:\n{ours}"
