# A full XFS kept a host from starting

Found by an independent tester (a model), in an unreleased fix. Fixed.

**Symptom.** With `state/replicas` full on 2 hosts, a restart of the cell ended both with `No space left on device`, and the cell waited with `no_coordinator`.

**Cause.** The fix of [the shared flush](shared-flush-id-wrap.md) deleted and created its file at each start, which needs a free block on XFS.

**Fix.** The new file replaces the old one by a rename. If it cannot be created, the wormhole uses the old one, and tries again every second.

**Test.** `FlushFileTest.keepsTheOldFileUntilANewOneCanBeCreated`, which failed before.
