# A replaced gateway can raise a change that never occurred

**Open.** Found by an independent tester (a model) of [the fix for its polled alarms](bug-replaced-gateway-drops-inferred-alarms.md), in 2 of 2 runs.

**Cause.** It compares its old interrogation with its successor's newer values, and raises the difference as a late alarm, flagged `possible_repeat` and `not_topical`.

The fix stays, since the alarms that were lost without it are worse. There is no attempt and no test yet.
