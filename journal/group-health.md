# Health from progress

Health was derived from the view. With 4 replicas stopped, the other 3 cannot exclude anyone, so the view
kept 7 members and `status` exited with 0 while nothing committed.

| option | cost | flaw |
| --- | --- | --- |
| the age of the last commit | none | an idle group looks stalled |
| `status` sends a probe message | a commit for each group and poll | a host needs a client's key; the metrics need a prober |
| the wormholes append a probe entry every second | 300 entries a second in the fleet, and checkpoints in idle groups | a hostile member can acknowledge it and still withhold votes |
| compare the replicas' counters in `status` | none | a production host sees only its own replica |
| heartbeats to the local wormhole, changes in the cell log | one local call a second, and nothing on the control channel while all is well | see below |

The last was chosen; the others were not built.

The first rule for a stall was 3 complaints. It is wrong: 3 members on the small side of a partition complain
while the other 4 serve, and so do 2 liars and one cut-off member. The rule counts active members instead, and a
recent commit, which the wormholes see for themselves, overrides the liars in a view of 5.

A member judges by its own proposals and not by pending requests, because a hostile client can send requests
that never commit.

Two cases stay undecidable in an idle group, until a message arrives: hostile members that would withhold their
votes, and hostile members that report being blocked when the quorum needs them. Both take further faults beside
the 2 hostile members, so the group is at least `degraded` by then, and has the alarm
[`stall_undecided`](bugs/idle-stall-of-hostile-members.md).

## Rules in detail

### Progress

Health follows progress. Each member sends its wormhole a heartbeat every second, and the cell log carries
changes to every host. A member is `silent` after 2.5 s without one. It is `blocked` if for 1.5 s it has
heard no quorum, its proposals have not committed, or it has not applied a committed entry. Otherwise it is
`active`. A group is stalled, also while idle, with fewer than 4 active members, or fewer than 3 if a batch
has committed in the last 2 s. So 2 hostile members can neither hide a stall from the correct members that
wait for it, nor report one while the group commits. While 2 further slots are inactive and no message is
pending, no observer can tell whether the group could commit. `status` then raises `stall_undecided`, and the health, `degraded` or `unavailable`, is the members' claim.

### The conditions of the alarms

`run_directory/admin/socket` is open to the wormhole's own user only. `AdminClient` gets the status,
orders a rebuild or a replay, pins an image, forces a cold start, truncates a log with missing data and reports the host's transfer rate. It is in the module
`wormhole-admin`, outside the wormhole's process, and derives the alarms from the facts in the status.

| alarm | meaning |
| --- | --- |
| `NO_COORDINATOR` | this host hears no coordinator, or has known of a record for 3 s without applying it; its status is then not current |
| `HOST_UNREACHABLE` | for 3 s a host has been silent, in one sync, behind the log, or [without control links](sites.md#tolerable-faults); no pin waits for it, but only silence removes its replicas |
| `CLOCK_SKEW`, `FORK` | see the cell log above |
| `OVERDUE` | a rebuild or restart has taken longer than the deadline |
| `DIVERGED` | no 4 votes for the next checkpoint match, and 3 or more differ from the most frequent; clears at a checkpoint or a replay. Or 3 hosts report that their replicas, none rebuilt since, contradict one committed checkpoint; that clears at an activation or a replay |
| `DIVERGENCE_UNDECIDED` | 1 or 2 votes for the next checkpoint differ from the most frequent, and the active members that have not voted cannot make 4 match; clears at a checkpoint, a replay or `DIVERGED` |
| `REPLICA_DIVERGED`, `APPLICATION_FAILED` | this host's replica sent a `FailureReport` |
| `TRANSFER_TOO_SLOW` | a host's measured rate is below what [rebuilds need](measured-admission.md#admission) |
| `EXPOSURE_EXCEEDED` | a slot is older than the exposure bound allows |
| `CRASH_LOOP` | 3 crashes, each within a minute of the last; lasts until the exclusion, and for 5 minutes unless a replay ends it or this wormhole loads a snapshot |
| `IMAGE_REFUSED` | the image is missing or altered |
| `ROLLOUT_HALTED` | a slot has failed on a newly pinned image |
| `DATA_MISSING` | a shard has fewer than 4 members, and 3 joiners have fetched nothing for 5 s, or have just been restarted for that |
| `STALLED` | too few members of a shard make progress |
| `STALL_UNDECIDED` | no batch has committed for 2 s, and 4 or 5 members are active, or 1 or 2 blocked ones would complete the quorum |
| `THROTTLED` | the shard has stopped checkpointing |

`audit.log` has one line for each view, exclusion, truncation, and rebuild that starts, finishes or is overdue.
A view that names or drops a successor has `event=SUCCESSOR`, and a swap has `reason=JOINING:SWAPPED`:

    v1 index=912 time_us=1799218000123456 event=EXCLUDED shard=3 slot=1 incarnation=4 view=27 kind=REACTIVE reason=SILENT

It is renamed to `audit.log.1` at 8 MiB. All hosts write the same lines, except that one which caught
up from a snapshot lacks those in between. On a full disk up to 16,384 lines wait in memory, and are written when there is space;
`wormhole.log` then counts any others.
