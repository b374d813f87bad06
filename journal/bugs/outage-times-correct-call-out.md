# An outage of the control channel dropped a correct timer

**Found by.** An independent tester (a model), from reading. The simulator reproduced it; no real cell was tried.

**How it showed.** The control channel was cut for 3 s while a round with one call was open, and 2 hostile members voted only for timeouts. The group rejected the call as a `mismatch`, and a rejected timer is removed.

**Cause.** A member that had voted for its result took 2 s without a commit for a mismatch, and voted for the timeout too. After the outage, 2 such votes and the hostile ones could arrive before the fourth result.

**Fix.** After 750 ms such a member renews its lease, which a wormhole grants only once the cell log has committed. It votes for the timeout no earlier than 1 s after that.
No replicated rule changes, so it can serve beside replicas of 0.4.0.

**Cost.** One more certificate for each lone call that is undecided for 750 ms. A mismatch is still rejected after 2 s, unless the call itself took over 1 s, or the certificate over 250 ms.

**Runs.** Each row has 40 seeds, with a chain of timers and a fault of 3 s.

| fault | runs that rejected a correct call, before | after |
| --- | --- | --- |
| all control links cut, with or without 30% loss afterwards | 0 | not run |
| the cut, beside 2 hostile members | 1 | 0 |
| syncs of 3 s on all 7 disks, beside 2 hostile members | 4 | 4 |

The last row was not traced. It has more faulty members than the group tolerates: while 2 correct members are seconds late beside 2 hostile ones, the other 3 see what they would see if the call hung at 4 members.

**Test.** `TimerScenarioTest.correctTimerSurvivesAnOutageOfTheControlChannelBesideHostileMembers` failed before.
