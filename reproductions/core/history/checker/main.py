"""Checks a history, and prints a timeline and a verdict.

Exit codes: 0 if every check holds, 1 on a violation, 2 if the history is unreadable or incomplete.
"""

import argparse
import gc
import re
from collections import Counter
from pathlib import Path

from .analysis import GroupAnalysis
from .checks import CHECKS, COMPLETE_STREAM_CHECKS
from .history import GroupHistory, History, read_history
from .latency import TABLE_HEADER, LatencyReport, list_fault_windows
from .stalls import list_stalls


def count_unobserved_events(analysis: GroupAnalysis) -> int:
    """Returns how many events of the group stream were reported as a gap and reached no subscriber."""
    dropped_sequences: set[int] = set()
    for subscription in analysis.subscriptions:
        for event in subscription.events:
            if event.kind == "gap" and subscription.stream == "GROUP":
                dropped_sequences.update(range(event.sequence, event.number))
    return len(dropped_sequences - analysis.streams["GROUP"].keys())


def format_counts(counts: Counter[str]) -> str:
    return " ".join(f"{name}={count}" for name, count in counts.most_common())


def count_busy_requests(group: GroupHistory) -> tuple[int, int]:
    """Returns how often the recorded requests took the group 50 ms past 2,000 a second, and how many it then answered."""
    requests = {(call.log_index, call.agreed_us, call.request[:2]) for call in group.calls if call.request}
    load_end_us = switch_count = busy_count = 0
    is_busy = False
    for (_, agreed_us), count in sorted(Counter(request[:2] for request in requests).items()):
        excess_us = max(0, load_end_us - agreed_us)
        load_end_us = agreed_us + min(excess_us, 100_000) + count * 500
        was_busy, is_busy = is_busy, excess_us > (0 if is_busy else 50_000)
        switch_count += is_busy and not was_busy
        busy_count += is_busy * count
    return switch_count, busy_count


def print_coverage(history: History) -> None:
    print("operations:", format_counts(Counter(call.operation for call in history.iterate_calls())))
    print("outcomes:", format_counts(Counter(call.outcome for call in history.iterate_calls())))
    subscriptions = [subscription for group in history.groups.values() for subscription in group.subscriptions]
    kinds = Counter("expired" if event.is_expired else event.kind for item in subscriptions for event in item.events)
    print("listener calls:", format_counts(kinds))
    print("restored reads:", sum(len(group.restored_reads) for group in history.groups.values()))
    print("faults:", format_counts(Counter(fault.name for fault in history.faults)))
    errors = (call.error.rpartition("Exception: ")[2] for call in history.iterate_calls() if call.outcome in ("rejected", "unknown"))
    for error, count in Counter(re.sub(r"\d+", "N", error)[:70] for error in errors).most_common():
        print(f"  {count} x {error}")
    requests = {(call.group, call.complete_us // 1_000_000, call.request[:2]) for call in history.iterate_calls() if call.request}
    rates = Counter(request[:2] for request in requests).values()
    entries = {(call.group, call.log_index, call.request[:2]) for call in history.iterate_calls() if call.request}
    shared_count = sum(count for count in Counter(entry[:2] for entry in entries).values() if count > 1)
    print(f"requests: {len(entries)}, of which {shared_count} shared their log entry, as in a proposal")
    for group in history.groups.values():
        print("group={} switches to proposals: {}, with {} requests".format(group.group, *count_busy_requests(group)))
    print(f"requests/s of a group: maximum {max(rates, default=0)}; seconds above 2,000: {sum(rate > 2000 for rate in rates)}")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history_file", type=Path)
    parser.add_argument("--faults", type=Path, help="JSON Lines with name, parameters, start_s and end_s")
    parser.add_argument("--examples", type=int, default=3, help="violations printed for each check; default 3")
    arguments = parser.parse_args()
    gc.disable()  # The history has millions of objects and no reference cycles.
    try:
        history = read_history(arguments.history_file, arguments.faults)
    except (OSError, EOFError, ValueError, TypeError) as error:
        print(f"INCONCLUSIVE: cannot read the input: {error}")
        return 2

    report = LatencyReport(history)
    print(TABLE_HEADER)
    for window in [*list_fault_windows(history), report.load_window]:
        print(report.format_row(window))
    print_coverage(history)

    violations: dict[str, list[str]] = {name: [] for name in CHECKS}
    unobserved_count = 0
    for group in history.groups.values():
        analysis = GroupAnalysis(group, history.phase_starts_us["read_back"], history.faults)
        group_unobserved_count = count_unobserved_events(analysis)
        unobserved_count += group_unobserved_count
        for _, description in list_stalls(analysis)[:5]:
            print(f"longest wait: group={group.group} {description}")
        for name, check in CHECKS.items():
            if not group_unobserved_count or name not in COMPLETE_STREAM_CHECKS:
                violations[name] += [f"group={group.group} {violation}" for violation in check(analysis)]
    print("violations:", " ".join(f"{name}={len(descriptions)}" for name, descriptions in violations.items()))
    for name, descriptions in violations.items():
        for description in descriptions[: arguments.examples]:
            print(f"  {name}: {description}")

    violation_count = sum(map(len, violations.values()))
    call_count = sum(len(group.calls) for group in history.groups.values())
    fault_count = sum(fault.name not in ("recovery", "save_snapshots", "heartbeat_gap") and "command" not in fault.name for fault in history.faults)
    summary = report.summarize_window(report.load_window)
    limitations = []
    if not history.is_read_back_complete:
        limitations.append("the read-back timed out")
    if unobserved_count:
        limitations.append(f"{unobserved_count} events were dropped before any subscriber read them")
    if summary.call_count == summary.failed_count:
        limitations.append("no call of the load was answered")
    verdict, exit_code = ("FAIL", 1) if violation_count else ("INCONCLUSIVE", 2) if limitations else ("PASS", 0)
    figures = [
        f"{violation_count} violations in {call_count} calls and {fault_count} faults",
        *limitations,
        f"late {summary.late_count}, failed {summary.failed_count}, longest gap {summary.longest_gap_ms} ms",
    ]
    print(f"{verdict}: {'; '.join(figures)}")
    return exit_code
