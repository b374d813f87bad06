"""Reads the saved audit logs, and measures how long each slot served between two rebuilds (V4, B7).

An interval starts at REBUILD_FINISHED, so it is a lower bound on the slot's age. It includes outages, which the bound exempts.
"""

import re
import sys
from pathlib import Path

EVENT_PATTERN = re.compile(r"index=(\d+) time_us=(\d+) event=(\w+) shard=(\d+) slot=(\d) .* reason=(\S+)")


def list_service_times_s(directory: Path) -> list[tuple[float, str]]:
    """Returns the intervals, longest first, with their shards and slots. The logs must be of one history."""
    lines = dict.fromkeys(line for path in directory.glob("logs/*/audit.log") for line in path.read_text(errors="replace").splitlines())
    events = sorted((match.groups() for match in map(EVENT_PATTERN.search, lines) if match), key=lambda event: int(event[0]))
    starts_us: dict[str, int | None] = {}
    intervals = []
    for _, time_us, kind, shard, slot, reason in events:
        name = f"shard={shard} slot={slot}"
        start_us = starts_us.setdefault(name, int(time_us)) if reason == "MEMBER" else starts_us.get(name)
        if kind == "REBUILD_FINISHED":
            starts_us[name] = int(time_us)
        elif start_us and (kind == "EXCLUDED" or reason.endswith((":SWAPPED", ":REBUILD"))):
            intervals.append(((int(time_us) - start_us) / 1e6, name))
            starts_us[name] = None
    intervals += [((int(events[-1][1]) - start_us) / 1e6, name) for name, start_us in starts_us.items() if start_us]
    return sorted(intervals, reverse=True)


if __name__ == "__main__":
    print(*list_service_times_s(Path(sys.argv[1]))[:3], sep="\n")
