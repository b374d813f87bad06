# A change during a disconnection raised its alarm twice

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The buffered events intermediate, off gave the alarms off, intermediate, off.

**Cause.** The interrogation overtook the buffer, and the first report cancelled the record of the inferred
alarm.

**Fix.** The first interrogation waits until the outstation's window has not been full for 0.2 s, for at most
10 s. If it still overtakes, the record stays until an equal report, which is then a possible repeat.

**Cost.** The first interrogation is at least 0.2 s later.

**Tried and failed.** On paper: suppressing that report. It loses the second trip if a breaker really closes
and trips again, and leaves `intermediate` as the last alarm.

**Test.** `GatewayReplayTest.interrogationDoesNotOvertakeBufferedEvents`;
`AlarmDetectorTest.flagsReturnToInferredReading`.
