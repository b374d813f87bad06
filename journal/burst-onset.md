# Bursts, and priority for commands

**Problem.** In `alarm-storm.toml` commands had twice the p99 of other messages, all of it in the first 0.3 s of
the burst. In `attack.toml` the bursts held many of the late messages.

**Wrong guess: cold code and unranked proposers.** The simulator charges nothing for code. With 14 clients, syncs
of 12 ms and no attacker, it still had late messages in a burst. The cause was the change between direct votes and
lanes.

| cause | fix |
| --- | --- |
| A burst exhausts the members' vote budgets before the log shows its load. Each then drops other requests, which get too few votes and wait up to 120 ms for the lanes. | A member whose budget runs out suspends its direct votes, and releases its open ones to the lanes. |
| A probe overtook its predecessor, for which members stood by, and committed without effect. | A vote brings the earlier votes for its client forward. |
| Clients coalesce under load. The request rate then fell, and direct votes resumed in the middle of the burst. | Load counts messages. One client adds at most 40 coalesced ones a second, or a bulk loader would end the direct votes. |
| A request was next in its session on the fast members and early on the others, so only the fast ones voted. | A member offers it again once it has applied the predecessor. |
| Commands went to the censoring proposers until the console had demoted both. | Commands get direct votes at any load, and race with their lane. |
| A command waited behind its console's acknowledgement, which is not urgent and took the censored lane. | A command's predecessors get its priority. |

Simulated p99 / max in ms, for a burst of 1.5 s with syncs of 12 ms. Each row includes those above it. One seed, so
differences of a tenth are chance.

| change | no attack, 700/s | `slow` and `censor`, 700/s | its commands | no attack, 1,840/s |
| --- | --- | --- | --- | --- |
| before | 120 / 141 | 233 / 315 | 178 / 220 | 195 / 216 |
| suspension, votes in order, direct commands | 180 / 210 | 256 / 284 | 77 / 86 | 210 / 245 |
| load in messages, and 8 votes reserved for commands | 134 / 160 | 172 / 232 | 65 / 66 | 210 / 235 |
| offering again | 107 / 135 | 136 / 150 | 67 / 69 | 165 / 187 |

The second row alone was worse for telemetry: the suspension lowered the request rate enough for the group to keep
its direct votes. `BurstScenarioTest` is the second column.

## Bursts on real machines

5 groups with 480 messages/s saturate 8 cores. Three of them each had a tenfold burst of 4 s, under `flood` and `silent`,
`slow` and `censor`, and `false_ack`. One pair of runs on each of 4 machines, as `ed7db11` -> `41ea4f9`:

| machine | p99, ms | late | commands' p99, ms |
| --- | --- | --- | --- |
| 1 | 184 -> 147 | 106 -> 7 | 200 -> 60 |
| 2 | 86 -> 93 | 0 -> 0 | 59 -> 43 |
| 3 | 265 -> 168 | 1,311 -> 67 | 290 -> 93 |
| 4, whose speed changed between the runs | 43 -> 200, and 40 directly afterwards | 0 -> 224, 0 | 33 -> 100, 18 |

Three earlier pairs at 420 messages/s, without priority for predecessors, had 90, 129 and 133 against 121, 112 and 159. So the
gain for commands is clear, and that for telemetry is not shown on real machines. Each command costs 7 more syncs.

The same workload exposed a fault in the benchmark. With the generator's compiler threads at real-time priority, p99 on
three machines was 266, 314 and 188 ms; without, 137, 183 and 75. We first suspected the replicas' nice values, then the CPU
shares. Removing either made it worse.

## Commands on real machines

8 cores, alternating on one machine. Commands' p99 in ms:

| workload | before | direct commands | and their predecessors |
| --- | --- | --- | --- |
| `alarm-storm` | 25, 20, 43 | 25, 44, 27 | 54, 10, 11 (run afterwards) |

In `overload.toml` one console sends 4,150 commands a second, and its limit under contention was 5,000, so a
backlog of 0.4 s never drained. The limit is now 15,000 for commands. Requests over 64 KiB fell back to the lane,
where they grew further, so the limit for direct ones is 128 KiB. A command's median time to its commit fell from
about 400 to 80 ms.

Two thirds of those commands are still refused, because the substation's outbox is full: its acknowledgement
queues behind 1.6 s of its own telemetry. Letting it overtake was rejected. A listener that submits a result and
returns could then lose that result in a crash, with the command acknowledged.

## Not solved

- A slow rank 0 keeps a busy client. Every rule that we considered also scatters clients under load.
- `RequestPacer` doubles the latency of a small group on a slow disk. A cap of 50 ms on its interval took the
  simulated steady maximum from 125 to 100 ms, but the simulator does not charge for the added requests.

## A slow proposer on a wide-area network

`WideAreaAttackTest`'s burst passed on seed 1 by chance: the slowest message took over 200 ms on 5 of 16 seeds, and
an unrelated change of timing made seed 1 one of them. The slow messages were not at the burst's onset, as first
guessed. Their clients had kept a hostile proposer for seconds. Two rules took distance for load. A hedging
member waited three times its own commit time, which is 40 ms of network there, and the client's pacer then
added its interval to that wait.

Slowest message in simulated ms, over seeds 1 to 12:

| change | worst | median | seeds over 200 |
| --- | --- | --- | --- |
| none | 226 | 184 | 2 |
| no pacing at all, for comparison | 206 | 172 | 1 |
| an allowance of one commit time in place of two | 208 | 187 | 3 |
| the pacer's slack is two round trips | 206 | 173 | 1 |
| a hedge's wait leaves out one round trip | 218 | 186 | 3 |
| a hedge's wait leaves out two round trips | 194 | 168 | 0 |
| that and the slack (kept) | 183 | 167 | 0 |

Neither changes anything at a round trip of 1 ms. The margin is still small.
