# A halted host counted as a voter, and blocked every cold start

**Found by.** The simulator, at seed 39634.

**How it showed.** A host was paused through a forced start, and halted on the fork when it resumed. The other six, of which 3 were voters, never got a coordinator.

**Cause.** The sync of its admission ended after the halt, and made it a voter again. Its probes then showed 4 voters, which rules a cold start out, but it granted no vote.

**Fix.** A halted host does not become a voter.

**Test.** `PeerAckTest.hostThatHaltsBeforeItsAdmissionIsSyncedIsNoVoter`.
