"""Checks the records of BranchRecorder. Each stream's events form a tree, whose path to the last event is the final branch."""

import json
import re
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

NOT_APPLIED_OUTCOMES = {"RejectedException", "ExpiredException", "HistoryChangedException", "Unsent", "OverloadedException", "RevokedException"}
UNKNOWN_OUTCOMES = {"RequestTimeoutException", "OutcomeUnknownException"}
WITHDRAWALS = ("truncate_shards", "force_start", "roll_back_hosts", "restore_groups", "truncate_source_shard")
# A slow listener sleeps for up to 20 s in a call.
LISTENER_DELAY_US = 25_000_000
MAX_TIMER_DELAY_US = 2_000_000


def read_records(directory):
    rows = [line.split("\t") for path in sorted(directory.glob("branches-*.tsv")) for line in path.read_text().splitlines()]
    return [row for row in rows if row[0].isdigit()], [json.loads(line) for line in (directory / "faults.jsonl").read_text().splitlines()]


def list_fallback_times(group, output):
    """After two fallbacks of group's own shard, the runbook gives up all that follows the checkpoint, from the printed agreed time."""
    checkpoint_indexes = set()
    for groups, step in re.findall(r"(?:group=|\(groups=\[)([\d, ]*\d)(?:\]\))? ((?:tries an older|gives up) [^\\'\"]*)", output):
        if group in groups.split(", "):
            checkpoint_indexes.update(re.findall(r"checkpointIndex=(\d+)", step))
            if len(checkpoint_indexes) >= 2 and (match := re.search(r" since (\S+Z)", step)):
                yield datetime.fromisoformat(match[1]).timestamp() * 1e6 - 1


def check_group(group, rows, faults, notes):
    periods = [fault for fault in faults if fault["name"] == "withdrawn_period"]
    periods = [item for item in periods if not item["parameters"] or group in item["parameters"].removeprefix("groups=").split(",")]
    losses = [(fault["start_s"] * 1e6, fault["end_s"] * 1e6) for fault in periods]
    fallbacks = [(since_us, fault["end_s"] * 1e6) for fault in faults for since_us in list_fallback_times(group, fault["parameters"])]
    withdrawals = [(fault["start_s"] * 1e6, fault["end_s"] * 1e6) for fault in faults if fault["name"] in WITHDRAWALS]
    withdrawals = [(start_us, end_us) for start_us, end_us in withdrawals if any(start_us < loss[1] <= end_us for loss in losses)]
    fallbacks = [(since_us, end_us) for since_us, end_us in fallbacks if any(end_us == item[1] for item in withdrawals)]
    rows = [row for row in rows if row[2:3] == [group]]
    calls = {row[3]: row for row in rows if row[1] == "invoke"}
    results = {row[3]: row for row in rows if row[1] == "result"}
    followers = defaultdict(list)
    for row in rows:
        if row[1] == "listener":
            followers[row[3], row[4]].append(row)
    parents, final_branches, last_events, outbox_events = defaultdict(dict), {}, {}, set()
    for (stream, name), follower_rows in followers.items():
        previous, expected_sequence, segment, last_change_us = None, None, [], 0
        for row in follower_rows:
            time_us, kind, sequence = int(row[0]), row[5], int(row[6])
            if kind in ("event", "resume") and sequence != expected_sequence:
                yield "continuity", f"{row} {expected_sequence=}"
            if kind == "event":
                event = (sequence, *row[7:])
                if stream == "OUTBOX":
                    outbox_events.add((row[9], row[7], row[8]))
                elif (previous or sequence == 1) and parents[stream].setdefault(event, previous) != previous:
                    yield "mixed_branches", f"{row} follows {previous}, and elsewhere {parents[stream][event]}"
                previous, expected_sequence = event, sequence + 1
                segment.append(event)
            elif kind != "resume":
                notes[f"{kind} {stream} {row[7][:75] if kind == 'failure' else ''}"] += 1
                if kind in ("history_change", "failure"):
                    is_withdrawn = any(start_us < time_us and last_change_us - LISTENER_DELAY_US < end_us for start_us, end_us in withdrawals)
                    is_withdrawn = is_withdrawn and any(start_us < time_us for start_us, _ in losses)
                    is_explained = is_withdrawn and (kind != "failure" or "InvalidCursor" in row[7])
                    if not is_explained:
                        yield "false_history_change", str(row)
                    if kind == "failure" and previous and stream != "OUTBOX":
                        last_events[stream, f"refused {row}"] = previous
                if kind == "gap" and stream != "OUTBOX":
                    yield "gap", str(row)
                previous, expected_sequence, segment = None, sequence, []
                last_change_us = last_change_us if kind == "gap" else time_us
        if name.startswith("final") and len(segment) >= len(final_branches.get(stream, ())):
            final_branches[stream] = segment
        if stream != "OUTBOX":
            last_events[stream, name] = previous
    final_sets = {stream: set(branch) for stream, branch in final_branches.items()}
    if not final_branches.get("GROUP"):
        yield "availability", "no final read of the group stream"
        return
    for (stream, name), event in last_events.items():
        if name.startswith("refused"):
            notes["refused cursor whose event is in the final branch"] += event in final_sets[stream]
            continue
        last_sequence = max((item[0] for item in final_branches[stream] if not item[3].startswith(("view", "fire"))), default=0)
        if not event or event[0] < last_sequence or (event[0] <= len(final_branches[stream]) and event not in final_sets[stream]):
            yield "subscriber_progress", f"{stream} {name} ends at {event}, {last_sequence=}"
    events_by_id = defaultdict(list)
    children = defaultdict(list)
    for event, parent in parents["GROUP"].items():
        children[parent].append(event)
        if event[3].split()[0] in calls:
            events_by_id[event[3].split()[0]].append(event)
        elif not event[3].startswith("view"):
            yield "integrity", str(event)
    entry_order, exit_order, stack = {}, {}, [(None, False)]
    while stack:
        event, is_exit = stack.pop()
        (exit_order if is_exit else entry_order)[event] = len(entry_order)
        stack += [] if is_exit else [(event, True), *((child, False) for child in children[event])]
    notes["branches"] += sum(event not in children or not children[event] for event in parents["GROUP"])

    def is_ancestor(earlier_id, event):
        return event not in entry_order or any(entry_order.get(item, sys.maxsize) <= entry_order[event] < exit_order.get(item, 0) for item in events_by_id[earlier_id])

    previous_results = {}
    for call_id, call in calls.items():
        result, events = results.get(call_id), events_by_id[call_id]
        outcome = result[4] if result else "pending"
        notes[f"outcome {outcome} {result[5][:60] if outcome == 'RejectedException' else ''}"] += 1
        if outcome not in {"ok", *NOT_APPLIED_OUTCOMES, *UNKNOWN_OUTCOMES}:
            yield "call_termination", f"{call} {result}"
        if len(events) > 1:
            yield "applied_twice", f"{call} {events} {result}"
        if events and outcome in NOT_APPLIED_OUTCOMES:
            yield "failed_messages", f"{result} {events}"
        if events and call[5] != "0" and not is_ancestor(call[5], events[0]):
            yield "basis", f"{call} {events} has the withdrawn basis {results[call[5]]}"
        if outcome == "HistoryChangedException":
            since_us = int(calls.get(call[5], call)[0])
            if not any(start_us < int(result[0]) and since_us < end_us for start_us, end_us in withdrawals):
                yield "false_refusal", f"{call} {result} has no withdrawal since {calls.get(call[5])}"
        if outcome != "ok":
            continue
        if events and tuple(result[5:7]) not in [event[1:3] for event in events]:
            yield "replies", f"{result} {events}"
        if not final_sets["GROUP"].intersection(events):
            notes["withdrawn acknowledgements"] += 1
            is_announced = any(since_us <= int(result[6]) and int(result[0]) < end_us for since_us, end_us in fallbacks)
            if not is_announced and not any(start_us < int(result[0]) and int(call[0]) < end_us for start_us, end_us in losses):
                yield "durability", f"{call} {result}"
        previous = previous_results.get(call[4])
        if previous and previous[7] == result[7] and events and not is_ancestor(previous[3], events[0]):
            yield "session_order", f"{result} does not follow {previous}, with one historyNumber"
        previous_results[call[4]] = result
    yield from check_timers(final_branches.get("ROLE", []), outbox_events, notes)
    update_ids = [event[3].split()[0] for event in final_branches["GROUP"] if event[3].split()[1] in ("set", "cancel", "send")]
    line_ids = [event[3].split()[1] for event in final_branches.get("ROLE", []) if not event[3].startswith("fire")]
    if update_ids != line_ids:
        yield "effects", f"{len(update_ids)} updates differ from {len(line_ids)} broadcasts"


def check_timers(branch, outbox_events, notes):
    """A timer fires once, with its last due time, never early, and in order. None is overdue at the end."""
    pending, delivered_ids, previous_us, set_times_us = {}, {(item[0].split()[0], *item[1:]) for item in outbox_events}, 0, {}
    apply_times_us = {}
    for event in branch:
        kind, call_id, key, due_us, now_us, epoch_us, is_queued = event[3].split()
        due_us, now_us = int(due_us), int(now_us)
        if now_us < previous_us:
            yield "agreed_time", f"{event} follows now_us={previous_us}"
        previous_us = now_us
        if kind == "fire":
            notes["timer firings"] += 1
            delay_us = now_us - due_us
            notes[f"timer delay over {'5 s' if delay_us > 5e6 else '1 s' if delay_us > 1e6 else '100 ms' if delay_us > 1e5 else '0'}"] += 1
            # A timer whose call has a time after due_us is exempt.
            earlier = [item for item in pending if (pending[item], item) < (due_us, key) and set_times_us[item] < due_us]
            if pending.pop(key, None) != due_us or now_us < due_us:
                yield "timers", f"{event} is early, cancelled, replaced or repeated"
            # A call that waited through an outage has the epoch's time, not that at which it was found due.
            if skipped := [item for item in earlier if apply_times_us[item] < now_us != int(epoch_us)]:
                yield "timers", f"{event} precedes {skipped=}, which were applied before it was found due"
            elif earlier:
                yield "timer_order", f"{event} precedes the pending {earlier=}"
            if key.startswith("p"):
                pending[key], set_times_us[key], apply_times_us[key] = now_us + 100_000, now_us, int(event[2])
        elif kind == "set":
            pending[key], set_times_us[key], apply_times_us[key] = due_us, now_us, int(event[2])
        elif kind == "cancel":
            pending.pop(key, None)
        elif is_queued == "true" and (call_id, *event[1:3]) not in delivered_ids:
            yield "outbox", f"{event} was never delivered"
    end_us = int(branch[-1][2]) if branch else 0
    if overdue := {key: due_us for key, due_us in pending.items() if due_us < end_us - MAX_TIMER_DELAY_US}:
        yield "timers", f"{overdue=} at {end_us=}"


def check_records(rows, faults, notes):
    violations = defaultdict(list)
    for group in sorted({row[2] for row in rows if row[1] == "invoke"}):
        for name, description in check_group(group, rows, faults, notes):
            violations[name].append(f"group={group} {description}")
    return violations


def print_verdict(directory, are_losses_hidden=False):
    """With are_losses_hidden the checker is not told of the operator's withdrawals, so it must fail."""
    rows, faults = read_records(directory)
    faults = [fault for fault in faults if not (are_losses_hidden and fault["name"] == "withdrawn_period")]
    if are_losses_hidden:
        rows = [row for row in rows if row[5:6] != ["history_change"]]
    notes = Counter()
    violations = check_records(rows, faults, notes)
    print(*(f"  {count} x {name}" for name, count in sorted(notes.items())), sep="\n")
    for name, descriptions in violations.items():
        print(f"{name}={len(descriptions)}", *(item[:420] for item in descriptions[:4]), sep="\n  ")
    violation_count = sum(map(len, violations.values()))
    print(f"{'FAIL' if violation_count else 'PASS'}: {violation_count} violations in {sum(row[1] == 'invoke' for row in rows)} calls")
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(print_verdict(Path(sys.argv[1]), "--hide-losses" in sys.argv))
