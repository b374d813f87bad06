# `unreachable` came after 10 to 26 s

Found by an independent tester (a model). Fixed.

**Symptom.** With 4 of 7 replicas suspended, a display showed its points as current for up to 26 s. From reading, a group that a killed move had paused was never reported.

**Cause.** Reachability counted open links and the lease, and a follower sends nothing that needs a quorum.

**Fix.** `GroupProbe` sends an ordered read once a group has been idle for 1 s, and the group is unreachable once that has had no answer for 2 s.

**Rejected.** A ping to each member is cheaper, but passes in a paused group and after a revocation.

**Tried.** The first version counted silence only from the sending of a read. An event during that read then delayed the report until its timeout, after 17 s.

**Cost.** One ordered read a second for each idle group and following process, however many streams that has.

**Test.** `StreamInterfacesTest.groupThatKeepsItsLinksButCommitsNothingIsUnreachable`.
