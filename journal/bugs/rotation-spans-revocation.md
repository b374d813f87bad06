# A concurrent `client rotate` made a revoked key's commands valid again

Found by an independent tester (a model), from reading. Reproduced on two copies of `fleet`, and not on a real cell.

**Symptom.** One copy rotated a console while another revoked or replaced it. The revoked key's waiting commands and selections still counted.

**Cause.** The rotation chose its start before it saw the revocation, and its end from a later clock. The revocation's generation then lay in the range that means "only rotated".

**Fix.** A console's revocation raises the start marker above itself, in the same update. The greatest marker counts, so the order of the two commands does not matter.

**Cost.** One more roster entry for each revoked console.

**Still open.** Consoles from 500,000,000 have a marker for each rotation, which a revocation cannot name. There, the first use of the rotated bundle still has this effect.

**Test.** `ClientListTest.concurrentRotationDoesNotSpanARevocation`. `concurrentRotationOfAHighConsoleDoesNotSpanARevocation` is expected to fail.
