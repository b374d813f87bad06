# With a full outbox, a takeover waited for the whole lease

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With 256 waiting commands, a restarted gateway connected after 20 s. Now it takes 4.4 s,
the start of the JVM included.

**Cause.** A probe shortened the lease only if its notice fitted into the outbox.

**Fix.** A probe always shortens it. A holder whose command has waited for 1 s renews each second, so it needs
no notice.

**Test.** `GatewayLeaseTest.probeShortensLeaseWithFullOutbox`;
`GatewayTakeoverTest.renewsLeaseWithoutNoticeWhileCommandWaits`.
