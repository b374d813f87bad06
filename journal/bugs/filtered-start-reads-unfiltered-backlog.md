# A new fleet subscription delivered nothing while it read old events without its filter

Found by an independent tester (a model) of [the fix for a late start](late-starting-group-misses-alarm.md), which caused it. Fixed.

**Symptom.** On a link of 256 kbit/s, `watch --groups all --point breaker` gave its first event after 26 s, and two false `unreachable` before it.

**Cause.** `StartLocator` searched back without the filter, and 32 times as far in each round. A start of over 0.5 s in a busy group thus read 1,024 whole events.

**Fix.** Each round but that for the last event has the subscription's filter. The rate of the events that were seen gives the next distance, which grows 2 to 8 times.

**A regression of that.** The tester suspected a false `gap` for a quiet point. Every 256th event passes any filter, and ends the search. But with fewer retained events, all of them excluded, the follower started before an old gap.
The search now reads the event after a gap without the filter, and passes the gap if that event is earlier.

**Cost.** More rounds, each with an ordered read. One that meets no selected event waits up to 0.5 s for the members' report of the excluded ones.

**Tests.** `LateStartTest`, of which three cases failed before their fixes, and the script `fixes-of-clients/filtered-start-reads-unfiltered-backlog`, whose first event now comes after 3 s.
