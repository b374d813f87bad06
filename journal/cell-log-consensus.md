# The cell log's consensus protocol

## Problem

Seven wormholes need one log with a quorum of 4, failover under 100 ms, and safety when a host
returns with a stale or empty disk. The code is trusted, so it should be small and use the JDK alone,
which rules out a library.

## Options

These were weighed on paper; only the last was built.

| option | for | against |
| --- | --- | --- |
| Viewstamped Replication | a recovery protocol is part of it | the next primary is fixed, so each dead successor costs a timeout; a view change moves logs |
| Raft, trusting its disk | best known | a rolled-back disk votes twice, or forgets a commit |
| Raft with pre-vote, and admission of every boot through the log | one rule covers crashed, stale and empty disks | needs a cold start when fewer than 4 stay up |

## What made it smaller

- **No stored vote.** A host votes only for a term above all that it has seen, and a new boot votes in
  no term up to the one that admitted it. Only the term is stored, for the cold start.
- **A cold start is an election** with another quorum rule. The best log's holder campaigns, so no log
  is fetched first. Its participants and log are fixed before it asks for promises; the model shows
  that collecting promises from whichever boot answers can lose a commit.
- **Admission is not replicated state.** The coordinator tells one boot, in one term, at which index it
  becomes a voter. The first sketch kept boot ids in the state machine. That lets a host that has given
  a cold promise be readmitted by an older record, before it has the whole log.
- **No speculative state.** Every command names the view or incarnation that it was made for, and is
  checked when applied. The coordinator needs no second copy of the state for uncommitted records, and
  hosts may repeat any command.
- **Hosts react to state, not to commands.** A missed wipe, a snapshot and a restart are one case.
- **The hash replaces the previous term** in the consistency check, so fork detection is the same test.

## Bugs found

| bug | found by | fix |
| --- | --- | --- |
| With exactly 4 voters, a split vote repeated for 200 terms: each grant postponed every rival by the same time | 4 of 400 seeds, on a network without jitter | every postponement has a random part |
| An accusation counted for 11 s: the host stopped repeating it, and the coordinator kept the last report | scenario test | the host sends the withdrawal |
| A follower outside the syncing quorum never received records that it had lost while the log was idle | scenario test | committed records are always due |
| The coordinator stepped down when one syncing follower restarted: its answers were forgotten, and the others' were 250 ms old | scenario test | the time of the last quorum never moves back |
| An operator's order was refused during an election | attack workload | it waits out an election |
| A host that halted on a fork forgot it in a restart, since the commit index is not stored | review | the halt is a file |
| Erasing a wiped directory listed all its paths in memory, and failed on a deep tree | review | subdirectories are moved up, one level at a time |

## Failover on a wide-area network

Cutting off the coordinator's site made messages of up to 289 ms. `CellLogTest` cuts it off 100 times, over
4 sites with round trips of 10 to 20 ms, and times a batch whose votes were cast at the cut.

| change | median | worst |
| --- | --- | --- |
| none: a timeout of 5 round trips | 190 ms | 225 ms |
| a timeout of 3 round trips alone; silence does not take longer to notice on a long link | 150 | 181 |
| hosts send their votes to the candidate, not waiting for its first commit, alone | 155 | 185 |
| both | 120 | 142 |
| not kept: of two pre-votes that cross, one yields | 126 | 142 |

A candidate may tally before earlier terms are applied, because every command is checked when it is applied.
Direct votes were at first lost with the coordinator, and are now sent again too.

This does not yet make every message timely. In the whole-system simulator, with 3 clients that each send 28
messages a second, latencies of 200 to 440 ms go on for about a second after the failover, with or without
direct votes. We suspected that the hedge timers take the outage for load, but capping them made it worse.
Part of it was a chain of direct votes; see `direct-votes.md`. At 6 messages a second for each client, 2 messages were late in 10 cuts.

## Known costs

- A snapshot is copied on the event loop, and written in the background. Segment sizes differ by host,
  so that the copies do not coincide.
- [cell-log-syncs.md](cell-log-syncs.md) has the costs of the log's syncs.
