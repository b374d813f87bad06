"""The JSON objects of /v1/openapi.json. Times are ISO 8601 text in UTC."""

from typing import Literal, NamedTuple, TypedDict, Union

PointId = Union[int, str]
CommandValue = Union[Literal["on", "off", "raise", "lower"], float]
CommandType = Literal["single", "double", "set_point", "step"]
Action = Literal["direct_operate", "select", "operate", "cancel"]
Status = Literal["succeeded", "failed", "expired", "unknown"]


class _Location(TypedDict):
    group: int
    substation: int
    point: PointId


class _Name(TypedDict, total=False):
    name: str


class _Details(_Name, total=False):
    source_time: str
    point_type: str
    state: str
    unit: str
    raw_value: float
    priority: int
    condition: str


class _Measurement(_Location, _Details):
    value: float
    quality: list[str]
    time: str


class _Operator(TypedDict, total=False):
    operator: str


class _Outcome(TypedDict, total=False):
    status: Status
    detail: str
    refusal: str
    keeps_selection: bool


class Actor(_Operator):
    console: int


class Point(_Measurement):
    """A value is good only if `quality` is empty."""

    version: int


class Tag(_Location, _Name, Actor):
    tag: int
    reason: str
    time: str


class _AlarmDetails(TypedDict, total=False):
    possible_repeat: bool
    cause: str
    acknowledged_occurrence: int
    acknowledged_by: Actor
    shelved_until: str
    shelved_by: Actor


class Alarm(_Measurement, _AlarmDetails):
    occurrence: int
    active: bool
    acknowledged: bool
    shelved: bool


class Receipt(_Outcome):
    """A committed command. It has a `status` after `Client.execute_command`."""

    group: int
    substation: int
    command: int
    expiry: str
    checksum: int
    duplicate: bool


class _CommandDetails(_Operator, _Outcome, total=False):
    console: int
    extension: str
    claimed: bool


class Command(_Location, _Name, _CommandDetails):
    command: int
    action: Action
    command_type: CommandType
    value: CommandValue
    expiry: str
    checksum: int


class _EventDetails(_Details, _CommandDetails, total=False):
    group: int
    substation: int
    point: PointId
    value: CommandValue
    quality: list[str]
    time: str
    version: int
    alarm: bool
    possible_repeat: bool
    cause: str
    evidence: str
    topical_for_ms: int
    sequence: int
    log_index: int
    sender: str
    command: int
    command_type: CommandType
    action: str
    expiry: str
    checksum: int
    tag: int
    occurrence: int
    reason: str
    missing_count: int
    message: str
    message_base64: str
    attachment_base64: str


class Event(_EventDetails):
    """A line of `gridcast watch`. Its `type` decides its keys, and some types have further ones."""

    type: str


class Batch(NamedTuple):
    """`cursor` is the position after `events`, so store both in one transaction."""

    events: list[Event]
    cursor: str
