# A stream that was opened during a stall omitted the group's next alarm

Found by an independent tester (a model). Fixed.

**Symptom.** `GET /v1/events` gave 200 while one group's replicas were suspended. An alarm that was published a second later never came, and no `gap` said so. `FleetClient` and `watch --groups` did the same.

**Cause.** "Now" was the stream's end at the group's first answer, which follows the messages that had waited.

**Fix.** `StartLocator` subtracts the time since the subscription from the agreed time of that answer, and searches back for the last earlier event: 1 event, then [2 to 8 times as many](filtered-start-reads-unfiltered-backlog.md) in each round. The follower starts after it.
If the stream has dropped events there, or the search fails, it reports a `gap`.

**Rejected.** A `gap` for each group that starts over 1 s late: a new process on a busy machine would report one for every group, and deliver none of the events.

**Cost.** A new subscription without a snapshot takes at least 2 further ordered reads for each group that needs over 100 ms to answer.

**Not covered.** The first 100 ms after `subscribe` may be omitted, which keeps out the events directly before it. An answer that is itself delayed for longer admits some of those.
For `GroupClient`, "now" is still the position of `onStart`.

**Tests.** `StreamInterfacesTest.groupThatStartsLateGivesExactlyTheEventsSinceTheSubscription`, and the script `fixes-of-clients/late-starting-group-misses-alarm`.
