# A standby's queue filled with notices, and dropped commands

**Found by.** An independent tester (a model), by reading. The test below reproduced it.

**How it showed.** A command had no result, so the standby probed twice a second. After 35 minutes it dropped
each new command, and after a takeover it acknowledged them without a result.

**Cause.** Each notice of a probe took one of the 4,096 entries of `CommandExecutor`.

**Fix.** An event that is no command only raises the sequence number of the last entry.

**Cost.** None.

**Test.** `RecoveryScenarioTest.standbyKeepsCommandsBehindOneWithoutResult`.
