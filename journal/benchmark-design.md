# The benchmark and its checker

## Problem

The same workload file must run on one machine and on 40, with no remote shell, while hosts lose
power. A full-size run has 10 million messages, and only some tens of MiB can be collected.

## Choices

**One code path.** A local run is 7 host drivers and one generator in one JVM. They write the same
files as on separate machines, and the same merge judges them. A separate local driver would have
been shorter, but the distributed one would then have been tested only on the expensive runs.

**Check on the generator.** Groups share no state, so each generator checks its own groups and keeps
only histograms and violations. For 2 groups and 30 s, each role wrote about 6 kB. Latency during
rebuilds needs the audit logs, which the generator lacks. Histograms per group and second would be too
large, so each message is filed under the number of the client's view if that view lacks a member, and
the merge picks the views that belong to rebuilds.

**Binary history during the run, JSON afterwards.** Callers only enqueue. The writer syncs every MiB,
because one large writeback stalls the replicas' syncs on the same disk.

**No search for a linearization.** Every answer carries its log index and its key's write count, so a
sort and one replay decide. The cost is memory for one group's history, about 200 bytes a call.

**`worst:N` across machines.** All hosts must make the same choice, or a group gets 3 attackers.

| option | why not |
| --- | --- |
| each host replays the clients' ranking rule over the audit log | clients also demote slow proposers, which no log shows |
| the generator publishes its choice through the group | every host needs clients of all its groups, and it fails in an outage |
| chosen: the generator serves its first answer to all, read-only | needs one port |

**Membership from the audit log.** Reinfection must notice a rejoin within tens of milliseconds. A
status call encodes every group on the wormhole, so it is made once a second, and the driver follows
the audit file instead.

**CPU from /proc twice a second.** A killed sandbox does not pass its children's time to the wormhole,
so `cutime` would miss exactly the rebuilt replicas. Sampling loses at most 0.5 s of each.

**`min_rebuilds` with the schedule off** counts ordered rebuilds. `rebuild-4gb.toml` has no schedule and
expects one.

## What went wrong

- A journal cut off by a power loss read as empty. `Inflater` throws at the damaged tail and discards
  what the same call had inflated. The reader now falls back to one byte at a time.
- A run reported an accepted stolen key. The impostor had started while one member's wormhole was
  paused, under a second after the removal, so that member had not seen the view. The guarantee starts
  when the lease ends. The impostor now waits for such a fault to end, at most one lease, and any
  acceptance after that still fails the run.
- With 14 hosts on loopback addresses, replicas failed to create threads. The hosts had equal ports,
  so their replicas shared one user ID and its limit of 256 threads. They now get distinct ports.
- Ctrl-C during the start left the JVM that trains the start-up cache, and part of the directory. The
  hook now kills all descendants first, and repeats the deletion.
- Two stalls of 0.9 s looked like a partition's fault. They were 911 ms log syncs caused by another
  program on the disk. The summary now prints the longest sync, timer delay and send lateness.
- Loading the state with a fixed window of 1,536 records overloaded an 8-core machine until messages
  expired. The window now halves when an answer takes over 250 ms, and an expired record is sent again.
- An attacker that crashed after its conviction was restarted without a wipe, and the exclusion of its
  successor was reported as that of a correct member. Counting an attack until the slot's next wipe
  loosened the check, so that was undone: the audit log now names the incarnation that was accused.
- An ordered rebuild that was still queued behind reactive ones when the load ended was reported as
  ineffective. The drain now waits for it.

## Rules in detail

### Evidence of faults

| kind | effect | evidence that it took effect |
| --- | --- | --- |
| `kill` | SIGKILL | the process exited |
| `pause` | SIGSTOP, and SIGCONT at the end | the process is stopped, at the start and at the end |
| `empty_disk`, `stale_disk` | SIGKILL; the directory is emptied, or replaced by a copy from the last second of the warm-up | the files were replaced |
| `partition` | the replica loses the ordinary network | frames were dropped |
| `rebuild` | an operator's order | a rebuild of the slot followed |
| `kill_host`, `pause_host`, `partition_host`, `empty_disk_host`, `stale_disk_host` | the same for all of a host, in every cell; a killed host starts again at the end | the same |
| `kill_wormhole`, `pause_wormhole` | the same for the wormhole alone | the same; its replicas died with it |
| `hostile_client` | `count` more substations per group flood, equivocate, and send invalid and partial multicasts | frames were sent |
| `expensive_client` | `count` more substations per group, with 30 sessions each, write, delete and list empty records, write and read the largest ones, and raise the largest alarms; each group's run in a JVM of their own | their messages were applied |

The hostile kinds run the module `hostile` inside a replica, with that replica's keys and wormhole
socket. Only workloads that use them, or a partition, start replicas with that module. A new
incarnation is clean; `reinfect = true` attacks it as soon as it is a member.

### What is measured

The load is an open loop. Latency runs from a message's scheduled time until its sender has 3 matching
replies and, for a command or alarm, every receiver has 3 matching copies. A message that fails counts
as slower than the deadline. Substations also claim each command and report its result, subscribers acknowledge their
events, and the first console of each group follows its `GROUP` stream. That traffic costs CPU but is not counted as
messages. After the measured
time all faults end, and the run has 60 s to answer every message and to finish the rebuilds that
are under way or ordered.

### What is checked

Any of these fails a run, whatever `[expect]` says.

| violation | how it is found |
| --- | --- |
| `wrong_answer` | a model that shares no logic with the application computes every answer from the messages that were sent |
| `lost_message`, `duplicated_message` | every answer carries the count of writes to its key; correct members must reach the last answered log index |
| `reordered_message`, `real_time_order` | log indexes must follow each client's submission order, and real time across clients |
| `unanswered_message` | no answer by the end of the drain |
| `lost_event`, `duplicated_event`, `reordered_event`, `forged_event` | each subscriber's stream is compared with the calls that cause events; only an expired command may be missing, or an announced gap of a `GROUP` subscriber that is over 50,000 updates behind |
| `read_back` | at the end, clients read every point and the preloaded records (a seeded sample of 49,152 per generator if there are more) |
| `split_view` | the wormholes' audit logs and log hashes must agree, and the `GROUP` stream must have each of their views at its position |
| `diverged_replica` | correct replicas' history digests, sampled throughout, must agree at equal indexes |
| `stolen_key_accepted` | a correct party served an old incarnation's key |
| `ineffective_fault` | a fault missed a target, or was [interrupted](#faults-must-last) |
| `wormhole_exit` | a wormhole exited without a fault |

SIGKILL keeps the page cache, so no workload shows that writes are synced. That takes the simulator,
or a real power loss during a run on several machines.

### Recovery

`exposure_exceeded` always fails a run, and the others do unless `max_late_commands = -1`. They cover the warm-up and the drain too.

| violation | how it is found |
| --- | --- |
| `correct_member_excluded` | an excluded incarnation was the victim of no fault |
| `correct_member_restarted` | an incarnation left the view without a rebuild, although it was never hostile and no fault held it in the last 6 s |
| `overdue_rebuild` | a slot missed its deadline, although no fault held its successor and 4 other slots were free of faults |
| `exposure_exceeded` | an incarnation was in the view more than 7 intervals and one deadline after the first start on its directory |

### Faults must last

| kind | is interrupted if |
| --- | --- |
| any attack | a target is a member for 5 s before it is attacked; with `reinfect` that holds for each successor |
| other attacks than `evade_rebuild` and those below, `partition`, additional clients | a target does nothing for 5 s; a replica also gets the mean time of 15 of its shard's messages, or of 15 commands for `censor` |
| `corrupt_state`, `slow_state` | a shard's attackers do nothing in 3 of its rebuilds |
| `stolen_keys` | a key is unused after the successor has been a member for 15 s |

### The keys of the report

| key | meaning |
| --- | --- |
| `passed`, `violations`, `warnings` | the verdict; each broken promise with its count and first evidence; restarts that no fault explains |
| `sent`, `completed`, `late`, `late_commands`, `expired`, `refused`, `throughput_per_s` | messages scheduled in the measured time |
| `latency_ms`, `command_latency_ms`, `worst_group_latency_ms`, `rebuild_latency_ms` | `p50`, `p99`, `p999`, `p9999` and `max` of all messages, of commands, of the group with the highest p99, and of messages sent during their group's rebuilds |
| `claim_latency_ms` | the same from a command's scheduled time to the grant of its claim; without a grant, its lifetime |
| `outside_rebuild_latency_ms` | the same for the other messages of the groups that had a rebuild. A message is sent during a rebuild if its client's view names the successor or lacks the member. |
| `rebuild_list` | each rebuild that overlaps the measured time: its duration and fetched bytes; `swapped`, if the predecessor stayed until its successor had caught up; `no_voter_ms`, from the predecessor's removal to the successor's admission in the cell log; the group's `latency_ms` during it, and `outside_latency_ms` |
| `rebuilds` | their totals, and `max_swap_no_voter_ms`, without the successors that a fault held |
| `exclusions` | `hostile` for attacked or failed replicas, `correct` for others |
| `faults` | per fault: targets affected, actions, the longest idle time, the time to the last new view; per attack also what was rejected in its groups, the attackers' seconds as members, and the delay to their exclusion |
| `cpu_ms_per_message` | user and system time of replicas and wormholes, sampled twice a second so that exited processes count |
| `written_bytes_per_message` | the bytes that one host's replicas write to its disk for each message, with checkpoints, rebuilds and compaction, also that which the preload has left |
| `allocated_bytes_per_message` | the heap bytes that a correct member's ordering thread allocates for each message that it applies |
| `replica_pss_mib`, `checkpoint_pause_max_ms` | the median memory of a member; the longest pause of ordering in the whole run |
| `control_bytes_per_s`, `control_channel`, `payload_bytes_per_s` | the control channel, also per shard and against its budget; the ordinary network, clients included |
| `generators` | how late messages were submitted, and the cores that the load took |
| `checked`, `digest_comparisons`, `view_comparisons` | how much evidence the checker judged |
| `first_late_messages`, `latency_timeline`, `resource_timeline` | examples; latency per second; memory, threads, descriptors and disk every 5 s |
