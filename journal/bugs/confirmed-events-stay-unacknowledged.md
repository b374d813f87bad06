# After a change of history, `acknowledge(sequence)` was refused for numbers whose events had been acknowledged

A lead of an independent tester (a model), reproduced in a unit test.

**Symptom.** A program acknowledged events after it had subscribed again, or after 256 later ones were delivered. After a format or a restore, a
worker thread's `acknowledge(sequence)` of those numbers failed with `HistoryChangedException`. Nothing was lost.

**Cause.** `OutboxBinding.confirmEvents` recognized an event by the checksums that wait for `acknowledge(sequence)`, which each subscription clears.

**Fix.** It has its own map of the history's last 512 unconfirmed events.

**Test.** `OutboxBindingTest.confirmedEventsLeaveNoStaleNumber`.
