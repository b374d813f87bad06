# A `reimage_command` outlived its wormhole

**Found by.** An independent tester (a model), on real processes.

**How it showed.** The wormhole got SIGKILL during a rebuild's hook. Its successor ran a second hook and admitted the replica while the first hook still ran, which
could have destroyed a member's guest.

**Cause.** The hook was a child of the launching shell, and only that shell had the parent-death signal.

**Fix.** The hook runs in a session of its own, under a shell that kills the process group when its parent dies.

**Not chosen.** A PID namespace would kill a guest that the hook leaves running. Such a guest would also inherit a lock, and block every later start.

**Limit.** Work that the hook has handed to a daemon or to another process group goes on.

**Cost.** One more shell for each rebuild with a hook.

**Test.** `HostConfiguratorTest.killsReimageCommandAndItsChildrenWithTheLauncher`.
