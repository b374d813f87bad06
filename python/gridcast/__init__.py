"""A client for `gridcast serve`. It reads, commands, and follows events with a cursor."""

from .client import Client
from .errors import (
    CommandFailedError,
    GridcastError,
    IncompleteError,
    OutcomeUnknownError,
    RefusedError,
    UnavailableError,
)
from .messages import Alarm, Batch, Command, Event, Point, PointId, Receipt, Tag

__all__ = [
    "Alarm",
    "Batch",
    "Client",
    "Command",
    "CommandFailedError",
    "Event",
    "GridcastError",
    "IncompleteError",
    "OutcomeUnknownError",
    "Point",
    "PointId",
    "Receipt",
    "RefusedError",
    "Tag",
    "UnavailableError",
]
