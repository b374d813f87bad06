# After a restore, a cursor skipped alarms, and a running consumer got no commands

Found by an independent tester (a model).

**Symptom.** A cursor got 0 of 4 retained alarms, and a consumer 0 of 4 commands.

**Cause.** A restore was detected only by a view that went back, or by a retained event that was newer.

**Fix.** Each lease lists the group's forks. See [event identity](../event-identity.md).

**Test.** `ForkTest.runningSubscriberIsToldOfRestoreToShorterStream`,
`refusesCursorOfWithdrawnEventWhoseSuccessorIsNotRetained` and `powerFailuresInvalidateNoClientAndNoCursor`.
