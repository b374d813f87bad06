# After a replay, a claim or a result applied to another command of the same log entry

Found by the first run of `audit/run commands`.

**Symptom.** After a replay with a version that rejects every fifth command, commands had the claims and results of their neighbours.

**Cause.** Commands of one log entry with one lifetime have the same expiry, so a shifted number and that expiry named another command.

**Fix.** Claims and results also carry a checksum of the command's console and content, and so does [a receipt](receipt-reads-other-command.md). Cost: 4 bytes.

**Rejected.** Breaking ties between expiries: which command is the first of its entry changes in a replay too.

**Test.** `CommandsTest.refusesClaimAndResultOfAnotherCommandWithTheSameNumberAndExpiry`, and `audit/run commands --outages REPLAY`.
