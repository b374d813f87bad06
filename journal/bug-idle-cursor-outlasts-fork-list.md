# A cursor that is idle through 256 cold starts is refused

Open. Found by a review (a model) of [the fix for old cursors](bug-old-cursor-misses-fork.md).

**Symptom.** A cursor whose last event precedes the group's last 256 cold starts fails with `InvalidCursorException`, even if all were ordinary power
failures. Nothing is lost or repeated without notice. A running client, and a cursor that is idle through 255, are not affected.

**Cause.** Each cold start adds a fork, and a group keeps 256. A cursor from before all of them may have been withdrawn by one that was dropped.

**Why each cold start needs an entry.** Hosts that start from their disks cannot tell a power failure from a restore of backups that were taken at
that moment: the disks are equal. Only a client that saw later entries can, by comparing its position with the fork.

**Considered, not built.**
- Accepting such a cursor is the earlier bug, a wrong answer.
- Merging the oldest forks into one keeps the cursors from before the first, and still refuses those saved between them.
- An exact answer needs every fork, so a list without a limit, which a client queries instead of receiving it with its lease. That is a new protocol
  operation and a new stored layout.

**Test.** `ForkTest.powerFailuresInvalidateNoCursorThatIsIdleThroughAllListedForks` is expected to fail.
`powerFailuresInvalidateNoClientAndNoCursor` covers a running client through 512 cold starts, and a cursor that is idle through 255.
