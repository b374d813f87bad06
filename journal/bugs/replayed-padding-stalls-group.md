# A replayed request served as padding

Found by an independent tester (a model), after the second fix of [forged padding](forged-padding-stalls-group.md). Fixed.

**Symptom.** Two members padded their proposals with a correct console's old request of 256 KB. Up to 207 of 300 messages were late.

**Cause.** Its signature is valid, and the console's allowance is twice the rate at which the other members may fetch.

**Fix.** A voter votes for 4 MiB/s of such bytes from each proposer. Beyond that only the padded proposals wait, and nobody is accused, since a client can cause them too.

**Test.** `OrderingAttackTest.signedPaddingCommitsFarBelowTheFetchRate`, which failed before.

**Cost.** A correct proposal with over 16 KiB of requests that have meanwhile applied can wait for that allowance. One more lookup for each request of a proposal.
