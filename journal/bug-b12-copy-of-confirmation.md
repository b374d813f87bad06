# A refused command was reported as succeeded after a copy of a confirmation

**Status.** Fixed for a copy of an execute's or a cancel's confirmation. It is open for a select whose refusal follows the copy by over 0.5 s, and
for an outstation that also repeats the earlier termination.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** At the second of two equal commands, the outstation sent a copy of the first confirmation, and its refusal 300 ms later. The
result was `succeeded`.

**Cause.** A possible copy was accepted after 100 ms without a contradiction, although the outstation has the confirmation timeout to answer.

**Tried and failed.** A wait of 0.5 s only moved the limit.

**Fix.** A possible copy, positive or negative, waits for the whole confirmation timeout, or for a termination that no earlier command is
owed. If a later command has waited for half of its lifetime, the result is `unknown`.

**Cost.** A repeated refusal, a repeated cancel, and a repeated execute at an outstation without terminations take 10 s instead of 0.5 s, or are
`unknown` if commands wait behind them. Time-tagged commands avoid that, and a lower `--confirmation-timeout` shortens it.

**Why the rest is open.** Until the refusal, a copy has the frames of a genuine confirmation. A select and the outstation's timeout both last
10 s by default, so the gateway would have to fail each repeated select-before-operate to rule it out. The outstation refuses the operate that follows a
refused select, and that result is true. Ruling out a copied termination would delay each repeated execute at every outstation by 10 s.
Neither was built.

**Test.** `GatewayConfirmationTest.doesNotReportSuccessForCopyFromOutstationWithoutTerminations`, `doesNotReportFailureForCopyOfRefusal` and
`lateTerminationOfEarlierCommandDoesNotProveAcceptance`. Expected to fail: `doesNotReportSuccessForCopyOfSelectConfirmation`.
