# A restart within a double transmission raised the alarm twice, unflagged

**Status.** The reported case is fixed. It is open if the point changed again before the tagged copy, as in a pulse, or if the
copy's time tag has 24 bits or is invalid.

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The gateway was stopped after the report without a time tag. Its successor raised the tagged copy as a new alarm.

**Cause.** Only the connection remembered its reports without a time tag.

**Fix.** A point's first report on a connection is a possible repeat if it arrives within 30 s of the stored value's read, has a valid 56-bit
time tag, and equals a stored value that has no source time. It is not dropped, since the stored value may have been polled.

**Cost.** A new report that repeats a polled value in that way is flagged too. No format changes.

**Not tried.** The open cases need the group to store each point's reports without a time tag, which changes a stored layout.

**Test.** `GatewayReplayTest.flagsSecondTransmissionThatFollowsRestart`. Expected to fail:
`flagsSecondTransmissionOfPulseThatFollowsRestart`.
