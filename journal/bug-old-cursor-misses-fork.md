# An old cursor is accepted after a replay or a restore has withdrawn its position

Found by a review of the code (a model).

**Symptom.** It is open. A cursor that release 0.2.0 saved, or one that was idle through the fork and 8 later cold starts
or replays, resumes at its sequence number. It can then skip or repeat events without notice.

**Cause.** The first has no log position, and a lease lists only 8 forks. The remaining check compares the time of the
cursor's last event, which a replay keeps, and which a restored stream may not retain.

**Tried.** Nothing in code. Refusing such cursors would also refuse valid ones, after an upgrade or 8 power failures.
See [event identity](event-identity.md).

**Test.** `ForkTest.replayInvalidatesCursorOfEarlierRelease` and
`replayInvalidatesCursorThatWasIdleThroughEightLaterForks`, which are expected to fail.
