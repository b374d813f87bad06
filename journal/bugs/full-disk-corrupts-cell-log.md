# A failed write was ignored, and a damaged log or snapshot was installed

**Found by.** An independent tester (a model).

**How it showed.** With the disk full at a restart, 7 hosts renamed a segment with a gap into place and reported
`healthy`. After a power failure a value that was confirmed as 2 read 1. A disk that stayed full installed a snapshot of
exactly 8,192 bytes.

**Cause.** `DataFile.replaceContent` used `FileChannel.transferFrom`. For a stream source it reads 8 KiB, and after a
short or failed write it returns the count so far, without the exception.

**Fix.** A plain loop of reads and writes, in which every error propagates. The wormhole exits, and the old file stays.

**Cost.** None.

**Test.** `FileStorageTest.failedWriteKeepsTheReplacedFile`, under a file size limit. The simulator has the fault
`FULL_DISK_IN_REPLACEMENT`, but on its own model of a file, so it checks only what follows the exit.

No other code used `transferFrom`. Every other channel write to a file loops, except the 32 bytes of `CallMarker`, which lie in one
block, and the disk probe, which counts what was written. `Files.write`, `Files.copy` and streams throw. Two writes did lose data on a full disk in
another way: [audit lines](full-disk-drops-audit-lines.md), and the `mkdir` of an [erasure](returning-host-fills-disk.md).
