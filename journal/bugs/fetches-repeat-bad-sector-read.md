# A hostile peer could make a member read a bad sector every 2 s

**Found by.** Reading [the fix that repeats failed reads](failed-read-is-never-repeated.md), which caused it. No release has it.

**How it showed.** In the simulator, fetches of an unknown digest caused 9 reads of 100 ms in 20 s, on the ordering thread.

**Cause.** Any batch that a peer lacked started a retry, 2 s after the last one, however long that had blocked.

**Fix.** While a member's view has a quorum, a retry for a peer also waits 100 times as long as the last one took. A replica's own need, and a shard without a quorum, keep the 2 s.

**Rejected.** Requiring misses from 3 peers: a hostile proposer can make correct ones fetch. Retrying only the requested digest: a hostile peer knows it.

**Cost.** After slow read errors, a peer gets that batch from this member later. The thread still blocks for each read.

**Test.** `ReadErrorScenarioTest.hostileFetchesBlockAMemberOnABadSectorForOnePercentOfTheTime`, which failed before.
