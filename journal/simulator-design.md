# The design of the simulator and the models

**Problem.** A run of real processes reaches few interleavings, cannot be replayed, and keeps the page cache through a kill.
So it shows neither rare races nor a missing sync. The simulator and the models cover those.
[What they found](simulator-findings.md) has its own entry.

## The method

### The simulator

It runs one cell in one thread: the production wormhole, replica, state store, state transfer and
client cores, on a simulated network, clock and disk. The seed determines the configuration, the
traffic, the faults and the attacks, so a seed replays identically on the same commit.

    ./gridcast simulate                                   # seeds 1 to 1,000 on all cores
    ./gridcast simulate --first-seed 5001 --seeds 20000 --threads 8
    ./gridcast simulate --verified                        # with a faulty application in workers
    ./gridcast simulate --extended                        # likewise, for only some calls, as with an extension
    ./gridcast simulate --timers                          # with an application that sets timers
    ./gridcast simulate --replay 4711                     # faults, views and accusations
    ./gridcast simulate --replay 4711 --trace messages    # also entries, votes and results; or frames

A range prints each failed seed, and how many seeds reached each fault and path. It exits 1 if a seed
fails, or if a range of 200 or more seeds misses a fault kind, an attack, a cold-start rule or a kind
of rebuild.

Seeds 1 to 100,000 pass at commit `4618305e`. They run at 2 seeds per core-second on AMD EPYC with JDK 25.
About 3 seeds in 10 use no direct votes.

### What a seed does

A cell has one or two shards of 1 to 3 groups. Each group has its own checkers and 3 correct clients, with the same ids in every group.
Half of the seeds start from a stored checkpoint whose groups have offsets, as after an upgrade. Timers and sizes are drawn far below the
defaults, so about 15 simulated seconds hold many checkpoints, snapshots and rebuilds. The
application extends a hash chain with every message and view, so each result depends on the whole
history before it.

Tables have 4 KiB, so a seed commits many steps of compaction. Half of the seeds with faults limit the backlog to 8 KiB, which
throttles their writes. In half of them hostile members also repeat every vote of a correct member, so any record that 2 correct members built
can commit. A range of 200 seeds must reach a compaction that needs a hostile vote, one that is replayed while the group has no member,
a throttled write, and a joiner that moves to a newer checkpoint.

| share of seeds | faults | also checked |
| --- | --- | --- |
| 80% | a random subset of all kinds, anywhere | |
| 20% | only on 2 slots, one of which may lose its host, while any slot is rebuilt | 200 ms for every message; the exposure bound |

Three seeds in four also have an attacker. After the faults end, every client must get a result and a
checkpoint must commit while the hostile members are still at work. Then the attack ends, the seed
commits at least 200 messages in all, and the 7 slots must converge.

| target | faults |
| --- | --- |
| replica | kill, pause, empty, stale or damaged directory, ordered rebuild, joiners that never finish |
| wormhole or host | kill, pause, power failure, empty, stale or damaged disk, the disk of another host, cell or history, torn or unreadable 4 KiB blocks, slow or failed syncs, a disk that stays slow, a full disk, also within the replacement of a file, a clock wrong by up to an hour |
| cell | power failure of 4 to 7 hosts, some returning late or with a lost disk; a forced start of 4 or 5 intact hosts; an outage beyond the exposure bound; a step of all wall clocks; a suspension of all machines |
| image | rollouts of an application with other results, returns to an earlier one, images that do not start |
| control channel | loss, duplication, delay, reordering, partitions in one or both directions |
| links | delay, resets, partitions in one or both directions, full buffers |
| client | pause, restart, eviction of its session, storms of messages |
| attacker | mixes of every hostile kind, colluding; arbitrary wormhole calls; moving between slots; ruining the disks that it leaves; posing as old incarnations to members and to an intercepted client; a hostile client |

A power failure keeps, drops or tears each unsynced write. Faults are aimed at batches in flight, at
the moment after a view, a checkpoint or a successor's start, and between two disk operations.

Faults stay within the bounds of the guarantees: in a shard at most 2 hostile slots, 2 lost disks and
3 of both together, and in a cell at most 2 lost wormhole disks. A lost disk counts until a successor
is admitted. A hostile slot counts until then, and until one lease after its removal.

With `--restore` a seed exceeds them once: it rolls back all replicas' directories by up to 8 checkpoints, and repeats
`cold-start --accept-data-loss` while the other faults go on. A truncation must keep the backups' checkpoint, unless a host was stopped
during a step. `mvn verify` runs 20 such seeds.

With `--verified` the application runs in workers, as [a user's jar does](../docs/concepts/protocol.md#verified-execution). Some of its calls return a random
value or a random bit, hang at all members or at some, crash, exceed their steps, are slow, or write more than one chunk. Workers are killed, and
rollouts change between verified and direct versions. The reference makes each decided call again, with the random choice that was decided.
`mvn verify` runs 24 such seeds, and `VerifiedScenarioTest`. With `--extended`, those versions run directly and defer only some calls to the worker.

With `--timers` the application also sets and cancels timers, whose calls set further ones, cancel others, throw or hang. Each must fire once, never early,
and within 100 ms in a seed that checks latency. `mvn verify` runs 24 such seeds, half of them verified, and `TimerScenarioTest`.

### Invariants

| name | checked | when |
| --- | --- | --- |
| `AGREEMENT` | all wormholes deliver the same entries; correct replicas compute the same results, history digests and checkpoint roots | each entry and call |
| `QUORUM` | 4 members of the current view really voted for whatever commits | each entry |
| `DURABILITY` | results equal those of an in-memory reference that never loses state; what a replica reports as synced can be read back after a power failure | each result; a sample of the reports |
| `INTEGRITY` | a message applies at most once, in its client's order, and only if that client sent it | each message |
| `RIGHT_ANSWERS` | clients accept only what correct members computed; a message reported as not applied never applies; events arrive once and in order | each result and event |
| `FINALITY` | with a verified application, clients accept only decided results, and no replica later applies another result or a timeout in their place | each result and decision |
| `TIMELINESS` | no message takes over 200 ms | each message of the 20% |
| `OLD_KEY_REJECTED` | no member answers a removed key; no certificate is older than its nonce | each frame and certificate |
| `BOUNDED_EXPOSURE` | no incarnation runs on a directory older than the bound; the agreed time never gains on the true time within an epoch | every 10 ms of the 20%; each entry |
| `BOUNDED_RESOURCES` | link queues, control frames, heaps and disks stay within limits | each frame; heaps and disks when the faults end |
| `NO_SELF_INFLICTED_OUTAGE` | a live member leaves before its swap only as a suspect, on an order or at its bound, and 4 remain | each removal |
| `JUSTIFIED_EXCLUSION` | a correct member is excluded only if a fault gave 4 accusers a cause | each exclusion |
| `NO_CRASH` | no core throws, except on a damaged, failing or full disk or when it was cut off | each step |
| `CONVERGENCE` | as described above, within 150 simulated seconds | at the end |

### CPU and disk models

A round of events normally takes 10 µs. After `Cell.limitCpu`, processes queue for a host's cores, part of which can be stolen,
and wake-ups, frames, bytes, signature checks, disk requests and applied operations cost the times in `CpuCost`. There is no preemption.

A disk has a page cache and a volatile device cache. A shared flush makes only direct overwrites of durable blocks durable, and
`QUORUM` counts a vote only after that flush. Host 6 has no shared flush, so every run also covers replicas that sync for themselves.

### Broken variants

`BrokenVariantTest` compiles a patched copy of one source file into its own class loader, and
requires the violation. It fails if a patch no longer applies. The product has no switch for these.

| variant | caught by | as |
| --- | --- | --- |
| a quorum of 3 | random seeds | `QUORUM` |
| no sync before a vote | random seeds | `DURABILITY` |
| a flush that started earlier releases a vote | `acknowledgedMessagesSurvivePowerFailuresWhileVotesWaitForSharedFlushes` | `QUORUM` |
| a block is reused before its copy is flushed; a shared flush stands in for the sync of new blocks or of a new file | `powerFailureLosesNoBatchOfAFinishedSharedFlush` | a lost batch |
| tallies that a view does not void | random seeds | `QUORUM` |
| admission before the boot record commits | `restartedHostCannotCommitItsOwnBootRecord` | an early voter |
| no boot id rule | `hostWithRolledBackDiskCompletesNoQuorumThatMissedACommit` | `AGREEMENT` |
| a lease that does not end | `clientThatHearsOnlyFromOldIncarnationsAcceptsNothing` | `RIGHT_ANSWERS` |
| no access to the replaced directory's batches | `wipeDoesNotDestroyTheLastCopyOfABatch` | `CONVERGENCE` |
| no access to its state | `wipeDoesNotDestroyTheLastCopyOfACheckpoint` | `CONVERGENCE` |
| batches with open votes are freed | `votersKeepAProposalWhoseVoteFollowsAnUnappliedCheckpoint` | `CONVERGENCE` |
| batches with open direct votes are freed | `votersKeepABatchWhoseDirectVoteFollowsAnUnappliedCheckpoint` | `CONVERGENCE` |
| a lying source is marked faulty after a view has replaced it | `joinerDoesNotAccuseTheSuccessorOfALyingSource` | an accusation |
| a joiner waits for a checkpoint that nobody keeps | `joinerFinishesWhenNoMemberKeepsItsCheckpoint` | a late admission |
| a joiner that moves to a newer checkpoint keeps its application version | `joinerThatSkipsAnActivationUsesItsVersion` | `AGREEMENT` |
| a committed compaction's output is fetched, but never computed | `outputsThatNoDiskHoldsAreComputedAfterAPowerFailure` | `CONVERGENCE` |
| the write throttle ignores proposals | `hostileProposerCannotBypassTheThrottle` | a commit |
| a cold start rejects calls that were decided | `acceptedRandomResultsSurviveRebuildsAndAPowerFailure` | `FINALITY` |
| a worker keeps the writes of throttled calls | `throttleEndsABacklogOfExpensiveCalls` | `DURABILITY` |

### Scripted scenarios

A scenario drives the same simulated cell from a script, with the same invariants in force. To see its
trace:

    mvn -Dquick test -pl simulator -am -Dsurefire.failIfNoSpecifiedTests=false \
      -Dtest='KnownFailureScenarioTest#cutting*' -Dgridcast.trace=EVENTS

`KnownFailureScenarioTest` covers failures that were reported against similar systems.

| | failure | test |
| --- | --- | --- |
| 1 | a long pause exhausts memory, or the replica never catches up | `longPausedReplicaCostsItsPeersNoMemoryAndCatchesUp` |
| 2 | cutting off one replica stops the group | `cuttingOffOneReplicaDoesNotStopTheGroup` |
| 3 | a recovering replica believes the last reply | `recoveringReplicaBelievesNoFalseStateHoweverEarlyOrLateItComes` |
| 4 | transferred state lacks the sessions | `requestIsNotRunAgainByReplicasThatGotTheirSessionsByTransfer` |
| 5 | a decided batch is proposed again | `decidedBatchThatIsProposedAgainIsNotAppliedAgain` |
| 6 | votes of old views, non-members or other instances form a quorum | `votesOfDifferentViewsAreNotCombined`, `votesOfJoinersAndOfOtherInstancesAreNotCombined` |
| 7 | a faulty client gets a replica deposed | `floodingAndFaultyClientGetsNoReplicaExcluded` |
| 8 | silent damage is never repaired | `silentlyDamagedStateIsDetectedAndRepaired` |
| 9 | two groups that reconfigure on one host interfere | `twoGroupsRebuildOnOneHostAtOnce` |
| 10 | a peer that stops reading fills queues or stalls requests | `peerThatStopsReadingGetsBoundedQueuesAndStallsNobody` |
| 11 | a replica equivocates through a second trusted interface | `secondHelloAndSecondVoteAreNotCounted`; on real sockets, `WormholeProcessTest.servesOneConnectionAndCapturesOutput` |
| 12 | an empty catch-up resets a counter | `replicaWithNothingToCatchUpOnStillProposesAndVotes` |
| 13 | a joiner chases newer state for ever | `joinerFinishesAlthoughNewCheckpointsKeepCommitting` |
| 14 | a checkpoint stalls clients | `checkpointThatTakesSecondsDelaysNoClient` |

| class | covers |
| --- | --- |
| `SwapScenarioTest` | stalled successors; a member that evades its rebuild; clients' links across a swap; swaps in a view of 4; a commit just before a swap |
| `RebuildScenarioTest` | three rebuilds of every slot under load, then a replayed request; the schedule with a dead host, and with a joiner that never finishes; the last copy of a batch; a coordinator with a wrong clock; old keys against members, against a member that is cut off from the log, and against an isolated client |
| `DirectVoteScenarioTest`, `ProposalScenarioTest`, `OrderingAttackTest` | single rules of the ordering |
| `CompactionScenarioTest` | merges in an idle group; outputs that a power failure loses; the write throttle, with commands and a hostile proposer; a distant joiner |
| `GroupAccessScenarioTest` | equal client ids and keys in two groups of a shard; replayed and relabelled requests; records of another or an unknown group |
| `GroupIsolationScenarioTest` | a storm, expensive clients, a full memtable or state, a blocked checkpoint or a faulty application in one group; no late message in the others |
| `StormScenarioTest` | 10, 25 and 60 times a group's rate, with hostile members and clients; slow disks |
| `HostFailurePatternTest` | no message takes over 120 ms through repeated pauses, a flapping link, an empty, old or slow disk, or a second failure during a catch-up; nor over 200 ms with round trips of 20 ms (`-Dgridcast.failureSeeds=N`) |
| `OverloadScenarioTest`, `HostOutageScenarioTest`, `ThinLinkScenarioTest` | saturated hosts; one host's outage under load; clients on slow links |
| `PowerFailureScenarioTest` | each cold-start rule, the operator's forced start, a rolled-back wormhole, and overlapping snapshots |
| `BackupScenarioTest` | backups beside 2 hostile sources; restores through kills, rebuilds and power failures; old commands, revocations and cursors; who may read state. `-Dgridcast.restoreSeeds=N` runs more seeds. |
| `GrowthScenarioTest` | moves with faults at any step, beside 2 hostile members of each shard; cursors; an added group. `-Dgridcast.seedCount=N` runs more seeds. |
| `MissingBatchScenarioTest` | a forced start from 3 disks, and a restore of backups, with a batch or checkpoints that no disk holds; hostile reports; seeded power failures and elections during the truncation (`-Dgridcast.recoverySeeds=N`, 6 by default) |
| `DeadlineScenarioTest` | 20 groups on one core a host, at 1 and 10 times their rate |
| `ResourceScenarioTest` | heap and disk under steady load; the control channel's load under a flood of calls |

### The models

`model/check` needs `spin` and a C compiler (`apt-get install spin gcc`). It searches each model
exhaustively, and requires an error in each broken variant. It takes about 5 minutes, and `--deep`
adds over 25 minutes and needs several GB of memory. Each file's header states its abstractions. The models are
written from the protocol: nothing checks that the code refines them.

| model | property | bounds | states |
| --- | --- | --- | --- |
| `voting.pml` | a committed batch stays synced on a host that the attacker does not own | 7 slots, 1 batch, the real fault bounds; any number of views, crashes, rebuilds and moves | 2.1 million |
| `group_move.pml` | two shards never both serve a group, and no move loses data | 2 shards, 3 moves; any replays, kills and truncations | 6,654 |
| `adoption.pml` | a committed `ADOPT` has its files on a correct host, and replaces no data | 3 correct members, any restarts, 1 lost disk | 1,780,000 |
| `open_batches.pml` | a correct proposer's batches commit with 4 of 4 votes | a window of 1, 1 loss, 1 void | 281,000 |
| `early_requests.pml` | a client's requests apply in whatever order they commit | 2 requests, 2 checkpoints | 19,000 |
| `branches.pml` | the branch table contains a position exactly if the log has its entry | 3 entries, 3 forks, 1 backup, any stale lease | 843,000 |
| `tally_room.pml` | a batch commits although the tally evicts votes | 6 votes a voter | 8,600 |
| `standing_claim.pml`, `standing_claim_timing.pml` | no command is executed twice, late, or after a reported stop | 2 processes, 2 commands; any crashes and duplicates | 5 and 14 million |
| `rebuild_durability.pml` | a current or kept directory has each committed batch | 7 slots, 1 batch; any number of swaps, power failures and moves | 278,000 |
| `deferred_verification.pml` | a state file survives restarts that verify later, and damage ends one incarnation | the 4 voters of a checkpoint, 1 file | 3,162 |
| `rebuild_removals.pml` | removals leave 4 members, and nothing blocks a kill at the bound | 7 slots, 2 commands in flight | 26,000 |
| `rebuild_ages.pml` | no directory outlives the bound, and a correct member is swapped before it | 7 slots, 2 of them hostile | 53,000 |
| `client_replies.pml` | across swaps, no wrong reply gets 3 copies and no expired key counts | the 3 slots of a ballot | 313,000 |
| `version_activation.pml` | no slot lacks an application version that a replay needs | 7 slots, 2 versions, at most 3 hosts down | 200,000 |
| `verified_execution.pml` | an accepted result is final and valid, and the group goes on, although calls hang or are nondeterministic | 2 calls, 4 or 5 correct members, 1 crash, 1 power failure | 2.5 million |
| `wormhole_log.pml` | committed logs never differ, and a new coordinator holds every commit | 3 hosts, 1 lost disk at a time, 3 restarts, 2 terms, 2 entries | 19.5 million |
| the same, `--deep` | | 3 terms | over 52 million |
| | | 3 entries | over 37 million |
| | | 5 hosts, 1 term, 2 restarts | 32 million |

The log is not checked at its real size of 7 hosts; only the simulator runs that.

| model | broken variants |
| --- | --- |
| `voting.pml` | quorum 3; no sync before a vote; a view keeps the tally; a vote's view is ignored; a checkpoint keeps the tally; admission without catching up; a successor discards batches early; the replaced directory is erased early; a fourth fault |
| `group_move.pml` | the source forgets a move; `ADOPT` ignores the move; `ADOPT` or `RELEASE` precedes the checkpoint |
| `adoption.pml` | a vote precedes the sync; files are deleted when the offer ends, at a restart, or with unapplied entries; emptiness is not checked at the record |
| `open_batches.pml` | a proposal or a vote is sent once; a repeated vote is ignored; a late or voided proposal stays open; a proposal has no index, or an unchecked name |
| `early_requests.pml`, `tally_room.pml` | an early commit is final, or is retried at once; only its own commit closes a batch; more open votes than tally room |
| `branches.pml` | an id is a time; a time dates an entry; a rollback leaves no fork; a member names no branch; a position lacks the committing branch, or that ignores a replay |
| `rebuild_durability.pml` | a vote or an erasure before the log records the sync; no kept directory, or the wrong one; a successor that votes; a fault that stops counting early; a fourth fault |
| `deferred_verification.pml` | a fault ends at the admission; a fourth fault; the marker survives damage, or is written at the start |
| `rebuild_removals.pml` | no minimum of members, or one checked only at the decision; a predecessor that never restarts; concurrent removals; a kill that waits |
| `rebuild_ages.pml` | a restart or a swap resets the age; only members are killed; a turn goes to a slot with a successor |
| `client_replies.pml` | replies outlast a swap; no lease; no nonce; joiners or predecessors do not count as hostile |
| `version_activation.pml` | only members count; the pinned image is ignored; no slot is waited for; a pin may lack an older version; a host returns on its old image |
| `verified_execution.pml` | an answer or a timeout before the commit; a joiner executes decided calls; a wrong speculation is kept; a vote for another member's record; no sync, fetch, second vote or vote after a void; no worker process, or none is killed; no split; no check of the round; a timer that includes the load |
| `wormhole_log.pml` | no boot id rule; admission on an old boot id; admission before the commit; a coordinator counts an entry that it has not synced; a cold start without promises, with promises from any boot, without an intact host, or with a bare majority; a follower commits an unverified entry, or by a later term's acknowledgements; a vote counts after the candidate's log has changed, or leaves the voter's term unchanged |
