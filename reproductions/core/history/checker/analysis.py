"""Indexes of one group's history that the checks share."""

import bisect
import math
import sys
from collections import defaultdict

from .history import (
    ALREADY_CLAIMED,
    ANONYMOUS_OPERATIONS,
    COMPLETED,
    CONTROL_KINDS,
    DELIVERED,
    KEYED_OPERATIONS,
    READ_OPERATIONS,
    RECORDED,
    Call,
    Event,
    Fault,
    GroupHistory,
    Subscription,
)
from .model import CLAIMED, STOPPED, CommandState, GridModel, Reply, StateKey
from .standing_claims import StandingClaimModel

# After these faults fewer than 4 wormholes may be admitted, so the cell may need a cold start.
RESTART_FAULT_PREFIXES = ("kill_cell", "kill_hosts", "kill_wormholes", "power_off", "lose_disks", "partition_and", "fill_disks", "fail_disks")
# For each operation, the texts of the rejections that depend on the state, and the kind of state key that explains them.
STATE_REJECTIONS = {
    "command": {" selected": "selection", "the point is tagged": "tags"},
    "set_tag": {"quota of 16 tags": "tags"},
    "clear_tag": {"has no tag": "tags", "no tag matches": "tags"},
    "cancel": {"cannot be cancelled": "read_command"},
    "shelve_alarm": {"is not shelved": "read_alarm"},
}

MAX_TAGS_PER_POINT = 16

# A closed range of positions in the group's order. The update with sequence number s has position
# 2s, and a read between it and the next event has position 2s + 1.
PositionRange = tuple[int, int]
# Calls with equal identities cannot be distinguished in the stream.
MessageIdentity = int | tuple[str, str, int]


def get_stream_name(subscription: Subscription) -> str:
    return f"OUTBOX {subscription.client}" if subscription.stream == "OUTBOX" else subscription.stream


def get_call_identity(call: Call) -> MessageIdentity:
    return (call.operation, call.client, call.key) if call.operation in ANONYMOUS_OPERATIONS else call.id


def get_event_identity(event: Event) -> MessageIdentity:
    return (event.kind, event.sender, event.number) if event.kind in ANONYMOUS_OPERATIONS else event.call_id


def find_refusal_key(call: Call) -> StateKey | None:
    """Returns the key whose state must explain the call's refusal, or None if call was not refused for a state."""
    kinds = [kind for text, kind in STATE_REJECTIONS.get(call.operation, {}).items() if call.outcome == "rejected" and text in call.error]
    kinds += ["read_command"] * (call.outcome == "refused")
    return (kinds[0], call.substation, call.key) if kinds else None


def normalize_reply(call: Call) -> Reply:
    """The model has no outbox capacity, so it does not distinguish RECORDED from DELIVERED."""
    return (DELIVERED,) if call.operation == "result" and call.reply == (RECORDED,) else call.reply


class GroupAnalysis:
    def __init__(self, history: GroupHistory, read_back_start_us: int, faults: list[Fault]) -> None:
        self.faults = faults
        recovery_times_us = [fault.end_us for fault in faults if fault.name == "recovery"]
        self.cold_starts = [
            (fault.start_us, min((time_us for time_us in recovery_times_us if time_us > fault.end_us), default=sys.maxsize))
            for fault in faults
            if fault.name.startswith(RESTART_FAULT_PREFIXES)
        ]
        self.group = history.group
        self.calls = history.calls
        self.restored_reads = history.restored_reads
        self.subscriptions = history.subscriptions
        self.read_back_start_us = read_back_start_us
        self.calls_by_id = {call.id: call for call in self.calls}
        self.updates = [call for call in self.calls if not call.operation.startswith("read_") and call.operation not in KEYED_OPERATIONS]
        self.reads = [call for call in self.calls if call.operation in READ_OPERATIONS and call.outcome == "ok"]
        self.refusals = [call for call in self.updates if find_refusal_key(call)]
        # For each stream and sequence number, the copy of the first subscription that received it.
        self.streams: dict[str, dict[int, Event]] = defaultdict(dict)
        for subscription in self.subscriptions:
            stream = self.streams[get_stream_name(subscription)]
            for event in subscription.events:
                if event.kind not in CONTROL_KINDS:
                    stream.setdefault(event.sequence, event)
        self.messages = [event for event in self.list_events("GROUP") if event.kind != "view"]
        self.events_by_identity: dict[MessageIdentity, list[Event]] = {}
        self.calls_by_identity: dict[MessageIdentity, list[Call]] = {}
        self.model = GridModel(self.may_span_epochs, self.must_name_command, history.is_verified)
        self.local_grants = history.local_grants
        self.standing_claims = StandingClaimModel(self)
        self._log_indexes = [event.log_index for event in self.messages]
        for event in self.messages:
            if event.kind not in ("stop_result", "hostile", "start_claim", "end_claim"):
                self.events_by_identity.setdefault(get_event_identity(event), []).append(event)
            self.model.apply_event(event, self.calls_by_id.get(event.call_id))
            self.standing_claims.apply_event(event)
        for call in self.updates:
            self.calls_by_identity.setdefault(get_call_identity(call), []).append(call)
        self.position_ranges = self._compute_position_ranges()
        self.revocation_windows = self._compute_revocation_windows()

    def list_client_commands(self, client: str) -> list[Fault]:
        """Returns the runs of `client add` and `client revoke`. `client rotate` revokes nothing."""
        return [item for item in self.faults if item.name == "client_command" and item.parameters.startswith(f"{client} ")]

    def _compute_revocation_windows(self) -> dict[tuple[str, int], tuple[float, float]]:
        """Returns, for each client and generation, the times from which it may be refused and from which it must be."""
        first_uses: dict[tuple[str, int], int] = {}
        first_acceptances: dict[tuple[str, int], int] = {}
        acceptances = [(call, call.complete_us) for call in self.calls if call.outcome == "ok"]
        # A subscription sends an ordered request before onStart.
        acceptances += [(item, item.events[0].receive_us) for item in self.subscriptions if item.events and item.events[0].kind == "start"]
        for times_us, uses in ((first_uses, [(use, use.invoke_us) for use in (*self.calls, *self.subscriptions)]), (first_acceptances, acceptances)):
            for use, time_us in uses:
                times_us[use.client, use.generation] = min(times_us.get((use.client, use.generation), time_us), time_us)
        windows = {}
        for (client, generation), first_use_us in first_uses.items():
            commands = self.list_client_commands(client)
            # The bundle's own `client add` is the last one that began before its first use.
            issue_us = max((item.start_us for item in commands if " add " in item.parameters and item.start_us < first_use_us), default=-1)
            starts = [item.start_us for item in commands if item.start_us > issue_us]
            ends = [item.end_us for item in commands if item.start_us > first_use_us and item.parameters.endswith((" add 0", " revoke 0"))]
            starts += [time_us for key, time_us in first_uses.items() if key[0] == client and key[1] > generation]
            ends += [time_us for key, time_us in first_acceptances.items() if key[0] == client and key[1] > generation]
            windows[client, generation] = (min(starts, default=math.inf), min(ends, default=math.inf))
        return windows

    def list_events(self, stream_name: str) -> list[Event]:
        stream = self.streams.get(stream_name, {})
        return [stream[sequence] for sequence in sorted(stream)]

    def find_events(self, call: Call) -> list[Event]:
        """Returns the events of the group stream that can be call's."""
        events = self.events_by_identity.get(get_call_identity(call), [])
        if call.operation in ANONYMOUS_OPERATIONS:
            return [event for event in events if event.log_index == call.log_index]
        return events

    def may_span_epochs(self, earlier: Call, later: Call) -> bool:
        """Returns whether a cold start, which can begin an epoch, may lie between the two calls."""
        return any(start_us < later.complete_us and earlier.invoke_us < end_us for start_us, end_us in self.cold_starts)

    def spans_reboot(self, earlier: Call, later: Call) -> bool:
        """Returns whether all hosts rebooted between the acknowledgement of earlier and the invocation of later."""
        reboots = (fault for fault in self.faults if fault.name.startswith("power_off_cell"))
        return earlier.outcome == "ok" and any(earlier.complete_us < item.start_us and item.end_us < later.invoke_us for item in reboots)

    def may_use_released_rules(self, call: Call) -> bool:
        """Returns whether run-upgrade may still have run the application of release 0.4.0 for call."""
        activations = (fault for fault in self.faults if fault.name == "released_rules")
        return any(fault.parameters == f"group={self.group}" and call.invoke_us < fault.end_us for fault in activations)

    def must_name_command(self, command: Call, tag: Call) -> bool:
        """Returns whether the receipt of tag must name the open, unclaimed command, since an epoch has certainly begun."""
        return self.spans_reboot(command, tag) and not self.may_use_released_rules(tag)

    def get_log_range(self, log_index: int) -> PositionRange:
        """Returns the positions between the last event of an earlier log entry and the first of a later one."""
        first = bisect.bisect_left(self._log_indexes, log_index)
        end = bisect.bisect_right(self._log_indexes, log_index)
        return (
            2 * self.messages[first - 1].sequence + 1 if first else 0,
            2 * self.messages[end].sequence - 1 if end < len(self.messages) else sys.maxsize,
        )

    def list_states(self, key: StateKey, log_index: int) -> list[tuple[PositionRange, Reply]]:
        """Returns each state that key had during the log entry, with its positions."""
        first, last = self.get_log_range(log_index)
        versions = self.model.versions[key]
        start_index = max(0, bisect.bisect_right(versions, first, key=lambda version: 2 * version[0]) - 1)
        states = []
        for index in range(start_index, len(versions)):
            sequence, state = versions[index]
            if 2 * sequence > last:
                break
            end = 2 * versions[index + 1][0] - 1 if index + 1 < len(versions) else sys.maxsize
            states.append(((max(first, 2 * sequence + 1), min(last, end)), state))
        return states

    def _has_expired(self, command: CommandState, call: Call) -> bool:
        return call.agreed_us >= command.expiry_us or self.may_span_epochs(command.call, call)

    def _explains_refusal(self, call: Call, state: Reply) -> bool:
        """state is that of the claim's or the result's command."""
        if not state:
            return False
        _, is_claimed, result_id, stop_state = state
        if call.operation == "result":
            return result_id != 0
        is_completed = call.reply == (COMPLETED,) or "it has the result" in call.error or "already stopped" in call.error
        if is_completed:
            return bool(result_id or (stop_state and call.operation == "cancel"))
        if result_id or stop_state == STOPPED:
            return False
        if call.reply == (ALREADY_CLAIMED,):  # A new epoch may have withdrawn a claim of an earlier command.
            return bool(is_claimed) or self.may_span_epochs(self.model.commands[call.substation, call.key].call, call)
        if "has claimed it" in call.error:
            return bool(is_claimed)
        # Release 0.4.0 answers `expired` for each unclaimed command of an earlier epoch.
        if call.operation == "claim" and not self.may_use_released_rules(call):
            command = self.model.commands[call.substation, call.key]
            return is_claimed != CLAIMED and call.agreed_us >= command.expiry_us and not self.spans_reboot(command.call, call)
        return is_claimed != CLAIMED and self._has_expired(self.model.commands[call.substation, call.key], call)

    def _explains_tag_rejection(self, call: Call, tags: Reply) -> bool:
        if call.operation == "clear_tag":
            return call.value not in tags
        return len(tags) >= (MAX_TAGS_PER_POINT if call.operation == "set_tag" else 1)

    def _explains_shelving_rejection(self, call: Call, entry: Reply) -> bool:
        return bool(entry) and call.lifetime_ms == 0 and 0 in self.model.list_shelving_ids(entry, call)

    def _explains_selection_rejection(self, call: Call, state: Reply) -> bool:
        selection = self.model.commands[call.substation, state[0]] if state else None
        if "is not selected" in call.error:
            return call.action in ("OPERATE", "CANCEL") and (selection is None or self._has_expired(selection, call))
        if selection is None or call.agreed_us >= selection.expiry_us:
            return False
        if "another type or value" in call.error:
            return selection.call.client == call.client and selection.call.value != call.value
        return selection.call.client != call.client and call.error.endswith(f"selected by {selection.call.client}")

    def _is_stop_result(self, sequence: int) -> bool:
        event = self.streams["GROUP"].get(sequence)
        return event is not None and event.kind == "stop_result"

    def _compute_position_ranges(self) -> dict[int, list[PositionRange]]:
        """Returns, by call identifier, the ascending ranges of positions that explain its reply."""
        ranges: dict[int, list[PositionRange]] = {}
        for call in self.reads:
            states = self.list_states((call.operation, call.substation, call.key), call.log_index)
            ranges[call.id] = [positions for positions, state in states if self.model.matches_reply(call, call.reply, state)]
        for call in self.refusals:
            key = find_refusal_key(call)
            explains = {
                "selection": self._explains_selection_rejection,
                "tags": self._explains_tag_rejection,
                "read_alarm": self._explains_shelving_rejection,
                "read_command": self._explains_refusal,
            }[key[0]]
            states = self.list_states(key, call.log_index)
            ranges[call.id] = [positions for positions, state in states if explains(call, state)]
            if call.operation == "claim" and call.reply == (COMPLETED,):  # It may itself be a stop_result.
                ranges[call.id] = [(first - first % 2 * self._is_stop_result(first // 2), last) for first, last in ranges[call.id]]
        for call in self.updates:
            if call.id in ranges or (call.operation in ANONYMOUS_OPERATIONS and call.outcome != "ok"):
                continue
            events = self.find_events(call)
            if call.operation in ANONYMOUS_OPERATIONS:
                events = [event for event in events if self.model.expected_replies[event.sequence] == call.reply]
            ranges[call.id] = [(2 * event.sequence, 2 * event.sequence) for event in events]
        return {call_id: call_ranges for call_id, call_ranges in ranges.items() if call_ranges}
