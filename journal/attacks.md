# Attacks, and the defences that they changed

**Problem.** The limits in `docs/concepts/protocol.md` had been chosen on paper. The hostile replicas were written
against those numbers, to stay just inside each, and then run until they stopped hurting.

**How it was measured.** "Simulated" is `AttackLatencyTest`: exact, but it charges for syncs and the
network and not for CPU. "Real" is `workloads/attacks/` on shared 8-core virtual machines with the data
on tmpfs, because their disks stalled for 60 to 120 ms (fault-free p99 68 ms). Even so the fault-free p99
ranged from 7 to 40 ms between runs. Most real figures are single runs: a factor below 2 is noise.

## Fixes, in order

| finding | fix | before | after |
| --- | --- | --- | --- |
| Loading state excluded correct members for flooding. Their retransmissions and late hedges were waste to their peers. | Retransmit within a quarter of the waste budget; no hedge while earlier entries are unapplied; hedge timers grow with pending bytes. | 3 exclusions in a 256 MiB load | none since |
| A client that gave each replica other requests had 7 allowances, and no limit on operations per batch. | One budget over all lanes, charged at the vote; a share of a batch as a validity rule; a larger budget per lane and client, which only a hostile lane exceeds. | honest messages took 1.7 to 2.7 s (busy machine) | p99 483 ms |
| Two clients inside that budget (50,000 operations/s, 8 MiB/s) still filled the thread. | Heavy requests cost more while other clients send light ones. | p99 483 ms, 243 late | 27 ms, 0 late |
| Such clients still caused about 260 batches a second. | A client over its limit pays 4 times, and is not read. | 27 ms | 21, 14 and 12 ms |
| A proposer that raised its delay slowly moved the clients' baseline with it. | Clients compare the median of 9 requests with the lowest so far. | simulated p50 6.1, p99 7.5 ms | 1.8 and 4.1 ms |
| A lagging member fetched, from 3 to 6 peers, batches that were in its socket. | The wait grows with the pending bytes; a backlog asks one source. | 2,529 MiB sent in a run | 1,574 to 1,785 MiB |
| A lane that proposed out of turn was "timely" after half a hedge delay, and one timely batch justified 3 others. | Every out-of-turn batch uses the 20/s budget until its request is overdue. | simulated flood: 2,163 batches (750 without it) | 1,349 |
| Hedges then waited for a lane that the voter itself was holding back. | Such a lane counts as unresponsive. | simulated flood with a client: p99 11.0 ms | 2.5 ms |
| A flood of fetches stayed inside every budget. | Fetches beyond 2 per committed batch are waste, at the cost of their read. | not throttled | throttled and excluded |
| A 768 MiB load excluded the correct proposer as slow: its pongs queued behind batches. | No accusation of slowness while the group applies over 512 KiB/s. | 1 exclusion in 3 runs | 0 in 8 runs |

## Results

Two attackers and rebuilds. No run had a late message, a violation or the exclusion of a correct member.
Where there are two real figures, they are from two builds and machines.

| attack | simulated p99 / max, ms | real p99, ms | real max, ms |
| --- | --- | --- | --- |
| none | | 8 to 40 (10 runs, median 12) | 21 to 68 |
| silent | 3.1 / 8.1 | 27, 11 | 72, 21 |
| slow | 4.3 / 4.7 | 7, 13 | 24, 30 |
| censor | 2.1 / 7.9 | 16, 15 | 32, 32 |
| equivocate | 2.4 / 10.8 | 12, 17 | 23, 31 |
| lie | 2.1 / 2.4 | 13, 11 | 37, 27 |
| forge | 2.5 / 7.5 | 11, 9 | 34, 20 |
| false_ack | 2.5 / 7.1 | 10, 9 | 40, 29 |
| false_accuse | 2.1 / 2.6 | 12 | 28 |
| flood, 10 times | 2.3 / 5.0 | 18, 6 | 55, 17 |
| flood, full speed | | 15, 20 | 44, 54 |
| garbage | 2.1 / 3.0 | 16, 15 | 53, 34 |
| corrupt_state | 2.1 / 2.4 | 9 | 38 |
| slow_state | 2.0 / 2.4 | 9 | 25 |
| stolen_keys | | 7 | 24 |
| hostile_client | 2.6 / 2.8 | 14, 12 | 37, 20 |
| hostile_client and flood | 3.0 / 3.2 | 34, 25 | 119, 100 |

An intermediate build had worse runs: full-speed flood at p99 73 ms with one message at 242 ms, and
equivocate at 35 ms. They did not recur, and their cause was not established.

With 3 liars the checker reported 99 wrong answers in one second. In an alarm storm under two censors,
commands had p99 12 ms. After 3 s at 1,000 times the load, latency peaked at 4.6 s, 6,711 of 251,003
messages did not complete, and latency was normal 5 s after the end. Commands took up to 3 s in that run.

## Wrong guesses

- Pricing bytes higher under contention for every client throttled a correct one at 6 MB/s, which a
  scenario caught. Bytes now cost more only once a client has exceeded its limit.
- Voters holding a lane because of a client's debt over all lanes was dropped on paper. A hostile lane
  can show its batches to two voters only, which would then hold back correct lanes.
- Scaling the fetch timeout by the measured answer time was dropped too: a hostile source can ramp it.
- The handshakes of forge, garbage and stolen_keys looked like the cause of overload at 7 groups on 8
  cores. With a tenth of them, late messages fell by about a third, and all 8 runs still failed. They stay.
- A stolen key seemed to be accepted. The accomplice was sending its proposals to the impostor's link.
- A correct member seemed to be excluded. It was the unwiped successor of a suspect that had crashed.

## Known gaps

- A client that stays just inside its limits is never penalized: 400 batches/s, or 8 MiB/s, each.
- A proposer that delays only a minority of requests keeps its rank. Hedging caps each at about 11 ms.
- Attackers can use up a correct lane's out-of-turn budget. Its next useful hedge then waits up to about
  110 ms, once, before the client demotes them.
- An attacker that shows its proof to only 3 members stays until its planned rebuild.

## A rebuilt member excluded as slow

Both 4 GB variants with `slow_state` and `corrupt_state` met their latency and rebuild limits on
`bae017b` and still failed: during the final read-back of 49,502 records, the rebuilt member was
excluded as slow. It had written its state directly, so nothing was cached, and it applied up to 512
requests in one poll before it answered a ping. The 768 MiB runs on tmpfs could not show that. A poll
now also ends after 10 ms of applying, and replies count toward the load that suspends such accusations.

## Late answers are no longer accused

That rule did not survive saturated hosts, which excluded 90 correct members (`fleet.md`). No threshold
can: to its peers, a member on an overloaded host looks exactly like a slow attacker. And the accusation
gained nothing, since `slow` stays just under any threshold and hedging bypasses it anyway. So lateness
now only extends the timeout for silence, from 4 s to 30 s, and the rule for busy groups is gone. The
cost is that a member which is always late stays until its planned rebuild.

## The tail over 4 sites

The simulator reproduced it with round trips of 10 to 20 ms. Under `slow` with `censor`, the median rose
from 51 ms by about 5 ms a second, to 160 ms and more, and the slowest message took 205 ms. The other
mixes stayed under 140 ms. Two rules combine:

- A client whose mean latency passes 4 hedge delays (84 ms) takes the group for loaded, and returns to
  the shared order. That order ignores drift, so the slow proposer is first again, and keeps the client
  in that state. On a LAN the drift rule acts long before that threshold; here the two are 8 ms apart.
- A hedge from rank 2 waits for about 4 of its member's own commit times, which are 2 round trips each.

With direct votes the median stays at 46 ms and the slowest message takes 132 ms (`WideAreaAttackTest`).
The weakness remains for the lanes, so for large requests and for groups above 400 requests/s.

## Draining the direct votes

A member's direct votes have one budget for all clients. Six clients that sent wrongly signed requests to
2 members emptied theirs, and with 2 slow members an honest request then waited for the fallback:
a simulated p99 of 30 ms. A client may now have 4 uncommitted direct requests from the last second.

## Left open after direct votes

- On disk, `slow` and `equivocate` raise p99 from 11 to 25 and 32 ms, and on tmpfs hardly at all. The
  likely cause is the standby wait, which they can impose on one request in 4. Not confirmed.
- Floods and garbage are excluded after 9 to 20 s, where the earlier table had 3 to 17 s. The cause was
  not established; the reactive budgets changed in between.

## The hostile client's late messages were the generator's

A run with 5 late messages had a schedule lateness of 206 ms, just after the hostile clients' largest requests. They
share the generator's JVM, and ZGC was committing new heap pages; one safepoint took 115 ms to reach. `overload.toml`
once showed 1.35 s. With a pre-touched heap of 1 GiB the worst lateness in the next 35 runs was 21 ms.

The p99 comes from the first 0.1 s of each rebuild and from the largest requests. Four changes reduce the work:

- All 7 lanes saw a client's debt end at the same instant, and each proposed a batch. They now resume in turn.
- A client could keep 500 requests in the pool, and every selection scanned them. The limit is 16 for each link.
- A wrong signature or a malformed frame cost its sender nothing. Each now suspends it.
- The penalty ended after 1 s, so each tactic began with a fresh burst. It lasts 5 s.

They were not measured apart. On tmpfs, with the first three, p99 was 8.6, 6.3 and 9.2 ms against 8.4, 9.4 and 18.5
on one machine, and 13.7, 15.8 and 9.9 against 11.2, 10.7 and 17.3 on another. So a gain is not shown.

## The first second of a full-speed flood

Its p99 is set by the second in which it starts. Two things happen in it:

- Correct members spent 0.8 to 1.2 cores on the attackers' handshakes until the third tick of throttling. Connections are now
  restricted at the first throttling. CPU fell from 52 to 46 ms a message, and p99 did not change.
- Each member works through both attackers' bursts of useless frames, about 8,000, in cold code. A tenth of the burst
  took that second's median from 21 to about 6 ms, and p99 from 49, 42 and 20 to 22, 31 and 18 ms on a noisy machine. It is not kept:
  a view change can make a correct proposer's 4 full batches stale, which would then throttle it.

The attackers themselves use 1.5 of the machine's 8 cores throughout.

## One run for each attack was too few

At `1cd7faa`, single runs put `equivocate` and `forge` at 2.2 times the reference, and `hostile-client` at 3.5 with 10 late
messages. With 3 pairs each, `4439cb5` has 1.1, 0.9 and 2.0. Nothing was changed for the first two, and references
differ by more than that ratio, so their misses were probably noise. The 10 late messages were not traced; the generator's
stall is the likely cause.

Equivocators were excluded after 8 s at `1cd7faa`, and now mostly stay until the attack ends. The likely cause: a stuck lane is
evidence only while other lanes commit, and fewer requests now fall back to a lane. Counting direct commits as well was not tried.

## A stolen client key locked out its successor

Found by reading. The key opened 65 sessions with ids near the largest, which raised the client's floor beyond any
id that a new credential could choose. Sessions and floors now belong to a generation. Resetting the floor at a revocation
would have allowed replays of the new generation's evicted sessions.
