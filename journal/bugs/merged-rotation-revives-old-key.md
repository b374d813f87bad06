# An unpublished `key rotate --host` made another host's old key valid again

**Found by** an independent tester (a model), in [a fix](move-cancels-key-rotation.md).

**How it showed.** One copy of `fleet` rotated a host twice without copying its files, and another copy rotated a second host. The first copy's next placement named the second host's old key.
With one rotation in each, the first was dropped unnoticed.

**Cause.** The version of the keys is a counter. It does not show which directory has replaced which key, and the merge took all 7 from the higher one.

**Fix.** A directory has at most one unpublished key. A repeat prints the same files, and the rotation of another host is refused until the cell has that key.
`cells/C/replaced-wormhole-key` names the public key that was replaced. Only that slot is applied to a changed placement, and only while the cell still has that key.

**Rejected.** Dropping the rotation with an error: a host that was stopped meanwhile may have taken it, and would refuse another key of the same version.

**Cost.** One new file in `fleet`. The manual's order, to copy the files before the next rotation, is now enforced.

**Tests.** `CellPlacementsTest.keepsTheWormholeKeysOfTwoDirectories` and the three tests after it, and `reproductions/operator/merged-rotation-revives-old-key`.
