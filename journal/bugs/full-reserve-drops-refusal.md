# A substation with a full reserve could not store a refusal

**Found by.** A developer (a model), while fixing [the repeated validation](faulty-claim-validation-retried.md). The test below reproduced it.

**How it showed.** A validation refused a claim, and the quota refused the row that recorded this. A later claim was validated again, and could be granted.

**Cause.** The refusal's text lengthens the command's row, and the quota is charged after the call.

**Fix.** The quota's rejection reaches `applyRejectedUpdate` like any other, and no quota refuses that call's effects.

**Cost.** The reserve can exceed its limit by those rows. The retention of commands, history entries, waiting events and idempotency keys bounds them.
The stored refusal then names the quota, and not the extension's reason.

**Option not taken.** A refusal without text would not lengthen the row, but needs a new stored code, and the application cannot know whether the text fits.

**Test.** `DeferredCallTest.refusalIsStoredAlthoughTheReserveIsFull`.
