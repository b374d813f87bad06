# A retry's confirmation was discarded, the connection was reset, and the next command expired

**Found by.** An independent tester (a model).

**How it showed.** During an interrogation at 64 kbit/s, the outstation never confirmed one command, which the gateway abandoned for a queued one. After the
backlog, the operator repeated it, and tripped another breaker 0.3 s later. The outstation confirmed each frame at once. The retry was `unknown` after 10 s,
the connection was reset, and the other trip was `expired`, also with `--time-tagged-commands`. The reset and the expiry were a regression of `6e329356`.

**Cause.** `ConfirmationHistory.takeMissingConfirmation` took the retry's confirmation for the abandoned command's. It waited for that one for the whole
connection, and ignored the time tag. The retry then timed out as if the outstation had been silent.

**Fix.**

- The wait ends once the receive window has not been full for the confirmation timeout, or for 2 s if a later command was confirmed. A matching confirmation
  is then a possible copy, which a second one can contradict.
- A confirmation with the time tag of the command in progress belongs to that command.
- A command whose only confirmation was taken for an earlier one's is `unknown` at its timeout, or when a queued command has waited for half of its lifetime.
  The connection stays up.

**Cost.** An outstation that confirms the abandoned command even later is treated like one that sends a copy:
[b12-copy-of-confirmation](b12-copy-of-confirmation.md).

**Test.** `GatewayConfirmationTest.retryOfAbandonedCommandSucceedsAfterBacklog`, `confirmationOfLaterCommandShortensWaitForMissingConfirmation`,
`retryOfAbandonedCommandDuringBacklogKeepsConnection` and `retryWhoseConfirmationIsIgnoredTimesOutWithoutReset`.
