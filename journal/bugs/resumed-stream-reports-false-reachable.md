# A stream that resumed during an outage reported `reachable`

Found by an independent tester (a model), from reading. Caused by [the fix that ends a cursor's outage](resumed-stream-omits-reachable.md). Fixed.

**Symptom.** A consumer got `unreachable`, and reconnected to the same `serve`. It got `reachable` at once, and `unreachable` again only after the connect timeout.

**Cause.** The subscriptions of a `FleetClient` share each group's probe. Its test for an answer only said that no read was outstanding, which also holds after the old subscription's close.

**Fix.** Every outage ends only once the subscription's own client has been ready, and the group has answered or delivered an event since the subscription began and since it last saw the outage.
So the close of another subscription cannot end the outage of a running one either. A group in an outage is read once a second, without waiting for its share of the reads.

**Cost.** After a loss of links, `reachable` comes one read and one poll of 250 ms later, and each group gets that read.

**Tried.** A first test closed a subscription whose read had been sent. It passed without the fix, since only an unsent read resets the probe.

**Tests.** `StreamInterfacesTest.answerBeforeTheResumptionEndsNoOutage`, and the script `fixes-of-clients/resumed-stream-reports-false-reachable`.
