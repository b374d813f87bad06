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

## Rules in detail

### Joining

Every start of a replica is a new incarnation with a fresh key, which its wormhole generates.

1. The wormhole starts the process, which sends `Hello`.
2. A view names it: as the slot's successor while its predecessor runs, and otherwise as `JOINING`. The wormhole
   sends `Welcome`, and then every entry after the last committed checkpoint.
3. The joiner restores that checkpoint, replays the batches, and sends `Synced`.
4. If it is a successor, a view puts it in its predecessor's position, as `JOINING`. It syncs through that view,
   which covers every batch that the predecessor's vote helped to commit, and sends `Synced` again.
5. The wormhole commits a view in which it is a `MEMBER`. Only then does it vote or answer.

If a checkpoint commits during the restore, the joiner restores that one instead, keeps the files that both share, and skips the entries
before it. It moves again whenever the members release its checkpoint. So members keep nothing for a joiner, and a long transfer leaves no
long replay. The restore ends once the joiner fetches the changed files within 2 intervals between checkpoints.

Peers serve a successor, and take only fetches from it. Each client dials it at a random time within 0.5 s, and
uses that link from the swap on. The dials of a vacant slot's joiner are spread likewise. Members spread the announcement
of a view over 0.25 s, and only a new member tells all clients at once. A client with fewer than 4 members' links dials both endpoints of every slot.

### Restart and rebuild

A planned rebuild is a **swap**:

1. The host checks the image's digest, and starts a **successor** beside the running **predecessor**.
   A view names it. It neither votes nor answers.
2. It fetches and verifies the state, and follows the log. Peers and clients connect to it.
3. Once it has caught up and [warmed up](jvm-profile.md#rules-in-detail), and at least 1 s after step 1, a view removes the predecessor, which its host kills.
4. The successor syncs through that view, and the next view makes it a member. Only between these two
   views does the slot have no voter.
5. The host erases the predecessor's directory. Once the predecessor has left the view, every successor may read it, for committed
   data that no peer supplies. One [above the disk limit](../docs/concepts/threat-model.md#memory-and-disk) goes earlier, once a checkpoint has made it obsolete.

A directory is erased at up to 64 MiB/s, in 1/64 of the disk's time, so that other syncs do not stall. Each
further directory that waits doubles both, up to half of the disk's time. So does each GiB by which free space
is below 7 GiB. After 4,096 steps the rest of a directory is unlinked without pauses.

### What a joiner costs and keeps

A successor [reuses its predecessor's files](../docs/concepts/storage.md#reuse-of-a-predecessors-files), and [fetches](../docs/concepts/storage.md#transfer) the others from all peers at once.
Verifying takes about 1.6 s of CPU time for each GB, and fetching 3.6 s. A restarted joiner verifies its directory, and fetches only the
pieces that are missing.

Members keep nothing for a joiner. Until its state is complete, it turns to each newly committed checkpoint, which shares most files with the last.

A correct replica on a working host restarts only in these cases:

| it lacks | because |
| --- | --- |
| log entries | it read none for two checkpoints and its socket is full, or its wormhole had to install a snapshot |
| a batch | no peer supplied it for 7 s, while 3 answered promptly, and two checkpoints have passed it |
| its checkpoint | the same, for 15 s without progress |
| progress as a joiner | it has stalled past T_D |
| memory | 262,144 entries are unapplied, or its wormhole has left 65,536 calls unread |
