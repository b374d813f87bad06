# Members push their progress

## Problem

A follower inferred an outage from its own ordered reads and lease renewals, whose answers waited behind its events. Three fixes had each caused a bug, and three bugs stayed open:
a stalled group among 300 was reported after up to 32 s, another group's backlog looked like an outage, and a backlog delayed a true report by three queueing delays.

## Design

| part | rule |
| --- | --- |
| `HeartbeatVoter` | While a client watches, a member of a shard that has committed no batch for 500 ms votes for a `HEARTBEAT` record. No group applies it. |
| `Progress` | Once a second, each member tells each watching link for how long its group has been stalled: no commit in the shard, or a pause, a backlog, a full queue or a stuck round in the group. |
| `ProgressQuorum` | A member vouches for 3 s after a frame with a stall below 2 s. Three must vouch. While a member's connection delivers other data, its timeout grows to at most 10 s. |
| recovery | An outage ends when 3 members name a commit whose agreed time follows it, so a frame that has waited in a backlog ends none. |

`GroupProbe`, `ShardProbes` and `MemberPing` are deleted, with the sampling of partial frames and the announcement of a move's start to its clients.

**Cost**, by calculation. An idle shard with a follower commits 2 empty records a second, however many follow it. A follower of 300 groups gets 2,100 frames of 10 bytes a second, and sends nothing.
Before, it sent 10 ordered reads a second, and got about 70 kB/s of lease grants.

With 100 groups and 4 suspended replicas of one shard, the script `unreachable-comes-late` had its last report after 3.0 s, and none for the other shard. That was one run on a busy machine.

## Rejected

| option | why not |
| --- | --- |
| Heartbeats in every idle shard | A cell without followers would sync twice a second and take checkpoints for nothing. The price of the choice: a heartbeat needs 4 correct members that some client watches. |
| A member's own view of its peers and wormhole, without a commit | It is one more inference. Only a commit shows that 4 members sync and vote, and that the wormholes have a quorum. |
| One frame for each connection, with a list of stalled groups | Groups share a connection below the protocol, and each has its own credential and lease. A member sends all its frames in one round, so they already share a write. |
| Dating a commit by the frame's arrival | A delayed frame would end an outage that began after it was sent. |

## Left

`GET /v1/groups` still sends an ordered read.
