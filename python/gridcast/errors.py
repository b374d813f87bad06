"""Each type of error says whether the request was applied."""

from collections.abc import Sequence
from typing import Any, Optional


class GridcastError(Exception):
    """`status` is the HTTP status, or None if the error has none."""

    def __init__(self, message: str, status: Optional[int] = None) -> None:
        super().__init__(message)
        self.status = status


class RefusedError(GridcastError):
    """Not applied, because of the request, the token, the bundle or the group's state."""


class UnavailableError(GridcastError):
    """Not applied, because of overload or an outage. The request can be repeated."""


class OutcomeUnknownError(GridcastError):
    """It may have been applied, or may still be."""


class CommandFailedError(GridcastError):
    """The substation has reported the command as failed or expired."""


class IncompleteError(GridcastError):
    """A part has failed. `entries` holds the other parts, and `failures` the error objects."""

    def __init__(
        self,
        message: str,
        status: Optional[int] = None,
        entries: Sequence[Any] = (),
        failures: Sequence[Any] = (),
    ) -> None:
        super().__init__(message, status)
        self.entries = list(entries)
        self.failures = list(failures)
