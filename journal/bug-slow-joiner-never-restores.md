# A joiner that needs more than two checkpoint intervals does not finish its restore (open)

**Found by.** A developer (a model) suspected it from the source of [the LSM store](lsm-switch.md). A reviewer (a model) measured it.

**How it shows.** A simulated joiner starts with an empty disk, at 50 messages/s and a checkpoint each second. The times run from 1 s after the loss of the disk to admission.

| extra delay of its links | seeds | Merkle tree: median, range | LSM store: median, range |
| --- | --- | --- | --- |
| 200 ms | 8 | 0.4 s, 0.2 to 1.1 s | 1.3 s, 0.8 to 2.3 s |
| 300 ms | 8 | 1.3 s, 0.9 to 13.7 s | 9.7 s, 1.2 to 14.1 s |
| 400, 500 and 600 ms | 1 | over 40 s | over 40 s |

Without load, both took at most 3 s at 300 to 600 ms. The first test used 600 ms, and failed on the tree too. The second used one seed, and passed by chance.
The present limit is what the tree reached. The cause below is from the source, not from a trace.

**Cause.** Members keep a checkpoint for two intervals, and then the joiner moves to a newer one. Heavy writes shorten the intervals and change more files.

**Disk space.** A joiner deletes no complete file before its restore ends, so the files of its earlier targets accumulate. By the source, its host
can then kill it at the disk limit, sooner if [a hostile predecessor left junk](sealed-files.md#limits). That was not run, and has no test.

**Not fixed.** Members could keep a joiner's checkpoint, which their disk limit would have to cover.

**Test.** `CompactionScenarioTest.joinerThatNeedsMoreThanTwoCheckpointIntervalsIsAdmittedUnderLoad` is expected to fail.
