# Replacing a slow coordinator

The measurement of loss and the handover's messages were [simplified later](failover.md#below-the-size-of-030).

## Problem

Every commit passes through the coordinator, and only its silence replaced it. On 7 hosts with 12 groups, 30 ms of
delay on the coordinator made 8.7% of calls late for as long as it lasted.

## What to measure

| option | outcome |
| --- | --- |
| the commit latency | on paper: it says that the cell is slow, not who would be faster, and hostile voters can stretch it |
| the probes | on paper: two a second are too few, and their timing belongs to the cold start |
| a ping from each host to each other, 5 times a second | chosen: 210 datagrams a second in a cell, and no input from a replica |

A host's delay is its median round trip, its last sync, and a cost for loss. Each ping carries the count of frames
sent on its link, so the coordinator's busy links measure loss well and the others' badly. Loss therefore counts only
beyond 3 times that of the other hosts. Otherwise uniform loss would always make the coordinator look worst.

## When to act

At each ping interval the coordinator adds up each host's advantage beyond 25% and 3 ms, at most 2 ms at a time. It
hands over at 10 ms. So a term lasts at least a second, and a small advantage between sites acts after several.

| first version | what the tests found | change |
| --- | --- | --- |
| round trips smoothed with a weight of 1/4 | one delay of 100 ms stayed in the average long enough to cause a handover | the mean of two samples |
| a successor tolerates its predecessor's delay | when the delay followed the role, the role kept moving: the predecessor had reported a delay that was still rising | twice that delay, and a cap on the cost of loss |
| that tolerance ends when no host is faster | on capped links no host is eligible at times, which looked the same | an eligible host must be no faster |
| each reading is taken as it is | with CPU stolen everywhere, some host had 5 low readings in a row | twice a host's jitter is added to its delay |

## How

The coordinator stops appending, and tells its successor to campaign without a pre-vote. The vote itself is the
ordinary one, so `model/wormhole_log.pml` already held the step. Its two new broken variants show that both shortcuts
lose a committed entry: taking office on the coordinator's word, and a coordinator that votes without comparing logs.
Hosts send their open votes to the candidate. A digest that the old term had appended commits only once.

## Results

`HandoverTest` with `-Dgridcast.seeds=20`: simulated time, round trips of 0.4 ms and 200 commits a second. No vote was
lost. With a slow disk as the cause, no commit took over 4 ms during the handover.

| fault | on the coordinator: seconds to the handover | on all hosts: seeds with 0, 1 and 2 handovers in 20 s |
| --- | --- | --- |
| 15 ms of delay | 1.2 to 1.4 | 20, 0, 0 |
| 5% inbound loss | 1.15 to 1.4 | 20, 0, 0 |
| 5% outbound loss | 1.4 to 1.8 | 20, 0, 0 |
| a link of 2 Mbit/s | 1.2 to 1.85 | 0, 18, 2 |
| syncs of 20 ms | 0.95 to 1.2 | 20, 0, 0 |
| paused for 20 ms of every 25 | 1.15 to 1.75 | 7, 12, 1 |

A capped link slows only the host that has the role, so the first handover is needed to learn that all are alike.

## Elections under overload

With every CPU 50 times slower, the simulator held 7 elections in 10 s. The election timeout now grows to 3 measured
round trips, and there were none. A cap of 2.5 times the configured timeout brought them back. The price is a slower
failover while the whole cell is slow: up to 6 timeouts in place of one.

**That was one start time.** Over 16 start times, 10 still had 1 to 3 elections, 8 of them in the first second: a sudden
slowdown looks like a crash until a few pings have arrived. With 4 round trips and an overload that builds up over 2 s, the scenario
still failed at 3 of 8 of those start times, so we kept neither change.

## The cost of a change of role

In `cell.toml` on 7 busy hosts, one stall of 200 to 300 ms made nearly all of 454 late messages. One wormhole's CPU rose
from 0.4 to 1.6 cores for seconds. We inferred a change of role, after which C2 compiled again; no log showed the roles then.

- The wormhole uses C1 alone again. C2 without uncommon traps was not tried.
- The handover's margin rose from 1 to 3 ms, since load alone gives these hosts quorum delays of 7 to 16 ms. The cost of loss
  rose by a third to match. The results above predate that. Raising the step to 5 ms missed the 2 s for outbound loss.
- A host's first campaign loaded classes for about 20 ms on an idle machine. The wormhole now loads them at its start.
  A first term's lambdas are still linked, and its methods interpreted, while commits wait.

Each row is one run with 60 groups at 5,000 messages/s. Other code changed between the runs too.

| run | late messages | maximum, ms | wormhole CPU, ms a message |
| --- | --- | --- | --- |
| `cell.toml`, C2 | 454 | 328 | 0.63 |
| `cell.toml` for 160 s, C1; no change of role under attack | 42 | 270 | 0.82 |
| the coordinator lost 4 times, C1 | 207 | 274 | 0.76 |
| the same with classes loaded at the start, and the next section's change | 0 | 179 | 0.75 |
| 30 ms of delay on the coordinator; a handover after about 1.5 s | 29 | 240 | 0.74 |

In the last run the slowest messages waited 120 ms for the log during the handover itself.

## A checkpoint in the last records of a term

A checkpoint that the lost coordinator had appended committed with the next term's first record. It voided the votes that
the candidate had collected, and casting them again took two more round trips. Between sites that exceeded the limit of 150 ms.

| option | outcome |
| --- | --- |
| a vote survives one checkpoint | on paper: it changes when a replica may discard a batch |
| after 1.5 heartbeats of silence, followers acknowledge to each other | chosen: 36 frames, and all 100 simulated cuts are within 150 ms |

The followers apply the coordinator's commit rule to the same acknowledgements.
An independent review found no unsafe case. `PeerAckTest` fails for each of 7 mutations of the rule's conditions.

`model/wormhole_log.pml` holds with this step. Storing each acknowledgement raised its states from 7.3 to 16.6 million, and
its time from 49 to 99 s. It stores only whether a quorum was reached: 10.8 million states, 65 s. We expected a variant that accepts
the previous term's quorum to fail, but it holds: the current term has no record at such an index.
