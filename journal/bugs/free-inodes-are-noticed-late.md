# A disk counted as full for 30 s after it had inodes again

**Found by.** Reading [the fix for missing inodes](missing-inodes-count-as-crashes.md), which caused it. No release has it.

**How it showed.** The wormhole reported no free space for 30 s. A throttled shard's replicas wait for space, so they would start that much later. That was not run on a real cell.

**Cause.** Only a replica's start checked the inodes, and the failed check postponed the next start.

**Fix.** A failed check is repeated every second, off the event loop, until it succeeds.

**Cost.** None on a disk with inodes.

**Test.** `HostFaultTest.diskWithoutInodesHasNoFreeSpace`, whose new last part failed before.
