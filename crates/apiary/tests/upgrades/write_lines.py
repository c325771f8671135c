"""Has a build of format 1 store lines, for `lines.rs` to send again after the upgrade.

    python3 write_lines.py PATH/TO/apiary lines.tar.gz
"""

import json
import signal
import sys
import tempfile
from pathlib import Path

from write_bucket import FOR_EVER, Author, Node

# Each has its bucket, its Idempotency-Key and its lines.
REQUESTS = [
    ("farm", None, "rain,gauge=a mm=0.2 1000\nrain,gauge=a mm=0.2 1000\nrain,gauge=b mm=50 1000\n"),
    ("farm", None, "rain,gauge=c mm=1 1000\nrain,gauge=c tips=5i 1000\n"),
    ("farm", None, "rain,gauge=d mm=3 2001\nrain,gauge=d mm=9 2002\n"),
    ("farm", None, 'rain,gauge=e mm=4,note="wet" 3000\n'),
    ("south", None, "rain,gauge=f mm=6 4000\n"),
    ("farm", "once", "rain,gauge=g mm=7\n"),
    ("farm", None, "soil.temp v=1 1000\nsoil_temp v=2 2000\n"),
]

with tempfile.TemporaryDirectory() as folder:
    author = Author(sys.argv[1], Path(folder))
    author.bucket.mkdir()
    author.record["tokens"]["admin"] = "none"
    node = Node(author, "--no-upkeep", memory="1GiB")
    node.call("/api/v2/write", "rain,gauge=first mm=0 0\nsoil_temp v=0 0\npower mw=1 0\n")
    for table in ("rain", "soil_temp"):
        node.sql(f"ALTER TABLE {table} SET (key_retention = '{FOR_EVER}')")
    for bucket, key, lines in REQUESTS:
        node.call(f"/api/v2/write?bucket={bucket}", lines, **({"Idempotency_Key": key} if key else {}))
    node.stop(signal.SIGTERM)
    record = author.dir / "requests.json"
    record.write_text(json.dumps(REQUESTS))
    author.pack(sys.argv[2], record)
