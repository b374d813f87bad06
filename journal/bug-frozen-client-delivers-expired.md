# A client that a hypervisor has frozen can deliver an expired event as live

Found by a review of the code (a model), as an item to reproduce.

**Symptom.** It is open. An event that was in the socket during a hidden pause of 60 s goes to `onEvent`. The next lease
or reply corrects the clock, within 5 s.

**Cause.** The client's monotonic clock does not count the pause, and nothing else that it has shows it.

**Tried.** Only on paper. Voiding the bounds at a forward jump of the wall clock comes too late, since a guest steps its
clock after it has resumed, and it would let a wall clock affect expiry. A round trip before each delivery leaves the
same window after it. A claim is decided by the group, so it is exposed only to a pause after its grant.

**Test.** `ForkTest.frozenClientWithholdsEventThatExpiredMeanwhile`, which is expected to fail.
