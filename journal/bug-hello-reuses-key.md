# A view admitted a removed key, or the key of another member

**Found by.** An independent tester (a model).

**How it showed.** A faulty replica announced the key of slot 2 and forwarded its connections there. A client then
accepted a reply from 2 processes. Another announced the key of its own removed incarnation.

**Cause.** `SlotLifecycle.addJoiner` compared the key with its own slot of the current view only.

**Fix.** A join is refused, as a crash, if any slot or successor has the key, or if it is among the last 1,024 keys of
the group. [Older keys](bug-hello-reuses-old-key.md) are an open bug.

**Cost.** Up to 8 KiB for each group in the cell's snapshot.

**Test.** `JoinerKeyTest.refusesKeyOfAnotherIncarnation`, also across a restart from snapshots.
