# A slow confirmation decided a later retry

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation. No release had it.

**How it showed.** An outstation answered each command once, in order and after 7 s. One command was abandoned during a backlog. The outstation refused its third retry,
whose result was `succeeded`.

**Cause.** [The fix for endless unknown retries](retries-stay-unknown.md) shrank the time for which a retry's confirmation was expected, down to nothing. The
confirmation of another point also cut it to 2 s. The next retry then accepted that confirmation.

**Fix.** A retry's confirmation is expected for the rest of its own confirmation timeout, counted as for a command in progress. A confirmation goes to the oldest command
that lacks one. That alone would make each select of a quickly repeated select-before-operate `unknown`, since its operate ends its wait early. So an equal select is
not written until that time has passed or the confirmation has arrived.

**Cost.** Such a select waits for about 5 s with the defaults, and is `failed` if a queued command reaches half of its lifetime first. Time-tagged commands avoid that.
This fix caused [periodic-command-stays-unknown](periodic-command-stays-unknown.md), and missed a [sequential outstation](sequential-outstation-refused-retry-succeeds.md).

**Limit.** The rule counts one confirmation for each command, so it does not close [b12-copy-of-confirmation](b12-copy-of-confirmation.md).

**Test.** `GatewayConfirmationTest.slowConfirmationOfRetryDoesNotDecideSecondRetry` and `deferredSelectDelaysNoAlarmAndFailsBeforeNextCommandExpires`.
