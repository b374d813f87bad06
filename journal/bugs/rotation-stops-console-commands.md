# `client rotate` stopped a console's commands and released its selections

Found by an independent tester (a model).

**Symptom.** At the first use of a rotated bundle, the console's waiting command expired, and another console could operate its selected point.

**Cause.** `CommandIssuers` took every rise of the credential's generation for a revocation.

**Fix.** The roster already has two markers for a console's last rotation, and the grid application now reads them: a rise within their range ends nothing.
A revocation or a replacement lies above that range, and the next rotation begins above it. Consecutive rotations extend one range. No format has changed.

**What failed.** At first the range started at the console's highest generation in any group. After a group was withdrawn from a console, the next rotation
therefore still ended its commands in the other groups. Each group now has its own start, and withdrawn groups get the markers too.

**Test.** `RevokedConsoleTest.rotationsKeepSelectionAndUnclaimedCommand` and `replacementBetweenRotationsEndsUnclaimedCommand`, and
`ClientListTest.rotationStartRisesOnlyAfterAReplacement` and `rotationStartsAtEachGroupsOwnGeneration`.
