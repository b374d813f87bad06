# An old cursor was accepted after a replay or a restore had withdrawn its position

Found by a review of the code (a model).

**Symptom.** A cursor that release 0.2.0 saved, or one that was idle through the fork and 8 later cold starts, resumed at its
sequence number, and could skip or repeat events without notice.

**Cause.** The first has no log position, and a lease listed only 8 forks.

**Fix.** A group keeps 256 forks, and a position before all of them is refused. Each link carries the list once, and not in
every lease. A cursor without a position gets that of its last event before `onStart`, and is checked like any other. One
of an earlier release without a timestamp is refused if that event follows the group's first fork, which is the upgrade.

**Cost.** Connecting takes 16 bytes for each fork on up to 7 links. A cursor that is idle through 256 cold starts is refused.

**What no fix can do.** Release 0.2.0 recorded no fork, and its cursor has only a number and a time. After a replay under
that release, or a restore whose reused event the stream has dropped, the cursor and the state equal those of a run without
it, and that run's cursor must resume.

**Test.** `ForkTest.replayInvalidatesCursorOfEarlierRelease`, `replayInvalidatesCursorThatWasIdleThroughLaterForks` and
`restoreInvalidatesCursorWithoutTimestamp`.
