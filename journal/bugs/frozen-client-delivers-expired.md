# A client that a hypervisor has frozen can deliver an expired event as live

Found by a review of the code (a model), as an item to reproduce. **For an event that is in flight when the pause begins, it is an assumption of the threat model.**

**Symptom.** Every event that reached the socket during a hidden pause went to `onEvent`, however long ago it had expired.

**Cause.** The client's monotonic clock does not count the pause.

**Fix.** An event, a reply or a lease whose timestamp is over 100 ms above the clock's upper bound proves a pause. The client
then discards its bounds, its lease and its nonces, and holds events that expire until a new lease arrives. A grant that proves a
pause counts as expired, and an event that waits for the listener is checked against the newest bounds. Cost: one round trip after a pause.

**What no fix can do.** Take a run that delivers a live event, and insert the pause after the client's last input before the
call. The client has the same inputs and clock readings in both runs, so it makes the same call. A round trip before each
delivery only moves that last input. The exposure is thus the events issued up to 100 ms into the pause that were not yet delivered.

**Test.** `ForkTest.frozenClientWithholdsEventThatWasIssuedAndExpiredDuringThePause`.
`frozenClientWithholdsEventThatExpiredMeanwhile` is the remaining case, and is expected to fail.

**Outcome in 0.4.0.** The gateway's time tags let the outstation refuse a late command (`CommandScenarioTest.frameOfSuspendedGatewayCanBeLateAndItsTimeTagShowsThat`). That a client cannot notice the pause is now an assumption of the threat model. That release deleted the expected failure, which has since been restored. See [the gateway as a pipe](../gateway-pipe.md).
