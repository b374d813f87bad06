# `watch --topic --cursor --acknowledge` left printed events in the outbox after a kill

Found by an independent tester (a model), by reading.

**Symptom.** Events that were printed before a skipped one stayed in the outbox if their acknowledgement had not committed.

**Cause.** The cursor names only the run of handled events since the last skipped one.

**Fix.** The cursor file also lists the earlier runs until their acknowledgements have committed, and a restart acknowledges them.

**Test.** `WatchAcknowledgementTest.restartAcknowledgesPrintedEventsBeforeSkippedOne`.
