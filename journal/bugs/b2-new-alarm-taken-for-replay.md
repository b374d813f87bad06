# New alarms without a time tag were taken for a replay

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** The gateway was killed when the outstation had the acknowledgement of a pulse. An equal pulse before the restart was
acknowledged and dropped.

**Cause.** The filter dropped a sequence of reports that equalled the committed ones whose acknowledgement was in doubt.

**Tried and failed.** A first fix dropped only a sequence whose acknowledgement the outstation could not have. An outstation that
discards unacknowledged events still lost an equal new pulse, since its frames are those of a replay.

**Fix.** Only a unique time tag identifies a replay. Any other match is raised as a possible repeat, unless it equals a status that was polled
after the point's last report. That exception used to cover any point that had ever been polled, and lost the second event of a point that is
interrogated as off and reports only on. The filter no longer holds reports or matches sequences.

**Cost.** Each replay without a 56-bit time tag is raised again, with the flag. See
[takeover-replay-without-tag-raised-twice](takeover-replay-without-tag-raised-twice.md).

**Test.** `GatewayReplayTest.raisesEqualNewPulseOfOutstationThatDiscardedUnacknowledgedOne`, `raisesNewPulseThatEqualsUnverifiedOne` and
`raisesEachEventOfPointThatIsInterrogatedAsOff`; `GatewayModelTest`, for every kind of outstation.
