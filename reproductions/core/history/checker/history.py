"""The history file's contents. Fields that end in _us are on the recorder's monotonic clock,
except agreed_us and deadline_us, which are in the cell's agreed time.
"""

import gzip
import json
import sys
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

NOT_APPLIED_OUTCOMES = frozenset({"rejected", "expired", "overloaded", "closed", "unsent", "revoked", "refused", "history_changed"})
GRANTED, ALREADY_CLAIMED, EXPIRED, COMPLETED = range(4)
DELIVERED, RECORDED, DUPLICATE = range(3)
READ_OPERATIONS = frozenset({"read_point", "read_record", "read_command", "read_tags", "read_alarm"})
# These are attempts at a keyed command, whose logical call has the operation "command".
KEYED_OPERATIONS = frozenset({"keyed_attempt", "keyed_conflict"})
# These updates have no field that can carry a unique value.
ANONYMOUS_OPERATIONS = frozenset({"claim", "delete_record"})
ALARM_OPERATIONS = frozenset({"read_alarm", "acknowledge_alarm", "shelve_alarm"})
# The number of a tag or an occurrence is a count plus a base, which is a multiple of this.
BASE_STEP = 1_000_000
CONTROL_KINDS = frozenset({"start", "gap", "failure"})


@dataclass(slots=True)
class Call:
    id: int
    group: int
    client: str
    session: int
    operation: str
    substation: int
    key: int
    outcome: str
    scheduled_us: int
    invoke_us: int
    complete_us: int
    expiry_ms: int
    timeout_ms: int
    generation: int
    submit_us: int = 0
    session_index: int = -1
    # The protocol's session id, the request's sequence number and the index in the request.
    request: tuple[int, ...] = ()
    # The expiry in a granted claim's receipt, and whether the client library turned the grant into EXPIRED.
    grant_expiry_us: int = 0
    is_grant_withheld: bool = False
    reply: tuple[int, ...] = ()
    # For each index of reply that holds the count of a tag or an occurrence, that number's base.
    bases: dict[int, int] | None = None
    log_index: int = -1
    agreed_us: int = -1
    digest: int = -1
    value: int = -1
    action: str = ""
    lifetime_ms: int = 0
    is_probe: bool = False
    error: str = ""

    def __str__(self) -> str:
        return (
            f"call(id={self.id} {self.operation} client={self.client} session={self.session}#{self.session_index} "
            f"key={self.substation}/{self.key} t={self.invoke_us / 1e6:.3f}..{self.complete_us / 1e6:.3f} "
            f"outcome={self.outcome} reply={self.reply[:4]} log_index={self.log_index})"
        )


@dataclass(slots=True)
class Event:
    """One call of a listener. number is a view, command or record number, or the end of a gap."""

    subscription: int
    sequence: int
    receive_us: int
    kind: str
    sender: str = ""
    call_id: int = 0
    number: int = 0
    deadline_us: int = 0
    log_index: int = -1
    agreed_us: int = -1
    digest: int = -1
    is_expired: bool = False
    byte_count: int = 0
    # Of a standing claim's update or grant. An end_claim has the time of the last grant that was used.
    claim_id: int = 0
    grant_us: int = 0
    keys: list[int] | None = None
    error: str = ""

    def get_content(self) -> tuple[object, ...]:
        return self.kind, self.sender, self.call_id, self.number, self.log_index, self.agreed_us, self.digest

    def __str__(self) -> str:
        return (
            f"event(subscription={self.subscription} sequence={self.sequence} {self.kind} call_id={self.call_id} "
            f"number={self.number} log_index={self.log_index} digest={self.digest} t={self.receive_us / 1e6:.3f})"
        )


@dataclass(slots=True)
class Subscription:
    id: int
    subscriber: str
    group: int
    client: str
    stream: str
    cursor: int
    generation: int
    invoke_us: int
    events: list[Event] = field(default_factory=list)


@dataclass(frozen=True)
class Fault:
    name: str
    parameters: str
    start_us: int
    end_us: int

    def parse_parameters(self) -> dict[str, str]:
        """Returns the first value of each NAME=VALUE in parameters."""
        return dict(reversed([tuple(word.split("=", 1)) for word in self.parameters.split() if "=" in word]))


@dataclass
class GroupHistory:
    group: int
    is_verified: bool
    calls: list[Call] = field(default_factory=list)
    subscriptions: list[Subscription] = field(default_factory=list)
    # The reads that follow the restore of the last backup.
    restored_reads: list[Call] = field(default_factory=list)
    # The claims that a client has granted by itself, from its standing claim. They have no request.
    local_grants: list[Call] = field(default_factory=list)


@dataclass
class History:
    start_s: float = 0
    faults: list[Fault] = field(default_factory=list)
    phase_starts_us: dict[str, int] = field(default_factory=dict)
    groups: dict[int, GroupHistory] = field(default_factory=dict)
    is_verified: bool = False
    has_end: bool = False
    is_read_back_complete: bool = False

    def get_group(self, group: int) -> GroupHistory:
        if group not in self.groups:
            self.groups[group] = GroupHistory(group, self.is_verified)
        return self.groups[group]

    def iterate_calls(self) -> Iterator[Call]:
        for group in self.groups.values():
            yield from group.calls


def read_history(path: Path, faults_path: Path | None) -> History:
    """Raises ValueError if the file is malformed or has no last line."""
    history = History()
    subscriptions: dict[int, Subscription] = {}
    with gzip.open(path, "rt") if path.suffix == ".gz" else path.open() as lines:
        for line_number, line in enumerate(lines, 1):
            try:
                add_line(history, subscriptions, json.loads(line))
            except (KeyError, TypeError, ValueError, AttributeError) as error:
                raise ValueError(f"line_number={line_number} is malformed: {error!r}") from error
    if not history.has_end:
        raise ValueError("there is no line with type=end: the recorder did not finish")
    for window in map(json.loads, faults_path.read_text().splitlines() if faults_path else ()):
        start_us, end_us = (int((window[key] - history.start_s) * 1e6) for key in ("start_s", "end_s"))
        history.faults.append(Fault(window["name"], window["parameters"], start_us, end_us))
    return history


def classify_refusal(call: Call) -> None:
    """The group rejects a claim that it does not grant and a second result; GridClient returns a receipt for them."""
    if call.operation == "claim" and call.outcome == "ok":
        status, call.grant_expiry_us = call.reply
        call.is_grant_withheld = status == EXPIRED and call.grant_expiry_us != 0
        call.reply = (GRANTED if call.is_grant_withheld else status,)
        call.outcome = "ok" if call.reply == (GRANTED,) else "refused"
    elif call.operation == "result" and call.reply == (DUPLICATE,):
        call.outcome = "refused"


def split_numbers(call: Call) -> None:
    """The model predicts the count of a tag or an occurrence, and check_number_bases checks its base."""
    if call.operation == "acknowledge_alarm":
        call.value %= BASE_STEP
    indexes = (0, 3) if call.operation in ALARM_OPERATIONS else (0,) if call.operation in ("set_tag", "clear_tag") else ()
    if indexes and call.reply:
        call.bases = {index: call.reply[index] // BASE_STEP * BASE_STEP for index in indexes}
        call.reply = tuple(value - call.bases.get(index, 0) for index, value in enumerate(call.reply))


def add_line(history: History, subscriptions: dict[int, Subscription], fields: dict[str, Any]) -> None:
    match fields.pop("type"):
        case "event":
            event = Event(**fields)
            event.kind, event.sender = sys.intern(event.kind), sys.intern(event.sender)
            subscriptions[event.subscription].events.append(event)
        case "call":
            call = Call(**fields)
            call.reply, call.request = tuple(call.reply), tuple(call.request)
            call.client, call.operation, call.outcome = map(sys.intern, (call.client, call.operation, call.outcome))
            classify_refusal(call)
            split_numbers(call)
            group = history.get_group(call.group)
            if call.operation == "claim" and call.request == (0, 0, 0):
                group.local_grants.append(call)
                return
            (group.restored_reads if "restored" in history.phase_starts_us else group.calls).append(call)
        case "subscription":
            subscription = subscriptions[fields["id"]] = Subscription(**fields)
            history.get_group(subscription.group).subscriptions.append(subscription)
        case "phase":
            history.phase_starts_us[fields["name"]] = fields["start_us"]
        case "run":
            history.start_s, history.is_verified = fields["start_s"], fields.get("is_verified", False)
        case "end":
            history.has_end = True
            history.is_read_back_complete = fields["is_read_back_complete"]
        case line_type:
            raise ValueError(f"unknown type={line_type}")
