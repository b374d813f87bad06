# A client got correct proposers excluded

Found by an independent tester (a model), in an unreleased fix. Fixed.

**Symptom.** One client signed a small and a large body for each sequence number. Three correct members were wiped for flooding.

**Cause.** The first fix of [forged proposals](forged-obsolete-proposals-are-free.md) credited a proposer with the answered body, and debited the one that it had carried. The client chose both.

**Fix.** That accounting is removed. A proposer is blamed only for a wrong signature, which no client can cause.

**Test.** `OrderingAttackTest.clientThatSignsBodiesOfUnequalSizeGetsNoProposerThrottled`, which failed before.
