"""A database behind HTTP: POST SQL, get an Arrow stream. It knows nothing about the benchmark.

It is run after a script that defines `run(sql, limit_s)`. It prints its port, and exits when its
standard input closes.
"""

import os
import sys
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_POST(self):
        sql = self.rfile.read(int(self.headers["Content-Length"])).decode()
        try:
            status, body = 200, run(sql, float(self.headers["Limit-Seconds"]))
        except Exception as error:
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
