# A retry's confirmation is discarded, the connection is reset, and the next command expires

**This bug is open.**

**Found by.** An independent tester (a model).

**How it shows.** During an interrogation at 64 kbit/s, the outstation never confirms one command, which the gateway abandons for a queued one. After the
backlog, the operator repeats it, and trips another breaker 0.3 s later. The outstation confirms each frame at once. The retry is `unknown` after 10 s,
the connection is reset, and the other trip is `expired`. That happened in 2 of 2 runs, one of them with `--time-tagged-commands`.
The reset and the expiry are a regression of `6e329356`.

**Cause.** `ConfirmationHistory.takeMissingConfirmation` takes the retry's confirmation for the abandoned command's. `isMissing` lasts for the
connection or 64 commands, and `isResponseTo` ignores the time tag.

**Proposed fix, not tried.** Clear `isMissing` once the confirmation timeout has elapsed without a full receive window, with the same accounting as
`blockedNanos`. Do not take a response that has the same objects as the time-tagged request in progress.

**Test.** `GatewayConfirmationTest.retryOfAbandonedCommandSucceedsAfterBacklog` is expected to fail: the retry is `unknown`. It covers neither
time-tagged commands nor the next command's expiry.
