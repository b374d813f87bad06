# Replicas whose directory was deleted exited with the last copy

**Found by.** An independent tester (a model), on 7 real hosts.

**How it showed.** After `rm -rf` of a shard's directory on all hosts, every replica exited at its next checkpoint, before a rebuild had begun. The shard's whole state was gone.

**Cause.** The sandbox's bind mount still named the deleted directory, in which Linux creates no file. The exit closed the descriptors. The host's order came after 10 to 20 s, and for one slot at a time.

**Fix.** `remount.sh` runs as root in each sandbox's mount namespace. Within 0.25 s it creates the directory again and mounts it, and the replica copies its files back as it does for deleted files.
Meanwhile `FileSystemDisk` retries for up to 10 s. The script mounts only a directory that it has created itself, so a hostile replica can get no other's. A moved directory still works, and is rebuilt as before.

**Cost.** One idle shell for each replica. A directory that is really unwritable ends its replica 10 s later.

**Rejected.** A replica that stops voting but keeps serving needs a rebuild without 4 members, and so a change of the wormhole. The sandbox's `/tmp` has only 64 MiB.

**What failed.** The loop first ran in a subshell of `sandbox.sh`. That has the socket among its arguments, so the wormhole took it for the replica, which `IsolationTest` showed.

**Test.** `IsolationTest.replicaOutlivesTheDeletionOfItsDirectory`.
