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

## Rules in detail

### The cell log

The log is Raft with a quorum of 4, and a shorter [election](failover.md#rules-in-detail). A record holds the commands of all shards that
were ready together, a timestamp, and the hash of its predecessor.

- **Rounds.** An idle log appends at once. A busy one collects commands for at most 500 rounds a
  second, 250 that hold 4 commands or, in a cell of several shards, 167 that hold 12, and does not wait for the rounds in flight. Each host syncs all records that arrived during
  its last sync together. Any 4 synced hosts commit a record; the coordinator need not be one.
- **Slow disks.** When a sync takes over 5 ms, a second thread serves the sockets and timers, at the
  latest 20 ms after the stall began. So 3 slow disks delay nothing, and no slow disk causes an
  election. A coordinator steps down when its disk is 4,096 records behind.
- **Votes are soft state.** Hosts send them again to the candidate that they vote for. Each batch
  names the last view or checkpoint before it, so the next one voids it.
- **Handover.** A coordinator passes its role to a host that reaches a quorum at least 25% and 3 ms sooner, or 4 times sooner if even that host needs 20 ms. Each
  host measures its round trips and sync time 5 times a second, and each frame that had to be repeated counts as 10 ms. A further difference of 2 ms acts within 2 s, and
  a smaller one later, so a cell over several sites moves the role to a central one. A successor that is no faster
  keeps the role for about 40 s. The coordinator asks the others to vote for its successor, which takes one round trip and loses no entry or vote.
  If the successor lacks the last record, an ordinary election follows.

Each host writes its changes of role to `wormhole.log`, with the time and the reason.

### Restart

A restarted wormhole cannot know that its disk is current. It draws a random boot id, and counts in
no quorum until 4 others have committed a record with that id and it has synced through that record.
It never votes in the term that admitted it.

### Cold start

With fewer than 4 admitted hosts, as after a power failure, a term needs a promise from every
participant. The participant with the most recent log coordinates, and its first record names their
boot ids. Among equal logs, it is a host whose links to the others all work.

| hosts | condition |
| --- | --- |
| all 7 | at most 2 disks are lost: blank, damaged, formatted again or foreign |
| 6 with intact disks | after 30 s, also if the seventh has broken links or a disk that hangs |
| any 4 or more | an operator forces it; committed entries may be lost |

An order to force it lasts for 100 election timeouts. `gridcast cold-start` exits with 0 once the cell has a coordinator and each shard a quorum,
and with 1 if a shard has none at its timeout. Without a coordinator it exits with 2 after the order has lapsed, and names the disks that prevent the start.

A slow disk only delays the start. A blank disk counts as lost, so a new cell starts only after
`gridcast format` on each host.
