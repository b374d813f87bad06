# Two administrators added one new client, and both commands succeeded

**Found by** an independent tester (a model), from reading. Reproduced on a real cell, with one command suspended.

**How it showed.** The later bundle of a console lacked the other's `--read-only`. A command printed a bundle that the other had revoked. A substation had valid bundles in its default group and in an assigned one.

**Cause.** `client add` read the rosters and placements only before it wrote to them.

**Fix.** Each command reads again after it has written, so at least one sees the other.

- Without an explicit `--read-only` or `--no-read-only`, it first sends a console's revocation, and then reads the marker.
- It exits with 2 if the rosters have a higher generation than its new bundle.
- For a new substation it fetches the placements again. If the substation has been assigned a group, it revokes it in the default one, and exits with 2 if that was its own bundle.

**Cost.** One more fetch of the client's rosters for each new key. A new console takes two more exchanges, and a new substation one more fetch of the placements.

**Limits.** From reading: two commands that choose the same millisecond as their generation both issue a valid key, until the next revocation or replacement ends both.
While the assigning command is suspended, the other bundle can write to the default group, and those points stay there. `--offline` checks nothing.

**Tests.** `RevocationIT.delayedFirstBundleKeepsAConsoleReadOnly`, `delayedAdditionReportsNoBundleThatAnotherHasRevoked` and `simultaneousAdditionsLeaveASubstationInOneGroup`.
