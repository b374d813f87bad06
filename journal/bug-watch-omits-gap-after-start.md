# `watch` omitted outbox events without a `gap` line if they were removed after its start

Found by an independent tester (a model).

**Symptom.** Of 101 commands that another consumer acknowledged meanwhile, it printed 26 and no gap.

**Cause.** It hid every gap below the outbox's end at its start.

**Fix.** It also reads how many events the outbox holds, and hides only as many as were already missing. The total is exact, but a
`gap` line's `sequence` can be later than the removed events. Cost: one more read at the start.

**Test.** `EventPrinterTest.reportsOnlyEventsThatWereRemovedAfterTheStartAsGap`.
