# A substation's acknowledgements waited behind its telemetry

Found by an independent tester (a model).

**Symptom.** At 100 commands a second, 1,097 of 2,000 were refused for a full outbox.

**Cause.** The library's acknowledgements queued behind 3 s of updates.

**Fix.** They join the next request, and none is refused. Their deferral also counts from the listener's return now;
behind another deferred one it could reach 1 s. A claim still waits for the same client's earlier messages, since their
order is promised: 3.5 s in that test. A second `GroupClient` avoids that. Cost: an acknowledgement can commit before a
message that the listener submitted without waiting.

**Test.** `GroupClientTest.acknowledgementOvertakesBacklogOfUpdates`.
