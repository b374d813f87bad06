# A restart within a double transmission raised the alarm twice, unflagged

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The gateway was stopped after the report without a time tag. Its successor raised the tagged copy as a new alarm.

**Cause.** Only the connection remembered its reports without a time tag.

**Tried and failed.** Comparing with the point's stored value missed a pulse, and a tag that gives no source time.

**Fix.** The group already keeps each report's fingerprint. For a tagged report, the gateway computes the fingerprint that it would have
without the tag. A match in the connection's first 40 s is a possible repeat. On one connection, a copy that cannot be paired in order, as after
more than 16 changes, is now flagged too.

**Cost.** A second digest for each object. No format changes.

**Test.** `GatewayReplayTest.flagsSecondTransmissionThatFollowsRestart` and `flagsSecondTransmissionOfPulseThatFollowsRestart`;
`AlarmDetectorTest.flagsSecondTransmissionsThatCannotBePaired`.
