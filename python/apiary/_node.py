"""One request to one node.

A query may rightly be silent for minutes, so no time-out can tell it from a node that has frozen or lost its power.
Instead, while an answer is awaited, the node is asked now and then whether it is well.
"""

import gzip
import http.client
import io
import json
import socket
import ssl
import time
import zlib
from collections.abc import Callable, Mapping
from contextlib import closing
from dataclasses import dataclass
from typing import Any, cast
from urllib.parse import urlsplit

from ._errors import Refused

DEFAULT_PORT = 8470
LOOK_UP_SECONDS = 0.5

# Whatever a broken link, or an answer that was cut short, can raise.
LINK_ERRORS = (OSError, EOFError, http.client.HTTPException, zlib.error)


class Unreached(ConnectionError):
    """No connection was made, so nothing was sent."""


@dataclass(frozen=True)
class Reply:
    status: int
    headers: http.client.HTTPMessage
    body: bytes

    @property
    def may_pass(self) -> bool:
        """Whether it is a failure that trying again could mend. 502 and 504 come from proxies."""
        return self.status in (429, 502, 503, 504)

    def refusal(self) -> Refused:
        try:
            error = json.loads(self.body)["error"]
            return Refused(self.status, error["code"], error["message"])
        except (ValueError, LookupError, TypeError):
            return Refused(self.status, "unknown", f"HTTP {self.status}: {self.body[:200]!r}")


class Node:
    def __init__(self, url: str, token: str | None, ca_cert: str | None, timeout: float) -> None:
        parts = urlsplit(url if "://" in url else f"http://{url}")
        if parts.scheme not in ("http", "https") or not parts.hostname:
            raise ValueError(f"{url!r} is not the address of a node")
        self.url = url
        self._host, self._root = parts.hostname, parts.path.rstrip("/")
        self._port = parts.port or (None if "://" in url else DEFAULT_PORT)
        self._tls = ssl.create_default_context(cafile=ca_cert) if parts.scheme == "https" else None
        self._headers = {"Accept-Encoding": "gzip"} | ({"Authorization": f"Bearer {token}"} if token else {})
        self._timeout = timeout

    def ask(self, method: str, path: str) -> Reply | None:
        """A short request that is merely worth a try. `None` if it failed."""
        try:
            with closing(self._connect()) as connection:
                connection.request(method, self._root + path, headers=self._headers)
                return _read(connection.getresponse())
        except LINK_ERRORS:
            return None

    def post(
        self, path: str, headers: Mapping[str, str], body: bytes, meanwhile: Callable[["Node"], None] | None
    ) -> Reply:
        """Waits for as long as the node is well, calling `meanwhile` whenever it is silent."""
        well_at = 0.0

        def look_up() -> None:
            nonlocal well_at
            if time.monotonic() - well_at > self._timeout / 4:
                if self.ask("GET", "/livez") is None:
                    raise TimeoutError("the node has stopped answering")
                well_at = time.monotonic()
            if meanwhile:
                meanwhile(self)

        with closing(self._connect()) as connection:
            try:
                connection.connect()
            except ssl.SSLCertVerificationError:
                raise
            except OSError as error:
                raise Unreached(str(error)) from error
            _keep_alive(connection.sock, self._timeout)
            # As a file, the body goes in blocks, and the time-out is for each of those.
            sized = {**self._headers, **headers, "Content-Length": str(len(body))}
            connection.request("POST", self._root + path, io.BytesIO(body), sized)
            well_at = time.monotonic()
            response = http.client.HTTPResponse(cast(socket.socket, _Patient(connection.sock, look_up)))
            response.begin()
            return _read(response)

    def _connect(self) -> http.client.HTTPConnection:
        if self._tls:
            return http.client.HTTPSConnection(self._host, self._port, timeout=self._timeout, context=self._tls)
        return http.client.HTTPConnection(self._host, self._port, timeout=self._timeout)


def _keep_alive(link: socket.socket, seconds: float) -> None:
    """A node that lost its power and is back says that it is well, but has forgotten the connection. A probe finds out."""
    link.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    # The second is what macOS calls the first.
    for option in ("TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL"):
        if hasattr(socket, option):
            link.setsockopt(socket.IPPROTO_TCP, getattr(socket, option), int(min(max(seconds, 1), 3600)))


def _read(response: http.client.HTTPResponse) -> Reply:
    """Raises unless the body is whole."""
    body = response.read()
    is_gzip = response.headers.get("Content-Encoding") == "gzip"
    return Reply(response.status, response.headers, gzip.decompress(body) if is_gzip else body)


class _Patient(io.RawIOBase):
    """A socket to read from, which calls `look_up` whenever nothing has come for a while."""

    def __init__(self, source: socket.socket, look_up: Callable[[], None]) -> None:
        source.settimeout(LOOK_UP_SECONDS)
        self._source, self._look_up = source, look_up

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        while True:
            try:
                return self._source.recv_into(buffer)
            except TimeoutError as error:
                # The kernel has given the connection up, and the next read would look like its ordinary end.
                if error.errno is not None:
                    raise
            self._look_up()
