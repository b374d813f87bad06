# Under `replay`, an acknowledgement by number or by cursor removed another event

Found by a review of the code (a model).

**Symptom.** If the new version emitted other outbox events, a logged `acknowledge(sequence)` or `acknowledge(cursor)`
removed those that now had its numbers, and nobody received them.

**Cause.** Both named a range and a time, and a replay keeps the times.

**Fix.** The client acknowledges checksums. Unless its listener was given the events, it reads them with `READ_CHECKSUMS`. A placeholder keeps the
acknowledgement's position among the client's messages. The same mistake was in two more forms, which now fail with
`HistoryChangedException` if they would remove anything: a number that the client's listener has not reached, as one that
an earlier process saved before a format, and a lagging thread's number from before a change.

**Cost.** One more round trip for such a read, for which later messages wait. A program without a listener can no longer empty its outbox by number.

**Test.** `GroupClientTest.loggedAcknowledgementCoversNoEventThatReplayHasChanged`,
`newClientAcknowledgesNoEventByUnreadNumber` and `laggingThreadAcknowledgesNoEventOfNewHistory`.
