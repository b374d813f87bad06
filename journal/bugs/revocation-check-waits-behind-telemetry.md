# A valid command expired behind the substation's own telemetry

Found by an independent tester (a model). Caused by [the check for revocations](revoked-command-stays-in-outbox.md). Fixed.

**Symptom.** A substation on 64 kbit/s published 3,000 points on the client that consumed its outbox. Three commands reached that client within 3 s, and were delivered as expired 11 to 20 s after their commit.

**Cause.** The check's query joined the end of the client's queue, since `urgent` does not overtake. A full queue also refused it.

**Fix.** The new `GroupClient.queryUnordered` puts it first and outside the limits on pending messages, like the client's acknowledgements. A check has one query at a time.

**Cost.** The query still follows the requests that are in flight, and its request can carry half a window of updates.

**Tests.** `RevokedDeliveryTest.queryOvertakesTheProgramsUnsentUpdates`, which failed before, and the script `fixes-of-clients/revocation-check-waits-behind-telemetry`.
