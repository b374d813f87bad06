# A follower never replaced its conflicting records

**Found by.** A stress test that stalls machines. After quick elections, a correct wormhole committed nothing for 12 to 20 s.

**Cause.** The follower had uncommitted records of an old term. The coordinator resent several frames from the follower's last index. The first showed the conflict,
and made the follower request all records after its commit index. The later ones showed only a gap, and overwrote that request with the last index, for ever.

**Fix.** `Follower` remembers the conflicting record, and requests from its commit index for as long as the log holds it. Keeping only the lowest request of one poll
would not do: two answers that the coordinator reads together overwrite each other in the same way.

**Why the simulator missed it.** Each datagram drew a delay of its own, spread over 100 µs or more, and a round takes 10 µs. So both ends nearly always answered
each frame of a burst separately. A real link delivers a burst back to back, and one wake-up reads all of it. `DatagramNetwork` now does the same, except while a fault
delays the path.

**Tests.** `FollowerTest`, and `CommitPathScenarioTest`, which passed with the bug for 3 seeds of 3 before that change to the simulator, and failed for all 3 after it.
