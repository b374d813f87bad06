# The shared flush would stop flushing after 2^31 journal commits

**Found by.** A reviewer (a model), in the source of ext4 and jbd2. It was not reproduced, which would take weeks of
commits.

**Cause.** `replicas/flush` never changed. ext4 compares the 32-bit id of its last transaction with the journal's, takes
an old id for a future one, and sends no flush.

**Fix.** `FlushFile` creates and syncs a new file at each start and every hour, on a thread of its own.

**Cost.** One journal commit an hour.

**Test.** `FlushFileTest` shows that the inode is replaced. No test shows the kernel's behaviour.

The flush still relies on ext4, as docs/concepts/storage.md says. No real power loss has tested it.
