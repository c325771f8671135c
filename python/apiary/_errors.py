"""The two ways in which a call can fail. They differ in what may have been applied."""


class Error(Exception):
    """A call failed."""


class Refused(Error):
    """A node turned the request down. None of it was applied, and sending it again will not help."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return self.message


class Unavailable(Error):
    """No node saw the request through in time. A write may or may not have been applied.

    Calling again with `key` finishes it, and applies nothing twice.
    """

    def __init__(self, message: str, key: str) -> None:
        super().__init__(message, key)
        self.message = message
        self.key = key

    def __str__(self) -> str:
        return f"{self.message}; to try again safely, pass key={self.key!r}"
