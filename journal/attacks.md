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

## Rules in detail

### The hostile kinds

The module `hostile` runs the product's replica behind wrappers that alter what it sends and
receives. The same code runs in real processes under `gridcast bench`, with the member's key and wormhole
socket, and in the simulator. None of it is in the replica image. Accomplices collude through a shared
seed. The limits that they aim at are in [protocol.md](../docs/concepts/protocol.md).

| kind | what it does |
| --- | --- |
| `silent` | Suppresses every frame, vote and accusation. |
| `slow` | Delays its votes by 190 ms. As proposer it raises the delay of its batches until a member hedges; while it is not among the first 4 proposers of an active client, it delays everything to just below the ping limit. |
| `censor` | Neither proposes nor votes for a console's request. |
| `equivocate` | Sends batches to a bare quorum, so that 3 members must fetch those that commit, and sends those 3 batches that never commit. It also votes for wrong digests. With a verified application it votes, in every group of its shard, for each round's timeout, for throttling its sender, and for a forged result. |
| `lie` | Answers on arrival with a well-formed wrong result, and forges each stream's next event. |
| `forge` | Replays requests, connects under clients' credentials, and proposes altered requests to 3 members. |
| `false_ack` | Votes for requests and proposals and confirms rebuilds on arrival, sends its batches to a bare quorum, serves nothing, and withholds 2 of 3 replies. |
| `false_accuse` | Accuses every correct member every 10 ms. |
| `flood` | Sends the multiple of the group's rate to each member and to the wormhole: fetches, pings, stale proposals, and votes. It proposes replays and hostile clients' requests. At full speed it also opens links. |
| `garbage` | Sends damaged frames to clients and 3 members, after 4 s to all members, and after 8 s to its wormhole. |
| `corrupt_state` | Serves altered pieces of files and batches to joiners, or claims to lack them. |
| `slow_state` | Sends each piece of a file just inside a joiner's hedge delay, or just inside its timeout, and batches 400 ms late. |
| `evade_rebuild` | Votes normally, but delays its progress reports and checkpoint votes by 5.5 s. As a joiner it never reports that it has caught up. |
| `late_vote` | Simulator only, beside a move or a restore. Proposes a forged revocation to 3 members while it cannot apply, and casts the fourth vote after the adoption. |
| `replay_orders` | Simulator only, beside a move. Proposes the administrator's requests of either shard whenever they can apply in its own. |
| `stolen_keys` | After the rebuild, dials the ports of every endpoint with the old key. Any answer is a violation. |
| `tamper_files` | Keeps writable mappings and descriptors of its state files. Once its host [seals](../docs/concepts/storage.md#reuse-of-a-predecessors-files) them, it changes, truncates and reopens them, and replaces them by links to a file of the host. |
| `exhaust_host` | Spins 4 threads, holds 512 MiB of memory and 1,000 files, rewrites and syncs 512 MiB from 4 threads, and tries its neighbours' ports every 20 ms. It acts only in the real sandbox; its workload is `workloads/containment.toml`. |
| `hostile_client` | Changes every 2 s between other requests for each replica, equivocation, requests for only 2, 3 or 4 members, invalid frames, the largest requests, new sessions, and repeats. |

`workloads/attacks/` has one workload for each, with 2 attackers and rebuilds in progress. `none.toml` is
their reference. `three-liars.toml` exceeds the guarantee and must fail with wrong answers.

```sh
for file in workloads/attacks/{none,silent,slow}.toml; do
  ./gridcast bench "$file" --out "results/$(basename "$file" .toml)"
done
```

In `report.json`, each entry of `faults` has the attack's `actions`, what correct members `rejected`, its
`member_seconds` and its `exclusion_delay_ms`. An attack that [stops acting](benchmark-design.md#faults-must-last) fails the run.

### Limits against hostile peers and clients

Exceeding a rate delays the sender, so nothing is lost. Limits and duplicate checks come
before signature checks. [Limits](../docs/reference/limits.md) has those on state and on the work of applying.

| what | limit |
| --- | --- |
| all clients, at each replica | 6,144 links; beyond that a new one displaces the oldest of the identity with the most, but never an identity's last 3 |
| one client identity, at each replica | 400 frames/s (burst 128) and as many resent requests, 64 MiB/s (a disk read for a subscription counts as 32 KiB), 80 links, about 1 MiB of pending requests and 16 for each link; a wrong signature or a malformed frame suspends it for about 0.5 s |
| its revoked keys, at each replica | 4 frames/s, apart from those limits |
| one client identity, in the whole group | 400 requests/s, 50,000 operations/s, 8 MiB/s for a substation and 64 MiB/s for others; a burst of 0.4 s |
| the same, while other clients send small requests | 5,000 operations/s, or 15,000 commands/s; for 5 s after exceeding its limit, 100 requests/s and 2 MiB/s, then 4 s at the ordinary limit to clear its backlog; the 5 s double up to 40 s while it keeps exceeding; a primary charges 4 times the price for requests through other members |
| one client in one batch | 20 ms of its limit, or one request; a batch with more is invalid |
| one client in one member's proposals | the same limits again, charged by every member at the commit; the votes then wait |
| open votes of a member | 4 for each client and each proposer, 16 for a client with commands while half are free, 1,024 in all, which [the groups share](fair-ordering.md#rules-in-detail) |
| one proposer | 250 batches/s, 512 KiB and 256 requests a batch |
| a peer's duplicates, pings and other useless frames | 5 ms of processing a second, at 40 µs a frame; a twentieth once it is accused of flooding |
| a proposal's requests that can no longer apply | above 16 KiB, each voter checks one of their signatures, chosen at random by length, and votes for 4 MiB/s of them from one proposer |
| a proposer's batches above 16 KiB that members fetch from a voter | while 3 members each fetch over 4 MiB/s of them, that voter's votes for such batches wait |
| batches served to a peer that lacks them | 32 MiB/s, and a joiner is read only at that rate; a member's fetches beyond 2 per committed batch are useless frames |
| new connections from the address of a peer that floods, sends a wrong hello or is marked faulty | 2/s, from its first throttling until 2 s after its last, or until a faulty incarnation leaves the view |
| a peer that has sent bad data | no link, until that incarnation leaves the view |
| bytes queued for all clients that do not read | 128 MiB, checked after each 16 MiB; those with the most lose their links |
| bytes queued for a peer that does not read | 2 MiB; it then misses proposals and fetches them later |

### Accusations

A member accuses another about once a second while one of these holds. Four accusers within 10 s
make it a suspect, which is excluded as soon as the [rebuild budgets](../docs/concepts/recovery.md#the-schedule) allow. A member that hears fewer than 3 others accuses nobody of silence or slowness.

| reason | evidence |
| --- | --- |
| silent | no answer to a ping for 4 s; for 30 s while the accuser's own rounds wait over 10 ms for a core |
| slow | the same for up to 30 s, if the member is new or a recent answer was late: over 200 ms plus 4 hedge delays |
| flooding | over its budget for useless frames 3 s in a row |
| bad data | a malformed frame, a forged request, or data that does not match its digest |

Latency does not depend on exclusion: hedging already routes around a bad member. So a member that
answers late is not accused. An overloaded host looks the same, and a rebuild would add to its load.

### Busy groups

A [busy group's](direct-votes.md#proposals) updates travel in proposals, and a slow proposer keeps its rank. In `AttackLatencyTest`, `slow` then
raises the simulated median of the clients that it proposes for by less than 4 ms. Commands keep their direct votes.

### Wide-area networks

`WideAreaAttackTest` simulates round trips of 10 to 20 ms. Direct votes keep the median within a quarter of
its fault-free value under `slow` with `censor`. In a burst of 630
messages/s under that attack, the simulated median is 59 to 60 ms, and the slowest message takes 127 to 159 ms (3 seeds).
Measurements over 4 sites are in [Fleet performance](../docs/fleet-performance.md).
