# Replicas whose directory was deleted and created again exited with the last copy

**Found by.** An independent tester (a model), on 7 real hosts. The state was lost in 2 of 3 runs of `rm -rf shard-0 && mkdir shard-0` on all hosts.

**Cause.** The [fix for a deleted directory](deleted-directory-ends-replicas.md) acted only while the path was absent. The sandbox kept the unlinked directory, in which Linux creates no file.

**Fix.** `remount.sh` acts whenever its mounted directory is unlinked. It removes an empty replacement, and renames any other to `replaced-NAME-TIME`, which may be the only other copy.
It still mounts only a directory that it has created.

**Cost.** The operator must delete a renamed directory.

**Test.** `IsolationTest.replicaOutlivesTheDeletionOfItsDirectory`, whose case with a replacement failed before.
