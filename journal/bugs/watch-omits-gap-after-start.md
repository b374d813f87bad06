# `watch` omitted outbox events without a `gap` line if they were removed after its start

Found by an independent tester (a model).

**Symptom.** Of 101 commands that another consumer acknowledged meanwhile, it printed 26 and no gap.

**Cause.** It hid every gap below the outbox's end at its start.

**Fix.** It also reads which events the outbox holds, and hides only those that were already missing. Cost: one more read at the start.

**Test.** `EventPrinterTest.reportsOnlyEventsThatWereRemovedAfterTheStartAsGap`.
