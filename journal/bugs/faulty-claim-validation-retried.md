# A command whose validation timed out is executed later

**Found by.** An independent tester (a model).

**How it showed.** The gateway repeated the claim until a validation returned, 40 s later. Each attempt stalled the group, and the substation's telemetry was refused.

**Cause.** A faulty call has no effect, so nothing recorded it. Its timeout was charged to the substation.

**Fix.** When a worker's call of an update is rejected, for any cause, the replica calls `DeferringStateMachine.applyRejectedUpdate` of the direct part. For a claim, that stores a
refusal, also if the claim has expired meanwhile. A result ends at such a call, since the worker made the later ones without the refusal. Faulty validations share one account, which refuses
only the claims that need the worker.

**Cost.** A correct validation that slow members time out fails its command. After two faults, validated claims wait for up to 8 s, and rounds have one call.

**Option not taken.** With the account of the extension's events, one hanging event handler would have stopped every validated command.

A full reserve needed [another fix](full-reserve-drops-refusal.md).

**Test.** In `DeferredCallTest`: `faultyValidationStopsTheCommandForEveryClaimant`, `validationThatOutlastsItsClaimStopsTheCommand`, `resultEndsWithTheClaimWhoseValidationFailed` and
`faultyValidationsAreThrottledAndRefuseNothingElse`.
