"""One function for each promise. Each yields a description of every violation in one group."""

import bisect
import heapq
import math
import sys
from collections import defaultdict
from collections.abc import Callable, Iterator
from itertools import accumulate, pairwise

from .analysis import GroupAnalysis, PositionRange, find_refusal_key, get_stream_name, normalize_reply
from .history import CONTROL_KINDS, DELIVERED, GRANTED, KEYED_OPERATIONS, NOT_APPLIED_OUTCOMES, READ_OPERATIONS, Call, Event, Fault
from .model import MAYBE_CLAIMED, RETAINED_HISTORY_ENTRY_COUNT, StateKey, get_client_number
from .number_bases import check_number_bases
from .stalls import PASSIVE_FAULTS, check_stalls
from .standing_claims import MAX_GRANT_AGE_US

# It applies wherever the recorder's clock is compared with an expiry or with the agreed time.
CLOCK_TOLERANCE_US = 100_000
# The documented slew of 500 parts per million, plus drift.
MAX_SLEW = 0.0007
MIN_RETAINED_STREAM_BYTES = 5 << 20
OUTBOX_CAPACITY = 256
# A recorder that is short of CPU runs callbacks seconds late, which is not the product's failure.
TIMEOUT_TOLERANCE_US = 20_000_000
MAX_EARLY_EXPIRY_US = 3_000_000
MOVE_TIMEOUT_US = 120_000_000


def check_durability(analysis: GroupAnalysis) -> Iterator[str]:
    """Each acknowledged update is in the group stream."""
    for identity, calls in analysis.calls_by_identity.items():
        acknowledged_calls = [call for call in calls if call.outcome == "ok"]
        missing_calls = [call for call in acknowledged_calls if not analysis.find_events(call)]
        event_count = len(analysis.events_by_identity.get(identity, []))
        for call in missing_calls or acknowledged_calls[event_count:]:
            yield f"no subscriber received acknowledged {call}"


def check_final_state(analysis: GroupAnalysis) -> Iterator[str]:
    """The read-back equals the replayed stream, and is no older than any acknowledged point update."""
    latest_writes: dict[tuple[int, int], Call] = {}
    for call in analysis.updates:
        if call.operation in ("write_point", "alarm") and call.outcome == "ok":
            key = (call.substation, call.key)
            latest_writes[key] = max(latest_writes.get(key, call), call, key=lambda write: write.reply[0])
    for call in analysis.calls:
        if call.invoke_us < analysis.read_back_start_us or call.outcome != "ok":
            continue
        if call.operation == "read_history":
            entries, alarm_ids = analysis.model.history_entries[call.substation], {alarm.id for alarm in analysis.model.alarms}
            first_index = len(entries) - RETAINED_HISTORY_ENTRY_COUNT
            expected = tuple(call_id for index, call_id in enumerate(entries) if index >= first_index or call_id not in alarm_ids)
            actual = call.reply
            if actual != expected:
                yield f"the {len(actual)} entries of {call} differ from the {len(expected)} expected"
        elif call.operation in READ_OPERATIONS:
            expected = analysis.model.versions[call.operation, call.substation, call.key][-1][1]
            write = latest_writes.get((call.substation, call.key)) if call.operation == "read_point" else None
            if not analysis.model.matches_reply(call, call.reply, expected):
                yield f"read-back {call} differs from expected={expected}"
            elif write and call.reply[1:2] < write.reply[:1]:
                yield f"read-back {call} has a lower version than {write}"


def check_duplicates(analysis: GroupAnalysis) -> Iterator[str]:
    """No message is in the group stream more often than it was submitted."""
    for identity, events in analysis.events_by_identity.items():
        calls = analysis.calls_by_identity.get(identity, [])
        if calls and len(events) > len(calls):
            yield f"{len(calls)} calls like {calls[0]} appear at sequences={[event.sequence for event in events]}"


def check_integrity(analysis: GroupAnalysis) -> Iterator[str]:
    """Each message in the group stream was submitted by its sender, with the same payload."""
    for identity, events in analysis.events_by_identity.items():
        calls = analysis.calls_by_identity.get(identity)
        for event in events:
            if not calls:
                yield f"no client submitted {event}"
            elif event.sender != calls[0].client or calls[0].digest not in (-1, event.digest):
                yield f"{event} from sender={event.sender} differs from {calls[0]} with digest={calls[0].digest}"


def check_failed_messages(analysis: GroupAnalysis) -> Iterator[str]:
    """A message whose exception means "not applied" is not in the stream, and no read returns its value."""
    for identity, events in analysis.events_by_identity.items():
        calls = analysis.calls_by_identity.get(identity, [])
        failed_calls = [call for call in calls if call.outcome in NOT_APPLIED_OUTCOMES]
        if failed_calls and len(events) > len(calls) - len(failed_calls):
            yield f"{failed_calls[0]} with error={failed_calls[0].error!r} took effect as {events[-1]}"
    for read in analysis.reads:
        write = analysis.calls_by_id.get(read.reply[read.operation == "read_alarm"]) if read.reply else None
        if write and write.outcome in NOT_APPLIED_OUTCOMES:
            yield f"{read} returned the value of {write}"


def check_replies(analysis: GroupAnalysis) -> Iterator[str]:
    """An update's reply is the model's at its position. A read returns a state that its key had."""
    for call in analysis.updates:
        if call.outcome == "ok" and (events := analysis.find_events(call)):
            replies = analysis.model.expected_replies
            expected = [(replies[event.sequence], event.log_index, event.agreed_us) for event in events]
            if call.session_index < 0:  # GridClient.sendCommand returns no position.
                expected = [(reply, -1, -1) for reply, _, _ in expected]
            candidates = (reply for reply, *position in expected if position == [call.log_index, call.agreed_us])
            if not any(analysis.model.matches_reply(call, normalize_reply(call), reply) for reply in candidates):
                yield f"{call} agreed_us={call.agreed_us} differs from expected={expected}"
    for call in analysis.reads:
        if call.id not in analysis.position_ranges:
            states = analysis.list_states((call.operation, call.substation, call.key), call.log_index)
            yield f"{call} differs from the states at its log index: {[state for _, state in states]}"


def check_refusals(analysis: GroupAnalysis) -> Iterator[str]:
    """The state at its log index explains each refused claim, duplicate result and rejected command."""
    for call in analysis.refusals:
        if call.log_index >= 0 and call.id not in analysis.position_ranges:
            yield f"no state explains {call} action={call.action} error={call.error!r}"
    expiries: dict[int, list[int]] = defaultdict(list)
    for (substation, _), command in analysis.model.commands.items():
        bisect.insort(expiries[substation], command.expiry_us)
    for call in analysis.updates:
        if call.outcome == "rejected" and "is full" in call.error:
            live_count = len(expiries[call.substation]) - bisect.bisect_left(expiries[call.substation], call.agreed_us)
            if live_count < OUTBOX_CAPACITY:
                yield f"{call} found a full outbox, which had at most {live_count} unexpired commands"


def check_request_order(analysis: GroupAnalysis) -> Iterator[str]:
    """Along a GroupClient's calls, request positions and log indexes ascend. A log index has one agreed time."""
    previous_calls: dict[int, Call] = {}
    agreed_times = {event.log_index: event.agreed_us for event in analysis.messages}
    for call in sorted((call for call in analysis.calls if call.request), key=lambda call: call.session_index):
        previous = previous_calls.get(call.session) if call.session_index >= 0 else None
        if previous and (call.request <= previous.request or call.log_index < previous.log_index):
            yield f"{call} request={call.request} precedes {previous} request={previous.request}"
        if call.session_index >= 0:
            previous_calls[call.session] = call
        if agreed_times.setdefault(call.log_index, call.agreed_us) != call.agreed_us:
            yield f"{call} has agreed_us={call.agreed_us}, expected {agreed_times[call.log_index]}"


def check_agreed_time(analysis: GroupAnalysis) -> Iterator[str]:
    """The agreed time never decreases, and between cold starts it advances with the recorder's monotonic clock."""
    calls = sorted((call for call in analysis.calls if call.request), key=lambda call: call.log_index)
    earliest_offset_call: Call | None = None  # It has the highest lower bound of agreed time minus local time.
    latest_offset_call: Call | None = None  # It has the lowest upper bound.
    for previous, call in pairwise(calls):
        if call.agreed_us < previous.agreed_us:
            yield f"{call} agreed_us={call.agreed_us} follows {previous} agreed_us={previous.agreed_us}"
        for other, sign in ((earliest_offset_call, -1), (latest_offset_call, 1)):
            if other:
                elapsed_us = call.complete_us - other.invoke_us if sign > 0 else call.invoke_us - other.complete_us
                excess_us = sign * (call.agreed_us - other.agreed_us - elapsed_us) - MAX_SLEW * abs(elapsed_us)
                if excess_us > CLOCK_TOLERANCE_US:
                    if not analysis.may_span_epochs(other, call):
                        yield f"the agreed time moved by {sign * excess_us / 1000:.0f} ms from {other} to {call}"
                    earliest_offset_call = latest_offset_call = None
                    break
        if not earliest_offset_call or get_lower_offset(call) > get_lower_offset(earliest_offset_call):
            earliest_offset_call = call
        if not latest_offset_call or get_upper_offset(call) < get_upper_offset(latest_offset_call):
            latest_offset_call = call


def get_lower_offset(call: Call) -> float:
    return call.agreed_us - call.complete_us * (1 - MAX_SLEW)


def get_upper_offset(call: Call) -> float:
    return call.agreed_us - call.invoke_us * (1 + MAX_SLEW)


def find_first_position(ranges: list[PositionRange], minimum_position: int) -> int | None:
    for first, last in ranges:
        if last >= minimum_position:
            return max(first, minimum_position)
    return None


def check_session_order(analysis: GroupAnalysis) -> Iterator[str]:
    """The updates and reads of one GroupClient take effect in the order of its calls."""
    calls = [call for call in analysis.calls if call.session_index >= 0 and call.id in analysis.position_ranges]
    predecessors: dict[int, tuple[int, Call]] = {}
    for call in sorted(calls, key=lambda call: call.session_index):
        minimum_position, predecessor = predecessors.get(call.session, (0, call))
        position = find_first_position(analysis.position_ranges[call.id], minimum_position)
        if position is None:
            yield f"{call} is ordered before its predecessor {predecessor}"
        else:
            predecessors[call.session] = (position, call)


def check_real_time_order(analysis: GroupAnalysis) -> Iterator[str]:
    """The whole group is linearizable, with its updates in the order of the stream.

    Each call gets the lowest position that explains its reply and is not before any reply or event
    that was received before its invocation. The lowest position constrains later calls least, so
    this finds a linearization whenever one exists.
    """
    observations: list[tuple[int, int, int, Call | Event]] = [
        (event.receive_us, 2 * event.sequence, 0, event) for event in analysis.messages
    ]
    heapq.heapify(observations)
    minimum_position = 0
    witness: Call | Event | None = None
    calls = [call for call in analysis.calls if call.id in analysis.position_ranges]
    for call in sorted(calls, key=lambda call: call.invoke_us):
        while observations and observations[0][0] < call.invoke_us:
            _, observed_position, _, observation = heapq.heappop(observations)
            if observed_position > minimum_position:
                minimum_position, witness = observed_position, observation
        position = find_first_position(analysis.position_ranges[call.id], minimum_position)
        if position is None:
            yield f"{call} is ordered before {witness}, which completed before its invocation"
        elif call.outcome in ("ok", "refused", "rejected"):
            heapq.heappush(observations, (call.complete_us, position, call.id, call))


def check_stream_agreement(analysis: GroupAnalysis) -> Iterator[str]:
    """All subscribers receive the same message or view at each sequence number."""
    for subscription in analysis.subscriptions:
        stream = analysis.streams[get_stream_name(subscription)]
        for event in subscription.events:
            if event.kind not in CONTROL_KINDS and event.get_content() != stream[event.sequence].get_content():
                yield f"stream={subscription.stream}: {event} differs from {stream[event.sequence]}"


def check_stream_monotonicity(analysis: GroupAnalysis) -> Iterator[str]:
    """Along the group stream, view numbers increase, and log indexes and agreed times never decrease."""
    events = analysis.list_events("GROUP")
    for previous, event in pairwise(events):
        if event.log_index < previous.log_index or event.agreed_us < previous.agreed_us:
            yield f"{event} agreed_us={event.agreed_us} follows {previous} agreed_us={previous.agreed_us}"
    for previous, view in pairwise(event for event in events if event.kind == "view"):
        if view.number <= previous.number:
            yield f"{view} follows {previous}"


def check_views(analysis: GroupAnalysis) -> Iterator[str]:
    """View numbers are consecutive. A key returns only in a move's one arrival view, from the group's last view in that shard."""
    departed_keys: set[int] = set()
    last_keys_by_shard: dict[str, set[int]] = {}
    moves = [(item.start_us, item.parse_parameters()) for item in analysis.faults if item.name == "move_command"]
    moves = [move for move in sorted(moves, key=lambda move: move[0]) if move[1]["group"] == str(analysis.group)]
    moves = [move for move in moves if move[1]["source_shard"] != move[1]["shard"]]
    for previous, view in pairwise(event for event in analysis.list_events("GROUP") if event.kind == "view"):
        previous_keys, keys = set(previous.keys or ()), set(view.keys or ())
        departed_keys |= previous_keys - keys
        if previous_keys and keys and previous_keys.isdisjoint(keys) and moves and moves[0][0] < view.receive_us:
            _, parameters = moves.pop(0)
            last_keys_by_shard[parameters["source_shard"]] = previous_keys
            departed_keys -= keys & last_keys_by_shard.pop(parameters["shard"], set())
        if view.number != previous.number + 1 or departed_keys & keys:
            yield f"{view} with departed_keys={departed_keys & keys} follows {previous}"


def check_subscription_start(analysis: GroupAnalysis) -> Iterator[str]:
    """A subscription at NOW starts after every update that was acknowledged before it."""
    updates = [call for call in analysis.updates if call.outcome == "ok" and call.id in analysis.position_ranges]
    updates.sort(key=lambda call: call.complete_us)
    positions = list(accumulate((analysis.position_ranges[call.id][0][0] for call in updates), max))
    for subscription in analysis.subscriptions:
        if subscription.stream == "GROUP" and subscription.cursor == 0 and subscription.events:
            count = bisect.bisect(updates, subscription.invoke_us, key=lambda call: call.complete_us)
            first = subscription.events[0]
            if count and first.kind == "start" and 2 * first.sequence <= positions[count - 1]:
                yield f"{first} at NOW precedes the acknowledged sequence={positions[count - 1] // 2}"


def check_stream_retention(analysis: GroupAnalysis) -> Iterator[str]:
    """A shared stream drops no event of its newest 5 MiB. A gap is judged by the stream's size on its arrival."""
    for name in ("GROUP", "ROLE"):
        events = analysis.list_events(name)
        sequences = [event.sequence for event in events]
        # Each event is counted with its payload and a generous header.
        byte_counts = [0, *accumulate(event.byte_count + 128 for event in events)]
        answers = sorted((call.invoke_us, call.log_index) for call in analysis.calls if call.request)
        log_indexes = [event.log_index for event in events]
        for subscription in (item for item in analysis.subscriptions if item.stream == name):
            for gap in (event for event in subscription.events if event.kind == "gap"):
                later = answers[bisect.bisect(answers, (gap.receive_us, 0)) :][:1]
                end = bisect.bisect(log_indexes, later[0][1]) if later else len(events)
                newer_bytes = byte_counts[end] - byte_counts[bisect.bisect_left(sequences, gap.number - 1)]
                if newer_bytes < MIN_RETAINED_STREAM_BYTES:
                    yield f"{gap} of stream={name} dropped an event with only {newer_bytes=}"


def check_revocation(analysis: GroupAnalysis) -> Iterator[str]:
    """A bundle is refused after its revocation and not before it. After RevokedException all later calls fail."""
    revoked_calls: dict[int, Call] = {}
    for call in analysis.calls:
        if call.outcome == "revoked":
            revoked_calls[call.session] = min(revoked_calls.get(call.session, call), call, key=lambda item: item.session_index)
    for call in analysis.calls:
        start_us, end_us = analysis.revocation_windows[call.client, call.generation]
        revoked_call = revoked_calls.get(call.session)
        if call.request and call.invoke_us > end_us:
            yield f"{call} generation={call.generation} was ordered after its revocation at t={end_us / 1e6:.3f}"
        elif call.outcome == "revoked" and call.complete_us < start_us:
            yield f"{call} generation={call.generation} was refused before any revocation"
        elif call.outcome == "ok" and revoked_call and call.session_index > revoked_call.session_index:
            yield f"{call} succeeded after {revoked_call}"


def check_stream_continuity(analysis: GroupAnalysis) -> Iterator[str]:
    """A subscription starts at its cursor, covers each sequence number once and in order, and does not fail."""
    for subscription in analysis.subscriptions:
        expected_sequence = subscription.cursor
        for index, event in enumerate(subscription.events):
            if event.kind == "failure":
                is_denial = "Denied" in event.error or "Revoked" in event.error
                if not (is_denial and event.receive_us >= analysis.revocation_windows[subscription.client, subscription.generation][0]):
                    yield f"{event} of {subscription.client} has error={event.error!r}"
                break
            if (event.kind == "start") != (index == 0) or expected_sequence not in (0, event.sequence):
                yield f"{event} at index={index} differs from expected_sequence={expected_sequence}"
            expected_sequence = get_next_sequence(event)


def get_next_sequence(event: Event) -> int:
    return event.number if event.kind == "gap" else event.sequence + (event.kind not in CONTROL_KINDS)


def check_subscriber_progress(analysis: GroupAnalysis) -> Iterator[str]:
    """Each subscriber of the group or alarm stream reaches the last message that any subscriber received."""
    cursors: dict[tuple[str, str], int] = {}
    for subscription in analysis.subscriptions:
        if subscription.stream != "OUTBOX" and subscription.subscriber != "sampling":
            cursor = get_next_sequence(subscription.events[-1]) if subscription.events else subscription.cursor
            cursors[subscription.stream, subscription.subscriber] = cursor
    for (stream, subscriber), cursor in cursors.items():
        events = analysis.streams[stream].values()
        last_sequence = max((event.sequence for event in events if event.kind != "view"), default=-1)
        if cursor <= last_sequence:
            yield f"subscriber={subscriber} of stream={stream} stopped at cursor={cursor} of {last_sequence}"


def check_event_delivery(analysis: GroupAnalysis) -> Iterator[str]:
    """Alarms, commands and results reach their streams once, in the group's order, unless a gap is reported."""
    expected_calls: dict[str, list[Call]] = defaultdict(list, ROLE=analysis.model.alarms)
    for (substation, _), command in analysis.model.commands.items():
        expected_calls[f"OUTBOX substation-{substation}"].append(command.call)
    for console, results in analysis.model.results_by_console.items():
        expected_calls[f"OUTBOX {console}"] = results
    gaps: dict[str, list[Event]] = defaultdict(list)
    for subscription in analysis.subscriptions:
        name = get_stream_name(subscription)
        gaps[name] += [event for event in subscription.events if event.kind == "gap"]
        for event in subscription.events[:1] if subscription.stream == "OUTBOX" else ():
            # OLDEST omits the events that were acknowledged or dropped.
            gaps[name].append(Event(subscription.id, 1, event.receive_us, "gap", number=event.sequence))
    for name in sorted((expected_calls.keys() | analysis.streams.keys()) - {"GROUP"}):
        for violation in compare_delivery(analysis, expected_calls[name], analysis.list_events(name), gaps[name]):
            yield f"stream={name}: {violation}"


def compare_delivery(
    analysis: GroupAnalysis, expected_calls: list[Call], events: list[Event], gaps: list[Event]
) -> Iterator[str]:
    indexes = {call.id: index for index, call in enumerate(expected_calls)}
    previous_index = -1
    for event in events:
        if event.call_id not in indexes:
            yield f"no update of the group stream explains {event}"
        elif indexes[event.call_id] <= previous_index:
            yield f"{event} is repeated or out of order"
        else:
            previous_index = indexes[event.call_id]
    delivered_ids = {event.call_id for event in events}
    dropped_sequences = {sequence for gap in gaps for sequence in range(gap.sequence, gap.number)}
    dropped_count = len(dropped_sequences - {event.sequence for event in events})
    for sequence, call in enumerate(expected_calls, 1):
        if call.id in delivered_ids or (call.operation == "result" and call.reply != (DELIVERED,)):
            continue
        dropped_count -= 1
        gap_us = min((gap.receive_us for gap in gaps if gap.sequence <= sequence < gap.number), default=0)
        is_unexpired = gap_us + CLOCK_TOLERANCE_US < call.invoke_us + call.lifetime_ms * 1000
        if dropped_count < 0 or call.operation == "result":
            yield f"{call} was not delivered, and no gap covers it"
        elif is_unexpired and not any(start < gap_us and call.invoke_us < end for start, end in analysis.cold_starts):
            yield f"{call} was dropped within lifetime_ms={call.lifetime_ms}"


def check_message_expiry(analysis: GroupAnalysis) -> Iterator[str]:
    """No message is applied in or after the log entry of one that was submitted after the first one's expiry."""
    entries = [(call.log_index, -call.invoke_us, call.id) for call in analysis.calls if call.request]
    entries += [
        (event.log_index, -call.invoke_us, call.id)
        for event in analysis.messages
        if (call := analysis.calls_by_id.get(event.call_id)) and not call.request
    ]
    latest_call: Call | None = None
    for _, _, call_id in sorted(entries):
        call = analysis.calls_by_id[call_id]
        if latest_call is None or call.invoke_us > latest_call.invoke_us:
            latest_call = call
        # GridClient.sendCommand submits its update at an unrecorded time after the invocation.
        excess_us = latest_call.invoke_us - call.submit_us - call.expiry_ms * 1000
        if call.session_index >= 0 and call.outcome != "expired" and excess_us > CLOCK_TOLERANCE_US:
            yield f"{call} was applied {excess_us // 1000} ms past expiry_ms={call.expiry_ms}, after {latest_call}"


def check_early_expiry(analysis: GroupAnalysis) -> Iterator[str]:
    """A message expires at most 1/16 early, unless an epoch began."""
    for call in analysis.calls:
        deficit_us = call.expiry_ms * 1000 * 15 // 16 - (call.complete_us - call.invoke_us)
        is_early = call.outcome == "expired" and call.session_index >= 0 and deficit_us > CLOCK_TOLERANCE_US
        if is_early and not analysis.may_span_epochs(call, call):
            yield f"{call} expired {deficit_us // 1000} ms before 15/16 of expiry_ms={call.expiry_ms}"


def list_granted_claims(analysis: GroupAnalysis) -> list[Call]:
    return [call for call in analysis.updates if call.operation == "claim" and call.reply == (GRANTED,)]


def check_claim_uniqueness(analysis: GroupAnalysis) -> Iterator[str]:
    """At most one claim of a command is granted."""
    first_claims: dict[tuple[int, int], Call] = {}
    for claim in list_granted_claims(analysis):
        first_claim = first_claims.setdefault((claim.substation, claim.key), claim)
        if first_claim is not claim:
            yield f"both {first_claim} and {claim} were granted"


def check_claim_expiry(analysis: GroupAnalysis) -> Iterator[str]:
    """No claim is granted after its command's expiry, by the agreed time or by the recorder's clock."""
    for claim in list_granted_claims(analysis):
        if command := analysis.model.commands.get((claim.substation, claim.key)):
            call = command.call
            # GridClient.sendCommand counts the lifetime from the invocation, and an update from its commit.
            start_us = call.submit_us if call.session_index < 0 else call.complete_us
            excess_us = claim.invoke_us - start_us - call.lifetime_ms * 1000
            if claim.agreed_us >= command.expiry_us:
                yield f"{claim} was granted at agreed_us={claim.agreed_us}, with expiry_us={command.expiry_us}"
            elif not analysis.model.matches_time(claim.grant_expiry_us, command.expiry_us):
                yield f"{claim} has grant_expiry_us={claim.grant_expiry_us}, expected {command.expiry_us}"
            elif call.outcome == "ok" and excess_us > CLOCK_TOLERANCE_US:
                yield f"{claim} was granted although it was submitted {excess_us // 1000} ms after {call} expired"


def create_time_bound(analysis: GroupAnalysis) -> Callable[[int], float]:
    """Returns a function from the recorder's time to a lower bound on the agreed time, from the last 64 replies."""
    replies = sorted((call.complete_us, get_lower_offset(call)) for call in analysis.calls if call.request)

    def get_time_bound(time_us: int) -> float:
        end = bisect.bisect(replies, (time_us, math.inf))
        return max((offset for _, offset in replies[max(0, end - 64) : end]), default=0) + time_us * (1 - MAX_SLEW)

    return get_time_bound


def check_grant_delivery(analysis: GroupAnalysis) -> Iterator[str]:
    """GridClient reports a grant only if the command is still valid when the answer is delivered."""
    get_time_bound = create_time_bound(analysis)
    for claim in list_granted_claims(analysis):
        excess_us = get_time_bound(claim.complete_us) - claim.grant_expiry_us
        if not claim.is_grant_withheld and excess_us > CLOCK_TOLERANCE_US:
            yield f"{claim} was reported as granted {excess_us / 1000:.0f} ms after the command's expiry"


def check_standing_claims(analysis: GroupAnalysis) -> Iterator[str]:
    """A standing claim's grant is permitted, and is used at most once, in time, and never both used and returned."""
    yield from analysis.standing_claims.violations
    get_time_bound = create_time_bound(analysis)
    granted_keys = {(claim.substation, claim.key) for claim in list_granted_claims(analysis)}
    for claim in analysis.local_grants:
        key = (claim.substation, claim.key)
        grant = analysis.standing_claims.grants.get(key)
        if key in granted_keys:
            yield f"{claim} was granted locally, and another claim of its command was granted too"
        elif grant is None or grant.is_returned or grant.log_index != claim.log_index:
            yield f"{claim} was granted locally with {grant=}"
        elif get_time_bound(claim.invoke_us) - grant.time_us > MAX_GRANT_AGE_US + CLOCK_TOLERANCE_US:
            yield f"{claim} used {grant} too late"
        granted_keys.add(key)


def check_expired_delivery(analysis: GroupAnalysis) -> Iterator[str]:
    """An expired command is never passed to onEvent."""
    get_time_bound = create_time_bound(analysis)
    for subscription in analysis.subscriptions:
        for event in subscription.events if subscription.stream == "OUTBOX" else ():
            if event.kind == "command" and not event.is_expired:
                excess_us = get_time_bound(event.receive_us) - event.deadline_us
                if excess_us > CLOCK_TOLERANCE_US:
                    yield f"{event} was delivered as live {excess_us / 1000:.0f} ms after its expiry"


def check_false_expiry(analysis: GroupAnalysis) -> Iterator[str]:
    """A command reaches onExpired only near or after its expiry, or across a cold start.

    The client's upper bound on the agreed time is as wide as a round trip, so deliveries within 30 s of a fault are exempt.
    """
    windows = [(item.start_us, item.end_us + 30_000_000) for item in analysis.faults if item.name not in PASSIVE_FAULTS]
    for subscription in analysis.subscriptions:
        for event in subscription.events if subscription.stream == "OUTBOX" else ():
            call = analysis.calls_by_id.get(event.call_id)
            if event.kind == "command" and event.is_expired and call:
                remaining_us = call.invoke_us + call.lifetime_ms * 1000 - event.receive_us
                is_exempt = any(start_us < event.receive_us and call.invoke_us < end_us for start_us, end_us in windows + analysis.cold_starts)
                if remaining_us > MAX_EARLY_EXPIRY_US and not is_exempt:
                    yield f"{event} was delivered as expired {remaining_us // 1000} ms before the expiry of {call}"


def check_reboot_expiry(analysis: GroupAnalysis) -> Iterator[str]:
    """After all hosts have rebooted, no claim of an earlier command is granted."""
    reboots = [fault for fault in analysis.faults if fault.name.startswith("power_off_cell")]
    for claim in list_granted_claims(analysis):
        command = analysis.model.commands.get((claim.substation, claim.key))
        for reboot in reboots if command and command.call.outcome == "ok" else ():
            if command.call.complete_us < reboot.start_us and reboot.end_us < claim.invoke_us:
                yield f"{claim} was granted after {reboot}, for {command.call}"


def check_selections(analysis: GroupAnalysis) -> Iterator[str]:
    """Each accepted command satisfies the select-before-operate table of docs/grid.md."""
    yield from analysis.model.selection_violations


def check_authorization(analysis: GroupAnalysis) -> Iterator[str]:
    """A console cannot write a point, and a substation cannot read another substation's state."""
    for call in analysis.calls:
        if call.outcome == "ok" and is_forbidden(call):
            yield f"{call} was accepted"


def is_forbidden(call: Call) -> bool:
    if call.client.startswith("console"):
        return call.operation == "write_point"
    return call.operation.startswith("read_") and get_client_number(call.client) != call.substation


def check_call_termination(analysis: GroupAnalysis) -> Iterator[str]:
    """Each call completes within its timeout, with a result or a documented exception.

    Only the windows of pause_recorder and the gaps of a separate process's heartbeat are not counted.
    """
    pauses: list[tuple[int, int]] = []
    for start_us, end_us in sorted((item.start_us, item.end_us) for item in analysis.faults if item.name in ("pause_recorder", "heartbeat_gap")):
        start_us = max(start_us, pauses[-1][1]) if pauses else start_us
        pauses += [(start_us, end_us)] * (start_us < end_us)
    for call in analysis.calls:
        excess_us = call.complete_us - call.invoke_us - call.timeout_ms * 1000
        if excess_us > TIMEOUT_TOLERANCE_US:
            excess_us -= sum(max(0, min(end_us, call.complete_us) - max(start_us, call.invoke_us)) for start_us, end_us in pauses)
        if call.outcome == "error":
            yield f"{call} failed with undocumented error={call.error!r}"
        elif call.session_index >= 0 and excess_us > TIMEOUT_TOLERANCE_US:
            yield f"{call} exceeded timeout_ms={call.timeout_ms}"


def may_be_revoked(analysis: GroupAnalysis, call: Call) -> bool:
    """Returns whether call overlaps the time from a revocation of its substation to the end of the next successful `client add`.

    `client add` itself revokes the earlier bundle before it announces the new one, so G4 permits a refusal while it runs.
    """
    commands = analysis.list_client_commands(f"substation-{call.substation}")
    for revocation in (item for item in commands if item.start_us < call.complete_us):
        additions = (item for item in commands if item.parameters.endswith(" add 0") and item.start_us >= revocation.start_us)
        if call.invoke_us < min((item.end_us for item in additions), default=math.inf):
            return True
    return False


def repeats_revoked_refusal(analysis: GroupAnalysis, call: Call) -> bool:
    """An idempotency key keeps its refusal, also after the substation has been added again."""
    return call.operation == "keyed_attempt" and any(
        (other.operation, other.value, other.outcome, other.error) == (call.operation, call.value, call.outcome, call.error)
        and other.log_index <= call.log_index
        and may_be_revoked(analysis, other)
        for other in analysis.calls
    )


def check_rejections(analysis: GroupAnalysis) -> Iterator[str]:
    """A permitted call within the limits is rejected only for a documented state; check_refusals judges that state."""
    for call in analysis.calls:
        if call.outcome != "rejected" or is_forbidden(call) or "used up its work budget" in call.error or find_refusal_key(call):
            continue
        reasons = ("is full", "expired before its commit")
        reasons += (" selected", "the point is tagged") * (call.operation == "keyed_attempt")
        reasons += ("used for a different command",) * (call.operation == "keyed_conflict")
        reasons += ("revoked",) * ("revoked" in call.error and (may_be_revoked(analysis, call) or repeats_revoked_refusal(analysis, call)))
        if call.operation not in {"command", *KEYED_OPERATIONS} or not any(reason in call.error for reason in reasons):
            yield f"{call} was rejected with error={call.error!r}"


def check_tags(analysis: GroupAnalysis) -> Iterator[str]:
    """A tagged point accepts no command, a stopped command is never granted, and only a waiting one is cancelled."""
    yield from analysis.model.tag_violations


def check_alarm_list(analysis: GroupAnalysis) -> Iterator[str]:
    """A list has the entries that are unacknowledged, active or shelved at its log index, or else unacknowledged and not shelved."""
    keys_by_substation: dict[int, list[StateKey]] = defaultdict(list)
    for key in analysis.model.versions:
        if key[0] == "read_alarm":
            keys_by_substation[key[1]].append(key)
    for call in analysis.calls:
        if call.operation != "read_alarm_list" or call.outcome != "ok":
            continue
        unexplained_ids = list(call.reply)
        for key in keys_by_substation[call.substation]:
            possible_ids = set()  # 0 stands for an omitted entry.
            for _, entry in analysis.list_states(key, call.log_index):
                for shelving_id in analysis.model.list_shelving_ids(entry, call) if entry else ():
                    is_unacknowledged = entry[3] < entry[0]
                    is_listed = is_unacknowledged and not shelving_id if call.key else is_unacknowledged or entry[2] or shelving_id
                    possible_ids.add(entry[1] if is_listed else 0)
                possible_ids |= set() if entry else {0}
            if listed_ids := possible_ids.intersection(unexplained_ids):
                unexplained_ids.remove(listed_ids.pop())
            elif 0 not in possible_ids:
                yield f"{call} lacks the entry of {key=}, with {possible_ids=}"
        if unexplained_ids:
            yield f"{call} has entries with {unexplained_ids=}"


def check_keyed_commands(analysis: GroupAnalysis) -> Iterator[str]:
    """All attempts with one key get the receipt of one command, at most one as the first. Another command with that key is refused."""
    receipts = {command.call.id: (command.number, command.expiry_us) for command in analysis.model.commands.values()}
    first_attempts: dict[int, Call] = {}
    for call in analysis.calls:
        logical_call = analysis.calls_by_id.get(call.value)
        if call.operation == "keyed_conflict" and call.outcome == "ok":
            yield f"{call} was accepted with the key of {logical_call}"
        elif call.operation == "keyed_attempt" and call.outcome == "ok":
            if not analysis.model.matches_reply(call, call.reply[:2], receipts.get(call.value, ())):
                yield f"{call} differs from receipt={receipts.get(call.value)}"
            elif not call.reply[2] and first_attempts.setdefault(call.value, call) is not call:
                yield f"neither {call} nor {first_attempts[call.value]} is marked as a duplicate"
        elif call.operation == "keyed_attempt" and call.outcome == "rejected":
            if logical_call.outcome == "ok" and logical_call.complete_us < call.invoke_us:
                yield f"{call} has error={call.error!r} instead of the receipt of {logical_call}"


def check_backup(analysis: GroupAnalysis) -> Iterator[str]:
    """The restored group equals its state at one position, after every update acknowledged before the last backup began."""
    backups = [fault for fault in analysis.faults if fault.name == "backup_command" and fault.parameters == "exit_code=0"]
    if not backups:
        return
    updates = (call for call in analysis.updates if call.outcome == "ok" and call.complete_us < backups[-1].start_us)
    first = max((analysis.position_ranges[call.id][0][0] // 2 for call in updates if call.id in analysis.position_ranges), default=0)
    ranges = [(first, sys.maxsize)]
    for read in (read for read in analysis.restored_reads if read.outcome == "ok"):
        versions = [*analysis.model.versions[read.operation, read.substation, read.key], (sys.maxsize, ())]
        length = {"read_alarm": 5, "read_command": 3, "read_point": 2}.get(read.operation)
        replies = [read.reply[:length]]
        if read.operation == "read_command" and read.reply:
            replies.append((read.reply[0], MAYBE_CLAIMED, read.reply[2]))
        read_ranges = [(start, end - 1) for (start, state), (end, _) in pairwise(versions) if state[:length] in replies]
        common = [(max(low, start), min(high, end)) for low, high in ranges for start, end in read_ranges if max(low, start) <= min(high, end)]
        if not common:
            yield f"restored {read} matches sequences={read_ranges[-3:]}, and the other reads and the backup's start {ranges[-3:]}"
        elif read.operation == "read_alarm" and read.reply and read.reply[5]:
            yield f"restored {read} is still shelved in the new epoch"
        ranges = common or ranges


def check_verified_time(analysis: GroupAnalysis) -> Iterator[str]:
    """The time that a call stored is at least that of every reply before its invocation, and all observers see one value."""
    replies = sorted((call.complete_us, call.agreed_us) for call in analysis.calls if call.request)
    time_bounds_us = [0, *accumulate((agreed_us for _, agreed_us in replies), max)]
    commands = {command.call.id: command for command in analysis.model.commands.values()}
    observations: dict[int, set[int]] = defaultdict(set)
    for call in (call for call in analysis.calls if call.outcome == "ok" and call.reply):
        if call.operation == "read_point":
            observations[call.reply[0]].add(call.reply[2])
        elif call.operation in ("command", "keyed_attempt"):
            observations[call.id if call.operation == "command" else call.value].add(call.reply[1])
        elif call.operation == "claim" and (command := analysis.model.commands.get((call.substation, call.key))):
            observations[command.call.id].add(call.grant_expiry_us)
    for subscription in (item for item in analysis.subscriptions if item.stream == "OUTBOX"):
        for event in (event for event in subscription.events if event.kind == "command"):
            observations[event.call_id].add(event.deadline_us)
    for call_id, times_us in observations.items():
        if call := analysis.calls_by_id.get(call_id):
            minimum_us = time_bounds_us[bisect.bisect(replies, (call.invoke_us, 0))]
            if call_id in commands:
                minimum_us = min([minimum_us + call.lifetime_ms * 1000, *(event.deadline_us or math.inf for event in analysis.find_events(call))])
            if len(times_us) > 1 or min(times_us) < minimum_us:
                yield f"{call} shows {times_us=}, expected one value of at least {minimum_us=}"


def check_operator_commands(analysis: GroupAnalysis) -> Iterator[str]:
    """An unsignalled move does not fail within 120 s. No other operator's command fails while no fault is active."""
    for item in analysis.faults:
        if item.name == "move_command":
            parameters = item.parse_parameters()
            has_failed = parameters["exit_code"] != "0" and parameters["is_signalled"] == "False"
            if has_failed and parameters["group"] == str(analysis.group) and int(parameters["first_attempt_us"]) < MOVE_TIMEOUT_US:
                yield f"{item} failed before its timeout"
        elif analysis.group == 0 and has_command_failed(item):
            # A host fault is active until the next recovery.
            windows = [(other.start_us, other.end_us) for other in analysis.faults if other.name not in PASSIVE_FAULTS]
            is_disturbed = any(start_us < item.end_us and item.start_us < end_us for start_us, end_us in windows + analysis.cold_starts)
            is_move = item.name == "command_failure" and "'move'" in item.parameters
            if not is_disturbed or (is_move and item.end_us - item.start_us < MOVE_TIMEOUT_US):
                yield f"{item} failed with {is_disturbed=}"


def has_command_failed(item: Fault) -> bool:
    if item.name in ("back_up_groups", "add_group", "rotate_client_key"):
        return item.parse_parameters().get("exit_code", "0") != "0"
    return item.name == "command_failure" or (item.name == "client_command" and not item.parameters.endswith(" 0"))


Check = Callable[[GroupAnalysis], Iterator[str]]
CHECKS: dict[str, Check] = {
    check.__name__.removeprefix("check_"): check
    for check in (
        check_durability,
        check_final_state,
        check_duplicates,
        check_integrity,
        check_failed_messages,
        check_replies,
        check_refusals,
        check_request_order,
        check_agreed_time,
        check_views,
        check_subscription_start,
        check_stream_retention,
        check_revocation,
        check_early_expiry,
        check_grant_delivery,
        check_false_expiry,
        check_reboot_expiry,
        check_session_order,
        check_real_time_order,
        check_stream_agreement,
        check_stream_monotonicity,
        check_stream_continuity,
        check_subscriber_progress,
        check_event_delivery,
        check_message_expiry,
        check_claim_uniqueness,
        check_claim_expiry,
        check_standing_claims,
        check_expired_delivery,
        check_selections,
        check_authorization,
        check_call_termination,
        check_rejections,
        check_stalls,
        check_tags,
        check_alarm_list,
        check_number_bases,
        check_keyed_commands,
        check_backup,
        check_verified_time,
        check_operator_commands,
    )
}
# These checks are valid only if each event of the group stream reached at least one subscriber.
COMPLETE_STREAM_CHECKS = frozenset(
    {
        "durability",
        "final_state",
        "replies",
        "refusals",
        "views",
        "session_order",
        "real_time_order",
        "event_delivery",
        "claim_expiry",
        "standing_claims",
        "selections",
        "tags",
        "alarm_list",
        "number_bases",
        "keyed_commands",
        "backup",
        "verified_time",
    }
)
