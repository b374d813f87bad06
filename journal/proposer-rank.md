# Who proposes: each client ranks the slots

**Problem.** The starting design had one rank for the group, lowered for a lane that is silent, slow or
censoring, and required that a hostile client's partial multicast demote no correct proposer. Members
cannot tell those apart: "the proposer ignored this request" and "the client never sent it to the
proposer" look the same to the other six. These options were compared on paper.

| option | why not |
| --- | --- |
| demote when a hedge wins | a hostile member proposes out of turn, wins, and takes the role |
| demote on complaints from 3 members | a hostile client sends to all but the proposer, and all complain |
| the same, counting distinct clients | censoring one console must be enough, and a group may have one |
| forward the request to the proposer, then complain | one more hop and timer in every hedge, and the hedge commits first anyway |
| **the client ranks, in its signed request** | chosen |

A client knows what it sent to whom, and sees which lane carried its request. A hostile one harms only
its own latency. No agreement on rank is needed. The cost: each client learns by itself, so an attack
costs one or two slow requests per client instead of per group, and clients that have drifted apart
share fewer batches.

**Hedge timers use only local measurements.** The first plan was to wait for a multiple of the observed
commit time. A hostile proposer controls that time on its own lane and could raise it step by step to
the 50 ms cap without ever being hedged. The allowance now comes from the replica's own syncs and its
own lane's commits.

**Needless batches.** Each vote is a sync on every host. Two flooding lanes at the vote budget would
cost 7,000 syncs a second per group, and the disk gives 44,000 in all. A batch that holds no request
that its lane had cause to propose is therefore voted for at 20 a second. A first idea, to accuse a
lane that is held back for seconds, was dropped on paper: a hostile client can time its copies so that
a correct member's hedges look needless.

**The test of proposals out of turn counted compactions.** It took every committed batch that was
neither direct nor a correct member's proposal for a hostile one, and allowed 9. Pacing the
announcement of views shifted the simulated timing, and the count rose from 9 to 10. The first guess,
that members now skipped lagging proposers, was wrong: all 10 were compaction records, and no hostile
proposal committed. The test now subtracts those records and requires 0.
