# Between two cells' upgrades, neither release could revoke a client

**Found by** an independent tester (a model).

**How it showed.** After a backup of the first cell, 0.3.0 refused the administrator's bundle for its version, and the new release could not talk to the second
cell.

**Cause.** Every bundle was written in version 2, which only adds rotated keys.

**Fix.** A bundle without rotated keys is written in version 1.

**Cost.** None. Release 0.3.0 still cannot read a directory with rotated keys or a read-only console, so the manual leaves those until after the last cell.

**Test.** `ClientBundleTest.hasTheVersionOfEarlierReleasesUntilAKeyIsRotated`.
