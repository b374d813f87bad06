# A successor could be restarted as soon as it joined

**Found by.** The benchmark, once in about 50 rebuilds on separate machines.

**How it showed.** The audit log had `DOWN:FELL_BEHIND` 0.18 s after a successor's `JOINING`. The next incarnation succeeded, so the rebuild took about a second longer.

**Cause.** The wormhole keeps entries back to the older of two checkpoints. On simulated hosts, two commits discard those that a starting replica has not yet read. The real run was not traced, and was not repeated.

**Fix.** Before a commit discards entries, `ReplicaSession` queues those that a joiner's socket has not taken, up to 16,384. The queue acts as a longer socket buffer.

**Rejected.** Keeping more of the shard's history. That is replicated state, which wormholes of 0.4.0 compute too.

**Cost.** About 2 MB of the wormhole's heap for a joiner that reads nothing. Such a joiner is restarted later, at the queue's bound or its join timeout. A member's limit is unchanged.
An independent tester (a model) measured that on a real cell under load: a joiner that was paused for 35 s stayed for the whole pause, where it had been replaced after 6 s. Its slot has no member for that time, unless a predecessor runs.

**Test.** `RebuildTest.successorOutlastsABurstOfCheckpointsAtItsStart`, which was expected to fail. It now also requires that the same successor gets every entry and is admitted.
