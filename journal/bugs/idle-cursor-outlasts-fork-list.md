# A cursor that is idle through 256 cold starts is refused

Open. Found by a review (a model) of [the fix for old cursors](old-cursor-misses-fork.md).

**Symptom.** A cursor whose last event precedes the group's last 256 cold starts fails with `InvalidCursorException`, even if all were ordinary power
failures. Nothing is lost or repeated without notice. A running client, and a cursor that is idle through 255, are not affected.

**Cause.** Each cold start adds a fork, and a group keeps 256. A cursor from before all of them may have been withdrawn by one that was dropped.

**Why each cold start needs an entry.** Hosts that start from their disks cannot tell a power failure from a restore of backups that were taken at
that moment: the disks are equal. Only a client that saw later entries can, by comparing its position with the fork.

**Tried and failed.** Accepting such a cursor after the check of its last event's time against the retained stream. The test of this bug then passes, and
`ForkTest.replayInvalidatesCursorThatWasIdleThroughLaterForks` fails: a replay keeps indexes and times, so a withdrawn cursor is accepted. That trades a
refusal for a wrong answer. A checksum of the last event would miss a change of earlier ones, and an outbox has usually dropped that event.

**Why no bounded list is exact.** A cursor may have been saved just before any of the forks, and is valid if its index is at most that fork's. The
answer therefore needs every fork's index. No fork can be merged as idle, since each cold start commits views, which are events of the group stream
and positions of running clients. An exact answer needs a list without a limit, which a client queries: a new protocol operation and stored layout.

That a cursor now also names [the branch that committed its entry](restore-refuses-retained-cursor.md) does not help: whether that branch's next fork kept the entry is what the list has dropped.

**Test.** `ForkTest.powerFailuresInvalidateNoCursorThatIsIdleThroughAllListedForks` is expected to fail.
`powerFailuresInvalidateNoClientAndNoCursor` covers a running client through 512 cold starts, and a cursor that is idle through 255.
