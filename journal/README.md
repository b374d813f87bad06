# The design journal

Each entry records one design decision: the problem, the options with their measurements, and what failed. An entry describes the code of its
time, and a later one can replace it. The [manual](../README.md#documentation) describes the present. A section "Rules in detail" has the internal rules of release 0.4.0.

The [bug entries](#bugs) follow the design entries.

## Design

### Foundations

- [Where Gridcast differs from Worm-IT and proactive-reactive recovery](prior-work.md)
- [Why the quorum is 4](quorum-of-four.md)
- [Lanes and wormhole votes, or a sequencer with an attested counter](sequencer-alternative.md)
- [The split of the modules](modules.md)
- [The size of the code, before and after](code-size.md)
- [Rules behind the manual](rules-behind-the-manual.md)
- [Fixes that change what an entry computes](rules-of-a-version.md)
- [Upgrading a cell that has shards](upgrade-of-shards.md)

### Ordering

- [Proposed batches, or a vote on each request](direct-votes.md)
- [One kind of vote](one-vote.md)
- [Review of one kind of vote, the thin wire format and the shared flush](one-vote-review.md)
- [Who proposes: each client ranks the slots](proposer-rank.md)
- [What makes a client demote a proposer](client-proposer-evidence.md)
- [Batch pacing](batch-pacing.md)
- [Spacing a replica's rounds](round-pacing.md)
- [The path of a shard's round](shared-rounds.md)
- [The replica's short path](short-path.md)
- [I/O threads that run only while the ordering thread is busy](io-threads.md)
- [Pages of events, and commands in an avalanche](event-pages.md)
- [Why the avalanche of `grid-shard.toml` takes seconds](wide-area-avalanche.md)
- [A window on released operations keeps an avalanche out of the log](avalanche-window.md)
- [One whole copy of an avalanche's alarms](avalanche-fan-out.md)
- [The gate's window capped a steady load](steady-window.md)

### Shards

- [Several groups in one replica](shards.md)
- [Placing groups in shards, and what operators see of them](shard-placement.md)
- [One store for a shard's groups](shard-store.md)
- [A client's side of shards](client-shards.md)
- [Sharing one ordering stream between groups](fair-ordering.md)
- [Vote budgets for shards](vote-budgets.md)
- [Adding and moving groups](group-move.md)

### The wormhole and its log

- [The cell log's consensus protocol](cell-log-consensus.md)
- [Torn writes and damage in the cell log](cell-log-blocks.md)
- [Where the cell log syncs](cell-log-syncs.md)
- [Two syncs in series, and a hop less between sites](commit-path.md)
- [The cost and the pace of a round](cheaper-rounds.md)
- [Which disks belong to a cell](cell-log-identity.md)
- [The control channel, and the cost of a commit](control-channel.md)
- [The wormhole's path for a commit](wormhole-short-path.md)
- [A host fails, and no message is late](failover.md)
- [Replacing a slow coordinator](coordinator-handover.md)
- [The agreed time](agreed-time.md)
- [A replica's own lease on the view](view-lease.md)
- [Noticing a dead replica](crash-detection.md)

### Rebuilds and state transfer

- [Make-before-break rebuilds](make-before-break.md)
- [Time for suspects in the rebuild schedule](rebuild-schedule.md)
- [Admission by measured capacity](measured-admission.md)
- [State transfer](state-transfer.md)
- [Reusing a predecessor's files in the sandbox](sealed-files.md)
- [What a rebuild costs, and warm successors](warm-successors.md)
- [A busy replica compiles its hot code before its first message](warm-start.md)
- [Members with nothing cached](uncached-members.md)
- [Version activation and checked pins](version-activation.md)

### Storage

- [The state store](state-store.md)
- [A deterministic LSM store](lsm-store.md)
- [The switch to the LSM store was postponed once](lsm-switch-postponed.md)
- [Running replicas on the LSM store](lsm-switch.md)
- [Tuning the store in a cell](store-tuning.md)
- [One shard at 4 GiB a group](true-size.md)
- [Reads that miss the caches](cold-reads.md)
- [Starts that do not hash the state first](fast-restart.md)
- [The host hashes each sealed file once](hashed-files.md)
- [One flush for all replicas of a host](shared-flush.md)
- [A host refuses to start unless its syncs are durable](durable-syncs.md)
- [`start` checks the firewall and the cell log's disk](start-checks.md)
- [A read-only key for backups](backup-key.md)
- [Torn blocks, failed syncs, deleted files and full disks](disk-faults.md)
- [Leads on disks and outages](disk-and-outage-leads.md)

### Limits and overload

- [Limits on state, streams and work](state-and-work-limits.md)
- [The limits, checked on a real cell](limits-on-a-real-cell.md)
- [Why expensive clients made messages late](expensive-clients.md)
- [One limit for the bulk traffic of a shard](bulk-limit.md)
- [Bounding what clients' links cost a shard](input-backlog.md)
- [Bursts, and priority for commands](burst-onset.md)
- [Storms](storms.md)
- [Overload: hedges, resends and scattered clients](overload.md)
- [Telemetry waits at its senders under overload](overload-backoff.md)

### Security

- [Attacks, and the defences that they changed](attacks.md)
- [The replica sandbox](replica-sandbox.md)
- [Bounding a hostile replica's ports, memory and disk](resource-limits.md)
- [An untrusted agent, and an unprivileged wormhole](host-agent.md)
- [Evicting root by reinstalling hosts](reimaging.md)
- [What the root process runs, and how it survives maintenance](root-process.md)
- [How a group learns who is provisioned and revoked](client-roster.md)
- [Replacing keys in a running deployment](key-rotation.md)
- [Security leads that needed no change](security-leads.md)

### Clients and transport

- [Transport](transport.md)
- [Cryptography provider](cryptography-provider.md)
- [Host names with several addresses](several-addresses.md)
- [Thin links](thin-links.md)
- [One flow control for distance, loss and overload](flow-control.md)
- [What clients send when an outage ends](reconnection.md)
- [A member that is slower than its shard](slow-members.md)
- [What a client remembers, and what it asks for again](client-state.md)
- [Clients when the cell begins another history](client-history.md)
- [A random id for each branch](branch-ids.md)
- [Members push their progress](pushed-progress.md)
- [A number never names another event](event-identity.md)
- [One view of the fleet, and HTTP](fleet-view.md)
- [Interfaces for programs: waiting, lists, Python and Maven](programs.md)

### Applications

- [Rounds and records: the replica's side of verified execution](rounds-and-records.md)
- [The worker process](worker-process.md)
- [A budget on application calls](call-budget.md)
- [Expiry, replays and slow calls in the queue](expiry-in-the-queue.md)
- [Timers](timers.md)
- [Control logic inside the group](extensions.md)
- [Reporting a faulty application, and replaying its group](divergence-and-replay.md)

### The grid application and the gateway

- [Tags, cancellations, the history of actions, and read-only consoles](tags-and-permissions.md)
- [Point lists](point-lists.md)
- [The IEC 104 server](iec104-server.md)
- [The shared alarm list](alarm-list.md)
- [The gateway as an ordered, durable pipe](gateway-pipe.md)
- [The group derives a gateway's points and alarms](gateway-derivation.md)
- [The gateway executes a command at most once, by a claim in the group](gateway-exactly-once.md)
- [A standing claim grants a command in its own entry](standing-claims.md)
- [One lease elects the active gateway and bounds the staleness of its points](gateway-lease.md)
- [A replayed alarm is recognised from fingerprints in the group](gateway-alarm-replay.md)
- [Suspected gateway bugs that needed no change in the gateway](gateway-leads.md)

### Operations

- [Starting and stopping hosts](host-lifecycle.md)
- [Monitoring](monitoring.md)
- [Health from progress](group-health.md)
- [Sites, and what a cell can still survive](sites.md)
- [What status and the dashboard can know](unknown-health.md)
- [What commands read and write](command-input-and-output.md)
- [A log that never blocks its writer](non-blocking-log.md)
- [Backup and restore](backup-and-restore.md)
- [A restore of every host, and a deleted state directory](restores-and-deleted-state.md)
- [An operator can give up what no disk has](log-truncation.md)
- [Upgrading stored data](upgrade.md)
- [Upgrading into shards](upgrade-into-shards.md)

### Performance

- [The baseline commit](baseline.md)
- [The figures of release 0.1.0](figures-of-0.1.0.md)
- [The latency of one group](idle-latency.md)
- [Peak load](peak-load.md)
- [JVM profile](jvm-profile.md)
- [Shared machine code](shared-machine-code.md)
- [What attacks and rebuilds cost, and who waits for it](background-cpu.md)
- [What the fixes since 0.1.0 cost, and why containment still fails](cost-of-the-safety-fixes.md)
- [One hour under attack](one-hour-under-attack.md)
- [The fleet on separate machines](fleet.md)
- [A cell of shards on separate machines](shards-on-separate-machines.md)

### Testing

- [The design of the simulator and the models](simulator-design.md)
- [What the simulator and the models found](simulator-findings.md)
- [Fuzzing](fuzzing.md)
- [Testing the gateway on simulated time](gateway-seeded-test.md)
- [The benchmark and its checker](benchmark-design.md)
- [Seeded state and slow disks in the benchmark](seeded-state.md)
- [A real grid's conditions in the benchmark](grid-conditions.md)
- [A benchmark that notices more](stricter-benchmark.md)
- [Tracing slow messages](latency-trace.md)
- [An independent audit](independent-audit.md)
- [Second readings of changed tests](second-readings.md)

### Measurements for release 0.4.0

- [The full fleet in shards](fleet-of-shards.md)
- [Stalls of a shared disk](disk-stalls.md)
- [Earlier figures on one machine](figures-before-0.4.0.md)
- [Figures of earlier commits, before 0.5.0](figures-before-0.5.0.md)
- [Earlier figures on separate machines](fleet-figures-before-0.4.0.md)

### Reviews after release 0.4.0

- [Where the fleet's time goes](time-breakdown.md)
- [The product in a real grid's conditions](grid-baseline.md)
- [One true-size cell on separate machines](cell-on-separate-machines.md)
- [The full fleet at its true size](fleet-at-true-size.md)
- [What the new commit path, I/O threads and flow control measure on one machine](figures-of-the-new-paths.md)
- [Where the CPU time of `cell.toml` goes, and who waits for it](cpu-of-a-cell.md)
- [The CPU time of a message at true size](cpu-at-true-size.md)
- [The checks that are made at a vote](checks-at-a-vote.md)
- [Leads on the clients that needed no change](client-leads.md)
- [Leads on extensions and verified calls](extension-leads.md)
- [Leads on keys, rosters and upgrades](key-leads.md)
- [Killing the administrator's commands](interrupted-commands.md)
- [Roster markers](roster-markers.md)
- [What the fixes after 0.4.0 cost on the message path](cost-of-the-fixes-after-0.4.0.md)

## Bugs

Each entry has a bug's cause, and its fix if it has one. The [known issues](../docs/known-issues.md) are those that are open.

### Ordering, links and limits

- [An import detached a name from its value, version, alarm and selection](bugs/import-detaches-named-values.md)
- [Two censoring members made a console's commands late](bugs/censors-delay-shared-console.md)
- [A client got correct proposers excluded](bugs/client-gets-correct-proposers-accused.md)
- [A CPU weight above 10,000 stopped the updates of all shares](bugs/cpu-weight-out-of-range.md)
- [Under load, messages take over 200 ms within the fault bounds](bugs/deadline-missed-under-load.md)
- [A saturated cell excluded and restarted correct members](bugs/saturated-cell-excludes-correct-members.md)
- [A substation's acknowledgements waited behind its telemetry](bugs/e8-telemetry-fills-outbox.md)
- [One append could examine most pages of a shared stream](bugs/eviction-pass-in-one-append.md)
- [Proposals that could not apply were neither checked nor charged](bugs/forged-obsolete-proposals-are-free.md)
- [Committed padding outran the members' fetches](bugs/forged-padding-stalls-group.md)
- [Forwarded connections displaced a client's link](bugs/forwarded-links-displace-client.md)
- [Heartbeats were charged to no budget](bugs/heartbeat-flood-is-free.md)
- [A view admitted a removed key, or the key of another member](bugs/hello-reuses-key.md)
- [A key that left a view over 1,024 joins ago could return](bugs/hello-reuses-old-key.md)
- [A hostile primary delays a distant client's first large message](bugs/hostile-primary-delays-distant-client.md)
- [The status of an idle group rested on the claims of hostile members, and did not say so](bugs/idle-stall-of-hostile-members.md)
- [Serializing a set whose keys share an object stalled a group](bugs/key-search-stalls-group.md)
- [Key updates got a correct member excluded](bugs/key-updates-exclude-correct-member.md)
- [Key updates blocked a client's I/O thread](bugs/key-updates-stall-clients.md)
- [One TLS record of key updates blocked an ordering thread](bugs/key-updates-stall-replicas.md)
- [On a thin link, events of 64 KiB cost more than their size plus 5%](bugs/large-event-overhead-on-thin-link.md)
- [Four busy listeners stalled every future of a runtime](bugs/listeners-stall-futures.md)
- [One handshake with a nested certificate ended a replica or a client](bugs/nested-certificate-ends-replicas.md)
- [With 7,000 stored points at 64 kbit/s, data transfer never started](bugs/never-connects-on-slow-link.md)
- [Reserves took the other clients' room](bugs/one-client-fills-group.md)
- [Reads of an outbox bypassed the work limits](bugs/outbox-reads-bypass-work-limit.md)
- [A host whose own name resolved to loopback printed `ready` and served nobody](bugs/own-name-resolves-to-loopback.md)
- [Members waited for a checkpoint that they wrote slowly on purpose (fixed)](bugs/paced-checkpoint-stalls-group.md)
- [A writer's quota counts rows that another client has deleted (open)](bugs/quota-counts-deleted-rows.md)
- [The caches of the read-ahead instance exhausted the heap](bugs/read-ahead-cache-exhausts-heap.md)
- [Dials to unreachable hosts starved the other links of a runtime](bugs/redials-starve-reachable-host.md)
- [A subscriber with a replaced key missed all events and was never told](bugs/replaced-key-subscription-stays-silent.md)
- [A replayed request served as padding](bugs/replayed-padding-stalls-group.md)
- [After a shared link falls to 64 kbit/s, resends fill it and messages time out](bugs/resends-fill-slowed-link.md)
- [Commands and results used up quotas although the state did not grow](bugs/results-exhaust-substation-quota.md)
- [A revived request kept the ordering thread in an endless loop](bugs/revived-request-hangs-ordering.md)
- [Draining a queue row by row was rejected](bugs/scan-and-delete-is-quadratic.md)
- [Scattered reads were priced like adjacent ones](bugs/scattered-reads-stall.md)
- [64 clients of one identity stayed late below its rate limit](bugs/shared-identity-stays-late.md)
- [A short outage lost alarms, because the gateway left its connection to a standby](bugs/short-outage-drops-only-connection.md)
- [A subscriber's disk reads were free](bugs/subscription-reads-are-free.md)
- [Five clients never connected over 64 kbit/s](bugs/thin-link-never-connects.md)
- [Clients that did not read could fill a replica's heap](bugs/unread-clients-fill-heap.md)
- [Hanging timers that a view has set are never throttled (fixed)](bugs/view-timers-are-not-throttled.md)
- [Two proposers withheld large batches faster than the other members could fetch them](bugs/withheld-batches-outrun-fetches.md)

### Rebuilds and the sandbox

- [Before Linux 6.12, a replica could connect to the host's abstract Unix sockets](bugs/abstract-sockets-on-old-kernels.md)
- [A correct replica could exceed the limits at which its host kills it](bugs/correct-replica-exceeds-resource-limits.md)
- [A crafted directory could occupy its successor](bugs/crafted-predecessor-directory.md)
- [A repeated order wiped the rebuild that was under way](bugs/d12-repeated-order-wipes-successor.md)
- [Two replicas made root change any file](bugs/eraser-follows-links-as-root.md)
- [Hostile members blocked a host's rebuilds by exiting in turn](bugs/exiting-members-block-rebuilds.md)
- [The firewall rules locked out IPv6, and let a replica flood handshakes or serve false metrics](bugs/firewall-gaps.md)
- [A host's order was dropped when it killed the joiner of an ordered rebuild](bugs/host-order-follows-killed-joiner.md)
- [Joiners that hung in the application raised `data_missing`](bugs/hung-joiners-raise-data-missing.md)
- [A passed socket kept a slot's port after its rebuild](bugs/listener-survives-rebuild.md)
- [One replica ended its host's resource monitor](bugs/long-maps-end-resource-monitor.md)
- [Rebuilds are overdue beside expensive clients (open)](bugs/overdue-beside-expensive-clients.md)
- [A passed, unbound socket took a rebuilt replica's port](bugs/passed-socket-outlives-rebuild.md)
- [`dev` sometimes found one of its own ports in use](bugs/port-check-conflicts-with-fork.md)
- [A running hostile predecessor could delay its successor](bugs/predecessor-delays-successor.md)
- [Members release a joiner's checkpoint far below their disk limit (superseded)](bugs/rebuild-loses-pinned-checkpoint.md)
- [A `reimage_command` outlived its wormhole](bugs/reimage-hook-outlives-wormhole.md)
- [A `reimage_command` under `timeout` outlived its wormhole](bugs/reimage-timeout-outlives-wormhole.md)
- [Forwarded connections kept a joiner from its sources](bugs/relayed-handshakes-starve-joiner.md)
- [A replaced host killed its joiner when the state exceeded `state_mib`](bugs/replaced-host-rejects-oversized-state.md)
- [Batches that only the replaced directory held returned slowly](bugs/slow-batches-from-predecessor.md)
- [A slow start could raise `data_missing`](bugs/slow-start-raises-data-missing.md)
- [A removed replica's false state size let 2 hostile members have the whole group killed](bugs/stale-state-size-kills-group.md)
- [A successor could be restarted as soon as it joined](bugs/successor-falls-behind-at-its-start.md)
- [Training an image with two application versions exceeded the thread limit](bugs/training-exceeds-thread-limit.md)
- [A training run exited with code 1 on an overloaded machine (fixed)](bugs/training-run-exits-under-load.md)
- [A host's measured transfer rate never fell](bugs/transfer-rate-never-falls.md)

### Disks, restores and the cell log

- [A follower never replaced its conflicting records](bugs/follower-never-replaces-conflicting-records.md)
- [One unreadable sector ended a wormhole at every start](bugs/bad-sector-ends-wormhole.md)
- [`cold-start` exited with 0, and nothing started](bugs/cold-start-succeeds-without-start.md)
- [Three unplugged hosts made the other four drop frames to each other](bugs/dead-hosts-fill-control-socket.md)
- [Hosts erased the last copies of a confirmed write](bugs/disk-limit-erases-confirmed-write.md)
- [An exit on a full disk could count as a crash](bugs/exit-after-freed-space-counts-as-crash.md)
- [A forced start from 3 disks can lack a compaction record (fixed)](bugs/forced-start-lacks-compaction-record.md)
- [After a forced start, one missing batch kept a group down for good](bugs/forced-start-missing-batch.md)
- [A forged backup can stop its whole shard (open)](bugs/forged-backup-stops-shard.md)
- [A failed write was ignored, and a damaged log or snapshot was installed](bugs/full-disk-corrupts-cell-log.md)
- [A full disk erased the only copy after a restore](bugs/full-disk-erases-only-copy.md)
- [A full XFS kept a host from starting](bugs/full-xfs-blocks-cold-start.md)
- [A halted host counted as a voter, and blocked every cold start](bugs/halted-voter-blocks-cold-start.md)
- [After a long outage every slot was rebuilt at once, and the disks filled for good](bugs/long-outage-fills-disks.md)
- [A sudden overload of all hosts caused elections](bugs/needless-elections.md)
- [A larger disk budget for checkpoints got correct members killed](bugs/pinned-checkpoint-exceeds-disk-limit.md)
- [A disk with an old bad block counted as lost again](bugs/repaired-disk-counts-as-lost.md)
- [Backups of running hosts restored a group that stayed down](bugs/restore-hot-backup.md)
- [Restored cell logs under 0.2 s old erased confirmed writes](bugs/restore-recent-cell-log.md)
- [A restored log ordered the wipe of the only copy](bugs/restore-wipes-only-copy.md)
- [A returning host started all its due rebuilds, filled its disk and never rejoined](bugs/returning-host-fills-disk.md)
- [Backups of stopped hosts, taken one at a time, restored a group that stayed down](bugs/rolling-backup-cannot-be-restored.md)
- [The shared flush would stop flushing after 2^31 journal commits](bugs/shared-flush-id-wrap.md)
- [A joiner that needs more than two checkpoint intervals was not admitted](bugs/slow-joiner-never-restores.md)
- [A host with a very slow log disk stays behind the cell log](bugs/kh5-slow-log-disk-stays-behind.md)
- [Stored replies pushed correct replicas past the disk limit](bugs/stored-replies-exceed-disk-limit.md)
- [A truncation gave up data that was in a slot's other directory](bugs/truncation-ignores-other-directory.md)
- [Two uncommitted checkpoints can take a correct member above its disk limit (fixed)](bugs/uncommitted-checkpoints-exceed-disk-limit.md)
- [Proposals that never committed filled the batch logs](bugs/uncommitted-proposals-fill-disks.md)
- [Blocks beyond a file's end filled a disk unmeasured](bugs/unmeasured-blocks-fill-disk.md)

### Commands, events and cursors

- [After a format, `acknowledge(sequence)` was refused for numbers that no thread could hold](bugs/acknowledged-numbers-stay-refused.md)
- [`acknowledge(6)` succeeded, but events 4 and 5 stayed in the outbox](bugs/acknowledgement-succeeds-but-events-remain.md)
- [After a restore, a claim for an old command was granted for a new one](bugs/b1-claim-after-restore.md)
- [After a restore, a cursor skipped alarms, and a running consumer got no commands](bugs/b6-restore-skips-events.md)
- [`replay` shifted events and withdrew writes without notice](bugs/b8-replay-shifts-events.md)
- [`consumeOutbox` removed no event whose payload the listener had changed](bugs/changed-payload-is-never-acknowledged.md)
- [A replaced gateway's claim was granted while the lease was vacant](bugs/claim-with-vacant-lease.md)
- [A console's commands used the quotas of their substations](bugs/commands-exhaust-substation-quota.md)
- [After a change of history, `acknowledge(sequence)` was refused for numbers whose events had been acknowledged](bugs/confirmed-events-stay-unacknowledged.md)
- [`consumeOutbox(NOW)` removed commands that it never delivered](bugs/consume-now-drops-commands.md)
- [`acknowledge(cursor)` was refused for a cursor from `withNextSequence`](bugs/cursor-acknowledgement-refused.md)
- [A granted command was reported expired 4 s before its expiry](bugs/delayed-claim-expires-valid-command.md)
- [Messages expired early after a clock step and a cut](bugs/early-expiry-after-cut.md)
- [New commands expired behind a backlog of expired ones](bugs/expired-backlog-expires-new-commands.md)
- [A first message expired early by the delay of the first lease](bugs/first-message-expires-early.md)
- [A client that a hypervisor has frozen can deliver an expired event as live](bugs/frozen-client-delivers-expired.md)
- [A cursor that was saved at a gap skipped commands after a restore](bugs/gap-cursor-misses-restore.md)
- [A cursor that is idle through 256 cold starts is refused](bugs/idle-cursor-outlasts-fork-list.md)
- [`listPoints` joined pages of two histories](bugs/list-points-spans-histories.md)
- [A claim by number was refused, or appeared with other bytes on the group stream](bugs/number-only-claim-differs-from-release.md)
- [A claim with a number alone, from a process that started after a change of history, named another command](bugs/number-only-claim-in-new-process.md)
- [A cursor that was advanced by a number skipped events after a restore](bugs/number-only-cursor-misses-restore.md)
- [An old cursor was accepted after a replay or a restore had withdrawn its position](bugs/old-cursor-misses-fork.md)
- [A subscriber that advanced its parsed cursor could not pass a gap](bugs/parsed-cursor-throws-at-gap.md)
- [A cold start invalidated a cursor without a timestamp](bugs/power-failure-invalidates-cursor.md)
- [A hostile proposer can fill the backlog that is reserved for commands (fixed)](bugs/proposer-fills-command-reserve.md)
- [A queued event was delivered as live after an epoch had expired it](bugs/queued-event-survives-epoch.md)
- [After a replay, a receipt read another command of the same log entry](bugs/receipt-reads-other-command.md)
- [`watch` removed new commands with a cursor that it then refused](bugs/refused-cursor-acknowledges.md)
- [After a replay, a claim or a result applied to another command of the same log entry](bugs/replay-shifts-commands-of-one-entry.md)
- [After a restore, an old acknowledgement removed new commands](bugs/restore-acknowledges-new-commands.md)
- [After a restore, no member answered a running client](bugs/restore-blocks-running-client.md)
- [A restore invalidates a cursor whose last event the backup holds](bugs/restore-refuses-retained-cursor.md)
- [After an outage, futures of `sendCommand` never completed if a callback waited for another of them](bugs/send-command-callback-deadlocks.md)
- [After an outage, `sendCommand` never completed again](bugs/send-command-hangs-after-outage.md)
- [An epoch between the two steps of `sendCommand` could extend a lifetime](bugs/send-command-outlives-epoch.md)
- [`sendCommand` committed a command with another's attachment](bugs/send-command-reads-attachment-late.md)
- [Acknowledging each event of a backlog by number blocked the client](bugs/sequence-acknowledgements-block-client.md)
- [After the rollback of all hosts' snapshots, a claim was granted twice](bugs/snapshot-rollback-grants-claim-twice.md)
- [A cold start took the clock of a superseded epoch, and an expired command was granted](bugs/stale-epoch-extends-expiry.md)
- [A full stream dropped its newest events, and outgrew its capacity](bugs/stream-drops-newest-events.md)
- [The manual said that no call overtakes `sendCommand`](bugs/submit-update-overtakes-send-command.md)
- [`subscribe(NOW)` missed the caller's next message if the link stalled](bugs/subscribe-now-after-stall-misses-message.md)
- [`subscribe(NOW)` missed a message that the same thread submitted after it](bugs/subscribe-now-misses-later-message.md)
- [After a loss of data, a claim was granted twice](bugs/truncation-grants-claim-twice.md)
- [After the link fell back to 64 kbit/s, updates timed out](bugs/updates-expire-after-rate-drop.md)
- [After a format, a worker thread's claim was granted for another command](bugs/worker-claims-other-command.md)

### The gateway

- [A replay hides a trip that only scans show](bugs/acknowledged-replay-drops-live-cyclic-trip.md)
- [A cyclic value hid a report that had expired](bugs/alarm-lost-behind-cyclic-value.md)
- [In summer, an old report overwrote a newer position](bugs/ambiguous-time-overwrites-value.md)
- [After a kill, a busy gateway dropped cyclic changes at alarm addresses](bugs/awaited-replay-freezes-cyclic-values.md)
- [An alarm was raised twice across a restart](bugs/b10-alarm-twice-after-restart.md)
- [A refused command was reported as succeeded after a copy of a confirmation](bugs/b12-copy-of-confirmation.md)
- [After a kill, the group stream never shows `not_topical`](bugs/b19-good-quality-after-kill.md)
- [New alarms without a time tag were taken for a replay](bugs/b2-new-alarm-taken-for-replay.md)
- [A gateway that is suspended before its write executes an expired command](bugs/b5-execute-after-expiry.md)
- [A buffered event of a second type took an address's point](bugs/buffered-event-takes-point-number.md)
- [A buffered event got a source time in the future](bugs/buffered-summer-event-is-an-hour-late.md)
- [On a busy link, each retry of an unanswered command is `unknown`](bugs/busy-link-keeps-retries-unknown.md)
- [On a busy link, a repeated command has no result for minutes](bugs/busy-link-withholds-repeated-result.md)
- [A change with the time tag of an equal one was taken for its replay](bugs/chatter-taken-for-replay.md)
- [After a backward clock step, valid points read `not_topical` for minutes](bugs/clock-step-leaves-points-not-topical.md)
- [A command during a slow interrogation was executed and reported unknown](bugs/command-during-slow-interrogation.md)
- [A confirmation with a constant time tag was ignored](bugs/confirmation-with-constant-time-tag.md)
- [A delayed message makes an ended connection's points read as good](bugs/delayed-message-revives-stale-points.md)
- [A disconnect overwrote another publisher's newer value](bugs/disconnect-overwrites-newer-write.md)
- [A restart within a double transmission raised the alarm twice, unflagged](bugs/double-transmission-across-restart.md)
- [After a replay, the next double transmission raised two unflagged alarms](bugs/double-transmission-after-replay.md)
- [The standard's double transmission raised two alarms](bugs/double-transmission-two-alarms.md)
- [After an outage, an ended connection's points read as good again](bugs/drain-revives-stale-points.md)
- [An inferred alarm suppressed the report of another value](bugs/drift-alarm-suppresses-real-alarm.md)
- [A follower took a killed gateway's points for topical](bugs/follower-takes-old-points-for-topical.md)
- [In a full group, a new alarm address had no stored value](bugs/full-group-alarm-baseline.md)
- [With a full outbox, a takeover waited for the whole lease](bugs/full-outbox-delays-takeover.md)
- [The gateway's acknowledgement could remove a command that it was never given](bugs/gateway-acknowledges-by-number.md)
- [The gateway exited after a format if an acknowledgement was pending](bugs/gateway-exits-after-format.md)
- [The gateway left a completed command in the outbox](bugs/gateway-omits-acknowledgement.md)
- [A replaced gateway's late STARTDT keeps old values good](bugs/held-startdt-keeps-stale-values-good.md)
- [An ignored interrogation was not repeated](bugs/ignored-interrogation-is-not-repeated.md)
- [The report that clears NT raises no alarm](bugs/inferred-nt-alarm-suppresses-report.md)
- [Bursts of telemetry make periodic commands fail](bugs/intermittent-backlog-drops-equal-commands.md)
- [The second of two outdated reports overwrote a position with good quality](bugs/interrogation-forgets-time-tag.md)
- [Unsolicited data postponed an interrogation without limit](bugs/interrogation-postponed-without-limit.md)
- [Each interrogation during a long replay raised the same change again](bugs/interrogations-repeat-inferred-alarm.md)
- [The invalidation of old points delayed a takeover on a shared link](bugs/invalidation-delays-takeover.md)
- [A refused command succeeded from its predecessor's late responses](bugs/late-confirmation-taken-for-next-command.md)
- [After a cut of 13 s, a late replay left an old position as good](bugs/late-replay-after-short-cut.md)
- [A late replay overwrote a newer position](bugs/late-replay-overwrites-value.md)
- [With an outstation that accepts one connection, a takeover is late](bugs/late-takeover-with-one-connection.md)
- [After a takeover, one opening raised two alarms without a flag](bugs/late-untagged-replay-repeats-alarm.md)
- [Ordinary measurements postponed a reconnection's interrogation by a minute](bugs/measurements-starve-interrogation.md)
- [A repeated command with a negative termination was reported as succeeded](bugs/negative-termination-reported-succeeded.md)
- [A temporary refusal lost acknowledged alarms, and could end the gateway](bugs/not-applied-drops-alarm.md)
- [An NT pulse drops other points' pulses](bugs/nt-report-drops-other-pulses.md)
- [After a takeover, a closed breaker read as open with good quality](bugs/old-value-wins-after-takeover.md)
- [An operate was written although its select had expired unsent](bugs/operate-without-its-select.md)
- [A report that changed only the outstation's NT bit was dropped](bugs/outstation-not-topical-bit-dropped.md)
- [A change during a disconnection raised its alarm twice](bugs/overtaken-alarm-raised-twice.md)
- [An inferred alarm was raised again by its report after a reconnection](bugs/overtaken-alarm-twice-after-reconnect.md)
- [A paced replay made old values read as good](bugs/paced-replay-reads-good.md)
- [After one unanswered command, a periodic command stayed `unknown`](bugs/periodic-command-stays-unknown.md)
- [At 64 kbit/s, the reads before an interrogation delay reported trips](bugs/prefetch-delays-reported-trip.md)
- [A standby whose own probe ended the lease missed the takeover](bugs/probe-hides-takeover.md)
- [A reclosure was dropped after the outstation's clock was set back](bugs/reclose-dropped-after-clock-reset.md)
- [At 64 kbit/s, a gateway with many alarm addresses never completed its interrogation after a reconnection](bugs/reconnection-exceeds-t1.md)
- [One refused alarm lost the next valid one](bugs/refused-alarm-loses-next-alarm.md)
- [Updates of one refused point let the lease expire](bugs/refused-point-expires-lease.md)
- [Repeated commands delayed or expired the next ones](bugs/repeated-commands-expire.md)
- [In autumn's repeated hour, a new trip was flagged as a possible repeat](bugs/repeated-hour-outdates-new-trip.md)
- [During an event backlog, a repeated select blocked all commands](bugs/repeated-select-blocks-commands.md)
- [A replaced gateway dropped the alarms of polled values](bugs/replaced-gateway-drops-inferred-alarms.md)
- [A replaced gateway executed an old command after the next one](bugs/replaced-gateway-executes-late.md)
- [A replaced gateway raised a change that never occurred](bugs/replaced-gateway-invents-alarm.md)
- [A replay behind a long interrogation raises its alarms twice](bugs/replay-after-interrogation-raised-twice.md)
- [A replayed scan with NT repeats an alarm](bugs/replayed-nt-scan-invents-alarm.md)
- [A replayed background scan raised a false alarm](bugs/replayed-scan-raises-false-alarms.md)
- [After a restart in autumn's repeated hour, a new trip was flagged](bugs/restart-in-repeated-hour-flags-trip.md)
- [After a kill, a measurement's drift raised several alarms](bugs/restart-raises-drift-alarms.md)
- [After one abandoned command, every retry was `unknown`](bugs/retries-stay-unknown.md)
- [A retry's confirmation was discarded, the connection was reset, and the next command expired](bugs/retry-confirmation-discarded.md)
- [One scanned point made the gateway drop the chatter of all points](bugs/scanned-point-drops-other-chatter.md)
- [A copied confirmation decides a retry](bugs/sequential-outstation-copy-decides-retry.md)
- [At a sequential outstation, a refused retry was `succeeded`](bugs/sequential-outstation-refused-retry-succeeds.md)
- [A slow confirmation decided a later retry](bugs/slow-confirmation-decides-later-retry.md)
- [Points stayed good, and no gateway connected, for 30 s after a disconnect](bugs/stale-good-points-on-slow-link.md)
- [A replaced gateway dropped the alarms that it had received](bugs/standby-probe-drops-received-alarms.md)
- [With a standby and a hung outstation, the group stream kept good quality](bugs/standby-throttles-invalidation.md)
- [Under steady telemetry, the group stream never showed a stale point as `not_topical`](bugs/steady-telemetry-starves-invalidation.md)
- [A stop dropped late alarms without a log line](bugs/stop-drops-late-alarms.md)
- [SIGTERM with a silent outstation kept the lease](bugs/stop-keeps-lease-while-draining.md)
- [SIGTERM on a slow link kept the lease](bugs/stop-keeps-lease.md)
- [A replaced gateway infers an alarm from a value that its successor stored without one](bugs/successor-baseline-invents-alarm.md)
- [The summer-time bit was ignored outside the repeated hour](bugs/summer-time-bit-ignored.md)
- [A time-tagged report can repeat an alarm that was raised without its time tag](bugs/tagged-report-repeats-alarm.md)
- [A standby reported the command that caused its takeover as `failed`](bugs/takeover-fails-waiting-command.md)
- [A takeover raised tagged pulses again after an older acknowledged report](bugs/takeover-repeats-tagged-pulses.md)
- [After a takeover, an alarm without a time tag was raised twice](bugs/takeover-replay-without-tag-raised-twice.md)
- [After a takeover, replayed scans raised false alarms](bugs/takeover-replayed-scan-false-alarms.md)
- [At 64 kbit/s, large events were fetched again and again](bugs/thin-link-large-alarms-stall.md)
- [A time-tagged trip was taken for the second transmission of an earlier report](bugs/trip-taken-for-second-transmission.md)
- [A new report with an unchanged time tag was dropped](bugs/unchanged-time-tag-drops-report.md)
- [During a backlog, an unconfirmed command blocked all others for up to 10 minutes](bugs/unconfirmed-command-blocks-others.md)

### The command line and monitoring

- [`no_coordinator` did not list the lost disks](bugs/alarm-omits-damaged-disks.md)
- [`audit --group` printed nothing for a group of another cell](bugs/audit-of-other-cell-is-empty.md)
- [`GridcastCellDown` resolved after a day of outage](bugs/cell-down-alert-expires.md)
- [`command --wait` exited with 2 when a poll exceeded the work budget](bugs/command-wait-exits-on-work-budget.md)
- [`command --wait` reported another command's success](bugs/command-wait-other-history.md)
- [`command --wait` said "not sent" for a committed command](bugs/command-wait-reports-not-sent.md)
- [The alarm `crash_loop` lasted 25 ms](bugs/crash-loop-alarm-not-visible.md)
- [The audit once saw `DEGRADED` with 4 paused replicas](bugs/degraded-with-four-paused-replicas.md)
- [Deleting `state` ended a host's metrics](bugs/deleted-state-ends-metrics.md)
- [`/metrics` omitted `disk_low` while the wormhole was down](bugs/disk-low-not-exported.md)
- [An option in seconds read `1d` as 1 second](bugs/duration-suffix-d-means-seconds.md)
- [Audit lines that met a full disk were lost](bugs/full-disk-drops-audit-lines.md)
- [An integer with `.0` or an exponent was rounded](bugs/integer-with-fraction-rounded.md)
- [In JSON Lines, `publish` rounded an integer that ends in `0.0`](bugs/json-line-integer-with-fraction-rounded.md)
- [`publish` accepted some integers that a float cannot hold, and refused some that it can](bugs/large-integer-check-uses-shortest-decimal.md)
- [A joiner never reported a missing checkpoint](bugs/missing-checkpoint-not-reported.md)
- [After a format, a running `publish` completed another command](bugs/publish-completes-other-command.md)
- [`publish` failed on a long file over a thin link](bugs/publish-outruns-thin-link.md)
- [`readHistory` left holes during an alarm storm](bugs/read-history-has-holes.md)
- [`read` exited with 0 although its output was not written](bugs/read-ignores-write-error.md)
- [On JDK 17 without a UTF-8 locale, `read` printed `?` for non-ASCII names](bugs/read-prints-question-marks.md)
- [`start` printed `ready` while none of its replicas was a member](bugs/ready-before-members.md)
- [A host with a hung disk reported an old status as current](bugs/stale-host-hides-outage.md)
- [`status` said `healthy` while the cell committed nothing](bugs/status-healthy-while-log-disks-hang.md)
- [Hosts that heard no control frame counted as active members](bugs/one-way-control-fault-reads-healthy.md)
- [`cold-start --accept-data-loss` truncated a log without saying so](bugs/truncation-is-not-printed.md)
- [`watch --acknowledge` removed commands that it never printed](bugs/watch-acknowledges-unprinted.md)
- [`watch` omitted outbox events without a `gap` line if they were removed after its start](bugs/watch-omits-gap-after-start.md)
- [`watch --acknowledge` printed an expired command as live](bugs/watch-prints-expired-as-live.md)
- [`watch` reported a gap at the number of another event](bugs/watch-reports-gap-at-wrong-sequence.md)
- [After SIGTERM, `watch --cursor` repeated lines and truncated one](bugs/watch-sigterm-slow-reader.md)
- [`watch --topic --cursor --acknowledge` left printed events in the outbox after a kill](bugs/watch-topic-leaves-printed-events.md)
- [After SIGTERM, `watch` truncated a line of more than 4,096 bytes](bugs/watch-truncates-long-line.md)

### Provisioning, keys and rollouts

- [`client add` gave up on a group that it was connected to](bugs/add-abandons-connected-group.md)
- [`client add` from a backup left the earlier key valid](bugs/add-from-backup-keeps-stolen-key.md)
- [`client add --groups` from a backup reports a revoked bundle as provisioned](bugs/add-groups-from-backup-offline.md)
- [`client add --groups` revoked a working console](bugs/add-groups-revokes-moved-bundle.md)
- [`client add` issued other groups than the console was owed](bugs/add-issues-wrong-groups.md)
- [Two `client add --groups` at once both succeeded, and the bundle lacked one group](bugs/concurrent-adds-drop-group.md)
- [A roster that was copied to running hosts revoked nobody](bugs/copied-roster-revokes-nothing.md)
- [A copied roster never committed, and its group delivered no events](bugs/copied-roster-stops-events.md)
- [A faulty image that was pinned before the first join was retried for ever](bugs/d3-first-pin-has-no-fallback.md)
- [A fallback could recompute a checkpoint across a replaced activation](bugs/fallback-across-replayed-activation.md)
- [A file lease delayed the copying of all groups' revocations](bugs/file-lease-blocks-roster-copy.md)
- [`acknowledge(cursor)` accepted another client's cursor](bugs/foreign-cursor-removes-commands.md)
- [Going back to an earlier version loaded it on the ordering thread](bugs/going-back-stalls-group.md)
- [One hostile replica halts a rollout](bugs/hostile-exit-halts-rollout.md)
- [One hung disk kept every pin undecided](bugs/hung-disk-blocks-pin.md)
- [`image build` inherited an abandoned jar, and a failed build truncated the kept one](bugs/image-build-keeps-wrong-jar.md)
- [`init` from a backup can issue a bundle that the groups refuse](bugs/init-from-backup-issues-revoked-bundle.md)
- [`init` ignored lower client counts](bugs/init-ignores-lower-counts.md)
- [`init` issued a missing bundle again](bugs/init-reissues-missing-bundle.md)
- [An interrupted `init --application` could not be repeated](bugs/interrupted-init-application.md)
- [A group that moves back sees replica keys return to its view](bugs/keys-return-after-a-move-back.md)
- [After a killed `image build --application`, a plain build took that jar](bugs/killed-build-keeps-unpinned-jar.md)
- [A move that is killed in its pause leaves the group paused](bugs/killed-move-leaves-group-paused.md)
- [A proposer that stays just within the hedge delay is not demoted](bugs/slow-proposer-is-not-demoted.md)
- [Lowering `rebuild_interval_s` removes members before their successors are ready](bugs/lower-interval-removes-three-members.md)
- [Without a cell's first host bundle, `client revoke` could not run](bugs/moved-host-bundle-breaks-fleet.md)
- [A rotation from an old directory restores a control key](bugs/old-directory-restores-control-key.md)
- [An outage was blamed on a correct image](bugs/outage-halts-rollout.md)
- [`client add` restored a group that `init` had withdrawn](bugs/readd-restores-withdrawn-groups.md)
- [A refused `client add --groups` revoked a console](bugs/refused-add-revokes-console.md)
- [A repeated `client add` took a partial revocation for a complete one](bugs/repeated-add-during-group-outage.md)
- [A repeated `client add` gave a console other groups](bugs/repeated-client-add-changes-groups.md)
- [replay-drops-revoked-writes](bugs/replay-drops-revoked-writes.md)
- [Under `replay`, an acknowledgement by number or by cursor removed another event](bugs/replayed-acknowledgement-removes-other-event.md)
- [A repeated `acknowledge(sequence)` removed an event of the next history](bugs/retried-acknowledgement-removes-new-event.md)
- [A revocation without the host bundles never reached them](bugs/revocation-skips-absent-bundles.md)
- [`client revoke` succeeded and revoked nothing](bugs/revoke-from-restored-fleet.md)
- [A revocation from a backup skipped a group that was added offline](bugs/revoke-skips-group-added-offline.md)
- [A revoked console's selection blocks its breaker](bugs/revoked-console-keeps-selection.md)
- [After a format, a hostile member got a revoked key's request applied](bugs/revoked-key-before-roster.md)
- [Root's first `init` after an upgrade blocked the owner's `init`](bugs/root-init-blocks-owner-init.md)
- [Root's lock file locked the directory's owner out](bugs/root-lock-file-blocks-owner.md)
- [Root's `client add` locked out the owner of `fleet`](bugs/root-roster-file-blocks-owner.md)
- [An epoch that never committed moved the agreed time forward](bugs/uncommitted-epoch-moves-clock.md)

### Applications and determinism

- [An added security provider was not selected by the key](bugs/added-provider-not-selected-by-key.md)
- [Loads of the application after each checkpoint stalled all clients](bugs/bulk-writer-forces-reloads.md)
- [A call that caught its limit was committed half done](bugs/caught-work-limit-commits.md)
- [The metered `ObjectInputStream` rejected stored records, skipped filters and split the replicas](bugs/deserialization-rejects-stored-records.md)
- [A `Set.of` of enums was serialized under other class names](bugs/enum-set-makes-record-unreadable.md)
- [A final field that reflection had changed survived a checkpoint](bugs/final-field-survives-reset.md)
- [A divergence of 3 against 2 among 5 members raised no alarm](bugs/five-member-divergence.md)
- [Nested initializers and other threads shared a budget](bugs/initializers-and-threads-share-budget.md)
- [Work inside the JDK can stop a group](bugs/jdk-work-stops-group.md)
- [Reloads exhausted the memory of the training run](bugs/kotlin-application-reloads.md)
- [Linear work on collections was priced as quadratic](bugs/linear-calls-priced-quadratic.md)
- [Loading an application emptied its constant table](bugs/load-empties-constant-table.md)
- [The bits of a NaN depend on compilation](bugs/nan-bits-depend-on-compilation.md)
- [NaN probes took a numeric method past HotSpot's compilation limit](bugs/nan-probes-disable-compilation.md)
- [NaN probes removed a large method's allocation charges](bugs/nan-probes-remove-charges.md)
- [The reset restored a field, but not the JDK's object that it described](bugs/partial-reset-gives-wrong-answer.md)
- [A rejection left a library's cache damaged](bugs/rejection-corrupts-library-cache.md)
- [A rejection by the budget disabled a security provider](bugs/rejection-disables-security-provider.md)
- [Each rejection by the budget leaked a copy of the application](bugs/rejections-leak-class-loaders.md)
- [A serialized `Set.of` of enums differed between replicas](bugs/serialized-enum-set-differs.md)
- [A serialized `Random` of 0.2.0 was refused](bugs/serialized-random-of-0.2.0-is-refused.md)
- [Serializing a set of records with shared references stopped a group](bugs/serialized-record-set-stops-group.md)
- [A serialized set of lists or entries with their own hash differs between replicas](bugs/serialized-set-of-collection-subtypes-differs.md)
- [A serialized set of multisets differed between replicas](bugs/serialized-set-of-multisets-differs.md)
- [A serialized `Set.of` of plain objects or arrays differed between replicas](bugs/serialized-set-of-objects-differs.md)
- [A skip list made the steps of a call random](bugs/skip-list-step-count-diverges.md)
- [A slow load of the application counted as a hung call](bugs/slow-load-raises-application-failed.md)
- [Step counts that differed between replicas withdrew confirmed writes](bugs/step-count-loses-confirmed-writes.md)
- [Valid uses of a ConcurrentHashMap were rejected](bugs/substituted-concurrent-map-rejects-calls.md)
- [A substituted map was stored under another class name](bugs/substituted-map-makes-record-unreadable.md)
- [One hostile member at a time raised `diverged` on a correct application](bugs/successive-faults-raise-diverged.md)
- [Copies that no list named were free](bugs/uncharged-copy-ends-group.md)
- [Derived clocks and generators passed the checks](bugs/unchecked-clock-and-generator.md)
- [Calls under 5,000,000 steps were free](bugs/unpriced-steps-stall.md)
- [A wrapped JVM exception kept its identity hash](bugs/wrapped-jvm-exception-diverges.md)
- [Ordinary XPath expressions and constant stylesheets were rejected](bugs/xpath-parent-steps-rejected.md)

### Tests and the manual

- [Each run of the benchmark left files in /dev/shm](bugs/bench-leaves-sync-markers.md)
- [The tests of the gateways' lease passed without its exclusion](bugs/gateway-lease-tests.md)
- [Tests that failed now and then](bugs/intermittent-tests.md)
- [The manual contradicted itself, the code or the requirements](bugs/manual-contradicts-itself.md)
- [Two simulated rebuilds had become too slow](bugs/rebuilds-miss-two-test-limits.md)
- [Two members that delayed their answers kept a successor from catching up](bugs/slow-sources-stall-successor.md)
- [Checks that could not fail](bugs/tests-that-cannot-fail.md)
- [Fault tests were loosened after they failed](bugs/weakened-fault-tests.md)

### Upgrades

- [A restored backup of `state` from before the upgrade could not be upgraded](bugs/backup-from-before-upgrade-is-unusable.md)
- [An upgrade after a replay activated the replaced version](bugs/upgrade-activates-replaced-version.md)
- [After an interrupted and postponed upgrade, `upgrade` did nothing, and forcing it lost writes](bugs/upgrade-after-postponement.md)
- [`upgrade` in the C locale corrupted a non-ASCII JVM option](bugs/upgrade-corrupts-non-ascii-option.md)
- [`upgrade` from 0.1.0 counted one cell log as those of all hosts](bugs/upgrade-counts-linked-log-repeatedly.md)
- [An upgrade during a rollout changed a confirmed value](bugs/upgrade-during-rollout.md)
- [After an upgrade, a replaced host could pin an image that nobody chose](bugs/upgrade-first-pin.md)
- [An upgrade dropped a revocation whose bundle was deleted](bugs/upgrade-forgets-revocation.md)
- [An upgrade forgot the clients whose bundles were moved](bugs/upgrade-moved-bundles.md)
- [The first cell's upgrade broke the other cells' bundles](bugs/upgrade-other-cells-bundles.md)
- [An upgrade from 0.1.0 provisions a revoked substation whose bundle was deleted](bugs/upgrade-provisions-revoked-substation.md)
- [The upgrade changed the order of hash tables under stored data](bugs/upgrade-reorders-stored-keys.md)
- [`upgrade` replaced an operator's modified grid application](bugs/upgrade-replaces-modified-grid.md)
- [`upgrade` from 0.1.0 replaced a patched `gridcast-grid.jar`](bugs/upgrade-replaces-patched-installation.md)
- [`upgrade` dropped an application's last confirmed writes](bugs/upgrade-replay-lacks-replica-jvm.md)
- [After an upgrade from 0.1.0, `client add` gave a console an additional group](bugs/upgrade-widens-console-groups.md)
- [After an upgrade from 0.1.0, `image build` inherited an abandoned jar](bugs/upgraded-fleet-builds-abandoned-jar.md)
- [After an upgrade, votes were void until the first checkpoint](bugs/votes-void-after-upgrade.md)
- [Simulator seeds that fail](bugs/failing-seeds.md)

### Found in release 0.4.0, or in its fixes

- [After a restore with new keys, `client add --groups` refused an added console](bugs/new-keys-restore-refuses-console-add.md)
- [A paused group 0 stopped the backup of all groups](bugs/paused-group-blocks-backup.md)
- [Adding a stolen console again kept its key](bugs/readded-console-keeps-stolen-key.md)
- [`FleetClient` followed every group for a filter on one substation](bugs/fleet-filter-follows-all-groups.md)
- [A replay ended the active alarm of a measurement](bugs/replay-ends-measurement-alarm.md)
- [`client rotate` stopped a console's commands and released its selections](bugs/rotation-stops-console-commands.md)
- [A snapshot gave good quality to a dead gateway's points](bugs/snapshot-shows-dead-gateway-as-good.md)
- [After a restore, a tag's number differed from its sequence in the history](bugs/tag-number-differs-from-history.md)
- [`command --wait` reported an executed command as `failed`](bugs/wait-reports-executed-as-failed.md)
- [`watch --substation` failed with a user's application](bugs/watch-fails-with-custom-application.md)
- [An acknowledgement checks the time of the last occurrence only](bugs/acknowledgement-checks-only-last-time.md)
- [After a restore, acknowledging an old occurrence hid a new alarm](bugs/acknowledgement-hides-alarm-after-restore.md)
- [`client add --groups` refused a rotating console](bugs/add-groups-refuses-rotating-console.md)
- [A replaced stream could end a standard client for good](bugs/replaced-stream-ends-for-good.md)
- [With a low descriptor limit, silent connections blocked `serve`](bugs/low-descriptor-limit-blocks-serve.md)
- [Three commands named the wrong cause](bugs/misleading-cli-errors.md)
- [A long refusal made `command --wait` exit with 2](bugs/long-refusal-breaks-wait.md)
- [Connections without the token could hold all 1,024 of `serve`](bugs/anonymous-connections-fill-serve.md)
- [`audit` lost a group's earlier events after a move](bugs/audit-loses-events-after-move.md)
- [A backup during a rollout cannot be restored](bugs/backup-during-rollout-unrestorable.md)
- [A backup omitted the groups that were added after its bundle was copied](bugs/backup-omits-added-groups.md)
- [A scheduled backup replaced the only copy of another branch](bugs/backup-replaces-other-branch.md)
- [`backup` failed on a target that refuses `chmod` or `chown`](bugs/backup-requires-chmod.md)
- [A substation's call of an extension is refused as malformed](bugs/call-with-substation-is-malformed.md)
- [With 3 changed addresses and 2 hosts down, a console could not reach an assigned substation](bugs/changed-addresses-hide-assigned-substation.md)
- [One faulty substation got any correct member excluded for flooding](bugs/client-excludes-correct-member.md)
- [A placement change from another directory leaves a moving group paused](bugs/concurrent-change-pauses-move.md)
- [The loser of two concurrent placement changes strands its clients and hosts](bugs/concurrent-placement-is-never-merged.md)
- [A backup fails if one of its groups moves meanwhile](bugs/backup-fails-during-move.md)
- [A version that one shard activates in a move's pause prolongs the pause](bugs/activation-prolongs-move-pause.md)
- [A cursor that was saved at a gap could report a restore that had not happened](bugs/cursor-at-gap-reports-false-restore.md)
- [The dashboard's history was false after a restart, and vanished in an outage](bugs/dashboard-history-is-false.md)
- [The dashboard listed outages that it had only failed to observe](bugs/dashboard-lists-false-outages.md)
- [Four parts of the dashboard misled](bugs/dashboard-misleads.md)
- [A delayed attempt of a keyed command was accepted after its repetition was refused](bugs/delayed-command-follows-its-refusal.md)
- [A slot was wiped for the silence of a replica that had ended with its host](bugs/ended-boot-wipes-slot.md)
- [A substation with a full reserve could not store a refusal](bugs/full-reserve-drops-refusal.md)
- [The indexes of long keys exceeded their part of the heap](bugs/long-keys-exceed-index-heap.md)
- [Exits on a disk without inodes counted as crashes](bugs/missing-inodes-count-as-crashes.md)
- [A disk without inodes stopped its replicas, and raised no alarm](bugs/missing-inodes-raise-no-alarm.md)
- [A new group's rows depended on the checkpoint from which its replica started](bugs/founding-depends-on-restored-checkpoint.md)
- [After a truncation or a rollback, an old number named a new tag or alarm](bugs/numbers-repeat-after-truncation.md)
- [Replicas whose directory was deleted and created again exited with the last copy](bugs/replaced-directory-ends-replicas.md)
- [A group that moved away and back could stop compacting](bugs/returning-group-stops-compacting.md)
- [A returning host stepped the agreed time forward](bugs/returning-host-undoes-slew.md)
- [A scan read the large values that a memtable hid](bugs/scan-reads-hidden-values.md)
- [After a truncation or a rollback, `cancel N` can stop another command](bugs/truncation-reuses-command-numbers.md)
- [Two restores of one copy under slow clocks repeat numbers](bugs/second-restore-repeats-numbers.md)
- [A format forgets a point's last relayed execute](bugs/format-forgets-last-execute.md)
- [The IEC 104 server can notice a format late](bugs/format-noticed-late.md)
- [`UpgradeIT` failed once, since concurrent upgrades read each other's directories](bugs/concurrent-upgrades-share-directories.md)
- [After a restore, `readHistory` omitted the earlier alarms](bugs/restore-hides-alarms-from-history.md)
- [A restore brought back an extension that a rollout had removed](bugs/restore-revives-removed-extension.md)
- [With an extension, `topical_for_ms` overstated by the call's wait](bugs/topical-time-includes-queue-wait.md)
- [After a restore, a member recorded no latencies](bugs/restore-leaks-arrivals.md)
- [`serve` gave a final 400 for a guessed group that its bundle lacks](bugs/keyed-repeat-refused-by-partial-bundle.md)
- [After a power failure, a client of 0.4.0 omitted the earlier alarms from the history](bugs/released-client-omits-alarms-after-epoch.md)
- [A replayed scan hid a measurement's change during an outage](bugs/replayed-scan-hides-measurement-alarm.md)
- [A replayed scan ended the active alarm of a measurement](bugs/replayed-scan-ends-measurement-alarm.md)
- [Replicas whose directory was deleted exited with the last copy](bugs/deleted-directory-ends-replicas.md)
- [Deleting the files while a table was written ended every replica](bugs/deleted-files-end-replicas.md)
- [Deleted or shortened large records kept their disk space](bugs/deleted-records-keep-disk-space.md)
- [A double transmission raised two alarms without the label](bugs/double-transmission-unlabelled-twice.md)
- [A cursor of a stream without events was refused as withdrawn](bugs/empty-stream-cursor-refused.md)
- [A message of an evicted session was signed again in a new epoch](bugs/evicted-message-outlives-epoch.md)
- [An extension's call applies after its expiry](bugs/extension-call-applies-after-expiry.md)
- [A timer is lost while its extension is removed](bugs/extension-timer-lost-while-removed.md)
- [The files of a failed backup kept the disk full](bugs/failed-backup-blocks-later-backups.md)
- [A throttled subscription ends as denied](bugs/false-subscription-denial.md)
- [A command whose validation timed out is executed later](bugs/faulty-claim-validation-retried.md)
- [The feeder example ignored a fault pulse after a takeover](bugs/feeder-ignores-fault-after-takeover.md)
- [The feeder example never opened the upstream breaker](bugs/feeder-never-opens-upstream-breaker.md)
- [The feeder example opened the upstream breaker after the fault had ended](bugs/feeder-opens-upstream-breaker-after-fault-ended.md)
- [The feeder example opened the upstream breaker after a restart](bugs/feeder-opens-upstream-breaker-after-restart.md)
- [The feeder example opened the upstream breaker at a takeover](bugs/feeder-opens-upstream-breaker-at-takeover.md)
- [The feeder example repeated a cancelled command](bugs/feeder-repeats-cancelled-command.md)
- [The feeder example answers for another group's substation](bugs/feeder-status-from-other-group.md)
- [A lagging member's fetches got it excluded for flooding](bugs/fetch-retries-exclude-member.md)
- [A member that was accused of flooding stayed accused while it fetched batches](bugs/fetches-prolong-accusation.md)
- [A substation filter followed the wrong group in silence](bugs/filter-follows-wrong-group.md)
- [`key rotate --authority --finish` ended the access of a bundle that had just been issued](bugs/finish-locks-out-current-bundle.md)
- [`--finish` ended the access of a bundle from an interrupted authority rotation](bugs/finish-locks-out-second-cell.md)
- [`FleetClient` gave an expired command as live](bugs/fleet-delivers-expired-command.md)
- [Without `--digest`, `restore` accepted a forged backup](bugs/forged-backup-plants-data.md)
- [One faulty member got unsigned commands applied in a group that moved into its shard](bugs/forged-request-applies-after-move.md)
- [One faulty member got an administrator's unsigned request applied during a restore](bugs/forged-request-applies-after-restore.md)
- [A format after an authority rotation lost roster entries](bugs/format-after-rotation-loses-revocations.md)
- [`group add` from a directory that precedes a cell reused a group's number](bugs/group-add-duplicates-number.md)
- [An extension that reads the clock replaces workers without a pause](bugs/guard-faults-are-not-throttled.md)
- [The manual's outstation refused the manual's HTTP command](bugs/http-example-command-fails.md)
- [Identity hashes differ after rebuilds](bugs/identity-hash-differs-after-rebuilds.md)
- [A command that an interlock refused is executed](bugs/interlocked-command-executes.md)
- [An interrupted `group add` left a group that no cell had](bugs/interrupted-group-add-blocks-backup.md)
- [A `group add` after an interrupted authority rotation locked the administrator out](bugs/interrupted-rotation-locks-out-cell.md)
- [A cyclic measurement that turned invalid raised no alarm](bugs/invalid-measurement-raises-no-alarm.md)
- [`status --inventory` called a healthy cell down after `group add`](bugs/inventory-status-down-after-group-add.md)
- [An expensive call into the JDK stalls its group (open)](bugs/jdk-call-stalls-group.md)
- [An outage of the control channel dropped a correct timer](bugs/outage-times-correct-call-out.md)
- [A forged table passed `restore`, and stopped its shard](bugs/kh4-forged-backup-stops-shard.md)
- [A late alarm made an active alarm inactive](bugs/late-alarm-hides-active-alarm.md)
- [The dashboard counted 4 late messages of 151](bugs/late-count-misses-late-messages.md)
- [Replicas that survived a cold start learned its epoch late](bugs/late-epoch-announcement.md)
- [`client list` left a rotated console's old key valid](bugs/list-keeps-rotated-key-valid.md)
- [`alarm list` did not say that its bundle lacked groups](bugs/list-omits-groups-in-silence.md)
- [The HTTP lists omitted an added group in silence](bugs/http-lists-omit-added-group.md)
- [A stream that was opened during a stall omitted the group's next alarm](bugs/late-starting-group-misses-alarm.md)
- [The repetition of an accepted keyed command got 409](bugs/keyed-repeat-refused-by-guessed-group.md)
- [A new fleet subscription delivered nothing while it read old events without its filter](bugs/filtered-start-reads-unfiltered-backlog.md)
- [A move during an extension's rollout removes the extension](bugs/move-during-extension-rollout.md)
- [`group move` exits if the cell restarts during its redirection](bugs/move-exits-at-cell-restart.md)
- [A move into a shard that was truncated ends the group's selections and commands](bugs/move-imports-truncation-epoch.md)
- [A move into a shard without groups pauses the group for 4 to 13 s](bugs/move-pause-waits-for-checkpoint.md)
- [`group move` publishes a wormhole's key before its host has it](bugs/move-publishes-wormhole-key.md)
- [While one shard was down, a console could not reach a substation of another](bugs/other-shard-blocks-assigned-substation.md)
- [Between two cells' upgrades, neither release could revoke a client](bugs/partial-upgrade-blocks-revocation.md)
- [A program could publish the group's own alarm points](bugs/program-publishes-reserved-point.md)
- [Behind nginx's defaults, a stream delivered nothing](bugs/proxy-withholds-events.md)
- [A predecessor altered a sealed file after its successor had joined](bugs/queued-read-alters-sealed-file.md)
- [An older directory gave a read-only console a writable bundle](bugs/read-only-console-becomes-writable.md)
- [A standby with a read-only spool took the lease](bugs/read-only-spool-takes-over.md)
- [After some reconnections, no new link of a console lasted](bugs/reconnecting-streams-never-recover.md)
- [A batch that exceeded the budget of a call ended its connection](bugs/rejected-batch-ends-connection.md)
- [A rejected lease timer disables the next lease's timer](bugs/rejected-lease-timer-disables-next.md)
- [Repeating `client add --groups` revoked the console](bugs/repeated-add-groups-revokes-console.md)
- [A gateway whose replies were lost kept the lease](bugs/repeated-batch-keeps-lease.md)
- [The repeat of an interrupted `client add` did not send the substation's group](bugs/repeated-client-add-omits-assignment.md)
- [The repeat of an interrupted `init` did not send the new address](bugs/repeated-init-omits-address-change.md)
- [A repeated move drops the writes of a source whose freeze was undone](bugs/repeated-move-drops-writes.md)
- [`upgrade` failed once a move had emptied a shard](bugs/repeated-upgrade-fails-after-move.md)
- [A replay with an older time tag overwrote the newer value](bugs/replay-overwrites-newer-value.md)
- [After a rollback under slow clocks, a hostile member replayed an expired command](bugs/withdrawn-command-replays-after-rollback.md)
- [One faulty member in each shard of a move made both shards delete the group](bugs/replayed-orders-delete-moved-group.md)
- [A TCP reset counted as a clean close](bugs/reset-taken-for-clean-close.md)
- [A restart just after a move's adoption stops the target shard](bugs/restart-after-adoption-stops-shard.md)
- [A host did not start between the two copies of `key rotate --host`](bugs/restart-between-key-copies.md)
- [A restart of all hosts in a move's pause makes clients report a change of history](bugs/restart-in-move-changes-history.md)
- [After a rollback under slow clocks, a withdrawn cursor skipped alarms](bugs/cursor-misses-rollback-with-slow-clocks.md)
- [After a rollback under slow clocks, a running subscription skipped alarms](bugs/running-watch-misses-rollback-with-slow-clocks.md)
- [After a rollback under slow clocks, a message applies although its basis is withdrawn](bugs/withdrawn-basis-applies-with-slow-clocks.md)
- [After a restore, a cursor of a withdrawn branch continued](bugs/restore-accepts-cursor-of-other-branch.md)
- [A restore removes an extension](bugs/restore-drops-extension.md)
- [After a restore, an executed command was reported as expired](bugs/restore-reports-executed-as-expired.md)
- [After a restore, the lost connection had the cause `lease_expired`](bugs/restore-reports-lease-expired.md)
- [A filter on a substation of another cell followed the wrong group in silence](bugs/filter-misses-substation-of-other-cell.md)
- [A running filter missed the reassignment of its substation to another cell](bugs/filter-misses-reassigned-substation.md)
- [Behind a backlog on a slow link, an outage is reported late](bugs/backlog-delays-unreachable.md)
- [`--point 501,502` selected nothing, in silence](bugs/point-filter-list-matches-nothing.md)
- [`serve` gave the administrator an alarm stream without alarms](bugs/administrator-alarm-stream-is-silent.md)
- [A group's own backlog still made it unreachable at 512 kbit/s](bugs/own-backlog-reports-false-unreachable.md)
- [A first snapshot omitted the alarms of unlisted points](bugs/resumed-snapshot-omits-alarms.md)
- [A snapshot omits the alarms before a group's first answer](bugs/snapshot-omits-alarms-before-first-answer.md)
- [A snapshot that resumed at `reachable` omitted the outage's alarms](bugs/restart-at-reachable-omits-alarms.md)
- [A read showed a command of an earlier epoch as unclaimed](bugs/read-shows-earlier-command-unclaimed.md)
- [`watch --groups` saved no cursor before its first batch](bugs/watch-saves-no-first-cursor.md)
- [A resumed stream skipped the alarms of a group that its id lacked](bugs/resume-loses-alarms-of-omitted-group.md)
- [A client that misses a move and the move back reports a change of history](bugs/return-move-changes-history.md)
- [An address that changed its type kept its old value](bugs/retyped-address-stays-stale.md)
- [`client revoke` from an older directory missed added groups](bugs/revoke-misses-added-group.md)
- [A revocation missed a bundle that was rotated while the clock was ahead](bugs/revoke-misses-rotated-bundle.md)
- [A revoked console's command reached a program that does not claim](bugs/revoked-command-stays-in-outbox.md)
- [With a revoked bundle, `serve` reported every group as reachable](bugs/revoked-serve-looks-reachable.md)
- [Restored disks that undo two moves leave the group paused for good](bugs/rollback-of-two-moves-pauses-group.md)
- [A power failure undid `client rotate`](bugs/rotated-bundle-is-not-durable.md)
- [Sealing gave root a file that the predecessor could still write](bugs/sealing-moves-writer-out-of-quota.md)
- [A host with an old placement founded other groups after a format](bugs/stale-placement-founds-other-groups.md)
- [A truncation to before a shard's first placement served a moved group empty](bugs/truncation-founds-moved-group.md)
- [After a format, hosts with an old placement kept a grown shard from beginning](bugs/stale-heaps-block-founding.md)
- [A replayed offer of an earlier move stalled the next one](bugs/replayed-offer-stalls-move.md)
- [A concurrent `client rotate` made a revoked key's commands valid again](bugs/rotation-spans-revocation.md)
- [A delayed `client rotate` undid another administrator's revocation](bugs/delayed-rotation-undoes-revocation.md)
- [A restore with new keys hid the points and tags of an assigned substation](bugs/new-deployment-hides-assigned-substation.md)
- [`init` from an older copy left a removed console valid](bugs/init-keeps-removed-console.md)
- [`init` left valid a console that its own directory had issued](bugs/count-marker-keeps-own-console.md)
- [A substation's former group confirmed a tag that protected nothing](bugs/reassigned-substation-accepts-void-tag.md)
- [The administrator's bundle kept a dropped group in the wrong cell](bugs/move-keeps-dropped-group-in-bundle.md)
- [An address change published another host's wormhole key](bugs/address-change-publishes-wormhole-key.md)
- [A new `base_port` for a cell left `fleet` without access to it](bugs/base-port-change-strands-fleet.md)
- [A delayed command undid another administrator's address change](bugs/delayed-command-undoes-address-change.md)
- [After a restore into fewer cells, the administrator's commands refused](bugs/restore-keeps-lost-cell.md)
- [`restore` advised loading new rows into the grid application of 0.4.0](bugs/restore-advises-downgrade.md)
- [A resumed stream never ended an earlier `unreachable`](bugs/resumed-stream-omits-reachable.md)
- [A stream that resumed during an outage reported `reachable`](bugs/resumed-stream-reports-false-reachable.md)
- [A resumed filter never ended the outage of a group that it no longer follows](bugs/resumed-filter-keeps-group-unreachable.md)
- [After a stall, the replicas counted 16 of the 155 late lines of `publish`](bugs/late-count-omits-queue-of-publish.md)
- [The lists of all groups omit an added cell, and name no missing group](bugs/lists-omit-added-cell.md)
- [`serve` refused a newly assigned substation for up to 10 s](bugs/serve-refuses-assigned-substation.md)
- [`withBasis` misjudged a result of another client](bugs/second-client-refuses-current-basis.md)
- [The rule for a killed gateway did not cover a snapshot's points](bugs/snapshot-lacks-evidence.md)
- [A snapshot during a gateway's stall left points `not_topical` for good](bugs/snapshot-stays-not-topical.md)
- [A standby's queue filled with notices, and dropped commands](bugs/standby-queue-fills-with-notices.md)
- [`status` says `healthy` for a group that a move has left paused](bugs/status-hides-paused-group.md)
- [`command --wait` reported a stopped command as `unknown`, at its expiry](bugs/stopped-command-waits-for-unknown.md)
- [`tag set 2001,2002` succeeded and protected neither breaker](bugs/tag-on-list-protects-nothing.md)
- [After a power failure, `tag set` named a long-expired command as claimed](bugs/tag-names-long-expired-command.md)
- [`tag set 2001:2003` and `2001/2002` succeeded and protected no point](bugs/tag-on-other-separator-protects-nothing.md)
- [`tag set 2001-2003` succeeded and protected no point](bugs/tag-range-protects-no-point.md)
- [Consoles from 500,000,000 shared the markers of other consoles](bugs/high-consoles-share-markers.md)
- [Another administrator's move cancelled `key rotate --host`](bugs/move-cancels-key-rotation.md)
- [An unpublished `key rotate --host` made another host's old key valid again](bugs/merged-rotation-revives-old-key.md)
- [A group in an added cell ran without the pinned extension](bugs/added-cell-lacks-pinned-image.md)
- [An older copy of `fleet` added a cell without the pinned extension](bugs/old-fleet-adds-cell-without-extension.md)
- [A host that was not formatted could choose the image of a new cell](bugs/unformatted-host-chooses-image.md)
- [After two simultaneous `client add` commands, a group confirmed a tag that protected nothing](bugs/concurrent-assignment-accepts-void-tag.md)
- [`restore` hid the tags of a revoked substation that had never sent a message](bugs/restore-hides-tags-of-revoked-substation.md)
- [`init` accepted overlapping ports in an added cell](bugs/added-cell-overlaps-ports.md)
- [`init` called an active client revoked, and named too few hosts to restart](bugs/init-gives-false-advice.md)
- [A host with an earlier deployment's roster files stored no revocation](bugs/old-roster-files-drop-revocations.md)
- [After `--finish --force`, locked-out clients were listed as active, and `init` signed their keys again](bugs/forced-finish-keeps-client-key.md)
- [A copy of `fleet` from during an authority rotation was locked out for good](bugs/finish-locks-out-copy-with-new-key.md)
- [After a restore, a group that the backup lacked repeated its numbers](bugs/restore-repeats-numbers-of-added-group.md)
- [After a forced start, a group whose addition was withdrawn repeated its numbers](bugs/forced-start-repeats-numbers-of-added-group.md)
- [After a forced start, a group whose move was paused repeats its numbers](bugs/forced-start-repeats-numbers-of-paused-group.md)
- [`--finish --force` revoked the clients that `init` had added under the new authority key](bugs/forced-finish-revokes-new-client.md)
- [After an interrupted `--finish`, a copy of `fleet` could neither finish nor revoke](bugs/interrupted-finish-locks-out-copy.md)
- [The repeat of a killed `client add --groups` dropped a console's other groups](bugs/killed-add-drops-console-groups.md)
- [A killed `client add` that another copy repeats leaves the client `revoking`](bugs/superseded-add-stays-revoking.md)
- [`status` called a serving group paused on a host of 0.4.0](bugs/status-misreads-released-host.md)
- [`replay` accepted a serving shard whose first group was paused](bugs/replay-accepts-serving-shard.md)
- [A delayed `group add` replaced another administrator's group with an empty one](bugs/delayed-group-add-replaces-group.md)
- [Two administrators added one new client, and both commands succeeded](bugs/simultaneous-client-additions.md)
- [A stray file in `fleet/clients` was read as a bundle](bugs/stray-file-is-read-as-bundle.md)
- [`restore` accepted a backup that a retired authority key vouched for](bugs/retired-authority-signs-backup.md)
- [A restore with an older `fleet` locked the administrator out](bugs/restore-locks-out-administrator.md)
- [The first restart after `key rotate --cell` counted as a reboot](bugs/restart-after-rotation-counts-as-reboot.md)
- [A second rotation of the control key could cut a host off](bugs/second-control-rotation-cuts-host-off.md)
- [Timers of a verified application fired out of order](bugs/timers-fire-out-of-order.md)
- [Data stayed missing after a transient read error had ended](bugs/failed-read-is-never-repeated.md)
- [A transient read error could delete a move's staged files](bugs/unreadable-pack-is-deleted.md)
- [`tag set` omitted a command whose claim a truncation had withdrawn](bugs/tag-omits-command-of-earlier-epoch.md)
- [A passing read error let a replica overwrite committed batches](bugs/transient-read-error-erases-batches.md)
- [A transient read error in the cell log prevented a cold start for ever](bugs/transient-read-error-blocks-cold-start.md)
- [An unreadable watermark hid the restore of all cell logs](bugs/unreadable-watermark-hides-restore.md)
- [A hostile peer could make a member read a bad sector every 2 s](bugs/fetches-repeat-bad-sector-read.md)
- [A disk counted as full for 30 s after it had inodes again](bugs/free-inodes-are-noticed-late.md)
- [Exits on a disk with a few free inodes counted as crashes](bugs/last-inodes-make-suspects.md)
- [An unreadable replica directory counted as absent](bugs/unreadable-directory-counts-as-absent.md)
- [After a forced start, a restore could count one cell twice](bugs/forced-start-counts-cell-twice.md)
- [A truncation printed too late a time of loss for a moved group](bugs/truncation-understates-loss-of-moved-group.md)
- [A truncation to before a move deletes the whole group](bugs/truncation-deletes-moved-group.md)
- [Two hostile consoles can make a busy shard delay its telemetry (fixed)](bugs/two-consoles-start-backoff.md)
- [`unreachable` came after 10 to 26 s](bugs/unreachable-comes-late.md)
- [A valid command expired behind the substation's own telemetry](bugs/revocation-check-waits-behind-telemetry.md)
- [`FleetClient` delivered a revoked console's waiting command as live](bugs/fleet-delivers-revoked-command.md)
- [A backlog on a slow link made a healthy group look unreachable](bugs/backlog-reports-false-unreachable.md)
- [A backlog made a group that commits nothing look reachable](bugs/backlog-reports-false-reachable.md)
- [16 unread streams kept every other subscriber out](bugs/unread-streams-stay-open.md)
- [One unreadable block of the batch log ended a replica at every start](bugs/unreadable-batch-block-ends-replica.md)
- [After an upgrade from 0.1.0, a gateway's old values read as good](bugs/upgrade-keeps-gateway-points-good.md)
- [A revocation of 0.1.0 was listed as active after the upgrade](bugs/upgrade-omits-revocation-from-roster.md)
- [A group that waited for a rebuild closed a console's links to its whole shard](bugs/waiting-group-stops-other-groups.md)
- [Failed erasures and unwritten log lines accumulated in the wormhole](bugs/wormhole-accumulates-resources.md)
