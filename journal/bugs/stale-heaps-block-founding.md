# After a format, hosts with an old placement kept a grown shard from beginning

Found by an independent tester (a model) from reading, and reproduced in the simulator. The [founding from the log](stale-placement-founds-other-groups.md) caused it.

**Symptom.** A shard had gained 5 groups, 4 hosts had missed that, and the cell was formatted. None of the shard's groups served. By reading, that lasts until the rebuild of one of those hosts' replicas.

**Cause.** A replica votes for at most 4 more groups than its heap was sized for, or half as many again, and leaves the rest to its successor. A new shard has no group without that vote.

**Fix.** The limit does not apply to a shard's first placement. All groups are empty then.

**Cost.** Those replicas keep their small heaps until their next start. If a restore of large groups exhausts one, the replica exits, and starts with the heap that its host has configured meanwhile. That was not run.

**Test.** `MoveRecoveryScenarioTest.shardBeginsAfterFormatIfFourHostsHaveMissedFiveAdditions`, which timed out before. Its first version passed without the fix: an old host had learned the placement before it launched its replica.
