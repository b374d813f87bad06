"""Finds a session or subscription that waits for seconds while no fault is active and its group serves others."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from .analysis import GroupAnalysis

BUCKET_US = 250_000
# These faults do not disturb the links or processes for their whole window.
PASSIVE_FAULTS = frozenset({"recovery", "roll_out_image", "client_command", "revoke_client", "order_rebuild", "step_clocks"})
PASSIVE_FAULTS |= {"move_group", "move_command", "back_up_groups", "backup_command", "add_group", "command_failure", "rotation_command"}
PASSIVE_FAULTS |= {"rotate_client_key", "rotate_wormhole_key", "rotate_control_key", "add_authority_key", "released_rules"}
# A client replaces a silent link after 26 s.
MAX_STALL_US = 30_000_000


def list_serving_times(analysis: GroupAnalysis) -> list[int]:
    """Returns the start of each bucket without an active fault in which a call was answered within 1 s."""
    buckets = {call.complete_us // BUCKET_US for call in analysis.calls if call.request and call.complete_us - call.invoke_us < 1_000_000}
    for fault in analysis.faults:
        if fault.name not in PASSIVE_FAULTS:
            buckets -= set(range(fault.start_us // BUCKET_US, fault.end_us // BUCKET_US + 1))
    return sorted(bucket * BUCKET_US for bucket in buckets)


def list_stalls(analysis: GroupAnalysis) -> list[tuple[int, str]]:
    """Returns, longest first, each waiter's longest wait. A wait counts only the buckets of list_serving_times."""
    serving_times_us = list_serving_times(analysis)
    stalls: dict[str, tuple[int, str]] = {}
    for name, start_us, end_us in (*iterate_session_waits(analysis), *iterate_subscription_waits(analysis)):
        duration_us = (bisect.bisect(serving_times_us, end_us) - bisect.bisect(serving_times_us, start_us)) * BUCKET_US
        if duration_us > stalls.get(name, (0, ""))[0]:
            stalls[name] = (duration_us, f"{name} waited {duration_us / 1e6:.1f} s in t={start_us / 1e6:.1f}..{end_us / 1e6:.1f}")
    return sorted(stalls.values(), reverse=True)


def iterate_session_waits(analysis: GroupAnalysis) -> Iterator[tuple[str, int, int]]:
    """A wait runs from a call until the session's next answer, through successive calls that fail without one."""
    sessions = defaultdict(list)
    for call in analysis.calls:
        if call.session_index >= 0 and call.complete_us < analysis.revocation_windows[call.client, call.generation][0]:
            sessions[f"{call.client} session={call.session}"].append(call)
    for name, calls in sessions.items():
        start_us = end_us = answer_us = 0
        for call in sorted(calls, key=lambda call: call.complete_us):
            if call.invoke_us > end_us or answer_us == end_us:
                start_us = max(call.invoke_us, answer_us)
            end_us = call.complete_us
            if end_us - start_us > 1_000_000:
                yield name, start_us, end_us
            if call.request or call.outcome == "unknown":
                answer_us = end_us


def iterate_subscription_waits(analysis: GroupAnalysis) -> Iterator[tuple[str, int, int]]:
    """A wait runs from the acknowledgement of an event's update, or the listener's last call, until its delivery."""
    for subscription in analysis.subscriptions:
        previous_us = subscription.invoke_us
        for event in subscription.events:
            call = analysis.calls_by_id.get(event.call_id)
            start_us = max(previous_us, call.complete_us if call else 0)
            if (call or event.kind == "start") and event.receive_us - start_us > 1_000_000:
                yield f"{subscription.client} {subscription.stream} subscription={subscription.id}", start_us, event.receive_us
            previous_us = event.receive_us


def check_stalls(analysis: GroupAnalysis) -> Iterator[str]:
    """No session or subscription waits for more than MAX_STALL_US of the time in which its group serves others."""
    return (description for duration_us, description in list_stalls(analysis) if duration_us > MAX_STALL_US)
