# A refused command was reported as succeeded after a copy of a confirmation

**Status.** Fixed for a copy of an execute's or a cancel's confirmation while no other command is waiting. It is open if one is, and if the refusal
comes over 0.5 s after the copy of a select's confirmation or of a termination.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** At the second of two equal commands, the outstation sent a copy of the first confirmation, and its refusal 300 ms later. The
result was `succeeded`.

**Cause.** A possible copy was accepted after 100 ms without a contradiction, although the outstation has the confirmation timeout to answer.

**Fix.** A possible copy, positive or negative, waits for the whole confirmation timeout, or for a termination that no earlier command is
owed. With such a termination it still waits 0.5 s. A queued command shortens the first wait and a select's to 0.1 s, and ends the second.
A refusal that follows a select's result discards the selection, so its operate is not sent.

**Cost.** A repeated refusal, a repeated cancel, and a repeated execute at an outstation without terminations have their result after 10 s
instead of 0.5 s. Any other repeated execute gets its result after 0.5 s, and is `unknown` if the connection ends before.
Time-tagged commands avoid all that, and a lower `--confirmation-timeout` shortens the 10 s.

**Tried and failed.** A wait of 0.5 s for every possible copy only moved the limit. Keeping the long wait while commands are queued, and then
reporting `unknown`, delayed or expired a trip: see [repeated-commands-expire](repeated-commands-expire.md).

The whole timeout for every possible copy, also a select's and a terminated one, was built and run with the default timeouts. It removed the
wrong result after a copied termination, and broke these cases at an outstation that sends no copies:

| case | with that wait | test |
| --- | --- | --- |
| a breaker's second select-before-operate | the select takes 10 s, and the group refuses the operate: `its selection has expired` | `repeatedSelectBeforeOperateSucceedsWithDefaultTimeouts` |
| 30 repeated executes at once, each confirmed and terminated | 29 are `unknown`, the last has its result after 29 s | `burstOfRepeatedCommandsSucceedsWithDefaultTimeouts` |

**Why the rest is open.** Take an outstation that answers a repeated command at once, and one that sends copies at once and refuses just within the
timeout. Their frames are equal until the refusal. A selection lasts 10 s from the command's commit, and the timeout 10 s from its later write. So the
first needs `succeeded` before the second's refusal has arrived, and no gateway gets both selects right. For an execute, the only right
result within 10 s is `unknown`, at every outstation. That is worse than the bug, which needs an outstation that violates the standard.

An originator address that changes with each command would identify a copy. It was not built: an outstation may select the control authority
by that address, or not mirror it.

**Test.** In `GatewayConfirmationTest`: `doesNotReportSuccessForCopyFromOutstationWithoutTerminations`, `doesNotReportFailureForCopyOfRefusal`,
`lateTerminationOfEarlierCommandDoesNotProveAcceptance`, `doesNotReportSuccessForCopyOfTermination` and `doesNotSendOperateAfterLateRefusalOfItsSelect`.
Expected to fail: `doesNotReportSuccessForCopyOfSelectConfirmation`, `doesNotReportSuccessForCopyOfTerminationLongBeforeRefusal` and
`doesNotReportSuccessForCopyOfConfirmationWithQueuedCommand`.

**Outcome in 0.4.0.** Fixed, unless `--confirmations single` is declared falsely. A confirmation that may be a copy gives `unknown`. See [the gateway as a pipe](../gateway-pipe.md).
