# `init` accepted overlapping ports in an added cell

**Found by** an independent tester (a model), with several hosts on one machine.

**How it showed.** `init` wrote bundles for hosts with one address and overlapping ports, which could not all start.

**Cause.** The inventory's file was checked as if its groups were divided among all cells. But the earlier cells keep theirs, and an added one has ports for 5 empty shards, or for `shards`.

**Fix.** Before it writes a bundle, `init` checks each added or changed host against the shards that the cells really have, also for the last port.

**Cost.** None.

**Tests.** `GridcastCommandTest.initRefusesOverlappingPortsOfAnAddedCell`, which failed before, and `HostChangesTest`.
