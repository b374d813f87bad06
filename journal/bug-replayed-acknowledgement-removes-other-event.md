# Under `replay`, an acknowledgement by number or by cursor can remove another event

Found by a review of the code (a model).

**Symptom.** It is open. If the new version emits other outbox events, a logged `acknowledge(sequence)` or
`acknowledge(cursor)` removes those that now have its numbers, and nobody receives them. `consumeOutbox` and
`watch --acknowledge` send the second kind once, when they resume from a cursor.

**Cause.** Both name a range and a time, and a replay keeps the times. Only `acknowledge(events)` has checksums.

**Tried.** Nothing in code. `acknowledge(sequence)` may name unread events, which have no known checksum, and a cursor
would have to store one for each event. The [gateway](bug-gateway-acknowledges-by-number.md) no longer uses either.

**Test.** `GroupClientTest.loggedAcknowledgementCoversNoEventThatReplayHasChanged`, which is expected to fail.
