"""Adds the standing claims of docs/concepts/grid.md to the model. The outboxes show which commands they were granted."""

from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

from .history import Call, Event
from .model import STOPPED, STOPPED_OR_EXPIRED, CommandState, get_client_number

if TYPE_CHECKING:
    from .analysis import GroupAnalysis

DURATION_US = 60_000_000
MAX_GRANT_AGE_US = 500_000
# No subscriber is further behind, so an event's commit is at most this long before its first delivery.
MAX_STREAM_DELAY_US = 30_000_000


@dataclass
class Grant:
    number: int
    log_index: int
    time_us: int
    is_tagged: bool = False
    is_returned: bool = False


@dataclass
class StandingClaim:
    start: Event
    grant: Grant | None = None


class StandingClaimModel:
    def __init__(self, analysis: "GroupAnalysis") -> None:
        self._analysis = analysis
        self._model = analysis.model
        self._claims: dict[int, StandingClaim] = {}
        self._last_commands: dict[int, CommandState] = {}
        self._deliveries = {
            event.call_id: event for name, events in analysis.streams.items() if name.startswith("OUTBOX substation") for event in events.values()
        }
        self._claimed_keys = {(get_client_number(event.sender), event.number) for event in analysis.messages if event.kind == "claim"}
        self.grants: dict[tuple[int, int], Grant] = {}
        self.violations: list[str] = []

    def apply_event(self, event: Event) -> None:
        """Follows the model's apply_event."""
        call = self._analysis.calls_by_id.get(event.call_id)
        if event.kind in ("start_claim", "end_claim"):
            self._apply_update(event, get_client_number(event.sender))
        elif event.kind == "command" and call:
            self._apply_command(event, self._model.commands[call.substation, self._model.expected_replies[event.sequence][0]])
        elif event.kind == "set_tag" and call and (claim := self._claims.get(call.substation)) and claim.grant:
            claim.grant.is_tagged |= self._model.commands[call.substation, claim.grant.number].call.key == call.key

    def _apply_update(self, event: Event, substation: int) -> None:
        claim = self._claims.get(substation)
        is_current = claim is not None and claim.start.claim_id == event.claim_id
        if event.kind == "start_claim":
            self._claims[substation] = StandingClaim(event, claim.grant if is_current else None)
        elif is_current:
            del self._claims[substation]
            if claim.grant and claim.grant.time_us > event.grant_us:
                self._return_grant(event, claim.grant, self._model.commands[substation, claim.grant.number])

    def _apply_command(self, event: Event, command: CommandState) -> None:
        call = command.call
        previous, self._last_commands[call.substation] = self._last_commands.get(call.substation), command
        claim, delivery = self._claims.get(call.substation), self._deliveries.get(call.id)
        grant_us = delivery.grant_us if delivery and delivery.claim_id else event.agreed_us
        is_permitted = (
            claim is not None
            and (previous is None or previous.result_call_id != 0)
            and grant_us <= claim.start.agreed_us + DURATION_US
            and not self._analysis.spans_reboot(create_interval(call, claim.start), call)
        )
        if delivery and delivery.claim_id and not (is_permitted and delivery.claim_id == claim.start.claim_id):
            self.violations.append(f"{delivery} has claim_id={delivery.claim_id}, with {claim=} and {previous=}")
        elif delivery and delivery.claim_id and not self._model.matches_time(grant_us, event.agreed_us):
            self.violations.append(f"{delivery} has {grant_us=}, but its command has agreed_us={event.agreed_us}")
        elif is_permitted and (delivery is None or delivery.claim_id):
            command.may_be_claimed = delivery is None and self._analysis.may_span_epochs(create_interval(call, claim.start), call)
            command.is_claimed = not command.may_be_claimed
            claim.grant = self.grants[call.substation, command.number] = Grant(command.number, event.log_index, grant_us)
            self._model.store_command(event, command)

    def _return_grant(self, event: Event, grant: Grant, command: CommandState) -> None:
        call, end = command.call, create_interval(command.call, event)
        grant.is_returned = True
        if command.result_call_id or self._analysis.spans_reboot(call, end):
            return
        command.is_claimed, command.may_be_claimed = False, self._analysis.may_span_epochs(call, end)
        # The group stream omits the rejected cancellation of a granted command.
        key = ("cancel", call.substation, command.number)
        cancellations = [item for item in self._analysis.updates if (item.operation, item.substation, item.key) == key]
        rejections = [item for item in cancellations if "has claimed it" in item.error and item.log_index <= event.log_index]
        is_stopped = grant.is_tagged or any(item.log_index < event.log_index for item in rejections)
        may_be_stopped = is_stopped or rejections or any(item.log_index < 0 for item in cancellations)
        if is_stopped and not command.may_be_claimed:
            command.stop_state = STOPPED
        elif may_be_stopped and (call.substation, command.number) not in self._claimed_keys:
            command.stop_state = STOPPED_OR_EXPIRED
        self._model.store_command(event, command)


def create_interval(template: Call, event: Event) -> Call:
    """Returns a call that spans the commit of event, whose sender the recorder does not see."""
    return replace(template, outcome="ok", invoke_us=event.receive_us - MAX_STREAM_DELAY_US, complete_us=event.receive_us)
