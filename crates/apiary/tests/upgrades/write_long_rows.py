"""Has the first release write rows that later ones refuse, for `tests/memory.rs` to open on a small node.

    python3 write_long_rows.py PATH/TO/apiary long_rows.tar.gz
"""

import signal
import sys
import tempfile
from pathlib import Path

from write_bucket import Author, Node

MEGABYTE = "(SELECT repeat('x', 1000000) AS text)"

TABLES = {
    # Rows of 30 MB, among files that are nothing special.
    "huge": [f"SELECT {n}, repeat('{n}', 30000000)" for n in range(4)] + [f"VALUES ({n}, 'short')" for n in range(4, 8)],
    # The mean of its values is short, and says nothing of the 300 long ones that are neighbours.
    "uneven": [f"SELECT value, text FROM range(300), {MEGABYTE} UNION ALL SELECT 300, 'x' FROM range(500000)"],
}

with tempfile.TemporaryDirectory() as folder:
    author = Author(sys.argv[1], Path(folder))
    author.bucket.mkdir()
    author.record["tokens"]["admin"] = "none"
    node = Node(author, "--no-upkeep", memory="16GiB")
    for table, sources in TABLES.items():
        node.sql(f"CREATE TABLE {table} (n BIGINT, text VARCHAR) WITH (series = 'n')")
        for source in sources:
            node.sql(f"INSERT INTO {table} {source}")
    # One row of 180 MB.
    node.sql(f"CREATE TABLE vast ({', '.join(f'c{n} VARCHAR' for n in range(6))})")
    node.sql("INSERT INTO vast SELECT " + ", ".join(f"repeat('{n}', 30000000) AS c{n}" for n in range(6)))
    node.stop(signal.SIGTERM)
    author.pack(sys.argv[2])
