"""The operations of `gridcast serve`."""

import logging
import os
import pathlib
import time
import urllib.parse
import uuid
from collections.abc import Generator, Iterable
from typing import Any, Literal, Optional, Union, cast

from ._events import follow_stream
from ._transport import Transport
from .errors import (
    CommandFailedError,
    GridcastError,
    IncompleteError,
    OutcomeUnknownError,
    RefusedError,
)
from .messages import (
    Action,
    Alarm,
    Batch,
    Command,
    CommandType,
    CommandValue,
    Event,
    Point,
    PointId,
    Receipt,
    Tag,
)

_LOGGER = logging.getLogger("gridcast")
_RETRY_DELAY_S = 0.25
_MAX_ACKNOWLEDGEMENT_COUNT = 1024


class Client:
    """A thread-safe client. Without a `substation`, a list covers all groups of the bundle.

    `timeout_s` bounds each wait for the socket. It should exceed the `--timeout` of `serve`.
    """

    def __init__(
        self,
        token_file: Union[str, "os.PathLike[str]"],
        url: str = "http://127.0.0.1:7390/v1",
        *,
        operator: Optional[str] = None,
        timeout_s: float = 30,
    ) -> None:
        token = pathlib.Path(token_file).read_text("utf-8-sig").strip()
        self._transport = Transport(url, token, timeout_s)
        self._operator = operator

    def read_point(self, substation: int, point: PointId) -> Point:
        """Raises `RefusedError` with status 404 if the point was never published."""
        path = f"/substations/{substation:d}/points/{_quote_point(point)}"
        return cast(Point, self.send_request("GET", path))

    def list_points(
        self, substation: Optional[int] = None, *, points: Iterable[PointId] = ()
    ) -> list[Point]:
        return self._read_list(substation, "points" + _format_query(**_filter_points(points)))

    def list_alarms(
        self, substation: Optional[int] = None, *, unacknowledged: bool = False
    ) -> list[Alarm]:
        return self._read_list(substation, "alarms" + _format_query(unacknowledged=unacknowledged))

    def list_tags(self, substation: Optional[int] = None) -> list[Tag]:
        return self._read_list(substation, "tags")

    def list_pending_commands(self, substation: Optional[int] = None) -> list[Command]:
        return self._read_list(substation, "commands")

    def list_selections(self, substation: Optional[int] = None) -> list[Command]:
        return self._read_list(substation, "selections")

    def list_history(self, substation: int) -> list[Event]:
        return self._read_list(substation, "history")

    def send_command(
        self,
        substation: int,
        point: PointId,
        value: CommandValue,
        *,
        command_type: Optional[CommandType] = None,
        action: Action = "direct_operate",
        expiry_s: float = 10,
        wait: bool = False,
        idempotency_key: Optional[str] = None,
    ) -> Receipt:
        """Commits a command once. With `wait`, the receipt has its `status`.

        A failed request is repeated for `expiry_s` with the same key, by default a random one.
        The command is valid for `expiry_s` from the request that commits it.
        """
        path = f"/substations/{substation:d}/commands" + _format_query(wait=wait)
        body = {
            "point": point,
            "value": value,
            "command_type": command_type,
            "action": action,
            "expiry_s": expiry_s,
            "operator": self._operator,
        }
        key = str(uuid.uuid4()) if idempotency_key is None else idempotency_key
        deadline_s = time.monotonic() + expiry_s
        may_be_applied = False
        while True:
            try:
                receipt = self._transport.exchange_json(
                    "POST", path, body, {"Idempotency-Key": key}, expiry_s if wait else 0
                )
                return cast(Receipt, receipt)
            except GridcastError as error:
                may_be_applied |= isinstance(error, OutcomeUnknownError)
                is_final = isinstance(error, RefusedError)
                if is_final or time.monotonic() + _RETRY_DELAY_S >= deadline_s:
                    # Only the group's own refusal also holds for the earlier attempts.
                    if not may_be_applied or error.status == 409:
                        raise
                    raise OutcomeUnknownError(
                        f"the command with idempotency_key={key} may be committed: {error}"
                    ) from error
            time.sleep(_RETRY_DELAY_S)

    def execute_command(
        self,
        substation: int,
        point: PointId,
        value: CommandValue,
        *,
        command_type: Optional[CommandType] = None,
        select_before_operate: bool = False,
        expiry_s: float = 10,
    ) -> Receipt:
        """Sends a command, and returns only if the substation reports its success."""
        actions: list[Action] = (
            ["select", "operate"] if select_before_operate else ["direct_operate"]
        )
        for action in actions:
            receipt = self.send_command(
                substation,
                point,
                value,
                command_type=command_type,
                action=action,
                expiry_s=expiry_s,
                wait=True,
            )
            status = receipt["status"]
            if status != "succeeded" and not (action == "select" and "keeps_selection" in receipt):
                raise (OutcomeUnknownError if status == "unknown" else CommandFailedError)(
                    f"command {receipt['command']} ({action}) has {status=}: {receipt['detail']}"
                )
        return receipt

    def read_command(self, substation: int, command: int) -> Command:
        path = f"/substations/{substation:d}/commands/{command:d}"
        return cast(Command, self.send_request("GET", path))

    def cancel_command(self, substation: int, command: int) -> None:
        """Raises `RefusedError` if the substation has claimed the command."""
        path = f"/substations/{substation:d}/commands/{command:d}"
        self.send_request("DELETE", path + _format_query(operator=self._operator))

    def acknowledge_alarms(self, alarms: Iterable[Alarm]) -> list[Alarm]:
        """Acknowledges these occurrences. An entry with a later one returns unacknowledged.

        If some fail, `IncompleteError.failures` has their `substation` and `point`.
        """
        references = [
            {"substation": a["substation"], "point": a["point"], "occurrence": a["occurrence"]}
            for a in alarms
        ]
        results: list[Any] = []
        for start in range(0, len(references), _MAX_ACKNOWLEDGEMENT_COUNT):
            part = references[start : start + _MAX_ACKNOWLEDGEMENT_COUNT]
            try:
                body = {"alarms": part, "operator": self._operator}
                results += self.send_request("POST", "/acknowledgements", body)["entries"]
            except GridcastError as error:
                if not results:
                    raise
                results += [{"status": error.status, "error": str(error)}] * len(part)
        entries = [result for result in results if "error" not in result]
        failures = [
            {**reference, **result}
            for reference, result in zip(references, results)
            if "error" in result
        ]
        if failures:
            message = f"{len(failures)} of {len(results)} acknowledgements failed: {failures[0]}"
            raise IncompleteError(message, None, entries, failures)
        return entries

    def follow_events(
        self,
        cursor: Optional[str] = None,
        *,
        snapshot: bool = False,
        stream: Optional[Literal["group", "alarms", "outbox"]] = None,
        from_oldest: bool = False,
        groups: Iterable[int] = (),
        substations: Iterable[int] = (),
        points: Iterable[PointId] = (),
    ) -> Generator[Batch, None, None]:
        """Yields the events after `cursor`, and reconnects until it gets a `RefusedError`.

        A batch without events only advances the cursor. Each reconnection is logged as a warning.
        """
        query = _format_query(
            snapshot=snapshot,
            stream=stream,
            groups=",".join(map(str, groups)),
            substation=list(substations),
            **{"from": "oldest" if from_oldest else None},
            **_filter_points(points),
        )
        return follow_stream(self._transport, "/events" + query, cursor or "")

    def send_request(self, method: str, path: str, body: object = None) -> Any:
        """Calls any operation of /v1/openapi.json once. `path` follows /v1, and is encoded."""
        return self._transport.exchange_json(method, path, body)

    def _read_list(self, substation: Optional[int], name: str) -> list[Any]:
        prefix = "" if substation is None else f"/substations/{substation:d}"
        body = self.send_request("GET", f"{prefix}/{name}")
        if "missing_groups" in body:
            _LOGGER.warning("the bundle lacks groups=%s, so lists do too", body["missing_groups"])
        return list(body["entries"])


def _quote_point(point: PointId) -> str:
    """Dots are encoded too, since the name may be a relative path segment."""
    return urllib.parse.quote(str(point), safe="").replace(".", "%2E")


def _filter_points(points: Iterable[PointId]) -> dict[str, object]:
    if isinstance(points, str):
        raise TypeError(f"points={points!r} is one name; expected a list")
    names = list(points)
    return {"point": names, "exact_name": bool(names)}


def _format_query(**parameters: object) -> str:
    """Omits the parameters that are None, False or empty."""
    given = {name: value for name, value in parameters.items() if value}
    return "?" + urllib.parse.urlencode(given, doseq=True) if given else ""
