# Acknowledging each event of a backlog by number blocked the client

Found by an independent tester (a model) of [the fix](replayed-acknowledgement-removes-other-event.md).

**Symptom.** At 64 kbit/s, 98 of 250 acknowledgements and half of the other messages expired.

**Cause.** Each call read and sent the checksums of all earlier events.

**Fix.** The client keeps the checksums of the last 256 events that its listener was given, and a call names only those after the previous
call. If that one fails, it repeats the whole range.

**Later.** Another tester saw 116 of 250 fail in 1 of 3 runs on the nearly full link, and did not trace the first failure. Each failure made the next call
read and send the whole range, so failures could sustain each other. A later call now names only its own events, and the range is repeated once,
after the first call that succeeds.

**Test.** `GroupClientTest.acknowledgementsOfABacklogNameEachEventOnce` and `OutboxBindingTest.repeatsTheWholeRangeOnceAfterConsecutiveFailures`.
