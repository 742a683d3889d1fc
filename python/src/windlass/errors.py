"""What a call raises. An argument that is wrong raises ValueError or TypeError instead."""


class WindlassError(Exception):
    """A call has failed."""


class Refused(WindlassError):
    """The cluster has refused a call, and repeating it would not help. `status` is that of HTTP."""

    def __init__(self, status: int, detail: str) -> None:
        super().__init__(status, detail)
        self.status = status
        self.detail = detail

    def __str__(self) -> str:
        return f"{self.detail} (HTTP {self.status})"


class NoAnswer(WindlassError, TimeoutError):
    """No node has answered in time. A change may or may not have been made, so repeat it under the same key."""
