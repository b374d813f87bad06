# The wormhole's path for a commit

## Problem

At 60 groups the 7 wormholes cost 0.7 ms of CPU a commit. Direct votes were best effort, so the lanes had to stay in the
trusted component beside them.

## One kind of vote

A host now repeats a vote until it commits. Up to 3 of 7 votes arrive after their commit, and a new coordinator gets all
open votes again, so a digest could commit twice. A list of recent commits would only make that rare. The replicated
state instead indexes the entries since the last view or checkpoint, and a digest commits at most once in that span.

| first version | what went wrong | change |
| --- | --- | --- |
| a repeated vote renews its position in the tally | the tally then displaces other votes than the voter's host does | first in, first out at both |
| repetitions share the votes' 4,000 a second | offered 50,000 commits/s, the C1 build fell to 8,000/s | 50 repetitions a second for each voter; 31,000/s, though the benchmark's own backlog was bounded in between too |
| the coordinator drops a vote for a view that it has not applied | on paper: a candidate would lose the votes that reach it first | a host sends only a member's votes, so they count |

## The floor

At 5,000 commits/s over 60 groups, each host makes one read and nearly one write on a replica's socket for each commit. It
also has 250 syncs and about 2,000 wake-ups a second. The kernel took 45% of 0.54 ms, so 0.24 ms a commit
is the floor on this machine while each replica has a socket.

## CPU

`CommitBenchmark` with 60 groups and 5,000 commits/s, all 7 wormholes on one 8-core virtual machine. Each figure is one run of
8 to 30 s, and equal runs differ by 15%.

| build | ms a commit | datagrams a commit |
| --- | --- | --- |
| C1, before | 0.65 | 3.2 |
| C1, replicas' sockets read once a millisecond | 0.62, 0.63, 0.54 | 2.1 |
| C2 after 40 s, sockets read at once | 0.69 | 4.7 |
| C2 after 40 s, once a millisecond | 0.50 | 2.2 |
| the same, every 2 ms | 0.54 | 1.7 |
| C2 after 50 s, once a millisecond, no exit check for an active replica, snapshots in the background | 0.37 | 2.2 |

Alternated three times, the old build cost 0.68, 0.68 and 0.68 ms, with a p99 of 22, 13 and 13 ms. The final one, after 75 s, cost
0.45, 0.43 and 0.46 ms, with a p99 of 8 to 9 ms. **The aim of 0.3 ms is missed.**

**Neither C2 nor pacing gains much alone.** A faster loop wakes more often, and spends its gain on wake-ups and smaller
datagrams. Pacing did not raise the median: 4.3 ms against 4.5.

At 50,000 commits/s the final build carries every commit at 0.08 ms each, with a median of 11 ms and a p99 of 92, in one run.
On 7 separate hosts, with attackers, the wormholes' CPU fell from 0.96 to 0.63 ms a message. That includes certificates, compilation,
and in the later figure the shared flush. The replicas changed in between too.

## Pauses

A young collection took 3 to 4 ms with 8 MiB and with 32, so the young generation is now 32 MiB. Pauses of over 100 ms in a storm
went with a heap that resized itself. It no longer shrinks, and the longest pause fell from 171 to 62 ms, during the warm-up.
A snapshot shares the entries' arrays, and the disk thread encodes it. One for a lagging host is still encoded on the loop.

C2's thread has no good priority. With 8 groups and all 7 hosts on 8 cores:

| compiler | longest sync, ms | stalls of the loop over 30 ms, after the start |
| --- | --- | --- |
| C1 only | 66 | 0 |
| C2 at real-time priority | 269, 312 | 0, 0 |
| C2 at ordinary priority | 63, 23 | 5, with one election; 1 |
| C2 at nice -15, on a later commit | 55, 93 | 2, 0 |

At real-time priority it starves the kernel's disk threads. The stalls at ordinary priority were in plain Java code, so we attribute
them to locks of the JVM that the waiting compiler holds. We chose ordinary priority, whose p99 was 39 and 41 ms, against 58 to 88
for the other two and 43 for C1. We later [returned to C1](coordinator-handover.md#the-cost-of-a-change-of-role).

## A lone commit

Commit `d9f3730` lets the followers of an idle log acknowledge to each other, which saves one of four hops for 30 more datagrams.
In `CommitBenchmark` at 83 commits/s the median fell from 3.3 to 2.9 ms, and from 2.4 to 1.8. In `one-group.toml` on one machine it
gained nothing: medians of 3.7 and 3.5 ms against 3.7 and 3.3, and a p99 of 8.7 and 8.0 against 8.8 and 7.0. Applied to every
round at 5,000 commits/s, it cost 10 to 30% more CPU. We removed it. It was not measured between machines or sites, where it should save
half a round trip.

## Size

The admin client, the alarms and the writing of configuration moved to `wormhole-admin`. That and the lanes' removal were outweighed by
the handover, successors and the shared flush. The log alone has 2,450 lines and the process 1,600, so the aim of 5,500 needs the supervision
of replicas to leave the wormhole, which would not make it less trusted.
