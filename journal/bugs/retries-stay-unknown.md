# After one abandoned command, every retry was `unknown`

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation. No release had it.

**How it showed.** The outstation left one command unconfirmed during a backlog, and then confirmed each frame at once. 7 of 7 retries were `unknown`. With
select-before-operate, the operate was never sent.

**Cause.** The [fix of a reset](retry-confirmation-discarded.md) kept the connection of a retry whose confirmation was taken for the abandoned command's.
The retry's own confirmation was then missing, with a new timeout, and took that of the next retry.

**Fix.** The retry's confirmation is expected only for the rest of its own timeout, and an equal select waits for that. A first fix shrank the timeout with each
retry, and caused [slow-confirmation-decides-later-retry](slow-confirmation-decides-later-retry.md).

**Cost.** A retry's confirmation that comes even later is treated like a [copy](b12-copy-of-confirmation.md). While the window stays full, retries remain `unknown`,
since each confirmation may then be that of the previous one. Time-tagged commands avoid both.

**Test.** `GatewayConfirmationTest.secondRetryOfAbandonedCommandSucceeds`, `retriedSelectBeforeOperateSucceeds` and
`confirmationOfRetryThatBacklogHoldsBackDoesNotDecideSecondRetry`.
