# `upgrade` failed once a move had emptied a shard

**Found by** an independent tester (a model).

**How it showed.** The upgrade of a restored `state` exited with "No value present" on all hosts.

**Cause.** It took each shard's limits, directory and application from the shard's groups.

**Fix.** An empty shard gets an empty manifest, the default limits and the image's target application.

**Cost.** None.

**Test.** `ShardUpgradeTest.convertsACellWhosePlacementHasAnEmptyShardAndAnAddedGroup`, in each phase of a move.
