# `client list` left a rotated console's old key valid

**Found by** an independent tester (a model).

**How it showed.** From an older directory, or after the new bundle had been moved away, the old bundle still operated breakers in the groups that the new one
had not used.

**Cause.** The entries for those groups were derived from the bundle's file.

**Fix.** A rotation records a range of generations in the [roster markers](../roster-markers.md). Once any group has a generation in that range, `RosterBuilder`
raises the console's entries in all groups to it, also those that are not provisioned.

**Rejected.** Raising every group to the highest generation would lock out a console that lost one group and got it again, since that group alone has a higher
generation of the same key. One marker with the last rotation's generation misses the first of two unused rotations.

**Cost.** Two roster entries for each rotated console and group. A rotation that 0.4.0 began has no markers, and still needs its bundle in the directory.

**Test.** `OutdatedDirectoryIT.listRevokesTheKeyBeforeARotationInTheRemainingGroups`;
`ClientListTest.firstUseOfEitherRotatedBundleRevokesTheOldKeyWithoutTheBundle` and `groupThatWasAddedAgainRevokesNothing`.
