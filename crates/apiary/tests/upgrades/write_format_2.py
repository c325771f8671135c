"""Has the first release of format 2 store each thing that format 1 lacked, for `format_2.rs` to open.

    python3 write_format_2.py PATH/TO/apiary format_2.tar.gz

The archive holds the bucket, a backup of it, the files that were loaded, and a `record.json` as in `write_bucket.py`.
It is never made again.
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from write_bucket import FOR_EVER, Author, Node, until

KEPT = f"history = '{FOR_EVER}', key_retention = '{FOR_EVER}'"
# Nothing can listen on this port, so every notice stays in the bucket.
ALERT = "every = '1 second', webhook = 'http://127.0.0.1:0/nowhere'"

QUESTIONS = [
    "SELECT * FROM sensors ORDER BY id",
    "SELECT * FROM soil ORDER BY time, probe, damp",
    "SELECT * FROM changed ORDER BY id",
    "SELECT * FROM undone ORDER BY x",
    "SELECT * FROM undropped ORDER BY x",
    "SELECT * FROM station ORDER BY ts",
    "SELECT * FROM rain ORDER BY ts, gauge",
    "SELECT * FROM daily ORDER BY day, gauge",
    "SELECT * FROM total",
    "SELECT * FROM every_sensor ORDER BY id",
    "SELECT * FROM before_the_change ORDER BY id",
    "SELECT * FROM damp_sensors ORDER BY sensor",
    "SELECT * FROM apiary_alert_deep ORDER BY id",
    "SELECT name, status, since, undelivered, every_seconds FROM system.alerts ORDER BY name",
]


def make_keys(node):
    node.statement(f"CREATE TABLE sensors (id INT PRIMARY KEY, name VARCHAR, depth DOUBLE) WITH ({KEPT})")
    node.write("sensors", "first", "id,name,depth\n1,a,0.25\n2,b,0.5\n3,c,1.5\n4,d,2\n")
    node.write("sensors", "correction", "id,name,depth\n2,b,0.75\n")
    node.statement("INSERT INTO sensors VALUES (3, 'c', 1), (5, 'e', 3) ON CONFLICT (id) DO UPDATE SET depth = 1.25")
    node.statement("UPDATE sensors SET depth = depth + 1 WHERE id = 5")
    node.statement("DELETE FROM sensors WHERE id = 4")


def make_lines(node):
    node.call("/api/v2/write?bucket=north", "soil,sensor=a moisture=0.125 1000001\nsoil,sensor=a moisture=0.5 1000002")
    node.sql(f"ALTER TABLE soil SET ({KEPT})")
    node.write_lines("soil,sensor=a moisture=25 1767225600\nsoil,sensor=b moisture=0.5,ok=true 1767225600\n")
    node.write_lines("soil,sensor=a moisture=0.25 1767225600\n")
    node.call("/api/v2/write?bucket=south&precision=s", "soil,sensor=a moisture=0.75 1767225600")
    node.statement("ALTER TABLE soil RENAME COLUMN sensor TO probe")
    node.statement("ALTER TABLE soil RENAME COLUMN moisture TO damp")


def make_changes(node):
    node.statement(f"CREATE TABLE changed (id INT, note VARCHAR, mm INT, day DATE) WITH ({KEPT})")
    node.write("changed", "old columns", "id,note,mm,day\n1,x,10,2026-01-01\n2,y,20,2026-01-02\n")
    node.sql("CREATE VIEW before_the_change AS SELECT id, mm FROM changed")
    earlier = node.status("changed")["version"]
    node.statement("ALTER TABLE changed RENAME COLUMN mm TO rain")
    node.statement("ALTER TABLE changed DROP COLUMN note, ALTER COLUMN id TYPE BIGINT")
    node.statement("ALTER TABLE changed ADD COLUMN mm VARCHAR")
    node.write("changed", "new columns", "id,rain,mm\n9007199254740993,30,other\n")
    for table, mistake in [("undone", "DELETE FROM undone"), ("undropped", "DROP TABLE undropped")]:
        node.sql(f"CREATE TABLE {table} (x INT) WITH ({KEPT})")
        node.sql(f"INSERT INTO {table} VALUES (1), (2)")
        good = node.status(table)["version"]
        node.sql(mistake)
        node.statement(f"RESTORE TABLE {table} TO VERSION {good}")
        node.write(table, "later", "x\n3\n")
    return f"SELECT * FROM changed VERSION AS OF {earlier} ORDER BY id"


def make_views(node):
    node.sql("CREATE VIEW every_sensor AS SELECT * FROM sensors")
    node.sql(
        "CREATE VIEW damp_sensors (sensor, depth, most) AS SELECT name, depth, max(damp) "
        "FROM every_sensor JOIN soil ON name = probe WHERE time >= '2026-01-01' GROUP BY 1, 2"
    )
    node.sql(f"CREATE ALERT deep WITH ({ALERT}, key = 'id') AS SELECT * FROM sensors WHERE depth > 1")
    node.sql(f"CREATE ALERT flood WITH ({ALERT}) AS SELECT probe FROM soil WHERE damp > 100")
    until("the alert fires", lambda: "firing" in node.sql("SELECT status FROM system.alerts"))


def make_figures(node):
    """Two expiries, the second with a late row for a day of the first, and rows that have not expired."""
    node.statement(f"CREATE TABLE rain (ts TIMESTAMP, gauge VARCHAR, mm DOUBLE, tips INT) WITH (time_column = 'ts', {KEPT})")
    node.sql(
        "CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', ts) AS day, gauge, count(*) AS n, sum(tips) AS tips, "
        "avg(mm) AS mean, min(mm) AS least, max(mm) FILTER (WHERE tips > 1) AS most, round(var_pop(mm), 6) AS spread, "
        "bool_or(mm > 2) AS wet FROM rain GROUP BY 1, 2"
    )
    node.sql("CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, sum(tips) AS tips FROM rain")
    header = "ts,gauge,mm,tips\n"
    for key, rows in [
        ("first", "2026-01-01T01:00:00,a,0.5,1\n2026-01-01T02:00:00,a,1.5,3\n2026-01-01T01:00:00,b,,0\n"),
        ("late", "2026-01-01T03:00:00,a,2.5,5\n2026-01-02T01:00:00,a,4,8\n"),
    ]:
        node.write("rain", key, header + rows)
        node.sql("ALTER TABLE rain SET (retention = '2 seconds')")
        until("the rows expire", lambda: node.status("rain")["rows"] == 0)
        node.sql("ALTER TABLE rain SET (retention = '')")
    node.write("rain", "live", header + "2026-01-02T02:00:00,a,1,2\n2026-01-03T01:00:00,b,0.5,1\n")


def load_file(author, node):
    file = author.dir / "station.csv"
    file.write_text("ts,wind\n" + "".join(f"2026-01-01T00:0{n}:00,{n}\n" for n in range(5)))
    node.statement(f"CREATE TABLE station (ts TIMESTAMP, wind INT) WITH ({KEPT})")
    subprocess.check_call([author.binary, "load", file, "--url", node.url, "--token", author.record["tokens"]["admin"]])
    return file


def write(author, archive):
    author.make_tokens()
    author.run("token", "revoke", "revoked")
    author.record["tokens"]["write"] = author.run("token", "create", "write", "--scope", "write").strip()
    node = Node(author, memory="1GiB")
    make_keys(node)
    make_lines(node)
    questions = [*QUESTIONS, make_changes(node)]
    make_views(node)
    make_figures(node)
    loaded = load_file(author, node)
    author.record["questions"] = [{"sql": sql, "answer": node.sql(sql)} for sql in questions]
    author.run("backup", "--to", author.dir / "backup")
    node.stop(signal.SIGTERM)
    print(author.run("check"))
    record = author.dir / "record.json"
    record.write_text(json.dumps(author.record, indent=1))
    backup = [path for path in sorted(author.dir.glob("backup/[!.]*/**/*")) if path.is_file()]
    author.pack(archive, record, loaded, *backup)


with tempfile.TemporaryDirectory() as folder:
    author = Author(os.path.abspath(sys.argv[1]), Path(folder))
    try:
        write(author, sys.argv[2])
    finally:
        for node in author.nodes:
            node.stop(signal.SIGKILL)
