# A valid command expired behind the substation's own telemetry

Found by an independent tester (a model). Caused by [the check for revocations](revoked-command-stays-in-outbox.md). The wait behind unsent updates is fixed. That behind requests in flight is **open**.

**Symptom.** A substation on 64 kbit/s published 3,000 points on the client that consumed its outbox. Three commands reached that client within 3 s, and were delivered as expired 11 to 20 s after their commit.

**Cause.** The check's query joined the end of the client's queue, since `urgent` does not overtake. A full queue also refused it.

**Fix.** The new `GroupClient.queryUnordered` puts it first and outside the limits on pending messages, like the client's acknowledgements. A check has one query at a time.

**What remains.** The query still follows its session's requests in flight. In the script, the commands are now live and granted, but after 3.7 to 6.4 s, against 1.0 to 2.8 s without the check.
So the script, which allows 5 s, still exits with 1, and a command with a shorter expiry can still be dropped on a saturated link of 64 kbit/s.

**Tried.** A request without any of the queued updates gained nothing: 3.6 to 6.3 s. A second session for the query is untried, and is the likely fix: the script's claims take one, and need under 1 s each.

**Tests.** `RevokedDeliveryTest.queryOvertakesTheProgramsUnsentUpdates`, which failed before, and the script `fixes-of-clients/revocation-check-waits-behind-telemetry`.
`queryOvertakesTheProgramsRequestsInFlight` is expected to fail. The check stays despite this bug, since executing a revoked console's command is worse.
The older script `e8-telemetry-fills-outbox` also failed with the first version, and holds with the fix.
