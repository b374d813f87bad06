# A running hostile predecessor can delay its successor (open)

**Found by.** Developers (models), from the source of [sealed files](sealed-files.md). Neither case was run with a hostile replica.

- **A restart.** An `open` for writing that passed its permission check before the seal breaks the lease later, and the host kills the successor.
  Its next start hashes its files again.
- **No report of a missing checkpoint.** A predecessor can exchange a file for a FIFO between the successor's check and its `open`, which blocks one worker.
  The restore from peers goes on. But `FileImporter` reports no missing checkpoint during a copy, so a recovery that needs this report waits until that host is stopped.

**Not fixed.** Both choices protect data: the first from a changed file, the second from a recovery that discards the only copy.

**Test.** None is expected to fail. `SealTest` shows the kill, and `StateRuntimeTest` the restore beside a blocked worker.
