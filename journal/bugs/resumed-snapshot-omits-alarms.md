# A first snapshot omitted the alarms of unlisted points

Found by an independent tester (a model). Fixed.

**Symptom.** `watch --snapshot --cursor FILE` ended within its first snapshot. A point tripped and reset during its downtime. The restart printed the point's state, and neither alarm nor a `gap`.

**Cause.** A first snapshot drops each update of a point that it has yet to list, since the point's state includes it. A state shows no alarm. A running snapshot did the same, for a shorter time.

**Fix.** `GroupPosition.isIncludedInSnapshot` keeps an alarm.

**Rejected.** Giving all updates after a restart, as a repeated snapshot does. That leaves the running case, and puts ordinary changes before their point's state.

**Cost.** An alarm's `update` can precede its `point`. A follower that applies the lines in their order has the right state.

**Tests.** `GroupPositionTest` failed before. The script is `clients/resumed-snapshot-omits-alarms`.
