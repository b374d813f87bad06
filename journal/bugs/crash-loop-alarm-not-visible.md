# The alarm `crash_loop` lasted 25 ms

Found by an independent tester (a model). Fixed.

**Symptom.** After 3 kills of a slot's replica, the audit log had the exclusion, but none of 60 scrapes showed the alarm.

**Cause.** The alarm was derived from the slot's suspicion, which the exclusion clears at the scheduler's next scan. A successor's crash loop
sets no suspicion, and raised no alarm at all.

**Fix.** The third crash of either occupant sets `SlotState.crashLoopExpiryMicros` 5 minutes ahead; a replay clears it. Only the status
reads it, so it is not stored, and a wormhole that loads a later snapshot lacks the alarm while the others have it.

**Cost.** The group is `degraded` for those 5 minutes. The status call has one more field for each slot.

**Tests.** `HealthScenarioTest.keepsCrashLoopAlarmAfterTheExclusion`, which failed before, and `CrashLoopTest` for the duration.
