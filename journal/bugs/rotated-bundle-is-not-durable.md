# A power failure undid `client rotate`

**Found by** an independent tester (a model).

**How it showed.** The printed path held the old key after the restart.

**Cause.** The bundle's rename was not followed by a sync of its directory.

**Fix.** `ClientRegistry` syncs the directory, also after it deletes a read-only setting. Of the other renames in the product, the token file of `serve` had the
same mistake. The rest sync their directory, or move files that are generated again or are logs.

**Cost.** One `fsync` for each bundle.

**Test.** `ClientListTest.rotationSyncsTheDirectoryOfTheBundle`.
