# A replaced gateway's claim was granted while the lease was vacant

**Found by.** An independent tester (a model), from reading. The test below reproduced it on the old code.

**How it showed.** The successor had released the lease, and the replaced gateway, still connected, was
granted a command.

**Cause.** The claim checked only that no other gateway held the lease.

**Fix.** A claim names the current lease, or says that its gateway has none and will only report a result.

**Test.** `GatewayLeaseTest.refusesClaimOfReplacedGatewayWhileLeaseIsVacant`.
