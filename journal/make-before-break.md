# Make-before-break rebuilds

## Problem

A rebuild removed a member first. Beside 2 silent members the quorum was then 4 of 4 for the whole
transfer. In a loaded cell 4 GB took 42 to 260 s, an overdue rebuild freed the group's permit, the next
one removed a second member, and that group stopped for 80 s. Three more faults became tests first:

| test | before | after |
| --- | --- | --- |
| every joiner stalls (`stalledSuccessorsCostNoMemberBeforeItsBound`) | members are wiped at their turns | all 7 serve until their bound |
| progress reports are missing (`missingReportsDoNotKeepAHostileMemberPastItsBound`) | the rebuild is skipped, and the member outlives its bound | it is killed at the bound |
| an order for one slot in 60 groups, 2 s a start (`RebuildTest`) | 27 done in 30 s | all 60 |

## Decisions

None of the rejected options was built, so they have reasons and no figures.

| question | chosen | rejected |
| --- | --- | --- |
| How does the log record the new member's sync? | The swap makes it an ordinary `JOINING` occupant, and the existing admission follows. It keeps a joiner's exemption from the checkpoint window, and a rebuild still has 3 views. | A member whose votes do not count yet: a fourth state in every tally and client. |
| What names a directory? | Its endpoint. A slot never needs a third, because a directory that no member has used is wiped where it is. | A number from the log. After a forced cold start the log could name a directory that is gone, or reuse a number. |
| How are successors encoded? | As flags in the byte of the slot's state. | A second list. Group streams store views, so released data would need a conversion. |
| How long does a swap wait for clients? | The host holds it for 1 s, at most T_D / 4. | The successor waits until handshakes cease. It does not know T_D, which is 0.5 s in some simulations. |
| Where are the 4 other members counted? | By the scheduler, whose command names the view. Any later view voids it. | Again in the state machine, which would state each rule twice. |
| What if a suspect cannot be removed, because another removal is overdue? | It is swapped. | Removing it is the 80 s outage. Waiting lets one hostile joiner shield the other attacker. |
| May a restarted predecessor have a higher incarnation than its successor? | No: the successor restarts after it, and keeps its chunks. | Members' incarnations would no longer rise, which applications can observe. |

A swap is allowed in a view of 4, since otherwise 3 dead hosts would end the rotation.

## Admission

The wormhole never sees state, so sizes and progress are the replicas' own claims. The third largest of 7
reported sizes is safe from 2 liars. Progress is not: a hostile joiner can claim it and hold a share of
its host. So a joiner counts only for a time that its state's size explains, and a rebuild within T_D / 2 of its bound
starts regardless. The first limit was 8 × T_D a start, which an exit renewed: six hostile joiners of any size blocked a
host's orders and suspects until their own bounds. [Becoming members and exiting](bugs/exiting-members-block-rebuilds.md) renewed it too.

Restarts are counted but never held back: the wormhole cannot know how much of their state is on disk.

## Measurements

- Simulated, the successor is a member within 30 ms of its predecessor's end, and answers every client 20 ms later.
- With real processes on a machine at a load average of 130 on 32 cores (8 groups, 670 messages/s, an interval of
  30 s), the two views were 4 to 19 ms apart in the two groups examined, and at worst 187 ms. One run.
- 3,600 random seeds pass with two incarnations a slot.

## What was wrong

- **The wormhole was expected to shrink.** The announcement, its reports, the skip and the permit went, but a second
  process a slot, the swap and admission by rate added more: 227 lines of code net, without the interfaces.
- **A joiner past T_D was restarted at its first stall.** On that machine a correct one missed its heartbeats
  for 2.5 s. A stall must now last T_D / 2.
- **A dropped successor kept its incarnation number in memory, but not in the encoding,** so a certificate's view
  differed from the log's. The simulator's agreement check found it.
- **Seed 8721 was the checker's fault.** It read the agreed time from a host that had not learned it yet, and
  got a wall clock that was 96 s ahead.

## What a review found

- **A client counted a successor's copies** for the slot's member, because `View.hasKey` had come to match both. They
  outlasted the successor, so a lease later two other hostile slots completed a forged event.
- **A member whose lease had ended** still accepted a removed key as a peer, and exchanged proposals with it. The test
  looked only at state and batches. Closing every link at the lease's end was rejected: an outage of the control
  channel would end in handshakes and accusations. Open links therefore still carry pings.
- **A removed key got answers on the transfer port 5.5 s after its removal,** on overloaded machines. That is within
  the lease. Rather than relax the benchmark's check, a new transfer link now waits for a new lease. That costs each
  source one certificate a joiner. A link from before the removal is still served until the view arrives or the lease ends.
- **A planned rebuild seemed to lack a voter for 6 s.** An order and a turn had both waited for admission. The turn
  started, and the order removed the member and the new successor 62 ms later. The order now uses the turn.
- **Members that sent malformed calls were restarted like crashed ones,** outside every budget. They now stay down until
  their reactive rebuild. An attacker that merely exits is still restarted, since a correct replica can do that too.

## Open

One hostile replica on a newly pinned image can halt the rollout by exiting. Requiring failures in 3 slots would
cost 3 members on a faulty image, at their bounds. A fallback for the failed slot alone would let an attacker keep
the old image and block the activation. An operator can pin with failures ignored.
