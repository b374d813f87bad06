# `watch` reported a gap at the number of another event

Found by an independent tester (a model) of [the fix](watch-omits-gap-after-start.md).

**Symptom.** Event 28 was removed before the start and event 22 after it, and the `gap` line named 28.

**Cause.** `watch` knew only how many events were missing at its start, and hid the first ones that it met.

**Fix.** It reads the numbers of the pending events with the new operation `READ_SEQUENCES`, and prints a line for each run of later removals.

**Test.** `EventPrinterTest.gapLinesNameTheEventsThatWereRemovedAfterTheStart` and `splitsGapAtEventsThatWereRemovedBeforeTheStart`.
