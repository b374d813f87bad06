# Blocks beyond a file's end filled a disk unmeasured

Found by an independent tester (a model). Fixed.

**Symptom.** After `fallocate` with `FALLOC_FL_KEEP_SIZE` the disk was full, the replica was not killed, and its rebuild could not free the space.

**Cause.** `DiskUsage` summed lengths, and Java has no attribute for allocated blocks.

**Fix.** One `find` a second measures all of a host's replica directories, and counts the greater of each file's length and blocks. Unlinked files
are measured likewise. A tree with too many files ends that `find`, and another one measures the remaining trees. Refusing `fallocate` in the seccomp filter
was rejected: several `ioctl` calls allocate too.

**Test.** `DiskUsageTest.countsBlocksBeyondTheEndOfAFileOnce`, which failed before.

**Cost.** One short process a second on each host.
