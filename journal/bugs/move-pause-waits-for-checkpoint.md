# A move into a shard without groups pauses the group for 4 to 13 s

**Found** by two independent testers (models), at load averages of 130 to 240. Moves into a shard with a group paused for about 1 s.

**Wrong guess.** Both suspected that the vote waits for a periodic checkpoint. But each committed placement makes one due, and the simulator showed no long pause. At a load average of 55, real hosts paused for 0.8 and 1.5 s.

**Cause**, from reading. A replica's CPU share is in proportion to its shard's groups. An emptied shard had the share 0, which the kernel raises to its minimum, so its replicas starved on a busy host.

**Fix.** A shard counts as at least one group.

**Cost.** On a saturated host, an empty shard's rebuilds take a share from the others.

**Test.** `CpuSharesTest.givesAShardWithoutGroupsTheShareOfOneGroup`.
