# Each run of the benchmark left files in /dev/shm

**Found by.** A model, which saw `/dev/shm/gridcast-sync-*` accumulate on a test machine. No release had it.

**How it showed.** Each run left 7 files of one page each, although `bench` promises to leave no state.

**Cause.** A host's [sync marker](snapshot-rollback-grants-claim-twice.md) must outlast its process, and is named after the cell's key. Each run has a new key.

**Fix.** `bench` deletes its hosts' markers once it has stopped them.

**Not changed.** An installed host has one marker for each boot of its machine, so nothing accumulates there. `dev` keeps its markers, since its cell can be started again.
No wormhole deletes another's marker: a data directory that is gone may be in the middle of the very restore that the marker detects.

**Test.** `BenchIT.leavesNoProcessAndNoStateWhenTerminated`.
