"""Checks the base that each epoch adds to the number of a tag or an occurrence."""

from collections import Counter
from collections.abc import Iterator
from itertools import pairwise

from .analysis import GroupAnalysis
from .history import ALARM_OPERATIONS, BASE_STEP, Call


def list_bases(analysis: GroupAnalysis) -> Iterator[tuple[Call, Call | None, int]]:
    """Yields each replying call, the call that created the numbered tag or occurrence, and the number's base."""
    occurrences: dict[tuple[int, int, int], Call] = {}
    counts: Counter[tuple[int, int]] = Counter()
    for alarm in analysis.model.alarms:
        counts[alarm.substation, alarm.key] += 1
        occurrences[alarm.substation, alarm.key, counts[alarm.substation, alarm.key]] = alarm
    for call in analysis.calls:
        for index, base in (call.bases or {}).items():
            if call.operation not in ALARM_OPERATIONS:
                yield call, call if call.operation == "set_tag" else analysis.calls_by_id.get(call.reply[1]), base
            elif call.reply[index] or base:
                yield call, occurrences.get((call.substation, call.key, call.reply[index])), base


def check_number_bases(analysis: GroupAnalysis) -> Iterator[str]:
    """A number never changes. The base is 0 at first, and rises only across a cold start, to a time between the two entries."""
    bases: dict[int, int] = {}
    for call, creator, base in list_bases(analysis):
        if creator is None:
            yield f"{call} has a number with {base=} that no call created"
        elif bases.setdefault(creator.id, base) != base:
            yield f"{call} has {base=} for {creator}, expected {bases[creator.id]}"
    creators = map(analysis.calls_by_id.__getitem__, bases)
    entries = sorted(((event, call) for call in creators for event in analysis.find_events(call)), key=lambda entry: entry[0].sequence)
    for _, call in entries[:1]:
        if bases[call.id] and not any(start_us < call.complete_us for start_us, _ in analysis.cold_starts):
            yield f"{call} has base={bases[call.id]} before any cold start"
    for event, call in entries:
        if bases[call.id] > event.agreed_us:
            yield f"{call} has base={bases[call.id]}, which is later than its agreed_us={event.agreed_us}"
    for (previous_event, previous), (_, call) in pairwise(entries):
        base, previous_base = bases[call.id], bases[previous.id]
        is_new_epoch = base > previous_base and base + BASE_STEP > previous_event.agreed_us and analysis.may_span_epochs(previous, call)
        if base != previous_base and not is_new_epoch:
            yield f"{call} has {base=} after {previous} with {previous_base=}"
