"""ClickHouse, for sql_server.py. Its tables go in the working directory."""

from chdb.session import Session

session = Session("clickhouse")
session.query("SET output_format_arrow_compression_method = 'none', session_timezone = 'UTC'")


def run(sql, _limit_s):
    return session.query(sql, "ArrowStream").bytes()
