# `FleetClient` gave an expired command as live

Found by an independent tester (a model). Fixed.

**Symptom.** Behind a slow listener, a command arrived as live 13 s after its expiry. `serve` and `watch --groups` did the same behind a slow reader.

**Cause.** The expiry was checked before two further queues, in `FleetSubscription` and `FleetLines`.

**Fix.** The subscription checks it at the listener's call, and gives that check to the listener by `onSubscribe`. `FleetLines` keeps each event, and repeats the check
directly before each write. Bytes that are already in a pipe or socket cannot be recalled, as with `watch` for one group.

**Cost.** Up to three reads of the clock for each event.

**Test.** `StreamInterfacesTest.eventThatExpiresBehindASlowConsumerIsNotLive`, for all four interfaces.
