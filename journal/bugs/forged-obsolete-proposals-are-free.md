# Proposals that could not apply were neither checked nor charged

Found by an independent tester (a model). Fixed.

**Symptom.** One member's 50 proposals a second, with 508 KiB of unsigned requests of sequence number 0, took 81 to 95 ms a second of each ordering thread, and nobody accused it.

**Cause.** No signature is checked for a request that cannot apply, and an obsolete proposal was not charged as useless, since correct members' hedges become obsolete too.

**Fix.** If a proposal has over 16 KiB of requests that cannot apply, each voter checks the signature of one, chosen at random by length. A correct proposer
has checked them all, so a wrong one is bad data. Requests that their client has really signed remain limited by that client's allowance for the proposer, as before.

**Tried.** The first fix gave each proposer a credit of the answered bytes, and charged the rest as useless frames. That let
[a client get correct members excluded](client-gets-correct-proposers-accused.md).

**Test.** `OrderingAttackTest.proposerThatPadsWithForgedRequestsIsAccusedAndCommitsNothing`, which failed before.

**Cost.** One signature check for such a proposal.
