#!/usr/bin/env python3
"""Stands in for a node in the rig's own tests: answers every GET with its wall clock."""

import os
import signal
import socketserver
import time
from http.server import BaseHTTPRequestHandler


class Clock(BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/fail-a-rewrite":
            print("an optional rewrite failed", flush=True)
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"%d" % time.time())


signal.signal(signal.SIGTERM, lambda *_: os._exit(3))
host, port = os.environ["APIARY_LISTEN"].split(":")
socketserver.TCPServer.allow_reuse_address = True
socketserver.TCPServer((host, int(port)), Clock).serve_forever()
