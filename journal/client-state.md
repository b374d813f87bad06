# What a client remembers, and what it asks for again

**Problem.** A process holds thousands of identities, and 2 replicas of each group may send anything.
The options here were compared on paper.

**Copies from a member that is not yet in the client's view.** Buffering them until the view arrives
needs a queue per unknown key, and a recount with the bodies at hand. The client drops them instead, and
resends its requests and subscriptions whenever a slot becomes usable: after an admission, a reconnect
or a lapsed lease. That is one path for all three. A value is then accepted only when its third copy
arrives, so only digests are stored. Storing bodies would let 2 replicas pin 2 x 1,024 x 68 KiB for each
subscription. The cost is one round trip, and only when the new member's copy is needed.

**Floods.** The first plan was a token bucket for useless frames. A correct replica sends those too:
replies to other processes with the same identity, and events after a restart. A fixed rate could close
all 7 links at once. The limit is now relative to the third-highest slot, so it cannot.

**Signature checks.** A certificate is checked only if it answers an outstanding nonce or has a newer
view. A valid one is rare by the wormhole's budget, and an invalid one closes the link for 5 s. In
`LeaseTest`, a replica that sends a forged view every millisecond for 10 s causes at most 6 checks,
renewals included.

**Cell time.** A renewal waits up to a second at the replica, and a hostile one can hold a grant for
10 s, so "the timestamp plus the time since the grant" can be far behind. The client keeps an interval,
intersects it with each sample, and also samples accepted replies. Requests expire by the lower bound and
events by the upper, so both errors are on the safe side.

**Timeouts.** Opening a new session after a timeout would let the old request apply after newer ones.
The request stays in flight instead, until the group answers it, possibly as expired. A session is left
only when a signed time is past the expiry of all that it has in flight. That also frees a client whose
session id collided with another process's (2^-20 for two in the same millisecond).

**A split between an event and a gap.** With 4 correct members, 2 can send an event just before it is
dropped and 2 send the gap. Neither reaches 3, and nobody sends more. The subscriber restarts when 3 slots
are past its cursor for 100 ms. One or two slots do not trigger it, so hostile ones alone cannot.

**CPU.** One I/O thread with 60 identities, 3,000 messages/s of 200 bytes, scripted replicas over loopback
TLS, JDK 25, on a machine with other load: 225 to 256 µs of that thread per request in four 4 s rounds,
after 295 in the first. That was not profiled. It is close to what 7 writes and 7 reads cost on sleeping
sockets (about 250 µs), so the remedy at high rates is coalescing. In `BatchingTest`, 400 messages 7 ms
apart at a 25 ms latency take about 400 requests with a fixed window of 4, and under 125 with the shrinking one.
The shrinking window was later replaced by pacing; see [peak-load.md](peak-load.md).

## Rules in detail

### Sessions

A request applies only at its session's next sequence number, and the first committed body wins. A
session has at most 4 requests in flight, and the replies to its last 4 are replicated state, so a
retry returns the first result, within the [limit on stored replies](../docs/reference/limits.md#state). A client has at most 64 sessions. Opening another evicts the least
recently used and raises the client's floor, below which no session can be opened again. Each generation of
a credential has its own sessions and floor. Members refuse a revoked key or an evicted session without ordering it.

A request that commits before its predecessor is held until that applies, within 64 KiB a client and until the next
checkpoint is taken. Otherwise it is proposed once its predecessor has applied.

### Threads

Each listener's call has a thread of its own, and may block. Futures complete on a separate pool of 4 or more threads,
where they may wait for other futures. Pass your own executor to `ClientRuntime.start` if many of their callbacks block
on something else; it then runs the listeners too. `Runnable::run` saves the hand-over, but then no callback may block.
