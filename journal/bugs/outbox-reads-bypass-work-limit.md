# Reads of an outbox bypassed the work limits

**Found by.** An independent tester (a model).

**How it showed.** One substation repeated `readOutboxSequences` on an outbox of 2 MiB from 16 sessions. Another's telemetry took up to 459 ms.

**Cause.** `READ_SEQUENCES`, `READ_CHECKSUMS` and `ACKNOWLEDGE` can each scan the whole outbox, and a request holds 256 of them. They were charged, but only updates and queries were refused beyond a limit.

**Fix.** They are refused as `not applied` too, once their sender is beyond its limit and has spent 10 ms on that kind in that log entry. The reserve lets a client whose updates
or reads have used up its budget still acknowledge.

**Tried and failed.** With one reserve for all three kinds, a burst of reads made a single acknowledgement in the same entry fail.

**Cost.** A burst of such scans can get `not applied`, and must be sent again. The gateway and `watch` resend their acknowledgements.
One is refused only after its identity's other acknowledgements have scanned more than 4 full outboxes in the same entry.

**A regression of that fix.** `OutboxAcknowledger` dropped a refused acknowledgement of `consumeOutbox`, so handled events stayed in the outbox. It now sends it again if
`RejectedException.isTemporary()`, once per round trip. That includes the checksum read for a saved cursor, whose failure `RangeAcknowledger` passes on.
An explicit `acknowledge` fails its future, and the caller decides. 3 of the 4 cases of `OutboxAcknowledgerTest` fail without the change; the fourth checks that
a permanent rejection is not retried. It was shown with scripted replicas only, not on real processes.

**Test.** `WorkLimitsTest.boundsTheOutboxScansOfOneEntry`. `acknowledgesAFullOutboxOfASenderBeyondItsLimit` and `acknowledgesAfterABurstOfReadsInTheSameEntry` cover the reserve.
