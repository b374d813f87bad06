# A valid command expired behind the substation's own telemetry

Found by an independent tester (a model). Caused by [the check for revocations](revoked-command-stays-in-outbox.md). The wait behind unsent updates is fixed. That behind requests in flight is **open**.

**Symptom.** A substation on 64 kbit/s published 3,000 points on the client that consumed its outbox. Three commands reached that client within 3 s, and were delivered as expired 11 to 20 s after their commit.

**Cause.** The check's query joined the end of the client's queue, since `urgent` does not overtake. A full queue also refused it.

**Fix.** The new `GroupClient.queryUnordered` puts it first and outside the limits on pending messages, like the client's acknowledgements. A check has one query at a time.

**What remains.** The query still follows its session's requests in flight. In the script, the commands are now live and granted, but after 3.7 to 6.4 s, against 1.0 to 2.8 s without the check.
So the script, which allows 5 s, still exits with 1, and a command with a shorter expiry can still be dropped on a saturated link of 64 kbit/s.

**Tried.** A request without any of the queued updates gained nothing: 3.6 to 6.3 s. A second session was prototyped in the script's program, whose listener sent the query through another `GroupClient`. One run each, on a busy machine:

| the query's client | delays of the 3 commands |
| --- | --- |
| the busy one, as today | 4.9, 3.9 and 6.6 s |
| a second, opened at the first check | 7.5, 7.0 and 6.5 s |
| a second, already open | 2.7, 2.9 and 4.3 s |

Opening it on demand is worse, since its handshakes share the saturated link. Keeping it open would double the connections and leases of every substation, also of those on fast links, so the library does neither.
A program can do the last itself, by consuming its outbox on the second client that the manual advises for claims. A second session on the same links was not built: its frames would follow the same queued bytes.

**A standing claim avoids it.** A revocation leaves a claimed command live, and only the holder can return its grant. So the answer for a grant that this runtime still holds is known, and no query is sent
(`StandingClaimClientTest.checksOnlyAnotherProcessesGrantForARevocation`). For other commands the round trip stays: evidence that the members push could have waited in a buffer while the revocation committed.

**Tests.** `RevokedDeliveryTest.queryOvertakesTheProgramsUnsentUpdates`, which failed before, and the script `fixes-of-clients/revocation-check-waits-behind-telemetry`.
`queryOvertakesTheProgramsRequestsInFlight` is expected to fail. The check stays despite this bug, since executing a revoked console's command is worse.
The older script `e8-telemetry-fills-outbox` also failed with the first version, and holds with the fix.
