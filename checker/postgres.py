"""Statements over the Postgres wire protocol.

It is spoken by hand so that a frozen node runs into the same time-out as over HTTP, which libpq cannot do.
"""

from __future__ import annotations

import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass, field
from io import BufferedReader

TRY_AGAIN = ("53000", "58030", "57P01", "57P03")  # Nothing was applied.
UNKNOWN_OUTCOME = "40003"
_PROTOCOL = 3 << 16
_WANTS_PASSWORD = struct.pack("!i", 3)


@dataclass
class Reply:
    rows: list[list[str | None]] = field(default_factory=list)
    count: int | None = None
    error: dict[str, str] | None = None


def execute(address: str, password: str, sql: str, timeout: float) -> Reply:
    """Raises OSError unless the server says that the statement is over."""
    host, _, port = address.rpartition(":")
    reply = Reply()
    with socket.create_connection((host, int(port)), timeout) as server, server.makefile("rb") as stream:
        for kind, body in _log_in(server, stream, password):
            match kind:
                case b"Z":
                    server.sendall(_message(b"Q", sql.encode() + b"\0"))
                case b"D":
                    reply.rows.append(list(_values(body)))
                case b"C":
                    reply.count = int(body.rstrip(b"\0").split()[-1])
                    return reply
                case b"E":
                    return Reply(error=_error(body))
    raise ConnectionError("the connection ended before the statement did")


def converse(address: str, password: str, messages: list[str], timeout: float) -> dict[str, str] | None:
    """Sends each message once the last is answered, and hangs up. Returns the first error, if any, or raises OSError."""
    host, _, port = address.rpartition(":")
    unsent, error = messages[::-1], None
    with socket.create_connection((host, int(port)), timeout) as server, server.makefile("rb") as stream:
        for kind, body in _log_in(server, stream, password):
            if kind == b"E":
                error = error or _error(body)
            elif kind == b"Z" and unsent:
                server.sendall(_message(b"Q", unsent.pop().encode() + b"\0"))
            elif kind == b"Z":
                return error
    raise ConnectionError(f"the connection ended before the last message was answered: {error}")


def _log_in(server: socket.socket, stream: BufferedReader, password: str) -> Iterator[tuple[bytes, bytes]]:
    """Yields all that the server sends, but for its request for the password."""
    server.sendall(_message(b"", struct.pack("!i", _PROTOCOL) + b"user\0checker\0database\0apiary\0\0"))
    for kind, body in _messages(stream):
        if (kind, body) == (b"R", _WANTS_PASSWORD):
            server.sendall(_message(b"p", password.encode() + b"\0"))
        else:
            yield kind, body


def _error(body: bytes) -> dict[str, str]:
    fields = {part[:1]: part[1:].decode() for part in body.split(b"\0")}
    return {"code": fields[b"C"], "message": fields[b"M"]}


def _message(kind: bytes, body: bytes) -> bytes:
    return kind + struct.pack("!i", 4 + len(body)) + body


def _messages(stream: BufferedReader) -> Iterator[tuple[bytes, bytes]]:
    while len(head := stream.read(5)) == 5:
        kind, length = struct.unpack("!ci", head)
        if len(body := stream.read(length - 4)) == length - 4:
            yield kind, body


def _values(row: bytes) -> Iterator[str | None]:
    at = 2
    while at < len(row):
        (length,) = struct.unpack_from("!i", row, at)
        yield None if length < 0 else row[at + 4 : at + 4 + length].decode()
        at += 4 + max(length, 0)
