# After a rollback under slow clocks, a withdrawn cursor skipped alarms

Found by an independent tester (a model): `reproductions/core/cursor-misses-rollback-with-slow-clocks`. Fixed, at first without the cases under "Not covered".

**Symptom.** Copies of all hosts' `state` were put back, with wall clocks 600 s behind. `watch --cursor` continued after a withdrawn event, and skipped 3 new alarms without a `gap`.

**Cause.** A cursor may name an ancestor of its entry's branch, so `BranchPosition.isWithdrawn` dates an entry that is later than a fork to that fork's branch. Slow clocks put the fork
before the entries that it withdraws. The check of the previous event asked only that it be no later than the cursor.

**Fix.** It concerns only an entry that nothing but its time places on a later branch. Such a cursor, and its acknowledgement, are refused if the entry's index or time is ahead of the log.
A subscription also reads the previous event, which must have exactly the cursor's time. `onStart` waits for that, since its cursor names the present branch, and `watch` saves it.

**Cost.** `onStart` takes one more round trip for such a cursor. One is now refused although valid if it names an ancestor and was also moved back with `withNextSequence`. No command does that.

**Rejected**, by reading.

| option | why not |
| --- | --- |
| Refuse also if the previous event is dropped. | Release 0.4.0 names the branch on which a subscription began, and an outbox drops each acknowledged event. Its cursors would fail after a power failure or a move. |
| Mark a new cursor's branch as exact, by storing its id as the entry's time. | Replicas can outlive a cold start, and deliver an event of the next branch under the old lease. That cursor would be refused, and so would its acknowledgement. |
| Begin the epoch after the hosts' sync markers. | A reboot removes them, and slow clocks usually follow a reboot. |

**Not covered.** Once the new branch has passed the cursor's index and time, these still rest on the clocks: a cursor at a gap, one whose previous event is dropped or excluded by the filter,
and `acknowledge(cursor)` without a subscription. For a dropped event, a valid cursor of 0.4.0 has the same text as a withdrawn one.
The agreed time also starts below the withdrawn times, of which no host has a record.

**Tests.** In `ForkTest`, `refusesWithdrawnCursorAfterRestoreWithSlowClocks` and the two that end in `ThatIsAheadOfTheAgreedTime`. `resumesFromCursorThatNamesAnAncestorOfItsBranch` guards valid cursors.
`refusesWithdrawnCursorOfDroppedEventThatTheAgreedTimeHasPassed` failed until the change below.

**Closed** by [random branch ids](../branch-ids.md). A cursor names the exact branch of its entry. The checks of times above remain only for cursors that a release before 0.5.0 saved, whose text cannot decide those cases.
