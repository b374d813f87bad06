# After a rollback under slow clocks, a running subscription skipped alarms

Found by an independent tester (a model): `reproductions/core/running-watch-misses-rollback-with-slow-clocks`. Fixed, at first without the cases under "Not covered".
The fix has run only in unit tests, and the script was not run again.

**Symptom.** Copies of all hosts' `state` were put back, with wall clocks 600 s behind, while `watch` kept running. Its last certificate preceded the copies. It skipped 3 new alarms, without a `gap` or a change of history.

**Cause.** As for [a saved cursor](cursor-misses-rollback-with-slow-clocks.md), `Lease.withdrawsEntries` and `GroupLog.adoptOrigin` date the last event to the new branch by its time.
After all links have failed, the follower reads its previous event again, but asked only that it be no later than before.

**Fix.** Once a follower has delivered an event, the previous event must have exactly that time. No restart, move or upgrade changes an event's time, and a gap or a filter's skip at that number is not compared.

**Cost.** None: the read already took place.

**Not covered.** A follower that is at a gap, that has delivered nothing yet, or whose last number the new branch has dropped or the filter excludes there.
Only the subscription learns of the change. The client keeps its history number and its session, so if the rollback has withdrawn one of its requests, the read that restarts the subscription may stay unanswered.

**Rejected**, by reading: to treat a certificate whose time is far before the last seen entry as a change of history. A power failure under slow clocks may withdraw nothing, and must not report one.

**Tests.** In `ForkTest`, `runningSubscriberIsToldOfRestoreWithSlowClocks`. `runningSubscriberContinuesAfterPowerFailureWithSlowClocks` guards against a false report.
`runningSubscriberIsToldOfRestoreWithSlowClocksThatDropsItsLastNumber` failed until the change below.

**Closed** by [random branch ids](../branch-ids.md). A client counts only members on the branch of its lease, so it knows the branch of every entry that it has seen.
