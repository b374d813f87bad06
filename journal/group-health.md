# Health from progress

Health was derived from the view. With 4 replicas stopped, the other 3 cannot exclude anyone, so the view
kept 7 members and `status` exited with 0 while nothing committed.

| option | cost | flaw |
| --- | --- | --- |
| the age of the last commit | none | an idle group looks stalled |
| `status` sends a probe message | a commit for each group and poll | a host needs a client's key; the metrics need a prober |
| the wormholes append a probe entry every second | 300 entries a second in the fleet, and checkpoints in idle groups | a hostile member can acknowledge it and still withhold votes |
| compare the replicas' counters in `status` | none | a production host sees only its own replica |
| heartbeats to the local wormhole, changes in the cell log | one local call a second, and nothing on the control channel while all is well | see below |

The last was chosen; the others were not built.

The first rule for a stall was 3 complaints. It is wrong: 3 members on the small side of a partition complain
while the other 4 serve, and so do 2 liars and one cut-off member. The rule counts active members instead, and a
recent commit, which the wormholes see for themselves, overrides the liars in a view of 5.

A member judges by its own proposals and not by pending requests, because a hostile client can send requests
that never commit.

Two cases stay undecidable in an idle group, until a message arrives: hostile members that would withhold their
votes, and hostile members that report being blocked when the quorum needs them. Both take further faults beside
the 2 hostile members, so the group is at least `degraded` by then, and has the alarm
[`stall_undecided`](bugs/idle-stall-of-hostile-members.md).
