# After a truncation or a rollback, `cancel N` can stop another command

An independent tester (a model) found it on a real cell, with the script `numbers-repeat-after-truncation`. Fixed for a truncation and a forced start, and later for restored disks.

**How it shows.** An operator has seen command 1. A truncation withdraws it, and the next command gets that number. `cancel 1` stops the new one, if that is still waiting. Claims and results carry an expiry and a checksum, and are safe.

**Cause.** A command's number took its base only from a restore.

**Fix.** No entry names a truncation, but it is recognizable: its epoch is the time of its own record, in which it also commits views. A cold start reads the clock again for its first record, after it has hashed and queued a file.
Under the revised rules a group stores the times of its last 16 truncations, and `getRestoreMicros` includes the last one before the call's epoch.

A forced start now leaves the same mark, so the replicas needed no change. Its coordinator gives the first record the epoch's own time, and writes the [`BeginEpoch` that commits a view](late-epoch-announcement.md) in every shard.
That is the coordinator's choice and no rule of the state machine, so stored logs replay unchanged.

**Cost.** One row, and numbers of 16 digits after a truncation or a forced start. A wormhole of 0.4.0 stops at a forced start that a new one leads, until its host is upgraded. A cold start whose two readings fell into one microsecond would make the numbers jump too. The simulator's do.

**Tried and undone.** With [the base of tags and occurrences](numbers-repeat-after-truncation.md), a real cell repeated no number after restored disks.
But the numbers then jump at every upgrade and power failure, whereas `Command.Receipt` says that they count the accepted commands. `UpgradeIT`, the audit and the history check all rely on that.

**Restored disks.** For restored disks no design has both properties, since [the hosts' state equals that after a power failure](restore-reports-executed-as-expired.md). The next number is then the same in both executions, and
`cancel N` must work in one of them. Refusing a bare number after every epoch would delay an urgent cancellation after each power failure.
Refusing it only for 600 s, the longest lifetime, has that cost when it matters most, and misses an operator who cancels later.
The proof holds for snapshots of block devices. A copy of files can leave a trace: the wormhole sees that its clock file's mtime and ctime differ. Taking that for a loss was not built.
A `chown`, or a move of the state to another disk, leaves the same trace, and a plain `cp` leaves none, so it would neither close the case nor keep the count.
The cases that [the other numbers' fix](numbers-repeat-after-truncation.md) does not cover remain too.

**Tests.** `RollbackTimeTest.restoreTimeRisesAtATruncationAndAtNoColdStart`, which failed before. The script `core/numbers-repeat-after-truncation` passes on a real cell. `MissingBatchScenarioTest.truncationBeginsAnEpoch` checks the view's time.
`ForcedStartScenarioTest` failed before, and the script passes with `--forced`. `RestoredNumbersTest.restoredDisksRepeatNoCommandNumber` failed until the change below.

**Closed** by [random branch ids](../branch-ids.md). Commands take the base of tags and occurrences, so their numbers jump at each epoch. A wrong cancellation is worse than a jump after a power failure, and the remainder by 1,000,000 still counts the commands.
