# Rules behind the manual

The manual had grown to 38,000 words. These details left it for release 0.5.0, since few users act on them. Each section names the page that they explain.

## [The protocol](../docs/concepts/protocol.md)

**Proposals.** A vote for each request costs too much in a very busy group, and a request may reach too few members. Then one member collects
signed requests into a **proposal**. The others check the signature of each request that they lack from its client, and vote for it.
The members take turns: if one does not propose in time, the
next does so a few milliseconds later. A hostile proposer therefore costs one short delay, and a needless second proposal costs
only a duplicate, which is ignored. A console's urgent requests, such as commands, keep their direct votes at any load.

**Pages and priorities.** A replica encodes the new events of a shared stream once, as a **page** for all of its subscribers. On a fast link, 4 members send a subscriber the
events and 3 send their digests, so one whole copy arrives beside 2 hostile members and a failed one. From 1,000 events a second only one sends them, and is replaced if it lags for 100 to 300 ms. From 100 alarms a second, pages are 10 ms apart.

Urgent requests overtake other clients' requests in each replica, together with their own session's earlier ones. Once a group's committed
entries have waited 20 ms to be applied, a member lets its other requests into the log only as fast as they apply. Replies and `OUTBOX` events
overtake pages, and a client grants each connection only as many bytes of pages as it has read in the last round trip and 50 ms. So commands and their results do not wait for alarms, and no client's messages change their order.

**Branches.** A branch has a random id, and its [fork](../docs/introduction.md#when-a-whole-cell-stops) is the last index that it shares with its parent. Clients get the table of the last 256 with their leases.

Each result, event and cursor names its branch, since a client counts only members that are on the branch of its lease. A position is valid if the table lists its branch
and no later fork lies below it. No clock takes part, except for a cursor that a release before 0.5.0 saved.

**Accusations.** Latency does not depend on exclusion, since no request waits for a particular member. So a member that merely answers late is not
accused: an overloaded host looks the same, and a rebuild would add to its load.

## [Storage](../docs/concepts/storage.md)

**Reads.** A state may be far larger than memory. A replica loads the rows that admitted requests will probably read, 64 at a time. A call that misses another row is repeated once
that is loaded, so only its own group waits. The same holds for a subscriber's old events. Sessions and stream headers stay in memory.

**Hashing.** A start checks every file's digest list and index, about 1.5% of the state. It hashes only the files that its host [has not](../docs/concepts/storage.md#reuse-of-a-predecessors-files):
a restart after it has joined, and a successor before. After damage, it hashes all files first.

**Transfer.** A joiner gets the checkpoint's digest from its wormhole, and fetches the files that it lacks from all peers at once. It drops a
source that sends a wrong piece, and asks another if one is slow. An interrupted transfer resumes, and a long one moves on to newer
checkpoints, which share most of their files.

**Reuse of a predecessor's files.** A successor's host already has most of the files. But the predecessor may be hostile, and must not change a file after the successor
has verified it. So the host **seals** each file: it makes it read-only and owned by root, has the kernel confirm that nobody can still
write it, and links it into the successor's directory. After the rebuild, the host hashes and marks each new file, so later replicas need not.
A write, or another `/etc/machine-id`, voids the mark.

**Compaction.** The members commit each step of it
to the log, so their files stay equal.

**Durable syncs.**

| storage | accepted |
| --- | --- |
| XFS, or ext4 with a journal | yes, but ext4 with `barrier=0` only on a device without a write cache |
| ext4 without a journal | if the device has no write cache, or counts a flush for each test sync |
| LVM, RAID or a loop device | if each layer passes a flush on, down to an accepted disk or file |
| tmpfs, a RAM disk, an overlay, any other file system, or a write cache that sysfs hides | no |

## [The wormhole](../docs/concepts/wormhole.md)

**The host link.** Between two machines the link is TCP, and a token that is valid once identifies each replica's connection. The host can also read the status and the audit log, exchange signed placements, and pass on its replicas' counters.

| input from the agent | rule |
| --- | --- |
| a malformed frame, over 4,000 frames a second, or 3 s of silence from the agent and all replicas | The link ends, and with it this host's replicas. |
| a new connection | It counts as a reboot of the host. After 3, one is accepted every 10 s. |
| exits, free space and directories | They affect only this host's launches, which back off to 5 s. |
| its transfer rate | It is capped at the inventory's link rate, and changes once in 10 s. |
| the replacement of a directory | One for each shard in 10 s. |
| the check of an image | An error, or 30 s of silence, [refuses the pin](../docs/tasks/rollouts.md#the-pin) and names the host. |

**The cell log.** The cell log is a variant of Raft. A record commits when any 4 hosts have synced it, so 3 slow disks delay nothing.
A host that is far from the coordinator learns that from its peers, which saves a hop between sites. If the coordinator
is silent for 50 ms, or 25 while busy, the others elect a new one; slow links and overloaded hosts lengthen that. A coordinator
that is only slow hands its role to a faster host, so in a cell over several sites the role moves to a central one.

**The control channel.** At low rates the channel carries about one vote from each member for each message, whatever its size. A fixed budget caps that traffic
at any load. Half of it is for votes, a quarter for membership, and a quarter for hosts that are catching up, so a flood of votes
cannot delay a view.

## [Recovery](../docs/concepts/recovery.md)

**Limits on rebuilds.** Rebuilds cost CPU and bandwidth, so they wait for these limits:

| limit | value |
| --- | --- |
| suspects of a shard | 3 in succession, and then 2 in each interval |
| suspects of a cell | 7, and then as many in each interval as it has shards |
| joiners on a host | `transfers_per_host`, 8 by default |
| their states together | what the host transfers in a third of the deadline, or one state of any size |
| disk space | 1.25 times the state must be free for each rebuild, or the host runs only one |

A host measures its own disk and link for this. A rebuild that is close to its exposure bound starts regardless.

**Removal before the swap.** A member normally serves until its successor is ready. It leaves earlier in three cases, and only while 4 other members remain:

- Its age reaches 7 intervals plus the deadline.
- It is a suspect, and no other rebuild on a reachable host lacks its member.
- An operator orders its rebuild, and the view has 7 members.

## [The grid application](../docs/concepts/grid.md)

**The check for revocations.** The client delivers an unclaimed command of a revoked console as expired, and one that the group no longer retains. It asks the group about each ungranted command that precedes the subscription or has waited for 200 ms,
which takes a round trip. A listener that always claims can skip that by returning false from `needsWithdrawalCheck`.
Only a claim is ordered with the revocation. Without one, a command is still live if the revocation overtakes it on its way to the program.

**Standing claims.**

| case | each command is claimed | standing claim |
| --- | --- | --- |
| The grant arrives over 500 ms late, or an extension validated the command before a value of the holder had committed. | one more commit | up to two, and no standing claim for 10 s |

A failure affects one command: after a granted one that did not succeed, a program gets no grant until it renews its claim, within 45 s.

## [Limits on state, streams and work](../docs/reference/limits.md)

**Overload.** While requests wait over 10 ms in a member that lacks CPU, it asks its clients for an interval of up to 1 s between requests. A client follows the fourth smallest
interval, or the highest up to its own queueing delay. Ordinary messages then wait at their senders and share a request, so they can be late. Urgent messages, such as commands and claims, never wait for this.
A member that is 0.3 s behind gets only urgent requests, and fetches the others. It restarts at 262,144 unapplied entries.
An identity that nears its rate gets an interval of its own, and one that ignores an interval is read more slowly.

A session has 12 requests in flight, and 4 more for urgent messages. At most 4 of them have a query, over 16 messages or over 16 KiB.

**Work.**

| scope | limit | beyond it |
| --- | --- | --- |
| one client | 20% of a thread; 5% for a substation while other clients send small requests | Its requests wait. |
| one call | 50 ms of state access, which is about 45 MiB read, 140,000 rows scanned or 2,300 seeks; 8 MiB written | The call is rejected. |
| one client's backlog | 120 ms of work, repaid at a quarter of the elapsed time | Its calls are `not applied`; with your own application, for 1 to 6 s and only while another client waits. |
| one log entry's grid calls | 200 ms, and then 2 ms for each sender | Further calls are `not applied`. |
| one client's calls that time out | one in 8 s | Its calls are `not applied` until the 8 s have passed. |
| a group's undecided requests | 8 MiB | New requests wait. |

**Rates.**

| scope | limit |
| --- | --- |
| one client identity, while other clients send small requests | 5,000 operations/s or 15,000 commands/s, and less for some seconds after exceeding that |
| reserved for each client at such times | 1,000 operations or 256 KiB a second; the shard's clients share what is beyond that, and commands are exempt |

## [Extend the grid application](../docs/tasks/extensions.md)

**Faulty events.** A faulty event stalls its group for up to about 2 s. After two, all of the group's events and timers wait, so that it has at most one fault in 8 s.
No telemetry is refused, but each failing substation then delays the others' events by 8 s. Faulty validations at claims are limited in the same way:
after two, the group's claims of validated commands wait for up to 8 s. Roll out a corrected extension.

## [Follow the whole fleet](../docs/tasks/fleet.md)

**Filters.** `--substations` follows all selected groups of a cell until that says
where its substations are, and adds the group of one that is added later. A substation that may be in a cell that the bundle lacks gives a `failure` for that cell's first group.

**Late groups and progress.** Without `--from oldest`, a group that the cursor lacks starts now, with a `gap` that counts all of its earlier events. With a snapshot it gets its alarms since the first start instead,
unless it was `unreachable`, or the group that answered first cannot date that start within 5 s.

A followed shard commits an empty record after 500 ms without a message. Each member reports the group's progress once a second (`GroupClient.watchProgress`), so `unreachable` comes within 3 s. On a slow link, a backlog delays it by its queueing time.

## [Upgrade from 0.1.0, 0.2.0 or 0.3.0](../docs/tasks/upgrade-before-shards.md)

**The conversion.** An old release's disks hold each group's last checkpoint and the messages since then, but not their results. The upgrade takes the most recent of the 7 cell logs,
and replays those messages with the old image's own code, JDK and JVM options. It then writes the state in the new format, which takes about a minute for 4 GB.

## [Upgrade](../docs/tasks/upgrade.md)

**How it works.** A host's disk holds each shard's last checkpoint and the entries since then. The upgrade takes the most recent of the 7 cell logs, and applies those entries
with the replica of the old release's pinned image. It runs none of your code, since the log holds its results. The new cell log begins at the resulting checkpoints, with an image of the new release.

## [Threat model](../docs/concepts/threat-model.md)

**Guards.** These keep a replica from its neighbours and from root. `gridcast start` refuses to run without them, unless the inventory [waives](../docs/reference/inventory.md#isolation) one of the last two.

| guard | mechanism | prevents |
| --- | --- | --- |
| own user | one ID for each replica, without capabilities or new privileges | signalling or tracing other processes |
| own file system | a mount namespace and a `chroot`, in which the image is read-only | reading keys or other replicas' files; using the wormhole's admin socket |
| own processes | PID, IPC and UTS namespaces that die with the launcher | a process surviving a rebuild |
| own descriptors | a seccomp filter against passing descriptors, new Unix sockets, `io_uring` and `io_setup` | a socket or directory surviving in another replica |
| control namespace | on one machine, a network namespace for the wormhole and the control interface | sending on the control channel |
| unprivileged wormhole | its own user and `chroot`, with no capability but `CAP_SYS_RESOURCE`, for the blocks that ext4 reserves | the wormhole reading a file that a replica wrote |
| own ports | the launcher keeps each replica's ports reserved | keeping a neighbour from restarting |
| priority | real-time scheduling for the wormhole, and limits on a replica's threads and `/tmp` | starving the wormhole |
| own log disk | on one machine, a file system for the cell log | filling the wormhole's disk |
| firewall | [rules](../packaging/nftables) by user, port and rate | connecting to anything but the cell's replicas |

With the cgroup controller `cpu`, a replica's CPU share follows its groups, or its load up to threefold. Without it the host prints
a warning and runs.

**More limits of a replica, where G counts groups and S is G × `state_mib`.**

| resource | limit |
| --- | --- |
| descriptors | 8,192 or 1 for each MiB of S, plus 256 for each group and 4 for each of its clients |
| mappings of files | 8,192 |
| disk traffic, while it slows a lighter replica | G × 32 MiB/s and G × 2,000 operations a second; more for a joiner and its sources |

## [Manage clients and keys](../docs/tasks/provisioning.md)

**Rosters.** The rosters also tell every copy of `fleet` which cells have groups, which consoles are read-only, the client counts of the last `init`, and the highest generation that a rotation has issued. So a revocation
covers a rotated bundle that was never used, whatever the administrator's clock says.

## [Workload files and reports](../docs/reference/workloads.md)

**Hostile kinds.**

| hostile kind | the replica |
| --- | --- |
| `silent` | sends nothing, on open connections |
| `slow` | delays its frames by `delay_ms`, or by as much as avoids exclusion |
| `censor` | ignores consoles |
| `equivocate` | shows different batches to different members |
| `lie` | sends wrong replies and forged events, in step with its accomplice |
| `forge` | invents and replays clients' requests |
| `false_ack` | votes for what it does not store |
| `false_accuse` | accuses correct members |
| `flood` | sends `multiplier` (default 10; 0 for no limit) times the shard's rate to peers and wormhole |
| `garbage` | sends malformed frames |
| `corrupt_state`, `slow_state` | serves wrong state, or state at a trickle |
| `evade_rebuild` | delays its reports of progress; with `reinfect`, its successor stalls before it is a member |
| `tamper_files` | attacks the files that its successor would reuse; needs the sandbox and a planned rebuild |
| `exhaust_host` | takes its host's memory, CPU, disk and ports, up to [caps](attacks.md#the-hostile-kinds); needs the sandbox |
| `stolen_keys` | has its keys used from outside after its rebuild |
| `hostile_host` | lies, equivocates, forges and accuses, in every shard of the listed hosts and after each rebuild. Those hosts also send random bytes and orders to their wormholes. |

**The report.** `history.jsonl` has every call and event. The main keys of `report.json` are:

| key | meaning |
| --- | --- |
| `passed`, `violations` | the verdict, and each [broken promise](benchmark-design.md#what-is-checked) with its first evidence |
| `sent`, `completed`, `late`, `late_commands`, `expired`, `refused` | counts of the messages in the measured time |
| `latency_ms`, `command_latency_ms`, `rebuild_latency_ms` | percentiles of all messages, of commands, and of messages during rebuilds |
| `claim_latency_ms`, `avalanche_latency_ms` | percentiles until a command's substation may act, and of the messages that have an avalanche's deadline |
| `floor`, `conditions` | the probe's `hops_4` and `hops_6` with the ratios to the latter, and the round trips, loss and syncs that it measured |
| `expectations`, `warnings` | each bound beside the run's value, and what may make the figures misleading |
| `rebuild_list`, `faults`, `exclusions` | each rebuild's duration, and what each fault did |
| `disks` | each host's median `read_ms` and `sync_ms`, measured after the load |
| `cpu_ms_per_message` | the CPU time of all replicas and wormholes |
| `control_bytes_per_s`, `payload_bytes_per_s` | traffic on the control channel and on the ordinary network |
| `trace` | [where the slowest messages spent their time](latency-trace.md#rules-in-detail) |

## [Evict root from hosts](../docs/tasks/hosts.md)

**A reinstallation.** The period has 7 windows, one for each slot. In the first half of its own, the wormhole's launcher:

1. Waits until each shard has 6 other members, or 5 once half of that time has passed. So a broken installer takes out 2 hosts.
2. Fences the host, and waits until each shard has committed a checkpoint without it. After 60 s it gives up, and admits the host unchanged.
3. Runs the command. After a failure or 5 minutes it raises `exposure_exceeded`, and repeats it 10 s later. `logs/fence.log` has the output.
4. Admits the host, whose replicas fetch their state.

## [Metrics, alerts and audit events](../docs/reference/metrics.md)

**Alerts.**

| Alert | Severity | Condition |
| --- | --- | --- |
| `GridcastLateMessages` | critical | 3 replicas of a group counted a late message in the last 5 min |
| `GridcastGroupUnavailable` | critical | a group is [stalled](../docs/reference/cli.md#status), is throttled or has fewer than 4 members |
| `GridcastRebuildDeadlineMissed` | critical | a slot is overdue, or was in the last 15 min |
| `GridcastNoFaultToSpare` | critical | a group tolerates no further fault for 30 s |
| `GridcastMissingBatch` | critical | 3 replicas of a group lack a committed batch for 30 s |
| `GridcastNoCoordinator` | critical | a cell has no coordinator, or its log commits nothing, for 15 s |
| `GridcastCellDown` | critical | no wormhole of a cell answers for 30 s; it lasts until one does, or the cell's targets are removed |
| `GridcastSafetyAlarm` | critical | a fork, a proven or undecided divergence, missing data, lost files, an exceeded exposure bound, or a throttled group |
| `GridcastSiteLossWouldStopCell` | warning | for 1 min, a site's loss would leave fewer than 4 working members |
| `GridcastHostCutOff` | warning | a host does not follow its cell's coordinator for 15 s |
| `GridcastControlFramesDropped` | warning | a control socket dropped frames in the last 5 min; its buffers get 4 MiB if `net.core.rmem_max` and `wmem_max` allow |
| `GridcastReplicaExcluded` | warning | a group excluded a replica in the last 15 min |
| `GridcastReplicaMissingBatch` | warning | one replica lacks a committed batch for 1 min |
| `GridcastWormholeLate` | warning | more than 3 timers ran over 10 ms late in 5 min |
| `GridcastChannelBudget` | warning | a host sends over 40% of its control budget, of which votes may use 50% |
| `GridcastHostDown`, `GridcastAlarm` | warning | a host does not answer, or another alarm is active, for 30 s |

## [The IEC 104 gateway](../docs/concepts/gateway.md)

**Heartbeats.** Each second the gateway checks that the outstation has nothing queued, and commits that fact as a **heartbeat**. A connection is
**settled** once no replay is expected any more. That takes 5 heartbeats after the clean close of a settled connection, and otherwise 40.
A TCP reset is no clean close, since a firewall may have sent it.

**Quality.** Until then, a report with an older time tag than the point's does not replace its value. The outstation's clock may have been set back, so a
value that such a report contradicts is `not_topical` too.
A saturated link has no heartbeats, so all its points are `not_topical`, although values and alarms still flow. Nor has one whose
time tags advance at under 0.6 or over 1.4 times the gateway's clock: its outstation is sending a backlog at its own pace.

**Replays.** A value that may be a replay never ends an active alarm in the [alarm list](../docs/tasks/control-room.md#the-alarm-list). The next interrogation
does, or the next report that is certainly newer. An interrogated value has no time tag, so no report is certainly newer than it until the connection has settled.
If a measurement's alarm may be a replay, the first value that cannot be one raises a labelled alarm if it differs.

**The label.** These alarms have the label:

- those from polled values, or from a gateway that has been replaced;
- reports without an unambiguous 56-bit time tag, until the connection has settled;
- reports whose tag is not the point's highest, or is over an hour ahead;
- reports with another kind of time tag (none, 24-bit or invalid, 56-bit) than the point's last alarm without the label, as in a double
  transmission. A later connection may change the kind once it has settled.

## [Command line](../docs/reference/cli.md)

**The checks of `plan`.** It exits with 1 unless all of these hold:

1. A rebuild meets the deadline.
2. Planned rebuilds use at most half of a host's transfer rate and of `transfers_per_host`. The rest is kept for suspects.
3. The updates use at most half of `--cores`, and the replicas fit `--memory-gib`.
4. No shard gets more than 10,000 updates/s.
5. The states fit `--disk-gb`. With `--read-ms`, a shard needs at most 32 reads at once, and a successor verifies its files within the deadline.
6. No [site](../docs/tasks/sites.md) among several holds 4 hosts of a cell.
