# A batch that exceeded the budget of a call ended its connection

**Found by.** An independent tester (a model), who calculated that 512 alarms and a page of stale points
exceed the budget. The test injects the rejection; no real cell has shown it.

**How it showed.** The gateway closed the connection, and submitted the same batch for ever.

**Cause.** `LogUploader` treated each rejection as final.

**Fix.** It submits the records of a rejected batch one at a time. A record has at most 127 objects.

**Cost.** One call for each record of that batch.

**Test.** `RecoveryScenarioTest.batchThatExceedsBudgetOfCallIsSplit`.
