# `FleetClient` delivered a revoked console's waiting command as live

Found by an independent tester (a model). [The first fix](revoked-command-stays-in-outbox.md) had left it open. Fixed.

**Symptom.** A console was revoked while a `FleetListener` executed its first command. Its second was delivered as live 3 s later. `serve` and `watch --groups` did the same behind a slow reader.

**Cause.** The check ran before the queues of `FleetSubscription` and `FleetLines`, as [that of the expiry](fleet-delivers-expired-command.md) once did.

**Fix.** It now runs wherever the expiry is checked: at the listener's call, and in the revalidator before a line is written. The subscription reports outages while it waits for the answer.
`FleetLines` gives an outbox one line at a time, since a line could otherwise expire while the next of its batch waits. If the client closes first, the check throws, so that no cursor passes the command.

**Cost.** The revalidator can block for an outbox command. If an outage begins while a command waits for a slow reader of `serve` or `watch --groups`, that stream is silent until the group answers or the command expires.
Bytes that are already in a pipe or socket cannot be recalled.

**Rejected.** Delivering the command as expired after a timeout would drop valid commands in a short outage.

**Tests.** `RevokedDeliveryTest.fleetClientDetectsRevocationDuringTheListenersPreviousCall`, `queuedLineDetectsRevocation` and `fleetClientReportsOutageDuringCheckAndKeepsTheCommand`, which failed before,
and the script `fixes-of-clients/fleet-delivers-revoked-command`.
