# A revocation missed a bundle that was rotated while the clock was ahead

**Found by** an independent tester (a model).

**How it showed.** After the clock was corrected, `client revoke` and `client add` exited with 0, and the stolen, unused bundle stayed valid.

**Cause.** A rotation took its generation from the clock and told no group. A revocation chose its own from the clock and the rosters.

**Fix.** `client rotate` announces the generation in the [roster markers](../roster-markers.md) before it writes a bundle. `ClientList.getNextGeneration`, now
the only source of generations, exceeds that marker, the client's entries, its bundle in the directory, and the first generation of each authority key.

**Cost.** `client rotate` writes to the groups. After one rotation with a clock that was ahead, `client list` shows that time as `SINCE` for later bundles,
until it has passed.

**Test.** `ClientListTest.revocationExceedsARotationWithAHigherClock` and `revocationExceedsARotatedBundleOfAnEarlierRelease`.
