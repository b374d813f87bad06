# `unreachable` came after 10 to 26 s

Found by an independent tester (a model). Fixed for a process that follows up to 10 groups, and **open** for more.

**Symptom.** With 4 of 7 replicas suspended, a display showed its points as current for up to 26 s. From reading, a group that a killed move had paused was never reported.

**Cause.** Reachability counted open links and the lease, and a follower sends nothing that needs a quorum.

**Fix.** `GroupProbe` sends an ordered read once a group has been idle for 1 s, and the group is unreachable once that has had no answer for 2 s.

**Rejected.** A ping to each member is cheaper, but passes in a paused group and after a revocation.

**Tried.** The first version counted silence only from the sending of a read. An event during that read then delayed the report until its timeout, after 17 s.

**The first fix caused a worse bug.** Its tester noticed that an alarm stream is nearly always idle. So 150 consoles of 300 groups would send 45,000 ordered reads a second, beside the fleet's 25,000 messages.
That was computed, not run. A process now sends at most 10 such reads a second, so with 300 groups it probes each once in 30 s, and the lease's end reports silent members first, as before.

**Fix to try.** Ping the members of each shard, which needs no commit, and keep the slow reads for paused groups and revocations.

**Cost.** Up to 10 ordered reads a second for each following process.

**Test.** `StreamInterfacesTest.groupThatKeepsItsLinksButCommitsNothingIsUnreachable`, and `GroupProbeTest`, whose case of 300 groups is expected to fail.
