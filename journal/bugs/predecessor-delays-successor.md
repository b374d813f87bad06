# A running hostile predecessor could delay its successor

**Found by.** Developers (models), from the source of [sealed files](../sealed-files.md). Neither case was run with a hostile replica.

- **A restart.** An `open` for writing that passed its permission check before the seal breaks the lease later, and the host kills the successor.
  Its next start hashes its files again.
- **No report of a missing checkpoint.** A predecessor can exchange a file for a FIFO between the successor's check and its `open`, which blocks one worker.
  The restore from peers goes on. But `FileImporter` reports no missing checkpoint during a copy, so a recovery that needs this report waits until that host is stopped.

**Fix of the restart.** Linux blocks the late writer for as long as the lease is held, up to 45 s. `seal.pl` uses that time to replace the successor's link by a copy.
A replica already answers a replaced file by writing it again from its descriptor, which it then closes. Only then is the writer admitted, to a file that nobody reads.
A successor that has not done so within 10 s is still killed. `O_RDONLY | O_TRUNC` passes a lease, so the sandbox's seccomp filter refuses it, and `openat2`, whose flags it cannot read.

Two other ways were rejected on paper. Killing the predecessor is impossible from the successor's PID namespace. Stopping all its threads once after the `chown`
would prove that no `open` is in progress, but pauses a correct member at every rebuild.

**Fix of the report.** A directory that yields no verified piece for 10 s counts as lacking the rest. The report is withdrawn if a piece arrives later, and discards nothing by itself.

**What remains.** Each late writer costs two copies of one file, and the report of a restored file. A predecessor with more of them at once than the disk copies in 10 s still causes a restart.
One that supplies a missing piece every 9 s postpones the report, while the restore advances.

**Tests.** `SealTest.successorThatWritesTheFileAgainOutlivesALateWriter`, in which a shell script stands for the replica, `sandboxedProcessCannotTruncateWithoutWriteAccess`,
and `StateRuntimeTest.reportsMissingCheckpointWhileThePredecessorsDirectoryBlocksOneWorker`.
