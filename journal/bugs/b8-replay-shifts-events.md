# `replay` shifted events and withdrew writes without notice

Found by an independent tester (a model).

**Symptom.** Subscribers repeated 2 events and missed 2, and a writer's confirmed count went down.

**Cause.** A replay keeps the history id and the events' times, so no check of the client saw it.

**Fix.** A replay forks the log at the checkpoint. See [event identity](../event-identity.md). Cost: clients are told also
if the new version decides everything alike, since nobody has both results to compare. A client without a subscription
sees the change only in `historyNumber()` and in its bound messages.

**Tried.** Comparing the previous event's digest was rejected: it misses a change of an earlier event, and tells no
writer.

**Test.** `DivergenceScenarioTest.replayIsAChangeOfHistoryForTheGroupsRunningClient`,
`ForkTest.replayInvalidatesOnlyCursorsThatWereSavedBeforeIt`.

The call budget now rejects the call with which the original script hangs its group, so the script was repeated with that call made through reflection.
