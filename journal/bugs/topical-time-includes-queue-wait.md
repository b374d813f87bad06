# With an extension, `topical_for_ms` overstated by the call's wait

**Found by.** A developer (a model), by reading. The test below reproduced it.

**How it showed.** A heartbeat waited 2 s behind a hanging validation. Followers then kept the gateway's points good for 6 s after it, instead of 4.

**Cause.** A queued call has the time of its own entry, and its events that of the entry which applies it. The duration counts from the event's time.

**Fix.** When a substation's queued update applies, the replica passes its shared events and the wait to `DeferringStateMachine.adjustDelayedEvent`. `DelayedEvents` subtracts the wait.

**Cost.** Those events are decoded and encoded once more. No format changes.

**Options not taken.** Clients of 0.4.0 could not decode an absolute deadline. A worker cannot know when its call will apply.

**Limit.** An application of your own that embeds the grid's classes has no direct part, and still overstates.

**Test.** `DeferredCallTest.heartbeatThatWaitsInTheQueueKeepsItsDeadline`.
