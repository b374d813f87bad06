# A joiner that needs more than two checkpoint intervals was not admitted

**Found by.** A developer (a model) suspected it from the source of [the LSM store](../lsm-switch.md). A reviewer (a model) measured it.

**How it shows.** A simulated joiner starts with an empty disk, at 50 messages/s and a checkpoint each second. The times run from 1 s after the loss of the disk to admission.

| extra delay of its links | seeds | Merkle tree: median, range | LSM store: median, range |
| --- | --- | --- | --- |
| 200 ms | 8 | 0.4 s, 0.2 to 1.1 s | 1.3 s, 0.8 to 2.3 s |
| 300 ms | 8 | 1.3 s, 0.9 to 13.7 s | 9.7 s, 1.2 to 14.1 s |
| 400, 500 and 600 ms | 1 | over 40 s | over 40 s |

Without load, both took at most 3 s at 300 to 600 ms. The first test used 600 ms, and failed on the tree too. The second used one seed, and passed by chance.
The limit of 5 s is what the tree reached.

**The wrong guess.** From the source, the cause was that members keep a checkpoint for two intervals, after which the joiner must move to a newer one.
Keeping the checkpoints changed nothing. A trace then showed that the restore did end, and that the joiner never asked for admission.

**Causes.**

1. A joiner asked for admission once it was at most 16 entries behind. It fetches each batch after its commit, so it stays a round trip behind:
   20 entries at 50 messages/s and 400 ms. The same holds for 2,000 entries/s and 10 ms, so a busy shard could have met it on a fast network.
2. Every second commit moved the restore, even just before its end. Each move costs 3 or 4 round trips and the changed files.

**Fix.** A joiner also counts as caught up when its lag has stopped shrinking, below 2 s, or below 100 ms if it replaces a working member.
Members keep up to 64 older checkpoints while the view has a joiner, within a quarter of the state and 256 MiB. A restore that will end within two commits
does not move, and the interval between moves doubles whenever as much is left as at the last one. A file of one piece now arrives with its digest list,
which pays for the round trips that the shard's manifest added.

The median and the range of 8 seeds, in seconds, with each row including those above it:

| change | 200 ms | 300 ms | 400 ms | 600 ms |
| --- | --- | --- | --- | --- |
| members keep checkpoints, and the interval doubles | 1.5, 0.8 to 2.4 | 10.2, 1.3 to 21.3 | over 40 | over 40 |
| admission at a steady lag below 1 s | 1.5, 0.8 to 2.4 | 5.6, 1.3 to 6.7 | 6.7, 6.3 to 7.0 | over 40 |
| an ending restore stays; the lag is watched for twice its length, not 1 s | 1.8, 0.9 to 2.1 | 3.5, 1.3 to 4.0 | 6.8, 3.2 to 7.2 | over 40 |

At 600 ms the lag settled at 1.05 s, so the limit for a vacant slot became 2 s. The simulator's pieces have 1 KiB, so its restores take far more round trips than real ones.

**Disk space.** A joiner deleted no complete file before its restore ended, so the files of its earlier targets accumulated. It now deletes those that it
has fetched itself, since no vote depends on them. What it found in its directory stays until the end, including [a hostile predecessor's junk](../sealed-files.md#limits).

**Tests.** `CompactionScenarioTest.joinerThatNeedsMoreThanTwoCheckpointIntervalsIsAdmittedUnderLoad` and its variant with 600 ms, two cases of `DeliveryTest` for the
members' budget, and `FileTransferTest.deletesWhatItFetchedForAnEarlierTargetButNoOlderFile`.
