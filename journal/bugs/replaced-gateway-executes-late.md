# A replaced gateway executed an old command after the next one

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** The active gateway lost the cell for 6 s between its claim and the grant. The standby
reported `on` as `unknown` and executed `off`. The replaced gateway then wrote `on`, and the breaker ended
closed.

**Cause.** Only the command's expiry bounded a grant. A probe moves the lease after 3 s.

**Fix.** A holder's claim extends its lease, and no probe ends a lease within 3 s of an extension. The gateway
writes only within 2.25 s of the submission of a message that extended the lease, and otherwise renews first.
It writes only on the connection whose lease made the claim. TCP could still retransmit the frame after a
takeover, so a test frame follows it, and the connection is reset unless the delivery is known within 2.75 s
of the last extension. A gateway without a connection may report a result only after a probe has ended the
expired lease, so the old holder cannot renew it and write.

**Cost.** Commands need a round trip to the group of under 2 s. Each command adds a test frame, and a command
that waits adds a renewal each second.

**Tried and failed.** On paper: letting the successor wait for the command's expiry. That blocks a substation
for up to 600 s.

**Test.** `GatewayCommandOrderTest.replacedGatewayDoesNotWriteItsGrant` and
`resetsConnectionWithUndeliveredCommandWhenExclusionEnds`; `GatewayLeaseTest.claimExtendsProbedLease` and
`refusesClaimWithoutLeaseWhileHolderCanRenew`.
