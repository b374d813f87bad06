# Updates of one refused point let the lease expire

**Found by.** An independent tester (a model), on a `gridcast dev` cell with a scripted outstation.

**How it showed.** With one refused cyclic point, a connected gateway's other points were `not_topical` in 46
of 60 reads.

**Cause.** Submitting an update postponed the renewal, but a refused update does not extend the lease.

**Fix.** Only a committed message postpones the renewal.

**Test.** `GatewayRefusalTest.rejectedUpdateDoesNotPostponeRenewal`.
