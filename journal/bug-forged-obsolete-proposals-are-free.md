# Proposals that could not apply were neither checked nor charged

Found by an independent tester (a model). Fixed.

**Symptom.** One member's 50 proposals a second, with 508 KiB of unsigned requests of sequence number 0, took 81 to 95 ms a second of each ordering thread, and nobody accused it.

**Cause.** No signature is checked for a request that cannot apply, and an obsolete proposal was not charged as useless, since correct members' hedges become obsolete too.

**Fix.** A correct proposer carries too late only what the group has answered. So each answered request gives every proposer a credit of its bytes, up to 4 MiB.
Bytes that cannot apply use it up, and the rest count as useless frames, which throttle the link and lead to an accusation.
Checking a sample of the signatures was rejected: replayed requests have valid ones.

**Test.** `OrderingAttackTest.proposerThatPadsWithRequestsThatCannotApplyIsThrottledAndAccused`, which failed before.

**Cost.** 7 additions for each answered request.
