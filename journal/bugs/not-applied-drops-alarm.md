# A temporary refusal lost acknowledged alarms, and could end the gateway

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** Another program of the substation used up the work budget. The gateway acknowledged 400
alarms, and 7 were never raised. From reading, a refused claim or result left its command without a result;
the test reproduced that.

**Cause.** Each rejection but the lease's was taken for final.

**Fix.** `GroupCalls` tells `not applied`, and the client's own overload, from a final rejection. Blocking
calls, reads and renewals are repeated. `UpdateQueue` waits for its updates in flight, and then sends the
refused ones again in order, on the same connection.

**Cost.** A value at an address without alarms is published twice if the retry of an older one would overwrite
it.

**Tried and failed.** On paper: resetting the connection at a refusal loses the pulses of an outstation
without an event buffer.

**Test.** `GatewayRefusalTest.repeatsTemporarilyRefusedAlarmsInOrder`,
`retryOfValueDoesNotOverwriteLaterValue`, `repeatsTemporarilyRefusedClaimOrResult` and
`survivesTemporarilyRefusedAcquisition`.
