# An independent audit

## Problem

The benchmark's and the simulator's checkers were written with the product, so they may share its wrong
assumptions. The audit had to judge the promises from what a client can see, and from the manual alone.

## Design

The group stream gives a total order, so no search for a linearization is needed. The checker matches each
event to a unique call by digest, replays the writes, and compares every result. It distrusts that stream:
real-time order, session order, the senders' own positions, the read-back and a second reading of each
stream all check it. A read has only a log index, so another client's write in the same batch may fall on
either side of it.

With 3 liars the checker reports thousands of violations of 7 or 8 promises, which shows that the lies reach it.

## Found in the product

**An unsynced bundle.** A host was replaced by the runbook, printed `ready`, and lost power with the whole
cell 8 s later. Its key, inventory and image came back empty: `cp` does not sync, and neither did `start`.
The cell then lacked a host, and was out for 92 s over two blackouts. No data was lost. `start` and
`image prepare` now sync what they read. With the same faults, the two outages took 7 s and 36 s.

**No class archive for an operator's application.** Its image has no bundled state machine, so the training run
always failed, and every host warned. The training now loads the operator's jar.

**The manual** assumed a checkout on every host, left out the control firewall for hosts without systemd,
named VXLAN without its commands, and did not state the outbox's capacity.

## Found in the audit

**Lost orders.** With 3 hosts cut off and 2 liars, one group kept answering, although only 2 correct
members remained. A rebuild had moved the attacker's order away with the old directory, so a "liar" was
honest. Orders are now repeated at each state of the slot, and both groups stop, as they must.

**A full outbox.** The checker took 20 rejected commands for wrong answers. After the 36 s outage, the
backlog had filled the outbox that the recorder never acknowledges. The load was kept, and the checker now
accepts a rejection only if 256 commands could be retained at its position.

## Late messages on one machine: the first guesses

The scenario's 7 hosts share one disk and 8 virtual cores. Once the orders were fixed, 5 of 30 runs on disk
missed the deadline, and none of 7 on tmpfs.

| phase | late calls | worst | evidence |
| --- | --- | --- | --- |
| coordinator killed | 45 | 373 ms | no commit for 365 ms, from the host's restart on; the failover was 2 s earlier |
| coordinator killed | 82 | 563 ms | all 6 other wormholes had a sync of 202 ms |
| coordinator killed | 37 | 332 ms | no wormhole sync over 75 ms; unexplained |
| attacks | 53 | 313 ms | the machine's fault-free p99 was 77 ms |
| attacks | 7 | 300 ms | 10% of the CPU time was stolen |

The first guess was the kernel's write-back of the freshly copied build after 30 s, but these machines
expire dirty pages after 600 s. All 5 runs started within a minute of unsynced copies to the machine, and none
of 15 runs after a `sync` was late. That is a correlation, and too few runs to be a cause. On separate
machines, the coordinator's power failure and restart made no message late.

## Late messages on one machine: the causes

Three probes ran beside each scenario at real-time priority: a 4 KiB `fdatasync` every 10 ms, a 5 ms sleep, and
`/proc/stat` every 100 ms. Each late call was then set against them. There were four causes.

**1. Stolen CPU time.** With the earlier flat load, 3 of 5 runs missed, even in the fault-free phase. By second of
the phases that promise the deadline:

| stolen | seconds | with a late call | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| under 2% | 61 | 0 | 5.5 | 59 |
| 2 to 10% | 122 | 0 | 7.5 to 10 | 52 to 65 |
| 10 to 20% | 55 | 6 | 16 | 197 |
| over 20% | 37 | 12 | 35 | 371 |

Two later runs lost about 55% for a minute, and most of their calls were late. The scenario now prints the
stolen share of each phase. The check does not excuse it.

**2. A wormhole's start stalled the disk.** Twice the disk completed nothing for 298 and 388 ms, 2.1 s into the
phase that kills the coordinator, which is when its host restarts. That matches the first row above. The second
guess was reads or discards, but the device counted none. The disk's one queue completes on the last CPU, where a
kernel thread at normal priority does part of the work. A loop of 300 ms under `SCHED_RR` on that CPU delayed a sync by
303 ms, and by 72 ms in a second try. On any other CPU, or at normal priority, the delay was at most 5 ms. A JVM's
start is such a loop, so the host now raises the wormhole's priority once it answers. The longest sync while all 7
hosts restart fell from 118 to 308 ms (6 runs) to 54 to 177 ms (4 runs, the 177 in a run with much stolen time).
On separate machines only the starting host was exposed.

**3. The client paced requests that it could not merge.** This appeared once the load had bursts. Commits took
3 ms, yet the two busiest clients waited over 200 ms, in requests of one or two messages. The pacer allowed one
request in 30 to 50 ms, on the premise that waiting messages share the next. Messages with different expiries
cannot, and a tenth of the calls have a short one. Such a request now leaves at once. In seconds with under 2%
stolen, 7 of 323 had a late call before and 0 of 233 after, and the p99 fell from 100 to 71 ms. The benchmark did
not show it.

**4. Too few cores.** A burst during the flood leaves 8 cores 8% idle, with 20 to 44 runnable threads. One such run
had 25 late calls, the slowest taking 245 ms. This remains.

At `fa94dbe`, 5 of 11 runs held the deadline. Causes 1 and 4 fit the other 6.

## A halt with 4 faults

On a starved machine one group never came back from the last phase. Only the 2 liars were admitted, and the checker
reported 58,361 losses. The first guess was a joiner that was stranded on an old checkpoint. Two copies of the disks,
started with correct code, settled it. With the liars' directories emptied, all 7 replicas stopped at index 11,805
with `missing_batch`; the last acknowledged index was 11,804. With them, the group resumed. So the next batch was on the
liars' disks and, presumably, on the erased and the rolled-back one. That is 4 faults against a bound of 3, which the
docs did not state and now do. The phase is unchanged, so it can fail again without a bug, and the checker cannot tell
a stream that is unavailable from one that lost events.

## Both ordering paths

At 100 calls a second only large records reached the lanes. Each group now gets 7 times that rate for 0.75 s in
every 4 s, so each phase sees both paths and the switches between them. About half of the calls commit directly.

## The systemd units

They ran under systemd 252 in a container: enable, SIGKILL of the main process, stop, and a stop of the network
unit, which returned the interface. The container's control groups were read-only, which exercised the warning.
Under an emulated Linux 6.1 with cgroup v2, the threaded groups were created, the replica moved from the idle group
to its own, the wormholes had `SCHED_RR`, and the groups survived `daemon-reload` and came back after a SIGKILL.

## Second readings

The benchmark's impostor still counts every answer: the hostile replica stopped sending to removed keys, and the
impostor waits only within the lease. The drain waits for ordered rebuilds within its unchanged 60 s. The two scenarios
that guard a batch's last copy run without direct votes, so no broken variant covers `DirectVoter.isOpen`.

The correction of the full-outbox rule (`d9f66f3`) had a second, independent reading: it accepts a
rejection only with 256 retained commands at its position.

The 10 ms wait in `votersKeepABatchWhoseVoteStaysOpenAcrossACheckpoint` is stricter: no assertion changed, and the broken
variant no longer depends on which batch enters a segment first. The test of the suspects' CPU share had lost its only check
that a weight reaches the kernel; `CpuGroupsTest` restores it. From `ed7db11` to `65cf3f9` no checker or attack became less
strict. One commit halved the load of the scaling workloads, and was undone.

## A reading of the whole core

A second reader, a model, went through the wormhole, the replica, the client and the transport. It found no way to a
wrong answer, and these faults, all fixed:

| fault | effect |
| --- | --- |
| one session floor for all generations of a credential | a stolen key could raise it to 2^62, and lock out its successor for ever |
| the eraser paced each file, not each tree | 10,000 sparse files blocked a host's only eraser for hours |
| the scan of a predecessor's batch log had no bound | one sparse file stopped the successor's ordering thread |
| a stranded member did not count itself toward a quorum | it never restarted while 3 other slots were silent or down |
| `format` took `lost+found` for a cell log | the manual's advice of a separate file system failed on ext4 |

## Runs of earlier commits

No run below failed a safety check, apart from the halt above and the negative controls.

| commit | runs | `DEADLINE` |
| --- | --- | --- |
| `6b79faf` | 3 seeds on 8 cores, up to 54% stolen | missed by thousands of calls, by up to 2.4 s |
| `6b79faf` | coordinator and blackouts, 7 hosts of 2 cores | 1 call took 209 ms |
| `fa94dbe` | 11 seeds on 8 cores | missed in 6: 893 of 273,506 calls, the slowest 382 ms |
| `1cd7faa` | 1 seed on 32 cores; 3 on 8 | held, 78 ms; missed in 2 |
| `a882b9f` | one blackout, 7 hosts of 2 cores | not checked |
| `a07f637` | 4 seeds on 8 cores, 8 to 23% stolen | missed in 3, the slowest 500 ms |
| `4439cb5` | seeds 1 to 7 on 32 cores, and the negative control | held in all 7, the slowest 127 ms |
| `4439cb5` | coordinator, blackouts and the steps by hand, 7 hosts of 4 cores | held, 103 ms |

`65cf3f9` differs from `4439cb5` in the product only by the smallest burst of a checkpoint's writes.

## After the rewrite of ordering, swaps and transfer

A model that wrote none of that code repeated the audit, and added phases for swaps, a slow coordinator, large
records, a rollout and a revocation.

**An outage set the next timeout.** After a restart of all hosts beside 2 liars, single clients completed 2 or 3 calls
and then none for 6 to 8 s, while their group served the others. No check fails on that, since those phases promise
no deadline; completions counted by client showed it. The hedge of a large request waited 1.5 times the last
latency, which was the outage. That latency now counts only up to 300 ms, or twice the one before the outage. A
fixed cap was not tried: in a lasting overload it would triple the bytes of every large request.
That was not the only cause: on 8 cores, seed 1 had 390 timeouts before the change and 161 after.
A log of each slow request's transmissions showed hedges that still waited 1.5 outages. The cap had two gaps:

- With pipelined requests, the "latency before the outage" could be that of another request in the same outage. It is
  now that of a request that had completed before the newest one was sent.
- A fetched reply can follow the replies of newer requests, and then made the outage the last latency again. The
  last latency is now that of the request that was sent last.

The first resend had no such cap, and now shares it. The simulator showed nothing in 24 seeds until a burst before the
power failure made requests overlap. Then 3 of 10 seeds of `RestartLatencyScenarioTest` stalled a client for 5.0 to
9.9 s. With the fix, the longest wait in 30 seeds is 1.05 s. Leases, reconnection and the overload mode were wrong guesses.

**Two silent states.** With old or exchanged replica directories on all hosts, `status` said `unavailable`, had no
alarm for a minute, and then only `overdue`. The first idea was the counter `missing_batch`, but it was 0 there. The
joiners' `blocked` heartbeats were already in the cell log, so `data_missing` needed no logic in the wormhole. And
`disk_low` vanished once the disk was full, because it was attached to the answer of a wormhole that had exited.

**A check that waived itself.** Once a history exceeded the stream's retention, the checker accepted any gap in a
replay. The first stricter rule demanded the newest 56 MiB, and reported 1,446 losses. Both replays held 55.2 MiB of
payload, so the streams were full, and the rule was wrong: half of a stream belongs to its senders' shares, and a quarter of
the retained events were older than an evicted one of the same sender. The rule now demands the newest 24 MiB.

**Late calls after a start.** On 8 cores, C2 compiler threads took 2.8 cores from second 8 to 16 of the load, and the
ordering threads of all 14 replicas 0.9. Only the 7 wormholes and the recorder run C2.
All 6 runs there missed the deadline, by 73 to 332 results and events, the slowest call taking 304 ms. None failed another
check under the corrected rule. A run on 24 cores at a load average of 110 had 23,832 late, and no other violation.

**Tests seen failing.** Each fix was removed, and its tests run.

| removed | failed |
| --- | --- |
| the watch on data files | 7 of 8 in `DataFileWatcherTest`, and the deletion test of `DevCellIT` |
| the call depth limit | `recursionHasTheSameOutcomeBeforeAndAfterCompilation` |
| the early initialization of classes | 2 cases of `givesTheSameResultAtTheFirstAndLaterCalls` |
| the exit on a JVM error | `endsOnAStackOverflowInsteadOfReplying` |
| the exclusion by a gateway's lease | 6 of 7 in `GatewayLeaseTest`, and `standbyLeavesCommandsToActiveGateway` without its wait for the probe; not `gatewayThatIsCutOffLeavesCommandsToOther` |

**Expensive clients in child JVMs.** `expensive-client.toml` on 8 cores of a busy machine, the first two rows alternately:

| the clients run | their applied messages | payload MB/s | honest messages over 200 ms |
| --- | --- | --- | --- |
| in the generator | 39,946, 38,417, 40,298 | 41, 35, 34 | 54, 6, 136 |
| in child JVMs | 47,355, 31,073, 35,599 | 28, 29, 32 | 31, 5, 0 |
| the same, with C2 | 40,490, 43,333 | 29, 27 | 14, 0 |

The count of messages is within the noise, but the bytes are 19% lower. The guess that C1 limits the children was wrong:
their network thread uses a tenth of a core. A child's main thread spends its first seconds, of the fault's 38, on starting,
which may explain the difference.

## The method and its results before release 0.4.0

### The load and the checks

Each group gets Poisson arrivals of telemetry, alarms, records, reads, commands and multicasts, skewed
over 4 substations and 16 keys. Every write is unique, and a tenth of the calls expire after 300 ms. For
0.75 s in every 4 s a group's rate is 7 times as high. A quarter of the calls are large enough to need a proposal. Two
consoles follow the group and alarm streams, and each substation its outbox. At the end the recorder reads
every key back, and reads each stream again from a new connection.

| check | holds if |
| --- | --- |
| `NO_LOSS` | each acknowledged write is in the group stream, reaches each of its recipients, and is seen by later reads, the read-back and a replay within the [retention](../docs/reference/limits.md#shared-streams); a replay may lack events for want of space only if the stream is still full, and none of the newest 24 MiB |
| `NO_DUPLICATE` | no call is applied or delivered twice |
| `ONE_ORDER` | all subscribers get the same event or view at each sequence number, without holes, at the position that the sender was told |
| `VIEW_SUCCESSION` | view numbers are consecutive, and a key that has left a shard's view never returns |
| `SESSION_ORDER` | a client's messages apply in the order of its calls |
| `REAL_TIME_ORDER` | a call is ordered after all that completed before it began |
| `RIGHT_ANSWER` | each result equals that of a sequential replay; a call reported as not applied has no effect; only a command to an outbox of 256 unexpired commands is rejected |
| `NO_FORGERY` | each event comes from a call of its sender, and reaches only its recipients |
| `EXPIRY` | nothing is applied, or delivered as live, over 100 ms after its expiry; the margin is for clock offsets |
| `DEADLINE` | each result and event takes at most 200 ms, in the phases that promise it |
| `AVAILABILITY` | each call completes, and before its group has served later calls in 5 consecutive seconds; no subscription fails, and every key can be read after the faults |

`CheckerTest` corrupts a correct history in each of these ways, and expects the matching violation.

### The runs

**Scenario.** One machine, 2 groups, 100 calls a second each between bursts, and a planned rebuild every 20 s. The attacker
owns each group's first 2 proposers, and takes them again after each rebuild. An attack that performs no
action fails the run, as does a recovery that takes over 60 s, a crash loop, a halted host, or an ordering path with under a tenth of the
calls. Each phase prints the CPU time that a hypervisor stole. The last phase has one fault more than the
[threat model](../docs/concepts/threat-model.md#what-is-trusted) allows, so a group can halt in it without a bug.

| phases | deadline |
| --- | --- |
| the coordinator's host is killed, paused for 4 s, and cut off both networks for 4 s; its wormhole is slowed by pauses of 20 ms | checked |
| during a swap, the successor, the predecessor, their host or the coordinator's host is killed | checked |
| 2 replicas leak their keys, serve corrupt state, censor, delay, lie, acknowledge and accuse falsely, equivocate, forge, flood tenfold, send garbage, and fall silent | checked |
| 2 replicas lie beside records of 64 KiB, a rollout, and a revocation, which must still hold after the last phase | checked |
| 4 replicas are paused, and `status` must report `unavailable`; all data files are deleted, an alarm must follow, and all hosts are killed; a bit is flipped in every cell log segment | not promised |
| 2 replicas lie while a disk is rolled back, the coordinator's is erased, all are killed during a swap, 3 hosts are cut off, all are paused, and all are killed and return with one old and one empty disk | not promised |

The other two runs use 7 virtual machines and an eighth for the clients, installed from the archive by
[the manual](../docs/tasks/deployment.md), with the sandbox, both firewalls and a VXLAN control network. A power failure
there discards every write that was not synced.

**Coordinator.** `record --duration 35 --deadline`: the coordinator's host loses power and returns 6 s later.

**Blackouts.** `record --duration 300`, in this order: a host is paused for 5 s; the cell is split 3 to 4 for 7 s;
all hosts lose power; one machine is destroyed and [replaced by a new one](../docs/tasks/runbooks.md#a-dead-host); all lose power
again; all lose power a third time, and only 6 return at first.

**Commands.** A console sends 100 commands a second to 3 substations, while the cell is restarted, restored, forced to start from
3 old disks, formatted, and replayed with a version that rejects every fifth command. One substation names its events, one uses
only numbers from a lagging thread, and one restarts from its cursor. Each holds back a third of its reports until their numbers are reused.
After each outage the audit reads every command:

| violation | meaning |
| --- | --- |
| `UNDELIVERED` | an unexpired command never reached its substation under its present number, so an acknowledgement or a cursor has skipped it |
| `WRONG_CLAIM`, `WRONG_RESULT` | a command has a claim or a result that was sent for another |
| `SILENT_WITHDRAWAL` | a confirmed command is gone, and its console saw no change of history |
| `FALSE_INVALIDATION` | the plain restart changed a client's history, or invalidated a cursor |

The run also fails if the restart withdraws a command, or another outage withdraws none.

### Results

All runs are on virtual machines with JDK 25. "Late" counts results and events in the phases that promise the deadline.
Other runs are in the journal.

| run | cores | calls | late | slowest promised call | failed checks |
| --- | --- | --- | --- | --- | --- |
| scenario, seed 2 | 24, shared | 76,241 | 0 | 159 ms | none |
| scenario, seed 1 | 8 | 109,116 | 332 | 242 ms | **`DEADLINE`** |
| negative control | 24, shared | | | | 8, as it must |
| coordinator | 4 on each of 8 machines | 19,054 | 0 | 122 ms | none |
| blackouts | the same | 131,175 | | not promised | none |

"All" means both seeds, the coordinator and the blackouts. "Commands" are single CLI commands on the 7 hosts of the last two. **Those two and
the commands ran at commit `65cf3f9`**, before the present ordering, swaps and state transfer.

| promise | test | result |
| --- | --- | --- |
| A committed message is never lost or reordered afterward | all: `NO_LOSS`, `ONE_ORDER` | held |
| All members deliver one order and agree on every view, whoever lies, stalls or equivocates | scenario: `ONE_ORDER`, `VIEW_SUCCESSION` | held, as clients see it |
| A client accepts only 3 matching answers | scenario: 2 replicas tell the same lie first; the negative control | held; 3 liars break 8 checks |
| With at most 2 bad replicas, no answer is wrong | scenario: `RIGHT_ANSWER`, `NO_FORGERY` | held |
| With at most 2 bad replicas, commands take at most 200 ms | scenario: `DEADLINE` | held on 24 cores; **[missed](#the-deadline) on 8** |
| A rebuilt member rejoins without letting the attacker back in | scenario: rebuilds beside sources of corrupt state; a stolen key after its rebuild; `VIEW_SUCCESSION` | held; none of 588 attempts with a stolen key got an answer |
| A [client's](../docs/reference/client.md) messages apply at most once, in the order of its calls, by [direct votes](direct-votes.md#direct-votes) or proposals; an urgent command overtakes none of them | all: `NO_DUPLICATE`, `SESSION_ORDER` | held |
| An exception that says "not applied" is true | all: `RIGHT_ANSWER` | held |
| A [read](../docs/concepts/grid.md) sees every write that completed before it | all: `REAL_TIME_ORDER`, `NO_LOSS` | held |
| A subscriber gets each sequence number once, in order; alarms and commands reach their recipients | all: `ONE_ORDER`, `NO_LOSS`, `NO_FORGERY` | held |
| Nothing is applied or given as live after its expiry | all: `EXPIRY` | held |
| A killed, paused or cut-off host, or one with an old or empty disk, costs no right answer and recovers | scenario, blackouts: all checks | held |
| The cell serves while one host is down | coordinator: `DEADLINE` | held |
| After a [power failure](../docs/tasks/runbooks.md#power-failure) nothing acknowledged is lost, and the cell resumes by itself | blackouts: all checks | held; serving about 4 s after the last `start` on 7 hosts, twice, and 32 s after it on 6 |
| A dead host can be replaced while the cell serves | blackouts | held; `ready` 10 s after `start` |
| The [gateway](../docs/concepts/gateway.md) carries out a console's command, and none that has expired | commands: a read, and a select and operate, against j60870, behind 170 expired commands | held; the outstation got only those two commands |
| The [example](../docs/tasks/applications.md) runs on separate hosts | commands: two consoles contend for a permit | worked |
| A revoked client is refused, and its new key is accepted | scenario: the refusal; commands: `client add`, `client revoke` and `client add`, with reads under both bundles | held |

### The deadline

**This is open.** On 8 cores one machine carries 7 hosts, the attackers and the recorder. Most late calls come in the
first 45 s, when JIT compilers take up to a third of the cores, and the others beside the 64 KiB records.

In the run above, 161 calls timed out after all hosts had restarted beside 2 liars. That run precedes a
fix of the client's timeouts. In one run on 8 cores with the fix, none did.

### Wrong disks

These ran with 2 groups on 7 `gridcast start` hosts on loopback.

| fault | outcome |
| --- | --- |
| another deployment's `state` on one host, or its `state/replicas` on all | those hosts halt with `fork` |
| 4 restored hosts are forced to start, and the other 3 return | the 3 halt; the new writes stay |
| a flipped bit, or zeroed blocks, in 3 of the 4 logs that hold a commit | no loss; with zeroed blocks the cell waits for `cold-start` |
| 6 hosts are formatted again | they start an empty cell; the seventh halts with its files unchanged |
| `init` without `deployment.toml`; another host's key; `format` beside replica data | refused |
| deleted data files; a zeroed image cache | written again |
| full disks | `disk_low` before and during; `healthy` within 8 s of freeing space |
| old, exchanged or foreign `shard-S` directories on all hosts | [`data_missing`](../docs/tasks/runbooks.md#missing-data), and no answer |
| an old `state/wormhole` on all hosts | the cell waits; `cold-start` returns to the old values, but a group that was rebuilt since stops with `data_missing` |

### Not tested

- The full deployment: these runs have 2 groups and a few MiB of state. 300 groups, 4 GB rebuilds and the
  99th percentile are measured by the [benchmark](../docs/performance.md) alone.
- Hostile replicas on separate machines, or during a real power failure. Only the attacks of `hostile` were
  used, without slow state transfer or hostile clients. They are the one part that the audit shares with it.
- The deadline while a host fails and 2 other replicas are hostile, and in the first 8 s of a run.
- Each member's own log. Clients see only what 3 members agree on, so one correct member that diverged
  would be masked. The simulator checks that.
- The exposure bound, the rebuild deadline, the sandbox's guards, disk quotas, slow disks and the halt on a fork.
- The lease under which a cut-off member serves state, and the priority of commands under overload. The simulator
  checks both.
- Selections, claims and results of commands under load, session eviction, the limits and quotas, clock steps,
  full disks and `cold-start` under load, and the gateway under faults.
- The systemd units and cgroup v2. These hosts ran `gridcast start` directly, under cgroup v1.
- A physically separate control network, and disks that tear a block or acknowledge a sync falsely.

## Release 0.4.0

A model that wrote none of the code used a second recorder and checker, outside this repository, with 35 checks of what clients can observe.
A cell has 7 `gridcast start` hosts with their own network namespaces and file systems, and 3 groups in 2 shards. All replicas of 2 hosts are hostile, and
change their attack every 6 to 12 s. Seeded host and network faults run beside moves, backups and a rebuild every 10 s. The last backup is then restored into a
formatted cell, all hosts lose power, and every key must read as at one position after the backup's start. The model has tags. A run has three cells:
the grid application, the same as a verified jar with faulty calls, and an extension. The deadline is not checked, since the machine was overloaded.

**Simulator.** Seeds ran in chunks of 1,000. By the thousands digit of its first seed, a chunk had: 1 `--verified`, 2 `--timers`, 3 `--restore`, 4 `--extended`,
6 `--timers --verified`, 8 `--timers --extended`, and otherwise no option. A seed costs 0.8 to 1.7 core-seconds. These failed, and have no test:

| failure | seeds and commit |
| --- | --- |
| `CONVERGENCE`: with `--restore`, all of a shard's replicas stay joiners | 13926 at `c367ea28`; 33065 at `c7c0ae07`; 53021, 63553, 63686 at `9b33e90f` |
| `CONVERGENCE`: only the 2 hostile members remain, and one host stays behind the cell log, as in [this bug](bugs/kh5-slow-log-disk-stays-behind.md) | 60917 at `9b33e90f` |
| `NO_CRASH`: a damaged pack index throws `UncheckedIOException`, not `DamagedStateException` | 39569 at `c7c0ae07`; 57521, 61931, 67514 at `9b33e90f`; 71033 at `69c557df` |
| `RIGHT_ANSWERS`: a permitted console gets `SubscriptionDeniedException`. From reading, the client reports any final rejection of its request for a position as a denial | 16660 at `c367ea28` |
| `RIGHT_ANSWERS`: after a power failure an event has the right payload, and an expiry 120 ms before the reference's. Both had passed | 68055 at `9b33e90f` |
| `JUSTIFIED_EXCLUSION`, not traced | 60652 at `9b33e90f` |

**A verified call has two times.** The application sees an earlier time than the `Result` and the event, which have the decision's. The checker first demanded
equal times, and now demands one between the call's start and its decision.

**Seeds in all.** 87,000 of the intended 100,000 ran, and 18 failed: 1 to 3000 at `58adcc4a`; 3001 to 4000 at `291218be`; 4001 to 8000 at `faf0c253`; 8001 to 29000 at
`c367ea28`; 29001 to 45000 at `c7c0ae07`; 45001 to 70000 at `9b33e90f`; 70001 to 74000 at `69c557df`; 74001 to 78000 at `691ab51d`; 78001 to 82000 at `f4cebe98`; 82001
to 83000 at `99bede0f`; 83001 to 85000 at `ac9d3008`; 85001 to 86000 at `c95ac3b6`; 87001 to 88000 at `c95ac3b6`.
Failures beyond the table include 80623 (the pack index), 83069 (`CONVERGENCE`) and 73468, in which the agreed time leads the true time by 8 s; that is not traced.

**Real cells.** Each commit had one run, with the same seed. The checker detected all 50 violations that were planted in a recorded history.

| commit | grid | verified | extension |
| --- | --- | --- | --- |
| `691ab51d` | 40,872 calls, no violation | 82,882, none; the restore was rightly refused after a rollout | 73,553, none |
| `ac9d3008` | 69,332, none | 65,427, none | **a shard stopped**, and the history is incomplete |

In that cell all hosts were killed during a move, and the target shard did not serve in the remaining 250 s. No disk was lost. This is open, and has no test.
The hostile replicas told few lies in these runs, none in the two that passed at `ac9d3008`, and a control with 3 liars performed no action. So the runs say little about lies.

**Earlier reproductions.** Of 105 scripts, 86 hold and 12 give no valid verdict. Seven report a bug: [the repeated order](bugs/d12-repeated-order-wipes-successor.md)
in 2 of 2 runs, and six of the gateway, which precede [its redesign](gateway-pipe.md) and were not traced.

**Still unexplained.** No first start had silent hosts. Whether the stopped shard shares a cause with the earlier cell that lacked 7 active members is unknown.

A further 1,000 seeds passed. The lies were rare because a bug of the harness crashed the liars. Once that was fixed, one run without host faults passed beside 68,406 lies.

## Runs of a9588cd6

An independent tester (a model) extended the [history check](../reproductions/core/history/README.md), and ran it with 2 hostile hosts unless stated.
Latency was not judged: the load average was over 130.

| seed | workload and faults | calls | faults | lies | verdict |
| --- | --- | --- | --- | --- | --- |
| 201 | XFS, mixed faults, moves, restore | 520,346 | 25 | 1.65 M | pass |
| 202 | hostile clients, tampering, replayed orders, rollout, rotations, moves, 3 slow disks | 236,126 | 27 | 1.20 M | 3 violations, all of the rule on `client add` below. **One shard stayed at `rollout_halted`, which is not traced.** |
| 203 | timers (14,304 firings), truncations | 37,248 | | 1.35 M | pass |
| 204 | XFS, no hostile host, deleted state and power-off | 142,639 | 20 | | only `move-exits-at-early-restart` |
| 205 | 31 switches to proposals, power failures | 455,863 | 18 | 0.84 M | pass |
| 206 | extension, hostile clients, power-off at an adoption | 33,634 | 20 | 0.62 M | only `move-exits-at-early-restart` |
| 207 | timers, rollback, forced start, restore | 16,659 | | 0.91 M | pass |
| 208 | | | | | none: the machine ran out of memory |

**Negative controls.** 3 hostile hosts gave 6,473 violations in 211,245 calls. `--hide-losses` gave 1,094.

**Not covered.** An expiring command with `--application`, stolen keys against leases, and `replay`.

### The second reading of the changed rules

Another model compared each change with the promises and the first review.

| change | verdict |
| --- | --- |
| A command may be refused as "revoked" while `client add` runs. | Accepted; no promise is broken. `add` revokes the old bundle at once (K2), before it issues the new one, and a revoked substation's commands are refused (G4). The refusal is true, and has no effect. `rotate` still permits none. A new mutation refuses a command just after `add`. |
| A claim gets `expired` only past its expiry, and not after a reboot. | Stricter. `run-upgrade` keeps the earlier rule until its rollout, since 0.4.0 answers `expired`; that exemption was not run. |
| `already_claimed` across a cold start | It is the manual's present rule. |
| A hostile client's events are exempt from `integrity`. | **Too lax:** that covered every higher substation number, also without hostile clients. It now covers only those clients. |
| A change of history needs a recent withdrawal in its group. | Stricter, except between a withdrawal's start and its first loss. Both the old and the new condition now apply. |
| `false_expiry`, `false_refusal`, membership, losses for each group, and the new attacks and faults | They only add requirements. `false_refusal` and membership have no mutation. |

The reader relaxed one rule, which [a later reader](second-readings.md) made stricter: across a cold start a tag's receipt [may name unclaimed commands](bugs/tag-omits-command-of-earlier-epoch.md).
Clients cannot see an epoch, so the checker did not require it; a unit test does.

The merged check then ran on the fixes of transient read errors and of that receipt. Seed 209, with hostile clients, moves, a revocation and 5 power failures, passed with 25,149 calls, 14 faults and 0.32 M lies.
Its self-test first detected 62 of 63 mutations: `corrupt_payload` had chosen a hostile client's event, and now skips those.
It then detected all 63. `run-branches` passed seed 210, without a hostile host, with 9,152 calls and a truncation of a move's source.

## The reproductions of 0.4.0, repeated

All 67 scripts that show a bug of 0.4.0 ran once at `6a14ed06`, on real cells of one machine with a load average of 70 to 170. 64 held. The other three hold at `7c720f2e` as copies in `reproductions`:

| script | why it failed | change |
| --- | --- | --- |
| `verified/backup-during-rollout-unrestorable`, `quorum/forged-request-applies-after-restore` | `restore` refuses another deployment's backup by default. | `--accept-unverified` |
| `fixes-of-disks/deleted-directory-ends-replicas` | A replica created a file while `rm` ran. | `rm` is repeated once. |

78 older scripts ran once at `3e150bf0`, and 68 held.

| scripts | outcome |
| --- | --- |
| `e8-telemetry-fills-outbox` | A [regression](bugs/revocation-check-waits-behind-telemetry.md). It holds at `7779545b`. |
| 5 of the gateway | They are outdated, and have [replacements](gateway-seeded-test.md). |
| 3 of the recorder | A symbolic link of their library was a text file. They hold at `7779545b` with the link. |
| `image-build-keeps-wrong-jar` | No verdict: `image build` now refuses its trigger, and names the option. |

The history check passed seed 301 at `d73b0c21` (24,920 calls, 18 faults), and seed 302 at `7779545b` with `--restore` (380,628 calls, 30 faults). Both had 2 hostile hosts. Seed 301's self-test detected 65 of 65 mutations.

A simulator run at `6a14ed06` passed seeds 1,000,000 to 1,000,399.

## Runs of 946908c5

The history check ran seeds 401 to 419, four at a time, with 4,018,531 calls and 10.5 million lies. All but seed 403 had 2 hostile hosts. They included an extension, a verified jar, timers, restores,
moves, XFS and hostile clients, and three used `run-branches`. The load average was mostly over 200, so latency was not judged, and races can hide. 16 passed, and these did not:

| seed | violation | cause |
| --- | --- | --- |
| 408, 415 | 3 and 1 keyed commands were refused as "revoked" after `client add`. | The checker lacked the rule that a key keeps its refusal. With `repeats_revoked_refusal`, which a second model read, both records pass. |
| 413 | One final read ended at event 20,307 of 23,639. | The recorder ends that read after 8 s, and its last event came 0.1 ms before. That limit is unchanged, so the seed has no valid verdict. |

The negative control, with 3 liars, had 21,192 violations in 87,637 calls. Seed 401's self-test detected 66 of 66 mutations.
The reader found one hole: no check notices a key that is refused and later accepted.

Of the 67 scripts of 0.4.0's bugs, the first 35 by name ran, and held. One of the older scripts ran, and held.
The simulator passed seeds 2,000,000 to 2,009,999 at `5c851b4c`, in chunks of 1,000 over all options. No such run is of a later commit, and 100,000 seeds on one commit were not run.

## Runs of 000ff0d9

An independent tester (a model) ran [`run-branches`](branch-ids.md#checks), and each of these once, with hostile members, on a busy machine. None found a violation.

| combination | checked |
| --- | --- |
| slow members, with moves, rebuilds and power failures | 891,000 calls |
| slow members, with a warm start | 225,000 calls |
| silent damage to hashed files | 180,000 calls |
| separate wormholes, with an extension's rollout and reinstallations | 82,000 calls |
| point lists, with a rollout, moves and a restore | 388 imports |
| gateway takeovers during reinstallations | 92 commands, each executed once |

It **found four wrong answers in point lists**. An import that shifted addresses gave a name another point's value. A first import voided selections, restarted a point's version,
and restarted occurrence numbers, so that an acknowledgement hid a later alarm.
It did not try the backlog gate with hostile clients, or a scheduled reinstallation under traffic.

As second reader, it confirmed that the 12 aborts of `VerifiedExecutionIT`, which are 3 updates at 4 replicas, have no slack.
