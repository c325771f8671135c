"""DuckDB behind HTTP: POST SQL, get an Arrow stream. It knows nothing about the benchmark.

It prints its port, and exits when its standard input closes.
"""

import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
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


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        sql = self.rfile.read(int(self.headers["Content-Length"])).decode()
        try:
            status, body = 200, run(sql, float(self.headers["Limit-Seconds"]))
        except duckdb.Error as error:
            status, body = 400, str(error).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Server(ThreadingHTTPServer):
    request_queue_size = 1024

    def handle_error(self, *request):
        # A user who has reached the time limit hangs up.
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(*request)


server = Server(("127.0.0.1", 0), Handler)
threading.Thread(target=server.serve_forever, daemon=True).start()
print(server.server_port, flush=True)
sys.stdin.read()
os._exit(0)
