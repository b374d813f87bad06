# A concurrent `client rotate` made a revoked key's commands valid again

Found by an independent tester (a model), from reading. Reproduced on two copies of `fleet`, and not on a real cell.

**Symptom.** One copy rotated a console while another revoked or replaced it. The revoked key's waiting commands and selections still counted.

**Cause.** The rotation chose its start before it saw the revocation, and its end from a later clock. The revocation's generation then lay in the range that means "only rotated".

**Fix.** A console's revocation raises the start marker above itself, in the same update. The greatest marker counts, so the order of the two commands does not matter.

Consoles from 500,000,000 have a marker for each rotation, which a revocation cannot name, so the first fix missed them. Their revocations now raise a marker of their own, and a rotation
starts at the greater of the two. Its id is the unused fourth one of a lower console, by a hash of the number.

**Rejected.** An id among the hashed pairs: they collide 7 times as often. The number modulo 500,000,000: round numbers would collide.

**Cost.** One more roster entry for each revoked console. Two high consoles share a marker at odds of 1 in 500 million. The revocation of one then makes the other's rotation stop its waiting commands,
and if it precedes that rotation's `client list`, the old key stays valid in the groups that the new one has not used. No command is revived.

**Tests.** `ClientListTest.concurrentRotationDoesNotSpanARevocation` and `concurrentRotationOfAHighConsoleDoesNotSpanARevocation`, and `RevokedConsoleTest.rotationThatSpansAReplacementRevivesNoCommand`.
