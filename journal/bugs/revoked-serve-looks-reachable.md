# With a revoked bundle, `serve` reported every group as reachable

Found by an independent tester (a model). Fixed.

**Symptom.** `GET /v1/groups` gave 200, and each stream gave 200 and only failures. The historian reconnected for good, and printed nothing.

**Cause.** Links and a lease outlast a revocation. A stream's status was sent before any group had answered.

**Fix.** `/v1/groups` uses [the probe](unreachable-comes-late.md), and gives 503 with a reason, as the manual said. A stream waits up to 1 s for its first group, and gets an error status if
all have failed by then. The historian prints each `failure`.

**Cost.** While no group answers, these responses take 2 s and 1 s.

**Test.** `StreamInterfacesTest.revokedBundleIsUnreachableAndGetsNoStream`.
