# A refused command was reported as succeeded after a copy of a confirmation

**Status.** The reported case is fixed. It is open for a refusal that follows the copy by over 0.5 s, at an
outstation without prompt terminations and without time-tagged commands. Until that refusal, the frames are
those of a genuine confirmation.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** At the second of two equal commands, the outstation sent a copy of the first confirmation,
and its refusal 300 ms later. The result was `succeeded`.

**Cause.** A possible copy was accepted after 100 ms without a contradiction.

**Fix.** If the outstation terminated the earlier command within 0.5 s, a possible copy waits for its own
termination or a contradiction, for the whole confirmation timeout. That costs nothing when the confirmation
is genuine. Any other possible copy waits 0.5 s.

**Cost.** A repeated select, or a repeated command without a prompt termination, takes 0.5 s instead of 0.1 s.

**Tried and failed.** On paper: always waiting for the confirmation timeout makes each repeated select outlive
its 10 s, so select-before-operate stops working. A new originator address for each command would tell copies
apart, but outstations use that address for control authority.

**Test.** `GatewayConfirmationTest.awaitsTerminationOfPossibleCopyIfEarlierCommandHadOne`. Expected to fail:
`doesNotReportSuccessForCopyFromOutstationWithoutTerminations`.
