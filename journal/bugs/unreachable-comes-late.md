# `unreachable` came after 10 to 26 s

Found by an independent tester (a model). Fixed, except for a group that is not moving and stops committing while its shard answers, in a process that follows more than 10 groups. That remained.

**Symptom.** With 4 of 7 replicas suspended, a display showed its points as current for up to 26 s. From reading, a group that a killed move had paused was never reported.

**Cause.** Reachability counted open links and the lease, and a follower sends nothing that needs a quorum.

**Fix.** `GroupProbe` sends an ordered read once a group has been idle for 1 s, and the group is unreachable once that has had no answer for 2 s.

**Rejected.** A ping alone is cheaper, but passes in a paused group and after a revocation.

**Tried.** The first version counted silence only from the sending of a read. An event during that read then delayed the report until its timeout, after 17 s.

**The first fix caused a worse bug.** Its tester noticed that an alarm stream is nearly always idle. So 150 consoles of 300 groups would send 45,000 ordered reads a second, beside the fleet's 25,000 messages.
That was computed, not run. A process now sends at most 10 such reads a second, so with 300 groups it probes each once in 30 s, and the lease's end reports silent members first, as before.

**Fix for more than 10 groups.** `ShardProbes` pings each idle shard once a second, through one of its groups. The ping is a lease renewal from every member, which replicas of 0.4.0 answer too,
and which fails without 4 members or without the wormholes' quorum. After 1.5 s without an answer, each idle group of that shard gets its read at once, and is unreachable unless that is answered within 0.5 s.
The read decides, since a member's link is dropped after 5 s, and a report that depended on the ping alone would then be withdrawn.

`CheckRequest` would be a smaller ping, but needs a session, and passes while the wormholes are down. An urgent renewal would not wait for up to 1 s, but each costs a wormhole a certificate.

**Fix for a paused move.** The source's replicas send the placement to the group's clients when its move begins, which precedes the freeze. While `GroupClient.isMoving`, the group is read once a second, outside the share of the reads.
Clients of 0.4.0 accept that frame. With replicas of 0.4.0, a client learns of the move only from its next link.

**What remains.** A group that commits nothing for another reason, such as a stalled application, while its shard answers pings, waits for its share of the reads: 30 s with 300 groups. To its follower it equals an idle group until a read is sent.
So reporting each of 300 within 3 s takes 300 reads a second for each console, which was the first fix's bug. A notice from the replicas needs a new frame, at which a client of 0.4.0 drops the link, and a hello that asks for it. That was not built.

**Cost.** Up to 10 ordered reads a second for each following process, and one for each group of a silent shard. With more than 10 groups, 7 grants and one signature check a second for each idle shard:
about 70 kB/s for 25 shards, by calculation. A replica signs no more often than once a second for them. A round trip of over 0.5 s can give such a process a false `unreachable`.
A move sends each of its group's clients one more placement on each link, and costs each follower one read a second until a link opens after its end.

**Tests.** `StreamInterfacesTest.groupThatKeepsItsLinksButCommitsNothingIsUnreachable`, `MemberPingTest` and `GroupProbeTest`, whose case of one silent group among 300 was expected to fail.
The script `fixes-of-clients/unreachable-comes-late` suspends 4 replicas of a shard, with 100 groups. The last report came after 5.2 s without the pings, and after 3.0 s with them, in one run each; the first figure depends on the time to the next read.
For a move: `GrowthScenarioTest.tellsOnlyTheGroupsClientsOfItsMoveBeforeThePause`, which failed before, and `GroupProbeTest.reportsPausedMoveOfOneOf300GroupsWithin3Seconds`.
The script `fixes-of-clients/paused-group-is-reported-late` suspends 3 moves among 100 groups, which were reported after 2.8, 2.7 and 2.9 s. It was not run before the fix.

**Closed** by [pushed progress](../pushed-progress.md), which has replaced the probes above and their tests. See `ProgressTest.reportsStallWithin3Seconds` and `GrowthScenarioTest.onlyThePausedGroupIsStalledWithin3Seconds`.
