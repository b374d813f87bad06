# New alarms without a time tag were taken for a replay

**Status.** The reported case is fixed. It is open for an outstation without time tags that discards
unacknowledged events, if the first reports within 5 s of the next connection repeat exactly those. An
interrogation restores a lasting change, but not a pulse.

**Found by.** A review of the code (by a model); an independent tester (a model) then reproduced it.

**How it showed.** The gateway was killed when the outstation had the acknowledgement of a pulse. An equal
pulse before the restart was acknowledged and dropped.

**Cause.** The group knew only which acknowledgements had certainly arrived, and the filter dropped each match
of the others.

**Fix.** A release also says which acknowledgements certainly did not arrive: those that were never written,
and those whose test frame was unanswered for 0.2 s when the outstation closed the connection. A frame that
has committed in part was not acknowledged either. Only a sequence that has all those reports is dropped. Any
other match is raised as a possible repeat.

**Cost.** After a kill between a commit and its verified acknowledgement, a true replay without time tags is
raised again, with the flag. The case `1,3` of `GatewayRestartTest` expected it to be dropped, and was
replaced: the successor sees the same as in this bug.

**Tried and failed.** On paper: flagging every match closes the rest, but repeats the alarms of each ordinary
replay. The two cases have the same frames at the same times, so only a setting that describes the outstation
could separate them.

**Test.** `GatewayReplayTest.raisesNewPulseThatEqualsUnverifiedOne`; `ReplayFilterTest`. Expected to fail:
`GatewayReplayTest.raisesEqualNewPulseOfOutstationThatDiscardedUnacknowledgedOne`.
