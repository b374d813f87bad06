"""Follows a stream of server-sent events across reconnections."""

import json
import logging
import time
from collections.abc import Generator, Iterable, Iterator

from ._transport import Transport
from .errors import OutcomeUnknownError, UnavailableError
from .messages import Batch

_LOGGER = logging.getLogger("gridcast")
_RECONNECT_DELAY_S = 1


def follow_stream(transport: Transport, path: str, cursor: str) -> Generator[Batch, None, None]:
    while True:
        cause = "the stream has ended, or too many are open"
        try:
            headers = {"Last-Event-ID": cursor}
            with transport.open_response("GET", path, headers=headers) as response:
                for batch in parse_batches(response):
                    if batch.events or batch.cursor != cursor:
                        cursor = batch.cursor
                        yield batch
        except (UnavailableError, OutcomeUnknownError) as error:
            cause = str(error)
        _LOGGER.warning("reconnecting: %s", cause)
        time.sleep(_RECONNECT_DELAY_S)


def parse_batches(lines: Iterable[bytes]) -> Iterator[Batch]:
    """Yields only complete messages, so a truncated one does not advance the cursor."""
    fields: dict[bytes, bytes] = {}
    for line in lines:
        if line != b"\n":
            name, _, value = line.partition(b":")
            fields[name] = value
        elif b"id" in fields:
            yield Batch(json.loads(fields.get(b"data", b"[]")), fields[b"id"].decode().strip())
            fields = {}
