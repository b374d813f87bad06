"""Proves that each check can fail, by injecting one anomaly at a time into one group of a real history.

The exit code is 0 if each check has a mutation, and each mutation adds a violation of its own check.
"""

import argparse
import gc
import pickle
from collections.abc import Callable, Iterable
from dataclasses import replace
from itertools import pairwise
from pathlib import Path
from typing import TypeVar

from .analysis import GroupAnalysis
from .checks import CHECKS, is_forbidden
from .history import ALREADY_CLAIMED, BASE_STEP, COMPLETED, CONTROL_KINDS, EXPIRED, GRANTED, Call, Event, Fault, GroupHistory, History
from .history import Subscription, read_history
from .latency import LatencyReport

Item = TypeVar("Item")
Mutation = Callable[[GroupAnalysis], None]
MUTATIONS: list[tuple[str, Mutation]] = []


def register_mutation(check_name: str) -> Callable[[Mutation], Mutation]:
    def add_mutation(mutation: Mutation) -> Mutation:
        MUTATIONS.append((check_name, mutation))
        return mutation

    return add_mutation


def choose_middle(items: Iterable[Item]) -> Item:
    """Raises IndexError if items is empty."""
    candidates = list(items)
    return candidates[len(candidates) // 2]


def list_calls(analysis: GroupAnalysis, operation: str, outcome: str = "ok") -> list[Call]:
    return [call for call in analysis.calls if call.operation == operation and call.outcome == outcome]


def find_subscription(analysis: GroupAnalysis, stream: str, subscriber: str, client: str = "") -> Subscription:
    """Returns the matching subscription with the most events."""
    matches = (item for item in analysis.subscriptions if (item.stream, item.subscriber) == (stream, subscriber))
    return max((item for item in matches if item.client.startswith(client)), key=lambda item: len(item.events))


def list_copies(analysis: GroupAnalysis, event: Event) -> list[Event]:
    """Returns each subscription's copy of an event of the group stream."""
    copies = (copy for item in analysis.subscriptions if item.stream == "GROUP" for copy in item.events)
    return [copy for copy in copies if (copy.sequence, copy.kind) == (event.sequence, event.kind)]


def set_copy_count(subscriptions: Iterable[Subscription], sequence: int, copy_count: int) -> None:
    """Removes or repeats an event and renumbers its successors, so the subscribers still agree."""
    for subscription in subscriptions:
        subscription.cursor += (subscription.cursor > sequence) * (copy_count - 1)
        events = []
        for event in subscription.events:
            if event.sequence == sequence and event.kind not in CONTROL_KINDS:
                events += [replace(event, sequence=sequence + index) for index in range(copy_count)]
                continue
            event.sequence += (event.sequence > sequence) * (copy_count - 1)
            event.number += (event.kind == "gap" and event.number > sequence) * (copy_count - 1)
            events.append(event)
        subscription.events = events


def set_stream_copy_count(analysis: GroupAnalysis, stream: str, call: Call, copy_count: int) -> None:
    event = choose_middle(event for event in analysis.list_events(stream) if event.call_id == call.id)
    set_copy_count((item for item in analysis.subscriptions if item.stream == stream), event.sequence, copy_count)


def set_previous_version(analysis: GroupAnalysis, read: Call) -> None:
    states = [state for _, state in analysis.model.versions[read.operation, read.substation, read.key]]
    index = [analysis.model.matches_reply(read, read.reply, state) for state in states].index(True)
    read.reply = states[index - 1]


def list_reads_with_writes(analysis: GroupAnalysis) -> list[tuple[Call, Call]]:
    reads = (read for read in list_calls(analysis, "read_point") if read.invoke_us < analysis.read_back_start_us)
    return [(read, analysis.calls_by_id[read.reply[0]]) for read in reads if read.reply]


@register_mutation("durability")
def lose_acknowledged_write(analysis: GroupAnalysis) -> None:
    set_stream_copy_count(analysis, "GROUP", choose_middle(list_calls(analysis, "write_point")), 0)


@register_mutation("final_state")
def roll_back_final_point(analysis: GroupAnalysis) -> None:
    set_previous_version(analysis, [read for read in list_calls(analysis, "read_point") if read.reply][-1])


@register_mutation("final_state")
def lose_history_entry(analysis: GroupAnalysis) -> None:
    read = choose_middle(read for read in list_calls(analysis, "read_history") if read.reply)
    read.reply = read.reply[:-1]


@register_mutation("duplicates")
def apply_multicast_twice(analysis: GroupAnalysis) -> None:
    set_stream_copy_count(analysis, "GROUP", choose_middle(list_calls(analysis, "multicast")), 2)


@register_mutation("integrity")
def corrupt_payload(analysis: GroupAnalysis) -> None:
    for copy in list_copies(analysis, choose_middle(event for event in analysis.messages if event.kind != "hostile")):
        copy.digest ^= 1


@register_mutation("failed_messages")
def apply_expired_write(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "write_point"))
    call.outcome, call.reply = "expired", ()


@register_mutation("failed_messages")
def apply_rejected_command(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "command"))
    call.outcome, call.reply = "rejected", ()


@register_mutation("replies")
def skip_point_version(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "write_point"))
    call.reply = (call.reply[0] + 1, call.reply[1])


@register_mutation("replies")
def corrupt_record_data(analysis: GroupAnalysis) -> None:
    call = choose_middle(read for read in list_calls(analysis, "read_record") if read.reply)
    call.reply = (*call.reply[:2], call.reply[2] ^ 1)


@register_mutation("session_order")
def swap_pipelined_writes(analysis: GroupAnalysis) -> None:
    writes = sorted(list_calls(analysis, "write_point"), key=lambda call: (call.session, call.session_index))
    first, second = choose_middle(
        pair
        for pair in pairwise(writes)
        if pair[0].session == pair[1].session and pair[1].invoke_us < pair[0].complete_us
    )
    first.session_index, second.session_index = second.session_index, first.session_index


@register_mutation("real_time_order")
def return_stale_read(analysis: GroupAnalysis) -> None:
    read, write = choose_middle(pair for pair in list_reads_with_writes(analysis) if pair[1].complete_us < pair[0].invoke_us)
    set_previous_version(analysis, read)
    read.log_index = analysis.find_events(write)[0].log_index


@register_mutation("real_time_order")
def return_future_read(analysis: GroupAnalysis) -> None:
    read, write = choose_middle(list_reads_with_writes(analysis))
    read.invoke_us, read.complete_us = write.invoke_us - 2, write.invoke_us - 1


@register_mutation("stream_agreement")
def swap_events_of_one_subscriber(analysis: GroupAnalysis) -> None:
    events = find_subscription(analysis, "GROUP", "resuming").events
    first, second = events[-2:]
    events[-2:] = replace(second, sequence=first.sequence), replace(first, sequence=second.sequence)


@register_mutation("stream_agreement")
def alter_view_of_one_subscriber(analysis: GroupAnalysis) -> None:
    choose_middle(event for event in analysis.list_events("GROUP") if event.kind == "view").digest ^= 1


@register_mutation("stream_monotonicity")
def repeat_view_number(analysis: GroupAnalysis) -> None:
    previous, view = choose_middle(pairwise(event for event in analysis.list_events("GROUP") if event.kind == "view"))
    for copy in list_copies(analysis, view):
        copy.number = previous.number


@register_mutation("stream_continuity")
def skip_event_of_one_subscriber(analysis: GroupAnalysis) -> None:
    del find_subscription(analysis, "GROUP", "resuming").events[-2]


@register_mutation("stream_continuity")
def resume_after_cursor(analysis: GroupAnalysis) -> None:
    events = find_subscription(analysis, "GROUP", "reconnecting").events
    events[:2] = [replace(events[0], sequence=events[2].sequence)]


@register_mutation("subscriber_progress")
def stall_subscriber(analysis: GroupAnalysis) -> None:
    del find_subscription(analysis, "GROUP", "continuous").events[-100:]


@register_mutation("event_delivery")
def lose_alarm(analysis: GroupAnalysis) -> None:
    set_stream_copy_count(analysis, "ROLE", choose_middle(list_calls(analysis, "alarm")), 0)


@register_mutation("event_delivery")
def lose_command(analysis: GroupAnalysis) -> None:
    subscription = find_subscription(analysis, "OUTBOX", "outbox", "substation")
    set_copy_count([subscription], choose_middle(subscription.events).sequence, 0)


@register_mutation("event_delivery")
def deliver_result_twice(analysis: GroupAnalysis) -> None:
    subscription = find_subscription(analysis, "OUTBOX", "outbox", "console")
    set_copy_count([subscription], choose_middle(subscription.events).sequence, 2)


@register_mutation("message_expiry")
def apply_write_after_expiry(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "write_point"))
    call.submit_us -= (call.expiry_ms + 2000) * 1000


@register_mutation("claim_uniqueness")
def grant_second_claim(analysis: GroupAnalysis) -> None:
    granted_keys = {(claim.substation, claim.key) for claim in list_calls(analysis, "claim")}
    refused_claims = (claim for claim in list_calls(analysis, "claim", "refused") if claim.reply == (ALREADY_CLAIMED,))
    choose_middle(claim for claim in refused_claims if (claim.substation, claim.key) in granted_keys).reply = (GRANTED,)


@register_mutation("standing_claims")
def use_standing_grant_twice(analysis: GroupAnalysis) -> None:
    analysis.local_grants.append(choose_middle(analysis.local_grants))


@register_mutation("standing_claims")
def use_standing_grant_late(analysis: GroupAnalysis) -> None:
    choose_middle(analysis.local_grants).invoke_us += 5_000_000


@register_mutation("standing_claims")
def return_used_grant(analysis: GroupAnalysis) -> None:
    claim = choose_middle(analysis.local_grants)
    claim.key = choose_middle(number for (_, number), grant in analysis.standing_claims.grants.items() if grant.is_returned)


@register_mutation("claim_expiry")
def grant_expired_claim(analysis: GroupAnalysis) -> None:
    choose_middle(claim for claim in list_calls(analysis, "claim", "refused") if claim.reply == (EXPIRED,)).reply = (GRANTED,)


@register_mutation("expired_delivery")
def deliver_expired_command(analysis: GroupAnalysis) -> None:
    events = find_subscription(analysis, "OUTBOX", "outbox", "substation").events
    event = choose_middle(event for event in events if event.call_id > 0 and not event.is_expired)
    event.receive_us += (analysis.calls_by_id[event.call_id].lifetime_ms + 20_000) * 1000


@register_mutation("selections")
def operate_without_selection(analysis: GroupAnalysis) -> None:
    calls = list_calls(analysis, "command")
    choose_middle(call for call in calls if call.action == "DIRECT_OPERATE" and call.request).action = "OPERATE"


@register_mutation("authorization")
def answer_forbidden_read(analysis: GroupAnalysis) -> None:
    choose_middle(filter(is_forbidden, list_calls(analysis, "read_point", "rejected"))).outcome = "ok"


@register_mutation("call_termination")
def leave_call_pending(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "read_point"))
    call.outcome, call.reply, call.complete_us = "pending", (), call.invoke_us + 60_000_000


@register_mutation("rejections")
def reject_valid_read(analysis: GroupAnalysis) -> None:
    choose_middle(list_calls(analysis, "read_point")).outcome = "rejected"


@register_mutation("replies")
def return_previous_version(analysis: GroupAnalysis) -> None:
    pairs = list_reads_with_writes(analysis)
    set_previous_version(analysis, choose_middle(read for read, write in pairs if 0 < write.log_index < read.log_index))


@register_mutation("refusals")
def refuse_claim_as_completed(analysis: GroupAnalysis) -> None:
    claims = list_calls(analysis, "claim", "refused")
    choose_middle(claim for claim in claims if claim.reply == (EXPIRED,)).reply = (COMPLETED,)


@register_mutation("refusals")
def reject_command_without_selection(analysis: GroupAnalysis) -> None:
    calls = list_calls(analysis, "command", "rejected")
    choose_middle(call for call in calls if "is not selected" in call.error).error = "point=1 is selected by console-9"


@register_mutation("request_order")
def repeat_request_position(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "write_point"))
    for other in analysis.calls:
        if other.session == call.session and other.request:
            other.request = call.request


@register_mutation("agreed_time")
def step_agreed_time(analysis: GroupAnalysis) -> None:
    log_index = choose_middle(call for call in list_calls(analysis, "write_point") if not analysis.may_span_epochs(call, call)).log_index
    for call in analysis.calls:
        call.agreed_us += 30_000_000 * (call.log_index >= log_index)


@register_mutation("views")
def readmit_departed_key(analysis: GroupAnalysis) -> None:
    views = [event for event in analysis.list_events("GROUP") if event.kind == "view"]
    views[-1].keys = views[0].keys


@register_mutation("views")
def add_departed_keys(analysis: GroupAnalysis) -> None:
    views = [event for event in analysis.list_events("GROUP") if event.kind == "view"]
    views[-1].keys = [*(views[-2].keys or ()), *views[0].keys]


@register_mutation("views")
def readmit_rebuilt_key_at_arrival(analysis: GroupAnalysis) -> None:
    """Adds a move whose arrival view has a key that a rebuild removed."""
    views = [event for event in analysis.list_events("GROUP") if event.kind == "view"]
    removed_keys = [set(old.keys) - set(new.keys) for old, new in pairwise(views[:-1]) if set(old.keys) & set(new.keys)]
    views[-1].keys = [1, 2, 3, *choose_middle(keys for keys in removed_keys if keys)]
    parameters = f"group={analysis.group} source_shard=8 shard=9 exit_code=0 is_signalled=False first_attempt_us=1"
    analysis.faults.append(Fault("move_command", parameters, views[-1].receive_us - 1, views[-1].receive_us))


@register_mutation("subscription_start")
def start_before_now(analysis: GroupAnalysis) -> None:
    find_subscription(analysis, "GROUP", "sampling").events[0].sequence = 1


@register_mutation("stream_retention")
def drop_recent_event(analysis: GroupAnalysis) -> None:
    event = choose_middle(find_subscription(analysis, "ROLE", "resuming").events)
    event.kind, event.number = "gap", event.sequence + 1


@register_mutation("revocation")
def serve_revoked_bundle(analysis: GroupAnalysis) -> None:
    call = choose_middle(list_calls(analysis, "write_point"))
    analysis.faults.append(Fault("client_command", f"{call.client} revoke 0", call.invoke_us - 2, call.invoke_us - 1))


@register_mutation("revocation")
def refuse_valid_bundle(analysis: GroupAnalysis) -> None:
    choose_middle(call for call in list_calls(analysis, "read_point") if call.client.startswith("console")).outcome = "revoked"


@register_mutation("early_expiry")
def expire_message_early(analysis: GroupAnalysis) -> None:
    calls = list_calls(analysis, "write_point", "expired")
    choose_middle(call for call in calls if not analysis.may_span_epochs(call, call)).expiry_ms += 60_000


@register_mutation("grant_delivery")
def deliver_grant_late(analysis: GroupAnalysis) -> None:
    choose_middle(claim for claim in list_calls(analysis, "claim") if not claim.is_grant_withheld).complete_us += 90_000_000


@register_mutation("reboot_expiry")
def grant_claim_after_reboot(analysis: GroupAnalysis) -> None:
    pairs = ((claim, analysis.model.commands[claim.substation, claim.key].call) for claim in list_calls(analysis, "claim"))
    claim, _ = choose_middle(pair for pair in pairs if pair[1].outcome == "ok" and pair[1].complete_us + 2 < pair[0].invoke_us)
    analysis.faults.append(Fault("power_off_cell", "", claim.invoke_us - 2, claim.invoke_us - 1))


@register_mutation("stalls")
def stall_session(analysis: GroupAnalysis) -> None:
    calls = [call for call in analysis.calls if call.client == "console-0"]
    for call in calls:
        call.complete_us, call.request = call.complete_us + 15_000_000, ()
    analysis.faults.clear()


@register_mutation("tags")
def accept_command_of_tagged_point(analysis: GroupAnalysis) -> None:
    tag = choose_middle(list_calls(analysis, "set_tag"))
    for call in list_calls(analysis, "clear_tag"):
        if call.substation == tag.substation:
            call.value = -1


@register_mutation("tags")
def grant_cancelled_command(analysis: GroupAnalysis) -> None:
    for copy in list_copies(analysis, choose_middle(event for event in analysis.messages if event.kind == "stop_result")):
        copy.kind = "claim"


@register_mutation("replies")
def omit_claimed_command_from_tag(analysis: GroupAnalysis) -> None:
    call = choose_middle(call for call in list_calls(analysis, "set_tag") if call.reply[2])
    call.reply = (*call.reply[:2], call.reply[2] - 1, *call.reply[4:])


@register_mutation("replies")
def reboot_before_each_tag(analysis: GroupAnalysis) -> None:
    """The receipts then omit the unclaimed commands of an earlier epoch."""
    analysis.faults.extend(Fault("power_off_cell", "", call.invoke_us - 2, call.invoke_us - 1) for call in list_calls(analysis, "set_tag"))


@register_mutation("replies")
def hide_later_occurrence(analysis: GroupAnalysis) -> None:
    call = choose_middle(read for read in list_calls(analysis, "read_alarm") if read.reply and read.reply[3] < read.reply[0])
    call.reply = (*call.reply[:3], call.reply[0] + 1, *call.reply[4:])


@register_mutation("number_bases")
def alter_base_of_cleared_tag(analysis: GroupAnalysis) -> None:
    tag_ids = {call.id for call in list_calls(analysis, "set_tag")}
    choose_middle(call for call in list_calls(analysis, "clear_tag") if call.reply[1] in tag_ids).bases[0] += BASE_STEP


@register_mutation("number_bases")
def raise_bases_without_cold_start(analysis: GroupAnalysis) -> None:
    analysis.faults.clear()
    for call in (call for call in analysis.calls if call.bases):
        call.bases = {index: base + BASE_STEP * (call.reply[index] > 0) for index, base in call.bases.items()}


@register_mutation("alarm_list")
def omit_alarm_entry(analysis: GroupAnalysis) -> None:
    for call in list_calls(analysis, "read_alarm_list"):
        call.reply = call.reply[1:]


@register_mutation("keyed_commands")
def apply_keyed_command_twice(analysis: GroupAnalysis) -> None:
    call = choose_middle(call for call in list_calls(analysis, "keyed_attempt") if call.reply[2])
    call.reply = (call.reply[0] + 1, call.reply[1], 0)


@register_mutation("backup")
def restore_older_state(analysis: GroupAnalysis) -> None:
    """Adds a backup that began at the read-back, and a restored read that lacks an acknowledged write."""
    read = replace([read for read in list_calls(analysis, "read_point") if read.reply][-1])
    set_previous_version(analysis, read)
    analysis.restored_reads.append(read)
    analysis.faults.append(Fault("backup_command", "exit_code=0", read.invoke_us, read.complete_us))


def add_rotations(analysis: GroupAnalysis, client: str) -> None:
    analysis.faults.extend(Fault("rotation_command", f"{client} rotate 0", time_us, time_us + 1) for time_us in (1, 3))


@register_mutation("revocation")
def refuse_current_key_after_second_rotation(analysis: GroupAnalysis) -> None:
    call = choose_middle(call for call in list_calls(analysis, "read_point") if call.client.startswith("console"))
    call.outcome = "revoked"
    add_rotations(analysis, call.client)
    for other in analysis.calls:  # Later successes of the session would be a violation by themselves.
        other.outcome = "revoked" if other.session == call.session and other.session_index > call.session_index else other.outcome


@register_mutation("revocation")
def serve_old_key_after_subscription(analysis: GroupAnalysis) -> None:
    call = choose_middle(call for call in list_calls(analysis, "read_point") if call.client.startswith("console"))
    start = Event(0, 1, call.invoke_us - 1, "start")
    analysis.subscriptions.append(Subscription(0, "outbox", call.group, call.client, "OUTBOX", 0, call.generation + 1, call.invoke_us - 2, [start]))


@register_mutation("stream_continuity")
def deny_subscription_of_newest_key(analysis: GroupAnalysis) -> None:
    subscription = find_subscription(analysis, "GROUP", "resuming")
    subscription.events[-1].kind, subscription.events[-1].error = "failure", "SubscriptionDeniedException"
    add_rotations(analysis, subscription.client)


@register_mutation("rejections")
def reject_command_to_rotated_substation(analysis: GroupAnalysis) -> None:
    call = list_calls(analysis, "command")[0]
    call.outcome, call.error = "rejected", "the substation is revoked"
    add_rotations(analysis, f"substation-{call.substation}")


@register_mutation("rejections")
def reject_command_after_client_add(analysis: GroupAnalysis) -> None:
    commands = (call for call in list_calls(analysis, "command") if not analysis.list_client_commands(f"substation-{call.substation}"))
    call = choose_middle(commands)
    call.outcome, call.error = "rejected", "the substation is revoked"
    analysis.faults.append(Fault("client_command", f"substation-{call.substation} add 0", call.invoke_us - 2, call.invoke_us - 1))


@register_mutation("call_termination")
def block_load_generator(analysis: GroupAnalysis) -> None:
    """One call blocks for 300 s, and delays all later ones."""
    blocked = choose_middle(list_calls(analysis, "read_point"))
    blocked.complete_us += 300_000_000
    analysis.read_back_start_us += 300_000_000
    for call in (call for call in analysis.calls if call.invoke_us > blocked.invoke_us):
        call.invoke_us, call.complete_us = call.invoke_us + 300_000_000, call.complete_us + 300_000_000


@register_mutation("verified_time")
def zero_stored_time(analysis: GroupAnalysis) -> None:
    _, write = choose_middle(list_reads_with_writes(analysis))
    for read in (read for read in list_calls(analysis, "read_point") if read.reply[:1] == (write.id,)):
        read.reply = (*read.reply[:2], 0)


@register_mutation("verified_time")
def alter_grant_expiry(analysis: GroupAnalysis) -> None:
    choose_middle(list_calls(analysis, "claim")).grant_expiry_us -= 1


@register_mutation("operator_commands")
def fail_move_early(analysis: GroupAnalysis) -> None:
    parameters = f"group={analysis.group} source_shard=0 shard=0 exit_code=2 is_signalled=False first_attempt_us=1"
    analysis.faults.append(Fault("move_command", parameters, 0, 1))


@register_mutation("false_expiry")
def expire_live_command(analysis: GroupAnalysis) -> None:
    analysis.faults.clear()
    for subscription in (item for item in analysis.subscriptions if item.stream == "OUTBOX"):
        for event in (event for event in subscription.events if event.kind == "command"):
            event.is_expired = True
            if call := analysis.calls_by_id.get(event.call_id):
                call.lifetime_ms = 600_000


def is_outage_reported(history: History, group: GroupHistory) -> bool:
    """Delays the answers of the last 30 s of group's load, and returns whether the summary shows that."""
    report = LatencyReport(history)
    original = report.summarize_window(report.load_window)
    end_us = history.phase_starts_us["drain"]
    delay_ms = original.longest_gap_ms + 1000
    for call in group.calls:
        call.complete_us += (call.complete_us > end_us - 30_000_000) * delay_ms * 1000
    mutated = LatencyReport(history).summarize_window(report.load_window)
    return mutated.late_count > original.late_count and mutated.longest_gap_ms >= delay_ms


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_file", type=Path, help="a history with at least 2 view changes in each group")
    parser.add_argument("--faults", type=Path)
    arguments = parser.parse_args()
    gc.disable()
    history = read_history(arguments.history_file, arguments.faults)
    group = min(history.groups.values(), key=lambda group: len(group.calls))
    read_back_start_us = history.phase_starts_us["read_back"]
    original = GroupAnalysis(group, read_back_start_us, history.faults)
    original_counts = {name: len(list(check(original))) for name, check in CHECKS.items()}
    snapshot = pickle.dumps(group)
    results = []
    for check_name, mutation in MUTATIONS:
        copy, faults = pickle.loads(snapshot), list(history.faults)
        try:
            mutation(GroupAnalysis(copy, read_back_start_us, faults))
        except IndexError:
            print(f"{mutation.__name__}: the history has no call or event to mutate")
        violation_count = len(list(CHECKS[check_name](GroupAnalysis(copy, read_back_start_us, faults))))
        results.append(violation_count > original_counts[check_name])
        print(f"{mutation.__name__:34}{check_name:22}violations {original_counts[check_name]} -> {violation_count}")
        del copy
        gc.collect()
    results.append(is_outage_reported(replace(history, groups={group.group: group}), group))
    print(f"{'delay_answers':34}{'latency summary':22}reported={results[-1]}")
    untested_checks = sorted(CHECKS.keys() - {check_name for check_name, _ in MUTATIONS})
    print(f"{sum(results)} of {len(results)} mutations detected; checks without a mutation: {untested_checks}")
    return 0 if all(results) and not untested_checks else 1
