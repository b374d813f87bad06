# What the simulator and the models found

## The problem

Safety here depends on rare coincidences: a power failure between a write and a sync, a stale disk
in a cold start, a wipe of the last copy. Process tests cannot reach them (SIGKILL keeps the page
cache), and cannot repeat them. So the production cores run in a deterministic simulator, and two
parts of the design are also model-checked.

## Bugs in the product

### A coordinator that resumes with a wrong clock freezes the cell's time

- **Symptom.** `BOUNDED_EXPOSURE: RebuildAnnounced[index=16] leads the median clock by
  micros=3599997808`. Timestamps never decrease, so the agreed time then stands still for an hour: no
  planned rebuild, no expiry, no timed checkpoint.
- **Cause.** The median clock used only probes from the last second. After a longer pause of the
  coordinator and 3 others (so that no new term begins), none was that recent, the median was the
  local clock alone, and the first record carried it.
- **Fix.** With fewer than a quorum of recent probes, the older ones count too. They are extrapolated
  on the monotonic clock, so they stay good to within the drift. Dropping the age limit altogether
  was rejected: 3 hosts that have been dead for days would then have a say in the median.
- **Test.** `RebuildScenarioTest.coordinatorThatResumesWithAWrongClockDoesNotStopTheSchedule`.
- **How it was found.** By reading the code after adding the timestamp invariant, then scripting the
  guess. 5,000 random seeds that paused a host while skewing its clock missed it, since the others
  elect a new coordinator and discard the record. The fault now also pauses the whole cell at times.

### A lying source's successor is convicted

- **Symptom.** Seed 40938 of `5e6258a`: `JUSTIFIED_EXCLUSION`, for `BAD_DATA`.
- **Cause.** The state service names a lying source by its slot, and the core collected those once a
  second. If the slot had been rebuilt meanwhile, its new incarnation was convicted.
- **Fix.** The core also collects them before it installs a view.
- **Test.** `RebuildScenarioTest.joinerDoesNotAccuseTheSuccessorOfALyingSource`. A pinned seed came first, but
  any change to a core makes a seed replay differently.

### A joiner waits for a checkpoint that nobody keeps

- **Symptom.** Seed 45139 of `5e6258a`: `CONVERGENCE`.
- **Cause.** The joiner stalled while the members restarted, so nobody pinned its checkpoint any more. Only
  its join timeout could end that, and earlier timeouts had doubled it to 16 minutes.
- **Fix.** A restore that has made no progress for 15 s, behind two newer checkpoints, restarts the replica.
  The first version also restarted a joiner that was only cut off, which a scenario caught. It must now hear 4 peers.
- **Test.** `RebuildScenarioTest.joinerRestartsWhenNoMemberKeepsItsCheckpoint`.

### Hostile voters get correct members excluded by starving their lanes

- **Symptom.** Seeds 7096 and 79764 of commit 79a3fcc: `JUSTIFIED_EXCLUSION`, with correct members
  accusing each other of `EQUIVOCATING`. In 79764 two correct members were wiped within 200 ms.
- **Cause.** A member accused the owner of a lane that stayed stuck for 2 s while other lanes
  committed. With 2 hosts down or cut off, only 3 correct members vote, so the 2 hostile ones decide
  which lanes commit. Two mistaken accusers and the 2 hostile ones are a quorum. No data was lost, but
  the attacker could wipe correct members of a group that was already degraded.
- **Fix.** A stuck lane counts as evidence only if 6 members answer or are convicted, so that 4 of
  them are correct, and only if the accuser's own lane is not stuck. The cost: in a degraded group a
  lane that is really at fault is not accused for this. The other members hedge its requests.
- **Test.** `RebuildScenarioTest.hostileVotersCannotGetALaneThatTheyStarveExcluded`, which fails
  without the fix.
- **How it was found.** Only by the long run: the first 4,100 seeds had passed.

### A restarted wormhole never becomes a voter again

- **Symptom.** Seed 96908 of commit 79a3fcc: 150 s after the last fault, one wormhole was still at
  index 650 of 2,256, and its slot was down. The cell ran on with one fault less to spare.
- **Cause.** While the follower was writing one snapshot, the coordinator sent a newer one, and the
  follower acknowledged all of it. Installing the first then discarded the second. The coordinator had
  nothing left to send, and the follower's refusals of heartbeats kept the transfer from timing out.
- **Fix.** A transfer without progress resends at least its last byte. The follower answers with what
  it really holds, and the transfer resumes there.
- **Test.** `PowerFailureScenarioTest.hostThatGetsASecondSnapshotWhileItWritesTheFirstBecomesAVoter`,
  which fails without the fix. Its first version passed either way: the log had not yet been truncated
  past the first snapshot, so the follower caught up from records.

## A flaw in the design, found by spin

The cold-start rule as first written down (each participant promises a term above all reported ones,
and the best log is adopted) loses a commit if promises are collected from whichever boot answers.
With 3 hosts and never more than 1 lost disk at a time:

1. X starts a cold start for term 2, and gets A's promise.
2. A loses its disk, and promises term 1 to B, which holds an earlier promise of X. B starts term 1.
3. A is a voter again, and commits an entry with B.
4. B loses its disk, and promises term 2 to X. X now has all 3 promises, and no log has the entry.

The promises were never all valid at one instant. The rule must fix the participants' boot ids and
the log to adopt before it asks, and a host must refuse if its boot differs or its log is newer. The
implementation, written in parallel, already did so. The broken form is kept as the variant
`COLD_START_ACCEPTS_ANY_BOOT`; spin needs 2 million states to reach it.

## False alarms

| seeds | alarm | cause |
| --- | --- | --- |
| 13 of the first 500 | a replica threw "no peer still has the batch" | intended: a member that is cut off restarts from a checkpoint. The exit now has its own type, and is allowed only for a slot that a fault has touched |
| 18 of the first 3,000 | no convergence, an unjustified exclusion, damage on an undamaged disk | the simulator: a fault inside a wormhole's constructor killed nothing, which left two wormholes on one disk. Recovery is now a step of the process |
| 2 of 9,600 | a late message at the end of the timely phase | the simulator: it demanded idleness while a burst or a view's event was in flight |
| 74207 | a stranded replica without a recent fault | the simulator: the replica had lacked the batch since a partition 18 s earlier, and a fault counted for only 15 s. It now counts from the batch's commit. The wait was that long because the only copy of the checkpoint was in a replaced directory, which a joiner reads after 5 s, and this seed's rebuild deadline was 1.2 s |
| one scenario | an unjustified exclusion | the simulator: scripted faults were not recorded as causes, and the accused host really was dead for 5 s |

## Does it catch bugs?

The cores passed their first 3,000 seeds, which could as well mean weak checks. So 16 one-line
mutations were each run against seeds 1 to 300.

| mutation | first failing seed |
| --- | --- |
| the batch log does not sync its directory | 1 |
| a certificate is signed without a quorum round | 7 |
| a client accepts 2 matching replies | 10 |
| a follower acknowledges unsynced records | 15 |
| timestamps ignore the median clock | 36 |
| voters skip the signature check | 77 |
| no boot id rule | 198 |
| the replaced directory is not read, for batches or for state (2 mutations) | none |
| `Synced` without a sync; a restart trusts the page cache; a checkpoint is not synced (3) | none |
| batches with open votes are freed | none |
| a cold start with 4 hosts; admission before the boot record commits (2) | none |
| a lease that does not end | none |

Nine survived, so three things were added: `Synced` reports and checkpoint votes are read back from
the synced disk; a fault aims at the last copy of a batch when a rebuild is announced; and a scenario
wipes that copy. The nine were then run against seeds 1 to 1,000:

| mutation | failed seeds | otherwise caught by |
| --- | --- | --- |
| a checkpoint is not synced | 491 | |
| `Synced` without a sync | 420 | |
| a restart trusts the page cache | 9 | |
| a cold start with 4 hosts | 1 | the log model |
| the replaced directory's batches are not read | 1 | a scenario |
| a lease that does not end | 0 | a scenario |
| admission before the boot record commits | 0 | a scenario, added later |
| the replaced directory's state is not read | 0 | a scenario, added later |
| batches with open votes are freed | 0 | a scenario, added later |

Wrong guesses on the way:

- End-to-end checks alone seemed enough for durability. They are not: a missing sync shows only if a
  power failure, a minimal quorum and lost disks coincide. Reading a sample of the claims back from a
  copy of the synced disk catches it in the first seeds.
- The first impostor answered every lease request with a bad proof. The client dropped the link at
  once, so the variant without a lease passed. An attacker that mostly keeps quiet is stronger.
- Batches are kept for 120 s, so a 15 s run never freed one. A step of all clocks reaches that code
  at no cost; simulating the time would more than double the cost of a seed.

## Choices

| question | options | chosen, and why |
| --- | --- | --- |
| blocking calls | suspend the core at each sync; or let the call return and advance the process's own time | the second: the cores stay plain code. A crash inside a step is an error thrown from the disk |
| broken variants | switches in the product; wrapped ports; patched sources | patched sources: a port cannot remove a rule inside a core, and a switch can be left on |
| fault mix | every kind in every seed; a random subset | a subset, so that some seeds hit one mechanism many times |
| the voting model's size | 4 slots; or 7, sorted, without view numbers | 7: 2.1 million states cover any number of views and rebuilds |
| the log model's size | 3 terms and 3 entries | not finished after 123 million states and 15 minutes; the two bounds are raised one at a time instead |

The 100,000 seeds were started three times: on 79a3fcc, which gave the starved lanes and the lost
snapshot; on 999be34, which gave the false alarm of seed 74207; and on 2aeaef2, with both product
fixes, where only that false alarm remained. Each bug showed in only 1 or 2 of the seeds that were read.

A seed cost 0.19 s of CPU without attackers, and about 0.3 s with them, storms and disk audits (JDK
25, a busy machine). The profile is flat: SHA-256 12%, the scheduler's heap 7%, the rest in the cores.

The rule `wasDisturbedSinceCommit` had a second, independent reading: it still requires a fault on
that slot after the missing batch's commit, or shortly before it.
