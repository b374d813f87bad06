# A backup fails if one of its groups moves meanwhile

**Found** by two independent testers (models), from reading. Reproduced on a real cell, where the same backup took 9 s after the fix.

**Symptom.** The backup waited for 120 s, and failed with "made no progress".

**Cause.** It listed each shard's groups once, and asked the old shard's transfer ports for an export that the new shard had been ordered to make.

**Fix.** Once a second, a transfer compares its groups with their clients' placements. After a move, the backup lists the remaining groups again, and keeps the files that it has.
It needs new sessions: a frozen source takes the administrator's orders, whose sequence numbers the target then lacks. For the same reason the replies cannot show the move.
A restore has the same check, and fails at once with the cause.

**Cost.** `fetched_bytes` omits what the interrupted attempt fetched.

**Test.** `OutdatedDirectoryIT.backupFollowsGroupThatMovesMeanwhile`.
