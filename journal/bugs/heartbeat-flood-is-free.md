# Heartbeats were charged to no budget

Found by an independent tester (a model). Fixed.

**Symptom.** One member's heartbeats took 146 to 263 ms a second of each other member's ordering thread.

**Cause.** The transport consumes a heartbeat without calling its listener, which holds the budgets. Records with one byte of a large frame had the same effect.

**Fix.** `OverheadLimit` counts the steps of a link that deliver nothing, and closes it beyond 8 a second. Frames and full records earn steps, and the
unused ones accumulate, so the heartbeats that pile up on a throttled link stay within it.

**Tests.** `TransportLimitsTest.closesLinkThatFloodsHeartbeats` and `closesLinkThatSendsAFrameInTinyRecords`; both failed before.
