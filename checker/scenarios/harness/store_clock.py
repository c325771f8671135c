"""A store whose clock can be set."""

import contextlib
import datetime
import email.utils
import hashlib
import hmac
import http.client
import http.server
import re
import signal
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator
from typing import Any

from .cluster import AWS, spawn


@contextlib.contextmanager
def store_with_a_clock(s: Any) -> Iterator[Callable[[float], None]]:
    """Puts every node behind a store whose clock can be set. As S3 does, it refuses a request that was signed at another time. Gives `leap(seconds)`."""
    steps, gate = [(0.0, 0.0)], threading.Event()
    offset = lambda real: next(by for since, by in reversed(steps) if real >= since)
    date = lambda real: email.utils.formatdate(real + offset(real), usegmt=True)

    def signed(method: str, target: str, headers: dict[str, str]) -> dict[str, str]:
        names = re.findall(r"SignedHeaders=([^,]+)", headers["authorization"])[0]
        headers["x-amz-date"] = now = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        path, _, query = target.partition("?")
        query = "&".join(
            f"{urllib.parse.quote(k, safe='')}={urllib.parse.quote(v, safe='')}"
            for k, v in sorted(urllib.parse.parse_qsl(query, keep_blank_values=True))
        )
        request = "\n".join(
            [
                method,
                path,
                query,
                *(f"{name}:{headers[name]}" for name in names.split(";")),
                "",
                names,
                headers["x-amz-content-sha256"],
            ]
        )
        scope, key = f"{now[:8]}/us-east-1/s3/aws4_request", b"AWS4" + AWS["AWS_SECRET_ACCESS_KEY"].encode()
        for part in [
            *scope.split("/"),
            f"AWS4-HMAC-SHA256\n{now}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
        ]:
            key = hmac.digest(key, part.encode(), "sha256")
        return {
            **headers,
            "authorization": f"AWS4-HMAC-SHA256 Credential={AWS['AWS_ACCESS_KEY_ID']}/{scope}, SignedHeaders={names}, Signature={key.hex()}",
        }

    def listed(match: re.Match[bytes]) -> bytes:
        real = datetime.datetime.fromisoformat(match[1].decode()).timestamp()
        return time.strftime("<LastModified>%Y-%m-%dT%H:%M:%SZ", time.gmtime(real + offset(real))).encode()

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

        def serve(self) -> None:
            sent, asked = (
                self.rfile.read(int(self.headers.get("Content-Length", 0))),
                {k.lower(): v for k, v in self.headers.items()},
            )
            gate.wait()
            if abs(datetime.datetime.fromisoformat(asked["x-amz-date"]).timestamp() - time.time() - steps[-1][1]) > 900:
                status, headers, body = (
                    403,
                    {"X-Amz-Request-Id": "1"},
                    b'<?xml version="1.0" encoding="UTF-8"?>\n<Error><Code>RequestTimeTooSkewed</Code><Message>skewed</Message></Error>',
                )
            else:
                with contextlib.closing(http.client.HTTPConnection(s.cluster.store_at, timeout=30)) as store:
                    store.request(self.command, self.path, sent, signed(self.command, self.path, asked))
                    reply = store.getresponse()
                    status, headers, body = (
                        reply.status,
                        {
                            k.title(): v
                            for k, v in reply.getheaders()
                            if k.lower() not in ("connection", "transfer-encoding")
                        },
                        reply.read(),
                    )
                if "Last-Modified" in headers:
                    headers["Last-Modified"] = date(
                        email.utils.parsedate_to_datetime(headers["Last-Modified"]).timestamp()
                    )
                if "list-type" in self.path:
                    body = re.sub(rb"<LastModified>([^<]+)", listed, body)
            self.send_response_only(status)
            for header in {**headers, "Date": date(time.time()), "Content-Length": str(len(body))}.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body)

        do_GET = do_PUT = do_POST = do_DELETE = serve

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size = 256

        def handle_error(self, request: object, client_address: object) -> None:
            pass

    def leap(seconds: float) -> None:
        gate.clear()
        time.sleep(2.5)
        steps.append((time.time() - 1.2, steps[-1][1] + seconds))
        gate.set()

    def start(node: Any) -> None:
        node.process = spawn(
            [
                node.binary,
                "node",
                "--bucket",
                s.cluster.url,
                "--listen",
                f"127.0.0.1:{node.port}",
                "--memory",
                "512MiB",
                "--threads",
                2,
                "--sweep",
                "10s",
            ],
            s.cluster.out / f"node{node.i}.log",
            {**AWS, "AWS_ENDPOINT_URL": f"http://127.0.0.1:{s.cluster.port + 30}"},
        )

    with Server(("127.0.0.1", s.cluster.port + 30), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        gate.set()
        for node in s.nodes:
            node.stop(signal.SIGTERM)
            node.start = lambda node=node: start(node)
        s.cluster.url = "s3://jepsen/clock"
        yield leap
        server.shutdown()
