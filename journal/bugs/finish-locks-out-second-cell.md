# `--finish` ended the access of a bundle from an interrupted authority rotation

**Found by** an independent tester (a model).

**How it showed.** A substation of the second cell had been rotated between the interruption and the repeat.

**Cause.** That bundle had the old key's signature, and `--finish` compared its generation with the first cell's rotation alone.

**Fix.** [No bundle is issued](interrupted-rotation-locks-out-cell.md) in that window, and `--finish` compares with the latest rotation of any cell.

**Cost.** None.

**Test.** `OutdatedDirectoryIT.interruptedAuthorityRotationStopsNewBundles`.
