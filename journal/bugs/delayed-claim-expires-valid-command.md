# A granted command was reported expired 4 s before its expiry

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** An outage delayed the claim by 5.8 s of the lifetime of 10 s. No frame was written.

**Cause.** The local deadline counted from the claim's submission, so a delay before its timestamp was
subtracted twice.

**Fix.** If the claim's round trip exceeds the time that is left, the gateway repeats the claim. It is not
granted again, but its agreed time is a better sample.

**Cost.** One more round trip after a slow claim.

**Test.** `GatewayCommandOrderTest.delayOfClaimIsSubtractedOnce`.
