# Root's first `init` after an upgrade blocked the owner's `init`

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The owner's `init` exited with 2 and `permission denied` in `fleet/cells/0`.

**Cause.** The earlier release had no `cells` directory, so root created and owned it.

**Fix.** In an existing deployment, `DeploymentWriter` creates it with `InheritedOwnership`.

**Cost.** None.

**Test.** `FileOwnershipTest.cellDirectoriesOfAnExistingDeploymentGetTheDirectoryOwner`, which detects the bug only as root.
